//! One pass over the WAL: it sorts the records by transaction, and hands the translator each that commits or grows large.

use std::ops::Range;

use bytes::Bytes;
use freshet_pgwal::Error;
use freshet_pgwal::event::{Edit, Ending, Event, invalidated_by_command};
use freshet_pgwal::pages::Pages;
use freshet_pgwal::record::{File, Record};
use freshet_types::{CommitRecord, Lsn, Malformed};

use super::WalFormat;
use super::bookmark::Bookmarker;
use super::commit::{Awaited, Commit};
use super::conversions::{Converted, Guesses};
use super::input::Input;
use super::new_files::{OpenCatalog, Sight};
use super::open::{Open, OpenTransactions, Origin, Stray};
use super::outrunning;
use super::rows::RowReaders;
use super::slice::Records;
use super::subxids::Subxids;
use super::summary::FIRST_OWN_FILE;
use crate::following::{CatalogCheckpoint, Feeder, Migration, OpenView, Proof};
use crate::lineage::Loss;
use crate::pgoutput::{Message, Oid, SourceXid};
use crate::schema::{FileId, TableSchema};
use crate::snapshot::later;
use crate::system_catalog::View;
use crate::tables::table_mut;
use crate::{Interruption, Result};
use crate::{Rows, Sequencer, SourceSnapshot, Translator, failover};

pub(super) struct Cursor {
    pub open: OpenTransactions,
    /// At most one cursor has it at a time, and gives it each record that it has not had.
    pub feeder: Option<Box<Feeder>>,
    /// Why the feeder has been given up before it began to feed.
    pub failure_to_join: Option<Interruption>,
    /// Only the live cursor has one.
    pub bookmarker: Option<Bookmarker>,
    /// The latest prepared transaction that may have been rolled back, and a place by which it was. Until
    /// a commit follows that, a restore can bring it back and lose nothing. So it counts as old.
    pub rolled_back: Option<(SourceXid, Lsn)>,
    /// The transactions that the slot has outrun, and whose ends it has read.
    pub ended_outrun: Vec<SourceXid>,
    /// A checkpoint of the catalog is to be taken at the end of the next commit record.
    pub wants_checkpoint: bool,
    pub checkpoint: Option<Box<CatalogCheckpoint>>,
    /// The last commit record that it has read, of any database.
    latest_commit: CommitRecord,
    /// The records up to here are read only for the feeder.
    takes_from: Lsn,
    input: Input,
    database: Oid,
    scope: Scope,
    /// The transactions that have ended for this snapshot are [passed over](Cursor::pass_over).
    past: Option<SourceSnapshot>,
    readers: RowReaders,
    /// The commits before this have been dealt with, by an earlier session or by the other cursor.
    commits_from: Lsn,
    /// What the other cursor has had of the transaction that commits there.
    others_strays: Vec<Stray>,
    /// The last commit that an earlier session has dealt with. If it is not where it was, the source's history is not ours.
    awaited: Option<CommitRecord>,
    /// If there has been none since the slot was made, no record may span the place where that began.
    copied_at: Option<Lsn>,
    /// It waits for a reading of the catalog, or for room.
    committing: Option<Commit>,
    /// Those that the record which is arriving has listed so far, if it ends a transaction and is large.
    listed: (Lsn, Subxids),
}

/// Whose changes a cursor takes, by the ids of their top-level transactions.
#[derive(Clone, Copy)]
pub(super) enum Scope {
    All,
    /// It reads only for the feeder.
    Nothing,
    Through(SourceXid),
    /// It may take a subtransaction of an earlier one for a transaction. That never commits, and is dropped in the end.
    After(SourceXid),
}

/// Why a cursor goes no further for now.
pub(super) enum Stop {
    Bytes,
    Limit,
    Catalog(Awaited),
    /// The frame is full. One message of the WAL may hold the commits of any number of wide rows.
    Room,
    /// A transaction outside its scope commits, with the record that starts here. It has taken these of its
    /// subtransactions for transactions.
    OthersCommit(Lsn, Vec<Stray>),
}

impl Scope {
    fn has(self, xid: SourceXid) -> bool {
        let is_after = |other| xid.wrapping_sub(other) as i32 > 0;
        match self {
            Scope::All => true,
            Scope::Nothing => false,
            Scope::Through(latest) => !is_after(latest),
            Scope::After(latest) => is_after(latest),
        }
    }
}

