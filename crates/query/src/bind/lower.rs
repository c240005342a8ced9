//! From a bound scalar expression to DataFusion's. Logic and comparisons become DataFusion's own,
//! since its planner must understand them to find joins and key ranges. Whatever computes a value
//! becomes an [`Operation`].

use std::cell::Cell;

use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::expr::Case;
use datafusion::logical_expr::{Expr, Operator, binary_expr, lit, when};
use freshet_sql::error::expression_too_deep;
use freshet_sql::scalar::{Expr as Node, Scope, SetSource, elements_of};
use freshet_sql::statement::Context;
use freshet_types::{SqlError, SqlResult, Type, Value};
use freshet_value::arithmetic::Arithmetic;
use freshet_value::compare::Comparison;
use freshet_value::format::type_name;

use super::guards::{can_fail, first_known};
use super::limits::Conditions;
use super::relation::Typed;
use crate::columns;
use crate::error::Explained;
use crate::functions::comparable::comparable;
use crate::functions::operation::Operation;
use crate::functions::same::same;

/// DataFusion's time to plan an expression grows with the cube of its depth, and cannot be cancelled.
const DEPTH_MAX: usize = 100;

pub struct Lowering<'a> {
    /// What each [`Node::Column`] stands for.
    pub columns: &'a [Typed],
    /// Empty while a statement is only being described.
    pub parameters: &'a [(Type, Value)],
    pub parameter_types: &'a [Option<Type>],
    pub sets: &'a [SetSource],
    pub context: &'a Context,
    pub conditions: &'a Conditions,
    /// How many operations enclose the node that is being lowered.
    pub depth: Cell<usize>,
}

