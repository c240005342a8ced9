//! No error that only a replica has steers a function's answer, or passes for the source's.

use super::Login;
use crate::postgres_source::Trio;

const READINGS: &str = "CREATE TABLE readings (id int PRIMARY KEY, reading text);
    INSERT INTO readings VALUES (1, 'n/a'), (2, '41'), (3, '42');";

/// A function of a text `it`, with an integer `n`, that gives -1 for any error in its body.
fn guarded(name: &str, body: &str) -> String {
    format!(
        "CREATE FUNCTION {name}(it text DEFAULT '') RETURNS text LANGUAGE plpgsql STABLE AS $$
         DECLARE n int; BEGIN {body}; RETURN n; EXCEPTION WHEN OTHERS THEN RETURN -1; END $$;"
    )
}

async fn assert_alike(functions: &[String], everyday: &[&str], rare: &[&str]) {
    let trio = Trio::start(&format!("{READINGS} {}", functions.concat())).await;
    Login { trio: &trio, user: "freshet" }.assert_alike(everyday, rare).await;
}

#[tokio::test]
async fn no_handler_catches_the_error_of_a_row_that_was_read_ahead() {
    let functions = [
        guarded("latest", "SELECT reading::int INTO n FROM readings ORDER BY id DESC"),
        guarded("earliest", "SELECT reading::int INTO n FROM readings ORDER BY id"),
        guarded("of_series", "SELECT 6 / (3 - k) INTO n FROM generate_series(1, 3) k"),
        guarded("of_total", "SELECT 6 / (sum(k) - 6) INTO n FROM generate_series(1, 3) k"),
        "CREATE FUNCTION numbers(list text) RETURNS SETOF int LANGUAGE plpgsql AS $$
         BEGIN RETURN QUERY SELECT part::int FROM unnest(string_to_array(list, ',')) part; EXCEPTION WHEN OTHERS THEN END $$"
            .to_owned(),
    ];
    let everyday = ["SELECT latest()", "SELECT earliest()", "SELECT of_total()", "SELECT * FROM numbers('1,2')"];
    assert_alike(&functions, &everyday, &["SELECT of_series()", "SELECT * FROM numbers('1,2,x,4')"]).await;
}

#[tokio::test]
async fn no_handler_catches_the_error_of_a_text_that_the_source_reads() {
    let types = ["inet", "time", "float8", "timestamp", "int", "uuid", "jsonb", "date"];
    let functions = types.map(|ty| guarded(&format!("try_{ty}"), &format!("RETURN it::{ty}")));
    let everyday = [
        "SELECT try_inet('nowhere'), try_inet('999.1.1.1'), try_time('never'), try_float8('1,5'), try_int('1.5')",
        "SELECT try_uuid('12'), try_jsonb('{1'), try_date('2024-02-30'), try_date('')",
    ];
    let rare = [
        "SELECT try_inet('10/8')",
        "SELECT try_inet('192.168.001.010')",
        "SELECT try_time('allballs')",
        "SELECT try_float8('0x10')",
        "SELECT try_timestamp('294270-01-01')",
    ];
    assert_alike(&functions, &everyday, &rare).await;
}

#[tokio::test]
async fn no_answer_depends_on_a_replicas_own_words() {
    let function = |name: &str, handler: &str| {
        format!(
            "CREATE FUNCTION {name}(it jsonb) RETURNS text LANGUAGE plpgsql AS $$
             BEGIN RETURN 1 / jsonb_array_length(it); EXCEPTION WHEN OTHERS THEN {handler}; END $$;"
        )
    };
    let functions =
        [function("told", "RETURN SQLERRM"), function("logged", "RAISE NOTICE '%', SQLERRM; RETURN SQLSTATE")];
    assert_alike(&functions, &["SELECT told('[]')", "SELECT logged('7')"], &["SELECT told('7')"]).await;
}

#[tokio::test]
async fn what_a_replica_lacks_is_not_blamed_on_the_function() {
    let functions = "
        ALTER DATABASE postgres SET plpgsql.variable_conflict = use_column;
        CREATE FUNCTION ids() RETURNS TABLE (id int) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT id FROM readings; END';
        CREATE FUNCTION depth(n int) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
            BEGIN RETURN (SELECT 1 + coalesce(sum(depth(n - k)), 0) FROM generate_series(1, least(n, 1)) k); END $$";
    assert_alike(&[functions.into()], &["SELECT depth(5)"], &["SELECT * FROM ids() ORDER BY 1", "SELECT depth(40)"])
        .await;
}
