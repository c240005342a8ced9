//! A query on a replica waits for a table that is being copied, if nothing has used its transaction's snapshot.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use async_trait::async_trait;
use freshet_types::database::{Database, Isolation, ReadOnly, Scan, Transaction, View};
use freshet_types::{KeyRange, Lsn, SqlError, SqlResult, Table, TableId, TableState, WideRows};

use crate::node::Node;
use crate::wire::Wire;

/// A replica, or one of its transactions, that always has the same rows.
#[derive(Clone)]
struct Replica {
    rows: Arc<dyn View>,
    /// So many of the next snapshots lack them.
    early_snapshots: Arc<AtomicUsize>,
    /// So many of the next looks at a table find that it has yet to be counted, in whichever snapshot.
    uncounted_looks: Arc<AtomicUsize>,
    snapshot: Option<Arc<dyn View>>,
}

impl Replica {
    async fn of(node: &Node) -> Replica {
        let rows = node.primary.begin(Isolation::default()).unwrap().view(Lsn::ZERO).await.unwrap();
        Replica { rows, early_snapshots: Arc::default(), uncounted_looks: Arc::default(), snapshot: None }
    }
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
            let (rows, uncounted_looks) = (self.rows.clone(), self.uncounted_looks.clone());
            Arc::new(Snapshot { rows, is_early, uncounted_looks }) as Arc<dyn View>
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

struct Snapshot {
    rows: Arc<dyn View>,
    is_early: bool,
    uncounted_looks: Arc<AtomicUsize>,
}

impl View for Snapshot {
    fn is_being_copied(&self, _: TableId) -> SqlResult<bool> {
        Ok(self.is_early)
    }

    fn state_of(&self, table: &Table) -> SqlResult<TableState> {
        match self.uncounted_looks.fetch_update(Ordering::SeqCst, Ordering::SeqCst, |left| left.checked_sub(1)) {
            Ok(_) => Ok(TableState::Copying { reason: TableState::COUNTING.into() }),
            Err(_) => table.state.unless_late(|| self.is_being_copied(table.id)),
        }
    }

    fn lsn(&self) -> Lsn {
        self.rows.lsn()
    }

    fn table(&self, name: &str) -> SqlResult<Option<Arc<Table>>> {
        self.rows.table(name)
    }

    fn get(&self, table: TableId, key: &[u8]) -> SqlResult<Option<Vec<u8>>> {
        self.rows.get(table, key)
    }

    fn scan(&self, table: TableId, range: &KeyRange) -> SqlResult<Box<dyn Scan>> {
        self.rows.scan(table, range)
    }

    fn split(&self, table: TableId, range: &KeyRange, parts: usize) -> Vec<KeyRange> {
        self.rows.split(table, range, parts)
    }

    fn tail(&self, table: TableId, range: &KeyRange, rows: usize) -> SqlResult<KeyRange> {
        self.rows.tail(table, range, rows)
    }

    fn estimate_bytes(&self, table: TableId, range: &KeyRange) -> u64 {
        self.rows.estimate_bytes(table, range)
    }

    fn wide_rows(&self) -> Option<Arc<WideRows>> {
        None
    }
}

#[tokio::test]
async fn a_portal_that_is_flushed_before_it_runs_waits_for_its_table() {
    let node = Node::start().await;
    let replica = Replica::of(&node).await;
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

#[tokio::test]
async fn a_count_that_ends_while_a_short_query_is_planned_does_not_make_a_report_of_it() {
    let node = Node::start().await;
    let replica = Replica::of(&node).await;
    let front = node.front_for(Arc::new(replica.clone()));
    let mut wire = Wire::log_in(&front.address).await;
    for looks in 1..=4 {
        replica.uncounted_looks.store(looks, Ordering::SeqCst);
        let query = format!("EXPLAIN SELECT k AS k{looks} FROM t WHERE k = 3");
        wire.says(&query, "(Key Lookup on t (k)); EXPLAIN; idle").await;
    }
}
