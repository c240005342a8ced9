//! Which log a store was filled from, and how much of that log its files may hold.
//!
//! Commits are written before they are published, so after a crash the files may hold some beyond
//! [`Store::applied`]. They are harmless only if the same commits are applied again. So the store's [`Tip`] covers
//! them, and it may be continued only by a log that has that tip.

use freshet_types::{Comparison, Fault, History, Lsn, Term, Tip};

use crate::Store;
use crate::engine::Engine;
use crate::system::Key;

impl Store {
    /// Comes before the term's first record is published.
    pub fn begin_term(&self, term: Term) -> Result<(), Fault> {
        let shared = &self.0.shared;
        let mut metadata = shared.metadata.lock();
        let (mut history, announced) = (metadata.history.clone(), metadata.announced.max(term.start + 1));
        history.push(term);
        let mut batch = Key::History.set(&history);
        Key::Announced.put(&mut batch, &announced);
        shared.engine.write(batch)?;
        (metadata.history, metadata.announced) = (history, announced);
        Ok(())
    }

    /// Comes before commits through `end` are written, unless a synced log beside the store has them.
    pub fn announce(&self, end: Lsn) -> Result<(), Fault> {
        let shared = &self.0.shared;
        let mut metadata = shared.metadata.lock();
        if end > metadata.announced {
            shared.engine.write(Key::Announced.set(&end))?;
            metadata.announced = end;
        }
        Ok(())
    }

    /// Through [`Store::tip`].
    pub fn history(&self) -> History {
        self.0.shared.metadata.lock().history.clone()
    }

    /// The furthest commit that the store may hold, published or not.
    pub fn tip(&self) -> Tip {
        let metadata = self.0.shared.metadata.lock();
        metadata.history.tip(metadata.announced.max(self.applied()))
    }

    /// Whether snapshots show all of the log that ends at `tip`, and not merely as much of another.
    pub fn has_applied(&self, tip: Tip) -> bool {
        let applied = self.applied();
        tip.lsn <= applied && self.0.shared.metadata.lock().history.compare(applied, tip) == Comparison::Same
    }
}
