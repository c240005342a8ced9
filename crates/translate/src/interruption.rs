//! The error that ends a session with the source.

use freshet_types::Malformed;

/// Why a session with the source ends, sorted by what must happen next.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Interruption {
    /// Connect again, and go on from the last commit that is durable here.
    #[error("{0}")]
    Reconnect(String),
    /// The stream cannot bring the replicas up to date. A fresh copy can.
    #[error("{0}")]
    Recopy(String),
    /// The server has met an error that it may well meet again. Connect again, and take care if it was the sender.
    #[error("{0}")]
    ServerBug(String),
    /// A person must change something. The message says what.
    #[error("{0}")]
    Setup(String),
}

impl From<Malformed> for Interruption {
    fn from(cause: Malformed) -> Interruption {
        Interruption::Reconnect(format!("its answer makes no sense: {cause}"))
    }
}

impl From<std::io::Error> for Interruption {
    fn from(cause: std::io::Error) -> Interruption {
        Interruption::Reconnect(cause.to_string())
    }
}

pub type Result<T, E = Interruption> = std::result::Result<T, E>;
