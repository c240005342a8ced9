//! Who may read what on a PostgreSQL source, at one commit.
//!
//! These are rows beside the [settings](crate::settings), and commit with the change of the tables that they
//! belong to. So no snapshot shows a commit from after a `REVOKE` together with the rights from before it.
//! The roles and the schemas are one value each, and each relation has its own row.
//!
//! A decoder that polls knows only between which commits a change lies. It sends the new rights at the
//! first of those, and lists their objects as [changing](Changing) until the last.
//!
//! A table's [policies](Policy) travel as a view does: the [overrides](crate::overrides) have their digest,
//! and the [mirror](crate::mirror) brings their text.

mod memberships;
mod rows;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::memberships::{
    DATABASE_OWNER, MAINTAIN, Membership, PUBLIC, READ_ALL_DATA, Relationship, Role, RoleId, Roles, WRITE_ALL_DATA,
};

/// The schema under which a table's policies are listed among the views, by the table's oid. No real one has this name.
pub const POLICIES_SCHEMA: &str = "";

/// For each schema, by name, the roles that have been granted `USAGE` on it.
pub type SchemaUsers = BTreeMap<String, Vec<RoleId>>;

/// The rights that belong to no one relation.
pub struct SourceRights {
    pub roles: Arc<Roles>,
    /// Differs whenever `roles` does.
    pub roles_digest: u64,
    pub schemas: Arc<SchemaUsers>,
    pub changing: Arc<Changing>,
}

/// Who may read one table, view or sequence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RelationRights {
    pub owner: RoleId,
    /// The roles that have been granted `SELECT` on all of it.
    pub readers: Vec<RoleId>,
    /// The same for single columns, by their numbers.
    pub column_readers: BTreeMap<i16, Vec<RoleId>>,
    pub row_security: RowSecurity,
    /// Whether any of its rows are also those of a table with row security: itself, or one above or beneath it.
    pub is_guarded: bool,
}

/// Whom a table's policies bind. They never bind a superuser, or a role with `BYPASSRLS`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RowSecurity {
    #[default]
    Off,
    /// All but its owner.
    On,
    Forced,
}

/// One of a table's policies for `SELECT`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Policy {
    pub roles: Vec<RoleId>,
    pub is_permissive: bool,
    /// Its `USING`, as the source prints it.
    pub condition: String,
    /// The [functions](crate::routine::BoundCalls::oids) that it calls.
    pub calls: Option<Vec<u32>>,
}

/// The objects whose rights may be from a later commit than the snapshot's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Changing {
    pub roles: BTreeSet<RoleId>,
    pub schemas: BTreeSet<String>,
    pub relations: BTreeSet<u32>,
    /// The relations that begin or cease to be [guarded](RelationRights::is_guarded).
    pub guards: BTreeSet<u32>,
}

/// The rights that differ after a change of the source's catalog.
#[derive(Default)]
pub struct RightsChange {
    pub roles: Option<Roles>,
    pub schemas: Option<SchemaUsers>,
    /// By oid. `None` for a relation that has been dropped.
    pub relations: BTreeMap<u32, Option<Arc<RelationRights>>>,
    pub changed: Changing,
}

impl SourceRights {
    /// `has_schema_privilege(role, schema, 'USAGE')`, if there is such a schema.
    pub fn may_use(&self, role: RoleId, schema: &str) -> Option<bool> {
        let users = self.schemas.get(schema)?;
        Some(self.roles.is_among(role, users) || self.roles.is_among(role, &[READ_ALL_DATA, WRITE_ALL_DATA]))
    }

    /// Whether `role`, or any role that it is a member of, is changing.
    pub fn is_changing(&self, role: RoleId) -> bool {
        let Changing { roles, .. } = &*self.changing;
        roles.contains(&role)
            || roles
                .iter()
                .any(|&it| !self.roles.is_superuser(role) && self.roles.relates(role, Relationship::Member, it))
    }
}

impl RelationRights {
    /// Whether the policies of this relation, which has `oid`, bind `role`. This follows `check_enable_rls` in PostgreSQL.
    pub fn binds(&self, oid: u32, role: RoleId, roles: &Roles) -> bool {
        const FIRST_NORMAL_OID: u32 = 16384;
        let is_bound = match self.row_security {
            // The source takes a table from `postgres --single` for one of its own.
            _ if oid < FIRST_NORMAL_OID => false,
            RowSecurity::Off => false,
            RowSecurity::On => !roles.is_among(role, &[self.owner]),
            RowSecurity::Forced => true,
        };
        is_bound && !roles.get(role).is_some_and(|role| role.is_superuser || role.bypasses_row_security)
    }
}

impl Changing {
    /// Adds the objects of another change.
    pub fn extend(&mut self, other: Changing) {
        self.roles.extend(other.roles);
        self.schemas.extend(other.schemas);
        self.relations.extend(other.relations);
        self.guards.extend(other.guards);
    }
}

impl RightsChange {
    /// Whether no right differs.
    pub fn is_empty(&self) -> bool {
        self.roles.is_none() && self.schemas.is_none() && self.relations.is_empty()
    }

    /// Adds a later change.
    pub fn extend(&mut self, later: RightsChange) {
        self.roles = later.roles.or(self.roles.take());
        self.schemas = later.schemas.or(self.schemas.take());
        self.relations.extend(later.relations);
        self.changed.extend(later.changed);
    }
}
