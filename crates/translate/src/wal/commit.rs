//! A commit that bears on our database. It is translated once the catalog has been read after it.

use std::collections::BTreeSet;

use freshet_pgwal::event::Ending;
use freshet_pgwal::record::File;
use freshet_types::CommitRecord;

use super::open::Open;
use super::rows::RowReaders;
use super::{identity, verdicts};
use crate::Result;
use crate::following::{Feeder, Migration};
use crate::pgoutput::{Message, Oid, SourceXid};
use crate::transaction::TableEvent;
use crate::{CatalogChange, Question, Translator, XactStatuses};

/// Of the source's catalog, from after a commit. A reading or a glance comes by [`Translator::learn_catalog`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Awaited {
    Reading,
    Glance,
    /// The [texts that the feeder wants](crate::following::Feeder::wanted_texts). The commit shows by now.
    Texts,
}

pub(super) struct Commit {
    xid: SourceXid,
    record: CommitRecord,
    has_changed_catalog: bool,
    has_changed_our_catalog: bool,
    transaction: Open,
    /// The relations whose definitions it may have changed. Zero stands for all.
    altered: Vec<Oid>,
    dropped: Vec<File>,
    /// What it has done to the catalog, if that is known exactly. Set this before its rows are translated.
    pub change: Option<Box<CatalogChange>>,
    /// What it has done to the catalog's rows, if those are followed.
    migration: Option<Migration>,
}

impl Commit {
    /// `None` if it has changed neither a row nor a catalog from within the database, nor from any other one of the
    /// catalogs that all share, such as the roles.
    pub fn of(
        transaction: Open,
        ending: &Ending,
        record: CommitRecord,
        database: Oid,
        migration: Option<Migration>,
    ) -> Option<Commit> {
        let altered: Vec<_> = ending.invalidated(database).collect();
        let dropped = ending.dropped_files().filter(|file| file.database == database).collect();
        let has_changed_catalog =
            ending.has_changed_catalog() && (ending.database == Some(database) || ending.may_have_changed_roles());
        let matters =
            transaction.has_edits() || transaction.strays.is_some() || has_changed_catalog || migration.is_some();
        let (xid, has_changed_our_catalog) = (ending.xid, ending.has_changed_catalog_of(database));
        matters.then_some(Commit {
            xid,
            record,
            has_changed_catalog,
            has_changed_our_catalog,
            transaction,
            altered,
            dropped,
            change: None,
            migration,
        })
    }

    /// Brings the tables to where they stand at this commit, or says what that must wait for.
    pub fn approach(&mut self, feeder: Option<&mut Feeder>, translator: &mut Translator) -> Result<(), Awaited> {
        if let Some(feeder) = feeder.filter(|feeder| feeder.is_feeding()) {
            let change = translator.approach_followed((self.xid, self.record), &mut self.migration, feeder)?;
            self.change = change.map(Box::new).or(self.change.take());
            return Ok(());
        }
        let (Commit { xid, record, .. }, readings) = (&*self, &translator.readings);
        if self.has_changed_catalog && !readings.latest_whole.follows(*xid, record.start) {
            return Err(Awaited::Reading);
        }
        let is_flushed = record.end <= readings.latest.flushed;
        if self.has_changed_our_catalog && is_flushed {
            let Translator { log, readings, stretches, .. } = translator;
            stretches.enter_at(log, readings, *xid, record.start);
        }
        let is_near = is_flushed && translator.approach_commit(*xid, record.start);
        if self.has_changed_our_catalog && is_near {
            translator.stretches.approach(&mut translator.log, *xid, record.start);
        }
        if is_near { Ok(()) } else { Err(Awaited::Glance) }
    }

    /// A full frame has interrupted its rows, and it is still the translator's current transaction.
    pub fn is_amid_rows(&self) -> bool {
        self.transaction.buffer.translated > 0
    }

    /// Call [`Commit::approach`] first. Returns false if the frame has filled, and it must be called again.
    pub fn translate_rows(&mut self, readers: &mut RowReaders, translator: &mut Translator) -> Result<bool> {
        if !self.is_amid_rows() {
            let Commit { xid, record, ref mut transaction, ref altered, .. } = *self;
            let Translator { log, tables, .. } = translator;
            if let Some(change) = &mut self.change {
                let files = transaction.files.get_or_insert_default();
                verdicts::judge((xid, record.start), files, &mut change.objects, log, tables);
            } else {
                verdicts::spare_copies(xid, transaction, altered, log, tables);
            }
            let is_streamed = transaction.is_streamed;
            translator.take(&if is_streamed {
                Message::StreamStart(xid)
            } else {
                Message::Begin(xid, record.start)
            })?;
        }
        readers.translate(&mut self.transaction, translator)
    }

    /// Call this once its rows have been translated.
    pub fn finish(self, readers: &mut RowReaders, translator: &mut Translator) -> Result<()> {
        let Commit { xid, record, transaction, altered, dropped, change, .. } = self;
        let is_streamed = transaction.is_streamed;
        // It counts as a commit with changes, so that no later session takes it again, when other tables may be known.
        let Translator { log, tables, current, .. } = translator;
        let (committing, _) = current.as_mut().expect("it has begun");
        committing.note(TableEvent::Skipped);
        if let Some(strays) = &transaction.strays {
            for oid in BTreeSet::from_iter([readers.still_named(&strays.files, log), strays.tables.clone()].concat()) {
                committing.note(TableEvent::Spoiled(oid, "a savepoint that is older than the slot wrote it".into()));
            }
        }
        if change.is_none() {
            identity::check(log, tables, &altered, &transaction.updated_without_key);
            for oid in readers.still_named(&dropped, log) {
                tables.recopy(log, oid, "its file has been replaced by another with the same number".into());
            }
        }
        committing.catalog_change = change;
        if is_streamed {
            translator.take(&Message::StreamStop)?;
        }

        let message = if is_streamed { Message::StreamCommit(xid, record) } else { Message::Commit(record) };
        while let Some(question) = translator.take(&message)? {
            match question {
                Question::Statuses(subxids) => translator.learn_statuses(none_aborted(subxids)),
                Question::Outcome { xid, subxids } => translator.learn_outcome(xid, none_aborted(subxids)),
                Question::Catalog | Question::Table(_) | Question::Fields { .. } => {
                    unreachable!("the catalog has been read")
                }
            }
        }
        translator.forget_statuses();
        Ok(())
    }
}

/// Each rollback has been applied as it came, so the translator asks only about subtransactions that survive.
fn none_aborted(subxids: Vec<SourceXid>) -> XactStatuses {
    subxids.into_iter().map(|subxid| (subxid, false)).collect()
}
