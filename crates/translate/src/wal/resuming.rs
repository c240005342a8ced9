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

use freshet_types::{Bookmark, Lsn, Progress, Restart};

use super::bookmark::{self, Place, State};
use super::open::Open;
use super::outrunning;
use crate::pgoutput::SourceXid;
use crate::snapshot::precedes;
use crate::transaction::Fate;
use crate::{Result, Translator};

/// Jobs whose bookmarks have been read, and whose savepoints the source must be asked about.
pub struct ResumingJobs {
    /// Each with the end of its bookmark.
    jobs: Vec<(State, Lsn)>,
    server_start: String,
}

/// Jobs that the translator has taken up again, for [`WalReader::resume`](super::WalReader::resume).
pub struct Resumed {
    pub(super) jobs: Vec<ResumedJob>,
    pub(super) server_start: String,
    /// Transactions before this one may be older than the slot.
    first_whole_xid: Option<SourceXid>,
}

pub(super) struct ResumedJob {
    pub xid: SourceXid,
    pub open: Open,
    pub place: Place,
}

impl ResumingJobs {
    /// Reads the bookmarks of the jobs that the epoch has kept, and aborts those that cannot go on.
    /// `server_start` is that of the server which this session reads.
    pub fn read(bookmarks: Vec<Bookmark>, server_start: &str, translator: &mut Translator) -> ResumingJobs {
        let (log, mut bytes_left, mut jobs) = (&mut translator.log, translator.budget.share_bytes, Vec::new());
        for Bookmark { xid, end, state } in bookmarks {
            let has_wal = |state: &State| {
                let is_outrun = outrunning::start_of_outrun(state.transaction.id, log).is_some();
                !is_outrun || state.place.read_through >= log.source_position().needed_from()
            };
            let fits =
                |state: &State| state.place.server_start == server_start && state.fits_tables(log) && has_wal(state);
            match State::read(&state, &mut bytes_left).filter(fits) {
                Some(state) => jobs.push((state, end)),
                None => log.abort(xid),
            }
        }
        ResumingJobs { jobs, server_start: server_start.into() }
    }

    /// The subtransactions that have rows before the bookmarks.
    pub fn subtransactions(&mut self) -> Result<Vec<SourceXid>> {
        let each = self.jobs.iter_mut().map(|(state, _)| state.transaction.all_subtransactions());
        Ok(each.collect::<Result<Vec<_>>>()?.concat())
    }

    /// Cuts each job back, and gives it to the translator. The source has just said that these of the
    /// [subtransactions](ResumingJobs::subtransactions) have `aborted`.
    pub fn cut_back(self, mut aborted: Vec<SourceXid>, translator: &mut Translator) -> Result<Resumed> {
        aborted.sort_unstable();
        let mut jobs = Vec::new();
        for (State { place, open, mut transaction, checksum, inserted_keys, .. }, end) in self.jobs {
            let Translator { log, races, streams, .. } = translator;
            let (xid, spool) = (transaction.id, transaction.only_spool().expect("it had a bookmark"));
            races.restore(xid, spool, inserted_keys);
            let before = log.position();
            transaction.cut_ahead(&aborted, log, races)?;
            if log.position() == before {
                log.cut(spool, Progress { through: end, checksum });
            }
            transaction.fate = Fate::Unasked;
            streams.insert(xid, transaction);
            // Only a bookmark of this term will count for the next.
            bookmark::write(xid, &open, place.clone(), translator);
            translator.park_heaviest(xid);
            jobs.push(ResumedJob { xid, open, place });
        }
        Ok(Resumed { jobs, server_start: self.server_start, first_whole_xid: translator.first_whole_xid() })
    }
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
            let may_be_open = start >= restart.from || self.first_whole_xid.is_some_and(|first| precedes(xid, first));
            may_be_open && self.jobs.iter().all(|job| job.xid != xid)
        };
        let starts = latest.streamed.iter().filter(is_read_again).map(|&(_, start)| start.max(restart.from));
        let needs = starts.chain(places.map(|place| place.read_through)).chain([latest.others_from]);
        Some(needs.fold(restart.recent_from, Lsn::min).max(confirmed))
    }
}
