//! What the decoder's user may do on the source. This follows PostgreSQL's `acl.c`, `aclchk.c` and `rls.c`.

use std::collections::BTreeSet;

use freshet_types::rights::{DATABASE_OWNER, PUBLIC, READ_ALL_DATA, WRITE_ALL_DATA};

use super::rules::ServerFacts;
use crate::pgoutput::Oid;
use crate::system_catalog::rows::{PgAuthMembers, PgAuthid, PgClass, PgDatabase, PgNamespace};
use crate::system_catalog::{View, close};

#[derive(PartialEq)]
pub(super) struct Rights {
    pub user: PgAuthid,
    /// The roles whose rights the user has without `SET ROLE`.
    inherited: BTreeSet<Oid>,
}

impl Rights {
    pub fn of(view: View, facts: &ServerFacts) -> Rights {
        let database_owner = view.get::<PgDatabase>(facts.database).map(|database| database.datdba);
        let mut inherited = BTreeSet::from([facts.user]);
        close(&mut inherited, |role| {
            let inherits = view.get::<PgAuthid>(role).is_some_and(|role| role.rolinherit);
            let grants = view.of::<PgAuthMembers>(role).into_iter();
            let granted = grants.filter(|grant| grant.inherit_option.unwrap_or(inherits)).map(|grant| grant.roleid);
            let owns_database = database_owner == Some(role) && (inherits || facts.major_version >= 16);
            granted.chain(owns_database.then_some(DATABASE_OWNER)).collect()
        });
        Rights { user: view.get(facts.user).unwrap_or_default(), inherited }
    }

    /// `pg_has_role(role, 'USAGE')`.
    pub fn has_those_of(&self, role: Oid) -> bool {
        self.user.rolsuper || role == PUBLIC || self.inherited.contains(&role)
    }

    /// `has_schema_privilege(schema, 'USAGE')`.
    pub fn may_use(&self, schema: &PgNamespace) -> bool {
        self.is_reader(schema.nspacl.as_ref().map(|it| &*it.0), schema.nspowner) || self.has_those_of(WRITE_ALL_DATA)
    }

    /// `has_table_privilege(table, 'SELECT')`.
    pub fn may_read(&self, table: &PgClass) -> bool {
        self.is_reader(table.relacl.as_ref().map(|it| &*it.0), table.relowner)
    }

    /// `row_security_active(table)`.
    pub fn is_subject_to_policies(&self, table: &PgClass) -> bool {
        let is_exempt_owner = self.has_those_of(table.relowner) && !table.relforcerowsecurity;
        table.relrowsecurity && !self.user.rolsuper && !self.user.rolbypassrls && !is_exempt_owner
    }

    fn is_reader(&self, acl: Option<&[Oid]>, owner: Oid) -> bool {
        let readers = acl.unwrap_or(std::slice::from_ref(&owner));
        readers.iter().chain(&[READ_ALL_DATA]).any(|&role| self.has_those_of(role))
    }
}

/// Whether a role is a superuser, or a member of one at any depth.
pub(super) fn leads_to_superuser(view: View, role: Oid) -> bool {
    let mut roles = BTreeSet::from([role]);
    close(&mut roles, |role| view.of::<PgAuthMembers>(role).iter().map(|grant| grant.roleid).collect());
    roles.into_iter().any(|role| view.get::<PgAuthid>(role).is_some_and(|role| role.rolsuper))
}
