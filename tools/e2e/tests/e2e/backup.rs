//! `freshet backup`, and loading its script with psql.

use std::path::Path;
use std::process::Command;

use freshet_net::status::Role;
use tempfile::tempdir;

use crate::formats::{copy_directory, samples};
use crate::harness::{
    Node, Postgres, assert_mentions, connect, error_of, freshet, output_of, rows_or_refusal, sql, wait_for,
};

/// Every release has had all that is in here.
const TABLES: &str = r#"
    CREATE SCHEMA "Old ""Data"; CREATE SCHEMA empty;
    CREATE TABLE orders (
        id bigint PRIMARY KEY, note varchar(20) NOT NULL DEFAULT 'it''s :none', amount numeric(10,2) DEFAULT 1 + 1,
        placed timestamptz DEFAULT now(), paid bool, doc jsonb, raw bytea, ratio float8, code char(3), day date, tag uuid
    );
    INSERT INTO orders VALUES
        (1, E'a\tb\nc\\.\r', 12.5, '2024-02-29 23:59:59.123456+05', true, '{"a": [1, "é"]}', '\x00ff', 0.1::float8 + 0.2, 'E',
            '0001-01-01', gen_random_uuid()),
        (2, '\N', NULL, NULL, NULL, NULL, '', 'NaN', NULL, NULL, NULL);
    INSERT INTO orders (id) SELECT g FROM generate_series(3, 30000) g;
    ALTER TABLE orders ADD COLUMN late int DEFAULT 7;
    CREATE TABLE "Old ""Data"."a.b;
\q" (line text, "Select" int);
    INSERT INTO "Old ""Data"."a.b;
\q" VALUES ('twice', 1), ('twice', 1), ('\.', NULL);
    CREATE TABLE "Old ""Data".orders (line int, "Number" int, PRIMARY KEY ("Number", line));
    INSERT INTO "Old ""Data".orders VALUES (1, 2);
"#;

const VIEWS: &str = r#"
    CREATE TABLE a (id int PRIMARY KEY, x int); CREATE TABLE b (id int PRIMARY KEY, y int);
    INSERT INTO a VALUES (1, 10); INSERT INTO b VALUES (1, 20);
    CREATE VIEW first AS SELECT 1 AS n;
    CREATE VIEW renamed (p, q) AS SELECT * FROM a;
    CREATE VIEW joined AS SELECT * FROM a JOIN b USING (id);
    CREATE OR REPLACE VIEW first AS SELECT y AS n FROM joined;
    CREATE VIEW drawn AS SELECT id, random() FROM a;
    CREATE VIEW failing AS SELECT 1 / (x - 10) AS n FROM a;
    ALTER TABLE a ADD COLUMN z int DEFAULT 30;
    CREATE VIEW "Old ""Data".of_public AS SELECT count(*) FROM orders;
    CREATE VIEW "Old ""Data".b AS SELECT id, y + 1 AS y FROM b;
    SET search_path = "Old ""Data";
    CREATE VIEW public.of_old AS SELECT count(*) FROM orders;
    RESET search_path;
"#;

const TABLES_SHOWN: &[&str] = &[
    "SELECT nspname FROM pg_namespace ORDER BY 1",
    "SELECT table_schema, table_name, column_name, data_type, is_nullable, lower(column_default), character_maximum_length, \
     numeric_precision, numeric_scale FROM information_schema.columns \
     WHERE table_schema NOT IN ('pg_catalog', 'information_schema') ORDER BY 1, 2, ordinal_position",
    "SELECT pg_get_constraintdef(oid) FROM pg_constraint ORDER BY 1",
    "SELECT * FROM orders ORDER BY id",
    "SELECT * FROM \"Old \"\"Data\".\"a.b;\n\\q\" ORDER BY 1",
    r#"SELECT * FROM "Old ""Data".orders"#,
];

