//! Anybody who may create an object can give it a name that has no equivalent in UTF-8, unless that is the database's encoding.
//! Asked to convert it, the server fails the whole query. So an answer with such names comes as its bytes, and is converted here.
//!
//! Invariant: each byte that is no character becomes its own [mark](freshet_translate::schema::is_mark), and nothing else does. So
//! two names stay two, and each can be spelled to the source again.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_translate::Characters;
pub(super) use freshet_translate::Encoding;
use freshet_translate::pgoutput::{Datum, data_row};
use freshet_translate::schema::{MARKS, is_mark};
use parking_lot::Mutex;
use postgres_protocol::escape::escape_literal;
use serde::de::DeserializeOwned;

use super::{Connection, ENCODING, Refusal, from_json, in_time};
use crate::Result;

/// By the encoding's name. The server takes some tenths of a second to list those of an EUC encoding.
static LISTED: Mutex<BTreeMap<String, Arc<Characters>>> = Mutex::new(BTreeMap::new());

impl Connection {
    /// The database's encoding.
    pub async fn encoding(&mut self) -> Result<Encoding> {
        if let Some(known) = &self.encoding {
            return Ok(known.clone());
        }
        let found = match self.ask::<(String, usize)>(ENCODING).await? {
            (name, _) if name == "UTF8" => Encoding::Utf8,
            (name, _) if name == "SQL_ASCII" => Encoding::SqlAscii,
            (name, code_bytes_max) => Encoding::Other(self.characters(name, code_bytes_max).await?),
        };
        Ok(self.encoding.insert(found).clone())
    }

    async fn characters(&mut self, encoding: String, code_bytes_max: usize) -> Result<Arc<Characters>> {
        if let Some(listed) = LISTED.lock().get(&encoding) {
            return Ok(listed.clone());
        }
        let (codes, texts): (Vec<u32>, Vec<String>) = self.ask(include_str!("characters.sql")).await?;
        let characters = Characters::new(codes.into_iter().zip(texts).collect(), code_bytes_max);
        Ok(LISTED.lock().entry(encoding).or_insert(characters.into()).clone())
    }

    /// If the database has such an encoding. The server would give two of its codes as one character.
    pub async fn euc_characters(&mut self) -> Result<Option<Arc<Characters>>> {
        Ok(match self.encoding().await? {
            Encoding::Other(characters) if characters.is_euc() => Some(characters),
            _ => None,
        })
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

    /// The same for [`Connection::ask_rows`].
    pub async fn ask_rows_of_names<T: DeserializeOwned>(&mut self, query: &str, mut take: impl FnMut(T)) -> Result<()> {
        let encoding = self.encoding().await?;
        if let Encoding::Utf8 = encoding {
            return self.ask_rows(query, take).await;
        }
        let query = format!("SET LOCAL client_encoding = 'SQL_ASCII'; {query}\n; SET LOCAL client_encoding = 'UTF8'");
        in_time(self.send_query(&query)).await?;
        while let Some(row) = in_time(self.next_row()).await? {
            let json = if let [Datum::Text(json)] = data_row(&row)?[..] { json } else { b"null" };
            take(from_json(&encoding.to_marked(json))?);
        }
        Ok(())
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
