//! Rows and values as the source stores them.

use futures::SinkExt;

use super::super::Trio;
use crate::harness::{sql, wait_for};

/// Each type with some values. A row takes one from each.
const TYPES: [(&str, &str); 29] = [
    ("bool", "true, false"),
    ("int2", "-32768, 0, 32767"),
    ("int8", "-9223372036854775808, 1, 9223372036854775807"),
    ("int4", "-2147483648, 7"),
    ("float4", "'NaN', '-0', 1.1, '1e-45', '-Infinity'"),
    ("float8", "'-NaN', 'Infinity'::float8 - 'Infinity', 0.1, '-0', '1e308', '5e-324'"),
    (
        "numeric",
        "0, 0.000, -1.50, 10000, 1e-63, -1e-64, 1e255, 1e256, -1e-256, 123456789.000000001, 1e3000 + 1, 'NaN', 'Infinity', '-Infinity'",
    ),
    ("numeric(12, 2)", "0, -0.01, 9999999999.99"),
    (
        "text",
        "'', 'é𝄞', repeat('a', 126), repeat('b', 127), repeat('compressed', 900), noise(3000), repeat(noise(3000), 9)",
    ),
    ("varchar", "repeat('compressed', 900), repeat(noise(3000), 9)"),
    ("char(5)", "'', 'ab'"),
    ("varchar(9)", "'a b '"),
    ("bytea", r"'', '\x00ff', noise(5000)::bytea"),
    ("date", "'2027-01-05', '4713-01-01 BC', 'infinity', '-infinity'"),
    ("timestamp", "'1999-12-31 23:59:59.999999', 'infinity', '0001-01-01 BC'"),
    ("timestamptz", "'2027-01-05 01:02:03+05', '-infinity'"),
    ("time", "'00:00', '24:00', '12:34:56.789'"),
    ("interval", "'1 year -2 mons 3 days -04:05:06.7', '0'"),
    ("uuid", "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'"),
    ("json", r#"'{"b":  1, "a": [ ]}'"#),
    (
        "jsonb",
        r#"'null', '"a\n\u0001\u007f\"é"', '1e40', '[]', '{}', '{"bb": [1.50, {"x": true}, "s", [-2]], "a": null, "c": false}',
           (SELECT jsonb_object_agg('k' || g, jsonb_build_array(g, noise(g))) FROM generate_series(1, 100) g)"#,
    ),
    ("inet", "'10.0.0.1/8', '::1'"),
    ("cidr", "'10.0.0.0/8', '::/0'"),
    ("mood", "'low', 'high'"),
    ("price", "1.5"),
    ("name", "'', 'a name'"),
    ("oid", "4294967295"),
    ("macaddr", "'08:00:2b:01:02:0f'"),
    ("varbit", "B'', B'101000001'"),
];
/// Those at the end of [`TYPES`], whose arrays are opaque.
const OPAQUE: usize = 4;

/// A table with no key finds a row by its bytes, so a delete works only if the stream and the copy agree on them.
#[tokio::test]
async fn every_stored_value_is_the_value_that_a_copy_reads() {
    let (mut columns, mut values) = (vec!["id int".to_owned()], vec!["g".to_owned()]);
    for (index, (ty, samples)) in TYPES.into_iter().enumerate() {
        let all = format!("(ARRAY[{samples}, NULL]::{ty}[])");
        columns.push(format!("c{index} {ty}"));
        values.push(format!("{all}[1 + g % cardinality({all})]"));
        if index < TYPES.len() - OPAQUE {
            columns.push(format!("a{index} {ty}[]"));
            values.push(format!(
                "CASE g % 4 WHEN 0 THEN {all} WHEN 1 THEN {all}[:g / 4] WHEN 2 THEN ARRAY[{all}, {all}] END"
            ));
        }
    }
    let fill = |first| {
        format!("INSERT INTO every SELECT {} FROM generate_series({first}, {first} + 29) g;", values.join(", "))
    };
    let trio = Trio::reading_wal(&format!(
        "CREATE TYPE mood AS ENUM ('low', 'high');
         CREATE DOMAIN price AS numeric(10, 2);
         CREATE FUNCTION noise(int) RETURNS text
             RETURN (SELECT left(string_agg(md5(g::text), ''), $1) FROM generate_series(0, $1 / 32) g);
         CREATE TABLE every ({}); ALTER TABLE every REPLICA IDENTITY FULL;
         DO $$ BEGIN ALTER TABLE every ALTER c9 SET COMPRESSION lz4; EXCEPTION WHEN feature_not_supported THEN END $$;
         {}",
        columns.join(", "),
        fill(0)
    ))
    .await;
    for change in [&fill(30), "UPDATE every SET id = id + 100, a3 = '[-2:-1]={1,NULL}'", "DELETE FROM every"] {
        trio.run(change).await;
        trio.assert_streamed("every").await;
    }
}

#[tokio::test]
async fn long_values_come_with_their_rows_or_stay_as_they_were() {
    let trio = Trio::reading_wal(
        "CREATE TABLE pages (id int PRIMARY KEY, n int, body text, other text);
         ALTER TABLE pages ALTER body SET STORAGE EXTERNAL, ALTER other SET STORAGE EXTERNAL;
         CREATE TABLE titles (title text PRIMARY KEY, n int);
         ALTER TABLE titles ALTER title SET STORAGE EXTERNAL",
    )
    .await;
    let source = trio.postgres.connect().await;
    let mut copy = std::pin::pin!(source.copy_in("COPY pages FROM STDIN").await.unwrap());
    for id in 0..3000 {
        let body = id.to_string().repeat(if id % 100 < 10 { 3000 } else { 1 });
        copy.send(bytes::Bytes::from(format!("{id}\t0\t{body}\t\\N\n"))).await.unwrap();
    }
    copy.finish().await.unwrap();
    for change in [
        "UPDATE pages SET n = 1",
        "UPDATE pages SET other = body, body = repeat('new', 200000) WHERE id < 3",
        "UPDATE pages SET body = other, other = body, id = -1 - id WHERE id < 2",
        "UPDATE pages SET id = id + 10000 WHERE id > 2000",
        "BEGIN; SAVEPOINT a; UPDATE pages SET body = repeat('void', 200000) WHERE id = 5; ROLLBACK TO a;
         UPDATE pages SET n = 2 WHERE id = 5; COMMIT",
        "INSERT INTO titles VALUES (repeat('t', 2300), 0); UPDATE titles SET n = 1",
    ] {
        trio.run(change).await;
        trio.assert_streamed("pages").await;
    }
    trio.assert_streamed("titles").await;
}

#[tokio::test]
async fn columns_keep_their_places_and_short_rows_have_the_stored_default() {
    let trio = Trio::reading_wal(
        "CREATE TABLE wide (gone int8, id int2, also_gone text, note text); ALTER TABLE wide REPLICA IDENTITY FULL;
         INSERT INTO wide SELECT g, g, 'x', 'y' FROM generate_series(1, 9) g;
         ALTER TABLE wide DROP gone, DROP also_gone, ADD n int8 DEFAULT 7, ADD label text DEFAULT 'old', ADD nothing date;
         ALTER TABLE wide ALTER n SET DEFAULT 8;
         CREATE TABLE parts (id int PRIMARY KEY, note text, twice int GENERATED ALWAYS AS (id * 2) STORED)
             PARTITION BY RANGE (id);
         CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (10);
         CREATE TABLE high (note text, gone bool, twice int GENERATED ALWAYS AS (id * 2) STORED, id int PRIMARY KEY);
         ALTER TABLE high DROP gone;
         INSERT INTO high (id, note) VALUES (15, 'attached');
         DO $$ BEGIN IF current_setting('server_version_num')::int >= 180000 THEN
             EXECUTE 'ALTER TABLE wide ADD next int GENERATED ALWAYS AS (id + 1) VIRTUAL';
         END IF; END $$",
    )
    .await;
    trio.run_each(&[
        "DELETE FROM wide WHERE id < 3; UPDATE wide SET note = NULL WHERE id < 6; INSERT INTO wide (id) VALUES (10)",
        "ALTER TABLE parts ATTACH PARTITION high FOR VALUES FROM (10) TO (20)",
        "INSERT INTO parts (id, note) VALUES (1, 'stays'), (2, 'moves'); UPDATE parts SET id = 12 WHERE id = 2",
    ])
    .await;
    for table in ["wide", "parts", "low", "high"] {
        trio.assert_streamed(table).await;
    }
    assert_eq!(sql(&trio.replica.connect().await, "SELECT count(*) FROM parts").await, ["3"]);
}

impl Trio {
    async fn assert_same_bodies(&self) {
        let query = "SELECT id, md5(body) FROM documents ORDER BY 1";
        let expected = self.run(query).await;
        let replica = self.replica.connect().await;
        wait_for("the documents", async || {
            self.decoder.status().await;
            let count = replica.query_one("SELECT count(*) FROM documents", &[]).await.ok()?;
            (count.get::<_, i64>(0) as usize == expected.len()).then_some(())
        })
        .await;
        assert_eq!(sql(&replica, query).await, expected);
        assert_eq!(self.copies_of("documents"), 0);
    }
}

#[tokio::test]
async fn commits_of_wide_rows_that_come_in_one_message_leave_in_several_frames() {
    let mut trio = Trio::reading_wal("CREATE TABLE documents (id int PRIMARY KEY, body text)").await;
    trio.decoder.kill();
    let mut writers = Vec::new();
    for id in 0..40 {
        writers
            .push(trio.begin(&format!("INSERT INTO documents VALUES ({id}, repeat('a line of text ', 70000))")).await);
    }
    for writer in &writers {
        sql(writer, "COMMIT").await;
    }
    trio.decoder.start();
    trio.assert_same_bodies().await;
}

/// `COPY` logs the long values of a batch of rows first, and then all its rows in one record.
#[tokio::test]
async fn one_record_of_many_wide_rows_leaves_in_several_frames() {
    let trio = Trio::reading_wal(
        "CREATE FUNCTION noise(megabytes int) RETURNS bytea STABLE
             RETURN (SELECT string_agg(sha512(int4send(g)), '') FROM generate_series(1, megabytes * 16000) g);
         CREATE TABLE documents (id int PRIMARY KEY, body bytea DEFAULT noise(1));",
    )
    .await;
    trio.run("INSERT INTO documents VALUES (0, noise(10)); COPY documents (id) FROM PROGRAM 'seq 28'").await;
    trio.assert_same_bodies().await;
}
