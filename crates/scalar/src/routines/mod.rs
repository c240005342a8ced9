//! The functions that a PostgreSQL source has made for itself, in SQL and in PL/pgSQL.
//!
//! ```text
//! a name ─definitions→ candidates ─resolve→ one function ─┬─ inlined by the scalar binder
//!                                                         └─ call ─→ program ─→ fragments ─→ output
//! ```
//!
//! A body that is one expression is inlined, so that indexes and both executors see through it. Any
//! other call stays a node of its expression. Evaluating that runs the body's statements on the
//! calling thread, in the snapshot of the outermost statement. Each is planned as a client's would
//! be, and so is held to the same rights.
//!
//! Nothing here writes, so a call may be made twice. But it may raise an error, and so it is left out
//! only where PostgreSQL may leave it out: see [`RoutineUse::must_run`].

mod assignment;
mod call;
mod certainty;
mod definitions;
mod domains;
mod entering;
mod folding;
mod fragment;
mod immutable;
mod object_names;
mod output;
mod plpgsql;
mod program;
mod resolve;
mod sql_body;
mod variables;

use freshet_context::routines::{column_types, descriptor, frame, origin, polling, types};

pub use self::call::RoutineCall;
pub use self::definitions::{Caller, RoutineUse};
pub use self::definitions::{candidates, may_reach_further, names_built_in, row_tables};
pub use self::descriptor::{Descriptor, Member};
pub(crate) use self::descriptor::{composite_type, members_of, record_type};
pub use self::folding::is_subquery;
pub use self::frame::{Calls, CallsGuard, Frame};
pub use self::immutable::{depends_on_session, is_same_everywhere};
pub use self::origin::Origin;
pub(crate) use self::output::{Returned, Shape};
pub(crate) use self::resolve::{Argument, Choice, choose, choose_beside_built_in, is_printed_alike};
pub(crate) use self::sql_body::{ignores_a_parameter, only_expression, parse_expression, uses_only_fields};
pub(crate) use self::types::{Types, is_polymorphic, is_polymorphic_array};
pub(crate) use self::variables::{Precedence, Variable, absent_field};
pub use self::variables::{fields_of_star, hides_table, is_named_as_system_column, is_variable};
