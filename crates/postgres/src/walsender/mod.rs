//! The replication connection, once it streams. Reports go out on a timer of their own, so the sender
//! never takes us for dead, however long the messages that we have read must wait. While their thread
//! is in a long step, another sends [spare ones](SpareReports).
//!
//! Invariant: we are nobody's synchronous standby. We confirm a commit only once it shows, so none may wait for us, and we
//! could not stand in for the source. PostgreSQL passes over a sender whose last report has flushed nothing, so ours
//! always end with such a one. That holds even while we are paused. Since a report counts for an instant, the prober also
//! ends a session that the server's setting has come to name, and a position is reported only once it has looked since.

pub(crate) mod gatherer;
pub(crate) mod host_receipts;
pub(crate) mod login_caches;
pub(crate) mod long_defaults;
mod pacing;
pub(crate) mod prober;
mod replay_gate;
pub(crate) mod sender_room;
pub(crate) mod standby_lag;
pub(crate) mod standby_receipts;
mod traffic;
pub(crate) mod unnamed_standbys;
pub(crate) mod xact_status;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use freshet_env::{Env, Priority};
use freshet_pgwal::pages::Pages;
use freshet_types::{Lsn, SourcePosition, Timestamp};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use postgres_protocol::message::frontend::{self, CopyData};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep_until};

use crate::connection::shared_socket::Interjector;
use crate::connection::{Connection, SILENCE_MAX, in_time, wal};
use crate::{Interruption, Result};
use gatherer::{Gatherer, Step};
use pacing::{Pacer, Read};
use prober::{PERIOD, SlotStatus};
use replay_gate::ReplayGate;
use traffic::Traffic;

/// Reports slow down to this while the sender is silent. Each one sets back the timer after which the source's kernel
/// would send into a window that is nearly shut, so a quick succession could keep it waiting for ever (journal/89).
const REPORT_GAP_MAX: Duration = Duration::from_millis(500);
/// A report that is later than this has been held up by other work on its thread.
const REPORT_LATENESS_MAX: Duration = Duration::from_millis(100);

/// A connection that has begun to stream.
pub(crate) struct Sender {
    connection: Connection,
    /// A physical sender stops at the end of each timeline. These commands have it go on with the next.
    to_come: VecDeque<String>,
    /// Only a logical sender needs one. A physical one sends large pieces by itself.
    pacer: Option<Pacer>,
    /// To the same server, if that is a standby and [`run`] must pass on only what it has replayed.
    pub replay: Option<Connection>,
    last_report: Arc<Mutex<LastReport>>,
}

struct LastReport {
    confirmed: Lsn,
    at: Instant,
}

/// Repeats the last report to a sender, from any thread. Between two timelines the server ignores it.
pub(crate) struct SpareReports {
    socket: Interjector,
    last: Arc<Mutex<LastReport>>,
}

impl SpareReports {
    /// Sends one if the next report is late.
    pub fn send_if_due(&self, now: Timestamp) {
        let mut last = self.last.lock();
        if last.at.elapsed() > REPORT_GAP_MAX + REPORT_LATENESS_MAX {
            let mut message = BytesMut::new();
            write_status(last.confirmed, Lsn::ZERO, now, false, &mut message).expect("it is short");
            self.socket.send(&message);
            last.at = Instant::now();
        }
    }
}

impl Sender {
    async fn start(mut connection: Connection, mut commands: VecDeque<String>) -> Result<Sender> {
        connection.execute(&commands.pop_front().expect("one command starts it")).await?;
        let last_report = Arc::new(Mutex::new(LastReport { confirmed: Lsn::ZERO, at: Instant::now() }));
        Ok(Sender { connection, to_come: commands, pacer: None, replay: None, last_report })
    }

    /// For another thread than the one that will [`run`] it.
    pub(crate) async fn spare_reports(&mut self) -> Result<SpareReports> {
        Ok(SpareReports { socket: self.connection.share().await?, last: self.last_report.clone() })
    }

    /// `command` starts `pgoutput`.
    pub(crate) async fn logical(mut connection: Connection, command: String) -> Result<Sender> {
        if let Some(tcp) = connection.tcp.take()
            && in_time(is_near(&mut connection)).await?
        {
            tcp.fix_receive_buffer(pacing::RECEIVE_BUFFER_BYTES)?;
        }
        Ok(Sender { pacer: Some(Pacer::new(Instant::now())), ..Sender::start(connection, [command].into()).await? })
    }

