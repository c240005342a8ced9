//! Names and values as they must be written in a statement.

use freshet_types::{TableName, Type, Value};
use freshet_value::format::write_text;
use freshet_value::locale::Locale;
use freshet_value::typing::is_integer;

/// The words that PostgreSQL 15 does not take for a name everywhere.
const KEYWORDS: &str = "\
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case \
    cast char character check coalesce collate collation column concurrently constraint create cross current_catalog \
    current_date current_role current_schema current_time current_timestamp current_user dec decimal default \
    deferrable desc distinct do else end except exists extract false fetch float for foreign freeze from full grant \
    greatest group grouping having ilike in initially inner inout int integer intersect interval into is isnull join \
    lateral leading least left like limit localtime localtimestamp national natural nchar none normalize not notnull \
    null nullif numeric offset on only or order out outer overlaps overlay placing position precision primary real \
    references returning right row select session_user setof similar smallint some substring symmetric table \
    tablesample then time timestamp to trailing treat trim true union unique user using values varchar variadic \
    verbose when where window with xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse \
    xmlpi xmlroot xmlserialize xmltable";

/// Those that later versions have added.
const LATER_KEYWORDS: [(u32, &str); 2] = [
    (16, "json_array json_arrayagg json_object json_objectagg system_user"),
    (17, "json json_exists json_query json_scalar json_serialize json_table json_value merge_action"),
];

/// The keywords that PostgreSQL's grammar takes for a function's name, which the search path then decides.
const FUNCTION_KEYWORDS: &str = "authorization binary collation concurrently cross current_schema freeze full ilike inner \
    is isnull join left like natural notnull outer overlaps overlay right similar substring tablesample verbose";

/// Whether a call by this word, with no quotes and no schema, is syntax, as `coalesce` is. It then means no function of anybody's.
pub fn is_syntax(word: &str, locale: &Locale) -> bool {
    let is_among = |words: &str| words.split(' ').any(|it| it == word);
    (is_among(KEYWORDS) || is_later_keyword(word, locale)) && !is_among(FUNCTION_KEYWORDS)
}

fn is_later_keyword(name: &str, locale: &Locale) -> bool {
    let mut later = LATER_KEYWORDS.iter().filter(|(since, _)| *since <= locale.conventions.major_version);
    later.any(|(_, words)| words.split(' ').any(|word| word == name))
}

/// As a server of the session's version prints it.
pub fn quote_name_in(name: &str, locale: &Locale) -> String {
    if locale.conventions.quotes_all_names || is_later_keyword(name, locale) {
        enclosed("", name, '"', &['"'])
    } else {
        quote_name(name)
    }
}

pub fn quote_name(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| first.is_ascii_lowercase() || first == '_')
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !KEYWORDS.split(' ').any(|word| word == name);
    if is_plain { name.to_owned() } else { enclosed("", name, '"', &['"']) }
}

pub fn quote_text(text: &str) -> String {
    enclosed(if text.contains('\\') { "E" } else { "" }, text, '\'', &['\\', '\''])
}

/// `text` between two of `quote`, with each of `doubled` twice. It makes no other copy, since a text may be huge.
fn enclosed(prefix: &str, text: &str, quote: char, doubled: &[char]) -> String {
    let mut out = String::with_capacity(prefix.len() + text.len() + text.matches(doubled).count() + 2);
    out.extend(prefix.chars().chain([quote]));
    for part in text.split_inclusive(doubled) {
        out.push_str(part);
        out.extend(part.chars().next_back().filter(|last| doubled.contains(last)));
    }
    out.push(quote);
    out
}

/// The schema is left out if it is `public`.
pub fn quote_table(name: &TableName<'_>) -> String {
    let schema =
        if name.schema == freshet_types::name::PUBLIC { String::new() } else { quote_name(&name.schema) + "." };
    schema + &quote_name(&name.table)
}

/// For a place where the type is known, such as beside a column. The value must not be NULL.
pub fn quote_value(value: &Value, ty: Type) -> String {
    let mut text = Vec::new();
    write_text(value, ty, &mut text, Locale::c());
    let text = String::from_utf8_lossy(&text);
    match value {
        Value::Int(_) if is_integer(ty) => text.into_owned(),
        Value::Numeric(number) if number.is_finite() => text.into_owned(),
        _ => format!("'{}'", text.replace('\'', "''")),
    }
}
