//! Drives the real translator and reader of the WAL over a recording, in the order in which
//! `session/{mod,streaming,feed/wal/mod}.rs` of the crate `postgres` drive them over a server.

use std::sync::Arc;

use bytes::Bytes;
use freshet_env::Env;
use freshet_pgwal::pages::Pages;
use freshet_translate::following::{CatalogCheckpoint, CatalogReading, Feeder, Follower};
use freshet_translate::lineage::{Landmark, Lineage};
use freshet_translate::pgoutput::SourceXid;
use freshet_translate::{
    Awaited, Budget, Catalog, Encoding, ResumingJobs, Rows, Sequencer, Sizes, Slicer, SourceSnapshot, Translator,
    WalLane, WalNeed, WalReader, failover,
};
use freshet_types::{Frame, Lsn, Restart, SourcePosition};
use futures::executor::block_on;

use super::copier::Copier;
use super::poller::{Poller, choices, new_judge};
use super::recording::{Recording, Scene};
use super::replica::{FIRST_POSITION, Replica};

/// Each row makes a run and each record a frame. A job gets a bookmark at every chance, and is soon old.
const TINY: Sizes = Sizes {
    run_bytes: 1,
    frame_bytes: 1,
    recent_wal_bytes: 600,
    round_wal_bytes: 1,
    round_factor: 0,
    unspilled_entries: 0,
    ..Sizes::USUAL
};
/// So that some rows are still buffered at their commit, and some transactions stay small.
const SMALL: Sizes = Sizes { run_bytes: 320, ..TINY };
/// For stories of some megabytes. Columns are never put away, since the whole process counts those.
const SLICED: Sizes = Sizes {
    run_bytes: 20 << 10,
    frame_bytes: 8 << 10,
    recent_wal_bytes: 100 << 10,
    round_wal_bytes: 100 << 10,
    unpacked_columns: usize::MAX,
    ..TINY
};
/// Of a session, once its source has come to the last scene.
const IDLE_TURNS_MAX: usize = 8;

/// How every session of one replay works.
#[derive(Clone, Copy, Debug)]
pub struct Manner {
    /// If not, the catalog is only ever polled.
    pub follows_catalog: bool,
    /// If not, each session begins by polling.
    pub checkpoints: Option<Checkpoints>,
    /// The source position stands still until a commit needs it to move, as behind a slow standby.
    pub is_held_back: bool,
    pub buffers_rows: bool,
    /// No snapshot tells the second cursor which transactions have ended, as behind a standby.
    pub lacks_snapshots: bool,
    /// The most WAL that the slot may hold.
    pub cap_bytes: u64,
    /// If there is none, the WAL comes in one message for each scene.
    pub slicing: Option<Slicing>,
}

/// All the WAL that the source has comes at once, and passes through the real workers.
#[derive(Clone, Copy, Debug)]
pub struct Slicing {
    /// A message ends at each multiple of this.
    pub message_bytes: u64,
    pub slice_bytes: usize,
    pub workers: usize,
}

/// When the catalog gets a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Checkpoints {
    /// At a commit in every third scene, so that the next session has some WAL to catch up with.
    AtSomeCommits,
    AtEveryTurn,
}

/// All that outlasts a session, as of the end of one frame.
#[derive(Clone)]
pub struct Durable {
    replica: Replica,
    catalog: Catalog,
    checkpoint: Option<Arc<CatalogCheckpoint>>,
    position: SourcePosition,
    stream_end: Lsn,
    /// The scene that the source has come to.
    pub now: usize,
    /// What the last session took for the server's time of start: its real restarts, and the feigned ones.
    server_start: (usize, usize),
}

/// What has become of the source's slot and server between two sessions.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    OnlyOurs,
    /// As after a crash of one of the server's processes.
    SlotPutBack,
    ServerRestarted,
    ServerCrashed,
}

