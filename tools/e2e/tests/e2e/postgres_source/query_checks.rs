//! `freshet source check --queries`.

use std::process::Command;

use super::Trio;
use crate::harness::{
    Pooler, Postgres, Shows, assert_mentions, connect, error_of, expect_failure, freshet, output_of, sql, wait_for,
};

const SHOP: &str = "
    CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE secrets (id int PRIMARY KEY); CREATE SEQUENCE tickets;
    CREATE TABLE orders (id int PRIMARY KEY, note text, placed timestamptz, mood mood); INSERT INTO orders VALUES (1, '<a/>', now(), 'glad');
    CREATE ROLE ann LOGIN; GRANT ALL ON orders TO ann; CREATE ROLE bob LOGIN;";

fn check(trio: &Trio, source: &str) -> Command {
    let mut command = freshet();
    command.args(["source", "check", "--source", source, "--replica", &trio.replica.url(), "--queries"]);
    command
}

/// What it prints, when it fails.
fn findings(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[tokio::test]
async fn a_files_queries_are_listed_by_calls_if_refused_and_none_is_run() {
    let trio = Trio::start_with(SHOP, &["--exclude", "secrets"]).await;
    trio.assert_returns("orders").await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let check_file = |script: &str| {
        std::fs::write(&file, script).unwrap();
        let mut command = check(&trio, &trio.postgres.url());
        command.arg(file.path());
        command
    };
    let accepted = "SELECT note FROM orders WHERE id = 1; select note from orders where id = 2; -- the same
                    /* a report */ (SELECT stddev(id) FROM orders WHERE mood = $1 AND placed < $2);
                    DELETE FROM orders; WITH gone AS (DELETE FROM orders RETURNING id) SELECT * FROM gone;";
    assert_eq!(
        output_of(&mut check_file(accepted)),
        "The replica accepts 2 of 2 queries, with 3 of 3 calls.\nWrites and commands, which were left out: 2\n"
    );
    let refused =
        "TABLE secrets; SELECT xpath('hush', note::xml) FROM orders; SELECT xpath('/b', note::xml) FROM orders;
                   SELECT nothing FROM orders; SELECT setval('tickets', 9)";
    let found = findings(&mut check_file(&format!("{accepted}{refused}")));
    let in_order = [
        "2  SELECT xpath($1, note::xml) FROM orders\n              0A000: ",
        "1  TABLE secrets",
        "not checked",
        "42703",
    ];
    assert_mentions(&found, &in_order);
    assert!(in_order.map(|it| found.find(it)).is_sorted() && !found.contains("hush"), "{found}");
    assert_eq!(trio.run("SELECT count(*), (SELECT is_called FROM tickets) FROM orders").await, ["1|f"]);

    assert_mentions(&error_of(&mut check_file("BEGIN")), &["no query was checked"]);
    assert_mentions(&error_of(&mut check(&trio, &trio.postgres.url())), &["lacks pg_stat_statements"]);
    let source = trio.postgres.url();
    let of_itself = ["source", "check", "--queries", "--source", &source, "--replica", &source];
    assert_mentions(&error_of(freshet().args(of_itself)), &["is not a replica"]);
}

#[tokio::test]
async fn the_sources_record_is_checked_without_freshets_own_queries() {
    let mut trio =
        Trio::start(&format!("{SHOP} CREATE SCHEMA \"My Tools\"; GRANT USAGE ON SCHEMA \"My Tools\" TO bob")).await;
    trio.assert_returns("orders").await;
    trio.postgres.restart_with("shared_preload_libraries=pg_stat_statements").await;
    trio.run("CREATE EXTENSION pg_stat_statements SCHEMA \"My Tools\"").await;
    trio.catch_up(&trio.replica).await;
    let as_role = |role: &str| trio.postgres.url().replace("freshet@", &format!("{role}@"));
    let ann = connect(&as_role("ann")).await.unwrap();
    let recent = "SELECT extract(year FROM placed) FROM orders WHERE placed > now() - interval '1 day' AND id = 1;";
    sql(
        &ann,
        &format!(
            "{} UPDATE orders SET id = 1; SELECT cursor_to_xmlschema(NULL, true, true, note) FROM orders",
            recent.repeat(3)
        ),
    )
    .await;
    assert_mentions(
        &findings(&mut check(&trio, &trio.postgres.url())),
        &["accepts 1 of 2 queries, with 3 of 4 calls", "1  SELECT cursor_to_xmlschema(", "left out: 1"],
    );
    assert_mentions(
        &findings(check(&trio, &as_role("bob")).args(["--queries-of", "ann"])),
        &["accepts 0 of 0", "granted pg_read_all_stats: 3"],
    );
}

#[tokio::test]
async fn a_check_through_a_pooler_leaves_nothing_in_the_applications_session() {
    let trio = Trio::start(SHOP).await;
    trio.assert_returns("orders").await;
    // With one session, the application is sure to get the one that a command had.
    let settings = "auth_type = trust\npool_mode = transaction\ndefault_pool_size = 1";
    let pooler = Pooler::start(&trio.postgres.address, settings, "\"freshet\" \"\"\n");
    let url = pooler.url("freshet");
    let application = wait_for("the pooler", async || connect(&url).await.ok()).await;
    let state = "SELECT name, setting FROM pg_settings UNION ALL SELECT name, statement FROM pg_prepared_statements
                 UNION ALL SELECT 'process', pg_backend_pid()::text";
    let before = sql(&application, state).await;

    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "SELECT note FROM orders WHERE mood = $1; SELECT nothing FROM orders").unwrap();
    assert_mentions(&output_of(check(&trio, &url).arg(file.path())), &["accepts 1 of 1", "42703"]);
    assert_eq!(sql(&application, state).await, before);
    assert_mentions(&error_of(&mut check(&trio, &url)), &["lacks pg_stat_statements"]);
    for command in ["check", "remove"] {
        assert_mentions(&error_of(freshet().args(["source", command, "--source", &url])), &["shares its sessions"]);
    }
    assert_eq!(sql(&application, state).await, before);
    sql(&application, "INSERT INTO orders VALUES (2)").await;
}

