//! What one open transaction has done to files, and so which table its rows belong to.
//!
//! A file that the transaction has created gets a table id of its own. Replicas stage its rows under
//! that id like any job's, although no definition names it. If the file is a table's at the commit,
//! the table [takes the id](super::verdicts). If it is nobody's, replicas drop the rows.
//!
//! ```text
//! TRUNCATE t;  COPY t …;      SAVEPOINT s;  ALTER t ALTER n TYPE bigint;  ROLLBACK TO s;  COMMIT
//! file 7       rows → id 40                 file 9, rows → id 41          41 is cut       t is 40
//! ```
//!
//! `TRUNCATE`, `CREATE TABLE` and an `ALTER TABLE` that rewrites log every row of their files.
//! `VACUUM FULL`, `CLUSTER` and `SET TABLESPACE` log whole pages instead, which hold the rows that the
//! table had. Such a file continues the one before it, and shares its id.
//!
//! Invariant: each row is read with the schema that its table had when the row was logged, or with
//! the one at the commit. So a later rollback of DDL cannot make wrong what has been sent.
//!
//! Invariant: all rows under one table id have the same key, even those that are rolled back. A store
//! tells from any one version whether its table's rows are counted.
//!
//! The cost is a few hundred bytes for each file, and for each schema under which a table is
//! written. A transaction that touches no catalog and makes no file has none of this.

use std::sync::Arc;

use freshet_pgwal::record::File;
use freshet_types::TableId;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::truncations::Truncations;
use crate::Sequencer;
use crate::pgoutput::{Oid, SourceXid};
use crate::schema::{ColumnNumber, FileId, TableSchema};

/// What a step takes, with its entries in the maps.
const STEP_BYTES: usize = 192;
/// The same for a schema, without its columns.
const SCHEMA_BYTES: usize = 512;

/// The index of one of a transaction's steps.
pub(super) type StepId = u32;

/// The source's catalog as one open transaction sees it, at the record that is being read.
pub(crate) trait OpenCatalog {
    /// `None` while the transaction has not changed the catalog. It differs after each change or rollback.
    fn version(&self) -> Option<u64>;

    /// The followed table whose rows the file holds. For the transient file of a rewrite, that is
    /// the table which is being rewritten, and its schema still names the old file.
    fn table_in_file(&mut self, file: File, log: &Sequencer) -> Option<TableSchema>;

    /// The file that a followed table has.
    fn file_of(&self, table: Oid) -> Option<FileId>;

    /// Whether anything of the source is kept off the replicas, by the operator or for row security.
    fn keeps_anything_off(&self) -> bool;
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct NewFiles {
    /// In the order of the WAL, each with its subtransaction. A rollback voids a suffix.
    steps: Vec<(SourceXid, Step)>,
    files: FxHashMap<FileId, FileSteps>,
    /// Each table's last truncation.
    truncated: FxHashMap<Oid, StepId>,
    /// No truncation of any table comes after this step.
    last_truncation: Option<StepId>,
    /// A rollback leaves these, since it cuts every row that they have named.
    ids: FxHashMap<(Contents, RowKey), TableId>,
    pub guesses: Truncations,
    memory_bytes: usize,
    /// Steps have gone unrecorded, as for want of memory, so nothing can be concluded from the others.
    pub is_incomplete: bool,
}

#[derive(Serialize, Deserialize)]
enum Step {
    Created(FileId),
    Paged(FileId),
    Truncated { table: Oid, earlier: Option<StepId> },
    Wrote(Writing),
}

#[derive(Default, Serialize, Deserialize)]
struct FileSteps {
    is_created: bool,
    pages: Option<PagesFrom>,
    writings: Vec<StepId>,
    /// The versions of the open and the committed catalog at which the last writing was still right.
    #[serde(skip)]
    checked_at: Option<(Option<u64>, u64)>,
    /// The version of the open catalog at which the file was last found to be no table's own.
    #[serde(skip)]
    unowned_at: Option<u64>,
}

/// Whose rows are in the pages that a created file has been given.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum PagesFrom {
    File(FileId),
    /// `SET TABLESPACE` tells the catalog of its file only [afterwards](NewFiles::note_move).
    Untold,
    Unknown,
}

/// Rows that went to one file under one schema.
#[derive(Serialize, Deserialize)]
pub(super) struct Writing {
    file: FileId,
    /// `None` if the file was no followed table's.
    pub schema: Option<Arc<TableSchema>>,
    /// The schema is the open transaction's own, and no guess.
    pub is_exact: bool,
    pub target: Target,
    /// Some of the rows are not inserts, and so rely on the replica identity of their time.
    pub has_changes: bool,
    /// The table had no key, and the schema has the one that it is expected to get back.
    pub is_key_guessed: bool,
    /// How many rows have left the buffer, and have been sent or skipped.
    pub rows_gone: u64,
    /// The rows are among those that a table has at the commit.
    pub is_claimed: bool,
}

