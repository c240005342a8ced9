//! A user who is held to some tables, and what users may know of each other's sessions.

use super::{Secured, refusal};
use crate::harness::{assert_mentions, sql, wait_for};

#[tokio::test]
async fn a_user_with_a_list_of_tables_reads_no_others() {
    let cluster = Secured::start(&[]).await;
    let Secured { primary, replica, secrets, .. } = &cluster;
    let schema = "CREATE TABLE wages (id int PRIMARY KEY, pay int); INSERT INTO wages VALUES (1, 10), (2, 20);
                  CREATE SCHEMA reports; CREATE VIEW reports.payroll AS SELECT sum(pay) FROM wages;
                  CREATE VIEW highest AS SELECT max(pay) FROM wages";
    let owner = secrets.connect(primary).await;
    sql(&owner, schema).await;
    cluster.replicates(1).await;
    let password = secrets.run("user set sales --tables orders,reports.*");
    assert_mentions(&secrets.run("user list"), &["orders,reports.*"]);
    for node in [primary, replica] {
        let by_key = "SELECT pay FROM wages WHERE id = 1";
        // Its plan is now there for any session to use.
        secrets.connect(node).await.query_one(by_key, &[]).await.unwrap();
        assert_eq!(sql(&secrets.connect(node).await, by_key).await, ["10"]);

        let sales = secrets.log_in(node, "sales", &password).await.unwrap();
        assert_eq!(sql(&sales, "SELECT id FROM orders; TABLE reports.payroll").await, ["1", "30"]);
        assert_mentions(&refusal(sales.query(by_key, &[]).await), &["42501", "wages"]);
        for query in [
            by_key,
            "TABLE highest",
            "COPY wages TO STDOUT",
            "EXPLAIN SELECT * FROM wages",
            "SELECT (SELECT max(pay) FROM wages) FROM orders",
            "SELECT * FROM reports.payroll, wages",
        ] {
            assert_mentions(&refusal(sales.simple_query(query).await), &["42501"]);
        }
        assert_mentions(&refusal(sales.simple_query("DELETE FROM wages RETURNING pay").await), &["25006"]);
        let privileges = "SELECT has_table_privilege('orders', 'SELECT'), has_table_privilege('wages', 'SELECT')";
        assert_eq!(sql(&sales, privileges).await, ["t|f"]);
    }
}

#[tokio::test]
async fn a_runaway_report_is_found_and_ended_by_its_own_user_or_a_writer() {
    let Secured { replica, secrets, primary: _primary, decoder: _decoder } = &Secured::start(&[]).await;
    let analyst = async || secrets.log_in(replica, "analyst", &secrets.analyst_password).await.unwrap();
    let (runaway, colleague, operator) = (analyst().await, analyst().await, secrets.connect(replica).await);
    let report = "SELECT count(*) FROM generate_series(1, 1000000000000) g WHERE g % 7 = 8";
    let find = format!(
        "SELECT pid FROM pg_stat_activity WHERE state = 'active' AND query = '{report}' AND query_start <= now()"
    );
    let found = async || wait_for("the report to show", async || sql(&colleague, &find).await.pop()).await;

    let cancel = async { sql(&colleague, &format!("SELECT pg_cancel_backend({})", found().await)).await };
    let (outcome, cancelled) = tokio::join!(runaway.simple_query(report), cancel);
    assert_mentions(&refusal(outcome), &["57014"]);
    assert_eq!(cancelled, ["t"]);

    let own = sql(&operator, "SELECT pg_backend_pid()").await.remove(0);
    let seen = format!("SELECT usename, state, query FROM pg_stat_activity WHERE pid = {own}");
    assert_eq!(sql(&colleague, &seen).await, ["freshet||<insufficient privilege>"]);
    assert_mentions(&refusal(colleague.simple_query(&format!("SELECT pg_cancel_backend({own})")).await), &["42501"]);

    sql(&runaway, "BEGIN").await;
    let idle = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'idle in transaction'";
    assert_eq!(sql(&operator, idle).await, ["t"]);
    wait_for("the session to end", async || runaway.is_closed().then_some(())).await;
}

#[tokio::test]
async fn the_sessions_of_a_user_who_is_removed_or_loses_rights_end() {
    let Secured { primary, replica, secrets, decoder: _decoder } = &Secured::start(&[]).await;
    let password = secrets.run("user set billing");
    let (mut ending, mut staying) = (Vec::new(), Vec::new());
    for node in [primary, replica] {
        ending.push(secrets.log_in(node, "analyst", &secrets.analyst_password).await.unwrap());
        ending.push(secrets.log_in(node, "billing", &password).await.unwrap());
        staying.push(secrets.connect(node).await);
    }
    sql(&ending[0], "BEGIN; SELECT 1").await;
    // A new password ends nothing.
    secrets.run("user set freshet");
    secrets.run("user remove analyst");
    secrets.run("user set billing --read-only");
    wait_for("the sessions to end", async || ending.iter().all(|client| client.is_closed()).then_some(())).await;
    for client in &staying {
        assert_eq!(sql(client, "SELECT 1").await, ["1"]);
    }
}
