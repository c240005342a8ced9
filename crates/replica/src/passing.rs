//! What readers see while the applier is within a stretch of commits that [may not be shown](freshet_types::showing).

use freshet_store::{Snapshot, Store};
use freshet_types::showing::Showing;

#[derive(Clone, Default)]
pub(crate) struct Passing {
    /// `None` if the store was opened within the stretch, at no [known place](crate::held_place), and none
    /// has been proved since.
    pub shown: Option<Snapshot>,
    held: Option<Snapshot>,
}

impl Passing {
    /// For a store that has just been opened. One that cannot be read is about to be given up.
    pub fn of(store: &Store) -> Option<Passing> {
        Showing::is_within_stretch(&store.snapshot()).unwrap_or(true).then(Passing::default)
    }

    /// Readers see this snapshot until a mark moves them.
    pub fn held_at(shown: Snapshot) -> Passing {
        Passing { shown: Some(shown), held: None }
    }

    /// Unless the mark is `Prove`, the store must have been published up to it.
    pub fn follow(passing: &mut Option<Passing>, mark: Showing, store: &Store) {
        match (mark, &mut *passing) {
            (Showing::Hold, None) => *passing = Some(Passing::held_at(store.snapshot())),
            (Showing::Hold, Some(within)) => within.held = Some(store.snapshot()),
            (Showing::Prove, Some(within)) => within.shown = within.held.take().or(within.shown.take()),
            (Showing::Prove, None) => {}
            (Showing::Resume, _) => *passing = None,
        }
    }
}
