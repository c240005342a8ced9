//! Replicas know the source's indexes and partition bounds, exactly or not at all.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::Trio;
use crate::harness::sql;

const INDEXES: &str = "
    SELECT table_name, index_name, key_number, method, is_unique, predicate, btrim(key, '()'),
           is_descending, has_nulls_first, collation_name, operator_class
    FROM freshet_indexes";
const SOURCES_INDEXES: &str = "
    SELECT indrelid::regclass, relname, n + 1, amname, indisunique, pg_get_expr(indpred, indrelid),
           btrim(coalesce(attname::text, pg_get_indexdef(indexrelid, n + 1, false)), '()'),
           coalesce(pg_index_column_has_property(indexrelid, n + 1, 'desc'), false),
           coalesce(pg_index_column_has_property(indexrelid, n + 1, 'nulls_first'), false),
           (SELECT nullif(collname, 'default') FROM pg_collation WHERE oid = indcollation[n]),
           (SELECT opcname FROM pg_opclass WHERE oid = indclass[n])
    FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_am ON pg_am.oid = relam
    CROSS JOIN generate_series(0, indnkeyatts - 1) AS n
    LEFT JOIN pg_attribute ON (attrelid, attnum) = (indrelid, indkey[n])
    WHERE relnamespace = 'public'::regnamespace AND indisvalid";
