//! From an index's definition to its meaning on this node.
//!
//! Keys and predicates are bound by the binder of queries, and a query uses a part only where it
//! has the very same expression. So an operator class cannot make an answer wrong: at worst no
//! query matches. Its uniqueness counts only under a class that has its type's own equality.

use std::borrow::Cow;
use std::fmt::Debug;
use std::sync::Arc;

use freshet_types::access_paths::{KeyPart, KeyValue, SourceIndex};
use freshet_types::index::IndexId;
use freshet_types::{Column, SqlError, SqlResult, Table, Type, Value};
use freshet_value::compare::ValueSet;
use freshet_value::format::type_oid;
use freshet_value::known::Known;
use freshet_value::known::letters::has_wide_letters;
use freshet_value::known::text_search::Configuration;
use freshet_value::locale::{Collation, Derivation, Locale};
use freshet_value::sort_key::needs_key;
use freshet_value::typing::{element_type, is_string};
use sha2::{Digest, Sha256};
use sqlparser::ast;

use super::kept::{KeptIndex, Kind};
use super::part::{Form, Part, Tokens};
use super::restore::Origin;
use crate::plan::walk::{conjuncts, each_part};
use crate::routines::{Caller, depends_on_session, is_same_everywhere};
use crate::scalar::{Binder, Expr, Purpose, Relation, SetSource, Typed, comparison_type, elements_of};
use crate::statement::Context;
use crate::syntax::parse_query;

/// A part of every index's id. Raise it when any row would get other entries than before.
const ENCODING_VERSION: u32 = 1;
/// Its sort key tells apart the libraries that have one order, but spell their keys differently.
const COLLATION_SAMPLE: &str = "aZ 9-_éßЖω中한😀";

/// An index's expressions, over some list of columns.
struct Expressions {
    parts: Vec<Part>,
    predicate: Vec<Expr>,
    sets: Vec<SetSource>,
    /// Whether they use one of the source's functions.
    calls_source: bool,
}

/// Binds `definition`, whose functions `caller` finds. The error says why this node cannot keep the index.
pub fn bind(
    definition: &SourceIndex,
    table: &Table,
    context: &Arc<Context>,
    caller: Caller<'_>,
) -> SqlResult<KeptIndex> {
    if !["btree", "hash", "gin", "gist", "spgist", "brin"].contains(&&*definition.method) {
        return Err(SqlError::unsupported(format_args!("the index method {}", definition.method)));
    }
    // The first binding finds the inputs, and the second numbers the columns among those.
    let mut columns = Vec::new();
    Expressions::bind(definition, table, &table.columns, caller)?.each_node(|node| {
        if let Expr::Column(column) = node {
            columns.push(*column);
        }
    });
    columns.sort_unstable();
    columns.dedup();
    let inputs: Vec<Column> = columns.iter().map(|&column| table.columns[column].clone()).collect();
    if inputs.iter().any(|column| column.computed.is_some()) {
        return Err(SqlError::unsupported("an index on a generated column that the source does not send"));
    }
    let expressions = Expressions::bind(definition, table, &inputs, caller)?;
    let mut is_immutable = true;
    expressions.each_node(|node| is_immutable &= is_same_everywhere(node, &caller.context.locale));
    if !is_immutable {
        return Err(depends_on_session());
    }
    let kind = expressions.kind(&definition.method);
    expressions.check_configurations(&caller.context.locale)?;

    let numbers: Vec<i16> = table.column_numbers().collect();
    let places: Vec<usize> = columns.iter().map(|&column| numbers[column] as usize - 1).collect();
    let has_our_equality = definition.keys.iter().zip(&expressions.parts).all(|(key, part)| equates_as(key, part.ty));
    let mut index = KeptIndex {
        id: expressions.id(kind, &places, &inputs, &context.locale),
        name: definition.name.clone(),
        kind,
        // The source does not check its index again when a function is replaced.
        is_unique: definition.is_unique && has_our_equality && !expressions.calls_source,
        parts: expressions.parts,
        predicate: expressions.predicate,
        columns,
        places,
        missing: inputs.iter().map(|column| column.missing.clone()).collect(),
        sets: Vec::new(),
        context: context.clone(),
        statistics: Default::default(),
        origins: Vec::new(),
    };
    let sorted_parts = if kind == Kind::Sorted { &index.parts[..] } else { &[] };
    let origin = |input: usize| Origin::of(input, inputs[input].ty, sorted_parts, &index.predicate, &index.scope(&[]));
    index.origins = (0..inputs.len()).map(origin).collect();
    for source in &expressions.sets {
        let scope = index.scope(&[]);
        let values = match source {
            SetSource::List(members) => members.iter().map(|member| member.value(&scope)).collect(),
            SetSource::Elements(array, _) => elements_of(array, &scope),
            SetSource::Query(..) => Err(SqlError::unsupported("a subquery in an index")),
        };
        index.sets.push(ValueSet::new(values?));
    }
    Ok(index)
}

