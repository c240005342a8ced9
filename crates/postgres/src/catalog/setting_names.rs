//! Finds the names of the custom settings that the source's views may ask for.
//!
//! A view's stored tree lists every column of every table that it joins, so a search of all views
//! can take minutes. The roles are read along with these names, and must not wait for that. So each
//! version of a view is searched once, and only for a moment at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_translate::pgoutput::{Oid, SourceXid};
use tokio::time::Instant;

use super::without_comments;
use crate::Result;
use crate::connection::{Connection, array};

/// SQL for whether `literal` has the form of a custom setting's name.
pub(super) const IS_NAME: &str =
    r#"length(literal) < 128 AND literal COLLATE "C" ~ '^[A-Za-z_][A-Za-z0-9_]*([.][A-Za-z_][A-Za-z0-9_]*)+$'"#;
/// No further query of a search begins after this long.
const SEARCH_MAX: Duration = Duration::from_secs(1);
/// One query takes trees until they have this size as they are stored, which is compressed.
const STORED_BYTES_AT_ONCE: u64 = 1 << 20;

/// A row of `pg_rewrite`, and its `xmin`.
type RuleVersion = (Oid, SourceXid);

/// The names in each view that has been searched.
#[derive(Default)]
pub(super) struct NamesInViews {
    by_rule: BTreeMap<RuleVersion, Vec<String>>,
    /// Those that the last search had no time for, each with its stored size.
    unsearched: Vec<(RuleVersion, u64)>,
}

/// SQL for the names in the column `tree` of the relation `trees`.
pub(super) fn names_in(trees: &str) -> String {
    without_comments(include_str!("setting-names.sql")).replace("$TREES", trees).replace("$IS_NAME", IS_NAME)
}

impl NamesInViews {
    pub fn names(&self) -> BTreeSet<&str> {
        self.by_rule.values().flatten().map(String::as_str).collect()
    }

    /// Whether every view has been searched, as they were last listed.
    pub fn is_complete(&self) -> bool {
        self.unsearched.is_empty()
    }

    /// Lists the views, and searches the new ones for a moment. The smallest go first.
    pub async fn search(&mut self, sql: &mut Connection) -> Result<()> {
        const LISTING: &str = "
            SELECT coalesce(json_agg(json_build_array(ARRAY[oid::int8, xmin::text::int8], pg_column_size(ev_action))), '[]')
            FROM pg_rewrite WHERE oid >= $FIRST_OWN";
        let (began, listing) = (Instant::now(), sql.of_own_objects(LISTING).await?);
        let listed: Vec<(RuleVersion, u64)> = sql.ask(&listing).await?;
        let current = BTreeSet::from_iter(listed.iter().map(|&(rule, _)| rule));
        self.by_rule.retain(|rule, _| current.contains(rule));
        self.unsearched = listed.into_iter().filter(|(rule, _)| !self.by_rule.contains_key(rule)).collect();
        self.unsearched.sort_unstable_by_key(|&(_, bytes)| std::cmp::Reverse(bytes));
        while !self.is_complete() {
            let mut bytes = 0;
            let fitting = self.unsearched.iter().rev().take_while(|(_, more)| {
                bytes += more;
                bytes - more < STORED_BYTES_AT_ONCE
            });
            let rest = self.unsearched.len() - fitting.count();
            let query = format!(
                "SELECT coalesce(json_object_agg(oid, array_remove(ARRAY({}), NULL)), '{{}}') FROM pg_rewrite WHERE oid = ANY ({})",
                names_in("(SELECT ev_action) AS trees (tree)"),
                array(self.unsearched[rest..].iter().map(|((oid, _), _)| oid))
            );
            // A view that has changed since the listing has another version in the next.
            let mut found: BTreeMap<Oid, Vec<String>> = sql.ask(&query).await?;
            let searched = self.unsearched.drain(rest..);
            self.by_rule.extend(searched.map(|(rule, _)| (rule, found.remove(&rule.0).unwrap_or_default())));
            if began.elapsed() > SEARCH_MAX {
                break;
            }
        }
        Ok(())
    }
}
