//! What the operator has chosen to follow, and to keep off the replicas. It travels in the catalog, so a decoder that
//! starts again, or takes over, can hold its own flags against those that the stream was made with.
//!
//! Invariant: a protection stays until a person lifts it on purpose. Leaving a flag out lifts nothing: that takes
//! `--lift`. A lone decoder may also be told outright to follow more, as by a longer `--tables`. One of two may not, since
//! that is also how it looks when only its partner has been told to follow less.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::TableName;
use crate::name::quoted;

/// What `--lift` calls the protection of tables with row security.
pub const ROW_SECURITY: &str = "row-security";

/// The default protects nothing. Tables are named as replicas spell them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choices {
    pub tables: Option<BTreeSet<String>>,
    pub publication: Option<String>,
    pub excluded: BTreeSet<String>,
    pub excluded_columns: BTreeSet<ColumnName>,
    pub heeds_row_security: bool,
    /// In a stream, how its last copy of all tables was followed. That says whose a logical slot is.
    pub reads_wal: bool,
    /// Whether tables with row security are replicated, for replicas to apply their policies. 0.1.0 set them aside.
    #[serde(default)]
    pub follows_policies: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ColumnName {
    /// This and `table` are empty for a column that is meant in every table.
    pub schema: String,
    pub table: String,
    pub column: String,
}

impl Choices {
    /// Whether these may follow `earlier`. If not, says what would flow, and what to do. `lifted` is from `--lift`.
    pub fn check_keep(&self, earlier: &Choices, lifted: &[String], is_alone: bool) -> Result<(), String> {
        let mut lost = self.lost_since(earlier, is_alone);
        lost.retain(|protection| !lifted.contains(protection));
        if lost.is_empty() {
            return Ok(());
        }
        Err(format!(
            "these settings would send the replicas what has been kept off them; \
             give {} as before, or if that is what you want, pass --lift '{}'",
            self.other_flags(earlier).join(" and "),
            lost.join(",").replace('\'', r"'\''")
        ))
    }

    /// A digest of the choices that keep something off the replicas, if any does.
    pub fn digest(&self) -> Option<u64> {
        let flags = |it: &Choices| {
            postcard::to_stdvec(&(&it.tables, &it.publication, &it.excluded, &it.excluded_columns))
                .expect("choices are plain data")
        };
        let mut ours = flags(self);
        ours.extend(self.keeps_guarded_tables_off().then_some(1));
        (ours != flags(&Choices::default())).then(|| xxh3_64(&ours))
    }

    /// Whether tables with row security are set aside, as in a stream that 0.1.0 began.
    pub fn keeps_guarded_tables_off(&self) -> bool {
        self.heeds_row_security && !self.follows_policies
    }

    /// For a new session. Only a copy of all tables changes the front end.
    pub fn take_up(&mut self, now: Choices) {
        *self = Choices { reads_wal: self.reads_wal, ..now };
    }

    /// The flags in which the two differ.
    pub fn other_flags(&self, other: &Choices) -> Vec<&'static str> {
        let flags = [
            (self.tables != other.tables, "--tables"),
            (self.publication != other.publication, "--publication"),
            (self.excluded != other.excluded, "--exclude"),
            (self.excluded_columns != other.excluded_columns, "--exclude-columns"),
            (self.heeds_row_security != other.heeds_row_security, "--ignore-row-security"),
            (self.reads_wal != other.reads_wal, "--read"),
        ];
        flags.into_iter().filter_map(|(differs, flag)| differs.then_some(flag)).collect()
    }

    /// Each as `--lift` names it.
    fn lost_since(&self, earlier: &Choices, is_alone: bool) -> Vec<String> {
        let selects = |it: &Choices| it.tables.is_some() || it.publication.is_some();
        let is_within = match (&self.tables, &earlier.tables) {
            (Some(tables), Some(earlier)) => tables.is_subset(earlier),
            _ => self.publication.is_some() && self.publication == earlier.publication,
        };
        let is_wider = selects(earlier) && !is_within && !(is_alone && selects(self));
        let shows_rows = earlier.heeds_row_security && !self.heeds_row_security && !is_alone;
        let is_covered = |column: &ColumnName| {
            self.excluded_columns.iter().any(|it| it == column || it.table.is_empty() && it.column == column.column)
        };
        let tables = earlier.excluded.difference(&self.excluded).map(|table| format!("exclude={table}"));
        let columns = earlier.excluded_columns.iter().filter(|column| !is_covered(column));
        (is_wider.then(|| "tables".into()).into_iter())
            .chain(shows_rows.then(|| ROW_SECURITY.into()))
            .chain(tables)
            .chain(columns.map(|column| format!("exclude-columns={column}")))
            .collect()
    }
}

impl fmt::Display for ColumnName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.table.is_empty() {
            write!(f, "{}.", TableName::new(&self.schema, &self.table))?;
        }
        f.write_str(&quoted(&self.column))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lone_decoder_follows_more_by_naming_it() {
        let of = |tables: &[&str]| Choices {
            tables: Some(tables.iter().map(|&table| table.into()).collect()),
            heeds_row_security: true,
            ..Choices::default()
        };
        let (one, two) = (of(&["a"]), of(&["a", "b"]));
        let published = Choices { tables: None, publication: Some("p".into()), ..one.clone() };
        let unguarded = Choices { heeds_row_security: false, ..one.clone() };
        for (choices, lost) in [(&two, "tables"), (&published, "tables"), (&unguarded, "row-security")] {
            assert_eq!([true, false].map(|is_alone| choices.lost_since(&one, is_alone).concat()), ["", lost]);
        }
        assert!(one.lost_since(&two, false).is_empty() && published.lost_since(&published, false).is_empty());
        assert_eq!(Choices { publication: None, ..published.clone() }.lost_since(&published, true), ["tables"]);
    }
}
