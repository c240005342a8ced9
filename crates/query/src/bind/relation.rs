//! A plan together with what SQL calls its columns.
//!
//! Every column of every plan has an id that is unique in the statement and has no qualifier, so
//! DataFusion never resolves a name, and SQL's names may repeat freely.

use std::sync::Arc;

use datafusion::common::Column;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use freshet_sql::access::Readable;
use freshet_types::{Declared, SqlError, SqlResult, SqlState, TableName, Type};
use freshet_value::locale::Derivation;
use sqlparser::ast;

use super::{Binder, identifier};
use crate::error::Explained;
use crate::functions::fence::fenced;

#[derive(Clone, Debug, PartialEq)]
pub struct Typed {
    pub expr: Expr,
    pub ty: Type,
    pub collation: Derivation,
    pub declared: Declared,
}

impl Typed {
    pub fn new(expr: Expr, ty: Type) -> Typed {
        Typed { expr, ty, collation: Derivation::Default, declared: Declared::Base }
    }

    pub fn seen_from_outside(self) -> Typed {
        Typed { collation: self.collation.weakened(), ..self }
    }
}

#[derive(Clone)]
pub struct Attribute {
    /// `None` unless it is from a table that has no alias.
    pub schema: Option<String>,
    pub table: Option<String>,
    pub name: String,
    pub id: Column,
    pub ty: Type,
    pub collation: Derivation,
    pub declared: Declared,
    /// A quoted literal or NULL: text, unless a UNION finds it another type.
    pub untyped: Option<Arc<ast::Expr>>,
    /// A system column, which `*` leaves out.
    pub is_system: bool,
    /// Its table has gained it since the view that reads it was made. Only the table's whole row shows it.
    pub is_later: bool,
    /// The only column of a function in FROM.
    pub is_function_value: bool,
    /// A stored table's column that an alias has given another name.
    pub is_renamed: bool,
    /// The table, view or composite type of whose row it is a field.
    pub row_type: Option<Arc<TableName<'static>>>,
    /// Its name in the composite type that a function returns, which no alias changes.
    pub field_name: Option<String>,
    /// Its table has an excluded column, so a row that holds this one is not whole.
    pub lacks_sibling: bool,
    /// Merged by USING, and so reached only through its table's name.
    pub merged: bool,
    /// Its table's primary key. A query grouped by that may use this column too.
    pub key: Option<Arc<[Column]>>,
    /// The error for naming it, if its reader has been granted only other columns of its table, or may not compute it.
    pub denial: Option<Arc<SqlError>>,
}

impl Attribute {
    /// The column, unless the statement may not use it. Whatever resolves a name or a star must ask.
    pub fn if_granted(&self) -> SqlResult<&Attribute> {
        self.denial.as_deref().map_or(Ok(self), |denial| Err(denial.clone()))
    }

    pub fn expr(&self) -> Expr {
        Expr::Column(self.id.clone())
    }

    pub fn typed(&self) -> Typed {
        Typed { expr: self.expr(), ty: self.ty, collation: self.collation.clone(), declared: self.declared }
    }

    pub fn defined_as(&self, expr: Expr) -> Expr {
        expr.alias(&self.id.name)
    }
}

#[derive(Clone)]
pub struct Relation {
    pub plan: LogicalPlan,
    pub attributes: Vec<Attribute>,
}

