//! A decoder that streams one table and copies it meanwhile.
//!
//! ```text
//! a table   new id → earlier writers end → measured → every range kept → swept → whole
//! a piece   snapshot → read → marked with a position and a landmark → the stream passes → kept
//! ```
//!
//! A range is one page here. Being killed loses the readers' pieces, and nothing else: all the rest
//! is saved with the stream's commits, or read again from the WAL.

use std::collections::{BTreeMap, BTreeSet};

use freshet_translate::copies::{Extent, Lack, Measure, RangedCopy};

use crate::replica::{Replica, Version};
use crate::rules::{Rule, Rules};
use crate::source::{Change, Identity, Key, Lsn, Record, Row, Server, Snapshot, Source, Xid};

/// This reader reads a standby. Its positions and landmarks are still the primary's.
pub const STANDBY_READER: u8 = 2;

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    HasSnapshot,
    Read,
    Marked { position: Lsn, landmark: u32 },
}

/// What one reader reads under one snapshot.
struct Piece {
    extent: Extent,
    stage: Stage,
    snapshot: Snapshot,
    /// How often the source had crashed by the snapshot.
    crashes: u32,
    /// The length of the file, just after the snapshot.
    pages: u8,
    rows: Vec<(Key, Row)>,
}

/// The copy that fills one table id.
#[derive(Default)]
struct Attempt {
    /// Changes before this position went to another id, or nowhere.
    start: Lsn,
    has_one_snapshot: bool,
    earlier_writers: BTreeSet<Xid>,
    /// `None` until the earlier writers have ended.
    file: Option<u32>,
    /// The file's length on the primary then.
    pages: u8,
    /// The insert position then.
    waited_until: Lsn,
    copy: RangedCopy,
    /// The same, but never told of a version that lacks a value.
    forgetful_copy: RangedCopy,
    /// The commits that went by before the one snapshot was taken.
    left_out: BTreeSet<Xid>,
    one_snapshot_sees: Option<BTreeSet<Xid>>,
}

pub struct Decoder {
    rules: Rules,
    /// The next record to stream.
    pub position: Lsn,
    open: BTreeMap<Xid, Vec<(Lsn, Change)>>,
    attempt: Attempt,
    /// By reader.
    pieces: BTreeMap<u8, Piece>,
    pub replica: Replica,
    /// What has happened during this attempt, to show that the seeds reach the hard cases.
    pub events: BTreeSet<&'static str>,
}

impl Decoder {
    /// A decoder whose copy has just begun.
    pub fn new(rules: Rules, source: &Source) -> Decoder {
        let (open, attempt, pieces, replica, events) = Default::default();
        let mut decoder = Decoder { rules, position: 0, open, attempt, pieces, replica, events };
        decoder.begin(source, false);
        decoder
    }

    /// Gives the table a new, empty id, and begins to copy it.
    pub fn begin(&mut self, source: &Source, needs_one_snapshot: bool) {
        let is_counted = source.identity == Identity::Counted && self.rules.has(Rule::OneSnapshotIfCounted);
        self.attempt = Attempt {
            start: self.position,
            has_one_snapshot: needs_one_snapshot || is_counted,
            earlier_writers: source.writers(),
            ..Attempt::default()
        };
        (self.pieces, self.replica, self.events) = Default::default();
    }

    /// Kills the decoder, and starts it again.
    pub fn restart(&mut self, source: &Source) {
        if self.replica.has_ended {
            return;
        }
        if self.attempt.has_one_snapshot {
            return self.begin(source, true);
        }
        self.pieces.clear();
        if (0.01..1.0).contains(&self.attempt.copy.share_kept()) {
            self.events.insert("resumed midway");
        }
        if !self.rules.has(Rule::SaveNeedOfSweep) {
            self.attempt.copy = self.attempt.forgetful_copy.clone();
        }
        if !self.rules.has(Rule::SaveFile) {
            self.attempt.file = self.attempt.file.map(|_| source.file(Server::Primary));
        }
    }

    /// Streams the next record, which must be flushed.
    pub fn stream(&mut self, source: &Source) {
        assert!(self.position < source.flushed, "a sender sends only what a crash cannot take back");
        let position = self.position;
        self.position += 1;
        match source.wal[position] {
            Record::Change(xid, change) => self.open.entry(xid).or_default().push((position, change)),
            Record::Rollback(xid, to) => self.open.entry(xid).or_default().retain(|&(at, _)| at < to),
            Record::Commit(xid, _) => self.commit(source, xid),
            // Every key has changed, whether or not the table was whole.
            Record::Rewrite if source.identity == Identity::Place => self.begin(source, false),
            Record::Rewrite | Record::Landmark(_) => {}
        }
    }

