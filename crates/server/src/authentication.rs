//! On a node with credentials, a client must start TLS, and then prove its password by SCRAM-SHA-256.

use std::io;

use freshet_env::Connection;
use freshet_net::credentials::{Access, Logins, SqlIdentity, Users, parse_verifier};
use freshet_sql::statement::User;
use freshet_sql::system::read_users;
use freshet_types::roles::SourceRole;
use freshet_types::{SqlError, SqlResult, SqlState};
use pgwire::api::auth::sasl::scram::ScramSecret;
use pgwire::error::PgWireError;
use pgwire::messages::startup::{Authentication, PasswordMessageFamily};
use tokio::io::{AsyncReadExt, AsyncWriteExt, join, split};

use crate::client::{Client, protocol_violation};

// Each is a whole packet: its length, and a code.
const TLS_REQUEST: u64 = 8 << 32 | 80_877_103;
const GSS_REQUEST: u64 = 8 << 32 | 80_877_104;

const SCRAM: &str = "SCRAM-SHA-256";
const SCRAM_WITH_BINDING: &str = "SCRAM-SHA-256-PLUS";

/// Starts TLS if the client asks for it, and returns the certificate that it was shown. One that does not may still cancel a
/// statement, or be told what is wrong. Nothing is read past the request, so no plain byte can be slipped
/// in ahead of the encrypted ones.
pub async fn encrypt(mut socket: Connection, logins: &Logins) -> io::Result<(Connection, Option<SqlIdentity>)> {
    let mut opening = socket.read_u64().await?;
    if opening == GSS_REQUEST {
        socket.write_u8(b'N').await?;
        opening = socket.read_u64().await?;
    }
    if opening == TLS_REQUEST {
        socket.write_u8(b'S').await?;
        let identity = logins.identity();
        return Ok((Box::new(identity.tls.accept(socket).await?), Some(identity)));
    }
    let (reader, writer) = split(socket);
    Ok((Box::new(join(io::Cursor::new(opening.to_be_bytes()).chain(reader), writer)), None))
}

/// Has the client prove its password: that in `users.toml` if the user is there, and else that of its `role` on the source.
pub async fn authenticate(
    client: &mut Client,
    logins: &Logins,
    identity: &SqlIdentity,
    user: &str,
    role: Option<&SourceRole>,
) -> SqlResult<User> {
    let users = read_users(logins)?;
    let (mut secret, mut access) = users.challenge(user);
    let has_sources_password = access.is_none();
    if let Some(of_role) = role.filter(|_| has_sources_password).and_then(|role| secret_of(role, user, &users)) {
        // The role's own rights are the only limit.
        (secret, access) = (of_role, Some(Access::ReadWrite));
    }
    let refusal = |cause| match cause {
        PgWireError::InvalidPassword(_) => wrong_password(user),
        other => protocol_violation(format!("malformed SCRAM message: {other}")),
    };

    let mechanisms = identity.can_bind.then_some(SCRAM_WITH_BINDING).into_iter().chain([SCRAM]);
    client.replies.send(Authentication::SASL(mechanisms.map(Into::into).collect()));
    let choice = answer(client).await?.into_sasl_initial_response().map_err(refusal)?;
    let first = choice.data.unwrap_or_default();
    if choice.auth_method != if first.starts_with(b"p=") { SCRAM_WITH_BINDING } else { SCRAM } {
        return Err(protocol_violation("client selected an invalid SASL authentication mechanism"));
    }
    let (challenge, scram) = identity.scram.on_client_first_message_with_secret(&first, secret).map_err(refusal)?;

    client.replies.send(Authentication::SASLContinue(challenge.into()));
    let proof = answer(client).await?.into_sasl_response().map_err(refusal)?;
    let signature = scram.on_client_final_message(&proof.data).map_err(refusal)?;
    let access = access.ok_or_else(|| wrong_password(user))?;
    client.replies.send(Authentication::SASLFinal(signature.into()));
    let (may_write, tables) = (access == Access::ReadWrite, users.tables_of(user).map(Into::into));
    let needs_no_role = users.needs_no_role(user);
    Ok(User { name: user.into(), may_write, tables, has_sources_password, needs_no_role, ..User::default() })
}

/// The client is not told why a role's password cannot be used, since that would show which roles there are.
fn secret_of(role: &SourceRole, user: &str, users: &Users) -> Option<ScramSecret> {
    let Some(verifier) = users.verifier_key().open(role.oid, &role.password.as_ref()?.sealed_verifier) else {
        tracing::warn!(
            user,
            "the source's passwords cannot be read: give this node and its decoder the same users.toml"
        );
        return None;
    };
    let secret = parse_verifier(&verifier);
    if secret.is_none() {
        tracing::warn!(user, "the role's password is in MD5: set it again, with password_encryption = 'scram-sha-256'");
    }
    secret
}

async fn answer(client: &mut Client) -> SqlResult<PasswordMessageFamily> {
    loop {
        match client.requests.next_proof()? {
            Some(message) => return Ok(message),
            None => client.exchange().await?,
        }
    }
}

/// The error of a login whose password is wrong, or has expired.
pub fn wrong_password(user: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_PASSWORD, format!("password authentication failed for user \"{user}\""))
}