/// Where rows go.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Target {
    /// They cannot be sent before the commit. A table that turns out to need them is copied.
    Withheld,
    /// No table needs them.
    Nowhere,
    /// To the rows that replicas have of the table, or are being sent by a copy.
    Present,
    New(TableId),
}

/// All the rows of a table, which may have moved from file to file.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Contents {
    /// Those that the table had before the transaction.
    Committed,
    /// Those logged since this file was created, or since the table was last truncated. A
    /// subtransaction that has made a file truncates it in place.
    Logged { file: FileId, since: Option<StepId> },
}

/// What replicas know a table's rows by.
#[derive(PartialEq, Eq, Hash, Serialize, Deserialize)]
enum RowKey {
    Place,
    /// If there is no column, the rows are counted.
    Columns(Vec<ColumnNumber>),
}

impl RowKey {
    fn of(schema: &TableSchema) -> RowKey {
        if schema.is_keyed_by_place() { RowKey::Place } else { RowKey::Columns(schema.key.clone()) }
    }
}

/// How a table's file came by its rows.
pub(super) struct Descent {
    pub contents: Contents,
    /// The rows have been moved by whole pages.
    pub is_moved: bool,
    /// Those that bear on the contents.
    pub writings: Vec<StepId>,
}

/// What is known when a record of the transaction arrives.
pub(super) struct Sight<'a, 'b> {
    pub log: &'a mut Sequencer,
    /// `None` unless the catalog's own rows are being followed.
    pub catalog: Option<&'a mut (dyn OpenCatalog + 'b)>,
}

impl NewFiles {
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Whether a later session could go on from here, though it only polls the catalog. That checks
    /// the rows of new files at the commit, but not those which a table's own file got under an
    /// uncommitted schema. And a schema whose rows are withheld must not reach replicas either.
    pub fn can_be_resumed(&self, log: &Sequencer) -> bool {
        self.steps.iter().all(|(_, step)| match step {
            Step::Wrote(Writing { schema: Some(schema), target: Target::Present | Target::Withheld, .. }) => {
                log.catalog().tables.get(&schema.oid).is_some_and(|committed| committed.schema == **schema)
            }
            _ => true,
        })
    }

    /// Returns `None` if no more steps are recorded.
    fn push(&mut self, xid: SourceXid, step: Step) -> Option<StepId> {
        (!self.is_incomplete).then(|| {
            self.memory_bytes += step.memory_bytes();
            self.steps.push((xid, step));
            (self.steps.len() - 1) as StepId
        })
    }

    pub fn note_creation(&mut self, xid: SourceXid, file: FileId) {
        if self.push(xid, Step::Created(file)).is_some() {
            self.files.entry(file).or_default().is_created = true;
            self.guesses.note_creation(file);
        }
    }

    pub fn note_truncation(&mut self, xid: SourceXid, table: Oid, sight: &Sight) {
        // The record of a file's creation names no transaction if it is a savepoint's first write.
        let file = sight.catalog.as_ref().and_then(|catalog| catalog.file_of(table));
        if let Some(file) = file.filter(|file| self.files.get(file).is_none_or(|steps| !steps.is_created)) {
            self.note_creation(xid, file);
        }
        let earlier = self.truncated.get(&table).copied();
        if let Some(step) = self.push(xid, Step::Truncated { table, earlier }) {
            self.truncated.insert(table, step);
            self.last_truncation = Some(step);
            self.guesses.note_truncation(table);
        }
    }

    /// The file has been given whole pages. Most such files are indexes'.
    pub fn note_pages(&mut self, xid: SourceXid, file: File, Sight { log, catalog }: Sight) {
        let id = (file.tablespace, file.number);
        if self.files.get(&id).is_none_or(|steps| !steps.is_created || steps.pages.is_some()) {
            return;
        }
        let from = match catalog.and_then(|catalog| catalog.table_in_file(file, log)?.place()) {
            Some(earlier) if earlier != id => PagesFrom::File(earlier),
            Some(_) => PagesFrom::Unknown,
            None => PagesFrom::Untold,
        };
        if self.push(xid, Step::Paged(id)).is_some() {
            self.file_mut(id).pages = Some(from);
        }
    }

    /// Whether the transaction has made this file.
    pub fn has_created(&self, file: FileId) -> bool {
        self.files.get(&file).is_some_and(|steps| steps.is_created)
    }