/// What a session has done.
#[derive(Default)]
pub struct Outcome {
    pub frames: Vec<Durable>,
    /// The frames themselves, if the WAL was sliced.
    pub stream: Vec<Frame>,
    pub rows_from_workers: u64,
    pub has_resumed: bool,
    pub had_backlog: bool,
    pub has_followed: bool,
    pub has_restored: bool,
    /// A table has lost its rows that had them when the session began.
    pub has_copied: bool,
    /// The slot had outrun a job when the session began, and the session could not resume one such.
    pub began_outrun: bool,
    pub has_lost_job: bool,
    /// The slot has moved on while the second cursor was still reading the old transactions.
    pub has_moved_amid_backlog: bool,
    /// The replica has all of the last scene. If not, the story has restarted the server.
    pub is_done: bool,
}

impl Durable {
    /// A decoder that has just made its slot, and has all tables to copy.
    pub fn at_first(recording: &Recording) -> Durable {
        let (now, catalog) = (recording.slot_made, Catalog { choices: choices(), ..Catalog::default() });
        let (scene, mut poller) = (&recording.scenes[now], Poller::new(recording, &catalog));
        poller.read(scene, false);
        let mut log = Sequencer::new(FIRST_POSITION, FIRST_POSITION, SourcePosition::default(), catalog);
        log.begin_copy_of_all(poller.tables.into_values().map(|(schema, _)| schema).collect());
        let catalog = log.catalog_mut();
        (catalog.is_whole, catalog.first_whole_xid) = (true, Some(scene.layout.next_xid));
        catalog.lineage = Some(Lineage::new(0, String::new(), Landmark { lsn: Lsn::ZERO, fates: Vec::new() }));
        log.restart_at(scene.end);
        log.restart_from(Restart { from: scene.end, recent_from: scene.end, latest_old_xid: None });
        let (batch, mut replica) = (log.finish_frame(), Replica::default());
        replica.apply(&batch.frame);
        let (catalog, position, stream_end) = (batch.catalog.unwrap(), batch.source_position, batch.frame.end);
        Durable { replica, catalog, checkpoint: None, position, stream_end, now, server_start: (scene.restarts, 0) }
    }
}

pub struct Session<'a> {
    recording: &'a Recording,
    manner: Manner,
    durable: Durable,
    translator: Translator,
    reader: WalReader,
    slicer: Option<Slicer>,
    poller: Poller,
    copier: Copier,
    /// How far each lane's sender has come.
    live_sent: Lsn,
    backlog_sent: Lsn,
    /// The catalog's rows are read for the follower once all transactions before this one have ended.
    joins_after: Option<u64>,
    /// It becomes durable once the stream has passed it.
    unsaved: Option<Box<CatalogCheckpoint>>,
    outcome: Outcome,
}

impl<'a> Session<'a> {
    /// Runs one session, and checks the replica after each of its frames.
    pub fn run(recording: &'a Recording, manner: Manner, durable: Durable, fault: Fault) -> Outcome {
        let mut session = Session::start(recording, manner, durable, fault);
        session.stream();
        let (has_followed, rows_from_workers) =
            (session.translator.is_following_catalog(), session.reader.rows_from_workers());
        Outcome { has_followed, rows_from_workers, ..session.outcome }
    }

