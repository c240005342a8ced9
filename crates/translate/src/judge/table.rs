//! Gathers all that the catalog says of one chosen table: its columns, its indexes and its key.

use std::sync::Arc;

use freshet_pgwal::Version;
use freshet_pgwal::print::Printer;
use freshet_pgwal::toast::decompress;
use freshet_pgwal::tuple::Stored;
use freshet_pgwal::value::Elements;
use tracing::warn;

use super::Judging;
use super::choice::{Candidate, has_rows};
use super::kept_off::Withheld;
use super::lapses::key_history;
use super::texts::{TextKey, TextKind};
use super::typing::Typing;
use crate::characters::Encoding;
use crate::choices::ColumnName;
use crate::pgoutput::Oid;
use crate::schema::{Attribute, ColumnNumber, KeyHistory, MISSING_BYTES_MAX, Storage, TableSchema};
use crate::system_catalog::MissingValue;
use crate::system_catalog::rows::{
    FIRST_UNPINNED_OID, PgAttrdef, PgAttribute, PgClass, PgConstraint, PgDatabase, PgIndex,
};
use crate::types::{Kind, forms};

/// A chosen table, before it is judged fit or not.
pub(super) struct Table<'a> {
    pub candidate: Arc<Candidate>,
    /// Those that have not been dropped.
    pub columns: Vec<Column<'a>>,
    pub indexes: Vec<PgIndex>,
    /// Those of them that have [lapsed](super::lapses).
    pub lapsed: Vec<PgClass>,
    /// The replica identity. Under `FULL`, any index will do that could have been it.
    pub key: Option<PgIndex>,
    /// The name of a child that `--exclude` leaves out.
    pub excluded_child: Option<String>,
}

pub(super) struct Column<'a> {
    pub row: &'a PgAttribute,
    pub typing: Arc<Typing>,
    /// The stream has its values.
    pub is_sent: bool,
    /// From 18, `NOT NULL` can be `NOT VALID`, and old rows may then hold NULL.
    pub is_never_null: bool,
    pub withheld: Option<Withheld<'a>>,
    /// Its type holds private rows, and no flag says what is to become of it.
    pub is_private: bool,
}

impl Column<'_> {
    pub fn is_excluded(&self) -> bool {
        self.withheld.is_some() || self.is_private
    }

    /// Whether `=` finds PostgreSQL's own operator for it. It finds none for a domain over an enum, and a cast
    /// may give it a second one.
    fn has_plain_equality(&self) -> bool {
        match &*self.typing.types {
            _ if self.row.atttypid < FIRST_UNPINNED_OID => true,
            [only] if only.kind == Kind::Enum => !only.has_own_cast,
            types => !types.is_empty() && types.iter().all(|it| it.kind == Kind::Domain),
        }
    }
}

impl Table<'_> {
    /// Whether each of these numbers is that of a column for which `holds` is true.
    pub fn all_of(&self, numbers: &[i16], holds: impl Fn(&Column) -> bool) -> bool {
        let at = |number| self.columns.binary_search_by_key(number, |column| column.row.attnum);
        numbers.iter().all(|number| at(number).is_ok_and(|at| holds(&self.columns[at])))
    }

    /// Whether an index tells all rows apart at every moment by these columns of it, which are sent.
    pub fn can_identify(&self, index: &PgIndex, numbers: &[i16]) -> bool {
        self.lapsed.iter().all(|it| it.oid != index.indexrelid) && self.identifies_new_rows(index, numbers)
    }

    /// The same, but only of the rows that the index has.
    fn identifies_new_rows(&self, index: &PgIndex, numbers: &[i16]) -> bool {
        let is_kept_up = index.indisvalid && index.indisready;
        let is_always_unique = index.indisunique && index.indimmediate && is_kept_up && !index.indpred.0;
        is_always_unique && self.all_of(numbers, |it| it.is_sent && it.is_never_null && !it.typing.prints_ambiguously)
    }

    /// Whether a copy can look up each row in an index by a plain `=`, which runs no user's code.
    fn can_be_probed(&self, index: &PgIndex) -> bool {
        let mut parts = index.key_columns().iter().zip(&index.indclass).zip(&index.indcollation);
        let is_plain = |((&number, &class), &collation)| {
            let fits = |it: &Column| it.has_plain_equality() && it.row.attcollation == collation;
            class < FIRST_UNPINNED_OID && self.all_of(&[number], fits)
        };
        // With `indcheckxmin`, the planner may scan the table for each row instead.
        !index.indcheckxmin && self.identifies_new_rows(index, index.key_columns()) && parts.all(is_plain)
    }

    /// Among equals it keeps to the `former` columns, since another key would cost a copy. A table
    /// that cannot be followed without a key may have a [doubted](TableSchema::doubted_key) one.
    fn find_key(&self, former: &[ColumnNumber], reads_wal: bool) -> Option<PgIndex> {
        let class = &self.candidate.class;
        let is_identity = |index: &&PgIndex| match (class.relkind, class.relreplident) {
            (b'm', _) => false,
            (b'p', _) | (_, b'd') => index.indisprimary,
            (_, b'i') => index.indisreplident,
            (_, identity) => identity == b'f',
        };
        let needs_key = !reads_wal && class.relreplident != b'f';
        let is_fit = |it: &&PgIndex| self.can_identify(it, it.key_columns()) || needs_key && self.can_be_probed(it);
        let fit = self.indexes.iter().filter(is_identity).filter(is_fit);
        let is_other =
            |it: &PgIndex| it.key_columns().iter().map(|&number| number as ColumnNumber).ne(former.iter().copied());
        fit.min_by_key(|index| (!index.indisprimary, is_other(index), index.indexrelid)).cloned()
    }
}

