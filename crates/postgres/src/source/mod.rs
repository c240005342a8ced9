//! Everything that is said to the PostgreSQL server. It needs no extension, and of its own the decoder
//! leaves there one slot and at most one publication. A restore may bring an earlier one back.

pub(crate) mod catalog;
pub(crate) mod claim;
mod collations;
pub(crate) mod copy;
mod currency;
mod event_triggers;
mod failover;
pub(crate) mod former_databases;
pub(crate) mod former_servers;
pub(crate) mod gatherer;
pub(crate) mod history;
pub(crate) mod hosts;
pub(crate) mod landmark;
pub(crate) mod leftovers;
pub(crate) mod mirror;
pub(crate) mod new_slot;
pub(crate) mod overrides;
pub(crate) mod ownership;
mod parents;
pub(crate) mod poller;
pub(crate) mod position_limit;
pub(crate) mod preflight;
pub(crate) mod prober;
pub(crate) mod publication;
mod publication_names;
pub(crate) mod settings;
pub(crate) mod slot;
mod slot_names;
pub(crate) mod standby_slots;
mod timeline;
pub(crate) mod traces;
pub(crate) mod wal;
pub(crate) mod wal_limit;
pub(crate) mod walsender;
mod wire;
pub(crate) mod writers;
pub(crate) mod xact_status;
mod zones;

pub use claim::check_is_free;
pub use failover::failover_risks;
pub use hosts::choose_host;
pub use preflight::{check, may_fail_migrations, opaque_columns, roles_to_trust};
pub use settings::locale_problems;
pub use slot::remove;
pub(crate) use wire::{Connection, array, in_time};
