//! From the parser's tree to a typed one.
//!
//! As in PostgreSQL, a quoted literal, NULL and an undeclared parameter have no type until something
//! asks one of them; then the literal is parsed, or the parameter's type is settled for good.

mod arrays;
mod calls;
mod coercions;
mod collations;
mod composites;
mod domains;
mod errors;
mod extensions;
mod generic;
mod inlining;
mod intervals;
mod names;
mod oids;
mod operators;
mod overloads;
mod positions;
mod predicates;
mod revoked;
mod routines;
mod rows;
mod sets;
mod zoned_times;

use std::borrow::Cow;
use std::sync::Arc;

pub use calls::may_be_written;
pub use collations::{Purpose, refuse_nondeterministic, text_of_key};
pub use domains::check_literal_of;
use freshet_context::namespace::{PG_CATALOG, Reference, SearchPath};
use freshet_syntax::as_collate;
use freshet_syntax::error::{ambiguous_column, check_replicated, expression_too_deep, no_parameter};
pub use freshet_syntax::types::system_type;
use freshet_types::routine::BoundCalls;
use freshet_types::{Column, Declared, SqlError, SqlResult, SqlState, TableName, Type, Value};
use freshet_value::cast::Coercion;
use freshet_value::composite::fields_of;
use freshet_value::format::{parse_text, type_name};
use freshet_value::known::Known;
use freshet_value::locale::{Derivation, Locale};
use freshet_value::numeric::NUMERIC;
use freshet_value::typing::{element_type, is_collatable, unbounded};
pub use oids::LIMITED_DOMAINS;
pub use overloads::check_overloads;
pub use predicates::comparison_type;
pub use revoked::Denial;
pub use routines::TableFunction;
pub use rows::row_fields;
pub use sets::{SetSource, Subquery, SubqueryUse, elements_of};
use sqlparser::ast::{self, CastKind, Ident};

use super::{Expr, LiteralLabels, StoredLiterals, identifier, is_bare_call, name_in_schema, set_columns};
use crate::routines::{Caller, RoutineUse, Variable};

/// Binding and evaluation recurse, and must fit a thread's stack. Chains of AND, OR and `||` count as one level.
const DEPTH_MAX: usize = 500;
/// BETWEEN and IN copy an operand, so nesting them could double a tree at every level.
const COPIED_NODES_MAX: usize = 1 << 20;
const PARAMETERS_MAX: usize = u16::MAX as usize;

#[derive(Clone, Debug)]
pub struct Typed {
    pub expr: Expr,
    /// `None` while the type is open.
    pub ty: Option<Type>,
    pub collation: Derivation,
    pub declared: Declared,
    /// Of a quoted literal whose meaning [is to be noted](StoredLiterals).
    pub number: Option<u32>,
}

impl Typed {
    pub fn new(expr: Expr, ty: Type) -> Typed {
        Typed { expr, ty: Some(ty), collation: Derivation::Default, declared: Declared::Base, number: None }
    }

    fn constant(value: Value, ty: Type) -> Typed {
        Typed::new(Expr::Constant(value), ty)
    }

    fn open(expr: Expr) -> Typed {
        Typed { expr, ty: None, collation: Derivation::Default, declared: Declared::Base, number: None }
    }

    fn type_name(&self) -> String {
        self.ty.map_or_else(|| "unknown".to_owned(), |ty| type_name(unbounded(ty)))
    }
}

/// Columns that expressions may name. A row holds those of each relation in turn.
#[derive(Clone)]
pub struct Relation<'a> {
    /// `None` if it goes by an alias.
    pub schema: Option<Cow<'a, str>>,
    pub name: Cow<'a, str>,
    pub columns: Cow<'a, [Column]>,
}

impl Relation<'_> {
    pub fn is_named(&self, qualifier: &Reference<'_>) -> bool {
        qualifier.qualifies(self.schema.as_deref(), &self.name)
    }
}

