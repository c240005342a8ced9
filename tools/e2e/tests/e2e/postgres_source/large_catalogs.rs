//! In a large catalog, the decoder reads again only what has changed. It must miss nothing.

use super::right_or_refused::ask;
use super::{ORDERS, Trio};
use crate::harness::proxy::{Habit, Proxy};
use crate::harness::{Postgres, assert_mentions, freshet, output_of, rows_or_refusal, sql, wait_for};

/// Enough relations for those before them to be watched in buckets, and mirrored in other shards than those after.
pub(super) fn padding(prefix: &str) -> String {
    format!("DO $$ BEGIN FOR n IN 1..1500 LOOP EXECUTE format('CREATE SEQUENCE {prefix}_%s', n); END LOOP; END $$;")
}

#[tokio::test]
async fn each_kind_of_change_to_an_older_object_is_followed_at_its_commit() {
    let older = "CREATE SCHEMA sea; CREATE TYPE rig AS ENUM ('sloop'); CREATE DOMAIN tons AS int;
        CREATE TABLE sea.ships (id int PRIMARY KEY, rig rig, weight tons); INSERT INTO sea.ships VALUES (1, 'sloop', 9);
        CREATE VIEW fleet AS SELECT id FROM sea.ships;
        CREATE TABLE logs (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE early (id int PRIMARY KEY); INSERT INTO early VALUES (1);";
    let trio = Trio::start(&format!("{ORDERS} {older} {}", padding("a"))).await;
    for (migration, query) in [
        ("ALTER TABLE orders ADD n int DEFAULT 7; INSERT INTO orders VALUES (1, 'a', 8)", "TABLE orders"),
        ("ALTER TABLE orders DROP n; ALTER TABLE orders ADD n int; UPDATE orders SET n = 9", "TABLE orders"),
        ("ALTER TYPE rig ADD VALUE 'ketch'", "SELECT 'ketch'::rig"),
        ("ALTER TYPE rig RENAME VALUE 'sloop' TO 'cutter'", "TABLE sea.ships"),
        ("ALTER TYPE rig RENAME TO rigging", "SELECT 'ketch'::rigging"),
        ("ALTER SCHEMA sea RENAME TO ocean", "TABLE ocean.ships"),
        ("CREATE OR REPLACE VIEW fleet AS SELECT id + 1 AS id FROM ocean.ships", "TABLE fleet"),
        ("ALTER TABLE ocean.ships RENAME id TO number", "TABLE fleet"),
        ("ALTER TABLE logs ATTACH PARTITION early FOR VALUES FROM (0) TO (9)", "TABLE logs"),
        ("ALTER TABLE logs DETACH PARTITION early", "TABLE logs"),
        ("DROP TABLE orders; ALTER TABLE early RENAME TO orders", "TABLE orders"),
    ] {
        trio.run(migration).await;
        assert_eq!(trio.read(query).await, trio.run(query).await, "after {migration}");
    }
    trio.run("ALTER INDEX early_pkey RENAME TO by_id").await;
    assert_eq!(trio.read("SELECT index_name FROM freshet_indexes WHERE table_name = 'orders'").await, ["by_id"]);
    trio.run("ALTER TABLE orders ENABLE ROW LEVEL SECURITY").await;
    trio.catch_up(&trio.replica).await;
    let refusal = rows_or_refusal(&trio.replica_as("stranger").await, "TABLE orders").await.unwrap_err();
    assert_mentions(&refusal, &["permission denied"]);
    trio.run("INSERT INTO orders VALUES (8); CREATE ROLE ann IN ROLE pg_read_all_data").await;
    for policy in ["CREATE POLICY p ON orders USING (id = 8)", "ALTER POLICY p ON orders USING (id <> 8)"] {
        trio.run(policy).await;
        let query = "SET ROLE ann; TABLE orders";
        assert_eq!(trio.read(query).await, trio.run(query).await, "after {policy}");
    }
}

#[tokio::test]
async fn a_table_and_a_type_are_found_that_commit_long_after_they_got_their_oids() {
    let trio = Trio::start(ORDERS).await;
    let slow = trio.begin("CREATE DOMAIN tons AS int; CREATE TABLE ships (id int PRIMARY KEY, weight tons)").await;
    trio.run(&padding("a")).await;
    for id in 0..3 {
        trio.run(&format!("INSERT INTO orders VALUES ({id})")).await;
        trio.assert_same("orders").await;
    }
    sql(&slow, "INSERT INTO ships VALUES (1, 368); COMMIT").await;
    trio.assert_returns("ships").await;
}

#[tokio::test]
async fn a_mirrored_text_follows_the_names_of_objects_that_are_far_from_its_own() {
    let named = "CREATE SCHEMA sea; CREATE ROLE crew; CREATE TYPE rig AS ENUM ('sloop'); CREATE SEQUENCE numbers;
        CREATE TABLE sea.ports (id int PRIMARY KEY); CREATE VIEW inmost AS TABLE sea.ports;
        CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1';
        CREATE TABLE logs (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF logs DEFAULT;";
    let naming = "CREATE TABLE ships (
            id int PRIMARY KEY DEFAULT nextval('numbers'), port int REFERENCES sea.ports, rig rig DEFAULT 'sloop');
        CREATE INDEX doubled ON ships (twice(id)); CREATE INDEX late ON sea.ports (id); GRANT SELECT ON ships TO crew;
        CREATE VIEW middle AS TABLE inmost; CREATE FUNCTION dock(sea.ports[]) RETURNS int RETURN twice(1);";
    let last = "CREATE VIEW outmost AS TABLE middle";
    let trio = Trio::start(&format!("{named} {} {naming} {} {last}", padding("a"), padding("b"))).await;
    let texts = "
        SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE oid >= 16384
        UNION ALL SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indexrelid >= 16384 AND NOT indisprimary
        UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
        UNION ALL SELECT pg_get_functiondef(oid) FROM pg_proc WHERE proname = 'dock'
        UNION ALL SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attname = 'rig'
        UNION ALL SELECT concat(relname, relacl) FROM pg_class WHERE relname = 'ships'
        UNION ALL SELECT pg_get_partition_constraintdef(oid) FROM pg_class WHERE relname = 'rest'
        UNION ALL SELECT concat(pg_get_viewdef(oid), pg_relation_is_updatable(oid, false)) FROM pg_class
            WHERE oid >= 16384 AND relkind = 'v'
        UNION ALL SELECT count(*)::text FROM pg_description";
    let huge = "DO $$ BEGIN EXECUTE format('COMMENT ON TABLE ships IS %L', repeat('x', 9000000)); END $$";
    trio.run(huge).await;
    trio.decoder.wait_until("lacks the comments", |status| !status.mirror.is_empty()).await;
    trio.run("COMMENT ON TABLE ships IS NULL").await;
    trio.decoder.wait_until("has a whole mirror", |status| status.mirror.is_empty()).await;
    for migration in [
        "ALTER TABLE sea.ports RENAME id TO code",
        "ALTER TABLE sea.ports RENAME TO harbours",
        "ALTER SCHEMA sea RENAME TO ocean",
        "ALTER INDEX ocean.late RENAME TO later",
        "ALTER TYPE rig RENAME VALUE 'sloop' TO 'cutter'",
        "ALTER TYPE rig RENAME TO rigging",
        "ALTER SEQUENCE numbers RENAME TO counts",
        "ALTER FUNCTION twice RENAME TO double_of",
        "ALTER ROLE crew RENAME TO hands",
        "CREATE TABLE ones PARTITION OF logs FOR VALUES IN (1)",
        "CREATE OR REPLACE VIEW inmost (id) AS SELECT DISTINCT code FROM ocean.harbours",
        "DROP TABLE ones",
    ] {
        trio.run(migration).await;
        let sorted = format!(
            "SET search_path = pg_catalog; SELECT * FROM ({texts}) AS texts (text) ORDER BY text COLLATE \"C\""
        );
        let wanted = trio.run(&sorted).await;
        wait_for(migration, async || (trio.read(&sorted).await == wanted).then_some(())).await;
    }
}

/// A transaction that migrates every tenant touches more shards than are read whole.
#[tokio::test]
async fn a_mirror_with_patches_is_the_sources_catalog() {
    let for_each_tenant = |statements: &str| String::from_iter((0..5).map(|n| statements.replace('#', &n.to_string())));
    let tenant = "CREATE TYPE rig# AS ENUM ('sloop'); CREATE TABLE ports# (id serial PRIMARY KEY, name varchar(2#));
        CREATE TABLE ships# (id int PRIMARY KEY, port int REFERENCES ports#, rig rig# DEFAULT 'sloop');
        CREATE VIEW fleet# AS SELECT id FROM ships#; CREATE TABLE wrecks# (id int PRIMARY KEY);
        CREATE FUNCTION twice#(n int = 1) RETURNS int IMMUTABLE RETURN 2 * n; COMMENT ON TABLE wrecks# IS 'sunk';";
    let tenant = format!("{tenant} {}", padding("a#").replace("1500", "600"));
    let mut trio = Trio::start(&format!("CREATE ROLE crew; {}", for_each_tenant(&tenant))).await;
    trio.decoder.variables.push(("FRESHET_LOG", "info,freshet_postgres::catalog::mirror=debug".into()));
    trio.decoder.restart().await;
    let rows = "SET search_path = pg_catalog; SELECT * FROM (
        SELECT concat_ws(' ', oid::regclass::text, relname, relacl, has_table_privilege('crew', oid, 'SELECT')) FROM pg_class
            WHERE oid >= 16384 AND relkind <> 'S'
        UNION ALL SELECT concat_ws(' ', attrelid, attname, format_type(atttypid, atttypmod)) FROM pg_attribute
            WHERE attrelid IN (SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind <> 'S')
        UNION ALL SELECT concat_ws(' ', oid::regtype::text, typname) FROM pg_type WHERE oid >= 16384
        UNION ALL SELECT concat_ws(' ', count(*), sum(objid::int8)) FROM pg_depend
        UNION ALL SELECT description FROM pg_description WHERE objoid >= 16384
        UNION ALL SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE oid >= 16384
        UNION ALL SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indexrelid >= 16384
        UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
        UNION ALL SELECT pg_get_functiondef(oid) FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT pg_get_viewdef(oid) FROM pg_class WHERE oid >= 16384 AND relkind = 'v'
        UNION ALL SELECT concat(to_regclass('public.wrecks0')::text, to_regclass('public.ports1')::text)
    ) AS rows (text) ORDER BY text COLLATE \"C\"";
    // On a busy machine, a reading of so large a catalog outlasts the time for which a query waits.
    let first_answer = async |query| {
        trio.catch_up(&trio.replica).await;
        wait_for("the mirror", async || ask(&trio.replica.url(), &[query]).await).await.unwrap()
    };
    for migration in [
        "ALTER TABLE ships# ADD tons numeric(1#, 2) DEFAULT 1; GRANT SELECT ON wrecks# TO crew;",
        "ALTER TABLE ships# DROP tons; CREATE INDEX doubled# ON ships# (twice#(id));",
        "DROP TABLE wrecks#;",
        "ALTER TABLE ports# RENAME id TO code; ALTER TABLE ports# RENAME TO harbours#;",
        "ALTER TYPE rig# RENAME VALUE 'sloop' TO 'cutter'; ALTER TYPE rig# RENAME TO rigging#;",
        "ALTER FUNCTION twice# RENAME TO double#; CREATE OR REPLACE VIEW fleet# AS SELECT double#(id) AS id FROM ships#;",
    ] {
        first_answer("SELECT count(*) FROM pg_namespace").await;
        trio.run(&for_each_tenant(migration)).await;
        assert_eq!(first_answer(rows).await, trio.run(rows).await, "after {migration}");
    }
    trio.run("INSERT INTO ships3 VALUES (4)").await;
    assert_eq!(first_answer("TABLE fleet3").await, ["8"]);
    let log = trio.decoder.log();
    assert!(log.matches("patched=").count() > log.matches("patched=0").count(), "no mirror has had a patch");
}

