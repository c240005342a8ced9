//! The functions and operators of [full-text search](freshet_value::known::text_search).

use freshet_context::namespace::PG_CATALOG;
use freshet_types::row::Field;
use freshet_types::{SqlError, SqlResult, Type, Value};
use freshet_value::known::text_search::{Configuration, DEFAULT_WEIGHTS, Query, Vector, cover_density, headline, rank};
use freshet_value::known::{TSQUERY, TSVECTOR, in_known_order};

use super::Arguments;
use super::polymorphic::Slot::{self, ArrayOf, Is, Opaque};
use super::polymorphic::{BOOL, INT, Polymorphic, TEXT, function};

const VECTOR: Slot = Opaque(TSVECTOR);
const QUERY: Slot = Opaque(TSQUERY);

pub(super) static FUNCTIONS: &[Polymorphic] = &[
    function("to_tsvector", &[TEXT, TEXT], VECTOR, |a| {
        Ok(Vector::of(configuration(a)?.lexemes(words(a)?)?)?.to_value())
    })
    .optional(1),
    function("to_tsquery", &[TEXT, TEXT], QUERY, |a| Ok(Query::read(words(a)?, Some(configuration(a)?))?.to_value()))
        .optional(1),
    function("plainto_tsquery", &[TEXT, TEXT], QUERY, |a| plain_query(a, false)).optional(1),
    function("phraseto_tsquery", &[TEXT, TEXT], QUERY, |a| plain_query(a, true)).optional(1),
    function("websearch_to_tsquery", &[TEXT, TEXT], QUERY, |a| {
        Ok(Query::of_web_search(words(a)?, configuration(a)?)?.to_value())
    })
    .optional(1),
    function("@@", &[VECTOR, QUERY], BOOL, |a| matches(&query(a, 1)?, a.text(0)?)),
    function("@@", &[QUERY, VECTOR], BOOL, |a| matches(&query(a, 0)?, a.text(1)?)),
    function("&&", &[QUERY, QUERY], QUERY, |a| Ok(query(a, 0)?.joined(true, query(a, 1)?).to_value())),
    function("||", &[QUERY, QUERY], QUERY, |a| Ok(query(a, 0)?.joined(false, query(a, 1)?).to_value())),
    function("||", &[VECTOR, VECTOR], VECTOR, |a| Ok(vector(a, 0)?.followed_by(vector(a, 1)?).to_value())),
    function("setweight", &[VECTOR, TEXT], VECTOR, |a| Ok(vector(a, 0)?.weighted(a.text(1)?)?.to_value())),
    function("strip", &[VECTOR], VECTOR, |a| Ok(vector(a, 0)?.stripped().to_value())),
    function("length", &[VECTOR], INT, |a| Ok(Value::Int(vector(a, 0)?.lexemes() as i64))),
    function("ts_rank", &[VECTOR, QUERY, INT], Is(Type::Float4), |a| ranked(a, DEFAULT_WEIGHTS, 0)).optional(1),
    function("ts_rank", &[ArrayOf(Type::Float4), VECTOR, QUERY, INT], Is(Type::Float4), |a| ranked(a, weights(a)?, 1))
        .optional(1),
    function("ts_rank_cd", &[VECTOR, QUERY, INT], Is(Type::Float4), |a| ranked(a, DEFAULT_WEIGHTS, 0)).optional(1),
    function("ts_rank_cd", &[ArrayOf(Type::Float4), VECTOR, QUERY, INT], Is(Type::Float4), |a| {
        ranked(a, weights(a)?, 1)
    })
    .optional(1),
    function("ts_headline", &[TEXT, QUERY, TEXT], TEXT, |a| marked(a, default_configuration(a)?, 0)).optional(1),
    function("ts_headline", &[TEXT, TEXT, QUERY, TEXT], TEXT, |a| marked(a, named(a.text(0)?, a)?, 1)).optional(1),
    function("numnode", &[QUERY], INT, |a| Ok(Value::Int(query(a, 0)?.nodes() as i64))),
];

