//! A loop that goes through an array does not copy it at each turn, and still gives the source's values.

use super::Login;
use crate::postgres_source::Trio;

fn function(name: &str, declarations: &str, body: &str) -> String {
    format!(
        "CREATE FUNCTION {name}(n int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE {declarations}; BEGIN {body}; END $$;"
    )
}

/// With a copy at each turn, each of these calls would decode some 10^10 elements.
#[tokio::test]
async fn a_loop_fills_and_reads_a_long_array() {
    let (series, digest) = ("a int[] := ARRAY(SELECT generate_series(1, n))", "RETURN md5(a::text)");
    let functions = [
        function("filled", "a int[]", &format!("FOR i IN 1..n LOOP a[i] := i; END LOOP; {digest}")),
        function("downwards", "a text[]", &format!("FOR i IN REVERSE n..1 LOOP a[i] := i; END LOOP; {digest}")),
        function("appended", "a int[]", &format!("FOR i IN 1..n LOOP a := a || i; END LOOP; {digest}")),
        function("summed", &format!("{series}; s int8 := 0"), "FOR i IN 1..n LOOP s := s + a[i]; END LOOP; RETURN s"),
        function(
            "reversed",
            &format!("{series}; kept int"),
            &format!(
                "FOR i IN 1..n / 2 LOOP kept := a[i]; a[i] := a[n - i + 1]; a[n - i + 1] := kept; END LOOP; {digest}"
            ),
        ),
    ];
    let trio = Trio::start(&format!("CREATE TABLE t (id int PRIMARY KEY); {}", functions.concat())).await;
    let calls = ["filled", "downwards", "appended", "summed", "reversed"]
        .map(|name| format!("SET statement_timeout = '10min';; SELECT {name}(150000)"));
    Login { trio: &trio, user: "freshet" }.assert_alike(&calls.each_ref().map(String::as_str), &[]).await;
}

#[tokio::test]
async fn an_array_that_is_changed_in_place_has_the_sources_values() {
    let bodies = [
        "a[n + 5] := 1; a[-3] := 2; RETURN concat(a, a[-3], a[-4], a[n + 4], a[n + 6], array_lower(a, 1), cardinality(a))",
        "a[2] := 0; b := a; a[2] := 9; b[3] := 8; RETURN concat(a, b, a[2] + b[2], a[a[2]], a[NULL], a[2:3], a[1][1])",
        "a[1] := 0; a := ARRAY[7]; a[2] := a[1]; b := b || a; RETURN concat(a, b, array_length(a, 1), array_length(a, 2))",
        "a[1] := 0; a := NULL; RETURN concat(a IS NULL, a[1], cardinality(a))",
        "a[0] := 0; a := a || ARRAY[1, 2]; a := array_append(a, a[0]); a := a || NULL::int[]; a := a || NULL::int; RETURN a",
        "a := a || 1.5; a := a || a; a := a || cardinality(a); RETURN a",
        "a := a || ARRAY[b, b]; RETURN concat(a, a[1], a[2][2], cardinality(a))",
        "a[1] := 5; BEGIN a[2] := 6; a[3] := 'x'; EXCEPTION WHEN others THEN a[4] := 7; END; RETURN a",
        "a[1] := 5; RETURN CASE WHEN n > 0 THEN a[1] ELSE a[n / (n - n)] END",
        "a[1] := 5; RETURN a[n * 2147483647]",
        "a[1] := 2; RETURN (SELECT string_agg(DISTINCT (id + a[1])::text, ',' ORDER BY (id + a[1])::text) FROM t WHERE id < a[n])",
        "WHILE cardinality(a) < 2 * n LOOP a[array_upper(a, 1) + 1] := array_length(a, 1); END LOOP; RETURN a",
        "FOR i IN 1..n LOOP p.amounts[i] := i / 7.0; amounts[i] := i / 7.0; amounts := amounts || 0.555; END LOOP; RETURN concat(p, amounts)",
        "FOR i IN 1..n LOOP names[i] := repeat('x', 30 + i); names := names || repeat('y', 70)::name; END LOOP; RETURN names",
    ];
    let declarations = "a int[] := ARRAY(SELECT generate_series(1, n)); b int[] := a; names name[];
        p prices; amounts prices.amounts%TYPE";
    let functions = bodies.iter().zip(0..).map(|(body, number)| function(&format!("f{number}"), declarations, body));
    let trio = Trio::start(&format!(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2);
         CREATE TABLE prices (id int PRIMARY KEY, amounts numeric(8, 2)[]); {}",
        String::from_iter(functions)
    ))
    .await;
    let calls = Vec::from_iter((0..bodies.len()).flat_map(|it| [3, 60].map(|n| format!("SELECT f{it}({n})"))));
    let calls = Vec::from_iter(calls.iter().map(String::as_str));
    Login { trio: &trio, user: "freshet" }.assert_alike(&calls, &[]).await;
}
