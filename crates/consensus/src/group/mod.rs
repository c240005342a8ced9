//! A voter's part in its group, for the life of its process. It is in one of three stages:
//!
//! ```text
//!   opening its files ──→ joining: answers questions, and asks its own ──→ taking part: runs Raft
//!                                        ↑──────────────────────────────────────┘
//!                                     to fetch a base backup, or after damage
//! ```

mod answers;
mod callers;
mod joining;
mod outdated;

use std::sync::{Arc, Weak};
use std::time::Duration;

use freshet_env::{Env, Priority, Task};
use freshet_log::LogHandle;
use freshet_net::peer::{Broken, Link, STALE_AFTER};
use freshet_net::status::{GroupStatus, VoterState, VoterStatus};
use freshet_types::{Fault, Lsn};
pub use joining::Joined;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use crate::driver::{Driver, End, Proposer};
use crate::join::Admission;
use crate::links::{Dialers, Links};
use crate::machine::{ELECTION_TICKS, Leadership, Machine, Settings};
use crate::message::{self, Disk, Outcome, Report, Summary};
use crate::starts::{Incarnation, Starts};
use crate::wal::{Base, Wal, entry_after};

#[derive(Clone, Debug)]
pub struct GroupOptions {
    /// Where this voter listens, which need not be where the others reach it.
    pub listening_at: String,
    /// Where to find the group. Who belongs to it is in the log.
    pub voters: Vec<String>,
    pub election_timeout: Duration,
    /// Of committed entries that stay in memory, for followers that are a little behind.
    pub cache_bytes: usize,
    /// It runs only to begin the log of a restore.
    pub is_restoring: bool,
}

#[derive(Clone)]
pub struct Group(Arc<Shared>);

struct Shared {
    env: Env,
    options: GroupOptions,
    started: Instant,
    stage: Mutex<Stage>,
    starts: Arc<Mutex<Starts>>,
    /// The last voter that called and was turned away. It may be the only one of the group that is still within reach.
    last_caller: Mutex<Option<String>>,
    /// This process has made the database.
    has_founded: Mutex<bool>,
    /// What keeps it from joining, or from finding a leader.
    obstacle: Mutex<Option<String>>,
    /// The log that was shown to be behind, and how.
    to_tell: Mutex<Option<(Summary, String)>>,
    /// The WAL is kept after each of these, for as long as the base backup that starts there is in use.
    pins: Mutex<Vec<Weak<Lsn>>>,
}

#[derive(Clone)]
enum Stage {
    Opening,
    Joining(Incarnation, Disk),
    TakingPart(Links),
}

/// The tasks of a voter that takes part.
pub struct Participation {
    group: Group,
    links: Links,
    tasks: Vec<Task>,
}

impl Group {
    pub fn new(env: &Env, options: GroupOptions) -> Group {
        let (starts, last_caller, has_founded, obstacle, to_tell, pins) = Default::default();
        Group(Arc::new(Shared {
            env: env.clone(),
            options,
            started: Instant::now(),
            stage: Mutex::new(Stage::Opening),
            starts,
            last_caller,
            has_founded,
            obstacle,
            to_tell,
            pins,
        }))
    }

    /// Runs Raft on the WAL. The admission must be from the last [`Group::join`].
    pub fn take_part(&self, wal: Wal, admission: &Admission) -> Participation {
        let Shared { env, options, stage, starts, .. } = &*self.0;
        let (tick, cache_bytes) = (options.election_timeout / ELECTION_TICKS as u32, options.cache_bytes);
        let (random, clock) = (env.random.clone(), env.clock.clone());
        let settings = Settings { tick, cache_bytes, is_restoring: options.is_restoring, random, clock };
        let driver = Arc::new(Driver::new(Machine::new(wal.opened.clone(), admission, settings), wal.log()));
        let mut stage = stage.lock();
        let Stage::Joining(incarnation, _) = *stage else { panic!("a voter joins before it takes part") };
        let own_address = admission.address.clone().unwrap_or(options.listening_at.clone());
        let links = Links {
            env: env.clone(),
            driver: driver.clone(),
            starts: starts.clone(),
            incarnation,
            own_address,
            listed: options.voters.clone(),
            election_timeout: options.election_timeout,
        };
        *stage = Stage::TakingPart(links.clone());
        drop(stage);

        let writing = async move {
            match driver.keep_writing(wal).await {
                Err(fault) if fault.is_full_disk() || matches!(fault, Fault::Damaged { .. }) => {
                    driver.finish(End::Failed(fault));
                    Ok(())
                }
                // After a failed write or sync nothing is known of the file, so the node halts at once.
                halting => halting,
            }
        };
        let (ticked, mut dialers) = (links.clone(), Dialers::new());
        let ticking = async move {
            let after_each = || {
                ticked.maintain(&mut dialers);
                if ticked.env.room.check().is_err() {
                    ticked.driver.drive(|state| state.machine.hand_over_for_room());
                }
            };
            ticked.driver.keep_ticking(tick, after_each).await
        };
        let tasks = vec![
            env.spawn("wal", Priority::Normal, writing),
            env.spawn("raft-clock", Priority::Normal, ticking),
            env.spawn("raft-search", Priority::Normal, self.clone().keep_searching(links.clone())),
            env.spawn("raft-silent", Priority::Normal, self.clone().keep_asking_the_silent(links.clone())),
        ];
        Participation { group: self.clone(), links, tasks }
    }

