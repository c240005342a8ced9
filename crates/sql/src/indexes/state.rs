//! What an operator is told of each index, in `freshet_indexes` and in a replica's status.

use std::sync::Arc;

use freshet_types::Table;
use freshet_types::access_paths::SourceIndex;
use freshet_types::database::View;
use freshet_types::index::{EntryRange, Index};
use freshet_value::locale::Locale;

use super::{Fate, Indexes};

/// An index with more rows than this still to enter is called unfinished.
const UNINDEXED_ROWS_MAX: u64 = 20_000;

/// Whether an index speeds up queries on this node.
pub enum IndexState {
    Ready,
    Building,
    ServedByKey,
    Skipped,
    /// With the reason.
    Unsupported(String),
}

impl IndexState {
    /// The state in a word or two.
    pub fn name(&self) -> &'static str {
        match self {
            IndexState::Ready => "ready",
            IndexState::Building => "building",
            IndexState::ServedByKey => "primary key",
            IndexState::Skipped => "skipped",
            IndexState::Unsupported(_) => "unsupported",
        }
    }

    /// Why the index cannot be built, if it cannot.
    pub fn reason(&self) -> Option<&str> {
        if let IndexState::Unsupported(reason) = self { Some(reason) } else { None }
    }
}

impl Indexes {
    /// Each index of the table, the operator's own too, with its state.
    pub(crate) fn states(
        &self,
        table: &Arc<Table>,
        view: &dyn View,
        locale: &Locale,
    ) -> Vec<(SourceIndex, IndexState)> {
        let state = |fate: &Fate| match fate {
            Fate::Kept(index) => {
                let estimate =
                    view.estimate_index(table.id, &(index.clone() as Arc<dyn Index>), &[EntryRange::default()]);
                let is_ready = estimate.is_some_and(|it| it.unindexed <= UNINDEXED_ROWS_MAX);
                if is_ready { IndexState::Ready } else { IndexState::Building }
            }
            Fate::ServedByKey => IndexState::ServedByKey,
            Fate::Skipped => IndexState::Skipped,
            Fate::Unsupported(reason) => IndexState::Unsupported(reason.clone()),
        };
        self.of(table, locale).all.iter().map(|(definition, fate)| (definition.clone(), state(fate))).collect()
    }
}
