//! Sums over whole tables, taken when nothing is being written.
//!
//! The primary's must have moved by exactly what the run committed, and each replica's must equal the primary's.
//! Sums weighted by key catch a value on the wrong row, and a digit of each text's digest catches changed text.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use tokio_postgres::Client;

use crate::check::Fingerprint;
use crate::history::{History, Takings};
use crate::job::surcharge;
use crate::node::select;
use crate::tables::{BRANCHES, Layout};

/// Each value under its table and its SQL.
#[derive(Clone)]
pub struct Totals(BTreeMap<(&'static str, String), i64>);

fn sums(night: i64) -> [(&'static str, Vec<String>); 5] {
    let sums = |numbers: &[&str], text: Option<&str>| {
        let mut sums = vec!["count(*)".to_owned(), "sum(id % 1013)".to_owned()];
        for number in numbers {
            sums.extend([format!("sum({number})"), format!("sum((id % 1013 + 1) * ({number} % 1000003))")]);
        }
        if let Some(text) = text {
            sums.extend([format!("sum(length({text}))"), format!("sum((id % 1013 + 1) * ascii(md5({text})))")]);
        }
        sums
    };
    let invoices = [sums(&["customer", "amount", "night"], Some("detail")), Fingerprint::sums(night).into()].concat();
    [
        ("customers", sums(&["balance", "orders"], Some("name"))),
        ("orders", sums(&["customer", "amount", "status"], Some("note"))),
        ("invoices", invoices),
        ("markers", sums(&["invoices"], None)),
        ("heartbeat", sums(&["beat"], None)),
    ]
}

impl Totals {
    pub async fn read(client: &Client, night: i64) -> Result<Totals> {
        let mut totals = BTreeMap::new();
        for (table, sums) in sums(night) {
            let sql = format!("SELECT {} FROM tidewater_{table}", sums.join(", "));
            let values = select(client, &sql).await?.concat().concat();
            ensure!(values.len() == sums.len(), "`{sql}` was answered with {values:?}");
            totals.extend(sums.into_iter().map(|sum| (table, sum)).zip(values));
        }
        Ok(Totals(totals))
    }

    /// The totals that the run can work out for itself, from those at the night's opening.
    pub fn expected(&self, history: &History) -> Totals {
        let orders = history.orders_acknowledged() as i64;
        let takings: i64 = history.takings_acknowledged().iter().sum();
        let committed = || history.jobs.iter().filter(|job| job.committed.get().is_some());
        let rewritten = || committed().flat_map(|job| job.plan.rewritten(&job.plan.keys));

        let mut growth = vec![
            ("customers", "count(*)", 0),
            ("customers", "sum(orders)", orders),
            ("orders", "sum(status)", orders),
            ("invoices", "count(*)", 0),
            ("invoices", "sum(amount)", rewritten().map(surcharge).sum()),
            ("markers", "count(*)", committed().count() as i64),
        ];
        if history.args.recycle_orders.is_none() {
            growth.push(("orders", "count(*)", orders));
        }
        let mut expected = BTreeMap::new();
        for (table, sum, growth) in growth {
            let name = (table, sum.to_owned());
            expected.insert(name.clone(), self.0[&name] + growth);
        }
        expected.insert(("customers", "sum(balance)".to_owned()), takings);
        expected.insert(("orders", "sum(amount)".to_owned()), takings);
        let fingerprint_sums = Fingerprint::sums(history.layout.night).map(|sum| ("invoices", sum));
        expected.extend(fingerprint_sums.into_iter().zip(Fingerprint::of(rewritten()).0));
        Totals(expected)
    }

    /// Checks every total that `expected` has.
    pub fn check(&self, expected: &Totals) -> Result<()> {
        let wrong = expected.0.iter().filter(|(name, value)| self.0[name] != **value);
        let wrong: Vec<String> =
            wrong.map(|(name, value)| format!("{} of {} is {}, not {value}", name.1, name.0, self.0[name])).collect();
        ensure!(wrong.is_empty(), wrong.join("; "));
        Ok(())
    }
}

/// Each branch's money so far.
pub async fn takings(primary: &Client, layout: &Layout) -> Result<Takings> {
    let branch = format!("(id - 1) / {}", layout.branch_size());
    let sql = format!("SELECT {branch}, sum(balance) FROM tidewater_customers GROUP BY {branch}");
    let mut takings = [0; BRANCHES];
    for row in select(primary, &sql).await?.concat() {
        *takings.get_mut(row[0] as usize).context("a customer is in no branch; omit --skip-load")? = row[1];
    }
    Ok(takings)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Totals that are all 0, but for those given.
    fn totals(given: &[(&'static str, &str, i64)]) -> Totals {
        let names = sums(1).into_iter().flat_map(|(table, sums)| sums.into_iter().map(move |sum| (table, sum)));
        let given = given.iter().map(|&(table, sum, value)| ((table, sum.to_owned()), value));
        Totals(names.map(|name| (name, 0)).chain(given).collect())
    }

    #[test]
    fn the_primary_must_hold_exactly_what_it_acknowledged() {
        let history = History::example();
        history.order_acknowledged(0, 50);
        let expected = totals(&[("orders", "count(*)", 10)]).expected(&history);
        let closing = [
            ("orders", "count(*)", 11),
            ("orders", "sum(amount)", 50),
            ("orders", "sum(status)", 1),
            ("customers", "sum(balance)", 50),
            ("customers", "sum(orders)", 1),
        ];
        totals(&closing).check(&expected).unwrap();
        for lost in 0..closing.len() {
            assert!(totals(&[&closing[..lost], &closing[lost + 1..]].concat()).check(&expected).is_err());
        }
        for uncommitted in [("markers", "count(*)", 1), ("invoices", "sum(amount)", 3)] {
            assert!(totals(&[&closing[..], &[uncommitted]].concat()).check(&expected).is_err());
        }
    }

    #[test]
    fn a_replica_that_differs_is_told_where() {
        let error = totals(&[("invoices", "sum(length(detail))", 7)]).check(&totals(&[])).unwrap_err();
        assert_eq!(error.to_string(), "sum(length(detail)) of invoices is 7, not 0");
    }
}
