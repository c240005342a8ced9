//! Looks at the source's catalog before any commit is released. The stream never says that a table was
//! dropped, swapped for another or lost a partition, and replicas would show its old rows beside later commits.
//!
//! A survey is too slow to stand in every commit's way. So the schema check asks only for a fingerprint of the
//! catalog rows that a survey reads, and surveys when that has changed.

use std::time::Duration;

use postgres_protocol::escape::escape_literal;
use tokio::time::{Instant, sleep_until};

use super::array;
use super::catalog::CatalogPoller;
use crate::translate::Catalog;
use crate::translate::pgoutput::SourceXid;
use crate::{Result, Source};

/// Between two looks. The pause is some times as long as the look, so that a large catalog costs lag here
/// and not a core of the source's.
const PAUSE_MIN: Duration = Duration::from_millis(4);
const PAUSE_MAX: Duration = Duration::from_millis(250);
const PAUSE_FACTOR: u32 = 3;

pub(crate) struct SchemaCheck<'a> {
    poller: CatalogPoller<'a>,
    fingerprint: Option<String>,
    next_look: Instant,
}

impl SchemaCheck<'_> {
    pub async fn start<'a>(source: &'a Source, catalog: &Catalog) -> Result<SchemaCheck<'a>> {
        let mut poller = CatalogPoller::start(source, catalog).await?;
        let heaps = catalog.tables.values().flat_map(|table| &table.definition.heaps).map(|heap| &heap.oid);
        let prepare = include_str!("fingerprint.sql")
            .replace("$TABLES", &array(catalog.tables.keys()))
            .replace("$HEAPS", &array(heaps))
            .replace("$PUBLICATION", &escape_literal(source.publication()));
        poller.sql.execute(&prepare).await?;
        Ok(SchemaCheck { poller, fingerprint: None, next_look: Instant::now() })
    }

    pub async fn rest(&self) {
        sleep_until(self.next_look).await;
    }

    /// Fails unless the replicas' tables are still the source's once these transactions show there. A commit is
    /// sent a moment before it does.
    pub async fn check_after(&mut self, committed: &[SourceXid]) -> Result<()> {
        loop {
            let began = Instant::now();
            let (fingerprint, next, running): (String, u64, Vec<u64>) =
                self.poller.sql.ask("EXECUTE fingerprint").await?;
            self.next_look = Instant::now() + (began.elapsed() * PAUSE_FACTOR).clamp(PAUSE_MIN, PAUSE_MAX);
            if self.fingerprint.as_ref() != Some(&fingerprint) {
                self.poller.look_at_replicated().await?;
                self.fingerprint = Some(fingerprint);
            }
            // The stream has only the low half of an id.
            let is_past = |xid: SourceXid| (xid.wrapping_sub(next as SourceXid) as i32) < 0;
            if committed.iter().all(|&xid| is_past(xid) && running.iter().all(|&it| it as SourceXid != xid)) {
                return Ok(());
            }
            self.rest().await;
        }
    }
}
