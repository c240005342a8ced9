//! `users.toml`: who may log in, what they may read, and whether they may write. It holds no password, only a SCRAM-SHA-256
//! verifier in the form that PostgreSQL keeps.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::hmac;
use base64::prelude::{BASE64_STANDARD, Engine};
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramSecret};
use serde::{Deserialize, Serialize};

use crate::credentials::files;
use crate::credentials::sealing::VerifierKey;

const FILE: &str = "users.toml";
const SALT_BYTES: usize = 16;
const KEY_BYTES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Access {
    ReadOnly,
    ReadWrite,
}

impl fmt::Display for Access {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Users {
    /// Gives a name that is no user's a salt of its own, the same at each try and on every node.
    decoy: String,
    users: BTreeMap<String, User>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct User {
    access: Access,
    /// The only tables and views that the user may read, as SQL names them, or as `schema.*`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    tables: Option<Vec<String>>,
    /// Whether the user may log in behind PostgreSQL although no role has its name.
    #[serde(default, rename = "without-role", skip_serializing_if = "std::ops::Not::not")]
    needs_no_role: bool,
    verifier: String,
}

impl Users {
    pub fn read(dir: &Path) -> Result<Users> {
        let path = dir.join(FILE);
        ensure!(path.exists(), "{} has no users yet; add one with `freshet user set`", dir.display());
        // The parser's own error would quote the line, which may be a secret.
        let users: Users = toml::from_str(&files::read_private(&path)?)
            .map_err(|_| anyhow!("{} is damaged; copy it again from another node", path.display()))?;
        for (name, user) in &users.users {
            let is_consistent = user.tables.is_none() || user.access == Access::ReadOnly;
            ensure!(
                is_consistent,
                "{name} has a list of tables, and so must be read-only; mend it with `freshet user set`"
            );
            parse_verifier(&user.verifier)
                .with_context(|| format!("{name}'s verifier is damaged; renew it with `freshet user set`"))?;
        }
        Ok(users)
    }

    /// Changes the file in `dir`, or begins one. Changes that are made at once take turns, so none is lost.
    pub fn change(dir: &Path, change: impl FnOnce(&mut Users) -> Result<()>) -> Result<()> {
        let _lock = files::lock(dir)?;
        let mut users = Users::read_or_begin(dir)?;
        change(&mut users)?;
        users.write(dir)
    }

    fn read_or_begin(dir: &Path) -> Result<Users> {
        if dir.join(FILE).exists() {
            return Users::read(dir);
        }
        Ok(Users { decoy: BASE64_STANDARD.encode(rand::random::<[u8; KEY_BYTES]>()), users: BTreeMap::new() })
    }

    fn write(&self, dir: &Path) -> Result<()> {
        files::write(dir, FILE, files::PRIVATE, &toml::to_string(self)?)
    }

    pub fn set(&mut self, name: &str, access: Access, password: &str) {
        let verifier = postgres_protocol::password::scram_sha_256(password.as_bytes());
        self.users.insert(name.to_owned(), User { access, tables: None, needs_no_role: false, verifier });
    }

    /// Lets the user log in behind PostgreSQL although no role has its name.
    pub fn allow_without_role(&mut self, name: &str) {
        if let Some(user) = self.users.get_mut(name) {
            user.needs_no_role = true;
        }
    }

    /// Whether the user has been [allowed without a role](Users::allow_without_role).
    pub fn needs_no_role(&self, name: &str) -> bool {
        self.users.get(name).is_some_and(|user| user.needs_no_role)
    }

    /// The user then writes nothing either.
    pub fn hold_to_tables(&mut self, name: &str, tables: Vec<String>) {
        if let Some(user) = self.users.get_mut(name) {
            (user.access, user.tables) = (Access::ReadOnly, Some(tables));
        }
    }

    /// What the user may do, or `None` if there is no such user.
    pub fn access_of(&self, name: &str) -> Option<Access> {
        self.users.get(name).map(|user| user.access)
    }

    /// `None` if the user may read them all.
    pub fn tables_of(&self, name: &str) -> Option<&[String]> {
        self.users.get(name)?.tables.as_deref()
    }

    /// Returns whether there was such a user.
    pub fn remove(&mut self, name: &str) -> bool {
        self.users.remove(name).is_some()
    }

    pub fn list(&self) -> impl Iterator<Item = (&str, Access)> {
        self.users.iter().map(|(name, user)| (name.as_str(), user.access))
    }

    /// The key under which a source's passwords travel.
    pub fn verifier_key(&self) -> VerifierKey {
        VerifierKey::from_secret(self.decoy.as_bytes())
    }

    /// What to check a login against, and what it earns. Any name has a secret, so that one who is
    /// guessing cannot tell an unknown user from a wrong password.
    pub fn challenge(&self, name: &str) -> (ScramSecret, Option<Access>) {
        let digest = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, self.decoy.as_bytes()), name.as_bytes());
        let (salt, key) = (digest.as_ref()[..SALT_BYTES].to_vec(), vec![0; KEY_BYTES]);
        let decoy =
            ScramSecret::Verifier { salt, iterations: SCRAM_ITERATIONS, stored_key: key.clone(), server_key: key };
        self.users
            .get(name)
            .and_then(|user| Some((parse_verifier(&user.verifier)?, Some(user.access))))
            .unwrap_or((decoy, None))
    }
}

/// Reads `SCRAM-SHA-256$iterations:salt$stored key:server key`.
pub fn parse_verifier(verifier: &str) -> Option<ScramSecret> {
    let parts: Vec<&str> = verifier.split(['$', ':']).collect();
    let ["SCRAM-SHA-256", iterations, salt, stored_key, server_key] = parts[..] else { return None };
    let bytes = |text| BASE64_STANDARD.decode(text).ok();
    let key = |text| bytes(text).filter(|key| key.len() == KEY_BYTES);
    Some(ScramSecret::Verifier {
        salt: bytes(salt)?,
        iterations: iterations.parse().ok()?,
        stored_key: key(stored_key)?,
        server_key: key(server_key)?,
    })
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    /// All that a client is told before it has proved anything.
    fn shown(users: &Users, name: &str) -> (Vec<u8>, usize) {
        let (ScramSecret::Verifier { salt, iterations, .. }, _) = users.challenge(name) else { unreachable!() };
        (salt, iterations)
    }

    #[test]
    fn an_unknown_name_is_challenged_as_a_user_is_and_alike_on_every_node() {
        let dir = TempDir::new().unwrap();
        let mut here = Users::read_or_begin(dir.path()).unwrap();
        here.set("ann", Access::ReadOnly, "secret");
        here.write(dir.path()).unwrap();
        let there = Users::read(dir.path()).unwrap();

        let [ann, bob, eve] = ["ann", "bob", "eve"].map(|name| shown(&here, name));
        assert_eq!((ann.0.len(), ann.1), (bob.0.len(), bob.1));
        assert_ne!(bob, eve);
        assert_eq!(bob, shown(&there, "bob"));
        assert_eq!(["ann", "bob"].map(|name| there.challenge(name).1), [Some(Access::ReadOnly), None]);
    }
}
