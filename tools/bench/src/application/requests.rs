//! The application's short queries, with random parameters, and the right answer to each.

use super::ledger::Key;
use super::rows::{
    Account, DAY, EVENT_DAYS, Order, Row, TENANT_COLUMNS, TENANT_OWNERS, TENANT_ROWS, TenantTable, time,
};
use super::run::{Dice, Run};

const PAGE_ROWS: i64 = 50;
const LATEST_ORDERS: usize = 20;
const EVENT_WINDOW_DAYS: i64 = 7;

/// A kind of short query.
pub struct Kind {
    pub name: &'static str,
    /// Its share of the requests, in percent.
    pub share: i64,
    pub draw: fn(&Run, &mut Dice) -> Request,
}

pub struct Request {
    pub query: Query,
    /// The answer depends on this key's revision, and on nothing else that changes.
    pub key: Key,
    /// The answer at a revision.
    pub answer: Box<dyn Fn(i64) -> Vec<Row> + Send + Sync>,
}

#[derive(Debug)]
pub enum Query {
    /// Prepared once for each connection, and given these parameters.
    Prepared(&'static str, Row),
    /// With literals, as the thousands of tenants' tables are queried.
    Text(String),
}

pub const KINDS: [Kind; 11] = [
    Kind { name: "account by id", share: 20, draw: account_by_id },
    Kind { name: "account by e-mail", share: 10, draw: account_by_email },
    Kind { name: "order by id", share: 15, draw: order_by_id },
    Kind { name: "latest 20 orders", share: 12, draw: latest_orders },
    Kind { name: "payment, order, account", share: 10, draw: payment_with_account },
    Kind { name: "payments of an order", share: 8, draw: payments_of_order },
    Kind { name: "page of 50, by time", share: 3, draw: page_of_accounts },
    Kind { name: "a week's events", share: 5, draw: events_of_week },
    Kind { name: "event by jsonb", share: 1, draw: event_by_reference },
    Kind { name: "tenant's row by id", share: 10, draw: tenant_row },
    Kind { name: "tenant's rows by owner", share: 6, draw: tenant_rows_of_owner },
];

/// An index into [`KINDS`].
pub fn draw_kind(dice: &mut Dice) -> usize {
    let mut percent = dice.below(100);
    let is_drawn = |kind: &Kind| {
        percent -= kind.share;
        percent < 0
    };
    KINDS.iter().position(is_drawn).expect("the shares add up to 100")
}

fn of_account(
    account: Account,
    sql: &'static str,
    parameters: Row,
    answer: impl Fn(i64) -> Vec<Row> + Send + Sync + 'static,
) -> Request {
    Request { query: Query::Prepared(sql, parameters), key: Key::Account(account), answer: Box::new(answer) }
}

/// A query that finds `row` once the order has been placed.
fn of_order(order: Order, sql: &'static str, parameter: String, row: Row) -> Request {
    let answer = move |revision| Vec::from_iter(order.is_placed(revision).then(|| row.clone()));
    of_account(order.account, sql, vec![parameter], answer)
}

/// Any order that has been sent, so the newest may not show yet.
fn any_order(run: &Run, dice: &mut Dice) -> Order {
    let account = dice.account();
    Order { account, number: dice.below(account.order_count(run.ledger.sent(Key::Account(account)))) }
}

fn account_by_id(_: &Run, dice: &mut Dice) -> Request {
    let (account, sql) = (dice.account(), "SELECT * FROM shop.accounts WHERE id = $1");
    of_account(account, sql, vec![account.id()], move |revision| vec![account.row(revision)])
}

fn account_by_email(_: &Run, dice: &mut Dice) -> Request {
    let (account, sql) = (dice.account(), "SELECT * FROM shop.accounts WHERE lower(email) = $1");
    of_account(account, sql, vec![account.email().to_lowercase()], move |revision| vec![account.row(revision)])
}

fn order_by_id(run: &Run, dice: &mut Dice) -> Request {
    let (order, sql) = (any_order(run, dice), "SELECT * FROM shop.orders WHERE id = $1");
    // Only the orders that were loaded are ever updated.
    if !order.is_placed(0) {
        return of_order(order, sql, order.id(), order.row(0));
    }
    let answer = Box::new(move |revision| vec![order.row(revision)]);
    Request { query: Query::Prepared(sql, vec![order.id()]), key: Key::Order(order), answer }
}

fn latest_orders(_: &Run, dice: &mut Dice) -> Request {
    let account = dice.account();
    let sql = "SELECT id, amount, created_at FROM shop.orders WHERE account_id = $1 ORDER BY created_at DESC LIMIT 20";
    let row = |order: Order| vec![order.id(), order.amount().to_string(), order.created_at()];
    let answer = move |revision| account.orders(revision).rev().take(LATEST_ORDERS).map(row).collect();
    of_account(account, sql, vec![account.id()], answer)
}

fn payment_with_account(run: &Run, dice: &mut Dice) -> Request {
    let order = any_order(run, dice);
    let sql = "SELECT p.amount, o.created_at, a.email FROM shop.payments p JOIN shop.orders o ON o.id = p.order_id \
               JOIN shop.accounts a ON a.id = o.account_id WHERE p.id = $1";
    let row = vec![order.amount().to_string(), order.created_at(), order.account.email()];
    of_order(order, sql, order.payment_id(), row)
}

fn payments_of_order(run: &Run, dice: &mut Dice) -> Request {
    let order = any_order(run, dice);
    of_order(order, "SELECT * FROM shop.payments WHERE order_id = $1", order.id(), order.payment_row())
}

fn page_of_accounts(run: &Run, dice: &mut Dice) -> Request {
    let first = Account(dice.below(run.sizes.accounts));
    let numbers = first.0..run.sizes.accounts.min(first.0 + PAGE_ROWS);
    let sql = "SELECT id, name FROM shop.accounts WHERE created_at >= $1 ORDER BY created_at LIMIT 50";
    let answer = move |_| numbers.clone().map(Account).map(|account| vec![account.id(), account.name()]).collect();
    of_account(first, sql, vec![first.created_at()], answer)
}

fn events_of_week(_: &Run, dice: &mut Dice) -> Request {
    let (account, first_day) = (dice.account(), dice.below(EVENT_DAYS - EVENT_WINDOW_DAYS));
    let seconds = first_day * DAY..(first_day + EVENT_WINDOW_DAYS) * DAY;
    let sql = "SELECT count(*) FROM shop.events WHERE account_id = $1 AND created_at >= $2 AND created_at < $3";
    let parameters = vec![account.id(), time(seconds.start), time(seconds.end)];
    of_account(account, sql, parameters, move |revision| {
        let count = account.orders(revision).filter(|order| seconds.contains(&order.event_second())).count();
        vec![vec![count.to_string()]]
    })
}

fn event_by_reference(run: &Run, dice: &mut Dice) -> Request {
    let order = any_order(run, dice);
    let pattern = format!(r#"{{"reference": "{}"}}"#, order.reference());
    of_order(order, "SELECT * FROM shop.events WHERE payload @> $1", pattern, order.event_row())
}

fn of_tenant(
    table: TenantTable,
    row: i64,
    sql: String,
    answer: impl Fn(i64) -> Vec<Row> + Send + Sync + 'static,
) -> Request {
    Request { query: Query::Text(sql), key: Key::TenantRow(table, row), answer: Box::new(answer) }
}

fn tenant_row(_: &Run, dice: &mut Dice) -> Request {
    let (table, row) = (dice.tenant_table(), dice.below(TENANT_ROWS));
    let sql = format!("SELECT {TENANT_COLUMNS} FROM {} WHERE id = '{}'", table.name(), table.row_id(row));
    of_tenant(table, row, sql, move |revision| vec![table.row(row, revision)])
}

fn tenant_rows_of_owner(_: &Run, dice: &mut Dice) -> Request {
    let (table, owner) = (dice.tenant_table(), dice.below(TENANT_OWNERS));
    let sql =
        format!("SELECT id, title FROM {} WHERE owner_id = '{}' ORDER BY title", table.name(), table.owner_id(owner));
    let rows = (owner..TENANT_ROWS).step_by(TENANT_OWNERS as usize);
    of_tenant(table, owner, sql, move |_| rows.clone().map(|row| vec![table.row_id(row), table.title(row)]).collect())
}
