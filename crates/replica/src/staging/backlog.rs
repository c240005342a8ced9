//! Decides which chunks are staged next, and how many together.
//!
//! Large batches make few segments and cost least for each row, but whatever is still waiting when its transaction
//! commits holds up every later commit. So a transaction's chunks wait until the first of these:
//!
//! | When | What is staged |
//! |---|---|
//! | it has committed | all of them, in commit order, shared among the stagers that are free |
//! | they fill a batch | that batch; such transactions take turns |
//! | all transactions' together pass a cap | those of the one that has most |
//! | the first has waited a second | all of them |
//!
//! Nothing waits for a table's copy, so its batches come after all those. With memory to spare it has stagers of its own.
//!
//! A waiting chunk is only an entry of its spool's index, but the indexes keep few of those in memory. So does this.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshet_types::{Lsn, Progress, Xid};
use tokio::time::Instant;

/// The cap, in batches. It bounds the work that is left should every open transaction commit at once.
const WAITING_BATCHES_MAX: u64 = 4;
/// Further chunks are not taken in, and this many pass the cap too, however small they are.
const WAITING_CHUNKS_MAX: usize = 8 << 10;
/// A batch is in memory while it is staged. Open transactions have one for each stager but this many,
const STAGERS_KEPT_FREE: u64 = 2;
/// and committed ones have only this many more.
const STAGING_BATCHES_FOR_COMMITS: u64 = 1;
/// A slow job's commit finds only this much of its work waiting.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// A commit's last chunks are not divided into smaller parts of a batch than this.
const SHARES_IN_BATCH_MAX: u64 = 8;

/// A chunk in its spool.
pub trait Spooled {
    fn progress(&self) -> Progress;
    /// Where its transaction has committed, and how far that goes.
    fn commit(&self) -> Option<(Lsn, Progress)>;
    /// Whether its transaction is part of a table's copy.
    fn is_copy(&self) -> bool;
}

/// One transaction's chunks, in order. There is at least one.
pub struct Batch<C> {
    pub xid: Xid,
    pub chunks: Vec<C>,
    /// What it adds to `staging_bytes`. `None` if a stager for copies has it.
    bytes: Option<u64>,
}

pub struct Backlog<C> {
    batch_bytes: u64,
    /// The most that open transactions may add to `staging_bytes`.
    open_bytes_max: u64,
    free_stagers: u64,
    free_copy_stagers: u64,
    /// Of the batches that are being staged. None counts for more than `batch_bytes`.
    staging_bytes: u64,
    waiting: BTreeMap<Xid, Waiting<C>>,
    waiting_chunks: usize,
    /// The end of each batch that was claimed but is not yet behind its transaction's mark, and whether it is staged.
    claimed: BTreeMap<Xid, VecDeque<(Progress, bool)>>,
}

/// Never empty.
struct Waiting<C> {
    /// Each with its bytes.
    chunks: VecDeque<(C, u64)>,
    bytes: u64,
    /// When the first chunk came, or the last batch was claimed.
    since: Instant,
}

impl<C: Spooled> Backlog<C> {
    /// With batches of no bytes, each chunk is staged by itself, and at once.
    pub fn new(batch_bytes: u64, stagers: u64, copy_stagers: u64) -> Backlog<C> {
        let (waiting, claimed) = Default::default();
        Backlog {
            batch_bytes,
            open_bytes_max: (stagers - STAGERS_KEPT_FREE) * batch_bytes,
            free_stagers: stagers,
            free_copy_stagers: copy_stagers,
            staging_bytes: 0,
            waiting,
            waiting_chunks: 0,
            claimed,
        }
    }

    pub fn is_full(&self) -> bool {
        self.waiting_chunks >= WAITING_CHUNKS_MAX
    }

    /// `bytes` are those of ordinary rows that would be as much work.
    pub fn add(&mut self, xid: Xid, chunk: C, bytes: u64, now: Instant) {
        let waiting = self.waiting.entry(xid).or_insert(Waiting { chunks: VecDeque::new(), bytes: 0, since: now });
        waiting.bytes += bytes;
        self.waiting_chunks += 1;
        waiting.chunks.push_back((chunk, bytes));
    }

