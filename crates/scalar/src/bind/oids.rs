//! The types of the system tables. A `regclass` and its kin are oids, which the catalog turns into names and back.
//! A `name` and a `"char"` are text. Like all names in system tables they sort by their bytes, so psql works whatever the
//! collation of the database. Only text that is cast to a name keeps the collation that it had.

use freshet_syntax::types::type_name;
use freshet_types::{Declared, OidKind, SqlError, SqlResult, Type, Value};
use freshet_value::cast::Coercion;
use freshet_value::format::oid::{OID, kind_name, named_kind, needs_names, vector_element};
use freshet_value::locale::Derivation;
use freshet_value::typing::{element_type, is_collatable, is_string};
use sqlparser::ast::{self, DataType};

use super::{Binder, Typed};
use crate::{Expr, unparenthesized};

const VECTOR_AS_ARRAY: &str = "vector as array";
const GIVE_NAMES: [&str; 11] = [
    "name",
    "name of oid",
    "user",
    "current_user",
    "current_role",
    "session_user",
    "current_database",
    "current_catalog",
    "current_schema",
    "current_schemas",
    "pg_get_userbyid",
];

/// The domains of `information_schema` that reject or round some values of their base types.
pub const LIMITED_DOMAINS: [&str; 3] = ["cardinal_number", "yes_or_no", "time_stamp"];

/// What PostgreSQL takes for the type of a built-in function's result.
pub(super) fn declared_result(function: &str) -> Declared {
    match function {
        "\"char\"" => Declared::Char,
        "name of oid" | "current_schemas" => Declared::Base,
        _ if GIVE_NAMES.contains(&function) => Declared::Name,
        _ => Declared::Base,
    }
}