pub type SourceTypes<'a> = Box<dyn Fn(&Reference<'_>) -> SqlResult<Option<Type>> + Send + 'a>;
/// It is told how many nodes enclose the one that it is asked about, and is lent the parameters' types
/// so far, since a subquery sees those and may settle more.
pub type Resolver<'a> =
    Box<dyn FnMut(Asked<'_>, usize, &mut Vec<Option<Type>>) -> SqlResult<Option<Typed>> + Send + 'a>;

/// What a [`Resolver`] is asked for.
pub enum Asked<'a> {
    /// The value of a node, if only a query can have it.
    Node(&'a ast::Expr),
    /// The shape of the whole row that goes by a name in FROM. It is put in the second place, if it is known.
    Row(&'a Ident, &'a mut Option<RowShape>),
}

/// What the source takes the whole row of something in FROM for.
pub struct RowShape {
    /// The table, view or composite type whose row it is. With none it is a `record`.
    pub type_name: Option<TableName<'static>>,
    /// Its columns as the query names them, in order.
    pub columns: Vec<String>,
    /// Whether it comes straight from a table, and so meets that table's constraints.
    pub is_stored: bool,
    /// Whether an outer join may have left it NULL as a whole.
    pub may_be_missing: bool,
}

/// A subquery, and the names of the columns around it.
type Undescribed = (ast::Query, Vec<String>);

/// Binds all the expressions of one statement.
pub struct Binder<'a> {
    /// What is bound holds only for sessions that have this one.
    pub locale: &'a Locale,
    pub relations: Vec<Relation<'a>>,
    /// Asked first about every node, by a caller that works some of them out itself.
    pub resolver: Option<Resolver<'a>>,
    /// The source's own types, by name. Only a caller that can read the catalog has them.
    pub source_types: Option<SourceTypes<'a>>,
    /// Those of the source's types that the plan's own tables have, and so are known with no catalog.
    pub column_types: Vec<Type>,
    /// Where a type's bare name is looked for. Only a query can know, since other plans are shared among sessions.
    pub search_path: Option<&'a SearchPath>,
    /// As declared, or as far as they have been inferred.
    pub parameters: Vec<Option<Type>>,
    /// What must be worked out, in order, to make [`Scope::sets`](super::Scope::sets).
    pub sets: Vec<SetSource>,
    /// Describing a subquery is the query engine's work. Binding fails at the first that is not listed
    /// here, and leaves it in `undescribed` for the caller to describe before it starts again.
    described: &'a [Subquery],
    pub undescribed: Option<Undescribed>,
    /// Only a view or a default that is being made has them.
    pub stored_literals: Option<&'a StoredLiterals>,
    /// Only a prepared statement has them.
    pub labels: Option<&'a LiteralLabels>,
    /// Without one, the source's own functions are refused.
    pub caller: Option<Caller<'a>>,
    /// What their names mean, if the source printed the text.
    pub bound_calls: BoundCalls,
    /// What a plan that is kept assumes of those.
    pub routine_uses: Vec<RoutineUse>,
    /// For each schema whose use the text needs for a type or a collation, one such name.
    pub qualified_names: Vec<Reference<'static>>,
    pub denial: Denial,
    /// The `WINDOW` clause of the query that the expressions stand in.
    pub named_windows: Arc<[ast::NamedWindowDefinition]>,
    /// The functions whose bodies are being bound, innermost last.
    inlined: Vec<inlining::Inlined>,
    subqueries_met: usize,
    /// Of the operands so far of the node that is being bound, merged. The node has that too, if its type has any.
    operand_collations: Derivation,
    depth: usize,
    nodes: usize,
    copied_nodes: usize,
    /// How many defaults of parameters have been bound.
    defaults: usize,
    /// The calls so far that give a value by chance. A copy of one would give another.
    draws: usize,
    /// The calls so far that return sets.
    set_calls: usize,
}

