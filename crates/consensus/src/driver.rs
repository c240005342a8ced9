//! Runs a [`Machine`]. It has no thread of its own: whichever task has an event takes the lock, hands the event in,
//! and passes on what comes out. So a commit is acknowledged by the very thread that learns of it.
//!
//! The lock is never held across a call to a disk or a socket, nor while a position is published.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_log::LogHandle;
use freshet_types::{Fault, Frame, Lsn};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

use crate::machine::{Confirmed, Leadership, Machine};
use crate::members::VoterId;
use crate::message::Lane;
use crate::outbox::Outbox;
use crate::wal::Wal;

/// The primary, for the term that it leads.
pub trait Proposer: Send + Sync {
    /// All that has gathered since the last call. It is called between one sync and the next, under the group's
    /// lock, so it must not wait.
    fn take_frames(&self) -> Vec<Frame>;

    fn on_commit(&self, committed: Lsn);

    /// Whatever is not committed yet may or may not be, by the next leader.
    fn on_deposed(&self);
}

/// Why a voter stopped taking part.
#[derive(Debug)]
pub enum End {
    /// From the voter at this address.
    NeedsBaseBackup(String),
    /// It was removed and added again, and must join as the member that it now is.
    Replaced,
    Failed(Fault),
}

pub(crate) struct State {
    pub machine: Machine,
    /// With its term.
    pub proposer: Option<(u64, Arc<dyn Proposer>)>,
    pub outboxes: BTreeMap<(VoterId, Lane), Arc<Outbox>>,
    /// The one connection in each lane from each voter whose messages count, and the address at which it takes replies.
    pub callers: BTreeMap<(VoterId, Lane), (u64, String)>,
    /// The committed position that was last passed on.
    passed_on: Lsn,
}

pub(crate) struct Driver {
    state: Mutex<State>,
    pub log: LogHandle,
    /// Wakes the task that writes the WAL.
    pub has_work: Arc<Notify>,
    pub committed: watch::Sender<Lsn>,
    pub confirmed: watch::Sender<Confirmed>,
    pub leadership: watch::Sender<Option<Leadership>>,
    pub ended: CancellationToken,
    pub end: Mutex<Option<End>>,
}

impl Driver {
    pub fn new(machine: Machine, log: LogHandle) -> Driver {
        Driver {
            committed: watch::Sender::new(machine.committed().lsn),
            state: Mutex::new(State {
                machine,
                proposer: None,
                outboxes: BTreeMap::new(),
                callers: BTreeMap::new(),
                passed_on: Lsn::ZERO,
            }),
            log,
            has_work: Arc::default(),
            confirmed: watch::Sender::default(),
            leadership: watch::Sender::new(None),
            ended: CancellationToken::new(),
            end: Mutex::default(),
        }
    }

    pub fn read<T>(&self, look: impl FnOnce(&State) -> T) -> T {
        look(&self.state.lock())
    }

    /// For an event that commits nothing. What comes of it is passed on with the next one.
    pub fn change(&self, event: impl FnOnce(&mut State)) {
        event(&mut self.state.lock());
    }

    pub fn drive<T>(&self, event: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let took_proposals = state.machine.takes_proposals();
        let outcome = event(&mut state);
        let State { machine, proposer, outboxes, callers, passed_on } = &mut *state;
        let mut filled = BTreeMap::new();
        for (to, message) in machine.take_messages() {
            let lane = message.lane();
            if let Some(outbox) = outboxes.get(&(to, lane)) {
                filled.entry((to, lane)).or_insert_with(|| outbox.clone()).push(message);
            }
            if let Some(outbox) = machine.wanted_by(to).and_then(|_| outboxes.get(&(to, Lane::Entries))) {
                outbox.needs_task.notify_one();
            }
        }
        if machine.has_writes() || machine.takes_proposals() && !took_proposals {
            self.has_work.notify_one();
        }
        if let Some((_, address)) =
            machine.too_far_behind.take().and_then(|leader| callers.get(&(leader, Lane::Control)))
        {
            self.finish(End::NeedsBaseBackup(address.clone()));
        }
        if self.ended.is_cancelled() {
            machine.give_up_lease();
        }
        let leadership = machine.leadership().filter(|_| !self.ended.is_cancelled());
        let term = leadership.map(|leadership| leadership.term);
        if self.leadership.borrow().as_ref().map(|leadership| leadership.term) != term {
            self.leadership.send_replace(leadership.cloned());
        }
        // What is committed from here on is another leader's, at positions that this one may have given out.
        let deposed = proposer.take_if(|(led, _)| Some(*led) != term);
        let (committed, confirmed) = (machine.committed().lsn, machine.confirmed());
        let has_moved = std::mem::replace(passed_on, committed) < committed;
        let proposer = proposer.as_ref().filter(|_| has_moved).map(|(_, proposer)| proposer.clone());
        drop(state);

        filled.values().for_each(|outbox| outbox.send());
        // These wake sessions, which may run at once, on this thread; and they take locks that their readers hold.
        deposed.into_iter().for_each(|(_, proposer)| proposer.on_deposed());
        proposer.into_iter().for_each(|proposer| proposer.on_commit(committed));
        self.committed
            .send_if_modified(|published| std::mem::replace(published, committed.max(*published)) < committed);
        self.confirmed.send_if_modified(|published| {
            let is_newer = confirmed.question > published.question;
            *published = if is_newer { confirmed } else { *published };
            is_newer
        });
        outcome
    }