impl Lowering<'_> {
    pub fn lower(&self, node: &Node, ty: Type) -> SqlResult<Expr> {
        let boxed = |node: &Node, ty| self.lower(node, ty).map(Box::new);
        Ok(match node {
            Node::Constant(value) => lit(columns::scalar(value, ty)?),
            Node::Parameter(index) => {
                lit(columns::scalar(self.parameters.get(*index).map_or(&Value::Null, |(_, value)| value), ty)?)
            }
            Node::Column(index) => self.columns[*index].expr.clone(),
            Node::Compare { comparison, operands } => self.compare(operands, operator(*comparison))?,
            Node::IsDistinct(operands) if operands.iter().any(Node::is_fixed) => {
                self.compare(operands, Operator::IsDistinctFrom)?
            }
            Node::IsDistinct(operands) => {
                let ty = self.common_type(&**operands);
                !same(vec![self.key(&operands[0], ty)?], vec![self.key(&operands[1], ty)?])
            }
            Node::IsNull(value) => self.lower(value, self.common_type([&**value]))?.is_null(),
            Node::Not(condition) => Expr::Not(boxed(condition, Type::Bool)?),
            Node::And(conditions) => self.connect(conditions, Operator::And)?,
            Node::Or(conditions) => self.connect(conditions, Operator::Or)?,
            Node::In { value, set } if let SetSource::List(members) = &self.sets[*set] => {
                let ty = self.common_type([&**value].into_iter().chain(members));
                let members = members.iter().map(|member| self.key(member, ty)).collect::<SqlResult<_>>()?;
                self.key(value, ty)?.in_list(members, false)
            }
            Node::In { value, set } if let SetSource::Elements(array, ty) = &self.sets[*set] => {
                let given = |index: usize| self.parameters.get(index).map_or(Value::Null, |(_, value)| value.clone());
                let parameters: Vec<_> = (0..self.parameter_types.len()).map(given).collect();
                let scope = Scope { row: &[], parameters: &parameters, sets: &[], context: self.context };
                let members =
                    elements_of(array, &scope)?.into_iter().map(|member| self.key(&Node::Constant(member), *ty));
                match (self.key(value, *ty)?, members.collect::<SqlResult<Vec<_>>>()?) {
                    // The value is kept, since it may be an ungrouped column.
                    (value, members) if members.is_empty() => value.is_null().and(lit(false)),
                    (value, members) => value.in_list(members, false),
                }
            }
            Node::In { .. } | Node::Subquery(_) | Node::Exists(_) => {
                return Err(SqlError::unsupported("a subquery here"));
            }
            Node::Case { branches, otherwise } => {
                let branches = branches.iter().map(|(when, then)| Ok((boxed(when, Type::Bool)?, boxed(then, ty)?)));
                Expr::Case(Case::new(None, branches.collect::<SqlResult<_>>()?, Some(boxed(otherwise, ty)?)))
            }
            Node::Switch { subject, branches, otherwise } => {
                let compared =
                    self.common_type([&**subject].into_iter().chain(branches.iter().map(|branch| &branch.0)));
                let key = |node| self.key(node, compared).map(Box::new);
                let branches = branches.iter().map(|(label, then)| Ok((key(label)?, boxed(then, ty)?)));
                Expr::Case(Case::new(
                    Some(key(subject)?),
                    branches.collect::<SqlResult<_>>()?,
                    Some(boxed(otherwise, ty)?),
                ))
            }
            Node::Coalesce(values) => self.coalesce(values, ty)?,
            Node::Cast { value, from: from @ Type::Char(_), to: Type::Text, .. } => {
                comparable(self.lower(value, *from)?, *from)
            }
            Node::Cast { value, from, to, coercion } => {
                let cast = Node::Cast { value: Box::new(Node::Column(0)), from: *from, to: *to, coercion: *coercion };
                self.operation(format!("to {}", type_name(*to)), cast, [(&**value, *from)], *to)?
            }
            Node::Arithmetic { operator, operands, ty } => {
                let arithmetic = Node::Arithmetic { operator: *operator, operands: pair(), ty: *ty };
                self.operation(format!("{operator:?}").to_lowercase(), arithmetic, all(&**operands, *ty), *ty)?
            }
            Node::NullIf(operands) => self.operation("nullif", Node::NullIf(pair()), all(&**operands, ty), ty)?,
            Node::Extreme { beats, values } => {
                let name = if *beats == Comparison::Less { "least" } else { "greatest" };
                self.operation(name, Node::Extreme { beats: *beats, values: row(values.len()) }, all(values, ty), ty)?
            }
            Node::Concat(parts) => self.operation("||", Node::Concat(row(parts.len())), all(parts, Type::Text), ty)?,
            Node::Md5(value) => {
                let md5 = Node::Md5(Box::new(Node::Column(0)));
                self.operation("md5", md5, [(&**value, self.common_type([&**value]))], ty)?
            }
            Node::Output(value, from) => {
                self.operation("output", Node::Output(Box::new(Node::Column(0)), *from), [(&**value, *from)], ty)?
            }
            Node::Generic(call, arguments) => {
                let (name, operands) = (call.function.name(), arguments.iter().zip(call.types.iter().copied()));
                self.operation(name, Node::Generic(call.clone(), row(arguments.len())), operands, call.returns)?
            }
            Node::Polymorphic(call, arguments) => {
                let (node, types) = (Node::Polymorphic(call.clone(), row(arguments.len())), call.types.iter().copied());
                self.operation(call.function.name, node, arguments.iter().zip(types), call.returns)?
            }
            Node::Routine(call, arguments) => {
                let (node, types) = (Node::Routine(call.clone(), row(arguments.len())), call.types.iter().copied());
                self.operation(&call.routine.name, node, arguments.iter().zip(types), call.returns())?
            }
            Node::Call(function, arguments) => {
                // A statement can wait for the catalog only before it has begun.
                if function.reads_catalog() {
                    self.context.catalog()?.mirror(self.context)?;
                }
                let operands = arguments.iter().zip(function.arguments.iter().copied());
                self.operation(function.name, Node::Call(function, row(arguments.len())), operands, function.returns)?
            }
        })
    }

    fn operation<'n>(
        &self,
        name: impl Into<String>,
        node: Node,
        operands: impl IntoIterator<Item = (&'n Node, Type)>,
        returns: Type,
    ) -> SqlResult<Expr> {
        if self.depth.get() == DEPTH_MAX {
            return Err(expression_too_deep(DEPTH_MAX));
        }
        self.depth.update(|depth| depth + 1);
        let lowered = operands.into_iter().map(|(operand, ty)| Ok((self.lower(operand, ty)?, ty)));
        let (operands, inputs) = lowered.collect::<SqlResult<_>>()?;
        self.depth.update(|depth| depth - 1);
        Ok(Operation::new(name.into(), node, inputs, returns, self.context).call(operands))
    }

    fn compare(&self, operands: &[Node; 2], operator: Operator) -> SqlResult<Expr> {
        let ty = self.common_type(operands);
        Ok(binary_expr(self.key(&operands[0], ty)?, operator, self.key(&operands[1], ty)?))
    }

    /// An operand of a comparison. The binder has already taken the padding off a char.
    pub fn key(&self, node: &Node, ty: Type) -> SqlResult<Expr> {
        let ty = if matches!(ty, Type::Char(_)) { Type::Text } else { ty };
        Ok(comparable(self.lower(node, ty)?, ty))
    }

    /// Arrow evaluates every condition for every row. One that may fail, as in `n <> 0 AND x / n > 1`,
    /// is asked only of the rows that the conditions before it have left undecided.
    fn connect(&self, conditions: &[Node], operator: Operator) -> SqlResult<Expr> {
        self.conditions.count(conditions.len())?;
        let connect = |exprs: &[Expr]| exprs.iter().cloned().reduce(|all, next| binary_expr(all, operator, next));
        let (mut lowered, mut guards) = (Vec::new(), Vec::new());
        for condition in conditions {
            let mut expr = self.lower(condition, Type::Bool)?;
            if !may_fail(condition) || may_join(condition) {
                guards.extend(is_repeatable(&expr).then(|| expr.clone()));
            } else if let Some(guard) = connect(&guards) {
                let undecided = if operator == Operator::And { guard.is_not_false() } else { guard.is_not_true() };
                expr = when(undecided, expr).end().explained()?;
            }
            lowered.push(expr);
        }
        Ok(connect(&lowered).expect("a connective has operands"))
    }

    fn coalesce(&self, values: &[Node], ty: Type) -> SqlResult<Expr> {
        let lowered = values.iter().map(|value| self.lower(value, ty)).collect::<SqlResult<Vec<_>>>()?;
        // With a subquery before it, that is left until the subquery has become a column.
        if !lowered[1..].iter().any(can_fail) || !lowered[..values.len() - 1].iter().all(is_repeatable) {
            let (name, inputs) = ("coalesce".to_owned(), vec![ty; values.len()]);
            return Ok(Operation::new(name, Node::Coalesce(row(values.len())), inputs, ty, self.context).call(lowered));
        }
        Ok(first_known(lowered))
    }

    /// A type that stores each of `nodes`, which the binder has made alike. NULLs fit any.
    fn common_type<'n>(&self, nodes: impl IntoIterator<Item = &'n Node>) -> Type {
        nodes.into_iter().find_map(|node| self.type_of(node)).unwrap_or(Type::Text)
    }

    fn type_of(&self, node: &Node) -> Option<Type> {
        let first = |nodes: &[Node]| nodes.iter().find_map(|node| self.type_of(node));
        match node {
            Node::Constant(value) => storage_type(value),
            Node::Parameter(index) => self.parameter_types[*index],
            Node::Column(index) => Some(self.columns[*index].ty),
            Node::Cast { to: ty, .. } | Node::Arithmetic { ty, .. } => Some(*ty),
            Node::Generic(call, _) => Some(call.returns),
            Node::Polymorphic(call, _) => Some(call.returns),
            Node::Routine(call, _) => Some(call.returns()),
            Node::Call(function, _) => Some(function.returns),
            Node::Concat(_) | Node::Md5(_) | Node::Output(..) => Some(Type::Text),
            Node::Case { branches, otherwise } | Node::Switch { branches, otherwise, .. } => {
                branches.iter().map(|branch| &branch.1).chain([&**otherwise]).find_map(|node| self.type_of(node))
            }
            Node::Coalesce(values) | Node::Extreme { values, .. } => first(values),
            Node::NullIf(operands) => first(&**operands),
            _ => Some(Type::Bool),
        }
    }
}

