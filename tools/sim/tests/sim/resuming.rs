//! A job that resumes from its bookmarks, under crashes of the decoder and the replicas.
//!
//! PostgreSQL cannot be simulated, so a script stands for its WAL, and a small front end treats
//! bookmarks as the real one does. The sorter, the spools, the lanes and the replicas are real.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use freshet_decoder::{Decoder, DecoderOptions, FrontEnd, Shell, StreamEnd};
use freshet_env::sim::World;
use freshet_log::LogOptions;
use freshet_net::peer::{Broken, Link, Message, Request, Service};
use freshet_net::status::NodeStatus;
use freshet_stream::{Stream, base_backup, lanes};
use freshet_types::{
    Bookmark, Change, Checksum, DatabaseId, Epoch, Fault, FrameBuilder, History, Located, Lsn, Op, Progress, Record,
    RecoveryPoint, Run, Table, TableId, Xid,
};
use tokio::time::sleep;

use crate::nodes::{TABLE, boot, eventually, launch_replica, shows, start_replica};

const DATABASE: DatabaseId = DatabaseId(1);
const STEPS: u16 = 400;
const STEPS_BETWEEN_BOOKMARKS: usize = 8;

#[derive(Clone, Copy)]
enum Step {
    /// A row, above `height` others that survive so far. Its key is the number of the step.
    Write {
        height: u64,
    },
    RollBack {
        height: u64,
    },
}

struct Source {
    script: Vec<Step>,
    /// How many steps any session has read.
    taken: AtomicUsize,
    sessions: AtomicU32,
}

/// What a session knows of the job.
struct Job {
    xid: Xid,
    next_step: usize,
    last: Progress,
    /// Each row's height, and the cut that would void it.
    rows: Vec<(u64, Progress)>,
}

impl Job {
    fn begin(log: &mut FrameBuilder) -> Job {
        let xid = Xid(log.append(&Record::Begin));
        Job { xid, next_step: 0, last: Progress::none(xid), rows: Vec::new() }
    }

    fn resume(Bookmark { xid, end, state }: Bookmark, source: &Source, log: &mut FrameBuilder) -> Job {
        let words = Vec::from_iter(state.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        let row =
            |&[height, through, sum]: &[u64; 3]| (height, Progress { through: Lsn(through), checksum: Checksum(sum) });
        let (last, rows) = (Progress { through: end, checksum: Checksum(words[1]) }, words[2..].as_chunks().0);
        let mut job = Job { xid, next_step: words[0] as usize, last, rows: rows.iter().map(row).collect() };
        let since = &source.script[job.next_step..source.taken.load(Relaxed)];
        let depths =
            since.iter().filter_map(|step| if let Step::RollBack { height } = *step { Some(height) } else { None });
        let to = job.void_from(depths.min().unwrap_or(u64::MAX)).unwrap_or(last);
        job.cut(to, log);
        job.leave_bookmark(log);
        job
    }

    fn void_from(&mut self, height: u64) -> Option<Progress> {
        let kept = self.rows.partition_point(|row| row.0 < height);
        self.rows.drain(kept..).next().map(|(_, cut)| cut)
    }

    fn cut(&mut self, Progress { through: from, checksum }: Progress, log: &mut FrameBuilder) {
        log.append(&Record::Cut { xid: self.xid, from, checksum });
        self.last = Progress { through: log.end(), checksum };
    }

    fn leave_bookmark(&mut self, log: &mut FrameBuilder) {
        let rows = self.rows.iter().flat_map(|&(height, cut)| [height, cut.through.0, cut.checksum.0]);
        let words = [self.next_step as u64, self.last.checksum.0].into_iter().chain(rows);
        log.append(&Record::Bookmark { xid: self.xid, state: words.flat_map(u64::to_le_bytes).collect() });
        self.last.through = log.end();
    }

    /// Returns whether the job has committed.
    fn step(&mut self, source: &Source, log: &mut FrameBuilder) -> bool {
        match source.script.get(self.next_step) {
            None => {
                log.append(&Record::StreamCommit { xid: self.xid, last: self.last, source: None });
                return true;
            }
            Some(&Step::RollBack { height }) => self.void_from(height).into_iter().for_each(|to| self.cut(to, log)),
            Some(&Step::Write { height }) => {
                let run = Run::pack(&insertion(TABLE, &(self.next_step as u16).to_be_bytes(), &[7; 200])).unwrap();
                self.rows.push((height, Progress { through: log.end(), ..self.last }));
                self.last.checksum += run.checksum;
                log.append(&Record::Changes { xid: self.xid, run });
                self.last.through = log.end();
            }
        }
        self.next_step += 1;
        source.taken.fetch_max(self.next_step, Relaxed);
        if self.next_step.is_multiple_of(STEPS_BETWEEN_BOOKMARKS) {
            self.leave_bookmark(log);
        }
        false
    }
}

fn insertion(table: TableId, key: &[u8], row: &[u8]) -> Vec<u8> {
    let mut change = Vec::new();
    Change { op: Op::Insert, table, key, row }.encode(&mut change);
    change
}

struct ScriptReader {
    shell: Shell,
    source: Arc<Source>,
    resumptions: Arc<AtomicU32>,
}

impl ScriptReader {
    async fn run_session(&self) -> Result<std::convert::Infallible, Fault> {
        let (shell, source, start) = (&self.shell, &*self.source, RecoveryPoint::at(Lsn::FIRST));
        let stream = match Stream::open_whole(&shell.env, &shell.dir(), shell.stream_options())? {
            Some((stream, _)) => stream,
            None => Stream::create(&shell.env, &shell.dir(), shell.stream_options(), DATABASE, &start)?,
        };
        let (after, bookmark) = (stream.received(), stream.bookmarks().last().transpose()?);
        let (mut sorter, mut log) = (shell.offer(&stream, after), FrameBuilder::new(after));
        let (session, kept) =
            (source.sessions.fetch_add(1, Relaxed) + 1, Vec::from_iter(bookmark.iter().map(|it| it.xid)));
        self.resumptions.fetch_add(kept.len() as u32, Relaxed);
        log.place(&Located { start: Epoch(session).first(), record: Record::Epoch { after, kept: kept.clone() } });
        log.append(&Record::Term { id: session.into(), kept });
        if after == Lsn::FIRST {
            let row = Table::new(TABLE, "job".to_owned()).to_catalog_row();
            let changes = insertion(TableId::CATALOG, &Table::catalog_key("job"), &row).into();
            log.append(&Record::Commit { changes, source: None });
        }
        let mut job = Some(match bookmark {
            Some(bookmark) => Job::resume(bookmark, source, &mut log),
            None => Job::begin(&mut log),
        });
        loop {
            job.take_if(|job| job.step(source, &mut log));
            log.append(&Record::Running { open: job.iter().map(|job| (job.xid, job.last)).collect() });
            log.append(&Record::Heartbeat { time: shell.env.clock.now() });
            let next = FrameBuilder::new(log.end());
            let committed = sorter.sort(&[std::mem::replace(&mut log, next).finish()]).await?;
            sorter.sync(committed).await?;
            stream.release();
            sleep(Duration::from_millis(50)).await;
        }
    }
}

#[async_trait]
impl FrontEnd for ScriptReader {
    fn shell(&self) -> &Shell {
        &self.shell
    }

