//! Who is writing a table. `ALTER PUBLICATION` does not wait for writers, and the rows that they wrote before it are
//! never sent. So a table's copy begins only once all have ended who were writing it when it came to need one.

use std::collections::BTreeMap;

use freshet_translate::pgoutput::Oid;
use serde::Deserialize;

use crate::Result;
use crate::connection::{Connection, array};

#[derive(Debug, Deserialize)]
pub(crate) struct Writers {
    /// The virtual ids of those that hold a lock for writing.
    holders: Vec<String>,
    /// A standby does not see its primary's locks, so there all transactions count: the oldest that is running, and
    /// the first that has not begun.
    on_standby: Option<(u64, u64)>,
    /// As the table's statistics have it.
    pub pages: u64,
}

impl Writers {
    /// Leaves out tables that are gone.
    pub async fn of(sql: &mut Connection, tables: impl Iterator<Item = Oid>) -> Result<BTreeMap<Oid, Writers>> {
        let query = format!(
            "WITH held AS MATERIALIZED (
                 SELECT relation, virtualtransaction FROM pg_locks
                 WHERE granted AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND NOT pg_is_in_recovery()
                     AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
             )
             SELECT coalesce(json_object_agg(oid, json_build_object(
                 'holders', ARRAY(SELECT virtualtransaction FROM held WHERE relation = oid),
                 'on_standby', CASE WHEN pg_is_in_recovery() THEN json_build_array(
                     pg_snapshot_xmin(now)::text::int8,
                     pg_snapshot_xmax(now)::text::int8 + age(pg_snapshot_xmax(now)::xid)
                 ) END,
                 'pages', greatest(relpages, 0)
             )), '{{}}') FROM pg_class, pg_current_snapshot() AS now WHERE oid = ANY ({}::oid[])",
            array(tables)
        );
        sql.ask(&query).await
    }

    pub fn have_ended(&self, now: &Writers) -> bool {
        let has_passed = self.on_standby.zip(now.on_standby).is_none_or(|((_, next), (oldest, _))| oldest >= next);
        has_passed && self.holders.iter().all(|holder| !now.holders.contains(holder))
    }
}
