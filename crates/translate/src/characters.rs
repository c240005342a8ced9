//! What the codes of a source's encoding stand for: one of a byte to a character, or one of the EUC family. They are learned from
//! the server, so there is no second opinion.
//!
//! Invariant: two texts that differ there differ here, and have as many characters. So the rarer of two codes for one character
//! counts as none, and so does one that stands for two.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::schema::{MARKS, is_mark};

/// The encoding of the source's database.
#[derive(Clone, Default)]
pub enum Encoding {
    #[default]
    Utf8,
    /// Its bytes are whatever clients sent, and are taken for UTF-8.
    SqlAscii,
    Other(Arc<Characters>),
}

impl Encoding {
    /// Converts a name. Each byte that is no character becomes its own [mark](is_mark).
    pub fn to_marked(&self, bytes: &[u8]) -> String {
        match self {
            Encoding::Utf8 => String::from_utf8_lossy(bytes).into(),
            Encoding::SqlAscii => from_utf8(bytes),
            Encoding::Other(characters) => from_other(bytes, characters),
        }
    }
}

pub struct Characters {
    /// A code is its bytes as one number.
    by_code: FxHashMap<u32, char>,
    code_bytes_max: usize,
}

impl Characters {
    /// `codes` are those beyond ASCII.
    pub fn new(codes: Vec<(u32, String)>, code_bytes_max: usize) -> Characters {
        // After the right character, such a one would be taken for the code that stands for both.
        let seconds: FxHashSet<char> = codes.iter().filter_map(|(_, text)| text.chars().nth(1)).collect();
        let singles = codes.into_iter().filter_map(|(code, text)| Some((code, text.parse().ok()?)));
        Characters { by_code: singles.filter(|(_, character)| !seconds.contains(character)).collect(), code_bytes_max }
    }

    pub fn is_euc(&self) -> bool {
        self.code_bytes_max > 1
    }

    /// Each character, or the bytes that are none.
    pub fn read<'a>(&self, mut bytes: &'a [u8]) -> impl Iterator<Item = Result<char, &'a [u8]>> {
        std::iter::from_fn(move || {
            let &first = bytes.first()?;
            if first.is_ascii() {
                bytes = &bytes[1..];
                return Some(Ok(first.into()));
            }
            let length = bytes.iter().take(self.code_bytes(first)).take_while(|byte| !byte.is_ascii()).count();
            let code = bytes.split_off(..length)?;
            let number = code.iter().fold(0, |number, &byte| number << 8 | u32::from(byte));
            Some(self.by_code.get(&number).copied().ok_or(code))
        })
    }

    fn code_bytes(&self, first: u8) -> usize {
        match (self.code_bytes_max, first) {
            (1, _) => 1,
            (4, 0x8e) => 4,
            (_, 0x8f) => 3,
            _ => 2,
        }
    }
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

fn from_other(bytes: &[u8], characters: &Characters) -> String {
    let mut text = String::new();
    for character in characters.read(bytes) {
        match character {
            Ok(character) => text.push(character),
            Err(bytes) => text += &marks(bytes),
        }
    }
    text
}
