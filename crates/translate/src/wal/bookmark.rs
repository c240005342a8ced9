//! Leaves bookmarks, from which a later session can [resume](super::resuming) the open jobs.
//!
//! A bookmark has all that the reader and the translator know of one job, at the end of a record of
//! the WAL. It lies in the job's own spool, so any node that has it has the rows before it too, and
//! neither a sync nor the commit lane waits for it. It has no row as the WAL has it, since those
//! hold excluded columns.
//!
//! ```text
//!  spool   rows ─ heading, state ─ heading ─ heading ─ rows ─ heading, state
//!                       ↑─────────────┴─────────┘  the job was idle
//! ```
//!
//! What grows with a job's savepoints and tables lies in [blocks](super::saved_blocks), which the state only names. So a
//! bookmark costs what the job has added since its last.
//!
//! No answer depends on there being one. The slot keeps each job's WAL from its start, unless it must
//! [outrun](super::outrunning) the job, and a bookmark that is then lost costs a copy of the job's tables.

use freshet_types::{Bookmark, Checksum, DISK_VERSION, Lsn, TableId};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128;

use super::marks::{Mark, WrittenState};
use super::open::{Open, OpenTransactions};
use super::outrunning::Cap;
use crate::overtaking::Key;
use crate::pgoutput::{Oid, SourceXid};
use crate::pile::Block;
use crate::transaction::Transaction;
use crate::{Rows, Sequencer, Translator};

/// A job with a larger state, as one that ends in a wide row has, gets no bookmark until the slot's cap presses.
const USUAL_STATE_BYTES_MAX: usize = 2 << 20;
/// It may then have a share of the budget more, up to this. The widest row fits in that, and that in a frame.
/// New blocks may always fill that much.
const STATE_BYTES_MAX: usize = 18 << 20;
/// To find that a state has not changed costs this fraction of writing it.
const UNWRITTEN_DIVISOR: usize = 8;
/// A bookmark that a rollback has voided is replaced once this many times its size in WAL has followed it.
const REPLACEMENT_FACTOR: u64 = 8;
/// Every bookmark of a round lists the streamed transactions, so further ones count among the others.
const STREAMED_LISTED_MAX: usize = 512;
/// However little WAL there is, a round comes before the last would no longer be found.
const PERIOD_POSITIONS_MAX: u64 = Bookmark::SOUGHT_WITHIN / 2;
/// The state is stored by position, so only the release that wrote it reads it.
const RELEASE: (&str, u16) = (env!("CARGO_PKG_VERSION"), DISK_VERSION);

/// What every bookmark begins with. Its [`Blocks`] and the compressed [`State`] follow, unless an earlier bookmark has those.
#[derive(Serialize, Deserialize)]
pub(super) struct Heading {
    pub place: Place,
    /// The end of that earlier bookmark.
    pub state_in: Option<Lsn>,
    /// Before compression.
    pub state_bytes: usize,
}

/// Where the blocks are that a state names.
#[derive(Serialize, Deserialize)]
pub(super) struct Blocks<'a> {
    /// The ends of the earlier bookmarks that carry some.
    pub carriers: Vec<Lsn>,
    #[serde(borrow)]
    pub carried: Vec<&'a Bytes>,
}

/// What is known of a job. It borrows the job to write it, and owns the one that it has read.
#[derive(Serialize, Deserialize)]
pub(super) struct State<O = Open, T = Transaction> {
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

impl Heading {
    /// Splits a bookmark into its heading and the rest. `None` if it is another release's.
    pub fn read(bookmark: &[u8]) -> Option<(Heading, &[u8])> {
        let (release, rest) = postcard::take_from_bytes::<(&str, u16)>(bookmark).ok()?;
        (release == RELEASE).then(|| postcard::take_from_bytes(rest).ok())?
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(&(RELEASE, self)).expect("a heading is plain data")
    }
}

impl Blocks<'_> {
    /// Splits a bookmark that has a state of its own into its blocks and that state.
    pub fn read(bookmark: &[u8]) -> Option<(Blocks<'_>, &[u8])> {
        postcard::take_from_bytes(Heading::read(bookmark)?.1).ok()
    }
}