impl<'a> Binder<'a> {
    pub fn new(parameters: &[Option<Type>], described: &'a [Subquery], locale: &'a Locale) -> Binder<'a> {
        Binder {
            parameters: parameters.to_vec(),
            described,
            locale,
            relations: Vec::new(),
            resolver: None,
            source_types: None,
            column_types: Vec::new(),
            search_path: None,
            sets: Vec::new(),
            undescribed: None,
            stored_literals: None,
            labels: None,
            caller: None,
            bound_calls: BoundCalls::default(),
            routine_uses: Vec::new(),
            qualified_names: Vec::new(),
            denial: Denial::default(),
            named_windows: Arc::default(),
            inlined: Vec::new(),
            subqueries_met: 0,
            operand_collations: Derivation::Default,
            depth: 0,
            nodes: 0,
            copied_nodes: 0,
            defaults: 0,
            draws: 0,
            set_calls: 0,
        }
    }

    /// The parameters' types, the sets, and the subquery that stopped the binding, if one did.
    pub fn finish(self) -> (Vec<Option<Type>>, Vec<SetSource>, Option<Undescribed>) {
        (self.parameters, self.sets, self.undescribed)
    }

    /// Whether anything that has been bound gives a value by chance, or changes a session.
    pub fn has_drawn(&self) -> bool {
        self.draws > 0
    }

    pub fn bind(&mut self, expr: &ast::Expr) -> SqlResult<Typed> {
        if self.depth >= DEPTH_MAX {
            return Err(expression_too_deep(DEPTH_MAX));
        }
        let value = match self.resolved(expr)? {
            Some(value) if let ast::Expr::Function(call) = expr => {
                let returns_set = name_in_schema(&call.name, PG_CATALOG).is_some_and(|it| set_columns(&it).is_some());
                self.set_calls += usize::from(returns_set);
                self.check_may_call(call).map(|()| value)?
            }
            Some(value) => value,
            None => {
                self.nodes += 1;
                self.depth += 1;
                let siblings = std::mem::take(&mut self.operand_collations);
                let bound = self.bind_node(expr);
                let derived = std::mem::replace(&mut self.operand_collations, siblings);
                self.depth -= 1;
                let value = bound?;
                Typed {
                    collation: if value.ty.is_none_or(is_collatable) { derived } else { Derivation::Default },
                    ..value
                }
            }
        };
        // A "char" sorts by its byte, and has no collation to pass on.
        let is_char = value.declared == Declared::Char || oids::is_cast_to_char(expr);
        let value = if is_char { Typed { collation: Derivation::implicit("C"), ..value } } else { value };
        if self.depth == 0 {
            return self.unless_denied(value);
        }
        if !is_char {
            self.operand_collations = self.operand_collations.merge(&value.collation)?;
        }
        self.vector_as_array(value)
    }

    /// Accounts for `copies` more of an operand that took `nodes` to bind.
    fn allow_copies(&mut self, nodes: usize, copies: usize) -> SqlResult<()> {
        self.nodes += nodes * copies;
        self.copied_nodes += nodes * copies;
        if self.copied_nodes > COPIED_NODES_MAX {
            return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "too many nested BETWEEN and IN conditions"));
        }
        Ok(())
    }

    fn bind_node(&mut self, expr: &ast::Expr) -> SqlResult<Typed> {
        use ast::Expr::*;
        match expr {
            Nested(inner) => {
                let value = self.bind(inner)?;
                if value.collation == Derivation::Name {
                    self.operand_collations = Derivation::Name;
                }
                Ok(value)
            }
            _ if let Some((value, name)) = as_collate(expr) => self.collate(value, name),
            Identifier(name) if self.is_keyword_call(name) => self.call(&identifier(name), Vec::new()),
            _ if let Some(variable) = Variable::of(expr) => self.variable(variable, expr),
            Identifier(name) => self.column(None, name),
            CompoundIdentifier(parts) if let [relation @ .., name] = &parts[..] => {
                self.column(Some(Reference::of_path(relation)?), name)
            }
            Value(value) => self.literal(value),
            TypedString(ast::TypedString { data_type, value, uses_odbc_syntax: false }) => {
                let value = self.literal(value)?;
                match data_type {
                    // Only here does no length mean any length, and not one.
                    ast::DataType::Char(None) | ast::DataType::Character(None) => {
                        Ok(Typed::new(self.coerce(value, Type::Char(None), Coercion::Explicit)?, Type::Char(None)))
                    }
                    _ => self.explicit_cast(value, data_type),
                }
            }
            Interval(literal) => self.interval(literal),
            Array(ast::Array { elem, named: true }) => self.array(elem, None),
            CompoundFieldAccess { root, access_chain } => self.subscript(root, access_chain),
            Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, format: None }
                if let Some((element, plain)) = freshet_syntax::types::bounded_elements(data_type) =>
            {
                self.check_type_name(data_type)?;
                self.array_with_bounds(expr, element, &plain)
            }
            Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr,
                data_type: data_type @ ast::DataType::Array(_),
                format: None,
            } if let Array(ast::Array { elem, named: true }) = &**expr => {
                if oids::is_array_of_cardinals(data_type) {
                    let integers = self.array(elem, Some(Type::Int4))?;
                    return self.explicit_cast(integers, data_type);
                }
                self.check_type_name(data_type)?;
                let element = element_type(self.type_of(data_type)?);
                if oids::name_bytes_max(data_type).is_none() || elem.is_empty() {
                    return self.array(elem, element);
                }
                self.array_of_names(elem, data_type)
            }
            Cast { expr, data_type, .. }
                if let Some(fields) = row_fields(expr)
                    && let Ok(ty) = self.type_of(data_type)
                    && fields_of(ty).is_some() =>
            {
                self.cast_of_row(&fields, ty)
            }
            Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, format: None } => {
                let value = self.bind(expr)?;
                self.explicit_cast(value, data_type)
            }
            UnaryOp { op, expr } => self.unary(op, expr),
            BinaryOp { left, op, right } => self.binary(left, op, right),
            InList { expr, list, negated } if let Some(row) = row_fields(expr) => {
                Ok(condition(self.row_in_list(&row, list)?, *negated))
            }
            InList { expr, list, negated } => Ok(condition(self.in_list(expr, list)?, *negated)),
            AnyOp { left, compare_op: ast::BinaryOperator::Eq, right, .. }
                if let Array(ast::Array { elem: list, named: true }) = &**right
                    && !list.is_empty() =>
            {
                Ok(condition(self.in_array(left, list)?, false))
            }
            AnyOp { left, compare_op, right, .. } | AllOp { left, compare_op, right }
                if let Some(comparison) = operators::comparison(compare_op)
                    && !matches!(**right, Subquery(_)) =>
            {
                let (value, array) = (self.bind(left)?, self.bind(right)?);
                self.quantified(value, comparison, matches!(expr, AllOp { .. }), array)
            }
            AnyOp { left, compare_op, right, .. } | AllOp { left, compare_op, right } => {
                self.matches_any(left, &compare_op.to_string(), right, matches!(expr, AllOp { .. }))
            }
            InSubquery { expr, subquery, negated } => Ok(condition(self.in_subquery(expr, subquery)?, *negated)),
            Exists { subquery, negated } => Ok(condition(self.exists(subquery)?, *negated)),
            Subquery(query) => self.scalar_subquery(query),
            Case { operand, conditions, else_result, .. } => {
                self.without_sets("CASE", |binder| binder.case(operand.as_deref(), conditions, else_result.as_deref()))
            }
            Function(function) => self.function(function),
            Extract { field, syntax: ast::ExtractSyntax::From, expr } => {
                let arguments = vec![
                    Typed::constant(freshet_types::Value::Text(field.to_string().replace(['\'', '"'], "")), Type::Text),
                    self.bind(expr)?,
                ];
                self.call("extract", arguments)
            }
            AtTimeZone { timestamp, time_zone } => {
                let arguments = vec![self.bind(time_zone)?, self.bind(timestamp)?];
                self.call("timezone", arguments)
            }
            Ceil { .. } | Floor { .. } | Overlay { .. } | Position { .. } | Substring { .. } | Trim { .. } => {
                self.keyword_call(expr)
            }
            _ => self.predicate(expr),
        }
    }

    /// Binds a `construct` that computes only some of its operands, and so can have none that returns a set.
    fn without_sets<T>(&mut self, construct: &str, bind: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<T> {
        let (before, bound) = (self.set_calls, bind(self)?);
        if self.set_calls == before {
            return Ok(bound);
        }
        let message = format!("set-returning functions are not allowed in {construct}");
        Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message))
    }

    /// Whether the word is a call that needs no parentheses, and so never a column or a variable.
    fn is_keyword_call(&self, word: &Ident) -> bool {
        let is_system_user = word.quote_style.is_none() && word.value.eq_ignore_ascii_case("system_user");
        is_bare_call(word) || is_system_user && self.locale.conventions.major_version >= 16
    }

    fn column(&mut self, qualifier: Option<Reference<'_>>, ident: &Ident) -> SqlResult<Typed> {
        let name = identifier(ident);
        let (mut found, mut offset) = (None, 0);
        for relation in &self.relations {
            if qualifier.as_ref().is_none_or(|qualifier| relation.is_named(qualifier))
                && let Some(index) = relation.columns.iter().position(|column| column.name == name)
                && found.replace((offset + index, &relation.columns[index])).is_some()
            {
                return Err(ambiguous_column(&name));
            }
            offset += relation.columns.len();
        }
        let is_relation = |name: &str| self.relations.iter().any(|relation| relation.name == name);
        let undefined =
            |name: String| SqlError::new(SqlState::UNDEFINED_COLUMN, format!("column {name} does not exist"));
        match (found, qualifier) {
            (Some((index, column)), _) => {
                check_replicated(column)?;
                self.operand_collations = Derivation::of_column(column);
                Ok(Typed { declared: column.declared, ..Typed::new(Expr::Column(index), column.ty) })
            }
            (None, Some(qualifier)) if self.relations.iter().any(|relation| relation.is_named(&qualifier)) => {
                Err(undefined(format!("{}.{name}", qualifier.table)))
            }
            (None, Some(qualifier)) => Err(qualifier.not_in_from()),
            (None, None) if is_relation(&name) => Err(SqlError::unsupported("a whole row as a value")),
            (None, None) => Err(undefined(format!("\"{name}\""))),
        }
    }

    fn literal(&mut self, literal: &ast::ValueWithSpan) -> SqlResult<Typed> {
        use ast::Value::*;
        match &literal.value {
            Null => Ok(Typed::open(Expr::Constant(Value::Null))),
            Boolean(value) => Ok(Typed::constant(Value::Bool(*value), Type::Bool)),
            Number(digits, _) => number(digits),
            SingleQuotedString(text)
            | EscapedStringLiteral(text)
            | UnicodeStringLiteral(text)
            | DollarQuotedString(ast::DollarQuotedString { value: text, .. }) => {
                let number = StoredLiterals::number_of(literal);
                Ok(Typed { number, ..Typed::open(Expr::Constant(Value::Text(text.clone()))) })
            }
            Placeholder(name) => {
                let Some(number @ 1..=PARAMETERS_MAX) = name.strip_prefix('$').and_then(|n| n.parse().ok()) else {
                    return Err(no_parameter(name));
                };
                let value = self.parameter(number - 1);
                if value.ty.and_then(Known::of) == Some(Known::Name) { self.as_name(value) } else { Ok(value) }
            }
            other => Err(SqlError::unsupported(format_args!("the literal {other}"))),
        }
    }
}

/// An int if it fits, else a bigint, else a numeric.
fn number(digits: &str) -> SqlResult<Typed> {
    Ok(match digits.parse::<i64>() {
        _ if digits.contains('_') => return Err(SqlError::unsupported("a number with underscores")),
        Ok(value) if i32::try_from(value).is_ok() => Typed::constant(Value::Int(value), Type::Int4),
        Ok(value) => Typed::constant(Value::Int(value), Type::Int8),
        Err(_) => Typed::constant(parse_text(digits, NUMERIC, Locale::c())?, NUMERIC),
    })
}

fn condition(expr: Expr, negated: bool) -> Typed {
    Typed::new(if negated { Expr::Not(Box::new(expr)) } else { expr }, Type::Bool)
}

fn unsupported(expr: &ast::Expr) -> SqlError {
    SqlError::unsupported(format_args!("the expression {:.80}", expr.to_string()))
}