const VIEWS_SHOWN: &[&str] = &[
    "SELECT * FROM first",
    "SELECT p, q FROM renamed",
    "SELECT * FROM joined",
    "SELECT id FROM drawn",
    r#"SELECT * FROM "Old ""Data".of_public"#,
    r#"SELECT * FROM "Old ""Data".b"#,
    "SELECT * FROM of_old",
];

fn backup(node: &Node, file: &Path) -> Command {
    let mut command = freshet();
    command.args(["backup", "--from-url", &node.url(), "--to"]).arg(file);
    command
}

fn load(node: &Node, file: &Path) -> Command {
    let mut psql = Command::new("psql");
    psql.args([&node.url(), "--no-psqlrc", "--file"]).arg(file);
    psql
}

async fn assert_round_trip(original: &Node, queries: &[&str]) {
    let (directory, copy) = (tempdir().unwrap(), Node::primary(&[]).await);
    let file = directory.path().join("backup.sql");
    output_of(&mut backup(original, &file));
    output_of(&mut load(&copy, &file));
    let (original, copy) = (original.connect().await, copy.connect().await);
    for query in queries {
        let (expected, found) = (sql(&original, query).await, sql(&copy, query).await);
        assert!(!expected.is_empty(), "{query}");
        let difference = expected.iter().zip(&found).find(|(expected, found)| expected != found);
        assert_eq!((difference, expected.len()), (None, found.len()), "{query}");
    }
}

/// With `OLD_FRESHET`, the database that is saved runs on that earlier binary.
async fn original() -> Node {
    let mut node = Node::new(Role::Primary, &["--init"]);
    node.program = std::env::var_os("OLD_FRESHET").map(Into::into);
    node.start();
    wait_for("the primary", async || connect(&node.url()).await.ok()).await;
    node
}

#[tokio::test]
async fn tables_and_rows_come_back_as_they_were() {
    let primary = original().await;
    sql(&primary.connect().await, TABLES).await;
    assert_round_trip(&primary, TABLES_SHOWN).await;
}

#[tokio::test]
async fn views_keep_their_meaning_and_come_after_what_they_read() {
    let primary = original().await;
    sql(&primary.connect().await, &[TABLES, VIEWS].concat()).await;
    assert_round_trip(&primary, &[TABLES_SHOWN, VIEWS_SHOWN].concat()).await;
}

#[tokio::test]
async fn a_view_keeps_its_meaning_where_its_present_rows_do_not_show_it() {
    let (primary, copy) = tokio::join!(Node::primary(&[]), Node::primary(&[]));
    let statements = "CREATE SCHEMA tenant; CREATE TABLE t (x int); CREATE TABLE tenant.t (x int);
        CREATE TABLE l (id int, x int); CREATE TABLE r (id int, y int);
        CREATE VIEW joined AS SELECT id, y FROM l NATURAL JOIN r;
        CREATE VIEW kinds AS WITH l AS (SELECT DISTINCT * FROM r AS named (a, b)) SELECT count(*) FROM l;
        CREATE VIEW outer_column AS SELECT id FROM l WHERE EXISTS (SELECT FROM r WHERE r.y = x);
        ALTER TABLE r ADD COLUMN x int;
        SET search_path = tenant; CREATE VIEW public.tenants AS SELECT * FROM t";
    sql(&primary.connect().await, statements).await;
    let directory = tempdir().unwrap();
    let file = directory.path().join("backup.sql");
    output_of(&mut backup(&primary, &file));
    output_of(&mut load(&copy, &file));
    let later = "INSERT INTO tenant.t VALUES (1); INSERT INTO t VALUES (2);
        INSERT INTO l VALUES (3, 4); INSERT INTO r VALUES (3, 4, 5), (3, 4, 6);
        SELECT * FROM tenants; SELECT * FROM joined; SELECT * FROM kinds; SELECT * FROM outer_column";
    for node in [&primary, &copy] {
        assert_eq!(sql(&node.connect().await, later).await, ["1", "3|4", "3|4", "1", "3"]);
    }
}

