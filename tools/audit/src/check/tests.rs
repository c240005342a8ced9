//! One good history, and each kind of violation planted in it.
//!
//! ```text
//! second   1             3            5                  7                   9
//! writer   A commits     B aborts     C: no answer, lost D: no answer, kept  E commits
//! ticket   1             (2)          (2)                2                   3
//! ```

use std::time::Duration;

use super::Promise::{self, *};
use super::check;
use crate::history::{Digest, Event, History, Snapshot, Ticket, Transaction};
use crate::model::Model;
use crate::statement::Statement::{self, *};
use crate::statement::Table;

const OWN: Table = Table::Own(0);
const REPLICA: usize = 1;
const SETUP: Ticket = Ticket { number: 0, transaction: 100 };
const A: Ticket = Ticket { number: 1, transaction: 101 };
const B: Ticket = Ticket { number: 2, transaction: 102 };
const C: Ticket = Ticket { number: 2, transaction: 103 };
const D: Ticket = Ticket { number: 2, transaction: 104 };
const E: Ticket = Ticket { number: 3, transaction: 105 };

const FILL: Statement = Upsert { table: OWN, keys: 0..4, salt: 5 };
const UNDONE: Statement = Update { table: OWN, keys: 0..2, salt: 6 };
const MOVE: Statement = Move { table: OWN, keys: 2..4, by: 10 };
const ABORTED: Statement = Delete { table: OWN, keys: 0..1 };
const BY_D: Statement = Update { table: OWN, keys: 0..20, salt: 7 };
const BY_E: Statement = Update { table: OWN, keys: 0..1, salt: 8 };

fn second(second: u64) -> Duration {
    Duration::from_secs(second)
}

fn wrote(ticket: Ticket, statements: &[(Statement, u64)], sent: Option<u64>, acknowledged: Option<u64>) -> Event {
    Event::Wrote(Transaction {
        id: ticket.transaction,
        is_job: false,
        statements: statements.to_vec(),
        ticket: Some(ticket.number),
        commit_sent: sent.map(second),
        acknowledged: acknowledged.map(second),
    })
}

/// A node shows the tables as these commits and statements leave them.
fn read(node: usize, at: u64, order: &[Ticket], statements: &[Statement]) -> Event {
    let mut model = Model::new(1);
    order.iter().for_each(|&ticket| model.draw(ticket));
    statements.iter().for_each(|statement| _ = model.apply(statement));
    let tables = Table::all(1).into_iter().map(|table| (table, model.digest(table))).collect();
    Event::Read(Snapshot { node, began: second(at), ended: second(at), ticket: *order.last().unwrap(), tables })
}

fn last_read(node: usize) -> Event {
    read(node, 20, &[SETUP, A, D, E], &[FILL, MOVE, BY_D, BY_E])
}

fn good() -> Vec<Event> {
    vec![
        Event::Began { nodes: 2, writers: 1 },
        wrote(A, &[(FILL, 4), (Savepoint(0), 0), (UNDONE, 2), (RollbackTo(0), 0), (MOVE, 2)], Some(1), Some(1)),
        read(REPLICA, 2, &[SETUP], &[]),
        wrote(B, &[(ABORTED, 1)], None, None),
        read(REPLICA, 4, &[SETUP, A], &[FILL, MOVE]),
        wrote(C, &[(ABORTED, 1)], Some(5), None),
        Event::Failed { node: REPLICA, at: second(6), state: Some("57P03".into()), message: String::new() },
        wrote(D, &[(BY_D, 4)], Some(7), None),
        read(REPLICA, 8, &[SETUP, A, D], &[FILL, MOVE, BY_D]),
        wrote(E, &[(BY_E, 1)], Some(9), Some(9)),
        Event::Weighed { process: "decoder".into(), peak_bytes: 10, budget_bytes: 10 },
        Event::HeldOpen { ticket: E.number, until: second(21) },
        Event::Ended { order: vec![SETUP, A, D, E] },
        last_read(0),
        last_read(REPLICA),
    ]
}

#[track_caller]
fn assert_breaks(promises: &[Promise], change: impl FnOnce(&mut Vec<Event>)) {
    let mut events = good();
    change(&mut events);
    let verdict = check(&History(events));
    let mut broken: Vec<Promise> = verdict.violations.iter().map(|violation| violation.promise).collect();
    broken.dedup();
    assert_eq!(broken, promises, "{verdict}");
}

#[track_caller]
fn assert_event_breaks(promise: Promise, event: Event) {
    assert_breaks(&[promise], |events| events.push(event));
}

fn end_with(events: &mut Vec<Event>, order: &[Ticket], statements: &[Statement]) {
    events.truncate(events.len() - 3);
    events.push(Event::Ended { order: order.to_vec() });
    events.extend([0, REPLICA].map(|node| read(node, 20, order, statements)));
}

#[test]
fn the_good_history_breaks_nothing_but_is_too_short_to_pass() {
    assert_breaks(&[], |_| {});
    assert!(!check(&History(good())).passes());
}