impl Cursor {
    /// `from` is where a record starts or ends. It takes no commit until it is told where to.
    pub fn new(format: WalFormat, from: Lsn, scope: Scope) -> Cursor {
        let (pages, database) = (Pages::new(format.version, format.segment_bytes, from), format.database);
        let (open, awaited, committing, listed) = Default::default();
        Cursor {
            open,
            feeder: None,
            failure_to_join: None,
            bookmarker: None,
            rolled_back: None,
            ended_outrun: Vec::new(),
            wants_checkpoint: false,
            checkpoint: None,
            latest_commit: CommitRecord::default(),
            takes_from: from,
            input: Input::new(pages),
            database,
            scope,
            past: None,
            readers: RowReaders::new(format.version),
            commits_from: Lsn::MAX,
            others_strays: Vec::new(),
            awaited,
            copied_at: None,
            committing,
            listed,
        }
    }

    pub fn resume_after(&mut self, last_commit: CommitRecord) {
        self.awaited = Some(last_commit).filter(|it| self.end() <= it.start && it.start < it.end);
        self.copied_at = Some(last_commit.end).filter(|&end| self.end() < end && last_commit.start == end);
        self.commits_from = last_commit.end;
    }

    /// Takes a feeder from a checkpoint, and goes back as far as that needs. Call this before any bytes are pushed.
    pub fn restore(&mut self, format: WalFormat, feeder: Feeder) {
        self.input = Input::new(Pages::new(format.version, format.segment_bytes, self.end().min(feeder.needed_from())));
        self.feeder = Some(feeder.into());
    }

    /// Takes a checkpoint of the catalog where it stands, if that can be done. It must be between two records.
    pub fn take_checkpoint(&mut self, proof: Proof, translator: &Translator) {
        if let Some(feeder) =
            self.feeder.as_ref().filter(|it| it.read_through == self.end() && self.committing.is_none())
            && let Some(taken) =
                CatalogCheckpoint::take(feeder, proof, self.open.subtransactions(), translator.log.catalog())
        {
            (self.checkpoint, self.wants_checkpoint) = (Some(taken.into()), false);
        }
    }

    /// Sees to the feeder, once all that the last record has caused is done.
    fn tend_feeder(&mut self, translator: &mut Translator) -> Result<()> {
        let end = self.end();
        if let Some(feeder) = self.feeder.as_mut().filter(|feeder| feeder.is_catching_up())
            && end >= translator.log.source_position().last_commit.end
            && feeder.finish_catching_up().map_err(|why| lose_catalog(why, translator))?
        {
            translator.take_up_earlier_changes(feeder.follower.view());
        }
        if self.wants_checkpoint && self.latest_commit.end == end {
            let CommitRecord { start, time, .. } = self.latest_commit;
            self.take_checkpoint(Proof::Commit { start, time }, translator);
        }
        Ok(())
    }

    /// Has it take every transaction from now on. None of those that it has left out may still be open.
    pub fn take_all(&mut self) {
        self.scope = Scope::All;
    }

    /// Has it take the commit at which the other cursor has [stopped](Stop::OthersCommit).
    pub fn commit_from(&mut self, lsn: Lsn, strays: Vec<Stray>) {
        (self.commits_from, self.others_strays) = (lsn, strays);
    }

    /// Drops the transactions that have ended for this snapshot. None of them may have a new commit.
    pub fn pass_over(&mut self, snapshot: SourceSnapshot, translator: &mut Translator) -> Result<()> {
        let ended = self.open.iter().map(|(xid, _)| xid).filter(|&xid| translator.has_ended_by(&snapshot, xid));
        let may_be_strays = self.may_have_open(&snapshot, translator);
        for xid in Vec::from_iter(ended) {
            match may_be_strays {
                true => self.open.pass_over(xid, translator)?,
                false => self.open.discard(xid, translator),
            }
        }
        self.past = Some(snapshot);
        Ok(())
    }

    /// Whether any transaction of its scope may have been open for a primary's snapshot.
    pub fn may_have_open(&self, snapshot: &SourceSnapshot, translator: &Translator) -> bool {
        let Scope::Through(latest) = self.scope else { return true };
        !translator.has_ended_by(snapshot, latest) || snapshot.running.iter().any(|&xid| self.takes(xid as SourceXid))
    }

