//! Keeps the defaults of excluded columns out of the mirror.
//!
//! The mirror's snapshot may be ahead of the judge. So a column that has an excluded name is withheld until the judge
//! has found it to be a namesake that is replicated, and its shard is then read again.

use freshet_translate::pgoutput::Oid;
use freshet_translate::protections::KeptOff;
use postgres_protocol::escape::escape_literal;
use serde::{Deserialize, Serialize};

use crate::Source;
use crate::connection::array;

/// The columns whose defaults one reading leaves out.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Withheld {
    judged: KeptOff,
    /// Those in `--exclude-columns`, as literals.
    names: Vec<String>,
}

impl Withheld {
    pub fn of(source: &Source) -> Withheld {
        let names = source.excluded_columns.iter().map(|it| escape_literal(&it.column)).collect();
        Withheld { judged: source.seen.judged_columns.latest(), names }
    }

    /// The tables of which another reading withholds other columns.
    pub fn differences<'a>(&'a self, other: &'a Withheld) -> impl Iterator<Item = Oid> {
        let (ours, theirs) = (&self.judged.0, &other.judged.0);
        ours.keys()
            .chain(theirs.keys())
            .filter(|column| ours.get(column) != theirs.get(column))
            .map(|&(table, _)| table)
    }

    /// SQL for whether a row of `pg_attribute` is of such a column. A generated one has no default.
    pub fn column(&self) -> String {
        if self.names.is_empty() && self.judged.0.is_empty() {
            return "false".into();
        }
        let [excluded, shown] = [false, true].map(|is_shown| {
            let columns = self.judged.0.iter().filter(|(_, name)| name.is_empty() == is_shown);
            let columns = array(columns.map(|(&(table, number), _)| u64::from(table) << 16 | u64::from(number)));
            format!("(attrelid::int8 << 16 | attnum) = ANY ({columns}::int8[])")
        });
        let names = self.names.join(", ");
        format!("(attgenerated = '' AND ({excluded} OR attname = ANY (ARRAY[{names}]::name[]) AND NOT {shown}))")
    }

    /// SQL for whether a row of `pg_attrdef` is of such a column.
    pub fn default_of_column(&self) -> String {
        format!("EXISTS (SELECT FROM pg_attribute WHERE attrelid = adrelid AND attnum = adnum AND {})", self.column())
    }
}
