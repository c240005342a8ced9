//! The names in a function's statement that may mean its parameters or variables.
//!
//! Only a query's binder knows whether such a name is also a column's. So the name stays in the tree,
//! and its span, which nothing else reads, says which of the statement's parameters stands for it. A
//! view or a policy beneath the statement has its own tree, and so never sees a variable.

use std::convert::Infallible;
use std::ops::ControlFlow;

use freshet_syntax::walk;
use freshet_types::{Interned, OpaqueType, SqlError, SqlResult, Type};
use freshet_value::composite::built_in_name;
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
        let at = path.iter().position(|part| part.span.start.line == MARKED_LINE)?;
        let Span { start, end } = path[at].span;
        let precedence =
            [Precedence::Column, Precedence::Variable, Precedence::Error, Precedence::Unknown][end.column as usize];
        Some(Variable { parameter: start.column as usize, precedence, fields: &path[at + 1..] })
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
            let [start, end] = [parameter as u64, precedence as u64].map(|column| Location::new(MARKED_LINE, column));
            path[parts - 1].span = Span::new(start, end);
        }
        ControlFlow::Continue(())
    });
}

/// Refuses `r.*` where `r` means a variable, and a table that goes by the name of a variable which comes before it. Only
/// names in expressions are [marked](mark), so the binders would take either for the table's whole row.
pub fn check_whole_variables(
    query: &ast::Query,
    precedence: Precedence,
    is_row: impl Fn(&String) -> bool,
) -> SqlResult<()> {
    let mut names = WholeRows::default();
    let ControlFlow::<Infallible>::Continue(()) = walk::visit(query, &mut names);
    let comes_first = precedence == Precedence::Variable;
    let starred = names.starred.iter().filter(|name| comes_first || !names.tables.contains(name));
    let alone = names.alone.iter().filter(|name| comes_first && names.tables.contains(name));
    match starred.chain(alone).find(|name| is_row(name)) {
        Some(name) => {
            Err(SqlError::unsupported(format_args!("the whole of the variable {name} here"))
                .with_hint("Name its fields."))
        }
        None => Ok(()),
    }
}

/// The names in a query that may mean whole rows.
#[derive(Default)]
struct WholeRows {
    /// What FROM calls its tables.
    tables: Vec<String>,
    /// Those before `.*`.
    starred: Vec<String>,
    /// Those that are an expression by themselves.
    alone: Vec<String>,
}

impl WholeRows {
    fn note_star(&mut self, name: &ast::ObjectName) {
        if let [ast::ObjectNamePart::Identifier(name)] = &name.0[..] {
            self.starred.push(identifier(name).into());
        }
    }
}

impl ast::Visitor for WholeRows {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<Infallible> {
        for item in &select.projection {
            if let ast::SelectItem::QualifiedWildcard(ast::SelectItemQualifiedWildcardKind::ObjectName(name), _) = item
            {
                self.note_star(name);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &ast::TableFactor) -> ControlFlow<Infallible> {
        use ast::TableFactor::{Derived, Function, NestedJoin, Table, UNNEST};
        let name = match table {
            Table { name, alias: None, .. } | Function { name, alias: None, .. } => {
                name.0.last().and_then(|it| it.as_ident())
            }
            Table { alias, .. }
            | Function { alias, .. }
            | Derived { alias, .. }
            | NestedJoin { alias, .. }
            | UNNEST { alias, .. } => alias.as_ref().map(|alias| &alias.name),
            _ => None,
        };
        self.tables.extend(name.map(|name| identifier(name).into()));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<Infallible> {
        match expr {
            ast::Expr::Identifier(name) => self.alone.push(identifier(name).into()),
            ast::Expr::QualifiedWildcard(name, _) => self.note_star(name),
            ast::Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) => {
                for argument in &list.args {
                    if let ast::FunctionArg::Unnamed(ast::FunctionArgExpr::QualifiedWildcard(name)) = argument {
                        self.note_star(name);
                    }
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
