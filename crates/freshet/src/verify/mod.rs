//! Compares replicas with the primary at one commit, while writes go on.
//!
//! The primary's rows divide each table into pieces, and every node sums each piece. One that differs
//! is divided again, down to single rows. Only checksums and the borders of pieces cross the network,
//! and nothing is kept of a piece that agrees, so no table is too large.
//!
//! The leader speaks for the primary, and the other voters are checked as replicas are.
//! Behind PostgreSQL the decoder speaks for the primary, and each table is one piece.
//!
//! Invariant: every table is either compared, or named in the report as skipped.

mod checked_node;
mod report;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, ensure};
use checked_node::{CheckedNode, Unreadable};
use freshet_env::Env;
use freshet_monitor::overview::{Observation, Overview};
use freshet_net::peer::{Border, Summed};
use freshet_net::status::Role;
use freshet_types::{Table, TableId, TableState};
use futures::future::join_all;
pub use report::Report;
use report::{Difference, ReplicaReport, SkippedTable, TableReport};

use crate::postgres;

const PARTS: u64 = 32;
/// Each piece costs a round trip to the furthest replica, so they grow as a table goes on.
const PIECE_ROWS_MIN: u64 = PARTS.pow(3);
const PIECE_ROWS_MAX: u64 = PARTS.pow(4);
/// For one table on one replica. After this many, a piece that differs is named whole.
const DIVISIONS_MAX: u32 = 60;

/// From `start` up to, but without, `end`. A side that is missing is open.
#[derive(Clone, Default)]
struct Span {
    start: Option<Border>,
    end: Option<Border>,
    /// How many of the primary's rows come before it.
    offset: u64,
}

/// A span, and what the primary has there.
struct Piece {
    span: Span,
    summed: Summed,
}

/// Cuts the next piece off `rest`, which is `None` once there are no more.
async fn cut(
    primary: &mut CheckedNode,
    table: &Table,
    rest: &mut Option<Span>,
    rows: u64,
) -> anyhow::Result<Option<Piece>> {
    let Some(mut span) = rest.take() else { return Ok(None) };
    let mut summed = primary.sum(table, &span, rows).await.context("the primary failed")?;
    if let Some(next) = summed.next.take() {
        *rest = Some(Span { start: Some(next.clone()), end: span.end.replace(next), offset: span.offset + rows });
    }
    Ok(Some(Piece { span, summed }))
}

struct Replica {
    /// `None` once it has failed, which does not stop the others.
    checked: Option<CheckedNode>,
    report: ReplicaReport,
    divisions_left: u32,
    /// The last table that it could not read, of which it is asked no more.
    unreadable: Option<TableId>,
}

impl Replica {
    async fn connect(env: &Env, node: &Observation, primary: &CheckedNode) -> Replica {
        let report = ReplicaReport { name: node.name.clone(), ..ReplicaReport::default() };
        let mut replica = Replica { checked: None, report, divisions_left: 0, unreadable: None };
        let connected = CheckedNode::connect(env, node, Some(primary.database)).await;
        replica.checked = replica.unless_failed(connected);
        replica
    }

    fn unless_failed<T>(&mut self, outcome: anyhow::Result<T>) -> Option<T> {
        if let Err(error) = &outcome {
            self.checked = None;
            self.note_error(format!("{error:#}"));
        }
        outcome.ok()
    }

    fn note_error(&mut self, error: String) {
        let all = Vec::from_iter(self.report.error.take().into_iter().chain([error]));
        self.report.error = Some(all.join("; "));
    }

    /// How many rows it has in the piece, if they differ from the primary's.
    async fn check(&mut self, table: &Table, piece: &Piece) -> Option<u64> {
        let checked = self.checked.as_mut().filter(|it| it.has(table) && self.unreadable != Some(table.id))?;
        let summed = checked.sum(table, &piece.span, u64::MAX).await;
        if let Some(Unreadable(reason)) = summed.as_ref().err().and_then(|error| error.downcast_ref()) {
            self.unreadable = Some(table.id);
            self.note_error(format!("it cannot read table {}: {reason}", table.name));
            return None;
        }
        let Summed { rows, checksum, .. } = self.unless_failed(summed)?;
        ((rows, checksum) != (piece.summed.rows, piece.summed.checksum)).then_some(rows)
    }

    /// Reports the parts of a piece that differs.
    async fn narrow(
        &mut self,
        primary: &mut CheckedNode,
        table: &Table,
        piece: &Piece,
        rows: u64,
    ) -> anyhow::Result<()> {
        if piece.summed.rows <= 1 || self.divisions_left == 0 {
            self.report.add(Difference::in_rows(table, &piece.span, piece.summed.rows, rows));
            return Ok(());
        }
        self.divisions_left -= 1;
        let mut rest = Some(piece.span.clone());
        while let Some(part) = cut(primary, table, &mut rest, piece.summed.rows.div_ceil(PARTS)).await? {
            if let Some(rows) = self.check(table, &part).await {
                Box::pin(self.narrow(primary, table, &part, rows)).await?;
            }
        }
        Ok(())
    }
}

