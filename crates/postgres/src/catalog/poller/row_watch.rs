//! Keeps a copy of the catalog's rows in step with the source, by reading again only those of the
//! objects whose [digests](crate::catalog::fingerprint) have changed.
//!
//! It lasts as long as its connection. After an error, it is of no more use.

use std::collections::{BTreeMap, BTreeSet};

use freshet_translate::SourceSnapshot;
use freshet_translate::pgoutput::{Oid, SourceXid};
use freshet_translate::system_catalog::rows::{PgClass, PgType};
use freshet_translate::system_catalog::{SystemCatalog, SystemTable, Touched, View};
use serde::Deserialize;

use super::births::Xids;
use super::buckets::{Buckets, LOCKED_XIDS};
use crate::catalog::SNAPSHOT;
use crate::catalog::fingerprint::{self, BY_INDEX, Digests, Fingerprint, Shared};
use crate::catalog::rows::{RowReader, Wanted, registries};
use crate::connection::{Connection, array, in_time};
use crate::{Result, Source};

/// The digests of so many relations fit in the socket's buffers.
const PART_RELATIONS: usize = 4096;

/// What the prepared statement `fingerprint` answers.
#[derive(Deserialize)]
pub(super) struct Look {
    fingerprint: Fingerprint,
    snapshot: SourceSnapshot,
    /// The transactions that held their locks after the snapshot, if any relation is watched.
    locked: Vec<SourceXid>,
    /// The id of the oldest transaction that may be open, and the next to be given out.
    oldest: u64,
    next: u64,
}

impl Look {
    pub fn xids(&self) -> Xids {
        Xids { running: self.snapshot.running.clone(), oldest: self.oldest, next: self.next }
    }

    /// The reading's snapshot, in which a transaction counts as running until it has sent word of its changes.
    pub fn snapshot(&self) -> SourceSnapshot {
        let (SourceSnapshot { next, running }, locked) = (&self.snapshot, self.locked.iter());
        let lingering = locked.filter(|&&xid| self.snapshot.has_ended(xid));
        let lingering = lingering.map(|&xid| next - u64::from((*next as SourceXid).wrapping_sub(xid)));
        SourceSnapshot { next: *next, running: running.iter().copied().chain(lingering).collect() }
    }
}

/// What a reading has found changed.
#[derive(Default)]
pub(super) struct Changes {
    pub touched: Touched,
    /// More than tables' files, rights and indexes has changed.
    pub is_redefinition: bool,
}

/// What `companions.sql` answers.
#[derive(Deserialize)]
struct Companions {
    toast_tables: Vec<Oid>,
    types: Vec<Oid>,
    /// A child, its parent, and the transaction that wrote the link.
    links: BTreeSet<(Oid, Oid, SourceXid)>,
}

#[derive(Default)]
pub(super) struct RowWatch {
    pub buckets: Buckets,
    rows: SystemCatalog,
    reader: RowReader,
    /// These four are as of the last reading.
    fingerprint: Fingerprint,
    relations: Digests,
    types: Digests,
    shared: BTreeMap<Shared, i64>,
    /// A transaction below this id was open when the buckets grew. It may yet commit a type below
    /// the scanned oids, of which no word comes.
    unsettled_below: Option<u64>,
}

impl RowWatch {
    /// Prepares a new connection. [`RowWatch::read_all`] must come next.
    pub async fn start(sql: &mut Connection) -> Result<RowWatch> {
        let (buckets, reader) = (Buckets::start(sql).await?, RowReader::new(sql).await?);
        let shared = fingerprint::query_of_shared(sql).await?;
        // The first reading needs only a snapshot, and the fingerprint of nothing is cheap.
        let nothing = fingerprint::query(sql, Oid::MAX, &[]).await?;
        in_time(sql.execute(&format!("PREPARE shared AS {shared}; {}", prepare_look(&nothing, false)))).await?;
        Ok(RowWatch { buckets, reader, ..RowWatch::default() })
    }

