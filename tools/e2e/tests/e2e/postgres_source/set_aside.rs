//! One table that cannot be followed: the others go on, the operator is told, and it returns once it is mended.

use tokio_postgres::error::SqlState;

use super::promises::PGOUTPUT;
use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Node, assert_mentions, error_of, freshet, output_of, sql, wait_for};

const NOTES: &str = "CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'short');";

impl Trio {
    /// Waits until the table is set aside, and returns the reason and the remedy.
    pub(super) async fn why_set_aside(&self, table: &str) -> String {
        let query =
            format!("SELECT reason, remedy FROM freshet_tables WHERE table_name = '{table}' AND state = 'set aside'");
        wait_for(&query, async || self.read(&query).await.pop()).await
    }

    /// Another table is fresh and has not been copied again, and the slot lets go of the WAL.
    async fn assert_others_go_on(&self) {
        self.run("INSERT INTO orders SELECT count(*), 'more' FROM orders").await;
        self.assert_same("orders").await;
        assert_eq!(self.copies().await, 1);
        let written = &self.run("SELECT pg_current_wal_lsn()").await[0];
        self.wait_on_source(&format!(
            "coalesce(confirmed_flush_lsn, restart_lsn) >= '{written}' FROM pg_replication_slots"
        ))
        .await;
    }
}

#[tokio::test]
async fn a_table_with_no_identity_is_not_published_and_every_view_gives_the_statement_that_mends_it() {
    let trio = Trio::start_with(
        &format!("{ORDERS} CREATE TABLE visits (page int); INSERT INTO visits VALUES (1), (1)"),
        &PGOUTPUT,
    )
    .await;
    trio.run("UPDATE visits SET page = 2").await;
    trio.assert_others_go_on().await;

    let remedy = "ALTER TABLE public.visits REPLICA IDENTITY FULL";
    let refusal = trio.replica.connect().await.simple_query("TABLE visits").await.unwrap_err();
    let (code, health) = trio.replica.get("/health").await.unwrap();
    let statuses = [&trio.replica, &trio.decoder].map(|node| output_of(freshet().args(["status", &node.http_address])));
    for told in [trio.why_set_aside("visits").await, format!("{refusal:?}"), health].iter().chain(&statuses) {
        assert_mentions(told, &["no replica identity", remedy]);
    }
    assert_eq!(code, 200, "it answers for the other tables");
    for node in [&trio.decoder, &trio.replica] {
        let (_, metrics) = node.get("/metrics").await.unwrap();
        assert_mentions(&metrics, &[&format!("freshet_tables_set_aside{{role=\"{}\"}} 1", node.role)]);
    }

    trio.run(remedy).await;
    trio.assert_returns("visits").await;
    assert_eq!(trio.replica.get("/health").await.unwrap().1, "ready\n");
}

