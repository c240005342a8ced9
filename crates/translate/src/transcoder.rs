//! Turns the sender's text into UTF-8 here, and not on the source.
//!
//! A database that is not in UTF-8 may hold a byte that stands for no character. Asked to convert it, the sender fails,
//! and fails again at the same place after every reconnect, while the slot holds more and more WAL. So it is asked to
//! convert nothing. The bad byte then reaches the translator as invalid UTF-8, in a row whose table is known.

use std::sync::Arc;

use bytes::{BufMut, Bytes};
use freshet_types::Malformed;
use freshet_types::wire::Cursor;

use super::characters::Characters;

/// Never part of valid UTF-8.
const NO_CHARACTER: &[u8] = &[0xff];
/// In place of a length.
const NULL: [u8; 4] = (-1_i32).to_be_bytes();

pub struct Transcoder {
    characters: Arc<Characters>,
    is_in_stream: bool,
}

impl Transcoder {
    pub fn new(characters: Arc<Characters>) -> Transcoder {
        Transcoder { characters, is_in_stream: false }
    }

    /// For the body of a DataRow.
    pub fn convert_row(&self, row: &[u8]) -> Result<Vec<u8>, Malformed> {
        let mut copy = Copying { from: Cursor(row), to: Vec::new(), characters: &self.characters };
        for _ in 0..copy.count()? {
            match copy.from.0.starts_with(&NULL) {
                true => copy.verbatim(NULL.len()).map(drop)?,
                false => copy.value()?,
            }
        }
        Ok(copy.to)
    }

    /// `message` is the body of a CopyData. Only changes and descriptions of tables have text that is read.
    pub fn convert(&mut self, message: Bytes) -> Result<Bytes, Malformed> {
        const HEADER_BYTES: usize = 25;
        let Some(&kind) = message.get(HEADER_BYTES).filter(|_| message[0] == b'w') else { return Ok(message) };
        let mut copy = Copying { from: Cursor(&message), to: Vec::new(), characters: &self.characters };
        let through_oid = HEADER_BYTES + 1 + if self.is_in_stream { 8 } else { 4 };
        match kind {
            b'I' | b'U' | b'D' => copy.verbatim(through_oid).map(drop).and_then(|()| copy.tuples())?,
            b'R' => copy.verbatim(through_oid).map(drop).and_then(|()| copy.description())?,
            _ => {
                self.is_in_stream = kind == b'S' || self.is_in_stream && kind != b'E';
                return Ok(message);
            }
        }
        Ok(copy.to.into())
    }
}

/// One message, on its way from one encoding to the other.
struct Copying<'a> {
    from: Cursor<'a>,
    to: Vec<u8>,
    characters: &'a Characters,
}

impl<'a> Copying<'a> {
    fn tuples(&mut self) -> Result<(), Malformed> {
        while !self.from.is_empty() {
            self.verbatim(1)?;
            for _ in 0..self.count()? {
                if self.verbatim(1)? == b"t" {
                    self.value()?;
                }
            }
        }
        Ok(())
    }

    fn description(&mut self) -> Result<(), Malformed> {
        let (_schema, _table, _identity) = (self.name()?, self.name()?, self.verbatim(1)?);
        for _ in 0..self.count()? {
            let (_flags, _name, _type) = (self.verbatim(1)?, self.name()?, self.verbatim(8)?);
        }
        Ok(())
    }

    fn value(&mut self) -> Result<(), Malformed> {
        let (length, start) = (u32::from_be_bytes(self.from.array()?), self.to.len() + 4);
        self.to.put_u32(0);
        self.text(length as usize)?;
        let length = (self.to.len() - start) as u32;
        self.to[start - 4..start].copy_from_slice(&length.to_be_bytes());
        Ok(())
    }

    fn name(&mut self) -> Result<(), Malformed> {
        self.text(self.from.0.iter().take_while(|&&byte| byte != 0).count() + 1)
    }

    fn text(&mut self, length: usize) -> Result<(), Malformed> {
        for character in self.characters.read(self.take(length)?) {
            match character {
                Ok(character) => self.to.extend(character.encode_utf8(&mut [0; 4]).as_bytes()),
                Err(_) => self.to.extend(NO_CHARACTER),
            }
        }
        Ok(())
    }

    fn count(&mut self) -> Result<u16, Malformed> {
        Cursor(self.verbatim(2)?).array().map(u16::from_be_bytes)
    }

    fn verbatim(&mut self, length: usize) -> Result<&'a [u8], Malformed> {
        self.take(length).inspect(|bytes| self.to.extend_from_slice(bytes))
    }

    fn take(&mut self, length: usize) -> Result<&'a [u8], Malformed> {
        self.from.0.split_off(..length).ok_or(Malformed("a replication message ends too soon"))
    }
}