    pub fn has_found_last_commit(&self) -> bool {
        self.awaited.is_none()
    }

    /// If so, no other cursor may give the translator anything before this one has gone on.
    pub fn is_amid_rows(&self) -> bool {
        self.open.has_due() || self.committing.as_ref().is_some_and(Commit::is_amid_rows)
    }

    /// Whether it takes the changes of this top-level transaction.
    pub fn takes(&self, xid: SourceXid) -> bool {
        self.scope.has(xid)
    }

    /// The open transactions of its scope, and how far it has read them.
    pub fn transactions_so_far(&mut self) -> (impl Iterator<Item = (SourceXid, &mut Open)>, Lsn) {
        let (scope, end) = (self.scope, self.end());
        (self.open.iter_mut().filter(move |&(xid, _)| scope.has(xid)), end)
    }

    /// Begins a round of bookmarks, if one is due. It must know every open transaction from its start.
    pub fn plan_bookmarks(&mut self, cap: outrunning::Cap, translator: &Translator) {
        if let Some(bookmarker) = self.bookmarker.as_mut().filter(|_| !self.open.has_due() && self.committing.is_none())
        {
            bookmarker.plan(&mut self.open, self.input.end(), cap, translator);
        }
    }

    /// Of the last record that it has read.
    pub fn end(&self) -> Lsn {
        self.input.end()
    }

    /// The other has read up to the same place, for the transactions that this one has not.
    pub fn take_over(&mut self, other: Cursor, translator: &mut Translator) -> Result<()> {
        assert_eq!(self.end(), other.end(), "both cursors find the same records");
        self.take_all();
        self.ended_outrun.extend(other.ended_outrun);
        (self.feeder, self.failure_to_join) = (other.feeder.or(self.feeder.take()), other.failure_to_join);
        self.open.take_over(other.open, |xid| other.scope.has(xid), translator)
    }

    pub fn push(&mut self, message: Bytes) -> Result<(), Malformed> {
        self.input.push(message)
    }

    /// How workers are to convert rows.
    pub fn guesses(&self) -> Guesses {
        self.readers.conversions.guesses.clone()
    }

    /// Takes what a worker has made of the messages that will be pushed next. It goes unused while the
    /// source's history is being checked, since that looks at every record.
    pub fn expect(&mut self, records: Records, converted: Converted) {
        let is_catching_up = self.feeder.as_ref().is_some_and(|feeder| feeder.is_catching_up());
        if self.awaited.is_none() && self.copied_at.is_none() && self.end() >= self.takes_from && !is_catching_up {
            self.input.expect(records, self.readers.conversions.add(converted));
        }
    }

    /// Drops the workers' conversions that no buffer needs, and any beyond `bytes_max`.
    pub fn trim_conversions(&mut self, bytes_max: usize) {
        if !self.readers.conversions.is_empty() && !self.input.has_slice() {
            self.readers.conversions.trim(self.open.oldest_ticket(), bytes_max);
        }
    }

    pub fn rows_from_workers(&self) -> u64 {
        self.readers.conversions.rows_taken
    }

    /// `limit` is the end of a record.
    pub fn read(&mut self, limit: Lsn, translator: &mut Translator) -> Result<Stop> {
        loop {
            if translator.log.is_frame_full() {
                return Ok(Stop::Room);
            }
            if self.open.has_due() {
                let ready = self.open.stream(translator, |xid, open, to| {
                    // A resumed job has a bookmark, which a later session would go on from.
                    if matches!(self.scope, Scope::Through(_)) && open.resumed_at == Lsn::ZERO {
                        to.races.note_lagging(xid);
                    }
                    stream(xid, open, &mut self.readers, to)
                })?;
                if let Some((xid, bookmarker)) = ready.zip(self.bookmarker.as_mut()) {
                    // A wide row may have filled the frame, and the bookmark may hold another.
                    match translator.log.is_frame_full() {
                        true => self.open.await_bookmark(xid),
                        false => bookmarker.leave(xid, &mut self.open, self.input.end(), translator),
                    }
                }
                continue;
            }
            if let Some(commit) = &mut self.committing {
                if let Some(Err(awaited)) =
                    (!commit.is_amid_rows()).then(|| commit.approach(self.feeder.as_deref_mut(), translator))
                {
                    return Ok(Stop::Catalog(awaited));
                }
                if commit.translate_rows(&mut self.readers, translator)? {
                    let finished = commit.finish(&mut self.readers, translator);
                    let ended = self.committing.take().expect("it was found above").transaction;
                    self.open.recycle(ended, &translator.budget);
                    finished?;
                }
                continue;
            }
            self.tend_feeder(translator)?;
            if self.end() == limit {
                return Ok(Stop::Limit);
            }
            if self.end() > limit {
                return Err(Malformed("two of its senders disagree on where a record ends").into());
            }
            self.read_summaries(translator)?;
            if !self.open.has_due()
                && let Some(stop) = self.read_record(translator)?
            {
                return Ok(stop);
            }
        }
    }