    fn commit(&mut self, source: &Source, xid: Xid) {
        let mut changes = self.open.remove(&xid).unwrap_or_default();
        changes.retain(|&(position, _)| position >= self.attempt.start);
        if !self.rules.has(Rule::WritersEndWhenSeen) {
            self.attempt.earlier_writers.remove(&xid);
        }
        if self.leaves_out(xid) {
            self.attempt.left_out.insert(xid);
            return;
        }
        for (position, change) in changes {
            for (key, version) in versions(source.identity, change) {
                if let Version::Lacking { base, .. } = version
                    && !self.provide_base(key, base)
                {
                    return self.begin(source, true);
                }
                self.replica.apply(key, position, version);
            }
        }
    }

    fn leaves_out(&self, xid: Xid) -> bool {
        let Decoder { rules, attempt, pieces, .. } = self;
        if attempt.has_one_snapshot {
            let is_seen = |seen: &BTreeSet<Xid>| seen.contains(&xid) && rules.has(Rule::LeaveOutWhatOneSnapshotSees);
            return attempt.one_snapshot_sees.as_ref().is_none_or(is_seen);
        }
        !rules.has(Rule::StreamEarlierWriters) && attempt.earlier_writers.contains(&xid)
            || !rules.has(Rule::StreamWhatRangesSee) && pieces.values().any(|piece| piece.snapshot.sees.contains(&xid))
    }

    /// Sees to it that a version of `key` finds its long value at `base`. Returns whether that can be done.
    fn provide_base(&mut self, key: Key, base: Key) -> bool {
        let Decoder { rules, attempt, pieces, .. } = self;
        if attempt.has_one_snapshot {
            return true;
        }
        let lack = if key == base { Lack::AtOwnKey } else { Lack::AtOldKey };
        let read = Vec::from_iter(pieces.values().filter(|it| it.stage != Stage::HasSnapshot).map(|it| &it.extent));
        let are_ranges_read = attempt.copy.measure().is_some() && attempt.forgetful_copy.next(&read, 1).is_none();
        let rule = match lack {
            Lack::AtOwnKey if are_ranges_read => Rule::OweUntilRangesAreKept,
            Lack::AtOwnKey => Rule::SweepAfterPartialRows,
            Lack::AtOldKey if attempt.forgetful_copy.is_whole() => Rule::WatchMovesUntilSwept,
            Lack::AtOldKey => Rule::OneSnapshotAfterMove,
        };
        !rules.has(rule) || attempt.copy.supply(lack)
    }

    /// Takes one reader's next step, if it can be taken.
    pub fn advance(&mut self, source: &mut Source, reader: u8) {
        let Some(mut piece) = self.pieces.remove(&reader) else { return self.find_work(source, reader) };
        let is_cut_off = piece.crashes != source.crashes;
        match piece.stage {
            Stage::HasSnapshot if is_cut_off => return self.lose_piece(source),
            Stage::HasSnapshot => {
                let is_sweep = matches!(piece.extent, Extent::Sweep { .. });
                let rule = if is_sweep { Rule::CheckFileOfSweep } else { Rule::CheckFileOfRanges };
                if self.attempt.file != Some(source.file(piece.snapshot.server)) && self.rules.has(rule) {
                    return self.begin(source, self.attempt.has_one_snapshot);
                }
                piece.read(source);
                if !self.rules.has(Rule::StageBesideKeptRows) {
                    self.replica.overwrite(&piece.rows);
                }
                if let Extent::Pages(_) = piece.extent
                    && !self.rules.has(Rule::SaveProgressWithRows)
                {
                    self.attempt.copy.keep(&piece.extent);
                }
            }
            Stage::Read if is_cut_off && self.rules.has(Rule::MarkInSameRun) => return self.lose_piece(source),
            Stage::Read => {
                let landmark = source.leave_landmark();
                piece.stage = Stage::Marked { position: source.wal.len(), landmark };
            }
            Stage::Marked { landmark, .. } if self.rules.has(Rule::FindLandmark) && !source.has_landmark(landmark) => {
                self.events.insert("lost a landmark");
                return self.lose_piece(source);
            }
            Stage::Marked { position, .. } if self.rules.has(Rule::PassInsertPosition) && self.position < position => {}
            Stage::Marked { .. } => return self.keep(piece),
        }
        self.pieces.insert(reader, piece);
    }

    /// A lost range is simply read again, but a table's one snapshot cannot be had again.
    fn lose_piece(&mut self, source: &Source) {
        if self.attempt.has_one_snapshot {
            self.begin(source, true);
        }
    }

