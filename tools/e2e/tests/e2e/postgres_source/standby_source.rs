//! A source that is itself a standby: its physical WAL, and its own lag.

use std::time::Duration;

use freshet_net::status::Role;
use tokio::time::sleep;
use tokio_postgres::error::SqlState;

use super::promises::{PGOUTPUT, WAL};
use super::{ORDERS, Trio, many_orders};
use crate::harness::{Node, Postgres, sql, wait_for};

async fn servers() -> (Postgres, Postgres) {
    let mut primary = Postgres::start_at_least(16, &["wal_level=logical", "log_connections=on"]).await;
    let ticks = "CREATE TABLE ticks (id serial PRIMARY KEY); CREATE PUBLICATION reports FOR TABLE orders, ticks";
    sql(&primary.connect().await, &format!("{ORDERS} {ticks}")).await;
    let standby = primary.standby().await;
    standby.wait_until_streamed_from(&primary).await;
    (primary, standby)
}

async fn follow(postgres: Postgres, hosts: &str, flags: &[&str]) -> Trio {
    let url = format!("postgres://freshet@{hosts}/postgres?target_session_attrs=standby");
    let mut decoder = Node::new(Role::Decoder, &[&["--source", &url], flags].concat());
    decoder.restart().await;
    Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }
}

/// Stops the standby's replay for a while. A commit that it lacks must show as lag, and fail a bound on staleness.
async fn assert_its_lag_counts(trio: &mut Trio, standby: &Postgres) {
    let (on_standby, bounded) =
        (standby.connect().await, "SET max_staleness = '2s'; SELECT id FROM orders WHERE id = -1");
    let names_primary = trio.decoder.flags[1].contains(&trio.postgres.address);
    // Only the primary can prove that the standby is current.
    let until_bound_is_judged = async |reader: &tokio_postgres::Client| {
        wait_for("the outcome of a bounded read", async || match reader.simple_query(bounded).await {
            Ok(_) => {
                assert!(names_primary, "the bound has passed by the servers' clocks");
                Some(())
            }
            Err(error) => (!names_primary && format!("{error:?}").contains("in the decoder's URL")).then_some(()),
        })
        .await
    };
    until_bound_is_judged(&trio.replica.connect().await).await;

    sql(&on_standby, "SELECT pg_wal_replay_pause()").await;
    let state = "SELECT pg_get_wal_replay_pause_state()";
    wait_for("replay to pause", async || (sql(&on_standby, state).await == ["paused"]).then_some(())).await;
    trio.run("INSERT INTO orders VALUES (-1)").await;
    trio.decoder.wait_until("blames the standby", |it| it.cause.iter().any(|it| it.contains("is a standby"))).await;
    // A decoder that has been away doubts the catalog, and must settle that with no more WAL.
    trio.decoder.pause();
    sleep(Duration::from_secs(2)).await;
    trio.decoder.resume();
    trio.decoder.wait_until("has read the catalog since", |status| status.lag_seconds > Some(5.0)).await;
    // A replica that starts answers once it has the standby's commits, or if the URL names the primary, that one's.
    let mut starting = Node::new(Role::Replica, &["--upstream", &trio.decoder.peer_address]);
    if names_primary {
        starting.start();
        let released = trio.decoder.status().await.position;
        let status = starting.wait_until("has all that the standby has", |status| status.position > released).await;
        assert!(!status.ready, "it lacks a commit from before its start");
    } else {
        trio.replica.restart().await;
    }
    trio.replica.wait_until("shows the lag", |status| status.lag_seconds > Some(3.0)).await;
    let reader = trio.replica.connect().await;
    if !names_primary {
        sql(&reader, "SET confirm_waits = off").await;
    }
    let replayed = &sql(&on_standby, "SELECT pg_last_wal_replay_lsn()").await[0];
    assert_eq!(sql(&reader, &format!("WAIT FOR LSN '{replayed}'")).await, ["success"], "the catalog is in doubt");
    assert!(sql(&reader, "SELECT id FROM orders WHERE id = -1").await.is_empty());
    assert_eq!(reader.simple_query(bounded).await.unwrap_err().code(), Some(&SqlState::CANNOT_CONNECT_NOW));

    sql(&on_standby, "SELECT pg_wal_replay_resume()").await;
    until_bound_is_judged(&reader).await;
    if names_primary {
        starting.wait_until("is ready", |status| status.ready).await;
        assert_eq!(sql(&starting.connect().await, "SELECT id FROM orders WHERE id = -1").await, ["-1"]);
    } else {
        trio.catch_up(&trio.replica).await;
    }
    assert_eq!(sql(&reader, "RESET max_staleness; SELECT id FROM orders WHERE id = -1").await, ["-1"]);
    trio.replica.wait_until("shows no lag", |status| status.lag_seconds < Some(1.0)).await;
}

#[tokio::test]
async fn a_standbys_lag_behind_an_idle_primary_counts() {
    for front_end in [PGOUTPUT, WAL] {
        let (primary, standby) = servers().await;
        let hosts = format!("{},{}", primary.address, standby.address);
        let mut trio = follow(primary, &hosts, &[front_end, ["--publication", "reports"]].concat()).await;
        assert_its_lag_counts(&mut trio, &standby).await;
    }
}

#[tokio::test]
async fn a_standbys_wal_is_followed_through_its_promotion_and_its_primary_never_hears_of_that() {
    let (primary, mut standby) = servers().await;
    let writer = primary.connect().await;
    tokio::spawn(async move {
        while writer
            .batch_execute("INSERT INTO ticks DEFAULT VALUES; COMMIT; SELECT pg_log_standby_snapshot()")
            .await
            .is_ok()
        {
            sleep(Duration::from_millis(20)).await;
        }
    });
    let mut trio = follow(primary, &standby.address, &["--read", "auto"]).await;
    assert_its_lag_counts(&mut trio, &standby).await;

    let job = trio.begin(&format!("SAVEPOINT a; {} ROLLBACK TO a; {}", many_orders(0), many_orders(50_000))).await;
    trio.wait_for_staging().await;
    standby.restart().await;
    sql(&job, "COMMIT").await;
    trio.assert_same("orders").await;
    trio.run("ALTER TABLE orders ADD luck float8 DEFAULT random(); CREATE TABLE visits AS SELECT 1 AS page").await;
    trio.run("VACUUM FULL visits").await;
    trio.assert_returns("orders").await;
    trio.assert_returns("visits").await;
    let _lost = trio.begin(&many_orders(100_000)).await;
    trio.wait_for_staging().await;
    assert!(!trio.postgres.log().contains("application_name=freshet"));

    trio.postgres.crash();
    standby.promote().await;
    std::mem::swap(&mut trio.postgres, &mut standby);
    assert!(trio.postgres.log().contains("application_name=freshet"));
    for id in [100_000, 100_001] {
        trio.run(&format!("INSERT INTO orders VALUES ({id}); UPDATE visits SET page = {id}")).await;
        for table in ["orders", "visits", "ticks"] {
            trio.assert_same(table).await;
        }
        trio.decoder.restart().await;
    }
    assert_eq!(trio.read("SET max_staleness = '60s'; SELECT page FROM visits").await, ["100001"]);
    assert_eq!(trio.run("SELECT slot_type FROM pg_replication_slots WHERE slot_name <> 'standby'").await, ["physical"]);
    assert_eq!(trio.decoder.log().matches("the copy is whole").count(), 1);
}
