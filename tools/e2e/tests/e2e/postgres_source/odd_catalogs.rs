//! Whatever the source's catalog holds, the tables that have no part in it go on.

use tokio_postgres::error::SqlState;

use super::promises::{PGOUTPUT, follow_database, log_in, unless_logged, wait_for_answer, wait_for_row};
use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Node, sql, wait_for};

const COUNT: &str = "SELECT count(*) FROM orders";

/// Wide partitions with long names make as large a description as 3,700 partitions of 100 columns, and sooner.
#[tokio::test]
async fn a_decoder_starts_behind_a_quarter_of_a_million_columns() {
    let mut trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.decoder.kill();
    let columns: String = (0..1500).map(|n| format!("measure_{n:055} int, ")).collect();
    trio.run(&format!("CREATE TABLE p (day int PRIMARY KEY, {columns} id int) PARTITION BY LIST (day)")).await;
    let source = trio.postgres.connect().await;
    for day in 0..180 {
        sql(&source, &format!("CREATE TABLE p{day} PARTITION OF p FOR VALUES IN ({day})")).await;
    }
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.decoder.start();
    wait_for_answer(&trio.replica, COUNT, "1").await;
}

#[tokio::test]
async fn a_huge_comment_costs_no_copy() {
    let trio = Trio::start_with(&format!("{ORDERS} CREATE ROLE guest LOGIN"), &PGOUTPUT).await;
    let guest = log_in(&trio.postgres, "guest", "postgres").await;
    let comment = "DO $$ BEGIN EXECUTE format('COMMENT ON TABLE mine IS %L', repeat('x', 70000000)); END $$";
    sql(&guest, &format!("CREATE TEMP TABLE mine (); {comment}")).await;
    trio.run("CREATE TABLE later (id int PRIMARY KEY)").await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM pg_class WHERE relname = 'later'", "1").await;
    assert!(!trio.decoder.log().contains("afresh"));
    assert_eq!(trio.copies().await, 1);
}

#[tokio::test]
async fn a_default_that_is_not_utf8_stops_no_other_table() {
    let postgres = source_with("CREATE DATABASE legacy ENCODING SQL_ASCII TEMPLATE template0").await;
    let source = log_in(&postgres, "freshet", "legacy").await;
    sql(&source, &format!("{ORDERS} CREATE TABLE shops (id int PRIMARY KEY)")).await;
    let trio = follow_database(postgres, "legacy", &PGOUTPUT).await;
    sql(&source, r"ALTER TABLE shops ADD kind text DEFAULT E'caf\351'").await;
    sql(&source, "INSERT INTO orders VALUES (1)").await;
    wait_for_answer(&trio.replica, COUNT, "1").await;
}

#[tokio::test]
async fn a_name_that_is_not_utf8_stops_no_other_table() {
    let postgres = source_with("CREATE DATABASE legacy ENCODING SQL_ASCII TEMPLATE template0").await;
    let source = log_in(&postgres, "freshet", "legacy").await;
    sql(&source, &format!("{ORDERS} CREATE TABLE shops (id int PRIMARY KEY)")).await;
    let trio = follow_database(postgres, "legacy", &PGOUTPUT).await;
    wait_for_answer(&trio.replica, COUNT, "0").await;
    let alter = |change| format!(r"DO $$ BEGIN EXECUTE format('ALTER TABLE shops {change}', E'caf\351'); END $$");
    sql(&source, &alter("ADD %I text")).await;
    sql(&source, "INSERT INTO orders VALUES (1)").await;
    wait_for_answer(&trio.replica, COUNT, "1").await;
    sql(&source, &alter("RENAME %I TO cafe")).await;
    wait_for_answer(&trio.replica, "SELECT count(cafe) FROM shops", "0").await;
}

/// Each `%I` and `%L` stands for the name.
fn with_name(statements: &str, name: &str) -> String {
    let statements = statements.replace("%I", "%1$I").replace("%L", "%1$L");
    format!("DO $do$ BEGIN EXECUTE format($sql${statements}$sql$, E'{name}'); END $do$")
}

