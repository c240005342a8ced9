//! Reads a system table, from the mirror or by computing it, and looks things up in one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use freshet_types::database::View;
use freshet_types::mirror::{ANSWERS, Mirror, MirroredRelation};
use freshet_types::overrides::LARGE_OBJECTS;
use freshet_types::{Declared, SqlError, SqlResult, SqlState, TableName, Type, Value};
use freshet_value::cast::output;
use freshet_value::format::oid::system_type;
use freshet_value::format::parse_printed;
use freshet_value::known::built_in;
use freshet_value::known::position::PG_LSN;
use freshet_value::locale::Locale;

use super::catalog::{Age, Catalog, Entries, Index};
use super::confirming::is_marked;
use super::verifiers::Verifiers;
use super::{ColumnType, SystemTable};
use crate::Context;
use crate::rights::{Grants, latest_view};

const LATER_MIRROR_WAIT_MAX: Duration = Duration::from_secs(10);
const LATER_MIRROR_PAUSE: Duration = Duration::from_millis(20);

/// Fails, in a way that waiting will mend, while the mirror is older than the tables were when the statement began. If
/// the statement reads tables too, the mirror must be as new as those. A function cannot tell whether its caller does.
pub(crate) fn current_mirror(view: &dyn View, context: &Context) -> SqlResult<Mirror> {
    let (last, mut awaited) = (Mirror::last_mark(view)?, context.session.awaited_mark.0.lock());
    awaited.take_if(|(statement, _)| *statement != context.statement_time);
    let (_, mark) = *awaited.get_or_insert((context.statement_time, last));
    let mark = if context.frame.depth > 0 { last } else { mark };
    let mirror = Mirror::read(view)?.filter(|mirror| mirror.covers > mark).ok_or_else(being_read)?;
    if let Some(catalog) = context.catalog.as_ref().filter(|_| mirror.covers <= last) {
        catalog.note_reading(Age::OlderMirror)?;
    }
    Ok(mirror)
}

impl Context {
    /// Returns once a report may show all that it has [read of the mirror](super::confirming) so far.
    pub async fn confirm_mirror(&self) -> SqlResult<()> {
        // A kept copy has no decoder, and its operator sees every row anyway.
        let is_followed = self.has_source() && !self.session.user.bypasses_row_security;
        let Some(calls) = self.frame.calls.as_ref().filter(|_| is_followed) else { return Ok(()) };
        let (waited_for, latest) = (self.session.awaited_position.last_wait(), || latest_view(&*self.runtime.database));
        calls.mirror_reads.confirm(&*calls.view, waited_for, latest).await
    }
}

/// The error of a statement that a later mirror may serve. Its session tries it again for a while.
pub(crate) fn being_read() -> SqlError {
    SqlError::new(SqlState::OBJECT_IN_USE, "the catalog is being read from the source").with_hint("Try again shortly.")
}

impl Catalog {
    /// Fails if the statement has also read something of the other age.
    pub(crate) fn note_reading(&self, age: Age) -> SqlResult<()> {
        if *self.age.get_or_init(|| age) == age { Ok(()) } else { Err(being_read()) }
    }

    /// `None` if the database has no source.
    pub fn mirror(&self, context: &Context) -> SqlResult<Option<&Mirror>> {
        let read = || self.mirror.get_or_init(|| current_mirror(&*self.view, context)).as_ref().map_err(Clone::clone);
        context.has_source().then(read).transpose()
    }

    /// The catalog whose grants count. As on the source, in an old snapshot that is the latest, which may need a wait.
    pub fn in_force(&self, context: &Context) -> SqlResult<&Catalog> {
        if self.later.get().is_none() && context.may_have_old_snapshot() {
            let later = self.await_later(context)?;
            self.later.get_or_init(|| later.map(Box::new));
        }
        Ok(self.later.get().and_then(Option::as_deref).unwrap_or(self))
    }

    /// A catalog with every change that the stream has marked so far, unless this one has them all.
    fn await_later(&self, context: &Context) -> SqlResult<Option<Catalog>> {
        let latest = latest_view(&*context.runtime.database)?;
        let (mark, began) = (Mirror::last_mark(&*latest)?, Instant::now());
        if mark == Mirror::last_mark(&*self.view)? {
            // A grant that the stream does not follow changes the mirror, and leaves no mark.
            let is_other = Mirror::read(&*latest)? != Mirror::read(&*self.view)?;
            return Ok(is_other.then(|| Catalog::new(latest)));
        }
        while began.elapsed() < LATER_MIRROR_WAIT_MAX {
            let later = Catalog::new(latest_view(&*context.runtime.database)?);
            if let Some(mirror) = Mirror::read(&*later.view)?.filter(|mirror| mirror.covers > mark) {
                later.mirror.get_or_init(|| Ok(mirror));
                return Ok(Some(later));
            }
            context.frame.check_may_wait()?;
            std::thread::sleep(LATER_MIRROR_PAUSE);
        }
        Err(being_read())
    }

