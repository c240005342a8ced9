//! All the indexes of one node. Each table's are bound when they are first asked for, and again
//! whenever its definition has changed.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_env::Env;
use freshet_types::access_paths::{KeyValue, SourceIndex};
use freshet_types::database::View;
use freshet_types::index::IndexId;
use freshet_types::settings::DatabaseSettings;
use freshet_types::{SqlResult, Table, TableId};
use freshet_value::locale::{Assumptions, Collations, Conventions, Encoding, Locale, SourceOverrides};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use super::choices::IndexChoices;
use super::kept::{KeptIndex, Kind};
use super::part::{Form, Part};
use super::statistics::Statistics;
use super::{bind, detached};
use crate::routines::Caller;
use crate::scalar::Expr;
use crate::statement::Context;
use crate::table_wait::TableWait;

/// The version of PostgreSQL whose functions the built-in primary has.
const BUILT_IN_MAJOR_VERSION: u32 = 15;
/// How many tables' bound indexes are kept at hand.
const TABLES_CACHED: usize = 1024;
/// How many indexes' samples are. One costs as much to take as dozens of queries, and has about 200 bytes.
const SAMPLES_CACHED: usize = 1 << 16;

/// The indexes of one node.
pub struct Indexes {
    pub(super) choices: IndexChoices,
    /// The names of the tables that the store has asked about, and that had an unsupported index.
    pub(super) troubled_tables: Mutex<BTreeSet<String>>,
    /// The context of the last binding. The next shares it if the locale is the same.
    context: Mutex<Arc<Context>>,
    /// By table, and by the address of the collations, whose numbers the expressions hold.
    bound: Cache<(TableId, usize), Arc<TableIndexes>>,
    /// These outlast a binding, since an index of the same id has the same entries.
    statistics: Cache<(TableId, IndexId), Arc<Statistics>>,
    /// The source's settings as the store last showed them, and their locale.
    stored_locale: Mutex<(Vec<u8>, Locale)>,
}

/// What has become of each index of one table.
pub struct TableIndexes {
    table: Arc<Table>,
    /// Held so that no other collations get their address.
    _collations: Arc<Collations>,
    /// What was looked up in the source's overrides, if an index may use one of its functions or collations.
    assumptions: Option<Assumptions>,
    pub(super) all: Vec<(SourceIndex, Fate)>,
}

/// What a node does about an index.
pub(super) enum Fate {
    Kept(Arc<KeptIndex>),
    /// The rows are stored in its order.
    ServedByKey,
    /// The operator does not want it here.
    Skipped,
    /// With the reason.
    Unsupported(String),
}

impl Indexes {
    /// The source's indexes, as amended by `choices`.
    pub fn new(env: &Env, choices: IndexChoices) -> Indexes {
        Indexes {
            choices,
            troubled_tables: Mutex::default(),
            context: Mutex::new(Arc::new(detached::context(env))),
            bound: Cache::new(TABLES_CACHED),
            statistics: Cache::new(SAMPLES_CACHED),
            stored_locale: Mutex::default(),
        }
    }

    /// The table's indexes, with expressions that compare with those bound in `locale`.
    pub(crate) fn of(&self, table: &Arc<Table>, locale: &Locale, view: &dyn View) -> Arc<TableIndexes> {
        let key = (table.id, Arc::as_ptr(&locale.collations).addr());
        if let Some(known) = self.bound.get(&key).filter(|it| Arc::ptr_eq(&it.table, table) || it.table == *table)
            && known.assumptions.as_ref().is_none_or(|it| SourceOverrides::read(view).is_ok_and(|now| now.bear_out(it)))
        {
            known.assumptions.iter().for_each(|it| locale.overrides.adopt(it));
            return known;
        }
        let context = self.context_for(locale, view);
        let overrides = table
            .indexes
            .iter()
            .chain(self.choices.added_to(table))
            .any(|index| needs_overrides(index, table))
            .then(|| SourceOverrides::read(view).unwrap_or_default().recording());
        let mut calling = Context::clone(&context);
        calling.locale.overrides = overrides.clone().unwrap_or_default();
        let (caller, is_settled) = (Caller { context: &calling, view, is_printed: true }, Cell::new(true));
        // A key is not searched by the start of a pattern.
        let is_for_patterns =
            |index: &SourceIndex| index.keys.iter().any(|key| key.operator_class.ends_with("_pattern_ops"));
        let fate = |definition: &SourceIndex| match bind::bind(definition, table, &context, caller) {
            Ok(index) if is_served_by_key(&index, table) && !is_for_patterns(definition) => Fate::ServedByKey,
            _ if self.choices.skips(table, definition) => Fate::Skipped,
            Ok(_) if !table.children.is_empty() && !table.indexes.contains(definition) => {
                Fate::Unsupported("its table has partitions; name those, as in \"orders_*\"".to_owned())
            }
            Ok(mut index) => {
                let kept = self.statistics.get_or_insert_with(&(table.id, index.id), || Ok::<_, ()>(Arc::default()));
                index.statistics = kept.unwrap_or_default();
                Fate::Kept(Arc::new(index))
            }
            Err(error) => {
                // A function's definition may be on its way.
                is_settled.set(is_settled.get() && !TableWait::may_help(&error));
                Fate::Unsupported(error.message)
            }
        };
        let definitions = table.indexes.iter().chain(self.choices.added_to(table));
        let all = definitions.map(|definition| (definition.clone(), fate(definition))).collect();
        let assumptions = overrides.map(|it| it.assumptions()).inspect(|it| locale.overrides.adopt(it));
        let indexes =
            Arc::new(TableIndexes { table: table.clone(), _collations: locale.collations.clone(), assumptions, all });
        if is_settled.get() {
            self.bound.insert(key, indexes.clone());
        }
        indexes
    }

