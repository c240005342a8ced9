//! Whole queries: FROM, joins, set operations, WITH, ORDER BY and LIMIT.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Expr, Generator, Scope, Select};
use crate::families::Family;
use crate::tables::{TABLES, Table};

impl Generator<'_> {
    pub(super) fn constants(&mut self) -> Select {
        let columns = self.several(2, |this| this.any_value(&Scope::default(), 2));
        Select::of(columns, "", "")
    }

    /// A query that a replica may answer from the order of its keys.
    pub(super) fn read_by_key(&mut self) -> Select {
        let keyed: Vec<_> = TABLES.iter().filter(|table| !table.is_keyed_by_id()).collect();
        let table = keyed.choose_weighted(self.dice, |table| table.columns[0].family.weight.min(10));
        let (from, rows) = self.scope_of(table.expect("weights are valid"));
        let (id, key) = (rows.columns[0].clone(), rows.columns[1].clone());
        let mut clauses = format!(" FROM {from}");
        if self.chance(75) {
            clauses += &format!(" WHERE {}", self.several(2, |this| this.test(&key, &Scope::default())).join(" AND "));
        }
        if self.chance(20) {
            let extreme = Expr { sql: format!("{}({})", self.expand("«min|max»"), key.sql), ..key };
            return Select::of(vec![extreme.chosen()], "", &clauses);
        }
        let order = self.expand("«| ORDER BY 1| ORDER BY 1, 2| ORDER BY 1 DESC, 2 DESC| ORDER BY 1, 2 LIMIT 3| ORDER BY 1 DESC, 2 DESC LIMIT 2»");
        let columns = if order.ends_with('1') { vec![key] } else { vec![key, id] };
        Select { is_ordered: !order.is_empty(), ..Select::of(columns, "", &(clauses + &order)) }
    }

    pub(super) fn with(&mut self) -> Select {
        let (name, body) = (self.alias(), self.select(&Scope::default(), None));
        let with = format!("WITH {name} AS ({}) ", body.sql);
        self.common_tables.push((name, body));
        let select = self.select(&Scope { subqueries: 1, ..Scope::default() }, None);
        Select { sql: with + &select.sql, ..select }
    }

    /// A query that may use the columns of `outer`, and whose own are of the families `wanted`.
    pub(super) fn select(&mut self, outer: &Scope, wanted: Option<&[&'static Family]>) -> Select {
        let mut select = self.block(outer, wanted);
        if select.is_unsortable {
            return select;
        }
        if (!self.is_keyed || self.is_nested) && self.chance(4) && !select.sql.starts_with("SELECT DISTINCT") {
            select.sql = select.sql.replacen("SELECT", "SELECT DISTINCT ON (1)", 1);
            select.columns = select.columns.into_iter().map(Expr::chosen).collect();
            return self.ordered(select, "");
        }
        if (!self.is_keyed || self.is_nested) && self.chance(14) {
            let families: Vec<_> = select.columns.iter().map(|column| column.family).collect();
            let operator = self.expand(match self.is_nested {
                true => "«UNION|UNION|UNION ALL|UNION ALL|UNION ALL|INTERSECT|EXCEPT»",
                false => "«UNION|INTERSECT|EXCEPT»«| ALL»",
            });
            let right = self.block(&Scope { subqueries: 0, ..outer.clone() }, Some(&families));
            select.sql = format!("{} {operator} {}", select.sql, right.sql);
            for (ours, theirs) in select.columns.iter_mut().zip(right.columns) {
                if operator != "UNION ALL" || theirs.is_chosen {
                    *ours = ours.clone().chosen();
                }
            }
        }
        match self.dice.random_range(0..100) {
            0..30 => self.ordered(select, ""),
            30..42 => self.ordered(select, " LIMIT «1..6»«|| OFFSET 2»"),
            _ => select,
        }
    }

    /// A query of one column and at most one row.
    pub(super) fn single_value(&mut self, family: &'static Family, outer: &Scope) -> Select {
        if self.chance(40) {
            let select = self.block(outer, Some(&[family]));
            return self.ordered(select, " LIMIT 1");
        }
        if self.is_keyed {
            let (clauses, rows, _) = self.keyed_rows(outer, Some(family));
            return Select::of(vec![self.aggregate(Some(family), &rows, false)], "", &clauses);
        }
        let (from, rows) = self.table(Some(family));
        let filter = self.filter(&rows, outer);
        Select::of(vec![self.aggregate(Some(family), &rows, false)], "", &format!(" FROM {from}{filter}"))
    }

    fn ordered(&mut self, select: Select, limit: &str) -> Select {
        let keys: Vec<_> =
            (1..=select.columns.len()).map(|position| format!("{position}{}", self.direction())).collect();
        let sql = format!("{} ORDER BY {}{}", select.sql, keys.join(", "), self.expand(limit));
        let columns = select.columns.into_iter().map(|column| if limit.is_empty() { column } else { column.chosen() });
        Select { sql, columns: columns.collect(), is_ordered: true, is_unsortable: false }
    }

    /// One SELECT, up to its HAVING.
    fn block(&mut self, outer: &Scope, wanted: Option<&[&'static Family]>) -> Select {
        let first_wanted = wanted.map(|families| families[0]);
        let (mut clauses, rows, keys) = if self.is_keyed {
            self.keyed_rows(outer, first_wanted)
        } else {
            let (from, mut rows) = self.from(outer, first_wanted);
            rows.subqueries = outer.subqueries;
            (format!(" FROM {from}{}", self.filter(&rows, outer)), rows, Vec::new())
        };
        let mut is_unsortable = false;
        let mut columns = match (wanted, self.dice.random_range(0..100)) {
            (Some(families), _) => families.iter().map(|family| self.value(family, &rows, 1)).collect(),
            (None, 0..35) => {
                let (columns, grouping) = self.grouped(&rows);
                // PostgreSQL skips sorting by a key that repeats another, cast or not, though a grouping set makes just one of them NULL.
                // Before version 18 it does the same with keys that seem constant, or equal.
                let overlap =
                    |left: &Expr, right: &Expr| left.sql.contains(&right.sql) || right.sql.contains(&left.sql);
                let repeats =
                    (1..columns.len()).any(|last| columns[..last].iter().any(|it| overlap(it, &columns[last])));
                let has_sets = ["ROLLUP", "CUBE", "GROUPING SETS"].iter().any(|word| grouping.contains(word));
                is_unsortable = has_sets && (repeats || self.source_version < 18);
                clauses += &grouping;
                columns
            }
            // Sorted by some of these, the rows may need no sort.
            (None, 35..55) if self.is_keyed => {
                keys.into_iter().filter(|_| self.chance(85)).chain([rows.columns[0].clone()]).collect()
            }
            (None, 55..70) if self.is_keyed => vec![self.any_value(&rows, 0), self.window(&rows)],
            (None, 35..50) => vec![self.any_value(&rows, 0), self.window(&rows)],
            (None, _) => self.several(3, |this| this.any_value(&rows, 2)),
        };
        let is_distinct = self.chance(12) && !is_unsortable;
        if is_distinct {
            columns = columns.into_iter().map(Expr::chosen).collect();
        }
        Select { is_unsortable, ..Select::of(columns, if is_distinct { "DISTINCT " } else { "" }, &clauses) }
    }

    fn filter(&mut self, rows: &Scope, outer: &Scope) -> String {
        let mut conditions = Vec::from_iter(self.link(rows, outer));
        if self.chance(if rows.subqueries > 0 { 75 } else { 45 }) {
            conditions.push(
                self.condition(&Scope { columns: [&rows.columns[..], &outer.columns].concat(), ..rows.clone() }, 2),
            );
        }
        if conditions.is_empty() { String::new() } else { format!(" WHERE {}", conditions.join(" AND ")) }
    }

    /// A comparison of a column of each.
    pub(super) fn link(&mut self, left: &Scope, right: &Scope) -> Option<String> {
        let pairs = left.columns.iter().flat_map(|ours| right.columns.iter().map(move |theirs| (ours, theirs)));
        let pairs: Vec<_> = pairs.filter(|(ours, theirs)| ours.family == theirs.family).collect();
        let (ours, theirs) = pairs.choose_weighted(self.dice, |(ours, _)| ours.family.weight.min(10)).ok()?;
        Some(format!("{} {} {}", ours.sql, self.expand("«=|=|=|=|=|<|>=|<>|IS NOT DISTINCT FROM»"), theirs.sql))
    }

    fn from(&mut self, outer: &Scope, wanted: Option<&'static Family>) -> (String, Scope) {
        let wanted = wanted.or_else(|| (!outer.columns.is_empty()).then(|| self.family(outer)));
        let (mut sql, mut rows) = self.relation(outer.subqueries, wanted);
        for percent in [28, 20] {
            if !self.chance(percent) || self.is_long && percent == 20 {
                break;
            }
            let shared = self.family(&rows);
            let is_lateral = outer.subqueries > 0 && self.chance(20);
            let (right_sql, right) = match is_lateral {
                true => self.derived(&Scope { subqueries: outer.subqueries - 1, ..rows.clone() }),
                false => self.relation(outer.subqueries, Some(shared)),
            };
            let mut on = self.link(&rows, &right).unwrap_or("true".to_owned());
            rows.columns.extend(right.columns);
            rows.unique = rows.unique.zip(right.unique).map(|(left, right)| [left, right].concat());
            if self.chance(25) {
                on += &format!(
                    " AND {}",
                    self.condition(&Scope { subqueries: outer.subqueries.min(1), ..rows.clone() }, 1)
                );
            }
            let join = match (is_lateral, on.split(' ').nth(1) == Some("=")) {
                (true, _) => "«JOIN|LEFT JOIN» LATERAL",
                (false, true) => "«JOIN|JOIN|LEFT JOIN|LEFT JOIN|RIGHT JOIN|FULL JOIN»",
                (false, false) => "«JOIN|LEFT JOIN|RIGHT JOIN»",
            };
            sql += &format!(" {} {right_sql} ON {on}", self.expand(join));
        }
        (sql, rows)
    }

    fn relation(&mut self, subqueries: u32, wanted: Option<&'static Family>) -> (String, Scope) {
        match self.dice.random_range(0..100) {
            0..60 if let Some((name, select)) = self.common_tables.choose(self.dice).cloned() => {
                self.named(&name, &select)
            }
            45..80 if subqueries > 0 => self.derived(&Scope { subqueries: subqueries - 1, ..Scope::default() }),
            80..83 => {
                let constants = Scope { subqueries: subqueries.min(1), ..Scope::default() };
                let family = wanted.unwrap_or_else(|| self.family(&constants));
                let cells = self.several(4, |this| this.value(family, &constants, 1));
                let rows: Vec<_> = cells.iter().map(|cell| format!("({})", cell.sql)).collect();
                let column = Expr { sql: String::new(), family, is_chosen: cells.iter().any(|cell| cell.is_chosen) };
                let (sql, scope) =
                    self.named(&format!("(VALUES {})", rows.join(", ")), &Select::of(vec![column], "", ""));
                (sql + " (x1)", scope)
            }
            _ => self.table(wanted),
        }
    }

    pub(super) fn derived(&mut self, outer: &Scope) -> (String, Scope) {
        let select = self.select(outer, None);
        self.named(&format!("({})", select.sql), &select)
    }

    fn named(&mut self, sql: &str, select: &Select) -> (String, Scope) {
        let alias = self.alias();
        let column =
            |(index, column): (usize, &Expr)| Expr { sql: format!("{alias}.x{}", index + 1), ..column.clone() };
        let columns = select.columns.iter().enumerate().map(column).collect();
        (format!("{sql} {alias}"), Scope { columns, ..Scope::default() })
    }

    /// One that has a column of the family `wanted`, if any has.
    pub(super) fn table(&mut self, wanted: Option<&'static Family>) -> (String, Scope) {
        if let Some(table) = self.long_table.take() {
            return self.scope_of(table);
        }
        let table = self.table_with(wanted);
        self.scope_of(table)
    }

    pub(super) fn table_with(&mut self, wanted: Option<&'static Family>) -> &'static Table {
        let has = |table: &&Table| table.columns.iter().any(|column| Some(column.family) == wanted);
        let fitting: Vec<_> = TABLES.iter().filter(has).collect();
        let table = fitting.choose(self.dice).copied().or_else(|| TABLES.choose(self.dice));
        table.expect("there are tables")
    }

    pub(super) fn scope_of(&mut self, table: &Table) -> (String, Scope) {
        let alias = self.alias();
        let columns = table.names_and_families().map(|(name, family)| Expr::exact(format!("{alias}.{name}"), family));
        let scope = Scope { columns: columns.collect(), unique: Some(vec![format!("{alias}.id")]), subqueries: 0 };
        let name = if self.is_rough && self.chance(12) { table.view() } else { table.name.clone() };
        (format!("{name} {alias}"), scope)
    }
}