    /// Whether a file that the transaction has made has logged rows, or has become a table's own.
    /// A rewrite or a move logs all its pages before either, so any later image is of another origin.
    pub fn is_in_use(&mut self, file: File, Sight { log, catalog }: Sight) -> bool {
        let id = (file.tablespace, file.number);
        let steps = self.file_mut(id);
        if !steps.writings.is_empty() {
            return true;
        }
        let Some(catalog) = catalog.filter(|catalog| catalog.version() != steps.unowned_at) else { return false };
        let is_owned = catalog.table_in_file(file, log).is_some_and(|table| table.place() == Some(id));
        steps.unowned_at = catalog.version().filter(|_| !is_owned);
        is_owned
    }

    /// The catalog says where the pages of a file have come from.
    pub fn note_move(&mut self, from: FileId, to: FileId) {
        if let Some(FileSteps { pages: Some(pages @ PagesFrom::Untold), .. }) = self.files.get_mut(&to) {
            *pages = PagesFrom::File(from);
        }
    }

    /// Returns the writing that a row belongs to. `None` if the committed catalog is to read it.
    pub fn note_row(&mut self, xid: SourceXid, file: File, is_insert: bool, sight: Sight) -> Option<StepId> {
        let id = (file.tablespace, file.number);
        let versions = (sight.catalog.as_ref().and_then(|catalog| catalog.version()), sight.log.catalog_version());
        let steps = self.files.get(&id);
        if self.is_incomplete || versions.0.is_none() && steps.is_none_or(|steps| !steps.is_created) {
            return None;
        }
        let last = steps.and_then(|steps| steps.writings.last().copied()).filter(|&last| !self.is_truncated(last));
        let step = match last {
            Some(last) if steps.is_some_and(|steps| steps.checked_at == Some(versions)) => last,
            _ => {
                let step = self.describe(xid, file, last, sight)?;
                self.file_mut(id).checked_at = Some(versions);
                step
            }
        };
        self.writing_mut(step).has_changes |= !is_insert;
        Some(step)
    }

    /// Whether a truncation may have removed the writing's rows.
    fn is_truncated(&self, step: StepId) -> bool {
        match &self.writing(step).schema {
            Some(schema) => self.truncated.get(&schema.oid) > Some(&step),
            None => self.last_truncation > Some(step),
        }
    }

    /// Whether the table has been truncated since a writing. `None` stands for rows from before all steps.
    pub fn is_truncated_after(&self, table: Oid, writing: Option<StepId>) -> bool {
        self.truncated.get(&table).copied() > writing
    }

    /// Finds out whose the file is now. Returns the `last` writing if that has not changed.
    fn describe(&mut self, xid: SourceXid, file: File, last: Option<StepId>, sight: Sight) -> Option<StepId> {
        let (Sight { log, catalog }, id) = (sight, (file.tablespace, file.number));
        let is_exact = catalog.is_some();
        let is_guarded = catalog.as_ref().is_some_and(|catalog| catalog.keeps_anything_off());
        let mut schema = match catalog {
            Some(catalog) => catalog.table_in_file(file, log),
            None => self.guesses.table_in_file(id, log),
        };
        let is_key_guessed = schema.as_mut().is_some_and(|schema| guess_key(schema, log));
        // A job that has been resumed goes on under a guess, even if that equals the schema which it had.
        let is_same = |it: &Writing| {
            (it.schema.as_deref(), it.is_exact, it.is_key_guessed) == (schema.as_ref(), is_exact, is_key_guessed)
        };
        if last.is_some_and(|last| is_same(self.writing(last))) {
            return last;
        }
        let sendable = schema.as_ref().filter(|schema| schema.can_stream() && may_send_early(schema, is_guarded, log));
        let contents = sendable.and_then(|schema| Some((self.descent(schema.oid, id, log)?.contents, schema)));
        let target = contents.map_or(Target::Withheld, |(contents, schema)| self.target(contents, schema, log));
        let schema = schema.map(|mut schema| {
            schema.columns.put_away();
            Arc::new(schema)
        });
        let writing = Writing {
            file: id,
            schema,
            is_exact,
            target,
            has_changes: false,
            is_key_guessed,
            rows_gone: 0,
            is_claimed: false,
        };
        let step = self.push(xid, Step::Wrote(writing))?;
        self.file_mut(id).writings.push(step);
        Some(step)
    }

    /// Traces a file that is this table's back to where its rows began. `None` if that is not known.
    pub fn descent(&self, table: Oid, mut file: FileId, log: &Sequencer) -> Option<Descent> {
        let committed = log.catalog().tables.get(&table).and_then(|table| table.schema.place());
        let (since, mut writings) = (self.truncated.get(&table).copied(), Vec::new());
        for moves in 0..=self.files.len() {
            let steps = self.files.get(&file);
            let all = steps.map_or(&[][..], |steps| &steps.writings);
            writings.extend(&all[all.partition_point(|&step| Some(step) < since)..]);
            let contents = match steps.filter(|steps| steps.is_created).map(|steps| steps.pages) {
                None if Some(file) == committed && since.is_none() => Contents::Committed,
                Some(None) => Contents::Logged { file, since },
                None | Some(Some(PagesFrom::Untold | PagesFrom::Unknown)) => return None,
                Some(Some(PagesFrom::File(earlier))) => {
                    file = earlier;
                    continue;
                }
            };
            return (!self.is_incomplete).then_some(Descent { contents, is_moved: moves > 0, writings });
        }
        None
    }

