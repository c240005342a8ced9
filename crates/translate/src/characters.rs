//! What the codes of a source's encoding stand for: one of a byte to a character, or one of the EUC family. They are learned from
//! the server, so there is no second opinion.
//!
//! Invariant: two texts that differ there differ here, and have as many characters. So the rarer of two codes for one character
//! counts as none, and so does one that stands for two.

use rustc_hash::{FxHashMap, FxHashSet};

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