const BOUNDS: &str = "
    SELECT table_name, upper(strategy) || ' (' || key || ')', partition_name, replace(bound, '''', '')
    FROM freshet_partitions";
const SOURCES_BOUNDS: &str = "
    SELECT inhparent::regclass, pg_get_partkeydef(inhparent), relname, replace(pg_get_expr(relpartbound, oid), '''', '')
    FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE relpartbound IS NOT NULL";

const SHIPS: &str = r#"
    CREATE TABLE ships (scrap int, id int PRIMARY KEY, name text, "Tons, net" numeric, port varchar(20), built date);
    ALTER TABLE ships DROP scrap;
    INSERT INTO ships VALUES (1, 'Endeavour', 368, 'Whitby', '1764-06-01'), (2, 'Beagle', 235, 'Whitby', '1820-05-11');"#;
const PARENTS: &str = "
    CREATE TABLE by_range (at timestamptz, n numeric(6, 2), PRIMARY KEY (at, n)) PARTITION BY RANGE (at, n);
    CREATE TABLE by_list (code text) PARTITION BY LIST (code);
    CREATE TABLE by_hash (id int PRIMARY KEY) PARTITION BY HASH (id);
    CREATE TABLE by_length (code text) PARTITION BY RANGE (length(code));";

fn sorted(mut rows: Vec<String>) -> Vec<String> {
    rows.sort();
    rows
}

/// Compares them at the first moment at which the replica claims to show the source's last commit.
async fn assert_same_paths(trio: &Trio, after: &str) {
    let (replica, source) = (trio.catch_up(&trio.replica).await, trio.postgres.connect().await);
    for (ours, theirs) in [(INDEXES, SOURCES_INDEXES), (BOUNDS, SOURCES_BOUNDS)] {
        let [ours, theirs] = [ours, theirs].map(|query| format!("SET TimeZone = 'UTC'; {query}"));
        assert_eq!(sorted(sql(&replica, &ours).await), sorted(sql(&source, &theirs).await), "after {after}");
    }
}

fn random_ddl(dice: &mut StdRng) -> String {
    const KEYS: [&str; 8] = [
        "(id DESC, built NULLS FIRST)",
        r#"(port COLLATE "C" DESC NULLS LAST) INCLUDE (built)"#,
        "(port varchar_pattern_ops)",
        "USING hash (port)",
        r#"(lower(port), id, ("Tons, net" * 2)) WHERE port IN ('a, b', 'it''s (')"#,
        "(coalesce(built, '1900-01-01'), (CASE WHEN id > 100000 THEN 1 ELSE 0 END))",
        "(id) WHERE built IS NOT NULL AND port <> 'created'",
        "(upper(name), name)",
    ];
    let (n, other, low) = (dice.random_range(0..4), dice.random_range(0..4), dice.random_range(-3..3));
    let key = KEYS[dice.random_range(0..KEYS.len())];
    let (parent, bound) = match dice.random_range(0..8) {
        0 => ("by_range", format!("FROM ('202{other}-01-01 00:00+02', {low}.5) TO ('202{other}-07-01', MAXVALUE)")),
        1 => ("by_range", "FROM (MINVALUE, MINVALUE) TO ('0044-03-15 BC', 1)".to_owned()),
        2 => ("by_list", format!(r"IN ('{other}', 'it''s, {other}) TO (\', 'é{other}')")),
        3 => ("by_list", "IN (NULL, 'NULL', 'MAXVALUE')".to_owned()),
        4 => ("by_hash", format!("WITH (MODULUS 4, REMAINDER {other})")),
        5 => ("by_length", format!("FROM ({low}) TO ({low} + 1)")),
        6 => ("by_list", String::new()),
        _ => ("by_range", String::new()),
    };
    let bound = if bound.is_empty() { "DEFAULT".to_owned() } else { format!("FOR VALUES {bound}") };
    let partition = format!("{parent}_{}", n % 2);
    let detach = format!("ALTER TABLE {parent} DETACH PARTITION {partition}");
    let attach = format!("ALTER TABLE {parent} ATTACH PARTITION {partition} {bound}");
    match dice.random_range(0..20) {
        0..3 => format!("CREATE INDEX index_{n} ON ships {key}"),
        3..5 => format!("CREATE UNIQUE INDEX CONCURRENTLY index_{n} ON ships {key}"),
        5 => format!("DROP INDEX index_{n}"),
        6 => format!("DROP INDEX CONCURRENTLY index_{n}"),
        7 => format!("ALTER INDEX index_{n} RENAME TO index_{other}"),
        8 => format!("REINDEX INDEX CONCURRENTLY index_{n}"),
        9 => "ALTER TABLE ships RENAME name TO x; ALTER TABLE ships RENAME port TO name;
              ALTER TABLE ships RENAME x TO port"
            .to_owned(),
        10 => "ALTER TABLE ships DROP built, ADD built date".to_owned(),
        11..15 => format!("CREATE TABLE {partition} PARTITION OF {parent} {bound}"),
        15 => detach,
        16 => attach,
        17 | 18 => format!("{detach}; {attach}"),
        _ => format!("DROP TABLE {partition}"),
    }
}

#[tokio::test]
async fn they_are_the_sources_after_each_of_many_random_migrations() {
    const STEPS: usize = 80;
    let mut trio = Trio::start(&format!("{SHIPS} {PARENTS}")).await;
    let (source, mut dice) = (trio.postgres.connect().await, StdRng::seed_from_u64(262));
    for step in 0..STEPS {
        let is_away = step % 20 == 19;
        if is_away {
            trio.decoder.kill();
        }
        let mut done = Vec::new();
        while done.len() < if is_away { 5 } else { 1 } {
            let ddl = random_ddl(&mut dice);
            // One that fails may leave an invalid index behind.
            done.extend(source.simple_query(&ddl).await.is_ok().then_some(ddl));
        }
        if is_away {
            trio.decoder.restart().await;
        }
        assert_same_paths(&trio, &done.join("; ")).await;
    }
    assert!(!trio.read(BOUNDS).await.is_empty() && trio.read(INDEXES).await.len() > 4);
    trio.assert_returns("ships").await;
}

#[tokio::test]
async fn a_new_index_costs_no_copy_and_no_commit_waits_for_a_locked_table() {
    let schema = format!(
        "{SHIPS} {PARENTS} CREATE TABLE log (id int PRIMARY KEY); CREATE INDEX ON ships (lower(name)) WHERE id > 0;
         CREATE TABLE odd PARTITION OF by_hash FOR VALUES WITH (MODULUS 2, REMAINDER 1)"
    );
    let mut trio = Trio::start(&schema).await;
    assert_same_paths(&trio, "the first copy").await;
    let before = (trio.read(INDEXES).await, trio.read(BOUNDS).await);

    // A decoder that starts reads all of them again.
    let migration = trio.begin("ALTER TABLE ships RENAME name TO title; LOCK by_hash").await;
    trio.decoder.restart().await;
    trio.run("INSERT INTO log VALUES (1)").await;
    trio.assert_same("log").await;
    assert_eq!((trio.read(INDEXES).await, trio.read(BOUNDS).await), before);
    sql(&migration, "COMMIT").await;
    assert_same_paths(&trio, "the rename").await;

    trio.run("CREATE INDEX ON ships (built)").await;
    assert_same_paths(&trio, "a new index").await;
    assert_eq!((trio.copies().await, trio.copies_of("ships")), (0, 0));
}

#[tokio::test]
async fn an_index_shows_only_while_it_is_valid() {
    let trio = Trio::start(SHIPS).await;
    let names = "SELECT index_name FROM freshet_indexes ORDER BY 1";
    let (builder, is_waiting) = (trio.postgres.connect().await, "EXISTS (SELECT FROM pg_index WHERE NOT indisvalid)");
    for (ddl, afterwards) in [
        ("CREATE INDEX CONCURRENTLY by_port ON ships (port)", &["by_port", "ships_pkey"][..]),
        ("DROP INDEX CONCURRENTLY by_port", &["ships_pkey"]),
    ] {
        let writer = trio.begin("LOCK ships IN ROW EXCLUSIVE MODE").await;
        tokio::join!(sql(&builder, ddl), async {
            trio.wait_on_source(is_waiting).await;
            assert_eq!(trio.read(names).await, ["ships_pkey"]);
            sql(&writer, "COMMIT").await;
        });
        assert_eq!(trio.read(names).await, afterwards);
    }
}

#[tokio::test]
async fn what_is_uncertain_or_tells_of_an_excluded_column_is_left_out() {
    let schema = "
        CREATE TYPE mood AS ENUM ('calm', 'cross');
        CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1';
        CREATE TABLE people (id int PRIMARY KEY, mood mood, secret text);
        CREATE INDEX plain ON people (mood) WHERE mood IS NOT NULL;
        CREATE INDEX ON people (twice(id)); CREATE INDEX ON people (id) WHERE mood = 'calm';
        CREATE INDEX ON people (secret); CREATE INDEX ON people (id) INCLUDE (secret);
        CREATE INDEX ON people (lower(secret)); CREATE INDEX ON people (id) WHERE secret = 'swordfish';
        CREATE TABLE moods (mood mood) PARTITION BY LIST (mood);
        CREATE TABLE calm PARTITION OF moods FOR VALUES IN ('calm');
        CREATE TABLE floats (x float8) PARTITION BY LIST (x);
        CREATE TABLE no_number PARTITION OF floats FOR VALUES IN ('NaN');
        CREATE TABLE tenth PARTITION OF floats FOR VALUES IN (0.1);
        CREATE TABLE vaults (id int, code text) PARTITION BY LIST (code);
        CREATE TABLE vault PARTITION OF vaults FOR VALUES IN ('swordfish');
        CREATE TABLE safes (id int, pin text) PARTITION BY LIST (pin);
        CREATE TABLE safe PARTITION OF safes FOR VALUES IN ('swordfish')";
    let trio = Trio::start_with(schema, &["--exclude-columns", "people.secret,vaults.code,safe.pin"]).await;
    assert_eq!(
        trio.read("SELECT index_name FROM freshet_indexes ORDER BY 1").await,
        ["people_pkey", "people_twice_idx", "plain"]
    );
    assert_eq!(
        trio.read("SELECT partition_name, bound FROM freshet_partitions ORDER BY 1").await,
        ["calm|FOR VALUES IN ('calm')", "no_number|", "tenth|FOR VALUES IN ('0.1')"]
    );
}

#[tokio::test]
async fn a_deferrable_constraint_does_not_count_as_unique() {
    let trio = Trio::start("CREATE TABLE berths (id int PRIMARY KEY, ship int UNIQUE DEFERRABLE)").await;
    trio.run("SET session_replication_role = replica; INSERT INTO berths VALUES (1, 7), (2, 7)").await;
    let unique = "SELECT index_name, is_unique FROM freshet_indexes ORDER BY 1";
    assert_eq!(trio.read(unique).await, ["berths_pkey|t", "berths_ship_key|f"]);
}
