//! What replicas must be told of a table's [balance](freshet_types::balance) as the table goes from
//! state to state. Only a table with a key has one, since no other can have its rows folded.

use freshet_types::TableId;
use freshet_types::balance::Entry;

use crate::catalog::{Replicated, Rows};

/// The entries for one table, which replicas knew as `old`. All but a recount must come before
/// the commit that tells of `new`, since that may bring the first rows of a new id.
pub(super) fn entries(
    old: Option<&Replicated>,
    new: Option<&Replicated>,
    is_hidden: bool,
) -> impl Iterator<Item = (TableId, Entry)> {
    let has_balance = |table: &&Replicated| {
        let has_rows = table.rows == Rows::Current || table.filling.is_some();
        has_rows && table.schema.file.is_some() && !table.schema.key.is_empty()
    };
    let is_new_id = old.map(|table| table.id) != new.map(|table| table.id);
    let entries = match (old.filter(has_balance), new.filter(has_balance)) {
        (Some(old), Some(new)) if !is_new_id => [progress(old, new, is_hidden).map(|entry| (new.id, entry)), None],
        (old, new) => [
            old.map(|old| (old.id, Entry::Close)),
            new.filter(|_| is_new_id).map(|new| (new.id, Entry::Open { is_filling: new.filling.is_some() })),
        ],
    };
    entries.into_iter().flatten()
}

/// The entry for a table that has kept its id.
fn progress(old: &Replicated, new: &Replicated, is_hidden: bool) -> Option<Entry> {
    if old.filling.is_some() {
        return new.filling.is_none().then_some(Entry::Copied { is_hidden });
    }
    // Only at the end of a transition has the stream passed all that the former index let in.
    let former = old.transition.as_ref().and_then(|transition| transition.from.as_ref()).unwrap_or(&old.schema);
    (new.transition.is_none() && former.key_history != new.schema.key_history).then_some(Entry::Recount)
}
