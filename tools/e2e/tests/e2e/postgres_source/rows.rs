//! Rows that the source does not send whole: TOASTed values, tables with no key, generated and excluded columns.

use tokio_postgres::error::SqlState;

use super::{ORDERS, Trio};
use crate::harness::{assert_mentions, freshet, output_of, sql, wait_for};

const DOCUMENTS: &str = "
    CREATE TABLE documents (id int PRIMARY KEY, views int, body text, draft text);
    ALTER TABLE documents ALTER body SET STORAGE EXTERNAL, ALTER draft SET STORAGE EXTERNAL;
    INSERT INTO documents SELECT g, 0, repeat(md5(g::text), 200), repeat('d', 5000) FROM generate_series(1, 50) g;";

impl Trio {
    fn assert_no_table_was_copied(&self) {
        assert!(!self.decoder.log().contains("will be copied"), "a copy would hide a mistake");
    }

    /// The decoder reads the source's own rows.
    pub(super) fn verify(&self) {
        output_of(freshet().args(["verify", &self.decoder.http_address, &self.replica.http_address]));
    }
}

#[tokio::test]
async fn an_update_keeps_the_toasted_values_that_it_leaves_alone_even_if_it_changes_the_key() {
    let mut trio = Trio::start(DOCUMENTS).await;
    for statements in [
        "UPDATE documents SET views = 1",
        "UPDATE documents SET draft = repeat('e', 6000) WHERE id < 20; UPDATE documents SET views = 2",
        "UPDATE documents SET id = id + 100; UPDATE documents SET id = id + 100, views = 3 WHERE id < 130",
        "SAVEPOINT a; UPDATE documents SET body = repeat('x', 9000); ROLLBACK TO a; UPDATE documents SET id = -id",
        "INSERT INTO documents VALUES (1, 0, 'not what was under this key before')",
    ] {
        trio.run(&format!("BEGIN; {statements}; COMMIT")).await;
        trio.assert_same("documents").await;
    }
    trio.replica.restart().await;
    let by_key = "SELECT * FROM documents WHERE id = -207";
    assert_eq!(trio.read(by_key).await, trio.run(by_key).await);
    trio.verify();
    trio.assert_no_table_was_copied();
}

#[tokio::test]
async fn a_unique_index_serves_as_the_key() {
    let trio = Trio::start(
        "CREATE TABLE named (name text NOT NULL UNIQUE, n int); ALTER TABLE named REPLICA IDENTITY USING INDEX named_name_key;
         INSERT INTO named VALUES ('a', 1), ('b', 2), ('c', 3)",
    )
    .await;
    trio.run(
        "UPDATE named SET name = 'd' WHERE n = 1; UPDATE named SET n = 7 WHERE n = 2; DELETE FROM named WHERE n = 3",
    )
    .await;
    assert_eq!(trio.read("SELECT * FROM named ORDER BY 1").await, trio.run("SELECT * FROM named ORDER BY 1").await);
    trio.assert_no_table_was_copied();
}

#[tokio::test]
async fn equal_rows_of_a_table_with_no_key_are_counted() {
    let trio = Trio::start(
        "CREATE TABLE visits (page int, note text); ALTER TABLE visits REPLICA IDENTITY FULL;
         INSERT INTO visits SELECT g % 3, NULL FROM generate_series(1, 30000) g",
    )
    .await;
    let tally = "SELECT page, note, count(*) FROM visits GROUP BY 1, 2 ORDER BY 1, 2";
    // Its rows get their places first, and it commits last.
    let job = trio.begin("INSERT INTO visits SELECT 1 FROM generate_series(1, 30000)").await;
    trio.wait_for_staging().await;
    trio.run("DELETE FROM visits WHERE ctid IN (SELECT ctid FROM visits WHERE page = 1 LIMIT 7)").await;
    assert_eq!(trio.read(tally).await, trio.run(tally).await);
    sql(&job, "COMMIT").await;
    trio.run("ALTER TABLE visits ADD later int").await;
    trio.run("UPDATE visits SET note = 'seen' WHERE page = 2; DELETE FROM visits WHERE page = 0").await;
    assert_eq!(trio.read(tally).await, trio.run(tally).await);
    trio.verify();
    trio.assert_no_table_was_copied();

    trio.run("ALTER TABLE visits DROP note").await;
    trio.run("DELETE FROM visits WHERE page = 2").await;
    assert_eq!(trio.read("SELECT page, count(*) FROM visits GROUP BY 1").await, ["1|39993"]);
}

