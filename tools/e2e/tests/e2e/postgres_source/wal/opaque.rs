//! Opaque types, whose text the decoder works out from the stored bytes. The source is the oracle.
//! `SEED` (from -1 to 1) and `ROWS` choose other random values.

use futures::TryStreamExt;
use tokio_postgres::error::SqlState;

use super::super::Trio;
use crate::harness::{Postgres, assert_mentions, freshet, output_of, sql, wait_for};

const GENERATORS: &str = include_str!("opaque.sql");

/// A type, and SQL for the text of a random value.
type Generator = (&'static str, &'static str);

const SMALL: [Generator; 21] = [
    (
        "\"char\"",
        r"one_of('', 'a', '\', ' ', ',', CASE WHEN current_setting('server_version_num') >= '15' THEN '\351' ELSE '~' END)",
    ),
    ("name", "word()"),
    ("oid", "below(4294967296)"),
    ("xid", "below(4294967296)"),
    ("cid", "below(4294967296)"),
    ("xid8", "below(9e18::int8)"),
    ("tid", "format('(%s,%s)', below(4294967296), below(65536))"),
    ("int2vector", "some_of('below(65536) - 32768', ' ', 0, 4)"),
    ("oidvector", "some_of('below(4294967296)', ' ', 0, 4)"),
    ("refcursor", "word()"),
    ("macaddr", "left(md5(random()::text), 12)"),
    ("macaddr8", "left(md5(random()::text), 16)"),
    ("bit(9)", "below(512)::bit(9)"),
    ("varbit", "some_of('below(2)', '', 0, 20)"),
    ("money", "one_of('0', '-0.01', '-92233720368547758.08', finite()::numeric::text)"),
    ("timetz", "(random() * interval '24 h')::time || one_of('+00', '-03', '+05:30', '-00:00:07', '+15:59:59')"),
    ("pg_lsn", "to_hex(below(300)) || '/' || to_hex(below((2 ^ below(33))::int8))"),
    ("pg_snapshot", "'3:9000000000:' || one_of('', '3', '5,6,' || 7 + below(8000000000))"),
    ("txid_snapshot", "'3:9000000000:' || one_of('', '3', '5,6,' || 7 + below(8000000000))"),
    (
        "xml",
        r#"one_of('', '', '<?xml' || one_of(' ', E'\n ') || 'version' || one_of('="1.0"', ' = ''1.1''')
                 || one_of('', ' encoding="UTF-8"', ' encoding=''latin1''')
                 || one_of('', ' standalone="yes"', ' standalone = ''no''') || one_of('?>', ' ?>'), '<?xml-stylesheet a?>')
           || one_of('', E'\n', E'\n\n') || one_of('', 'é', '<a b="c">, </a>')"#,
    ),
    ("mood", "one_of('low', 'null', 'a \"b\"')"),
];

const GEOMETRIC: [Generator; 7] = [
    ("point", "any_point()"),
    ("lseg", "any_point() || ',' || any_point()"),
    ("box", "any_point() || ',' || any_point()"),
    ("path", "format(one_of('[%s]', '(%s)'), some_of('any_point()', ',', 1, 5))"),
    ("polygon", "'(' || some_of('any_point()', ',', 1, 5) || ')'"),
    ("line", "format('{%s,%s,%s}', any_float(), any_float(), any_float())"),
    ("circle", "format('<%s,%s>', any_point(), any_float())"),
];

const TREES: [Generator; 4] = [
    (
        "tsvector",
        "some_of($e$lexeme() || one_of('', ':' || some_of('1 + below(17000) || one_of('''', ''A'', ''B'', ''C'')', ',', 1, 3))$e$, ' ', 0, 5)",
    ),
    ("tsquery", "one_of('', any_query(1), any_query(4), any_query(4))"),
    (
        "jsonpath",
        "one_of('', 'strict ') || CASE below(2) WHEN 0 THEN path_value(3, '$') ELSE path_condition(2, '$') END",
    ),
    (
        "jsonb",
        "one_of(any_json(3), any_json(3), format('[%s, -1e300, 1e-300, 0.000]', to_json(some_of('word() || repeat(''long'', below(9)::int)', '', 1, 3))))",
    ),
];