#[tokio::test]
async fn a_byte_that_is_no_character_in_any_name_costs_only_its_table() {
    let stories = [
        ("ALTER TABLE shops RENAME kind TO %I", "ALTER TABLE shops RENAME %I TO kind"),
        ("ALTER TABLE shops RENAME TO %I; UPDATE %I SET id = id + 1", "ALTER TABLE %I RENAME TO shops"),
        ("CREATE SCHEMA %I; ALTER TABLE shops SET SCHEMA %I", "ALTER TABLE %I.shops SET SCHEMA public"),
        ("ALTER TYPE kind RENAME VALUE 'bar' TO %L", "ALTER TYPE kind RENAME VALUE %L TO 'bar'"),
        ("ALTER TYPE kind RENAME TO %I; UPDATE shops SET id = id + 1", "ALTER TYPE %I RENAME TO kind"),
    ];
    let others = "CREATE VIEW %I AS SELECT 1 AS %I; CREATE FUNCTION %I() RETURNS int RETURN 1; CREATE ROLE %I;
                  CREATE COLLATION %I FROM \"C\"; CREATE TABLE %I.other (id int PRIMARY KEY); CREATE SEQUENCE %I.%I;
                  ALTER TABLE orders OWNER TO %I";
    for (encoding, bad, read) in
        [("SQL_ASCII", r"\351", "pgoutput"), ("WIN1252", r"\201", "pgoutput"), ("SQL_ASCII", r"\351", "wal")]
    {
        let create = format!("CREATE DATABASE legacy ENCODING {encoding} LOCALE 'C' TEMPLATE template0");
        let postgres = source_with(&create).await;
        let (source, name) = (log_in(&postgres, "freshet", "legacy").await, format!("caf{bad}"));
        let tables = "CREATE TYPE kind AS ENUM ('bar'); CREATE TABLE shops (id int PRIMARY KEY, kind kind);
                      INSERT INTO shops VALUES (1, 'bar'); CREATE TABLE cafés (é int PRIMARY KEY)";
        sql(&source, &format!("{ORDERS} {tables}")).await;
        let mut trio = follow_database(postgres, "legacy", &["--read", read]).await;
        let aside = "SELECT count(*) FROM freshet_tables WHERE state = 'set aside'";
        for (count, (spoil, mend)) in (1..).zip(stories) {
            sql(&source, &format!("{}; INSERT INTO cafés VALUES ({count})", with_name(spoil, &name))).await;
            wait_for_answer(&trio.replica, "SELECT count(é) FROM cafés", &count.to_string()).await;
            wait_for_answer(&trio.replica, aside, "1").await;
            wait_for("its withdrawal", async || {
                let published = sql(&source, "SELECT count(*) FROM pg_publication_rel").await;
                (read == "wal" || published == ["2"]).then_some(())
            })
            .await;
            sql(&source, &with_name(mend, &name)).await;
            let shop = "SELECT id || ' ' || kind::text FROM shops";
            wait_for_answer(&trio.replica, shop, &sql(&source, shop).await[0]).await;
        }
        sql(&source, &format!("{}; INSERT INTO orders VALUES (1)", with_name(others, &name))).await;
        wait_for_answer(&trio.replica, COUNT, "1").await;
        trio.decoder.restart().await;
        sql(&source, "INSERT INTO orders VALUES (2)").await;
        wait_for_answer(&trio.replica, COUNT, "2").await;
        assert!(!trio.decoder.log().contains("afresh"));

        trio.decoder.wipe();
        trio.decoder.start();
        sql(&source, "INSERT INTO orders VALUES (3)").await;
        wait_for_answer(&trio.replica, COUNT, "3").await;
    }
}

#[tokio::test]
async fn a_name_with_no_unicode_equivalent_stops_no_other_table() {
    let postgres = source_with("CREATE DATABASE legacy ENCODING EUC_JP LOCALE 'C' TEMPLATE template0").await;
    let source = log_in(&postgres, "freshet", "legacy").await;
    sql(&source, &format!("{ORDERS} CREATE TABLE shops (id int PRIMARY KEY)")).await;
    let trio = follow_database(postgres, "legacy", &PGOUTPUT).await;
    wait_for_answer(&trio.replica, COUNT, "0").await;
    sql(&source, &with_name("ALTER TABLE shops ADD %I text; INSERT INTO orders VALUES (1)", r"\251\241")).await;
    wait_for_answer(&trio.replica, COUNT, "1").await;
    sql(&source, &with_name("ALTER TABLE shops RENAME %I TO 円", r"\251\241")).await;
    wait_for_answer(&trio.replica, "SELECT count(円) FROM shops", "0").await;
}

