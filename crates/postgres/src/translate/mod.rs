//! Turns a walsender's messages into records. It does no I/O: where a message cannot be taken on trust,
//! the [`Translator`] returns a [`Question`] for the source, and takes the same message again once it has
//! the answer.
//!
//! Nothing commits here until the source has confirmed what the stream leaves in doubt: that none of the
//! transaction's surviving savepoints was rolled back, and that each table described since the last
//! commit still has the rows that replicas hold of it.

mod catalog;
mod codec;
mod overtaking;
pub mod pgoutput;
pub mod schema;
mod sequencer;
#[cfg(test)]
mod tests;
mod transaction;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub use catalog::{Catalog, Replicated};
pub(crate) use codec::{Codec, Scratch};
use freshet_types::{CommitRecord, Lsn, Malformed};
use overtaking::Races;
use pgoutput::{Description, Edit, Message, Oid, SourceXid};
use rustc_hash::FxHashMap;
use schema::TableSchema;
pub use sequencer::{Batch, Committed, Sequencer};
pub use transaction::XactStatuses;
use transaction::{TableEvent, Transaction};

use crate::{Interruption, Result};

/// A transaction with this much is large, and leaves in runs of this size.
pub(crate) const RUN_BYTES: usize = 256 << 10;
/// With many transactions open, runs are shorter, so that together they gather only this much.
const PENDING_BYTES_MAX: usize = 16 << 20;
const RUN_BYTES_MIN: usize = 4 << 10;
/// How far down the stack of subtransactions a question goes at first.
const DEPTH_ASKED_MIN: usize = 16;

const OUT_OF_TURN: Malformed = Malformed("a message comes out of turn");

#[derive(Debug, PartialEq, Eq)]
pub enum Question {
    /// Which of these subtransactions have aborted? For [`Translator::learn_statuses`].
    Statuses(Vec<SourceXid>),
    /// Once this transaction's commit shows on the source, have any of these subtransactions aborted, and
    /// what are the schemas of these tables? For [`Translator::learn_outcome`].
    Outcome { xid: SourceXid, subxids: Vec<SourceXid>, tables: Vec<Oid> },
}

/// A table's columns, as the stream last described them.
struct Relation {
    description: Description,
    /// `None` if the table is not replicated, or the description does not fit it.
    codec: Option<Codec>,
    is_confirmed: AtomicBool,
}

pub struct Translator {
    pub log: Sequencer,
    relations: FxHashMap<Oid, Arc<Relation>>,
    /// The transaction whose changes are arriving, and whether it is streamed.
    current: Option<(Transaction, bool)>,
    /// The other streamed ones.
    streams: FxHashMap<SourceXid, Transaction>,
    races: Races,
    statuses: XactStatuses,
    /// The transaction whose outcome has been learned.
    vetted: Option<SourceXid>,
    /// A commit that we hold, and that must be the first to come, or the source's history is not ours.
    awaited: Option<CommitRecord>,
    scratch: Scratch,
}

impl Translator {
    pub fn new(log: Sequencer) -> Translator {
        let (relations, streams, races, statuses, scratch) = Default::default();
        Translator { log, relations, current: None, streams, races, statuses, vetted: None, awaited: None, scratch }
    }

    /// The sender starts at the source position's last commit, or at the slot's `confirmed` position if that is later.
    pub fn resume_at(&mut self, confirmed: Lsn) {
        self.awaited = Some(self.log.source_position().last_commit).filter(|last_commit| confirmed < last_commit.end);
    }

    /// Call this whenever more messages have arrived: an answer holds only for those that came before it.
    pub fn forget_statuses(&mut self) {
        self.statuses = XactStatuses::default();
    }

    pub fn learn_statuses(&mut self, statuses: XactStatuses) {
        self.statuses.extend(statuses);
    }

    pub fn learn_outcome(
        &mut self,
        xid: SourceXid,
        statuses: XactStatuses,
        asked: &[Oid],
        schemas: &[TableSchema],
    ) -> Result<()> {
        self.learn_statuses(statuses);
        for oid in asked {
            let now = schemas.iter().find(|definition| definition.oid == *oid);
            let known = &self.log.catalog().tables[oid].definition;
            known.check_successor(now)?;
            if let Some(now) = now.filter(|&now| now != known) {
                self.table_mut(*oid).definition = now.clone();
            }
        }
        self.vetted = Some(xid);
        Ok(())
    }

    /// The stream has passed the moment at which a table had this schema, which succeeds its earlier ones.
    pub fn catch_up_with(&mut self, definition: TableSchema) {
        let (known, width) = (self.table_mut(definition.oid), definition.columns.len());
        if width >= known.definition.columns.len() {
            known.definition = definition;
        }
        if width > known.width {
            known.width = width;
            let changes = known.definition();
            self.log.commit_small(changes);
        }
    }

