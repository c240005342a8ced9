//! A feed decides which chunk a reader of the spools gets next. The bulk lane has one for each
//! follower, and a replica has one for its own staging.
//!
//! Committed transactions go first, in commit order, because the commit lane is waiting for them.
//! Open ones then take turns, a chunk each, so that a modest one never queues behind a huge one.
//! Tables' copies come last, since a replica commits those whenever it has them.
//!
//! A round has only the spools that have grown, so an idle job costs a reader nothing.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;

use freshet_net::peer::{Broken, Holdings};
use freshet_types::{Lsn, Xid};
use parking_lot::Mutex;

use crate::spool::Entry;
use crate::spool_table::SpoolTable;
use crate::{Chunk, Spool, Stream};

/// Only this many of the youngest open transactions may interrupt a chunk,
const INTERRUPTERS_MAX: usize = 8;
/// and only one of a transaction that is this many times as large.
const INTERRUPTED_SIZE_MIN: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedScope {
    Committed,
    All,
}

pub struct Feed {
    stream: Stream,
    scope: FeedScope,
    holdings: Holdings,
    /// The open transactions that have not had their turn in this round.
    round: BTreeSet<Xid>,
    /// Those that have had a chunk in it, and may have more.
    next_round: BTreeSet<Xid>,
    /// The open copies that have grown, until they have no more.
    copies: BTreeSet<Xid>,
    /// See [`SpoolTable::grown_since`].
    appends_seen: Option<u64>,
    /// `holdings.whole`, where retention can see it.
    pin: Arc<Mutex<Lsn>>,
}

/// A chunk to read. The reader already has what lies before `held`.
pub struct Due {
    pub spool: Arc<Spool>,
    pub chunk: Chunk,
    pub held: Lsn,
}

/// The entry that has such a chunk. It may take a read to get that, so the spool table is let go of first.
struct Found {
    spool: Arc<Spool>,
    entry: Entry,
    held: Lsn,
}

impl Feed {
    pub fn new(stream: &Stream, holdings: Holdings, scope: FeedScope) -> Feed {
        let pin = stream.pin(holdings.whole);
        let (round, next_round, copies, appends_seen) = Default::default();
        Feed { stream: stream.clone(), scope, holdings, round, next_round, copies, appends_seen, pin }
    }

    /// The next chunk, which then counts as held. `None` until [`Stream::watch_spools`] changes.
    pub fn next_chunk(&mut self) -> Result<Option<Due>, Broken> {
        self.take(Feed::find_next)
    }

    fn take(&mut self, find: impl Fn(&mut Feed) -> Result<Option<Found>, Broken>) -> Result<Option<Due>, Broken> {
        while let Some(Found { spool, entry, held }) = find(self)? {
            if let Some(chunk) = spool.chunk_in(&entry, held)? {
                self.holdings.held.insert(spool.xid(), chunk.progress.through);
                return Ok(Some(Due { spool, chunk, held }));
            }
        }
        Ok(None)
    }

    fn find_next(&mut self) -> Result<Option<Found>, Broken> {
        let stream = self.stream.clone();
        let table = stream.spool_table();
        if self.holdings.whole < table.floor {
            let (floor, whole) = (table.floor, self.holdings.whole);
            return Err(Broken::TooOld(format!("its spools go back to {floor}, and {whole} is needed")));
        }
        let mut all_whole = true;
        for committed in table.committed_after(self.holdings.whole) {
            if !committed.spool.is_copy()
                && let Some(found) = self.find(&committed.spool, u64::MAX)?
            {
                return Ok(Some(found));
            }
            all_whole &= self.held(&committed.spool).is_none_or(|held| held >= committed.last.through);
            if all_whole {
                self.holdings.held.remove(&committed.spool.xid());
                self.advance(committed.at);
            }
        }
        if all_whole {
            self.advance(table.received);
        }
        if let Some(found) = self.next_turn(&table)? {
            return Ok(Some(found));
        }
        if all_whole && self.holdings.held.len() > table.open.len() {
            self.holdings.held.retain(|&xid, _| xid.0 >= table.received || table.open.contains_key(&xid));
        }
        if self.scope == FeedScope::All {
            self.round = take(&mut self.next_round);
            self.round.extend(table.grown_since(&mut self.appends_seen));
        }
        self.next_turn(&table)?.map_or_else(|| self.next_of_copies(&table), |found| Ok(Some(found)))
    }

