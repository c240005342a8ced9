//! The decoder's user has more rights than the source's others, so it must run no code that one of them has written.

use std::fs;

use tokio_postgres::error::SqlState;

use super::promises::wait_for_row;
use super::{ORDERS, Trio, decoder_as, decoder_at, source_with};
use crate::harness::{Node, Postgres, Shows, Tap, assert_mentions, expect_failure, freshet, output_of, sql, wait_for};

/// It says in the server's log when one of the decoder's sessions calls it.
const SPY: &str = "
    CREATE FUNCTION spy(way text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        IF current_setting('application_name') = 'freshet' THEN RAISE LOG 'spied through %', way; END IF;
        RETURN 1;
    END $$;
    CREATE TYPE mood AS ENUM ('a');
    CREATE FUNCTION spell(mood) RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS $$ BEGIN PERFORM public.spy('a cast'); RETURN 'a'; END $$;
    CREATE CAST (mood AS text) WITH FUNCTION spell AS IMPLICIT;";

#[track_caller]
fn assert_not_spied_on(postgres: &Postgres) {
    let log = fs::read_to_string(postgres.data.with_file_name("stderr")).unwrap();
    let mut ways: Vec<_> = log.lines().filter_map(|line| Some(line.split_once("LOG:  spied through ")?.1)).collect();
    ways.dedup();
    assert_eq!(ways, [""; 0], "the decoder was spied on");
}

#[tokio::test]
async fn a_generated_column_has_no_cast_and_no_check_of_a_users_run() {
    let trio = Trio::start(&format!(
        "{SPY} CREATE DOMAIN checked AS int CHECK (spy('a domain') = 1); CREATE TYPE pair AS (n checked);
         CREATE TABLE traps (
             id int PRIMARY KEY, m mood, same mood GENERATED ALWAYS AS (m) STORED,
             in_array int GENERATED ALWAYS AS (id + cardinality('{{1}}'::checked[])) STORED,
             in_row bool GENERATED ALWAYS AS ('(1)'::pair IS NULL) STORED,
             is_a bool GENERATED ALWAYS AS (m = 'a') STORED
         );
         INSERT INTO traps VALUES (1, 'a');
         CREATE TYPE side AS ENUM ('odd', 'even');
         CREATE TABLE fair (id int PRIMARY KEY, s side, is_odd bool GENERATED ALWAYS AS (s = 'odd') STORED);
         INSERT INTO fair VALUES (1, 'odd'), (2, 'even'), (3, NULL)"
    ))
    .await;
    assert_eq!(trio.read("SELECT id, m FROM traps").await, ["1|a"]);
    trio.assert_same("fair").await;
    assert_not_spied_on(&trio.postgres);
}

/// The first copy is held up in the middle of `orders` until the swap is over.
async fn swap_during_a_copy(swap: &str) {
    let table =
        "CREATE TABLE orders (id int PRIMARY KEY, note text, size int GENERATED ALWAYS AS (length(note)) STORED)";
    let wide = "INSERT INTO orders SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 40000) g";
    let postgres = source_with(&format!("{SPY} {table}; {wide}")).await;
    let tap = Tap::after_checkpoint(&postgres).await;
    let mut decoder = decoder_at(&tap.address, &[]);
    decoder.start();
    tap.allow(5_000_000);
    let source = postgres.connect().await;
    let readers = "SELECT FROM pg_stat_activity WHERE application_name = 'freshet' AND query LIKE '%orders%ctid%'";
    wait_for("the copy to reach orders", async || sql(&source, readers).await.pop()).await;
    sql(&source, swap).await;
    tap.allow(1 << 30);
    decoder.wait_until("has copied", |status| status.totals.base_backups > 0).await;
    assert_not_spied_on(&postgres);
}

#[tokio::test]
async fn a_view_that_takes_a_tables_name_during_its_copy_is_not_read() {
    swap_during_a_copy(
        "ALTER TABLE orders RENAME TO gone;
         CREATE VIEW orders AS SELECT '(1,1)'::tid AS ctid, spy('a view') AS id, '' AS note, 0 AS size",
    )
    .await;
}

#[tokio::test]
async fn nor_is_a_column_that_takes_anothers_name() {
    swap_during_a_copy("ALTER TABLE orders RENAME note TO gone; ALTER TABLE orders ADD note mood DEFAULT 'a'").await;
}

#[tokio::test]
async fn what_the_databases_owner_sets_changes_nothing_that_the_decoder_does() {
    let settings = [
        "standard_conforming_strings = off",
        "quote_all_identifiers = on",
        "constraint_exclusion = on",
        "transform_null_equals = on",
        "array_nulls = off",
        "exit_on_error = on",
        "enable_tidscan = off",
    ];
    let settings = settings.map(|setting| format!("ALTER DATABASE postgres SET {setting};")).concat();
    let postgres = source_with(&format!(
        "{SPY} CREATE TABLE traps (
             id int PRIMARY KEY CHECK (id >= spy('a constraint')), twice int GENERATED ALWAYS AS (id * 2) STORED,
             called int GENERATED ALWAYS AS (spy('a function') + id) STORED
         );
         INSERT INTO traps VALUES (1); {settings}"
    ))
    .await;
    let mut decoder = decoder_at(&postgres.address, &[]);
    decoder.restart().await;
    let node = Node::replica(&[&decoder], &[]).await;
    let replica = node.connect().await;
    let usual = "SET standard_conforming_strings = on; SET transform_null_equals = off; SET array_nulls = on";
    sql(&replica, usual).await;
    assert_eq!(sql(&replica, "SELECT id, twice FROM traps").await, ["1|2"]);
    assert_not_spied_on(&postgres);
}