    /// Takes the next records that a worker has summed up, until a buffer is due. For these, all that
    /// [`Cursor::read_record`] would do is to tell the feeder their places, and to buffer their rows.
    fn read_summaries(&mut self, translator: &mut Translator) -> Result<()> {
        let Cursor { input, open, feeder, scope, past, .. } = self;
        while !open.has_due()
            && let Some((summary, checked, origin)) =
                input.next_summary(|file, span| feeder.as_mut().is_none_or(|feeder| feeder.pass_over(file, span)))
        {
            if let Some(edit) = summary.edit(checked) {
                let event = Event::Edit(summary.file, edit, summary.tids);
                buffer(origin, event, open, feeder.as_deref_mut(), *scope, past.as_ref(), translator)?;
            }
        }
        Ok(())
    }

    fn read_record(&mut self, translator: &mut Translator) -> Result<Option<Stop>> {
        let is_only_for_feeder = self.end() < self.takes_from;
        let (record, ticket) = match self.input.next_record() {
            Ok(Some(next)) => next,
            Ok(None) => {
                self.input.end_message(|start, subxids| {
                    if std::mem::replace(&mut self.listed.0, start) != start {
                        self.listed.1 = Subxids::default();
                    }
                    self.listed.1.extend(subxids, &translator.budget.spill);
                });
                return Ok(Some(Stop::Bytes));
            }
            Err(error) if is_only_for_feeder => {
                return Err(lose_catalog(Interruption::Reconnect(error.to_string()), translator));
            }
            Err(Error::Damaged(_)) if self.awaited.is_some() => {
                return Err(failover::disown_rows(&mut translator.log, Loss::Commits));
            }
            Err(error) => return Err(interruption(error, self.input.end())),
        };
        let event = Event::of(&record).map_err(|error| interruption(error, record.start))?;
        let commit_record = |ending: &Ending| CommitRecord {
            start: record.start,
            end: record.end,
            time: ending.time,
            ..CommitRecord::default()
        };
        if let Some(awaited) = self.awaited.take_if(|awaited| awaited.start < record.end)
            && !matches!(&event, Some(Event::Commit(ending)) if commit_record(ending) == awaited)
        {
            return Err(failover::disown_rows(&mut translator.log, Loss::Commits));
        }
        if self.copied_at.take_if(|at| *at < record.end).is_some_and(|at| record.start < at) {
            return Err(failover::disown_rows(&mut translator.log, Loss::Commits));
        }
        let is_taken = record.end > self.takes_from;
        if let Some(top_xid) = record.top_xid.filter(|_| is_taken) {
            self.open.add_subtransaction(top_xid, record.xid, record.start);
            self.open.spill_subtransactions(&translator.budget);
            translator.note_subtransaction(top_xid, record.xid, record.start);
        }
        let is_new = record.start >= self.commits_from;
        let mut is_ours = |file: File, log: &Sequencer| {
            file.database == self.database
                && (file.number >= FIRST_OWN_FILE
                    || self.readers.table_in((file.tablespace, file.number), log).is_some())
        };
        let is_of_our_file = match event {
            // No catalog logs its chunks or its rows for decoding. `information_schema` does, in files with a catalog's
            // numbers, and only its row ends the wait of its long values.
            Some(Event::Edit(file, ref edit, _)) if !matches!(edit, Edit::Delete(_) | Edit::Unreadable) => {
                file.database == self.database
            }
            Some(Event::Edit(file, ..) | Event::FileCreated(file) | Event::PagesWritten(file)) => {
                is_ours(file, &translator.log)
            }
            _ => false,
        };
        if let Some(oids) = invalidated_by_command(&record, self.database).filter(|_| is_taken) {
            self.open.note_invalidations(record.xid, record.start, oids, &translator.log)?;
        }
        let mut listed = Subxids::default();
        if let Some(Event::Commit(ending) | Event::Abort(ending)) = &event {
            listed = Some(std::mem::take(&mut self.listed)).filter(|it| it.0 == record.start).unwrap_or_default().1;
            listed.extend(ending.subxids(), &translator.budget.spill);
            self.ended_outrun.extend(outrunning::start_of_outrun(ending.xid, &translator.log).map(|_| ending.xid));
        }
        let (mut migration, mut commit, mut is_others_commit) = (None, None, false);
        if let Some(Event::Commit(ending)) = &event {
            self.latest_commit = *commit.insert(commit_record(ending));
            is_others_commit = is_new && !self.scope.has(ending.xid);
        }
        if let Some(feeder) = &mut self.feeder {
            let followed = feeder.check_history(record.end, commit).and_then(|()| {
                // The other cursor needs that transaction's view until it has come to this commit itself.
                if record.end <= feeder.read_through || is_others_commit {
                    return Ok(None);
                }
                if let Some(top) = record.top_xid.filter(|&top| !is_taken || self.open.has_taken(top, record.start)) {
                    feeder.follower.note_subtransaction(record.xid, top);
                }
                follow(feeder, &record, event.as_ref(), &listed, &self.open, translator)
            });
            match followed {
                Ok(committed) => migration = committed,
                Err(why) if feeder.judge().is_some() => return Err(lose_catalog(why, translator)),
                Err(why) => (self.feeder, self.failure_to_join) = (None, Some(why)),
            }
        }
        if let Some(moved) = self.feeder.as_mut().and_then(|feeder| feeder.follower.take_move()) {
            self.open.note_move(record.xid, moved)?;
        }
        let Some(event) = event.filter(|_| is_taken) else { return Ok(None) };
        if let Event::PagesWritten(file) = event
            && is_of_our_file
        {
            if is_new && matches!(self.scope, Scope::All | Scope::After(_)) {
                check_pages(&record, file, &mut self.readers, translator)?;
            }
            // Such an image may name no transaction, and no rollback to a savepoint undoes it.
            if let Some((top, files)) = self.open.creator_of(file) {
                let mut catalog = SeenBy::of(self.feeder.as_deref_mut(), top, record.start..record.end);
                let is_forgotten = catalog.as_ref().is_some_and(SeenBy::is_forgotten);
                let catalog = catalog.as_mut().map(|catalog| catalog as &mut dyn OpenCatalog);
                if is_forgotten || files.is_in_use(file, Sight { log: &mut translator.log, catalog }) {
                    files.is_incomplete |= record.has_image_of_rows()?;
                }
            }
        }
        match event {
            Event::Edit(..) | Event::FileCreated(_) | Event::PagesWritten(_) if !is_of_our_file => {}
            Event::Truncated(database, _) if database != self.database => {}
            Event::Edit(..) | Event::FileCreated(_) | Event::PagesWritten(_) | Event::Truncated(..) => {
                let origin = Origin { xid: record.xid, start: record.start, end: record.end, ticket };
                let feeder = self.feeder.as_deref_mut();
                buffer(origin, event, &mut self.open, feeder, self.scope, self.past.as_ref(), translator)?;
            }
            Event::Commit(ending) if is_new && self.scope.has(ending.xid) => {
                if ending.database.is_none_or(|database| database == self.database)
                    && let Some(unread) = outrunning::unread_writes(ending.xid, &listed, &self.open, &translator.log)?
                {
                    self.open.give_up_tables(ending.xid, unread, record.start)?;
                }
                let may_predate_slot = translator.may_predate_slot(ending.xid);
                let mut strays = self.open.take_strays(&listed, translator)?;
                strays.append(&mut self.others_strays);
                self.open.disown(ending.xid, strays, record.start, may_predate_slot)?;
                let transaction = self.open.commit(ending.xid, &listed)?;
                let record = commit_record(&ending);
                self.committing = Commit::of(transaction, &ending, record, self.database, migration, may_predate_slot);
                if self.committing.is_some() && self.feeder.as_ref().is_some_and(|feeder| feeder.is_catching_up()) {
                    let why = "a new commit lies before its checkpoint";
                    return Err(lose_catalog(Interruption::Reconnect(why.into()), translator));
                }
            }
            Event::Commit(ending) => {
                // An earlier session may have passed it before it showed.
                if !is_new && !matches!(self.scope, Scope::Nothing) && ending.database == Some(self.database) {
                    translator.pace.unseen.note(ending.xid, record.start, None);
                }
                let strays = if is_new { Some(self.open.take_strays(&listed, translator)?) } else { None };
                self.open.abort(ending.xid, &listed, translator)?;
                return Ok(strays.map(|strays| Stop::OthersCommit(record.start, strays)));
            }
            Event::Abort(ending) => {
                // Only a prepared transaction is ended by another session.
                if ending.xid != record.xid {
                    self.rolled_back = Some((later(self.rolled_back.map(|(xid, _)| xid), ending.xid), record.end));
                }
                self.open.abort(ending.xid, &listed, translator)?;
            }
            Event::Prepare(prepared) if !prepared.is_whole && is_new && translator.may_predate_slot(record.xid) => {
                let why = "a transaction that is older than the slot has been prepared with millions of savepoints";
                return Err(Interruption::Recopy(why.into()));
            }
            Event::Prepare(prepared) => self.open.prepare(prepared.subxids().chain([record.xid])),
            Event::Restart => self.open.abort_unprepared(record.start, translator),
            Event::DatabaseCopied(database) if database == self.database && is_new => {
                return Err(Interruption::Recopy("the database has been moved to another tablespace".into()));
            }
            // Another has been made with its oid, or we could not be connected. A move ends the session before this.
            Event::DatabaseDropped(database) if database == self.database && is_new => {
                return Err(failover::disown_rows(&mut translator.log, Loss::OtherDatabase));
            }
            Event::DatabaseCopied(_) | Event::DatabaseDropped(_) => {}
        }
        Ok(None)
    }
}