    fn keep(&mut self, piece: Piece) {
        let Piece { extent, snapshot, pages, rows, .. } = piece;
        let oldest_xid = match self.rules.has(Rule::SweepFromOldestRunning) {
            true => snapshot.oldest_running,
            false => snapshot.sees.last().unwrap() + 1,
        };
        for copy in [&mut self.attempt.copy, &mut self.attempt.forgetful_copy] {
            match extent {
                Extent::Measure => copy.keep_measure(Measure { pages: pages.into(), oldest_xid: oldest_xid.into() }),
                Extent::Pages(_) | Extent::Sweep { .. } | Extent::Count => copy.keep(&extent),
                Extent::Table => self.replica.has_ended = true,
            }
        }
        self.replica.has_ended |= self.attempt.copy.is_whole();
        self.events.extend(matches!(extent, Extent::Sweep { .. }).then_some("swept"));
        self.events.extend((extent == Extent::Table).then_some("one snapshot"));
        self.replica.receive_range(rows);
    }

    fn find_work(&mut self, source: &Source, reader: u8) {
        let Decoder { rules, attempt, pieces, replica, .. } = self;
        let must_wait =
            rules.has(Rule::WaitForEarlierWriters) && !attempt.earlier_writers.is_disjoint(&source.writers());
        if replica.has_ended || must_wait {
            return;
        }
        if attempt.file.is_none() {
            attempt.file = Some(source.file(Server::Primary));
            (attempt.pages, attempt.waited_until) = (source.pages(Server::Primary), source.wal.len());
            return;
        }
        let server = if reader == STANDBY_READER { Server::Standby } else { Server::Primary };
        if server == Server::Standby && rules.has(Rule::WaitForStandby) && source.replayed < attempt.waited_until {
            return;
        }
        let (snapshot, mut pages) = (source.snapshot(server), source.pages(server));
        let extent = if attempt.has_one_snapshot {
            let misses_commit =
                rules.has(Rule::OneSnapshotSeesAllLeftOut) && !attempt.left_out.is_subset(&snapshot.sees);
            if attempt.one_snapshot_sees.is_some() || misses_commit {
                return;
            }
            attempt.one_snapshot_sees = Some(snapshot.sees.clone());
            if !rules.has(Rule::MeasureAfterOneSnapshot) {
                pages = attempt.pages;
            }
            Some(Extent::Table)
        } else {
            attempt.copy.next(&Vec::from_iter(pieces.values().map(|piece| &piece.extent)), 1)
        };
        let Some(extent) = extent else {
            // Only without some rule is a copy whole before its last piece is kept.
            replica.has_ended = pieces.is_empty() && attempt.copy.is_whole();
            return;
        };
        let is_behind = server == Server::Standby && source.replayed < self.position;
        if attempt.copy.measure().is_some() && is_behind && rules.has(Rule::FollowKeptPieces) {
            return;
        }
        let piece =
            Piece { extent, stage: Stage::HasSnapshot, snapshot, crashes: source.crashes, pages, rows: Vec::new() };
        if piece.extent == Extent::Measure && !rules.has(Rule::PassMeasure) {
            return self.keep(piece);
        }
        pieces.insert(reader, piece);
    }
}

impl Piece {
    fn read(&mut self, source: &Source) {
        for &(place, row, writer) in source.read(&self.snapshot) {
            let key = source.identity.key((place, row));
            let is_wanted = match &self.extent {
                Extent::Measure | Extent::Count => false,
                Extent::Pages(pages) => pages.contains(&place.page.into()),
                Extent::Sweep { oldest_xid } => u64::from(writer) >= *oldest_xid,
                Extent::Table => place.page < self.pages,
            };
            if is_wanted {
                self.rows.push((key, row));
            }
        }
        self.stage = Stage::Read;
    }
}

/// The versions that a change becomes, as in the table at the top of `codec.rs`.
fn versions(identity: Identity, Change { old, new, keeps_long }: Change) -> impl Iterator<Item = (Key, Version)> {
    let (old_key, new_key) = (old.map(|old| identity.key(old)), new.map(|new| identity.key(new)));
    let added = new.map(|(_, row)| match old_key {
        _ if identity == Identity::Counted => Version::Count(1),
        Some(base) if keeps_long => Version::Lacking { id: row.id, short: row.short, base },
        _ => Version::Whole(row),
    });
    let removed = match identity {
        Identity::Counted => Some(Version::Count(-1)),
        _ => (old_key != new_key).then_some(Version::Delete),
    };
    new_key.zip(added).into_iter().chain(old_key.zip(removed))
}