#[tokio::test]
async fn a_backup_beside_transfers_is_of_one_snapshot() {
    let (primary, copy) = tokio::join!(original(), Node::primary(&[]));
    let client = primary.connect().await;
    for table in ["checking", "savings"] {
        let create = format!("CREATE TABLE {table} (id int PRIMARY KEY, cents int)");
        sql(&client, &format!("{create}; INSERT INTO {table} SELECT g, 0 FROM generate_series(1, 100000) g")).await;
    }
    let transfer = "BEGIN; UPDATE checking SET cents = cents - 1 WHERE id = 1; \
        UPDATE savings SET cents = cents + 1 WHERE id = 1; COMMIT";
    sql(&client, transfer).await;

    let directory = tempdir().unwrap();
    let file = directory.path().join("backup.sql");
    let mut saving = backup(&primary, &file).spawn().unwrap();
    while saving.try_wait().unwrap().is_none() {
        sql(&client, transfer).await;
    }
    output_of(&mut load(&copy, &file));
    let sums = "SELECT c.cents + s.cents, s.cents > 0 FROM checking c JOIN savings s USING (id) WHERE id = 1";
    assert_eq!(sql(&copy.connect().await, sums).await, ["0|t"]);
}

#[tokio::test]
async fn a_view_that_cannot_be_made_again_is_named_and_the_rest_is_saved() {
    let (primary, copy) = tokio::join!(Node::primary(&[]), Node::primary(&[]));
    let statements = "CREATE TABLE t (kind int); INSERT INTO t VALUES (1), (1);
        CREATE TABLE gone (); CREATE VIEW kinds AS SELECT kind, pg_total_relation_size('gone') FROM t;
        CREATE VIEW reader AS SELECT * FROM kinds; DROP TABLE gone;
        ALTER TABLE t ADD COLUMN id int; INSERT INTO t VALUES (1, 5)";
    sql(&primary.connect().await, statements).await;
    let directory = tempdir().unwrap();
    let file = directory.path().join("backup.sql");
    assert_mentions(&error_of(&mut backup(&primary, &file)), &[r#""public"."kinds""#, r#""public"."reader""#]);
    output_of(&mut load(&copy, &file));
    let counts = "SELECT count(*) FROM t; SELECT count(*) FROM pg_views WHERE schemaname = 'public'";
    assert_eq!(sql(&copy.connect().await, counts).await, ["3", "0"]);
}

#[tokio::test]
async fn a_view_comes_after_one_that_it_names_in_a_literal() {
    let primary = Node::primary(&[]).await;
    let fields = "CREATE OR REPLACE VIEW fields AS SELECT attname::text FROM pg_attribute WHERE attrelid =";
    let statements = format!(
        "CREATE TABLE t (id int); {fields} 't'::regclass; CREATE VIEW export AS SELECT 1 AS n; {fields} 'export'::regclass;
         CREATE VIEW label AS SELECT 'public.label' AS name"
    );
    sql(&primary.connect().await, &statements).await;
    assert_round_trip(&primary, &["SELECT * FROM fields", "SELECT * FROM label"]).await;
}

#[tokio::test]
async fn a_view_of_whole_rows_keeps_their_later_columns() {
    let primary = Node::primary(&[]).await;
    let statements = "CREATE TABLE t (id int); INSERT INTO t VALUES (1);
        CREATE VIEW named AS SELECT to_jsonb(t) AS body FROM t; CREATE VIEW starred AS SELECT id, row_to_json(o.*) FROM t AS o;
        ALTER TABLE t ADD COLUMN total int DEFAULT 7";
    sql(&primary.connect().await, statements).await;
    assert_round_trip(&primary, &["SELECT * FROM named", "SELECT * FROM starred"]).await;
}

#[tokio::test]
async fn the_nodes_statement_timeout_does_not_apply() {
    let primary = Node::primary(&["--statement-timeout", "50ms"]).await;
    let client = primary.connect().await;
    wait_for("no limit", async || client.batch_execute("SET statement_timeout = 0").await.ok()).await;
    sql(&client, "CREATE TABLE t (note text); INSERT INTO t SELECT md5(g::text) FROM generate_series(1, 1000000) g")
        .await;
    output_of(&mut backup(&primary, &tempdir().unwrap().path().join("backup.sql")));
}

/// `794afb5a` wrote the sample. Its default is `1 < 2 = true`. One view has such a comparison, one reads
/// `trials AS 'it''s'`, and one has an unused `WINDOW` that divides by zero.
#[tokio::test]
async fn a_default_and_views_in_forms_that_only_an_old_release_took_still_work_and_are_saved() {
    let mut primary = Node::new(Role::Primary, &[]);
    copy_directory(&samples("old-forms", 9), &primary.data);
    primary.restart().await;
    let client = primary.connect().await;
    sql(&client, "INSERT INTO trials (id) VALUES (2)").await;
    let queries = ["trials", "chained", "aliased", "windowed"].map(|name| format!("SELECT * FROM {name} ORDER BY 1"));
    for (query, rows) in queries.iter().zip([["1|t", "2|t"], ["f", "t"], ["1", "2"], ["1", "2"]]) {
        assert_eq!(sql(&client, query).await, rows, "{query}");
    }
    assert_round_trip(&primary, &queries.each_ref().map(String::as_str)).await;
    for statement in ["CREATE VIEW v AS SELECT 1 < 2 = true", "CREATE TABLE t (b bool DEFAULT (1 < 2 = true))"] {
        assert_eq!(client.batch_execute(statement).await.unwrap_err().code().unwrap().code(), "42601");
    }
}

/// Release 0.1.0 has stored such views.
#[tokio::test]
async fn a_view_may_have_a_column_that_is_called_variadic() {
    let primary = Node::primary(&[]).await;
    sql(&primary.connect().await, "CREATE VIEW v AS SELECT f.variadic FROM (SELECT true AS variadic ) AS f").await;
    assert_round_trip(&primary, &["SELECT * FROM v"]).await;
}

#[tokio::test]
async fn a_column_that_is_named_as_a_table_is_no_whole_row() {
    let primary = Node::primary(&[]).await;
    let statements = "CREATE TABLE customer (id int); CREATE TABLE orders (customer int);
        INSERT INTO customer VALUES (1); INSERT INTO orders VALUES (1);
        CREATE VIEW report AS SELECT orders.* FROM orders JOIN customer ON id = customer;
        ALTER TABLE customer ADD COLUMN age int DEFAULT 7";
    let client = primary.connect().await;
    sql(&client, statements).await;
    assert_round_trip(&primary, &["SELECT * FROM report"]).await;

    let by_place = "CREATE VIEW renamed AS SELECT orders, c FROM (orders JOIN customer ON true) AS j (orders, c);
        ALTER TABLE orders ADD COLUMN total int";
    sql(&client, by_place).await;
    assert_round_trip(&primary, &["TABLE report", "TABLE renamed"]).await;
}

#[tokio::test]
async fn a_table_that_has_gained_columns_is_not_taken_for_a_with_query() {
    let primary = Node::primary(&[]).await;
    let statements = "CREATE TABLE orders (id int, paid bool); INSERT INTO orders VALUES (1, true), (2, false);
        CREATE VIEW share AS WITH orders AS (SELECT * FROM orders WHERE paid)
            SELECT (SELECT count(*) FROM orders) AS paid, (SELECT count(*) FROM public.orders) AS total;
        ALTER TABLE orders ADD COLUMN note text";
    sql(&primary.connect().await, statements).await;
    assert_round_trip(&primary, &["SELECT * FROM share"]).await;
}

#[tokio::test]
async fn a_column_hides_a_whole_row_only_where_it_is_in_scope() {
    let primary = Node::primary(&[]).await;
    let statements = "CREATE TABLE customer (id int); CREATE TABLE orders (customer int);
        INSERT INTO customer VALUES (1); INSERT INTO orders VALUES (1);
        CREATE VIEW apart AS SELECT (SELECT jsonb_agg(customer) FROM customer) AS c, (SELECT count(*) FROM orders) AS n;
        CREATE VIEW derived AS SELECT c FROM orders, (SELECT to_jsonb(customer) AS c FROM customer) AS d;
        CREATE VIEW renamed AS SELECT to_jsonb(customer) FROM orders AS o (buyer), customer;
        CREATE VIEW sorted AS SELECT * FROM orders, customer WHERE id = (SELECT customer) ORDER BY customer;
        ALTER TABLE customer ADD COLUMN age int DEFAULT 7";
    sql(&primary.connect().await, statements).await;
    assert_round_trip(&primary, &["TABLE apart", "TABLE derived", "TABLE renamed", "TABLE sorted"]).await;
}

#[tokio::test]
async fn a_column_that_is_named_as_a_table_may_come_through_a_with_query() {
    let primary = Node::primary(&[]).await;
    let statements = "CREATE TABLE customer (id int); CREATE TABLE orders (customer int);
        INSERT INTO customer VALUES (1); INSERT INTO orders VALUES (1);
        CREATE VIEW v AS WITH recent AS (SELECT * FROM orders) SELECT * FROM customer JOIN recent ON customer = id;
        CREATE VIEW export AS SELECT (SELECT jsonb_agg(customer) FROM customer) AS c, * FROM (SELECT 1 FROM orders) o;
        ALTER TABLE customer ADD COLUMN age int DEFAULT 7";
    sql(&primary.connect().await, statements).await;
    assert_round_trip(&primary, &["TABLE v"]).await;
    assert_round_trip(&primary, &["TABLE export"]).await;
}

#[tokio::test]
async fn a_whole_row_keeps_a_later_column_whose_name_the_view_uses_elsewhere() {
    let primary = Node::primary(&[]).await;
    let statements = "CREATE TABLE customer (id int); CREATE TABLE orders (customer int, note text);
        INSERT INTO customer VALUES (1); INSERT INTO orders VALUES (1, 'rush');
        CREATE VIEW rushed AS SELECT to_jsonb(customer) FROM customer
            WHERE id IN (SELECT customer FROM orders WHERE note = 'rush');
        ALTER TABLE customer ADD COLUMN note text DEFAULT 'later'";
    sql(&primary.connect().await, statements).await;
    assert_round_trip(&primary, &["TABLE rushed"]).await;
}

#[tokio::test]
async fn views_of_many_ages_keep_their_columns_through_two_backups() {
    let (primary, copy) = tokio::join!(Node::primary(&[]), Node::primary(&[]));
    let statements = "CREATE TABLE t (a int); INSERT INTO t VALUES (1);
        CREATE VIEW base AS SELECT a, 'x'::varchar(3) AS tag, 1.5::numeric(4, 1) AS n FROM t;
        CREATE VIEW early AS SELECT *, to_jsonb(t) FROM base NATURAL JOIN t;
        CREATE VIEW qualified AS SELECT public.t.a FROM public.t;
        ALTER TABLE t ADD COLUMN tag text NOT NULL DEFAULT 'y';
        CREATE OR REPLACE VIEW base AS SELECT a, 'z'::varchar(3) AS tag, 2.5::numeric(4, 1) AS n, tag AS later FROM t;
        CREATE VIEW late AS SELECT * FROM base, t AS u (p, q);
        ALTER TABLE t ADD COLUMN id uuid DEFAULT gen_random_uuid(), ADD PRIMARY KEY (id)";
    sql(&primary.connect().await, statements).await;
    let shown =
        [&["TABLE t", "TABLE base", "TABLE early", "TABLE qualified", "TABLE late"], &TABLES_SHOWN[..3]].concat();
    assert_round_trip(&primary, &shown).await;

    let directory = tempdir().unwrap();
    let file = directory.path().join("backup.sql");
    output_of(&mut backup(&primary, &file));
    output_of(&mut load(&copy, &file));
    assert_round_trip(&copy, &shown).await;
}

#[tokio::test]
async fn no_stub_answers_for_a_view_that_the_loading_server_refuses() {
    let (primary, copy) = tokio::join!(Node::primary(&[]), Node::primary(&[]));
    let statements = "CREATE VIEW base AS SELECT 1 AS a; CREATE VIEW reader AS SELECT * FROM base;
        CREATE OR REPLACE VIEW base AS SELECT 1 AS a, abs(2) AS b; CREATE VIEW kept AS SELECT 3";
    sql(&primary.connect().await, statements).await;
    let script = output_of(freshet().args(["backup", "--from-url", &primary.url()]));
    let directory = tempdir().unwrap();
    let file = directory.path().join("backup.sql");
    std::fs::write(&file, script.replace("abs(", "lacking(")).unwrap();
    assert_mentions(&error_of(&mut load(&copy, &file)), &["lacking", "Every table was loaded"]);
    assert_eq!(sql(&copy.connect().await, "SELECT viewname FROM pg_views WHERE schemaname = 'public'").await, ["kept"]);
}

#[tokio::test]
async fn a_slice_names_no_variable_of_psql() {
    let primary = Node::primary(&[]).await;
    let statements = r#"CREATE TABLE t (a int[], "PORT" int, host int); INSERT INTO t VALUES ('{1,2,3}', 2, 1);
        CREATE VIEW v AS SELECT a[1 : "PORT"]::text AS quoted, a[1 : HOST] AS bare, ':HOST' AS said FROM t"#;
    sql(&primary.connect().await, statements).await;
    assert_round_trip(&primary, &["TABLE v"]).await;
}

#[tokio::test]
async fn no_new_column_makes_a_row_too_long_to_be_loaded() {
    let primary = Node::primary(&[]).await;
    let client = primary.connect().await;
    let fill = "CREATE TABLE files (body text); INSERT INTO files VALUES (repeat('x', 16776000))";
    let grow = "ALTER TABLE files ADD COLUMN terms text DEFAULT repeat('y', 4000)";
    assert_mentions(&rows_or_refusal(&client, &format!("{fill}; {grow}")).await.unwrap_err(), &["54000"]);
    sql(&client, fill).await;
    assert_mentions(&rows_or_refusal(&client, grow).await.unwrap_err(), &["54000"]);
    sql(&client, "ALTER TABLE files ADD COLUMN kind text DEFAULT 'plain'").await;
    assert_round_trip(&primary, &["SELECT md5(body), kind FROM files"]).await;
}

#[tokio::test]
async fn an_array_of_bpchar_keeps_its_type() {
    let primary = Node::primary(&[]).await;
    sql(&primary.connect().await, "CREATE TABLE t (countries bpchar[]); INSERT INTO t VALUES ('{DE,FR}')").await;
    assert_round_trip(&primary, &["SELECT * FROM t"]).await;
}

#[tokio::test]
async fn a_row_that_prints_longer_than_a_line_of_copy_comes_back() {
    let primary = Node::primary(&[]).await;
    let statements = "CREATE TABLE t (id int PRIMARY KEY, parts text[], empty text, absent int);
        INSERT INTO t VALUES (1), (3); INSERT INTO t VALUES (2, ARRAY[repeat(chr(92), 9000000), repeat('é', 600000)], '')";
    sql(&primary.connect().await, statements).await;
    assert_round_trip(&primary, &["SELECT id, md5(parts[1]), md5(parts[2]), empty = '', absent FROM t ORDER BY id"])
        .await;
}

#[tokio::test]
async fn a_table_with_no_columns_keeps_its_rows() {
    let primary = Node::primary(&[]).await;
    let statements = "CREATE TABLE t (); INSERT INTO t DEFAULT VALUES; INSERT INTO t DEFAULT VALUES";
    sql(&primary.connect().await, statements).await;
    assert_round_trip(&primary, &["SELECT count(*) FROM t"]).await;
}

#[tokio::test]
async fn a_view_that_is_broken_is_named_and_costs_no_table() {
    let (primary, copy) = tokio::join!(Node::primary(&[]), Node::primary(&[]));
    let statements = "CREATE TABLE t (id int); INSERT INTO t VALUES (1); CREATE TABLE staging (id int);
        CREATE VIEW sizes AS SELECT pg_total_relation_size('staging'); DROP TABLE staging;
        CREATE VIEW mixed AS SELECT *, to_jsonb(t) FROM t; ALTER TABLE t ADD COLUMN total int";
    sql(&primary.connect().await, statements).await;
    let directory = tempdir().unwrap();
    let file = directory.path().join("backup.sql");
    assert_mentions(&error_of(&mut backup(&primary, &file)), &[r#""public"."sizes""#]);
    output_of(&mut load(&copy, &file));
    assert_eq!(sql(&copy.connect().await, "TABLE mixed").await, [r#"1|{"id": 1, "total": null}"#]);
}

/// As a later release might refuse one.
#[tokio::test]
async fn a_view_that_the_loading_server_refuses_fails_psql_and_costs_nothing_else() {
    let (primary, copy) = tokio::join!(Node::primary(&[]), Node::primary(&[]));
    let statements = "CREATE TABLE t (id int); INSERT INTO t VALUES (1);
        CREATE VIEW refused AS SELECT abs(id) FROM t; CREATE VIEW kept AS SELECT id FROM t";
    sql(&primary.connect().await, statements).await;
    let script = output_of(freshet().args(["backup", "--from-url", &primary.url()]));
    let directory = tempdir().unwrap();
    let file = directory.path().join("backup.sql");
    std::fs::write(&file, script.replace("abs(", "lacking(")).unwrap();
    assert_mentions(&error_of(&mut load(&copy, &file)), &["lacking", "Every table was loaded"]);
    assert_eq!(sql(&copy.connect().await, "SELECT id FROM kept").await, ["1"]);
}

#[tokio::test]
async fn a_script_that_is_cut_short_loads_nothing() {
    let (primary, copy) = tokio::join!(Node::primary(&[]), Node::primary(&[]));
    sql(&primary.connect().await, "CREATE TABLE t (id int); INSERT INTO t SELECT generate_series(1, 1000)").await;
    let script = output_of(freshet().args(["backup", "--from-url", &primary.url()]));
    let directory = tempdir().unwrap();
    let file = directory.path().join("backup.sql");
    std::fs::write(&file, &script[..script.len() / 2]).unwrap();
    load(&copy, &file).output().unwrap();
    assert_eq!(sql(&copy.connect().await, "SELECT count(*) FROM pg_tables WHERE tablename = 't'").await, ["0"]);
}

#[tokio::test]
async fn postgres_is_refused_and_the_last_backup_stays() {
    let (postgres, directory) = (Postgres::start().await, tempdir().unwrap());
    let file = directory.path().join("backup.sql");
    std::fs::write(&file, "yesterday's").unwrap();
    let url = format!("postgres://freshet@{}/postgres", postgres.address);
    assert_mentions(&error_of(freshet().args(["backup", "--from-url", &url, "--to"]).arg(&file)), &["pg_dump"]);
    assert_eq!(std::fs::read_to_string(&file).unwrap(), "yesterday's");
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}
