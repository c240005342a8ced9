//! Refuses what the source might hand to [a function or operator of its own](freshet_value::locale::SourceOverrides).

use freshet_types::{SqlResult, Type};
use freshet_value::locale::Locale;
use sqlparser::ast::ObjectName;

use super::{Binder, Purpose, Typed};
use crate::scalar::name_in_schema;
use crate::system::PG_CATALOG;

/// A name that has `pg_catalog` before it means the built-in function.
pub fn check_overloads(name: &ObjectName, given: impl Iterator<Item = Option<Type>>, locale: &Locale) -> SqlResult<()> {
    if !locale.overrides.have_overloads() || name.0.len() > 1 {
        return Ok(());
    }
    name_in_schema(name, PG_CATALOG)
        .map_or(Ok(()), |name| locale.overrides.check_call(&name, &given.collect::<Vec<_>>()))
}

impl Binder<'_> {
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
        symbols
            .iter()
            .try_for_each(|symbol| self.locale.overrides.check_call(symbol, &[left.or(right), right.or(left)]))
    }
}