const RANGES: [Generator; 14] = [
    ("int4range", "any_range(below(50)::text, below(100)::text)"),
    ("int8range", "any_range((-below(9e18::int8))::text, below(100)::text)"),
    ("numrange", "any_range(any_number()::text, one_of(any_number()::text, 'NaN', 'Infinity'))"),
    ("daterange", "any_range(any_time(), any_time())"),
    ("tsrange", "any_range(any_time(), any_time())"),
    ("tstzrange", "any_range(any_time(), any_time())"),
    ("words", "any_range(in_quotes(word()), in_quotes(repeat(word(), below(2)::int * 60)))"),
    ("moods", "any_range('low', 'null')"),
    ("pairs", "any_range(in_quotes(ROW(below(3), word())::text), in_quotes(ROW(3, word())::text))"),
    (
        "int4multirange",
        "'{' || some_of($e$format('[%s,%s)', 9 * generate_series, 9 * generate_series + below(9))$e$, ',', 0, 12) || '}'",
    ),
    (
        "nummultirange",
        "'{' || some_of($e$format('[%s,%s]', generate_series, generate_series + round(random()::numeric, below(9)::int))$e$, ',', 0, 12) || '}'",
    ),
    ("tstzmultirange", "'{' || some_of('any_range(any_time(), any_time())', ',', 0, 2) || '}'"),
    (
        "many_words",
        "'{' || some_of($e$any_range(in_quotes(generate_series || word()), in_quotes(generate_series || repeat('𝄞', below(50)::int)))$e$, ',', 0, 6) || '}'",
    ),
    ("many_clocks", "'{' || some_of($e$format('[0%s:00+00,0%1$s:30+00)', generate_series)$e$, ',', 0, 6) || '}'"),
];

/// Replicas know these, but not within a composite value.
const KNOWN: [Generator; 17] = [
    ("bool", "below(2)"),
    ("int2", "below(65536) - 32768"),
    ("int8", "below(9e18::int8)"),
    ("float4", "any_float()"),
    ("float8", "any_float()"),
    ("numeric", "one_of(any_number()::text, 'NaN', '-Infinity', '1e300')"),
    ("text", "word()"),
    ("char(7)", "word()"),
    ("bytea", "convert_to(word(), 'UTF8')"),
    ("date", "any_time()"),
    ("timestamptz", "timestamp '2000-01-01' + (random() - 0.5) * interval '6000 years'"),
    ("time", "(random() * interval '24 h')::time"),
    (
        "interval",
        "make_interval(months => below(50)::int - 25, days => below(5)::int - 2, secs => random() * 1e6 - 5e5)",
    ),
    ("uuid", "md5(random()::text)"),
    ("json", "any_json(1)"),
    ("inet", "one_of('10.0.0.1/8', '::ffff:1.2.3.4', '1::/64', '1.2.3.4')"),
    ("cidr", "one_of('10.0.0.0/8', '::/0', '1.2.3.4')"),
];

const CONTRIBUTED: [Generator; 6] = [
    ("hstore", "some_of($e$in_quotes(word()) || '=>' || one_of('NULL', in_quotes(word()))$e$, ',', 0, 5)"),
    ("ltree", "some_of($e$repeat('a', 1 + below(17)::int)$e$, '.', 0, 5)"),
    (
        "lquery",
        "some_of($e$one_of('*', one_of('', '!') || some_of('label()', '|', 1, 3))
                    || one_of('', '', '{2}', '{,}', '{1,}', '{,3}', '{1,3}')$e$, '.', 1, 4)",
    ),
    ("ltxtquery", "any_label_query(4)"),
    ("citext", "word()"),
    ("cube", "one_of('()', any_point(), '(1,2),(1,2)', any_point() || ',' || any_point())"),
];

const OWN_TYPES: &str = r#"
    CREATE TYPE mood AS ENUM ('low', 'null', 'a "b"');
    CREATE TYPE pair AS (n int, word text);
    CREATE TYPE words AS RANGE (subtype = text, multirange_type_name = many_words);
    CREATE TYPE clocks AS RANGE (subtype = timetz, multirange_type_name = many_clocks);
    CREATE TYPE moods AS RANGE (subtype = mood);
    CREATE TYPE pairs AS RANGE (subtype = pair);"#;

