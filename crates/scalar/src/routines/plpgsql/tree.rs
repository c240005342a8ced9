//! A parsed function. Variables are known by their numbers.

use freshet_types::{SqlError, SqlResult, SqlState};

use super::needs::Need;
use crate::routines::fragment::Fragment;

/// The variables that tell a login trigger of its event, and their values.
pub const LOGIN_VARIABLES: [(&str, &str); 2] = [("tg_event", "login"), ("tg_tag", "LOGIN")];

/// A whole body. The first variables are the parameters, then `$0`, `FOUND`, and a trigger's [`LOGIN_VARIABLES`].
pub struct Function {
    pub(super) body: Block,
    /// The name of each variable.
    pub(super) names: Vec<String>,
}

/// A variable, or a field of one.
#[derive(Clone, PartialEq)]
pub struct Place {
    pub variable: usize,
    pub field: Option<String>,
}

/// A query, or an expression behind `SELECT`.
pub struct Query {
    /// The error is for a call that reaches it.
    pub fragment: SqlResult<Box<Fragment>>,
    /// What each parameter stands for.
    pub parameters: Vec<Place>,
    /// How much of each parameter the query needs.
    pub needs: Vec<Need>,
    /// The parameter that the expression [appends to](super::needs::appended_to), and by what.
    pub appended_to: Option<(usize, &'static str)>,
    /// If the expression is only this variable's name.
    pub only_variable: Option<usize>,
    /// Whether it was a row constructor, whose fields are now its columns.
    pub is_row: bool,
    /// Whether it is an expression that has no subquery and no `FROM`.
    pub is_simple: bool,
}

/// A query that is written out, or made by `EXECUTE`.
pub enum Source {
    Static(Query),
    Dynamic { text: Query, using: Vec<Query> },
}

pub struct Block {
    pub label: Option<String>,
    pub declarations: Vec<Declaration>,
    pub body: Vec<Statement>,
    pub handlers: Vec<Handler>,
}

pub struct Declaration {
    pub variable: usize,
    pub ty: DeclaredType,
    pub not_null: bool,
    pub default: Option<Query>,
}

pub enum DeclaredType {
    Record,
    /// `variable%TYPE`.
    Like(usize),
    /// A type's name. `null` is a query for a NULL of that type, which fails if it is a table's name.
    Named {
        relation: NamedRelation,
        null: Box<Query>,
    },
    /// `relation%ROWTYPE`, or `relation.column%TYPE`.
    OfRelation {
        relation: NamedRelation,
        column: Option<String>,
    },
}

/// A name in a declaration, which may be that of a table or a view.
pub struct NamedRelation {
    /// As it was written.
    pub text: String,
    pub path: Vec<String>,
    /// A query for none of its rows.
    pub no_rows: Box<Query>,
}

pub struct Handler {
    /// `None` is `OTHERS`.
    pub conditions: Vec<Option<SqlState>>,
    /// The variables `SQLSTATE` and `SQLERRM`.
    pub variables: [usize; 2],
    pub body: Vec<Statement>,
}

/// An `INTO` clause.
pub struct Into {
    pub targets: Vec<Place>,
    pub is_strict: bool,
}

pub enum Statement {
    Block(Block),
    Assign {
        target: Place,
        subscript: Option<Query>,
        value: Query,
    },
    /// `IF`, or `CASE`, for which no `otherwise` is an error. `subject` is first put in its variable.
    Choose {
        subject: Option<(usize, Query)>,
        branches: Vec<(Query, Vec<Statement>)>,
        otherwise: Option<Vec<Statement>>,
    },
    Loop {
        label: Option<String>,
        over: Iteration,
        body: Vec<Statement>,
    },
    /// `EXIT`, or else `CONTINUE`.
    Leave {
        is_exit: bool,
        label: Option<String>,
        when: Option<Query>,
    },
    Return(Option<Query>),
    ReturnNext(Option<Query>),
    ReturnQuery(Source),
    /// `SELECT … INTO`, `PERFORM` and `EXECUTE`.
    Run {
        source: Source,
        into: Option<Into>,
    },
    Raise(Raise),
    /// `RAISE` alone.
    RaiseAgain,
    Assert {
        condition: Query,
        message: Option<Query>,
    },
    /// `GET DIAGNOSTICS`: each target, and the name of its item.
    Diagnostics(Vec<(Place, String)>),
    Null,
    Refused(SqlError),
}

/// What a loop runs over.
pub enum Iteration {
    Forever,
    While(Query),
    Integers { variable: usize, is_reverse: bool, bounds: Vec<Query> },
    Rows { targets: Vec<Place>, source: Source },
    Elements { target: Place, array: Query },
}

pub struct Raise {
    /// If not, it only has a message for the client.
    pub is_error: bool,
    /// As it was written, and its code.
    pub condition: Option<(String, SqlState)>,
    /// The format, and then its arguments.
    pub message: Vec<Query>,
    /// `USING`.
    pub options: Vec<(String, Query)>,
}
