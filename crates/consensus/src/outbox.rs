//! The messages that wait for one lane to one voter.
//!
//! Waking the link's task would put a thread's turn in each direction of every commit. So while that task is idle it
//! lends its connection out, and whoever has made a few messages sends them itself, without ever waiting. All else is
//! left to the task. Either way messages are taken only by whoever holds the [`Outlet`], so they leave in order.

use std::sync::{Arc, Weak};

use freshet_net::peer::Sender;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::message::{self, Packet, RaftMessage};
use crate::starts::{Start, Starts};

/// Beyond this, messages to a voter are dropped. Raft sends them again when it answers.
const QUEUED_BYTES_MAX: usize = 16 << 20;
/// Sending more would keep the leader from its own disk for longer than it takes to wake a task.
const SENT_AT_ONCE_BYTES_MAX: usize = 128 << 10;

#[derive(Default)]
pub(crate) struct Outbox {
    messages: Mutex<(Vec<RaftMessage>, usize)>,
    /// Of the latest connection.
    lent: Mutex<Weak<Lent>>,
    /// The link's task has something to do.
    pub needs_task: Notify,
}

/// Empty while the link's task is at work.
pub(crate) type Lent = Mutex<Option<Outlet>>;

/// The sending half of a connection.
pub(crate) struct Outlet {
    pub sender: Sender,
    starts: Arc<Mutex<Starts>>,
    told_start: Option<Start>,
    /// The connection has not taken all that it was given.
    pub is_blocked: bool,
}

impl Outbox {
    /// [`Outbox::send`] must follow.
    pub fn push(&self, message: RaftMessage) {
        let (messages, bytes) = &mut *self.messages.lock();
        // While Raft probes, it sends its entries again at each answer to a heartbeat, however slowly they leave.
        if *bytes < QUEUED_BYTES_MAX && !messages.last().is_some_and(|last| message.repeats(last)) {
            *bytes += message.bytes();
            messages.push(message);
        }
    }

    pub fn send(&self) {
        let (lent, is_little) = (self.lent.lock().upgrade(), self.messages.lock().1 <= SENT_AT_ONCE_BYTES_MAX);
        if let Some(lent) = lent.filter(|_| is_little)
            && let Some(outlet) = lent.lock().as_mut().filter(|outlet| !outlet.is_blocked)
        {
            outlet.take_from(self);
            outlet.is_blocked = !outlet.sender.try_flush();
            if !outlet.is_blocked {
                return;
            }
        }
        self.needs_task.notify_one();
    }

    pub fn clear(&self) {
        drop(self.take());
    }

    /// Where a new connection's task leaves its outlet. The connection closes when the task drops this.
    pub fn connect(&self) -> Arc<Lent> {
        let lent = Arc::default();
        *self.lent.lock() = Arc::downgrade(&lent);
        lent
    }

    fn take(&self) -> Vec<RaftMessage> {
        std::mem::take(&mut *self.messages.lock()).0
    }
}

impl Outlet {
    pub fn new(sender: Sender, starts: Arc<Mutex<Starts>>) -> Outlet {
        Outlet { sender, starts, told_start: None, is_blocked: false }
    }

    /// A flush must follow.
    pub fn take_from(&mut self, outbox: &Outbox) {
        let messages = outbox.take();
        // Read after the messages were made, so that it has every start that they must not overtake.
        let news = Some(self.starts.lock()).filter(|it| it.newest() != self.told_start).map(|it| it.latest());
        if let Some(starts) = news {
            self.told_start = starts.last().copied();
            self.sender.queue(&message::wrap(&Packet::Starts(starts)));
        }
        messages.into_iter().for_each(|message| _ = self.sender.queue(&message::wrap(&Packet::Raft(message))));
    }
}
