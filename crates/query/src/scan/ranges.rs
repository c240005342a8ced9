//! Turns a scan's filters into ranges of the primary key: equalities on its leading columns, then
//! bounds on the next one. The ranges hold every row that passes, and the filters are still applied.

use std::collections::BTreeSet;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, lit};
use freshet_types::row::Field;
use freshet_types::{KeyRange, Table, Type, key};

use crate::columns::{Reader, data_type};
use crate::functions::comparable;

/// Lists of values on several columns multiply.
const RANGES_MAX: usize = 10_000;

/// Disjoint ranges, in key order. `filters` all hold at once.
pub fn key_ranges(table: &Table, filters: &[Expr]) -> Vec<KeyRange> {
    let mut prefixes = vec![Vec::new()];
    for &index in &table.primary_key {
        let column = KeyColumn { name: &table.columns[index].name, ty: table.columns[index].ty };
        match filters.iter().filter_map(|filter| column.values(filter)).min_by_key(Vec::len) {
            Some(mut values) if values.len() * prefixes.len() <= RANGES_MAX => {
                values.sort();
                values.dedup();
                let extend = |prefix: &Vec<u8>| values.iter().map(|value| joined(prefix, value)).collect::<Vec<_>>();
                prefixes = prefixes.iter().flat_map(extend).collect();
            }
            _ => {
                let bounds: Vec<_> = filters.iter().filter_map(|filter| column.comparison(filter)).collect();
                return prefixes.into_iter().filter_map(|prefix| bounded(prefix, &bounds)).collect();
            }
        }
    }
    prefixes.into_iter().map(KeyRange::with_prefix).collect()
}

/// What the primary keys begin with whose first column, of the type `ty`, is among `values`: each once, and ascending.
/// `None` if equal values of that type need not begin them alike.
pub fn key_prefixes(values: &[ArrayRef], ty: Type) -> Option<BTreeSet<Vec<u8>>> {
    // The other side may have wider integers, or timestamps for dates. All are keyed alike.
    let ty = if data_type(ty) == DataType::Int64 { Type::Int8 } else { ty };
    let fields = values.iter().flat_map(|values| (0..values.len()).map(move |row| Reader::new(values, ty).field(row)));
    let prefix = |field| {
        let mut prefix = Vec::new();
        key::encode(field, ty, &mut prefix);
        prefix
    };
    let is_exact = matches!(ty, Type::Int8 | Type::Uuid | Type::Text | Type::Varchar(_));
    is_exact.then(|| fields.filter(|field| *field != Field::Null).map(prefix).collect())
}

/// The parts of `range` whose keys begin with one of `prefixes`.
pub fn beginning_with(prefixes: &BTreeSet<Vec<u8>>, range: KeyRange) -> impl Iterator<Item = KeyRange> {
    let within = move |prefix: &Vec<u8>| {
        let KeyRange { start, end } = KeyRange::with_prefix(prefix.clone());
        KeyRange { start: start.max(range.start.clone()), end: end.into_iter().chain(range.end.clone()).min() }
    };
    prefixes.iter().map(within).filter(|range| !range.is_empty())
}

fn bounded(prefix: Vec<u8>, bounds: &[(Operator, Vec<u8>)]) -> Option<KeyRange> {
    let mut range = KeyRange::with_prefix(prefix.clone());
    for (operator, value) in bounds {
        let at = joined(&prefix, value);
        match operator {
            Operator::GtEq => range.start = range.start.max(at),
            Operator::Gt => range.start = range.start.max(key::successor(&at)?),
            Operator::Lt => range.end = range.end.into_iter().chain([at]).min(),
            Operator::LtEq => range.end = range.end.into_iter().chain(key::successor(&at)).min(),
            _ => {}
        }
    }
    (!range.is_empty()).then_some(range)
}

fn joined(prefix: &[u8], value: &[u8]) -> Vec<u8> {
    [prefix, value].concat()
}

struct KeyColumn<'a> {
    name: &'a str,
    ty: Type,
}

impl KeyColumn<'_> {
    /// The only values that `filter` lets through, if it names them.
    fn values(&self, filter: &Expr) -> Option<Vec<Vec<u8>>> {
        match filter {
            Expr::Column(_) if self.is(filter) => Some(vec![self.encode(&lit(true))?]),
            Expr::Not(column) if self.is(column) => Some(vec![self.encode(&lit(false))?]),
            Expr::InList(test) if !test.negated && self.is(&test.expr) => {
                test.list.iter().map(|item| self.encode(item)).collect()
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
                Some([self.values(left)?, self.values(right)?].concat())
            }
            _ => self.comparison(filter).filter(|(operator, _)| *operator == Operator::Eq).map(|(_, key)| vec![key]),
        }
    }

    /// `filter` as "this column, operator, value".
    fn comparison(&self, filter: &Expr) -> Option<(Operator, Vec<u8>)> {
        match filter {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if self.is(left) => Some((*op, self.encode(right)?)),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if self.is(right) => {
                Some((op.swap()?, self.encode(left)?))
            }
            _ => None,
        }
    }

    fn is(&self, expr: &Expr) -> bool {
        let named = matches!(comparable::original(expr), Expr::Column(column) if column.name == self.name);
        let compared_as_keyed = comparable::sorts_as_stored(self.ty) || !matches!(expr, Expr::Column(_));
        named && compared_as_keyed
    }

    fn encode(&self, expr: &Expr) -> Option<Vec<u8>> {
        comparable::key_of(expr.as_literal()?, self.ty)
    }
}