    /// After an error, what is in [`Translator::log`] is still right, but no more messages may be taken.
    pub fn take(&mut self, message: &Message) -> Result<Option<Question>> {
        match (message, &self.current) {
            (&Message::Keepalive(sent), None) if self.awaited.is_some_and(|it| it.end <= sent) => return Err(forked()),
            (&Message::Keepalive(sent), None) => self.log.pass(sent),
            (Message::Keepalive(_) | Message::Remark, _) => {}
            (&Message::Begin(xid), None) => self.current = Some((Transaction::new(xid), false)),
            (&Message::StreamStart(xid), None) => {
                self.current = Some((self.streams.remove(&xid).unwrap_or_else(|| Transaction::new(xid)), true));
            }
            (Message::StreamStop, Some((_, true))) => {
                self.streams.extend(self.current.take().map(|(transaction, _)| (transaction.id, transaction)));
            }
            (Message::Relation(description), Some(_)) => self.describe(description),
            (Message::Change(subxid, edit), Some(_)) => return self.change(*subxid, edit),
            (&Message::Commit(record), Some((_, false))) => return self.commit(None, record),
            (&Message::StreamCommit(xid, record), None) => return self.commit(Some(xid), record),
            (&Message::StreamAbort(xid, subxid), None) => return Ok(self.abort(xid, subxid)),
            _ => return Err(OUT_OF_TURN.into()),
        }
        Ok(None)
    }

    fn describe(&mut self, description: &Description) {
        let (transaction, is_streamed) = self.current.as_mut().expect("a description comes within a transaction");
        let Description { oid, columns, identity } = description;
        let codec = self.log.catalog().tables.get(oid).map(|table| &table.definition).and_then(|definition| {
            let has_key = definition.key.iter().all(|column| identity.contains(column));
            has_key.then(|| Codec::new(definition, columns))
        });
        // The sender repeats itself after every rollback, and a job may have thousands.
        let relation = transaction.used().rfind(|used| used.description == *description).cloned();
        let relation = relation.unwrap_or_else(|| {
            Arc::new(Relation { description: description.clone(), codec, is_confirmed: false.into() })
        });
        if *is_streamed { &mut transaction.relations } else { &mut self.relations }.insert(*oid, relation);
    }

    fn change(&mut self, subxid: Option<SourceXid>, edit: &Edit) -> Result<Option<Question>> {
        let Translator { log, statuses, races, scratch, .. } = self;
        let (transaction, _) = self.current.as_mut().expect("a change comes within a transaction");
        if let Some(subxid) = subxid.filter(|&subxid| subxid != transaction.writer()) {
            match statuses.get(&subxid) {
                Some(true) => return Ok(None),
                None if subxid != transaction.id => return Ok(Some(ask_statuses(transaction, statuses, Some(subxid)))),
                _ if transaction.cut_aborted(statuses, log, races) => transaction.switch_to(subxid),
                _ => return Ok(Some(ask_statuses(transaction, statuses, None))),
            }
        }
        // Before the new change and not after it: see `overtaking`.
        if transaction.pending.len() >= (PENDING_BYTES_MAX / (self.streams.len() + 1)).clamp(RUN_BYTES_MIN, RUN_BYTES) {
            transaction.place(log, races);
        }

        let oid = match edit {
            Edit::Insert(oid, _) | Edit::Update(oid, ..) | Edit::Delete(oid, _) => oid,
            Edit::Truncate(oids) => {
                oids.iter().for_each(|&oid| transaction.note(TableEvent::Truncated(oid, log.new_table_id())));
                return Ok(None);
            }
        };
        let Some(known) = log.catalog().tables.get(oid) else { return Ok(None) };
        let table = transaction.truncated().rfind(|(truncated, _)| truncated == oid).map_or(known.id, |(_, id)| id);
        let relation = transaction.relations.get(oid).or(self.relations.get(oid)).ok_or(OUT_OF_TURN)?.clone();
        if !relation.is_confirmed.load(Relaxed) && !transaction.used().rev().any(|used| Arc::ptr_eq(used, &relation)) {
            transaction.note(TableEvent::Used(relation.clone()));
        }
        let (Some(codec), out) = (&relation.codec, &mut transaction.pending) else { return Ok(None) };
        match edit {
            Edit::Insert(_, new) => codec.insert(table, &new.row(), scratch, out)?,
            Edit::Update(_, old, new) => codec.update(table, (old.map(|old| old.row()), new.row()), scratch, out)?,
            Edit::Delete(_, old) => codec.delete(table, &old.row(), scratch, out)?,
            Edit::Truncate(_) => unreachable!("it has no rows"),
        }
        Ok(None)
    }

