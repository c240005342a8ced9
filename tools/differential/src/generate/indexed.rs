//! The queries of the indexed schedule. Each is drawn to fit an index, or very nearly.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Expr, Generator, Scope, Select};
use crate::families::family;
use crate::indexes::{Index, Key};

/// One mention of an index's table.
struct Mention<'a> {
    index: &'a Index,
    alias: String,
    from: String,
    rows: Scope,
}

impl Mention<'_> {
    fn value(&self, key: &Key) -> Expr {
        Expr::exact(key.sql.replace('@', &self.alias), key.family)
    }
}

impl Generator<'_> {
    pub(super) fn indexed(&mut self, indexes: &[Index]) -> Select {
        let index = indexes.choose(self.dice).expect("there are indexes");
        let outer = self.mention(index);
        let equal_keys = self.dice.random_range(0..=index.keys.len()).min(self.pick(&[0, 1, 1, 3]));
        let mut conditions = self.search(&outer, equal_keys, &Scope::default());
        // Another index of the table is a rival, or serves the other side of an OR.
        let rivals: Vec<_> = indexes.iter().filter(|other| other.table.name == index.table.name).collect();
        if self.chance(30) {
            let (alias, rows) = (outer.alias.clone(), outer.rows.clone());
            let rival = Mention { index: self.pick(&rivals), alias, rows, from: String::new() };
            let other = self.search(&rival, 0, &Scope::default()).join(" AND ");
            conditions = vec![format!("({} {} {other})", conditions.join(" AND "), self.expand("«AND|OR»"))];
        }
        if self.chance(12) {
            conditions.push(format!("{}.id {}", outer.alias, self.expand("«> 3|< 9|% 2 = 0|% 500 = 1|> 9000»")));
        }
        for condition in &mut conditions {
            if self.chance(12) {
                *condition = format!("({} IS NULL OR {condition})", self.expand("«1|1|NULL»"));
            }
        }
        let (mut from, mut ids) = (outer.from.clone(), vec![outer.rows.columns[0].clone()]);
        let can_join = |other: &&Index| {
            !other.table.is_long() && outer.rows.columns.iter().any(|column| column.family == other.keys[0].family)
        };
        if let Some(other) = Vec::from_iter(indexes.iter().filter(can_join)).choose(self.dice)
            && !index.table.is_long()
            && self.chance(30)
        {
            let inner = self.mention(other);
            let equal_keys = usize::from(self.chance(60));
            let on = self.search(&inner, equal_keys, &outer.rows).join(" AND ");
            if self.chance(35) {
                conditions.push(format!("{}EXISTS (SELECT FROM {} WHERE {on})", self.expand("«|NOT »"), inner.from));
            } else {
                from += &format!(" {}JOIN {} ON {on}", self.expand("«|LEFT »"), inner.from);
                ids.push(inner.rows.columns[0].clone());
            }
        }
        self.use_rows(&outer, equal_keys, ids, &format!(" FROM {from} WHERE {}", conditions.join(" AND ")))
    }

    /// Counts, lists or orders the rows of `clauses`, which `ids` tell apart.
    fn use_rows(&mut self, outer: &Mention<'_>, equal_keys: usize, ids: Vec<Expr>, clauses: &str) -> Select {
        let first = if self.chance(80) { equal_keys.min(outer.index.keys.len() - 1) } else { 0 };
        let keys = &outer.index.keys[first..];
        match self.dice.random_range(0..100) {
            0..12 => Select::of(vec![Expr::exact(format!("count({})", ids[0].sql), family("int"))], "", clauses),
            12..22 => {
                let key = outer.value(&keys[0]);
                let extreme = Expr { sql: format!("{}({})", self.expand("«min|max»"), key.sql), ..key };
                Select::of(vec![extreme.chosen()], "", clauses)
            }
            22..42 => Select::of([ids, vec![self.pick(&outer.rows.columns)]].concat(), "", clauses),
            choice => {
                let (keys, is_reversed) = (if choice < 50 { &[] } else { keys }, self.chance(50));
                let mut sorted: Vec<_> =
                    keys.iter().map(|key| (outer.value(key), key.direction(is_reversed))).collect();
                if keys.is_empty() || self.chance(70) {
                    sorted.extend(ids.into_iter().map(|id| (id, if is_reversed { " DESC" } else { "" })));
                }
                let order = sorted.iter().zip(1..).map(|((_, direction), position)| match self.chance(20) {
                    true => format!("{position}{}", self.direction()),
                    false => format!("{position}{direction}"),
                });
                let order = Vec::from_iter(order).join(", ");
                let clauses =
                    format!("{clauses} ORDER BY {order}{}", self.expand(" LIMIT «1|2|3|5|20|400»«||| OFFSET 2»"));
                let columns = sorted.into_iter().map(|(value, _)| value.chosen()).collect();
                Select { is_ordered: true, ..Select::of(columns, "", &clauses) }
            }
        }
    }

    fn mention<'i>(&mut self, index: &'i Index) -> Mention<'i> {
        let (from, rows) = self.scope_of(index.table);
        Mention { index, alias: from.rsplit(' ').next().expect("it has an alias").to_owned(), from, rows }
    }

    /// Conditions that give the first keys their values and limit the next. Some use the columns of `known`.
    fn search(&mut self, table: &Mention<'_>, equal_keys: usize, known: &Scope) -> Vec<String> {
        let (Index { keys, predicate, method, .. }, mut conditions) = (table.index, Vec::new());
        if *method == "gin" {
            let key = self.pick(keys);
            conditions.push(self.containment(table, &key, known));
        } else {
            conditions.extend(keys[..equal_keys].iter().map(|key| self.equality(table, key, known)));
            conditions.push(match &keys[equal_keys..] {
                rest @ [_, ..] if self.chance(80) => self.limit(table, rest, known),
                _ => "true".to_owned(),
            });
            if equal_keys > 0 && keys.len() > 1 && self.chance(20) {
                conditions.remove(self.dice.random_range(0..equal_keys));
            }
        }
        if let Some((key, test)) = predicate {
            match self.dice.random_range(0..100) {
                0..60 => conditions.push(format!("{} {test}", table.value(key).sql)),
                60..75 => conditions.push(self.equality(table, key, known)),
                75..95 => conditions.push(self.limit(table, std::slice::from_ref(key), known)),
                _ => {}
            }
        }
        conditions
    }

    fn sought(&mut self, key: &Key, known: &Scope) -> String {
        let columns: Vec<_> = known.columns.iter().filter(|column| column.family == key.family).collect();
        let kin = match &*key.family.name {
            "int" | "numeric" | "float" => self.expand("«int|numeric|float»"),
            "date" | "timestamp" | "timestamptz" => self.expand("«date|timestamp|timestamptz»"),
            "char" | "text" => self.expand("«char|text»"),
            own => own.to_owned(),
        };
        match columns.choose(self.dice) {
            Some(column) if self.chance(80) => column.sql.clone(),
            _ if self.chance(25) => self.comparand(family(&kin), &Scope::default(), 0),
            _ => key.literal(self.values, self.dice),
        }
    }

    fn equality(&mut self, table: &Mention<'_>, key: &Key, known: &Scope) -> String {
        let ([a, b, c], ty, key) = ([(); 3].map(|()| self.sought(key, known)), &key.family.ty, table.value(key).sql);
        match self.dice.random_range(0..100) {
            0..20 => format!("{key} = {a}"),
            20..22 => format!("{key} = coalesce({}, {key})", self.pick(&[&*a, "NULL"])),
            22..25 => format!("{a} = {key}"),
            // The value of one of the table's own rows is sure to be found.
            25..55 => {
                let (from, alias, id) = (&table.from, &table.alias, self.expand("«0..9»"));
                format!(
                    "{key} {} (SELECT {key} FROM {from} WHERE {alias}.id = {id})",
                    self.expand("«=|=|IS NOT DISTINCT FROM»")
                )
            }
            55..65 => format!("{key} IS NULL"),
            65..82 => format!("{key} IN ({a}, {b}, {c})"),
            82..92 => format!("{key} = ANY (ARRAY[{a}, {b}, NULL, {c}]::{ty}[])"),
            _ => format!("({key} = {a} OR {key} IS NULL)"),
        }
    }

    fn limit(&mut self, table: &Mention<'_>, keys: &[Key], known: &Scope) -> String {
        let ([a, b], key) = ([(); 2].map(|()| self.sought(&keys[0], known)), table.value(&keys[0]).sql);
        let comparison = self.expand("«<|<=|>|>=»");
        match (self.dice.random_range(0..100), keys.get(1)) {
            (0..25, Some(next)) => {
                format!("({key}, {}) {comparison} ({a}, {})", table.value(next).sql, self.sought(next, known))
            }
            (25..35, Some(next)) => {
                let tie =
                    format!("{key} = {a} AND {} {comparison} {}", table.value(next).sql, self.sought(next, known));
                format!("({key} {} {a} OR {tie})", &comparison[..1])
            }
            (35..55, _) if keys[0].family.name == "text" => match self.chance(50) {
                true => format!("{key} LIKE {}", self.values.literal(family("pattern"), self.dice)),
                false => format!("{key} LIKE ({a} || '%')"),
            },
            (55..65, _) => format!("{key} BETWEEN {a} AND {b}"),
            (65..72, _) => format!("({key} < {a} OR {key} >= {b})"),
            (78..82, _) => format!("NOT ({key} {comparison} {a})"),
            (72..78, _) => format!("{key} IS NOT NULL"),
            _ => format!("{key} {comparison} {a}"),
        }
    }

    fn containment(&mut self, table: &Mention<'_>, key: &Key, known: &Scope) -> String {
        let (value, is_jsonb, key) = (self.sought(key, known), key.family.name == "jsonb", table.value(key).sql);
        match self.dice.random_range(0..100) {
            0..45 => format!("{key} @> {value}"),
            45..55 => format!("{value} <@ {key}"),
            55..60 => format!("{key} <@ {value}"),
            _ if !is_jsonb => format!("{key} && {value}"),
            60..80 => format!("{key} ? '{}'", self.expand("«a|b|B|é|1»")),
            _ => format!("{key} ?{} '{{{}}}'", self.pick(&["|", "&"]), self.expand("«a|a,b|B,aa|a,NULL|»")),
        }
    }
}
