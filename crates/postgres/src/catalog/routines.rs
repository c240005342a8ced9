//! Lists the source's own [functions](freshet_types::routine), each with a digest of its definition.

use std::collections::{BTreeMap, BTreeSet};

use freshet_translate::pgoutput::Oid;
use freshet_types::routine::RoutineEntry;
use serde::Deserialize;

use super::without_comments;
use crate::Result;
use crate::connection::{Connection, array};

/// The functions of one snapshot, by oid.
#[derive(Default)]
pub(crate) struct Routines(BTreeMap<Oid, Listed>);

#[derive(PartialEq, Deserialize)]
struct Listed {
    name: String,
    /// The types and relations whose changes may change the digest.
    uses: Vec<Oid>,
    #[serde(flatten)]
    entry: RoutineEntry,
}

/// A query for the `oid`, `schema`, `name` and `digest` of each function.
pub(crate) fn digests() -> String {
    with_types(include_str!("routines.sql"))
}

/// Puts the query for a function's types in the place of `$TYPES`.
pub(crate) fn with_types(query: &str) -> String {
    without_comments(query).replace("$TYPES", &without_comments(include_str!("routine-types.sql")))
}

impl Routines {
    /// Reads every function.
    pub async fn read_all(sql: &mut Connection) -> Result<Routines> {
        Routines::read(sql, "true").await
    }

    async fn read(sql: &mut Connection, condition: &str) -> Result<Routines> {
        let digests = sql.of_own_objects(&digests()).await?;
        let query = format!("SELECT json_build_array(oid::int8, it) FROM ({digests}) AS it WHERE {condition}");
        let mut routines = BTreeMap::new();
        sql.ask_rows_of_names(&query, |(oid, listed)| _ = routines.insert(oid, listed)).await?;
        Ok(Routines(routines))
    }

    /// Reads again the functions that use a changed type or relation. Returns whether any differs.
    pub async fn read_users(&mut self, sql: &mut Connection, is_changed: impl Fn(&Oid) -> bool) -> Result<bool> {
        let users = self.0.iter().filter(|(_, listed)| listed.uses.iter().any(&is_changed));
        let users = Vec::from_iter(users.map(|(&oid, _)| oid));
        if users.is_empty() {
            return Ok(false);
        }
        let new = Routines::read(sql, &format!("oid = ANY ({}::oid[])", array(&users))).await?.0;
        let is_different = new != users.iter().filter_map(|oid| self.0.remove_entry(oid)).collect();
        self.0.extend(new);
        Ok(is_different)
    }

    /// The functions as the overrides list them.
    pub fn by_name(&self) -> BTreeMap<String, BTreeSet<RoutineEntry>> {
        let mut by_name = BTreeMap::<_, BTreeSet<_>>::new();
        for Listed { name, entry, .. } in self.0.values() {
            by_name.entry(name.clone()).or_default().insert(entry.clone());
        }
        by_name
    }
}