    /// Where rows of these contents go, if they are encoded under `schema`.
    pub fn target(&mut self, contents: Contents, schema: &TableSchema, log: &mut Sequencer) -> Target {
        let key = RowKey::of(schema);
        let committed_key = log.catalog().tables.get(&schema.oid).map(|table| RowKey::of(&table.schema));
        match contents {
            Contents::Committed if committed_key.as_ref() == Some(&key) => Target::Present,
            Contents::Committed => Target::Withheld,
            Contents::Logged { .. } => {
                Target::New(*self.ids.entry((contents, key)).or_insert_with(|| log.new_table_id()))
            }
        }
    }

    /// Undoes the latest steps, for as long as `is_void` holds for those who took them.
    pub fn roll_back(&mut self, is_void: impl Fn(SourceXid) -> bool) {
        while let Some((_, step)) = self.steps.pop_if(|(xid, _)| is_void(*xid)) {
            self.memory_bytes -= step.memory_bytes();
            match step {
                Step::Created(file) => {
                    self.file_mut(file).is_created = false;
                    if self.files[&file].writings.is_empty() {
                        self.files.remove(&file);
                    }
                    self.guesses.forget(file);
                }
                Step::Paged(file) => self.file_mut(file).pages = None,
                Step::Truncated { table, earlier: Some(earlier) } => _ = self.truncated.insert(table, earlier),
                Step::Truncated { table, earlier: None } => _ = self.truncated.remove(&table),
                Step::Wrote(writing) => {
                    let steps = self.file_mut(writing.file);
                    steps.writings.pop();
                    steps.checked_at = None;
                }
            }
        }
        let count = self.steps.len() as StepId;
        self.last_truncation = self.last_truncation.min(count.checked_sub(1));
        self.guesses.roll_back(is_void);
    }

    fn file_mut(&mut self, file: FileId) -> &mut FileSteps {
        self.files.entry(file).or_default()
    }

    pub fn writing(&self, step: StepId) -> &Writing {
        let (_, Step::Wrote(writing)) = &self.steps[step as usize] else { panic!("step {step} is no writing") };
        writing
    }

    pub fn writing_mut(&mut self, step: StepId) -> &mut Writing {
        let (_, Step::Wrote(writing)) = &mut self.steps[step as usize] else { panic!("step {step} is no writing") };
        writing
    }

    /// At the commit, gives up the rows that no table has claimed, of these files and the created ones.
    pub fn drop_unclaimed(&mut self, former_files: &FxHashSet<FileId>) {
        for (_, step) in &mut self.steps {
            if let Step::Wrote(writing @ Writing { is_claimed: false, .. }) = step
                && (self.files[&writing.file].is_created || former_files.contains(&writing.file))
            {
                writing.target = Target::Nowhere;
            }
        }
    }
}

impl Step {
    fn memory_bytes(&self) -> usize {
        match self {
            Step::Wrote(Writing { schema: Some(schema), .. }) => {
                STEP_BYTES + SCHEMA_BYTES + schema.columns.packed_bytes()
            }
            _ => STEP_BYTES,
        }
    }
}

/// A loader often drops a table's key, and adds it again before it commits. So a table that has
/// lost its key is given the committed one. Returns whether it was.
fn guess_key(schema: &mut TableSchema, log: &Sequencer) -> bool {
    let Some(committed) = log.catalog().tables.get(&schema.oid).map(|table| &table.schema.key) else { return false };
    let is_sent = |&number| schema.column(number).is_some_and(|column| !column.is_left_out());
    let is_guessed = schema.is_keyed_by_place() && !committed.is_empty() && committed.iter().all(is_sent);
    if is_guessed {
        schema.key.clone_from(committed);
    }
    is_guessed
}

/// Whether rows may reach replicas under a schema that has yet to commit. A migration often fills a
/// new table or column before it gives that its excluded name, or its row security.
fn may_send_early(schema: &TableSchema, is_guarded: bool, log: &Sequencer) -> bool {
    let Some(committed) = log.catalog().tables.get(&schema.oid).map(|it| it.schema.clone()) else { return !is_guarded };
    if committed.obstacle.is_some() || !is_guarded {
        return committed.obstacle.is_none();
    }
    let mut sent = schema.columns.iter().filter(|column| !column.is_left_out());
    sent.all(|column| committed.column(column.number).is_some_and(|known| !known.is_excluded))
}
