//! The table of functions, and the choice among those of one name. An operator that needs no speed
//! is a function here too, under its symbol.

mod advisory;
mod arrays;
mod calendar;
mod catalog;
mod collated;
mod encoded;
mod extensions;
mod formatting;
mod interval;
mod json;
mod lacking;
mod math;
mod network;
mod ordered;
mod patterns;
mod polymorphic;
mod ranges;
mod regex;
mod rows;
mod sequences;
mod sets;
mod settings;
mod strings;
mod system;
mod text;
mod text_search;
mod time;
mod zoned_times;

use std::cmp::Reverse;
use std::fmt;

pub use calendar::frame_distance;
pub use extensions::Threshold;
use freshet_context::Context;
use freshet_types::row::Field;
use freshet_types::{Interval, SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::array::{Array, check_elements, stored_list};
use freshet_value::cast::{Coercion, can_cast};
use freshet_value::error::{check_length, mistyped};
use freshet_value::format::type_name;
use freshet_value::jsonb::Jsonb;
use freshet_value::locale::Collation;
use freshet_value::sort_key::SortKeys;
use freshet_value::typing::{check_known, element_type, unbounded};
pub use math::frame_place;
pub use ordered::percentiles_among;
use polymorphic::Polymorphic;
pub use polymorphic::{CollationUse, PolymorphicCall};
pub use regex::with_regex_tree;
pub use sets::{BRIEF_SERIES, SetColumn, set_columns};
pub(super) use text::md5;

pub(crate) use self::json::build::json_of_fields;

const NUMERIC: Type = Type::Numeric(None);

/// The extension has versions of these that ignore case, so those for text must not stand in for them.
const OF_CITEXT: [&str; 19] = [
    "matches each",
    "regexp_count",
    "regexp_like",
    "regexp_substr",
    "regexp_instr",
    "matches of",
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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
        zoned_times::FUNCTIONS,
        interval::FUNCTIONS,
        json::read::FIXED,
        network::FUNCTIONS,
        system::FUNCTIONS,
        advisory::FUNCTIONS,
        strings::FIXED,
        settings::FUNCTIONS,
        sequences::FUNCTIONS,
        calendar::FIXED,
        formatting::FUNCTIONS,
        collated::FUNCTIONS,
        catalog::FUNCTIONS,
    ];
    tables.into_iter().flatten().chain(catalog::readers()).filter(move |function| function.name == name)
}

fn polymorphic(name: &str) -> impl Iterator<Item = &'static Polymorphic> {
    let tables = [
        arrays::FUNCTIONS,
        calendar::FUNCTIONS,
        json::build::FUNCTIONS,
        json::change::FUNCTIONS,
        json::read::FUNCTIONS,
        ordered::FUNCTIONS,
        patterns::FUNCTIONS,
        regex::FUNCTIONS,
        rows::FUNCTIONS,
        sequences::COLUMNS,
        sets::FUNCTIONS,
        sets::SERIES.as_flattened(),
        strings::FUNCTIONS,
        extensions::FUNCTIONS,
        json::paths::FUNCTIONS,
        ranges::FUNCTIONS,
        ranges::OF_ARRAYS,
        text_search::OF_TEXT,
        text_search::FUNCTIONS,
    ];
    tables.into_iter().flatten().filter(move |function| function.name == name)
}

fn refuse_citext(name: &str, given: &[Option<Type>]) -> SqlResult<()> {
    if OF_CITEXT.contains(&name)
        && given.iter().flatten().any(|&ty| matches!(element_type(ty).unwrap_or(ty), Type::Citext(_)))
    {
        return Err(
            SqlError::unsupported(format_args!("{name} of citext")).with_hint("Use lower(), or cast it to text.")
        );
    }
    Ok(())
}

impl PolymorphicCall {
    /// Whether any polymorphic function has this name.
    pub fn exists(name: &str) -> bool {
        polymorphic(name).next().is_some()
    }