/// Whether values that are equal in `ty` are sure to be so by the key's operator class.
fn equates_as(key: &KeyPart, ty: Type) -> bool {
    match key.operator_class.rsplit_once('.') {
        Some((_, class)) => matches!(ty, Type::Citext(_)) && matches!(class, "citext_ops" | "citext_pattern_ops"),
        None => !matches!(ty, Type::Citext(_) | Type::Opaque(_)),
    }
}

/// What an index of any method but `btree` and `hash` finds within a value, unless it takes that whole.
fn tokens_of(key: &KeyPart, ty: Type) -> Option<Tokens> {
    let class = &key.operator_class;
    Some(match (ty, Known::of(ty)) {
        (Type::Text, _) if class.ends_with("_trgm_ops") => Tokens::Trigrams,
        (Type::Array(_), _) => Tokens::Elements,
        (Type::Jsonb, _) => Tokens::Document { has_names: class != "jsonb_path_ops" },
        (Type::Inet, _) if matches!(&**class, "inet_ops" | "inet_inclusion_ops") => Tokens::Network,
        (_, Some(Known::Hstore)) => Tokens::Pairs,
        (_, Some(Known::TsVector)) => Tokens::Lexemes,
        (_, Some(Known::Range(bounds))) => Tokens::Ends(bounds),
        (_, Some(Known::Ltree)) => Tokens::Path,
        _ => return None,
    })
}

impl Expressions {
    fn bind(definition: &SourceIndex, table: &Table, columns: &[Column], caller: Caller<'_>) -> SqlResult<Expressions> {
        let mut binder = Binder::new(&[], &[], &caller.context.locale);
        binder.caller = Some(caller);
        binder.relations.push(Relation { schema: None, name: table.names().table, columns: Cow::Borrowed(columns) });
        let parts = definition.keys.iter().map(|key| bind_part(key, &definition.method, table, &mut binder));
        let parts = parts.collect::<SqlResult<_>>()?;
        let mut predicate = Vec::new();
        if let Some(sql) = &definition.predicate {
            predicate.extend(conjuncts(&binder.argument(&parse(sql)?, Type::Bool, "WHERE")?).into_iter().cloned());
        }
        Ok(Expressions { parts, predicate, calls_source: !binder.routine_uses.is_empty(), sets: binder.sets })
    }

    /// Only in a B-tree does a later part depend on the earlier ones. So BRIN over one column becomes
    /// a B-tree, and over several an inverted index with a token for each.
    fn kind(&self, method: &str) -> Kind {
        match &self.parts[..] {
            [only] if !matches!(only.form, Form::Tokens(_)) => Kind::Sorted,
            _ if method == "btree" => Kind::Sorted,
            _ => Kind::Inverted,
        }
    }

    /// Fails unless the configurations of text search are ours. Entries are made with no overrides at
    /// hand, and so would be those of the unaltered ones.
    fn check_configurations(&self, locale: &Locale) -> SqlResult<()> {
        let makes_lexemes =
            |it: &Part| it.form == Form::Tokens(Tokens::Lexemes) && !matches!(it.value, Expr::Column(_));
        if locale.overrides.have_any_altered_text_search() && self.parts.iter().any(makes_lexemes) {
            return Err(SqlError::unsupported("making lexemes while the source has an altered configuration"));
        }
        let mut outcome = Ok(());
        self.each_node(|node| {
            if let Some([Expr::Constant(Value::Text(name)), _]) = arguments_of_to_tsvector(node) {
                outcome = outcome.clone().and(Configuration::named(name, locale).map(drop));
            }
        });
        outcome
    }

    fn each_node(&self, mut visit: impl FnMut(&Expr)) {
        let members = self.sets.iter().flat_map(SetSource::members);
        let all = self.parts.iter().map(|part| &part.value).chain(&self.predicate).chain(members);
        all.for_each(|expr| each_part(expr, &mut visit));
    }

