//! Goes on with the last session's open jobs from their [bookmarks](super::bookmark).
//!
//! ```text
//!  WAL     the job begins ·············· bookmark ───── read again ───────────────→
//!  spool   ├─── kept, and still staged ──┤╌╌╌ cut ╌╌╌┤ new epoch: cut, bookmark, rows …
//! ```
//!
//! Invariant: a resumed job's first record is a cut that is as deep as any which a replica may have
//! had since the bookmark. The bulk lane runs ahead of every sync, so our own spool cannot tell. But
//! only a rollback cuts before a bookmark, so the source is asked which savepoints have aborted.
//!
//! Invariant: only the server that the bookmark was read from is trusted, and only while it runs.

use std::collections::BTreeMap;

use freshet_types::{Bookmark, Lsn, Progress, Restart, Xid};
use rustc_hash::FxHashMap;
use tracing::info;

use super::bookmark::{self, Blocks, Heading, Place, State};
use super::open::Open;
use super::outrunning;
use crate::pgoutput::SourceXid;
use crate::pile::Block;
use crate::snapshot::precedes;
use crate::spill::{Spill, Spilled};
use crate::transaction::Fate;
use crate::{Result, Sequencer, Translator};

/// States are read until they take this much, or a share of the budget. All of them may have to go into one frame.
const BATCH_BYTES_MAX: usize = 4 << 20;

/// The jobs that the epoch has kept. They are taken up a few at a time, so that any number fit in any budget.
pub struct ResumingJobs {
    unread: std::vec::IntoIter<Bookmark>,
    states: BTreeMap<Xid, SavedJob>,
    /// Those that have been read, and whose savepoints the source must be asked about.
    batch: Vec<ReadJob>,
    resumed: Vec<ResumedJob>,
    server_start: String,
}

/// What a job's bookmarks have of it, [put away](ResumingJobs::put_away) until a session takes it up.
pub struct SavedJob {
    /// Compressed.
    state: Spilled,
    /// The blocks of each bookmark that carries some, after its end, oldest first.
    carriers: Vec<(Lsn, Vec<Block>)>,
}

struct ReadJob {
    heading: Heading,
    state: State,
    /// Of its bookmark.
    end: Lsn,
}

/// Jobs that the translator has taken up again, for [`WalReader::resume`](super::WalReader::resume).
pub struct Resumed {
    pub(super) jobs: Vec<ResumedJob>,
    pub(super) server_start: String,
    /// Transactions before this one may be older than the slot.
    first_whole_xid: Option<SourceXid>,
    /// Those that the slot may have outrun, sorted.
    outrun: Vec<SourceXid>,
    /// Those of them that this session will know only in part, unless they have ended.
    pub lost: Vec<SourceXid>,
}

pub(super) struct ResumedJob {
    pub xid: SourceXid,
    pub open: Open,
    pub place: Place,
}

impl ResumingJobs {
    /// Leaves a bookmark only its heading, and returns the rest of its job. Parts of that may be in earlier
    /// bookmarks of the spool, which `find` gives by their ends. `None` if no job can go on from it.
    pub fn put_away<E>(
        bookmark: &mut Bookmark,
        mut find: impl FnMut(Lsn) -> Result<Option<Bookmark>, E>,
        spill: &Spill,
    ) -> Result<Option<SavedJob>, E> {
        let mut bytes = std::mem::take(&mut bookmark.state);
        let Some((heading, _)) = Heading::read(&bytes) else { return Ok(None) };
        bookmark.state = heading.to_bytes();
        let mut find = |end| Ok(find(end)?.map(|earlier| earlier.state).unwrap_or_default());
        if let Some(end) = heading.state_in {
            bytes = find(end)?;
        }
        let put = |it: &Blocks| Vec::from_iter(it.carried.iter().map(|bytes| Block::of_bytes(bytes.to_vec(), spill)));
        let Some((own, packed)) = Blocks::read(&bytes) else { return Ok(None) };
        let mut carriers = Vec::new();
        for &end in &own.carriers {
            let Some(blocks) = Blocks::read(&find(end)?).map(|(blocks, _)| put(&blocks)) else { return Ok(None) };
            carriers.push((end, blocks));
        }
        carriers.push((heading.state_in.unwrap_or(bookmark.end), put(&own)));
        Ok(Some(SavedJob { state: spill.put(packed.to_vec()), carriers }))
    }

