//! What the functions in C of `hstore`, `ltree`, `pg_trgm` and `unaccent` do. Each is named by its extension and its
//! symbol. The binder gives a call the types that the source declares for it.

use freshet_context::Context;
use freshet_types::{SqlError, SqlResult, Type, Value};
use freshet_value::error::{check_length, mistyped};
use freshet_value::format::parse_text;
use freshet_value::known::hstore::Hstore;
use freshet_value::known::unaccent::unaccent;
use freshet_value::known::{in_known_order, ltree, trigrams};
use freshet_value::locale::Encoding;

use super::polymorphic::Slot::Any;
use super::polymorphic::{Polymorphic, function};
use super::{Arguments, Body, list, text};

/// A setting of `pg_trgm` that says how similar is similar enough.
#[derive(Clone, Copy)]
pub struct Threshold {
    setting: &'static str,
    default: &'static str,
}

impl Threshold {
    /// That of the operator `%`.
    pub const SIMILARITY: Threshold = Threshold { setting: "pg_trgm.similarity_threshold", default: "0.3" };

    /// Those of `<%` and of `<<%`.
    pub const WORD: Threshold = Threshold { setting: "pg_trgm.word_similarity_threshold", default: "0.6" };
    pub const STRICT_WORD: Threshold =
        Threshold { setting: "pg_trgm.strict_word_similarity_threshold", default: "0.5" };

    /// Whether `setting` is one of the three.
    pub fn is_named(setting: &str) -> bool {
        [Threshold::SIMILARITY, Threshold::WORD, Threshold::STRICT_WORD].iter().any(|it| it.setting == setting)
    }

    /// The session's value.
    pub fn get(self, context: &Context) -> SqlResult<f64> {
        let text = super::settings::extensions_value_of(self.setting, context)?.unwrap_or(self.default);
        if let Value::Float(value) = parse_text(text, Type::Float8, &context.locale)? {
            Ok(value)
        } else {
            Err(mistyped())
        }
    }
}

const fn stand_in(name: &'static str, body: Body) -> Polymorphic {
    function(name, &[Any], Any, body).variadic()
}

pub(super) static FUNCTIONS: &[Polymorphic] = &[
    stand_in("hstore hstore_fetchval", |a| nullable(hstore(a, 0)?.get(a.text(1)?).flatten())),
    stand_in("hstore hstore_slice_to_array", values_of_keys),
    stand_in("hstore hstore_exists", |a| truth(hstore(a, 0)?.get(a.text(1)?).is_some())),
    stand_in("hstore hstore_defined", |a| truth(hstore(a, 0)?.get(a.text(1)?).flatten().is_some())),
    stand_in("hstore hstore_exists_any", |a| truth(presences(a)?.contains(&true))),
    stand_in("hstore hstore_exists_all", |a| truth(!presences(a)?.contains(&false))),
    stand_in("hstore hstore_contains", |a| contains(&hstore(a, 0)?, &hstore(a, 1)?)),
    stand_in("hstore hstore_contained", |a| contains(&hstore(a, 1)?, &hstore(a, 0)?)),
    stand_in("hstore hstore_concat", concatenated),
    stand_in("hstore hstore_delete", |a| a.text(1).and_then(|unwanted| kept(a, |key, _| key != unwanted))),
    stand_in("hstore hstore_delete_array", |a| {
        a.texts(1).and_then(|keys| kept(a, |key, _| !keys.contains(&Some(key))))
    }),
    stand_in("hstore hstore_slice_to_hstore", |a| {
        a.texts(1).and_then(|keys| kept(a, |key, _| keys.contains(&Some(key))))
    }),
    stand_in("hstore hstore_delete_hstore", |a| {
        hstore(a, 1).and_then(|other| kept(a, |key, it| other.get(key) != Some(it)))
    }),
    stand_in("hstore hstore_akeys", |a| list(hstore(a, 0)?.pairs().map(|(key, _)| text(key)))),
    stand_in("hstore hstore_avals", |a| list(hstore(a, 0)?.pairs().map(|(_, value)| nullable(value)))),
    stand_in("hstore hstore_from_text", |a| {
        Ok(a.text(0).map_or(Value::Null, |key| Hstore::from_iter([(key, a.text(1).ok())]).to_value()))
    })
    .taking_nulls(),
    stand_in("hstore hstore_to_json", |a| Ok(hstore(a, 0)?.to_json().to_value())),
    stand_in("hstore hstore_to_jsonb", |a| Ok(hstore(a, 0)?.to_json().to_value())),
    stand_in("ltree nlevel", |a| Ok(Value::Int(ltree::labels(a.text(0)?).len() as i64))),
    stand_in("ltree ltree_isparent", |a| truth(ltree::labels(a.text(1)?).starts_with(&ltree::labels(a.text(0)?)))),
    stand_in("ltree ltree_risparent", |a| truth(ltree::labels(a.text(0)?).starts_with(&ltree::labels(a.text(1)?)))),
    stand_in("ltree ltree_addltree", joined),
    stand_in("ltree ltree_addtext", |a| ltree::check_path(a.text(1)?, &a.context.locale).and_then(|()| joined(a))),
    stand_in("ltree ltree_textadd", |a| ltree::check_path(a.text(0)?, &a.context.locale).and_then(|()| joined(a))),
    stand_in("ltree ltq_regex", |a| {
        ltree::matches(a.text(0)?, a.text(1)?, || a.context.interrupt.check()).map(Value::Bool)
    }),
    stand_in("ltree ltq_rregex", |a| {
        ltree::matches(a.text(1)?, a.text(0)?, || a.context.interrupt.check()).map(Value::Bool)
    }),
    stand_in("ltree subltree", |a| text(ltree::part(a.text(0)?, a.integer(1)?, a.integer(2)?)?)),
    stand_in("ltree subpath", subpath),
    stand_in("ltree ltree2text", |a| text(a.text(0)?)),
    stand_in("ltree text2ltree", |a| parse_text(a.text(0)?, a.returns, &a.context.locale)),
    stand_in("pg_trgm similarity", |a| Ok(Value::Float(similarity(a)?.into()))),
    stand_in("pg_trgm similarity_dist", |a| Ok(Value::Float((1.0 - similarity(a)?).into()))),
    stand_in("pg_trgm similarity_op", is_similar),
    stand_in("pg_trgm word_similarity", word_similarity),
    stand_in("pg_trgm word_similarity_op", word_similarity),
    stand_in("pg_trgm word_similarity_commutator_op", word_similarity),
    stand_in("pg_trgm word_similarity_dist_op", word_similarity),
    stand_in("pg_trgm word_similarity_dist_commutator_op", word_similarity),
    stand_in("pg_trgm strict_word_similarity", word_similarity),
    stand_in("pg_trgm strict_word_similarity_op", word_similarity),
    stand_in("pg_trgm strict_word_similarity_commutator_op", word_similarity),
    stand_in("pg_trgm strict_word_similarity_dist_op", word_similarity),
    stand_in("pg_trgm strict_word_similarity_dist_commutator_op", word_similarity),
    stand_in("unaccent unaccent_dict", without_accents),
];

