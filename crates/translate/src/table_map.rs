//! A map by oid whose clones share all that they have in common. So a version of a catalog of any
//! size costs nothing to keep, and two versions are compared in the time that their difference takes.

use std::collections::BTreeMap;
use std::ops::Index;
use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::pgoutput::Oid;

/// It is stored just as a `BTreeMap` would be.
#[derive(Clone, Debug)]
pub struct TableMap<T>(OrdMap<Oid, Shared<T>>);

#[derive(Clone, Debug)]
struct Shared<T>(Arc<T>);

/// How two versions of a [`TableMap`] differ in one table.
pub struct Difference<'a, T> {
    pub oid: Oid,
    pub old: Option<&'a T>,
    pub new: Option<&'a T>,
}

impl<T: Clone + PartialEq> TableMap<T> {
    /// The table that has this oid.
    pub fn get(&self, oid: &Oid) -> Option<&T> {
        self.0.get(oid).map(|table| &*table.0)
    }

    /// The same, for a change. The table is cloned if another version has it too.
    pub fn get_mut(&mut self, oid: &Oid) -> Option<&mut T> {
        self.0.get_mut(oid).map(|table| Arc::make_mut(&mut table.0))
    }

    /// Whether any table has this oid.
    pub fn contains_key(&self, oid: &Oid) -> bool {
        self.0.contains_key(oid)
    }

    /// Adds or replaces a table.
    pub fn insert(&mut self, oid: Oid, table: T) {
        self.0.insert(oid, Shared(Arc::new(table)));
    }

    /// Removes a table, if it is there.
    pub fn remove(&mut self, oid: &Oid) {
        self.0.remove(oid);
    }

    /// How many tables there are.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether there is no table.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The tables with their oids, in the order of those.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&Oid, &T)> + Clone {
        self.0.iter().map(|(oid, table)| (oid, &*table.0))
    }

    /// The oids, in order.
    pub fn keys(&self) -> impl Iterator<Item = &Oid> {
        self.0.keys()
    }

    /// The tables, in the order of their oids.
    pub fn values(&self) -> impl Iterator<Item = &T> + Clone {
        self.iter().map(|(_, table)| table)
    }

    /// The tables that are not as they were in an `earlier` version, in the order of their oids.
    pub fn since<'a>(&'a self, earlier: &'a TableMap<T>) -> impl Iterator<Item = Difference<'a, T>> {
        earlier.0.diff(&self.0).map(|item| match item {
            DiffItem::Add(&oid, new) => Difference { oid, old: None, new: Some(&*new.0) },
            DiffItem::Remove(&oid, old) => Difference { oid, old: Some(&*old.0), new: None },
            DiffItem::Update { old: (&oid, old), new: (_, new) } => {
                Difference { oid, old: Some(&*old.0), new: Some(&*new.0) }
            }
        })
    }
}

impl<T: PartialEq> PartialEq for Shared<T> {
    fn eq(&self, other: &Shared<T>) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0 == other.0
    }
}

impl<T> Default for TableMap<T> {
    fn default() -> TableMap<T> {
        TableMap(OrdMap::new())
    }
}

impl<T> Index<&Oid> for TableMap<T> {
    type Output = T;

    fn index(&self, oid: &Oid) -> &T {
        &self.0[oid].0
    }
}

impl<T: Clone> FromIterator<(Oid, T)> for TableMap<T> {
    fn from_iter<I: IntoIterator<Item = (Oid, T)>>(tables: I) -> TableMap<T> {
        TableMap(tables.into_iter().map(|(oid, table)| (oid, Shared(Arc::new(table)))).collect())
    }
}

impl<T: Clone, const N: usize> From<[(Oid, T); N]> for TableMap<T> {
    fn from(tables: [(Oid, T); N]) -> TableMap<T> {
        TableMap::from_iter(tables)
    }
}

impl<T: Clone + PartialEq + Serialize> Serialize for TableMap<T> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_map(self.iter())
    }
}

impl<'de, T: Clone + Deserialize<'de>> Deserialize<'de> for TableMap<T> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<TableMap<T>, D::Error> {
        let tables = BTreeMap::<Oid, Arc<T>>::deserialize(input)?;
        Ok(TableMap(tables.into_iter().map(|(oid, table)| (oid, Shared(table))).collect()))
    }
}
