//! Divides the mirror into *shards*, so that a change has only a few of them read again.
//!
//! A shard has the rows and the printed texts of the objects in one range of oids, about sixty
//! tables, or half a megabyte of functions. Each reading begins with a *survey*, which forgets the pages of every shard that its
//! snapshot may show otherwise:
//!
//! 1. One query gives a digest of the rows' versions for each shard. Where that differs, another
//!    gives one for each object.
//! 2. A text names other objects, as a foreign key does its table. So the shards of all that
//!    depends on a changed object go too.
//! 3. If that makes more than a few shards, those with few such objects stay, and get a [patch](super::patches).
//!
//! Invariant: after a survey, the pages that remain are what its snapshot would give. The server
//! prints the names of the moment, so a text may be ahead of its snapshot, until the next survey.

use std::collections::{BTreeMap, BTreeSet};

use freshet_translate::pgoutput::Oid;
use freshet_types::mirror::{Mirror, MirroredRelation, PageId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::catalogs::{self, Catalogs, OidRange};
use super::content::{Content, if_whole};
use super::patches::Patches;
use super::trouble::Gaps;
use super::withheld::Withheld;
use crate::Result;
use crate::catalog::overrides::VIEWS;
use crate::catalog::routines;
use crate::connection::{Connection, array};

/// So many shards are soon read whole, which leaves no patch behind.
const UNPATCHED_SHARDS_MAX: usize = 2;
/// Each patched object takes some bytes of every index.
const PATCHED_OBJECTS_MAX: usize = 16 << 10;

/// What is known of each shard. It outlasts a reading that is cut short, so the next gets further.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Shards {
    pub catalogs: Catalogs,
    pub by_range: BTreeMap<OidRange, Shard>,
    pub patches: Patches,
    /// The last reading has ended early. Gaps are tried again only once all shards have been read.
    pub is_partly_read: bool,
    /// What the shards have been read without.
    pub withheld: Withheld,
    /// That of the last survey.
    outline: Outline,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Shard {
    digest: i64,
    /// The digest of each object, in the order of their oids.
    objects: Box<[(Oid, i32)]>,
    /// The places of the [`Catalogs`] that have rows in it.
    pub catalogs: Vec<u8>,
    /// `None` if it must be read.
    #[serde(serialize_with = "if_whole")]
    pub content: Option<Content>,
}

/// What `survey.sql` answers: the first oid of each shard, and digests of what bears on others' texts.
#[derive(Default, Serialize, Deserialize)]
struct Outline {
    lows: Vec<Oid>,
    /// The server's. Another may print other texts.
    version: String,
    /// This and `roles` are of names alone.
    schemas: BTreeMap<Oid, i64>,
    roles: BTreeMap<Oid, i64>,
    /// Of each one's siblings, whose bounds its constraint negates.
    default_partitions: BTreeMap<Oid, i64>,
    views: BTreeMap<Oid, i64>,
}

/// Runs a query within a reading, and frees its locks.
pub(super) async fn ask<T: DeserializeOwned>(sql: &mut Connection, query: &str) -> Result<T> {
    sql.ask(&format!("{query}\n; ROLLBACK TO clean")).await
}

impl Shards {
    /// The digest of all rows, as of the last survey.
    pub fn digest(&self) -> i64 {
        self.by_range.values().map(|shard| shard.digest).sum()
    }

    /// The shards and patches that have been read.
    pub fn contents(&mut self) -> impl Iterator<Item = &mut Content> {
        self.places().flatten()
    }

    fn places(&mut self) -> impl Iterator<Item = &mut Option<Content>> {
        let of_patches = self.patches.by_number.values_mut().map(|patch| &mut patch.content);
        self.by_range.values_mut().map(|shard| &mut shard.content).chain(of_patches)
    }

    /// The places of the [`Catalogs`] that may have rows of these objects.
    pub fn catalogs_of(&self, objects: &[Oid]) -> Vec<u8> {
        let places = objects.iter().filter_map(|&oid| self.shard_of(oid)).flat_map(|shard| &shard.catalogs);
        BTreeSet::from_iter(places.copied()).into_iter().collect()
    }

    /// Forgets the pages that have been read without other texts than these.
    pub fn withhold(&mut self, withheld: Withheld) {
        let tables = BTreeSet::from_iter(self.withheld.differences(&withheld));
        for (range, shard) in &mut self.by_range {
            shard.content.take_if(|_| tables.range(range.low..=range.high).next().is_some());
        }
        // Any patch may still have a replaced row of such a table.
        for patch in self.patches.by_number.values_mut().filter(|_| !tables.is_empty()) {
            patch.content = None;
        }
        self.withheld = withheld;
    }

    /// Forgets the pages that the connection's snapshot may show otherwise. If it fails, it changes nothing.
    pub async fn survey(&mut self, sql: &mut Connection) -> Result<()> {
        let catalogs = ask(sql, catalogs::LISTING).await?;
        if catalogs != self.catalogs {
            *self = Shards { catalogs, withheld: std::mem::take(&mut self.withheld), ..Shards::default() };
        }
        // A function's definition has the constraints of its domains, which its digest lacks.
        let printed = format!(
            "SELECT oid, digest FROM ({VIEWS}) AS views
             UNION ALL SELECT oid, digest # (
                 SELECT coalesce(sum(oid::int8), 0)::int8 FROM pg_constraint WHERE contypid = ANY (uses::oid[])
             ) FROM ({}) AS routines",
            routines::digests()
        );
        let printed = sql.of_own_objects(&printed).await?;
        let outline: Outline = ask(sql, &include_str!("survey.sql").replace("$VIEWS", &printed)).await?;
        if outline.version != self.outline.version {
            self.by_range.clear();
        }
        let digests: BTreeMap<usize, i64> = ask(sql, &self.catalogs.digests_of_ranges(&outline.lows)).await?;
        let highs = outline.lows.iter().skip(1).map(|next| next - 1).chain([Oid::MAX]);
        let ranges: BTreeSet<_> = outline.lows.iter().zip(highs).map(|(&low, high)| OidRange { low, high }).collect();
        let (mut changed_shards, mut changed, mut outdated) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
        for (&range, place) in ranges.iter().zip(1..) {
            let digest = digests.get(&place).copied().unwrap_or_default();
            if self.by_range.get(&range).is_none_or(|shard| shard.digest != digest) {
                let (objects, catalogs): (Box<[(Oid, i32)]>, _) =
                    ask(sql, &self.catalogs.digests_of_objects(range)).await?;
                let is_altered = |&&(oid, digest): &&(Oid, i32)| self.digest_of(oid).is_some_and(|old| old != digest);
                changed.extend(objects.iter().filter(is_altered).map(|&(oid, _)| oid));
                if let Some(before) = self.by_range.get(&range) {
                    let [old, new] = [&before.objects, &objects].map(BTreeSet::from_iter);
                    outdated.extend(old.symmetric_difference(&new).map(|&&(oid, _)| oid));
                }
                changed_shards.insert(range, Shard { digest, objects, catalogs, content: None });
            }
        }
        // A grant on a schema changes no text. But it looks like a rename that has been undone, and
        // the last reading may have printed the name in between.
        let keeps_name =
            |oid: &Oid| outline.schemas.get(oid).is_some_and(|it| self.outline.schemas.get(oid) == Some(it));
        let doubts_last_reading = changed.extract_if(.., keeps_name).count() > 0;
        changed.extend(altered(&self.outline.default_partitions, &outline.default_partitions));
        changed.extend(altered(&self.outline.views, &outline.views));
        // Any list of rights may name a role.
        let has_renamed_role = altered(&self.outline.roles, &outline.roles).next().is_some();
        let reprinted: BTreeSet<Oid> =
            ask(sql, &include_str!("dependents.sql").replace("$CHANGED", &array(&changed))).await?;

        self.outline = outline;
        self.by_range.retain(|range, _| ranges.contains(range));
        for (range, shard) in changed_shards {
            let content = self.by_range.remove(&range).and_then(|before| before.content);
            self.by_range.insert(range, Shard { content, ..shard });
        }
        let retries_gaps = !self.is_partly_read;
        for content in self.places() {
            content.take_if(|it| {
                has_renamed_role || retries_gaps && !it.gaps.is_empty() || it.is_unconfirmed && doubts_last_reading
            });
        }
        outdated.extend(reprinted);
        self.outdate(&outdated);
        self.confirm();
        Ok(())
    }

    /// Has these objects read again, with their shards or as a patch.
    fn outdate(&mut self, objects: &BTreeSet<Oid>) {
        let within = |range: &OidRange| objects.range(range.low..=range.high).copied();
        let outdated_shards = self.by_range.keys().filter(|range| within(range).next().is_some()).count();
        let mut patch = BTreeSet::new();
        for (range, shard) in &mut self.by_range {
            if within(range).next().is_some() {
                let patched = BTreeSet::from_iter(within(range).chain(self.patches.within(*range))).len();
                let is_patched = outdated_shards > UNPATCHED_SHARDS_MAX
                    && range.low > 0
                    && patched <= shard.objects.len() / 2
                    && self.patches.patched.len() + patch.len() < PATCHED_OBJECTS_MAX;
                shard.content.take_if(|_| !is_patched);
            }
            match shard.content {
                Some(_) => patch.extend(within(range)),
                None => self.patches.forget(*range),
            }
        }
        self.patches.add(patch);
    }

    /// Notes that no name has been changed and changed back since the last reading's snapshot.
    pub fn confirm(&mut self) {
        self.contents().for_each(|content| content.is_unconfirmed = false);
    }

    /// Replicas drop all pages of a relation that one shard has given up. Once none does, the others
    /// that have its rows must be read again. Returns whether there are any.
    pub fn forget_unheld(&mut self, held: &BTreeSet<PageId>) -> bool {
        let given_up = self.contents().flat_map(|content| &content.pages).filter(|(_, pages)| pages.is_none());
        let given_up: BTreeSet<_> = given_up.map(|(name, _)| name.clone()).collect();
        let is_unheld = |content: &mut Content| {
            let carried = content.pages.iter().filter(|(name, _)| !given_up.contains(*name));
            carried.flat_map(|(_, pages)| pages.iter().flatten()).any(|page| !held.contains(page))
        };
        self.places().filter_map(|content| content.take_if(is_unheld)).count() > 0
    }

    fn shard_of(&self, oid: Oid) -> Option<&Shard> {
        self.by_range.range(..=OidRange { low: oid, high: Oid::MAX }).next_back().map(|(_, shard)| shard)
    }

    fn digest_of(&self, oid: Oid) -> Option<i32> {
        let shard = self.shard_of(oid)?;
        Some(shard.objects[shard.objects.binary_search_by_key(&oid, |&(oid, _)| oid).ok()?].1)
    }

    /// The index of all shards, each of which must have been read, and what it lacks. `others` are
    /// the relations that are no catalogs.
    pub fn index(&self, others: &BTreeMap<String, MirroredRelation>) -> (Mirror, Gaps) {
        let (mut mirror, mut gaps) = (Mirror::default(), Gaps::default());
        mirror.relations = self.catalogs.declarations().chain(others.clone()).collect();
        mirror.patched = self.patches.patched.clone().into();
        let of_shards = self.by_range.values().map(|shard| (None, &shard.content));
        let of_patches = self.patches.by_number.iter().map(|(&number, patch)| (Some(number), &patch.content));
        for (patch, content) in of_shards.chain(of_patches) {
            let content = content.as_ref().expect("a reading has just ended");
            for (name, pages) in &content.pages {
                match (mirror.relations.get_mut(name), pages) {
                    (Some(relation), Some(pages)) => {
                        relation.pages.extend(pages);
                        relation.patches.extend(patch.map(|patch| (patch, pages.len())));
                    }
                    _ => _ = mirror.relations.remove(name),
                }
            }
            mirror.has_gaps |= content.has_gaps;
            gaps.extend(&content.gaps);
        }
        (mirror, gaps)
    }
}

/// The objects that are in both, with different digests.
fn altered(old: &BTreeMap<Oid, i64>, new: &BTreeMap<Oid, i64>) -> impl Iterator<Item = Oid> {
    new.iter().filter(|(oid, digest)| old.get(oid).is_some_and(|old| old != *digest)).map(|(&oid, _)| oid)
}
