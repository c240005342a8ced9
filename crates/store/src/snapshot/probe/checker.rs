//! Decides whether a candidate stands for a row of the snapshot, and fetches that row.
//!
//! A segment's version is fetched by its number. It is then enough to know that nothing newer shows,
//! which filters of keys usually say: those of the sheets, the logs and the other segments.
//! A seek needs the engine as it was beside those segments. If a fold has come between, the row is
//! looked up as any other read would, and the probe's own segments only say who its owner is.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_segments::{Cursor, Head, is_whole_row};
use freshet_types::wide::{RowClaim, RowMemory};
use freshet_types::{Fault, Lsn, Op, TableId, WideRows};

use super::candidates::Place;
use super::sources::Sources;
use super::sweep;
use crate::combine::is_committed_by;
use crate::engine::Access;
use crate::layout::{Stored, Target};
use crate::segments::Piece;
use crate::shared::VersionCursor;
use crate::transactions::{StatusLookup, VersionStatus};

/// So many segments' cursors are kept from one candidate to the next, with the pages that they hold.
const CURSORS_MAX: usize = 3;
/// A probe that fetches its rows anyway asks the visibility map only after so many.
const CHECKED_BEFORE_MAP: u64 = 8;
/// An index-only read that has to fetch a row loses as much as so many checks of a key cost.
const CHECKS_FOR_A_FETCH: u64 = 8;

/// What a candidate turns out to be.
pub enum Verdict {
    /// Its row occurs so many times, and is now the checker's.
    Shown { times: u64 },
    /// It has been replaced, cut or folded, and rewriting its holder would be rid of it.
    Stale,
    /// The same, of a segment's version that no later snapshot shows either.
    Dead,
    /// An earlier probe found it stale, so it has cost next to nothing.
    Marked,
    /// It does not count, and nothing is to be done about that.
    Hidden,
    /// Its row may be wide, and there is no memory for that now.
    Wide,
}

pub struct Checker {
    sources: Arc<Sources>,
    /// For the versions of the probe's own segments.
    statuses: StatusLookup,
    room: Room,
    present: Option<Present>,
    /// `None` until they are wanted, and then `None` within if the table's segments have changed.
    memtables: Option<Option<Memtables>>,
    /// How many segments' versions have been checked, and whether any was stale. Marks cost a lock, so
    /// after the first they are read only by a probe that has met such.
    versions_checked: u64,
    has_met_stale: bool,
    /// For how many versions the visibility map had no answer.
    unmapped: u64,
    /// By their segments' numbers, with the last to be used last.
    cursors: Vec<(u64, Box<Cursor>)>,
    target: Target,
    pub key: Vec<u8>,
    pub row: Vec<u8>,
}

/// The memory for the wide rows that a checker reads. It is kept to the end, as are the checker's buffers.
struct Room {
    wide_rows: Option<Arc<WideRows>>,
    memory: Option<Arc<dyn RowMemory>>,
    /// With the size of row that it is for.
    claim: Option<(usize, RowClaim)>,
}

impl Room {
    /// Whether the row at `key` may be read.
    #[inline]
    fn make_for(&mut self, table: TableId, key: &[u8]) -> bool {
        let bytes = self.wide_rows.as_ref().map_or(0, |rows| rows.at(table, key));
        if bytes <= self.claim.as_ref().map_or(0, |(claimed, _)| *claimed) {
            return true;
        }
        // The smaller claim must not stand in the way of the one that replaces it.
        self.claim = None;
        self.claim = self.memory.as_ref().and_then(|memory| Some((bytes, memory.try_for_row(bytes)?)));
        self.claim.is_some()
    }
}

/// A version that the snapshot shows in the place of a candidate's.
#[derive(Clone, Copy)]
struct Rival {
    position: Lsn,
    /// Marks hold from here on. With the probe's own commit they would be of no use to older probes.
    commit: Lsn,
}

/// The store as it is now, which may be later than the probe's start.
struct Present {
    versions: VersionCursor,
    /// If so, the table's segments are still the probe's, and `versions` leaves them out.
    is_engine_alone: bool,
}

/// The engine's memtables beside the probe's segments. A row that is found there needs no seek in any file.
struct Memtables {
    versions: VersionCursor,
    /// They have each of the engine's versions above this position.
    flush_boundary: Lsn,
}

impl Checker {
    pub fn new(sources: Arc<Sources>, memory: Option<Arc<dyn RowMemory>>) -> Checker {
        let (statuses, (cursors, target, key, row)) =
            (StatusLookup::new(sources.transactions.clone()), Default::default());
        Checker {
            room: Room { wide_rows: sources.snapshot.shared.visibility.wide_rows(), memory, claim: None },
            sources,
            statuses,
            present: None,
            memtables: None,
            versions_checked: 0,
            has_met_stale: false,
            unmapped: 0,
            cursors,
            target,
            key,
            row,
        }
    }

    /// Lets go of the engine's memtables and files, and of segments' pages.
    pub fn rest(&mut self) {
        (self.present, self.memtables) = (None, None);
        self.cursors.clear();
    }