#[tokio::test]
async fn in_utf8_the_last_characters_of_unicode_are_like_any_other() {
    let name = "caf\u{10ffe9}";
    let postgres = source_with(&format!("{ORDERS} CREATE ROLE {name}")).await;
    let (source, trio) = (postgres.connect().await, follow_database(postgres, "postgres", &PGOUTPUT).await);
    sql(&source, &format!("CREATE TABLE {name} (id int PRIMARY KEY); ALTER TABLE {name} OWNER TO {name}")).await;
    sql(&source, &format!("INSERT INTO {name} VALUES (1)")).await;
    wait_for_answer(&trio.replica, &format!("SELECT count(*) FROM {name}"), "1").await;
    assert!(!trio.decoder.log().contains("read with our user's own rights"));

    sql(&source, &format!("ALTER TABLE {name} REPLICA IDENTITY NOTHING")).await;
    let update = format!("UPDATE {name} SET id = 2");
    wait_for("its withdrawal", async || source.batch_execute(&update).await.ok()).await;
}

/// `EUC_JP` has two codes for `≒`, and a client that speaks UTF-8 can name only the other.
#[tokio::test]
async fn a_name_that_comes_back_as_another_sets_its_table_aside() {
    let postgres = source_with("CREATE DATABASE legacy ENCODING EUC_JP LOCALE 'C' TEMPLATE template0").await;
    let (source, name) = (log_in(&postgres, "freshet", "legacy").await, r"a\255\360");
    sql(&source, "CREATE TABLE a≒ (id int PRIMARY KEY); CREATE TABLE shops (id int PRIMARY KEY)").await;
    let trio = follow_database(postgres, "legacy", &PGOUTPUT).await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM shops", "0").await;

    let rename = "ALTER TABLE shops RENAME TO %I; INSERT INTO %I VALUES (1), (2); INSERT INTO a≒ VALUES (7)";
    sql(&source, &with_name(rename, name)).await;
    wait_for_answer(&trio.replica, "SELECT sum(id) FROM a≒", "7").await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM freshet_tables WHERE state = 'set aside'", "1").await;
    wait_for_row(&source, "SELECT FROM pg_publication_rel HAVING count(*) = 1").await;

    let mend = "ALTER TABLE %I RENAME TO shops; CREATE ROLE %I; ALTER TABLE shops OWNER TO %I";
    sql(&source, &with_name(mend, name)).await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM shops", "2").await;
    assert!(!trio.decoder.log().contains("read with our user's own rights"));
}

/// The write is in the name's transaction, so it comes before the table can be withdrawn.
#[tokio::test]
async fn a_write_with_such_a_name_or_value_has_no_other_table_copied() {
    for write in ["ALTER TABLE shops ADD %I text; INSERT INTO shops VALUES (1)", "INSERT INTO shops VALUES (1, %L)"] {
        let postgres = source_with("CREATE DATABASE legacy ENCODING EUC_JP LOCALE 'C' TEMPLATE template0").await;
        let source = log_in(&postgres, "freshet", "legacy").await;
        sql(&source, &format!("{ORDERS} CREATE TABLE shops (id int PRIMARY KEY, name text)")).await;
        let trio = follow_database(postgres, "legacy", &PGOUTPUT).await;
        wait_for_answer(&trio.replica, "SELECT count(*) FROM shops", "0").await;
        sql(&source, &with_name(write, r"\251\241")).await;
        sql(&source, "INSERT INTO orders VALUES (1)").await;
        wait_for_answer(&trio.replica, COUNT, "1").await;
        let state = "SELECT state FROM freshet_tables WHERE table_name = 'shops'";
        wait_for_answer(&trio.replica, state, "set aside").await;
        assert_eq!(trio.copies().await, 1);
    }
}