impl Binder<'_> {
    /// `None` unless the type is one of the system's that is held as another, and limits that.
    pub(super) fn catalog_cast(&mut self, value: &Typed, data_type: &DataType) -> SqlResult<Option<Typed>> {
        if is_array_of_cardinals(data_type) {
            let ty = Type::array_of(Type::Int4);
            let integers = Typed::new(self.coerce(value.clone(), ty, Coercion::Explicit)?, ty);
            return self.call("cardinal numbers", vec![integers]).map(Some);
        }
        let function = match type_name(data_type).as_deref() {
            Some("name" | "sql_identifier") => "name",
            Some("char") if value.ty.is_none_or(is_string) => "\"char\"",
            Some("char" | "aclitem" | "pg_node_tree") if !matches!(value.expr, Expr::Constant(Value::Null)) => {
                return Err(SqlError::unsupported(format_args!("this cast to {data_type}")));
            }
            Some("character_data") => {
                self.derive_collation_of_name("name");
                return Ok(None);
            }
            Some(domain) if LIMITED_DOMAINS.contains(&domain) => return self.limited_cast(value, domain).map(Some),
            _ => return Ok(None),
        };
        let text = match value.ty {
            // A name is what these print, which is not what their casts to text give.
            Some(ty @ (Type::Bool | Type::Inet)) => Expr::Output(Box::new(value.expr.clone()), ty),
            _ => self.coerce(value.clone(), Type::Text, Coercion::Explicit)?,
        };
        let name = self.call(function, vec![Typed::new(text, Type::Text)])?;
        // A domain has a collation of its own.
        if type_name(data_type).as_deref() == Some("name") {
            self.keep_collation_as_name(value);
        }
        Ok(Some(name))
    }

    /// A cast to one of the [`LIMITED_DOMAINS`].
    fn limited_cast(&mut self, value: &Typed, domain: &str) -> SqlResult<Typed> {
        let base = match domain {
            "cardinal_number" => Type::Int4,
            "yes_or_no" => Type::Varchar(Some(3)),
            _ => Type::TimestampTz,
        };
        let value = Typed::new(self.coerce(value.clone(), base, Coercion::Explicit)?, base);
        match base {
            Type::Int4 => self.call("cardinal number", vec![value]),
            Type::TimestampTz => self.call("with precision", vec![value, Typed::constant(Value::Int(2), Type::Int4)]),
            _ => {
                self.derive_collation_of_name("name");
                Ok(Typed::new(self.call("yes or no", vec![value])?.expr, Type::Varchar(None)))
            }
        }
    }

    /// Of what has become a `name`. It keeps even the default collation, if it had that.
    pub(super) fn keep_collation_as_name(&mut self, from: &Typed) {
        if from.ty.is_some_and(is_collatable) && matches!(from.collation, Derivation::Default | Derivation::Name) {
            self.operand_collations = Derivation::Name;
        }
    }

    /// `ARRAY[a, b]::name[]`, and its kin, in which each element is cast by itself.
    pub(super) fn array_of_names(&mut self, elements: &[ast::Expr], data_type: &DataType) -> SqlResult<Typed> {
        let array = self.array(elements, None)?;
        let from = Typed { collation: self.operand_collations.clone(), ..array };
        let names = self.explicit_cast(from.clone(), data_type)?;
        if is_array_of_names(data_type) && !elements.iter().any(|it| matches!(it, ast::Expr::Value(_))) {
            self.keep_collation_as_name(&from);
        }
        Ok(names)
    }

    /// An array that has been cast to one of names or of `"char"`, as if that were text. It is refused where the two differ.
    pub(super) fn fit_names(&mut self, array: Typed, data_type: &DataType) -> SqlResult<Typed> {
        let Some(bytes_max) = name_bytes_max(data_type) else { return Ok(array) };
        self.call("array of names", vec![array, Typed::constant(Value::Int(bytes_max), Type::Int4)])
    }

    /// `None` unless the function takes or gives what the table of functions cannot say.
    pub(super) fn catalog_call(&mut self, name: &str, arguments: &[Typed]) -> SqlResult<Option<Typed>> {
        let element = match (name, arguments) {
            ("name", [text]) => {
                let value = self.call(name, arguments.to_vec())?;
                self.keep_collation_as_name(text);
                return Ok(Some(value));
            }
            ("current_schemas" | "acldefault", _) => Type::Text,
            ("partition ancestors", _) => Type::Oid(OidKind::Class),
            ("format_type", [ty, modifier]) => {
                let none = Expr::Constant(Value::Int(i32::MIN.into()));
                let modifier =
                    Expr::Coalesce(vec![self.coerce(modifier.clone(), Type::Int4, Coercion::Implicit)?, none]);
                return self.call(name, vec![ty.clone(), Typed::new(modifier, Type::Int4)]).map(Some);
            }
            _ => return Ok(None),
        };
        let text = self.call(name, arguments.to_vec())?;
        Ok(Some(array_from(text.expr, element)))
    }

    /// In PostgreSQL some functions give a `name`, whose collation is C.
    pub(super) fn derive_collation_of_name(&mut self, function: &str) {
        if GIVE_NAMES.contains(&function) && self.operand_collations == Derivation::Default {
            self.operand_collations = Derivation::implicit("C");
        }
    }

    /// A value that is to become one of the type `to`, with any name looked up that that takes.
    pub(super) fn with_names(&mut self, value: Typed, to: Type, coercion: Coercion) -> SqlResult<Typed> {
        if let Some(kind) = named_kind(to) {
            if self.source_types.is_none() {
                return Err(needs_names(kind));
            }
            let is_name =
                value.ty.is_none_or(|ty| is_string(ty) && (coercion == Coercion::Explicit || kind == OidKind::Class));
            if is_name && element_type(to).is_none() {
                self.note_literal(value.number.filter(|_| value.ty.is_none()), to, &value.expr);
                // The source looked a definition's literal up when that was made, with its maker's rights.
                let is_bound = value.ty.is_none() && self.caller.is_some_and(|caller| caller.is_printed);
                let function = if is_bound { "oid of bound name" } else { "oid of name" };
                return Ok(Typed::new(self.call(function, vec![value, name_of(kind)])?.expr, to));
            }
        }
        let to_text = coercion == Coercion::Explicit && is_string(element_type(to).unwrap_or(to));
        match value.ty {
            Some(_) if to_text && is_string(to) => self.oid_as_name(value),
            Some(ty) if to_text && named_kind(ty).is_some() => self.oid_as_name(value),
            _ => Ok(value),
        }
    }

    /// A function that writes its arguments as text is given their names.
    pub(super) fn as_argument_of(&mut self, function: &str, value: Typed) -> SqlResult<Typed> {
        let writes = function.contains("json") && !value.is_vector()
            || ["format", "concat_ws", "quote_literal", "quote_nullable"].contains(&function)
            // These know a configuration by its name.
            || (function.contains("to_ts") || function == "ts_headline") && value.ty == Some(Type::Oid(OidKind::Config))
            || function == "array_to_string" && value.ty.and_then(named_kind).is_some();
        if writes { self.oid_as_name(value) } else { Ok(value) }
    }

    /// What a `regclass` or its kin, an array of those, or a vector is written as. Any other value is left as it is.
    pub fn oid_as_name(&mut self, value: Typed) -> SqlResult<Typed> {
        if let Expr::Cast { value: text, .. } = &value.expr
            && let Expr::Call(function, vector) = &**text
            && function.name == VECTOR_AS_ARRAY
        {
            return Ok(Typed::new(vector[0].clone(), Type::Text));
        }
        let Some(kind) = value.ty.and_then(named_kind) else { return Ok(value) };
        let named = if let Some(Type::Array(_)) = value.ty {
            let numbers = Typed::new(Expr::Output(Box::new(value.expr), Type::array_of(OID)), Type::Text);
            array_from(self.call("names of oids", vec![numbers, name_of(kind)])?.expr, Type::Text)
        } else {
            self.call("name of oid", vec![value, name_of(kind)])?
        };
        Ok(Typed { collation: Derivation::implicit("C"), ..named })
    }

    /// An `int2vector` or an `oidvector` as the array that it is. Any other value is left as it is.
    pub fn vector_as_array(&mut self, value: Typed) -> SqlResult<Typed> {
        let Some(element) = value.ty.and_then(vector_element) else { return Ok(value) };
        Ok(array_from(self.call(VECTOR_AS_ARRAY, vec![Typed::new(value.expr, Type::Text)])?.expr, element))
    }
}

