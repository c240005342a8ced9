//! Who is writing a table. `ALTER PUBLICATION` does not wait for writers, and the rows that they wrote before it are
//! never sent. So a table's copy begins only once all have ended who were writing it when it came to need one.
//!
//! The physical WAL has every row. There a copy [excuses](Writers::excuse) each writer whose rows the stream has yet to
//! bring, which is as good as one that begins later.

use std::collections::BTreeMap;

use freshet_translate::pgoutput::{Oid, SourceXid};
use serde::Deserialize;

use super::reader::{LOCK_NOT_AVAILABLE, QUERY_CANCELED};
use crate::Result;
use crate::connection::{Connection, array, from_json, in_time};

#[derive(Debug, Deserialize)]
pub(crate) struct Writers {
    holders: Vec<Holder>,
    /// A standby does not see its primary's locks, so there all transactions count that come before the `next`.
    on_standby: bool,
    /// So they do here, whatever they write.
    #[serde(skip)]
    pub awaits_all: bool,
    next: u64,
    /// The oldest transaction that is running. A prepared one outlasts a standby's promotion.
    oldest: u64,
    /// The table's size with its long values, or while it is locked, what its statistics say.
    pub bytes: u64,
}

/// A transaction that holds a lock for writing.
#[derive(Debug, Deserialize)]
struct Holder {
    virtual_id: String,
    /// A prepared transaction has none.
    process: Option<u32>,
    /// Its own and its open savepoints'. Empty if it has yet to write, or keeps readers out too.
    xids: Vec<SourceXid>,
}

impl Writers {
    /// Leaves out tables that are gone, and all tables if one is locked just as its size is taken.
    pub async fn of(sql: &mut Connection, tables: impl Iterator<Item = Oid>) -> Result<BTreeMap<Oid, Writers>> {
        let query = format!(
            "SET LOCAL lock_timeout = '10ms';
             WITH every AS MATERIALIZED (SELECT * FROM pg_locks), locks AS MATERIALIZED (
                 SELECT relation, virtualtransaction, pid, mode, granted FROM every
                 WHERE mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND relation IS NOT NULL
                     AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
             ), held AS MATERIALIZED (
                 SELECT relation, json_build_array(virtualtransaction, pid,
                     coalesce(CASE WHEN mode = 'RowExclusiveLock' THEN xids END, '{{}}')) AS holder
                 FROM locks LEFT JOIN (
                     SELECT virtualtransaction, array_agg(transactionid::text::int8) AS xids FROM every
                     WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' GROUP BY 1
                 ) AS ids USING (virtualtransaction)
                 WHERE granted AND NOT pg_is_in_recovery()
             )
             SELECT coalesce(json_object_agg(oid, json_build_object(
                 'holders', ARRAY(SELECT holder FROM held WHERE relation = oid),
                 'on_standby', pg_is_in_recovery(),
                 'next', pg_snapshot_xmax(now)::text::int8 + age(pg_snapshot_xmax(now)::xid),
                 'oldest', pg_snapshot_xmin(now)::text::int8,
                 'bytes', coalesce(
                     CASE WHEN NOT ARRAY[oid, reltoastrelid] && ARRAY(SELECT relation FROM locks WHERE mode <> 'RowExclusiveLock')
                         THEN pg_relation_size(oid) + coalesce(pg_relation_size(reltoastrelid), 0) END,
                     greatest(relpages, 0) * current_setting('block_size')::int8
                 )
             )), '{{}}') FROM pg_class, pg_current_snapshot() AS now WHERE oid = ANY ({}::oid[])",
            array(tables)
        );
        loop {
            let outcome = in_time(sql.try_execute(&query)).await;
            match sql.settle(outcome).await? {
                None => {}
                Some(Err(refusal)) if [LOCK_NOT_AVAILABLE, QUERY_CANCELED].contains(&&*refusal.code) => {
                    return Ok(BTreeMap::new());
                }
                // The connection may have been ended, in which case this opens it again.
                Some(Err(_)) => return sql.ask(&query).await,
                Some(Ok(row)) => return from_json(&row.concat()),
            }
        }
    }

    /// Leaves out each holder that has written, unless `is_awaited` holds for one of its ids.
    pub fn excuse(&mut self, mut is_awaited: impl FnMut(SourceXid) -> bool) {
        self.holders.retain(|holder| holder.xids.is_empty() || holder.xids.iter().any(|&xid| is_awaited(xid)));
    }

    pub fn have_ended(&self, now: &Writers) -> bool {
        let has_passed = !(self.on_standby || self.awaits_all) || now.oldest >= self.next;
        has_passed && self.first_remaining(now).is_none()
    }

    /// Names one of them that is still there `now`.
    pub fn describe(&self, now: &Writers) -> String {
        match self.first_remaining(now) {
            Some(Holder { process: Some(process), .. }) => format!("the open transaction of process {process}"),
            Some(_) => "a transaction in pg_prepared_xacts".into(),
            None => "the open transactions of the source's primary".into(),
        }
    }

    fn first_remaining<'a>(&self, now: &'a Writers) -> Option<&'a Holder> {
        // On 14.0, `MarkAsPreparingGuts` gives a transaction a new id of this form, so it may be any of ours.
        let is_renamed = |id: &str| id.starts_with("-1/");
        let is_ours = |id: &str| self.holders.iter().any(|awaited| awaited.virtual_id == id || is_renamed(id));
        now.holders.iter().find(|holder| is_ours(&holder.virtual_id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_is_still_awaited_if_preparing_has_changed_its_id() {
        let holder = |id: &str| Holder { virtual_id: id.into(), process: None, xids: Vec::new() };
        let held_by = |id: &str| Writers {
            holders: vec![holder(id)],
            on_standby: false,
            awaits_all: false,
            next: 0,
            oldest: 0,
            bytes: 0,
        };
        let have_ended = ["3/7", "-1/740", "4/2"].map(|later| held_by("3/7").have_ended(&held_by(later)));
        assert_eq!(have_ended, [false, false, true]);
    }
}
