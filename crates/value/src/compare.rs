//! The order of values, and sets of them.

use std::cmp::Ordering;
use std::sync::Arc;

use freshet_types::Value;
use freshet_types::row::Field;

use crate::numeric;

/// Orders two values of one type. Text sorts bytewise; NaN sorts after every number, and NULL after everything.
#[inline]
pub fn compare(left: Field<'_>, right: Field<'_>) -> Ordering {
    match (left, right) {
        (Field::Int(a), Field::Int(b)) | (Field::Timestamp(a), Field::Timestamp(b)) => a.cmp(&b),
        (Field::Text(a), Field::Text(b)) | (Field::Bytes(a), Field::Bytes(b)) => a.cmp(b),
        (Field::Bool(a), Field::Bool(b)) => a.cmp(&b),
        (Field::Float(a), Field::Float(b)) => a.partial_cmp(&b).unwrap_or_else(|| a.is_nan().cmp(&b.is_nan())),
        (Field::Numeric(_) | Field::BigNumeric(_), Field::Numeric(_) | Field::BigNumeric(_)) => {
            numeric::compare(left, right)
        }
        (Field::Interval(a), Field::Interval(b)) => a.span().cmp(&b.span()),
        (Field::Date(a), Field::Date(b)) => a.cmp(&b),
        (Field::Uuid(a), Field::Uuid(b)) => a.cmp(&b),
        _ => matches!(left, Field::Null).cmp(&matches!(right, Field::Null)),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    pub fn holds(self, order: Ordering) -> bool {
        match self {
            Comparison::Equal => order.is_eq(),
            Comparison::NotEqual => order.is_ne(),
            Comparison::Less => order.is_lt(),
            Comparison::LessOrEqual => order.is_le(),
            Comparison::Greater => order.is_gt(),
            Comparison::GreaterOrEqual => order.is_ge(),
        }
    }

    /// The same condition with its operands exchanged.
    pub fn mirrored(self) -> Comparison {
        match self {
            Comparison::Less => Comparison::Greater,
            Comparison::LessOrEqual => Comparison::GreaterOrEqual,
            Comparison::Greater => Comparison::Less,
            Comparison::GreaterOrEqual => Comparison::LessOrEqual,
            symmetric => symmetric,
        }
    }
}

/// The values of an IN list or a subquery, sorted.
#[derive(Clone, Debug)]
pub struct ValueSet(Arc<Vec<Value>>);

impl ValueSet {
    pub fn new(mut values: Vec<Value>) -> ValueSet {
        values.sort_unstable_by(|a, b| compare(a.into(), b.into()));
        ValueSet(Arc::new(values))
    }

    pub fn values(&self) -> &[Value] {
        &self.0
    }

    /// SQL's IN, where `None` is unknown.
    pub fn contains(&self, value: Field<'_>) -> Option<bool> {
        let Some(last) = self.0.last() else { return Some(false) };
        if matches!(value, Field::Null) {
            return None;
        }
        let found = self.0.binary_search_by(|member| compare(member.into(), value)).is_ok();
        (found || !last.is_null()).then_some(found)
    }
}
