//! A function that a PostgreSQL source has made for itself.
//!
//! The [overrides](crate::overrides) list the functions that there are at each commit, each with a
//! digest. The definition comes in the [mirror](crate::mirror), a moment later, and is used only
//! with the digest that the statement's snapshot has.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::TypeName;

/// The oid of the type `event_trigger`.
pub const EVENT_TRIGGER: u32 = 3838;

/// What the stream says of one function, beside its name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RoutineEntry {
    pub schema: String,
    /// Of its whole definition. [`RoutineEntry::CHANGING`] is no function's.
    pub digest: i64,
    /// Whether a built-in function has the same name.
    pub has_built_in_namesake: bool,
    /// The roles that may call it, unless all may. Format 8 lacks this, and its catalog patches apply to its bytes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub executors: Vec<u32>,
}

impl RoutineEntry {
    /// The digest of an entry that keeps a name from being used while its functions change.
    pub const CHANGING: i64 = 0;
}

/// What the calls in a text mean, if the source printed it from a stored tree.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct BoundCalls {
    /// The source's own functions that the tree depends on. A call means no other, whatever has its
    /// name. `None` if the source has not said, as for an index.
    pub oids: Option<Arc<[u32]>>,
    /// The role that needs `EXECUTE` on them, if that is not the current one.
    pub executor: Option<u32>,
}

/// A function's definition: its row of `pg_proc`, and the types that it names.
#[derive(Debug, Default, Deserialize)]
pub struct Routine {
    pub oid: u32,
    pub digest: i64,
    pub schema: String,
    pub name: String,
    pub language: String,
    /// The text, or for a function in C its symbol.
    pub body: String,
    /// The extension that it belongs to.
    pub extension: Option<String>,
    /// `provolatile`: `i`, `s` or `v`.
    pub volatility: char,
    pub is_strict: bool,
    pub is_security_definer: bool,
    pub owner: u32,
    /// The roles that have been granted `EXECUTE`. Zero stands for all.
    pub executors: Vec<u32>,
    /// Its `SET` clauses, each as `name=value`.
    pub settings: Vec<String>,
    pub parameters: Vec<Parameter>,
    /// The oid of the result's type.
    pub returns: u32,
    pub returns_set: bool,
    /// The types that each built-in function of the same name takes. `"any"` stands for all if their number varies.
    pub built_in_namesakes: Vec<Vec<u32>>,
    pub aggregate: Option<AggregateSteps>,
    /// By the oid of each domain among its types: its constraints, as conditions on `VALUE`.
    pub domain_checks: BTreeMap<u32, Vec<String>>,
    /// By oid: the types of its parameters and result, and those within them.
    pub types: BTreeMap<u32, RoutineType>,
    /// The [functions](BoundCalls::oids) in its defaults, its domains' constraints, an aggregate's
    /// steps, and a body in the standard's form.
    pub calls: Option<Arc<[u32]>>,
}

/// One parameter of a function, or one column of its result.
#[derive(Debug, Deserialize)]
pub struct Parameter {
    /// Empty if it has none.
    pub name: String,
    /// As in `proargmodes`: `i`n, `o`ut, `b`oth, `v`ariadic, or a column of a `t`able.
    pub mode: char,
    pub type_oid: u32,
    /// As SQL.
    pub default: Option<String>,
}

/// An aggregate's row of `pg_aggregate`. Functions are named as SQL would name them.
#[derive(Debug, Deserialize)]
pub struct AggregateSteps {
    pub transition: String,
    pub is_transition_strict: bool,
    pub finish: Option<String>,
    pub state_type: u32,
    pub initial_state: Option<String>,
    /// Where the source runs other steps than these, if it has any.
    #[serde(default)]
    pub moving_form: Option<MovingForm>,
}

/// Where PostgreSQL's `initialize_peragg` may choose an aggregate's moving form, whose results need not be the plain form's.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub enum MovingForm {
    /// Over a window whose frame does not start with its partition.
    InMovingFrame,
    /// Over every window, since the plain form's final function may change the state.
    InAnyFrame,
}

/// A row of `pg_type`.
#[derive(Debug, Deserialize)]
pub struct RoutineType {
    pub name: TypeName,
    /// As in `typtype`, but `t` for the row of a table and `a` for an array.
    pub kind: char,
    pub category: char,
    pub is_preferred: bool,
    pub is_citext: bool,
    /// A domain's base type, or an array's element.
    pub inner: u32,
    /// That of a domain's base type.
    pub modifier: i32,
    /// A domain's collation, unless that is the database's.
    pub collation: Option<String>,
    /// An enum's, in order, each behind its oid.
    pub labels: Vec<(u32, String)>,
    /// Those of a composite type. A table's are left out, since replicas have its columns.
    pub fields: Vec<RoutineField>,
}

/// One field of a composite type.
#[derive(Debug, Deserialize)]
pub struct RoutineField {
    pub name: String,
    pub type_oid: u32,
    pub modifier: i32,
    /// Unless it is the database's.
    pub collation: Option<String>,
}

impl Routine {
    /// Whether only an event trigger can call the function.
    pub fn is_event_trigger(&self) -> bool {
        self.returns == EVENT_TRIGGER
    }

    /// Whether the body is `RETURN …` or `BEGIN ATOMIC …`, which the source bound when it was made.
    pub fn has_standard_body(&self) -> bool {
        self.language == "sql" && ["RETURN", "BEGIN ATOMIC"].iter().any(|start| self.body.starts_with(start))
    }

    /// The parameters that a call gives values for.
    pub fn inputs(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|it| it.is_input())
    }

    /// The parameters that are columns of the result.
    pub fn outputs(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|it| it.is_output())
    }
}

impl Parameter {
    /// Whether a call gives the parameter a value.
    pub fn is_input(&self) -> bool {
        matches!(self.mode, 'i' | 'b' | 'v')
    }

    /// Whether the parameter is a column of the result.
    pub fn is_output(&self) -> bool {
        matches!(self.mode, 'o' | 'b' | 't')
    }
}