    fn start(recording: &'a Recording, manner: Manner, mut durable: Durable, fault: Fault) -> Session<'a> {
        let (scene, end) = (&recording.scenes[durable.now], durable.stream_end);
        let (bookmarks, states) = durable.replica.bookmarks();
        let mut log = Sequencer::keeping(&bookmarks, end, end, durable.position, durable.catalog.clone());
        let is_put_back = matches!(fault, Fault::SlotPutBack | Fault::ServerCrashed);
        let confirmed = if is_put_back { recording.redo } else { durable.position.needed_from() };
        let is_feigned = matches!(fault, Fault::ServerRestarted | Fault::ServerCrashed);
        let server_start = (scene.restarts, durable.server_start.1 + usize::from(is_feigned));
        if std::mem::replace(&mut durable.server_start, server_start) != server_start {
            log.fall_back_to_slot(confirmed);
            failover::enter_restart(&mut log, Lsn::MAX);
        }
        let (position, mut poller) = (log.source_position(), Poller::new(recording, log.catalog()));
        let sizes = match manner.slicing {
            Some(Slicing { slice_bytes, .. }) => Sizes { slice_bytes, ..SLICED },
            None if manner.buffers_rows => SMALL,
            None => TINY,
        };
        let mut translator = Translator::within(Budget { sizes, ..Budget::default() }, log);
        let feeder = restore(recording, &durable, &translator);
        if feeder.is_none() {
            translator.log.void_checkpoints();
        }

        let mut jobs = ResumingJobs::new(bookmarks, states, format!("{server_start:?}"));
        while !jobs.is_done() {
            let writers = aborted_among(jobs.read_some(&mut translator).unwrap(), scene);
            let aborted = aborted_among(jobs.subtransactions_before(&writers).unwrap(), scene);
            jobs.cut_back(aborted, &mut translator).unwrap();
        }
        let resumed = jobs.finish(&translator);
        let has_lost_job = !resumed.lost.is_empty();
        let latest_old_xid = position.restart.and_then(|restart| restart.latest_old_xid);
        let is_job_running = latest_old_xid.is_some_and(|xid| scene.activity.in_sessions.contains(&xid));
        let (needed_from, backlog_start) = match resumed.needed_from(position.restart, confirmed) {
            Some(from) => (from, WalReader::backlog_of_resumed(position, from)),
            None => (confirmed, WalReader::backlog_start(position, confirmed, is_job_running)),
        };
        let (has_resumed, had_backlog, has_restored) = (resumed.count() > 0, backlog_start.is_some(), feeder.is_some());
        let began_outrun = durable.catalog.lineage.as_ref().is_some_and(|lineage| !lineage.outrun_jobs.is_empty());
        let outcome =
            Outcome { has_resumed, had_backlog, has_restored, began_outrun, has_lost_job, ..Outcome::default() };
        let mut reader = WalReader::new(recording.format, position, needed_from, backlog_start);
        reader.resume(resumed, &translator.budget);
        reader.cap_slot(manner.cap_bytes);
        if let Some(feeder) = feeder {
            reader.restore(feeder, &mut translator);
        }
        learn_catalog(&mut translator, &mut poller, scene, manner.is_held_back);
        if reader.has_backlog() && !manner.lacks_snapshots {
            reader.narrow_backlog(scene.activity.snapshot.clone(), scene.end);
        }
        let [live_sent, backlog_sent] = [reader.live_from(), backlog_start.unwrap_or_default()].map(Pages::page_of);
        let slicer =
            manner.slicing.map(|it| Slicer::new(&Env::system(), recording.format, &translator.budget, it.workers));
        let (copier, joins_after, unsaved) = Default::default();
        Session {
            recording,
            manner,
            durable,
            translator,
            reader,
            slicer,
            poller,
            copier,
            live_sent,
            backlog_sent,
            joins_after,
            unsaved,
            outcome,
        }
    }

    fn scene(&self) -> &'a Scene {
        &self.recording.scenes[self.durable.now]
    }

    /// The source takes a step whenever the session has read all its WAL.
    fn stream(&mut self) {
        loop {
            while self.live_sent < self.scene().end {
                self.take_turn();
            }
            match self.recording.scenes.get(self.durable.now + 1) {
                Some(next) if next.restarts > self.scene().restarts => {
                    self.durable.now += 1;
                    return self.send();
                }
                Some(_) => self.durable.now += 1,
                None => break,
            }
            self.read_catalog(self.manner.is_held_back);
        }
        for _ in 0..IDLE_TURNS_MAX {
            self.read_catalog(false);
            self.take_turn();
            if self.durable.position.passed == self.scene().end && self.durable.replica.is_settled(self.scene()) {
                self.outcome.is_done = true;
                return;
            }
        }
        panic!("the replica never comes to answer for every table");
    }

    fn read_catalog(&mut self, is_held_back: bool) {
        let scene = self.scene();
        learn_catalog(&mut self.translator, &mut self.poller, scene, is_held_back);
    }