    fn links(&self) -> Result<Links, Broken> {
        match &*self.0.stage.lock() {
            Stage::TakingPart(links) => Ok(links.clone()),
            _ => Err(Broken::Peer("it has not joined its group yet".into())),
        }
    }

    fn report(&self) -> Result<Report, Broken> {
        let stage = self.0.stage.lock().clone();
        match stage {
            Stage::Opening => Err(Broken::Peer("it is opening its files".into())),
            Stage::Joining(incarnation, disk) => Ok(Report {
                incarnation,
                disk,
                listed: self.0.options.voters.clone(),
                starts: self.0.starts.lock().latest(),
                election_timeout: self.0.options.election_timeout,
            }),
            Stage::TakingPart(links) => Ok(links.report()),
        }
    }

    /// The WAL; how far it may be read; and what tells that it has been closed. Its frames are [`Entry`](crate::Entry)s.
    pub fn committed_log(&self) -> Result<(LogHandle, watch::Receiver<Lsn>, CancellationToken), Broken> {
        let Links { driver, .. } = self.links()?;
        Ok((driver.log.clone(), driver.committed.subscribe(), driver.ended.clone()))
    }

    /// For whoever finds the WAL or the store damaged.
    pub fn fail(&self, fault: Fault) {
        self.links().into_iter().zip([fault]).for_each(|(links, fault)| links.driver.finish(End::Failed(fault)));
    }

    /// A position at or after every commit that was acknowledged before this call. It is committed in our own WAL.
    pub async fn confirm(&self) -> Result<Lsn, Broken> {
        let Links { driver, .. } = self.links()?;
        let (mut confirmed, question) = (driver.confirmed.subscribe(), driver.drive(|it| it.machine.ask_to_confirm()));
        match timeout(2 * STALE_AFTER, confirmed.wait_for(|it| it.question >= question)).await {
            Ok(Ok(confirmed)) => Ok(confirmed.lsn),
            _ => Err(Broken::Peer("it cannot reach a quorum of voters".into())),
        }
    }

    pub fn is_leader(&self) -> bool {
        self.links().is_ok_and(|links| links.driver.leadership.borrow().is_some())
    }

    /// Where its WAL ends, if it is the only voter and leads.
    pub fn end_if_leading_alone(&self) -> Option<Lsn> {
        let Links { driver, .. } = self.links().ok()?;
        driver.read(|state| state.machine.leads_alone()).then(|| driver.log.end())
    }

    /// Whether it has heard lately from a leader other than itself.
    pub fn is_following(&self) -> bool {
        let is_following = |machine: &Machine| machine.leader().is_some_and(|leader| leader != machine.me);
        self.links().is_ok_and(|links| links.driver.read(|state| is_following(&state.machine)))
    }

    /// Sends the start of a WAL for a voter whose store will be replayed from `replay_from` or later. We keep our own
    /// WAL from there for as long as the result is held.
    pub async fn send_base(&self, replay_from: Lsn, link: &mut Link) -> Result<Arc<Lsn>, Broken> {
        let Links { driver, .. } = self.links()?;
        let committed = driver.read(|state| state.machine.committed());
        let pin = Arc::new(replay_from.min(committed.lsn));
        self.0.pins.lock().push(Arc::downgrade(&pin));
        let start = match replay_from < committed.lsn {
            true => entry_after(&driver.log, replay_from)?.map(|next| (next.index - 1, next.frame.start)),
            false => Some((committed.index, committed.lsn)),
        };
        let base = start.and_then(|(index, lsn)| driver.read(|state| state.machine.base(index, lsn)));
        link.sender
            .send(&message::wrap(&base.ok_or_else(|| Broken::Peer("its WAL has just moved on".into()))?))
            .await?;
        Ok(pin)
    }

    /// The other end of [`Group::send_base`].
    pub async fn receive_base(link: &mut Link) -> Result<Base, Broken> {
        let base: Base = message::receive(&mut link.receiver).await?;
        let is_sound = base.outline.covers(base.point.index) && base.point.index > 0;
        is_sound.then_some(base).ok_or_else(|| Broken::Peer("its base backup names no members".into()))
    }

