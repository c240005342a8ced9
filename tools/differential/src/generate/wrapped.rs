//! Drawn queries in other words, and within other queries. A replica that goes by a query's shape must still find its meaning.

use rand::rngs::StdRng;

use super::{Generator, Query, Scope, Select};
use crate::writes::Values;

/// Each gives the rows of `{query}`, though perhaps in another order. `{w}` is a fresh name.
const WRAPPERS: [&str; 13] = [
    "SELECT * FROM ({query}) {w}",
    "SELECT {w}.* FROM (({query})) AS {w} OFFSET 0",
    "WITH {w} AS «|MATERIALIZED |NOT MATERIALIZED »({query}) «SELECT * FROM {w}|(SELECT * FROM {w})|(TABLE {w})»",
    "WITH {w} AS ({query}) SELECT * FROM {w} UNION ALL SELECT * FROM {w} WHERE false",
    "WITH RECURSIVE {w} AS (({query})) SELECT * FROM {w}",
    "WITH RECURSIVE {w} AS ((SELECT 1 AS n UNION ALL SELECT n + 1 FROM {w} WHERE n < 2)) SELECT r.* FROM {w}, ({query}) r WHERE n = 2",
    "SELECT {w}.* FROM (SELECT 1) one «CROSS JOIN|CROSS JOIN LATERAL|, LATERAL» ({query}) {w}",
    "SELECT {w}.* FROM ((SELECT 1) one JOIN ({query}) {w} ON true)",
    "SELECT {w}.* FROM (SELECT 1 AS n) one, ((SELECT 2) two CROSS JOIN LATERAL (SELECT * FROM ({query}) r WHERE one.n = 1) {w})",
    "SELECT {w}.* FROM ({query}) {w} LEFT JOIN (SELECT 1 WHERE false) nothing ON true",
    "SELECT * FROM ({query}) {w} WHERE «EXISTS (SELECT {w}.x1)|x1 IS NULL OR NOT x1 IS NULL»",
    "SELECT {columns} FROM (SELECT *, count(*) OVER () FROM ({query}) r) {w}",
    "SELECT {columns} FROM (SELECT *, 1 AS n FROM ({query}) r) {w} WHERE n = 1",
];

/// Words that mean the same. None of them occurs within a drawn literal.
const SPELLINGS: [(&str, &str); 7] = [
    (" LEFT JOIN ", " left outer join "),
    (" FULL JOIN ", " Full Outer Join "),
    (" <> ", " != "),
    (" WHERE ", " /* only */ WHERE\n"),
    (" ORDER BY ", " order -- sorted\n by "),
    (" AS x1,", " AS \"x1\","),
    ("count(*)", "pg_catalog.COUNT( * )"),
];

/// A query of the wrapped schedule.
pub fn wrapped_query(values: &Values, source_version: i32, dice: &mut StdRng) -> Query {
    let mut generator = Generator::new(values, source_version, dice);
    generator.is_keyed = generator.chance(60);
    generator.is_nested = generator.is_keyed;
    let subqueries = generator.pick(&[0, 0, 1]);
    let mut select = generator.select(&Scope { subqueries, ..Scope::default() }, None);
    for _ in 0..generator.pick(&[1, 1, 2, 3]) {
        select = generator.wrapped(select);
    }
    for (usual, other) in SPELLINGS {
        if generator.chance(30) {
            select.sql = select.sql.replace(usual, other);
        }
    }
    select.into_query()
}

impl Generator<'_> {
    fn wrapped(&mut self, inner: Select) -> Select {
        let (alias, columns) =
            (self.alias(), Vec::from_iter((1..=inner.columns.len()).map(|n| format!("x{n}"))).join(", "));
        if self.chance(10) {
            return Select { sql: format!("({})", inner.sql), ..inner };
        }
        if self.chance(20) && !inner.is_unsortable {
            let page = self.expand("«LIMIT 3|LIMIT 20|LIMIT 2 OFFSET 1|OFFSET 1 ROW FETCH NEXT 4 ROWS ONLY»");
            let sql = format!("SELECT * FROM ({}) {alias} ORDER BY {columns} {page}", inner.sql);
            let columns = inner.columns.into_iter().map(|column| column.chosen()).collect();
            return Select { sql, columns, is_ordered: true, is_unsortable: false };
        }
        let pattern = self.pick(&WRAPPERS);
        let sql =
            self.expand(pattern).replace("{w}", &alias).replace("{columns}", &columns).replace("{query}", &inner.sql);
        Select { sql, is_ordered: false, ..inner }
    }
}
