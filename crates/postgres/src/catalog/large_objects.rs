//! Tells with each reading of the catalog whether the source may have a large object. The stream says nothing of them,
//! and a replica must not show a row that refers to one while it denies that there are any.
//!
//! An object can come and go between two readings, and only the WAL tells of that. So a polled catalog also asks whether
//! there has ever been one: the list's index gets its second page at the first insert, and keeps it until a `REINDEX`.
//!
//! No commit waits for a lock on their list. If we cannot read that, there may be one.

use std::time::Duration;

use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::Result;
use crate::connection::{Connection, in_time};

const LOOK: &str = "SET LOCAL lock_timeout = '1ms'; SELECT to_json(EXISTS (SELECT FROM pg_largeobject_metadata))";
const PREPARE: &str = "SET LOCAL lock_timeout = '1ms';
    PREPARE large_objects AS SELECT to_json(EXISTS (SELECT FROM pg_largeobject_metadata))";
const PREPARED_LOOK: &str = "SET LOCAL lock_timeout = '1ms'; EXECUTE large_objects";
const LOOK_FOR_TRACE: &str =
    "SET LOCAL lock_timeout = '1ms'; SELECT to_json(EXISTS (SELECT FROM pg_largeobject_metadata)
    OR pg_relation_size('pg_largeobject_metadata_oid_index') > current_setting('block_size')::int)";
/// A look that fails leaves an error in the server's log, so after one that has met a lock we ask only for that.
const IS_LOCKED: &str = "SELECT to_json(EXISTS (
    SELECT FROM pg_locks JOIN pg_database ON oid = database
    WHERE relation = 2995 AND mode = 'AccessExclusiveLock' AND datname = current_database()))";
/// Until the next look, once there may be one.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_IF_FORBIDDEN: Duration = Duration::from_secs(60);
const LOCK_NOT_AVAILABLE: &str = "55P03";
const INSUFFICIENT_PRIVILEGE: &str = "42501";

pub(crate) struct LargeObjects {
    look: &'static str,
    /// `None` while there is none.
    next_look: Option<Instant>,
    is_locked: bool,
}

impl LargeObjects {
    pub fn polled() -> LargeObjects {
        LargeObjects { look: LOOK_FOR_TRACE, next_look: None, is_locked: false }
    }

    pub fn beside_the_wal() -> LargeObjects {
        LargeObjects { look: LOOK, ..LargeObjects::polled() }
    }

    /// For looks [beside the WAL](LargeObjects::beside_the_wal), on each new connection. If the list is
    /// locked just now, each look on this connection is planned by itself.
    pub async fn prepare(&mut self, sql: &mut Connection) -> Result<()> {
        self.look = in_time(sql.try_execute(PREPARE)).await?.map_or(LOOK, |_| PREPARED_LOOK);
        Ok(())
    }

    pub fn may_exist(&self) -> bool {
        self.next_look.is_some()
    }

    /// [`Connection::ask_each`], with a look in the same message. The queries must leave no transaction open.
    pub async fn look_after<T: DeserializeOwned>(&mut self, sql: &mut Connection, queries: &str) -> Result<T> {
        if self.next_look.is_some_and(|at| Instant::now() < at) {
            return sql.ask_each(queries).await;
        }
        let (answers, look) = sql.ask_each_and_try(queries, if self.is_locked { IS_LOCKED } else { self.look }).await?;
        let was_locked = self.is_locked;
        self.is_locked = look.as_ref().map_or_else(|it| it.code == LOCK_NOT_AVAILABLE, |&is_so| was_locked && is_so);
        let pause = match look {
            Ok(false) if was_locked => Some(Duration::ZERO),
            Ok(false) => None,
            Err(refusal) if refusal.code == INSUFFICIENT_PRIVILEGE => Some(PAUSE_IF_FORBIDDEN),
            Ok(true) | Err(_) => Some(PAUSE),
        };
        self.next_look = pause.map(|pause| Instant::now() + pause);
        Ok(answers)
    }
}
