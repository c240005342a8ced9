//! Which role is a member of which, by the rules of `roles_is_member_of` in PostgreSQL's `acl.c`.

use std::sync::OnceLock;

use rustc_hash::{FxHashMap, FxHashSet};

use super::acl::{Grant, PUBLIC, Privileges, RoleId};

/// The built-in role whose only member is the owner of the database.
pub const DATABASE_OWNER: RoleId = 6171;
pub const READ_ALL_DATA: RoleId = 6181;
pub const WRITE_ALL_DATA: RoleId = 6182;
pub const MAINTAIN: RoleId = 6337;

/// All the roles of a source.
#[derive(Default)]
pub struct Roles {
    by_oid: FxHashMap<RoleId, Role>,
    by_name: FxHashMap<String, RoleId>,
}

struct Role {
    is_superuser: bool,
    /// `rolinherit`, which before PostgreSQL 16 decides for all of the role's memberships.
    inherits: bool,
    memberships: Vec<Membership>,
    /// The roles whose privileges it has, itself included. Worked out when first asked for.
    inherited: OnceLock<FxHashSet<RoleId>>,
}

/// One row of `pg_auth_members`.
#[derive(Clone, Copy)]
pub struct Membership {
    pub role: RoleId,
    pub is_admin: bool,
    /// `None` before PostgreSQL 16.
    pub inherits: Option<bool>,
    pub may_set: bool,
}

/// What `pg_has_role` can ask.
#[derive(Clone, Copy)]
pub enum Relationship {
    Member,
    /// The role's privileges are available without `SET ROLE`.
    Usage,
    Set,
    Admin,
}

impl Roles {
    /// Adds a role that is a member of none.
    pub fn add(&mut self, oid: RoleId, name: &str, is_superuser: bool, inherits: bool) {
        self.by_oid.insert(oid, Role { is_superuser, inherits, memberships: Vec::new(), inherited: OnceLock::new() });
        self.by_name.insert(name.to_owned(), oid);
    }

    /// Makes `member`, which has been added, a member of another role.
    pub fn add_membership(&mut self, member: RoleId, membership: Membership) {
        self.by_oid.get_mut(&member).into_iter().for_each(|role| role.memberships.push(membership));
    }

    /// The role that has this name.
    pub fn named(&self, name: &str) -> Option<RoleId> {
        self.by_name.get(name).copied()
    }

    /// Whether the role passes every check.
    pub fn is_superuser(&self, role: RoleId) -> bool {
        self.by_oid.get(&role).is_some_and(|role| role.is_superuser)
    }

    /// Whether `member` stands in this relationship to `role`, directly or through others.
    pub fn relates(&self, member: RoleId, relationship: Relationship, role: RoleId) -> bool {
        if self.is_superuser(member) {
            return true;
        }
        match relationship {
            Relationship::Usage => self.inherits_from(member, role),
            Relationship::Member => self.reached(member, |_, _| true).contains(&role),
            Relationship::Set => self.reached(member, |_, membership| membership.may_set).contains(&role),
            Relationship::Admin => {
                let reached = self.reached(member, |_, _| true);
                let mut memberships =
                    reached.iter().filter_map(|it| self.by_oid.get(it)).flat_map(|it| &it.memberships);
                member != role && memberships.any(|it| it.role == role && it.is_admin)
            }
        }
    }

    /// What `role` has by a list, on an object of `owner`'s. An owner can always grant, even what it has revoked from itself.
    pub fn privileges(&self, role: RoleId, owner: RoleId, grants: &[Grant]) -> Privileges {
        if self.is_superuser(role) {
            return Privileges::ALL;
        }
        let own = if self.inherits_from(role, owner) { Privileges::GRANT_OPTIONS } else { Privileges::default() };
        let applying = grants.iter().filter(|it| it.grantee == PUBLIC || self.inherits_from(role, it.grantee));
        applying.fold(own, |all, grant| all | grant.privileges)
    }

    fn inherits_from(&self, member: RoleId, role: RoleId) -> bool {
        let inherited = || self.reached(member, |role, membership| membership.inherits.unwrap_or(role.inherits));
        member == role || self.by_oid.get(&member).is_some_and(|it| it.inherited.get_or_init(inherited).contains(&role))
    }

    /// The roles that `start` reaches through the memberships that `counts` accepts, itself included.
    fn reached(&self, start: RoleId, counts: impl Fn(&Role, &Membership) -> bool) -> FxHashSet<RoleId> {
        let (mut reached, mut unvisited) = (FxHashSet::from_iter([start]), vec![start]);
        while let Some(oid) = unvisited.pop() {
            let Some(role) = self.by_oid.get(&oid) else { continue };
            let groups = role.memberships.iter().filter(|it| counts(role, it)).map(|it| it.role);
            unvisited.extend(groups.filter(|&group| reached.insert(group)));
        }
        reached
    }
}