    /// True only if the snapshot shows this version, which is a whole row. It reads no leaf.
    #[inline]
    pub fn surely_shows(&mut self, Place { segment, number }: Place) -> Result<bool, Fault> {
        if self.sources.map().and_then(|map| map.of(segment)).is_none() {
            self.unmapped += CHECKS_FOR_A_FETCH;
        }
        Ok(self.sources.sure_versions(segment)?.is_some_and(|sure| sure.has(number)))
    }

    /// Checks a segment's version if there is a `place`, and else the engine's row at `key`.
    pub fn check(&mut self, key: &[u8], place: Option<Place>) -> Result<Verdict, Fault> {
        let sources = self.sources.clone();
        match place {
            Some(Place { segment, number }) => {
                let piece = sources.set.get(segment).expect("it is one of the probe's");
                let verdict = self.check_version(&sources, piece, number)?;
                self.versions_checked += 1;
                self.has_met_stale |= matches!(verdict, Verdict::Stale | Verdict::Dead | Verdict::Marked);
                Ok(verdict)
            }
            None => self.check_key(&sources, key),
        }
    }

    fn check_version(&mut self, sources: &Sources, piece: &Piece, number: u32) -> Result<Verdict, Fault> {
        let (replaced, lsn) = (&sources.snapshot.shared.indexes.replaced, sources.snapshot.pin.lsn);
        let asks_map = self.versions_checked >= CHECKED_BEFORE_MAP;
        let is_clean = asks_map.then(|| sources.map()?.of(piece.number)).flatten().map(|bits| bits.is_clean(number));
        self.unmapped += u64::from(asks_map && is_clean.is_none());
        let is_uncontested = !sources.coverage.contested(&sources.set, piece)?.iter().any(|it| it.contains(&number));
        let reads_marks = match is_clean {
            Some(is_clean) => !(is_clean && is_uncontested),
            None => self.has_met_stale || self.versions_checked == 0,
        };
        if reads_marks && piece.wasted_steps.load(Relaxed) > 0 && replaced.is_marked(piece.number, number, lsn) {
            piece.wasted_steps.fetch_add(1, Relaxed);
            return Ok(Verdict::Marked);
        }
        let cursor = cursor_of(&mut self.cursors, piece);
        cursor.seek_number(number)?;
        let head @ Head { key, position, op, .. } = cursor.head().expect("a run has only its segments' numbers");
        assert!(!op.is_counted(), "a later version replaces this one, which is not so where versions are summed");
        match self.statuses.of_head(head) {
            _ if *key < piece.from[..] => return Ok(Verdict::Hidden),
            VersionStatus::Void => {
                replaced.mark(piece.number, number, Lsn::ZERO);
                return sweep::note_stale(sources, piece).map(|()| Verdict::Dead);
            }
            status if !is_committed_by(status, lsn) => return Ok(Verdict::Hidden),
            _ if !self.room.make_for(sources.table, key) => return Ok(Verdict::Wide),
            _ => key.clone_into(&mut self.key),
        }
        let is_replaced = is_clean != Some(true)
            && sources.engine_may_have(&self.key)
            && match self.find(sources)? {
                (newest, true) => newest > Some(position),
                (newest, false) => newest != Some(position),
            };
        let rival = match (is_replaced, is_uncontested) {
            (true, _) => Some(Rival { position: Lsn::MAX, commit: self.commit_found(lsn)? }),
            (false, true) => None,
            (false, false) => self.rival(sources, position, piece.number)?,
        };
        if let Some(Rival { commit, .. }) = rival.filter(|rival| rival.position > position) {
            replaced.mark(piece.number, number, commit);
            if !is_replaced {
                sweep::note_stale(sources, piece)?;
            }
            return Ok(Verdict::Dead);
        } else if rival.is_some() {
            return Ok(Verdict::Stale);
        } else if !is_whole_row(op) {
            return self.combine(sources);
        }
        let cursor = cursor_of(&mut self.cursors, piece);
        if cursor.number() != Some(number) {
            cursor.seek_number(number)?;
        }
        cursor.row()?.clone_into(&mut self.row);
        Ok(Verdict::Shown { times: 1 })
    }

    fn check_key(&mut self, sources: &Sources, key: &[u8]) -> Result<Verdict, Fault> {
        if !self.room.make_for(sources.table, key) {
            return Ok(Verdict::Wide);
        }
        key.clone_into(&mut self.key);
        // A probe that has needed the files once is likely to again, and would seek twice for each row.
        if self.present.is_none()
            && let Some(position) = self.fetch_from_memtables(sources)?
        {
            let is_owner = self.rival(sources, position, u64::MAX)?.is_none();
            return Ok(if is_owner { Verdict::Shown { times: 1 } } else { Verdict::Stale });
        }
        let (Some(position), _) = self.find(sources)? else { return Ok(Verdict::Stale) };
        if self.rival(sources, position, u64::MAX)?.is_some() {
            return Ok(Verdict::Stale);
        }
        let entry = self.present.as_ref().expect("it has just been read").versions.cursor.entry()?;
        let version = Stored::decode(entry.expect("the cursor is at a version"))?;
        if !is_whole_row(version.op) {
            return if version.op == Op::Delete { Ok(Verdict::Stale) } else { self.combine(sources) };
        }
        version.row.clone_into(&mut self.row);
        Ok(Verdict::Shown { times: 1 })
    }

