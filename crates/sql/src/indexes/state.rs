//! What an operator is told of each index, in `freshet_indexes` and in a replica's status.

use std::sync::Arc;

use freshet_types::Table;
use freshet_types::access_paths::SourceIndex;
use freshet_types::database::{IndexSource, View};
use freshet_types::index::{EntryRange, Index};

use super::node::{Fate, Indexes, TableIndexes};
use crate::statement::Context;

/// An index with more rows than this still to enter is called unfinished.
const UNINDEXED_ROWS_MAX: u64 = 5000;
/// A status names no more indexes than this.
const PROBLEMS_SHOWN: usize = 3;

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
        context: &Context,
    ) -> Vec<(SourceIndex, IndexState)> {
        let state = |fate: &Fate| match fate {
            Fate::Kept(index) => {
                let estimate = view.estimate_index(
                    table.id,
                    &(index.clone() as Arc<dyn Index>),
                    &[EntryRange::default()],
                    &context.interrupt,
                );
                let is_ready = estimate.is_some_and(|it| it.unindexed <= UNINDEXED_ROWS_MAX);
                if is_ready { IndexState::Ready } else { IndexState::Building }
            }
            Fate::ServedByKey => IndexState::ServedByKey,
            Fate::Skipped => IndexState::Skipped,
            Fate::Unsupported(reason) => IndexState::Unsupported(reason.clone()),
        };
        self.of(table, &context.locale, view)
            .all
            .iter()
            .map(|(definition, fate)| (definition.clone(), state(fate)))
            .collect()
    }
}

impl IndexSource for Indexes {
    fn indexes(&self, view: &dyn View, table: &Arc<Table>) -> Vec<Arc<dyn Index>> {
        // With no locale nothing is built ahead, and the first query that wants an index asks for it.
        let Ok(locale) = self.locale_of(view) else { return Vec::new() };
        let indexes = self.of(table, &locale, view);
        if unsupported(&indexes).next().is_some() {
            self.troubled_tables.lock().insert(table.name.clone());
        }
        indexes.kept().map(|index| index.clone() as Arc<dyn Index>).collect()
    }

    fn problems(&self, view: &dyn View) -> Vec<String> {
        let mut names = self.troubled_tables.lock().clone();
        let mut problems = Vec::new();
        for (index, table) in self.choices.added_by_table_name() {
            if matches!(view.table(table), Ok(None)) {
                problems.push(format!("the added index {index} is not kept, because there is no table {table}"));
            }
            names.insert(table.to_owned());
        }
        if !names.is_empty()
            && let Ok(locale) = self.locale_of(view)
        {
            let tables = names.iter().filter_map(|name| view.table(name).ok()?);
            let all = tables.flat_map(|table| Vec::from_iter(unsupported(&self.of(&table, &locale, view))));
            problems.extend(all.take(PROBLEMS_SHOWN + 1));
        }
        if problems.len() > PROBLEMS_SHOWN {
            problems.truncate(PROBLEMS_SHOWN);
            problems.push("more indexes are not kept; see freshet_indexes".to_owned());
        }
        problems
    }
}

/// A sentence for each index that cannot be built.
fn unsupported(indexes: &TableIndexes) -> impl Iterator<Item = String> {
    indexes.all.iter().filter_map(|(index, fate)| match fate {
        Fate::Unsupported(reason) => Some(format!("queries do without the index {}: {reason}", index.name)),
        _ => None,
    })
}