/// PostgreSQL takes a literal before `@@ query` for a text, and not for a vector. So this must come first.
pub(super) static OF_TEXT: &[Polymorphic] = &[function("@@", &[TEXT, QUERY], BOOL, |a| {
    Ok(Value::Bool(query(a, 1)?.matches(&Vector::of(default_configuration(a)?.lexemes(a.text(0)?)?)?)))
})];

/// The first of two arguments, or else the session's default.
fn configuration(a: Arguments<'_>) -> SqlResult<Configuration<'_>> {
    if a.values.len() == 2 { named(a.text(0)?, a) } else { default_configuration(a) }
}

fn default_configuration(a: Arguments<'_>) -> SqlResult<Configuration<'_>> {
    named(a.context.setting("default_text_search_config").unwrap_or_default(), a)
}

fn words(a: Arguments<'_>) -> SqlResult<&str> {
    a.text(a.values.len() - 1)
}

fn vector(a: Arguments<'_>, index: usize) -> SqlResult<Vector> {
    Vector::parse(in_known_order(a.text(index)?, &a.context.locale)?)
}

fn query(a: Arguments<'_>, index: usize) -> SqlResult<Query> {
    Query::parse(a.text(index)?)?.unambiguous()
}

fn matches(query: &Query, stored: &str) -> SqlResult<Value> {
    Ok(Value::Bool(query.matches(&query.relevant_part(stored)?)))
}

fn plain_query(a: Arguments<'_>, is_phrase: bool) -> SqlResult<Value> {
    Ok(Query::of_plain(words(a)?, is_phrase, configuration(a)?)?.to_value())
}

fn weights(a: Arguments<'_>) -> SqlResult<[f32; 4]> {
    let weight =
        |element: Field<'_>| if let Field::Float(weight @ 0.0..=1.0) = element { Some(weight as f32) } else { None };
    let weights: Option<Vec<_>> = a.array(0)?.elements.into_iter().map(weight).collect();
    weights
        .and_then(|it| it.try_into().ok())
        .ok_or_else(|| SqlError::unsupported("ranking by other than four weights from 0 to 1"))
}

/// The vector is the argument at `first`.
fn ranked(a: Arguments<'_>, weights: [f32; 4], first: usize) -> SqlResult<Value> {
    let normalization = if a.values.len() > first + 2 { a.integer(first + 2)? } else { 0 };
    let query = query(a, first + 1)?;
    // Only a normalization needs the lexemes that the query lacks. Without any, the rank is not that of an empty vector.
    let part = (normalization == 0).then(|| query.relevant_part(in_known_order(a.text(first)?, &a.context.locale)?));
    let vector = part.transpose()?.filter(|part| part.lexemes() > 0).map_or_else(|| vector(a, first), Ok)?;
    let rank = match a.name {
        "ts_rank" => rank(weights, &vector, &query, normalization, a.context.locale.conventions.major_version)?,
        _ => cover_density(weights, &vector, &query, normalization, &|| a.context.interrupt.check())?,
    };
    Ok(Value::Float(rank.into()))
}

/// `ts_headline`, whose text is the argument at `first`.
fn marked(a: Arguments<'_>, configuration: Configuration<'_>, first: usize) -> SqlResult<Value> {
    let (query, options) = (query(a, first + 1)?, a.text_or(first + 2, "")?);
    headline(configuration, a.text(first)?, &query, options, &|| a.context.interrupt.check()).map(Value::Text)
}

/// The built-in configuration of this name, unless one of the source's own comes before it in the search path.
fn named<'a>(name: &str, a: Arguments<'a>) -> SqlResult<Configuration<'a>> {
    let locale = &a.context.locale;
    let mut earlier = a.context.session.search_path.searched().take_while(|schema| *schema != PG_CATALOG);
    match earlier
        .find(|schema| locale.overrides.have_altered_text_search(&format!("{schema}.{}", name.to_ascii_lowercase())))
    {
        Some(schema) => Err(SqlError::unsupported(format_args!("the text search configuration \"{schema}.{name}\""))),
        None => Configuration::named(name, locale),
    }
}
