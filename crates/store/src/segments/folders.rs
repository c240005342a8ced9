//! How many threads may rewrite segments at once. Each needs memory, so the store's memory decides.
//! They run at bulk priority, and so take only the processor time that applying leaves.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A folder holds one segment's rows, and twice as much in its inputs' pages.
pub const SEGMENTS_IN_A_FOLDER: u64 = 3;
/// The folders after the first may have this part of the store's memory.
const MEMORY_SHARE: u64 = 8;
const FOLDERS_MAX: u64 = 8;

#[derive(Clone)]
pub struct Folders {
    /// At least one.
    pub count: usize,
    idle: Arc<Semaphore>,
}

/// How many folders a store has beyond its first.
pub fn further_folders(memory_bytes: u64, segment_bytes: u64) -> u64 {
    (memory_bytes / MEMORY_SHARE).checked_div(SEGMENTS_IN_A_FOLDER * segment_bytes).unwrap_or(0).min(FOLDERS_MAX - 1)
}

impl Folders {
    /// The folders of a store with these sizes.
    pub fn new(memory_bytes: u64, segment_bytes: u64) -> Folders {
        let count = 1 + further_folders(memory_bytes, segment_bytes) as usize;
        Folders { count, idle: Arc::new(Semaphore::new(count)) }
    }

    /// Waits in line for a folder. Dropping the permit frees it.
    pub async fn take(&self) -> OwnedSemaphorePermit {
        self.idle.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Takes a folder if one is idle, and nobody is in line for it.
    pub fn try_take(&self) -> Option<OwnedSemaphorePermit> {
        self.idle.clone().try_acquire_owned().ok()
    }

    /// Waits for the folders of rewrites that failed or were cancelled to end their last steps.
    pub async fn all_idle(&self) {
        drop(self.idle.acquire_many(self.count as u32).await);
    }
}
