//! `regclass` and its kin. There are no such types: a value of one is its oid, a bigint. Where it is
//! plainly such a value that is selected or made into text, its name is put in its place, and where we would
//! lose track of it, it is refused. Like all names in system tables, it sorts by its bytes, so psql works whatever the collation of the database.

use freshet_types::{SqlError, SqlResult, Type, Value};
use freshet_value::cast::Coercion;
use freshet_value::locale::Derivation;
use sqlparser::ast::DataType;

use super::{Binder, Typed};
use crate::scalar::Expr;
use crate::scalar::names::system_type_name;
use crate::system::ARRAY_INPUT;

const OID_TYPES: [&str; 3] = ["regclass", "regnamespace", "regtype"];
const GIVE_NAMES: [&str; 8] = [
    "name",
    "user",
    "current_user",
    "session_user",
    "current_database",
    "current_catalog",
    "current_schema",
    "current_schemas",
];

impl Binder<'_> {
    /// `None` unless the type is one that only system tables have.
    pub(super) fn catalog_cast(&mut self, value: &Typed, data_type: &DataType) -> SqlResult<Option<Typed>> {
        let Some(name) = system_type_name(data_type) else { return Ok(None) };
        let ty = match &*name {
            "oid" => Type::Int8,
            "name" => Type::Text,
            "regproc" => return array_input(value).map(Some),
            name if OID_TYPES.contains(&name) => return self.call(name, vec![value.clone()]).map(Some),
            _ => return Ok(None),
        };
        let value = Typed::new(self.coerce(value.clone(), ty, Coercion::Explicit)?, ty);
        self.call(&name, vec![value]).map(Some)
    }

    /// In PostgreSQL some functions give a `name`, whose collation is C.
    pub(super) fn derive_collation_of_name(&mut self, function: &str) {
        if GIVE_NAMES.contains(&function) && self.operand_collations == Derivation::Default {
            self.operand_collations = Derivation::implicit("C");
        }
    }

    /// Any other value is left as it is.
    pub fn oid_as_name(&mut self, value: Typed) -> SqlResult<Typed> {
        let Some(name) = oid_type(&value.expr)? else { return Ok(value) };
        let collation = Derivation::implicit("C");
        self.operand_collations = self.operand_collations.merge(&collation)?;
        Ok(Typed { collation, ..self.call(&format!("name of {name}"), vec![value])? })
    }

    /// After a cast to an integer, it is no longer shown as a name.
    pub(super) fn oid_as_number(&mut self, value: Typed) -> SqlResult<Typed> {
        if let Ok(None) = oid_type(&value.expr) { Ok(value) } else { self.call("oid", vec![value]) }
    }
}

pub fn has_oid_type(value: &Typed) -> SqlResult<bool> {
    Ok(oid_type(&value.expr)?.is_some())
}

/// For a construct whose result would be such a value too, with nothing left to tell it from a number.
pub fn refuse_oid_type(value: &Typed, construct: &str) -> SqlResult<()> {
    oid_type(&value.expr)?.map_or(Ok(()), |name| {
        Err(SqlError::unsupported(format_args!("a {name} in {construct}")).with_hint("Cast it to text or to oid."))
    })
}

/// Which of [`OID_TYPES`] the expression has in PostgreSQL, if any.
fn oid_type(expr: &Expr) -> SqlResult<Option<&'static str>> {
    let results: Vec<&Expr> = match expr {
        Expr::Call(function, _) => {
            return Ok(OID_TYPES.into_iter().find(|name| *name == function.name.trim_start_matches("to_")));
        }
        Expr::Coalesce(values) | Expr::Extreme { values, .. } => values.iter().collect(),
        Expr::Case { branches, otherwise } | Expr::Switch { branches, otherwise, .. } => {
            branches.iter().map(|(_, result)| result).chain([&**otherwise]).collect()
        }
        _ => return Ok(None),
    };
    let results = results.into_iter().filter(|result| !matches!(result, Expr::Constant(Value::Null)));
    let types = results.map(oid_type).collect::<SqlResult<Vec<_>>>()?;
    if types.windows(2).any(|pair| pair[0] != pair[1]) {
        return Err(SqlError::unsupported("a choice between a regclass or its kin and another type")
            .with_hint("Cast each to text or to oid."));
    }
    Ok(types.first().copied().flatten())
}

/// The one `regproc` that we know. Drivers tell an array by its input function.
fn array_input(name: &Typed) -> SqlResult<Typed> {
    match &name.expr {
        Expr::Constant(Value::Text(name)) if name.trim_start_matches("pg_catalog.") == ARRAY_INPUT => {
            Ok(Typed::constant(Value::Text(ARRAY_INPUT.to_owned()), Type::Text))
        }
        _ => Err(SqlError::unsupported("type regproc")),
    }
}
