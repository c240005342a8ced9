//! Binding and optimising never yield, and DataFusion takes exponential time over some expressions. It knows nothing of
//! cancelling there, but it calls our rules and functions all the time. They [`check`] whether this thread's plan is still wanted.

use std::cell::RefCell;

use datafusion::common::Result;
use freshet_types::SqlResult;

use crate::error::external;

type Check = Box<dyn Fn() -> SqlResult<()>>;

thread_local! {
    static CHECK: RefCell<Option<Check>> = RefCell::default();
}

/// Puts back what was there, even after a panic.
struct Restore(Option<Check>);

impl Drop for Restore {
    fn drop(&mut self) {
        CHECK.set(self.0.take());
    }
}

/// Runs `plan` until `is_wanted` fails, which it must then go on doing: DataFusion takes some errors for "unknown", so what it has made
/// since is not to be used.
pub fn while_wanted<T>(
    is_wanted: impl Fn() -> SqlResult<()> + Clone + 'static,
    plan: impl FnOnce() -> SqlResult<T>,
) -> SqlResult<T> {
    let _restore = Restore(CHECK.replace(Some(Box::new(is_wanted.clone()))));
    let planned = plan();
    is_wanted().and(planned)
}

pub fn check() -> Result<()> {
    CHECK.with_borrow(|check| check.as_ref().map_or(Ok(()), |check| check().map_err(external)))
}
