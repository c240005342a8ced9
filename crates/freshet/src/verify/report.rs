//! What a comparison found, for a person or as JSON.

use std::collections::BTreeSet;
use std::fmt::{self, Display};

use freshet_monitor::text::table;
use freshet_net::peer::Border;
use freshet_sql::quote::{quote_name, quote_table, quote_value};
use freshet_types::{RefusedColumn, Table};
use serde::Serialize;

use super::{CheckedNode, Span};

#[derive(Serialize)]
pub struct Report {
    pub commit: String,
    /// As the primary has them.
    pub tables: Vec<TableReport>,
    pub skipped: Vec<SkippedTable>,
    /// Replicas do not claim to have these, so their tables are compared without them.
    pub refused_columns: Vec<RefusedColumn>,
    pub replicas: Vec<ReplicaReport>,
    #[serde(skip)]
    pub is_behind_postgres: bool,
}

/// One that is not streaming, so that replicas do not claim to have its rows, or one with a row that they cannot read.
#[derive(Serialize)]
pub struct SkippedTable {
    name: String,
    state: &'static str,
    reason: Option<String>,
}

impl SkippedTable {
    pub(super) fn new(Table { name, state, .. }: &Table) -> SkippedTable {
        SkippedTable { name: name.clone(), state: state.name(), reason: state.reason().map(str::to_owned) }
    }

    /// For a table that a replica defines otherwise at the commit than the decoder does later.
    pub(super) fn changing(table: &Table) -> SkippedTable {
        let reason = Some("it may have been made, emptied, altered or dropped since that commit".into());
        SkippedTable { name: table.name.clone(), state: "changing", reason }
    }

    pub(super) fn unreadable(table: &Table, reason: String) -> SkippedTable {
        SkippedTable { name: table.name.clone(), state: "unreadable", reason: Some(reason) }
    }
}

#[derive(Serialize)]
pub struct TableReport {
    pub name: String,
    pub rows: u64,
    pub checksum: String,
}

#[derive(Default, Serialize)]
pub struct ReplicaReport {
    pub name: String,
    /// Why it could not be compared to the end.
    pub error: Option<String>,
    pub differences: Vec<Difference>,
}

#[derive(Serialize)]
pub struct Difference {
    table: String,
    /// `None` if the table is missing, extra or differently defined.
    range: Option<Range>,
}

#[derive(Serialize)]
struct Range {
    /// Conditions in SQL. A side that is missing is open; a table with no primary key has neither.
    from: Option<String>,
    to: Option<String>,
    /// How many of the primary's rows come before it, in the order of their keys.
    offset: u64,
    primary_rows: u64,
    replica_rows: u64,
}

impl Difference {
    pub(super) fn in_rows(table: &Table, span: &Span, primary_rows: u64, replica_rows: u64) -> Difference {
        let side = |operator, border: &Option<Border>| {
            border.as_ref().filter(|_| !table.primary_key.is_empty()).map(|border| condition(table, operator, border))
        };
        let (from, to) = (side(">=", &span.start), side("<", &span.end));
        let range = Range { from, to, offset: span.offset, primary_rows, replica_rows };
        Difference { table: quote_table(&table.names()), range: Some(range) }
    }
}

fn condition(table: &Table, operator: &str, border: &Border) -> String {
    let columns = || table.primary_key.iter().map(|&index| &table.columns[index]);
    let names: Vec<_> = columns().map(|column| quote_name(&column.name)).collect();
    let values = columns().zip(&border.values).map(|(column, value)| quote_value(value, column.ty));
    match (names.join(", "), values.collect::<Vec<_>>().join(", ")) {
        (name, value) if names.len() == 1 => format!("{name} {operator} {value}"),
        (names, values) => format!("({names}) {operator} ({values})"),
    }
}

impl ReplicaReport {
    /// A range that begins where the last one ends is joined to it.
    pub(super) fn add(&mut self, difference: Difference) {
        let last = self.differences.last_mut().filter(|last| last.table == difference.table);
        match (last.and_then(|last| last.range.as_mut()), difference.range) {
            (Some(last), Some(next)) if last.offset + last.primary_rows == next.offset => {
                last.to = next.to;
                last.primary_rows += next.primary_rows;
                last.replica_rows += next.replica_rows;
            }
            (_, range) => self.differences.push(Difference { range, ..difference }),
        }
    }

    pub(super) fn compare_definitions(&mut self, primary: &CheckedNode, replica: &CheckedNode) {
        let unmatched = primary.tables.iter().chain(&replica.tables).filter(|it| !primary.has(it) || !replica.has(it));
        let names: BTreeSet<_> = unmatched.map(|table| quote_table(&table.names())).collect();
        self.differences.extend(names.into_iter().map(|table| Difference { table, range: None }));
    }
}

impl Report {
    pub fn all_agree(&self) -> bool {
        self.replicas.iter().all(|replica| replica.error.is_none() && replica.differences.is_empty())
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let cells = |it: &TableReport| vec![it.name.clone(), it.rows.to_string(), it.checksum.clone()];
        writeln!(f, "The primary at commit {}:\n", self.commit)?;
        writeln!(f, "{}", table(&["TABLE", "ROWS", "CHECKSUM"], self.tables.iter().map(cells)))?;
        for SkippedTable { name, state, reason } in &self.skipped {
            let because = reason.as_ref().map(|reason| format!(", because {reason}")).unwrap_or_default();
            writeln!(f, "{name} was skipped: {state}{because}")?;
        }
        self.refused_columns.iter().try_for_each(|column| writeln!(f, "{column}, so it was not compared"))?;
        let extent = if self.skipped.is_empty() { "" } else { " in the other tables" };
        // A replica that is emptied copies its neighbour, which has what the decoder sent.
        let remedy = match self.is_behind_postgres {
            true => "run `freshet source recopy` for each of these tables",
            false => "stop it, empty its directory and start it again",
        };
        for ReplicaReport { name, error, differences } in &self.replicas {
            match error {
                Some(error) => writeln!(f, "{name} could not be compared: {error}")?,
                None if !differences.is_empty() => writeln!(f, "{name} differs; {remedy}")?,
                None if self.tables.is_empty() && !self.skipped.is_empty() => {
                    writeln!(f, "{name} had no rows compared")?
                }
                None => writeln!(f, "{name} agrees{extent}")?,
            }
            differences.iter().try_for_each(|difference| writeln!(f, "  {difference}"))?;
        }
        Ok(())
    }
}

impl Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.table)?;
        let Some(Range { from, to, offset, primary_rows, replica_rows }) = &self.range else {
            return f.write_str(" is missing, extra or differently defined");
        };
        match [from, to].into_iter().flatten().map(String::as_str).collect::<Vec<_>>().join(" AND ") {
            open if open.is_empty() => write!(f, " OFFSET {offset} LIMIT {primary_rows}")?,
            conditions => write!(f, " WHERE {conditions}")?,
        }
        write!(f, "  -- rows: {primary_rows} on the primary, {replica_rows} here")
    }
}
