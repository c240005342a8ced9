//! How a node's process gives memory back, and how it ends.

use std::{hint, panic, process, thread};

use tikv_jemalloc_ctl::background_thread;

/// From this size on, by `.cargo/config.toml`, the allocator serves blocks from an arena of their own.
const HUGE_BYTES: usize = 2 << 20;

/// A panic on one of these costs a client its connection or its query, and nothing more.
const EXPENDABLE_THREADS: [&str; 2] = ["session", "report"];

/// Freed memory stays resident for a moment, and in that moment many copies of a huge row can pass through. The allocator
/// gives such blocks back at once only if it has no background thread when it meets the first.
pub fn free_huge_blocks_at_once() {
    if background_thread::write(false).is_ok() {
        drop(hint::black_box(Vec::<u8>::with_capacity(2 * HUGE_BYTES)));
        if let Err(cause) = background_thread::write(true) {
            tracing::warn!("freed memory may stay resident while the node is idle: {cause}");
        }
    }
}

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