    /// The catalog as the last reading has shown it.
    pub fn view(&self) -> View<'_> {
        self.rows.view()
    }

    /// Whether the rows are right as of this look. The buckets must have been given its gate.
    pub fn is_current(&self, look: &Look) -> bool {
        let has_settled = self.unsettled_below.is_some_and(|xid| look.oldest >= xid);
        look.fingerprint == self.fingerprint && !self.buckets.are_in_doubt() && !has_settled
    }

    /// Reads every row, under the snapshot of `look`.
    pub async fn read_all(&mut self, sql: &mut Connection, source: &Source, look: &Look) -> Result<()> {
        self.rows = self.reader.read_all(sql, source).await?;
        let mut low = sql.first_own_oid().await?;
        let relations = self.view().keys(SystemTable::PgClass, low..=Oid::MAX);
        let ends: Vec<_> = relations.into_iter().step_by(PART_RELATIONS).skip(1).map(|key| key.parts[0]).collect();
        for high in ends.into_iter().chain([Oid::MAX]) {
            self.relations.append(&mut fingerprint::of_relations(sql, &[low..=high]).await?);
            low = high.saturating_add(1);
        }
        (self.types, self.shared) = (fingerprint::of_types(sql).await?, sql.ask("EXECUTE shared").await?);
        self.renew_fingerprint(sql, look.next, true).await
    }

    /// Reads what has changed, under the snapshot of `look`. The buckets must have been given its gate.
    pub async fn read_changes(&mut self, sql: &mut Connection, source: &Source, look: Look) -> Result<Changes> {
        let relations = self.changed_relations(sql, &look).await?;
        let has_settled = self.unsettled_below.take_if(|xid| look.oldest >= *xid).is_some();
        let may_use_unknown_type = self.unsettled_below.is_some() && !relations.is_empty();
        let mut types = BTreeSet::new();
        if look.fingerprint.types != self.fingerprint.types || has_settled || may_use_unknown_type {
            types = replace_digests(&mut self.types, fingerprint::of_types(sql).await?);
        }
        let shared = replace_digests(&mut self.shared, sql.ask("EXECUTE shared").await?);
        let has_older_type = types.first().is_some_and(|&oid| oid < self.buckets.first_scanned());

        let mut touched = self.read_objects(sql, source, relations.clone(), types, &shared).await?;
        let outdated = self.view().with_outdated_defaults();
        touched.extend(self.read_objects(sql, source, outdated, BTreeSet::new(), &BTreeSet::new()).await?);
        if !relations.is_empty() || !shared.is_empty() {
            // An extension moves no rows without a change of the source's own catalogs.
            let overlay = self.reader.read_again(sql, source, self.view(), &registries(self.view())).await?;
            touched.extend(self.rows.commit(&overlay));
        }
        touched.has_changed_routine =
            [Shared::Routines, Shared::DomainChecks, Shared::Orders].iter().any(|it| shared.contains(it));
        touched.has_loosened_type |= shared.contains(&Shared::DomainChecks);
        // A view's query is in no row that is kept.
        touched.relations.extend(relations);
        self.fingerprint = look.fingerprint;
        self.renew_fingerprint(sql, look.next, has_older_type).await?;

        let is_plain = |&oid: &Oid| self.view().get::<PgClass>(oid).is_none_or(|it| b"rpmit".contains(&it.relkind));
        let is_redefinition = !shared.is_empty()
            || touched.catalogs.iter().any(|table| !matches!(table, SystemTable::PgClass | SystemTable::PgIndex))
            || !touched.relations.iter().all(is_plain);
        Ok(Changes { touched, is_redefinition })
    }

    async fn changed_relations(&mut self, sql: &mut Connection, look: &Look) -> Result<BTreeSet<Oid>> {
        let mut ranges = self.buckets.probe_after(sql).await?;
        if !ranges.is_empty() {
            let mut digests = fingerprint::of_ranges(sql, &ranges).await?.into_iter();
            ranges.retain(|oids| digests.next() != Some(self.relations.range(oids.clone()).map(|it| it.1).sum()));
        }
        if look.fingerprint.relations != self.fingerprint.relations {
            ranges.push(self.buckets.first_scanned()..=Oid::MAX);
        }
        if ranges.is_empty() {
            return Ok(BTreeSet::new());
        }
        let (read, mut digests) = (fingerprint::of_relations(sql, &ranges).await?, Digests::new());
        ranges.into_iter().for_each(|oids| digests.extend(self.relations.extract_if(oids, |_, _| true)));
        let changed = replace_digests(&mut digests, read);
        self.relations.extend(digests);
        self.buckets.take_in(sql, &changed).await?;
        Ok(changed)
    }

    async fn read_objects(
        &mut self,
        sql: &mut Connection,
        source: &Source,
        mut relations: BTreeSet<Oid>,
        mut types: BTreeSet<Oid>,
        shared: &BTreeSet<Shared>,
    ) -> Result<Touched> {
        if !relations.is_empty() || !types.is_empty() {
            self.add_companions(sql, &mut relations, &mut types).await?;
        } else if shared.is_empty() {
            return Ok(Touched::default());
        }
        let of_relations = SystemTable::ALL.iter().filter(|table| table.is_of_relations());
        let of_types = [SystemTable::PgType, SystemTable::PgEnum, SystemTable::PgRange, SystemTable::PgDepend];
        let mut wanted: Vec<Wanted> = of_relations.map(|&table| (table, Some(&relations))).collect();
        wanted.extend(of_types.map(|table| (table, Some(&types))));
        wanted.extend(shared.iter().flat_map(|group| group.tables()).map(|&table| (table, None)));
        let overlay = self.reader.read_again(sql, source, self.view(), &wanted).await?;
        Ok(self.rows.commit(&overlay))
    }

    /// Adds the objects that change together with these, as they were and as they are.
    async fn add_companions(
        &self,
        sql: &mut Connection,
        relations: &mut BTreeSet<Oid>,
        types: &mut BTreeSet<Oid>,
    ) -> Result<()> {
        let query = crate::catalog::without_comments(include_str!("companions.sql"))
            .replace("$RELATIONS", &array(&*relations))
            .replace("$TYPES", &array(&*types));
        let (now, view): (Companions, _) = (sql.ask(&format!("{BY_INDEX}; {query}")).await?, self.view());
        let classes: Vec<_> = relations.iter().filter_map(|&oid| view.get::<PgClass>(oid)).collect();
        let links = relations.iter().flat_map(|&oid| view.children(oid));
        let links: BTreeSet<_> = links.map(|link| (link.inhrelid, link.inhparent, link.xmin)).collect();
        relations.extend(links.symmetric_difference(&now.links).map(|&(child, ..)| child));
        relations.extend(classes.iter().map(|class| class.reltoastrelid).chain(now.toast_tables));
        types.extend(classes.iter().map(|class| class.reltype));
        let arrays: Vec<_> = types.iter().filter_map(|&oid| Some(view.get::<PgType>(oid)?.typarray)).collect();
        types.extend(arrays.into_iter().chain(now.types));
        relations.remove(&0);
        Ok(())
    }

    /// Has more relations watched, if need be, and the fingerprint cover all that are not. `next_xid`
    /// had not been given out when the reading began.
    async fn renew_fingerprint(&mut self, sql: &mut Connection, next_xid: u64, is_outdated: bool) -> Result<()> {
        let before = self.buckets.first_scanned();
        self.buckets.grow(sql, &self.relations).await?;
        let first_scanned = self.buckets.first_scanned();
        if first_scanned != before {
            self.unsettled_below = Some(next_xid);
        } else if !is_outdated {
            return Ok(());
        }
        let older_types: Vec<_> = self.types.range(..first_scanned).map(|(&oid, _)| oid).collect();
        let look = prepare_look(&fingerprint::query(sql, first_scanned, &older_types).await?, !self.buckets.is_empty());
        let look: Look = sql.ask(&format!("DEALLOCATE fingerprint; {look}; {BY_INDEX}; EXECUTE fingerprint")).await?;
        self.fingerprint = look.fingerprint;
        Ok(())
    }
}

/// Prepares the statement that answers with a [`Look`].
fn prepare_look(fingerprint: &str, lists_locks: bool) -> String {
    let locked = if lists_locks { LOCKED_XIDS } else { "'[]'::json" };
    format!(
        "PREPARE fingerprint AS SELECT json_build_object(
             'fingerprint', ({fingerprint}), 'snapshot', {SNAPSHOT}, 'locked', {locked},
             'oldest', pg_snapshot_xmin(pg_current_snapshot())::text::int8, 'next', later::text::int8 + age(later::xid)
         ) FROM pg_snapshot_xmax(pg_current_snapshot()) AS later"
    )
}

/// Returns the keys whose digests have come, gone or changed.
fn replace_digests<K: Copy + Ord>(known: &mut BTreeMap<K, i64>, read: BTreeMap<K, i64>) -> BTreeSet<K> {
    let changed = known.keys().chain(read.keys()).filter(|key| known.get(key) != read.get(key)).copied().collect();
    *known = read;
    changed
}