#[tokio::test]
async fn the_decoder_gives_tables_an_identity_only_when_it_is_asked_to() {
    let tables = r#"CREATE TABLE visits (page int); INSERT INTO visits VALUES (1), (1); CREATE TABLE private (n int);
        CREATE TABLE "it's; odd" (a int NOT NULL); CREATE UNIQUE INDEX "an index" ON "it's; odd" (a);
        CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE);
        CREATE TABLE silent (id int PRIMARY KEY); ALTER TABLE silent REPLICA IDENTITY NOTHING"#;
    let flags = [PGOUTPUT, ["--exclude", "private"]].concat();
    let mut trio = Trio::start_with(tables, &flags).await;
    let check =
        output_of(freshet().args(["source", "check", "--running", "--source", &trio.postgres.url()]).args(flags));
    assert_mentions(&check, &[r#"  ALTER TABLE public."it's; odd" REPLICA IDENTITY USING INDEX "an index";"#]);
    let identities = "SELECT string_agg(relreplident::text, '' ORDER BY relname) FROM pg_class
                      WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace";
    assert_eq!(trio.run(identities).await, ["dddnd"]);

    let reader = trio.begin("TABLE visits").await;
    trio.decoder.flags.push("--set-replica-identity".into());
    trio.decoder.restart().await;
    trio.wait_on_source(&format!("({identities}) = 'fiddd'")).await;
    trio.run("UPDATE visits SET page = 2").await;
    sql(&reader, "COMMIT; CREATE TABLE welcome AS SELECT 1 AS n").await;
    for table in ["visits", "welcome"] {
        trio.assert_returns(table).await;
    }
    assert_eq!(trio.run(identities).await, ["fiddff"]);

    trio.decoder.wipe();
    trio.replica.wipe();
    // With no node left that knows what was excluded, the source must be cleared first.
    let remove = ["source", "remove", "--source", &trio.postgres.url()];
    wait_for("the slot to go", async || freshet().args(remove).output().unwrap().status.success().then_some(())).await;
    trio.replica.start();
    trio.run("CREATE TABLE zero AS SELECT 0 AS n").await;
    trio.decoder.restart().await;
    trio.assert_returns("zero").await;
    assert_eq!(trio.copies_of("zero"), 0, "it came with the copy of all tables");
}

#[tokio::test]
async fn a_table_that_is_about_to_get_an_identity_is_waited_for() {
    let trio =
        Trio::start_with("CREATE TABLE mart AS SELECT 1 AS n", &["--read", "pgoutput", "--set-replica-identity"]).await;
    trio.assert_returns("mart").await;
    trio.run(
        "CREATE TABLE next AS SELECT generate_series(1, 5) AS n; DROP TABLE mart; ALTER TABLE next RENAME TO mart",
    )
    .await;
    let replica = trio.catch_up(&trio.replica).await;
    let rows = wait_for("an answer", async || {
        let answer = replica.query_typed("TABLE mart", &[]).await;
        answer.inspect_err(|error| assert_eq!(error.code(), Some(&SqlState::OBJECT_IN_USE), "{error:?}")).ok()
    });
    assert_eq!(rows.await.len(), 5);
}

#[tokio::test]
async fn a_row_that_is_too_large_sets_its_table_aside_until_it_is_gone() {
    let trio = Trio::start(&format!("{ORDERS} {NOTES}")).await;
    // The second is more than the decoder will even read.
    for bytes in [20_000_000, 70_000_000] {
        trio.run(&format!("INSERT INTO notes VALUES (2, repeat('x', {bytes}))")).await;
        assert_mentions(&trio.why_set_aside("notes").await, &["one row takes", "delete that row"]);
        trio.assert_others_go_on().await;
        trio.run("DELETE FROM notes WHERE id = 2").await;
        trio.assert_returns("notes").await;
    }
}

#[tokio::test]
async fn a_byte_that_is_no_character_sets_its_table_aside_until_it_is_gone() {
    for (encoding, good, bad) in [("SQL_ASCII", r"caf\303\251", r"caf\351"), ("WIN1252", r"caf\351 \200", r"a\201")] {
        // All that the database holds so far is ASCII, and so valid in any encoding.
        let postgres =
            source_with(&format!("UPDATE pg_database SET encoding = pg_char_to_encoding('{encoding}')")).await;
        sql(
            &postgres.connect().await,
            &format!("{ORDERS} {NOTES} CREATE TABLE menu (id int PRIMARY KEY, entrée text)"),
        )
        .await;
        let mut decoder = decoder_at(&postgres.address, &PGOUTPUT);
        decoder.restart().await;
        let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };

        trio.run(&format!("INSERT INTO menu SELECT g, E'{good}' FROM generate_series(1, 3000) g")).await;
        trio.run(&format!("UPDATE menu SET id = -id WHERE id < 9; INSERT INTO notes VALUES (2, E'{bad}')")).await;
        assert_mentions(&trio.why_set_aside("notes").await, &["byte", "delete that row"]);
        trio.assert_others_go_on().await;
        trio.assert_same("menu").await;
        assert!(!trio.decoder.log().contains("table menu"), "good characters need no copy");
        trio.run("DELETE FROM notes WHERE id = 2").await;
        trio.assert_returns("notes").await;
    }
}

#[tokio::test]
async fn the_operator_can_have_one_table_copied_again() {
    let trio = Trio::start(&format!("{ORDERS} {NOTES}")).await;
    // Behind the stream's back: the sender leaves out the changes of a table that it takes for unlogged.
    let persistence = |it| format!("UPDATE pg_class SET relpersistence = '{it}' WHERE relname = 'notes';");
    trio.run(&format!("BEGIN; {} UPDATE notes SET body = 'unsent'; {} COMMIT", persistence('u'), persistence('p')))
        .await;
    assert_eq!(trio.read("SELECT body FROM notes").await, ["short"]);

    let recopy = |table| {
        let mut command = freshet();
        command.args(["source", "recopy", table, &trio.decoder.http_address]);
        command
    };
    assert_mentions(&error_of(&mut recopy("typo")), &["no table typo"]);
    assert_mentions(&output_of(&mut recopy("public.notes")), &["notes will be copied"]);
    trio.assert_returns("notes").await;
    trio.assert_others_go_on().await;
    assert_eq!((trio.copies_of("notes"), trio.copies_of("orders")), (1, 0));
}
