//! Whose rows the replicas show. With the source position, this is all that a server is
//! held against.
//!
//! Invariant: it is kept until the rows are disowned, or a fresh copy is whole. Each change of the catalog that has ended
//! on the replicas, and each copy that they show, lies before its landmark.

use std::collections::{BTreeMap, BTreeSet};

use freshet_types::{CommitRecord, Lsn, SourcePosition};
use serde::{Deserialize, Serialize, Serializer};

use super::pgoutput::{Oid, SourceXid};
use super::schema::FileId;

#[derive(Clone, Debug, Deserialize)]
pub struct Lineage {
    pub database: Oid,
    /// Of the last server that has proved to have all that they show.
    pub server_start: String,
    pub landmark: Landmark,
    /// A later one, from a pause in the commits. A source may lack it, and still have every commit.
    pub spare_landmark: Option<Landmark>,
    /// Of the changes and copies that the stream has yet to pass. Only the server that left them is sure to have them.
    pub coming_landmarks: Vec<Landmark>,
    pub waymark: Option<Waymark>,
    /// The highest oid of a relation that `--exclude` has been held against, if a publication chooses the tables. A source
    /// that loses commits gives oids out again.
    #[serde(default)]
    pub newest_judged: Option<Oid>,
    /// The open transactions that a physical slot no longer waits for, each with its start in the WAL.
    #[serde(default)]
    pub outrun_jobs: BTreeMap<SourceXid, Lsn>,
    /// What each of those has written. One that is missing here may have written anything.
    #[serde(default)]
    pub outrun_writes: BTreeMap<SourceXid, OutrunWrites>,
}

/// What an open transaction has done in WAL that the slot may no longer hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutrunWrites {
    /// The latest id of the transaction and its subtransactions.
    pub latest_xid: SourceXid,
    /// `None` if they were too many.
    pub files: Option<BTreeSet<FileId>>,
}

/// Fields are stored by their places. The last ones are left out while they are empty, so that earlier
/// releases' patches find the bytes that they were made for.
impl Serialize for Lineage {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Lineage {
            database,
            server_start,
            landmark,
            spare_landmark,
            coming_landmarks,
            waymark,
            newest_judged,
            outrun_jobs,
            outrun_writes,
        } = self;
        if newest_judged.is_none() && outrun_jobs.is_empty() {
            return (database, server_start, landmark, spare_landmark, coming_landmarks, waymark).serialize(to);
        }
        let (spare, coming) = (spare_landmark, coming_landmarks);
        if outrun_writes.is_empty() {
            return (database, server_start, landmark, spare, coming, waymark, newest_judged, outrun_jobs)
                .serialize(to);
        }
        (database, server_start, landmark, spare, coming, waymark, newest_judged, outrun_jobs, outrun_writes)
            .serialize(to)
    }
}

impl Lineage {
    /// For rows that all lie before the landmark.
    pub fn new(database: Oid, server_start: String, landmark: Landmark) -> Lineage {
        let (spare_landmark, coming_landmarks, waymark, newest_judged, outrun_jobs, outrun_writes) = Default::default();
        Lineage {
            database,
            server_start,
            landmark,
            spare_landmark,
            coming_landmarks,
            waymark,
            newest_judged,
            outrun_jobs,
            outrun_writes,
        }
    }

    /// The end of the WAL on which replicas' rows and definitions rest. The stream may have passed
    /// more, such as an open job's, which a source can lose without losing anything that they show.
    pub fn shown_through(&self, position: SourcePosition) -> Lsn {
        position.last_commit.end.max(self.landmark.lsn).min(position.passed)
    }

    /// If it follows all that replicas show. A source may lack it, and still have all that.
    pub fn waymark_after(&self, last_commit: CommitRecord) -> Option<CommitRecord> {
        let Waymark { start, end, time } =
            self.waymark.filter(|it| it.end >= last_commit.end.max(self.landmark.lsn))?;
        Some(CommitRecord { start, end, time, ..CommitRecord::default() })
    }

    /// The stream has come to this place in the source's WAL. Returns whether that changes anything.
    #[inline]
    pub fn pass(&mut self, lsn: Lsn) -> bool {
        let Some(latest) = self.coming_landmarks.extract_if(.., |it| it.lsn <= lsn).max_by_key(|it| it.lsn) else {
            return false;
        };
        if latest.lsn > self.landmark.lsn {
            self.spare_landmark.take_if(|spare| spare.lsn < latest.lsn);
            self.landmark = latest;
        }
        true
    }
}

/// Transactions of our own, which committed or rolled back at random. The source remembers their fates without a slot or
/// the WAL, and its standbys do too. Another history has used their ids otherwise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Landmark {
    /// They ended before this place in the source's WAL.
    pub lsn: Lsn,
    /// Each id, and whether it committed. A standby has none to give.
    pub fates: Vec<(u64, bool)>,
}

/// Anybody's commit, as it was in the physical WAL of a standby that had proved its history. The stream has passed it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Waymark {
    pub start: Lsn,
    pub end: Lsn,
    /// By the server's own clock, even if it has an origin.
    pub time: u64,
}

/// Why the rows are not to be shown any more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Loss {
    #[error("the source has lost commits that it had sent")]
    Commits,
    #[error("another database has taken the place of the one that was followed")]
    OtherDatabase,
    #[error("the source has restarted, and nothing proves that it has not been restored")]
    Unproved,
}