    /// `None` if it is for [`Function::resolve`] to find the function, or to say that there is none.
    pub fn resolve(name: &str, given: &[Option<Type>]) -> SqlResult<Option<PolymorphicCall>> {
        refuse_citext(name, given).map(|()| PolymorphicCall::choose(polymorphic(name), given))
    }
}

impl Function {
    pub fn exists(name: &str) -> bool {
        named(name).next().is_some()
    }

    /// That of the most volatile function of this name.
    pub fn volatility_of(name: &str) -> Option<Volatility> {
        named(name).map(|function| function.volatility).max()
    }

    pub fn reads_catalog(&self) -> bool {
        catalog::readers().any(|reader| reader.name == self.name)
    }

    /// Chooses as PostgreSQL does: the most exact matches, then the most preferred types. `None` is an
    /// argument whose type is still open, such as a quoted literal.
    pub fn resolve(name: &str, given: &[Option<Type>]) -> SqlResult<&'static Function> {
        check_known(given.iter().flatten().copied())?;
        refuse_citext(name, given)?;
        let scored = named(name).filter_map(|function| Some((function.score(given)?, function)));
        let signature = || {
            let names = given.iter().map(|ty| ty.map_or_else(|| "unknown".to_owned(), |ty| type_name(unbounded(ty))));
            format!("{name}({})", names.collect::<Vec<_>>().join(", "))
        };
        let is_lacking = || lacking::FUNCTIONS.iter().any(|it| it.name == name && it.score(given).is_some());
        match scored.min_by_key(|(score, _)| Reverse(*score)) {
            Some((_, function)) if function.body.is_some() => Ok(function),
            None if Function::exists(name) && !is_lacking() => {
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
            // For `set_config`, NULL stands for the default.
            _ if values.iter().any(Value::is_null) && self.name != "set_config" => Ok(Value::Null),
            Some(body) => {
                let (name, types, returns) = (self.name, self.arguments, self.returns);
                let result = encoded::call(body, Arguments { name, values, types, returns, collated: None, context })?;
                values.iter().chain([&result]).try_for_each(|value| context.locale.check_interval(value))?;
                Ok(result)
            }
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
    name: &'static str,
    values: &'a [Value],
    types: &'a [Type],
    returns: Type,
    /// A [polymorphic] function's collation, unless bytes and ASCII will do.
    collated: Option<&'a Collation>,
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

    fn field(self, index: usize) -> Field<'a> {
        (&self.values[index]).into()
    }

    fn array(self, index: usize) -> SqlResult<Array<'a>> {
        Array::decode(&self.values[index])
    }

    fn texts(self, index: usize) -> SqlResult<Vec<Option<&'a str>>> {
        let text = |element| if let Field::Text(text) = element { Some(str::from_utf8(text)) } else { None };
        self.array(index)?.elements.into_iter().map(|it| text(it).transpose().map_err(|_| mistyped())).collect()
    }

    fn jsonb(self, index: usize) -> SqlResult<Jsonb> {
        Jsonb::parse(self.text(index)?)
    }

    /// A document as a result, with its keys in the source's order.
    fn jsonb_value(self, document: Jsonb) -> SqlResult<Value> {
        Ok(document.in_order_of(self.context.locale.conventions.encoding)?.to_value())
    }

    fn keys(self) -> SortKeys<'a> {
        SortKeys { collation: self.collated, locale: &self.context.locale }
    }

    fn bytes(self, index: usize) -> SqlResult<&'a [u8]> {
        if let Value::Bytes(bytes) = &self.values[index] { Ok(bytes) } else { self.text(index).map(str::as_bytes) }
    }
}

fn text(value: impl Into<String>) -> SqlResult<Value> {
    Ok(Value::Text(value.into()))
}

/// An array of one dimension.
fn list(elements: impl IntoIterator<Item = SqlResult<Value>>) -> SqlResult<Value> {
    let (mut count, mut stored) = (0, Vec::new());
    for element in elements {
        Field::from(&element?).encode(&mut stored);
        check_length(stored.len())?;
        count += 1;
        check_elements(count)?;
    }
    Ok(Value::Bytes(stored_list(count, &stored)))
}
