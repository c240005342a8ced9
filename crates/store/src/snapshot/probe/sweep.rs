//! Marks all of a segment's stale versions at once, when probes keep finding them one by one.
//!
//! After a job has deleted the oldest rows, a probe for the oldest that are left meets each deleted
//! one first. To learn that it is gone takes a page of its segment and one of the job's, both at
//! random. A *sweep* instead reads the keys of both in order, at a twentieth of the cost for a row.
//!
//! It is done once the single checks have cost a good part of a sweep, so no probe loses more than a
//! few times what it would have. One probe sweeps, and any other that would waits for that.
//! No two segments are swept against each other twice, even if their marks have found no room.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_types::{Fault, KeyRange, Lsn, key};

use super::sources::Sources;
use crate::segments::{Merge, Piece};
use crate::transactions::{StatusLookup, VersionStatus};

/// A single check pays for passing so many of the segment's keys, or for seeking so many of the others'.
const KEYS_FOR_A_CHECK: u64 = 256;
const SEEKS_FOR_A_CHECK: u64 = 64;
/// Whether a sweep has been paid for is worked out at every so many checks.
const CHECKS_FOR_A_LOOK: u64 = 32;

/// Counts a version of `piece` that is void or has been replaced in another segment, and sweeps if that is due.
pub fn note_stale(sources: &Sources, piece: &Piece) -> Result<(), Fault> {
    let (met, checks_min) = (&piece.stale_met, piece.summary().versions / KEYS_FOR_A_CHECK);
    let checks = 1 + met.count.fetch_add(1, Relaxed);
    let is_being_swept = met.swept_at.is_locked();
    if !is_being_swept && (checks < checks_min || !checks.is_multiple_of(CHECKS_FOR_A_LOOK)) {
        return Ok(());
    }
    let (mut swept_at, lsn) = (met.swept_at.lock(), sources.snapshot.pin.lsn);
    if is_being_swept || *swept_at >= Some(lsn) {
        return Ok(());
    }
    let keys = KeyRange { start: piece.from.clone(), end: key::successor(piece.last_key()) };
    let is_news = |other: &Piece| {
        other.may_show(&sources.transactions, lsn) && other.committed_by(&sources.transactions) > *swept_at
    };
    let may_replace = |other: &Arc<Piece>| match other.number == piece.number {
        true => !other.summary().is_plain,
        false => other.summary().positions.end() > piece.summary().positions.start(),
    };
    let rivals = Vec::from_iter(sources.set.of(sources.table).forward(&keys, is_news).filter(may_replace));
    let versions_within = |it: &Arc<Piece>| it.summary().versions * it.bytes_in(&keys) / it.bytes().max(1);
    if met.count.load(Relaxed) < checks_min + rivals.iter().map(versions_within).sum::<u64>() / SEEKS_FOR_A_CHECK {
        return Ok(());
    }
    met.count.store(0, Relaxed);
    if swept_at.replace(lsn).is_none() {
        mark_void(sources, piece)?;
    }
    mark_replaced(sources, piece, rivals)
}

fn mark_void(sources: &Sources, piece: &Piece) -> Result<(), Fault> {
    let transaction = piece.summary().staged_by.and_then(|xid| sources.transactions.get(xid));
    if transaction.is_none_or(|it| it.cuts.among(&piece.summary().positions).is_empty()) {
        return Ok(());
    }
    let (mut statuses, mut cursor) = (StatusLookup::new(sources.transactions.clone()), piece.segment.cursor());
    cursor.seek(&piece.from)?;
    while let Some((number, head)) = cursor.number().zip(cursor.head()) {
        if statuses.of_head(head) == VersionStatus::Void {
            sources.snapshot.shared.indexes.replaced.mark(piece.number, number, Lsn::ZERO);
        }
        cursor.step()?;
    }
    Ok(())
}

/// Marks the versions of which one of `rivals` has a later that the snapshot shows.
fn mark_replaced(sources: &Sources, piece: &Piece, rivals: Vec<Arc<Piece>>) -> Result<(), Fault> {
    let (shared, lsn) = (&sources.snapshot.shared, sources.snapshot.pin.lsn);
    let (mut statuses, mut ours) = (StatusLookup::new(sources.transactions.clone()), piece.segment.cursor());
    let (mut theirs, mut done) = (Merge::new(shared.engine.manifest.pages.clone()), None::<Vec<u8>>);
    theirs.seek(rivals.into_iter(), &piece.from)?;
    while let Some(later) = theirs.head().filter(|head| head.key <= piece.last_key()) {
        // A key's newest version that shows comes first, and replaces all that its older ones do.
        if done.as_deref() != Some(later.key)
            && let Some(commit) = statuses.of_head(later).commit_by(lsn)
        {
            later.key.clone_into(done.get_or_insert_default());
            ours.seek(later.key)?;
            while let Some((number, head)) = ours.number().zip(ours.head()).filter(|(_, head)| head.key == later.key) {
                if head.position < later.position {
                    shared.indexes.replaced.mark(piece.number, number, commit);
                }
                ours.step()?;
            }
        }
        theirs.step()?;
    }
    Ok(())
}
