//! Anybody who may create an object can give it a name that has no equivalent in UTF-8, unless that is the database's encoding.
//! Asked to convert it, the server fails the whole query. So an answer with such names comes as its bytes, and is converted here.
//!
//! Invariant: each byte that is no character becomes its own [mark](crate::translate::schema::is_mark), and so does each of a word that
//! would come back from UTF-8 as other bytes. So two names stay two, and each can be spelled to the source again.

use std::collections::{BTreeMap, BTreeSet};

use postgres_protocol::escape::escape_literal;
use serde::de::DeserializeOwned;

use super::{Connection, ENCODING, Refusal, array, from_json, in_time};
use crate::Result;
use crate::translate::pgoutput::{Datum, data_row};
use crate::translate::schema::{MARKS, is_mark};

const CONVERTED_AT_ONCE_MAX: usize = 256;

#[derive(Clone)]
pub(super) enum Encoding {
    Utf8,
    /// Its bytes are whatever clients sent, and are taken for UTF-8.
    SqlAscii,
    /// What the bytes from 128 on stand for.
    OneByte(Vec<Option<String>>),
    /// No byte of a longer character is ASCII. Only the server knows what they stand for.
    Euc,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Conversion {
    OneWay,
    /// Some encodings have two codes for one character. Only the one that UTF-8 turns back into will do.
    BothWays,
}

impl Connection {
    pub(super) async fn encoding(&mut self) -> Result<Encoding> {
        if let Some(known) = &self.encoding {
            return Ok(known.clone());
        }
        let found = match self.ask::<(String, u8)>(ENCODING).await? {
            (name, _) if name == "UTF8" => Encoding::Utf8,
            (name, _) if name == "SQL_ASCII" => Encoding::SqlAscii,
            (_, 2..) => Encoding::Euc,
            _ => Encoding::OneByte(self.ask(include_str!("upper-half.sql")).await?),
        };
        Ok(self.encoding.insert(found).clone())
    }

    pub async fn is_in_utf8(&mut self) -> Result<bool> {
        Ok(matches!(self.encoding().await?, Encoding::Utf8))
    }

    pub async fn spelling(&mut self) -> Result<Spelling> {
        Ok(Spelling { uses_marks: !self.is_in_utf8().await? })
    }

    /// As [`Connection::ask`], for an answer that may have any name. The query must not end a transaction, or roll back.
    pub async fn ask_names<T: DeserializeOwned>(&mut self, query: &str) -> Result<T> {
        if self.is_in_utf8().await? {
            return self.ask(query).await;
        }
        let mut last = None;
        self.ask_rows_of_names(query, |row| last = Some(row)).await?;
        last.map_or_else(|| from_json("null"), Ok)
    }

    /// The same for [`Connection::ask_rows`]. The rows may come in another order.
    pub async fn ask_rows_of_names<T: DeserializeOwned>(&mut self, query: &str, mut take: impl FnMut(T)) -> Result<()> {
        let encoding = self.encoding().await?;
        if let Encoding::Utf8 = encoding {
            return self.ask_rows(query, take).await;
        }
        let query = format!("SET LOCAL client_encoding = 'SQL_ASCII'; {query}\n; SET LOCAL client_encoding = 'UTF8'");
        let mut put_off = Vec::new();
        in_time(self.send_query(&query)).await?;
        while let Some(row) = in_time(self.next_row()).await? {
            let json = if let [Datum::Text(json)] = data_row(&row)?[..] { json } else { b"null" };
            match &encoding {
                Encoding::OneByte(upper_half) => take(from_json(&from_one_byte(json, upper_half))?),
                Encoding::Euc if !json.is_ascii() => put_off.push(json.to_vec()),
                _ => take(from_json(&from_utf8(json))?),
            }
        }
        let wide = BTreeSet::from_iter(put_off.iter().flat_map(|json| runs(json)).filter(|run| !run.is_ascii()));
        let hex = |run: &&[u8]| run.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
        let converted = self.convert(&Vec::from_iter(wide.iter().map(hex)), Conversion::BothWays).await?;
        let converted: BTreeMap<_, _> = wide.into_iter().zip(converted).collect();
        for json in &put_off {
            let text = |run| match converted.get(run) {
                Some(text) => text.clone().unwrap_or_else(|| marks(run)),
                None => from_utf8(run),
            };
            take(from_json(&runs(json).map(text).collect::<String>())?);
        }
        Ok(())
    }

    /// Each of the texts whose bytes are given in hexadecimal, unless it has no equivalent in UTF-8.
    pub(crate) async fn convert(&mut self, all: &[String], conversion: Conversion) -> Result<Vec<Option<String>>> {
        let query =
            include_str!("conversion.sql").replace("$BOTH_WAYS", &(conversion == Conversion::BothWays).to_string());
        let mut converted = Vec::new();
        for some in all.chunks(CONVERTED_AT_ONCE_MAX) {
            let bytes = array(some.iter().map(|hex| format!("\"{hex}\"")));
            converted.extend(self.ask::<Vec<_>>(&query.replace("$BYTES", &bytes)).await?);
        }
        Ok(converted)
    }
}

/// How to give names back to the source. In UTF-8 there are no marks, and their characters stand for themselves.
#[derive(Clone, Copy)]
pub(crate) struct Spelling {
    uses_marks: bool,
}

impl Spelling {
    pub fn has_marks(self, text: &str) -> bool {
        self.uses_marks && text.contains(is_mark)
    }

    /// An SQL literal for a text that may have marks.
    pub fn literal(self, text: &str) -> String {
        if !self.has_marks(text) {
            return escape_literal(text);
        }
        let escaped = |character| match character {
            '\\' | '\'' => format!("{character}{character}"),
            _ if is_mark(character) => format!("\\{:o}", character as u32 - MARKS),
            _ => character.into(),
        };
        format!("E'{}'", text.chars().map(escaped).collect::<String>())
    }

    /// Statements that may have marks, as the source can take them. If they do, it runs them within a function.
    pub fn statements(self, sql: &str) -> String {
        match self.has_marks(sql) {
            true => format!("DO {}", escape_literal(&format!("BEGIN EXECUTE {}; END", self.literal(sql)))),
            false => sql.into(),
        }
    }

    /// The refusal of such statements, without the blame on a function that may be only our own.
    pub fn refusal(self, sql: &str, refusal: Refusal) -> Refusal {
        Refusal { is_in_function: refusal.is_in_function && !self.has_marks(sql), ..refusal }
    }
}

fn runs(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.chunk_by(|one, next| one.is_ascii() == next.is_ascii())
}

fn marks(bytes: &[u8]) -> String {
    bytes.iter().map(|&byte| char::from_u32(MARKS + u32::from(byte)).expect("it is in the last plane")).collect()
}

fn from_utf8(bytes: &[u8]) -> String {
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            match is_mark(character) {
                true => text += &marks(character.to_string().as_bytes()),
                false => text.push(character),
            }
        }
        text += &marks(chunk.invalid());
    }
    text
}

fn from_one_byte(bytes: &[u8], upper_half: &[Option<String>]) -> String {
    let mut text = String::new();
    for &byte in bytes {
        match byte.checked_sub(128).map(|index| upper_half.get(usize::from(index))) {
            None => text.push(byte.into()),
            Some(Some(Some(character))) => text += character,
            Some(_) => text += &marks(&[byte]),
        }
    }
    text
}
