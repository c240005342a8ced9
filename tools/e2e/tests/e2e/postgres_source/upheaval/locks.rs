//! Watches the source for sessions that wait for a lock which Freshet holds, or has asked for ahead of them.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;

use super::Run;
use super::record::Rows;
use crate::harness::connect;

const PERIOD: Duration = Duration::from_millis(5);

/// The waits, each named by its session and its start; the time, by the server's clock; and what is waited for.
const WAITS: &str = "
    SELECT waiter.pid || ' ' || waitstart, extract(epoch FROM clock_timestamp()), left(waiter.query, 80), left(ours.query, 80)
    FROM pg_locks JOIN pg_stat_activity waiter USING (pid)
    JOIN pg_stat_activity ours ON ours.pid = ANY (pg_blocking_pids(waiter.pid))
    WHERE NOT granted AND waitstart IS NOT NULL AND ours.application_name = 'freshet' AND waiter.application_name <> 'freshet'";

/// The longest that any wait was seen to last, with the waiter's statement and Freshet's. It may fall short by two periods.
pub async fn longest_wait(run: &Run, source: &str) -> (Duration, String) {
    let (client, mut first_seen, mut longest) =
        (connect(source).await.unwrap(), BTreeMap::new(), (Duration::ZERO, String::new()));
    while !run.is_over() {
        let mut seen = BTreeMap::new();
        for row in Rows::of(&client, WAITS).await.unwrap().rows {
            let [wait, now, theirs, ours] = std::array::from_fn(|column| row[column].clone().unwrap_or_default());
            let now = Duration::from_secs_f64(now.parse().unwrap());
            let since = first_seen.get(&wait).copied().unwrap_or(now);
            longest = longest.max((now.saturating_sub(since), format!("{theirs} behind {ours}")));
            seen.insert(wait, since);
        }
        first_seen = seen;
        sleep(PERIOD).await;
    }
    longest
}
