//! A node's side of `freshet verify`: it shows its store at a commit that the asker chooses, and sums
//! ranges of it.
//!
//! ```text
//!   node:  Position     "I can show any commit from here on"; it keeps the versions for that
//!   asker: VerifyAt     the highest of all the nodes' positions
//!   node:  Tables       once it has got there; now it keeps only that one snapshot
//!   asker: Sum, Sum, …  each answered with Summed
//! ```

use std::sync::Arc;
use std::time::Duration;

use freshet_log::Env;
use freshet_log::env::Priority;
use freshet_types::database::View;
use freshet_types::{Change, Checksum, Fault, KeyRange, Lsn, Op, SqlResult, Table, Value};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::peer::{Broken, Link, Message};

/// The asker may be waiting for a slower node, and a node may be stepping over a mass of dead rows.
pub const PATIENCE: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sum {
    /// Its place among the [`Message::Tables`].
    pub table: usize,
    pub start: Vec<u8>,
    pub end: Option<Vec<u8>>,
    pub rows_max: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summed {
    pub rows: u64,
    pub checksum: Checksum,
    /// The first row that `rows_max` left out.
    pub next: Option<Border>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Border {
    pub key: Vec<u8>,
    /// Of the primary key's columns, since a key cannot be decoded.
    pub values: Vec<Value>,
}

/// `view_at` must work for any commit from `earliest` on.
pub async fn answer<V: View + 'static, F: Future<Output = Result<V, Fault>>>(
    env: &Env,
    link: &mut Link,
    earliest: Lsn,
    view_at: impl FnOnce(Lsn) -> F,
) -> Result<(), Broken> {
    link.sender.send(&Message::Position(earliest)).await?;
    let at = match link.receiver.receive(PATIENCE).await? {
        Message::VerifyAt(at) if at >= earliest => at,
        other => return Err(Broken::unexpected(&other)),
    };
    let view = tokio::select! {
        biased;
        view = view_at(at) => Arc::new(view?),
        early = link.receiver.receive(PATIENCE) => return Err(Broken::unexpected(&early?)),
    };
    let unreadable = |error: freshet_types::SqlError| Broken::Peer(error.message);
    let tables = view.tables().map_err(unreadable)?;
    link.sender.send(&Message::Tables(tables.iter().map(|table| Table::clone(table)).collect())).await?;
    loop {
        let (table, asked) = match link.receiver.receive(PATIENCE).await? {
            Message::Sum(asked) if asked.table < tables.len() => (tables[asked.table].clone(), asked),
            other => return Err(Broken::unexpected(&other)),
        };
        let (view, (done, summed)) = (view.clone(), oneshot::channel());
        let _summer = env.spawn("verify", Priority::Bulk, async move {
            let _ = done.send(sum(&*view, &table, asked));
            Ok(())
        });
        let summed = summed.await.map_err(|_| Fault::Stopping)?.map_err(unreadable)?;
        link.sender.send(&Message::Summed(summed)).await?;
    }
}

fn sum(view: &dyn View, table: &Table, Sum { start, end, rows_max, .. }: Sum) -> SqlResult<Summed> {
    let (mut scan, mut summed) = (view.scan(table.id, &KeyRange { start, end })?, Summed::default());
    let mut encoded = Vec::new();
    while let Some((key, row)) = scan.next()? {
        if summed.rows == rows_max {
            let values = table.decode_row(row)?;
            let values = table.primary_key.iter().map(|&column| values[column].clone()).collect();
            summed.next = Some(Border { key: key.to_vec(), values });
            break;
        }
        encoded.clear();
        Change { op: Op::Insert, table: table.id, key, row }.encode(&mut encoded);
        summed.checksum += Checksum::of(&encoded)?;
        summed.rows += 1;
    }
    Ok(summed)
}
