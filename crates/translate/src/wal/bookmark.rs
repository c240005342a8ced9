//! Leaves bookmarks, from which a later session can [resume](super::resuming) the open jobs.
//!
//! A bookmark has all that the reader and the translator know of one job, at the end of a record of
//! the WAL. It lies in the job's own spool, so any node that has it has the rows before it too, and
//! neither a sync nor the commit lane waits for it. It has no row as the WAL has it, since those
//! hold excluded columns.
//!
//! No answer depends on there being one. The slot keeps each job's WAL from its start, unless it must
//! [outrun](super::outrunning) the job, and a bookmark that is then lost costs a copy.

use freshet_types::{Bookmark, Checksum, DISK_VERSION, Lsn, TableId};
use serde::{Deserialize, Serialize};

use super::open::{Open, OpenTransactions};
use super::outrunning::Cap;
use crate::overtaking::Key;
use crate::pgoutput::{Oid, SourceXid};
use crate::transaction::Transaction;
use crate::{Rows, Sequencer, Translator};

/// A job with more to remember gets no bookmark. This is about 50,000 savepoints.
const STATE_BYTES_MAX: usize = 2 << 20;
/// However little WAL there is, a round comes before the last would no longer be found.
const PERIOD_POSITIONS_MAX: u64 = Bookmark::SOUGHT_WITHIN / 2;
/// The state is stored by position, so only the release that wrote it reads it.
const RELEASE: (&str, u16) = (env!("CARGO_PKG_VERSION"), DISK_VERSION);

/// What a bookmark holds. It borrows the job to write it, and owns the one that it has read.
#[derive(Serialize, Deserialize)]
pub(super) struct State<O = Open, T = Transaction> {
    pub place: Place,
    pub open: O,
    pub transaction: T,
    /// Of the job's changes that survive in its spool.
    pub checksum: Checksum,
    pub inserted_keys: Vec<Key>,
    /// Each table that the job has written.
    tables: Vec<(Oid, Destination)>,
}

/// Where the reader stood.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Place {
    /// When the server started. While it runs, its WAL and its transaction ids stay what they were.
    pub server_start: String,
    /// The end of the last record that had been read.
    pub read_through: Lsn,
    /// Where each transaction began that was open and streamed.
    pub streamed: Vec<(SourceXid, Lsn)>,
    /// Where the oldest of the other open ones began.
    pub others_from: Lsn,
}

/// Where a table's streamed rows go.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
enum Destination {
    Nowhere,
    Table(TableId),
    /// That depends on a copy, of which the next session may know nothing.
    Unsettled,
}

impl Destination {
    fn of(oid: Oid, log: &Sequencer) -> Destination {
        match log.catalog().tables.get(&oid).filter(|table| table.schema.can_stream()) {
            None => Destination::Nowhere,
            Some(table) if table.rows == Rows::Current => Destination::Table(table.id),
            Some(_) => Destination::Unsettled,
        }
    }
}

impl State {
    /// Reads a bookmark, and takes its size from `bytes_left`. `None` if it is too large, or another release's.
    pub fn read(packed: &[u8], bytes_left: &mut usize) -> Option<State> {
        let bytes = lz4_flex::block::decompress(packed, STATE_BYTES_MAX).ok()?;
        *bytes_left = bytes_left.checked_sub(bytes.len())?;
        let (release, rest) = postcard::take_from_bytes::<(&str, u16)>(&bytes).ok()?;
        (release == RELEASE).then(|| postcard::from_bytes(rest).ok())?
    }

    /// Whether the job's rows so far have gone where they would go now.
    pub fn fits_tables(&self, log: &Sequencer) -> bool {
        self.tables.iter().all(|(oid, then)| *then == Destination::of(*oid, log))
    }
}

/// Decides when the jobs get bookmarks. All get one in each round, idle ones too, since the next
/// session must read the WAL from the earliest.
pub(super) struct Bookmarker {
    server_start: String,
    /// Where the last round began, in the WAL and in the stream.
    last_round: (Lsn, Lsn),
    round_bytes: u64,
}

