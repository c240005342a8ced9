//! The mirror of a PostgreSQL source's system catalog, from which replicas answer the tools that ask about a schema.
//!
//! It has the rows of the source's own catalog tables, as text, and what the source's functions said of them: only
//! PostgreSQL can print the definition of an index or a view. Rows lie in pages, whose keys are their digests. So a
//! page that has not changed is not sent again, and one may arrive at any time before the index that names it.
//!
//! The mirror is read beside the stream, and no commit waits for it. Instead the stream marks each change of its tables
//! and views. Until an index covers the last mark, the mirror is older than the tables, and its readers wait.
//!
//! Other changes, such as a comment or a grant on a database, leave no mark. For those the decoder says, about once in
//! a second, up to which place in the source's WAL it has *confirmed* that the mirror lacks nothing.
//!
//! A row may end with one more value than its relation has columns: the oid of the object that *owns* it. When a few
//! objects change, only their rows are sent again, as a numbered *patch*. The rows that any other pages have of those
//! objects then count for nothing.
//!
//! ```text
//! pg_attribute   pages of no patch: rows of 16400, 16410, 16420     patch 7: rows of 16410
//! patched        16410 → 7, 16420 → 7                               so 16410 has been altered, and 16420 dropped
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_n;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::database::View;
use crate::memo::Memo;
use crate::{Change, Format, KeyRange, Lsn, Malformed, Op, SqlResult, TableId};

const UNREADABLE: Malformed = Malformed("the mirror of the source's catalog does not decode");
const INDEX_KEY: &[u8] = &[0];
const MARK_KEY: &[u8] = &[1];
const CONFIRMED_KEY: &[u8] = &[32];
const TABLE_OID_PREFIX: &[u8] = &[9];

/// The schema of the relations that hold a function's answers. Each has the columns `arguments` and `answer`.
pub const ANSWERS: &str = "answers";
/// Every view, with the columns `schema`, `name`, `digest`, `options`, `query`, `oid` and `calls`.
pub const VIEWS: &str = "views";
/// The database's own [functions](crate::routine), with the columns `digest` and `definition`, which is JSON.
pub const ROUTINES: &str = "routines";

/// A page's digest.
pub type PageId = u64;
/// Tells one patch from the others of a mirror.
pub type PatchNumber = u32;

