//! The names in a function's statement that may mean its parameters or variables.
//!
//! Only a query's binder knows whether such a name is also a column's. So the name stays in the tree,
//! and its span, which nothing else reads, says which of the statement's parameters stands for it. A
//! view or a policy beneath the statement has its own tree, and so never sees a variable.

use std::convert::Infallible;
use std::ops::ControlFlow;

use freshet_syntax::error::ambiguous_column;
use freshet_syntax::walk;
use freshet_types::{Interned, OpaqueType, SqlError, SqlResult, Type};
use freshet_value::composite::{built_in_name, fields_of};
use sqlparser::ast::{self, Ident};
use sqlparser::tokenizer::{Location, Span};

use crate::identifier;

/// No text has so many lines.
const MARKED_LINE: u64 = 1 << 62;

/// What a name means if it is both a column's and a variable's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Precedence {
    Column,
    Variable,
    Error,
    /// The source knows which, but has printed both alike.
    Unknown,
}

/// A marked name.
pub struct Variable<'a> {
    /// The index of the parameter that holds its value.
    pub parameter: usize,
    pub precedence: Precedence,
    /// The rest of the name, which chooses a field of that value.
    pub fields: &'a [Ident],
}

/// What the first parts of a name mean.
pub struct Meaning {
    pub parameter: usize,
    /// How many parts that takes.
    pub parts: usize,
}

/// Whether a name may mean a variable, and so is no error if no column has it.
pub fn is_variable(path: &[Ident]) -> bool {
    path.iter().any(|part| part.span.start.line == MARKED_LINE)
}

/// The type of a parameter that stands for `x.y`, where the variable `x` turns out to have no field `y`.
pub fn absent_field() -> Type {
    Type::Opaque(Interned::new(OpaqueType { name: built_in_name(0, "absent field"), ..OpaqueType::default() }))
}

impl Variable<'_> {
    /// `None` unless `expr` is a name that has been marked.
    pub fn of(expr: &ast::Expr) -> Option<Variable<'_>> {
        let path = match expr {
            ast::Expr::Identifier(name) => std::slice::from_ref(name),
            ast::Expr::CompoundIdentifier(path) => path,
            _ => return None,
        };
        let (at, (parameter, precedence)) = path.iter().enumerate().find_map(|(at, it)| Some((at, mark_of(it)?)))?;
        Some(Variable { parameter, precedence, fields: &path[at + 1..] })
    }
}

/// The index of the parameter that `expr` stands for, if it is a marked name or a number such as `$1`.
pub fn parameter_of(expr: &ast::Expr) -> Option<usize> {
    match expr {
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => {
            name.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)
        }
        _ => Variable::of(expr).map(|variable| variable.parameter),
    }
}

/// Marks each name that `find` knows. It is asked about `$1` too, which is then numbered anew.
pub fn mark(tree: &mut impl walk::Tree, precedence: Precedence, mut find: impl FnMut(&[String]) -> Option<Meaning>) {
    let ControlFlow::<Infallible>::Continue(()) = walk::visit_expressions_mut(tree, |expr| {
        let path = match expr {
            ast::Expr::Identifier(name) => std::slice::from_mut(name),
            ast::Expr::CompoundIdentifier(path) => path,
            ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => {
                // There is no parameter zero, so one that is not known cannot pass for another.
                *name = format!("${}", find(std::slice::from_ref(name)).map_or(0, |it| it.parameter + 1));
                return ControlFlow::Continue(());
            }
            _ => return ControlFlow::Continue(()),
        };
        if let Some(Meaning { parameter, parts }) = find(&Vec::from_iter(path.iter().map(|it| identifier(it).into()))) {
            path[parts - 1].span = marked(parameter, precedence);
        }
        ControlFlow::Continue(())
    });
}

fn marked(parameter: usize, precedence: Precedence) -> Span {
    let [start, end] = [parameter as u64, precedence as u64].map(|column| Location::new(MARKED_LINE, column));
    Span::new(start, end)
}

/// Has another parameter stand for a marked name that chooses no field.
pub fn renumber(name: &mut ast::Expr, parameter: usize) {
    let last = match name {
        ast::Expr::Identifier(only) => Some(only),
        ast::Expr::CompoundIdentifier(path) => path.last_mut(),
        _ => None,
    };
    last.expect("it is a name").span.start.column = parameter as u64;
}