    /// The `states` have been [put away](ResumingJobs::put_away). `server_start` is that of the server which this session reads.
    pub fn new(bookmarks: Vec<Bookmark>, states: BTreeMap<Xid, SavedJob>, server_start: String) -> ResumingJobs {
        ResumingJobs { unread: bookmarks.into_iter(), states, batch: Vec::new(), resumed: Vec::new(), server_start }
    }

    /// Whether every job has been taken up or aborted.
    pub fn is_done(&self) -> bool {
        self.unread.len() == 0 && self.batch.is_empty()
    }

    /// Reads the next few jobs, and aborts those that cannot go on. Returns the subtransactions that wrote last
    /// before the bookmarks of the others. The frame must not be full.
    pub fn read_some(&mut self, Translator { log, budget, .. }: &mut Translator) -> Result<Vec<SourceXid>> {
        let (mut bytes, mut writers) = (0, Vec::new());
        while bytes <= budget.share_bytes.min(BATCH_BYTES_MAX)
            && let Some(bookmark) = self.unread.next()
        {
            let saved = self.states.remove(&bookmark.xid);
            let saved = saved.map(|job| job.state.read().map(|packed| (packed, job.carriers))).transpose()?;
            match self.read(
                &bookmark,
                saved.and_then(|(packed, carriers)| assemble(&bookmark, &packed, &carriers)),
                log,
            ) {
                Ok(job) => {
                    let (transaction, writer) = (&job.state.transaction, job.state.transaction.writer());
                    bytes += bookmark.state.len() + job.heading.state_bytes;
                    writers.extend((writer != transaction.id).then_some(writer));
                    self.batch.push(job);
                }
                Err(why) => {
                    info!("the staged rows of the open job {} are dropped, because {why}", bookmark.xid);
                    log.abort(bookmark.xid);
                }
            }
        }
        Ok(writers)
    }

    /// All the subtransactions of those jobs whose last writers have `aborted`. A rollback voids a suffix of its
    /// job's changes, so the source need not be asked about any other's.
    pub fn subtransactions_before(&mut self, aborted: &[SourceXid]) -> Result<Vec<SourceXid>> {
        let jobs = self.batch.iter_mut().map(|job| &mut job.state.transaction);
        let each = jobs.filter(|job| aborted.contains(&job.writer())).map(|job| job.all_subtransactions());
        Ok(each.collect::<Result<Vec<_>>>()?.concat())
    }

