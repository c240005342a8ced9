//! Finds the one order of commits, and holds every snapshot to the state after its prefix.

use std::collections::BTreeMap;

use super::{Promise, Verdict};
use crate::history::{Event, History, Snapshot, Ticket, Transaction};
use crate::model::{Model, surviving};

pub struct Commits<'a> {
    /// The ticket at index `n` has the number `n`. The first is that of the setup.
    order: &'a [Ticket],
    transactions: BTreeMap<i64, &'a Transaction>,
}

impl<'a> Commits<'a> {
    /// Compares the primary's last word with what the writers were told. `None` if it is no order at all.
    pub fn settle(history: &'a History, verdict: &mut Verdict) -> Option<Commits<'a>> {
        let order =
            history.0.iter().find_map(|event| if let Event::Ended { order } = event { Some(order) } else { None });
        let Some(order) = order.filter(|order| !order.is_empty()) else {
            verdict.broken(Promise::Delivery, "the primary did not list its commits at the end".into());
            return None;
        };
        if let Some((due, found)) = (0..).zip(order).find(|(due, ticket)| ticket.number != *due) {
            verdict.broken(Promise::Delivery, format!("the primary has {found:?} in the place of commit {due}"));
            return None;
        }
        let commits = Commits { order, transactions: history.transactions().map(|it| (it.id, it)).collect() };
        for transaction in history.transactions().filter(|transaction| transaction.acknowledged.is_some()) {
            let ticket = Ticket { number: transaction.ticket.unwrap_or(-1), transaction: transaction.id };
            if !commits.contains(ticket) {
                verdict.broken(Promise::Delivery, format!("{ticket:?} was acknowledged, and is lost"));
            }
        }
        for ticket in order[1..].iter().filter(|&&ticket| commits.asked_for(ticket).is_none()) {
            verdict.broken(Promise::Atomicity, format!("the primary has {ticket:?}, which nobody committed"));
        }
        Some(commits)
    }

    pub fn last_ticket(&self) -> i64 {
        self.order.len() as i64 - 1
    }

    fn contains(&self, ticket: Ticket) -> bool {
        usize::try_from(ticket.number).is_ok_and(|index| self.order.get(index) == Some(&ticket))
    }

    /// The transaction that drew this ticket, if it went on to send COMMIT.
    fn asked_for(&self, ticket: Ticket) -> Option<&'a Transaction> {
        let transaction = self.transactions.get(&ticket.transaction).copied();
        transaction.filter(|transaction| transaction.ticket == Some(ticket.number) && transaction.commit_sent.is_some())
    }

    pub fn replay(&self, history: &History, verdict: &mut Verdict) {
        let mut snapshots: BTreeMap<Ticket, Vec<&Snapshot>> = BTreeMap::new();
        for snapshot in history.snapshots() {
            self.check_ticket(snapshot, verdict);
            snapshots.entry(snapshot.ticket).or_default().push(snapshot);
        }
        let mut model = Model::new(history.shape().1);
        for &ticket in self.order {
            let statements = self.transactions.get(&ticket.transaction).map(|it| surviving(&it.statements));
            for (statement, said) in statements.unwrap_or_default() {
                let rows = model.apply(statement);
                if rows != *said {
                    verdict
                        .broken(Promise::Sql, format!("in {ticket:?}, {statement:?} touched {said} rows, not {rows}"));
                }
            }
            model.draw(ticket);
            for Snapshot { node, began, tables, .. } in snapshots.remove(&ticket).unwrap_or_default() {
                for &(table, shown) in tables {
                    let due = model.digest(table);
                    if shown != due {
                        let what = format!("node {node} at {began:?} showed {table} as {shown:?}");
                        verdict.broken(Promise::Atomicity, format!("{what}; after {ticket:?} it is {due:?}"));
                    }
                }
            }
        }
    }

    fn check_ticket(&self, &Snapshot { node, ended, ticket, .. }: &Snapshot, verdict: &mut Verdict) {
        let commit_sent = self.asked_for(ticket).and_then(|transaction| transaction.commit_sent);
        let (promise, why) = match commit_sent.is_some_and(|sent| sent <= ended) {
            false if ticket != self.order[0] => (Promise::Atomicity, "whose COMMIT had not been sent"),
            true if !self.contains(ticket) => (Promise::Prefix, "which is not among the primary's commits"),
            _ => return,
        };
        verdict.broken(promise, format!("node {node} at {ended:?} showed {ticket:?}, {why}"));
    }
}