fn truth(value: bool) -> SqlResult<Value> {
    Ok(Value::Bool(value))
}

fn nullable(value: Option<&str>) -> SqlResult<Value> {
    value.map_or(Ok(Value::Null), text)
}

fn hstore(a: Arguments<'_>, index: usize) -> SqlResult<Hstore> {
    Hstore::parse(a.text(index)?)
}

fn values_of_keys(a: Arguments<'_>) -> SqlResult<Value> {
    let pairs = hstore(a, 0)?;
    a.array(1)?
        .map(|key| if let Value::Text(key) = key { nullable(pairs.get(&key).flatten()) } else { Ok(Value::Null) })
}

/// For each key of an array that is not NULL, whether the hstore has it.
fn presences(a: Arguments<'_>) -> SqlResult<Vec<bool>> {
    let pairs = hstore(a, 0)?;
    Ok(a.texts(1)?.into_iter().flatten().map(|key| pairs.get(key).is_some()).collect())
}

fn contains(whole: &Hstore, part: &Hstore) -> SqlResult<Value> {
    truth(part.pairs().all(|(key, value)| whole.get(key) == Some(value)))
}

fn concatenated(a: Arguments<'_>) -> SqlResult<Value> {
    check_length(
        in_known_order(a.text(0)?, &a.context.locale)?.len() + in_known_order(a.text(1)?, &a.context.locale)?.len(),
    )?;
    Ok(Hstore::from_iter(hstore(a, 0)?.pairs().chain(hstore(a, 1)?.pairs())).to_value())
}

fn kept(a: Arguments<'_>, is_kept: impl Fn(&str, Option<&str>) -> bool) -> SqlResult<Value> {
    Ok(Hstore::from_iter(hstore(a, 0)?.pairs().filter(|&(key, value)| is_kept(key, value))).to_value())
}

fn joined(a: Arguments<'_>) -> SqlResult<Value> {
    check_length(a.text(0)?.len() + a.text(1)?.len())?;
    text([ltree::labels(a.text(0)?), ltree::labels(a.text(1)?)].concat().join("."))
}

/// A negative offset counts from the end, and a negative length leaves so many labels off it.
fn subpath(a: Arguments<'_>) -> SqlResult<Value> {
    let (levels, mut start) = (ltree::labels(a.text(0)?).len() as i64, a.integer(1)?);
    // Before 19, PostgreSQL counts from the end a second time if once was not enough.
    for _ in 0..1 + usize::from(a.context.locale.conventions.major_version < 19) {
        start += if start < 0 { levels } else { 0 };
    }
    let end = match a.values.get(2) {
        Some(&Value::Int(length)) if length < 0 => levels + length,
        Some(&Value::Int(length)) => start + length,
        _ => levels,
    };
    text(ltree::part(a.text(0)?, start, end)?)
}

fn similarity(a: Arguments<'_>) -> SqlResult<f32> {
    trigrams::similarity(a.text(0)?, a.text(1)?, &a.context.locale)
}

fn is_similar(a: Arguments<'_>) -> SqlResult<Value> {
    truth(f64::from(similarity(a)?) >= Threshold::SIMILARITY.get(a.context)?)
}

/// Any of the ten functions of that family, which their names tell apart.
fn word_similarity(a: Arguments<'_>) -> SqlResult<Value> {
    let (is_strict, sought) = (a.name.contains("strict"), usize::from(a.name.contains("commutator")));
    let check = || a.context.interrupt.check();
    let score = trigrams::word_similarity(a.text(sought)?, a.text(1 - sought)?, is_strict, &a.context.locale, &check)?;
    match a.returns {
        Type::Bool => {
            truth(f64::from(score) >= if is_strict { Threshold::STRICT_WORD } else { Threshold::WORD }.get(a.context)?)
        }
        _ => Ok(Value::Float(if a.name.contains("dist") { 1.0 - score } else { score }.into())),
    }
}

fn without_accents(a: Arguments<'_>) -> SqlResult<Value> {
    let locale = &a.context.locale;
    if locale.overrides.have_altered_text_search("unaccent") {
        return Err(SqlError::unsupported("the dictionary unaccent, which the source has altered,"));
    } else if !a.text(0)?.is_ascii() && locale.conventions.encoding != Encoding::Utf8 {
        return Err(Encoding::refusal("unaccent"));
    }
    unaccent(a.text(0)?).map(Value::Text)
}
