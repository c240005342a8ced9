//! Watches the older relations of a large catalog, so that a reading need not scan their rows.
//!
//! ```text
//! first_own    ─ bucket ─┬─ bucket ─┬─ bucket ─┬─ first_scanned ─ scanned by every reading ─→
//! ```
//!
//! A bucket is a prepared statement that names some hundreds of relations. As with
//! [parents](super::parents), the server parses it anew when any of them has been touched. The
//! statements are run only after the *gate*, which costs the same however many there are, has had
//! [word](super::stirrings) of some relation. Then the digests of the touched buckets are compared.
//!
//! Invariant: a reading has had word of every commit that its moment counts as ended.
//!
//! - A transaction sends word after its commit shows, and before it frees the lock on its id. So
//!   between its snapshot and the gate, a reading lists those locks, and counts their holders as running.
//! - Word that comes after a snapshot may be of a later commit, so it counts for the next reading too.
//! - A relation that is being made is locked, so it is watched before it shows. One that is made
//!   later has a higher oid, unless the server's counter has wrapped around. Then nothing is watched.

use std::collections::BTreeSet;
use std::mem::{replace, take};
use std::ops::RangeInclusive;
use std::time::Duration;

use freshet_translate::pgoutput::Oid;
use tokio::time::Instant;

use super::parents::{ParsedAt, prepare};
use super::stirrings::Searches;
use crate::catalog::fingerprint::Digests;
use crate::connection::{Connection, in_time};
use crate::{Interruption, Result};

/// Answers with another [`ParsedAt`] whenever all statements are to be parsed anew, as after any
/// change of a schema.
pub(super) const RESETS: &str = "EXECUTE resets";

/// SQL for the ids of the transactions that have yet to free their locks. Subtransactions have later ones.
pub(super) const LOCKED_XIDS: &str = "ARRAY(
    SELECT DISTINCT ON (virtualtransaction) transactionid::text::int8 FROM pg_locks
    WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' ORDER BY virtualtransaction, age(transactionid) DESC)";

/// Scanning fewer relations than this, indexes included, takes about a millisecond.
const WATCHED_MIN: usize = 512;
const BUCKET_RELATIONS: usize = 512;
/// Once any are watched, more are when this many are scanned.
const SCANNED_MAX: usize = 64;
/// The newest stay scanned, since a relation gets its oid a moment before its lock.
const SCANNED_MIN: usize = 16;
const OID_CHECK_PAUSE: Duration = Duration::from_secs(60);

struct Bucket {
    oids: RangeInclusive<Oid>,
    /// Those that its statement names, in order.
    relations: Vec<Oid>,
    parsed_at: ParsedAt,
    /// How many more readings must compare its digest.
    readings_due: u8,
}

#[derive(Default)]
pub(super) struct Buckets {
    /// Where the first bucket begins.
    first_own: Oid,
    /// In order, with no gap between them.
    buckets: Vec<Bucket>,
    reset_at: ParsedAt,
    /// Some statement may have been invalidated since they were last run.
    has_word: bool,
    has_word_of_routine: bool,
    /// When the server was last asked whether its relations can be watched.
    checked_at: Option<Instant>,
}

impl Buckets {
    pub async fn start(sql: &mut Connection) -> Result<Buckets> {
        in_time(sql.execute(&prepare("resets", []))).await?;
        Ok(Buckets { first_own: sql.first_own_oid().await?, ..Buckets::default() })
    }

    pub fn is_empty(&self) -> bool {
        self.buckets.is_empty()
    }

    /// The lowest oid that is in no bucket.
    pub fn first_scanned(&self) -> Oid {
        self.buckets.last().map_or(self.first_own, |last| last.oids.end() + 1)
    }

    /// Takes the gate's answers.
    pub fn note_gate(&mut self, (for_relation, for_routine): Searches, reset_at: ParsedAt) {
        self.has_word |= replace(&mut self.reset_at, reset_at) != self.reset_at || for_relation;
        self.has_word_of_routine |= for_routine;
    }

    /// Whether an object below [`Buckets::first_scanned`] may have changed.
    pub fn are_in_doubt(&self) -> bool {
        self.buckets.iter().any(|bucket| self.has_word || self.has_word_of_routine || bucket.readings_due > 0)
    }

    /// Call this before a reading's snapshot. What is found now counts for that reading alone.
    pub async fn probe_before(&mut self, sql: &mut Connection) -> Result<()> {
        self.has_word_of_routine = false;
        self.probe(sql, 1).await
    }

