//! Copies tables beside the stream, as [`freshet_translate::copies`] describes. A copy takes no
//! slot, so it waits for no job on any other table.
//!
//! ```text
//! a table   needs a copy → the writers that the stream has missed end → pieces → whole
//! a piece   snapshot → rows are read → marked → the stream passes the mark → kept
//! ```
//!
//! This module decides what is read when. [`queue`] has the tables, and [`piece`] what has yet to
//! be kept. A session that ends loses only the latter.

mod background;
mod comparing;
mod pace;
mod piece;
mod queue;

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use background::Background;
use comparing::Comparing;
use freshet_net::status::CopyProgress;
use freshet_translate::Translator;
use freshet_translate::copies::Extent;
use freshet_translate::pgoutput::Oid;
use pace::Pace;
use piece::{Member, Piece, Reading};
use queue::{IsAwaited, Queue};
use tokio::time::{Instant, sleep_until};

use crate::Result;
use crate::catalog::poller::Mailbox;
use crate::connection::Connection;
use crate::copy::lookout::BackgroundLookout;
use crate::copy::snapshot::HeldSnapshot;
use crate::copy::{Copied, Copier, Failure, Site, Target};

/// Small tables share a snapshot and a transaction, up to so many bytes and so many tables.
const BATCH_BYTES_MAX: u64 = 32 << 20;
const BATCH_TABLES_MAX: usize = 1000;
const BATCH_READERS: usize = 2;
/// Beside large tables there is one batch at a time, such as for tomorrow's partition.
const BATCHES_MAX: usize = 3;
/// After a copy has failed, the next waits this many times as long as that took, to spare the source.
const RETRY_FACTOR: u32 = 4;
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(200);
/// How long readers wait for a table's lock at first, while other tables could use them.
const PATIENCE_MIN: Duration = Duration::from_secs(1);
/// Disks fill while a copy of all tables lasts, so it ends without those that have stood still for
/// this long. A hidden one is more patient, since replicas then lose their old rows of those.
const STALL_MAX: Duration = Duration::from_secs(60);
const HIDDEN_STALL_MAX: Duration = Duration::from_secs(900);

pub(super) struct TableCopies<'a> {
    site: Site,
    mailbox: &'a Mailbox,
    queue: Queue,
    pieces: VecDeque<Piece>,
    background: Background,
    comparing: Comparing,
    /// Tables whose one snapshot has been kept. Each is whole once no transaction holds rows for it.
    ending: BTreeMap<Oid, Member>,
    /// Since when each table has had only failures.
    troubled: BTreeMap<Oid, Instant>,
    /// Readers of ranges that have finished one, with their connections.
    idle: Vec<Copier>,
    /// Ready to hold the next snapshot, since the stream stands still while that is taken.
    spare: Option<Connection>,
    /// Something has happened after which another piece might start, or the copy of all end.
    has_news: bool,
    /// While a count or a comparison is being read.
    lookout: Option<BackgroundLookout>,
    /// Since the last [`TableCopies::tend`], that has raised its alarm, or a copy has failed and may lack a connection.
    must_scan_give_way: bool,
    /// When a piece last got further.
    moved_at: Instant,
}

/// What a piece has read, with that piece's place among those under way. The count in the background has none.
pub(super) struct Arrival(Option<usize>, Result<Copied>);

