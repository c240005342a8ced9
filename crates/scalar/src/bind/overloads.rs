//! Refuses what the source might hand to [a function, operator or type of its own](freshet_value::locale::SourceOverrides).

use freshet_context::access::check_usage;
use freshet_context::namespace::{DATABASE, Reference, is_reserved};
use freshet_context::system::PG_CATALOG;
use freshet_types::{SqlError, SqlResult, Type};
use freshet_value::locale::Locale;
use sqlparser::ast::{ArrayElemTypeDef, DataType, ObjectName};

use super::{Binder, Denial, Purpose, Typed};
use crate::name_in_schema;
use crate::routines::Caller;

/// A name that has `pg_catalog` before it means the built-in function.
pub fn check_overloads(name: &ObjectName, given: impl Iterator<Item = Option<Type>>, locale: &Locale) -> SqlResult<()> {
    if !locale.overrides.have_overloads() || name.0.len() > 1 {
        return Ok(());
    }
    name_in_schema(name, PG_CATALOG)
        .map_or(Ok(()), |name| locale.overrides.check_call(&name, &given.collect::<Vec<_>>()))
}

impl Binder<'_> {
    /// Refuses a built-in type's bare name, if a type of the source's own may come before it in the search path.
    /// Any other name needs the use of its schema.
    pub fn check_type_name(&mut self, data_type: &DataType) -> SqlResult<()> {
        let overrides = &self.locale.overrides;
        let name = match data_type {
            DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) => return self.check_type_name(element),
            DataType::Custom(name, _) if name.0.len() > 1 => return self.check_schema_of(name),
            _ if !overrides.have_types() => return Ok(()),
            DataType::Custom(name, _) => name_in_schema(name, PG_CATALOG).unwrap_or_default().into_owned(),
            other => other.to_string().to_lowercase(),
        };
        let is_hidden = match self.search_path {
            Some(path) => path.searched().take_while(|it| *it != PG_CATALOG).any(|it| overrides.have_type(it, &name)),
            None => overrides.have_type_anywhere(&name),
        };
        if is_hidden && overrides.have_type(PG_CATALOG, &name) {
            return Err(SqlError::unsupported(format_args!("the source's own type {name}"))
                .with_hint("For the built-in type, put pg_catalog before its name."));
        }
        Ok(())
    }

    /// Fails if the role may not use the schema of a type's or a collation's name, unless the source has looked that up.
    /// The name is [noted](Binder::qualified_names), so that a plan which is kept checks it at each run.
    pub(super) fn check_schema_of(&mut self, name: &ObjectName) -> SqlResult<()> {
        let database = self.caller.map_or(DATABASE, |caller| caller.context.database_name());
        let is_bound = self.caller.is_some_and(|caller| caller.is_printed) || matches!(self.denial, Denial::Never);
        if name.0.len() == 1 || is_bound || !self.locale.collations.is_from_source() {
            return Ok(());
        }
        let name = Reference::within(name, database)?;
        let Some(Caller { context, view, .. }) = self.caller else {
            // The query engine knows the rights, and takes over a query that is refused here.
            let is_built_in = name.schema.as_deref().is_some_and(is_reserved);
            return if is_built_in { Ok(()) } else { Err(SqlError::unsupported(format_args!("the name {name} here"))) };
        };
        check_usage(&name, context, view)?;
        if self.qualified_names.iter().all(|noted| noted.schema != name.schema) {
            self.qualified_names.push(name.into_owned());
        }
        Ok(())
    }

    pub(super) fn check_operator(&self, symbol: impl ToString, left: &Typed, right: &Typed) -> SqlResult<()> {
        let overrides = &self.locale.overrides;
        if overrides.have_overloads() {
            overrides.check_call(&symbol.to_string(), &[left.ty, right.ty])
        } else {
            Ok(())
        }
    }

    /// An operand whose type is open takes the other's, for which there is always a comparison.
    pub(super) fn check_comparison(&self, purpose: Purpose, left: Option<Type>, right: Option<Type>) -> SqlResult<()> {
        let symbols: &[&str] = if purpose == Purpose::Equality { &["=", "<>"] } else { &["<", "<=", ">", ">="] };
        let operands = [left.or(right), right.or(left)];
        for symbol in symbols {
            self.locale.overrides.check_call(symbol, &operands)?;
        }
        Ok(())
    }
}
