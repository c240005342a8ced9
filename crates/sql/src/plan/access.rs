//! Which keys a WHERE clause can match.
//!
//! Conditions are matched to the key's columns in order: equalities and lists for as long as they
//! last, then bounds on the next column. The whole clause is still asked of every row that is read,
//! so the keys need only *include* those that match. That is what makes it safe to round a bound to
//! its column's type, or to drop one that is out of range.

use freshet_types::{KeyRange, SqlResult, Table, TableId, Type, Value, WideRows, key};
use freshet_value::cast::{Coercion, cast};
use freshet_value::compare::Comparison;
use freshet_value::generic::Generic;
use freshet_value::locale::Locale;

use super::walk::conjuncts;
use crate::memory::{Tally, footprint};
use crate::scalar::{Expr, Scope, elements_of};

/// Lists on several columns multiply. Past this, the later column is left to the filter.
const COMBINATIONS_MAX: usize = 1 << 16;
/// Beyond what its values take.
const KEY_OVERHEAD_BYTES: usize = 16;
/// A range has two keys, and is made of a third.
const RANGE_KEYS: usize = 3;

#[derive(Clone, Default)]
pub struct Access {
    /// For the key's leading columns.
    leading: Vec<(Type, Candidates)>,
    /// On the column after those.
    bounds: Vec<(Type, Comparison, Expr)>,
    covers_key: bool,
    /// The order in which a cursor is to visit the keys.
    pub descending: bool,
}

#[derive(Clone)]
enum Candidates {
    One(Expr),
    List(Vec<Expr>),
    Set(usize),
    /// Those of an array.
    Elements(Expr),
}

/// Ascending and distinct.
pub enum Keys {
    One(Vec<u8>),
    List(Vec<Vec<u8>>),
    Ranges(Vec<KeyRange>),
}

/// Says whether an expression's value is at hand before the table is read, and stays the same meanwhile.
pub type IsKnown<'a> = &'a dyn Fn(&Expr) -> bool;

impl Keys {
    /// How many keys or ranges must be sought.
    pub fn count(&self) -> usize {
        match self {
            Keys::One(_) => 1,
            Keys::List(keys) => keys.len(),
            Keys::Ranges(ranges) => ranges.len(),
        }
    }

    /// The size of the widest row that may be among them, or zero if all are ordinary.
    pub fn widest_row(&self, table: TableId, wide: &WideRows) -> usize {
        match self {
            Keys::One(key) => wide.at(table, key),
            Keys::List(keys) => keys.iter().map(|key| wide.at(table, key)).max().unwrap_or(0),
            Keys::Ranges(ranges) => wide.within(table, ranges),
        }
    }
}

impl Access {
    /// The way to the rows of a statement that has only this table.
    pub fn plan(table: &Table, filter: Option<&Expr>) -> Access {
        Access::choose(table, 0, &filter.map(conjuncts).unwrap_or_default(), &Expr::is_fixed)
    }

    /// The way to the rows that meet all of `conditions`, in which the table's columns are numbered from `first`.
    pub fn choose(table: &Table, first: usize, conditions: &[&Expr], is_known: IsKnown<'_>) -> Access {
        let mut access = Access::default();
        for &column in &table.primary_key {
            let (ty, conditions) = (table.columns[column].ty, conditions.iter().copied());
            let column = first + column;
            let one =
                conditions.clone().find_map(|condition| equality(condition, column, is_known)).map(Candidates::One);
            let Some(candidates) =
                one.or_else(|| conditions.clone().find_map(|condition| list(condition, column, is_known)))
            else {
                let bounds = conditions.filter_map(|condition| comparison(condition, column, is_known));
                let bounds = bounds.filter(|(comparison, _)| *comparison != Comparison::NotEqual);
                access.bounds = bounds.map(|(comparison, value)| (ty, comparison, value.clone())).collect();
                return access;
            };
            access.leading.push((ty, candidates));
        }
        Access { covers_key: !access.leading.is_empty(), ..access }
    }

    pub fn is_full_scan(&self) -> bool {
        self.leading.is_empty() && self.bounds.is_empty()
    }

    /// Whether it asks for one whole key.
    pub fn is_one_key(&self) -> bool {
        self.covers_key && self.constant_columns() == self.leading.len()
    }

    /// A guess at how many rows it finds in a table of `table_rows`.
    pub fn guessed_rows(&self, table_rows: f64) -> f64 {
        let keys = 4f64.powi((self.leading.len() - self.constant_columns()) as i32);
        let bounded = 0.25f64.powi(self.bounds.len().min(2) as i32);
        match (self.covers_key, self.leading.is_empty()) {
            (true, _) => keys,
            (false, false) => keys * (5.0 + 15.0 * bounded),
            (false, true) => table_rows * bounded,
        }
    }