    /// A context that has only the collations of `locale`. Its conventions are part of an index's id, so the store and
    /// every session take them from the same place. With two ids, queries would have a second copy built.
    fn context_for(&self, locale: &Locale, view: &dyn View) -> Arc<Context> {
        let Conventions { major_version, encoding, .. } = self.locale_of(view).as_ref().unwrap_or(locale).conventions;
        let conventions = Conventions { major_version, encoding, ..Conventions::default() };
        let locale = Locale { collations: locale.collations.clone(), conventions, ..Locale::default() };
        let mut context = self.context.lock();
        if context.locale != locale {
            *context = Arc::new(Context { locale, ..Context::clone(&context) });
        }
        context.clone()
    }

    /// The source's locale, for a caller that has no session.
    pub(super) fn locale_of(&self, view: &dyn View) -> SqlResult<Locale> {
        let Some(row) = view.get(DatabaseSettings::TABLE, DatabaseSettings::KEY)? else {
            let conventions = Conventions { major_version: BUILT_IN_MAJOR_VERSION, ..Conventions::default() };
            return Ok(Locale { conventions, ..Locale::default() });
        };
        let mut known = self.stored_locale.lock();
        if known.0 != row {
            let DatabaseSettings { defaults, collations, identity, .. } = DatabaseSettings::from_main_row(&row)?;
            let setting = |name: &str| defaults.get(name).and_then(Option::as_deref);
            let conventions = Conventions {
                major_version: identity.version / 10_000,
                encoding: setting(Encoding::SETTING).map_or(Encoding::Utf8, Encoding::named),
                ..Conventions::default()
            };
            let collations = Collations::of_source(&collations).into();
            *known = (row, Locale { collations, conventions, ..Locale::default() });
        }
        Ok(known.1.clone())
    }
}

impl TableIndexes {
    /// The indexes that have entries.
    pub(crate) fn kept(&self) -> impl Iterator<Item = &Arc<KeptIndex>> {
        self.all.iter().filter_map(|(_, fate)| if let Fate::Kept(index) = fate { Some(index) } else { None })
    }
}

/// Whether the index may use a function or a collation of the source's own, or a configuration of text search.
fn needs_overrides(index: &SourceIndex, table: &Table) -> bool {
    let is_named = |collation: &Option<String>| collation.as_ref().is_some_and(|name| name != "C");
    let keys =
        index.keys.iter().filter_map(|key| if let KeyValue::Expression(sql) = &key.value { Some(sql) } else { None });
    // The source prints each function of its own behind its schema and a dot.
    let needs = |sql: &String| {
        [".", "to_ts", "COLLATE"].iter().any(|mark| sql.contains(mark))
            || table.columns.iter().any(|column| is_named(&column.collation))
    };
    index.keys.iter().any(|key| is_named(&key.collation)) || keys.chain(&index.predicate).any(needs)
}

/// Whether the index has only the primary key's first columns, in the order in which they are stored.
fn is_served_by_key(index: &KeptIndex, table: &Table) -> bool {
    let is_key_column = |(part, column): (&Part, &usize)| {
        matches!(part.value, Expr::Column(input) if index.columns[input] == *column)
            && part.form == Form::Plain
            && part.is_descending == index.parts[0].is_descending
    };
    index.kind == Kind::Sorted
        && index.predicate.is_empty()
        && index.parts.len() <= table.primary_key.len()
        && index.parts.iter().zip(&table.primary_key).all(is_key_column)
}
