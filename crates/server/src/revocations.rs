//! Makes a loss of rights reach the sessions that are open.
//!
//! A task of its own ends the sessions of a user
//! who has been removed from `users.toml` or has less there now, and of a login whose name no longer means the same role.
//! A node that has been unable to read that file for some seconds ends every session.
//! It also notes among the credentials which users are roles, for when every data directory has been lost.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_net::credentials::{Access, Logins, Users};
use freshet_sql::statement::User;
use freshet_types::database::Sessions;
use freshet_types::{Fault, SqlResult};

use crate::registry::Registry;
use crate::source_defaults::{SourceDefaults, SourceDefaultsCache};

const PAUSE: Duration = Duration::from_millis(250);

/// What the task shares with the server.
pub struct Revocations {
    pub sessions: Arc<dyn Sessions>,
    pub registry: Arc<Registry>,
    pub logins: Option<Arc<Logins>>,
    pub source_defaults: Arc<SourceDefaultsCache>,
}

impl Revocations {
    /// Runs until it is dropped.
    pub async fn run(self) -> Result<(), Fault> {
        let (mut may_have_source, mut last_lockout, mut last_trouble) = (true, None, None);
        loop {
            tokio::time::sleep(PAUSE).await;
            // Sessions are listed first, so that none is held against a state from before its login.
            let open = self.registry.users();
            // Even with no session, the names of roles must be noted before a new copy replaces the store.
            let source = if may_have_source { self.read_source().await } else { Ok(None) };
            may_have_source = !matches!(source, Ok(None));
            if self.logins.is_none() && !may_have_source {
                continue;
            }
            let users = self.logins.as_ref().and_then(|logins| logins.users().ok());
            // A node that can take no snapshot answers no query either.
            let source = source.unwrap_or_default().filter(|source| source.roles.is_some());
            if let Some(users) = users.as_ref().filter(|_| source.is_some()) {
                let trouble = self.note_bound_users(users).err();
                if let Some(why) = trouble.as_ref().filter(|_| trouble != last_trouble) {
                    tracing::warn!(
                        "{why}; list them there, so that they stay bound to their roles if all data is lost"
                    );
                }
                last_trouble = trouble;
            }
            let lockout = self.logins.as_ref().and_then(|logins| logins.lockout());
            if let Some(why) = lockout.as_ref().filter(|_| lockout != last_lockout) {
                tracing::warn!("{why}");
            }
            last_lockout = lockout;
            for (user, session) in open {
                let why = match &users {
                    Some(users) => change_of_user(&user, users),
                    None => last_lockout.as_ref().map(|_| "the node cannot read its users"),
                };
                if let Some(why) = why.or_else(|| follow_role(&user, source.as_deref()?, &self.source_defaults)) {
                    tracing::info!(user = &*user.name, peer = session.peer, "a session is ended, because {why}");
                    session.end();
                }
            }
        }
    }

    /// Lists among the credentials each of the `users` who needs no role, and whose name a role has had.
    fn note_bound_users(&self, users: &Users) -> Result<(), String> {
        let bound = users
            .list()
            .map(|(name, _)| name)
            .filter(|name| users.needs_no_role(name) && self.source_defaults.has_been_a_role(name));
        let noted = self.logins.as_ref().map_or(Ok(()), |logins| logins.bound_users()?.append(bound));
        noted.map_err(|why| format!("{why:#}"))
    }

    /// The source's roles, if there is a source.
    async fn read_source(&self) -> SqlResult<Option<Arc<SourceDefaults>>> {
        let database = self.sessions.open()?;
        self.source_defaults.get(&*database, Duration::ZERO).await
    }
}

/// Why the user's session must end, if `users.toml` now gives them less than it did at the login.
fn change_of_user(user: &User, users: &Users) -> Option<&'static str> {
    let Some(access) = users.access_of(&user.name) else {
        return (!user.has_sources_password).then_some("its user has been removed");
    };
    let has_lost_tables = users
        .tables_of(&user.name)
        .is_some_and(|now| user.tables.as_ref().is_none_or(|before| before.iter().any(|table| !now.contains(table))));
    let needs_a_role_now = user.role.is_none() && user.needs_no_role && !users.needs_no_role(&user.name);
    (has_lost_tables || needs_a_role_now || user.may_write && access == Access::ReadOnly)
        .then_some("its user has lost rights")
}

/// Notes whether the user's role is a superuser now. Returns why the session must end, if it must.
fn follow_role(user: &User, source: &SourceDefaults, cache: &SourceDefaultsCache) -> Option<&'static str> {
    match (&user.role, source.role(&user.name)) {
        _ if user.has_sources_password && !source.roles.as_ref()?.has_passwords => {
            Some("the source's passwords no longer count")
        }
        // Another node may have told us of the name only now.
        (None, None) => cache.has_been_a_role(&user.name).then_some("a role of the source has had its user's name"),
        (None, Some(_)) => Some("the source now has a role of its user's name"),
        (Some(bound), Some(role)) if bound.oid == role.oid => {
            bound.is_superuser.store(role.is_superuser, Relaxed);
            None
        }
        (Some(_), _) => Some("the source has dropped or renamed its role"),
    }
}
