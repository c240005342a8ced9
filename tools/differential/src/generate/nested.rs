//! What the nested schedule adds to the keyed one: views, subqueries, unions and the like in FROM.

use rand::Rng;

use super::{Generator, Scope};
use crate::tables::Table;

/// Each stands for some of the rows of the table `{t}`, whose columns are `{all}` and whose key is
/// `{key}`. `{if}` is a condition on those, as the columns of `{a}`.
const DISGUISES: [&str; 23] = [
    "(SELECT * FROM (SELECT {all}, «row_number()|rank()|dense_rank()|count(*)» OVER (PARTITION BY id % 3 ORDER BY id «ASC|DESC») AS n FROM {t} WHERE id < «9..30») w WHERE n <> 2)",
    "(SELECT * FROM (SELECT {all}, «rank()|dense_rank()|count(*)» OVER (ORDER BY id / 2) AS n FROM {t} WHERE id > 0) w WHERE n % 3 > 0)",
    "(WITH RECURSIVE r (n) AS (SELECT «0..3» UNION«| ALL» SELECT id + 1 FROM r JOIN {t} ON id = n AND id < 9) SELECT {all} FROM r JOIN {t} ON id = n)",
    "view_{t}",
    "(SELECT {all} FROM {t})",
    "(SELECT * FROM view_{t} {a} WHERE {if})",
    "(SELECT {all}, id / 2 AS half FROM {t} {a} WHERE {if} ORDER BY id «ASC|DESC»)",
    "(SELECT {all} FROM {t} WHERE id % 2 = 0 UNION ALL SELECT {all} FROM {t} {a} WHERE id % 2 = 1 AND {if})",
    "(SELECT DISTINCT ON ({key}) {all} FROM {t} {a} WHERE {if})",
    "(SELECT DISTINCT ON (id / 3) {all} FROM {t} WHERE id >= «0..3» ORDER BY id / 3, id «ASC|DESC»)",
    "(SELECT {all}, count(*) FROM {t} {a} GROUP BY {key} HAVING {if})",
    "(SELECT {all} FROM {t} {a} WHERE {if} ORDER BY id «ASC|DESC» LIMIT «6..20»«| OFFSET 1»)",
    "(WITH w AS «|NOT MATERIALIZED »(SELECT * FROM {t}) SELECT {all} FROM w {a} WHERE {if})",
    "(WITH w AS «|MATERIALIZED »(SELECT * FROM {t} WHERE id > «0..3») SELECT w.* FROM w JOIN w v ON v.id = w.id - 1)",
    "(SELECT {all} FROM {t} JOIN (VALUES («0..2»), («3..4»), («5..7»::int8), (NULL)) v (id) USING (id))",
    "(SELECT {all} FROM unnest(ARRAY[«0..2», «3..5», NULL, 6]) WITH ORDINALITY u (v, n) JOIN {t} ON id = «v|n»)",
    "(SELECT {all} FROM {t} RIGHT JOIN (VALUES («1..4»), («5..8»), (999999)) v (id) USING (id))",
    "(SELECT {a}.* FROM (SELECT id, 1 AS one FROM {t} WHERE id % 3 > 0) s RIGHT JOIN {t} {a} ON s.id = {a}.id WHERE one IS «|NOT |NOT »NULL)",
    "(SELECT {a}.* FROM {t} {a} LEFT JOIN ({t} p JOIN {t} q ON q.id = p.id + 1 AND q.id % 3 > 0) ON p.id = {a}.id WHERE q.id IS «|NOT |NOT »NULL)",
    "(SELECT {all} FROM {t} WHERE id IN (SELECT id / 2 FROM {t} {a} WHERE id < «9..30» AND {if}))",
    "(SELECT {all} FROM {t} WHERE id IN (SELECT id / 2 FROM {t} WHERE id < «3..9» UNION«| ALL» SELECT «1..9»))",
    "(SELECT {all} FROM {t} WHERE (id, nullif(id % 3, «1..5»)) IN (SELECT id «/ 2|+ 3|* 1.0», id % «3|3|6» FROM {t} {a} WHERE id < «9..30» AND {if}«| ORDER BY id LIMIT 9»))",
    "(SELECT {all} FROM {t} o WHERE EXISTS (SELECT FROM {t} {a} WHERE id < «9..30» AND id / 2 = o.id AND {if}«| LIMIT 1»))",
];

impl Generator<'_> {
    /// A table for FROM and its rows. In the nested schedule it is often something else with the same columns.
    pub(super) fn table_or_disguise(&mut self, table: &Table) -> (String, Scope) {
        let (from, rows) = self.scope_of(table);
        if !self.is_nested || self.chance(62) {
            return (from, rows);
        }
        let (inner_from, inner_rows) = self.scope_of(table);
        let alias = |from: &str| from.rsplit(' ').next().expect("it has an alias").to_owned();
        let pattern = self.pick(&DISGUISES);
        let sql = self.expand(pattern).replace("{t}", &table.name).replace("{all}", &table.column_list());
        let sql = sql.replace("{key}", table.key()).replace("{a}", &alias(&inner_from));
        let condition = format!("({} OR {}.id % 4 > 0)", self.condition(&inner_rows, 1), alias(&inner_from));
        (format!("{} {}", sql.replace("{if}", &condition), alias(&from)), rows)
    }

    /// Now and then, a join with any keyed query, which may read `rows`. Its columns are added to those.
    pub(super) fn lateral_join(&mut self, rows: &mut Scope, subqueries: u32) -> String {
        if !self.is_nested || subqueries == 0 || !self.dice.random_ratio(2, 5) {
            return String::new();
        }
        let (sql, joined) = self.derived(&Scope { subqueries: subqueries - 1, ..rows.clone() });
        let on = self.link(rows, &joined).filter(|_| self.chance(50)).unwrap_or("true".to_owned());
        rows.columns.extend(joined.columns);
        format!(" {} LATERAL {sql} ON {on}", self.expand("«JOIN|LEFT JOIN|LEFT JOIN»"))
    }
}
