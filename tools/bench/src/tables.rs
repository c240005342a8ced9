//! The tables, how their keys are laid out, and their first contents.
//!
//! Customers belong to branches by ranges of keys, and an order's key begins with its customer's branch. So one
//! branch's books can be balanced from two key ranges, without reading every order ever taken.

use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio_postgres::Client;

use crate::args::BenchArgs;
use crate::node::{only_row, select};

pub const BRANCHES: usize = 64;
/// An order's key is its branch, its night, and a number.
const BRANCH_SHIFT: u32 = 48;
const NIGHT_SHIFT: u32 = 34;
const NIGHTS_MAX: i64 = (1 << (BRANCH_SHIFT - NIGHT_SHIFT)) - 1;
const MARKERS_PER_NIGHT: i64 = 1_000_000;
/// An invoice's four bigint columns.
const INVOICE_NUMBERS_BYTES: i64 = 32;
/// Orders worth nothing, loaded so that a planner that looks at sizes chooses the index from the start.
const BLANK_ORDERS: i64 = 100_000;
const ROWS_PER_INSERT: i64 = 50_000;

const TABLES: [(&str, &str); 6] = [
    ("tidewater_layout", "customers bigint, invoices bigint, text_bytes bigint, night bigint"),
    ("tidewater_customers", "balance bigint, orders bigint, name text"),
    ("tidewater_orders", "customer bigint, amount bigint, status bigint, note text"),
    ("tidewater_invoices", "customer bigint, amount bigint, night bigint, detail text"),
    ("tidewater_markers", "invoices bigint"),
    ("tidewater_heartbeat", "beat bigint"),
];

/// The sizes that the tables were loaded with, and the number of this night on them. The load is night 0.
#[derive(Clone, Copy)]
pub struct Layout {
    pub customers: i64,
    pub invoices: i64,
    pub text_bytes: i64,
    pub night: i64,
}

impl Layout {
    pub async fn begin_night(primary: &Client, args: &BenchArgs) -> Result<Layout> {
        let sql = "UPDATE tidewater_layout SET night = night + 1 WHERE id = 1; \
                   SELECT customers, invoices, text_bytes, night FROM tidewater_layout WHERE id = 1";
        let row = select(primary, sql).await.and_then(|results| only_row(&results.concat()));
        let [customers, invoices, text_bytes, night] = row.context("the tables are not loaded; omit --skip-load")?;
        ensure!(night <= NIGHTS_MAX, "these tables have seen {NIGHTS_MAX} nights; omit --skip-load");
        let needed = args.invoices();
        ensure!(needed <= invoices, "the jobs need {needed} invoices and {invoices} are loaded; omit --skip-load");
        Ok(Layout { customers, invoices, text_bytes, night })
    }

    pub fn branch_size(&self) -> i64 {
        (self.customers - 1) / BRANCHES as i64 + 1
    }

    pub fn branch_of(&self, customer: i64) -> usize {
        ((customer - 1) / self.branch_size()) as usize
    }

    pub fn customers_of(&self, branch: usize) -> Range<i64> {
        let first = branch as i64 * self.branch_size() + 1;
        first..first + self.branch_size()
    }

    /// The keys of tonight's markers: job `j` writes the `j`th.
    pub fn markers(&self) -> Range<i64> {
        self.night * MARKERS_PER_NIGHT..(self.night + 1) * MARKERS_PER_NIGHT
    }
}

pub fn order_key(branch: usize, night: i64, number: i64) -> i64 {
    ((branch as i64) << BRANCH_SHIFT) + (night << NIGHT_SHIFT) + number
}

pub fn orders_of(branch: usize) -> Range<i64> {
    order_key(branch, 0, 0)..order_key(branch + 1, 0, 0)
}

/// The SQL condition for a range of keys.
pub fn within(keys: &Range<i64>) -> String {
    format!("id >= {} AND id < {}", keys.start, keys.end)
}

/// Makes the tables afresh, telling `progress` the share of rows loaded. The layout's row goes in last, so a load
/// that was cut short is never taken for a whole one.
pub async fn load(args: &BenchArgs, progress: &(dyn Fn(f64) + Sync)) -> Result<()> {
    progress(0.0);
    let primary = args.primary.connect().await?;
    for (table, columns) in TABLES {
        primary.batch_execute(&format!("DROP TABLE IF EXISTS {table}")).await?;
        primary.batch_execute(&format!("CREATE TABLE {table} (id bigint PRIMARY KEY, {columns})")).await?;
    }

    let (customers, invoices, text_bytes) = (args.customers, args.invoices(), args.row_bytes - INVOICE_NUMBERS_BYTES);
    let branch_size = Layout { customers, invoices, text_bytes, night: 0 }.branch_size();
    let detail = args.text.expression("g", text_bytes as usize, 0, args.seed);
    let digest = format!("md5(g::text || '/{}')", args.seed);
    let blank_key = format!("g % {customers} / {branch_size} * {} + g", order_key(1, 0, 0));
    let contents = [
        ("tidewater_invoices", invoices, format!("g, g * 7907 % {customers} + 1, g % 99989, 0, {detail}")),
        ("tidewater_customers", customers, format!("g, 0, 0, 'Shipper ' || {digest}")),
        ("tidewater_orders", BLANK_ORDERS, format!("{blank_key}, g % {customers} + 1, 0, 0, repeat({digest}, 4)")),
    ];
    let rows_total: i64 = contents.iter().map(|(_, rows, _)| rows).sum();
    let mut inserts = Vec::new();
    for (table, rows, values) in &contents {
        for first in (1..=*rows).step_by(ROWS_PER_INSERT as usize) {
            let last = (first + ROWS_PER_INSERT - 1).min(*rows);
            let series = format!("generate_series({first}::bigint, {last}::bigint) g");
            inserts.push((format!("INSERT INTO {table} SELECT {values} FROM {series}"), last - first + 1));
        }
    }

    let (inserts, rows_loaded) = (Mutex::new(inserts.into_iter()), AtomicI64::new(0));
    let next_insert = || inserts.lock().next();
    try_join_all((0..args.loaders).map(|_| async {
        let client = args.primary.connect().await?;
        while let Some((insert, rows)) = next_insert() {
            client.batch_execute(&insert).await.context("cannot fill the tables")?;
            progress((rows_loaded.fetch_add(rows, SeqCst) + rows) as f64 / rows_total as f64);
        }
        anyhow::Ok(())
    }))
    .await?;

    // Beats start from the time, so that a replica still showing an earlier load does not seem to have caught up.
    let beat = SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros();
    let finish = format!(
        "INSERT INTO tidewater_heartbeat VALUES (1, {beat}); \
         INSERT INTO tidewater_layout VALUES (1, {customers}, {invoices}, {text_bytes}, 0)"
    );
    Ok(primary.batch_execute(&finish).await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_customer_and_order_falls_in_its_branchs_range() {
        for customers in [1, 63, 64, 65, 1000] {
            let layout = Layout { customers, invoices: 0, text_bytes: 0, night: NIGHTS_MAX };
            for customer in 1..=customers {
                let branch = layout.branch_of(customer);
                assert!(branch < BRANCHES && layout.customers_of(branch).contains(&customer));
                assert!(orders_of(branch).contains(&order_key(branch, layout.night, (1 << NIGHT_SHIFT) - 1)));
            }
        }
    }
}
