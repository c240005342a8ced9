//! What a condition can say of one part of an index, in terms of values that an execution supplies.

use freshet_types::row::Field;
use freshet_types::{SqlResult, Type};
use freshet_value::array::Array;
use freshet_value::compare::Comparison;

use crate::scalar::{Expr, Scope, Threshold};

/// What a query compares of a part, and so what the other operand is.
#[derive(Clone, Copy, PartialEq)]
pub enum Side {
    /// [`Part::value`].
    Value,
    /// [`Part::key`].
    Key,
    /// The value, cast to this type, which keeps values distinct and in order.
    Widened(Type),
    /// A date or a timestamp, cast to a time in the session's zone. That moves it by less than a day.
    Zoned,
}

/// Some values that a part may equal.
#[derive(Clone)]
pub struct Needle {
    pub side: Side,
    pub values: Values,
}

#[derive(Clone)]
pub enum Values {
    One(Expr),
    /// One value, which finds the NULLs if it is NULL.
    NotDistinct(Expr),
    Set(usize),
    Elements(Expr),
}

/// A limit on a part. Each rules out NULL.
#[derive(Clone)]
pub enum Bound {
    NotNull,
    Compare { comparison: Comparison, side: Side, value: Expr },
    Like { pattern: Expr, escape: Option<char> },
    StartsWith(Expr),
}

/// What a query asks of one part of an inverted index.
#[derive(Clone)]
pub struct Question {
    pub part: usize,
    pub test: Test,
}

#[derive(Clone)]
pub enum Test {
    /// For a part that is taken whole, as in a B-tree.
    Among(Vec<Needle>),
    Within(Vec<Bound>),
    /// The part is the operator's left operand, and these are its other arguments.
    Operator(Operator, Vec<Expr>),
}

/// An operator that tokens serve.
#[derive(Clone, Copy)]
pub enum Operator {
    Contains,
    IsContained,
    Overlaps,
    /// `<<`, `>>` and `-|-` of ranges.
    IsBefore,
    IsAfter,
    Adjoins,
    /// `?&`, or else `?` and `?|`.
    HasNames {
        needs_all: bool,
    },
    /// `@@`.
    Matches,
    Equals,
    StartsWith,
    /// LIKE or ILIKE.
    Like,
    /// With the number of the collation.
    Regex {
        flags: &'static str,
        collation: Option<usize>,
    },
    /// One of the last two with ANY or ALL.
    EachPattern {
        collation: Option<usize>,
    },
    /// The part has at least this share of the argument's trigrams.
    Resembles(Threshold),
}

impl Question {
    /// The expressions that an execution evaluates.
    pub fn values(&self) -> Vec<&Expr> {
        match &self.test {
            Test::Among(needles) => needles.iter().filter_map(Needle::value).collect(),
            Test::Within(bounds) => bounds.iter().filter_map(Bound::value).collect(),
            Test::Operator(_, arguments) => arguments.iter().collect(),
        }
    }
}

impl Needle {
    /// Shows `visit` each value that the part may have.
    pub fn each_value(&self, scope: &Scope<'_>, visit: &mut dyn FnMut(Field<'_>) -> SqlResult<()>) -> SqlResult<()> {
        let mut unless_null = |value: Field<'_>| if value == Field::Null { Ok(()) } else { visit(value) };
        match &self.values {
            Values::One(value) => value.inspect(scope, unless_null)?,
            Values::NotDistinct(value) => value.inspect(scope, visit)?,
            Values::Set(set) => scope.sets[*set].values().iter().try_for_each(|value| unless_null(value.into())),
            Values::Elements(array) => array.inspect(scope, |array| match array {
                Field::Null => Ok(()),
                _ => Array::decode(array)?.elements.into_iter().try_for_each(unless_null),
            })?,
        }
    }

    /// Whether `needles` stand for one value at most.
    pub fn is_one(needles: &[Needle]) -> bool {
        matches!(needles, [Needle { values: Values::One(_) | Values::NotDistinct(_), .. }])
    }

    /// Whether it may find rows in which the part is NULL.
    pub fn may_be_null(&self) -> bool {
        matches!(self.values, Values::NotDistinct(_))
    }

    /// The expression that gives its values, unless a set does.
    pub fn value(&self) -> Option<&Expr> {
        match &self.values {
            Values::One(value) | Values::NotDistinct(value) | Values::Elements(value) => Some(value),
            Values::Set(_) => None,
        }
    }
}

impl Bound {
    /// The expression that says where the limit is.
    pub fn value(&self) -> Option<&Expr> {
        match self {
            Bound::NotNull => None,
            Bound::Compare { value, .. } | Bound::Like { pattern: value, .. } | Bound::StartsWith(value) => Some(value),
        }
    }

    /// A guess at the share of the rows that are within it.
    pub fn typical_share(&self) -> f64 {
        match self {
            Bound::NotNull => 0.9,
            Bound::Compare { .. } => 0.25,
            Bound::Like { .. } | Bound::StartsWith(_) => 0.001,
        }
    }
}