fn storage_type(value: &Value) -> Option<Type> {
    Some(match value {
        Value::Null => return None,
        Value::Bool(_) => Type::Bool,
        Value::Int(_) => Type::Int8,
        Value::Float(_) => Type::Float8,
        Value::Numeric(_) | Value::BigNumeric(_) => Type::Numeric(None),
        Value::Interval(_) => Type::Interval,
        Value::Text(_) => Type::Text,
        Value::Bytes(_) => Type::Bytea,
        Value::Date(_) => Type::Date,
        Value::Timestamp(_) => Type::Timestamp,
        Value::Uuid(_) => Type::Uuid,
    })
}

/// Whether it has the kind of failure that people guard against: a division, a parse, a function's domain.
fn may_fail(node: &Node) -> bool {
    match node {
        Node::Arithmetic { operator: Arithmetic::Divide | Arithmetic::Modulo, operands, .. }
            if !matches!(operands[1], Node::Constant(_)) || matches!(operands[1], Node::Constant(Value::Int(0))) =>
        {
            true
        }
        Node::Cast { from: Type::Char(_), to: Type::Text, value, .. } => may_fail(value),
        Node::Cast { from: Type::Text | Type::Varchar(_) | Type::Char(_), .. } => true,
        Node::Cast { to: Type::Int2 | Type::Int4 | Type::Int8 | Type::Float4 | Type::Numeric(Some(_)), .. } => {
            !node.is_fixed()
        }
        Node::Call(function, arguments) if fails_by_option(function.name, arguments) => true,
        Node::Polymorphic(call, arguments) if fails_by_option(call.function.name, arguments) => true,
        Node::Call(function, arguments) if function.name.ends_with("_typeof") => arguments.iter().any(may_fail),
        Node::Call(function, arguments) => {
            matches!(function.returns, Type::Float8 | Type::Numeric(_) | Type::Interval)
                || ["json", "to_", "make_"].iter().any(|prefix| function.name.starts_with(prefix))
                || arguments.iter().any(may_fail)
        }
        Node::Cast { value, .. }
        | Node::In { value, .. }
        | Node::IsNull(value)
        | Node::Not(value)
        | Node::Md5(value)
        | Node::Output(value, _) => may_fail(value),
        Node::Arithmetic { operands, .. }
        | Node::Compare { operands, .. }
        | Node::IsDistinct(operands)
        | Node::NullIf(operands) => operands.iter().any(may_fail),
        Node::And(values)
        | Node::Or(values)
        | Node::Concat(values)
        | Node::Coalesce(values)
        | Node::Extreme { values, .. }
        | Node::Generic(_, values) => values.iter().any(may_fail),
        Node::Polymorphic(call, arguments) => call.returns != Type::Bool || arguments.iter().any(may_fail),
        Node::Case { .. } | Node::Switch { .. } | Node::Routine(..) => true,
        _ => false,
    }
}