async fn assert_random_values_agree(postgres: Postgres, setup: &str, generators: &[Generator]) {
    let chosen = |name, default: &str| std::env::var(name).unwrap_or(default.into());
    let (seed, rows) = (chosen("SEED", "0.5"), chosen("ROWS", "40"));
    let name = |ty: &str| ty.replace(['"', '(', ')'], "");
    let source = postgres.connect().await;
    sql(&source, &format!("SELECT setseed({seed}); {GENERATORS} {setup}")).await;
    for (ty, expression) in generators {
        let name = name(ty);
        sql(&source, &format!("CALL add_type('{name}', '{ty}', $x${expression}$x$); CALL fill_{name}(10)")).await;
    }
    let trio = Trio::reading_wal_of(postgres).await;
    for name in generators.iter().map(|(ty, _)| name(ty)) {
        sql(&source, &format!("CALL fill_{name}({rows})")).await;
        sql(&source, &format!("DELETE FROM of_{name} WHERE id <= 10")).await;
        trio.assert_streamed(&format!("of_{name}")).await;
    }
}

async fn source() -> Postgres {
    Postgres::start_with(&["wal_level=logical"]).await
}

#[tokio::test]
async fn small_and_geometric_types_print_as_on_the_source() {
    assert_random_values_agree(source().await, OWN_TYPES, &[&SMALL[..], &GEOMETRIC].concat()).await;
}

#[tokio::test]
async fn text_search_and_json_types_print_as_on_the_source() {
    assert_random_values_agree(source().await, "", &TREES).await;
}

#[tokio::test]
async fn ranges_print_as_on_the_source() {
    assert_random_values_agree(source().await, OWN_TYPES, &RANGES).await;
}

#[tokio::test]
async fn known_types_within_composites_print_as_on_the_source() {
    assert_random_values_agree(source().await, "", &KNOWN).await;
}

#[tokio::test]
async fn contributed_types_print_as_on_the_source() {
    let setup = "CREATE EXTENSION hstore; CREATE EXTENSION ltree; CREATE EXTENSION citext; CREATE EXTENSION cube";
    assert_random_values_agree(source().await, setup, &CONTRIBUTED).await;
}

#[tokio::test]
async fn postgis_shapes_print_as_on_the_source() {
    let generators = [
        ("geometry", "one_of('', 'SRID=4326;', 'SRID=999999;') || any_shape(one_of('', 'Z', 'M', 'ZM'), 2, 15)"),
        ("geography", "one_of('', 'SRID=4269;') || any_shape(one_of('', 'Z', 'M', 'ZM'), 2, 7)"),
    ];
    let postgres = Postgres::start_with_extension("postgis", &["wal_level=logical"]).await;
    assert_random_values_agree(postgres, "CREATE EXTENSION postgis", &generators).await;
}

#[tokio::test]
async fn pgvector_types_print_as_on_the_source() {
    let generators = [
        ("vector", "'[' || some_of('finite()', ',', 1, 9) || ']'"),
        ("halfvec", "'[' || some_of('(random() - 0.5) * 10 ^ (below(14) - 9)', ',', 1, 9) || ']'"),
        ("sparsevec", "'{' || some_of($e$1 + below(1000) || ':' || finite()$e$, ',', 0, 5) || '}/1000000000'"),
    ];
    let postgres = Postgres::start_with_extension("vector", &["wal_level=logical"]).await;
    assert_random_values_agree(postgres, "CREATE EXTENSION vector", &generators).await;
}

#[tokio::test]
async fn long_deep_and_compressed_values_need_no_copy() {
    let trio = Trio::reading_wal(
        "CREATE TABLE notes (id int PRIMARY KEY, body text, words tsvector);
         CREATE TYPE nothing AS ();
         CREATE TYPE spans AS (span interval, none nothing);
         CREATE TABLE things (id int PRIMARY KEY, note notes, many notes[], query tsquery, path jsonpath, spans spans[],
                              document jsonb);
         CREATE TABLE by_range (during numrange, bits varbit, n int, PRIMARY KEY (during, bits))",
    )
    .await;
    trio.run_each(&[
        "INSERT INTO notes VALUES (1, repeat('compressed ', 900), 'a');
         INSERT INTO notes SELECT 2, string_agg(md5(g::text), ' '), array_to_tsvector(array_agg(md5(g::text)))
             FROM generate_series(1, 9000) g",
        "INSERT INTO things SELECT id, notes, ARRAY[notes, notes] FROM notes",
        "INSERT INTO things (id, query, path) SELECT 3, string_agg('w' || g, '|')::tsquery, string_agg('$.a', '+')::jsonpath
             FROM generate_series(1, 250) g",
        // The greatest interval is infinite from 17 on, and 14 cannot print it.
        "INSERT INTO things (id, spans) VALUES (4, ARRAY[(CASE left(current_setting('server_version_num'), 2)
             WHEN '14' THEN '1 day' ELSE '178956970 years 7 mons 2147483647 days 2562047788:00:54.775807' END::interval,
             '()')::spans])",
        "INSERT INTO things (id, document) VALUES (5, (repeat('[{\"a\":', 500) || '1' || repeat('}]', 500))::jsonb)",
        "UPDATE things SET id = id + 10",
        "INSERT INTO by_range VALUES ('[1.0,2)', B'1', 1), ('empty', B'', 2), ('(,3]', B'01', 3)",
        "UPDATE by_range SET during = '[1.00,2)' WHERE n = 1; DELETE FROM by_range WHERE n = 2",
    ])
    .await;
    trio.assert_streamed("notes").await;
    trio.assert_streamed("things").await;
    let by_number = "SELECT * FROM by_range ORDER BY n";
    assert_eq!(trio.read(by_number).await, trio.run(by_number).await);
}