    fn take_turn(&mut self) {
        self.translate();
        if self.manner.follows_catalog && !self.translator.is_following_catalog() {
            self.join();
        }
        self.checkpoint();
        let scene = self.scene();
        let kept_at = self.recording.scenes.get(self.durable.now + 1).unwrap_or(scene).end;
        self.copier.keep(&mut self.translator);
        // A real copy fails if its table is ahead of the stream's schema. One from a checkpoint may be scenes old.
        if !self.outcome.has_restored || self.live_sent >= scene.end {
            self.copier.start(&mut self.translator, &self.reader, scene, self.poller.moment.number + 1, kept_at);
        }
        if self.live_sent >= scene.end {
            self.copier.read_ranges(&mut self.translator, &self.reader, scene, kept_at);
        }
        self.send();
    }

    /// Translates one step of the live lane. The backlog gains on it slowly, unless it is read for joining.
    fn translate(&mut self) {
        let (recording, end) = (self.recording, self.scene().end);
        let mut live = (self.live_sent < end).then(|| self.receive());
        let is_joining = self.reader.feeder().is_some() && !self.translator.is_following_catalog();
        let mut backlog_steps = if is_joining || live.is_none() { usize::MAX } else { 3 };
        loop {
            match self.reader.read(&mut self.translator).unwrap() {
                WalNeed::Catalog(Awaited::Texts) => self.reader.feeder().unwrap().learn_texts(Vec::new()),
                WalNeed::Catalog(Awaited::Reading | Awaited::Glance) => self.read_catalog(false),
                WalNeed::Room => {}
                WalNeed::Bytes(lane) => {
                    let may_have_arrived = backlog_steps > 0 && self.reader.takes_backlog() && self.backlog_sent < end;
                    if lane == WalLane::Backlog || may_have_arrived {
                        backlog_steps = backlog_steps.saturating_sub(1);
                        self.reader.push(WalLane::Backlog, recording.next_message(&mut self.backlog_sent)).unwrap();
                    } else if let Some(message) =
                        live.take().or_else(|| block_on(self.slicer.as_mut()?.next(&mut self.reader)))
                    {
                        self.reader.push(WalLane::Live, message).unwrap();
                    } else {
                        return;
                    }
                }
            }
            if self.translator.log.is_frame_full() {
                self.pass_over_aborted();
                self.send();
            }
        }
    }

    /// The live lane's next message. If the WAL is sliced, all the others are queued behind it.
    fn receive(&mut self) -> Bytes {
        let (end, sent) = (self.scene().end, &mut self.live_sent);
        let Some((slicer, Slicing { message_bytes, .. })) = self.slicer.as_mut().zip(self.manner.slicing) else {
            return self.recording.next_message(sent);
        };
        let mut next = || {
            let cut = Lsn((sent.0 + 1).next_multiple_of(message_bytes)).min(end);
            (*sent < end).then(|| self.recording.message_up_to(cut, sent))
        };
        let first = next().unwrap();
        slicer.extend(std::iter::from_fn(next).collect());
        first
    }

    fn checkpoint(&mut self) {
        let Some(checkpoints) = self.manner.checkpoints.filter(|_| self.unsaved.is_none()) else { return };
        self.unsaved = self.reader.take_checkpoint();
        if checkpoints == Checkpoints::AtEveryTurn && self.unsaved.is_none() {
            self.reader.checkpoint_now(&format!("{:?}", self.durable.server_start), &self.translator);
            self.unsaved = self.reader.take_checkpoint();
        }
        if checkpoints == Checkpoints::AtEveryTurn || self.durable.now.is_multiple_of(3) {
            self.reader.want_checkpoint();
        }
    }

    fn pass_over_aborted(&mut self) {
        let (scene, translator) = (self.scene(), &mut self.translator);
        aborted_among(translator.take_old_jobs(), scene).into_iter().for_each(|xid| translator.pass_over(xid));
        for writer in aborted_among(translator.take_old_writers(), scene) {
            let aborted = aborted_among(translator.subtransactions_near(writer), scene);
            translator.pass_over_savepoint(writer, aborted).unwrap();
        }
    }