    /// The first reason counts.
    pub fn finish(&self, end: End) {
        self.end.lock().get_or_insert(end);
        self.ended.cancel();
    }

    /// Group commit: whatever gathers during one sync is proposed together, and the followers sync while we do.
    pub async fn keep_writing(&self, mut wal: Wal) -> Result<(), Fault> {
        loop {
            let writes = self.drive(|State { machine, proposer, .. }| {
                if let Some((_, proposer)) = proposer.as_ref().filter(|_| machine.takes_proposals()) {
                    machine.propose(&proposer.take_frames());
                }
                machine.take_writes()
            });
            match writes {
                Some(writes) => {
                    wal.write(writes).await?;
                    self.drive(|state| state.machine.on_synced());
                    // Under load there is always more, and the task can be stopped only where it waits.
                    tokio::task::coop::consume_budget().await;
                }
                None => self.has_work.notified().await,
            }
        }
    }

    /// A process that was paused counts one tick for the pause, so it listens before it calls an election.
    pub async fn keep_ticking(&self, tick: Duration, mut after_each: impl FnMut()) -> Result<(), Fault> {
        loop {
            after_each();
            tokio::time::sleep(tick).await;
            self.drive(|state| state.machine.tick());
            // Proposals that waited for a hand-over may go on if that has been given up.
            self.has_work.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::mpsc;

    use freshet_env::sim::World;
    use freshet_log::LogOptions;
    use freshet_types::DatabaseId;

    use super::*;
    use crate::machine::Settings;
    use crate::{Admission, Base};

    /// A leader once hung so: one thread had borrowed the committed position and wanted the lock, and another had the
    /// lock and wanted to move the position. The simulator has one thread, so this takes two real ones.
    #[test]
    fn whoever_is_looking_at_the_committed_position_can_take_the_lock_while_that_moves() {
        let driver = World::run(0, async |world| {
            let (env, data, log) = (world.machine("a").env(), Path::new("/"), LogOptions { segment_bytes: 1 << 20 });
            let base = Base::new(&env, DatabaseId(1), Lsn::FIRST, &["a:1".into()]);
            Wal::create(&env, data, 0, base, log, None).unwrap();
            let wal = Wal::open(&env, data, log).unwrap().unwrap();
            let (random, clock) = (env.random.clone(), Arc::new(crate::scripts::StoppedClock));
            let settings =
                Settings { tick: Duration::from_secs(1), cache_bytes: 0, is_restoring: false, random, clock };
            let admission = Admission::trusting(&wal.opened.control).unwrap();
            Driver::new(Machine::new(wal.opened.clone(), &admission, settings), wal.log())
        });
        let (committed, (locking, locked)) = (driver.committed.subscribe(), mpsc::channel());
        let before = *committed.borrow();
        std::thread::scope(|scope| {
            let _looking = committed.borrow();
            scope.spawn(|| {
                driver.drive(|state| {
                    locking.send(()).unwrap();
                    while state.machine.take_writes().is_some() {
                        state.machine.on_synced();
                    }
                })
            });
            locked.recv().unwrap();
            assert!(driver.state.try_lock_for(Duration::from_secs(60)).is_some(), "the two wait for each other");
        });
        assert!(*committed.borrow() > before);
    }
}
