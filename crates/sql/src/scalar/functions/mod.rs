//! The table of functions, and the choice among those of one name. An operator that needs no speed
//! is a function here too, under its symbol.

mod catalog;
mod collated;
mod interval;
mod jsonb;
mod math;
mod network;
mod pattern;
mod system;
mod text;
mod time;

use std::cmp::Reverse;
use std::fmt;

use freshet_types::{Interval, SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::cast::{Coercion, can_cast};
use freshet_value::error::mistyped;
use freshet_value::format::type_name;
use freshet_value::locale::Collation;
use freshet_value::typing::{check_known, unbounded};
pub(super) use text::md5;

use crate::statement::Context;

const NUMERIC: Type = Type::Numeric(None);

/// The extension has versions of these that ignore case, so those for text must not stand in for them.
const OF_CITEXT: [&str; 13] = [
    "~",
    "~*",
    "!~",
    "!~*",
    "strpos",
    "replace",
    "split_part",
    "translate",
    "regexp_match",
    "regexp_matches",
    "regexp_replace",
    "regexp_split_to_array",
    "regexp_split_to_table",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Volatility {
    /// Depends on its arguments alone.
    Immutable,
    /// Keeps one value through a statement.
    Stable,
    Volatile,
}

type Body = fn(Arguments<'_>) -> SqlResult<Value>;

pub struct Function {
    pub name: &'static str,
    pub arguments: &'static [Type],
    pub returns: Type,
    pub volatility: Volatility,
    /// `None` for one that PostgreSQL would choose and we lack. It is listed so that no other stands in for it.
    body: Option<Body>,
}

const fn immutable(name: &'static str, arguments: &'static [Type], returns: Type, body: Body) -> Function {
    Function { name, arguments, returns, volatility: Volatility::Immutable, body: Some(body) }
}

const fn stable(name: &'static str, returns: Type, body: Body) -> Function {
    Function { name, arguments: &[], returns, volatility: Volatility::Stable, body: Some(body) }
}

const fn volatile(name: &'static str, returns: Type, body: Body) -> Function {
    Function { name, arguments: &[], returns, volatility: Volatility::Volatile, body: Some(body) }
}

const fn lacking(name: &'static str, arguments: &'static [Type]) -> Function {
    Function { name, arguments, returns: NUMERIC, volatility: Volatility::Immutable, body: None }
}

fn named(name: &str) -> impl Iterator<Item = &'static Function> {
    let tables = [
        text::FUNCTIONS,
        math::FUNCTIONS,
        time::FUNCTIONS,
        interval::FUNCTIONS,
        jsonb::FUNCTIONS,
        network::FUNCTIONS,
        system::FUNCTIONS,
        pattern::FUNCTIONS,
        collated::FUNCTIONS,
        catalog::FUNCTIONS,
        catalog::READERS,
    ];
    tables.into_iter().flatten().filter(move |function| function.name == name)
}

impl Function {
    pub fn exists(name: &str) -> bool {
        named(name).next().is_some()
    }

    pub fn reads_catalog(&self) -> bool {
        catalog::READERS.iter().any(|reader| reader.name == self.name)
    }

    /// Chooses as PostgreSQL does: the most exact matches, then the most preferred types. `None` is an
    /// argument whose type is still open, such as a quoted literal.
    pub fn resolve(name: &str, given: &[Option<Type>]) -> SqlResult<&'static Function> {
        check_known(given.iter().flatten().copied())?;
        if OF_CITEXT.contains(&name) && given.iter().any(|ty| matches!(ty, Some(Type::Citext(_)))) {
            return Err(
                SqlError::unsupported(format_args!("{name} of citext")).with_hint("Use lower(), or cast it to text.")
            );
        }
        let scored = named(name).filter_map(|function| Some((function.score(given)?, function)));
        let signature = || {
            let names = given.iter().map(|ty| ty.map_or_else(|| "unknown".to_owned(), |ty| type_name(unbounded(ty))));
            format!("{name}({})", names.collect::<Vec<_>>().join(", "))
        };
        match scored.min_by_key(|(score, _)| Reverse(*score)) {
            Some((_, function)) if function.body.is_some() => Ok(function),
            None if Function::exists(name) => {
                Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, format!("function {} does not exist", signature()))
                    .with_hint("Cast the arguments to types that it takes."))
            }
            _ => Err(SqlError::unsupported(format_args!("function {}", signature()))),
        }
    }

    fn score(&self, given: &[Option<Type>]) -> Option<(usize, usize)> {
        let (mut exact, mut preferred) = (0, 0);
        for (given, &wanted) in given.iter().zip(self.arguments) {
            match *given {
                Some(given) if unbounded(given) == wanted => exact += 1,
                Some(given) if !can_cast(given, wanted, Coercion::Implicit) => return None,
                _ => preferred += usize::from(matches!(wanted, Type::Text | Type::Float8 | Type::TimestampTz)),
            }
        }
        (given.len() == self.arguments.len()).then_some((exact, preferred))
    }

    /// The values must have the types in `arguments`. If any is NULL, so is the result.
    pub fn call(&self, values: &[Value], context: &Context) -> SqlResult<Value> {
        match self.body {
            _ if values.iter().any(Value::is_null) => Ok(Value::Null),
            Some(body) => body(Arguments { values, returns: self.returns, context }),
            None => Err(SqlError::unsupported(self.name)),
        }
    }
}

impl fmt::Debug for Function {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{:?}", self.name, self.arguments)
    }
}

#[derive(Clone, Copy)]
struct Arguments<'a> {
    values: &'a [Value],
    returns: Type,
    context: &'a Context,
}

impl<'a> Arguments<'a> {
    fn integer(self, index: usize) -> SqlResult<i64> {
        match self.values[index] {
            Value::Int(value) | Value::Timestamp(value) => Ok(value),
            _ => Err(mistyped()),
        }
    }

    fn float(self, index: usize) -> SqlResult<f64> {
        if let Value::Float(value) = self.values[index] { Ok(value) } else { Err(mistyped()) }
    }

    fn interval(self, index: usize) -> SqlResult<Interval> {
        if let Value::Interval(value) = self.values[index] { Ok(value) } else { Err(mistyped()) }
    }

    fn date(self, index: usize) -> SqlResult<i32> {
        if let Value::Date(days) = self.values[index] { Ok(days) } else { Err(mistyped()) }
    }

    fn text(self, index: usize) -> SqlResult<&'a str> {
        if let Value::Text(text) = &self.values[index] { Ok(text) } else { Err(mistyped()) }
    }

    /// The one whose number is the last argument.
    fn collation(self) -> SqlResult<&'a Collation> {
        let number = self.integer(self.values.len() - 1)?;
        self.context.locale.collations.numbered(number as usize).ok_or_else(mistyped)
    }

    fn text_or(self, index: usize, default: &'a str) -> SqlResult<&'a str> {
        if index < self.values.len() { self.text(index) } else { Ok(default) }
    }

    fn bytes(self, index: usize) -> SqlResult<&'a [u8]> {
        if let Value::Bytes(bytes) = &self.values[index] { Ok(bytes) } else { self.text(index).map(str::as_bytes) }
    }
}

fn text(value: impl Into<String>) -> SqlResult<Value> {
    Ok(Value::Text(value.into()))
}
