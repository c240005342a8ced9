//! Binds a login to the followed database, and to the source's role of the same name if there is one.

use std::sync::Arc;
use std::time::Duration;

use freshet_sql::namespace::DATABASE;
use freshet_sql::rights::BoundRole;
use freshet_sql::scalar::truncated;
use freshet_sql::statement::User;
use freshet_types::database::{Database, Isolation};
use freshet_types::rights::SourceRights;
use freshet_types::roles::{Password, SourceRole, SourceRoles};
use freshet_types::{Lsn, SqlError, SqlResult, SqlState};

use crate::Server;
use crate::authentication::wrong_password;
use crate::source_defaults::{SourceDefaults, SourceDefaultsCache};

/// How long a login waits for the roles, while they are missing or known to be out of date.
const ROLES_WAIT_MAX: Duration = Duration::from_secs(15);
const ROLES_PAUSE: Duration = Duration::from_millis(50);

/// The source's defaults, once their roles can be trusted for a login of this `name`. `None` if the database has no source.
pub async fn await_source(
    name: &str,
    cache: &SourceDefaultsCache,
    database: &dyn Database,
) -> SqlResult<Option<Arc<SourceDefaults>>> {
    let waiting = async {
        loop {
            let Some(source) = cache.get(database, Duration::ZERO).await? else { return Ok(None) };
            if source.roles.is_some() && (!cache.follows_source() || is_current(&source, name, database).await?) {
                return Ok(Some(source));
            }
            tokio::time::sleep(ROLES_PAUSE).await;
        }
    };
    tokio::time::timeout(ROLES_WAIT_MAX, waiting).await.unwrap_or_else(|_| {
        Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this replica does not know the source's roles yet")
            .with_hint("Try again shortly. `freshet status` shows whether its decoder has reached the source."))
    })
}

/// Whether the stream bears out what `source` says of this name. Logins are polled beside the stream, so a commit can
/// arrive before they have the role that it makes or renames.
async fn is_current(source: &SourceDefaults, name: &str, database: &dyn Database) -> SqlResult<bool> {
    let view = database.begin(Isolation::default())?.view(Lsn::ZERO).await?;
    if SourceRoles::are_overdue(&*view)? {
        return Ok(false);
    }
    let Some(rights) = SourceRights::read(&*view)? else { return Ok(true) };
    let polled = source.role(name).map(|role| role.oid).filter(|&oid| rights.roles.get(oid).is_some());
    Ok(polled == rights.roles.named(truncated(name)))
}

/// The source's role of this name, if its password is known and has not expired. Fails while the node cannot tell.
pub async fn role_with_password(name: &str, server: &Server) -> SqlResult<Option<SourceRole>> {
    let (database, now) = (server.sessions.open()?, server.env.clock.now());
    // A longer name than the role's must not get around the entry that `users.toml` has for that.
    if !database.is_replica() || !server.source_defaults.follows_source() || truncated(name) != name {
        return Ok(None);
    }
    let Some(source) = server.source_defaults.get(&*database, Duration::ZERO).await? else { return Ok(None) };
    let is_valid = |password: &Password| password.valid_until.is_none_or(|end| now <= end);
    Ok(source.role(name).filter(|role| role.password.as_ref().is_some_and(is_valid)).cloned())
}

/// Fails unless `asked` names the followed database. Another may have the same tables, with other rows.
pub fn check_database(asked: &str, source: &SourceDefaults) -> SqlResult<()> {
    let followed = &source.identity.database;
    if truncated(asked) == followed || asked == DATABASE {
        return Ok(());
    }
    Err(SqlError::new(SqlState::INVALID_CATALOG_NAME, format!("database \"{asked}\" does not exist on this replica"))
        .with_hint(format!("It follows only \"{followed}\". Connect to that.")))
}

/// The role that the user is bound to. `None` if the user needs none, and no role has ever had the name. Fails if the
/// source would refuse the login.
pub fn bind(
    user: &User,
    source: &SourceDefaults,
    server: &Server,
    database: &Arc<dyn Database>,
) -> SqlResult<Option<Arc<BoundRole>>> {
    let refused = |message| SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message);
    let name = &*user.name;
    match source.role(name) {
        None if server.source_defaults.has_been_a_role(name) || is_listed_as_bound(name, server)? => {
            Err(refused(format!("role \"{name}\" does not exist"))
                .with_hint("The source has dropped or renamed it. Make it again there, or log in under another name."))
        }
        None if user.needs_no_role => Ok(None),
        None => Err(refused(format!("role \"{name}\" does not exist"))
            .with_hint("Make it on the source, or run `freshet user allow-without-role`.")),
        Some(SourceRole { can_login: false, .. }) => {
            Err(refused(format!("role \"{name}\" is not permitted to log in"))
                .with_hint("This login has the name of a role of the source. Give that LOGIN, or use another name."))
        }
        Some(SourceRole { may_connect: false, .. }) => {
            let message = format!("permission denied for database \"{}\"", source.identity.database);
            Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
                .with_detail("User does not have CONNECT privilege."))
        }
        // It limits the password, so as with `trust` in PostgreSQL it counts for nothing where none is asked.
        Some(SourceRole { valid_until: Some(end), .. }) if server.logins.is_some() && server.env.clock.now() > *end => {
            Err(wrong_password(name))
        }
        Some(role) => Ok(Some(Arc::new(BoundRole {
            oid: role.oid,
            is_superuser: role.is_superuser.into(),
            mirrored_grants: server.mirrored_grants.clone(),
            database: database.clone(),
        }))),
    }
}

/// Whether the credentials list the user as a role's. Fails if they cannot tell.
fn is_listed_as_bound(name: &str, server: &Server) -> SqlResult<bool> {
    let Some(logins) = &server.logins else { return Ok(false) };
    logins.bound_users().map(|bound| bound.contains(name)).map_err(|why| {
        tracing::warn!("a login was refused: {why:#}");
        SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this node cannot read its roles.txt; its log says why")
    })
}
