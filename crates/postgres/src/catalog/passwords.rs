//! Reads the verifiers of the roles' passwords, for `--source-passwords`. Each is [sealed](VerifierKey) as it arrives.
//!
//! Where they cannot be read, replicas get none, and the stream goes on.

use std::collections::BTreeMap;

use freshet_net::credentials::VerifierKey;
use freshet_types::Timestamp;
use freshet_types::roles::{Password, SourceRoles};
use postgres_protocol::escape::escape_identifier;

use crate::connection::Connection;
use crate::{Result, Source};

/// Each role's verifier by its oid, with the time at which it expires.
const PASSWORDS: &str = "
    SELECT coalesce(json_object_agg(oid, json_build_array(
        rolpassword,
        CASE WHEN rolvaliduntil < '9999-01-01' THEN greatest(extract(epoch FROM rolvaliduntil) * 1000000, 0)::int8 END
    )), '{}') FROM pg_authid WHERE rolpassword IS NOT NULL";

/// Why this connection may not read the passwords, and what to do, if it may not.
pub(crate) async fn obstacle(sql: &mut Connection, source: &Source) -> Result<Option<String>> {
    if !sql.link.is_some_and(|link| link.is_local || link.tls.is_some()) {
        return Ok(Some("--source-passwords needs an encrypted link: give sslmode=verify-full".into()));
    }
    let may_read: bool = sql.ask("SELECT to_json(has_table_privilege('pg_catalog.pg_authid', 'SELECT'))").await?;
    let user = escape_identifier(source.server.user());
    Ok((!may_read)
        .then(|| format!("--source-passwords needs a privilege: run GRANT SELECT ON pg_catalog.pg_authid TO {user}")))
}

/// A text that differs whenever [`add`] would do otherwise.
pub(super) async fn fingerprint(sql: &mut Connection, source: &Source) -> Result<String> {
    match obstacle(sql, source).await? {
        Some(obstacle) => Ok(obstacle),
        None => {
            sql.ask("SELECT to_json(sum(hashint8extended(xmin::text::int8, oid::int8))::text) FROM pg_authid").await
        }
    }
}

/// Gives each of the `roles` its password.
pub(super) async fn add(
    roles: &mut SourceRoles,
    key: &VerifierKey,
    sql: &mut Connection,
    source: &Source,
) -> Result<()> {
    if let Some(obstacle) = obstacle(sql, source).await? {
        tracing::warn!("no password of the source's logs in to a replica, because {obstacle}");
        return Ok(());
    }
    let mut passwords: BTreeMap<u32, (String, Option<u64>)> = sql.ask(PASSWORDS).await?;
    for role in roles.by_name.values_mut() {
        role.password = passwords.remove(&role.oid).map(|(verifier, expiry)| Password {
            sealed_verifier: key.seal(role.oid, verifier),
            valid_until: expiry.map(Timestamp),
        });
    }
    roles.has_passwords = true;
    Ok(())
}