/// The catalog as an open transaction saw it when it logged one record.
struct SeenBy<'a> {
    feeder: &'a Feeder,
    view: OpenView<'a>,
}

impl<'a> SeenBy<'a> {
    /// `None` while the catalog is polled.
    #[inline]
    fn of(feeder: Option<&'a mut Feeder>, top: SourceXid, record: Range<Lsn>) -> Option<SeenBy<'a>> {
        let (feeder, view) = feeder.filter(|feeder| feeder.judge().is_some())?.seen_by(top, record);
        Some(SeenBy { feeder, view })
    }

    fn is_forgotten(&self) -> bool {
        matches!(self.view, OpenView::Forgotten)
    }

    fn own_view(&self) -> Option<View<'a>> {
        if let OpenView::Own(_, view) = self.view { Some(view) } else { None }
    }
}

impl OpenCatalog for SeenBy<'_> {
    fn version(&self) -> Option<u64> {
        if let OpenView::Own(version, _) = self.view { Some(version) } else { None }
    }

    fn table_in_file(&mut self, file: File, _: &Sequencer) -> Option<TableSchema> {
        self.feeder.table_in_file(self.own_view()?, file)
    }

    fn file_of(&self, table: Oid) -> Option<FileId> {
        self.feeder.table_seen_in(self.own_view()?, table)?.place()
    }

    fn keeps_anything_off(&self) -> bool {
        self.feeder.keeps_anything_off(self.own_view())
    }
}

