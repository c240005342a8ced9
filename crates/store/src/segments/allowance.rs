//! The memory in which readers keep segments' pages.
//!
//! Any number of segments may overlap, and a reader must look into them all. It keeps the pages of two without asking, and
//! of the others as far as this allows. Nobody waits here: whoever is refused reads in a slower way that keeps no pages.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// A job's segments lie over its table's, and neighbours often share a few keys.
pub const UNCHARGED_SEGMENTS: usize = 2;

#[derive(Clone)]
pub struct Allowance {
    pub bytes_max: usize,
    taken: Arc<AtomicUsize>,
    /// The allowance of which this is a part.
    whole: Option<Box<Allowance>>,
}

/// Given back when it is dropped.
pub struct Grant {
    bytes: usize,
    taken: Arc<AtomicUsize>,
    _of_whole: Option<Box<Grant>>,
}

impl Allowance {
    pub fn new(bytes_max: u64) -> Allowance {
        Allowance { bytes_max: bytes_max as usize, taken: Arc::default(), whole: None }
    }

    /// An allowance that may take up to `bytes_max` of this one.
    pub fn part(&self, bytes_max: usize) -> Allowance {
        Allowance { bytes_max, taken: Arc::default(), whole: Some(Box::new(self.clone())) }
    }

    /// How much is granted now.
    pub fn bytes_taken(&self) -> usize {
        self.taken.load(Relaxed)
    }

    pub fn take(&self, bytes: usize) -> Option<Grant> {
        let _of_whole = match &self.whole {
            Some(whole) => Some(Box::new(whole.take(bytes)?)),
            None => None,
        };
        let add = |taken: usize| Some(taken + bytes).filter(|&taken| taken <= self.bytes_max);
        self.taken.fetch_update(Relaxed, Relaxed, add).ok().map(|_| Grant {
            bytes,
            taken: self.taken.clone(),
            _of_whole,
        })
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        self.taken.fetch_sub(self.bytes, Relaxed);
    }
}
