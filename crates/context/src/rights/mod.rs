//! A login that has the name of one of the source's roles, and the roles that its session takes on.
//!
//! What it may read of the database's own relations is [in the stream](freshet_types::rights), and so changes in commit
//! order. All other grants, such as those on catalogs or for writing, are parsed from the [mirror](freshet_types::mirror)
//! when a statement asks about them. A node keeps the last that it has parsed, for all its sessions.

mod acl;
mod grants;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use freshet_types::database::{Database, Isolation, View};
use freshet_types::mirror::Mirror;
use freshet_types::rights::SourceRights;
pub use freshet_types::rights::{PUBLIC, Relationship, RoleId};
use freshet_types::{Lsn, SqlError, SqlResult, SqlState};
use futures::FutureExt;
use parking_lot::Mutex;

pub use self::acl::{Grant, Privileges, parse as parse_acl, privileges, unrecognized};
pub use self::grants::Grants;

const READ_ALL_STATS: RoleId = 3375;
const SIGNAL_BACKEND: RoleId = 4200;

/// What one session may do to another.
#[derive(Clone, Copy)]
pub enum Oversight {
    See,
    Signal,
}

/// The source's role that a session's login is bound to.
pub struct BoundRole {
    pub oid: RoleId,
    /// The node keeps this current within a second, for what takes no snapshot.
    pub is_superuser: AtomicBool,
    pub mirrored_grants: Arc<MirroredGrants>,
    /// The session's.
    pub database: Arc<dyn Database>,
}

/// A role whose rights count in place of the login's.
pub struct AssumedRole {
    pub oid: RoleId,
    pub name: String,
    /// As it was when the role was taken on.
    pub is_superuser: bool,
    /// Whether it is the owner of a `SECURITY DEFINER` function, and does not come of `SET ROLE`.
    pub is_definer: bool,
}

impl BoundRole {
    /// Whether the role passes every check.
    pub fn is_superuser(&self) -> bool {
        self.is_superuser.load(Relaxed)
    }

    /// The role that `SET ROLE` names, if the login may take it on.
    pub fn assume(&self, name: &str) -> SqlResult<AssumedRole> {
        let rights = SourceRights::read(&*latest_view(&*self.database)?)?.ok_or_else(rights_are_changing)?;
        let missing = || SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("role \"{name}\" does not exist"));
        let role = AssumedRole::new(rights.roles.named(name).ok_or_else(missing)?, false, &rights)?;
        self.check_may_set(&role, &rights).map(|()| role)
    }

    /// Fails unless the login may `SET ROLE` to `role`.
    pub(crate) fn check_may_set(&self, role: &AssumedRole, rights: &SourceRights) -> SqlResult<()> {
        if rights.roles.get(role.oid).is_some() && rights.roles.relates(self.oid, Relationship::Set, role.oid) {
            return Ok(());
        }
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied to set role \"{}\"", role.name)))
    }

    /// Whether `role` has the rights of `pg_read_all_stats`. Not if that is in doubt.
    pub(crate) fn lets_read_all_statistics(&self, role: RoleId) -> bool {
        let rights = latest_view(&*self.database).and_then(|view| SourceRights::read(&*view));
        matches!(rights, Ok(Some(it)) if !it.is_changing(role) && it.roles.is_among(role, &[READ_ALL_STATS]))
    }

    /// Whether `role` may see and end the sessions of this login, as in `pg_signal_backend`. Not if that is in doubt.
    pub(crate) fn is_overseen_by(&self, role: RoleId, oversight: Oversight) -> bool {
        let Ok(Some(rights)) = latest_view(&*self.database).and_then(|view| SourceRights::read(&*view)) else {
            return false;
        };
        let roles = &rights.roles;
        match oversight {
            Oversight::See => roles.is_among(role, &[self.oid, READ_ALL_STATS]),
            Oversight::Signal if roles.is_superuser(self.oid) => roles.is_superuser(role),
            Oversight::Signal => roles.is_among(role, &[self.oid, SIGNAL_BACKEND]),
        }
    }
}

/// The last commit that a replica shows. It never waits for a view.
pub fn latest_view(database: &dyn Database) -> SqlResult<Arc<dyn View>> {
    let mut transaction = database.begin(Isolation::default())?;
    transaction.view(Lsn::ZERO).now_or_never().unwrap_or_else(|| Err(rights_are_changing()))
}

/// The [`latest_view`], if that is later than `snapshot`.
pub(crate) fn later_view(database: &dyn Database, snapshot: &dyn View) -> SqlResult<Option<Arc<dyn View>>> {
    Ok(Some(latest_view(database)?).filter(|latest| latest.lsn() > snapshot.lsn()))
}

impl AssumedRole {
    /// The role that has this oid.
    pub fn new(oid: RoleId, is_definer: bool, rights: &SourceRights) -> SqlResult<AssumedRole> {
        let role = rights.roles.get(oid).ok_or_else(rights_are_changing)?;
        Ok(AssumedRole { oid, name: role.name.clone(), is_superuser: role.is_superuser, is_definer })
    }
}

/// The error of a statement whose snapshot does not tell who may read what. Its session tries it again for a while.
pub fn rights_are_changing() -> SqlError {
    SqlError::new(SqlState::OBJECT_IN_USE, "the source's roles or grants are changing")
        .with_hint("Try again once this replica has caught up.")
}

/// The grants that a node has last parsed from a mirror.
#[derive(Default)]
pub struct MirroredGrants(Mutex<Arc<Grants>>);

impl MirroredGrants {
    /// The grants of `mirror`, which is that of `view`. `database` is the followed one.
    pub fn of(&self, mirror: &Mirror, database: &str, view: &dyn View) -> SqlResult<Arc<Grants>> {
        let mut kept = self.0.lock();
        if !kept.are_those_of(mirror) {
            *kept = Arc::new(Grants::read(mirror, database, view)?);
        }
        Ok(kept.clone())
    }
}
