//! The values of a PostgreSQL source's sequences, which the decoder reads now and then.
//!
//! A sequence knows no transactions, and only advances until it is restarted. So a value that was read after
//! some commit is safe to go on from for every snapshot up to that commit in which the sequence has the same file.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::database::View;
use crate::mirror::{Mirror, change};
use crate::{Format, Lsn, Malformed, Op, SqlResult, TableId};

const UNREADABLE: Malformed = Malformed("the source's sequences do not decode");
const VALUES_KEY: &[u8] = &[30];
const COVERS_KEY: &[u8] = &[31];

/// One sequence, as `setval` takes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceState {
    pub last_value: i64,
    pub is_called: bool,
    /// Its `relfilenode`, which changes when it is restarted.
    #[serde(default)]
    pub file: Option<u32>,
}

/// The sequences that the decoder could read.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequences {
    pub by_oid: BTreeMap<u32, SequenceState>,
}

impl Sequences {
    /// The change that stores these values.
    pub fn to_change(&self) -> Vec<u8> {
        change(Op::Update, VALUES_KEY, &Format::NEW.encode(self))
    }

    /// The change that says that the values were read after every commit up to this place in the source's WAL.
    pub fn cover(source_lsn: Lsn) -> Vec<u8> {
        change(Op::Update, COVERS_KEY, &source_lsn.0.to_be_bytes())
    }

    /// The changes that withdraw the last reading, and the mirror's confirmation. Both may be of a history that the source has lost.
    pub fn forget() -> Vec<u8> {
        [change(Op::Delete, VALUES_KEY, &[]), change(Op::Delete, COVERS_KEY, &[]), Mirror::withdraw_confirmation()]
            .concat()
    }

    /// The values, if they were read after every commit up to `source_lsn`.
    pub fn read_after(source_lsn: Lsn, view: &dyn View) -> SqlResult<Option<Sequences>> {
        let Some(covers) = view.get(TableId::MIRROR, COVERS_KEY)? else { return Ok(None) };
        if u64::from_be_bytes(covers.try_into().map_err(|_| UNREADABLE)?) < source_lsn.0 {
            return Ok(None);
        }
        Ok(view.get(TableId::MIRROR, VALUES_KEY)?.map(|row| Format::NEW.decode(&row).ok_or(UNREADABLE)).transpose()?)
    }
}
