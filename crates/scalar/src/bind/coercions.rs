//! Giving a value the type that its place asks for. This is where an open type is settled.

use freshet_context::namespace::Reference;
use freshet_types::{Column, SqlError, SqlResult, SqlState, Times, Type, TypeName, Value};
use freshet_value::cast::{Coercion, can_cast, cannot_cast, cast, changes_nothing};
use freshet_value::format::{catalog_name, parse_text, source_name, type_name};
use freshet_value::known::Known;
use freshet_value::locale::{Derivation, Locale};
use freshet_value::typing::{array_type, element_type, unbounded};
use sqlparser::ast;

use super::{Binder, Typed};
use crate::{Expr, StoredLiterals, type_of};

impl Binder<'_> {
    pub(super) fn explicit_cast(&mut self, value: Typed, data_type: &ast::DataType) -> SqlResult<Typed> {
        if let ast::DataType::Timestamp(Some(places @ ..6), zone) | ast::DataType::Time(Some(places @ ..6), zone) =
            *data_type
        {
            let whole =
                if let ast::DataType::Time(..) = data_type { ast::DataType::Time } else { ast::DataType::Timestamp };
            let time = self.explicit_cast(value, &whole(None, zone))?;
            return self.call("with precision", vec![time, Typed::constant(Value::Int(places as i64), Type::Int4)]);
        }
        if let Some(interval) = self.printed_interval(&value, data_type) {
            return Ok(interval);
        }
        self.check_type_name(data_type)?;
        if let Some(value) = self.catalog_cast(&value, data_type)? {
            return Ok(value);
        }
        let ty = self.type_of(data_type)?;
        if value.ty.is_none() && Known::of(ty) == Some(Known::Position) {
            return self.as_position(value);
        }
        if ty == Type::Time && super::zoned_times::is_zoned_time(&value) {
            return self.without_zone(&value);
        }
        if value.ty == Some(Type::Jsonb) && !can_cast(Type::Jsonb, ty, Coercion::Explicit) {
            self.locale.overrides.check_cast(Type::Jsonb, ty, Coercion::Explicit)?;
            let scalar = self.call(&format!("jsonb to {}", catalog_name(ty)), vec![value])?;
            return Ok(Typed::new(self.coerce(scalar, ty, Coercion::Explicit)?, ty));
        }
        super::oids::check_names_from(value.ty, data_type)?;
        if super::oids::is_array_of_names(data_type) {
            self.derive_collation_of_name("name");
            if value.collation == Derivation::Name {
                self.keep_collation_as_name(&value);
            }
        }
        // Cast to an array, a vector is one no longer.
        if value.is_vector() && element_type(ty).is_some() {
            return Ok(Typed::new(Expr::Coalesce(vec![self.coerce(value, ty, Coercion::Explicit)?]), ty));
        }
        let value = Typed::new(self.coerce(value, ty, Coercion::Explicit)?, ty);
        self.fit_names(value, data_type)
    }

    /// A type that is built in, or one that a column of the source has.
    pub(super) fn type_of(&self, data_type: &ast::DataType) -> SqlResult<Type> {
        match (super::system_type(data_type).map_or_else(|| type_of(data_type), Ok), data_type) {
            (Err(_), ast::DataType::Array(ast::ArrayElemTypeDef::SquareBracket(element, _)))
                if matches!(**element, ast::DataType::Custom(..)) =>
            {
                array_type(self.type_of(element)?)
            }
            (Err(error), ast::DataType::Custom(name, _)) if error.state == SqlState::UNDEFINED_OBJECT => {
                match (&self.source_types, self.locale.collations.is_from_source()) {
                    (_, true) if let Some(ty) = self.column_type(&Reference::of(name)?) => Ok(ty),
                    (_, true) if let Some(ty) = self.extension_type(&Reference::of(name)?)? => Ok(ty),
                    (Some(find), true) if let Some(ty) = find(&Reference::of(name)?)? => Ok(ty),
                    (_, true) => Err(SqlError::unsupported(format_args!("a cast to {name}"))
                        .with_hint("A replica knows the types of its columns, and of a domain only the base type.")),
                    (_, false) => Err(error),
                }
            }
            (found, _) => found,
        }
    }

    /// The one of the columns' types, or of the enclosing function's, that `name` means. A bare name
    /// depends on the search path, and is taken only if no other type has it.
    fn column_type(&self, name: &Reference<'_>) -> Option<Type> {
        let path = self.search_path.filter(|_| !self.locale.overrides.have_type_anywhere(&name.table));
        let is_in_schema = |it: &TypeName| match &name.schema {
            Some(schema) => *schema == it.schema,
            None => path.is_some_and(|path| path.named().any(|schema| schema == it.schema)),
        };
        let is_named = |it: &TypeName| name.table == *it.name && is_in_schema(it);
        let of_function = self.caller.and_then(|caller| caller.context.frame.types.as_deref()).unwrap_or_default();
        self.column_types.iter().chain(of_function).copied().find(|&ty| source_name(ty).is_some_and(is_named))
    }

    pub fn coerce(&mut self, value: Typed, to: Type, coercion: Coercion) -> SqlResult<Expr> {
        let value = self.with_names(value, to, coercion)?;
        let (expr, from) = match value {
            Typed { expr, ty: Some(ty), .. } => (expr, ty),
            Typed { expr: Expr::Parameter(index), .. } => {
                (Expr::Parameter(index), *self.parameters[index].get_or_insert(unbounded(to)))
            }
            Typed { expr: Expr::Constant(Value::Text(text)), number, .. } if to != Type::Text => {
                let meaning = self.read_literal(&text, to)?;
                self.note_literal(number, to, &meaning);
                (meaning, unbounded(to))
            }
            Typed { expr, .. } => (expr, to),
        };
        self.locale.overrides.check_cast(from, to, coercion)?;
        if !can_cast(from, to, coercion) {
            return Err(cannot_cast(from, to));
        }
        // In UTC the two kinds of timestamp are one, which lets a key of either serve a search by the other.
        let as_stored = |ty| if ty == Type::TimestampTz && self.locale.zone.is_utc() { Type::Timestamp } else { ty };
        let to = if from == Type::Date { as_stored(to) } else { to };
        if changes_nothing(as_stored(from), as_stored(to)) {
            return Ok(expr);
        }
        // A cast that fails is left for later, since its branch may never be taken.
        if let Expr::Constant(value) = &expr
            && let Ok(value) = cast(value.clone(), from, to, coercion, self.locale)
        {
            return Ok(Expr::Constant(value));
        }
        Ok(Expr::Cast { value: Box::new(expr), from, to, coercion })
    }

    pub(super) fn note_literal(&self, number: Option<u32>, ty: Type, meaning: &Expr) {
        if let Some((literals, number)) = self.stored_literals.zip(number).filter(|_| StoredLiterals::may_vary(ty)) {
            literals.note(number, ty, meaning.clone());
        }
    }

    fn read_literal(&mut self, text: &str, ty: Type) -> SqlResult<Expr> {
        if let Some(time) = self.relative_time(text, ty)? {
            return Ok(time);
        }
        let element = element_type(ty).unwrap_or(ty);
        if element == Type::TimestampTz || matches!(element, Type::Opaque(it) if it.times != Times::None) {
            self.check_zone_of_literal(text, ty)?;
        }
        let recalled = |error| self.labels.and_then(|labels| labels.recall(ty, text)).ok_or(error);
        let value = parse_text(text, ty, self.locale).or_else(recalled)?;
        if let (Type::Enum(_), Some(labels)) = (element_type(ty).unwrap_or(ty), self.labels) {
            labels.check(ty, text, &value)?;
        }
        Ok(Expr::Constant(value))
    }

    /// PostgreSQL reads a prepared statement's literal in the zone of its first plan, until something makes it plan
    /// again. So if the zone has changed since, and matters, there is no one right answer.
    fn check_zone_of_literal(&self, text: &str, ty: Type) -> SqlResult<()> {
        let Some(zone) = &self.locale.prepared_in else { return Ok(()) };
        if parse_text(text, ty, &Locale { zone: zone.clone(), ..self.locale.clone() })?
            == parse_text(text, ty, self.locale)?
        {
            return Ok(());
        }
        let (then, now) = (zone.name(), self.locale.zone.name());
        Err(SqlError::unsupported(format_args!(
            "running in time zone {now} a statement with '{text}' that was prepared in {then}"
        ))
        .with_hint("Prepare the statement again, give the time an offset, or pass it as a parameter."))
    }

    /// A value that is to be stored in `column`.
    pub fn assign(&mut self, value: Typed, column: &Column) -> SqlResult<Expr> {
        if value.ty.is_some_and(|ty| !can_cast(ty, column.ty, Coercion::Assignment)) {
            let (name, wanted, given) = (&column.name, type_name(unbounded(column.ty)), value.type_name());
            let message = format!("column \"{name}\" is of type {wanted} but expression is of type {given}");
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message).with_hint("Cast the expression."));
        }
        self.coerce(value, column.ty, Coercion::Assignment)
    }

    /// The argument of a clause or operator that takes one type only.
    pub fn argument(&mut self, expr: &ast::Expr, ty: Type, of: &str) -> SqlResult<Expr> {
        let value = self.bind(expr)?;
        if value.ty.is_some_and(|given| !can_cast(given, ty, Coercion::Assignment)) {
            let message = format!("argument of {of} must be type {}, not type {}", type_name(ty), value.type_name());
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        self.coerce(value, ty, Coercion::Assignment)
    }

    /// A value that nothing asks a type of. If that is still open, it is text.
    pub fn settle(&mut self, value: Typed) -> SqlResult<(Expr, Type)> {
        super::oids::refuse_vectors("this use", std::slice::from_ref(&value))?;
        let inferred = if let Expr::Parameter(index) = value.expr { self.parameters[index] } else { None };
        let ty = value.ty.or(inferred).unwrap_or(Type::Text);
        Ok((self.coerce(value, ty, Coercion::Implicit)?, ty))
    }
}
