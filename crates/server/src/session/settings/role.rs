//! `SET ROLE`. The role is a setting, so it ends with `SET LOCAL`'s transaction, and a rollback undoes it.

use std::sync::Arc;

use freshet_sql::rights::AssumedRole;
use freshet_sql::scalar::truncated;
use freshet_types::{SqlError, SqlResult, SqlState};

use super::Settings;
use super::values::on_or_off;

/// The value of `role` while the login's own counts.
const NONE: &str = "none";

impl Settings {
    /// The role that the session has set, if any.
    pub fn assumed_role(&self) -> Option<&Arc<AssumedRole>> {
        self.0.others.assumed_role.as_ref()
    }

    pub(super) fn current_user(&self) -> &str {
        Some(self.get("role")).filter(|&role| role != NONE).unwrap_or_else(|| self.get("session_authorization"))
    }

    /// Fails unless the login may take on the role of this name. With none it has its own again.
    pub(super) fn with_role(&self, name: Option<&str>) -> SqlResult<Settings> {
        let name = name.map_or(NONE, truncated);
        let Some(login) = &self.0.others.login else {
            if name == NONE || name == self.get("session_authorization") {
                return Ok(self.with_known("role", name.to_owned()));
            }
            return Err(match self.source() {
                Some(_) => {
                    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied to set role \"{name}\""))
                        .with_hint("This login is none of the source's roles. Log in under the name of one.")
                }
                None => SqlError::unsupported("SET ROLE"),
            });
        };
        let role = (name != NONE).then(|| login.assume(name).map(Arc::new)).transpose()?;
        let is_superuser = role.as_ref().map_or(login.is_superuser(), |role| role.is_superuser);
        Ok(self.as_role(name, on_or_off(is_superuser), role))
    }

    /// `SET SESSION AUTHORIZATION`, which can name only the login itself. Pools send it to undo a `SET ROLE`.
    pub(super) fn with_session_user(&self, name: Option<&str>) -> SqlResult<Settings> {
        if name.is_some_and(|name| name != self.get("session_authorization")) {
            return Err(SqlError::unsupported("SET SESSION AUTHORIZATION").with_hint("Use SET ROLE."));
        }
        self.with_role(self.0.at_login.get("role").filter(|_| name.is_none()).map(String::as_str))
    }

    pub(super) fn with_role_of(&self, other: &Settings) -> Settings {
        if self.get("role") == other.get("role") {
            return self.clone();
        }
        self.as_role(other.get("role"), other.get("is_superuser"), other.assumed_role().cloned())
    }

    fn as_role(&self, name: &str, is_superuser: &str, role: Option<Arc<AssumedRole>>) -> Settings {
        let settings = self.with_known("role", name.to_owned()).with_known("is_superuser", is_superuser.to_owned());
        settings.with_others(|others| others.assumed_role = role)
    }
}
