//! The network seam: ordered byte streams, which may stall for ever or break at any byte. What is written
//! is sure to leave only once it is flushed.

use std::io;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite};

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// An accepted connection belongs to the task that accepted it, until another reads or writes it; it is
/// then that one's for good. One that was dialled must not outlive the task that dialled it.
pub type Connection = Box<dyn Socket>;

#[async_trait]
pub trait Network: Send + Sync {
    /// `address` is `host:port`.
    async fn connect(&self, address: &str) -> io::Result<Connection>;

    fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;
}

#[async_trait]
pub trait Listener: Send {
    /// The next connection, and its peer's address. Safe to cancel.
    async fn accept(&mut self) -> io::Result<(Connection, String)>;

    /// The address really bound, which tells the port if 0 was asked for.
    fn address(&self) -> String;
}
