//! Who runs a statement, and what they may do whatever the source has granted them.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use freshet_net::credentials::{Logins, Users};
use freshet_types::database::View;
use freshet_types::rights::{RoleId, SourceRights};
use freshet_types::{SqlError, SqlResult, SqlState, TableName};

use crate::activity::Activity;
use crate::rights::{AssumedRole, BoundRole, Oversight, rights_are_changing};

#[derive(Clone, Default)]
pub struct User {
    pub name: Arc<str>,
    /// If not, every transaction of theirs is read-only.
    pub may_write: bool,
    /// The only tables and views that they may read, each as SQL names it or as `schema.*`. `None` is all.
    pub tables: Option<Arc<[String]>>,
    /// The source's role of their name, whose grants hold them too.
    pub role: Option<Arc<BoundRole>>,
    /// The role that counts in its place, after `SET ROLE` or within a `SECURITY DEFINER` function.
    pub assumed_role: Option<Arc<AssumedRole>>,
    /// Whether they have logged in with their role's password, and are not in `users.toml`.
    pub has_sources_password: bool,
    /// Whether they may log in behind PostgreSQL although no role has their name.
    pub needs_no_role: bool,
    /// Whether they see every row although they are no role, as the operator of a kept copy does.
    pub bypasses_row_security: bool,
    /// Only a cursor's query has one.
    pub fetcher: Option<Arc<Fetcher>>,
    /// Whether the statement is bound only to learn its signature, for which PostgreSQL asks no grant but on schemas.
    pub only_describes: bool,
    /// Whether the statement is the call of a login trigger.
    pub is_logging_in: bool,
}

/// The role that fetches a cursor's rows, and what the query has asked about it. The grants and policies of the query's
/// own tables are those of the role that declared it.
#[derive(Default)]
pub struct Fetcher {
    /// `current_user` at the first fetch, when the query begins.
    pub name: OnceLock<String>,
    pub has_read_name: AtomicBool,
    /// Whether rows have been computed by the declaring role's rights, where PostgreSQL would go by the fetcher's.
    pub has_read_rights: AtomicBool,
}

impl User {
    /// The oid of `current_user`, unless the login is no role of a source.
    pub fn current_role(&self) -> Option<RoleId> {
        self.role.as_ref().map(|login| self.assumed_role.as_ref().map_or(login.oid, |role| role.oid))
    }

    /// `current_user`.
    pub fn current_name(&self) -> &str {
        if let Some((fetcher, name)) = self.fetcher.as_ref().and_then(|fetcher| Some((fetcher, fetcher.name.get()?))) {
            fetcher.has_read_name.store(true, Relaxed);
            return name;
        }
        self.assumed_role.as_ref().map_or(&self.name, |role| &role.name)
    }

    /// Notes that rows are being computed which depend on the current role's rights.
    pub fn note_reading_role(&self) {
        self.fetcher.iter().for_each(|fetcher| fetcher.has_read_rights.store(true, Relaxed));
    }

    /// The same user within a `SECURITY DEFINER` function of `owner`'s. A login that is no role gains only the name.
    pub fn as_definer(&self, owner: RoleId, view: &dyn View) -> SqlResult<User> {
        let rights = SourceRights::read(view)?.ok_or_else(rights_are_changing)?;
        Ok(User {
            assumed_role: Some(Arc::new(AssumedRole::new(owner, true, &rights)?)),
            fetcher: None,
            ..self.clone()
        })
    }

    pub fn may_read(&self, name: &TableName<'_>) -> bool {
        let covers = |it: TableName<'_>| it.schema == name.schema && (it.table == "*" || it.table == name.table);
        self.tables.as_ref().is_none_or(|tables| tables.iter().filter_map(|it| TableName::parse(it)).any(covers))
    }

    /// Whether they may see and end every session, as a superuser who may write does.
    pub fn oversees_all(&self) -> bool {
        self.note_reading_role();
        self.may_write
            && self.role.as_ref().is_none_or(|role| role.is_superuser())
            && self.assumed_role.as_ref().is_none_or(|role| role.is_superuser)
    }

    /// Whether they may see every role's statements, as `pg_read_all_stats` may. A user who is held to some tables may not.
    pub fn reads_all_statistics(&self) -> bool {
        let of_role = self.role.as_ref().zip(self.current_role()).filter(|_| self.tables.is_none());
        self.oversees_all() || of_role.is_some_and(|(login, role)| login.lets_read_all_statistics(role))
    }

    /// Whether they may see what the session is doing, or end it.
    pub fn may_oversee(&self, session: &Activity, oversight: Oversight) -> bool {
        let has_logins_rights = || {
            self.role
                .as_ref()
                .zip(self.assumed_role.as_ref())
                .is_none_or(|(login, role)| login.is_overseen_by(role.oid, oversight))
        };
        self.oversees_all() || self.name == session.user && has_logins_rights()
    }
}

/// The users of `users.toml`, or an error that a client may see.
pub fn read_users(logins: &Logins) -> SqlResult<Users> {
    logins.users().map_err(|error| {
        tracing::warn!("no one can log in: {error:#}");
        SqlError::new(SqlState::IO_ERROR, "the node cannot read its users").with_hint("Its log says why.")
    })
}
