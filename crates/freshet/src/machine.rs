//! The budgets that a node takes when it is given none, from the memory of its machine.

use bytesize::ByteSize;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

const QUERY_MEMORY_MIN: ByteSize = ByteSize::mb(256);
const REPLICA_MEMORY_MIN: ByteSize = ByteSize::mb(512);
const REPLICA_MEMORY_MAX: ByteSize = ByteSize::gb(16);

/// Unlike a follower, a primary reads a row before it writes it, so its speed on a large store depends on its cache.
pub fn primary_memory() -> ByteSize {
    ByteSize(memory_bytes() / 4).clamp(ByteSize::gb(1), ByteSize::gb(4))
}

/// For each of the `replicas` that share this machine. With more, a replica caches more rows and index entries.
pub fn replica_memory(replicas: usize) -> ByteSize {
    ByteSize(memory_bytes() / 8 / replicas.max(1) as u64).clamp(REPLICA_MEMORY_MIN, REPLICA_MEMORY_MAX)
}

/// For each of the `replicas` that share this machine. Most of the rest serves them too, as the kernel's cache of their files.
pub fn query_memory(replicas: usize) -> ByteSize {
    ByteSize(memory_bytes() / 4 / replicas.max(1) as u64).max(QUERY_MEMORY_MIN)
}

/// The least of the machine's memory and the limits of this process's control groups, or zero if that is unknown.
fn memory_bytes() -> u64 {
    System::new().map_or(0, |mut system| {
        system.refresh_memory();
        let own = sysinfo::get_current_pid().ok().and_then(|pid| {
            system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, ProcessRefreshKind::nothing());
            system.process(pid)?.cgroup_limits()
        });
        let limits = own.into_iter().chain(system.cgroup_limits());
        limits.map(|limits| limits.total_memory).fold(system.total_memory(), u64::min)
    })
}