/// The index of one reading of the catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirror {
    /// It shows every change that was marked before this position.
    pub covers: Lsn,
    /// Some relation was locked, so what functions would say of it is missing.
    pub has_gaps: bool,
    /// By schema and name, with a dot between.
    pub relations: BTreeMap<String, MirroredRelation>,
    /// By oid, the objects whose rows are those of a patch.
    #[serde(default)]
    pub patched: Arc<BTreeMap<u32, PatchNumber>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirroredRelation {
    pub oid: u32,
    pub columns: Vec<MirroredColumn>,
    pub pages: Vec<PageId>,
    /// The patches that the last of those pages belong to, in order, each with its count of them.
    #[serde(default)]
    pub patches: Vec<(PatchNumber, usize)>,
    /// That of its [`Mirror`], once it has been [read](Mirror::read).
    #[serde(skip)]
    pub patched: Arc<BTreeMap<u32, PatchNumber>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirroredColumn {
    pub name: String,
    pub type_oid: u32,
    /// Its values are left on the source, and NULL stands for each.
    pub is_withheld: bool,
}

impl Mirror {
    pub const TABLE: TableId = TableId::MIRROR;

    pub fn read(view: &dyn View) -> SqlResult<Option<Mirror>> {
        let Some(row) = view.get(Mirror::TABLE, INDEX_KEY)? else { return Ok(None) };
        let mut mirror: Mirror = Format::MIRROR.decode(&row).ok_or(UNREADABLE)?;
        mirror.relations.values_mut().for_each(|relation| relation.patched = mirror.patched.clone());
        Ok(Some(mirror))
    }

    /// [`Mirror::read`], decoded once for all snapshots that have it. With no mirror, it has no relations.
    pub fn shared(view: &dyn View) -> SqlResult<Arc<Mirror>> {
        let read = || Ok(Mirror::read(view)?.map(Arc::new));
        Ok(Memo::of_row(view.memo(), Mirror::TABLE, INDEX_KEY, read)?.unwrap_or_default())
    }

    pub fn pages(&self) -> BTreeSet<PageId> {
        self.relations.values().flat_map(|relation| &relation.pages).copied().collect()
    }

    /// Puts this index in the place of one that had the `former` pages.
    pub fn to_changes(&self, former: &BTreeSet<PageId>) -> Vec<u8> {
        let mut changes = change(Op::Update, INDEX_KEY, &Format::MIRROR.encode(self));
        for page in former.difference(&self.pages()) {
            changes.extend(change(Op::Delete, &page_key(*page), &[]));
        }
        changes
    }

    /// The change that marks a change of the tables or views at this position.
    pub fn mark(position: Lsn) -> Vec<u8> {
        change(Op::Update, MARK_KEY, &position.0.to_be_bytes())
    }

    pub fn last_mark(view: &dyn View) -> SqlResult<Lsn> {
        let Some(row) = view.get(Mirror::TABLE, MARK_KEY)? else { return Ok(Lsn::ZERO) };
        Ok(Lsn(u64::from_be_bytes(row.try_into().map_err(|_| UNREADABLE)?)))
    }

    /// The change that says that the mirror shows every commit up to this place in the source's WAL.
    pub fn confirm(source_lsn: Lsn) -> Vec<u8> {
        change(Op::Update, CONFIRMED_KEY, &source_lsn.0.to_be_bytes())
    }

    /// The change that withdraws that, since the source may have lost that history.
    pub(crate) fn withdraw_confirmation() -> Vec<u8> {
        change(Op::Delete, CONFIRMED_KEY, &[])
    }

    /// The place that has last been [confirmed](Mirror::confirm).
    pub fn confirmed(view: &dyn View) -> SqlResult<Lsn> {
        let Some(row) = view.get(Mirror::TABLE, CONFIRMED_KEY)? else { return Ok(Lsn::ZERO) };
        Ok(Lsn(u64::from_be_bytes(row.try_into().map_err(|_| UNREADABLE)?)))
    }

    /// The change that says which of the source's tables this one is, or with no `oid` that it has gone. It commits with the
    /// table's definition, so a table is matched with its rows in the mirror even after it has been renamed.
    pub fn store_table_oid(table: TableId, oid: Option<u32>) -> Vec<u8> {
        match oid {
            Some(oid) => change(Op::Update, &table_oid_key(table), &oid.to_be_bytes()),
            None => change(Op::Delete, &table_oid_key(table), &[]),
        }
    }

    /// The oid that a table has on the source.
    pub fn table_oid(table: TableId, view: &dyn View) -> SqlResult<Option<u32>> {
        let key = table_oid_key(table);
        let read = || {
            let Some(row) = view.get(Mirror::TABLE, &key)? else { return Ok(None) };
            Ok(Some(u32::from_be_bytes(row.try_into().map_err(|_| UNREADABLE)?)))
        };
        Memo::of_row(view.memo(), Mirror::TABLE, &key, read)
    }

    /// The tables that have one of these oids on the source, each with its oid. It reads the oids of all tables.
    pub fn table_ids(oids: &BTreeSet<u32>, view: &dyn View) -> SqlResult<BTreeMap<TableId, u32>> {
        let mut ids = BTreeMap::new();
        if oids.is_empty() {
            return Ok(ids);
        }
        let mut scan = view.scan(Mirror::TABLE, &KeyRange::with_prefix(TABLE_OID_PREFIX.into()))?;
        while let Some((key, row)) = scan.next()? {
            let oid = u32::from_be_bytes(row.try_into().map_err(|_| UNREADABLE)?);
            if oids.contains(&oid) {
                let id = key[TABLE_OID_PREFIX.len()..].try_into().map_err(|_| UNREADABLE)?;
                ids.insert(TableId(u64::from_be_bytes(id)), oid);
            }
        }
        Ok(ids)
    }

    /// The change that stores a page, which is [encoded rows](encode_row) back to back.
    pub fn store_page(id: PageId, page: &[u8]) -> Vec<u8> {
        change(Op::Update, &page_key(id), page)
    }
}

impl MirroredRelation {
    /// Hands over each row that no patch has replaced.
    pub fn scan(&self, view: &dyn View, take: impl FnMut(&[Option<&str>]) -> SqlResult<()>) -> SqlResult<()> {
        self.scan_pages(view, |_| Ok(true), take)
    }

    /// A digest of its rows, in whatever pages and order they lie.
    pub fn digest(&self, view: &dyn View) -> SqlResult<u64> {
        let mut sum = 0_u64;
        self.scan(view, |row| {
            sum = sum.wrapping_add(xxh3_64(&encode_row(row)));
            Ok(())
        })?;
        Ok(sum)
    }

    /// The same, of only the rows for which `places` names columns, and of only those.
    pub fn digest_of_part<'a>(
        &self,
        view: &dyn View,
        places: impl Fn(&[Option<&str>]) -> Option<&'a [usize]>,
    ) -> SqlResult<u64> {
        let mut sum = 0_u64;
        self.scan(view, |row| {
            if let Some(places) = places(row) {
                sum = sum.wrapping_add(xxh3_64(&encode_row(&Vec::from_iter(places.iter().map(|&at| row[at])))));
            }
            Ok(())
        })?;
        Ok(sum)
    }

    /// Scans the rows that begin with `key`, and reads only their pages. A relation's keys must all have one length.
    pub fn look_up(
        &self,
        key: &[Option<&str>],
        view: &dyn View,
        mut take: impl FnMut(&[Option<&str>]) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let hash = |row: &[Option<&str>]| xxh3_64(&encode_row(&row[..row.len().min(key.len())]));
        let wanted = hash(key);
        let may_have_key = |id| {
            // Replaced rows count too, since what is remembered must follow from the page alone.
            let read_hashes = || {
                let mut hashes = Vec::new();
                each_row_of_page(id, view, |row| {
                    hashes.push(hash(row));
                    Ok(())
                })?;
                Ok(Some(Arc::<[u64]>::from(hashes)))
            };
            let hashes = Memo::of_row(view.memo(), Mirror::TABLE, &page_key(id), read_hashes)?;
            Ok(hashes.is_some_and(|hashes| hashes.contains(&wanted)))
        };
        self.scan_pages(view, may_have_key, |row| if row.starts_with(key) { take(row) } else { Ok(()) })
    }

    fn scan_pages(
        &self,
        view: &dyn View,
        is_wanted: impl Fn(PageId) -> SqlResult<bool>,
        mut take: impl FnMut(&[Option<&str>]) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let of_patches = self.patches.iter().map(|&(_, count)| count).sum();
        let of_none = repeat_n(None, self.pages.len().checked_sub(of_patches).ok_or(UNREADABLE)?);
        let patches = of_none.chain(self.patches.iter().flat_map(|&(patch, count)| repeat_n(Some(patch), count)));
        for (&id, patch) in self.pages.iter().zip(patches) {
            if !is_wanted(id)? {
                continue;
            }
            each_row_of_page(id, view, |row| {
                let (values, owner) = row.split_at_checked(self.columns.len()).ok_or(UNREADABLE)?;
                let is_current = match owner {
                    [Some(owner)] if !self.patched.is_empty() => {
                        self.patched.get(&owner.parse().map_err(|_| UNREADABLE)?).copied() == patch
                    }
                    [] | [_] => true,
                    _ => return Err(UNREADABLE.into()),
                };
                if is_current { take(values) } else { Ok(()) }
            })?;
        }
        Ok(())
    }
}

fn each_row_of_page(
    id: PageId,
    view: &dyn View,
    mut take: impl FnMut(&[Option<&str>]) -> SqlResult<()>,
) -> SqlResult<()> {
    let page = view.get(Mirror::TABLE, &page_key(id))?.ok_or(UNREADABLE)?;
    let mut rest = &page[..];
    while !rest.is_empty() {
        let (row, after): (Vec<Option<&str>>, _) = postcard::take_from_bytes(rest).map_err(|_| UNREADABLE)?;
        take(&row)?;
        rest = after;
    }
    Ok(())
}

pub fn encode_row(row: &[Option<&str>]) -> Vec<u8> {
    postcard::to_stdvec(row).expect("a row is plain data")
}

/// No key of a table may begin with another.
fn page_key(id: PageId) -> Vec<u8> {
    [&[2][..], &id.to_be_bytes()].concat()
}

fn table_oid_key(table: TableId) -> Vec<u8> {
    [TABLE_OID_PREFIX, &table.0.to_be_bytes()].concat()
}

pub(crate) fn change(op: Op, key: &[u8], row: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Change { op, table: Mirror::TABLE, key, row }.encode(&mut bytes);
    bytes
}
