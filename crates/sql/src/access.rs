//! Holds a statement to the [source's grants](crate::rights) on the relations that it names.

use std::sync::Arc;

use freshet_types::database::View;
use freshet_types::{SqlError, SqlResult, SqlState, TableName, ViewQuery};

use crate::rights::{BoundRole, Grants, Privileges, RoleId};
use crate::statement::Context;
use crate::system::{being_read, current_mirror};

/// Which columns of a relation a statement may use.
#[derive(Clone)]
pub enum Readable {
    All,
    /// Only those with these numbers on the source. The use of any other fails with `denial`.
    Columns {
        numbers: Vec<i16>,
        denial: Arc<SqlError>,
    },
}

impl Readable {
    /// The error for using the column with this number, if it may not be used.
    pub fn denial_of(&self, number: i16) -> Option<&Arc<SqlError>> {
        match self {
            Readable::Columns { numbers, denial } if !numbers.contains(&number) => Some(denial),
            _ => None,
        }
    }
}

/// A statement's use of a relation.
pub(crate) struct Request<'a> {
    pub name: &'a TableName<'a>,
    /// `table` or `view`, for errors.
    pub kind: &'static str,
    /// The view in whose query the name stands, if it does.
    pub within: Option<&'a ViewQuery>,
}

enum Verdict {
    Whole,
    Columns(Vec<i16>),
    NoRelation,
    NoSchema,
    /// The grants are from before the relation, its schema or the role was made, or from after it was dropped.
    Unknown,
}

impl Request<'_> {
    /// Fails unless some of the relation may be read. `oid` gives its oid on the source, and is called only if that matters.
    pub fn check(
        &self,
        oid: impl FnOnce() -> SqlResult<Option<u32>>,
        context: &Context,
        view: &dyn View,
    ) -> SqlResult<Readable> {
        let Some(role) = &context.user.role else { return Ok(Readable::All) };
        if role.is_superuser() && self.defining_view().is_none() {
            return Ok(Readable::All);
        }
        let oid = oid()?;
        match self.judge(role, oid, &role.rights.grants()) {
            Verdict::Whole => return Ok(Readable::All),
            Verdict::Columns(numbers) => return Ok(self.only(numbers)),
            _ => role.rights.catch_up(view, context.database_name())?,
        }
        let grants = role.rights.grants();
        let denial = match self.judge(role, oid, &grants) {
            Verdict::Whole => return Ok(Readable::All),
            Verdict::Columns(numbers) => return Ok(self.only(numbers)),
            // Only the view's owner is in doubt, and nothing is hidden from a superuser.
            _ if role.is_superuser() && grants.lacking.is_some() => return Ok(Readable::All),
            Verdict::Unknown if role.is_superuser() => return Ok(Readable::All),
            // The relation came and went between two mirrors, or the snapshot is older than they are.
            Verdict::Unknown if grants.lacking.is_none() && oid.is_some() => {
                current_mirror(view, context)?;
                return Err(being_read());
            }
            Verdict::NoSchema => denied("schema", &self.name.schema),
            Verdict::NoRelation | Verdict::Unknown => denied(self.kind, &self.name.table),
        };
        // A migration may have granted it, along with a change of the tables.
        current_mirror(view, context)?;
        Err(match grants.lacking {
            Some(table) => {
                denial.with_detail(format!("This replica lacks the source's {table}. `freshet status` says why."))
            }
            None => denial,
        })
    }

    /// The view whose owner's rights count, if any does.
    fn defining_view(&self) -> Option<&ViewQuery> {
        self.within.filter(|view| !view.is_security_invoker)
    }

    fn judge(&self, role: &BoundRole, oid: Option<u32>, grants: &Grants) -> Verdict {
        let reader: Option<RoleId> = match self.defining_view() {
            Some(view) => view.source_oid.and_then(|view| grants.owner_of(view)),
            None => Some(role.oid),
        };
        // No grant on the relation could add to this, so a new one need not wait for the mirror.
        if reader.is_some_and(|reader| grants.reads_all_data(reader)) {
            return Verdict::Whole;
        }
        let Some((reader, oid)) = reader.zip(oid) else { return Verdict::Unknown };
        // The names in a view were resolved when it was made.
        if self.within.is_none() {
            match grants.on_schema(reader, &self.name.schema) {
                Some(privileges) if privileges.has_any(Privileges::USAGE) => {}
                Some(_) => return Verdict::NoSchema,
                None => return Verdict::Unknown,
            }
        }
        match grants.on_relation(reader, oid) {
            Some(privileges) if privileges.has_any(Privileges::SELECT) => Verdict::Whole,
            Some(_) => match grants.columns_with(reader, oid, Privileges::SELECT) {
                numbers if numbers.is_empty() => Verdict::NoRelation,
                numbers => Verdict::Columns(numbers),
            },
            None => Verdict::Unknown,
        }
    }

    fn only(&self, numbers: Vec<i16>) -> Readable {
        Readable::Columns { numbers, denial: Arc::new(denied(self.kind, &self.name.table)) }
    }
}

fn denied(kind: &str, name: &str) -> SqlError {
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied for {kind} {name}"))
        .with_hint("This login has the rights of the source's role of its name. A GRANT there counts within seconds.")
}