/// `wait` is how long a replica may take to reach the commit.
pub async fn verify(env: &Env, overview: &Overview, wait: Duration) -> anyhow::Result<Report> {
    let role = |node: &Observation| node.status.as_ref().map(|status| status.role);
    let absent = "no primary answers as the leader; start it, or give the voters' --http addresses along with the replicas'. \
                  Behind PostgreSQL, give the decoder's";
    let source = overview.leader().or_else(|| active_decoder(&overview.nodes)).context(absent)?;
    let mut primary = CheckedNode::connect(env, source, None).await.context("the primary failed")?;

    let others = overview.nodes.iter().filter(|node| node.http != source.http && role(node) != Some(Role::Decoder));
    let mut replicas = join_all(others.map(|node| Replica::connect(env, node, &primary))).await;
    ensure!(!replicas.is_empty(), "there is no replica to compare; give the replicas' --http addresses too");

    let (at, divisions) = if reads_postgres(source) {
        (primary.choose(wait).await.context("the primary failed")?, 0)
    } else {
        let acknowledged = source.status.iter().map(|status| status.position);
        let earliest = replicas.iter().flat_map(|replica| &replica.checked).map(|checked| checked.earliest);
        let at = earliest.chain(acknowledged).fold(primary.earliest, Ord::max);
        primary.go_to(at, wait).await.context("the primary failed")?;
        (at, DIVISIONS_MAX)
    };
    let arrivals = replicas.iter_mut().map(async |replica| {
        let arrived = replica.checked.as_mut()?.go_to(at, wait).await;
        replica.unless_failed(arrived)?;
        if !primary.has_later_tables {
            replica.report.compare_definitions(&primary, replica.checked.as_ref()?);
        }
        Some(())
    });
    join_all(arrivals).await;

    let (mut tables, mut skipped) = (Vec::new(), Vec::new());
    for table in primary.tables.clone().into_iter().filter(|table| !table.is_schema()) {
        if table.state != TableState::Streaming {
            skipped.push(SkippedTable::new(&table));
            continue;
        }
        if primary.has_later_tables && replicas.iter().flat_map(|it| &it.checked).any(|it| !it.has(&table)) {
            skipped.push(SkippedTable::changing(&table));
            continue;
        }
        replicas.iter_mut().for_each(|replica| replica.divisions_left = divisions);
        match compare(&mut primary, &mut replicas, &table).await {
            Ok(compared) => tables.push(compared),
            Err(error) if !reads_postgres(source) => return Err(error.context(format!("in table {}", table.name))),
            Err(error) => skipped.push(SkippedTable::unreadable(&table, error.downcast::<Unreadable>()?.0)),
        }
    }
    if primary.has_later_tables {
        let held = replicas.iter().flat_map(|it| &it.checked).flat_map(|it| &it.tables);
        let mut gone = BTreeMap::from_iter(held.filter(|it| !it.is_schema()).map(|it| (&it.name, it)));
        for table in &primary.tables {
            gone.remove(&table.name);
        }
        skipped.extend(gone.into_values().map(SkippedTable::changing));
    }
    let replicas = replicas.into_iter().map(|it| it.report).collect();
    let refused_columns = primary.tables.iter().flat_map(Table::refused_columns).collect();
    Ok(Report {
        commit: at.to_string(),
        tables,
        skipped,
        refused_columns,
        replicas,
        is_behind_postgres: reads_postgres(source),
    })
}

/// Every decoder that follows no partner names the source, even one that is only trying to reach it.
/// Of two, only the holder of the slot has a duty then. While neither does, the further is better.
fn active_decoder(nodes: &[Observation]) -> Option<&Observation> {
    let rank = |node: &&Observation| node.status.as_ref().map(|status| (status.duty.is_some(), status.position));
    nodes.iter().filter(|node| reads_postgres(node)).max_by_key(rank)
}

fn reads_postgres(node: &Observation) -> bool {
    node.status.as_ref().and_then(|status| status.upstream.as_deref()).is_some_and(postgres::is_url)
}

async fn compare(primary: &mut CheckedNode, replicas: &mut [Replica], table: &Table) -> anyhow::Result<TableReport> {
    let (mut rest, mut whole) = (Some(Span::default()), Summed::default());
    let mut next = cut(primary, table, &mut rest, PIECE_ROWS_MIN).await?;
    while let Some(piece) = next {
        let checks = join_all(replicas.iter_mut().map(|replica| replica.check(table, &piece)));
        let rows = (whole.rows / 4).clamp(PIECE_ROWS_MIN, PIECE_ROWS_MAX);
        let (ahead, checked) = tokio::join!(cut(primary, table, &mut rest, rows), checks);
        for (replica, rows) in replicas.iter_mut().zip(checked) {
            if let Some(rows) = rows {
                replica.narrow(primary, table, &piece, rows).await?;
            }
        }
        (whole.rows, whole.checksum) = (whole.rows + piece.summed.rows, whole.checksum + piece.summed.checksum);
        next = ahead?;
    }
    Ok(TableReport { name: table.name.clone(), rows: whole.rows, checksum: format!("{:016x}", whole.checksum.0) })
}
