//! Says in the log that a node dies of a fault, which would otherwise end it with no word.
//!
//! A signal's handler may neither allocate nor lock, so it writes a fixed line straight to stderr.
//! Nothing can be said of SIGKILL, as from the kernel when memory runs out.

use std::io;

use libc::c_int;

/// The signals by which a process dies of its own doing, each with its line for the log.
const FAULTS: [(c_int, &str); 5] = [
    (libc::SIGSEGV, "error: the node dies of SIGSEGV, by a bad access to memory or a stack's overflow\n"),
    (libc::SIGBUS, "error: the node dies of SIGBUS, as when its program's file cannot be read\n"),
    (libc::SIGILL, "error: the node dies of SIGILL, by an instruction that this processor lacks\n"),
    (libc::SIGFPE, "error: the node dies of SIGFPE, by a fault in arithmetic\n"),
    (libc::SIGABRT, "error: the node dies of SIGABRT; any lines above say why\n"),
];

/// Has each fault logged before it ends the process.
#[allow(unsafe_code, reason = "the safe interfaces refuse these signals")]
pub fn log_faults() -> io::Result<()> {
    for (signal, _) in FAULTS {
        // SAFETY: zeroes are a valid `sigaction`, and the handler calls only `write` and `raise`,
        // which are safe in one. It runs on the spare stack that Rust gives each thread.
        let outcome = unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = log_and_die as extern "C" fn(c_int) as libc::sighandler_t;
            action.sa_flags = libc::SA_ONSTACK | libc::SA_RESETHAND;
            libc::sigaction(signal, &action, std::ptr::null_mut())
        };
        if outcome != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

extern "C" fn log_and_die(signal: c_int) {
    if let Some((_, line)) = FAULTS.iter().find(|(fault, _)| *fault == signal) {
        let _ = rustix::io::write(io::stderr(), line.as_bytes());
    }
    // The default action is back, and is taken as the handler returns.
    let _ = signal_hook::low_level::raise(signal);
}
