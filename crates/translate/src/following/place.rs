//! Where a [checkpoint](super::checkpoint) of the catalog stands, and whether a session may go on from it.

use freshet_types::protections::WHOLE_TABLE;
use freshet_types::{CommitRecord, Lsn};
use serde::{Deserialize, Serialize};

use crate::Sequencer;
use crate::judge::Judge;

/// Commits wait while the catalog catches up. Beyond this much WAL, reading it with SQL is sooner done.
const CATCH_UP_BYTES_MAX: u64 = 1 << 30;

/// Ties a checkpoint to one stream, one history of the source and one set of rules.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckpointPlace {
    /// The stream's [`follows_wal_since`](crate::Catalog::follows_wal_since).
    pub since: Lsn,
    /// The end of the last record that the checkpoint has.
    pub end: Lsn,
    pub(super) proof: Proof,
    pub(super) judge_digest: u64,
}

/// How a later session can tell that its server has the WAL which a checkpoint was made from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Proof {
    /// The last record is a commit. No other history has one there with the same microsecond.
    Commit { start: Lsn, time: u64 },
    /// The server that started at this time is still running.
    ServerStart(String),
}

impl Sequencer {
    /// Notes that the catalog must next be read with SQL. A session that goes on from a checkpoint judges only the
    /// tables that the WAL changes, so call this when anything else may change a judgement.
    pub fn void_checkpoints(&mut self) {
        if self.catalog().follows_wal_since.is_some() {
            self.catalog_mut().follows_wal_since = None;
        }
    }
}

impl CheckpointPlace {
    /// Where a session that goes on from the checkpoint must begin to read.
    pub fn start(&self) -> Lsn {
        self.commit().map_or(self.end, |commit| commit.start)
    }

    /// Whether the checkpoint also serves once the source has restarted or failed over.
    pub fn outlasts_the_server(&self) -> bool {
        self.commit().is_some()
    }

    /// Whether the stream's tables are those that the checkpoint and the WAL after it lead to, by this judge.
    pub fn fits(&self, log: &Sequencer, judge: &Judge, server_start: &str) -> bool {
        let (catalog, passed) = (log.catalog(), log.source_position().passed);
        catalog.follows_wal_since == Some(self.since)
            && (self.end..=self.end + CATCH_UP_BYTES_MAX).contains(&passed)
            && self.judge_digest == judge.digest()
            && !matches!(&self.proof, Proof::ServerStart(then) if then != server_start)
            // Only a reading with SQL takes up the columns and the tables that another stream has kept off.
            && catalog.kept_off_before.0.keys().all(|(oid, column)| *column == WHOLE_TABLE && !catalog.tables.contains_key(oid))
    }

    /// The record that the WAL must have just before `end`, if that is the proof.
    pub(super) fn commit(&self) -> Option<CommitRecord> {
        let Proof::Commit { start, time } = self.proof else { return None };
        Some(CommitRecord { start, end: self.end, time, ..CommitRecord::default() })
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::{SourcePosition, TableId};

    use super::*;
    use crate::judge::{Precedent, Rules, ServerFacts};
    use crate::schema::TableSchema;
    use crate::{Catalog, Replicated, Rows};

    #[test]
    fn no_checkpoint_fits_while_another_stream_has_kept_a_replicated_table_off() {
        let (keywords, money_locale, amounts, encoding) = Default::default();
        let (major_version, database, user, is_little_endian) = (18, 5, 10, true);
        let facts =
            ServerFacts { major_version, database, user, keywords, money_locale, amounts, is_little_endian, encoding };
        let rules = Rules::new(Default::default(), Default::default(), &[], &[], "", str::to_owned);
        let judge = Judge::new(rules, facts, Precedent::default());
        let proof = Proof::ServerStart("noon".into());
        let place = CheckpointPlace { since: Lsn(1), end: Lsn::ZERO, proof, judge_digest: judge.digest() };
        let fits_without = |kept_off| {
            let table = Replicated::new(TableId(9), TableSchema { oid: 7, ..Default::default() }, Rows::Current);
            let (tables, follows_wal_since) = ([(7, table)].into(), Some(place.since));
            let mut catalog = Catalog { tables, follows_wal_since, ..Catalog::default() };
            catalog.kept_off_before.0.insert((kept_off, WHOLE_TABLE), "audit".into());
            place.fits(&Sequencer::new(Lsn::FIRST, Lsn::FIRST, SourcePosition::default(), catalog), &judge, "noon")
        };
        assert_eq!([7, 8].map(fits_without), [false, true]);
    }
}
