//! A range of a table's keys: its images, and the log of the changes since the newest.

use std::cell::LazyCell;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use freshet_types::columnar::Wanted;
use freshet_types::database::View;
use freshet_types::wide::ORDINARY_ROW_BYTES_MAX;
use freshet_types::{Change, KeyRange, Lsn, Op};
use parking_lot::Mutex;

use super::image::{Image, ImageBuilder, Logged};
use super::rows::KeyedRows;
use super::{Refused, TableMarks};
use crate::Snapshot;
use crate::segments::{Allowance, Grant, Piece, TreeId};

/// A log that grows beyond this is dropped, since building the image again then costs about as little.
const LOG_BYTES_MAX: usize = 8 << 20;
/// The marker leaves fewer changes than this in a log for the next reader, but not for long.
const CHANGES_LEFT_MAX: u32 = 32;
const TICKS_FOR_FEW_CHANGES: u64 = 10;
/// Images that are kept for older snapshots.
const EARLIER_MAX: usize = 8;
/// After a reader has come, the marker builds an image anew for so many large commits, with so many ticks in between.
const BUILDS_FOR_A_READER: u32 = 3;
const TICKS_BETWEEN_BUILDS: u64 = 20;
/// For so many ticks after a refusal, nobody tries again.
const TICKS_AFTER_REFUSAL: u32 = 300;
/// A reader builds no image of more than this many times what its query reads.
const BUILT_FOR_A_BYTE_READ: u64 = 2;
/// About how long an advance of an image takes. A reader that would not build one waits only so long for it.
const ADVANCE_WAIT: Duration = Duration::from_millis(2);

pub struct Region {
    pub range: KeyRange,
    /// Writers take only this lock, and nobody reads a file under it.
    log: Mutex<Log>,
    /// Held while an image is built or advanced, so that this is done once.
    images: Mutex<Images>,
}

struct Log {
    /// Every change that was committed after this is in `changes`.
    complete_after: Lsn,
    /// If not, writers only move `complete_after`.
    is_kept: bool,
    changes: Changes,
}

#[derive(Default)]
struct Changes {
    rows: KeyedRows<Logged>,
    memory: Option<Grant>,
}

#[derive(Default)]
struct Images {
    newest: Option<Arc<Image>>,
    earlier: Vec<Earlier>,
    /// What `newest` was built from.
    layout: Layout,
    /// The table's segments when that was last found unchanged.
    checked: Option<TreeId>,
    builds_left: u32,
    /// The first tick at which the marker may build again.
    next_build: u64,
    refused_ticks_left: u32,
}

/// Serves the snapshots from its image's commit through `through`.
struct Earlier {
    image: Arc<Image>,
    changes: Changes,
    through: Lsn,
}

/// The number of each piece that shows in a region, and the first of its keys that counts there.
type Layout = Vec<(u64, Vec<u8>)>;

impl Changes {
    fn push(&mut self, key: &[u8], row: &[u8], logged: Logged, memory: &Allowance) -> Result<(), Refused> {
        let before = self.rows.memory_bytes();
        self.rows.push(key, row, logged);
        let bytes = self.rows.memory_bytes();
        if bytes > before {
            self.memory = None;
            self.memory = Some(memory.take(bytes).filter(|_| bytes <= LOG_BYTES_MAX).ok_or(Refused)?);
        }
        Ok(())
    }
}

impl Log {
    /// Notes that the log may lack changes that were committed through `at`.
    fn miss(&mut self, at: Lsn) {
        self.complete_after = self.complete_after.max(at);
    }

    fn give_up(&mut self) {
        self.is_kept = false;
        take(&mut self.changes).rows.iter().for_each(|(.., logged)| self.miss(logged.at));
    }

    /// Returns all changes, and keeps only those that were committed after `lsn`.
    fn take_through(&mut self, lsn: Lsn, memory: &Allowance) -> Changes {
        self.miss(lsn);
        let taken = take(&mut self.changes);
        for (key, row, logged) in taken.rows.iter().filter(|(.., logged)| logged.at > lsn) {
            if self.changes.push(key, row, logged, memory).is_err() {
                self.give_up();
            }
        }
        taken
    }
}

impl Region {
    /// A region with no image. Commits through `begun` may not reach its log.
    pub fn new(range: KeyRange, begun: Lsn) -> Region {
        let log = Log { complete_after: begun, is_kept: false, changes: Changes::default() };
        Region { range, log: Mutex::new(log), images: Mutex::default() }
    }