impl Relation {
    /// Applies `AS table(column, …)`.
    pub fn aliased(mut self, alias: Option<&ast::TableAlias>) -> SqlResult<Relation> {
        let Some(alias) = alias else { return Ok(self) };
        let table = identifier(&alias.name);
        self.attributes.retain(|attribute| !attribute.merged);
        if alias.at.is_some() || alias.columns.iter().any(|column| column.data_type.is_some()) {
            return Err(SqlError::unsupported(format!("the alias {alias}")));
        }
        if alias.columns.len() > self.attributes.len() {
            let (has, named) = (self.attributes.len(), alias.columns.len());
            let message = format!("table \"{table}\" has {has} columns available but {named} columns specified");
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        for (attribute, column) in self.attributes.iter_mut().zip(&alias.columns) {
            attribute.is_renamed |= attribute.schema.is_some();
            attribute.name = identifier(&column.name);
        }
        Ok(self.named(None, &table))
    }

    /// Puts a [fence](crate::functions::fence) above the rows.
    pub fn fenced(self) -> SqlResult<Relation> {
        Ok(Relation { plan: fenced(self.plan).explained()?, ..self })
    }

    /// Marks the columns that may not be used. `numbers` are those that they have on the source.
    pub fn held_to(mut self, readable: &Readable, numbers: impl Iterator<Item = i16>) -> Relation {
        for (attribute, number) in self.attributes.iter_mut().zip(numbers) {
            attribute.denial = readable.denial_of(number).cloned().or(attribute.denial.take());
        }
        self
    }

    pub fn collated(mut self, collations: impl IntoIterator<Item = Derivation>) -> Relation {
        self.attributes.iter_mut().zip(collations).for_each(|(attribute, collation)| attribute.collation = collation);
        self
    }

    pub fn declared(mut self, all: impl IntoIterator<Item = Declared>) -> Relation {
        self.attributes.iter_mut().zip(all).for_each(|(attribute, declared)| attribute.declared = declared);
        self
    }

    pub fn named(mut self, schema: Option<&str>, table: &str) -> Relation {
        let row_type = schema.map(|schema| Arc::new(TableName::new(schema.to_owned(), table.to_owned())));
        for attribute in &mut self.attributes {
            attribute.row_type = row_type.clone().or(attribute.row_type.take());
            (attribute.schema, attribute.table) = (schema.map(str::to_owned), Some(table.to_owned()));
        }
        self
    }
}

impl Binder<'_> {
    pub fn attribute(&mut self, name: &str, ty: Type) -> Attribute {
        self.ids += 1;
        let id = Column::new_unqualified(format!("{name}#{}", self.ids));
        Attribute {
            schema: None,
            table: None,
            name: name.to_owned(),
            id,
            ty,
            collation: Derivation::Default,
            declared: Declared::Base,
            untyped: None,
            is_system: false,
            is_later: false,
            is_function_value: false,
            is_renamed: false,
            row_type: None,
            field_name: None,
            lacks_sibling: false,
            merged: false,
            key: None,
            denial: None,
        }
    }

    /// Computes named values from `plan`, as columns with new ids.
    pub fn project(
        &mut self,
        plan: LogicalPlan,
        values: impl IntoIterator<Item = (String, Typed)>,
    ) -> SqlResult<Relation> {
        let (mut attributes, mut exprs) = (Vec::new(), Vec::new());
        for (name, value) in values {
            let attribute =
                Attribute { collation: value.collation, declared: value.declared, ..self.attribute(&name, value.ty) };
            exprs.push(attribute.defined_as(value.expr));
            attributes.push(attribute);
        }
        Ok(Relation { plan: build(plan, |plan| plan.project(exprs))?, attributes })
    }

    /// The same columns under new ids, as an outer query sees them.
    pub fn renumber(&mut self, relation: Relation) -> SqlResult<Relation> {
        self.project(
            relation.plan,
            relation.attributes.iter().map(|column| (column.name.clone(), column.typed().seen_from_outside())),
        )
    }
}

pub fn build(
    plan: LogicalPlan,
    step: impl FnOnce(LogicalPlanBuilder) -> datafusion::common::Result<LogicalPlanBuilder>,
) -> SqlResult<LogicalPlan> {
    step(plan.into()).and_then(LogicalPlanBuilder::build).explained()
}

pub fn filtered(plan: LogicalPlan, conditions: Vec<Expr>) -> SqlResult<LogicalPlan> {
    match conjunction(conditions) {
        Some(condition) => build(plan, |plan| plan.filter(condition)),
        None => Ok(plan),
    }
}

/// Adds columns to those that `plan` has.
pub fn extend(plan: LogicalPlan, exprs: Vec<Expr>) -> SqlResult<LogicalPlan> {
    if exprs.is_empty() {
        return Ok(plan);
    }
    let kept = plan.schema().columns().into_iter().map(Expr::Column);
    build(plan, |plan| plan.project(kept.chain(exprs)))
}

/// The columns of a join.
pub fn both(left: &[Attribute], right: &[Attribute]) -> SqlResult<Vec<Attribute>> {
    // Two tables of different schemas may keep their common name.
    let clashes = |new: &&Attribute| {
        let differ = |old: &Attribute| old.schema.is_some() && new.schema.is_some() && old.schema != new.schema;
        new.table.is_some() && left.iter().any(|old| old.table == new.table && !differ(old))
    };
    match right.iter().find(clashes).and_then(|attribute| attribute.table.as_deref()) {
        Some(table) => {
            Err(SqlError::new(SqlState::DUPLICATE_ALIAS, format!("table name \"{table}\" specified more than once")))
        }
        None => Ok([left, right].concat()),
    }
}
