//! A view or a default means what it meant when it was made.
//!
//! Its text is bound afresh by each session that uses it. A literal date or time would follow that session's zone, `DateStyle`
//! and clock, and a `regclass` its search path. So before the text is stored, each is replaced by a spelling that depends on none
//! of those. Only binding can tell which strings they are, so the literals are numbered, and the binder notes what it makes of them.

use std::ops::ControlFlow;
use std::sync::Arc;

use freshet_types::{OidKind, SqlError, SqlResult, Type, Value};
use freshet_value::cast::output;
use freshet_value::format::parse_text;
use freshet_value::locale::Locale;
use sqlparser::ast::{self, ValueWithSpan, VisitorMut};

use crate::quote::quote_name;
use crate::scalar::{Expr, Scope, StoredLiterals};
use crate::statement::Context;
use crate::syntax::walk;
use crate::system::names::{RELATIONS, parse_name};

/// Has `bind` bind the tree, and then spells out the literals that it has noted.
pub fn pin<T: walk::Tree, Bound>(
    tree: &mut T,
    context: &Context,
    bind: impl FnOnce(&T, &Arc<StoredLiterals>) -> SqlResult<Bound>,
) -> SqlResult<Bound> {
    let (literals, mut count) = (Arc::<StoredLiterals>::default(), 0);
    each_literal(tree, |literal| {
        count += 1;
        StoredLiterals::number(literal, count);
        Ok(())
    })?;
    let bound = bind(tree, &literals)?;
    each_literal(tree, |literal| {
        if let Some(meanings) = literals.take(literal) {
            let refuse = || SqlError::unsupported(format_args!("storing {literal} in two types")).with_hint("Cast it.");
            literal.value = ast::Value::SingleQuotedString(spelling(&meanings, context)?.ok_or_else(refuse)?);
        }
        Ok(())
    })?;
    Ok(bound)
}

/// One that has all these meanings in any session.
fn spelling(meanings: &[(Type, Expr)], context: &Context) -> SqlResult<Option<String>> {
    let scope = Scope { row: &[], parameters: &[], sets: &[], context };
    let is_table = |(ty, _): &(Type, Expr)| *ty == Type::Oid(OidKind::Class);
    if let Some((_, Expr::Constant(Value::Text(name)))) = meanings.iter().find(|meaning| is_table(meaning)) {
        return Ok(Some(with_schema(name, context)?).filter(|_| meanings.iter().all(is_table)));
    }
    let values = meanings.iter().map(|(ty, time)| Ok((*ty, time.value(&scope)?))).collect::<SqlResult<Vec<_>>>()?;
    let has_all = |text: &String| {
        values.iter().all(|(ty, value)| parse_text(text, *ty, Locale::c()).is_ok_and(|read| read == *value))
    };
    let texts = values.iter().map(|(ty, value)| output(value, *ty, &context.locale)).collect::<SqlResult<Vec<_>>>()?;
    // Of a date and a timestamp with a zone, only the longer names its zone.
    Ok(texts.into_iter().max_by_key(String::len).filter(has_all))
}

fn with_schema(table: &str, context: &Context) -> SqlResult<String> {
    if table == "-" || table.parse::<u32>().is_ok() {
        return Ok(table.to_owned());
    }
    let name = parse_name(table)?;
    let (schema, _) = RELATIONS.find(&name, context)?.ok_or_else(|| name.undefined())?;
    Ok(format!("{}.{}", quote_name(&schema), quote_name(&name.table)))
}

fn each_literal(tree: &mut impl walk::Tree, visit: impl FnMut(&mut ValueWithSpan) -> SqlResult<()>) -> SqlResult<()> {
    struct Each<F>(F);

    impl<F: FnMut(&mut ValueWithSpan) -> SqlResult<()>> VisitorMut for Each<F> {
        type Break = SqlError;

        fn pre_visit_value(&mut self, literal: &mut ValueWithSpan) -> ControlFlow<SqlError> {
            self.0(literal).map_or_else(ControlFlow::Break, ControlFlow::Continue)
        }
    }

    walk::visit_mut(tree, &mut Each(visit)).break_value().map_or(Ok(()), Err)
}
