//! The table locks that a transaction holds and the definitions that it has made, as a list of steps.
//! A savepoint is a length of that list. A definition that has been replaced stays only if a rollback can bring it back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_types::database::TableLock;
use freshet_types::{Lsn, SqlResult, Table, TableId};

use crate::catalog::Reserved;
use crate::locks::LockerId;
use crate::locks::deadlock::Wanted;
use crate::locks::tables::{Behind, Request};
use crate::node::Node;

enum Step {
    /// Noted before the lock is granted, so that a wait that is given up is released like a lock.
    Lock(Request),
    Define {
        name: String,
        definition: Option<Definition>,
        reserved: Option<Reserved>,
    },
}

/// A job may empty a table any number of times, and each time only its id changes. Those steps share one `Table`.
struct Definition {
    like: Arc<Table>,
    id: TableId,
}

impl Definition {
    fn table(&self) -> Arc<Table> {
        if self.like.id == self.id {
            self.like.clone()
        } else {
            Arc::new(Table { id: self.id, ..Table::clone(&self.like) })
        }
    }
}

#[derive(Default)]
pub struct TableSteps {
    steps: Vec<Step>,
    /// The innermost savepoint. Any rollback undoes all the steps from there on.
    saved_count: usize,
}

impl TableSteps {
    pub fn count(&self) -> usize {
        self.steps.len()
    }

    /// Notes that no savepoint is beyond the first `count` steps.
    pub fn save(&mut self, count: usize) {
        let released = &self.steps[std::mem::replace(&mut self.saved_count, count).max(count)..];
        let names = BTreeSet::from_iter(released.iter().filter_map(|step| match step {
            Step::Define { name, .. } => Some(name.clone()),
            Step::Lock(_) => None,
        }));
        names.iter().for_each(|name| self.forget_replaced(name));
    }

    pub fn holds(&self, name: &str, lock: TableLock) -> bool {
        let covers = |held: &Request| *held.name == *name && (held.lock == lock || held.lock == TableLock::Exclusive);
        self.steps.iter().any(|step| matches!(step, Step::Lock(held) if covers(held)))
    }

    pub async fn lock(&mut self, node: &Node, locker: LockerId, name: &str, lock: TableLock) -> SqlResult<()> {
        let request = Request { locker, name: name.into(), lock };
        self.steps.push(Step::Lock(request.clone()));
        if node.table_locks.try_lock(&request, Behind::HoldersAndQueue) {
            return Ok(());
        }
        node.deadlock_detector().wait(locker, Wanted::Table(request.clone()), node.table_locks.lock(&request)).await
    }

    pub fn define(&mut self, name: &str, table: Option<Arc<Table>>, reserved: Option<Reserved>) {
        assert!(self.holds(name, TableLock::Exclusive), "a name is locked before it is defined");
        let last = self.definitions().rev().find_map(|(defined, it)| it.filter(|_| defined == name));
        let definition = table.map(|table| {
            let shared = last.map(|last| Definition { like: last.like.clone(), id: table.id });
            let is_same = |shared: &Definition| shared.table().to_catalog_row() == table.to_catalog_row();
            shared.filter(is_same).unwrap_or(Definition { id: table.id, like: table })
        });
        self.steps.push(Step::Define { name: name.to_owned(), definition, reserved });
        self.forget_replaced(name);
    }

    /// Of the name's definitions since the innermost savepoint, keeps only the last, and the drops, which the catalog is told of.
    fn forget_replaced(&mut self, name: &str) {
        let defines = |step: &Step| matches!(step, Step::Define { name: defined, .. } if defined == name);
        let Some(last) = self.steps.iter().rposition(defines).filter(|&last| last > self.saved_count) else { return };
        let is_replaced = |step: &mut Step| defines(step) && matches!(step, Step::Define { definition: Some(_), .. });
        let replaced = self.steps.extract_if(self.saved_count..last, is_replaced);
        let room = replaced.fold(None, |room, step| match step {
            Step::Define { reserved, .. } => reserved.or(room),
            Step::Lock(_) => room,
        });
        // A definition that is no larger than the one before has reserved nothing of its own.
        if let Some(Step::Define { definition: Some(_), reserved: reserved @ None, .. }) =
            self.steps.iter_mut().rfind(|step| defines(step))
        {
            *reserved = room;
        }
    }

    /// The transaction's own definition of the name, if it has made one.
    pub fn defined(&self, name: &str) -> Option<Option<Arc<Table>>> {
        self.definitions().rfind(|&(defined, _)| defined == name).map(|(_, it)| it.map(Definition::table))
    }

    pub fn commit(&self, node: &Node, at: Lsn) {
        // The catalog notes every drop, even of a name that is defined again.
        let drops = self.definitions().filter(|(_, it)| it.is_none()).map(|(name, _)| (name, None));
        let mut last = BTreeMap::<&str, Option<&Definition>>::new();
        last.extend(self.definitions());
        let tables = Vec::from_iter(last.into_iter().filter_map(|(name, it)| Some((name, it?.table()))));
        let definitions = Vec::from_iter(drops.chain(tables.iter().map(|(name, table)| (*name, Some(table)))));
        if !definitions.is_empty() {
            node.catalog.define(&definitions, at);
        }
    }

    pub fn truncate(&mut self, node: &Node, count: usize) {
        self.saved_count = self.saved_count.min(count);
        for step in self.steps.drain(count..) {
            if let Step::Lock(request) = step {
                node.table_locks.release(&request);
            }
        }
    }

    fn definitions(&self) -> impl DoubleEndedIterator<Item = (&str, Option<&Definition>)> {
        self.steps.iter().filter_map(|step| match step {
            Step::Define { name, definition, .. } => Some((name.as_str(), definition.as_ref())),
            Step::Lock(_) => None,
        })
    }
}
