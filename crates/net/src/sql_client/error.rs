//! Why a login failed, sorted by what the caller can do about it.

use std::io;

/// A failed login.
#[derive(Debug, thiserror::Error)]
pub enum LoginError {
    /// The server could not be reached, hung up or kept silent. Another try may succeed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// TLS could not be agreed on, or the server's certificate failed a check.
    #[error("{0}")]
    Tls(String),
    /// The server sent an ErrorResponse with these fields.
    #[error("{}", field(.0, b'M'))]
    Refused(Vec<u8>),
    /// The server is not of the kind that `target_session_attrs` asks for.
    #[error("it does not suit target_session_attrs")]
    Unsuitable,
    /// A setting or a file must change first. The text says which.
    #[error("{0}")]
    Setup(String),
}

impl LoginError {
    /// Whether the server refused with an SQLSTATE that starts with `prefix`.
    pub(super) fn has_code(&self, prefix: &str) -> bool {
        matches!(self, LoginError::Refused(fields) if field(fields, b'C').starts_with(prefix))
    }

    /// The error for bytes that no PostgreSQL server would send.
    pub(super) fn not_postgres() -> LoginError {
        io::Error::new(io::ErrorKind::InvalidData, "it does not speak PostgreSQL's protocol").into()
    }
}

fn field(fields: &[u8], tag: u8) -> String {
    let value = fields.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[tag]));
    String::from_utf8_lossy(value.unwrap_or_default()).into()
}
