//! Holds a statement's answer back until the mirror that it has read is known to lack no commit that the answer must show.
//!
//! The stream marks changes of tables, views and functions, and of who may read those. Any other change of the catalog
//! reaches the [mirror](freshet_types::mirror) seconds late. So a policy that asks `has_database_privilege` would let a role
//! read a row that was committed after its `REVOKE`.
//!
//! Invariant: no row or error leaves a statement until the decoder has confirmed the mirror
//!
//! - up to the statement's snapshot, if it has read both a table's rows and something that the stream does not mark,
//! - and up to the last position that its session has waited for, whatever it has read of the mirror.
//!
//! If what it has read is other by then, it starts again. The cost is a wait of about a second.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_types::database::View;
use freshet_types::mirror::{ANSWERS, Mirror, MirroredRelation};
use freshet_types::{Lsn, SourcePosition, SqlError, SqlResult, SqlState, TableName};
use parking_lot::Mutex;

/// The decoder may rest for half of this, beside a very large catalog.
const WAIT_MAX: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(20);

/// The columns that say what is called what, and how a table is made. The stream marks their changes.
const MARKED: [(&str, &[&str]); 5] = [
    ("pg_class", &["oid", "relname", "relnamespace", "relkind"]),
    ("pg_namespace", &["oid", "nspname"]),
    ("pg_type", &["oid", "typname", "typnamespace", "typarray"]),
    ("pg_attribute", &["attrelid", "attname", "attnum", "atttypid", "atttypmod", "attisdropped"]),
    ("pg_roles", &["oid", "rolname"]),
];

/// Whether a change of this column of the mirror is ordered with the commits around it.
pub(super) fn is_marked(relation: &TableName<'_>, column: &str) -> bool {
    match &*relation.schema {
        ANSWERS => {
            ["regclass", "regconfig", "regtype", "regnamespace", "regrole", "format_type"].contains(&&*relation.table)
        }
        _ => MARKED.iter().any(|(name, columns)| *name == relation.table && columns.contains(&column)),
    }
}

/// What one statement, with all its functions, has read.
#[derive(Default)]
pub struct MirrorReads {
    has_read_rows: AtomicBool,
    relations: Mutex<Vec<Read>>,
}

#[derive(Clone)]
struct Read {
    schema: Box<str>,
    table: Box<str>,
    columns: Arc<[Box<str>]>,
    /// Only the rows count that have one of these oids in the first of those columns. With `None`, all do.
    objects: Option<Arc<BTreeSet<u32>>>,
    /// The snapshot whose mirror it was read from.
    view: Arc<dyn View>,
    /// Whether [`is_marked`] holds for all that was read of it.
    is_marked: bool,
    /// It is known to lack no commit up to here.
    confirmed: Lsn,
}

impl MirrorReads {
    /// Notes that the statement reads rows of a table.
    pub fn note_rows(&self) {
        if !self.has_read_rows.load(Relaxed) {
            self.has_read_rows.store(true, Relaxed);
        }
    }

    /// Notes that the statement has read `columns` of a relation of the mirror in `view`: in all rows, or in those that
    /// have `object` in the first.
    pub(super) fn note(
        &self,
        name: &TableName<'_>,
        columns: &[&str],
        object: Option<u32>,
        view: &Arc<dyn View>,
        is_marked: bool,
    ) {
        let (schema, table, mut all) = (&*name.schema, &*name.table, self.relations.lock());
        let is_like = |it: &&mut Read| {
            (&*it.schema, &*it.table, it.is_marked, it.objects.is_some())
                == (schema, table, is_marked, object.is_some())
                && it.columns.iter().map(|column| &**column).eq(columns.iter().copied())
                && Arc::ptr_eq(&it.view, view)
        };
        let Some(known) = all.iter_mut().find(is_like) else {
            return all.push(Read {
                schema: schema.into(),
                table: table.into(),
                columns: columns.iter().map(|&column| column.into()).collect(),
                objects: object.map(|oid| Arc::new([oid].into())),
                view: view.clone(),
                is_marked,
                confirmed: Lsn::ZERO,
            });
        };
        if let Some((objects, oid)) = known.objects.as_mut().zip(object).filter(|(all, oid)| !all.contains(oid)) {
            Arc::make_mut(objects).insert(oid);
            known.confirmed = Lsn::ZERO;
        }
    }

    /// Returns once all that has been read so far may be shown. `snapshot` is the statement's, `waited_for` is the last
    /// position that its session has waited for, and `latest` gives the node's newest snapshot.
    pub async fn confirm(
        &self,
        snapshot: &dyn View,
        waited_for: Lsn,
        latest: impl Fn() -> SqlResult<Arc<dyn View>>,
    ) -> SqlResult<()> {
        let all = self.relations.lock().clone();
        for (at, read) in all.into_iter().enumerate() {
            let guards_rows = !read.is_marked && self.has_read_rows.load(Relaxed);
            if !guards_rows && waited_for <= read.confirmed {
                continue;
            }
            // After a restore the source is short of a position that was waited for.
            let passed = SourcePosition::passed_in(snapshot)?.unwrap_or_default();
            let due = if guards_rows { passed } else { passed.min(waited_for) };
            if read.confirmed >= due {
                continue;
            }
            if Mirror::confirmed(&*read.view)? < due && read.differs_in(&*await_confirmed(due, &latest).await?)? {
                let message = format!("{} has changed on the source", read.table);
                return Err(SqlError::new(SqlState::OBJECT_IN_USE, message).with_hint("Try again shortly."));
            }
            // Another task may have noted more objects meanwhile.
            if let Some(known) = self.relations.lock().get_mut(at).filter(|it| it.objects == read.objects) {
                known.confirmed = due;
            }
        }
        Ok(())
    }
}

impl Read {
    fn differs_in(&self, later: &dyn View) -> SqlResult<bool> {
        let (name, old, new) =
            (format!("{}.{}", self.schema, self.table), Mirror::shared(&*self.view)?, Mirror::shared(later)?);
        Ok(match (old.relations.get(&name), new.relations.get(&name)) {
            (Some(old), Some(new)) => old != new && self.digest(old, &*self.view)? != self.digest(new, later)?,
            (old, new) => old != new,
        })
    }

    /// Of only what was read. Some other row or column of `pg_class` may change every second, and no try would pass.
    fn digest(&self, relation: &MirroredRelation, view: &dyn View) -> SqlResult<u64> {
        let place = |name: &str| relation.columns.iter().position(|column| column.name == name);
        let Some(places) = self.columns.iter().map(|name| place(name)).collect::<Option<Vec<_>>>() else {
            return relation.digest(view);
        };
        relation.digest_of_part(view, |row| {
            let is_among = |all: &Arc<BTreeSet<u32>>| {
                row[places[0]].and_then(|oid| oid.parse().ok()).is_none_or(|oid| all.contains(&oid))
            };
            self.objects.as_ref().is_none_or(is_among).then_some(&places[..])
        })
    }
}

/// The first snapshot whose mirror has been confirmed up to `due`.
async fn await_confirmed(due: Lsn, latest: impl Fn() -> SqlResult<Arc<dyn View>>) -> SqlResult<Arc<dyn View>> {
    let waiting = async {
        loop {
            let view = latest()?;
            if Mirror::confirmed(&*view)? >= due {
                return Ok(view);
            }
            drop(view);
            tokio::time::sleep(PAUSE).await;
        }
    };
    tokio::time::timeout(WAIT_MAX, waiting).await.unwrap_or_else(|_| {
        let message = "the source's catalog has not been read since the commits that this statement must show";
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_hint("`freshet status` says whether the decoder is running."))
    })
}