    /// When a batch will be ready, even if nothing arrives and no other batch is finished.
    pub fn due_at(&self) -> Option<Instant> {
        let has_room =
            |waiting: &&Waiting<C>| self.has_room_for_open() || waiting.is_copy() && self.free_copy_stagers > 0;
        self.waiting.values().filter(has_room).map(|waiting| waiting.since + WAIT_MAX).min()
    }

    fn has_room_for_open(&self) -> bool {
        self.free_stagers > 0 && self.staging_bytes + self.batch_bytes <= self.open_bytes_max
    }

    fn jobs(&self) -> impl Iterator<Item = (&Xid, &Waiting<C>)> {
        self.waiting.iter().filter(|(_, waiting)| !waiting.is_copy())
    }

    pub fn claim(&mut self, now: Instant) -> Option<Batch<C>> {
        if self.free_copy_stagers > 0
            && let Some(xid) = self.choose_copy(now)
        {
            self.free_copy_stagers -= 1;
            return Some(Batch { bytes: None, ..self.take(xid, self.batch_bytes, now) });
        }
        let (xid, bytes) = match self.choose_committed() {
            Some(share) if self.free_stagers > 0 => share,
            None if self.has_room_for_open() => {
                (self.choose_open(now).or_else(|| self.choose_copy(now))?, self.batch_bytes)
            }
            _ => return None,
        };
        if self.staging_bytes + bytes > self.open_bytes_max + STAGING_BATCHES_FOR_COMMITS * self.batch_bytes {
            return None;
        }
        let batch = self.take(xid, bytes, now);
        (self.free_stagers, self.staging_bytes) =
            (self.free_stagers - 1, self.staging_bytes + batch.bytes.unwrap_or(0));
        Some(batch)
    }

    /// Takes about `bytes` of the transaction's first chunks.
    fn take(&mut self, xid: Xid, bytes: u64, now: Instant) -> Batch<C> {
        let waiting = self.waiting.get_mut(&xid).expect("it was chosen from these");
        let (mut chunks, mut taken) = (Vec::new(), 0);
        while let Some((chunk, chunk_bytes)) = waiting.chunks.pop_front_if(|_| chunks.is_empty() || taken < bytes) {
            taken += chunk_bytes;
            chunks.push(chunk);
        }
        (waiting.bytes, waiting.since) = (waiting.bytes - taken, now);
        self.waiting_chunks -= chunks.len();
        if waiting.chunks.is_empty() {
            self.waiting.remove(&xid);
        }

        let batch = Batch { xid, chunks, bytes: Some(taken.min(self.batch_bytes)) };
        let claimed = self.claimed.entry(xid).or_default();
        assert!(claimed.back().is_none_or(|(last, _)| last.through < batch.end().through), "batches are in order");
        claimed.push_back((batch.end(), false));
        batch
    }

    /// The first commit, and this stager's share of it. While much of a spool has yet to arrive, haste gains nothing.
    fn choose_committed(&self) -> Option<(Xid, u64)> {
        let committed = self.jobs().filter_map(|(&xid, waiting)| {
            let (newest, _) = waiting.chunks.back()?;
            let (at, last) = newest.commit()?;
            let is_nearly_whole = last.through <= newest.progress().through + self.batch_bytes;
            (is_nearly_whole || waiting.bytes >= self.batch_bytes).then_some(((at, xid), waiting.bytes))
        });
        let ((_, xid), bytes) = committed.reduce(|(first, sum), (other, bytes)| (first.min(other), sum + bytes))?;
        Some((
            xid,
            bytes.div_ceil(self.free_stagers.max(1)).clamp(self.batch_bytes / SHARES_IN_BATCH_MAX, self.batch_bytes),
        ))
    }

    fn choose_open(&self, now: Instant) -> Option<Xid> {
        let rank = |waiting: &Waiting<C>| (waiting.bytes.min(self.batch_bytes), Reverse(waiting.since));
        let (&fullest, most) = self.jobs().max_by_key(|(_, waiting)| rank(waiting))?;
        let all_bytes: u64 = self.jobs().map(|(_, waiting)| waiting.bytes).sum();
        if most.bytes >= self.batch_bytes || all_bytes > WAITING_BATCHES_MAX * self.batch_bytes || self.is_full() {
            return Some(fullest);
        }
        let (&oldest, waiting) = self.jobs().min_by_key(|(_, waiting)| waiting.since)?;
        (waiting.since + WAIT_MAX <= now).then_some(oldest)
    }

