//! Sums a table's rows on the source, as [a node](freshet_stream::verify) sums its own.

use freshet_net::peer::Summed;
use freshet_stream::verify::add_row;
use freshet_translate::Replicated;
use freshet_translate::schema::{KeyHistory, TableSchema};
use freshet_types::change::positioned;
use freshet_types::{Lsn, Table};

use super::{Copied, Copier, Failure, Mark};
use crate::Result;

/// The schema by which to read a table for its sum. A doubted key needs no lookups: if rows share it, the sums differ.
pub(crate) fn schema_to_sum(table: &Replicated) -> TableSchema {
    TableSchema { key_history: KeyHistory::default(), ..table.schema.clone() }
}

impl Copier {
    /// Sums all the rows that it reads, which are of this table.
    pub async fn sum(mut self, table: &Table) -> Result<Result<(Summed, Option<Mark>), Failure>> {
        let (mut summed, mut scratch) = Default::default();
        loop {
            match self.next().await? {
                Copied::Measured(..) | Copied::Read { .. } => {}
                Copied::Rows(run) => positioned(Lsn::ZERO, &run.unpack()?).try_for_each(|change| {
                    change.and_then(|(_, change)| add_row(&mut summed, table, (change.key, change.row), &mut scratch))
                })?,
                Copied::Failed(_, failure) => return Ok(Err(failure)),
                Copied::Done(mark) => return Ok(Ok((summed, mark))),
            }
        }
    }
}
