//! The expressions that only the server can print: those of generated columns, of indexes and of
//! partition keys.
//!
//! An expression is never altered, but only replaced by one with another oid. Its columns come as
//! numbers. So its text is fetched once, and stays right through every rename of those.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{Judge, Judging};
use crate::pgoutput::Oid;
use crate::schema::ColumnNumber;
use crate::system_catalog::rows::{PgAttrdef, PgAttribute, PgIndex, PgPartitionedTable};
use crate::system_catalog::{Touched, View};

/// All that the server has printed for a judge.
pub(crate) type Texts = BTreeMap<TextKey, Expressions>;

/// Names the expressions of one object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TextKey {
    pub table: Oid,
    pub kind: TextKind,
    /// The oid of the row in `pg_attrdef`, of the index, or of the partitioned table.
    pub oid: Oid,
}

/// What has expressions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TextKind {
    GeneratedColumn,
    Index,
    PartitionKey,
}

/// What the server has printed of one object. A text is `None` if it is absent or cannot be had.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Expressions {
    /// Those of a key have commas between them.
    pub(super) values: Option<Vec<Token>>,
    pub(super) predicate: Option<Vec<Token>>,
    /// Every column that a key's expressions or its predicate mention.
    pub(super) columns: Vec<ColumnNumber>,
    /// It may name one of the database's own types or functions, which can be renamed.
    names_objects: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum Token {
    Column(i16),
    Text(String),
}

impl Judge {
    /// The texts that have been learned, and are still right.
    pub(crate) fn texts(&self) -> &Texts {
        &self.texts
    }

    /// Takes the server's answer for one of the [wanted texts](Judging::wanted_texts).
    pub fn learn(&mut self, key: TextKey, mut expressions: Expressions) {
        for tokens in [&mut expressions.values, &mut expressions.predicate].into_iter().flatten() {
            tokens.dedup_by(|next, last| {
                let (Token::Text(last), Token::Text(next)) = (last, next) else { return false };
                last.push_str(next);
                true
            });
            tokens.shrink_to_fit();
        }
        self.texts.insert(key, expressions);
    }

    /// Forgets the texts of objects that are gone, and those that may now be printed otherwise.
    pub(super) fn forget_outdated_texts(&mut self, view: View, touched: &Touched, affected: &mut BTreeSet<Oid>) {
        if touched.has_renamed_schema || touched.has_altered_type || touched.has_changed_routine {
            affected.extend(self.texts.iter().filter(|(_, text)| text.names_objects).map(|(key, _)| key.table));
        }
        let exists = |key: &TextKey| match key.kind {
            TextKind::GeneratedColumn => view.of::<PgAttrdef>(key.table).iter().any(|it| it.oid == key.oid),
            TextKind::Index => view.of::<PgIndex>(key.table).iter().any(|it| it.indexrelid == key.oid),
            TextKind::PartitionKey => view.get::<PgPartitionedTable>(key.table).is_some(),
        };
        for &table in affected.iter() {
            self.texts.extract_if(keys_of(table), |key, text| text.names_objects || !exists(key)).for_each(drop);
        }
    }
}

fn keys_of(table: Oid) -> RangeInclusive<TextKey> {
    let key = |kind, oid| TextKey { table, kind, oid };
    key(TextKind::GeneratedColumn, 0)..=key(TextKind::PartitionKey, Oid::MAX)
}

impl Judging<'_> {
    /// The texts that a table needs and that have not been learned. Until they are, it is judged to
    /// lack those indexes and bounds, and replicas refuse to read those generated columns.
    pub fn wanted_texts(&mut self, table: Oid) -> Vec<TextKey> {
        let (view, mut wanted) = (self.view, Vec::new());
        let defaults = view.of::<PgAttrdef>(table);
        let columns = if defaults.is_empty() { Vec::new() } else { view.of::<PgAttribute>(table) };
        for column in columns.iter().filter(|column| !self.is_sent(column)) {
            let default = defaults.iter().find(|default| default.adnum == column.attnum);
            wanted.extend(default.map(|default| (TextKind::GeneratedColumn, default.oid)));
        }
        for index in view.of::<PgIndex>(table).iter().filter(|it| it.indpred.0 || it.indkey.contains(&0)) {
            wanted.push((TextKind::Index, index.indexrelid));
        }
        if view.get::<PgPartitionedTable>(table).is_some_and(|key| key.partattrs.contains(&0)) {
            wanted.push((TextKind::PartitionKey, table));
        }
        let keys = wanted.into_iter().map(|(kind, oid)| TextKey { table, kind, oid });
        keys.filter(|key| !self.judge.texts.contains_key(key) && self.is_chosen(table)).collect()
    }

    /// An expression as SQL over these columns. `None` if it has a byte that is no character.
    pub(super) fn spell(&self, tokens: &[Token], columns: &[PgAttribute]) -> Option<String> {
        let spell = |token: &Token| match token {
            Token::Text(text) => Some(text.clone()),
            Token::Column(number) => {
                let at = columns.binary_search_by_key(number, |column| column.attnum).ok()?;
                Some(self.judge.facts.quote(&columns[at].attname))
            }
        };
        tokens.iter().map(spell).collect::<Option<String>>().filter(|sql| !self.judge.facts.has_marks(sql))
    }
}