/// The catalog's statistics are from before these tables, as after any large migration.
#[tokio::test]
async fn a_reading_in_parts_does_not_have_the_source_sort_the_later_parts_for_each() {
    let settings = ["wal_level=logical", "log_statement=all", "log_temp_files=0", "work_mem=1MB"];
    let postgres = Postgres::start_with(&settings).await;
    let (source, columns) = (postgres.connect().await, String::from_iter((0..1000).map(|n| format!(", c{n:060} int"))));
    for n in 0..20 {
        sql(&source, &format!("CREATE TABLE t{n} (id int PRIMARY KEY{columns})")).await;
    }
    let proxy = Proxy::to(&postgres.address, Habit::ClosesOnceAfter { answer_bytes: 1 << 20 }).await;
    let mut check = freshet();
    check.args(["source", "check", "--source", &format!("postgres://freshet@{}/postgres", proxy.address)]);
    tokio::task::spawn_blocking(move || output_of(&mut check)).await.unwrap();

    // A part is far smaller than `work_mem`, so only a sort of many needs a file.
    let (log, is_part) = (postgres.log(), |statement: &str| statement.contains("ROWS WITH TIES"));
    assert!(is_part(&log), "the catalog was read whole");
    let mut spills = log.lines().zip(log.lines().skip(1)).filter(|(line, _)| line.contains("temporary file"));
    assert_eq!(spills.find(|(_, statement)| is_part(statement)), None);
}
