//! Puts the body of a function in the place of its call, as PostgreSQL's `inline_function` does, and
//! binds the names that mean a function's parameters or variables.
//!
//! With `twice(n int)` as `SELECT 2 * n`, the condition `id = twice($1)` becomes `id = 2 * $1`.

use std::mem::take;
use std::ops::ControlFlow;

use freshet_context::namespace::SearchPath;
use freshet_syntax::error::ambiguous_column;
use freshet_syntax::walk;
use freshet_types::{Limit, SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::cast::Coercion;
use freshet_value::locale::Derivation;
use freshet_value::typing::is_collatable;
use sqlparser::ast;

use super::{Asked, Binder, Typed};
use crate::routines::{
    Caller, Descriptor, Origin, Precedence, RoutineCall, Variable, absent_field, only_expression, parse_expression,
};
use crate::walk::{each_part, size};
use crate::{Expr, identifier};

/// Nothing is inlined so deep, or into an expression that has grown so large.
const DEPTH_MAX: usize = 8;
const NODES_MAX: usize = 1000;
/// An argument that the body uses twice is copied, if it has no more nodes than this.
const COPIED_NODES_MAX: usize = 16;

static NO_SCHEMAS: SearchPath = SearchPath::EMPTY;

/// A function whose body is being bound.
pub(super) struct Inlined {
    oid: u32,
    arguments: Vec<Typed>,
    /// How often the body has named each so far.
    uses: Vec<usize>,
}

impl Binder<'_> {
    /// The body of a call's function with `arguments` in it. `None` if the call must stay one.
    pub(super) fn inline(&mut self, call: &RoutineCall, arguments: &[Typed], written: &ast::Function) -> Option<Expr> {
        let routine = &*call.routine;
        let is_plain = routine.language == "sql" && !routine.is_security_definer && routine.settings.is_empty();
        let has_room = self.inlined.len() < DEPTH_MAX && self.nodes < NODES_MAX;
        if !is_plain
            || !routine.domain_checks.is_empty()
            || !has_room
            || call.returned.columns.iter().any(|it| matches!(it.of.facts.limit, Limit::Name | Limit::Char))
            || arguments.iter().any(|argument| is_volatile(&argument.expr))
            || self.inlined.iter().any(|outer| outer.oid == routine.oid)
        {
            return None;
        }
        let body = only_expression(routine, self.locale.conventions)?;
        let may_be_null = |argument: &Typed| !matches!(&argument.expr, Expr::Constant(value) if !value.is_null());
        let is_tested = |argument: &&Typed| routine.is_strict && may_be_null(argument);
        let uses = arguments.iter().map(|argument| is_tested(&argument).into()).collect();
        let as_parameter = |(argument, of): (&Typed, &Descriptor)| {
            let collation = if of.facts.collation.is_some() { of.collation() } else { call.collation_in_body() };
            Typed { collation, ..argument.clone() }
        };
        let parameters = arguments.iter().zip(&call.parameters).map(as_parameter).collect();
        self.inlined.push(Inlined { oid: routine.oid, arguments: parameters, uses });
        let before = (self.sets.len(), self.routine_uses.len(), self.undescribed.take());
        let copied_before = self.copied_nodes;
        let expr = self.apart(&Origin::of_body(routine), &call.named_types, |binder| {
            let (expr, ty) = binder.bind(&body).and_then(|value| binder.settle(value))?;
            binder.coerce(Typed::new(expr, ty), call.returned.ty, Coercion::Assignment)
        });
        let Inlined { uses, .. } = self.inlined.pop().expect("it was pushed above");
        self.undescribed = before.2;
        // BETWEEN and IN copy an operand that has been named once.
        let uses_max = usize::from(self.copied_nodes == copied_before);
        let can_be_copied = |argument: &Typed| is_cheap(&argument.expr) && !has_subquery(written);
        let Some(expr) =
            expr.ok().filter(|_| arguments.iter().zip(uses).all(|(it, uses)| uses <= uses_max || can_be_copied(it)))
        else {
            self.sets.truncate(before.0);
            self.routine_uses.truncate(before.1);
            return None;
        };
        let tests = Vec::from_iter(arguments.iter().filter(is_tested).map(|it| Expr::IsNull(it.expr.clone().into())));
        if tests.is_empty() {
            return Some(expr);
        }
        Some(Expr::Case { branches: vec![(Expr::Or(tests), Expr::Constant(Value::Null))], otherwise: expr.into() })
    }

    /// Binds a part of a function's definition, which sees none of the query around it, and may cast to `types`.
    pub(super) fn apart<T>(
        &mut self,
        origin: &Origin,
        types: &[Type],
        bind: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let names = (self.resolver.take(), take(&mut self.relations), take(&mut self.operand_collations));
        let place = (self.caller, self.search_path, take(&mut self.bound_calls), self.labels.take());
        self.read_as(origin);
        self.column_types.extend(types);
        let bound = bind(self);
        (self.resolver, self.relations, self.operand_collations) = names;
        (self.caller, self.search_path, self.bound_calls, self.labels) = place;
        bound
    }

    /// Has names mean what they do in a text of this origin.
    pub fn read_as(&mut self, origin: &Origin) {
        let is_printed = origin.within().is_some();
        self.bound_calls = origin.within().map(|view| view.calls.clone()).unwrap_or_default();
        self.caller = self.caller.map(|caller| Caller { is_printed, ..caller });
        self.search_path = match self.caller {
            _ if is_printed => Some(&NO_SCHEMAS),
            Some(caller) => Some(&caller.context.session.search_path),
            None => self.search_path,
        };
    }

    /// Asks the query's binder about a node, unless that has no say in it.
    pub(super) fn resolved(&mut self, expr: &ast::Expr) -> SqlResult<Option<Typed>> {
        let variable = Variable::of(expr).filter(|it| !self.is_absent(it)).map(|it| it.precedence);
        if variable == Some(Precedence::Variable)
            || matches!(expr, ast::Expr::Identifier(name) if self.is_keyword_call(name))
            || matches!(expr, ast::Expr::Function(call) if self.calls_source(&call.name))
        {
            return Ok(None);
        }
        let Some(resolve) = &mut self.resolver else { return Ok(None) };
        match resolve(Asked::Node(expr), self.depth, &mut self.parameters)
            .or_else(|error| self.computed_field(expr, error).map(Some))?
        {
            // On the source only a superuser may set this, so a session's value cannot be trusted.
            Some(_) if variable == Some(Precedence::Error) && self.caller.is_some_and(has_conflict_setting) => {
                Err(SqlError::unsupported("plpgsql.variable_conflict outside the function itself")
                    .with_hint("Put #variable_conflict at the start of the function's body."))
            }
            Some(_) if variable == Some(Precedence::Error) => Err(ambiguous_column(&expr.to_string())
                .with_detail("It could refer to either a PL/pgSQL variable or a table column.")),
            Some(_) if variable == Some(Precedence::Unknown) => {
                Err(SqlError::unsupported(format_args!("a body in which {expr} is both a parameter and a column"))
                    .with_hint("The source prints the two alike. Give the table an alias there."))
            }
            resolved => Ok(resolved),
        }
    }

    /// `t.f` means `f(t)`, if `t` has no such column.
    fn computed_field(&mut self, expr: &ast::Expr, error: SqlError) -> SqlResult<Typed> {
        match expr {
            ast::Expr::CompoundIdentifier(path)
                if let [table, function] = &path[..]
                    && error.state == SqlState::UNDEFINED_COLUMN
                    && let function = ast::Ident::with_quote('"', identifier(function))
                    && self.calls_source(&function.clone().into()) =>
            {
                self.bind(&parse_expression(&format!("{function}({table}.*)"))?)
            }
            _ => Err(error),
        }
    }

    fn is_absent(&self, variable: &Variable<'_>) -> bool {
        self.inlined.is_empty() && self.parameters.get(variable.parameter) == Some(&Some(absent_field()))
    }

    /// The value of a name that means a variable.
    pub(super) fn variable(&mut self, variable: Variable<'_>, written: &ast::Expr) -> SqlResult<Typed> {
        if self.is_absent(&variable) {
            return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, format!("there is no field or column {written}")));
        }
        let value = self.parameter(variable.parameter);
        variable.fields.iter().try_fold(value, |row, field| self.field_named(row, &identifier(field)))
    }

    /// A parameter of the function that is being inlined, or else of the statement.
    pub(super) fn parameter(&mut self, index: usize) -> Typed {
        let mut value = match self.inlined.last_mut() {
            Some(Inlined { arguments, uses, .. }) => {
                uses[index] += 1;
                self.nodes += size(&arguments[index].expr);
                arguments[index].clone()
            }
            None => {
                self.parameters.resize(self.parameters.len().max(index + 1), None);
                let value = Typed { ty: self.parameters[index], ..Typed::open(Expr::Parameter(index)) };
                let Some(frame) = self.caller.map(|caller| &caller.context.frame) else { return value };
                let facts = frame.parameter_facts.as_ref().and_then(|all| all.get(index)).cloned().unwrap_or_default();
                let collation = facts.collation.map_or_else(|| frame.collation.clone(), |it| Derivation::implicit(&it));
                Typed { collation, declared: facts.declared, ..value }
            }
        };
        let collation = take(&mut value.collation);
        if value.ty.is_some_and(is_collatable) {
            self.operand_collations = collation.weakened();
        }
        value
    }
}

fn has_conflict_setting(caller: Caller<'_>) -> bool {
    let (name, context) = ("plpgsql.variable_conflict", caller.context);
    context.setting(name).is_some_and(|value| !value.eq_ignore_ascii_case("error"))
}

fn is_volatile(expr: &Expr) -> bool {
    let mut is_volatile = false;
    each_part(expr, &mut |part| is_volatile |= part.is_volatile_call());
    is_volatile
}

fn is_cheap(expr: &Expr) -> bool {
    let mut is_cheap = size(expr) <= COPIED_NODES_MAX;
    each_part(expr, &mut |part| is_cheap &= !matches!(part, Expr::Routine(..)));
    is_cheap
}

/// A subquery is bound as a column, which does not show what a copy of it would cost.
fn has_subquery(call: &ast::Function) -> bool {
    let find = |expr: &ast::Expr| match expr {
        ast::Expr::Subquery(_) | ast::Expr::Exists { .. } | ast::Expr::InSubquery { .. } => ControlFlow::Break(()),
        ast::Expr::Function(ast::Function { args: ast::FunctionArguments::Subquery(_), .. }) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    walk::visit_expressions(call, find).is_break()
}
