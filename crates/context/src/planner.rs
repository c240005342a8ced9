//! What the crate `sql` does for the crates beneath it. An expression may call a function whose body
//! has queries, or look into a system table, and both need all of SQL.

use std::any::Any;
use std::sync::Arc;

use freshet_types::{SqlResult, Value};
use sqlparser::ast;

use crate::Context;
use crate::routines::{ColumnTypes, Descriptor, Member, SharedPrograms};
use crate::system::SystemTables;

/// Plans the statements of functions' bodies, and keeps what all the sessions of a node share.
pub trait Planner: Any + Send + Sync {
    /// Plans `query`, which may be just one `expression`. If it is in error, running it will tell.
    fn plan(
        &self,
        query: &ast::Query,
        expression: Option<&ast::Expr>,
        parameters: &[Descriptor],
        context: &Context,
    ) -> SqlResult<Arc<dyn BodyPlan>>;

    /// The bodies of functions that have been parsed.
    fn programs(&self) -> &SharedPrograms;

    /// What has been read of the source's domains and modifiers.
    fn column_types(&self) -> &ColumnTypes;

    /// The system tables whose rows are computed.
    fn system_tables(&self) -> &'static SystemTables;
}

/// How one statement of a function's body is run, for one session and one list of types. It never waits.
pub trait BodyPlan: Send + Sync {
    /// Whether this call may use the plan, with parameters of these types.
    fn is_current(&self, parameters: &[Descriptor], context: &Context) -> bool;

    /// False if the plan held only for a statement that has ended.
    fn may_be_current(&self) -> bool;

    /// Whether the statement is one expression, whose errors are sure to be its own.
    fn is_expression(&self) -> bool;

    /// Whether the plan reads through a view or a policy.
    fn may_hide_rows(&self) -> bool;

    /// The columns of `statement`, which this is the plan of. A report's have only their types until it is run.
    fn columns(&self, statement: &ast::Statement, context: &Context) -> SqlResult<Arc<[Member]>>;

    /// All the rows, or `None` if the statement must be run as a report.
    fn run(&self, parameters: &[Value], context: &Context) -> SqlResult<Option<Vec<Vec<Value>>>>;
}