    /// The first range of a copy that fills a batch, has all its chunks, or has waited.
    fn choose_copy(&self, now: Instant) -> Option<Xid> {
        let is_ready = |waiting: &Waiting<C>| {
            let is_last = |chunk: &C| chunk.commit().is_some_and(|(_, last)| last.through <= chunk.progress().through);
            let is_whole = waiting.chunks.back().is_some_and(|(newest, _)| is_last(newest));
            is_whole || waiting.bytes >= self.batch_bytes || waiting.since + WAIT_MAX <= now || self.is_full()
        };
        self.waiting.iter().find(|(_, waiting)| waiting.is_copy() && is_ready(waiting)).map(|(&xid, _)| xid)
    }

    /// Returns the transaction's new mark, if it has moved.
    pub fn finish(&mut self, batch: &Batch<C>) -> Option<Progress> {
        match batch.bytes {
            Some(bytes) => {
                (self.free_stagers, self.staging_bytes) = (self.free_stagers + 1, self.staging_bytes - bytes)
            }
            None => self.free_copy_stagers += 1,
        }
        let claimed = self.claimed.get_mut(&batch.xid).expect("a batch is claimed before it is staged");
        claimed.iter_mut().filter(|(end, _)| *end == batch.end()).for_each(|(_, is_staged)| *is_staged = true);
        let mark = std::iter::from_fn(|| claimed.pop_front_if(|(_, is_staged)| *is_staged)).last();
        if claimed.is_empty() {
            self.claimed.remove(&batch.xid);
        }
        mark.map(|(end, _)| end)
    }
}

impl<C: Spooled> Waiting<C> {
    fn is_copy(&self) -> bool {
        self.chunks.front().is_some_and(|(chunk, _)| chunk.is_copy())
    }
}

