//! Leaves a [`Landmark`] in the source's history, and looks for one. Neither takes a privilege, or makes an object.

use std::time::Duration;

use freshet_net::sql_client::Server;
use freshet_translate::lineage::Landmark;
use freshet_types::{Lsn, Malformed};
use tokio::time::sleep;

use crate::Result;
use crate::connection::{Connection, array, hosts, wal};

/// Another history has the same fates once in a million.
const TRANSACTIONS: usize = 20;
const REPLAY_PAUSE: Duration = Duration::from_millis(50);

/// It follows every commit that any session can see, and on return it is flushed.
pub(crate) async fn leave(sql: &mut Connection) -> Result<Landmark> {
    let draw = "SELECT to_json(floor(random() * 2 ^ 32)::int8) WHERE NOT pg_is_in_recovery()";
    let Some(drawn) = sql.ask::<Option<u64>>(draw).await? else {
        return Ok(Landmark { lsn: wal::inserted(sql).await?, fates: Vec::new() });
    };
    let commits = (0..TRANSACTIONS).map(|bit| drawn >> bit & 1 == 1);
    let end = |commits| if commits { "COMMIT" } else { "ROLLBACK" };
    let each: String = commits.clone().map(|it| format!("BEGIN; SELECT pg_current_xact_id(); {};", end(it))).collect();
    // The message's commit flushes the WAL. Its own result is not used: on Aurora that can lie far beyond the WAL's end.
    let flush = "SELECT pg_current_wal_insert_lsn() - '0/0' FROM pg_logical_emit_message(true, 'freshet', '')";
    let mut numbers: Vec<u64> = sql.ask_each(&format!("{each} {flush}")).await?;
    let lsn = Lsn(numbers.pop().ok_or(Malformed("a logical message has no place"))?);
    Ok(Landmark { lsn, fates: numbers.into_iter().zip(commits).collect() })
}

/// For a standby that is the source. Returns once that has replayed it, and so has one history with that primary.
pub(crate) async fn leave_through_primary(standby: &Server) -> Result<Option<Landmark>> {
    let left = leave(&mut hosts::connect_to_primary(standby).await?).await?;
    let is_there = await_on_standby(&mut Connection::for_sql(standby).await?, &left).await?;
    Ok(is_there.then_some(left))
}

/// Whether a standby has it, once that has replayed so far.
pub(crate) async fn await_on_standby(sql: &mut Connection, left: &Landmark) -> Result<bool> {
    while wal::flushed(sql).await? <= left.lsn {
        sleep(REPLAY_PAUSE).await;
    }
    Ok(look_for(sql, left).await? == Some(true))
}

/// Whether the server's history has it. `None` if it was left on a standby, or is so old that the fates are forgotten.
pub(crate) async fn look_for(sql: &mut Connection, landmark: &Landmark) -> Result<Option<bool>> {
    let query = format!(
        "SELECT to_json(ARRAY(
             SELECT CASE WHEN id < pg_snapshot_xmax(pg_current_snapshot()) THEN pg_xact_status(id) ELSE 'unused' END
             FROM unnest({}::xid8[]) WITH ORDINALITY AS asked (id, place) ORDER BY place))",
        array(landmark.fates.iter().map(|(id, _)| id))
    );
    let found: Option<Vec<String>> = sql.ask::<Vec<Option<String>>>(&query).await?.into_iter().collect();
    let left = landmark.fates.iter().map(|&(_, commits)| if commits { "committed" } else { "aborted" });
    Ok(found.filter(|found| !found.is_empty()).map(|found| left.eq(found)))
}