    /// The sender may speak of a transaction that it never streamed.
    fn abort(&mut self, xid: SourceXid, subxid: SourceXid) -> Option<Question> {
        if subxid == xid {
            self.streams.remove(&xid)?.abort(&mut self.log);
            self.races.end(xid);
            return None;
        }
        let transaction = self.streams.get_mut(&xid)?;
        transaction.relations.clear();
        self.statuses.insert(subxid, true);
        let is_settled = transaction.cut_aborted(&self.statuses, &mut self.log, &mut self.races);
        (!is_settled).then(|| ask_statuses(transaction, &self.statuses, None))
    }

    fn commit(&mut self, streamed: Option<SourceXid>, record: CommitRecord) -> Result<Option<Question>> {
        let current = self.current.as_ref().map(|(transaction, _)| transaction);
        let transaction = streamed.map_or(current, |xid| self.streams.get(&xid)).ok_or(OUT_OF_TURN)?;
        let xid = transaction.id;
        if let Some(awaited) = self.awaited.take() {
            self.end(xid).abort(&mut self.log);
            self.races.end(xid);
            return if record == awaited { Ok(None) } else { Err(forked()) };
        }
        if self.vetted.take() != Some(xid) {
            let tables: BTreeSet<Oid> = transaction.used().map(|relation| relation.description.oid).collect();
            let subxids: Vec<SourceXid> = transaction.subtransactions().collect();
            if !tables.is_empty() || !subxids.is_empty() {
                return Ok(Some(Question::Outcome { xid, subxids, tables: tables.into_iter().collect() }));
            }
        }
        let mut transaction = self.end(xid);
        transaction.cut_aborted(&self.statuses, &mut self.log, &mut self.races);
        if transaction.subtransactions().any(|subxid| self.statuses.get(&subxid) != Some(&false)) {
            return Err(Interruption::Recopy(format!("transaction {xid} has rolled back changes that were kept")));
        }
        self.redefine_tables(&mut transaction)?;
        if transaction.has_changes(&self.log) {
            self.log.note_commit(xid, record);
        }
        transaction.commit(&mut self.log, &mut self.races);
        self.log.pass(record.end);
        match self.races.end(xid) {
            true => Err(Interruption::Reconnect("a COPY must be sent again, after a delete that overtook it".into())),
            false => Ok(None),
        }
    }

    /// Takes out a transaction that has committed. From now on the sender takes what it described there for known.
    fn end(&mut self, xid: SourceXid) -> Transaction {
        let current = self.current.take().map(|(transaction, _)| transaction);
        let mut transaction = current.or_else(|| self.streams.remove(&xid)).expect("it is open");
        self.relations.extend(transaction.relations.drain());
        transaction
    }

    /// Adds the changes to the catalog that the transaction's new columns and truncations amount to.
    fn redefine_tables(&mut self, transaction: &mut Transaction) -> Result<()> {
        for Relation { description, codec, .. } in transaction.used().map(Arc::as_ref) {
            let definition = &self.log.catalog().tables[&description.oid].definition;
            if codec.is_none() || !definition.columns.starts_with(&description.columns) {
                let table = definition.name();
                return Err(Interruption::Recopy(format!("table {table} has had its columns or its key changed")));
            }
        }
        let mut redefined = BTreeSet::new();
        for Relation { description: Description { oid, columns, .. }, is_confirmed, .. } in
            transaction.used().map(Arc::as_ref)
        {
            is_confirmed.store(true, Relaxed);
            if columns.len() > self.log.catalog().tables[oid].width {
                self.table_mut(*oid).width = columns.len();
                redefined.insert(*oid);
            }
        }
        for (oid, id) in transaction.truncated() {
            if let Some(table) = self.log.catalog_mut().tables.get_mut(&oid) {
                table.id = id;
                redefined.insert(oid);
            }
        }
        for oid in redefined {
            if transaction.pending.len() >= RUN_BYTES {
                transaction.place(&mut self.log, &mut self.races);
            }
            transaction.pending.extend(self.log.catalog().tables[&oid].definition());
        }
        Ok(())
    }

    fn table_mut(&mut self, oid: Oid) -> &mut Replicated {
        self.log.catalog_mut().tables.get_mut(&oid).expect("tables come and go only with a copy")
    }
}

fn forked() -> Interruption {
    Interruption::Recopy("the source has lost commits that it had sent".into())
}

/// Each question goes twice as deep as the answers so far, so a deep rollback takes few.
fn ask_statuses(transaction: &Transaction, statuses: &XactStatuses, newcomer: Option<SourceXid>) -> Question {
    let aborted = transaction.subtransactions().take_while(|subxid| statuses.get(subxid) == Some(&true)).count();
    let top = transaction.subtransactions().skip(aborted).take(aborted.max(DEPTH_ASKED_MIN));
    Question::Statuses(top.chain(newcomer).collect())
}
