//! Reads the tables as of the slot's start. Several connections share its snapshot, and take turns at a
//! list of page ranges, so one huge table is read in parallel too. Each packs its rows into runs and waits
//! for them to be taken, which bounds the memory.

use std::collections::VecDeque;
use std::sync::Arc;

use freshet_env::{Env, Priority, Task};
use freshet_types::{Run, TableId};
use parking_lot::Mutex;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use tokio::sync::mpsc;

use super::{Connection, array};
use crate::translate::pgoutput::data_row;
use crate::translate::schema::Heap;
use crate::translate::{Codec, RUN_BYTES, Replicated, Scratch};
use crate::{Interruption, Result, Source};

const READERS: usize = 4;
const PIECE_PAGES: u64 = 4096;
const RUNS_QUEUED_MAX: usize = 2;

pub(crate) enum Copied {
    Rows(Run),
    /// A piece of the source's files, of this many bytes, has been read to its end.
    Piece(u64),
}

pub(crate) struct Copier {
    pub total_bytes: u64,
    pieces_left: usize,
    copied: mpsc::Receiver<Result<Copied>>,
    _readers: Vec<Task>,
}

struct Piece {
    table: TableId,
    codec: Arc<Codec>,
    heap: Heap,
    query: String,
    bytes: u64,
}

/// A connection that sees the source as the snapshot does.
pub(crate) async fn connect_at(source: &Source, snapshot: &str) -> Result<Connection> {
    let mut sql = Connection::for_sql(&source.server).await?;
    let begin = format!(
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT {};
         SET enable_seqscan = off; SET max_parallel_workers_per_gather = 0",
        escape_literal(snapshot)
    );
    sql.execute(&begin).await.map(|_| sql)
}

impl Copier {
    pub async fn start(env: &Env, source: &Source, snapshot: &str, tables: &[Replicated]) -> Result<Copier> {
        let pieces = plan(&mut Connection::for_sql(&source.server).await?, tables).await?;
        let (total_bytes, pieces_left) = (pieces.iter().map(|piece| piece.bytes).sum(), pieces.len());
        let (pieces, (sender, copied)) = (Arc::new(Mutex::new(pieces)), mpsc::channel(RUNS_QUEUED_MAX));
        let reader = |_| {
            let (source, snapshot, pieces, sender) =
                (source.clone(), snapshot.to_owned(), pieces.clone(), sender.clone());
            env.spawn("copy", Priority::Bulk, async move {
                if let Err(interruption) = read_all(&source, &snapshot, &pieces, &sender).await {
                    let _ = sender.send(Err(interruption)).await;
                }
                Ok(())
            })
        };
        Ok(Copier { total_bytes, pieces_left, copied, _readers: (0..READERS.min(pieces_left)).map(reader).collect() })
    }

    /// `None` once every row has been returned.
    pub async fn next(&mut self) -> Result<Option<Copied>> {
        if self.pieces_left == 0 {
            return Ok(None);
        }
        let stopped = || Err(Interruption::Reconnect("the copy's readers could not start".into()));
        let copied = self.copied.recv().await.unwrap_or_else(stopped)?;
        self.pieces_left -= usize::from(matches!(copied, Copied::Piece(_)));
        Ok(Some(copied))
    }
}

/// Small tables go first, since they are the likeliest to be truncated meanwhile.
async fn plan(sql: &mut Connection, tables: &[Replicated]) -> Result<VecDeque<Piece>> {
    let codecs = tables.iter().map(|table| (table, Arc::new(Codec::new(&table.definition, &table.definition.columns))));
    let heaps: Vec<_> =
        codecs.flat_map(|it| it.0.definition.heaps.iter().map(move |heap| (heap, it.clone()))).collect();
    let query = format!(
        "SELECT json_build_array(current_setting('block_size')::int,
             ARRAY(SELECT coalesce(pg_relation_size(heap), 0) FROM unnest({}::oid[]) AS heap))",
        array(heaps.iter().map(|(heap, _)| heap.oid))
    );
    let (page_bytes, sizes): (u64, Vec<u64>) = sql.ask_patiently(&query).await?;
    let mut heaps: Vec<_> = sizes.into_iter().map(|bytes| bytes / page_bytes).zip(heaps).collect();
    heaps.sort_by_key(|&(pages, _)| pages);

    let mut pieces = VecDeque::new();
    for (pages, (heap, (table, codec))) in heaps {
        let columns =
            table.definition.columns.iter().map(|it| escape_identifier(&it.name)).collect::<Vec<_>>().join(", ");
        // A file may shrink after the snapshot, but only by pages that hold nothing for it.
        for first in (0..pages.max(1)).step_by(PIECE_PAGES as usize) {
            let end = first + PIECE_PAGES;
            let query =
                format!("SELECT {columns} FROM ONLY {} WHERE ctid >= '({first},0)' AND ctid < '({end},0)'", heap.name);
            let bytes = (end.min(pages) - first) * page_bytes;
            pieces.push_back(Piece { table: table.id, codec: codec.clone(), heap: heap.clone(), query, bytes });
        }
    }
    Ok(pieces)
}

async fn read_all(
    source: &Source,
    snapshot: &str,
    pieces: &Mutex<VecDeque<Piece>>,
    copied: &mpsc::Sender<Result<Copied>>,
) -> Result<()> {
    let mut sql = connect_at(source, snapshot).await?;
    let (mut changes, mut scratch, next_piece) = (Vec::new(), Scratch::default(), || pieces.lock().pop_front());
    while let Some(Piece { table, codec, heap, query, bytes }) = next_piece() {
        sql.send_query(&query).await?;
        loop {
            let row = sql.next_row().await.map_err(for_a_person)?;
            if let Some(row) = &row {
                codec.insert(table, &data_row(row)?, &mut scratch, &mut changes).map_err(for_a_person)?;
            }
            if changes.len() >= RUN_BYTES || row.is_none() && !changes.is_empty() {
                let _ = copied.send(Ok(Copied::Rows(Run::pack(&changes)?))).await;
                changes.clear();
            }
            if row.is_none() {
                break;
            }
        }
        // A table that was rewritten or truncated after the snapshot looks empty to it.
        let file = format!("SELECT to_json(pg_relation_filenode({})::int8)", escape_literal(&heap.name));
        if sql.ask::<u32>(&file).await? != heap.file {
            return Err(Interruption::Recopy(format!("table {} was rewritten during the copy", heap.name)));
        }
        let _ = copied.send(Ok(Copied::Piece(bytes))).await;
    }
    Ok(())
}

/// A row that stops the stream may be gone by the time of a fresh copy. One that stops the copy is still there.
fn for_a_person(interruption: Interruption) -> Interruption {
    match interruption {
        Interruption::Recopy(advice) => Interruption::Setup(advice),
        other => other,
    }
}