impl<'a> TableCopies<'a> {
    pub fn new(site: Site, mailbox: &'a Mailbox) -> TableCopies<'a> {
        let (pieces, ending, troubled, idle) = Default::default();
        TableCopies {
            site,
            mailbox,
            queue: Queue::new(),
            pieces,
            background: Background::default(),
            comparing: Comparing::default(),
            ending,
            troubled,
            idle,
            spare: None,
            has_news: true,
            lookout: None,
            must_scan_give_way: false,
            moved_at: Instant::now(),
        }
    }

    /// The next thing that a piece has read, or `None` when it is time to [`TableCopies::tend`] them.
    pub async fn next(&mut self) -> Option<Arrival> {
        // Each has its turn at being first, so that a new partition does not queue behind a large table.
        self.pieces.rotate_left(self.pieces.len().min(1));
        let due_at = self.queue.due_at();
        let read = poll_fn(|context| {
            for (place, piece) in self.pieces.iter_mut().enumerate() {
                if let Some(Poll::Ready(copied)) = piece.reading.as_mut().map(|it| it.copier.poll_next(context)) {
                    return Poll::Ready(Arrival(Some(place), copied));
                }
            }
            let counted = self.background.reading().map_or(Poll::Pending, |it| it.copier.poll_next(context));
            counted.map(|counted| Arrival(None, counted))
        });
        tokio::select! {
            read = read => Some(read),
            () = sleep_until(due_at.unwrap_or_else(Instant::now)), if due_at.is_some() => None,
        }
    }

    /// Takes what [`TableCopies::next`] has returned. Nothing may have been tended in between.
    pub async fn take(&mut self, Arrival(place, copied): Arrival, translator: &mut Translator) {
        let Some(place) = place else { return self.take_counted(copied, translator).await };
        let piece = &mut self.pieces[place];
        match copied {
            Ok(Copied::Measured(measure, file_bytes)) => (piece.measure, piece.file_bytes) = (measure, file_bytes),
            Ok(Copied::Read { table, file_bytes, rows }) => {
                *piece.row_counts.entry(table).or_default() += rows;
                piece.read_bytes += file_bytes;
                self.moved_at = Instant::now();
            }
            Ok(Copied::Rows(run)) => piece.rows.add(&mut translator.log, run),
            // The stream may have yet to come to a change that explains it, such as an enum's new label.
            Ok(Copied::Failed(_, failure @ (Failure::Altered(_) | Failure::Unfit(_))))
                if piece.extent != Extent::Table =>
            {
                piece.failure = Some(failure);
            }
            Ok(Copied::Failed(oid, Failure::Unfit(obstacle))) => {
                let pause = piece.time_spent_on(oid) * RETRY_FACTOR;
                piece.unfit.insert(oid, (obstacle, pause.max(RETRY_PAUSE_MIN)));
            }
            Ok(Copied::Failed(oid, failure)) => self.fail(place, oid, failure, translator),
            Ok(Copied::Done(mark)) => {
                let mark = mark.expect("the readers of a session leave marks");
                translator.log.expect_landmark(mark.landmark);
                (piece.kept_at, self.has_news) = (Some(mark.inserted), true);
                match piece.reading.take().expect("it was being read") {
                    Reading { snapshot_holder: Some(holder), .. } => self.release(holder).await,
                    _ if piece.has_one_snapshot() => {}
                    Reading { copier, .. } => self.idle.push(copier),
                }
            }
            Err(why) => {
                self.must_scan_give_way = true;
                for oid in Vec::from_iter(piece.members.keys().copied()) {
                    self.fail(place, oid, Failure::Passing(why.to_string()), translator);
                }
            }
        }
    }

    fn fail(&mut self, place: usize, oid: Oid, failure: Failure, Translator { log, tables, .. }: &mut Translator) {
        let piece = &mut self.pieces[place];
        let spent = piece.time_spent_on(oid);
        if !piece.members.remove(&oid).is_some_and(|it| tables.is_copying(log, oid, it.id)) {
            return;
        }
        // A range loses little.
        let is_costly = !matches!(failure, Failure::Altered(_)) && piece.reading.is_some() && piece.has_one_snapshot();
        let pause = if is_costly { spent * RETRY_FACTOR } else { Duration::ZERO };
        self.queue.put_off(oid, pause.max(RETRY_PAUSE_MIN));
        if let Failure::Passing(_) = failure {
            self.troubled.entry(oid).or_insert(piece.began);
        }
        match failure {
            Failure::Unfit(obstacle) => tables.set_aside(log, oid, obstacle),
            Failure::Passing(why) if piece.extent != Extent::Table => {
                tables.note_setback(log, oid, format!("a part of its copy failed: {why}"));
            }
            Failure::Altered(why) => tables.recopy(log, oid, format!("it changed during the last copy: {why}")),
            Failure::Passing(why) => tables.begin_again(log, oid, format!("the last copy failed: {why}")),
        }
    }

    /// Keeps the pieces that the stream has passed, and starts those that can start.
    pub async fn tend(
        &mut self,
        translator: &mut Translator,
        sql: &mut Connection,
        is_awaited: IsAwaited<'_>,
    ) -> Result<()> {
        self.background.watch_extensions(translator, sql).await?;
        self.keep_pieces(translator);
        self.has_news |= self.queue.tend(translator, sql, &self.site.source, is_awaited).await?;
        if std::mem::take(&mut self.has_news) {
            self.start_pieces(translator).await;
            translator.log.try_to_finish_copy_of_all();
        }
        self.must_scan_give_way |= self.lookout.as_mut().is_some_and(BackgroundLookout::has_raised_alarm);
        self.tend_count(translator).await;
        self.tend_comparison(translator, sql).await?;
        self.must_scan_give_way = false;
        let is_reading = self.background.reading().is_some() || self.comparing.is_reading();
        self.lookout = is_reading.then(|| self.lookout.take().unwrap_or_else(|| BackgroundLookout::post(&self.site)));
        let catalog = translator.log.catalog();
        if catalog.copy_of_all.is_some() {
            if self.pieces.iter().any(|piece| piece.kept_at.is_some() && piece.failure.is_none()) {
                self.moved_at = Instant::now();
            } else if self.moved_at.elapsed() > if catalog.is_hidden() { HIDDEN_STALL_MAX } else { STALL_MAX } {
                translator.log.finish_copy_of_all();
            }
        }
        translator.log.commit_catalog();
        Ok(())
    }

    fn keep_pieces(&mut self, translator: &mut Translator) {
        for _ in 0..self.pieces.len() {
            let mut piece = self.pieces.pop_front().expect("they were counted");
            piece.forget_void_members(translator);
            let is_passed = piece.kept_at.is_some_and(|lsn| lsn <= translator.log.source_position().passed);
            if is_passed {
                piece.give_up_unfit(translator).into_iter().for_each(|(oid, pause)| self.queue.put_off(oid, pause));
            }
            if piece.members.is_empty() {
                piece.rows.abort(&mut translator.log);
            } else if is_passed {
                for (&oid, failure) in piece.members.keys().zip(&piece.failure) {
                    let lost =
                        if let Failure::Unfit(_) = failure { self.queue.waited(oid) } else { piece.began.elapsed() };
                    self.queue.put_off(oid, RETRY_PAUSE_MIN.max(lost * RETRY_FACTOR));
                }
                piece.members.keys().for_each(|oid| _ = self.troubled.remove(oid));
                self.ending.extend(piece.keep(translator));
            } else {
                self.pieces.push_back(piece);
                continue;
            }
            self.has_news = true;
        }
        self.ending.retain(|&oid, member| {
            if translator.tables.is_copying(&translator.log, oid, member.id) {
                if translator.has_held_rows(member.id) {
                    return true;
                }
                translator.tables.finish_copy(&mut translator.log, oid, member.bytes);
                self.queue.remove(oid);
            }
            self.has_news = true;
            false
        });
    }

    async fn start_pieces(&mut self, translator: &mut Translator) {
        let pace = Pace::new(&self.site, self.queue.most_bytes());
        let (mut small, mut troubled, mut in_ranges) = (Vec::new(), Vec::new(), 0);
        // The smallest first, so that most tables answer early.
        for (bytes, oid) in self.queue.ready(translator) {
            let Translator { log, tables, .. } = &mut *translator;
            let table = &log.catalog().tables[&oid];
            if table.ranged_copy().is_some() {
                in_ranges += 1;
                self.start_ranges(oid, bytes, pace, translator).await;
            } else if bytes > pace.range_bytes && tables.may_copy_in_ranges(table) && self.queue.has_waited(oid) {
                // A table that is streamed long before it is read is likelier to need a sweep.
                in_ranges += 1;
                if in_ranges <= pace.readers && self.queue.has_stream_passed_writers(oid, log) {
                    tables.begin_ranges(log, oid);
                    self.queue.wait_again(oid, log);
                }
            } else if bytes <= BATCH_BYTES_MAX && !self.troubled.contains_key(&oid) {
                small.push((oid, bytes));
            } else if bytes <= BATCH_BYTES_MAX {
                troubled.push((oid, bytes));
            } else if self.has_room(pace.readers_of_a_snapshot(), pace) {
                self.start_tables(&[(oid, bytes)], Some(pace.readers_of_a_snapshot()), translator).await;
            }
        }
        // These may wait long for their locks, and so take no batch's place.
        if !troubled.is_empty() && self.has_room(1, pace) {
            self.start_tables(take_batch(&mut &troubled[..]), Some(1), translator).await;
        }
        if self.pieces.is_empty() {
            self.idle.clear();
        }
        let mut small = &small[..];
        while !small.is_empty() && self.batches() < if self.large_readers() > 0 { 1 } else { BATCHES_MAX } {
            self.start_tables(take_batch(&mut small), None, translator).await;
        }
    }

    /// Starts the copy of a new partition at once, if it is one.
    pub async fn start_if_new(&mut self, oid: Oid, translator: &mut Translator) {
        let Translator { log, tables, .. } = &*translator;
        let is_awaited = log.catalog().tables.get(&oid).is_some_and(|table| tables.awaits_copy(log, table));
        if is_awaited && tables.is_published_from_birth(oid) && self.batches() < BATCHES_MAX {
            self.start_tables(&[(oid, 0)], None, translator).await;
            translator.log.commit_catalog();
        }
    }

    /// How far the copy of all tables has come, if there is one.
    pub fn progress(&self, translator: &Translator) -> Option<CopyProgress> {
        let catalog = translator.log.catalog();
        let whole_bytes = catalog.copy_of_all.as_ref()?.whole_bytes.unwrap_or(0);
        let whole_bytes = whole_bytes + self.ending.values().map(|member| member.bytes).sum::<u64>();
        let mut progress = self.queue.progress(catalog);
        progress.copied_bytes += whole_bytes + self.pieces.iter().map(Piece::copied_bytes).sum::<u64>();
        let unqueued = self.pieces.iter().filter(|piece| piece.extent == Extent::Table);
        progress.total_bytes += whole_bytes + unqueued.map(Piece::bytes).sum::<u64>();
        Some(progress)
    }

    /// Says which table has long been waiting for whom, if one has.
    pub fn awaited(&self) -> Option<String> {
        self.queue.awaited.clone()
    }

    /// Whether a count or a comparison may begin. Neither waits for batches of small tables, which may never pause.
    fn may_scan_in_background(&self, translator: &Translator) -> bool {
        let is_scanning = self.background.is_under_way() || self.comparing.is_under_way();
        !is_scanning && self.large_readers() == 0 && translator.log.catalog().copy_of_all.is_none()
    }

    fn readings(&self) -> impl Iterator<Item = &Reading> {
        self.pieces.iter().filter_map(|piece| piece.reading.as_ref())
    }

    fn batches(&self) -> usize {
        self.readings().filter(|reading| reading.large_readers.is_none()).count()
    }

    fn large_readers(&self) -> usize {
        self.readings().filter_map(|reading| reading.large_readers).sum()
    }

    /// Pieces wait for the stream, and only so many may. So readers give way to a stream that lags.
    fn has_room(&self, readers: usize, pace: Pace) -> bool {
        let ranges = self.pieces.iter().filter(|piece| piece.extent != Extent::Table).count();
        self.large_readers() + readers <= pace.readers && ranges < pace.ranges_unkept_max()
    }

    async fn start_ranges(&mut self, oid: Oid, bytes: u64, pace: Pace, translator: &mut Translator) {
        while self.has_room(1, pace) {
            let table = &translator.log.catalog().tables[&oid];
            let copy = table.ranged_copy().expect("it is being copied in ranges");
            let own = self.pieces.iter().filter(|piece| piece.members.contains_key(&oid));
            let pages = copy.measure().map_or(0, |measure| measure.pages);
            // Its long values lie elsewhere, and make each page so much heavier.
            let range_pages = pages.div_ceil(bytes.div_ceil(pace.range_bytes).max(1));
            let Some(extent) = copy.next(&Vec::from_iter(own.map(|piece| &piece.extent)), range_pages) else { return };
            let (member, schema) = (Member { id: table.id, version: table.version, bytes }, table.schema.clone());
            let mut target = Target::new(table.id, table.schema.clone(), extent.clone());
            let reading = if let Extent::Sweep { .. } | Extent::Count = extent {
                let readers = pace.readers - self.large_readers();
                match self.take_snapshot().await {
                    Ok((held, snapshot)) => {
                        if extent == Extent::Count && !translator.begin_count(oid, snapshot) {
                            self.queue.put_off(oid, RETRY_PAUSE_MIN);
                            return self.release(held.holder).await;
                        }
                        self.read_at(held, vec![target], Some(readers))
                    }
                    Err(why) => {
                        self.must_scan_give_way = true;
                        self.queue.put_off(oid, RETRY_PAUSE_MIN);
                        let Translator { log, tables, .. } = translator;
                        return tables.note_setback(log, oid, format!("a part of its copy failed: {why}"));
                    }
                }
            } else {
                let copier = self.idle.pop().unwrap_or_else(|| Copier::of_ranges(&self.site));
                target.patience = Some(PATIENCE_MIN + self.troubled.get(&oid).map_or(Duration::ZERO, Instant::elapsed));
                copier.read_range(target);
                Reading { copier, snapshot_holder: None, large_readers: Some(1) }
            };
            self.pieces.push_back(Piece::of_ranges(member, schema, extent, pages, reading));
        }
    }

    /// Copies the tables, each with its size, under one snapshot. That is taken between two messages,
    /// so that the translator can tell whether it sees all that has gone by. Whatever goes wrong here
    /// is the tables' trouble, and not the stream's.
    async fn start_tables(&mut self, tables: &[(Oid, u64)], large_readers: Option<usize>, translator: &mut Translator) {
        let (held, snapshot) = match self.take_snapshot().await {
            Ok(taken) => taken,
            Err(why) => {
                self.must_scan_give_way = true;
                for &(oid, _) in tables {
                    self.queue.put_off(oid, queue::PAUSE_MAX);
                    translator.tables.begin_again(&mut translator.log, oid, format!("the last copy failed: {why}"));
                }
                return;
            }
        };
        let (mut members, mut targets, followed_by) = (BTreeMap::new(), Vec::new(), self.mailbox.first_to_come());
        for &(oid, bytes) in tables {
            let Some(id) = translator.begin_copy(oid, snapshot.clone(), followed_by) else {
                self.queue.put_off(oid, queue::pause_after(self.queue.waited(oid)));
                continue;
            };
            self.queue.remove(oid);
            members.insert(oid, Member { id, version: translator.log.catalog().tables[&oid].version, bytes });
            let mut target = Target::new(id, translator.log.catalog().tables[&oid].schema.clone(), Extent::Table);
            target.patience = large_readers.is_none().then_some(PATIENCE_MIN);
            targets.push(target);
        }
        if members.is_empty() {
            return self.release(held.holder).await;
        }
        let reading = self.read_at(held, targets, large_readers);
        self.pieces.push_back(Piece::of_tables(members, reading));
    }

    fn read_at(
        &mut self,
        HeldSnapshot { holder, name }: HeldSnapshot,
        targets: Vec<Target>,
        large_readers: Option<usize>,
    ) -> Reading {
        self.idle.truncate(self.idle.len().saturating_sub(large_readers.unwrap_or(0)));
        let Some(name) = name else {
            let copier = Copier::on(&self.site, holder, targets);
            return Reading { copier, snapshot_holder: None, large_readers: large_readers.map(|_| 1) };
        };
        let copier = Copier::at(&self.site, &name, targets, large_readers.unwrap_or(BATCH_READERS));
        Reading { copier, snapshot_holder: Some(holder), large_readers }
    }

    async fn take_snapshot(&mut self) -> Result<(HeldSnapshot, freshet_translate::CopySnapshot)> {
        let holder = match self.spare.take() {
            Some(spare) => spare,
            None => Connection::for_sql(&self.site.source.server).await?,
        };
        HeldSnapshot::take(holder).await
    }

    async fn release(&mut self, mut snapshot_holder: Connection) {
        if self.site.end_held_snapshot(&mut snapshot_holder).await.is_ok() && self.spare.is_none() {
            self.spare = Some(snapshot_holder);
        }
    }
}

/// Takes as many of the first small tables, each with its size, as may share a snapshot.
fn take_batch<'a>(small: &mut &'a [(Oid, u64)]) -> &'a [(Oid, u64)] {
    let mut total_bytes = 0;
    let fitting = small.iter().take(BATCH_TABLES_MAX).take_while(|(_, bytes)| {
        total_bytes += bytes;
        total_bytes <= BATCH_BYTES_MAX
    });
    small.split_off(..fitting.count()).expect("they are among the small tables")
}