    /// Digests all that the entries depend on, and no name.
    fn id(&self, kind: Kind, places: &[usize], inputs: &[Column], locale: &Locale) -> IndexId {
        let mut digest = Sha256::new();
        let mut add = |fact: &dyn Debug| digest.update(format!("{fact:?}\n"));
        add(&(ENCODING_VERSION, kind, places, &self.predicate));
        inputs.iter().for_each(|column| add(&(type_oid(column.ty), &column.missing)));
        self.parts.iter().for_each(|part| add(&(&part.value, part.form, part.is_descending, part.has_nulls_first)));
        self.sets.iter().for_each(|set| add(&set.members()));

        let mut collations = Vec::new();
        for part in &self.parts {
            if let Form::Collated(number) | Form::Keyed(Some(number)) = part.form {
                collations.push(number);
            }
            if part.form == Form::Tokens(Tokens::Trigrams) {
                add(&(has_wide_letters(locale), char::UNICODE_VERSION));
            }
            match (part.ty, element_type(part.ty)) {
                (Type::Citext(_), _) | (_, Some(Type::Citext(_))) => {
                    collations.extend(locale.collations.get(&Derivation::Default).map(Collation::number));
                }
                // Within an array, a label's key is its position.
                (_, Some(Type::Enum(ty))) => ty.labels.iter().for_each(|label| add(&label.0)),
                _ => {}
            }
        }
        let mut computes = false;
        self.each_node(|node| {
            computes |= matches!(
                node,
                Expr::Call(..) | Expr::Routine(..) | Expr::Generic(..) | Expr::Polymorphic(..) | Expr::Cast { .. }
            );
            collations.extend(collation_of(node));
            if arguments_of_to_tsvector(node).is_some() {
                collations.extend(locale.collations.get(&Derivation::Default).map(Collation::number));
            }
        });
        if computes {
            // A release may mend a function, and some differ with PostgreSQL's version.
            add(&(env!("CARGO_PKG_VERSION"), locale.conventions.major_version));
        }
        for collation in collations.into_iter().filter_map(|number| locale.collations.numbered(number)) {
            add(&(collation.definition(), collation.sort_key(COLLATION_SAMPLE).ok()));
        }
        IndexId(u128::from_be_bytes(*digest.finalize().first_chunk().expect("a digest has 32 bytes")))
    }
}

fn bind_part(key: &KeyPart, method: &str, table: &Table, binder: &mut Binder<'_>) -> SqlResult<Part> {
    let syntax = match &key.value {
        KeyValue::Expression(sql) => parse(sql)?,
        KeyValue::Column(number) => {
            let column = table.column_numbers().position(|it| it == *number);
            let column = column.ok_or_else(|| SqlError::unsupported("an index on a column that is not replicated"))?;
            ast::Expr::Identifier(ast::Ident::with_quote('"', &table.columns[column].name))
        }
    };
    let mut value: Typed = binder.bind(&syntax)?;
    if let Some(name) = &key.collation {
        value.collation = Derivation::Explicit(name.as_str().into());
    }
    let ty = comparison_type([&value])?;
    let tokens = tokens_of(key, ty).filter(|_| !matches!(method, "btree" | "hash"));
    // Only text is kept in a collation's order, and only if this machine has that. Equality needs none.
    let is_sorted =
        method != "hash" && tokens.is_none() && is_string(ty) && !key.operator_class.ends_with("_pattern_ops");
    let collation = match is_sorted.then(|| binder.collation_for(Purpose::Order, ty, [&value])) {
        Some(Ok(collation)) => collation,
        _ => binder.collation_for(Purpose::Equality, ty, [&value])?,
    };
    if tokens.is_some() && collation.is_some() {
        return Err(SqlError::unsupported("an inverted index under a nondeterministic collation"));
    }
    let form = match (ty, collation.map(Collation::number)) {
        _ if let Some(tokens) = tokens => Form::Tokens(tokens),
        (Type::Enum(_), _) => Form::Plain,
        (_, number) if needs_key(ty) => Form::Keyed(number),
        (_, Some(number)) => Form::Collated(number),
        (Type::Char(_), None) => Form::Unpadded,
        (_, None) => Form::Plain,
    };
    Ok(Part {
        key: if matches!(form, Form::Plain | Form::Tokens(_)) {
            value.expr.clone()
        } else {
            binder.comparable(value.clone(), ty, collation)?
        },
        value: value.expr,
        ty,
        form,
        is_descending: key.is_descending,
        has_nulls_first: key.has_nulls_first,
    })
}

fn parse(sql: &str) -> SqlResult<ast::Expr> {
    match parse_query(&format!("SELECT {sql}"))?.body.as_select().map(|select| &select.projection[..]) {
        Some([ast::SelectItem::UnnamedExpr(expr)]) => Ok(expr.clone()),
        _ => Err(SqlError::unsupported(sql)),
    }
}

fn arguments_of_to_tsvector(node: &Expr) -> Option<&[Expr]> {
    match node {
        Expr::Polymorphic(call, arguments) if call.function.name == "to_tsvector" => Some(arguments),
        _ => None,
    }
}

/// The number of the collation that a node uses.
fn collation_of(node: &Expr) -> Option<usize> {
    match node {
        Expr::Call(function, arguments) if function.name.starts_with("collated") => match arguments.last() {
            Some(Expr::Constant(Value::Int(number))) => Some(*number as usize),
            _ => None,
        },
        Expr::Generic(call, _) => call.collation,
        Expr::Polymorphic(call, _) => call.collation,
        _ => None,
    }
}
