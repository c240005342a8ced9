//! One index's run over one or more segments, and the file that keeps it across restarts.
//!
//! The run's numbers count the versions of its *members*, one segment after another:
//!
//! ```text
//! members    segment 12 (0..1000)   segment 15 (1000..1800)      number 1003: the fourth of 15
//! ```
//!
//! A crash may give a segment's number to another. So the file also has a digest of each member's
//! summary, and a member whose digest differs after a start stands for no segment.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use freshet_segments::Segment;
use freshet_segments::index_runs::{Appender, IndexRun, RunFiles};
use freshet_types::TableId;
use freshet_types::index::IndexId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::dead_ranks::DeadRanks;
use crate::segments::{Piece, SegmentSet};

const FILE_PREFIX: &str = "index-";
const NO_SEGMENT: u64 = u64::MAX;

pub struct SegmentRun {
    pub run: IndexRun,
    pub members: Vec<Member>,
    /// Whether any version has more than one entry.
    pub has_several: bool,
    /// The indexer's tick at which it was written.
    pub made_at: u64,
    /// A fold makes a run before it names the segment. The run is kept while this lives.
    pub awaited: Weak<Segment>,
    /// How many entries of segments that are gone probes have had to step over.
    pub waste: AtomicU64,
    pub dead: DeadRanks,
}

/// One of a run's segments.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Member {
    pub segment: u64,
    digest: u64,
    /// The run's number for the segment's first version.
    pub first: u32,
    pub versions: u32,
}

impl Member {
    /// The only member of a piece's own run.
    pub fn of(piece: &Piece) -> Member {
        let summary = postcard::to_stdvec(piece.summary()).expect("a summary can be encoded");
        Member { segment: piece.number, digest: xxh3_64(&summary), first: 0, versions: piece.summary().versions as u32 }
    }

    /// The same segment, at another place in a run.
    pub fn at(self, first: u32) -> Member {
        Member { first, ..self }
    }
}

impl SegmentRun {
    /// Begins the file of a run.
    pub fn create(files: &Arc<RunFiles>, table: TableId, index: IndexId) -> io::Result<Appender> {
        files.create(&format!("{FILE_PREFIX}{:x}-{:032x}", table.0, index.0))
    }

    /// The index that a file belongs to, if it is a run's.
    pub fn owner_of(name: &str) -> Option<(TableId, IndexId)> {
        let mut parts = name.strip_prefix(FILE_PREFIX)?.split('-');
        let table = TableId(u64::from_str_radix(parts.next()?, 16).ok()?);
        Some((table, IndexId(u128::from_str_radix(parts.next()?, 16).ok()?)))
    }

    /// A run that has been written at the indexer's `tick`.
    pub fn new(run: IndexRun, members: Vec<Member>, has_several: bool, tick: u64) -> SegmentRun {
        SegmentRun {
            run,
            members,
            has_several,
            made_at: tick,
            awaited: Weak::new(),
            waste: AtomicU64::new(0),
            dead: DeadRanks::default(),
        }
    }

    /// Has the run outlast the process.
    pub fn make_durable(&self) -> io::Result<()> {
        let footer = postcard::to_extend(&(&self.members, self.has_several), self.run.description());
        self.run.file().make_durable(&footer.expect("members can be encoded"))
    }

    /// Takes over an earlier process's file. One that cannot be read is removed.
    pub fn adopt(files: &Arc<RunFiles>, name: &str, table: TableId, set: &SegmentSet) -> Option<SegmentRun> {
        let (file, footer) = files.adopt(name).ok()?;
        let (run, rest) = IndexRun::from_description(file, &footer)?;
        let (mut members, has_several): (Vec<Member>, bool) = postcard::from_bytes(rest).ok()?;
        for member in &mut members {
            let piece = set.get(member.segment).filter(|piece| piece.table == table);
            if piece.is_none_or(|piece| Member::of(piece).digest != member.digest) {
                member.segment = NO_SEGMENT;
            }
        }
        Some(SegmentRun::new(run, members, has_several, 0))
    }

    /// The index of the member that a number belongs to.
    #[inline]
    pub fn member_at(&self, number: u32) -> usize {
        self.members.partition_point(|member| member.first <= number) - 1
    }
}