impl Typed {
    /// Whether [`Binder::vector_as_array`] has made it.
    pub(super) fn is_vector(&self) -> bool {
        matches!(&self.expr, Expr::Cast { value, .. } if matches!(&**value, Expr::Call(it, _) if it.name == VECTOR_AS_ARRAY))
    }
}

/// A result that is one of `values` would be a vector again, and is not printed or sorted as the array that we have.
pub(super) fn refuse_vectors(construct: &str, values: &[Typed]) -> SqlResult<()> {
    if values.iter().any(Typed::is_vector) && values.iter().all(|it| it.is_vector() || it.ty.is_none()) {
        return Err(SqlError::unsupported(format_args!("{construct} of an oidvector or an int2vector"))
            .with_hint("Cast it to an array."));
    }
    Ok(())
}

/// Of an element, if it is an array of names or of `"char"`.
pub(super) fn name_bytes_max(data_type: &DataType) -> Option<i64> {
    let DataType::Array(ast::ArrayElemTypeDef::SquareBracket(element, _)) = data_type else { return None };
    match &*type_name(element)? {
        "name" | "sql_identifier" => Some(63),
        "char" => Some(1),
        _ => None,
    }
}

pub(super) fn is_array_of_cardinals(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Array(ast::ArrayElemTypeDef::SquareBracket(element, _))
        if type_name(element).as_deref() == Some("cardinal_number"))
}

pub(super) fn is_array_of_names(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Array(ast::ArrayElemTypeDef::SquareBracket(element, _))
        if type_name(element).as_deref() == Some("name"))
}

/// Only strings are sure to make the same names as they make text.
pub(super) fn check_names_from(from: Option<Type>, data_type: &DataType) -> SqlResult<()> {
    if name_bytes_max(data_type).is_some() && from.and_then(element_type).is_some_and(|it| !is_string(it)) {
        return Err(SqlError::unsupported(format_args!("this cast to {data_type}")));
    }
    Ok(())
}

pub(super) fn is_cast_to_char(expr: &ast::Expr) -> bool {
    matches!(unparenthesized(expr), ast::Expr::Cast { data_type, .. } if type_name(data_type).as_deref() == Some("char"))
}

fn name_of(kind: OidKind) -> Typed {
    Typed::constant(Value::Text(kind_name(kind).to_owned()), Type::Text)
}

fn array_from(text: Expr, element: Type) -> Typed {
    let to = Type::array_of(element);
    Typed::new(Expr::Cast { value: Box::new(text), from: Type::Text, to, coercion: Coercion::Explicit }, to)
}