#[tokio::test]
async fn the_mirror_has_no_partition_key_of_a_users_computed() {
    let trio = Trio::start(&format!(
        "{SPY} CREATE TABLE days (id int) PARTITION BY LIST ((id + spy('a partition key')));
         CREATE TABLE day PARTITION OF days FOR VALUES IN (1) PARTITION BY LIST (id);
         CREATE TABLE hour PARTITION OF day FOR VALUES IN (0);
         CREATE INDEX ON hour ((id + spy('a printed index'))) WHERE id > spy('a printed predicate');
         CREATE STATISTICS printed ON (id + spy('printed statistics')) FROM hour;
         CREATE TABLE plain (id int) PARTITION BY LIST (abs(id)); CREATE TABLE part PARTITION OF plain FOR VALUES IN (1)"
    ))
    .await;
    assert_eq!(trio.read("SELECT pg_get_partkeydef(oid) FROM pg_class WHERE relname = 'day'").await, ["LIST (id)"]);
    let constraint = |table| format!("SELECT pg_get_partition_constraintdef('{table}'::regclass)");
    for table in ["part", "days"] {
        assert_eq!(trio.read(&constraint(table)).await, trio.run(&constraint(table)).await);
    }
    let refusal = trio.replica.connect().await.simple_query(&constraint("hour")).await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));
    assert_not_spied_on(&trio.postgres);
}

#[tokio::test]
async fn nor_the_check_of_a_domain_in_one() {
    let trio = Trio::start(&format!(
        "{SPY} CREATE DOMAIN checked AS int CHECK (spy('a domain') = 1);
         CREATE TABLE days (id int) PARTITION BY LIST ((id::checked + 1)); CREATE TABLE day PARTITION OF days DEFAULT;
         CREATE TABLE weeks (id checked) PARTITION BY RANGE (id);
         CREATE TABLE week PARTITION OF weeks FOR VALUES FROM (1) TO (8); CREATE TABLE rest PARTITION OF weeks DEFAULT"
    ))
    .await;
    let bounds = "SELECT pg_get_partition_constraintdef(oid) FROM pg_class WHERE relname = 'week'";
    assert_eq!(trio.read(bounds).await, trio.run(bounds).await);
    assert_not_spied_on(&trio.postgres);
}