    /// Fetches the engine's newest version of the key that shows, if that is a whole row in the memtables.
    fn fetch_from_memtables(&mut self, sources: &Sources) -> Result<Option<Lsn>, Fault> {
        let Sources { snapshot, table, .. } = sources;
        let open = || {
            let versions = sources.engine_beside_segments(Access::RecentRow)?;
            Some(Memtables { versions, flush_boundary: snapshot.shared.visibility.flush_boundary.level() })
        };
        let Some(Memtables { versions, flush_boundary }) = self.memtables.get_or_insert_with(open) else {
            return Ok(None);
        };
        self.target.move_to_key(*table, &self.key);
        if snapshot.find(versions, &mut self.target)? <= Some(*flush_boundary) {
            return Ok(None);
        }
        let version = Stored::decode(versions.cursor.entry()?.expect("the cursor is at a version"))?;
        version.row.clone_into(&mut self.row);
        Ok(is_whole_row(version.op).then_some(version.position))
    }

    /// The position of the key's newest version that shows, and whether only the engine was asked.
    fn find(&mut self, sources: &Sources) -> Result<(Option<Lsn>, bool), Fault> {
        let Sources { snapshot, table, .. } = sources;
        let present = self.present.get_or_insert_with(|| match sources.engine_beside_segments(Access::Row) {
            Some(versions) => Present { versions, is_engine_alone: true },
            None => Present { versions: snapshot.read(Access::Row), is_engine_alone: false },
        });
        self.target.move_to_key(*table, &self.key);
        Ok((snapshot.find(&mut present.versions, &mut self.target)?, present.is_engine_alone))
    }

    /// The commit of the version that [`Checker::find`] has found in the engine alone, or else `lsn`.
    fn commit_found(&mut self, lsn: Lsn) -> Result<Lsn, Fault> {
        let Some(Present { versions, is_engine_alone: true }) = &mut self.present else { return Ok(lsn) };
        let version = Stored::decode(versions.cursor.entry()?.expect("the cursor is at a version"))?;
        Ok(versions.statuses.of(&version).commit_by(lsn).unwrap_or(lsn))
    }

    /// A version of the key that one of the probe's segments shows: above `position`, or
    /// at it in a segment whose number is below `owner`.
    fn rival(&mut self, sources: &Sources, position: Lsn, owner: u64) -> Result<Option<Rival>, Fault> {
        if sources.set.of(sources.table).totals().highest_position < position {
            return Ok(None);
        }
        for piece in sources.set.around(sources.table, &self.key) {
            let (summary, lowest) = (piece.summary(), if piece.number < owner { position } else { position + 1 });
            let is_only_version = piece.number == owner && summary.is_plain;
            if is_only_version || *summary.positions.end() < lowest || !sources.may_show(summary.staged_by) {
                continue;
            }
            if piece.number != owner && !piece.segment.may_hold_key(&self.key)? {
                continue;
            }
            let cursor = cursor_of(&mut self.cursors, piece);
            cursor.seek(&self.key)?;
            while let Some(head) = cursor.head().filter(|head| head.key == self.key && head.position >= lowest) {
                if let Some(commit) = self.statuses.of_head(head).commit_by(sources.snapshot.pin.lsn) {
                    return Ok(Some(Rival { position: head.position, commit }));
                }
                cursor.step()?;
            }
        }
        Ok(None)
    }

    /// Fetches a row that is made of several versions, which may lie anywhere.
    fn combine(&mut self, Sources { snapshot, table, .. }: &Sources) -> Result<Verdict, Fault> {
        self.target.move_to_key(*table, &self.key);
        let versions = &mut snapshot.read(Access::Row);
        let found = snapshot.find(versions, &mut self.target)?.map(|_| snapshot.combine(versions)).transpose()?;
        let Some((row, times @ 1..)) = found else { return Ok(Verdict::Stale) };
        self.row = row;
        Ok(Verdict::Shown { times })
    }
}

fn cursor_of<'a>(cursors: &'a mut Vec<(u64, Box<Cursor>)>, piece: &Piece) -> &'a mut Cursor {
    let known = cursors.iter().position(|(number, _)| *number == piece.number).map(|index| cursors.remove(index));
    if cursors.len() == CURSORS_MAX {
        cursors.remove(0);
    }
    cursors.push(known.unwrap_or_else(|| (piece.number, Box::new(piece.segment.sharing_cursor()))));
    &mut cursors.last_mut().expect("it has just been pushed").1
}

impl Drop for Checker {
    fn drop(&mut self) {
        if self.unmapped > 0 {
            self.sources.note_unmapped(self.unmapped);
        }
    }
}
