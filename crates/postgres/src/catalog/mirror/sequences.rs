//! Reads the [values of the source's sequences](freshet_types::sequences), whenever its WAL has grown.
//!
//! Each reading is followed by a long rest, and holds the locks of only a few sequences at a time. One
//! that is locked, or that the user may not read, is left out.

use std::time::Duration;

use freshet_translate::pgoutput::Oid;
use freshet_types::Lsn;
use freshet_types::sequences::{SequenceState, Sequences};
use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use tokio::time::Instant;

use super::reading::attempt;
use crate::Result;
use crate::connection::{Connection, array, in_time, wal};

/// A reading is followed by a rest this many times as long.
const REST_FACTOR: u32 = 100;
const REST_MAX: Duration = Duration::from_secs(20);
const SEQUENCES_AT_ONCE: usize = 32;
/// Views are ruled out, as they are for a copy.
const BEGIN: &str = "BEGIN READ ONLY; SET LOCAL lock_timeout = '2ms';
    SELECT set_config('restrict_nonsystem_relation_kind', 'view, foreign-table', true)
    WHERE current_setting('restrict_nonsystem_relation_kind', true) IS NOT NULL; SAVEPOINT clean";

/// `RenameSchema` and `CreateSchemaCommand` write this catalog under a lock that conflicts with ours. It is held
/// only within one message, and nothing waits meanwhile, since the sequences are locked already.
const FREEZE_SCHEMAS: &str = "LOCK pg_namespace IN SHARE MODE NOWAIT;";

/// A row of sequences.sql.
#[derive(Deserialize)]
struct Listed {
    oid: Oid,
    name: Option<String>,
    /// Nobody who lacks our privileges can rename its schema.
    is_name_safe: bool,
    /// `pg_get_sequence_data`, of PostgreSQL 18, gives its state with no name.
    has_data_function: bool,
}

/// What replicas have been told of the sequences.
#[derive(Default)]
pub(super) struct SequenceWatch {
    sent: Option<Sequences>,
    covered: Lsn,
    rested_at: Option<Instant>,
}

impl SequenceWatch {
    /// The changes that bring replicas up to date, if a reading is due.
    pub async fn read_if_due(&mut self, sql: &mut Connection) -> Result<Option<Vec<u8>>> {
        let began = Instant::now();
        if self.rested_at.is_some_and(|rested_at| began < rested_at) {
            return Ok(None);
        }
        let covers = wal::inserted(sql).await?;
        if covers == self.covered {
            return Ok(None);
        }
        in_time(sql.execute(BEGIN)).await?;
        let (mut listed, mut values) = (Vec::<Listed>::new(), Sequences::default());
        let list =
            |row: &[Option<&str>]| listed = row[0].and_then(|it| serde_json::from_str(it).ok()).unwrap_or_default();
        let mut is_whole = attempt(sql, include_str!("sequences.sql"), list).await?.is_none();
        let mut batches = Vec::from_iter(listed.chunks(SEQUENCES_AT_ONCE));
        while let Some(batch) = batches.pop() {
            if !read(sql, batch, &mut values).await? {
                is_whole = false;
                batches.extend(batch.chunks(batch.len().div_ceil(4)).filter(|_| batch.len() > 1));
            }
        }
        in_time(sql.execute("COMMIT")).await?;
        self.rested_at = Some(Instant::now() + (began.elapsed() * REST_FACTOR).min(REST_MAX));
        self.covered = if is_whole { covers } else { Lsn::ZERO };
        let changed =
            if self.sent.as_ref() == Some(&values) { Vec::new() } else { self.sent.insert(values).to_change() };
        Ok(Some([changed, Sequences::cover(covers)].concat()))
    }
}

/// Adds the values of some sequences. Returns false if the source refuses.
async fn read(sql: &mut Connection, batch: &[Listed], values: &mut Sequences) -> Result<bool> {
    let mut ask = async |statements: String, values: &mut Sequences| {
        let take = |row: &[Option<&str>]| {
            if let &[Some(oid), Some(value), is_called, file] = row
                && let (Ok(oid), Ok(last_value)) = (oid.parse(), value.parse())
            {
                let file = file.and_then(|file| file.parse().ok());
                values.by_oid.insert(oid, SequenceState { last_value, is_called: is_called == Some("t"), file });
            }
        };
        attempt(sql, &format!("{statements} ROLLBACK TO clean"), take).await.map(|refusal| refusal.is_none())
    };
    let oids = array(batch.iter().map(|it| &it.oid));
    if !ask(format!("SELECT oid, pg_sequence_last_value(oid), true, pg_relation_filenode(oid) FROM unnest({oids}::oid[]) AS oid;"), values).await?
    {
        return Ok(false);
    }
    // That function gives no value for a sequence that has not been called since it was set.
    let by_data =
        Vec::from_iter(batch.iter().filter(|it| it.has_data_function && !values.by_oid.contains_key(&it.oid)));
    let oids = array(by_data.iter().map(|it| &it.oid));
    let query = format!(
        "SELECT oid, last_value, is_called, pg_relation_filenode(oid)
         FROM unnest({oids}::oid[]) AS oid, pg_get_sequence_data(oid);"
    );
    let mut is_whole = by_data.is_empty() || ask(query, values).await?;
    for (is_name_safe, guard) in [(true, ""), (false, FREEZE_SCHEMAS)] {
        let uncalled =
            batch.iter().filter(|it| it.is_name_safe == is_name_safe && !values.by_oid.contains_key(&it.oid));
        let queries = String::from_iter(uncalled.filter_map(|it| Some(by_name(it.oid, it.name.as_ref()?))));
        is_whole &= queries.is_empty() || ask(format!("{guard} {queries}"), values).await?;
    }
    Ok(is_whole)
}

/// Locks a sequence, fails unless `name` still means it, and then queries it.
fn by_name(oid: Oid, name: &str) -> String {
    format!(
        "SELECT pg_sequence_last_value({oid}); SELECT 1 / ({}::regclass = {oid})::int;
         SELECT tableoid, last_value, is_called, pg_relation_filenode({oid}) FROM {name};",
        escape_literal(name)
    )
}
