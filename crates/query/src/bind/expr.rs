//! Expressions. The scalar binder does the work, and asks here about the nodes that only a query can
//! have: columns, aggregates, window functions and subqueries. To it, each of those is just a column.

use datafusion::logical_expr::Expr;
use freshet_sql::namespace::SearchPath;
use freshet_sql::routines::{Caller, is_named_as_system_column};
use freshet_sql::scalar::{self, Purpose, comparison_type};
use freshet_sql::statement::Context;
use freshet_types::{Declared, SqlError, SqlResult, Type, Value};
use freshet_value::arithmetic::Arithmetic;
use freshet_value::cast::Coercion;
use freshet_value::locale::Derivation;
use freshet_value::sort_key::needs_key;
use freshet_value::typing::{element_type, is_collatable, unbounded};
use sqlparser::ast;

use super::Binder;
use super::lower::Lowering;
use super::relation::Typed;
use super::scope::Clause;
use crate::columns;

static NO_SCHEMAS: SearchPath = SearchPath::EMPTY;

type Bound<const N: usize> = [(scalar::Expr, Type); N];

impl Binder<'_> {
    pub fn expr(&mut self, expr: &ast::Expr) -> SqlResult<Typed> {
        self.derived(|binder| binder.bind(expr), |binder, value| binder.settle(value))
    }

    /// A `regclass` or its kin as the client is to see it.
    pub fn oid_as_name(&mut self, value: Typed) -> SqlResult<Typed> {
        let oid = operand(0, value.ty);
        self.lowered(vec![value], |binder| binder.oid_as_name(oid).and_then(|name| binder.settle(name)))
    }

    /// An expression that has the type `ty` unless it has one of its own.
    pub fn expr_or(&mut self, expr: &ast::Expr, ty: Type) -> SqlResult<Typed> {
        self.derived(
            |binder| binder.bind(expr),
            |binder, value| {
                let ty = value.ty.unwrap_or(unbounded(ty));
                Ok((binder.coerce(value, ty, Coercion::Implicit)?, ty))
            },
        )
    }

    pub fn condition(&mut self, expr: &ast::Expr, clause: &str) -> SqlResult<Expr> {
        Ok(self.lowered(Vec::new(), |binder| Ok((binder.argument(expr, Type::Bool, clause)?, Type::Bool)))?.expr)
    }

    /// The value of an expression that the plan's shape depends on.
    pub fn constant(&mut self, expr: &ast::Expr, ty: Type, clause: &'static str) -> SqlResult<(Value, Type)> {
        let value = self.in_scope(Vec::new(), Clause::Rows(clause), |binder| binder.expr_or(expr, ty))?;
        match value.expr.as_literal() {
            Some(literal) => Ok((columns::value(literal, value.ty)?, value.ty)),
            None => Err(SqlError::unsupported(format_args!("anything but a constant in {clause}"))),
        }
    }

    /// Converts to a type that the caller knows to be fitting.
    pub fn cast(&mut self, value: Typed, to: Type) -> SqlResult<Expr> {
        let from = operand(0, value.ty);
        Ok(self.lowered(vec![value], |binder| Ok((binder.coerce(from, to, Coercion::Explicit)?, to)))?.expr)
    }

    /// Calls a scalar function by its name.
    pub fn apply(&mut self, name: &str, arguments: Vec<Typed>) -> SqlResult<Typed> {
        self.apply_with(name, arguments, &[])
    }

    /// The same, with further arguments that have yet to be bound, and so may take their types from the function.
    pub fn apply_with(&mut self, name: &str, first: Vec<Typed>, rest: &[&ast::Expr]) -> SqlResult<Typed> {
        let mut operands: Vec<_> = first.iter().enumerate().map(|(index, value)| operand_of(index, value)).collect();
        let (mut collation, mut declared) = (Derivation::Default, Declared::Base);
        let value = self.lowered(first, |binder| {
            operands.extend(
                rest.iter()
                    .map(|argument| binder.bind(argument).and_then(|it| binder.vector_as_array(it)))
                    .collect::<SqlResult<Vec<_>>>()?,
            );
            let given: Vec<_> = operands.iter().map(|operand| (operand.ty, operand.collation.clone())).collect();
            let value = binder.call(name, operands)?;
            // The arrays of text that `regexp_matches` gives are held as bytes.
            if value.ty.is_some_and(is_collatable) || name == "matches of" {
                collation = collation_of_call(name, &given, value.ty)?;
            }
            declared = value.declared;
            binder.settle(value)
        })?;
        Ok(Typed { collation, declared, ..value })
    }

    /// What a call would return. Nothing is computed.
    pub fn type_of_call(&mut self, name: &str, arguments: &[&ast::Expr]) -> SqlResult<Type> {
        let null = self.lowered(Vec::new(), |binder| {
            let arguments = arguments.iter().map(|argument| binder.bind(argument)).collect::<SqlResult<_>>()?;
            Ok((scalar::Expr::Constant(Value::Null), binder.call(name, arguments)?.ty.unwrap_or(Type::Text)))
        });
        Ok(null?.ty)
    }

    /// Computes in numerics.
    pub fn arithmetic(&mut self, left: Typed, operator: Arithmetic, right: Typed) -> SqlResult<Typed> {
        let ty = Type::Numeric(None);
        let (first, second) = (operand(0, left.ty), operand(1, right.ty));
        self.lowered(vec![left, right], |binder| {
            let operands =
                [binder.coerce(first, ty, Coercion::Implicit)?, binder.coerce(second, ty, Coercion::Implicit)?];
            Ok((scalar::Expr::Arithmetic { operator, operands: Box::new(operands), ty }, ty))
        })
    }

    /// An interval over a count.
    pub fn mean_interval(&mut self, total: Typed, count: Typed) -> SqlResult<Typed> {
        let divide = scalar::Function::resolve("/", &[Type::Interval, Type::Float8].map(Some))?;
        self.lowered(vec![total, count], |binder| {
            let count = binder.coerce(operand(1, Type::Int8), Type::Float8, Coercion::Implicit)?;
            Ok((scalar::Expr::Call(divide, vec![scalar::Expr::Column(0), count]), Type::Interval))
        })
    }

    /// A char of no fixed length, as a text that sorts as it does and still holds its padding.
    pub fn trimmed_and_padded(&mut self, value: Typed) -> SqlResult<Expr> {
        let ty = value.ty;
        let both = self.lowered(vec![value], |binder| {
            let trimmed = binder.coerce(operand(0, ty), Type::Text, Coercion::Implicit)?;
            let padded = scalar::Expr::Output(Box::new(scalar::Expr::Column(0)), ty);
            Ok((scalar::Expr::Concat(vec![trimmed, separator(), padded]), Type::Text))
        });
        Ok(both?.expr)
    }

    /// Undoes [`Self::trimmed_and_padded`].
    pub fn padded(&mut self, both: Typed) -> SqlResult<Typed> {
        let split = scalar::Function::resolve("split_part", &[Type::Text, Type::Text, Type::Int4].map(Some))?;
        let arguments = vec![scalar::Expr::Column(0), separator(), scalar::Expr::Constant(Value::Int(2))];
        self.lowered(vec![both], |_| Ok((scalar::Expr::Call(split, arguments), Type::Char(None))))
    }

    /// Two values in the form in which they are compared.
    pub fn comparables(&mut self, purpose: Purpose, left: Typed, right: Typed) -> SqlResult<(Expr, Expr)> {
        let (first, second) = (operand_of(0, &left), operand_of(1, &right));
        let ty = comparison_type([&first, &second])?;
        let bind = |binder: &mut scalar::Binder| {
            let collation = binder.collation_for(purpose, ty, [&first, &second])?;
            let compared = if needs_key(ty) { Type::Bytea } else { ty };
            Ok([
                (binder.comparable(first, ty, collation)?, compared),
                (binder.comparable(second, ty, collation)?, compared),
            ])
        };
        let [left, right] = self.scalar(vec![left, right], bind, |lowering, node, ty| lowering.key(node, ty))?;
        Ok((left?.expr, right?.expr))
    }

    /// Binds an expression, leaves its type to `settle`, and keeps its collation.
    pub fn derived(
        &mut self,
        bind: impl FnOnce(&mut scalar::Binder) -> SqlResult<scalar::Typed>,
        settle: impl FnOnce(&mut scalar::Binder, scalar::Typed) -> SqlResult<(scalar::Expr, Type)>,
    ) -> SqlResult<Typed> {
        let (mut collation, mut declared) = (Derivation::Default, Declared::Base);
        let value = self.lowered(Vec::new(), |binder| {
            let value = bind(binder)?;
            (collation, declared) = (value.collation.clone(), value.declared);
            settle(binder, value)
        })?;
        Ok(Typed { collation, declared, ..value })
    }

    pub fn lowered(
        &mut self,
        operands: Vec<Typed>,
        bind: impl FnOnce(&mut scalar::Binder) -> SqlResult<(scalar::Expr, Type)>,
    ) -> SqlResult<Typed> {
        let [value] =
            self.scalar(operands, |binder| Ok([bind(binder)?]), |lowering, node, ty| lowering.lower(node, ty))?;
        value
    }

    /// Lends out a scalar binder whose first columns are `columns`, and lowers what is bound with it.
    fn scalar<const N: usize>(
        &mut self,
        mut columns: Vec<Typed>,
        bind: impl FnOnce(&mut scalar::Binder) -> SqlResult<Bound<N>>,
        lower: impl Fn(&Lowering, &scalar::Expr, Type) -> SqlResult<Expr>,
    ) -> SqlResult<[SqlResult<Typed>; N]> {
        let mut binder = scalar::Binder::new(&self.parameter_types, &[], &self.context.locale);
        let context = self.context;
        binder.labels = context.labels.as_deref();
        binder.denial = self.denial();
        binder.named_windows = self.scopes.last().map(|scope| scope.named_windows.clone()).unwrap_or_default();
        binder.stored_literals = freshet_sql::scalar::StoredLiterals::of(context);
        binder.caller = Some(caller(context, !self.views.is_empty())?);
        binder.bound_calls = self.views.last().map(|view| view.calls.clone()).unwrap_or_default();
        // The source prints a view with the schema of every type that is not built in.
        binder.search_path = Some(if self.views.is_empty() { &context.session.search_path } else { &NO_SCHEMAS });
        binder.source_types = Some(Box::new(|reference| {
            let types: Vec<_> = context.relations()?.source_types().collect();
            let in_schema =
                |schema: &str| types.iter().find(|(it, _)| it.schema == schema && it.name == reference.table);
            let has_one = |schema: &&str| {
                in_schema(schema).is_some() || context.locale.overrides.have_type(schema, &reference.table)
            };
            if reference.schema.is_none() && context.locale.overrides.have_type_anywhere(&reference.table) {
                context.session.search_path.check_known()?;
            }
            let found = match &reference.schema {
                Some(schema) => in_schema(schema),
                None => context.session.search_path.named().find(has_one).and_then(in_schema),
            };
            found.map(|&(_, ty)| context.relations()?.check_settled(ty).map(|()| ty)).transpose()
        }));
        binder.resolver = Some(Box::new(|asked, depth, parameters| {
            let expr = match asked {
                scalar::Asked::Node(expr) => expr,
                scalar::Asked::Row(alias, shape) => {
                    *shape = self.row_shape(alias);
                    return Ok(None);
                }
            };
            std::mem::swap(parameters, &mut self.parameter_types);
            let resolved = self.deeper(depth, |binder| binder.as_tables(false, |binder| binder.resolve(expr)));
            std::mem::swap(parameters, &mut self.parameter_types);
            let Some(value) = resolved? else { return Ok(None) };
            let column = operand_of(columns.len(), &value);
            columns.push(value);
            Ok(Some(column))
        }));
        let bound = bind(&mut binder)?;
        let (inferred, sets) = (std::mem::take(&mut binder.parameters), std::mem::take(&mut binder.sets));
        let uses = std::mem::take(&mut binder.routine_uses);
        drop(binder);
        self.calls.add(&uses);
        if uses.iter().any(|used| used.is_closed(context, &*self.view)) {
            self.uses_others_rights.set(true);
        }
        self.parameter_types = inferred;
        let Binder { parameters, parameter_types, context, conditions, .. } = self;
        let lowering = Lowering {
            columns: &columns,
            parameters,
            parameter_types,
            sets: &sets,
            context,
            conditions,
            depth: 0.into(),
        };
        Ok(bound.map(|(node, ty)| Ok(Typed::new(lower(&lowering, &node, ty)?, ty))))
    }

    /// When a revoked built-in function fails in the clause that is being bound.
    fn denial(&self) -> scalar::Denial {
        const FIRST_NORMAL_OID: u32 = 16384;
        // The planner may drop a denial that is put off, as a constant sort key. In a user's view that could open rows.
        let is_built_in = |view: &freshet_types::ViewQuery| {
            view.reader.is_none() && view.source_oid.is_some_and(|oid| oid < FIRST_NORMAL_OID)
        };
        let is_of_catalog = !self.views.is_empty() && self.views.iter().all(|view| is_built_in(view));
        match self.scopes.last().map(|scope| scope.clause) {
            Some(Clause::Output) if is_of_catalog => scalar::Denial::IfComputed(None),
            Some(Clause::GENERATED) if freshet_sql::generated::are_stored(&self.context.locale) => {
                scalar::Denial::Never
            }
            _ => scalar::Denial::AtOnce,
        }
    }

    fn resolve(&mut self, expr: &ast::Expr) -> SqlResult<Option<Typed>> {
        match expr {
            ast::Expr::Identifier(name) if is_named_as_system_column(name) && self.sees_stored_table() => {
                Err(SqlError::unsupported(format_args!("a variable named {name}, as a table's system column is,")))
            }
            ast::Expr::Identifier(name) if self.is_only_variable(std::slice::from_ref(name)) => Ok(None),
            ast::Expr::CompoundIdentifier(path) if self.is_only_variable(path) => Ok(None),
            ast::Expr::Identifier(name) => self.column(std::slice::from_ref(name)).map(Some),
            ast::Expr::CompoundIdentifier(path) => self.column(path).map(Some),
            ast::Expr::Function(call) if let Some(value) = self.set_in_select_list(call)? => Ok(Some(value)),
            ast::Expr::Function(call) if let Some(value) = self.json_of_rows(call)? => Ok(Some(value)),
            ast::Expr::Function(call) if !matches!(call.args, ast::FunctionArguments::Subquery(_)) => self.call(call),
            _ => self.subquery(expr),
        }
    }

    /// Whether a call by this name means one of the source's own functions.
    pub fn calls_source(&self, name: &ast::ObjectName) -> bool {
        let mut binder = scalar::Binder::new(&[], &[], &self.context.locale);
        binder.caller = caller(self.context, !self.views.is_empty()).ok();
        binder.calls_source(name)
    }

    /// A quoted literal, NULL, or a parameter whose type is still open.
    pub fn is_untyped(&self, expr: &ast::Expr) -> bool {
        match expr {
            ast::Expr::Nested(inner) => self.is_untyped(inner),
            ast::Expr::Value(_) => scalar::Binder::new(&self.parameter_types, &[], &self.context.locale)
                .bind(expr)
                .is_ok_and(|it| it.ty.is_none()),
            _ => false,
        }
    }
}

