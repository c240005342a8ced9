//! From an object's name to its oid, and back, along the session's search path.

use std::borrow::Cow;

use freshet_types::name::split_names;
use freshet_types::{SqlError, SqlResult, SqlState, TableName};

use super::clauses::Clauses;
use super::{DATABASE, Index, PG_CATALOG};
use crate::Context;
use crate::namespace::Reference;

/// A system table of objects that lie in schemas.
pub struct Objects {
    table: &'static str,
    /// The columns that hold an object's schema and its name.
    columns: &'static [&'static str; 2],
}

pub const RELATIONS: Objects = Objects { table: "pg_class", columns: &["relnamespace", "relname"] };
pub const TYPES: Objects = Objects { table: "pg_type", columns: &["typnamespace", "typname"] };
pub const FUNCTIONS: Objects = Objects { table: "pg_proc", columns: &["pronamespace", "proname"] };
pub const COLLATIONS: Objects = Objects { table: "pg_collation", columns: &["collnamespace", "collname"] };
pub const OPERATOR_CLASSES: Objects = Objects { table: "pg_opclass", columns: &["opcnamespace", "opcname"] };
pub const OPERATOR_FAMILIES: Objects = Objects { table: "pg_opfamily", columns: &["opfnamespace", "opfname"] };
pub const CONFIGURATIONS: Objects = Objects { table: "pg_ts_config", columns: &["cfgnamespace", "cfgname"] };
pub const STATISTICS: Objects = Objects { table: "pg_statistic_ext", columns: &["stxnamespace", "stxname"] };

/// `None` if no row has the key, or its value is NULL.
pub fn look_up(index: Index, key: &str, context: &Context) -> SqlResult<Option<String>> {
    Ok(context.catalog()?.look_up(index, key, context)?.flatten())
}

pub fn schema_oid(name: &str, context: &Context) -> SqlResult<Option<String>> {
    look_up(Index::of("pg_namespace", &["nspname"], "oid"), name, context)
}

pub fn schema_name(oid: &str, context: &Context) -> SqlResult<Option<String>> {
    look_up(Index::of("pg_namespace", &["oid"], "nspname"), oid, context)
}

/// Its `relkind`.
pub fn kind_of_relation(name: &Reference<'_>, context: &Context) -> SqlResult<Option<String>> {
    let Some((_, oid)) = RELATIONS.find(name, context)? else { return Ok(None) };
    look_up(Index::of("pg_class", &["oid"], "relkind"), &oid, context)
}

/// A name as SQL spells it, in a string.
pub fn parse_name(spelled: &str) -> SqlResult<Reference<'_>> {
    Reference::of_parts(parts_of(spelled)?.into_iter(), DATABASE)
}

/// The same, for a name that may begin with that of the session's database.
pub fn parse_name_in<'a>(spelled: &'a str, context: &Context) -> SqlResult<Reference<'a>> {
    Reference::of_parts(parts_of(spelled)?.into_iter(), context.database_name())
}

fn parts_of(spelled: &str) -> SqlResult<Vec<Cow<'_, str>>> {
    let parts =
        split_names(spelled, '.').ok_or_else(|| SqlError::new(SqlState::INVALID_NAME, "invalid name syntax"))?;
    Ok(parts.iter().map(|part| freshet_syntax::names::truncated(part).to_owned().into()).collect())
}

impl Objects {
    /// The schema that it is found in, and its oid.
    pub fn find(&self, reference: &Reference<'_>, context: &Context) -> SqlResult<Option<(String, String)>> {
        for TableName { schema, table: name } in reference.candidates(&context.session.search_path) {
            if let Some(namespace) = schema_oid(&schema, context)?
                && let Some(oid) =
                    look_up(Index::of(self.table, self.columns, "oid"), &format!("{namespace} {name}"), context)?
            {
                // Only of relations is it known whether another schema has the name too.
                if self.table == RELATIONS.table {
                    reference.check_unambiguous(&schema, context)?;
                } else if schema != PG_CATALOG {
                    reference.check_independent_of_path(context)?;
                }
                return Ok(Some((schema.into_owned(), oid)));
            }
        }
        reference.check_independent_of_path(context).map(|()| None)
    }

    pub fn name(&self, oid: &str, context: &Context) -> SqlResult<Option<TableName<'static>>> {
        let [namespace, name] =
            self.columns.map(|column| look_up(Index::of(self.table, &["oid"], column), oid, context));
        let Some((namespace, name)) = namespace?.zip(name?) else { return Ok(None) };
        Ok(schema_name(&namespace, context)?.map(|schema| TableName::new(schema, name)))
    }

    /// Whether its name alone means it.
    pub fn is_visible(&self, name: &TableName<'_>, context: &Context) -> SqlResult<bool> {
        let found = self.find(&Reference { schema: None, table: (*name.table).into() }, context)?;
        Ok(found.is_some_and(|(schema, _)| schema == name.schema))
    }
}

