//! Keeps the defaults, checks and comments of excluded tables and columns out of the mirror. Their names stay, so that
//! a query of one is refused as such.
//!
//! The mirror's snapshot may be ahead of the judge. So a column that has an excluded name is withheld until the judge
//! has found it to be a namesake that is replicated, and its shard is then read again. So is a table that has an
//! excluded name, or lies beneath one.

use std::collections::BTreeSet;

use freshet_translate::pgoutput::Oid;
use freshet_translate::protections::KeptOff;
use freshet_types::TableName;
use postgres_protocol::escape::escape_literal;
use serde::{Deserialize, Serialize};

use crate::Source;
use crate::connection::array;

/// The tables and columns whose texts one reading leaves out.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Withheld {
    judged: KeptOff,
    /// Those in `--exclude-columns`, as literals.
    names: Vec<String>,
    judged_tables: BTreeSet<Oid>,
    /// Those in `--exclude`, as rows of a schema's and a table's literal.
    table_names: Vec<String>,
}

impl Withheld {
    pub fn of(source: &Source) -> Withheld {
        let names = source.excluded_columns.iter().map(|it| escape_literal(&it.column)).collect();
        let row = |it: TableName| format!("({}, {})", escape_literal(&it.schema), escape_literal(&it.table));
        let table_names = source.excluded.iter().filter_map(|name| TableName::parse(name)).map(row).collect();
        let judged_tables = source.choices().excluded.into_iter();
        let judged_tables = judged_tables.flat_map(|flag| source.seen.excluded_tables.named_by(&flag)).collect();
        Withheld { judged: source.seen.judged_columns.latest(), names, judged_tables, table_names }
    }

    /// The tables of which another reading withholds more or less.
    pub fn differences<'a>(&'a self, other: &'a Withheld) -> impl Iterator<Item = Oid> {
        let (ours, theirs) = (&self.judged.0, &other.judged.0);
        ours.keys()
            .chain(theirs.keys())
            .filter(|column| ours.get(column) != theirs.get(column))
            .map(|&(table, _)| table)
            .chain(self.judged_tables.symmetric_difference(&other.judged_tables).copied())
    }

    /// SQL for whether `oid` is that of an excluded table.
    fn table(&self, oid: &str) -> String {
        if self.table_names.is_empty() {
            return "false".into();
        }
        let (judged, names) = (array(&self.judged_tables), self.table_names.join(", "));
        format!(
            "{oid} = ANY (ARRAY(
                 WITH RECURSIVE excluded (member) AS (
                     SELECT unnest({judged}::oid[])
                     UNION SELECT named.oid FROM (VALUES {names}) AS flag (schema, name)
                         JOIN pg_namespace ON nspname = flag.schema::name
                         JOIN pg_class AS named ON named.relname = flag.name::name AND named.relnamespace = pg_namespace.oid
                     UNION SELECT inhrelid FROM excluded JOIN pg_inherits ON inhparent = member
                         JOIN pg_class AS part ON part.oid = inhrelid AND part.relispartition
                 )
                 SELECT member FROM excluded
             ))"
        )
    }

    /// SQL for whether a row of `pg_attribute` is of an excluded column.
    fn column(&self) -> String {
        if self.names.is_empty() && self.judged.0.is_empty() {
            return "false".into();
        }
        let [excluded, shown] = [false, true].map(|is_shown| {
            let columns = self.judged.0.iter().filter(|(_, name)| name.is_empty() == is_shown);
            let columns = array(columns.map(|(&(table, number), _)| u64::from(table) << 16 | u64::from(number)));
            format!("(attrelid::int8 << 16 | attnum) = ANY ({columns}::int8[])")
        });
        let names = self.names.join(", ");
        format!("({excluded} OR attname = ANY (ARRAY[{names}]::name[]) AND NOT {shown})")
    }

    /// SQL for whether the table is excluded, or any of its columns that meets the condition.
    fn table_or_column(&self, table: &str, condition: &str) -> String {
        let of_column = match self.column().as_str() {
            "false" => "false".into(),
            column => {
                format!("EXISTS (SELECT FROM pg_attribute WHERE attrelid = {table} AND {condition} AND {column})")
            }
        };
        format!("({} OR {of_column})", self.table(table))
    }

    /// SQL for whether a row of `pg_attribute` has a default that is withheld. A generated column's expression is one.
    pub fn stored_default(&self) -> String {
        format!("({} OR {})", self.table("attrelid"), self.column())
    }

    /// SQL for whether a row of `pg_constraint` is on an excluded table or column. Zero stands for the whole row.
    fn constraint(&self) -> String {
        self.table_or_column("conrelid", "(attnum = ANY (conkey) OR 0 = ANY (conkey))")
    }

    /// SQL for whether a row of this catalog is withheld.
    pub fn row_of(&self, catalog: &str) -> String {
        match catalog {
            "pg_attrdef" => format!(
                "EXISTS (SELECT FROM pg_attribute WHERE attrelid = adrelid AND attnum = adnum AND {})",
                self.stored_default()
            ),
            "pg_constraint" => format!("(contype = 'c' AND {})", self.constraint()),
            "pg_description" => format!(
                "(classoid = 'pg_class'::regclass AND {} OR classoid = 'pg_constraint'::regclass
                  AND EXISTS (SELECT FROM pg_constraint WHERE pg_constraint.oid = objoid AND {}))",
                self.table_or_column("objoid", "attnum = objsubid"),
                self.constraint()
            ),
            _ => "false".into(),
        }
    }

    /// SQL for `relchecks` in a row of `pg_class`. pg_dump fails unless it finds so many checks.
    pub fn check_count(&self) -> String {
        if self.table_names.is_empty() && self.column() == "false" {
            return "relchecks".into();
        }
        let withheld = self.row_of("pg_constraint");
        format!(
            "CASE WHEN relchecks = 0 THEN relchecks ELSE
                 relchecks - (SELECT count(*) FROM pg_constraint WHERE conrelid = pg_class.oid AND {withheld})::int2 END"
        )
    }
}