impl Judging<'_> {
    /// The schema of a table, whether or not it can be followed. `None` unless it is chosen.
    pub fn table(&mut self, oid: Oid) -> Option<TableSchema> {
        let (view, candidate) = (self.view, self.candidate(oid).filter(|table| table.is_chosen)?);
        let (rows, constraints) = (view.of::<PgAttribute>(oid), view.of::<PgConstraint>(oid));
        let mut columns = Vec::new();
        for row in rows.iter().filter(|row| !row.attisdropped) {
            let (typing, withheld) =
                (self.typing(row.atttypid), self.withheld(&candidate.class, Some(&candidate), row));
            let is_decided = withheld == Some(Withheld::Named) || candidate.columns.lifted.contains(&row.attname);
            let is_private = typing.private_rows.is_some() && !is_decided;
            let is_unchecked = constraints.iter().any(|it| it.contype == b'n' && it.conkey.0 == [row.attnum]);
            let (is_sent, is_never_null) = (self.is_sent(row), row.attnotnull && !is_unchecked);
            columns.push(Column { row, typing, is_sent, is_never_null, withheld, is_private });
        }
        let (mut children, mut excluded_children) = (Vec::new(), Vec::new());
        for link in self.children(oid) {
            let Some(child) = self.candidate(link.inhrelid) else { continue };
            children.push((link.inhrelid, link.xmin));
            excluded_children.extend(child.is_excluded.then(|| self.name_of(&child.class)));
        }
        let excluded_child = excluded_children.into_iter().min();
        let indexes = view.of(oid);
        let lapsed =
            if has_rows(&candidate.class) { self.lapsed_among(&candidate.class, &indexes) } else { Vec::new() };
        let mut table = Table { candidate, columns, indexes, lapsed, key: None, excluded_child };
        let former = self.judge.precedent.keys.get(&oid).map_or(&[][..], |former| &former.columns);
        table.key = table.find_key(former, self.judge.rules.choices.reads_wal);

        let key_oid = table.key.as_ref().map_or(0, |key| {
            constraints
                .iter()
                .find(|it| it.contype != b'f' && it.conindid == key.indexrelid)
                .map_or(key.indexrelid, |it| it.oid)
        });
        let mut schema = TableSchema { children, key_oid, ..self.describe(&table, &rows) };
        if !matches!(self.judge.facts.encoding, Encoding::Utf8) {
            schema.set_aside_if_misnamed();
        }
        if self.judge.rules.choices.reads_wal {
            schema.refuse_unreadable_columns();
        }
        schema.set_aside_if_too_large();
        schema.columns.put_away();
        Some(schema)
    }

    /// Whether the stream has a column's values. From 18 a publication can send stored generated
    /// columns, and the decoder's own does. The WAL has them all.
    pub(super) fn is_sent(&self, column: &PgAttribute) -> bool {
        let is_published = match &self.publication {
            Some(publication) => publication.pubgencols == b's',
            None => self.judge.facts.major_version >= 18,
        };
        column.attgenerated == 0 || column.attgenerated == b's' && (is_published || self.judge.rules.choices.reads_wal)
    }

    /// All of a schema but its children and its key's oid. `rows` has the dropped columns too.
    fn describe(&self, table: &Table, rows: &[PgAttribute]) -> TableSchema {
        let Candidate { class, schema, membership, .. } = &*table.candidate;
        let reads_wal = self.judge.rules.choices.reads_wal;
        let (defaults, mut sent, mut computed) = (self.view.of::<PgAttrdef>(class.oid), Vec::new(), Vec::new());
        for column in &table.columns {
            if column.withheld == Some(Withheld::NewNamesake) {
                warn_of_namesake(&table.candidate, column);
            }
            let default = defaults.iter().find(|it| it.adnum == column.row.attnum).map(|it| it.oid);
            if column.is_sent {
                sent.push(self.attribute(column, default));
            } else {
                let key = default.map(|oid| TextKey { table: class.oid, kind: TextKind::GeneratedColumn, oid });
                let sql = key.and_then(|key| self.spell(self.judge.texts.get(&key)?.values.as_ref()?, rows));
                computed.push((self.attribute(column, default), sql));
            }
        }
        let is_materialized_view = class.relkind == b'm';
        let storage = || Storage {
            tablespace: match class.reltablespace {
                0 => self.view.get::<PgDatabase>(self.judge.facts.database).unwrap_or_default().dattablespace,
                own => own,
            },
            shapes: rows.iter().map(PgAttribute::shape).collect(),
            key_altered_by: table.key.as_ref().map_or(0, |key| key.xmin),
        };
        TableSchema {
            oid: class.oid,
            schema: schema.nspname.clone(),
            table: class.relname.clone(),
            altered_by: class.xmin,
            schema_altered_by: schema.xmin,
            file: (class.relkind != b'p').then_some(class.relfilenode),
            columns: sent.into(),
            computed,
            columns_numbered: class.relnatts as ColumnNumber,
            key: table.key.iter().flat_map(PgIndex::key_columns).map(|&number| number as ColumnNumber).collect(),
            key_oid: 0,
            logs_whole_rows: if is_materialized_view { !reads_wal } else { class.relreplident == b'f' },
            children: Vec::new(),
            memberships: match reads_wal {
                true => Vec::from_iter(has_rows(class).then(|| "wal".into())),
                // Its rows change only with a refresh, and each of those writes its row of `pg_class`.
                false if is_materialized_view => vec![format!("as refreshed by {}", class.xmin)],
                false => membership.ways.clone(),
            },
            is_listed: membership.is_listed,
            is_owned: self.rights.has_those_of(class.relowner),
            obstacle: self.obstacle(table),
            storage: (reads_wal && has_rows(class)).then(storage),
            is_materialized_view,
            awaits_identity: false,
            key_history: match has_rows(class) {
                true => key_history(self.view, table.key.as_ref(), &table.indexes, &table.lapsed),
                false => KeyHistory::default(),
            },
        }
    }

    fn attribute(&self, column: &Column, default: Option<Oid>) -> Attribute {
        let Column { row, typing, .. } = column;
        // If one that is kept off is renamed, its table is set aside, and we remember the name that excluded it.
        let name = if let Some(Withheld::Formerly(name)) = column.withheld { name } else { &row.attname };
        Attribute {
            number: row.attnum as ColumnNumber,
            name: name.into(),
            type_oid: row.atttypid,
            type_modifier: row.atttypmod,
            collation: self.collation_name(row.attcollation),
            altered_by: row.xmin,
            default_oid: default.filter(|_| row.atthasdef && row.attgenerated != b'v'),
            is_generated: row.attgenerated != 0,
            is_excluded: column.is_excluded(),
            // One that cannot be read counts as too long, so a copy finds out whether any row has it.
            missing: (row.atthasmissing && !column.is_excluded() && row.attmissingval != MissingValue::None)
                .then(|| self.missing_text(column).unwrap_or_else(|| "?".repeat(MISSING_BYTES_MAX + 1))),
            may_toast_missing: row.atthasmissing && row.attlen == -1 && row.attmissingval.is_long(),
            types: typing.types.clone(),
            type_parts: typing.parts.clone(),
            unreadable_type: None,
        }
    }

    fn missing_text(&self, Column { row, typing, .. }: &Column) -> Option<String> {
        let array = match &row.attmissingval {
            MissingValue::Printed { text, .. } if !self.judge.facts.has_marks(text) => return Some(text.clone()),
            MissingValue::Stored(array) => array,
            _ => return None,
        };
        let version = Version::new(self.judge.facts.major_version)?;
        let printer = Printer::new(version, row.atttypid, forms(&typing.types).ok()?);
        let text = match Elements::of(array).ok()?.values.next(row.shape()).ok()?? {
            Stored::Plain(bytes) => printer.print(bytes),
            Stored::Compressed(bytes) => printer.print(&decompress(bytes).ok()?),
            Stored::External(_) => return None,
        };
        Some(text.ok()?.chars().take(MISSING_BYTES_MAX + 1).collect())
    }
}

fn warn_of_namesake(table: &Candidate, column: &Column) {
    let (schema, table, column) =
        (table.schema.nspname.clone(), table.class.relname.clone(), column.row.attname.clone());
    let name = ColumnName { schema, table, column };
    warn!(
        "the new column {name} is kept off the replicas, because --exclude-columns has its name for another \
         table; if they may show it, restart the decoder once with --lift exclude-columns={name}"
    );
}
