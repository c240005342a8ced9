//! The two lanes that carry a stream from one node to the next, each on its own connection and its
//! own threads, so that a commit never waits behind bulk.

mod follow;
mod send;
mod window;

pub use follow::{Intake, continuing, follow};
pub use send::{send_commits, send_log, send_spools};