/// Adds what a record has done to its transaction, if that is in `scope` and has not ended for the `past` snapshot.
#[inline(always)]
fn buffer(
    origin: Origin,
    event: Event,
    open: &mut OpenTransactions,
    feeder: Option<&mut Feeder>,
    scope: Scope,
    past: Option<&SourceSnapshot>,
    translator: &mut Translator,
) -> Result<()> {
    let top = open.top_of(origin.xid)?;
    if origin.xid == 0 || !scope.has(top) {
        return Ok(());
    }
    if past.is_some_and(|snapshot| translator.has_ended_by(snapshot, top)) {
        let file = if let Event::Edit(file, ..) = event { Some((file.tablespace, file.number)) } else { None };
        open.note_passed_over(top, origin.start, file);
        return Ok(());
    }
    let mut catalog = SeenBy::of(feeder, top, origin.start..origin.end);
    if catalog.as_ref().is_some_and(SeenBy::is_forgotten) {
        open.lose_track_of_files(top, origin.start);
    }
    let catalog = catalog.as_mut().map(|catalog| catalog as &mut dyn OpenCatalog);
    Ok(open.add(top, origin, event, translator, catalog)?)
}

/// Ends a session whose feeder cannot go on, so that the next one reads the catalog with SQL.
fn lose_catalog(why: Interruption, translator: &mut Translator) -> Interruption {
    translator.log.void_checkpoints();
    Interruption::Reconnect(format!("its catalog must be read again: {why}"))
}