/// Marks the name in each `name.*`, if `find` gives it a parameter. Whether that holds a row is known only at a call.
pub fn mark_stars(
    tree: &mut impl walk::Tree,
    precedence: Precedence,
    mut find: impl FnMut(&[String]) -> Option<usize>,
) {
    let mark = |name: &mut ast::ObjectName| {
        let path = Vec::from_iter(name.0.iter().filter_map(|part| Some(identifier(part.as_ident()?).into())));
        if let (Some(parameter), Some(ast::ObjectNamePart::Identifier(last))) = (find(&path), name.0.last_mut()) {
            last.span = marked(parameter, precedence);
        }
    };
    let ControlFlow::<Infallible>::Continue(()) = walk::visit_mut(tree, &mut EachStar(mark));
}

/// Visits the name before each star in a select list, or among the arguments of a call.
struct EachStar<F>(F);

impl<F: FnMut(&mut ast::ObjectName)> ast::VisitorMut for EachStar<F> {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Infallible> {
        for item in &mut select.projection {
            if let ast::SelectItem::QualifiedWildcard(ast::SelectItemQualifiedWildcardKind::ObjectName(name), _) = item
            {
                self.0(name);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Infallible> {
        if let ast::Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) = expr {
            self.visit_arguments(&mut list.args);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut ast::TableFactor) -> ControlFlow<Infallible> {
        if let ast::TableFactor::Table { args: Some(ast::TableFunctionArgs { args, .. }), .. }
        | ast::TableFactor::Function { args, .. } = table
        {
            self.visit_arguments(args);
        }
        ControlFlow::Continue(())
    }
}

impl<F: FnMut(&mut ast::ObjectName)> EachStar<F> {
    fn visit_arguments(&mut self, arguments: &mut [ast::FunctionArg]) {
        use ast::FunctionArg::{ExprNamed, Named, Unnamed};
        for Unnamed(value) | Named { arg: value, .. } | ExprNamed { arg: value, .. } in arguments {
            if let ast::FunctionArgExpr::QualifiedWildcard(name) = value {
                self.0(name);
            }
        }
    }
}

/// The fields that `name.*` stands for, each with its name, if it means a variable. The statement's parameters have
/// these `types`, and `has_table` says whether a table goes by that name. See PostgreSQL's `ExpandColumnRefStar`.
pub fn fields_of_star(
    name: &ast::ObjectName,
    types: &[Option<Type>],
    has_table: bool,
) -> SqlResult<Option<Vec<(String, ast::Expr)>>> {
    let Some(last) = name.0.last().and_then(|part| part.as_ident()) else { return Ok(None) };
    let Some((parameter, precedence)) = mark_of(last) else { return Ok(None) };
    let fields = match (fields_at(parameter, types), precedence) {
        (None, _) => return Ok(None),
        (_, Precedence::Column) if has_table => return Ok(None),
        (_, Precedence::Error) if has_table => return Err(ambiguous_column(&format!("{name}.*"))),
        (Some(fields), _) => fields,
    };
    if (1..fields.len()).any(|at| fields[..at].iter().any(|earlier| earlier.0 == fields[at].0)) {
        return Err(SqlError::unsupported(format_args!("{name}.* of a record whose fields share a name")));
    }
    let row = Ident { span: marked(parameter, Precedence::Variable), ..last.clone() };
    let field = |name: &String| ast::Expr::CompoundIdentifier(vec![row.clone(), Ident::with_quote('"', name)]);
    Ok(Some(fields.iter().map(|(name, _)| (name.clone(), field(name))).collect()))
}

/// Whether a variable keeps the argument `name`, or else `name.*`, from meaning the whole row of a table.
pub fn hides_table(name: &Ident, is_star: bool, types: &[Option<Type>]) -> bool {
    mark_of(name).is_some_and(|(parameter, precedence)| {
        precedence != Precedence::Column && (!is_star || fields_at(parameter, types).is_some())
    })
}

/// Whether a variable has the name of a column that every table of the source's has, and that replicas lack.
pub fn is_named_as_system_column(name: &Ident) -> bool {
    mark_of(name).is_some() && ["cmax", "cmin", "ctid", "tableoid", "xmax", "xmin"].contains(&&*identifier(name))
}

fn fields_at(parameter: usize, types: &[Option<Type>]) -> Option<&'static [(String, Type)]> {
    fields_of((*types.get(parameter)?)?)
}

/// The parameter and the precedence with which a part of a name has been marked.
fn mark_of(part: &Ident) -> Option<(usize, Precedence)> {
    let Span { start, end } = part.span;
    let all = [Precedence::Column, Precedence::Variable, Precedence::Error, Precedence::Unknown];
    (start.line == MARKED_LINE).then(|| (start.column as usize, all[end.column as usize]))
}