    pub(super) fn log(&self, position: Lsn, at: Lsn, &Change { op, key, row, .. }: &Change, memory: &Allowance) {
        let mut log = self.log.lock();
        // Any other row is looked up.
        let kept = if matches!(op, Op::Insert | Op::Update) { row } else { &[] };
        if !log.is_kept || row.len() > ORDINARY_ROW_BYTES_MAX {
            log.miss(at);
        } else if log.changes.push(key, kept, Logged { at, position, op }, memory).is_err() {
            log.give_up();
        }
    }

    pub(super) fn miss(&self, at: Lsn) {
        self.log.lock().miss(at);
    }

    /// The image at `snapshot`, whose held rows have the wanted places. It is built if need be, but only for a query that
    /// reads about as much as the region has. Any other leaves that to the marker, and waits for no build.
    pub fn image(&self, marks: &TableMarks, snapshot: &Snapshot, wanted: &Wanted) -> Option<Arc<Image>> {
        let may_build = LazyCell::new(|| {
            let covers =
                |bytes: u64| bytes * BUILT_FOR_A_BYTE_READ >= snapshot.estimate_bytes(marks.table, &self.range);
            wanted.query_bytes.is_none_or(covers)
        });
        let images = &mut *self.images.try_lock_for(ADVANCE_WAIT).or_else(|| may_build.then(|| self.images.lock()))?;
        images.builds_left = BUILDS_FOR_A_READER;
        if images.refused_ticks_left > 0 {
            return None;
        }
        let known = self.advance(images, marks, snapshot).map(|image| image.filter(|it| it.has_places(&wanted.places)));
        let image = known.transpose().or_else(|| may_build.then(|| self.build(images, marks, snapshot)))?;
        image.inspect_err(|Refused| self.refuse(images)).ok()
    }

    /// The marker's visit, with the latest snapshot.
    pub(super) fn tend(&self, marks: &TableMarks, snapshot: &Snapshot, tick: u64) {
        let Some(images) = &mut self.images.try_lock() else { return };
        images.drop_unread(snapshot);
        if images.refused_ticks_left > 0 {
            images.refused_ticks_left -= 1;
        } else if (images.newest.is_some() || images.builds_left > 0)
            && self.bring_up(images, marks, snapshot, tick).is_err()
        {
            self.refuse(images);
        }
    }

    fn bring_up(&self, images: &mut Images, marks: &TableMarks, snapshot: &Snapshot, tick: u64) -> Result<(), Refused> {
        let (complete_after, changes) = {
            let mut log = self.log.lock();
            log.is_kept = true;
            (log.complete_after, log.changes.rows.count())
        };
        // An image that lacks a place is of no use to the small queries that want it, and those build none.
        let serves = |image: &Arc<Image>| image.lsn >= complete_after && image.has_places(&marks.places.lock());
        let can_advance = images.newest.as_ref().is_some_and(serves);
        if !can_advance && images.builds_left == 0 {
            images.newest = None;
            self.log.lock().give_up();
        } else if tick >= images.next_build && (!can_advance || self.has_been_rewritten(images, marks, snapshot)) {
            // Until the commit that the log has missed is published, an image would be of no use for long.
            if snapshot.lsn() >= complete_after {
                images.builds_left -= u32::from(!can_advance);
                images.next_build = tick + TICKS_BETWEEN_BUILDS;
                self.build(images, marks, snapshot)?;
            }
        } else if changes >= CHANGES_LEFT_MAX || changes > 0 && tick.is_multiple_of(TICKS_FOR_FEW_CHANGES) {
            self.advance(images, marks, snapshot)?;
        }
        Ok(())
    }

    /// Whether the newest image keeps files, or holds rows, that a fold has replaced.
    fn has_been_rewritten(&self, images: &mut Images, marks: &TableMarks, snapshot: &Snapshot) -> bool {
        let set = snapshot.shared.engine.manifest.set();
        let tree = set.of(marks.table);
        let is_same = images.checked.as_ref().is_some_and(|checked| tree.is(checked))
            || images.layout == self.layout(marks, snapshot);
        images.checked = is_same.then(|| tree.id());
        !is_same
    }