#[tokio::test]
async fn types_that_name_objects_are_followed_and_verified_but_not_shown() {
    let trio = Trio::reading_wal(
        "CREATE TABLE links (id int PRIMARY KEY, target regclass, config regconfig[], rights aclitem)",
    )
    .await;
    trio.run("INSERT INTO links VALUES (1, 'links', '{simple}', 'freshet=r/freshet'), (2, NULL, NULL, NULL)").await;
    assert_eq!(trio.read("SELECT count(target) + count(config) + count(rights) FROM links").await, ["3"]);
    for query in ["SELECT target FROM links", "SELECT config::text FROM links", "SELECT concat(rights) FROM links"] {
        trio.refusal(query).await;
    }
    assert_mentions(&trio.verified(), &["agrees"]);
    assert_eq!(trio.copies_of("links"), 0);
}

#[tokio::test]
async fn money_follows_the_source_s_locale() {
    let postgres = Postgres::start_with(&["wal_level=logical", "lc_monetary=en_US.UTF-8"]).await;
    sql(&postgres.connect().await, "CREATE TABLE prices (id int PRIMARY KEY, price money)").await;
    let trio = Trio::reading_wal_of(postgres).await;
    trio.run("INSERT INTO prices SELECT g, (-7.31) ^ g FROM generate_series(-3, 18) g").await;
    trio.assert_streamed("prices").await;
}

#[tokio::test]
async fn a_type_that_is_altered_beside_open_writers_leaves_no_row_as_it_was_printed() {
    let trio = Trio::reading_wal(
        "CREATE TYPE mood AS ENUM ('low'); CREATE TYPE pair AS (n int, mood mood); CREATE TYPE nothing AS ();
         CREATE TABLE things (id serial PRIMARY KEY, pair pair, none nothing)",
    )
    .await;
    let job = |pair: &str| format!("INSERT INTO things (pair) SELECT {pair} FROM generate_series(1, 20000)");
    trio.run("INSERT INTO things (pair, none) VALUES ('(1,low)', '()')").await;
    trio.run_each(&["ALTER TYPE mood ADD VALUE 'high'", "INSERT INTO things (pair) VALUES ('(2,high)')"]).await;
    trio.assert_streamed("things").await;
    for alteration in [
        "ALTER TYPE pair ADD ATTRIBUTE note text",
        "ALTER TYPE mood RENAME VALUE 'low' TO 'calm'",
        "ALTER TYPE pair DROP ATTRIBUTE n",
        "ALTER TYPE nothing ADD ATTRIBUTE a int, ADD ATTRIBUTE b int",
    ] {
        let first = "(SELECT pair FROM things WHERE id = 1)";
        let streamed = trio.begin(&job(first)).await;
        let small = trio.begin(&format!("INSERT INTO things (pair) SELECT {first}")).await;
        trio.wait_for_staging().await;
        trio.run(alteration).await;
        sql(&small, "COMMIT").await;
        sql(&streamed, &format!("{}; COMMIT", job(first))).await;
        trio.assert_returns("things").await;

        // These values are still stored with the fields that they had.
        let copies = trio.copies_of("things");
        trio.run("DELETE FROM things WHERE id > 2; UPDATE things SET id = id").await;
        trio.assert_same("things").await;
        assert_eq!(trio.copies_of("things"), copies, "after {alteration}");
    }
    trio.run(&format!("BEGIN; ALTER TYPE pair ADD ATTRIBUTE last int; {}; COMMIT", job("(NULL, 'x', 1)::pair"))).await;
    trio.assert_returns("things").await;
}

