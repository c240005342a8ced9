//! The random indexes of the indexed schedule.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::families::{Family, family};
use crate::patterns::{expand, pick};
use crate::tables::Table;
use crate::writes::Values;

/// Expressions of a column `@`: its family, the result's, and the pattern. The long texts differ
/// only near where an entry is cut.
const EXPRESSIONS: [(&str, &str, &str); 11] = [
    ("text", "text", "«lower(@)|upper(@)|substr(@, 1, 2)|coalesce(@, 'a')|@ COLLATE \"C\"|@ COLLATE english»"),
    ("text", "text", "repeat('x', «8|17|18|19|253|255|300») || @"),
    ("text", "int", "length(@)"),
    ("char", "text", "@::text"),
    ("citext", "text", "lower(@::text)"),
    ("int", "int", "«@ % 3|@ / 2|coalesce(@, 0)|@::int8»"),
    ("numeric", "numeric", "«round(@)|@ * 1.0|-@»"),
    ("timestamp", "date", "@::date"),
    ("timestamptz", "timestamp", "@ AT TIME ZONE 'UTC'"),
    ("jsonb", "text", "@ ->> «'a'|0»"),
    ("jsonb", "jsonb", "@ -> 'a'"),
];

pub struct Index {
    name: String,
    pub table: &'static Table,
    pub method: &'static str,
    pub keys: Vec<Key>,
    /// A value, and the test that follows it.
    pub predicate: Option<(Key, String)>,
}

/// A column or an expression. `@.` stands where a query names the table.
#[derive(Clone)]
pub struct Key {
    pub sql: String,
    pub family: &'static Family,
    class: String,
    pub is_descending: bool,
    pub has_nulls_first: bool,
}

impl Index {
    pub fn draw(number: usize, table: &'static Table, values: &Values, dice: &mut StdRng) -> Index {
        let mut keys: Vec<_> = (0..*pick(&[1, 1, 2, 2, 3], dice)).map(|_| Key::draw(table, dice)).collect();
        let is_container = |key: &Key| key.family.name == "jsonb" || key.family.ty.ends_with("[]");
        let method = match dice.random_range(0..100) {
            0..75 if keys.iter().any(is_container) => "gin",
            95.. if keys.len() == 1 => "hash",
            _ => "btree",
        };
        keys.retain(|key| method != "gin" || is_container(key));
        for key in &mut keys {
            key.class = match (method, &*key.family.name) {
                ("gin", "jsonb") => expand("«|jsonb_path_ops»", dice),
                ("btree", "text") => expand("«||text_pattern_ops»", dice),
                _ => String::new(),
            };
        }
        let predicate = dice.random_ratio(1, 4).then(|| {
            let key = Key::draw(table, dice);
            let [first, second] = [(); 2].map(|()| key.literal(values, dice));
            let test = match dice.random_range(0..4) {
                0 => expand("IS «|NOT |NOT »NULL", dice),
                1 => format!("{}IN ({first}, {second})", expand("«|NOT »", dice)),
                _ => format!("{} {first}", expand("«=|<>|<>|<|<=|>|>=»", dice)),
            };
            (key, test)
        });
        Index { name: format!("drawn_{number}"), table, method, keys, predicate }
    }

    /// Makes the index unless it is there. The source may not have such an index for these types or values.
    pub fn creation(&self) -> String {
        let key = |key: &Key| {
            format!("({}) {}{}", key.sql, key.class, if self.method == "btree" { key.direction(false) } else { "" })
        };
        let (name, table, method) = (&self.name, &self.table.name, self.method);
        let keys = Vec::from_iter(self.keys.iter().map(key)).join(", ").replace("@.", "");
        let filter = self.predicate.as_ref().map(|(key, test)| format!(" WHERE {} {test}", key.sql.replace("@.", "")));
        format!(
            "DO $index$ BEGIN CREATE INDEX {name} ON {table} USING {method} ({keys}){};
             EXCEPTION WHEN OTHERS THEN END $index$;\n",
            filter.unwrap_or_default()
        )
    }

    pub fn removal(&self) -> String {
        format!("DROP INDEX IF EXISTS {};\n", self.name)
    }
}

impl Key {
    fn draw(table: &Table, dice: &mut StdRng) -> Key {
        let (name, own) = *pick(&Vec::from_iter(table.names_and_families()), dice);
        let column = format!("@.{name}");
        let expressions: Vec<_> = EXPRESSIONS.iter().filter(|(of, ..)| *of == own.name).collect();
        let (sql, family) = match expressions.choose(dice) {
            Some((_, result, pattern)) if dice.random_ratio(1, 3) => {
                (format!("({})", expand(pattern, dice).replace('@', &column)), family(result))
            }
            _ => (column, own),
        };
        let is_descending = dice.random_ratio(1, 3);
        Key {
            sql,
            family,
            class: String::new(),
            is_descending,
            has_nulls_first: is_descending != dice.random_ratio(1, 4),
        }
    }

    /// A value that the key may well have.
    pub fn literal(&self, values: &Values, dice: &mut StdRng) -> String {
        let literal = values.literal(self.family, dice);
        match self.sql.split_once(" || ") {
            Some((start, _)) => format!("{start} || {literal})"),
            None if self.family.name == "int" && (self.sql.contains("@.id") || dice.random()) => expand("«0..9»", dice),
            None => literal.to_owned(),
        }
    }

    /// The key's direction as ORDER BY has it, or the opposite.
    pub fn direction(&self, is_reversed: bool) -> &'static str {
        match (self.is_descending != is_reversed, self.has_nulls_first != is_reversed) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, false) => " DESC NULLS LAST",
            (true, true) => " DESC",
        }
    }
}
