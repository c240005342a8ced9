//! What one statement reads of the system tables. Behind PostgreSQL they are the [mirror](freshet_types::mirror) of the
//! source's, and otherwise they are computed. Functions look things up in them, and need not know which.

use std::sync::{Arc, OnceLock};

use freshet_types::database::View;
use freshet_types::mirror::{ANSWERS, Mirror};
use freshet_types::sequences::Sequences;
use freshet_types::{Lsn, SqlResult, Timestamp};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{Relations, SystemTables};
use crate::rights::Grants;

/// Each part is read when it is first asked for, since most statements never ask.
pub struct Catalog {
    pub(super) view: Arc<dyn View>,
    relations: OnceLock<SqlResult<Relations>>,
    pub(super) mirror: OnceLock<SqlResult<Mirror>>,
    pub(super) indexes: Mutex<FxHashMap<Index, Arc<Entries>>>,
    pub(super) age: OnceLock<Age>,
    pub sequences: OnceLock<SqlResult<Sequences>>,
    /// The oid of each sequence that the statement may read as a relation, by a random ticket that no client can name.
    pub sequence_tickets: Mutex<FxHashMap<i64, u32>>,
    pub(super) grants: OnceLock<SqlResult<Arc<Grants>>>,
    /// The node's latest catalog, if the source's has changed since an old snapshot.
    pub(super) later: OnceLock<Option<Box<Catalog>>>,
}

/// One statement never reads both.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Age {
    /// The tables and views of its snapshot.
    Tables,
    /// A mirror from before their last change.
    OlderMirror,
}

/// One column of a system table, by the values of others.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Index {
    pub schema: &'static str,
    pub table: &'static str,
    pub key: &'static [&'static str],
    pub value: &'static str,
}

pub(super) type Entries = FxHashMap<String, Option<String>>;

impl Index {
    pub const fn of(table: &'static str, key: &'static [&'static str], value: &'static str) -> Index {
        Index { schema: super::PG_CATALOG, table, key, value }
    }

    /// What the function gives, by its arguments.
    pub const fn of_answers(function: &'static str) -> Index {
        Index { schema: ANSWERS, table: function, key: &["arguments"], value: "answer" }
    }
}

/// The mark that a session's statement found when it first asked for the mirror. Unless it reads tables too, it waits
/// for no later one, so it gets its turn however often the source's schema changes.
#[derive(Default)]
pub struct AwaitedMark(pub(super) Mutex<Option<(Timestamp, Lsn)>>);

/// The positions of the source's that a session's readings beside the stream must have reached.
#[derive(Default)]
pub struct AwaitedPosition {
    /// The last snapshot in which it has read a sequence, and the source's position by then.
    of_sequences: Mutex<Option<(Lsn, Lsn)>>,
    last_wait: Mutex<Lsn>,
}

impl AwaitedPosition {
    /// Notes that the session has waited for every commit up to `position`.
    pub fn note_wait(&self, position: Lsn) {
        let mut last = self.last_wait.lock();
        *last = position.max(*last);
    }

    /// The latest position that the session has waited for.
    pub fn last_wait(&self) -> Lsn {
        *self.last_wait.lock()
    }

    /// A position of the source's that is no earlier than `snapshot`. The first will do again, so a dump waits only once.
    pub fn after(&self, snapshot: Lsn, present: Lsn) -> Lsn {
        let mut known = self.of_sequences.lock();
        known.take_if(|(of, _)| *of != snapshot);
        known.get_or_insert((snapshot, present)).1
    }
}

impl Catalog {
    pub fn new(view: Arc<dyn View>) -> Catalog {
        Catalog {
            view,
            relations: OnceLock::new(),
            mirror: OnceLock::new(),
            indexes: Mutex::default(),
            age: OnceLock::new(),
            sequences: OnceLock::new(),
            sequence_tickets: Mutex::default(),
            grants: OnceLock::new(),
            later: OnceLock::new(),
        }
    }

    pub fn view(&self) -> &dyn View {
        &*self.view
    }

    /// The same, to keep beyond the statement.
    pub fn shared_view(&self) -> Arc<dyn View> {
        self.view.clone()
    }

    /// Whether the statement names any of the database's own tables or views, or a function that may read one.
    pub fn reads_tables(&self) -> bool {
        self.age.get() == Some(&Age::Tables)
    }

    /// The tables that this node holds.
    pub fn relations(&self, system: &SystemTables) -> SqlResult<&Relations> {
        self.relations.get_or_init(|| Relations::read(self.view.clone(), system)).as_ref().map_err(Clone::clone)
    }
}