    /// Call this after a reading's snapshot and its gate. Returns the ranges that it must compare.
    pub async fn probe_after(&mut self, sql: &mut Connection) -> Result<Vec<RangeInclusive<Oid>>> {
        self.probe(sql, 2).await?;
        let mut ranges = Vec::new();
        for bucket in self.buckets.iter_mut().filter(|bucket| bucket.readings_due > 0) {
            bucket.readings_due -= 1;
            ranges.push(bucket.oids.clone());
        }
        Ok(ranges)
    }

    async fn probe(&mut self, sql: &mut Connection, readings: u8) -> Result<()> {
        if !take(&mut self.has_word) || self.is_empty() {
            return Ok(());
        }
        let statements: String = (0..self.buckets.len()).map(|number| format!("EXECUTE bucket_{number};")).collect();
        for (bucket, parsed_at) in self.buckets.iter_mut().zip(sql.ask_each::<Vec<ParsedAt>>(&statements).await?) {
            if replace(&mut bucket.parsed_at, parsed_at) != bucket.parsed_at {
                bucket.readings_due = readings;
            }
        }
        Ok(())
    }

    /// Watches more relations, if many are being scanned. `relations` are all that this reading has seen.
    pub async fn grow(&mut self, sql: &mut Connection, relations: &Digests) -> Result<()> {
        let scanned = || relations.range(self.first_scanned()..).map(|(&oid, _)| oid);
        let is_due = scanned().nth(if self.is_empty() { WATCHED_MIN } else { SCANNED_MAX }).is_some();
        let last = scanned().nth_back(SCANNED_MIN).filter(|_| is_due);
        if (!is_due && self.is_empty()) || !self.can_watch(sql).await? {
            return Ok(());
        }
        let Some(last) = last else { return Ok(()) };
        // The last bucket is made anew, so that there are not many small ones.
        if self.buckets.pop().is_some() {
            in_time(sql.execute(&format!("DEALLOCATE bucket_{}", self.buckets.len()))).await?;
        }
        let first = self.first_scanned();
        let locked = format!(
            "SELECT to_json(ARRAY(SELECT relation::int8 FROM pg_locks
                                  WHERE mode = 'AccessExclusiveLock' AND relation BETWEEN '{first}' AND '{last}'))"
        );
        let mut oids: Vec<Oid> = sql.ask(&locked).await?;
        oids.extend(relations.range(first..=last).map(|(&oid, _)| oid));
        oids.sort_unstable();
        oids.dedup();
        for relations in oids.chunks(BUCKET_RELATIONS) {
            let oids = self.first_scanned()..=relations[relations.len() - 1];
            self.buckets.push(Bucket {
                oids,
                relations: relations.into(),
                parsed_at: ParsedAt::new(),
                readings_due: 0,
            });
            self.prepare(sql, self.buckets.len() - 1).await?;
        }
        Ok(())
    }

    /// Watches those of these relations that have turned up within a bucket's range. One does if it
    /// commits between a reading's snapshot and that reading's look at the locks.
    pub async fn take_in(&mut self, sql: &mut Connection, relations: &BTreeSet<Oid>) -> Result<()> {
        for number in 0..self.buckets.len() {
            let Bucket { oids, relations: named, .. } = &mut self.buckets[number];
            let new: Vec<_> = relations.range(oids.clone()).filter(|oid| named.binary_search(oid).is_err()).collect();
            if !new.is_empty() {
                named.extend(new);
                named.sort_unstable();
                in_time(sql.execute(&format!("DEALLOCATE bucket_{number}"))).await?;
                self.prepare(sql, number).await?;
            }
        }
        Ok(())
    }

    /// Each gets a message of its own, since a prepared statement keeps all the text that it came in.
    async fn prepare(&mut self, sql: &mut Connection, number: usize) -> Result<()> {
        let bucket = &mut self.buckets[number];
        // The next reading finds it touched, and so covers the time since this one's snapshot.
        (bucket.parsed_at, self.has_word) = (ParsedAt::new(), true);
        in_time(sql.execute(&prepare(&format!("bucket_{number}"), bucket.relations.iter().copied()))).await.map(drop)
    }

    async fn can_watch(&mut self, sql: &mut Connection) -> Result<bool> {
        if self.checked_at.is_some_and(|at| at.elapsed() < OID_CHECK_PAUSE) {
            return Ok(!self.is_empty());
        }
        self.checked_at = Some(Instant::now());
        match sql.ask(include_str!("can-watch.sql")).await? {
            false if !self.is_empty() => Err(Interruption::Reconnect("its whole catalog must now be scanned".into())),
            can_watch => Ok(can_watch),
        }
    }
}