#[test]
fn the_model_holds_the_rows_that_sql_would() {
    let mut model = Model::new(1);
    let statements = [
        Upsert { table: OWN, keys: 1..2, salt: 0 },
        Upsert { table: OWN, keys: 1..2, salt: 2 },
        Update { table: OWN, keys: 0..9, salt: 3 },
        Move { table: OWN, keys: 0..9, by: 10 },
        AddColumn { table: OWN, default: 4 },
    ];
    assert_eq!(statements.map(|statement| model.apply(&statement)), [1, 1, 1, 1, 0]);
    let mut digest = Digest::default();
    digest.add(&format!("11|65|{}|4", "c4ca4238a0b923820dcc509a6f75849b".repeat(3)));
    assert_eq!(model.digest(OWN), digest);
}

#[test]
fn a_change_that_was_rolled_back_to_a_savepoint() {
    assert_event_breaks(Atomicity, read(REPLICA, 5, &[SETUP, A], &[FILL, UNDONE, MOVE]));
}

#[test]
fn an_aborted_transaction_or_one_of_its_changes() {
    assert_event_breaks(Atomicity, read(REPLICA, 5, &[SETUP, A, B], &[FILL, MOVE, ABORTED]));
    assert_event_breaks(Atomicity, read(REPLICA, 5, &[SETUP, A], &[FILL, MOVE, ABORTED]));
}

#[test]
fn a_transaction_before_its_commit_was_sent() {
    assert_event_breaks(Atomicity, read(REPLICA, 6, &[SETUP, A, D], &[FILL, MOVE, BY_D]));
}

#[test]
fn half_of_a_transaction() {
    assert_event_breaks(Atomicity, read(REPLICA, 5, &[SETUP, A], &[FILL]));
}

#[test]
fn commits_skipped_swapped_or_applied_twice() {
    for statements in [&[FILL, MOVE, BY_E][..], &[FILL, MOVE, BY_E, BY_D], &[FILL, MOVE, BY_D, BY_D, BY_E]] {
        assert_event_breaks(Atomicity, read(REPLICA, 10, &[SETUP, A, D, E], statements));
    }
    assert_event_breaks(Atomicity, read(REPLICA, 10, &[SETUP, A, D, D, E], &[FILL, MOVE, BY_D, BY_E]));
}

#[test]
fn a_commit_that_the_primary_later_lost() {
    assert_event_breaks(Prefix, read(REPLICA, 6, &[SETUP, A, C], &[FILL, MOVE, ABORTED]));
}

#[test]
fn an_acknowledged_commit_that_is_gone() {
    assert_breaks(&[Delivery], |events| events[5] = wrote(C, &[(ABORTED, 1)], Some(5), Some(5)));
}

#[test]
fn a_commit_that_the_primary_has_twice() {
    assert_breaks(&[Delivery], |events| end_with(events, &[SETUP, A, D, D, E], &[FILL, MOVE, BY_D, BY_E]));
}

#[test]
fn a_commit_that_nobody_asked_for() {
    assert_breaks(&[Atomicity], |events| events[7] = wrote(D, &[(BY_D, 4)], None, None));
}

#[test]
fn a_replica_that_never_catches_up() {
    assert_breaks(&[Delivery, Freshness], |events| _ = events.pop());
}

#[test]
fn a_primary_that_never_comes_back() {
    assert_breaks(&[Delivery], |events| events.retain(|event| !matches!(event, Event::Ended { .. })));
}

#[test]
fn a_commit_that_waits_for_an_open_job() {
    assert_breaks(&[Freshness], |events| events[11] = Event::HeldOpen { ticket: E.number, until: second(19) });
    assert_breaks(&[Freshness], |events| _ = events.remove(11));
}

#[test]
fn a_process_over_its_budget() {
    assert_event_breaks(Memory, Event::Weighed { process: "decoder".into(), peak_bytes: 11, budget_bytes: 10 });
}

#[test]
fn a_replica_that_goes_back() {
    assert_event_breaks(Monotonicity, read(REPLICA, 9, &[SETUP, A], &[FILL, MOVE]));
}

#[test]
fn a_replica_that_answers_before_it_has_caught_up() {
    let stale = || read(REPLICA, 11, &[SETUP, A, D], &[FILL, MOVE, BY_D]);
    assert_breaks(&[], |events| events.push(stale()));
    assert_breaks(&[Monotonicity], |events| {
        events.extend([Event::Restarted { node: REPLICA, at: second(10) }, stale()])
    });
}

#[test]
fn a_primary_that_hides_an_acknowledged_commit() {
    assert_event_breaks(Monotonicity, read(0, 2, &[SETUP], &[]));
}

#[test]
fn a_deposed_leader_that_keeps_a_writer_instead_of_closing_its_session() {
    let state = Some("25006".into());
    assert_event_breaks(Sql, Event::Failed { node: 0, at: second(11), state, message: String::new() });
}

#[test]
fn a_wrong_count_of_rows() {
    assert_breaks(&[Sql], |events| events[7] = wrote(D, &[(BY_D, 3)], Some(7), None));
}

#[test]
fn a_table_that_has_vanished() {
    let state = Some("42P01".into());
    assert_event_breaks(Sql, Event::Failed { node: REPLICA, at: second(6), state, message: String::new() });
}