    /// The source's grants, for a function that asks about them. They are no older than the statement's mirror.
    pub fn grants(&self, context: &Context) -> SqlResult<Arc<Grants>> {
        let read = || {
            let mirror =
                self.mirror(context)?.ok_or_else(|| SqlError::unsupported("asking for another user's privileges"))?;
            let grants = match &context.session.user.role {
                Some(role) => role.mirrored_grants.of(mirror, context.database_name(), &*self.view)?,
                None => Arc::new(Grants::read(mirror, context.database_name(), &*self.view)?),
            };
            match grants.lacking {
                Some(table) => {
                    Err(SqlError::unsupported(format_args!("asking for privileges without the source's {table}")))
                }
                None => Ok(grants),
            }
        };
        self.grants.get_or_init(read).clone()
    }

    /// Notes that an answer rests on the [grants](Catalog::grants) in this system table, of one `object` or of all. Those
    /// that decide what a replica lets a role read `are_marked`.
    pub fn note_grants(&self, table: &str, object: Option<u32>, are_marked: bool, context: &Context) {
        // The names count too, since the stream marks no rename of a sequence, or of a table that replicas lack.
        let columns: &[&str] = match table {
            "pg_class" => &["oid", "relname", "relnamespace", "relkind", "relowner", "relacl"],
            "pg_attribute" => &["attrelid", "attname", "attnum", "attisdropped", "attacl"],
            _ => &["oid", "nspname", "nspowner", "nspacl"],
        };
        if let Some(calls) = &context.frame.calls {
            calls.mirror_reads.note(&TableName::new(super::PG_CATALOG, table), columns, object, &self.view, are_marked);
        }
    }

    /// The key is the text of its columns, with spaces between. The outer `None` is a key that no row has.
    pub fn look_up(&self, index: Index, key: &str, context: &Context) -> SqlResult<Option<Option<String>>> {
        Ok(self.entries(index, context)?.get(key).cloned())
    }

    pub fn entries(&self, index: Index, context: &Context) -> SqlResult<Arc<Entries>> {
        if let Some(entries) = self.indexes.lock().get(&index) {
            return Ok(entries.clone());
        }
        // The source printed its answers with only the quotes that are needed.
        let has_no_names =
            index.table.starts_with("_pg_") || ["acldefault", "pg_encoding_to_char"].contains(&index.table);
        if context.locale.conventions.quotes_all_names && index.schema == ANSWERS && !has_no_names {
            return Err(SqlError::unsupported(format_args!("{} under quote_all_identifiers", index.table))
                .with_hint("Run SET quote_all_identifiers = off."));
        }
        let (name, mut entries) = (TableName::new(index.schema, index.table), Entries::default());
        let table = match self.mirror(context)? {
            Some(mirror) => SystemRelation::mirrored(&name, mirror),
            None => context.runtime.planner.system_tables().find(&name).map(SystemRelation::computed),
        };
        if let Some(table) = table {
            let place = |&name| table.columns.iter().position(|column| column.name == name);
            let wanted: Option<Vec<_>> = index.key.iter().chain([&index.value]).map(place).collect();
            let wanted = wanted.ok_or_else(|| SqlError::unsupported(format_args!("this use of {name}")))?;
            table.scan(&wanted, &self.view, context, |row| {
                let text = |(value, &at): (&Value, &usize)| {
                    (!value.is_null()).then(|| output(value, table.columns[at].ty, Locale::c())).transpose()
                };
                let mut texts = row.iter().zip(&wanted).map(text).collect::<SqlResult<Vec<_>>>()?;
                let value = texts.pop().flatten();
                entries.insert(texts.into_iter().flatten().collect::<Vec<_>>().join(" "), value);
                Ok(())
            })?;
        } else if context.has_source() && index.schema != ANSWERS {
            return Err(SqlError::unsupported(format_args!("{name}, which the decoder may not read,")));
        }
        Ok(self.indexes.lock().entry(index).or_insert(Arc::new(entries)).clone())
    }
}