    fn join(&mut self) {
        let scene = self.scene();
        assert_eq!(self.reader.take_failure_to_join(), None);
        if self.reader.feeder().is_none() && !self.reader.has_backlog() {
            let follower = Follower::new(&scene.layout, &Encoding::Utf8, &self.translator.budget);
            (self.backlog_sent, self.joins_after) =
                (Pages::page_of(follower.redo_point()), Some(scene.layout.next_xid));
            self.reader.join(follower);
        }
        let snapshot = scene.activity.snapshot.clone();
        if self
            .joins_after
            .take_if(|&mut next| snapshot.sees_all_of(&SourceSnapshot { next, running: Vec::new() }))
            .is_some()
        {
            let reading = CatalogReading {
                catalog: (*scene.catalog).clone(),
                snapshot,
                until: scene.end,
                used_by_views: Vec::new(),
            };
            self.reader.feeder().unwrap().learn(reading, new_judge(self.recording), self.translator.log.catalog());
        }
        self.reader.hand_over(&mut self.translator);
    }

    fn send(&mut self) {
        let (batch, recording, durable) = (self.translator.log.finish_frame(), self.recording, &mut self.durable);
        let [before, shown] = [durable.position, batch.source_position].map(|it| match self.manner.slicing {
            None => recording.scene_at(it.passed),
            // A message may end within a scene, before its commit.
            Some(_) => recording.scene_at(it.last_commit.end).max(recording.scene_at(it.passed + 1).saturating_sub(1)),
        });
        durable.replica.apply(&batch.frame);
        self.outcome.stream.extend(self.manner.slicing.map(|_| batch.frame.clone()));
        // A stream that workers have helped with is compared with one that has been checked here.
        let is_checked = self.manner.slicing.is_none_or(|slicing| slicing.workers == 0);
        if is_checked && (durable.replica.has_changed || before != shown) {
            durable.replica.assert_shows(&recording.scenes[shown]);
        }
        let has_moved = batch.source_position.needed_from() > durable.position.needed_from();
        self.outcome.has_moved_amid_backlog |= has_moved && self.reader.has_backlog() && !self.manner.follows_catalog;
        (durable.position, durable.stream_end) = (batch.source_position, batch.frame.end);
        self.reader.note_synced_spools(batch.frame.end);
        if let Some(catalog) = batch.catalog {
            let was_current = |oid| durable.catalog.tables.get(oid).is_none_or(|table| table.rows == Rows::Current);
            self.outcome.has_copied |=
                catalog.tables.iter().any(|(oid, it)| it.rows != Rows::Current && was_current(oid));
            durable.catalog = catalog;
        }
        if let Some(checkpoint) = self.unsaved.take_if(|it| it.place.end <= batch.source_position.passed) {
            self.durable.checkpoint = Some(checkpoint.into());
        }
        self.outcome.frames.push(self.durable.clone());
    }
}

/// The feeder of the last checkpoint, by way of its bytes, if the session can go on from that.
fn restore(recording: &Recording, durable: &Durable, Translator { log, budget, .. }: &Translator) -> Option<Feeder> {
    let (judge, server_start) = (new_judge(recording), format!("{:?}", durable.server_start));
    let (checkpoint, mut pieces) =
        (durable.checkpoint.as_ref().filter(|it| it.place.fits(log, &judge, &server_start))?, Vec::new());
    let put = |piece| {
        pieces.push(Ok(piece));
        Ok(())
    };
    checkpoint.write(put).unwrap();
    Some(CatalogCheckpoint::restore(&checkpoint.place, pieces.into_iter(), judge, log.catalog(), budget).unwrap())
}

fn learn_catalog(translator: &mut Translator, poller: &mut Poller, scene: &Scene, is_held_back: bool) {
    let mut readings = poller.read(scene, translator.is_following_catalog());
    if is_held_back {
        readings.latest.flushed = translator.readings.latest.flushed.max(translator.log.source_position().passed);
    }
    translator.learn_catalog(&mut readings);
}

fn aborted_among(mut xids: Vec<SourceXid>, scene: &Scene) -> Vec<SourceXid> {
    xids.retain(|xid| scene.activity.aborted.contains(xid));
    xids
}
