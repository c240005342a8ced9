//! What the operator has asked for, and what is known of the server beside its catalog.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_types::TableName;
use serde::Deserialize;

use crate::characters::Encoding;
use crate::choices::{Choices, ColumnName};
use crate::pgoutput::Oid;
use crate::protections::{ExcludedColumns, ExcludedTables};

/// The operator's flags, with each name as the source's catalog would have it.
pub struct Rules {
    /// As they were typed.
    pub(super) choices: Choices,
    /// The one that is given, or the decoder's own if the stream needs one.
    pub(super) publication: Option<String>,
    pub(super) tables: Option<BTreeSet<TableName<'static>>>,
    pub(super) excluded: BTreeSet<TableName<'static>>,
    /// Tables that have had one of those names, or have been partitions of such a table.
    pub(super) once_excluded: Arc<ExcludedTables>,
    /// Where the judge tells of its decisions about columns.
    pub(super) judged_columns: Arc<ExcludedColumns>,
    /// `--lift` releases these from their past, with their partitions.
    pub(super) lifted_tables: BTreeSet<TableName<'static>>,
    pub(super) excluded_columns: Vec<ColumnName>,
    pub(super) lifted_columns: Vec<ColumnName>,
}

impl Rules {
    /// `lifted` is all of `--lift`, and `lifted_columns` are the columns in it.
    /// `cut` shortens a name to 63 bytes of the source's encoding,
    /// as the source did when the object was made.
    pub fn new(
        choices: Choices,
        once_excluded: Arc<ExcludedTables>,
        lifted: &[String],
        lifted_columns: &[ColumnName],
        own_publication: &str,
        mut cut: impl FnMut(&str) -> String,
    ) -> Rules {
        let publication = choices.publication.as_deref().or((!choices.reads_wal).then_some(own_publication));
        let publication = publication.map(&mut cut);
        let mut parse = |names: &BTreeSet<String>| {
            let names = names.iter().filter_map(|name| TableName::parse(name));
            names.map(|name| TableName::new(cut(&name.schema), cut(&name.table))).collect()
        };
        let (tables, excluded) = (choices.tables.as_ref().map(&mut parse), parse(&choices.excluded));
        let lifted_tables = parse(&lifted.iter().filter_map(|it| Some(it.strip_prefix("exclude=")?.into())).collect());
        let mut cut_column =
            |it: &ColumnName| ColumnName { schema: cut(&it.schema), table: cut(&it.table), column: cut(&it.column) };
        let excluded_columns = choices.excluded_columns.iter().map(&mut cut_column).collect();
        let lifted_columns = lifted_columns.iter().map(cut_column).collect();
        Rules {
            choices,
            publication,
            tables,
            excluded,
            once_excluded,
            judged_columns: Arc::default(),
            lifted_tables,
            excluded_columns,
            lifted_columns,
        }
    }

    /// The same rules, for a judge that tells `judged_columns` of all that it [remembers](super::Judge::remember).
    pub fn telling(self, judged_columns: Arc<ExcludedColumns>) -> Rules {
        Rules { judged_columns, ..self }
    }

    pub(super) fn is_given_publication(&self) -> bool {
        self.choices.publication.is_some()
    }

    pub(super) fn owns_publication(&self) -> bool {
        !self.is_given_publication() && !self.choices.reads_wal
    }
}

/// What stays the same for as long as a connection to the source lasts.
#[derive(Deserialize)]
pub struct ServerFacts {
    pub major_version: u32,
    pub database: Oid,
    /// The role that the decoder acts as.
    pub user: Oid,
    /// Those that must be quoted as names.
    pub keywords: BTreeSet<String>,
    /// The `lc_monetary` of the decoder's connections.
    pub money_locale: String,
    /// How 123,456,789 and its negative are printed in it.
    pub amounts: (String, String),
    /// Stored values can be read only if so.
    pub is_little_endian: bool,
    #[serde(skip)]
    pub encoding: Encoding,
}

impl ServerFacts {
    /// What the server's `quote_ident` gives.
    pub(super) fn quote(&self, name: &str) -> String {
        if self.keywords.contains(name) { format!("\"{name}\"") } else { freshet_types::name::quoted(name).into() }
    }

    /// Whether a text of the catalog's has a byte that is no character.
    pub(super) fn has_marks(&self, text: &str) -> bool {
        !matches!(self.encoding, Encoding::Utf8) && text.contains(crate::schema::is_mark)
    }
}
