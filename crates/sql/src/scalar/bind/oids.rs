//! `regclass` and its kin. There are no such types: a value of one is its oid, a bigint. Where it is
//! plainly such a value that is selected or made into text, its name is put in its place. Like all
//! names in system tables, it sorts by its bytes, so psql works whatever the collation of the database.

use freshet_types::{SqlResult, Type};
use freshet_value::cast::Coercion;
use freshet_value::locale::Derivation;
use sqlparser::ast::DataType;

use super::{Binder, Typed};
use crate::scalar::Expr;
use crate::scalar::names::system_type_name;

const OID_TYPES: [&str; 3] = ["regclass", "regnamespace", "regtype"];

impl Binder<'_> {
    /// `None` unless the type is one that only system tables have.
    pub(super) fn catalog_cast(&mut self, value: &Typed, data_type: &DataType) -> SqlResult<Option<Typed>> {
        let ty = match system_type_name(data_type).as_deref() {
            Some("oid") => Type::Int8,
            Some("name") => {
                if self.operand_collations == Derivation::Default {
                    self.operand_collations = Derivation::implicit("C");
                }
                Type::Text
            }
            Some(name) if OID_TYPES.contains(&name) => return self.call(name, vec![value.clone()]).map(Some),
            _ => return Ok(None),
        };
        // Wrapped up, it is no longer plainly a `regclass`, and shows as a number.
        let value = match value.clone() {
            Typed { expr: Expr::Call(function, arguments), .. }
                if ty == Type::Int8 && OID_TYPES.contains(&function.name) =>
            {
                Expr::Coalesce(vec![Expr::Call(function, arguments)])
            }
            value => self.coerce(value, ty, Coercion::Explicit)?,
        };
        Ok(Some(Typed::new(value, ty)))
    }

    /// Any other value is left as it is.
    pub fn oid_as_name(&mut self, value: Typed) -> SqlResult<Typed> {
        let Expr::Call(function, _) = &value.expr else { return Ok(value) };
        match function.name.trim_start_matches("to_") {
            name if OID_TYPES.contains(&name) => {
                let collation = Derivation::implicit("C");
                self.operand_collations = self.operand_collations.merge(&collation)?;
                Ok(Typed { collation, ..self.call(&format!("name of {name}"), vec![value])? })
            }
            _ => Ok(value),
        }
    }
}
