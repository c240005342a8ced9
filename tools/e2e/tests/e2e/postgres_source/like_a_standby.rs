//! What applications ask of a standby about the standby itself.

use super::Trio;
use super::right_or_refused::try_sql;
use crate::harness::{sql, wait_for};

#[tokio::test]
async fn advisory_locks_and_the_time_of_the_last_commit() {
    let trio = Trio::start("CREATE TABLE jobs (id int PRIMARY KEY, at timestamptz)").await;
    trio.run("INSERT INTO jobs VALUES (1, now())").await;
    let sessions = [trio.catch_up(&trio.replica).await, trio.replica.connect().await];
    let is_recent = "SELECT pg_last_xact_replay_timestamp() BETWEEN at AND now() FROM jobs";
    wait_for("the commit's time", async || (sql(&sessions[0], is_recent).await == ["t"]).then_some(())).await;

    for (session, statement, expected) in [
        (0, "SELECT pg_try_advisory_lock('7'), pg_try_advisory_lock(7), pg_try_advisory_lock_shared(8)", "t|t|t"),
        (1, "SELECT pg_try_advisory_lock_shared(7), pg_try_advisory_lock(8), pg_advisory_unlock(7)", "f|f|f"),
        (1, "SELECT pg_try_advisory_lock_shared(8), pg_try_advisory_lock(0, 7)", "t|t"),
        (0, "SELECT pg_advisory_unlock(7), pg_advisory_unlock(8), pg_advisory_unlock_shared(8)", "t|f|t"),
        (1, "SELECT pg_try_advisory_lock(7), pg_try_advisory_lock(8)", "f|t"),
        (0, "SELECT pg_advisory_unlock_all()", ""),
        (1, "SELECT pg_try_advisory_lock(7)", "t"),
        (1, "DISCARD ALL", ""),
        (1, "SELECT CASE WHEN pg_try_advisory_lock(9) THEN extract(epoch FROM now()) > 0 END", "t"),
        (0, "SELECT pg_try_advisory_lock(7)", "t"),
    ] {
        assert_eq!(sql(&sessions[session], statement).await.concat(), expected, "{statement}");
    }
    let [holder, other] = sessions;
    drop(holder);
    let take = async || (sql(&other, "SELECT pg_try_advisory_lock(7)").await == ["t"]).then_some(());
    wait_for("the lock to go with its session", take).await;
    try_sql(&other, "SELECT id FROM jobs WHERE pg_try_advisory_lock(id) LIMIT 1").await.unwrap_err();
}
