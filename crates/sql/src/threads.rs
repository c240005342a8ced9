//! What the pools of threads for sessions and analytical queries have in common.

use std::ops::Deref;

use tokio::runtime::{Handle, Runtime};

/// A runtime that may be dropped where blocking is forbidden: its tasks end in the background.
pub struct Background(Option<Runtime>);

impl From<Runtime> for Background {
    fn from(runtime: Runtime) -> Background {
        Background(Some(runtime))
    }
}

impl Deref for Background {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        self.0.as_ref().expect("present until dropped").handle()
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