    /// It begins at the start of the page that `from` is in, which may be on an ancestor of the server's `timeline`.
    pub(crate) async fn physical(mut connection: Connection, slot: &str, timeline: u32, from: Lsn) -> Result<Sender> {
        let (mut start, mut commands) = (Pages::page_of(from), VecDeque::new());
        let history = wal::history(&mut connection, timeline).await?;
        for (timeline, end) in wal::ancestors(&history).chain([(timeline, Lsn::MAX)]) {
            if start < end {
                commands.push_back(format!("START_REPLICATION {slot} PHYSICAL {start} TIMELINE {timeline}"));
                start = end;
            }
        }
        Sender::start(connection, commands).await
    }

    /// For a short read, which needs no reports. Returns the body of a CopyData, or `None` if the server lacks that WAL.
    pub(crate) async fn next_message(&mut self) -> Result<Option<Bytes>> {
        const UNDEFINED_FILE: &str = "58P01";
        loop {
            match self.connection.receive_or_refusal().await? {
                Ok((b'd', body)) => return Ok(Some(body)),
                Ok((b'c' | b'C', _)) => self.go_on().await?,
                Ok(_) => {}
                Err(refusal) if refusal.code == UNDEFINED_FILE => return Ok(None),
                Err(refusal) => return Err(refusal.into()),
            }
        }
    }

    /// Returns once the server's process is ending, so that the next connection finds its place free.
    pub(crate) async fn close(mut self) {
        let goodbye = |out: &mut _| {
            frontend::terminate(out);
            Ok(())
        };
        if self.connection.send(goodbye).await.is_ok() {
            while self.connection.receive().await.is_ok() {}
        }
    }

    async fn go_on(&mut self) -> Result<()> {
        let command = self.to_come.pop_front().ok_or_else(|| Interruption::Reconnect("it is shutting down".into()))?;
        self.connection
            .send(|out| {
                frontend::copy_done(out);
                Ok(())
            })
            .await?;
        while self.connection.next_row().await?.is_some() {}
        self.connection.execute(&command).await.map(drop)
    }
}

