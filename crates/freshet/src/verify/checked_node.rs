//! One node that is being asked what it holds. The other end is [`freshet_stream::verify`].

use std::fmt;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use freshet_env::Env;
use freshet_monitor::overview::Observation;
use freshet_net::peer::{Broken, Message, Request, SILENCE_MAX, Sum, Summed};
use freshet_stream::verify::Asker;
use freshet_types::{DatabaseId, Lsn, Table};

use super::Span;

pub struct CheckedNode {
    asker: Asker,
    pub database: DatabaseId,
    /// It can show any commit from here on.
    pub earliest: Lsn,
    /// As of the commit that it shows.
    pub tables: Vec<Table>,
    /// The definitions in `tables` are of a later commit, so another node's may rightly differ.
    pub has_later_tables: bool,
}

/// Why a node cannot read a table, although that is streaming. It can still be asked about the others.
#[derive(Debug)]
pub struct Unreadable(pub String);

impl fmt::Display for Unreadable {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl CheckedNode {
    pub async fn connect(env: &Env, node: &Observation, database: Option<DatabaseId>) -> anyhow::Result<CheckedNode> {
        let (mut link, database) = node.dial(env, database, Request::Verify).await?;
        let earliest = link.receiver.position(SILENCE_MAX).await?;
        Ok(CheckedNode {
            asker: Asker::new(env, link),
            database,
            earliest,
            tables: Vec::new(),
            has_later_tables: false,
        })
    }

    pub async fn go_to(&mut self, at: Lsn, wait: Duration) -> anyhow::Result<()> {
        let late = |_| anyhow!("it has not reached {at}; see why with `freshet status`, or give a longer --wait");
        match tokio::time::timeout(wait, self.asker.ask(Message::VerifyAt(at))).await.map_err(late)?? {
            Message::Tables(tables) => self.tables = tables,
            other => bail!(Broken::unexpected(&other)),
        }
        Ok(())
    }

    /// For a decoder that speaks for PostgreSQL. It chooses a commit itself, later than any that replicas have.
    pub async fn choose(&mut self, wait: Duration) -> anyhow::Result<Lsn> {
        let late = |_| anyhow!("it gives a snapshot only once its open transactions have ended; give a longer --wait");
        let chosen =
            tokio::time::timeout(wait, self.asker.ask(Message::VerifyAt(self.earliest))).await.map_err(late)??;
        match (chosen, self.asker.hear().await?, self.asker.hear().await?) {
            (Message::Position(at), Message::Position(tables_at), Message::Tables(tables)) => {
                (self.tables, self.has_later_tables) = (tables, tables_at != at);
                Ok(at)
            }
            (other, ..) => bail!(Broken::unexpected(&other)),
        }
    }

    /// Whether it has this table, with this very definition.
    pub fn has(&self, table: &Table) -> bool {
        self.tables.iter().any(|own| own.name == table.name && own.to_catalog_row() == table.to_catalog_row())
    }

    /// Sums the first `rows_max` rows of the span.
    pub async fn sum(&mut self, table: &Table, span: &Span, rows_max: u64) -> anyhow::Result<Summed> {
        let table = self.tables.iter().position(|own| own.id == table.id).context("it lacks the table")?;
        let [start, end] = [&span.start, &span.end].map(|border| border.as_ref().map(|border| border.key.clone()));
        match self.asker.ask(Message::Sum(Sum { table, start: start.unwrap_or_default(), end, rows_max })).await? {
            Message::Summed(summed) => Ok(summed),
            Message::Tables(unfit) if unfit.len() == 1 => {
                bail!(Unreadable(unfit[0].state.reason().unwrap_or_default().to_owned()))
            }
            other => bail!(Broken::unexpected(&other)),
        }
    }
}