/// The source holds two keys, and would send both as the same.
#[tokio::test]
async fn the_rarer_of_two_codes_in_a_value_sets_its_table_aside() {
    let twins = [
        ("EUC_JP", r"\242\342", r"\255\360"),
        ("EUC_TW", r"\304\241", r"\216\241\304\241"),
        ("EUC_JIS_2004", r"\251\334", r"\253\304"),
    ];
    for (encoding, usual, rare) in twins {
        let create = format!("CREATE DATABASE legacy ENCODING {encoding} LOCALE 'C' TEMPLATE template0");
        let postgres = source_with(&create).await;
        let (source, tables) = (log_in(&postgres, "freshet", "legacy").await, ["copied", "streamed", "defaulted"]);
        for table in tables {
            sql(
                &source,
                &format!("CREATE TABLE {table} (k text PRIMARY KEY); INSERT INTO {table} VALUES (E'{usual}')"),
            )
            .await;
        }
        sql(&source, &format!("INSERT INTO copied VALUES (E'{rare}')")).await;
        let trio = follow_database(postgres, "legacy", &PGOUTPUT).await;
        wait_for_answer(&trio.replica, "SELECT count(*) FROM streamed, defaulted", "1").await;
        sql(&source, &format!("INSERT INTO streamed VALUES (E'{rare}')")).await;
        sql(&source, &format!("ALTER TABLE defaulted ADD v text DEFAULT E'{rare}'")).await;
        wait_for_answer(&trio.replica, "SELECT count(*) FROM freshet_tables WHERE state = 'set aside'", "3").await;

        sql(&source, &format!("DELETE FROM copied WHERE k = E'{rare}'")).await;
        wait_for_answer(&trio.replica, "SELECT k FROM copied", &sql(&source, "SELECT k FROM copied").await[0]).await;
        assert_eq!(trio.copies().await, 1);
    }
}

#[tokio::test]
async fn a_view_with_the_rarer_code_is_not_read_as_if_it_had_the_other() {
    let postgres = source_with("CREATE DATABASE legacy ENCODING EUC_JP LOCALE 'C' TEMPLATE template0").await;
    let schema = r"CREATE TABLE signs (k text PRIMARY KEY); INSERT INTO signs VALUES ('≒');
                   CREATE VIEW rare AS SELECT * FROM signs WHERE k = E'\255\360';
                   CREATE VIEW 普通 AS SELECT * FROM signs WHERE k = '≒'";
    sql(&log_in(&postgres, "freshet", "legacy").await, schema).await;
    let trio = follow_database(postgres, "legacy", &PGOUTPUT).await;
    wait_for_answer(&trio.replica, "SELECT k FROM 普通", "≒").await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM pg_class WHERE relname = '普通'", "1").await;
    let refusal = trio.replica.connect().await.simple_query("SELECT * FROM rare").await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::OBJECT_IN_USE));
}

#[tokio::test]
async fn every_other_character_of_the_euc_family_is_copied_and_streamed() {
    for encoding in ["EUC_JP", "EUC_TW", "EUC_JIS_2004", "EUC_CN", "EUC_KR"] {
        let create = format!("CREATE DATABASE legacy ENCODING {encoding} LOCALE 'C' TEMPLATE template0");
        let postgres = source_with(&create).await;
        let source = log_in(&postgres, "freshet", "legacy").await;
        // From the other side than the decoder's list. It leaves out what may end a pair.
        let fill = r#"
            CREATE ROLE scribe; CREATE TABLE 文 (文 int PRIMARY KEY, nothing text, word text); ALTER TABLE 文 OWNER TO scribe;
            DO $$ DECLARE utf8 bytea; BEGIN FOR n IN 160..65535 LOOP
                CONTINUE WHEN n IN (741, 745, 768, 769);
                utf8 := decode(to_hex(CASE WHEN n < 2048 THEN x'c080'::int + (n >> 6 << 8)
                                           ELSE x'e08080'::int + (n >> 12 << 16) + ((n >> 6 & 63) << 8) END + (n & 63)), 'hex');
                BEGIN
                    INSERT INTO 文 SELECT n, NULL, word || '"' || word FROM convert_from(utf8, 'UTF8') AS word
                    WHERE convert_to(word, 'UTF8') = utf8;
                EXCEPTION WHEN data_exception THEN END;
            END LOOP; END $$"#;
        sql(&source, fill).await;
        let trio = follow_database(postgres, "legacy", &PGOUTPUT).await;
        sql(&source, "INSERT INTO 文 SELECT -文, nothing, word FROM 文").await;
        let (count, all) = ("SELECT count(*) FROM 文", "SELECT * FROM 文 ORDER BY 文");
        wait_for_answer(&trio.replica, count, &sql(&source, count).await[0]).await;
        assert_eq!(sql(&trio.replica.connect().await, all).await, sql(&source, all).await);
        assert!(!trio.decoder.log().contains("has been copied"));
    }
}