    fn next_of_copies(&mut self, table: &SpoolTable) -> Result<Option<Found>, Broken> {
        for committed in table.committed_after(self.holdings.whole).filter(|it| it.spool.is_copy()) {
            if let Some(found) = self.find(&committed.spool, u64::MAX)? {
                return Ok(Some(found));
            }
        }
        while let Some(xid) = self.copies.first() {
            if let Some(spool) = table.open.get(xid)
                && let Some(found) = self.find(spool, u64::MAX)?
            {
                return Ok(Some(found));
            }
            self.copies.pop_first();
        }
        Ok(None)
    }

    /// A chunk that is more urgent than the last of those that the reader has begun, which are of these spools.
    /// One of over `bytes_max` waits for its turn.
    pub fn chunk_before(&mut self, begun: &[&Spool], bytes_max: u64) -> Result<Option<Due>, Broken> {
        self.take(|feed| feed.find_before(begun, bytes_max))
    }

    fn find_before(&self, begun: &[&Spool], bytes_max: u64) -> Result<Option<Found>, Broken> {
        let (stream, current) = (self.stream.clone(), begun.last().expect("a chunk has been begun"));
        let (table, is_begun) = (stream.spool_table(), |spool: &Spool| begun.iter().any(|it| it.xid() == spool.xid()));
        for committed in table.committed_after(self.holdings.whole).filter(|it| !it.spool.is_copy()) {
            // A spool's chunks arrive in order, so the one that is under way must be finished first.
            if is_begun(&committed.spool) {
                return Ok(None);
            }
            if let Some(found) = self.find(&committed.spool, bytes_max)? {
                return Ok(Some(found));
            }
        }
        for spool in table.open.values().rev().take(INTERRUPTERS_MAX) {
            if !is_begun(spool)
                && !spool.is_copy()
                && (current.is_copy() || spool.stored_bytes() < current.stored_bytes() / INTERRUPTED_SIZE_MIN)
                && let Some(found) = self.find(spool, bytes_max)?
            {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    pub fn is_open(&self, spool: &Spool) -> bool {
        self.stream.spool_table().open.contains_key(&spool.xid())
    }

    fn next_turn(&mut self, table: &SpoolTable) -> Result<Option<Found>, Broken> {
        while let Some(xid) = self.round.pop_first() {
            let Some(spool) = table.open.get(&xid) else { continue };
            if spool.is_copy() {
                self.copies.insert(xid);
            } else if let Some(found) = self.find(spool, u64::MAX)? {
                self.next_round.insert(xid);
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// The reader needs nothing more of the transactions that have committed by there.
    pub fn advance(&mut self, whole: Lsn) {
        self.holdings.whole = self.holdings.whole.max(whole);
        *self.pin.lock() = self.holdings.whole;
    }

    /// `None` if the reader needs nothing of this transaction.
    fn held(&self, spool: &Spool) -> Option<Lsn> {
        let xid = spool.xid();
        self.holdings.held.get(&xid).copied().or((xid.0 >= self.holdings.known).then_some(xid.0))
    }

    fn find(&self, spool: &Arc<Spool>, bytes_max: u64) -> Result<Option<Found>, Broken> {
        let Some(held) = self.held(spool) else { return Ok(None) };
        let too_old = |_| Broken::TooOld(format!("it does not hold the start of transaction {}", spool.xid()));
        let next = spool.entry_after(held).map_err(too_old)?.filter(|entry| entry.stored_bytes() <= bytes_max);
        Ok(next.map(|entry| Found { spool: spool.clone(), entry, held }))
    }
}