    async fn run_stream(&self) -> StreamEnd {
        let Err(fault) = self.run_session().await;
        panic!("the decoder has failed: {fault}");
    }

    fn describe(&self, _: &mut NodeStatus) {}
}

#[async_trait]
impl Service for ScriptReader {
    fn database(&self) -> Option<DatabaseId> {
        Some(DATABASE)
    }

    async fn answer(&self, request: Request, link: &mut Link) -> Result<(), Broken> {
        let stream = self.shell.stream()?;
        match request {
            Request::Commits { after, tip, .. } => lanes::send_commits(&stream, after, tip, link).await,
            Request::Spools { holdings, tip } => lanes::send_spools(&stream, holdings, tip, link).await,
            Request::Watch { .. } => lanes::send_progress_reports(&stream, link, || stream.progress_report()).await,
            Request::BaseBackup => base_backup::send_empty(Lsn::FIRST, History::default(), link).await,
            Request::Position { .. } => link.sender.send(&Message::Tip(stream.tip())).await,
            _ => Err(Broken::Peer("it only reads a script".into())),
        }
    }
}

/// A random job, and the keys that it leaves.
fn draw_job(world: &World) -> (Source, Vec<u16>) {
    let mut keys = Vec::new();
    let draw_step = |key| {
        let height = keys.len() as u64;
        if world.random(15) == 0 {
            keys.truncate(height.saturating_sub(world.random(12)) as usize);
            return Step::RollBack { height: keys.len() as u64 };
        }
        keys.push(key);
        Step::Write { height }
    };
    let script = (0..STEPS).map(draw_step).collect();
    (Source { script, taken: AtomicUsize::new(0), sessions: AtomicU32::new(0) }, keys)
}

/// `RESUMING_SEEDS=1000` tries more.
#[test]
fn a_job_that_resumes_through_crashes_commits_whole_and_costs_no_replica_its_store() {
    let resumptions = Arc::new(AtomicU32::new(0));
    let seeds = std::env::var("RESUMING_SEEDS").map_or(8, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        World::run(seed.into(), async |world| {
            let (source, keys) = draw_job(&world);
            let source = Arc::new(source);
            let start_decoder = || {
                let ((env, peers), log) = (boot(&world, "d1"), LogOptions { segment_bytes: 4 << 10 });
                let shell = Shell::new(&env, DecoderOptions { log, ..DecoderOptions::new("/data".into(), Vec::new()) });
                Decoder::start_with(
                    ScriptReader { shell, source: source.clone(), resumptions: resumptions.clone() },
                    peers,
                )
            };
            let mut _decoder = start_decoder();
            let mut replicas = [start_replica(&world, "r1", &["d1"]).await, start_replica(&world, "r2", &["r1"]).await];
            loop {
                sleep(Duration::from_millis(world.random(2500))).await;
                // The reader of the script would not know that the job has committed.
                if source.taken.load(Relaxed) == source.script.len() || source.sessions.load(Relaxed) > 12 {
                    break;
                }
                let host = ["d1", "d1", "r1", "r2"][world.random(4) as usize];
                match world.random(3) {
                    0 if host == "r2" => world.machine(host).wipe(),
                    0 | 1 => world.machine(host).power_cut(),
                    _ => world.machine(host).kill(),
                }
                match host {
                    "d1" => _decoder = start_decoder(),
                    "r1" => replicas[0] = launch_replica(&world, host, &["d1"]),
                    _ => replicas[1] = launch_replica(&world, host, &["r1"]),
                }
                assert_eq!(replicas[0].status().totals.refills, 0, "seed {seed}");
            }
            eventually("the job ends", || source.taken.load(Relaxed) == source.script.len()).await;
            for replica in &replicas {
                shows(replica, &keys).await;
                assert_eq!(replica.status().totals.refills, 0, "seed {seed}");
            }
        });
    }
    assert!(resumptions.load(Relaxed) > 2 * seeds, "only {resumptions:?} sessions resumed the job");
}