#[tokio::test]
async fn generated_columns_have_the_sources_values_and_never_make_an_update_fail() {
    let trio = Trio::start(&format!(
        "{DOCUMENTS} ALTER TABLE documents REPLICA IDENTITY FULL,
         ADD score numeric(6, 1) GENERATED ALWAYS AS (views * 1.25 + length(body)) STORED, ADD title text"
    ))
    .await;
    trio.run("UPDATE documents SET views = id, title = 'It''s ' || id").await;
    trio.assert_same("documents").await;

    let copy = trio.replica.connect().await.simple_query("COPY documents TO STDOUT").await.unwrap_err();
    assert_mentions(&format!("{copy:?}"), &["Write COPY documents (id, views, body, draft, title)"]);

    trio.run("ALTER TABLE documents ADD loud text GENERATED ALWAYS AS (upper(title) || '!') STORED").await;
    trio.run("UPDATE documents SET views = views + 1; ALTER TABLE documents RENAME title TO heading").await;
    trio.assert_same("documents").await;
    for query in ["SELECT loud FROM documents WHERE id = 7", "SELECT count(*) FROM documents WHERE score > 6430"] {
        assert_eq!(trio.read(query).await, trio.run(query).await);
    }

    trio.run("ALTER TABLE documents ADD words tsvector GENERATED ALWAYS AS (to_tsvector('english', heading)) STORED")
        .await;
    trio.run("UPDATE documents SET views = 0").await;
    let (others, words) = ("SELECT id, score FROM documents ORDER BY 1", "SELECT words FROM documents ORDER BY id");
    assert_eq!(trio.read(others).await, trio.run(others).await);
    if super::reads_wal() || trio.run("SELECT current_setting('server_version_num')::int >= 180000").await == ["t"] {
        return assert_eq!(trio.read(words).await, trio.run(words).await);
    }
    let refusal = trio.replica.connect().await.simple_query(words).await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));
    assert_mentions(&format!("{refusal:?}"), &["generated column words", "to_tsvector"]);
}

#[tokio::test]
async fn an_excluded_column_reaches_no_replica_under_any_name() {
    let users = "CREATE TABLE users (id int PRIMARY KEY, password text, name text) PARTITION BY HASH (id);
                 CREATE TABLE users_0 PARTITION OF users FOR VALUES WITH (MODULUS 1, REMAINDER 0);
                 INSERT INTO users VALUES (1, 'hunter-1', 'ann');";
    let orders = "INSERT INTO orders VALUES (1, 'hunter-0')";
    let trio =
        Trio::start_with(&format!("{users} {ORDERS} {orders}"), &["--exclude-columns", "users.password,note"]).await;
    assert_eq!(trio.read("SELECT * FROM orders").await, ["1"]);
    trio.run("INSERT INTO users VALUES (2, 'hunter-2', 'bo'); UPDATE users SET password = 'hunter-3'").await;
    for table in ["users", "users_0"] {
        assert_eq!(trio.read(&format!("SELECT * FROM {table} ORDER BY 1")).await, ["1|ann", "2|bo"]);
    }
    trio.verify();

    trio.run("ALTER TABLE users RENAME password TO secret; UPDATE users SET secret = 'hunter-4'").await;
    assert_mentions(&trio.why_set_aside("users_0").await, &["--exclude-columns names a column that it does not have"]);
    trio.run("ALTER TABLE users RENAME secret TO password; ALTER TABLE users RENAME TO people").await;
    assert_mentions(&trio.why_set_aside("people").await, &["--exclude-columns names a table that does not exist"]);
    let stream = output_of(freshet().args(["inspect", "--rows"]).arg(&trio.decoder.data));
    assert!(stream.contains("'bo'") && !stream.contains("hunter"), "{stream}");
}

#[tokio::test]
async fn an_excluded_column_stays_off_when_its_table_is_swapped_out() {
    let users = "CREATE TABLE users (id int PRIMARY KEY, password text); INSERT INTO users VALUES (1, 'hunter-1');";
    let mut trio = Trio::start_with(users, &["--exclude-columns", "users.password"]).await;
    trio.run("ALTER TABLE users RENAME TO users_old; CREATE TABLE users (LIKE users_old INCLUDING ALL)").await;
    trio.run("INSERT INTO users_old VALUES (2, 'hunter-2')").await;
    assert_eq!(trio.read("SELECT * FROM users_old ORDER BY 1").await, ["1", "2"]);

    trio.run("ALTER TABLE users_old RENAME password TO secret; INSERT INTO users_old VALUES (3, 'hunter-3')").await;
    assert_mentions(&trio.why_set_aside("users_old").await, &["users_old.secret to --exclude-columns"]);
    trio.decoder.restart().await;
    trio.run("INSERT INTO users VALUES (4, 'hunter-4')").await;
    assert_eq!(trio.read("SELECT * FROM users").await, ["4"]);
    assert_mentions(&trio.why_set_aside("users_old").await, &["was excluded under another name"]);

    trio.run("ALTER TABLE users_old RENAME secret TO password").await;
    assert_eq!(trio.read("SELECT * FROM users_old ORDER BY 1").await, ["1", "2", "3"]);
    let stream = output_of(freshet().args(["inspect", "--rows"]).arg(&trio.decoder.data));
    assert!(!stream.contains("hunter"), "{stream}");
}

#[tokio::test]
async fn a_default_that_is_short_only_as_text_survives_a_rewrite_that_toasts_it() {
    let measures: String = (0..260).map(|index| format!(", m{index} float8 DEFAULT 0")).collect();
    let table = format!("CREATE TABLE t (id int PRIMARY KEY, n int {measures}); INSERT INTO t VALUES (1, 0), (2, 0)");
    let trio = Trio::start(&table).await;
    for added in ["tags text[] DEFAULT '{a,b}'", "marks jsonb DEFAULT '[1,2,3,4]'"] {
        for statement in [&format!("ALTER TABLE t ADD {added}"), "VACUUM FULL t", "UPDATE t SET n = n + 1"] {
            trio.run(statement).await;
            let replica = trio.catch_up(&trio.replica).await;
            wait_for("t to stream", async || replica.simple_query("TABLE t LIMIT 0").await.ok()).await;
            trio.assert_same("t").await;
        }
    }
}