#[tokio::test]
async fn a_byte_that_is_no_character_in_a_default_or_an_expression_costs_only_its_table() {
    for (encoding, good, bad) in [("SQL_ASCII", "é€𝄞", r"\351"), ("WIN1252", "é€", r"\201")] {
        let create = format!("CREATE DATABASE legacy ENCODING {encoding} LOCALE 'C' TEMPLATE template0");
        let postgres = source_with(&create).await;
        let source = log_in(&postgres, "freshet", "legacy").await;
        let tables = "CREATE TABLE shops (id int PRIMARY KEY); INSERT INTO shops VALUES (1)";
        sql(&source, &format!("{ORDERS} INSERT INTO orders VALUES (1); {tables}")).await;
        let trio = follow_database(postgres, "legacy", &PGOUTPUT).await;
        wait_for_answer(&trio.replica, COUNT, "1").await;
        let changes = format!(
            "ALTER TABLE shops ADD kind text DEFAULT E'caf{bad}'; ALTER TABLE orders ADD mark text DEFAULT '{good}';
             CREATE TABLE signs (id int PRIMARY KEY, name text, sign text GENERATED ALWAYS AS (name || E'{bad}') STORED)"
        );
        sql(&source, &changes).await;
        wait_for_answer(&trio.replica, "SELECT mark FROM orders", good).await;
        let state = "SELECT state FROM freshet_tables WHERE table_name = 'shops'";
        wait_for_answer(&trio.replica, state, "set aside").await;
        sql(&source, "UPDATE shops SET kind = 'cafe'").await;
        wait_for_answer(&trio.replica, "SELECT kind FROM shops", "cafe").await;
        assert_eq!((trio.copies().await, trio.copies_of("orders")), (1, 0));
    }
}

#[tokio::test]
async fn a_default_with_no_unicode_equivalent_stops_no_other_table() {
    let postgres = source_with("CREATE DATABASE legacy ENCODING EUC_JP LOCALE 'C' TEMPLATE template0").await;
    let source = log_in(&postgres, "freshet", "legacy").await;
    sql(&source, &format!("{ORDERS} CREATE TABLE shops (id int PRIMARY KEY)")).await;
    let trio = follow_database(postgres, "legacy", &PGOUTPUT).await;
    sql(&source, r"ALTER TABLE shops ADD kind text DEFAULT E'\251\241'").await;
    sql(&source, "INSERT INTO orders VALUES (1)").await;
    wait_for_answer(&trio.replica, COUNT, "1").await;

    let changes = r"ALTER TABLE orders ADD mark text DEFAULT '円', ADD blank text DEFAULT '';
        CREATE TABLE prices (id int PRIMARY KEY, name text, tag text GENERATED ALWAYS AS (name || '円') STORED);
        CREATE TABLE signs (id int PRIMARY KEY, name text, sign text GENERATED ALWAYS AS (name || E'\251\241') STORED);
        INSERT INTO prices VALUES (1, '百')";
    sql(&source, changes).await;
    wait_for_answer(&trio.replica, "SELECT mark || blank || tag FROM orders, prices", "円百円").await;
    assert_eq!((trio.copies().await, trio.copies_of("orders")), (1, 0));
}

#[tokio::test]
async fn a_column_that_is_generated_from_tableoid_stops_no_other_table() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.run("CREATE TABLE odd (id int PRIMARY KEY, origin oid GENERATED ALWAYS AS (tableoid) STORED)").await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    wait_for_answer(&trio.replica, COUNT, "1").await;
    trio.run("INSERT INTO odd VALUES (7)").await;
    wait_for_answer(&trio.replica, "SELECT id FROM odd", "7").await;
}