    /// Trims the WAL to `retain_bytes`, but keeps what ends after `keep_after`. It keeps what a base backup will need
    /// too, unless the disk is short of room.
    pub fn trim(&self, retain_bytes: u64, keep_after: Lsn, is_disk_short: bool) -> Result<(), Fault> {
        let Ok(Links { driver, .. }) = self.links() else { return Ok(()) };
        let Driver { log, committed, .. } = &*driver;
        let (start, mut pins) = (log.start(), self.0.pins.lock());
        pins.retain(|pin| pin.strong_count() > 0);
        let pinned = pins.iter().filter_map(Weak::upgrade).map(|pin| *pin).filter(|_| !is_disk_short);
        let keep_after = pinned.fold(keep_after.min(*committed.borrow()), Lsn::min);
        drop(pins);
        // One committed entry stays, since the WAL is the only record of which index is where.
        log.trim(retain_bytes, Lsn(keep_after.0.saturating_sub(1)))?;
        if log.start() > start {
            let first = entry_after(log, log.start())?.expect("one entry stays");
            driver.drive(|state| state.machine.note_trimmed(first.index - 1));
        }
        Ok(())
    }

    pub fn obstacle(&self) -> Option<String> {
        self.0.obstacle.lock().clone()
    }

    pub fn status(&self) -> GroupStatus {
        if let Ok(links) = self.links() {
            return links.driver.read(|state| state.machine.status());
        }
        let mut status = GroupStatus { term: 0, state: VoterState::Joining, leader: None, voters: Vec::new() };
        if let Some(own) = self.report().ok().as_ref().and_then(Report::summary) {
            status.term = own.term;
            status.voters.extend(own.outline.members_at(own.committed).0.iter().map(|member| VoterStatus {
                address: member.address.clone(),
                is_learner: member.is_learner,
                is_self: Some(member.id) == own.me,
                is_in_contact: false,
                is_stuck: false,
                synced: Lsn::ZERO,
                applied: Lsn::ZERO,
            }));
        }
        status
    }
}

impl Participation {
    pub fn log(&self) -> &LogHandle {
        &self.links.driver.log
    }

    /// The random id of the term that the WAL is in just before `lsn`, which is committed. `None` if that is trimmed.
    pub fn term_id_before(&self, lsn: Lsn) -> Result<Option<u64>, Fault> {
        let entry = entry_after(self.log(), Lsn(lsn.0.saturating_sub(1)))?;
        Ok(entry.and_then(|entry| self.links.driver.read(|state| state.machine.summary().outline.id_of(entry.term))))
    }

    pub fn watch_committed(&self) -> watch::Receiver<Lsn> {
        self.links.driver.committed.subscribe()
    }

    pub fn watch_leadership(&self) -> watch::Receiver<Option<Leadership>> {
        self.links.driver.leadership.subscribe()
    }

    /// To be notified when the proposer has frames.
    pub fn has_work(&self) -> Arc<Notify> {
        self.links.driver.has_work.clone()
    }

    /// If the term is over already, the proposer is told so at once.
    pub fn lead(&self, term: u64, proposer: Arc<dyn Proposer>) {
        self.links.driver.drive(|state| state.proposer = Some((term, proposer)));
        self.links.driver.has_work.notify_one();
    }

    /// Takes how far our store has come, and returns how far that of the best voter to take over has.
    pub fn exchange_applied(&self, applied: Lsn) -> Option<Lsn> {
        self.links.driver.drive(|state| {
            state.machine.applied = applied;
            state.machine.applied_by_successor()
        })
    }

    /// If it leads, asks another voter to take over, and waits a little for that.
    pub async fn hand_over(&self) {
        if self.links.driver.drive(|state| state.machine.hand_over()) == Outcome::Working {
            let waiting = async {
                // The election may need our vote, so it is not enough that we have stepped down.
                while !self.group.is_following() {
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            };
            let _ = timeout(2 * self.group.0.options.election_timeout, waiting).await;
        }
    }

    /// Returns once it cannot go on.
    pub async fn ended(&self) -> End {
        self.links.driver.ended.cancelled().await;
        self.links.driver.end.lock().take().unwrap_or(End::Failed(Fault::Stopping))
    }

    /// Closes the WAL. The voter goes on answering questions, as one that is joining does.
    pub async fn stop(self) {
        let Participation { group, links, tasks } = self;
        links.driver.finish(End::Failed(Fault::Stopping));
        links.driver.drive(|state| state.callers.clear());
        for task in tasks {
            task.stop().await;
        }
        *group.0.stage.lock() = Stage::Joining(links.incarnation, links.report().disk);
    }
}
