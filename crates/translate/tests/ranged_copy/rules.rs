//! The rules of a copy in ranges. Entries 315 and 318 of the journal tell how each fails.

/// Declares the rules and their list together, so that none goes untested.
macro_rules! rules {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub enum Rule { $($(#[$doc])* $name,)* }

        pub const ALL: &[Rule] = &[$(Rule::$name,)*];
    };
}

rules! {
    /// No snapshot is taken until the table's writers from before the copy have ended.
    WaitForEarlierWriters,
    /// A writer has ended when its locks go, which is later than its commit's record.
    WritersEndWhenSeen,
    /// A standby is read only once it has replayed the ends of those writers.
    WaitForStandby,
    /// What those writers change after the copy's beginning is streamed, though every range sees it.
    StreamEarlierWriters,
    /// A transaction is streamed even if a range's snapshot sees it.
    StreamWhatRangesSee,
    /// A range is kept only once the stream has passed an insert position from after its snapshot.
    PassInsertPosition,
    /// The stream passes the measure like a range, and so passes what has emptied an empty file.
    PassMeasure,
    /// A range is kept only if the source has a landmark from after its snapshot.
    FindLandmark,
    /// The position and the landmark come from the same run of the server as the snapshot.
    MarkInSameRun,
    /// A range counts as done in the commit that brings its rows, and no sooner.
    SaveProgressWithRows,
    /// The table begins again if a range finds another file.
    CheckFileOfRanges,
    /// The table begins again if the sweep finds another file.
    CheckFileOfSweep,
    /// The file's number is saved with the progress.
    SaveFile,
    /// A copy during which a partial version commits ends with a sweep.
    SweepAfterPartialRows,
    /// The sweep reads what transactions wrote that were running at the measure, and not only later ones.
    SweepFromOldestRunning,
    /// A standby is read only once it has replayed all that the kept pieces saw.
    FollowKeptPieces,
    /// The need of a sweep is saved with the commit that brings it.
    SaveNeedOfSweep,
    /// Partial versions call for a sweep until the last range is kept, not only until it is read.
    OweUntilRangesAreKept,
    /// A moved version that lacks a value makes the table begin again, under one snapshot.
    OneSnapshotAfterMove,
    /// So does one that comes after the last range, until the sweep is kept.
    WatchMovesUntilSwept,
    /// A counted table is copied under one snapshot.
    OneSnapshotIfCounted,
    /// Under one snapshot, the transactions that it sees are left out of the stream.
    LeaveOutWhatOneSnapshotSees,
    /// One snapshot must see every commit that the stream has left out before it.
    OneSnapshotSeesAllLeftOut,
    /// Under one snapshot, the file is measured after that is taken, on the same server.
    MeasureAfterOneSnapshot,
    /// A replica answers only once it has committed every range, in whatever order.
    AnswerAfterEveryRange,
    /// A replica drops no `Delete` until then.
    VacuumOnlyWhenWhole,
    /// A row that a range has only staged does not replace one that another has committed.
    StageBesideKeptRows,
}

/// All the rules, or all but one.
#[derive(Clone, Copy)]
pub struct Rules {
    pub without: Option<Rule>,
}

impl Rules {
    /// Whether the rule is followed.
    pub fn has(self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}