impl<C: Spooled> Batch<C> {
    fn end(&self) -> Progress {
        self.chunks.last().expect("a batch is never empty").progress()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::rc::Rc;

    use super::*;

    const BATCH_BYTES: u64 = 160;
    const CHUNK_BYTES: u64 = 10;
    const COPY: u64 = 1 << 30;

    type Commit = Rc<Cell<Option<(Lsn, Progress)>>>;

    impl Spooled for (Progress, Commit) {
        fn progress(&self) -> Progress {
            self.0
        }

        fn commit(&self) -> Option<(Lsn, Progress)> {
            self.1.get()
        }

        fn is_copy(&self) -> bool {
            self.0.through >= Lsn(COPY)
        }
    }

    struct Night {
        backlog: Backlog<(Progress, Commit)>,
        jobs: BTreeMap<u64, (Progress, Commit)>,
        now: Instant,
    }

    impl Night {
        fn new() -> Night {
            Night { backlog: Backlog::new(BATCH_BYTES, 4, 0), jobs: BTreeMap::new(), now: Instant::now() }
        }

        fn write(&mut self, job: u64, chunks: u64) {
            let last = self.jobs.entry(job).or_insert((Progress::none(Xid(Lsn(job))), Commit::default()));
            for _ in 0..chunks {
                last.0.through = last.0.through + CHUNK_BYTES;
                self.backlog.add(Xid(Lsn(job)), last.clone(), CHUNK_BYTES, self.now);
            }
            self.now += Duration::from_millis(1);
        }

        fn commit(&mut self, job: u64, at: u64, chunks_to_come: u64) {
            let (last, commit) = &self.jobs[&job];
            commit.set(Some((Lsn(at), Progress { through: last.through + chunks_to_come * CHUNK_BYTES, ..*last })));
        }

        /// Each batch that the four stagers take together: its job, and its number of chunks.
        fn stage(&mut self) -> Vec<(u64, usize)> {
            let batches: Vec<_> = (0..4).map_while(|_| self.backlog.claim(self.now)).collect();
            batches.iter().for_each(|batch| _ = self.backlog.finish(batch));
            batches.iter().map(|batch| (batch.xid.0.0, batch.chunks.len())).collect()
        }
    }

    #[test]
    fn chunks_wait_until_they_fill_a_batch_or_have_waited_a_second() {
        let mut night = Night::new();
        night.write(1, 15);
        assert_eq!(night.stage(), []);
        night.write(1, 3);
        assert_eq!(night.stage(), [(1, 16)]);
        night.now = night.backlog.due_at().unwrap();
        assert_eq!(night.stage(), [(1, 2)]);
        assert_eq!(night.backlog.due_at(), None);
    }

    #[test]
    fn a_modest_job_does_not_queue_behind_a_huge_one() {
        let mut night = Night::new();
        night.write(1, 1000);
        night.write(2, 16);
        assert_eq!(night.stage(), [(1, 16), (2, 16)]);
    }

    #[test]
    fn further_stagers_all_work_on_an_open_job() {
        let mut night = Night { backlog: Backlog::new(BATCH_BYTES, 8, 0), ..Night::new() };
        night.write(1, 1000);
        assert_eq!(std::iter::from_fn(|| night.backlog.claim(night.now)).count(), 6);
    }

    #[test]
    fn a_commit_finds_room_though_open_transactions_have_used_theirs() {
        let mut night = Night::new();
        night.write(1, 1000);
        night.write(2, 4);
        let _staging = [(); 2].map(|()| night.backlog.claim(night.now).unwrap());
        assert_eq!((night.stage(), night.backlog.due_at()), (vec![], None));
        night.commit(2, 900, 0);
        assert_eq!(night.stage(), [(2, 2); 2]);
    }

    #[test]
    fn many_jobs_together_are_held_to_the_cap() {
        let mut night = Night::new();
        (1..=32).for_each(|job| night.write(job, 2));
        assert_eq!(night.stage(), []);
        night.write(7, 1);
        assert_eq!(night.stage(), [(7, 3)]);
    }

    #[test]
    fn a_backlog_that_is_full_of_tiny_chunks_does_not_wait() {
        let mut night = Night { backlog: Backlog::new(1 << 20, 4, 0), ..Night::new() };
        night.write(1, WAITING_CHUNKS_MAX as u64 - 1);
        assert_eq!(night.stage(), []);
        night.write(1, 1);
        assert_eq!((night.stage(), night.backlog.is_full()), (vec![(1, WAITING_CHUNKS_MAX)], false));
    }

    #[test]
    fn a_commit_goes_first_and_is_shared_among_the_stagers() {
        let mut night = Night::new();
        night.write(1, 32);
        night.write(2, 12);
        night.commit(2, 900, 0);
        assert_eq!(night.stage(), [(2, 3); 4]);
    }

    #[test]
    fn many_commits_go_in_their_order_and_are_not_divided() {
        let mut night = Night::new();
        (1..=8).for_each(|job| night.write(job, 4));
        (1..=8).for_each(|job| night.commit(job, 900 - job, 0));
        assert_eq!(night.stage(), [(8, 4), (7, 4), (6, 4), (5, 4)]);
    }

    #[test]
    fn a_commit_that_is_far_ahead_of_its_chunks_still_fills_batches() {
        let mut night = Night::new();
        night.write(1, 4);
        night.commit(1, 900, 17);
        assert_eq!(night.stage(), []);
        night.write(1, 1);
        assert_eq!(night.stage(), [(1, 2), (1, 2), (1, 1)]);
    }

    #[test]
    fn a_copy_comes_after_jobs_though_it_committed_first_and_has_stagers_of_its_own() {
        let mut night = Night { backlog: Backlog::new(BATCH_BYTES, 4, 1), ..Night::new() };
        night.write(COPY, 66);
        night.commit(COPY, 900, 0);
        night.write(1, 32);
        assert_eq!(night.stage(), [(COPY, 16), (1, 16), (1, 16)]);
        assert_eq!(night.stage(), [(COPY, 16); 3]);
        assert_eq!(night.stage(), [(COPY, 2)]);
    }

    #[test]
    fn the_mark_waits_for_the_slowest_batch() {
        let mut night = Night::new();
        night.write(1, 6);
        night.commit(1, 900, 0);
        let [first, second, third] = [(); 3].map(|()| night.backlog.claim(night.now).unwrap());
        assert_eq!(night.backlog.finish(&second), None);
        assert_eq!(night.backlog.finish(&first), Some(second.end()));
        assert_eq!(night.backlog.finish(&third), Some(third.end()));
        assert!(night.backlog.claimed.is_empty());
    }
}
