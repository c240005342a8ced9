//! Says what would make the source's failover to a standby cost a fresh copy. None of it keeps Freshet from starting.

use crate::connection::{Connection, hosts};
use crate::slot::leftovers::Leftovers;
use crate::{Result, Source};

const OF_THE_PRIMARY: &str = "
    SELECT to_json(ARRAY(SELECT CASE
        WHEN current_setting('server_version_num')::int < 170000 AND $READS_WAL
            THEN 'Freshet may be sent WAL that no standby has, and can be held back only from PostgreSQL 17'
        WHEN current_setting('server_version_num')::int < 170000
            THEN 'a standby keeps a copy of a logical slot only from PostgreSQL 17'
        ELSE 'Freshet may be sent commits that no standby has: '
             'name the standby''s slot in synchronized_standby_slots, on the primary' END
    WHERE NOT pg_is_in_recovery() AND coalesce(current_setting('synchronized_standby_slots', true), '') = ''
        AND ($HAS_OTHER_HOSTS OR EXISTS (SELECT FROM pg_replication_slots
                                        WHERE slot_type = 'physical' AND slot_name !~ '_(wal|sel)_[0-9]+$'))))";

const OF_A_STANDBY: &str = "
    SELECT to_json(ARRAY(SELECT format('it keeps no copy of the slot: set %s there', name)
        FROM pg_settings
        WHERE pg_is_in_recovery() AND current_setting('server_version_num')::int >= 170000 AND setting IN ('off', '')
            AND name IN ('sync_replication_slots', 'hot_standby_feedback', 'primary_slot_name')))";

/// From 19, `replica` is enough for a logical slot.
const OF_ANY_OTHER: &str = "
    SELECT to_json(ARRAY(SELECT 'its wal_level is not logical, so it could not be followed as the primary: '
                                'run ALTER SYSTEM SET wal_level = logical there too, and restart it'
        WHERE current_setting('wal_level') <> 'logical'
            AND ($READS_WAL OR current_setting('effective_wal_level', true) IS NULL)))";

/// `source` is at the host that has been chosen.
pub async fn failover_risks(source: &Source) -> Result<Vec<String>> {
    let server = &source.server;
    let others = hosts::rivals(server);
    let query = OF_THE_PRIMARY.replace("$HAS_OTHER_HOSTS", &(!others.is_empty()).to_string());
    let query = query.replace("$READS_WAL", &source.reads_wal().to_string());
    let mut risks: Vec<String> = Connection::for_sql(server).await?.ask(&query).await?;
    for other in others {
        let asked = async {
            let mut sql = Connection::for_sql(&other).await?;
            let mut found: Vec<String> =
                sql.ask(&OF_ANY_OTHER.replace("$READS_WAL", &source.reads_wal().to_string())).await?;
            // For the physical WAL, the decoder keeps slots on the standbys itself.
            if !source.reads_wal() {
                found.extend(sql.ask::<Vec<String>>(OF_A_STANDBY).await?);
            }
            Result::<_>::Ok(found)
        };
        let found = asked.await.unwrap_or_else(|why| vec![why.to_string()]);
        risks.extend(found.into_iter().map(|risk| format!("{other}: {risk}")));
    }
    let leftovers = Leftovers::of(source, &mut Connection::for_replication(server).await?, true).await?;
    risks.extend(leftovers.list().await.into_iter().map(|(host, name)| {
        format!(
            "{host}: it still has the slot {name}, which keeps its WAL: start the decoder, or run freshet source remove"
        )
    }));
    Ok(risks)
}