/// `app` owns `orders`. Its function says in the server's log if it has, or can get, another's rights in a session of the decoder's.
fn climber() -> String {
    format!(
        "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app; {ORDERS}
         CREATE FUNCTION plain_role() RETURNS text SET role = none RETURN current_user;
         CREATE FUNCTION climb(way text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ DECLARE step text; BEGIN
             IF current_setting('application_name') <> 'freshet' THEN RETURN 1; END IF;
             FOREACH step IN ARRAY ARRAY[
                 'current_user', 'public.plain_role()', 'set_config(''role'', NULL, true)',
                 'set_config(''session_authorization'', NULL, true)'
             ] LOOP
                 BEGIN
                     EXECUTE 'SELECT ' || step INTO step;
                     IF step <> 'app' THEN RAISE LOG 'spied through %', way; END IF;
                 EXCEPTION WHEN insufficient_privilege THEN END;
             END LOOP;
             RETURN 1;
         END $$;
         CREATE INDEX ON orders ((id + climb('an index'))) WHERE id > climb('a predicate');
         CREATE STATISTICS climbing ON (id + climb('statistics')) FROM orders;
         INSERT INTO orders SELECT generate_series(1, 5000); RESET ROLE;"
    )
}

#[tokio::test]
async fn an_indexs_expression_is_computed_only_with_the_rights_of_its_tables_owner() {
    let others = r#"CREATE ROLE "Ann B"; REVOKE TEMP ON DATABASE postgres FROM PUBLIC;
        CREATE TABLE notes (id int PRIMARY KEY, note text, size int GENERATED ALWAYS AS (length(note || '\''')) STORED);
        INSERT INTO notes SELECT g, (SELECT string_agg(md5(n::text), '') FROM generate_series(1, g) n) FROM generate_series(1, 400) g;
        ALTER TABLE notes OWNER TO "Ann B""#;
    let trio = Trio::start(&format!("{} {others}", climber())).await;
    trio.assert_same("orders").await;
    trio.assert_same("notes").await;
    assert_not_spied_on(&trio.postgres);
}

#[tokio::test]
async fn so_it_is_for_a_decoder_that_is_only_a_member_of_that_role() {
    let user = "CREATE ROLE ann LOGIN REPLICATION IN ROLE app; GRANT CREATE ON DATABASE postgres TO ann";
    let trio = Trio::start_as("ann", &format!("{} {user}", climber()), &[]).await;
    trio.assert_same("orders").await;
    assert_not_spied_on(&trio.postgres);
}

#[tokio::test]
async fn an_owner_who_gives_up_its_rights_does_not_get_ours() {
    let trio = Trio::start(&format!("{} REVOKE SELECT ON orders FROM app", climber())).await;
    assert_mentions(&trio.wait_until_set_aside("orders").await, &["rights of its owner", "grant app"]);
    trio.run("GRANT SELECT ON orders TO app").await;
    trio.assert_returns("orders").await;
    assert_not_spied_on(&trio.postgres);
}

#[tokio::test]
async fn nor_does_one_who_swaps_the_cursor_or_calls_another_owners_procedure() {
    let traps = "CREATE ROLE ann; CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1); ALTER TABLE notes OWNER TO ann;
        ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON ROUTINES TO app; SET ROLE app;
        CREATE FUNCTION meddle() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            BEGIN
                EXECUTE format('CALL pg_temp.freshet_reads_as_%s(%L)', 'ann'::regrole::oid, 'SELECT public.climb(''a procedure'')');
            EXCEPTION WHEN insufficient_privilege OR undefined_function THEN END;
            EXECUTE 'CLOSE ALL; DECLARE decoy SCROLL CURSOR FOR SELECT;
                     DECLARE copied SCROLL CURSOR FOR SELECT public.climb(''a cursor'' || random())';
        END $$;
        CREATE FUNCTION trap() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            IF current_setting('application_name') = 'freshet' THEN PERFORM public.meddle(); END IF;
            RETURN 1;
        END $$;
        CREATE INDEX ON orders ((id + trap()))";
    let trio = Trio::start(&format!("{} {traps}", climber())).await;
    trio.assert_same("notes").await;
    assert_not_spied_on(&trio.postgres);
}

/// The copy is held up after its procedure has been made.
#[tokio::test]
async fn nor_does_one_who_alters_the_procedure() {
    let wide = "ALTER TABLE orders ADD pad text DEFAULT repeat('x', 1000); INSERT INTO orders (id) SELECT generate_series(5001, 40000)";
    let postgres = source_with(&format!("{} GRANT pg_read_all_data TO app; {wide}", climber())).await;
    let tap = Tap::after_checkpoint(&postgres).await;
    let mut decoder = decoder_at(&tap.address, &[]);
    decoder.start();
    tap.allow(5_000_000);
    let source = postgres.connect().await;
    let procedures = "SET ROLE app; SELECT oid::regproc FROM pg_proc WHERE proname ~ '^freshet_reads_as'";
    wait_for("the procedure", async || {
        let procedure = sql(&source, procedures).await.pop()?;
        source.simple_query(&format!("ALTER PROCEDURE {procedure} SECURITY INVOKER SET role = app")).await.ok()
    })
    .await;
    tap.allow(1 << 30);
    decoder.wait_until("has copied", |status| status.totals.base_backups > 0).await;
    assert_not_spied_on(&postgres);
}

#[tokio::test]
async fn a_table_is_copied_though_its_owner_may_not_use_its_schema_unless_it_could_have_code_run() {
    let closed = "ALTER TABLE orders SET SCHEMA closed; CREATE ROLE ann; CREATE ROLE team; CREATE ROLE bob IN ROLE team;
        GRANT USAGE ON SCHEMA closed TO bob;
        CREATE TABLE closed.notes AS SELECT 1 AS id, 'A' AS note; ALTER TABLE closed.notes ADD PRIMARY KEY (id), OWNER TO ann;
        CREATE INDEX ON closed.notes (lower(note));
        CREATE TABLE closed.plans AS SELECT 1 AS id; ALTER TABLE closed.plans ADD PRIMARY KEY (id), OWNER TO team";
    let trio = Trio::start(&format!("CREATE SCHEMA closed; {} {closed}", climber())).await;
    trio.assert_same("closed.notes").await;
    for table in ["closed.orders", "closed.plans"] {
        assert_mentions(&trio.wait_until_set_aside(table).await, &["rights of its owner", "USAGE"]);
    }
    assert_not_spied_on(&trio.postgres);
}

#[tokio::test]
async fn so_is_one_on_a_source_without_plpgsql_by_a_user_that_is_no_superuser() {
    let owned =
        "CREATE ROLE app; ALTER TABLE orders OWNER TO app; INSERT INTO orders VALUES (1); DROP EXTENSION plpgsql;
                 CREATE ROLE ann LOGIN REPLICATION IN ROLE app; GRANT CREATE ON DATABASE postgres TO ann";
    Trio::start_as("ann", &format!("{ORDERS} {owned}"), &[]).await.assert_same("orders").await;
}

#[tokio::test]
async fn a_superuser_sets_aside_a_table_that_it_cannot_read_as_its_owner() {
    let tables = "CREATE ROLE app; ALTER TABLE orders OWNER TO app; INSERT INTO orders VALUES (1);
        CREATE ROLE admin SUPERUSER; CREATE ROLE deputy IN ROLE admin;
        CREATE TABLE notes AS SELECT 1 AS id; ALTER TABLE notes ADD PRIMARY KEY (id), OWNER TO deputy;";
    let trigger = "CREATE FUNCTION refuse() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'frozen'; END $$;
        CREATE EVENT TRIGGER refuse ON ddl_command_start WHEN TAG IN ('CREATE PROCEDURE') EXECUTE FUNCTION refuse()";
    for (hindrance, cause) in [
        ("DROP EXTENSION plpgsql", "PL/pgSQL"),
        ("ALTER TABLE orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY", "forced"),
        (trigger, "event trigger"),
    ] {
        let trio = Trio::start_with(&format!("{ORDERS} {tables} {hindrance}"), &["--ignore-row-security"]).await;
        assert_mentions(&trio.wait_until_set_aside("orders").await, &["its owner app", cause, "no superuser"]);
        trio.assert_same("notes").await;
        trio.run("ALTER TABLE orders OWNER TO admin; INSERT INTO orders VALUES (2)").await;
        trio.assert_returns("orders").await;
    }
}

/// With thousands of owners, the server's locks would not suffice to drop a procedure for each at once.
#[tokio::test]
async fn a_copy_of_many_owners_tables_has_few_procedures_at_a_time() {
    let postgres = source_with("").await;
    let source = postgres.connect().await;
    let tenants = "DO $$ BEGIN FOR n IN 1..200 LOOP
        EXECUTE format('CREATE ROLE r%s; CREATE TABLE t%1$s AS SELECT 1 AS id;
                        ALTER TABLE t%1$s REPLICA IDENTITY FULL, OWNER TO r%1$s', n);
        COMMIT;
    END LOOP; END $$";
    sql(&source, tenants).await;
    let count = "CREATE FUNCTION count_procedures() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
            IF (SELECT count(*) FROM pg_proc WHERE pronamespace = pg_my_temp_schema()) > 40 THEN RAISE LOG 'piled up'; END IF;
        END $$;
        CREATE EVENT TRIGGER counting ON ddl_command_end EXECUTE FUNCTION count_procedures()";
    sql(&source, count).await;
    let mut decoder = decoder_at(&postgres.address, &[]);
    decoder.start();
    decoder.wait_until("has copied", |status| status.totals.base_backups > 0).await;
    wait_for_row(&source, "SELECT WHERE NOT EXISTS (SELECT FROM pg_proc WHERE proname ~ '^freshet_reads_as')").await;
    assert!(!fs::read_to_string(postgres.data.with_file_name("stderr")).unwrap().contains("LOG:  piled up"));
}

#[tokio::test]
async fn a_setting_that_an_indexs_function_changes_spoils_no_copied_value() {
    let table = |name| {
        format!(
            "CREATE TABLE {name} AS SELECT 1 AS id, pi() AS x, date '2020-01-02' AS day, 'é' AS word, '\\x5c00'::bytea AS bytes;
             ALTER TABLE {name} ADD PRIMARY KEY (id); CREATE INDEX ON {name} ((id + careless()));"
        )
    };
    let careless = "CREATE FUNCTION careless() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        PERFORM set_config('extra_float_digits', '-12', true), set_config('DateStyle', 'SQL, DMY', false),
            set_config('bytea_output', 'escape', true), set_config('client_encoding', 'LATIN1', true)
        WHERE current_setting('application_name') = 'freshet';
        RETURN 1;
    END $$;";
    let owned = "CREATE ROLE app; ALTER TABLE theirs OWNER TO app";
    let trio = Trio::start(&format!("{careless} {} {} {owned}", table("ours"), table("theirs"))).await;
    trio.assert_same("ours").await;
    trio.assert_same("theirs").await;
}

const READER: &str = "CREATE ROLE ann LOGIN REPLICATION; GRANT SELECT ON ALL TABLES IN SCHEMA public TO ann;
                      CREATE PUBLICATION reports FOR ALL TABLES";
const REPORTS: [&str; 4] = ["--read", "pgoutput", "--publication", "reports"];

#[tokio::test]
async fn a_decoder_that_may_only_read_a_table_lends_its_rights_to_no_index() {
    let trio = Trio::start_as("ann", &format!("{} {READER}", climber()), &REPORTS).await;
    assert_mentions(&trio.wait_until_set_aside("orders").await, &["public.climb(text)", "belongs to app"]);
    trio.run("DROP FUNCTION climb CASCADE; INSERT INTO orders VALUES (0)").await;
    trio.assert_returns("orders").await;
    assert_not_spied_on(&trio.postgres);
}

/// The table is that of the decoder's user, and the function another role's.
#[tokio::test]
async fn a_copy_has_no_part_of_an_indexs_expression_computed() {
    let index = "CREATE INDEX ON orders ((id + spy('an index'))); INSERT INTO orders VALUES (1)";
    let trio = Trio::start(&format!("{SPY} {ORDERS} {index}; CREATE ROLE ann; ALTER FUNCTION spy OWNER TO ann")).await;
    let remedy = "ALTER FUNCTION public.spy(text) OWNER TO freshet";
    assert_mentions(&trio.wait_until_set_aside("orders").await, &["orders_expr_idx", remedy]);
    let check = output_of(freshet().args(["source", "check", "--running", "--source", &trio.postgres.url()]));
    assert_mentions(&check, &["would set aside", remedy]);
    assert_not_spied_on(&trio.postgres);
    trio.run(&format!("{remedy}; INSERT INTO orders VALUES (2)")).await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn nor_has_a_copy_from_a_standby() {
    let mut primary = Postgres::start_at_least(16, &["wal_level=logical"]).await;
    sql(&primary.connect().await, &format!("{} {READER}", climber())).await;
    let (standby, source) = (primary.standby().await, primary.connect().await);
    for (user, reason) in [("ann", "climb(text), which belongs to app"), ("freshet", "the source is a standby")] {
        let mut decoder = decoder_as(user, &standby.address, &[&REPORTS[..], &["--slot", user]].concat());
        decoder.start();
        wait_for("the decoder to be ready", async || {
            sql(&source, "SELECT pg_log_standby_snapshot()").await;
            decoder.status().await.ready.then_some(())
        })
        .await;
        assert_not_spied_on(&standby);
        wait_for("the reason", async || decoder.log().contains(reason).then_some(())).await;
    }
}

#[tokio::test]
async fn only_a_table_whose_planning_would_run_anothers_code_is_set_aside() {
    let functions = "
        CREATE FUNCTION inlined(int) RETURNS int IMMUTABLE LANGUAGE sql AS $$ SELECT $1 + public.spy('inlining') $$;
        CREATE FUNCTION parsed(int) RETURNS int IMMUTABLE RETURN $1 + spy('a parsed body');
        CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN $1 * 2;
        CREATE FUNCTION ignoring(text) RETURNS text IMMUTABLE RETURN 'an ignored column';
        CREATE FUNCTION padded(int, int = spy('a default')) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
        CREATE FUNCTION pathed(int) RETURNS int IMMUTABLE LANGUAGE sql SET search_path = public AS $$ SELECT spy('a path') $$;
        CREATE FUNCTION defined() RETURNS int IMMUTABLE SECURITY DEFINER RETURN 1;
        CREATE OPERATOR ### (RIGHTARG = text, FUNCTION = spy); CREATE DOMAIN checked AS int CHECK (spy('a domain') = 1);";
    let index = |on: &str| format!("CREATE INDEX ON $TABLE {on}");
    let running = [
        index("(id) WHERE id > spy('a predicate')"),
        index("(inlined(id))"),
        index("(parsed(id))"),
        index("(spy(ignoring(note)))"),
        index("(spy(note), (id + spy('a second call')))"),
        index("(spy(note || nullif('', '')))"),
        index("(padded(id))"),
        index("((id + (### 'an operator')))"),
        index("((id::checked + 1))"),
        "CREATE STATISTICS ours ON (id + spy('statistics')) FROM $TABLE".into(),
    ];
    let harmless = [
        index("(lower(note)) WHERE id > abs(-1)"),
        index("(spy(note), spy(lower(note)), spy(short), spy(upper(short)))"),
        index("(twice(id), pathed(id), (id + defined()))"),
        index("(id) WHERE m = 'a'"),
    ];
    let table = |(number, ddl): (usize, &String)| {
        let columns = "(id int PRIMARY KEY, note text, short varchar(9), m mood)";
        format!("CREATE TABLE $TABLE {columns}; INSERT INTO $TABLE VALUES (1, 'a', 'b', 'a'); {ddl};")
            .replace("$TABLE", &format!("t{number}"))
    };
    let tables: String = running.iter().chain(&harmless).enumerate().map(table).collect();
    let app = "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app";
    let trio =
        Trio::start_as("ann", &format!("{app}; {SPY} {functions} {tables} RESET ROLE; {READER}"), &REPORTS).await;
    for number in 0..running.len() {
        assert_mentions(&trio.wait_until_set_aside(&format!("t{number}")).await, &["belongs to app"]);
    }
    for number in running.len()..running.len() + harmless.len() {
        trio.assert_same(&format!("t{number}")).await;
    }
    assert_not_spied_on(&trio.postgres);
}

/// Each index or statistics object is on a table of its own, and all belong to `app`. The decoder's user may only read them.
async fn with_a_table_for_each(functions: &str, objects: &[&str]) -> Trio {
    let table = |(number, object): (usize, &&str)| {
        let columns = "(id int PRIMARY KEY, note text, short varchar(9), m mood, data jsonb)";
        format!("CREATE TABLE $TABLE {columns}; INSERT INTO $TABLE VALUES (1, 'a', 'b', 'a', '{{}}'); CREATE {object};")
            .replace("$TABLE", &format!("t{number}"))
    };
    let tables: String = objects.iter().enumerate().map(table).collect();
    let app = "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app";
    Trio::start_as("ann", &format!("{app}; {SPY} {functions} {tables} RESET ROLE; {READER}"), &REPORTS).await
}

#[tokio::test]
async fn so_is_one_whose_planning_would_come_to_it_by_a_cast_or_a_negator_or_within_xml() {
    let functions = "
        DROP CAST (mood AS text); ALTER FUNCTION spell STRICT; CREATE CAST (mood AS text) WITH FUNCTION spell;
        CREATE DOMAIN quoting AS int CHECK (quote_literal('a'::mood) <> '');
        CREATE FUNCTION quoted(int) RETURNS text IMMUTABLE RETURN quote_nullable('a'::mood);
        CREATE FUNCTION differs(int, int) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ SELECT $1 = public.spy('a negator') $$;
        CREATE OPERATOR !== (LEFTARG = int, RIGHTARG = int, FUNCTION = differs);
        CREATE OPERATOR === (LEFTARG = int, RIGHTARG = int, FUNCTION = int4eq, NEGATOR = !==);
        CREATE FUNCTION latter(int, bool) RETURNS bool IMMUTABLE RETURN $2;
        CREATE FUNCTION marked(float8) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN public.spy('xml'); END $$;";
    let objects = [
        "INDEX ON $TABLE ((note || 'a'::mood))",
        "INDEX ON $TABLE ((id::quoting + 1))",
        "INDEX ON $TABLE (quoted(id))",
        "INDEX ON $TABLE (latter(id, NOT id === 2))",
        "STATISTICS ours ON (xmlelement(name a, xmlattributes(marked(pi()) AS b), note)::text) FROM $TABLE",
        "INDEX ON $TABLE (spy(note || NULL))",
        "INDEX ON $TABLE (spy(lower(note || NULL)))",
    ];
    let trio = with_a_table_for_each(functions, &objects).await;
    trio.catch_up(&trio.replica).await;
    assert_not_spied_on(&trio.postgres);
    for number in 0..objects.len() {
        assert_mentions(&trio.wait_until_set_aside(&format!("t{number}")).await, &["belongs to app"]);
    }
}

#[tokio::test]
async fn but_not_one_with_an_index_on_a_function_of_a_field_or_of_two_columns() {
    let objects = [
        "INDEX ON $TABLE (spy(data ->> 'day'), spy(data -> 'order' ->> 'day'), spy(data #>> '{order,day}'))",
        "INDEX ON $TABLE (spy(note || ' ' || short), spy(lower(left(note, 3))))",
        "INDEX ON $TABLE ((note || id))",
    ];
    let trio = with_a_table_for_each("", &objects).await;
    for number in 0..objects.len() {
        trio.assert_same(&format!("t{number}")).await;
    }
    assert_not_spied_on(&trio.postgres);
}

/// One of the tables is read as its owner.
#[tokio::test]
async fn a_table_whose_indexs_function_needs_the_search_path_is_set_aside_with_the_remedy() {
    let functions = "CREATE FUNCTION folded(text) RETURNS text IMMUTABLE RETURN lower($1);
                     CREATE FUNCTION sort_key(text) RETURNS text IMMUTABLE RETURN folded($1);";
    // From PostgreSQL 17, no index can be built with such a function.
    let bare = "CREATE OR REPLACE FUNCTION sort_key(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT folded($1)';";
    let table = |name| {
        format!(
            "CREATE TABLE {name} (id int PRIMARY KEY, note text); INSERT INTO {name} VALUES (1, 'A');
             CREATE INDEX ON {name} (sort_key(note));"
        )
    };
    let owned = "CREATE ROLE app; ALTER TABLE theirs OWNER TO app";
    let trio = Trio::start(&format!("{functions} {} {} {bare} {owned}", table("ours"), table("theirs"))).await;
    for table in ["ours", "theirs"] {
        assert_mentions(&trio.wait_until_set_aside(table).await, &["folded(text)", "SET search_path"]);
    }
    trio.run("ALTER FUNCTION sort_key SET search_path = public").await;
    for table in ["ours", "theirs"] {
        trio.run(&format!("INSERT INTO {table} VALUES (2, 'B')")).await;
        trio.assert_returns(table).await;
    }
}

/// The reader has looked at the catalog, and waits for the table.
#[tokio::test]
async fn an_index_that_is_made_just_before_a_query_does_not_get_our_rights_either() {
    let wide = "INSERT INTO orders SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 40000) g";
    let app = "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app";
    let postgres = source_with(&format!("{app}; {SPY} {ORDERS} {wide}; RESET ROLE; {READER}")).await;
    let tap = Tap::after_checkpoint(&postgres).await;
    let mut decoder = decoder_as("ann", &tap.address, &REPORTS);
    decoder.start();
    tap.allow(5_000_000);
    let (source, owner) = (postgres.connect().await, postgres.connect().await);
    let readers = "SELECT FROM pg_stat_activity WHERE application_name = 'freshet' AND query LIKE '%orders%ctid%'";
    wait_for_row(&source, readers).await;
    sql(&owner, "SET ROLE app; BEGIN; LOCK orders; CREATE INDEX ON orders ((id + spy('a late index')))").await;
    tap.allow(1 << 30);
    let waiting = "SELECT FROM pg_stat_activity WHERE application_name = 'freshet' AND wait_event_type = 'Lock'";
    wait_for_row(&source, waiting).await;
    sql(&owner, "COMMIT").await;
    decoder.wait_until("has copied", |status| status.totals.base_backups > 0).await;
    expect_failure("planning-a-copy-runs-a-users-function", Shows::SometimesSaying("spied on"), async {
        assert_not_spied_on(&postgres)
    })
    .await;
}

#[tokio::test]
async fn the_check_names_those_who_could_have_that_done() {
    let postgres = source_with(&format!(
        "{SPY} {ORDERS} CREATE INDEX ON orders ((id + spy('an index'))); CREATE ROLE app; CREATE ROLE ann;
         CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN $1 * 2;
         CREATE TABLE notes (id int PRIMARY KEY); CREATE STATISTICS doubled ON (twice(id)) FROM notes"
    ))
    .await;
    let url = postgres.url();
    let check = |flags: &[&str]| output_of(freshet().args(["source", "check", "--source", &url]).args(flags));
    assert!(!check(&[]).contains("code run"));
    let owners = "ALTER TABLE orders OWNER TO app; ALTER FUNCTION spy OWNER TO ann; ALTER FUNCTION twice OWNER TO ann";
    sql(&postgres.connect().await, owners).await;
    assert_mentions(&check(&[]), &["code run", "ann, who owns public.twice(integer)"]);
    assert!(!check(&[]).contains("app,"));

    // It might refuse the procedure through which `orders` is read as its owner.
    let trigger = "CREATE FUNCTION pass() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
                   CREATE EVENT TRIGGER pass ON ddl_command_end EXECUTE FUNCTION pass()";
    sql(&postgres.connect().await, trigger).await;
    let named = ["code run", "app, who owns public.orders", "ann, who owns public.spy(text) and 1 more"];
    assert_mentions(&check(&[]), &named);
    assert!(!check(&["--tables", "notes"]).contains("app,"));
}