impl Trio {
    /// The replica's message and hint for a query that it must refuse.
    async fn refusal(&self, query: &str) -> String {
        let error = self.catch_up(&self.replica).await.simple_query(query).await.expect_err(query);
        let error = error.as_db_error().unwrap();
        assert_eq!(*error.code(), SqlState::FEATURE_NOT_SUPPORTED, "{query}: {error}");
        format!("{}. {}", error.message(), error.hint().unwrap_or_default())
    }

    fn verified(&self) -> String {
        output_of(freshet().args(["verify", &self.decoder.http_address, &self.replica.http_address]))
    }
}

#[tokio::test]
async fn a_column_of_an_unknown_type_is_refused_and_its_table_is_not() {
    let mut trio = Trio::reading_wal(
        "CREATE EXTENSION seg; ALTER TYPE seg RENAME TO hstore; CREATE TYPE marked AS (mark text, span hstore);
         CREATE TABLE spans (id int PRIMARY KEY, span hstore, note text) PARTITION BY RANGE (id);
         CREATE TABLE low PARTITION OF spans DEFAULT;
         CREATE TABLE loose (n int, marks marked[]); ALTER TABLE loose REPLICA IDENTITY FULL;
         CREATE VIEW everything AS SELECT * FROM spans;
         INSERT INTO spans VALUES (1, '1 .. 2', 'copied');
         INSERT INTO loose VALUES (1, ARRAY[('a', '1')::marked]), (1, ARRAY[(repeat('long', 2e7::int), '2')::marked])",
    )
    .await;
    trio.run_each(&[
        "INSERT INTO spans VALUES (2, '3', 'streamed'), (3, NULL, 'gone'); DELETE FROM spans WHERE id = 3",
        "ALTER TABLE spans ADD later hstore DEFAULT '5'; UPDATE spans SET span = '4' WHERE id = 2",
        "DELETE FROM loose WHERE marks[1].mark = 'a'",
    ])
    .await;
    for query in [
        "SELECT note FROM low WHERE id = 2",
        "SELECT id, note FROM spans ORDER BY 1",
        "SELECT id FROM everything ORDER BY 1",
        "SELECT count(*) FROM (SELECT * FROM low) AS _ WHERE EXISTS (SELECT * FROM low)",
        "SELECT n FROM loose",
    ] {
        assert_eq!(trio.read(query).await, trio.run(query).await, "{query}");
    }
    for query in [
        "SELECT span FROM low WHERE id = 1",
        "SELECT * FROM low WHERE id = 1",
        "SELECT low.* FROM low",
        "SELECT id FROM low WHERE id = 1 AND span IS NULL",
        "SELECT id FROM low WHERE span IS NULL",
        "SELECT id FROM spans WHERE span::text = '4'",
        "SELECT count(span) FROM spans",
        "SELECT * FROM everything",
        "SELECT id FROM low ORDER BY span::text",
    ] {
        assert_mentions(
            &trio.refusal(query).await,
            &["column span of", "cannot decode the type hstore", "--read pgoutput"],
        );
    }
    let replica = trio.replica.connect().await;
    let copied = async { replica.copy_out("COPY low TO STDOUT").await?.try_collect::<Vec<_>>().await };
    assert_eq!(copied.await.unwrap_err().code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));
    trio.refusal("SELECT to_json(low) FROM low").await;
    assert_eq!((trio.copies_of("low"), trio.copies_of("loose")), (0, 0));

    let told = ["column marks of loose is not replicated", "column later of low", "the type hstore"];
    assert_mentions(&trio.verified(), &[&told[..], &["agrees"]].concat());
    let check = ["source", "check", "--running", "--read", "wal", "--source", &trio.postgres.url()];
    assert_mentions(&output_of(freshet().args(check)), &told);
    let status = || output_of(freshet().args(["status", &trio.replica.http_address]));
    wait_for("the status", async || told.iter().all(|words| status().contains(words)).then_some(())).await;

    *trio.decoder.flags.last_mut().unwrap() = "pgoutput".into();
    trio.decoder.restart().await;
    let replica = trio.catch_up(&trio.replica).await;
    wait_for("the column", async || replica.simple_query("SELECT span FROM low").await.ok()).await;
    trio.assert_returns("low").await;
}
