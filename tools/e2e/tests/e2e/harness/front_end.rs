//! Which way a test's decoders read PostgreSQL, where their flags do not say.
//!
//! That is the product's default, unless the run has `READ=pgoutput` or the test is about `pgoutput`. A test that
//! asks for the default leaves a mark, and the runner repeats only such tests with `READ=pgoutput`.

use std::cell::Cell;

thread_local! {
    /// Each test has a thread of its own, on which it starts its nodes.
    static IS_PGOUTPUT: Cell<bool> = const { Cell::new(false) };
}

/// Keeps the calling test on `pgoutput` until it is dropped.
#[must_use]
pub struct Pgoutput {
    was_pgoutput: bool,
}

/// Opens a test that is about a publication, a logical slot or the polled catalog.
pub fn only_pgoutput() -> Pgoutput {
    Pgoutput { was_pgoutput: IS_PGOUTPUT.replace(true) }
}

impl Drop for Pgoutput {
    fn drop(&mut self) {
        IS_PGOUTPUT.set(self.was_pgoutput);
    }
}

/// Whether the calling test has the default, which on one machine is the physical WAL.
pub fn reads_wal() -> bool {
    if IS_PGOUTPUT.get() {
        return false;
    }
    if let Some(mark) = std::env::var_os("USED_DEFAULT_FRONT_END") {
        std::fs::write(mark, "").unwrap();
    }
    !std::env::var("READ").is_ok_and(|read| read == "pgoutput")
}
