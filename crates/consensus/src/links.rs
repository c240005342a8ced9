//! The connections between voters. Each voter calls every other, and sends all its messages on the connections that
//! it made. The callee answers only with pings, by which the caller knows that it is heard.
//!
//! **A heartbeat never queues behind data:** entries have a [`Lane`] of their own, so no wide row, thin link or slow disk
//! makes a voter seem silent. Raft needs no order between the lanes. Each counts only while it is its caller's latest,
//! and each carries the news of [starts](crate::starts) ahead of its own messages.
//!
//! Each link has its own task, so a voter that is slow or gone holds up no other.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Env, Priority, Task};
use freshet_net::peer::{Broken, Link, Message, PING_INTERVAL, SILENCE_MAX, STALE_AFTER, Sender};
use freshet_types::Fault;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::driver::{Driver, End};
use crate::machine::MESSAGE_BYTES_MAX;
use crate::members::VoterId;
use crate::message::{self, Call, Disk, Lane, Packet, Report};
use crate::outbox::{Outbox, Outlet};
use crate::starts::{Incarnation, Start, Starts};
use crate::wal::EntryReader;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
const REDIAL_PAUSE: Duration = Duration::from_millis(100);
/// A follower stops reading while this much waits for its disk.
const UNWRITTEN_BYTES_MAX: usize = 8 << 20;
const DISK_POLL: Duration = Duration::from_millis(2);

#[derive(Clone)]
pub struct Links {
    pub env: Env,
    pub driver: Arc<Driver>,
    pub starts: Arc<Mutex<Starts>>,
    pub incarnation: Incarnation,
    /// For as long as our log does not name us.
    pub own_address: String,
    pub listed: Vec<String>,
    pub election_timeout: Duration,
}

/// The task that calls each voter in each lane, and the address that it calls.
pub type Dialers = BTreeMap<(VoterId, Lane), (String, Task)>;

impl Links {
    pub fn report(&self) -> Report {
        let summary = self.driver.read(|state| state.machine.summary());
        let (listed, starts) = (self.listed.clone(), self.starts.lock().latest());
        let Links { incarnation, election_timeout, .. } = *self;
        Report { incarnation, disk: Disk::Log(summary), listed, starts, election_timeout }
    }

    pub fn forget_started(&self, starts: &[Start]) {
        self.driver.change(|state| {
            for &start @ (voter, _) in starts {
                if self.starts.lock().note(start) && voter != state.machine.me {
                    state.machine.forget(voter);
                    state.callers.retain(|&(caller, _), _| caller != voter);
                }
            }
        });
    }

    /// Keeps a link to each member, and to whoever else calls: a leader may be newer than our log.
    pub fn maintain(&self, dialers: &mut Dialers) {
        let wanted = self.driver.drive(|state| {
            let members = state.machine.members().0.iter().chain(&state.machine.newest_members().0);
            let members = members.map(|member| (member.id, member.address.clone()));
            let callers = state.callers.iter().map(|(&(id, _), (_, address))| (id, address.clone()));
            let mut wanted = BTreeMap::from_iter(members.chain(callers));
            wanted.remove(&state.machine.me);
            state.outboxes.retain(|(id, _), _| wanted.contains_key(id));
            let wanted =
                wanted.into_iter().flat_map(|(id, address)| Lane::ALL.map(|lane| ((id, lane), address.clone())));
            let with_outbox = |(id, address)| (id, (address, state.outboxes.entry(id).or_default().clone()));
            BTreeMap::from_iter(wanted.map(with_outbox))
        });
        dialers.retain(|id, (address, _)| wanted.get(id).is_some_and(|(wanted, _)| wanted == address));
        for (id, (address, outbox)) in wanted {
            dialers.entry(id).or_insert_with(|| {
                let dialing = self.clone().keep_calling(id, address.clone(), outbox);
                (address, self.env.spawn("voter-link", Priority::Normal, dialing))
            });
        }
    }

    async fn keep_calling(self, to: (VoterId, Lane), address: String, outbox: Arc<Outbox>) -> Result<(), Fault> {
        loop {
            match self.call(to, &address, &outbox).await {
                Err(Broken::Local(fault)) => self.driver.finish(End::Failed(fault)),
                Err(broken) => tracing::debug!(%address, %broken, "the link to a voter has ended"),
            }
            if let (voter, Lane::Entries) = to {
                self.driver.drive(|state| state.machine.note_unreached(voter));
            }
            sleep(self.env.jittered(REDIAL_PAUSE)).await;
        }
    }

