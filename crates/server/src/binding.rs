//! Binds a login to the followed database, and to the source's role of the same name if there is one.

use std::sync::Arc;
use std::time::Duration;

use freshet_sql::namespace::DATABASE;
use freshet_sql::rights::BoundRole;
use freshet_sql::scalar::truncated;
use freshet_types::database::Database;
use freshet_types::roles::{Password, SourceRole};
use freshet_types::{SqlError, SqlResult, SqlState};

use crate::Server;
use crate::source_defaults::{SourceDefaults, SourceDefaultsCache};

/// How long a login waits for the roles, which a store that an earlier release filled lacks at first.
const ROLES_WAIT_MAX: Duration = Duration::from_secs(15);
const ROLES_PAUSE: Duration = Duration::from_millis(50);

/// The source's defaults as they are now, with its roles. `None` if the database has no source.
pub async fn await_source(
    cache: &SourceDefaultsCache,
    database: &dyn Database,
) -> SqlResult<Option<Arc<SourceDefaults>>> {
    let waiting = async {
        loop {
            match cache.get(database, Duration::ZERO).await {
                Ok(Some(source)) if source.roles.is_none() => tokio::time::sleep(ROLES_PAUSE).await,
                known => return known,
            }
        }
    };
    tokio::time::timeout(ROLES_WAIT_MAX, waiting).await.unwrap_or_else(|_| {
        Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this replica does not know the source's roles yet")
            .with_hint("Try again shortly. `freshet status` shows whether its decoder has reached the source."))
    })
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

/// The role that a login of this name is bound to, or `None` if no role has ever had the name. Fails if the source would
/// refuse the login.
pub async fn bind(
    name: &str,
    source: &SourceDefaults,
    server: &Server,
    database: &Arc<dyn Database>,
) -> SqlResult<Option<Arc<BoundRole>>> {
    let refused = |message| SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message);
    match source.role(name) {
        None if server.source_defaults.has_been_a_role(name) || is_listed_as_bound(name, server)? => {
            Err(refused(format!("role \"{name}\" does not exist"))
                .with_hint("The source has dropped or renamed it. Make it again there, or log in under another name."))
        }
        None => Ok(None),
        Some(SourceRole { can_login: false, .. }) => {
            Err(refused(format!("role \"{name}\" is not permitted to log in"))
                .with_hint("This login has the name of a role of the source. Give that LOGIN, or use another name."))
        }
        Some(SourceRole { may_connect: false, .. }) => {
            let message = format!("permission denied for database \"{}\"", source.identity.database);
            Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
                .with_detail("User does not have CONNECT privilege."))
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