fn caller(context: &Context, is_printed: bool) -> SqlResult<Caller<'_>> {
    Ok(Caller { context, view: context.catalog()?.view(), is_printed })
}

pub fn operand_of(index: usize, value: &Typed) -> scalar::Typed {
    scalar::Typed { collation: value.collation.clone(), declared: value.declared, ..operand(index, value.ty) }
}

fn operand(index: usize, ty: Type) -> scalar::Typed {
    scalar::Typed::new(scalar::Expr::Column(index), ty)
}

/// No text holds this, and it sorts before all that one can hold.
fn separator() -> scalar::Expr {
    scalar::Expr::Constant(Value::Text("\0".to_owned()))
}

/// Most functions make text of a `name`. These others give one.
fn collation_of_call(name: &str, given: &[(Option<Type>, Derivation)], returns: Option<Type>) -> SqlResult<Derivation> {
    let is_array = |ty: Option<Type>| ty.and_then(element_type).is_some();
    match (name, given) {
        ("elements of" | "ordered mode" | "ordered percentile_disc", [(_, values), ..]) => Ok(values.clone()),
        ("name", [(Some(_), Derivation::Default | Derivation::Name)]) => Ok(Derivation::Name),
        _ if is_array(returns) && given.iter().any(|(ty, _)| is_array(*ty)) => {
            Derivation::after_casts(given.iter().map(|(ty, collation)| (*ty, collation)))
        }
        _ => Derivation::of_all(given.iter().map(|(_, collation)| collation)),
    }
}