    /// What EXPLAIN calls it.
    pub fn name(&self) -> &'static str {
        match (self.covers_key, self.is_full_scan()) {
            (true, _) => "Key Lookup",
            (false, false) => "Key Range",
            (false, true) => "Key Scan",
        }
    }

    /// How many of the key's columns it narrows.
    pub fn key_columns(&self) -> usize {
        self.leading.len() + usize::from(!self.bounds.is_empty())
    }

    /// The expressions that [`Access::keys`] evaluates.
    pub fn values(&self) -> impl Iterator<Item = &Expr> {
        let leading = self.leading.iter().flat_map(|(_, candidates)| match candidates {
            Candidates::One(value) | Candidates::Elements(value) => std::slice::from_ref(value),
            Candidates::List(values) => &values[..],
            Candidates::Set(_) => &[],
        });
        leading.chain(self.bounds.iter().map(|(.., value)| value))
    }

    /// How many of the key's leading columns have the same value in every row.
    pub fn constant_columns(&self) -> usize {
        self.leading.iter().take_while(|(_, candidates)| matches!(candidates, Candidates::One(_))).count()
    }

    /// If there is no memory for a list, the range that it spans is left to the filter.
    pub fn keys(&self, scope: &Scope<'_>, tally: &mut Tally) -> SqlResult<Keys> {
        let mut first = Vec::new();
        let mut columns = self.leading.as_slice();
        while let [(ty, Candidates::One(value)), rest @ ..] = columns {
            if append(&value.value(scope)?, *ty, &mut first).is_none() {
                return Ok(Keys::List(Vec::new()));
            }
            columns = rest;
        }
        if self.covers_key && columns.is_empty() {
            return Ok(Keys::One(first));
        }
        let mut prefixes = vec![first];
        for (ty, candidates) in columns {
            let bytes = candidates.key_bytes(&prefixes, scope) * if self.covers_key { 1 } else { RANGE_KEYS };
            if !tally.try_add(bytes, &scope.context.runtime.memory) {
                return Ok(Keys::Ranges(candidates.spans(*ty, prefixes, scope)));
            }
            let mut parts = candidates.encode(*ty, scope)?;
            if let [prefix] = &prefixes[..] {
                parts.iter_mut().for_each(|part| *part = [&prefix[..], part].concat());
                prefixes = parts;
                continue;
            }
            if parts.len() > 1 && prefixes.len() * parts.len() > COMBINATIONS_MAX {
                return Ok(Keys::Ranges(prefixes.into_iter().map(KeyRange::with_prefix).collect()));
            }
            let extend = |prefix: &Vec<u8>| parts.iter().map(|part| [&prefix[..], part].concat()).collect::<Vec<_>>();
            prefixes = prefixes.iter().flat_map(extend).collect();
        }
        if self.covers_key {
            return Ok(Keys::List(prefixes));
        }
        let ranges = prefixes.into_iter().filter_map(|prefix| self.range(prefix, scope).transpose());
        ranges.collect::<SqlResult<_>>().map(Keys::Ranges)
    }

    /// `None` if the bounds leave nothing.
    fn range(&self, prefix: Vec<u8>, scope: &Scope<'_>) -> SqlResult<Option<KeyRange>> {
        let mut range = KeyRange::with_prefix(prefix.clone());
        for (ty, comparison, value) in &self.bounds {
            let (value, mut at) = (value.value(scope)?, prefix.clone());
            if value.is_null() {
                return Ok(None);
            }
            let Some(fit) = append(&value, *ty, &mut at) else { continue };
            let (start, end) = match (comparison, fit) {
                (Comparison::Greater, Fit::Exact) => (key::successor(&at).or(Some(at)), None),
                (Comparison::Greater | Comparison::GreaterOrEqual, _) => (Some(at), None),
                (Comparison::Less, Fit::Exact) => (None, Some(at)),
                _ => (None, key::successor(&at)),
            };
            range.start = range.start.max(start.unwrap_or_default());
            range.end = range.end.into_iter().chain(end).min();
        }
        Ok(Some(range).filter(|range| !range.is_empty()))
    }
}

impl Candidates {
    /// About how much memory it takes to put each of them after each prefix.
    fn key_bytes(&self, prefixes: &[Vec<u8>], scope: &Scope<'_>) -> usize {
        let (count, bytes) = match self {
            Candidates::One(_) => (1, size_of::<Value>()),
            Candidates::List(values) => (values.len(), values.len() * size_of::<Value>()),
            Candidates::Elements(array) => {
                let values = elements_of(array, scope).unwrap_or_default();
                (values.len(), values.iter().map(footprint).sum())
            }
            Candidates::Set(set) => {
                let values = scope.sets[*set].values();
                (values.len(), values.iter().map(footprint).sum())
            }
        };
        let combined = if count > 1 && prefixes.len() * count > COMBINATIONS_MAX { &prefixes[..1] } else { prefixes };
        combined.iter().map(|prefix| bytes + count * (prefix.len() + KEY_OVERHEAD_BYTES)).sum()
    }

