//! Aggregates, GROUP BY and windows.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Expr, Generator, Query, Scope, Select, list, unfoldable};
use crate::answers::{Expectation, Leeway};
use crate::families::{FAMILIES, Family, family};

/// Those that PostgreSQL 15 has no `min` or `max` of.
const WITHOUT_EXTREMES: [&str; 9] = ["bool", "bytea", "uuid", "jsonb", "json", "range", "period", "bits", "pair"];

impl Generator<'_> {
    /// Of the family `wanted`, if that has one.
    pub(super) fn aggregate(&mut self, wanted: Option<&'static Family>, rows: &Scope, is_window: bool) -> Expr {
        let rows = &Scope { subqueries: 0, ..rows.clone() };
        let argument = wanted.unwrap_or_else(|| self.family(rows));
        let operand = format!("{{{}}}", argument.name);
        let fits = |(result, sum): &(&Family, &String)| {
            wanted.map_or(sum.contains(&operand), |it| it == *result) && !(is_window && sum.contains("ORDER BY"))
        };
        let sums = FAMILIES.iter().flat_map(|result| result.sums.iter().map(move |sum| (result, sum)));
        let sums: Vec<_> = sums.filter(fits).collect();
        let has_extremes = !WITHOUT_EXTREMES.contains(&&*argument.name);
        let mut call = match (self.dice.random_range(0..100), sums.choose(self.dice)) {
            (0..10, _) if wanted.is_none() => Expr::exact("count(*)".to_owned(), family("int")),
            (10..25, _) if wanted.is_none() && !is_window => {
                Expr::exact(format!("count(DISTINCT {})", self.value(argument, rows, 1).sql), family("int"))
            }
            (choice, Some((result, sum))) if choice < 55 || !has_extremes => {
                Expr::exact(self.form(sum, rows, 1), result)
            }
            _ if has_extremes || wanted.is_some() => {
                let sql = format!("{}({})", self.expand("«min|max»"), self.value(argument, rows, 1).sql);
                Expr::exact(sql, argument).chosen()
            }
            _ => Expr::exact(format!("count({})", self.value(argument, rows, 1).sql), family("int")),
        };
        if self.chance(10) {
            call.sql += &format!(" FILTER (WHERE {})", self.condition(rows, 0));
        }
        call
    }

    /// The select list, and the clauses from GROUP BY on.
    pub(super) fn grouped(&mut self, rows: &Scope) -> (Vec<Expr>, String) {
        let rows = &Scope { subqueries: 0, ..rows.clone() };
        let mut keys = if self.chance(25) { Vec::new() } else { self.several(3, |this| this.any_value(rows, 1)) };
        keys.retain(|key| rows.columns.iter().any(|column| key.sql.contains(&column.sql)));
        let shape = self.dice.random_range(0..100);
        // If a key of grouping sets folds to a constant or to another key, PostgreSQL mistakes which outputs it is.
        for (index, key) in keys.iter_mut().enumerate() {
            if shape < 25 && ["CASE", "coalesce", " AND ", " OR "].iter().any(|word| key.sql.contains(word)) {
                key.sql = unfoldable(&key.sql, index);
            }
        }
        let mut outputs: Vec<_> = keys.iter().cloned().map(Expr::chosen).collect();
        outputs.extend(self.several(2, |this| this.aggregate(None, rows, false)));
        // By position, two keys stay two even if they are the same expression.
        let by_position = self.chance(30);
        let name = |(index, key): (usize, &Expr)| if by_position { (index + 1).to_string() } else { key.sql.clone() };
        let names: Vec<_> = keys.iter().enumerate().map(name).collect();
        let mut clauses = match (&names[..], shape) {
            ([], _) => String::new(),
            (_, 0..12) => format!(" GROUP BY {} ({})", self.expand("«ROLLUP|CUBE»"), names.join(", ")),
            ([first, rest @ ..], 12..20) if !rest.is_empty() => {
                format!(" GROUP BY {first}, ROLLUP ({})", rest.join(", "))
            }
            ([first, .., last], 20..25) => {
                format!(" GROUP BY GROUPING SETS (({first}), ({last}), ({}))", names.join(", "))
            }
            _ => format!(" GROUP BY {}", names.join(", ")),
        };
        if !keys.is_empty() && self.chance(8) {
            outputs.push(Expr::exact(format!("grouping({})", list(&keys)), family("int")));
        }
        if self.chance(20) {
            let aggregate = self.aggregate(None, rows, false);
            clauses += &format!(" HAVING {}", self.test(&aggregate, &Scope::default()));
        }
        (outputs, clauses)
    }

    pub(super) fn window(&mut self, rows: &Scope) -> Expr {
        let rows = &Scope { subqueries: 0, ..rows.clone() };
        let mut over = String::new();
        if self.chance(50) {
            over += &format!("PARTITION BY {} ", self.any_value(rows, 1).sql);
        }
        let key = self.any_value(rows, 1);
        over += &format!("ORDER BY {}{}", key.sql, self.direction());
        let bounds = match self.is_long {
            true => "BETWEEN «UNBOUNDED|0|1|2» PRECEDING AND «CURRENT ROW|1 FOLLOWING»",
            false => "BETWEEN «UNBOUNDED|0|1|2» PRECEDING AND «CURRENT ROW|1 FOLLOWING|UNBOUNDED FOLLOWING»",
        };
        let int = family("int");
        let (call, frame) = match (self.dice.random_range(0..100), &rows.unique) {
            (0..25, _) => (Expr::exact(self.expand("«rank|dense_rank»()"), int), String::new()),
            (25..30, _) => (Expr::exact(self.expand("«percent_rank|cume_dist»()"), family("float")), String::new()),
            (30..65, Some(unique)) => {
                let value = self.any_value(rows, 0);
                let call = match self.dice.random_range(0..5) {
                    0 => Expr::exact(self.expand("«row_number()|ntile(3)»"), int),
                    1 => self.aggregate(None, rows, true),
                    2 => Expr { sql: format!("{}({1}, 2, {1})", self.expand("«lag|lead»"), value.sql), ..value },
                    _ => Expr {
                        sql: format!("{}({})", self.expand("«lag|lead|first_value|last_value»"), value.sql),
                        ..value
                    },
                };
                (call, format!(", {} ROWS {}", unique.join(", "), self.expand(bounds)))
            }
            (65..90, _) if ["date", "timestamp", "timestamptz"].contains(&&*key.family.name) => {
                let frame =
                    " RANGE BETWEEN '«0|90 min|1 day|7 days|1 mon»' PRECEDING AND «CURRENT ROW|'1 day' FOLLOWING»";
                (self.aggregate(None, rows, true), self.expand(frame))
            }
            (65..80, _) => {
                let units =
                    if key.family == int || key.family.name == "numeric" { "«RANGE|GROUPS»" } else { "GROUPS" };
                (self.aggregate(None, rows, true), self.expand(&format!(" {units} {bounds}")))
            }
            _ => (self.aggregate(None, rows, true), String::new()),
        };
        Expr { sql: format!("{} OVER ({over}{frame})", call.sql), ..call }
    }

    pub(super) fn direction(&mut self) -> String {
        self.expand("«|| DESC»«|||| NULLS FIRST| NULLS LAST»")
    }

    /// If the query says in what order the rows come, a sum of any floats is exact to the last digit, and a `max` to the twin.
    pub(super) fn in_set_order(&mut self) -> Select {
        let name = self.expand("«float|float|float|numeric|interval|citext|text»");
        let (table, mut rows) = self.table(Some(family(&name)));
        rows.columns.retain(|column| column.sql.ends_with(".id") || column.family.name == name);
        let function = self.expand(match &*name {
            "float" => "«sum|sum|avg|var_pop|variance|stddev_pop|stddev|min|max»",
            _ => "«min|max»",
        });
        let (value, order) = (self.value(family(&name), &rows, 0).sql, self.expand("«id|id DESC|id % 3, id DESC»"));
        let filter = self.expand("«||| FILTER (WHERE id % 4 > 0)»");
        let frame =
            self.expand("ROWS BETWEEN «UNBOUNDED|0|9» PRECEDING AND «CURRENT ROW|2 FOLLOWING|UNBOUNDED FOLLOWING»");
        let limit = self.expand("«|| LIMIT 11»");
        let sorted = format!("(SELECT id, {value} AS v FROM {table} ORDER BY {order}{limit})");
        let from = match self.chance(30) {
            true => format!("(WITH sorted AS {sorted} SELECT * FROM sorted) s"),
            false => format!("{sorted} s"),
        };
        // PostgreSQL runs this for each row, and so keeps their order.
        let from = from + &self.expand(&format!("«| WHERE (SELECT count(*) FROM {table} WHERE id < s.id) <> 2»"));
        let (key, call, clauses) = match self.dice.random_range(0..6) {
            0 => {
                ("id", format!("{function}({value}){filter} OVER (ORDER BY {order} {frame})"), format!(" FROM {table}"))
            }
            1 => {
                ("id % 2", format!("{function}({value} ORDER BY {order}){filter}"), format!(" FROM {table} GROUP BY 1"))
            }
            2 => ("count(*)", format!("{function}({value} ORDER BY {order}){filter}"), format!(" FROM {table}")),
            3 => ("string_agg(id::text, ',')", format!("{function}(v){filter}"), format!(" FROM {from}")),
            4 => ("lag(id) OVER ()", format!("{function}(v){filter} OVER ({frame})"), format!(" FROM {from}")),
            _ => ("id", "v".to_owned(), format!(" FROM {from}{}", self.expand("«| LIMIT 5»"))),
        };
        let is_ordered = call == "v";
        let columns = vec![Expr::exact(key.to_owned(), family("int")), Expr::exact(call, family(&name))];
        Select { is_ordered, ..Select::of(columns, "", &clauses) }
    }

    /// Aggregates of floats whose last digits depend on the order of the rows. Nothing may be built on them.
    pub(super) fn statistics(&mut self) -> Query {
        let (table, rows) = self.table(Some(family("half")));
        let call = self.form("«avg|var_pop|var_samp|stddev_pop|stddev_samp»({half})", &rows, 0);
        let sql = match self.chance(70) {
            true => format!("SELECT id % {}, {call} FROM {table} GROUP BY 1", self.expand("«1..9»")),
            false => format!(
                "SELECT id, {call} OVER (ORDER BY id ROWS {} PRECEDING) FROM {table}",
                self.expand("«0|2|UNBOUNDED»")
            ),
        };
        Query {
            sql,
            expectation: Expectation { columns: vec![Leeway::Order(None), Leeway::Rounding], is_ordered: false },
            is_guarded: false,
        }
    }
}
