//! What a login may read, if it has the name of one of the source's roles: what that role may read on the source.
//!
//! Grants come from the [mirror](freshet_types::mirror), which is seconds late. A node keeps the latest that it has seen,
//! parsed, for all its sessions. As in PostgreSQL those count, and not the ones of a statement's snapshot.
//!
//! Tables and views are looked up by oid, and columns by number. So late grants are never those of another object, however
//! names have been swapped, and no statement needs a current mirror to be let in. One that the grants do not let in
//! waits for a mirror that is as new as its tables, and is then denied. What is not known has not been granted.

mod acl;
mod grants;
mod roles;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use freshet_types::database::View;
use freshet_types::mirror::Mirror;
use freshet_types::{Lsn, SqlResult};
use parking_lot::{Mutex, RwLock};

pub(crate) use self::acl::{Grant, PUBLIC, Privileges, RoleId, parse as parse_acl, unrecognized};
pub(crate) use self::grants::Grants;
pub(crate) use self::roles::Relationship;
use crate::namespace::SearchPath;

/// The source's role that a session's login is bound to.
pub struct BoundRole {
    pub oid: RoleId,
    /// The node keeps this current. A superuser needs no grants, and so no mirror.
    pub is_superuser: AtomicBool,
    pub rights: Arc<Rights>,
}

impl BoundRole {
    /// Whether the role passes every check.
    pub fn is_superuser(&self) -> bool {
        self.is_superuser.load(Relaxed)
    }

    /// Leaves out the schemas that the role may not use, as PostgreSQL does.
    pub fn usable_part(&self, path: &Arc<SearchPath>) -> Arc<SearchPath> {
        if self.is_superuser() {
            return path.clone();
        }
        let grants = self.rights.grants();
        let is_usable =
            |schema: &&str| grants.on_schema(self.oid, schema).is_none_or(|it| it.has_any(Privileges::USAGE));
        if path.named().all(|schema| is_usable(&schema)) {
            return path.clone();
        }
        Arc::new(path.filtered(is_usable))
    }
}

/// The latest grants that a node has seen.
#[derive(Default)]
pub struct Rights {
    grants: RwLock<Arc<Grants>>,
    /// The snapshot that they are from. This is locked while they are read, which holds up no use of the former ones.
    snapshot: Mutex<Lsn>,
}

impl Rights {
    pub(crate) fn grants(&self) -> Arc<Grants> {
        self.grants.read().clone()
    }

    /// The position of the snapshot that the grants are from.
    pub fn snapshot(&self) -> Lsn {
        *self.snapshot.lock()
    }

    /// Takes the grants of `view`, unless those of a later snapshot are known. `database` is the followed one.
    pub fn catch_up(&self, view: &dyn View, database: &str) -> SqlResult<()> {
        let mut snapshot = self.snapshot.lock();
        if view.lsn() <= *snapshot {
            return Ok(());
        }
        let mirror = Mirror::read(view)?.unwrap_or_default();
        if !self.grants().are_those_of(&mirror) {
            let read = Grants::read(&mirror, database, view);
            // Grants that cannot be read must not leave older ones in force.
            let (grants, outcome) = read.map_or_else(|error| (Grants::default(), Err(error)), |it| (it, Ok(())));
            *self.grants.write() = Arc::new(grants);
            outcome?;
        }
        *snapshot = view.lsn();
        Ok(())
    }

    /// Lets the next view count as the latest, for a node whose positions have begun again.
    pub fn forget_snapshot(&self) {
        *self.snapshot.lock() = Lsn::ZERO;
    }
}
