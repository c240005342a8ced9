//! A value that is replaced whole, thousands of times a second, and read by any thread.
//!
//! The lock is held only to copy a pointer. With `ArcSwap`, each replacement visits every thread that
//! has ever read one, and there is a thread for each connection.

use std::sync::Arc;

use parking_lot::RwLock;

#[derive(Default)]
pub struct Latest<T>(RwLock<Arc<T>>);

impl<T> Latest<T> {
    pub fn load(&self) -> Arc<T> {
        self.0.read().clone()
    }

    pub fn store(&self, value: Arc<T>) {
        let replaced = std::mem::replace(&mut *self.0.write(), value);
        drop(replaced);
    }
}