/// Takes out of a definition the schemas that the search path makes needless, as PostgreSQL does when it prints one. The
/// schema of a name that follows `ON` stays, if it `keeps_target`.
pub fn without_needless_schemas(sql: &str, keeps_target: bool, context: &Context) -> SqlResult<String> {
    let (mut shortened, mut rest, mut clauses) = (String::new(), sql, Clauses::default());
    while !rest.is_empty() {
        let (first, after) = rest.split_at(token_length(rest));
        rest = after;
        if let Some(inside) =
            first.strip_prefix('\'').and_then(|it| it.strip_suffix('\'')).filter(|_| rest.starts_with("::reg"))
        {
            shortened.extend(["'", &without_needless_schemas(inside, false, context)?, "'"]);
            continue;
        }
        if first == "OPERATOR"
            && let Some((named, after)) = rest.strip_prefix('(').and_then(|rest| rest.split_once(')'))
            && let Some((schema, symbol)) = named.rsplit_once('.')
            && are_operators_visible(&parse_name(schema)?.table, symbol, context)?
        {
            shortened.push_str(symbol);
            rest = after;
            continue;
        }
        let names_object = clauses.expects_object();
        let mut ahead = tokens(rest);
        let is_hidden = ahead.next() == Some(".")
            && ahead.next().is_some_and(|name| clauses.is_with_query(name))
            && ahead.next() != Some("(");
        clauses.pass(first, tokens(rest));
        let is_kept = is_hidden
            || shortened.ends_with('.')
            || keeps_target && [" ON ", " ON ONLY "].iter().any(|it| shortened.ends_with(it));
        if let Some(named) = rest.strip_prefix('.').filter(|named| !is_kept && !named.is_empty())
            && let (second, after) = named.split_at(token_length(named))
            && (names_object || after.starts_with('('))
            && let Some([schema, name]) = split_names(&format!("{first}.{second}"), '.').as_deref()
            && is_needless(schema, name, context)?
        {
            rest = named;
            continue;
        }
        shortened.push_str(first);
    }
    Ok(shortened)
}

fn is_needless(schema: &str, name: &str, context: &Context) -> SqlResult<bool> {
    if schema == PG_CATALOG {
        return Ok(false);
    }
    if context.session.search_path.named().all(|named| named != schema) {
        return context.session.search_path.check_known().map(|()| false);
    }
    let reference = Reference { schema: Some(Cow::Borrowed(schema)), table: Cow::Borrowed(name) };
    for objects in [RELATIONS, TYPES, FUNCTIONS, COLLATIONS, OPERATOR_CLASSES] {
        if objects.find(&reference, context)?.is_some() {
            return objects.is_visible(&TableName::new(schema, name), context);
        }
    }
    Ok(false)
}

/// Whether the path leads to the schema, and past no operator that hides one of its own with this symbol.
fn are_operators_visible(schema: &str, symbol: &str, context: &Context) -> SqlResult<bool> {
    context.session.search_path.check_known()?;
    let index = Index::of("pg_operator", &["oprnamespace", "oprname", "oprleft", "oprright"], "oid");
    let (all, mut earlier) = (context.catalog()?.entries(index, context)?, Vec::new());
    for searched in context.session.search_path.searched() {
        let prefix = format!("{} {symbol} ", schema_oid(searched, context)?.unwrap_or_default());
        let mut operands = all.keys().filter_map(|key| key.strip_prefix(&prefix));
        if searched == schema {
            return Ok(!operands.any(|operands| earlier.contains(&operands)));
        }
        earlier.extend(operands);
    }
    Ok(false)
}

fn tokens(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let token;
        (token, text) = text.split_at(token_length(text));
        Some(token).filter(|token| !token.is_empty())
    })
}

/// Of the word, quoted name, string or other character that the text begins with.
fn token_length(text: &str) -> usize {
    let is_of_word = |it: char| it.is_alphanumeric() || matches!(it, '_' | '$');
    match text.chars().next() {
        Some(quote @ ('\'' | '"')) => {
            let mut length = 0;
            while text[length..].starts_with(quote) {
                length = text[length + 1..].find(quote).map_or(text.len(), |end| length + end + 2);
            }
            length
        }
        Some(first) if !is_of_word(first) => first.len_utf8(),
        _ => text.find(|it| !is_of_word(it)).unwrap_or(text.len()),
    }
}
