//! For a replica's status: whether it orders text as its PostgreSQL source does.

use freshet_store::Snapshot;
use freshet_types::database::View;
use freshet_types::settings::{CollationDefinition, DatabaseSettings};
use freshet_value::locale::Collations;
use parking_lot::Mutex;

/// The source's settings as last seen, and what was wrong with them here.
#[derive(Default)]
pub struct CollationProblems(Mutex<(Vec<u8>, Vec<String>)>);

impl CollationProblems {
    /// With the database's own collation, and with each that has a stand-in. Most of the others are never used.
    pub fn as_of(&self, snapshot: &Snapshot) -> Vec<String> {
        let Ok(Some(row)) = snapshot.get(DatabaseSettings::TABLE, DatabaseSettings::KEY) else { return Vec::new() };
        let mut known = self.0.lock();
        if known.0 != row {
            let collations =
                Collations::of_source(&DatabaseSettings::from_main_row(&row).unwrap_or_default().collations);
            let matters = |it: &CollationDefinition| it.name == CollationDefinition::DEFAULT || it.stand_in.is_some();
            let problems = collations.iter().filter(|it| matters(it.definition())).filter_map(|it| it.problem());
            *known = (row, problems.collect());
        }
        known.1.clone()
    }
}
