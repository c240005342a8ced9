//! Which role is a member of which, by the rules of `roles_is_member_of` in PostgreSQL's `acl.c`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

/// The oid of a role.
pub type RoleId = u32;
/// Stands for every role.
pub const PUBLIC: RoleId = 0;
/// The built-in role whose only member is the owner of the database.
pub const DATABASE_OWNER: RoleId = 6171;
pub const READ_ALL_DATA: RoleId = 6181;
pub const WRITE_ALL_DATA: RoleId = 6182;
pub const MAINTAIN: RoleId = 6337;

/// All the roles of a source.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Roles {
    by_oid: BTreeMap<RoleId, Role>,
    #[serde(skip)]
    by_name: OnceLock<BTreeMap<String, RoleId>>,
}

/// One row of `pg_roles`, with the role's memberships.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Role {
    pub name: String,
    pub is_superuser: bool,
    pub bypasses_row_security: bool,
    /// `rolinherit`, which before PostgreSQL 16 decides for all of the role's memberships.
    inherits: bool,
    memberships: Vec<Membership>,
    /// The roles whose privileges it has, itself included. Worked out when first asked for.
    #[serde(skip)]
    inherited: OnceLock<BTreeSet<RoleId>>,
    /// The same for the roles that it may set.
    #[serde(skip)]
    settable: OnceLock<BTreeSet<RoleId>>,
}

/// One row of `pg_auth_members`.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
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

impl Role {
    /// A role that is a member of none.
    pub fn new(name: String, is_superuser: bool, inherits: bool, bypasses_row_security: bool) -> Role {
        Role { name, is_superuser, bypasses_row_security, inherits, ..Role::default() }
    }
}

impl Roles {
    /// Adds a role. All must be added before any is asked about.
    pub fn add(&mut self, oid: RoleId, role: Role) {
        self.by_oid.insert(oid, role);
    }

    /// Every role.
    pub fn by_oid(&self) -> &BTreeMap<RoleId, Role> {
        &self.by_oid
    }

    /// The role that has this oid.
    pub fn get(&self, oid: RoleId) -> Option<&Role> {
        self.by_oid.get(&oid)
    }

    /// Makes `member`, which has been added, a member of another role.
    pub fn add_membership(&mut self, member: RoleId, membership: Membership) {
        self.by_oid.get_mut(&member).into_iter().for_each(|role| role.memberships.push(membership));
    }

    /// The role that has this name.
    pub fn named(&self, name: &str) -> Option<RoleId> {
        let index = || self.by_oid.iter().map(|(&oid, role)| (role.name.clone(), oid)).collect();
        self.by_name.get_or_init(index).get(name).copied()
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
            Relationship::Set => {
                let settable = || self.reached(member, |_, membership| membership.may_set);
                self.get(member).is_some_and(|it| it.settable.get_or_init(settable).contains(&role))
            }
            Relationship::Admin => {
                let reached = self.reached(member, |_, _| true);
                let mut memberships =
                    reached.iter().filter_map(|it| self.by_oid.get(it)).flat_map(|it| &it.memberships);
                member != role && memberships.any(|it| it.role == role && it.is_admin)
            }
        }
    }

    /// Whether `role` has what has been granted to any of `grantees`.
    pub fn is_among(&self, role: RoleId, grantees: &[RoleId]) -> bool {
        self.is_superuser(role) || grantees.iter().any(|&it| it == PUBLIC || self.inherits_from(role, it))
    }

    fn inherits_from(&self, member: RoleId, role: RoleId) -> bool {
        let inherited = || self.reached(member, |role, membership| membership.inherits.unwrap_or(role.inherits));
        member == role || self.by_oid.get(&member).is_some_and(|it| it.inherited.get_or_init(inherited).contains(&role))
    }

    /// The roles that `start` reaches through the memberships that `counts` accepts, itself included.
    fn reached(&self, start: RoleId, counts: impl Fn(&Role, &Membership) -> bool) -> BTreeSet<RoleId> {
        let (mut reached, mut unvisited) = (BTreeSet::from([start]), vec![start]);
        while let Some(oid) = unvisited.pop() {
            let Some(role) = self.by_oid.get(&oid) else { continue };
            let groups = role.memberships.iter().filter(|it| counts(role, it)).map(|it| it.role);
            unvisited.extend(groups.filter(|&group| reached.insert(group)));
        }
        reached
    }
}
