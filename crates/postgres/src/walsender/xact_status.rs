//! Asks the source what became of transactions and subtransactions.

use std::time::Duration;

use freshet_translate::XactStatuses;
use freshet_translate::pgoutput::SourceXid;

use crate::connection::{Connection, array};
use crate::{Interruption, Result};

const ASKED_AT_ONCE_MAX: usize = 50_000;
const PAUSE: Duration = Duration::from_millis(1);

pub(crate) async fn so_far(sql: &mut Connection, subxids: &[SourceXid]) -> Result<XactStatuses> {
    let statuses = statuses(sql, subxids).await?;
    Ok(subxids.iter().zip(statuses).map(|(&subxid, status)| (subxid, status == b'a')).collect())
}

/// A commit is in the WAL, and may have been sent, a moment before other sessions can see it.
pub(crate) async fn after_commit(sql: &mut Connection, xid: SourceXid, subxids: &[SourceXid]) -> Result<XactStatuses> {
    while statuses(sql, &[xid]).await? == b"i" {
        tokio::time::sleep(PAUSE).await;
    }
    so_far(sql, subxids).await
}

/// Those of these transactions or subtransactions whose changes show.
pub(crate) async fn committed_among(sql: &mut Connection, xids: &[SourceXid]) -> Result<Vec<SourceXid>> {
    let statuses = statuses(sql, xids).await?;
    Ok(xids.iter().zip(statuses).filter(|&(_, status)| status == b'c').map(|(&xid, _)| xid).collect())
}

/// One that the source has forgotten, or has yet to come to, is not among them.
pub(crate) async fn aborted_among(sql: &mut Connection, xids: &[SourceXid]) -> Result<Vec<SourceXid>> {
    let query = format!(
        "SELECT coalesce(json_agg(low), '[]') FROM {}
         WHERE CASE WHEN whole BETWEEN 3 AND next - 1 THEN pg_xact_status(whole::text::xid8) = 'aborted' END",
        with_whole_ids(xids)
    );
    sql.ask(&query).await
}

/// The stream has only the low half of an id; the full one is that which is nearest to the source's next.
fn with_whole_ids(xids: &[SourceXid]) -> String {
    format!(
        "(SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8 AS next OFFSET 0) AS now,
         unnest({}::int8[]) WITH ORDINALITY AS asked (low, place),
         LATERAL (SELECT next + ((low - next + 2147483648) & 4294967295) - 2147483648 AS whole) AS xid",
        array(xids)
    )
}

/// For each, the first letter of "in progress", "committed" or "aborted".
async fn statuses(sql: &mut Connection, xids: &[SourceXid]) -> Result<Vec<u8>> {
    let mut letters = Vec::with_capacity(xids.len());
    for xids in xids.chunks(ASKED_AT_ONCE_MAX) {
        let query = format!(
            "SELECT to_json(string_agg(left(pg_xact_status(whole::text::xid8), 1), '' ORDER BY place)) FROM {}",
            with_whole_ids(xids)
        );
        letters.extend(sql.ask::<Option<String>>(&query).await?.unwrap_or_default().bytes());
    }
    match letters.len() == xids.len() {
        true => Ok(letters),
        false => Err(Interruption::Recopy("it no longer remembers the fate of a transaction that it sent".into())),
    }
}
