//! What the process weighs.

use std::fs;

use freshet_net::status::MemoryStatus;

/// Resident memory, now and at its peak, as the kernel counts it.
pub fn resident() -> MemoryStatus {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let bytes = |field: &str| {
        let kibibytes =
            status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB")?.trim().parse().ok());
        kibibytes.unwrap_or(0u64) * 1024
    };
    MemoryStatus { resident_bytes: bytes("VmRSS:"), peak_bytes: bytes("VmHWM:"), ..MemoryStatus::default() }
}
