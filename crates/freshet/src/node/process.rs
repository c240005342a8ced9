//! How a node's process ends.

use std::{panic, process, thread};

/// A panic on one of these costs a client its connection or its query, and nothing more.
const EXPENDABLE_THREADS: [&str; 2] = ["session", "report"];

/// Any other thread is part of the log or the store. A node without it would look alive and do
/// nothing, whereas a crash is something that it knows how to recover from.
pub fn abort_on_panic() {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        print(panic);
        let thread = thread::current();
        if !thread.name().is_some_and(|name| EXPENDABLE_THREADS.iter().any(|prefix| name.starts_with(prefix))) {
            process::abort();
        }
    }));
}

/// Ends the process without running exit handlers, which would tear RocksDB down under its threads.
pub fn exit(status: i32) -> ! {
    signal_hook::low_level::exit(status)
}
