//! A node may halt when its disk fails a sync. Nothing else may stop it, make it panic or make it fail
//! a query: not a lost peer, not a crash, not a full disk, and not damage to what it can fetch again.
//! Only a write may be refused, and only while the primary's disk is full.

use std::any::Any;

use freshet_env::sim::{FAILED_SYNC, Machine};
use freshet_types::SqlError;

use super::{Verdict, Violation, violation};
use crate::Event;
use crate::scene::Scene;

/// For a machine that has been found down.
pub fn check(scene: &Scene, machine: &Machine) -> Verdict {
    match machine.halted() {
        None => {}
        Some(why) if why.contains(FAILED_SYNC) => scene.count(Event::HaltOnFailedSync),
        Some(why) => return Err(violation!("{} halted: {why}", machine.host())),
    }
    Ok(())
}

pub fn refused(host: &str, error: &SqlError) -> Verdict {
    Err(violation!("a statement failed on {host}: {error}"))
}

pub fn panicked(panic: &dyn Any) -> Violation {
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    violation!("a task panicked: {}", message.unwrap_or_default())
}