    /// Fails with the reason why the job cannot go on.
    fn read(&self, bookmark: &Bookmark, state: Option<State>, log: &Sequencer) -> Result<ReadJob, &'static str> {
        let (heading, _) = Heading::read(&bookmark.state).ok_or("another release has left its bookmark")?;
        if heading.place.server_start != self.server_start {
            return Err("the source has restarted");
        }
        let state = state.ok_or("its bookmark is not whole here")?;
        let is_outrun = outrunning::start_of_outrun(state.transaction.id, log).is_some();
        if is_outrun && heading.place.read_through < log.source_position().needed_from() {
            return Err("the slot has passed the last of its bookmarks that this decoder has");
        }
        if !state.fits_tables(log) {
            return Err("a table that it has written has been given up since its bookmark");
        }
        Ok(ReadJob { heading, state, end: bookmark.end })
    }

    /// Cuts back each job that has been [read](ResumingJobs::read_some), and gives it to the translator. The source
    /// has just said that these of their subtransactions have `aborted`.
    pub fn cut_back(&mut self, mut aborted: Vec<SourceXid>, translator: &mut Translator) -> Result<()> {
        aborted.sort_unstable();
        for ReadJob { heading, state, end } in self.batch.drain(..) {
            let State { mut open, mut transaction, checksum, inserted_keys, .. } = state;
            let Translator { log, races, streams, .. } = translator;
            let (xid, spool) = (transaction.id, transaction.only_spool().expect("it had a bookmark"));
            races.restore(xid, spool, inserted_keys);
            let before = log.position();
            transaction.cut_ahead(&aborted, log, races)?;
            let is_bookmark_kept = log.position() == before;
            if is_bookmark_kept {
                log.cut(spool, Progress { through: end, checksum });
            }
            transaction.fate = Fate::Unasked;
            streams.insert(xid, transaction);
            // Only a bookmark of this term will count for the next.
            let heading = Heading { state_in: heading.state_in.or(Some(end)), ..heading };
            if is_bookmark_kept {
                bookmark::add(xid, &mut open, &heading, Vec::new(), translator);
            } else {
                bookmark::rewrite(xid, &mut open, heading.place.clone(), translator);
            }
            translator.park_heaviest(xid);
            self.resumed.push(ResumedJob { xid, open, place: heading.place });
        }
        Ok(())
    }

    /// Call this once it [is done](ResumingJobs::is_done).
    pub fn finish(self, translator: &Translator) -> Resumed {
        assert!(self.is_done(), "each job that the epoch has kept is cut or aborted");
        let ResumingJobs { resumed: jobs, server_start, .. } = self;
        let (log, starts) = (&translator.log, BTreeMap::from_iter(jobs.iter().map(|job| (job.xid, job.open.start))));
        let known_from = |xid| starts.get(&xid).copied().unwrap_or(log.source_position().needed_from());
        let lost = outrunning::outrun_jobs(log).filter(|&(xid, start)| start < known_from(xid));
        Resumed {
            lost: lost.map(|(xid, _)| xid).collect(),
            outrun: outrunning::outrun_jobs(log).map(|(xid, _)| xid).collect(),
            first_whole_xid: translator.first_whole_xid(),
            jobs,
            server_start,
        }
    }
}

/// Reads a job's state, and gives it the blocks that it names. `None` if any is missing.
fn assemble(bookmark: &Bookmark, packed: &[u8], carriers: &[(Lsn, Vec<Block>)]) -> Option<State> {
    let mut state = State::read(&Heading::read(&bookmark.state)?.0, packed)?;
    let carried = FxHashMap::from_iter(carriers.iter().flat_map(|(_, blocks)| blocks).map(|it| (it.digest, it)));
    for block in state.open.blocks().chain(state.transaction.blocks()) {
        block.fill(carried.get(&block.digest)?);
    }
    carriers.iter().for_each(|(end, blocks)| state.open.marks.blocks.add(*end, blocks));
    Some(state)
}

impl Resumed {
    /// How many jobs go on.
    pub fn count(&self) -> usize {
        self.jobs.len()
    }

    /// Where the WAL must be read from, in place of the slot's `confirmed` position. `None` if no job goes on.
    pub fn needed_from(&self, restart: Option<Restart>, confirmed: Lsn) -> Option<Lsn> {
        let (places, restart) = (self.jobs.iter().map(|job| &job.place), restart?);
        // Any transaction that is still open is listed by the latest bookmark, or began after it.
        let latest = places.clone().max_by_key(|place| place.read_through)?;
        let is_read_again = |&&(xid, start): &&(SourceXid, Lsn)| {
            // A start before the restart proves that a transaction has ended, unless it is older than the
            // slot. That seems to start wherever a session has begun to read, and a crash puts the slot back.
            // Of one that has been outrun, the lineage covers only what lies before the restart.
            let may_be_open = start >= restart.from
                || self.first_whole_xid.is_some_and(|first| precedes(xid, first))
                || self.outrun.binary_search(&xid).is_ok();
            may_be_open && self.jobs.iter().all(|job| job.xid != xid)
        };
        let starts = latest.streamed.iter().filter(is_read_again).map(|&(_, start)| start.max(restart.from));
        let needs = starts.chain(places.map(|place| place.read_through)).chain([latest.others_from]);
        Some(needs.fold(restart.recent_from, Lsn::min).max(confirmed))
    }
}