/// Whether the link is short. A busy machine makes some round trips slow, so any one of several may show it.
async fn is_near(connection: &mut Connection) -> Result<bool> {
    const TRIES: usize = 8;
    if connection.link.is_some_and(|link| link.is_local) {
        return Ok(true);
    }
    for _ in 0..TRIES {
        let asked = Instant::now();
        connection.execute("").await?;
        if asked.elapsed() <= pacing::ROUND_TRIP_MAX {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Passes on the sender's messages, and confirms what is `durable`.
///
/// Until that moves, the slot stays at `start`. What an earlier session left may be of another history than this
/// source's, and a slot that is confirmed can no longer be asked.
///
/// If it `may_move`, a physical sender that is busy is read on a thread of its own.
pub(crate) async fn run(
    env: &Env,
    mut sender: Sender,
    start: Lsn,
    mut gatherer: Gatherer,
    durable: watch::Receiver<SourcePosition>,
    slot: Arc<SlotStatus>,
    may_move: bool,
) -> Result<Infallible> {
    let (gate, watching_replay) = sender.replay.take().map(ReplayGate::new).unzip();
    gatherer.gate = gate;
    slot.received.store(0, Relaxed);
    let (now, inherited) = (Instant::now(), durable.borrow().needed_from());
    let traffic = (may_move && sender.pacer.is_none()).then(|| Traffic::since(now));
    let (env, confirmed, next) = (env.clone(), start, start);
    let (next_known_at, report_due, heard) = (now, now, now);
    let exchange = Exchange {
        env,
        sender,
        gatherer,
        durable,
        slot,
        traffic,
        start,
        inherited,
        confirmed,
        next,
        next_known_at,
        report_due,
        heard,
    };
    tokio::select! {
        Some(ended) = OptionFuture::from(watching_replay) => ended,
        ended = Box::new(exchange).run_here_or_apart() => ended,
    }
}

/// All that reading a sender and reporting to it takes, so that it can move from thread to thread.
struct Exchange {
    env: Env,
    sender: Sender,
    gatherer: Gatherer,
    durable: watch::Receiver<SourcePosition>,
    slot: Arc<SlotStatus>,
    /// `None` if it stays on its thread.
    traffic: Option<Traffic>,
    start: Lsn,
    /// What was durable when the session began.
    inherited: Lsn,
    confirmed: Lsn,
    /// It is confirmed once the slot has been probed since `next_known_at`.
    next: Lsn,
    next_known_at: Instant,
    report_due: Instant,
    heard: Instant,
}

impl Exchange {
    /// A quiet sender's messages cross no thread. A busy one's would cost the translator a third of its time, and more with TLS.
    async fn run_here_or_apart(mut self: Box<Self>) -> Result<Infallible> {
        loop {
            self.run_while_busy_is(false).await?;
            let (env, (give_back, given_back)) = (self.env.clone(), oneshot::channel());
            let _reader = env.spawn("wal reader", Priority::Normal, async move {
                let _ = give_back.send(self.run_while_busy_is(true).await.map(|()| self));
                Ok(())
            });
            self = given_back.await.map_err(|_| Interruption::Reconnect("the decoder is stopping".into()))??;
        }
    }

    async fn run_while_busy_is(&mut self, is_busy: bool) -> Result<()> {
        while self.traffic.as_ref().is_some_and(Traffic::is_busy) == is_busy {
            tokio::select! {
                biased;
                () = sleep_until(self.report_due) => self.report().await?,
                stepped = self.gatherer.step(&mut self.sender.connection) => self.note(stepped?).await?,
            }
        }
        Ok(())
    }

    async fn report(&mut self) -> Result<()> {
        let Exchange { slot, start, inherited, .. } = self;
        if slot.has_been_probed_since(self.next_known_at) {
            self.confirmed = self.next;
            let durable = Some(self.durable.borrow().needed_from()).filter(|it| it != inherited).unwrap_or(*start);
            self.next = durable.min(Lsn(slot.confirmable.load(Relaxed)).max(*start));
            self.next_known_at = Instant::now();
        }
        *self.sender.last_report.lock() = LastReport { confirmed: self.confirmed, at: Instant::now() };
        // Time in which we did not listen is no silence of the sender's.
        let was_away = self.report_due.elapsed() > SILENCE_MAX;
        report(&mut self.sender.connection, self.confirmed, self.env.clock.now()).await?;
        if self.gatherer.is_full() || was_away {
            self.heard = Instant::now();
        } else if self.heard.elapsed() > 2 * SILENCE_MAX {
            return Err(Interruption::Reconnect("its sender has gone silent".into()));
        }
        self.report_due = Instant::now() + (self.heard.elapsed() / 2).clamp(PERIOD, REPORT_GAP_MAX);
        self.traffic.iter_mut().for_each(|traffic| traffic.note(0, Instant::now()));
        Ok(())
    }

    async fn note(&mut self, step: Step) -> Result<()> {
        let (heard, gatherer, slot) = (Instant::now(), &mut self.gatherer, &self.slot);
        match (step, &mut self.sender.pacer) {
            (Step::Stopped, _) => in_time(self.sender.go_on()).await?,
            (_, Some(pacer)) if gatherer.is_full() => pacer.read_freely(heard),
            (Step::Read { bytes, stamp }, Some(pacer)) => {
                let received = slot.received.fetch_max(stamp.lsn.0, Relaxed).max(stamp.lsn.0);
                let is_behind = received < slot.flushed_earlier.load(Relaxed);
                gatherer.pause(pacer.pause_after(Read { at: heard, bytes, sent_at: stamp.sent_at, is_behind }));
            }
            (Step::Read { bytes, .. }, None) => self.traffic.iter_mut().for_each(|traffic| traffic.note(bytes, heard)),
            (Step::Other, _) => {}
        }
        (self.heard, self.report_due) = (heard, self.report_due.min(heard + PERIOD));
        Ok(())
    }
}

/// It asks for a keepalive in return, which says how far the sender has read when it has nothing to send.
async fn report(connection: &mut Connection, confirmed: Lsn, now: Timestamp) -> Result<()> {
    let both = |out: &mut _| {
        write_status(confirmed, confirmed, now, false, out)?;
        write_status(confirmed, Lsn::ZERO, now, true, out)
    };
    connection.send(both).await
}

/// Appends a standby status update to `out`.
fn write_status(
    received: Lsn,
    flushed: Lsn,
    now: Timestamp,
    wants_reply: bool,
    out: &mut BytesMut,
) -> std::io::Result<()> {
    let mut status = vec![b'r'];
    [received.0, flushed.0, received.0, now.0.saturating_sub(Timestamp::POSTGRES_EPOCH.0)]
        .into_iter()
        .for_each(|field| status.put_u64(field));
    status.push(wants_reply.into());
    CopyData::new(&status[..]).map(|data| data.write(out))
}
