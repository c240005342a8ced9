//! FROM and WHERE for the keyed schedule, in which each table can be reached by its key, as in an
//! application's short queries. The rest of each query is drawn as in the other schedules.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Expr, Generator, Scope};
use crate::families::Family;
use crate::tables::{TABLES, Table};

impl Generator<'_> {
    /// FROM and WHERE, their rows, and the key columns of each table in turn.
    pub(super) fn keyed_rows(&mut self, outer: &Scope, wanted: Option<&'static Family>) -> (String, Scope, Vec<Expr>) {
        let table = match wanted {
            Some(_) => self.table_with(wanted),
            None => self.table_keyed_within(outer),
        };
        let (mut from, mut rows) = self.table_or_disguise(table);
        let mut keys = key_of(table, &rows);
        let mut conditions = vec![self.key_test(&keys[0], outer)];
        for percent in [55, 40, 30] {
            if !self.chance(percent) {
                break;
            }
            let table = self.table_keyed_within(&rows);
            let (name, joined) = self.table_or_disguise(table);
            let key = key_of(table, &joined);
            let mut on = self.key_test(&key[0], &rows);
            if key.len() > 1 && self.chance(40) {
                on += &format!(" AND {}", self.key_test(&key[1], &rows));
            }
            keys.extend(key);
            rows.columns.extend(joined.columns);
            if self.chance(25) {
                on += &format!(" AND {}", self.condition(&Scope { subqueries: outer.subqueries, ..rows.clone() }, 1));
            }
            from += &match self.dice.random_range(0..100) {
                0..45 => format!(" JOIN {name} ON {on}"),
                45..90 => format!(" LEFT JOIN {name} ON {on}"),
                _ => {
                    conditions.insert(0, on);
                    format!(" CROSS JOIN {name}")
                }
            };
        }
        from += &self.lateral_join(&mut rows, outer.subqueries);
        (rows.unique, rows.subqueries) = (None, outer.subqueries);
        if self.chance(35) {
            let columns = [&rows.columns[..], &outer.columns].concat();
            conditions.push(self.condition(&Scope { columns, ..rows.clone() }, 2));
        }
        (format!(" FROM {from} WHERE {}", conditions.join(" AND ")), rows, keys)
    }

    /// A table whose key can be compared with one of `known`'s columns, if it has any.
    fn table_keyed_within(&mut self, known: &Scope) -> &'static Table {
        let family = self.family(known);
        let has_key = |table: &&Table| !table.is_keyed_by_id() && table.columns[0].family == family;
        match TABLES.iter().filter(has_key).collect::<Vec<_>>().choose(self.dice) {
            Some(table) if self.chance(55) => table,
            _ => self.pick(&TABLES.iter().filter(|table| table.is_keyed_by_id()).collect::<Vec<_>>()),
        }
    }

    /// A condition that narrows `key`, mostly by one of `known`'s columns.
    fn key_test(&mut self, key: &Expr, known: &Scope) -> String {
        let is_id = key.sql.ends_with(".id");
        let fits = |column: &&Expr| column.family == key.family && !column.is_chosen;
        let columns: Vec<_> = known.columns.iter().filter(fits).collect();
        let mut value = || match columns.choose(self.dice) {
            Some(column) if self.chance(85) => match is_id && column.sql.ends_with(".id") {
                true => column.sql.clone() + &self.expand("«|| + 1| / 2| % 3|::numeric / 2|::int8»"),
                false => column.sql.clone(),
            },
            _ if is_id => self.expand("«0..9»"),
            _ => self.comparand(key.family, &Scope::default(), 0),
        };
        let (first, second, key) = (value(), value(), &key.sql);
        let equalities = if columns.is_empty() { 14 } else { 66 };
        match self.dice.random_range(0..100) {
            choice if choice < equalities / 2 => format!("{key} = {first}"),
            choice if choice < equalities => format!("{first} = {key}"),
            0..82 => format!("{key} {} {first}", self.expand("«>=|>=|>|<|<=»")),
            82..94 => format!("{key} IN ({first}, {second})"),
            _ => format!("{key} BETWEEN {first} AND {second}"),
        }
    }
}

/// The columns of the table's key, and `id`, which tells its rows apart in any case.
fn key_of(table: &Table, rows: &Scope) -> Vec<Expr> {
    let order: &[usize] = if table.is_keyed_by_id() { &[0] } else { &[1, 0] };
    order.iter().map(|&index| rows.columns[index].clone()).collect()
}