/// A system table, wherever its rows come from.
pub struct SystemRelation {
    pub name: TableName<'static>,
    pub columns: Vec<SystemColumn>,
    rows: Rows,
}

pub struct SystemColumn {
    pub name: String,
    pub ty: Type,
    pub declared: Declared,
}

enum Rows {
    Computed(&'static SystemTable),
    Mirrored(MirroredRelation),
}

/// A type that we lack is shown as text.
fn column(name: &str, type_oid: u32) -> SystemColumn {
    const NAME: u32 = 19;
    let declared = if type_oid == NAME { Declared::Name } else { Declared::Base };
    SystemColumn { name: name.to_owned(), ty: system_type(type_oid).unwrap_or(Type::Text), declared }
}

impl SystemRelation {
    pub fn computed(table: &'static SystemTable) -> SystemRelation {
        let described = |&(name, ty): &(&str, ColumnType)| match ty as u32 {
            PG_LSN => SystemColumn { ty: built_in(PG_LSN), ..column(name, PG_LSN) },
            oid => column(name, oid),
        };
        let columns = table.columns.iter().map(described).collect();
        SystemRelation { name: TableName::new(table.schema, table.name), columns, rows: Rows::Computed(table) }
    }

    pub fn mirrored(name: &TableName<'_>, mirror: &Mirror) -> Option<SystemRelation> {
        let relation = mirror.relations.get(&format!("{}.{}", name.schema, name.table))?;
        Some(SystemRelation {
            name: TableName::new(name.schema.to_string(), name.table.to_string()),
            columns: relation.columns.iter().map(|it| column(&it.name, it.type_oid)).collect(),
            rows: Rows::Mirrored(relation.clone()),
        })
    }

    /// What its system column `tableoid` holds, if it has one.
    pub fn oid(&self) -> Option<u32> {
        if let Rows::Mirrored(relation) = &self.rows { Some(relation.oid) } else { None }
    }

    /// Hands over the wanted columns of each row.
    pub fn scan(
        &self,
        wanted: &[usize],
        view: &Arc<dyn View>,
        context: &Context,
        mut take: impl FnMut(&[Value]) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let parse = |text: &str, at: usize| parse_printed(text, self.columns[at].ty);
        match &self.rows {
            Rows::Computed(table) => (table.rows)(context)?.iter().try_for_each(|row| {
                let value =
                    |&at: &usize| if let Value::Text(text) = &row[at] { parse(text, at) } else { Ok(row[at].clone()) };
                take(&wanted.iter().map(value).collect::<SqlResult<Vec<_>>>()?)
            }),
            Rows::Mirrored(relation) => {
                if let Some(calls) = &context.frame.calls {
                    let columns = Vec::from_iter(wanted.iter().map(|&at| &*self.columns[at].name));
                    let are_marked = columns.iter().all(|column| is_marked(&self.name, column));
                    calls.mirror_reads.note(&self.name, &columns, None, view, are_marked && !wanted.is_empty());
                }
                let view = &**view;
                let verifiers = Verifiers::among(&self.name, relation, wanted, view, context)?;
                let is_withheld = |at: &usize| {
                    relation.columns[*at].is_withheld && verifiers.as_ref().is_none_or(|it| it.column != *at)
                };
                let all_withheld = (0..self.columns.len()).all(|at| is_withheld(&at)).then_some(0);
                let withheld = wanted.iter().copied().find(is_withheld).or(all_withheld);
                let (schema, list) = LARGE_OBJECTS;
                // The other columns there count what a server has done itself. A replica does not, so they are NULL.
                let may_have_rows = !relation.pages.is_empty() && self.name.table != "pg_stat_user_tables"
                    || self.name.table == list && context.locale.overrides.have_relation(schema, list);
                if let Some(at) = withheld.filter(|_| may_have_rows) {
                    let (table, column) = (&self.name.table, &self.columns[at].name);
                    return Err(SqlError::unsupported(format_args!("reading {table}.{column} on a replica"))
                        .with_hint("It is not replicated. Ask the source."));
                }
                relation.scan(view, |row| {
                    let value = |&at: &usize| match &verifiers {
                        Some(verifiers) if verifiers.column == at => verifiers.of(row),
                        _ => row[at].map_or(Ok(Value::Null), |text| parse(text, at)),
                    };
                    take(&wanted.iter().map(value).collect::<SqlResult<Vec<_>>>()?)
                })
            }
        }
    }
}
