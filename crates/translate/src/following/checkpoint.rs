//! A checkpoint has all that a [`Feeder`] knows at one place in the WAL, so that a later session,
//! on either decoder, goes on from there and reads no table's definition with SQL.
//!
//! ```text
//!  the WAL   ── checkpoint ──────── the stream's last commit ──── the server's end ──→
//!               └ only the rows catch up ┘└ each commit changes the tables again
//! ```
//!
//! Taking one shares the feeder's memory, and costs a pointer for each page. It is written on another
//! thread, in *pieces* whose bounds depend only on their contents. So a piece that no migration has
//! touched has the same bytes as last time, and is neither stored nor sent again.
//!
//! Invariant: no piece has a value of a column that is kept off the replicas. The catalog has such
//! values only as defaults. Expressions of defaults are never kept, and stored defaults are withheld
//! here. A follower that turns out to need one is lost, as after any other gap.
//!
//! No answer depends on there being a checkpoint. Without one, a session reads the catalog with SQL.

use std::collections::BTreeSet;

use freshet_types::{Format, Malformed};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::feeder::Feeder;
use super::follower::{Follower, FollowerCopy, FollowerState};
use super::place::{CheckpointPlace, Proof};
use super::tuples::Tuples;
use crate::judge::{Judge, TextKey, Texts};
use crate::pgoutput::{Oid, SourceXid};
use crate::schema::{ColumnNumber, TableSchema};
use crate::system_catalog::SystemCatalog;
use crate::system_catalog::rows::PgAttribute;
use crate::{Budget, Catalog, Result};

/// The follower's state is cut into pieces of this size.
const STATE_PIECE_BYTES: usize = 1 << 20;
const DAMAGED: Malformed = Malformed("a checkpoint of the catalog does not decode");

/// The first byte of a piece.
const OF_STATE: u8 = 0;
const OF_ROWS: u8 = 1;
const OF_TUPLES: u8 = 2;

/// A checkpoint that has been taken, and not yet written.
pub struct CatalogCheckpoint {
    pub place: CheckpointPlace,
    follower: FollowerCopy,
    texts: Texts,
    wanted_texts: Vec<TextKey>,
    /// `None` if nothing is kept off the replicas.
    shown: Option<ShownColumns>,
}

/// The columns whose values replicas may have.
struct ShownColumns {
    committed: Catalog,
    /// Those with a stored default that open transactions have written, each with the number and name that it has there.
    uncommitted: BTreeSet<(Oid, i16, String)>,
}

#[derive(Serialize, Deserialize)]
struct State {
    follower: FollowerState,
    /// Texts do not say of what kind each token is, so they are in a [`Format`].
    #[serde(with = "serde_bytes")]
    texts: Vec<u8>,
}

impl ShownColumns {
    /// A dead tuple may be of a column that has been dropped, or whose number a rollback has given to another.
    fn has(&self, column: &PgAttribute) -> bool {
        let committed = self.committed.tables.get(&column.attrelid);
        committed.and_then(|table| shown_name(&table.schema, column.attnum)).is_some_and(|name| name == column.attname)
            || self.uncommitted.contains(&(column.attrelid, column.attnum, column.attname.clone()))
    }
}

/// The name of the column with this number, if replicas have that.
fn shown_name(table: &TableSchema, number: i16) -> Option<String> {
    // Only a clone's columns are unpacked.
    table.clone().column(number as ColumnNumber).filter(|column| !column.is_excluded).map(|column| column.name.clone())
}

