//! How far along each node must be, and when. These checks look only at the numbers of tickets.

use std::time::Duration;

use super::{Promise, Verdict};
use crate::history::{Event, History, PRIMARY, Snapshot};
use crate::statement::Table;

/// Each node was read in full at the last commit.
pub fn check_delivery(history: &History, last_ticket: i64, verdict: &mut Verdict) {
    let (nodes, writers) = history.shape();
    let tables = Table::all(writers).len();
    for node in 0..nodes {
        if !of_node(history, node).any(|read| read.ticket.number == last_ticket && read.tables.len() == tables) {
            verdict.broken(Promise::Delivery, format!("node {node} never showed its tables at commit {last_ticket}"));
        }
    }
}

/// Each node showed a commit while a job that began before it was still open.
pub fn check_freshness(history: &History, verdict: &mut Verdict) {
    let held = history.0.iter().find_map(|event| match *event {
        Event::HeldOpen { ticket, until } => Some((ticket, until)),
        _ => None,
    });
    let Some((ticket, until)) = held else {
        return verdict.broken(Promise::Freshness, "nothing could be committed beside an open job".into());
    };
    for node in 0..history.shape().0 {
        if !of_node(history, node).any(|read| read.ticket.number >= ticket && read.ended <= until) {
            verdict
                .broken(Promise::Freshness, format!("node {node} did not show commit {ticket} while a job was open"));
        }
    }
}

/// A read shows no less than any that ended before it began on that node. On the primary it also shows
/// every commit acknowledged by then, and on any other node every one acknowledged before its last start.
pub fn check_monotonicity(history: &History, verdict: &mut Verdict) {
    let acknowledged = Floor::new(history.transactions().filter_map(|it| it.acknowledged.zip(it.ticket)));
    for node in 0..history.shape().0 {
        let shown = Floor::new(of_node(history, node).map(|read| (read.ended, read.ticket.number)));
        let caught_up = Floor::new(history.0.iter().filter_map(|event| match *event {
            Event::Restarted { node: restarted, at } if restarted == node => Some((at, acknowledged.at(at))),
            _ => None,
        }));
        for Snapshot { began, ticket, .. } in of_node(history, node) {
            let as_primary = if node == PRIMARY { acknowledged.at(*began) } else { 0 };
            let due = shown.at(*began).max(caught_up.at(*began)).max(as_primary);
            if ticket.number < due {
                let evidence = format!("node {node} at {began:?} showed commit {}, and owed {due}", ticket.number);
                verdict.broken(Promise::Monotonicity, evidence);
            }
        }
    }
}

fn of_node(history: &History, node: usize) -> impl Iterator<Item = &Snapshot> {
    history.snapshots().filter(move |snapshot| snapshot.node == node)
}

/// The highest ticket so far, over time.
struct Floor(Vec<(Duration, i64)>);

impl Floor {
    fn new(tickets: impl Iterator<Item = (Duration, i64)>) -> Floor {
        let (mut steps, mut highest) = (Vec::from_iter(tickets), 0);
        steps.sort();
        for (_, ticket) in &mut steps {
            highest = highest.max(*ticket);
            *ticket = highest;
        }
        Floor(steps)
    }

    fn at(&self, time: Duration) -> i64 {
        self.0[..self.0.partition_point(|&(since, _)| since < time)].last().map_or(0, |&(_, ticket)| ticket)
    }
}
