//! Connects to a server that speaks PostgreSQL's protocol, as libpq 18 would with the same
//! connection string, environment and files. Every client in the product logs in through here.
//!
//! Invariants:
//! - A setting that guards a connection is obeyed, or refused by name. None is passed over.
//! - No error, and nothing that can be printed, holds a password or a part of one.
//!
//! A string becomes `parameters`, which are checked into `settings`, once. A login then opens a
//! `transport`, with `tls` by OpenSSL, and runs `login`. Password files, certificates and
//! revocation lists are read again each time, so they can be replaced under a running node.
//!
//! Where libpq would silently do without a check, this module is stricter: a file that is named
//! must exist, and a named `sslrootcert` turns `allow` and `prefer` into `verify-full`.

mod abandoned;
mod client;
mod error;
mod login;
mod parameters;
mod password_file;
mod server;
mod settings;
mod syntax;
mod tls;
mod transport;

pub use error::LoginError;
pub use login::Session;
pub use server::Server;
pub use settings::Target;
pub use syntax::is_connection_string;
pub use tls::Verified;
pub use transport::{Link, Socket, TcpHandle};
