//! From an operator and one execution's values to the tokens that a matching row is sure to have.
//!
//! Everywhere here, `None` says that any row may match, so that the index is of no use.

use freshet_types::index::Wanted;
use freshet_types::row::Field;
use freshet_types::{SqlResult, Type, Value};
use freshet_value::array::Array;
use freshet_value::error::mistyped;
use freshet_value::known::text_search::Query;
use freshet_value::known::trigrams::{compact, each_trigram};

use super::patterns::{like, regex};
use super::terms::Operator;
use crate::indexes::{Form, Grams, Part, Span, Tokenizer, Tokens};
use crate::scalar::{Expr, Scope, with_regex_tree};

/// Of the tokens of a value that a row must contain, so many are asked for, and the others left to the filter.
const CONTAINED_TOKENS_MAX: usize = 32;
/// No more tokens than this are listed as alternatives.
const LISTED_TOKENS_MAX: usize = 4096;

/// What a row has if `part` and `arguments` meet the operator.
pub fn by_operator(
    operator: Operator,
    arguments: &[Expr],
    part: &Part,
    tokenizer: Tokenizer<'_>,
    scope: &Scope<'_>,
) -> SqlResult<Option<Wanted>> {
    let values = arguments.iter().map(|argument| argument.value(scope)).collect::<SqlResult<Vec<_>>>()?;
    let (Form::Tokens(tokens), value) = (part.form, &values[0]) else { unreachable!("only tokens serve an operator") };
    if values.iter().any(Value::is_null) {
        return Ok(Some(Wanted::NOTHING));
    }
    Ok(match (tokens, operator) {
        (Tokens::Trigrams, _) => of_text(operator, &values, Grams::new(tokenizer.part, tokenizer.locale), scope)?,
        (Tokens::Ends(ty), _) => of_range(operator, value, ty, tokenizer.part)?,
        (Tokens::Lexemes, _) => {
            Query::parse(text(value)?)?.wanted(&|word, is_prefix| tokenizer.lexeme(word, is_prefix))
        }
        (Tokens::Path, Operator::Contains) => tokenizer.ancestors(text(value)?),
        (Tokens::Path, _) => Some(tokenizer.descendants(text(value)?)),
        (Tokens::Network, Operator::Contains) => tokenizer.supernets(value.into())?,
        (Tokens::Network, Operator::IsContained) => Some(tokenizer.subnets(value.into())?),
        (Tokens::Network, _) => {
            Wanted::any([tokenizer.supernets(value.into())?, Some(tokenizer.subnets(value.into())?)])
        }
        (_, Operator::HasNames { needs_all }) => {
            let names = if let Value::Text(name) = value { vec![name.as_str()] } else { texts(value)? };
            of_tokens(names.iter().map(|name| tokenizer.name(name.as_bytes()).into()), needs_all)
        }
        _ => {
            let mut own = Vec::new();
            let mut take = |token: &[u8]| own.extend((own.len() <= LISTED_TOKENS_MAX).then(|| token.to_vec()));
            tokenizer.value(value.into(), part, &mut take)?;
            of_tokens(own.into_iter(), matches!(operator, Operator::Contains))
        }
    })
}

fn of_tokens(tokens: impl ExactSizeIterator<Item = Vec<u8>>, needs_all: bool) -> Option<Wanted> {
    let (count, each) = (tokens.len(), tokens.map(|token| Some(Wanted::entry(token))));
    match needs_all {
        true => Wanted::all(each.take(CONTAINED_TOKENS_MAX)),
        false if count <= LISTED_TOKENS_MAX => Wanted::any(each),
        false => None,
    }
}

