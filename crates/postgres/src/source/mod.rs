//! Everything that is said to the PostgreSQL server. It needs no extension, and of its own the decoder
//! leaves there one slot and at most one publication.

pub(crate) mod copy;
pub(crate) mod fates;
pub(crate) mod gatherer;
pub(crate) mod lease;
mod login;
pub(crate) mod preflight;
pub(crate) mod prober;
pub(crate) mod sentry;
pub(crate) mod slot;
pub(crate) mod survey;
pub(crate) mod walsender;
mod wire;

pub use preflight::check;
pub use slot::remove;
pub(crate) use wire::{Connection, array, in_time};
