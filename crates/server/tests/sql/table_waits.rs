//! A query on a replica waits for a table that is being copied, if nothing has used its transaction's snapshot.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use async_trait::async_trait;
use freshet_types::database::{Database, Isolation, ReadOnly, Scan, Transaction, View};
use freshet_types::{KeyRange, Lsn, SqlError, SqlResult, Table, TableId, WideRows};

use crate::node::Node;
use crate::wire::Wire;

/// A replica, or one of its transactions, that always has the same rows.
#[derive(Clone)]
struct Replica {
    rows: Arc<dyn View>,
    /// So many of the next snapshots lack them.
    early_snapshots: Arc<AtomicUsize>,
    snapshot: Option<Arc<dyn View>>,
}

#[async_trait]
impl Database for Replica {
    fn begin(&self, _: Isolation) -> SqlResult<Box<dyn Transaction>> {
        Ok(Box::new(self.clone()))
    }

    fn is_replica(&self) -> bool {
        true
    }

    fn position(&self) -> SqlResult<Lsn> {
        Ok(self.rows.lsn())
    }

    async fn durable(&self, _: Lsn) -> SqlResult<()> {
        Ok(())
    }
}

impl ReadOnly for Replica {
    fn snapshot(&mut self) -> SqlResult<Arc<dyn View>> {
        let take = || {
            let is_early = self.early_snapshots.load(Ordering::SeqCst) > 0;
            self.early_snapshots.fetch_sub(is_early.into(), Ordering::SeqCst);
            if is_early { Arc::new(Copying(self.rows.clone())) } else { self.rows.clone() }
        };
        Ok(self.snapshot.get_or_insert_with(take).clone())
    }

    fn forget_snapshot(&mut self, is_used: bool) -> bool {
        self.snapshot.take_if(|_| !is_used);
        self.snapshot.is_none()
    }

    fn refusal(&self) -> SqlError {
        SqlError::unsupported("a write")
    }
}

struct Copying(Arc<dyn View>);

impl View for Copying {
    fn is_being_copied(&self, _: TableId) -> SqlResult<bool> {
        Ok(true)
    }

    fn lsn(&self) -> Lsn {
        self.0.lsn()
    }

    fn table(&self, name: &str) -> SqlResult<Option<Arc<Table>>> {
        self.0.table(name)
    }

    fn get(&self, table: TableId, key: &[u8]) -> SqlResult<Option<Vec<u8>>> {
        self.0.get(table, key)
    }

    fn scan(&self, table: TableId, range: &KeyRange) -> SqlResult<Box<dyn Scan>> {
        self.0.scan(table, range)
    }

    fn split(&self, table: TableId, range: &KeyRange, parts: usize) -> Vec<KeyRange> {
        self.0.split(table, range, parts)
    }

    fn tail(&self, table: TableId, range: &KeyRange, rows: usize) -> SqlResult<KeyRange> {
        self.0.tail(table, range, rows)
    }

    fn estimate_bytes(&self, table: TableId, range: &KeyRange) -> u64 {
        self.0.estimate_bytes(table, range)
    }

    fn wide_rows(&self) -> Option<Arc<WideRows>> {
        None
    }
}

#[tokio::test]
async fn a_portal_that_is_flushed_before_it_runs_waits_for_its_table() {
    let node = Node::start().await;
    let rows = node.primary.begin(Isolation::default()).unwrap().view(Lsn::ZERO).await.unwrap();
    let replica = Replica { rows, early_snapshots: Arc::default(), snapshot: None };
    let front = node.front_for(Arc::new(replica.clone()));
    let mut wire = Wire::log_in(&front.address).await;
    for (name, query) in [("key", "SELECT k FROM t WHERE k = 3"), ("report", "SELECT count(*) FROM t, (SELECT 1) one")]
    {
        wire.parse(name, query).sync().hears("idle").await;
        wire.says("BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN; open").await;
        replica.early_snapshots.store(3, Ordering::SeqCst);
        wire.bind("p", name, &[]).message(b'H', &[]).execute("p", 10).sync().hears("(3); SELECT 1; open").await;
        wire.says("ROLLBACK", "ROLLBACK; idle").await;
    }
}