    fn layout(&self, marks: &TableMarks, snapshot: &Snapshot) -> Layout {
        let within = |piece: Arc<Piece>| (piece.number, (&piece.from).max(&self.range.start).clone());
        let (transactions, set) =
            (snapshot.shared.visibility.transactions.load(), snapshot.shared.engine.manifest.set());
        let shown = set.of(marks.table).forward(&self.range, |piece| piece.may_show(&transactions, snapshot.lsn()));
        let mut layout = Vec::from_iter(shown.map(within));
        layout.sort();
        layout
    }

    fn refuse(&self, images: &mut Images) {
        *images = Images { refused_ticks_left: TICKS_AFTER_REFUSAL, ..Images::default() };
        self.log.lock().give_up();
    }

    /// The image at `snapshot`, if it can be made from one that is here.
    fn advance(
        &self,
        images: &mut Images,
        marks: &TableMarks,
        snapshot: &Snapshot,
    ) -> Result<Option<Arc<Image>>, Refused> {
        let lsn = snapshot.lsn();
        let Some(newest) = images.newest.clone().filter(|newest| newest.lsn <= lsn) else {
            return Ok(match images.earlier.iter().rfind(|it| (it.image.lsn..=it.through).contains(&lsn)) {
                Some(Earlier { image, changes, .. }) if changes.rows.iter().any(|(.., logged)| logged.at <= lsn) => {
                    Some(Arc::new(image.advance(marks, snapshot, &changes.rows)?))
                }
                earlier => earlier.map(|earlier| earlier.image.clone()),
            });
        };
        let mut log = self.log.lock();
        if newest.lsn < lsn && newest.lsn < log.complete_after {
            return Ok(None);
        } else if newest.lsn == lsn || log.changes.rows.iter().all(|(.., logged)| logged.at > lsn) {
            return Ok(Some(newest));
        }
        let changes = log.take_through(lsn, &marks.memory);
        drop(log);
        self.check_narrow(marks, snapshot)?;
        let image = Arc::new(newest.advance(marks, snapshot, &changes.rows)?);
        images.keep_earlier(Earlier { image: newest, changes, through: Lsn(lsn.0 - 1) }, snapshot);
        images.newest = Some(image);
        Ok(images.newest.clone())
    }

    fn build(&self, images: &mut Images, marks: &TableMarks, snapshot: &Snapshot) -> Result<Arc<Image>, Refused> {
        self.check_narrow(marks, snapshot)?;
        let lsn = snapshot.lsn();
        let is_newest = images.newest.as_ref().is_none_or(|newest| newest.lsn <= lsn);
        if is_newest {
            let mut log = self.log.lock();
            let before = images.newest.take().filter(|before| before.lsn >= log.complete_after);
            log.is_kept = true;
            let changes = log.take_through(lsn, &marks.memory);
            drop(log);
            if let Some(image) = before {
                images.keep_earlier(Earlier { image, changes, through: Lsn(lsn.0 - 1) }, snapshot);
            }
            (images.layout, images.checked) = (self.layout(marks, snapshot), None);
        }
        let mut builder = ImageBuilder::new(marks);
        snapshot.survey(marks.table, &self.range, &mut builder)?;
        let image = Arc::new(builder.finish(lsn)?);
        if is_newest {
            images.newest = Some(image.clone());
        } else {
            images.keep_earlier(Earlier { image: image.clone(), changes: Changes::default(), through: lsn }, snapshot);
        }
        Ok(image)
    }

    /// Nobody may read a wide row without first waiting for memory.
    fn check_narrow(&self, marks: &TableMarks, snapshot: &Snapshot) -> Result<(), Refused> {
        let range = std::slice::from_ref(&self.range);
        if snapshot.wide_rows().is_some_and(|rows| rows.within(marks.table, range) > 0) { Err(Refused) } else { Ok(()) }
    }
}

impl Images {
    fn keep_earlier(&mut self, earlier: Earlier, snapshot: &Snapshot) {
        if self.earlier.len() == EARLIER_MAX {
            self.drop_unread(snapshot);
            // The oldest readers are those that last.
            self.earlier.truncate(EARLIER_MAX - 1);
        }
        self.earlier.push(earlier);
    }

    fn drop_unread(&mut self, snapshot: &Snapshot) {
        if !self.earlier.is_empty() {
            let readers = snapshot.shared.visibility.readers.bounds(Lsn::MAX);
            self.earlier.retain(|earlier| readers.may_read_in(earlier.image.lsn..earlier.through + 1));
        }
    }
}
