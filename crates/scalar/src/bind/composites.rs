//! Values of [composite types](freshet_value::composite): building one, and taking a field of one.

use freshet_types::database::View;
use freshet_types::{Declared, Limit, SqlError, SqlResult, SqlState, Table, TableName, Type, Value};
use freshet_value::cast::Coercion;
use freshet_value::composite::fields_of;
use freshet_value::format::{source_name, type_name};
use freshet_value::typing::element_type;
use sqlparser::ast::{self, Ident};

use super::{Asked, Binder, RowShape, Typed};
use crate::Expr;
use crate::routines::{Descriptor, Member, composite_type, members_of};

impl Binder<'_> {
    /// Calls a polymorphic function whose result has a type that its table cannot say.
    pub(super) fn call_as(&mut self, name: &str, arguments: Vec<Typed>, returns: Type) -> SqlResult<Typed> {
        let Expr::Polymorphic(mut call, arguments) = self.call(name, arguments)?.expr else {
            unreachable!("{name} is polymorphic");
        };
        call.returns = returns;
        Ok(Typed::new(Expr::Polymorphic(call, arguments), returns))
    }

    /// One column of a row of a [`TableFunction`](super::TableFunction).
    pub fn field_of_row(&mut self, row: Typed, at: usize, of: &Descriptor) -> SqlResult<Typed> {
        self.field("field of encoded row", row, at, of)
    }

    /// Takes a field out of `row` with `function`. The result has the field's collation and domain.
    fn field(&mut self, function: &str, row: Typed, at: usize, of: &Descriptor) -> SqlResult<Typed> {
        let value = self.call_as(function, vec![row, number(at)], of.ty)?;
        self.operand_collations = of.collation();
        Ok(Typed { collation: of.collation(), declared: of.facts.declared, ..value })
    }

    /// A value of the composite type `ty`, whose fields have the types of `fields`.
    pub(super) fn composite(&mut self, fields: Vec<Typed>, ty: Type) -> SqlResult<Typed> {
        let fields = fields.into_iter().map(|field| Typed { collation: Default::default(), ..field });
        self.call_as("row of", fields.collect(), ty)
    }

    /// `ROW(…)::ty`.
    pub(super) fn cast_of_row(&mut self, fields: &[&ast::Expr], ty: Type) -> SqlResult<Typed> {
        let cannot = || SqlError::new(SqlState::CANNOT_COERCE, format!("cannot cast type record to {}", type_name(ty)));
        let mut wanted = members_of(ty).filter(|wanted| wanted.len() == fields.len()).ok_or_else(cannot)?;
        let mut values = Vec::new();
        for (field, Member { of, .. }) in fields.iter().zip(&mut wanted) {
            let value = self.bind(field)?;
            // Such a field is held to its domain once the row is assigned or returned.
            if of.facts.declared != value.declared {
                of.facts.declared = Declared::Base;
            }
            let value = Typed::new(self.coerce(value, of.ty, Coercion::Explicit)?, of.ty);
            values.push(self.fitted(value, of)?);
        }
        self.composite(values, source_name(ty).map_or(ty, |name| composite_type(name.clone(), &wanted)))
    }

    /// `(row).name`.
    pub(super) fn field_named(&mut self, row: Typed, name: &str) -> SqlResult<Typed> {
        let fields = row.ty.and_then(members_of).ok_or_else(|| SqlError::unsupported("a field of this value"))?;
        let at = fields.iter().position(|field| field.name == name).ok_or_else(|| {
            SqlError::new(
                SqlState::UNDEFINED_COLUMN,
                format!("column \"{name}\" not found in data type {}", row.type_name()),
            )
        })?;
        self.field("field of row", row, at, &fields[at].of)
    }

    /// The whole row of what goes by the name `alias`, if the source would take that for a row of the table whose type is `ty`.
    pub(super) fn whole_row(&mut self, alias: &Ident, ty: Type, view: &dyn View) -> Option<Typed> {
        let name = source_name(ty).filter(|_| fields_of(ty).is_some())?;
        let table = view.table(&TableName::new(&*name.schema, &*name.name).spelled()).ok()??;
        // A policy could rest on what the source's own text makes of a row that lacks an excluded column.
        let is_sources_text = self.caller.is_some_and(|it| it.is_printed || it.context.frame.depth > 0);
        if is_sources_text && !table.excluded_columns.is_empty() {
            return None;
        }
        let mut shape = None;
        self.resolver.as_mut()?(Asked::Row(alias, &mut shape), self.depth, &mut self.parameters).ok()?;
        let RowShape { type_name, columns, is_stored, may_be_missing } = shape?;
        let is_record = type_name.is_none();
        let names = match type_name.map(|name| name.spelled().to_string()) {
            Some(own) if own == table.name => columns,
            // A child has its parent's columns by their names.
            Some(own) if has_descendant(&table, &own, view) => table.columns.iter().map(|it| it.name.clone()).collect(),
            // A record's fields count by their places, those of excluded columns too.
            None if table.excluded_columns.is_empty() => columns,
            _ => return None,
        };
        if names.len() != table.columns.len() {
            return None;
        }
        let mut fields = Vec::new();
        for (name, Member { of, .. }) in names.iter().zip(members_of(ty)?) {
            let path =
                [Ident { span: sqlparser::tokenizer::Span::empty(), ..alias.clone() }, Ident::with_quote('"', name)];
            let field = Asked::Node(&ast::Expr::CompoundIdentifier(path.into()));
            let field = self.resolver.as_mut()?(field, self.depth, &mut self.parameters).ok()?;
            // A record is cast to the row's type, and nothing here would check a domain.
            let is_checked = |it: &Typed| of.facts.declared == Declared::Base || it.declared == of.facts.declared;
            let field = field.filter(|it| it.ty == Some(of.ty) && (!is_record || is_checked(it)))?;
            fields.push(if is_record { self.fitted(field, &of).ok()? } else { field });
        }
        if !may_be_missing {
            return self.composite(fields, ty).ok();
        }
        // The row that an outer join has not found is NULL as a whole. Only a table's constraint can tell it from others.
        let witness = table.primary_key.first().copied().or_else(|| table.columns.iter().position(|it| it.not_null));
        let is_missing = Expr::IsNull(fields[witness.filter(|_| is_stored)?].expr.clone().into());
        let branches = vec![(is_missing, Expr::Constant(Value::Null))];
        Some(Typed::new(Expr::Case { branches, otherwise: self.composite(fields, ty).ok()?.expr.into() }, ty))
    }

    /// Cuts or rounds a value as the field `of` of a row does.
    fn fitted(&mut self, value: Typed, of: &Descriptor) -> SqlResult<Typed> {
        let modifier = match (&of.facts.limit, self.caller.map(|caller| caller.context)) {
            (Limit::Name | Limit::Char, _) => return self.cut_to(&of.facts.limit, value),
            (Limit::Modifier(modifier), _) => Some(*modifier),
            (Limit::OfColumn(column), Some(context)) if context.frame.calls.is_some() => {
                context.runtime.planner.column_types().modifier(column, context)?
            }
            // A plan by row has no statement while it is bound, so the function must be called.
            (Limit::OfColumn(_), _) if !self.inlined.is_empty() => {
                return Err(SqlError::unsupported("a cast to this row here"));
            }
            // With no statement it is bound only to learn its types.
            (Limit::OfColumn(_) | Limit::None, _) => None,
        };
        match (modifier, of.ty) {
            // These have their modifiers in their types.
            (None, _) | (_, Type::Numeric(_) | Type::Varchar(_) | Type::Char(_)) => Ok(value),
            (Some(places), Type::Timestamp | Type::TimestampTz | Type::Time) => {
                self.call("with precision", vec![value, Typed::constant(Value::Int(places.into()), Type::Int4)])
            }
            _ => Err(SqlError::unsupported("a cast to a row that limits an interval or an array's elements")),
        }
    }

    /// A text, or an array of them, as a `name` or a `"char"`.
    pub(super) fn cut_to(&mut self, limit: &Limit, value: Typed) -> SqlResult<Typed> {
        let (function, bytes_max) = if *limit == Limit::Name { ("name", 63) } else { ("\"char\"", 1) };
        match value.ty.and_then(element_type) {
            Some(_) => self.call("array of names", vec![value, Typed::constant(Value::Int(bytes_max), Type::Int4)]),
            None => self.call(function, vec![value]),
        }
    }
}

fn has_descendant(table: &Table, name: &str, view: &dyn View) -> bool {
    let is_above = |child: &String| view.table(child).ok().flatten().is_some_and(|it| has_descendant(&it, name, view));
    table.children.iter().any(|child| child == name) || table.children.iter().any(is_above)
}

fn number(at: usize) -> Typed {
    Typed::constant(Value::Int(at as i64), Type::Int4)
}