#[tokio::test]
async fn many_columns_of_a_large_enum_stop_no_other_table() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    let labels: Vec<_> = (0..3000).map(|n| format!("'{n:05} {}'", "x".repeat(40))).collect();
    let columns: String = (0..160).map(|n| format!(", q{n} code")).collect();
    let replica = trio.replica.connect().await;
    trio.run(&format!("CREATE TYPE code AS ENUM ({})", labels.join(", "))).await;
    trio.run(&format!("CREATE TABLE survey (id int PRIMARY KEY {columns})")).await;
    wait_for("the table to be copied or set aside", async || {
        let refusal = replica.simple_query("SELECT id FROM survey").await.err();
        refusal.is_none_or(|it| it.code() == Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE)).then_some(())
    })
    .await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    wait_for_answer(&trio.replica, COUNT, "1").await;
    assert!(trio.wait_until_set_aside("survey").await.contains("labels"));

    let drops: Vec<_> = (1..160).map(|n| format!("DROP q{n}")).collect();
    trio.run(&format!("INSERT INTO survey VALUES (1, {}); ALTER TABLE survey {}", labels[7], drops.join(", "))).await;
    trio.assert_returns("survey").await;
    let additions: Vec<_> = (1..160).map(|n| format!("ADD q{n} code")).collect();
    trio.run(&format!("ALTER TABLE survey {}; UPDATE survey SET q9 = q0", additions.join(", "))).await;
    assert!(trio.wait_until_set_aside("survey").await.contains("labels"));
    assert_eq!(trio.copies().await, 1);
}

#[tokio::test]
async fn tables_whose_definitions_only_just_fit_are_copied_together() {
    let labels: Vec<_> = (0..3000).map(|n| format!("'{n:060}'")).collect();
    let columns: String = (0..84).map(|n| format!(", q{n} code")).collect();
    let trio = Trio::start_with(&format!("{ORDERS} CREATE TYPE code AS ENUM ({})", labels.join(", ")), &PGOUTPUT).await;
    let create = |table| {
        format!("CREATE TABLE {table} (id int PRIMARY KEY {columns}); INSERT INTO {table} VALUES (1, {});", labels[7])
    };
    let tables = ["spring", "summer", "autumn"];
    trio.run(&tables.map(create).concat()).await;
    for table in tables {
        let query = format!("SELECT count(q0) FROM {table}");
        unless_logged(&trio.decoder, "panicked", wait_for_answer(&trio.replica, &query, "1")).await;
    }
}

#[tokio::test]
async fn many_tables_of_a_huge_enum_stop_no_other_table() {
    let make = "DO $$ BEGIN EXECUTE format('CREATE TYPE code AS ENUM (%s)', (
                    SELECT string_agg(quote_literal(encode(sha384(int4send(n)), 'base64')::name), ', ')
                    FROM generate_series(1, 20000) AS n)); END $$";
    let trio = Trio::start_with(&format!("{ORDERS} {make}"), &PGOUTPUT).await;
    let tables: String = (0..45).map(|n| format!("CREATE TABLE t{n} (id int PRIMARY KEY, q code);")).collect();
    trio.run(&tables).await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM freshet_tables", "46").await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    wait_for_answer(&trio.replica, COUNT, "1").await;
}

#[tokio::test]
async fn a_second_decoder_stands_by_behind_many_tables_of_a_huge_enum() {
    let make = "DO $$ BEGIN EXECUTE format('CREATE TYPE code AS ENUM (%s)', (
                    SELECT string_agg(quote_literal(encode(sha384(int4send(n)), 'base64')::name), ', ')
                    FROM generate_series(1, 20000) AS n)); END $$;";
    let tables: String = (0..45).map(|n| format!("CREATE TABLE t{n} (id int PRIMARY KEY, q code);")).collect();
    let postgres = source_with(&format!("{ORDERS} {make}")).await;
    let [mut decoder, mut standby] = [(); 2].map(|()| decoder_at(&postgres.address, &PGOUTPUT));
    let both = format!("{},{}", decoder.peer_address, standby.peer_address);
    [&mut decoder, &mut standby].into_iter().for_each(|node| node.flags.extend(["--decoders".into(), both.clone()]));
    decoder.restart().await;
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.run(&tables).await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM freshet_tables", "46").await;
    let received = trio.decoder.status().await.received;
    standby.start();
    let is_ready = async { drop(standby.wait_until("stands by", |it| it.ready && it.received >= received).await) };
    unless_logged(&standby, "failed its checksum", is_ready).await;
}