    async fn call(&self, (to, lane): (VoterId, Lane), address: &str, outbox: &Outbox) -> Result<Infallible, Broken> {
        outbox.clear();
        let (from, own_address) = self.driver.read(|state| {
            let me = state.machine.newest_members().get(state.machine.me);
            (state.machine.me, me.map_or(&self.own_address, |me| &me.address).clone())
        });
        let call = Call::Replicate { from, to, lane, address: own_address, report: self.report() };
        let Link { sender, mut receiver } = message::call(&self.env, address, &call).await?;
        // Nothing is sent before this, so the callee knows that we were still alive after it took the call.
        receiver.receive(STALE_AFTER).await?;
        if lane == Lane::Entries {
            self.driver.drive(|state| state.machine.probe(to));
        }
        let listening = async {
            loop {
                receiver.receive(STALE_AFTER).await?;
            }
        };
        tokio::select! {
            biased;
            ended = self.send(to, lane, outbox, sender) => ended,
            ended = listening => ended,
        }
    }

    async fn send(&self, to: VoterId, lane: Lane, outbox: &Outbox, sender: Sender) -> Result<Infallible, Broken> {
        let (mut wal, lent) = (EntryReader::new(self.driver.log.clone()), outbox.connect());
        let (mut outlet, mut progress_due) = (Outlet::new(sender, self.starts.clone()), Instant::now());
        loop {
            outlet.take_from(outbox);
            if Instant::now() >= progress_due {
                progress_due = Instant::now() + PROGRESS_INTERVAL;
                outlet.sender.queue(&if lane == Lane::Control { self.progress() } else { Message::Ping });
            }
            outlet.sender.flush().await?;
            outlet.is_blocked = false;

            if lane == Lane::Entries
                && let Some((first, last)) = self.driver.read(|state| state.machine.wanted_by(to))
            {
                let mut entries = Vec::new();
                wal.read(first, last, MESSAGE_BYTES_MAX, &mut entries)?;
                self.driver.drive(|state| state.machine.send_fetched(to, entries));
            }
            *lent.lock() = Some(outlet);
            let _ = timeout_at(progress_due, outbox.needs_task.notified()).await;
            outlet = lent.lock().take().expect("only this task takes it back");
        }
    }

    fn progress(&self) -> Message {
        let (synced, applied) = self.driver.read(|state| (state.machine.synced(), state.machine.applied));
        message::wrap(&Packet::Progress { synced, applied, has_room: self.env.room.check().is_ok() })
    }

    /// Takes another voter's messages for as long as this is its latest connection in that lane.
    pub async fn answer(
        &self,
        (from, lane): (VoterId, Lane),
        address: String,
        theirs: Report,
        link: &mut Link,
    ) -> Result<(), Broken> {
        let summary = theirs.summary().ok_or_else(|| Broken::Peer("the caller has no log".into()))?;
        if let Some(conflict) = summary.conflict_with(&self.driver.read(|state| state.machine.summary())) {
            return Err(Broken::Peer(conflict));
        }
        self.forget_started(&[theirs.starts, vec![(from, theirs.incarnation)]].concat());
        let connection = self.env.random.next_u64();
        self.driver.drive(|state| {
            state.machine.note_election_timeout(from, theirs.election_timeout);
            state.callers.insert((from, lane), (connection, address));
        });

        let pinging = async {
            loop {
                link.sender.send(&Message::Ping).await?;
                sleep(PING_INTERVAL).await;
            }
        };
        let receiving = async {
            loop {
                let packet = match link.receiver.receive(SILENCE_MAX).await? {
                    Message::Ping => None,
                    message => Some(message::unwrap(message)?),
                };
                while lane == Lane::Entries
                    && self.driver.read(|state| state.machine.unwritten_bytes()) > UNWRITTEN_BYTES_MAX
                {
                    sleep(DISK_POLL).await;
                }
                self.take((from, lane), connection, packet)?;
            }
        };
        let ended = tokio::select! {
            biased;
            () = self.driver.ended.cancelled() => Err(Broken::Peer("it is stopping, or joining again".into())),
            ended = pinging => ended,
            ended = receiving => ended,
        };
        self.driver.drive(|state| state.callers.retain(|_, (latest, _)| *latest != connection));
        ended
    }

    fn take(&self, (from, lane): (VoterId, Lane), connection: u64, packet: Option<Packet>) -> Result<(), Broken> {
        if let Some(Packet::Starts(starts)) = &packet {
            self.forget_started(starts);
        }
        self.driver.drive(|state| {
            if state.callers.get(&(from, lane)).is_none_or(|(latest, _)| *latest != connection) {
                return Err(Broken::Peer("the caller has started again since it made this connection".into()));
            }
            match packet {
                Some(Packet::Raft(message)) => {
                    state.machine.receive(from, message).map_err(|cause| Broken::Peer(cause.to_string()))?
                }
                Some(Packet::Progress { synced, applied, has_room }) => {
                    state.machine.note_progress(from, synced, applied, has_room)
                }
                Some(Packet::Starts(_)) | None => {}
            }
            Ok(())
        })
    }
}
