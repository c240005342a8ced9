//! The forms of `traps.toml`, which explains how they are written.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use rand::seq::IndexedRandom;
use serde::Deserialize;

use super::{Expr, Generator, Query, Scope};
use crate::answers::{Expectation, Leeway};
use crate::families::{Family, family};

const COLUMNS_MAX: usize = 4;

static TRAPS: LazyLock<Traps> =
    LazyLock::new(|| toml::from_str(include_str!("../traps.toml")).expect("traps.toml is valid"));

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Traps {
    queries: Vec<String>,
    guarded: Vec<String>,
    forms: BTreeMap<String, Vec<String>>,
}

impl Generator<'_> {
    pub(super) fn trap(&mut self) -> Query {
        let is_guarded = self.chance(30);
        let template = self.pick(if is_guarded { &TRAPS.guarded } else { &TRAPS.queries });
        let template = self.expand(&template.replace("\n        ", " "));
        let parts: Vec<_> = template.split(['{', '}']).collect();
        let definitions = parts.iter().skip(1).step_by(2).filter_map(|blank| blank.split_once('='));
        let wanted = definitions.clone().find(|(_, of)| *of != "any").map(|(_, of)| family(of));
        let (table, rows) = self.table(wanted);
        let mut named = BTreeMap::new();
        for (name, of) in definitions {
            let family = if of == "any" { self.family(&rows) } else { family(of) };
            named.insert(name, self.value(family, &rows, 0));
        }
        let fill = |(index, part): (usize, &&str)| match *part {
            _ if index % 2 == 0 => (*part).to_owned(),
            "table" => table.clone(),
            blank => self.fill(blank, &named, &rows),
        };
        let sql = parts.iter().enumerate().map(fill).collect();
        let expectation = Expectation { columns: vec![Leeway::Order(None); COLUMNS_MAX], is_ordered: false };
        Query { sql, expectation, is_guarded }
    }

    fn fill(&mut self, blank: &str, named: &BTreeMap<&str, Expr>, rows: &Scope) -> String {
        match blank.split_once([' ', '=']).unwrap_or((blank, "")) {
            ("id", _) => rows.columns[0].sql.clone(),
            ("where", _) => self.condition(rows, 1),
            ("like", name) => self.value(named[name].family, rows, 0).sql,
            ("quoted", name) => self.values.literal(named[name].family, self.dice).to_owned(),
            ("other", name) => {
                let (table, rows) = self.table(Some(named[name].family));
                let value = self.value(named[name].family, &rows, 0).sql;
                format!("(SELECT {} AS other, {value} AS k FROM {table})", rows.columns[0].sql)
            }
            (name, _) => named[name].sql.clone(),
        }
    }

    /// One of the family's forms, or a choice of two constants, which is itself constant through a long run of rows.
    pub(super) fn trapped_value(&mut self, family: &'static Family, scope: &Scope, depth: u32) -> Expr {
        let sql = match TRAPS.forms.get(&family.name).and_then(|forms| forms.choose(self.dice)) {
            Some(form) if self.chance(70) => self.form(form, scope, depth),
            _ => {
                let (first, second) = (self.literal(family).sql, self.literal(family).sql);
                format!("CASE WHEN {} THEN {first} ELSE {second} END", self.condition(scope, 0))
            }
        };
        Expr::exact(if family.name == "text" { format!("({sql} || '')") } else { sql }, family)
    }
}