/// Gives the feeder a record. `listed` are the subtransactions that it ends.
#[inline]
fn follow(
    feeder: &mut Feeder,
    record: &Record,
    event: Option<&Event>,
    listed: &Subxids,
    open: &OpenTransactions,
    translator: &Translator,
) -> Result<Option<Box<Migration>>> {
    feeder.read_through = record.end;
    let (is_relied_on, follower) = (feeder.judge().is_some(), &mut feeder.follower);
    follower.read(record, || open.top_of(record.xid))?;
    match event {
        Some(Event::Commit(ending)) => {
            if is_relied_on {
                listed.each_piece(|subxids| follower.check_subtransactions(subxids))?;
            }
            follower.drop_files(ending.dropped_files());
            let migration = feeder.commit(ending.xid, translator.log.catalog())?;
            if migration.is_some() && feeder.follower.has_outdated_defaults() {
                return Err(Interruption::Reconnect("a column's default now prints otherwise".into()));
            }
            return Ok(migration);
        }
        Some(Event::Abort(ending)) => {
            follower.drop_files(ending.dropped_files());
            follower.abort(&[ending.xid]);
            listed.each_piece(|subxids| {
                follower.abort(subxids);
                Ok(())
            })?;
        }
        Some(Event::Prepare(_)) => follower.prepare(record.xid),
        Some(Event::Restart) => follower.abort_unprepared(),
        _ => {}
    }
    Ok(None)
}

/// Has a table copied if pages of its own file are replaced by images, as `pg_surgery` does. No record
/// says which rows that changes. A rewrite fills a file before any table has it.
fn check_pages(record: &Record, file: File, readers: &mut RowReaders, translator: &mut Translator) -> Result<()> {
    let Translator { log, tables, readings, .. } = translator;
    let Some(oid) = readers.table_in((file.tablespace, file.number), log) else { return Ok(()) };
    let table = &log.catalog().tables[&oid];
    let awaits_copy = matches!(table.rows, Rows::Stale(_)) && table.filling.is_none();
    let is_covered = table.images_covered.map_or(awaits_copy, |through| record.end <= through);
    if is_covered || !record.has_image_of_rows()? {
        return Ok(());
    }
    if !awaits_copy {
        tables.begin_again(log, oid, "some of its pages have been replaced, as by pg_surgery".into());
    }
    table_mut(log, oid).images_covered = Some(record.end.max(readings.latest.flushed));
    Ok(())
}

/// Hands the translator what an open transaction has buffered. Returns false if the frame has filled first.
fn stream(xid: SourceXid, open: &mut Open, readers: &mut RowReaders, translator: &mut Translator) -> Result<bool> {
    translator.take(&Message::StreamStart(xid, Lsn::ZERO))?;
    let is_done = readers.translate(open, translator)?;
    translator.take(&Message::StreamStop).map(|_| is_done)
}

fn interruption(error: Error, lsn: Lsn) -> Interruption {
    let why = format!("its WAL cannot be read at {lsn}: {error}");
    match error {
        Error::Damaged(_) => Interruption::Reconnect(format!("{why}; if that lasts, start with --read pgoutput")),
        Error::Unknown(_) => Interruption::Setup(format!("{why}; start the decoder with --read pgoutput")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_and_recent_transactions_are_told_apart_where_their_ids_wrap() {
        let (mut open, recent) = (OpenTransactions::default(), 9);
        for (xid, start) in [(u32::MAX - 5, 10), (4, 20), (recent, 500)] {
            open.add_subtransaction(xid, xid + 1, Lsn(start));
        }
        let restart = open.restart(Lsn(100), Lsn(600));
        assert_eq!((restart.from, restart.recent_from, restart.latest_old_xid), (Lsn(10), Lsn(500), Some(4)));
        let taken = |scope: Scope| [u32::MAX - 5, 4, recent].map(|xid| scope.has(xid));
        assert_eq!([Scope::Through(4), Scope::After(4)].map(taken), [[true, true, false], [false, false, true]]);
    }
}