impl State {
    pub fn read(heading: &Heading, packed: &[u8]) -> Option<State> {
        postcard::from_bytes(&lz4_flex::block::decompress(packed, heading.state_bytes.min(STATE_BYTES_MAX)).ok()?).ok()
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
    cap: Cap,
    /// Where the last round began, in the WAL and in the stream.
    last_round: (Lsn, Lsn),
    /// What that has cost.
    round_bytes: u64,
}

impl Bookmarker {
    pub fn new(server_start: String) -> Bookmarker {
        Bookmarker { server_start, cap: Cap::NONE, last_round: Default::default(), round_bytes: 0 }
    }

    /// Begins a round if one is due. The WAL has been read up to `end`.
    pub fn plan(&mut self, open: &mut OpenTransactions, end: Lsn, cap: Cap, translator: &Translator) {
        let ((last_end, last_position), position) = (self.last_round, translator.log.position());
        let sizes = translator.budget.sizes;
        let period_bytes = sizes.round_wal_bytes.max(sizes.round_factor * self.round_bytes).min(cap.round_bytes());
        self.cap = cap;
        if end < last_end + period_bytes && position < last_position + self.round_bytes + PERIOD_POSITIONS_MAX {
            return self.replace_voided(open, end);
        }
        (self.last_round, self.round_bytes) = ((end, position), 0);
        let wants_one = |xid, job: &Open| match translator.streams.get(&xid).filter(|it| it.is_large()) {
            Some(transaction) => transaction.only_spool().is_some(),
            None => cap.presses(job.start, end) && !translator.may_predate_slot(xid),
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

    /// A job that the slot may have outrun cannot wait for the next round, if a rollback has taken its last bookmark.
    fn replace_voided(&self, open: &mut OpenTransactions, end: Lsn) {
        for xid in std::mem::take(&mut open.with_voided_bookmark) {
            let Some(job) = open.get(xid).filter(|job| self.cap.presses(job.start, end)) else { continue };
            let Some(WrittenState { read_through, bytes, .. }) = job.marks.written else { continue };
            if end >= job.resumed_at.max(read_through + REPLACEMENT_FACTOR * bytes as u64) {
                open.await_bookmark(xid);
            } else {
                open.with_voided_bookmark.insert(xid);
            }
        }
    }

    /// Leaves the bookmark of a job that has awaited it, and is between rows. The frame must not be full.
    pub fn leave(&mut self, xid: SourceXid, open: &mut OpenTransactions, end: Lsn, translator: &mut Translator) {
        let (mut streamed, mut others_from) = (Vec::new(), end);
        for (xid, job) in open.iter() {
            match job.is_streamed && streamed.len() < STREAMED_LISTED_MAX {
                true => streamed.push((xid, job.start)),
                false => others_from = others_from.min(job.start),
            }
        }
        let place = Place { server_start: self.server_start.clone(), read_through: end, streamed, others_from };
        let job = open.get_mut(xid);
        job.awaits_bookmark = false;
        if can_be_resumed(xid, job, translator)
            && let Some(transaction) = translator.streams.get_mut(&xid)
        {
            transaction.begin_spool(&mut translator.log);
        }
        let is_pressed = self.cap.presses(job.start, end);
        let state_bytes_max = if is_pressed { bytes_max(translator) } else { USUAL_STATE_BYTES_MAX };
        self.round_bytes += write(xid, job, place, state_bytes_max, translator) as u64;
        job.marks.thin_out(self.cap.mark_spacing_bytes());
    }
}

/// The most that a bookmark may hold.
fn bytes_max(translator: &Translator) -> usize {
    (USUAL_STATE_BYTES_MAX + translator.budget.share_bytes).min(STATE_BYTES_MAX)
}

fn can_be_resumed(xid: SourceXid, open: &Open, Translator { streams, log, .. }: &Translator) -> bool {
    let mut written = streams.get(&xid).into_iter().flat_map(|transaction| &transaction.written);
    written.all(|&oid| Destination::of(oid, log) != Destination::Unsettled)
        && open.files.as_ref().is_none_or(|files| files.can_be_resumed(log))
}

/// Adds a bookmark for a job that has just been resumed, and whose state has changed since it was read.
pub(super) fn rewrite(xid: SourceXid, open: &mut Open, place: Place, translator: &mut Translator) {
    write(xid, open, place, bytes_max(translator), translator);
}

/// Adds the job's bookmark to its spool, if it can have one. Returns what that has cost in bytes, without its blocks.
fn write(xid: SourceXid, open: &mut Open, place: Place, state_bytes_max: usize, translator: &mut Translator) -> usize {
    assert!(open.is_between_rows(), "a bookmark has no rows as the WAL has them");
    let Some(transaction) = translator.streams.get_mut(&xid) else { return 0 };
    transaction.spill_placed(&translator.budget);
    open.ledger.spill(&translator.budget);
    transaction.cut_from.take().into_iter().for_each(|from| open.marks.cut(from));
    let Some(Ok(state)) = state_of(xid, open, translator).map(|state| postcard::to_stdvec(&state)) else { return 0 };
    let (digest, bytes, read_through) = (Some(xxh3_128(&state)), state.len(), place.read_through);
    if let Some(earlier) = open.marks.written.filter(|earlier| earlier.digest == digest) {
        let heading = Heading { place, state_in: Some(earlier.end), state_bytes: bytes };
        return add(xid, open, &heading, Vec::new(), translator) + bytes / UNWRITTEN_DIVISOR;
    }

    let transaction = translator.streams.get_mut(&xid).expect("it has a state");
    let named = Vec::from_iter(open.blocks().chain(transaction.blocks()).map(|block| block.clone()));
    let unsaved = open.marks.blocks.take_unsaved(named.iter());
    let block_bytes: usize = unsaved.iter().map(|block| block.bytes).sum();
    let fits = bytes <= state_bytes_max && bytes + block_bytes <= bytes_max(translator);
    let Some(mut body) = fits.then(|| encode_blocks(open.marks.blocks.ends(), &unsaved)).flatten() else {
        return bytes / UNWRITTEN_DIVISOR;
    };
    body.append(&mut lz4_flex::block::compress(&{ state }));
    let cost = add(xid, open, &Heading { place, state_in: None, state_bytes: bytes }, body, translator);
    let end = translator.log.position();
    open.marks.written = Some(WrittenState { digest, bytes, read_through, end });
    open.marks.blocks.add(end, &unsaved);
    cost - block_bytes
}

/// `None` if a block cannot be read back.
fn encode_blocks(carriers: Vec<Lsn>, blocks: &[Block]) -> Option<Vec<u8>> {
    let contents: Vec<_> = blocks.iter().map(|block| block.to_bytes().ok()).collect::<Option<_>>()?;
    let carried = contents.iter().map(|bytes| Bytes::new(bytes)).collect();
    Some(postcard::to_stdvec(&Blocks { carriers, carried }).expect("blocks are plain data"))
}

fn state_of<'a>(
    xid: SourceXid,
    open: &'a Open,
    translator: &'a Translator,
) -> Option<State<&'a Open, &'a Transaction>> {
    let transaction = translator.streams.get(&xid).filter(|_| can_be_resumed(xid, open, translator))?;
    let (spool, log) = (transaction.only_spool()?, &translator.log);
    Some(State {
        open,
        transaction,
        checksum: log.next_run(spool).checksum,
        inserted_keys: translator.races.save(xid, spool)?,
        tables: transaction.written.iter().map(|&oid| (oid, Destination::of(oid, log))).collect(),
    })
}

/// Adds the record to the spool of a job that has one, and returns its size.
pub(super) fn add(
    xid: SourceXid,
    open: &mut Open,
    heading: &Heading,
    mut packed: Vec<u8>,
    to: &mut Translator,
) -> usize {
    let (transaction, read_through) = (&to.streams[&xid], heading.place.read_through);
    assert!(open.resumed_at <= read_through, "a bookmark has no rows from beyond its place");
    packed.splice(..0, heading.to_bytes());
    let bytes = packed.len();
    to.log.add_bookmark(transaction.only_spool().expect("it travels as one large transaction"), packed);
    open.marks.push(Mark { read_through, end: to.log.position(), writer: transaction.writer() });
    bytes
}
