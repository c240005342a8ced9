//! The order in which waiting transactions are admitted, and when.
//!
//! Those that are not yet large alternate with those that are. So a transaction of a few hundred rows does not wait
//! behind thousands of large ones, and a stream of such does not keep the large ones out.
//!
//! Within each kind the lowest ticket goes first, and a transaction keeps its ticket for a few thousand rows. If all
//! took equal steps instead, thousands of statements would hold their memory until they all ended together.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

/// Admission that was not used stays good for this long, since timers are coarse.
const CREDIT_MAX: Duration = Duration::from_millis(5);
const TICKET_WORK: usize = 4 << 20;

/// A transaction's place in the queue.
#[derive(Default)]
pub struct Ticket {
    number: u64,
    work_left: usize,
}

pub struct Gate {
    /// When the work that has been admitted is paid for.
    opens_at: Instant,
    /// By whether they are large, and then by ticket. A ticket is here at most once.
    waiting: [BTreeMap<u64, (usize, oneshot::Sender<()>)>; 2],
    was_last_large: bool,
    tickets: u64,
}

impl Gate {
    pub fn new(now: Instant) -> Gate {
        Gate { opens_at: now, waiting: Default::default(), was_last_large: false, tickets: 0 }
    }

    /// The receiver is told when a transaction that has done `work` may go on.
    pub fn enqueue(&mut self, ticket: &mut Ticket, work: usize, is_large: bool) -> oneshot::Receiver<()> {
        if ticket.work_left == 0 {
            self.tickets += 1;
            *ticket = Ticket { number: self.tickets, work_left: TICKET_WORK };
        }
        ticket.work_left = ticket.work_left.saturating_sub(work);
        let (admit, admitted) = oneshot::channel();
        self.waiting[usize::from(is_large)].insert(ticket.number, (work, admit));
        admitted
    }

    /// Admits those whose time has come, at `rate_max` if there is one, and returns how much work they have done.
    pub fn admit_due(&mut self, now: Instant, rate_max: Option<f64>) -> usize {
        let mut admitted = 0;
        while self.opens_at <= now || rate_max.is_none() {
            let Some((work, admit)) = self.next() else { break };
            let cost = rate_max.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(work as f64 / rate));
            self.opens_at = (self.opens_at + CREDIT_MAX).max(now) - CREDIT_MAX + cost;
            admitted += work;
            let _ = admit.send(());
        }
        admitted
    }

    /// `None` if nobody is waiting.
    pub fn next_due(&self) -> Option<Instant> {
        self.waiting.iter().any(|queue| !queue.is_empty()).then_some(self.opens_at)
    }

    fn next(&mut self) -> Option<(usize, oneshot::Sender<()>)> {
        [!self.was_last_large, self.was_last_large].into_iter().find_map(|is_large| {
            let (_, waiter) = self.waiting[usize::from(is_large)].pop_first()?;
            self.was_last_large = is_large;
            Some(waiter)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORK: usize = TICKET_WORK / 4;

    /// Each transaction comes back as soon as it is admitted. Returns who was, in order.
    fn admissions(are_large: &[bool], count: usize) -> Vec<usize> {
        let (began, mut order) = (Instant::now(), Vec::new());
        let (mut gate, mut tickets) = (Gate::new(began), Vec::from_iter(are_large.iter().map(|_| Ticket::default())));
        let mut waits =
            Vec::from_iter((0..tickets.len()).map(|at| gate.enqueue(&mut tickets[at], WORK, are_large[at])));
        for second in 0..count {
            let now = gate.next_due().unwrap();
            assert_eq!(
                (now - began, gate.admit_due(now, Some(WORK as f64))),
                (Duration::from_secs(second as u64), WORK)
            );
            let at = waits.iter_mut().position(|wait| wait.try_recv().is_ok()).unwrap();
            waits[at] = gate.enqueue(&mut tickets[at], WORK, are_large[at]);
            order.push(at);
        }
        order
    }

    #[test]
    fn each_large_transaction_has_a_long_turn_and_then_goes_to_the_back() {
        assert_eq!(admissions(&[true; 3], 14), [0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 0, 0]);
    }

    #[test]
    fn one_that_is_not_yet_large_has_every_other_admission_however_many_are() {
        let mut are_large = [true; 1000];
        are_large[999] = false;
        assert_eq!(admissions(&are_large, 6), [0, 999, 0, 999, 0, 999]);
    }

    #[test]
    fn all_go_at_once_when_the_limit_is_lifted() {
        let (now, mut gate) = (Instant::now(), Gate::new(Instant::now()));
        let _waits = [(); 3].map(|()| gate.enqueue(&mut Ticket::default(), WORK, true));
        assert_eq!(gate.admit_due(now + CREDIT_MAX, Some(1.0)), WORK);
        assert_eq!((gate.admit_due(now, None), gate.next_due()), (2 * WORK, None));
    }
}