impl Bookmarker {
    pub fn new(server_start: String) -> Bookmarker {
        Bookmarker { server_start, last_round: Default::default(), round_bytes: 0 }
    }

    /// Begins a round if one is due. The WAL has been read up to `end`.
    pub fn plan(&mut self, open: &mut OpenTransactions, end: Lsn, cap: Cap, translator: &Translator) {
        let ((last_end, last_position), position) = (self.last_round, translator.log.position());
        let sizes = translator.budget.sizes;
        let period_bytes = sizes.round_wal_bytes.min(cap.round_bytes()).max(sizes.round_factor * self.round_bytes);
        if end < last_end + period_bytes && position < last_position + PERIOD_POSITIONS_MAX {
            return;
        }
        (self.last_round, self.round_bytes) = ((end, position), 0);
        let wants_one = |xid, job: &Open| match translator.streams.get(&xid).filter(|it| it.is_large()) {
            Some(transaction) => transaction.only_spool().is_some(),
            None => end.0 - job.start.0 > cap.pressing_bytes() && !translator.may_predate_slot(xid),
        };
        // A job that began since the last round costs little to read again.
        let old = open.iter().filter(|&(xid, job)| job.start < last_end && wants_one(xid, job));
        let old = old.filter(|&(xid, job)| can_be_resumed(xid, job, translator));
        // A resumed job has rows from beyond here, until the WAL has been read up to its last bookmark.
        let old = old.filter(|(_, job)| job.resumed_at <= end);
        for xid in Vec::from_iter(old.map(|(xid, _)| xid)) {
            open.await_bookmark(xid);
        }
    }

    /// Leaves the bookmark of a job that has awaited it, and is between rows.
    pub fn leave(&mut self, xid: SourceXid, open: &mut OpenTransactions, end: Lsn, translator: &mut Translator) {
        let streamed = open.iter().filter(|(_, it)| it.is_streamed).map(|(xid, it)| (xid, it.start)).collect();
        let others_from = open.iter().filter(|(_, it)| !it.is_streamed).map(|(_, it)| it.start).fold(end, Lsn::min);
        let place = Place { server_start: self.server_start.clone(), read_through: end, streamed, others_from };
        let job = open.get_mut(xid);
        job.awaits_bookmark = false;
        if can_be_resumed(xid, job, translator)
            && let Some(transaction) = translator.streams.get_mut(&xid)
        {
            transaction.begin_spool(&mut translator.log);
        }
        if let Some(bytes) = write(xid, job, place, translator) {
            self.round_bytes += bytes as u64;
            (job.earlier_bookmark, job.last_bookmark) = (job.last_bookmark, end);
        }
    }
}

fn can_be_resumed(xid: SourceXid, open: &Open, Translator { streams, log, .. }: &Translator) -> bool {
    let mut written = streams.get(&xid).into_iter().flat_map(|transaction| &transaction.written);
    written.all(|&oid| Destination::of(oid, log) != Destination::Unsettled)
        && open.files.as_ref().is_none_or(|files| files.can_be_resumed(log))
}

/// Adds the job's bookmark to its spool, and returns the size of that. `None` if it can have none.
pub(super) fn write(xid: SourceXid, open: &Open, place: Place, translator: &mut Translator) -> Option<usize> {
    assert!(open.is_between_rows(), "a bookmark has no rows as the WAL has them");
    assert!(open.resumed_at <= place.read_through, "a bookmark has no rows from beyond its place");
    let transaction = translator.streams.get(&xid).filter(|_| can_be_resumed(xid, open, translator))?;
    let (spool, log) = (transaction.only_spool()?, &mut translator.log);
    let state = State {
        place,
        open,
        transaction,
        checksum: log.next_run(spool).checksum,
        inserted_keys: translator.races.save(xid, spool)?,
        tables: transaction.written.iter().map(|&oid| (oid, Destination::of(oid, log))).collect(),
    };
    let packed = lz4_flex::block::compress(postcard::to_slice(&(RELEASE, state), &mut vec![0; STATE_BYTES_MAX]).ok()?);
    let bytes = packed.len();
    log.add_bookmark(spool, packed);
    Some(bytes)
}
