//! Every type through everything that can carry a value. Its length, precision, collation and domain must arrive with it.

const TYPES_OF_OURS: &str = "
    CREATE EXTENSION citext; CREATE TYPE stage AS ENUM ('new', 'paid', 'closed'); CREATE TYPE pair AS (n int, s text);
    CREATE DOMAIN price AS numeric(6,2) CHECK (VALUE > 0); CREATE DOMAIN code AS text COLLATE \"C\" CHECK (VALUE <> 'x');";

const WORDS: [&str; 4] = ["ann", "Bob", "Émile", "x"];
const FRACTIONS: [&str; 4] = ["10.126", "9.5", "100", "-1.005"];
const MOMENTS: [&str; 4] = ["2024-03-31 01:30:00.678", "1999-12-31 23:59:59.5", "infinity", "2024-03-31 01:30:01"];
const LONG_NAME: &str = "a_name_that_goes_on_for_longer_than_the_sixty_three_bytes_that_one_may_have";

/// Each type as a column declares it, three inputs for its rows, and one that only queries use.
const TYPES: [(&str, [&str; 4]); 32] = [
    ("bool", ["t", "no", "f", "t"]),
    ("smallint", ["10", "9", "-1", "7"]),
    ("bigint", ["10000000000", "9", "-1", "7"]),
    ("real", FRACTIONS),
    ("float8", FRACTIONS),
    ("numeric", FRACTIONS),
    ("numeric(6,2)", FRACTIONS),
    ("price", FRACTIONS),
    ("text", WORDS),
    ("text COLLATE \"C\"", WORDS),
    ("varchar(5)", ["ann      ", "Bob", "Émile", "x"]),
    ("char(6)", WORDS),
    ("code", WORDS),
    ("citext", WORDS),
    ("name", [LONG_NAME, "Bob", "c", LONG_NAME]),
    ("\"char\"", ["ann", "Bob", "c", "axe"]),
    ("bytea", ["\\x00ff", "ab", "", "b"]),
    ("date", MOMENTS),
    ("timestamp(0)", MOMENTS),
    ("timestamptz(1)", MOMENTS),
    ("time(0)", ["10:00:00.6", "9:30", "24:00", "10:00:01"]),
    ("interval", ["1 day", "25 hours", "-1 mon", "24 hours"]),
    ("interval day", ["1 day 3 hours", "10 days", "2 days", "24 hours"]),
    (
        "uuid",
        [
            "a0eebc999c0b4ef8bb6d6bb9bd380a11",
            "B0EEBC999C0B4EF8BB6D6BB9BD380A11",
            "00000000000000000000000000000000",
            "b0eebc999c0b4ef8bb6d6bb9bd380a11",
        ],
    ),
    ("jsonb", ["10", "9", "{\"b\":1,\"a\":[]}", "9.0"]),
    ("inet", ["10.0.0.1", "9.0.0.0/8", "::1", "9.1.1.1"]),
    ("pg_lsn", ["0/2008F38", "0/10000138", "a/0", "0/3000000"]),
    ("stage", ["paid", "closed", "new", "paid"]),
    ("pair", ["(10,a)", "(9,b)", "(,)", "(9,c)"]),
    ("int4range", ["[10,11]", "(8,12)", "empty", "[9,12)"]),
    ("numeric(4,1)[]", ["{10.26}", "{9,NULL}", "{}", "{10.3}"]),
    ("text[] COLLATE \"C\"", ["{ann}", "{Bob}", "{}", "{a}"]),
];

/// Each has the columns `id` and `v`.
const CARRIERS: [&str; 17] = [
    "SELECT id, v FROM {t}",
    "SELECT * FROM {t}_view",
    "WITH w AS MATERIALIZED (SELECT id, v FROM {t}) SELECT * FROM w",
    "SELECT id, v FROM {t} WHERE id = 1 UNION ALL SELECT id, v FROM {t} WHERE id > 1",
    "SELECT id, (SELECT v FROM {t} WHERE id = o.id) FROM {t} o",
    "SELECT id, l.v FROM {t} o, LATERAL (VALUES (o.v)) l (v)",
    "SELECT id, first_value(v) OVER (PARTITION BY id) AS v FROM {t}",
    "SELECT id, CASE WHEN id > 0 THEN coalesce(v, v) END AS v FROM {t}",
    "SELECT id, raw::{type} AS v FROM {t}",
    "SELECT id, {t}_inlined(v) AS v FROM {t}",
    "SELECT id, {t}_passed(v) AS v FROM {t}",
    "SELECT id, {t}_out(id) AS v FROM {t}",
    "SELECT id, {t}_declared(raw) AS v FROM {t}",
    "SELECT id, {t}_like_column(raw) AS v FROM {t}",
    "SELECT id, {t}_field(raw) AS v FROM {t}",
    "SELECT id, v FROM {t}_rows()",
    "SELECT * FROM {t}_looped()",
];

/// `{input}` is the type's fourth.
const USES: [&str; 5] = [
    "SELECT id, v, v::text FROM ({rows}) c ORDER BY id",
    "SELECT id FROM ({rows}) c ORDER BY v, id",
    "SELECT id, v = '{input}' FROM ({rows}) c ORDER BY id",
    "SELECT id FROM ({rows}) c WHERE v < '{input}' ORDER BY id",
    "SELECT max(v) FROM ({rows}) c",
];

const CALLS: [&str; 6] = [
    "SELECT {t}_variables_ascend(1, 2), {t}_variables_ascend(2, 3)",
    "SELECT {t}_fields_ascend(1, 2), {t}_fields_ascend(2, 3)",
    "SELECT {t}_passed('{input}')",
    "SELECT {t}_declared('{input}')",
    "SELECT {t}_like_column('{input}')",
    "SELECT {t}_field('{input}')",
];

/// `pattern` for the type with this index.
fn of_type(pattern: &str, index: usize) -> String {
    let (declared, inputs) = TYPES[index];
    let ty = declared.split(" COLLATE").next().unwrap_or(declared);
    let table = format!("t{index}_{}", String::from_iter(ty.chars().filter(char::is_ascii_alphabetic)));
    pattern.replace("{t}", &table).replace("{declared}", declared).replace("{type}", ty).replace("{input}", inputs[3])
}

pub fn schema() -> String {
    let mut schema = TYPES_OF_OURS.to_owned();
    for (index, (_, inputs)) in TYPES.iter().enumerate() {
        schema += &of_type(include_str!("carriers.sql"), index);
        for (id, input) in (1..=3).zip(inputs) {
            schema += &of_type(&format!("INSERT INTO {{t}} VALUES ({id}, '{input}', '{input}');\n"), index);
        }
    }
    schema
}

pub fn queries() -> Vec<String> {
    let carried = CARRIERS.iter().flat_map(|rows| USES.map(|usage| usage.replace("{rows}", rows)));
    let patterns = Vec::from_iter(carried.chain(CALLS.map(str::to_owned)));
    (0..TYPES.len()).flat_map(|index| patterns.iter().map(move |pattern| of_type(pattern, index))).collect()
}
