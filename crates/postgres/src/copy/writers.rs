//! Who is writing a table. `ALTER PUBLICATION` does not wait for writers, and the rows that they wrote before it are
//! never sent. So a table's copy begins only once all have ended who were writing it when it came to need one.

use std::collections::BTreeMap;

use freshet_translate::pgoutput::Oid;
use serde::Deserialize;

use super::reader::{LOCK_NOT_AVAILABLE, QUERY_CANCELED};
use crate::Result;
use crate::connection::{Connection, array, from_json, in_time};

#[derive(Debug, Deserialize)]
pub(crate) struct Writers {
    /// The virtual ids of those that hold a lock for writing, with their processes. A prepared transaction has none.
    holders: Vec<(String, Option<u32>)>,
    /// A standby does not see its primary's locks, so there all transactions count that come before this one.
    on_standby: Option<u64>,
    /// The oldest transaction that is running. A prepared one outlasts a standby's promotion.
    oldest: u64,
    /// The table's size with its long values, or while it is locked, what its statistics say.
    pub bytes: u64,
}

impl Writers {
    /// Leaves out tables that are gone, and all tables if one is locked just as its size is taken.
    pub async fn of(sql: &mut Connection, tables: impl Iterator<Item = Oid>) -> Result<BTreeMap<Oid, Writers>> {
        let query = format!(
            "SET LOCAL lock_timeout = '10ms';
             WITH locks AS MATERIALIZED (
                 SELECT relation, virtualtransaction, pid, mode, granted FROM pg_locks
                 WHERE mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND relation IS NOT NULL
                     AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
             ), held AS MATERIALIZED (SELECT * FROM locks WHERE granted AND NOT pg_is_in_recovery())
             SELECT coalesce(json_object_agg(oid, json_build_object(
                 'holders', ARRAY(SELECT json_build_array(virtualtransaction, pid) FROM held WHERE relation = oid),
                 'on_standby', CASE WHEN pg_is_in_recovery() THEN
                     pg_snapshot_xmax(now)::text::int8 + age(pg_snapshot_xmax(now)::xid)
                 END,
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

    pub fn have_ended(&self, now: &Writers) -> bool {
        let has_passed = self.on_standby.is_none_or(|next| now.oldest >= next);
        has_passed && self.first_remaining(now).is_none()
    }

    /// Names one of them that is still there `now`.
    pub fn describe(&self, now: &Writers) -> String {
        match self.first_remaining(now) {
            Some((_, Some(process))) => format!("the open transaction of process {process}"),
            Some((_, None)) => "a transaction in pg_prepared_xacts".into(),
            None => "the open transactions of the source's primary".into(),
        }
    }

    fn first_remaining<'a>(&self, now: &'a Writers) -> Option<&'a (String, Option<u32>)> {
        // On 14.0, `MarkAsPreparingGuts` gives a transaction a new id of this form, so it may be any of ours.
        let is_renamed = |id: &str| id.starts_with("-1/");
        now.holders.iter().find(|(id, _)| self.holders.iter().any(|(awaited, _)| awaited == id || is_renamed(id)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_is_still_awaited_if_preparing_has_changed_its_id() {
        let held_by = |id: &str| Writers { holders: vec![(id.into(), None)], on_standby: None, oldest: 0, bytes: 0 };
        let have_ended = ["3/7", "-1/740", "4/2"].map(|later| held_by("3/7").have_ended(&held_by(later)));
        assert_eq!(have_ended, [false, false, true]);
    }
}
