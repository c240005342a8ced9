//! A PostgreSQL source's roles, as far as a login needs them. They travel with the
//! [settings](crate::settings), so a replica knows them before it lets anybody in, whatever becomes of
//! the [mirror](crate::mirror).
//!
//! One row lists the roles that there are. Each name that a role has ever had also gets a row of its own,
//! which is never deleted. A login whose name has such a row and is not listed has lost its role, and is
//! refused. Without that, `DROP ROLE` would give it every table. Decoders and replicas each keep the names in a
//! file too, and exchange them, since a new copy of all tables starts from an empty store.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::database::View;
use crate::{Format, KeyRange, Malformed, SqlResult, TableId, Timestamp};

/// The reserved table of the settings, which holds the roles too.
pub(crate) const SETTINGS_TABLE: TableId = TableId::SETTINGS;
pub(crate) const LIST_KEY: &[u8] = &[9];
pub(crate) const OVERDUE_KEY: &[u8] = &[11];
pub(crate) const NAME_PREFIX: &[u8] = &[10];

/// The roles that the source has now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceRoles {
    pub by_name: BTreeMap<String, SourceRole>,
    /// PostgreSQL's built-in value of each setting that the database or a role sets and replicas do not know.
    pub built_in_values: BTreeMap<String, String>,
    /// The names with a dot to which the server's own configuration gives a value, as far as they can be found.
    #[serde(default)]
    pub server_settings: BTreeSet<String>,
    /// Whether the roles' passwords have been read.
    #[serde(default)]
    pub has_passwords: bool,
    /// If the server's files cannot be read: the names with a dot that have been tried, and have no value there. Any other may have one.
    #[serde(default)]
    pub unset_settings: Option<BTreeSet<String>>,
}

/// One row of `pg_roles`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceRole {
    pub oid: u32,
    pub is_superuser: bool,
    pub can_login: bool,
    /// Whether it has `CONNECT` on the followed database.
    pub may_connect: bool,
    /// What `ALTER ROLE … SET` gives it in the followed database, as that was written.
    pub settings: BTreeMap<String, String>,
    #[serde(default)]
    pub password: Option<Password>,
    /// The functions of the `ON login` event triggers that fire for it, in order, as SQL names them.
    #[serde(default)]
    pub login_triggers: Vec<String>,
    /// Its `CONNECTION LIMIT`, unless it has none or is a superuser.
    #[serde(default)]
    pub connection_limit: Option<u32>,
    /// Its `VALID UNTIL`, which also holds for a password in `users.toml`.
    #[serde(default)]
    pub valid_until: Option<Timestamp>,
}

/// A role's password.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Password {
    /// Its `rolpassword`, encrypted under a key from the nodes' credentials.
    pub sealed_verifier: String,
    pub valid_until: Option<Timestamp>,
}

impl SourceRoles {
    /// Whether the server's own configuration may give a value to this name, which has a dot and is in lower case.
    pub fn server_may_set(&self, name: &str) -> bool {
        self.server_settings.contains(name) || self.unset_settings.as_ref().is_some_and(|unset| !unset.contains(name))
    }

    /// Reads the list. It is missing from an earlier release's store, until the decoder has connected.
    pub fn read(view: &dyn View) -> SqlResult<Option<SourceRoles>> {
        let decode = |row: Vec<u8>| Format::NEW.decode(&row).ok_or(Malformed("the source's roles do not decode"));
        Ok(view.get(SETTINGS_TABLE, LIST_KEY)?.map(decode).transpose()?)
    }

    /// Whether the decoder has said that it streams on while it cannot read the roles. The list then lets nobody in.
    pub fn are_overdue(view: &dyn View) -> SqlResult<bool> {
        let decode = |row: Vec<u8>| Format::NEW.decode(&row).ok_or(Malformed("the source's roles do not decode"));
        Ok(view.get(SETTINGS_TABLE, OVERDUE_KEY)?.map_or(Ok(false), decode)?)
    }

    /// Every name that a role has had, as far as this store knows.
    pub fn read_names(view: &dyn View) -> SqlResult<Vec<String>> {
        let (mut scan, mut names) =
            (view.scan(SETTINGS_TABLE, &KeyRange::with_prefix(NAME_PREFIX.into()))?, Vec::new());
        while let Some((key, _)) = scan.next()? {
            let name = key.strip_prefix(NAME_PREFIX).and_then(|rest| rest.strip_suffix(&[0]));
            names.extend(name.map(|name| String::from_utf8_lossy(name).into_owned()));
        }
        Ok(names)
    }
}

/// The key ends in a zero byte, since no key of a table may begin with another.
pub(crate) fn name_key(name: &str) -> Vec<u8> {
    [NAME_PREFIX, name.as_bytes(), &[0]].concat()
}