#[tokio::test]
async fn a_file_is_read_as_psql_reads_it() {
    let trio = Trio::start(SHOP).await;
    trio.assert_returns("orders").await;
    let file = tempfile::NamedTempFile::new().unwrap();
    for script in [
        "\u{feff}SELECT ctid FROM orders;\r\nSELECT id FROM orders;\r\n",
        "\\timing\r\nSELECT ctid FROM orders;\r\nSELECT id FROM orders;\r\n",
        "\\echo it's late\nSELECT id, '\\' FROM orders \\gset\nSELECT ctid\n\\x on\nFROM orders",
        "SELECT id FROM orders \\x\\g\n\\echo '\\\\' \\\\ SELECT ctid FROM orders;",
        "COPY (SELECT (id) FROM orders) TO STDOUT;\n\\copy (SELECT ctid FROM orders) TO 'file'\n",
        "SELECT id FROM orders; COPY orders (id, note) FROM stdin;\n5\tit's\n\\.\nSELECT ctid FROM orders;",
    ] {
        std::fs::write(&file, script).unwrap();
        let found = findings(check(&trio, &trio.postgres.url()).arg(file.path()));
        assert_mentions(&found, &["accepts 1 of 2", "SELECT ctid", "0A000"]);
    }
    std::fs::write(&file, "SELECT id FROM orders;\n\\i more.sql\n").unwrap();
    assert_mentions(&error_of(check(&trio, &trio.postgres.url()).arg(file.path())), &["more.sql runs another file"]);
}

#[tokio::test]
async fn a_check_does_not_wait_for_ever_for_a_pools_second_session() {
    let postgres = Postgres::start().await;
    let settings = "auth_type = trust\npool_mode = session\ndefault_pool_size = 1\nquery_wait_timeout = 0";
    let pooler = Pooler::start(&postgres.address, settings, "\"freshet\" \"\"\n");
    wait_for("the pooler", async || connect(&pooler.url("freshet")).await.ok()).await;
    let complaint = error_of(freshet().args(["source", "check", "--source", &pooler.url("freshet")]));
    assert_mentions(&complaint, &["two clients at once"]);
}

#[tokio::test]
async fn a_search_that_replicas_answer_is_not_listed_as_refused() {
    let mut trio = Trio::start(SHOP).await;
    trio.assert_returns("orders").await;
    trio.postgres.restart_with("shared_preload_libraries=pg_stat_statements").await;
    trio.run("CREATE EXTENSION pg_stat_statements").await;
    let ann = connect(&trio.postgres.url().replace("freshet@", "ann@")).await.unwrap();
    let report_after = async |search| {
        sql(&ann, search).await;
        trio.read(search).await;
        String::from_utf8(check(&trio, &trio.postgres.url()).output().unwrap().stdout).unwrap()
    };
    let by_words = "SELECT id FROM orders WHERE to_tsvector('english', note) @@ plainto_tsquery('english', 'dog')";
    assert_mentions(&report_after(by_words).await, &["accepts 1 of 1"]);
    let report = report_after("SELECT id FROM orders WHERE to_jsonb(note) @? '$.a'").await;
    let promise = async { assert!(!report.contains("would refuse"), "{report}") };
    expect_failure("query-check-lists-searches-that-replicas-answer", Shows::Saying("@?"), promise).await;
}