/// Whether it is given a length, a pattern or the like that it could reject, and that varies.
fn fails_by_option(function: &str, arguments: &[Node]) -> bool {
    let options = match function {
        "substr" | "substring" | "overlay" | "split_part" | "repeat" | "lpad" | "rpad" => &arguments[1..],
        "~" | "~*" | "regexp_like" => &arguments[1..],
        "chr" | "decode" | "convert_from" | "timezone" | "date_trunc" => &arguments[..1],
        _ => &[],
    };
    !options.iter().all(Node::is_fixed)
}

fn may_join(node: &Node) -> bool {
    matches!(node, Node::Compare { comparison: Comparison::Equal, operands } if !operands.iter().any(Node::is_fixed))
}

/// Whether a copy of it gives the same value, and costs little.
pub fn is_repeatable(expr: &Expr) -> bool {
    let is_subquery =
        |node: &Expr| Ok(matches!(node, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::SetComparison(_)));
    is_small(expr) && !expr.is_volatile() && matches!(expr.exists(is_subquery), Ok(false))
}

pub fn is_small(expr: &Expr) -> bool {
    const NODES_MAX: usize = 100;
    let mut nodes = 0;
    let is_large = expr.exists(|_| {
        nodes += 1;
        Ok(nodes > NODES_MAX)
    });
    matches!(is_large, Ok(false))
}

fn operator(comparison: Comparison) -> Operator {
    match comparison {
        Comparison::Equal => Operator::Eq,
        Comparison::NotEqual => Operator::NotEq,
        Comparison::Less => Operator::Lt,
        Comparison::LessOrEqual => Operator::LtEq,
        Comparison::Greater => Operator::Gt,
        Comparison::GreaterOrEqual => Operator::GtEq,
    }
}

fn row(width: usize) -> Vec<Node> {
    (0..width).map(Node::Column).collect()
}

fn pair() -> Box<[Node; 2]> {
    Box::new([Node::Column(0), Node::Column(1)])
}

fn all(nodes: &[Node], ty: Type) -> impl Iterator<Item = (&Node, Type)> {
    nodes.iter().map(move |node| (node, ty))
}
