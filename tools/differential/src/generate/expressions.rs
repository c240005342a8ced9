//! Values and conditions. `depth` is how many levels of operators an expression may have.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Expr, Generator, Scope, unfoldable};
use crate::families::{FAMILIES, Family, family};

const COMPARISON: &str = "«=|=|<>|<|<=|>|>=»";

impl Generator<'_> {
    /// Nearly always that of one of the scope's columns.
    pub(super) fn family(&mut self, scope: &Scope) -> &'static Family {
        match scope.columns.choose_weighted(self.dice, |column| column.family.weight.min(12)) {
            Ok(column) if self.chance(92) => column.family,
            _ => FAMILIES.choose_weighted(self.dice, |family| family.weight).expect("weights are valid"),
        }
    }

    /// A value of any family: a column, or something computed from one.
    pub(super) fn any_value(&mut self, scope: &Scope, depth: u32) -> Expr {
        let family = self.family(scope);
        if depth > 0 && self.chance(35) {
            let (operand, is_rare) = (format!("{{{}}}", family.name), self.chance(8));
            let forms = |result: &'static Family| {
                if is_rare { &result.rare } else { &result.forms }.iter().map(move |form| (result, form))
            };
            let uses: Vec<_> = FAMILIES.iter().flat_map(forms).filter(|(_, form)| form.contains(&operand)).collect();
            if let Some((result, form)) = uses.choose(self.dice) {
                return Expr::exact(self.form(form, scope, depth - 1), result);
            }
        }
        self.value(family, scope, depth)
    }

    pub(super) fn value(&mut self, family: &'static Family, scope: &Scope, depth: u32) -> Expr {
        if self.calls_routines && depth > 0 && !family.columns.is_empty() && self.chance(30) {
            return self.call(family, scope, depth - 1);
        }
        let columns: Vec<_> = scope.columns.iter().filter(|column| column.family == family).collect();
        match self.dice.random_range(0..100) {
            _ if depth == 0 => {}
            88..100 if self.is_rough => return self.trapped_value(family, scope, depth - 1),
            0..20 if !family.forms.is_empty() => {
                let form = self.pick(&family.forms);
                return Expr::exact(self.form(&form, scope, depth - 1), family);
            }
            20..22 if !family.rare.is_empty() => {
                let form = self.pick(&family.rare);
                return Expr::exact(self.form(&form, scope, depth - 1), family);
            }
            22..32 => return self.conditional(family, scope, depth - 1),
            32..42 if scope.subqueries > 0 && !family.columns.is_empty() => return self.scalar_subquery(family, scope),
            42..80 if family.name == "bool" => return Expr::exact(self.condition(scope, depth - 1), family),
            _ => {}
        }
        match columns.choose(self.dice) {
            Some(&column) if self.chance(88) => column.clone(),
            _ => self.literal(family),
        }
    }

    pub(super) fn literal(&mut self, family: &'static Family) -> Expr {
        let value = if self.chance(4) { "NULL" } else { self.values.literal(family, self.dice) };
        Expr::exact(format!("{value}::{}", family.ty), family)
    }

    /// What a value of this family is compared with. A literal often takes its type from the other side.
    pub(super) fn comparand(&mut self, family: &'static Family, scope: &Scope, depth: u32) -> String {
        match self.dice.random_range(0..100) {
            0..35 => self.values.literal(family, self.dice).to_owned(),
            35..55 => self.literal(family).sql,
            _ => self.value(family, scope, depth).sql,
        }
    }

    /// Fills in a form of `families.toml`. `{same}` repeats the expression before it.
    pub(super) fn form(&mut self, form: &str, scope: &Scope, depth: u32) -> String {
        let mut scope = scope.clone();
        scope.columns.retain(|column| !column.is_chosen);
        let form = self.expand(form);
        let (mut sql, mut rest, mut last) = (String::new(), &*form, String::new());
        while let Some((before, (name, after))) =
            rest.split_once('{').and_then(|it| Some((it.0, it.1.split_once('}')?)))
        {
            if name != "same" {
                let family = if name == "any" { self.family(&scope) } else { family(name) };
                let value = self.value(family, &scope, depth);
                last = if value.is_chosen { self.literal(family) } else { value }.sql;
            }
            sql = sql + before + &last;
            rest = after;
        }
        sql + rest
    }

    fn conditional(&mut self, family: &'static Family, scope: &Scope, depth: u32) -> Expr {
        let (first, second) = (self.value(family, scope, depth), self.value(family, scope, 0));
        let is_chosen = first.is_chosen || second.is_chosen;
        let (first, second) = (first.sql, second.sql);
        let sql = match self.dice.random_range(0..10) {
            0..2 => format!("CASE WHEN {} THEN {first} ELSE {second} END", self.condition(scope, depth)),
            2 => format!("CASE WHEN {} THEN {first} END", self.condition(scope, depth)),
            3 => {
                let subject = self.any_value(scope, 0);
                let label = self.comparand(subject.family, scope, 0);
                format!("CASE {} WHEN {label} THEN {first} ELSE {second} END", subject.sql)
            }
            _ => format!("{}({first}, {second})", self.expand("«coalesce|coalesce|nullif|greatest|least»")),
        };
        // If PostgreSQL's planner can tell which branch is taken, it sorts by that one's collation. An operator keeps the right one.
        let sql = match &*family.name {
            "text" => format!("({sql} || '')"),
            "texts" => format!("({})", unfoldable(&sql, 0)),
            _ => sql,
        };
        Expr { sql, family, is_chosen }
    }

    pub(super) fn condition(&mut self, scope: &Scope, depth: u32) -> String {
        match self.dice.random_range(0..100) {
            0..18 if depth > 0 => {
                let (first, second) = (self.condition(scope, depth - 1), self.condition(scope, depth - 1));
                format!("({first} {} {second})", self.expand("«AND|OR|OR»"))
            }
            18..22 if depth > 0 => format!("(NOT {})", self.condition(scope, depth - 1)),
            22..24 if depth > 0 => {
                format!("({} IS {})", self.condition(scope, depth - 1), self.expand("«TRUE|NOT TRUE|FALSE|NULL»"))
            }
            24..55 if scope.subqueries > 0 => self.subquery_condition(scope),
            55..67 => {
                let operand = format!("{{{}}}", self.family(scope).name);
                let forms = if self.chance(8) { &family("bool").rare } else { &family("bool").forms };
                match forms.iter().filter(|form| form.contains(&operand)).collect::<Vec<_>>().choose(self.dice) {
                    Some(form) => self.form(form, scope, depth.min(1)),
                    None => self.condition(scope, depth),
                }
            }
            _ => {
                let value = self.any_value(scope, depth.min(1));
                self.test(&value, scope)
            }
        }
    }

    pub(super) fn test(&mut self, value: &Expr, scope: &Scope) -> String {
        let (choice, not) = (self.dice.random_range(0..100), self.expand("«||NOT »"));
        let operator = self.expand(COMPARISON);
        let mut other = || self.comparand(value.family, scope, 0);
        let test = match choice {
            0..8 => format!("IS {not}NULL"),
            8..14 => format!("IS {not}DISTINCT FROM {}", other()),
            14..26 => format!("{not}BETWEEN {} AND {}", other(), other()),
            26..38 => format!("{not}IN ({}, {}, {})", other(), other(), other()),
            _ => format!("{operator} {}", other()),
        };
        format!("({} {test})", value.sql)
    }

    fn subquery_condition(&mut self, scope: &Scope) -> String {
        let outer = self.outer(scope);
        if self.chance(35) {
            return format!("({}EXISTS ({}))", self.expand("«|NOT »"), self.select(&outer, None).sql);
        }
        let value = self.any_value(&Scope { subqueries: 0, ..scope.clone() }, 1);
        let operator = if self.chance(65) { "«IN|NOT IN»".to_owned() } else { format!("{COMPARISON} «ANY|ALL»") };
        format!("({} {} ({}))", value.sql, self.expand(&operator), self.select(&outer, Some(&[value.family])).sql)
    }

    fn scalar_subquery(&mut self, family: &'static Family, scope: &Scope) -> Expr {
        let outer = self.outer(scope);
        let select = self.single_value(family, &outer);
        Expr { sql: format!("({})", select.sql), ..select.columns[0].clone() }
    }

    /// What a subquery sees of the query around it. Half of them see nothing.
    fn outer(&mut self, scope: &Scope) -> Scope {
        let columns = if self.chance(50) { scope.columns.clone() } else { Vec::new() };
        Scope { columns, unique: None, subqueries: scope.subqueries - 1 }
    }
}