/// `value` is a range, or one of its elements, which have the type `ty`.
fn of_range(operator: Operator, value: &Value, ty: Type, part: u8) -> SqlResult<Option<Wanted>> {
    const BELOW: f64 = f64::NEG_INFINITY;
    const ABOVE: f64 = f64::INFINITY;
    let span = if let Value::Text(range) = value { Span::of_range(range, ty)? } else { Span::of_element(value, ty)? };
    let with_ends = |lower, upper| Span::with_ends(part, lower, upper);
    Ok(match (operator, span.0) {
        (Operator::Contains, None) => None,
        (Operator::IsContained, None) => Some(Span::empty(part)),
        (_, None) => Some(Wanted::NOTHING),
        (Operator::Contains, Some([lower, upper])) => with_ends(BELOW..=lower, upper..=ABOVE),
        (Operator::IsContained, Some([lower, upper])) => {
            Wanted::any([with_ends(lower..=ABOVE, BELOW..=upper), Some(Span::empty(part))])
        }
        (Operator::Overlaps, Some([lower, upper])) => with_ends(BELOW..=upper, lower..=ABOVE),
        (Operator::IsBefore, Some([lower, _])) => with_ends(BELOW..=ABOVE, BELOW..=lower),
        (Operator::IsAfter, Some([_, upper])) => with_ends(upper..=ABOVE, BELOW..=ABOVE),
        (Operator::Adjoins, Some([lower, upper])) => {
            Wanted::any([with_ends(BELOW..=ABOVE, lower..=lower), with_ends(upper..=upper, BELOW..=ABOVE)])
        }
        _ => None,
    })
}

/// A pattern that is wrong or refused narrows nothing, and fails once a row is tried.
fn of_text(operator: Operator, values: &[Value], grams: Grams, scope: &Scope<'_>) -> SqlResult<Option<Wanted>> {
    let locale = &scope.context.locale;
    let of_regex = |pattern: &str, flags: &str, collation: Option<usize>| {
        let collation = collation.and_then(|number| locale.collations.numbered(number));
        with_regex_tree(pattern, flags, collation, |tree| regex(tree, grams)).ok().flatten()
    };
    Ok(match (operator, values) {
        (Operator::Equals, [Value::Text(text)]) => grams.having(&format!(" {text} ")),
        (Operator::StartsWith, [Value::Text(start)]) => grams.having(&format!(" {start}")),
        (Operator::Like, [Value::Text(pattern), Value::Text(escape), ..]) if escape.len() <= 1 => {
            like(pattern, escape.chars().next(), grams)
        }
        (Operator::Regex { flags, collation }, [Value::Text(pattern)]) => of_regex(pattern, flags, collation),
        (Operator::EachPattern { collation }, [patterns, Value::Text(symbol), Value::Bool(needs_all)]) => {
            let each = texts(patterns)?.into_iter().map(|pattern| match &**symbol {
                "~~" | "~~*" => like(pattern, Some('\\'), grams),
                "~" => of_regex(pattern, "", collation),
                "~*" => of_regex(pattern, "i", collation),
                _ => None,
            });
            if *needs_all { Wanted::all(each) } else { Wanted::any(each) }
        }
        (Operator::Resembles(threshold), [Value::Text(text)]) => {
            let (mut trigrams, threshold) = (Vec::new(), threshold.get(scope.context)?);
            each_trigram(text, locale, |trigram| trigrams.push(trigram))?;
            trigrams.sort_by_cached_key(|&trigram| compact(trigram));
            trigrams.dedup_by_key(|trigram| compact(*trigram));
            // No similarity exceeds the share of the argument's trigrams that the two have in common.
            let share = |common: usize| f64::from(common as f32 / trigrams.len().max(1) as f32);
            match (0..=trigrams.len()).find(|&common| share(common) >= threshold) {
                None => Some(Wanted::NOTHING),
                Some(0) => None,
                Some(needed) => {
                    Some(Wanted::AtLeast(needed, trigrams.iter().map(|&it| grams.having_trigram(it)).collect()))
                }
            }
        }
        _ => None,
    })
}

fn text(value: &Value) -> SqlResult<&str> {
    if let Value::Text(text) = value { Ok(text) } else { Err(mistyped()) }
}

/// The elements of an array of texts that are not NULL.
fn texts(array: &Value) -> SqlResult<Vec<&str>> {
    let text = |element| if let Field::Text(text) = element { Some(str::from_utf8(text)) } else { None };
    Array::decode(array)?.elements.into_iter().filter_map(text).map(|it| it.map_err(|_| mistyped())).collect()
}
