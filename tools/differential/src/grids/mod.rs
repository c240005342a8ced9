//! Grids: every combination of a few lists, over tables of their own. They cover what random queries meet too seldom.

mod carriers;
mod effects;
mod spills;

use std::cell::RefCell;

use anyhow::{Context, Result};
use freshet_net::sql_client::Server;
use futures::future::try_join_all;

use crate::answers::{Expectation, Leeway};
use crate::generate::Query;
use crate::pair::Pair;
use crate::tally::Tally;

/// No query of a grid has more.
const COLUMNS_MAX: usize = 8;
const SESSIONS: usize = 4;

/// What a grid combines.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Grid {
    /// Each type through each subquery, view, parameter, variable, record and result, and then sorted, compared and printed
    Carriers,
    /// A call that raises an error or changes a setting, in each clause of each kind of subquery
    Effects,
    /// Joins, groups, windows and sorts that spill. Give the replica the least --query-memory
    Spills,
}

impl Grid {
    /// Statements that prepare an empty database on the source.
    pub fn schema(self) -> String {
        match self {
            Grid::Carriers => carriers::schema(),
            Grid::Effects => effects::SCHEMA.to_owned(),
            Grid::Spills => spills::SCHEMA.to_owned(),
        }
    }

    /// Asks both sides all of its queries. The replica is asked each as a report too, unless all are reports anyway.
    pub async fn run(self, source: &Server, replica: &Server) -> Result<Tally> {
        let (texts, is_ordered, sessions) = match self {
            Grid::Carriers => (carriers::queries(), true, SESSIONS),
            Grid::Effects => (effects::queries(), false, SESSIONS),
            Grid::Spills => (spills::queries(), true, 1),
        };
        let expectation = Expectation { columns: vec![Leeway::Order(None); COLUMNS_MAX], is_ordered };
        let queries = texts.into_iter().map(|sql| Query { sql, expectation: expectation.clone(), is_guarded: false });
        let (queries, tally) = (RefCell::new(queries), RefCell::new(Tally::default()));
        let ask_all = async |_| {
            let pair = Pair::open(source, replica).await?;
            pair.write("").await?;
            while let Some(query) = { queries.borrow_mut().next() } {
                let outcome = pair.ask_and_describe(&query).await.with_context(|| query.sql.clone())?;
                tally.borrow_mut().count(outcome, &query.sql, "as it comes");
                if !matches!(self, Grid::Spills) {
                    let outcome = pair.ask_without("enable_nestloop", &query).await?;
                    tally.borrow_mut().count(outcome, &query.sql, "as a report");
                }
            }
            anyhow::Ok(())
        };
        try_join_all((0..sessions).map(ask_all)).await?;
        Ok(tally.into_inner())
    }
}