    /// For each prefix, a range that takes in all of them.
    fn spans(&self, ty: Type, prefixes: Vec<Vec<u8>>, scope: &Scope<'_>) -> Vec<KeyRange> {
        let values = if let Candidates::Set(set) = self { scope.sets[*set].values() } else { &[] };
        let parts = || values.iter().filter_map(|value| part_of(value, ty));
        let (least, greatest) = (parts().min().unwrap_or_default(), parts().max().unwrap_or_default());
        let span = |prefix: Vec<u8>| KeyRange {
            start: [&prefix[..], &least].concat(),
            end: KeyRange::with_prefix([&prefix[..], &greatest].concat()).end,
        };
        prefixes.into_iter().map(span).collect()
    }

    fn encode(&self, ty: Type, scope: &Scope<'_>) -> SqlResult<Vec<Vec<u8>>> {
        let part = |value: &Value| part_of(value, ty);
        let evaluate = |values: &[Expr]| {
            values.iter().filter_map(|value| value.value(scope).map(|value| part(&value)).transpose()).collect()
        };
        let parts: SqlResult<Vec<_>> = match self {
            Candidates::One(value) => evaluate(std::slice::from_ref(value)),
            Candidates::List(values) => evaluate(values),
            Candidates::Elements(array) => Ok(elements_of(array, scope)?.iter().filter_map(part).collect()),
            Candidates::Set(set) => Ok(scope.sets[*set].values().iter().filter_map(part).collect()),
        };
        let mut parts = parts?;
        parts.sort_unstable();
        parts.dedup();
        Ok(parts)
    }
}

fn part_of(value: &Value, column: Type) -> Option<Vec<u8>> {
    let mut part = Vec::new();
    append(value, column, &mut part).map(|_| part)
}

#[derive(Clone, Copy)]
enum Fit {
    Exact,
    /// No value of the column lies between the one asked for and the one encoded.
    Nearby,
}

/// Encodes the value that a key column is compared with. `None` if it is NULL or out of the column's range.
fn append(value: &Value, column: Type, key: &mut Vec<u8>) -> Option<Fit> {
    let compared_as = match (value, column) {
        (Value::Null, _) => return None,
        (Value::Numeric(_) | Value::BigNumeric(_), Type::Int2 | Type::Int4 | Type::Int8) => Type::Numeric(None),
        (Value::Timestamp(_), Type::Date) => Type::Timestamp,
        // A char's key has lost its padding, and so has a value that is compared as a char.
        _ => {
            key::encode(value, Type::Text, key);
            return Some(Fit::Exact);
        }
    };
    key::encode(&cast(value.clone(), compared_as, column, Coercion::Assignment, Locale::c()).ok()?, column, key);
    Some(Fit::Nearby)
}

/// Whether `expr` is the column, or a conversion of it that keeps values distinct and in order.
fn is_column(expr: &Expr, column: usize) -> bool {
    match expr {
        Expr::Column(index) => *index == column,
        Expr::Cast { value, from, to, .. } => {
            matches!(**value, Expr::Column(index) if index == column)
                && matches!(
                    (from, to),
                    (Type::Int2 | Type::Int4 | Type::Int8, Type::Numeric(None))
                        | (Type::Char(_), Type::Text)
                        | (Type::Date, Type::Timestamp)
                )
        }
        _ => false,
    }
}

/// The condition as `column <comparison> value`.
fn comparison<'e>(condition: &'e Expr, column: usize, is_known: IsKnown<'_>) -> Option<(Comparison, &'e Expr)> {
    let Expr::Compare { comparison, operands } = condition else { return None };
    match &**operands {
        [left, value] if is_column(left, column) && is_known(value) => Some((*comparison, value)),
        [value, right] if is_column(right, column) && is_known(value) => Some((comparison.mirrored(), value)),
        _ => None,
    }
}

fn equality(condition: &Expr, column: usize, is_known: IsKnown<'_>) -> Option<Expr> {
    comparison(condition, column, is_known)
        .filter(|(comparison, _)| *comparison == Comparison::Equal)
        .map(|(_, value)| value.clone())
}

fn list(condition: &Expr, column: usize, is_known: IsKnown<'_>) -> Option<Candidates> {
    match condition {
        Expr::In { value, set } if is_column(value, column) => Some(Candidates::Set(*set)),
        Expr::Generic(call, operands)
            if call.function == (Generic::Quantified { comparison: Comparison::Equal, is_all: false })
                && call.collation.is_none()
                && call.types[0].key_is_exact()
                && !matches!(call.types[0], Type::Char(_))
                && is_column(&operands[0], column)
                && is_known(&operands[1]) =>
        {
            Some(Candidates::Elements(operands[1].clone()))
        }
        Expr::Or(options) => {
            options.iter().map(|option| equality(option, column, is_known)).collect::<Option<_>>().map(Candidates::List)
        }
        _ => None,
    }
}