impl CatalogCheckpoint {
    /// Takes a checkpoint of a feeder that has led to the `known` tables. `subtransactions` are the open
    /// ones, each with its transaction. `None` unless it is feeding, and between two rows of the catalog.
    pub(crate) fn take(
        feeder: &Feeder,
        proof: Proof,
        subtransactions: impl Iterator<Item = (SourceXid, SourceXid)>,
        known: &Catalog,
    ) -> Option<CatalogCheckpoint> {
        let (judge, since) = (feeder.judge().filter(|_| feeder.is_feeding())?, known.follows_wal_since?);
        let follower = feeder.follower.copy(subtransactions)?;
        let shown = judge.at(feeder.follower.view()).keeps_anything_off().then(|| {
            let mut uncommitted = BTreeSet::new();
            for (view, columns) in feeder.follower.uncommitted_defaults() {
                let mut judging = judge.at(view);
                let if_shown =
                    |(oid, number)| Some((oid, number, judging.table(oid).and_then(|it| shown_name(&it, number))?));
                uncommitted.extend(columns.into_iter().filter_map(if_shown));
            }
            ShownColumns { committed: known.clone(), uncommitted }
        });
        let place = CheckpointPlace { since, end: feeder.read_through, proof, judge_digest: judge.digest() };
        let (texts, wanted_texts) = (judge.texts().clone(), feeder.wanted_texts().to_vec());
        Some(CatalogCheckpoint { place, follower, texts, wanted_texts, shown })
    }

    /// Gives `put` each piece, in the order in which [`CatalogCheckpoint::restore`] takes them.
    pub fn write(&self, mut put: impl FnMut(Vec<u8>) -> Result<()>) -> Result<()> {
        let FollowerCopy { mut state, mut rows, tuples, columns } = self.follower.clone();
        if let Some(shown) = &self.shown {
            state.withhold_defaults(&mut rows, |column| shown.has(column));
        }
        let texts = Format::NEW.encode(&(&self.texts, &self.wanted_texts));
        for bytes in encode(&State { follower: state, texts }).chunks(STATE_PIECE_BYTES) {
            put([&[OF_STATE], bytes].concat())?;
        }
        rows.each_piece(|pages| put([vec![OF_ROWS], encode(&pages)].concat()))?;
        let may_leave = |file, tuple: &[u8]| {
            self.shown.as_ref().is_none_or(|shown| !columns.has_default(file, tuple, |column| !shown.has(column)))
        };
        tuples.each_piece(may_leave, |pages| {
            put([vec![OF_TUPLES], lz4_flex::block::compress_prepend_size(&encode(&pages))].concat())
        })
    }

    /// Makes a feeder of a checkpoint that [fits](CheckpointPlace::fits) the `known` tables. It must be
    /// given to [`WalReader::restore`](crate::WalReader::restore). The pieces must have been checked for damage.
    pub fn restore(
        place: &CheckpointPlace,
        pieces: impl Iterator<Item = Result<impl AsRef<[u8]>>>,
        mut judge: Judge,
        known: &Catalog,
        budget: &Budget,
    ) -> Result<Feeder> {
        let (mut state, mut rows, mut tuples) = (Vec::new(), SystemCatalog::default(), Tuples::within(budget));
        for piece in pieces {
            match piece?.as_ref().split_first() {
                Some((&OF_STATE, bytes)) => state.extend_from_slice(bytes),
                Some((&OF_ROWS, bytes)) => rows.add_piece(decode(bytes)?),
                Some((&OF_TUPLES, packed)) => {
                    let bytes = lz4_flex::block::decompress_size_prepended(packed).map_err(|_| DAMAGED)?;
                    tuples.add_piece(decode(&bytes)?)?;
                }
                _ => return Err(DAMAGED.into()),
            }
        }
        let State { follower, texts } = decode(&state)?;
        let (texts, wanted_texts): (Texts, _) = Format::NEW.decode(&texts).ok_or(DAMAGED)?;
        texts.into_iter().for_each(|(key, expressions)| judge.learn(key, expressions));
        let follower = Follower::restore(follower, rows, tuples, judge.encoding(), budget);
        Ok(Feeder::catching_up(follower, place, judge, wanted_texts, known))
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a checkpoint is plain data")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(|_| DAMAGED)
}
