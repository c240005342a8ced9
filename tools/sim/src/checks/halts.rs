//! A node may halt when its disk fails a sync. Nothing else may stop it, make it panic or make it fail
//! a query: not a lost peer, not a crash, not a full disk, and not damage to what it can fetch again.
//! Only a write may be refused, and only while the primary's disk is full. And a query that meets a flipped bit in a
//! segment has no right answer to give, so it may fail, if it names that very file.

use std::any::Any;

use freshet_env::sim::{FAILED_SYNC, Machine};
use freshet_types::{SqlError, SqlState};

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

pub fn refused(scene: &Scene, host: &str, error: &SqlError) -> Verdict {
    // A reader that lets go of an old segment deletes it, and the machine may be doomed to crash at
    // that very write. Its task then runs on to its next await, where no real one would.
    if !scene.world.machine(host).is_up() {
        return Ok(());
    }
    if error.state == SqlState::DATA_CORRUPTED && scene.names_damaged_segment(host, &error.message) {
        scene.count(Event::ReadOfDamagedSegment);
        return Ok(());
    }
    Err(violation!("a statement failed on {host}: {error}"))
}

pub fn panicked(panic: &dyn Any) -> Violation {
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    violation!("a task panicked: {}", message.unwrap_or_default())
}
