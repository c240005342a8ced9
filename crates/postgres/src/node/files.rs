//! A decoder's files: the stream, and the catalog that goes with its end. With the source position that ends the
//! commit log, that is all that a decoder knows of the source, whether it made the stream or took it from another.
//!
//! The catalog's protections are written once more, outside the stream's directory, where they stay if the stream is emptied.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_decoder::{OpenedFrame, Shell, Sorter};
use freshet_env::Env;
use freshet_log::{Next, control};
use freshet_stream::Stream;
use freshet_translate::Catalog;
use freshet_translate::catalog_patch::{self, Note};
use freshet_translate::protections::Protections;
use freshet_types::{DatabaseId, Fault, Frame, Located, Lsn, Record, RecoveryPoint, SourcePosition};
use tokio::time::Instant;

pub(super) use super::saved_catalog::CatalogVersion;
use super::saved_catalog::{SavedCatalog, patch_in};
use crate::session::Shown;

const PROTECTIONS_FILE: &str = "protections";
/// A copy of all tables is kept for this long after its end, for replicas that are between two requests for a base backup.
const COPY_HOLD: Duration = Duration::from_secs(5);

/// Keeps the stream from the origin of a copy of all tables on, whatever `--retain` says.
struct CopyHold {
    origin: Lsn,
    ended_at: Option<Instant>,
    _pin: Arc<dyn Send + Sync>,
}

pub(super) struct Files {
    env: Env,
    saved: Arc<SavedCatalog>,
    protections_path: PathBuf,
    /// Those that we have written there.
    protections: Option<Protections>,
    pub stream: Stream,
    pub sorter: Sorter,
    /// A stream that was begun from a partner's is behind this at first.
    pub catalog: CatalogVersion,
    /// The one that ends the commit log. `None` while that is empty.
    pub source_position: Option<SourcePosition>,
    copy_hold: Option<CopyHold>,
}

impl Files {
    /// `None` unless an earlier run left a stream that [is usable](Files::is_usable).
    pub fn open(shell: &Shell) -> Result<Option<Files>, Fault> {
        let Some((stream, saved_through)) = Stream::open_whole(&shell.env, &shell.dir(), shell.stream_options())?
        else {
            return Ok(None);
        };
        let Some(frame) = last_frame(&stream)? else { return Ok(None) };
        let records = frame.records()?;
        if source_position_ending(&records).is_err() && !SavedCatalog::exists(&shell.env, &shell.dir())? {
            return Err(Fault::Setup("this directory has followed a Freshet primary; give --data another".into()));
        }
        let digest = last_changes(&records).and_then(|changes| Note::of(changes)?.history_digest);
        let saved = SavedCatalog::open(&shell.env, &shell.dir(), &stream, saved_through, digest)?;
        let Some((saved, catalog)) = saved else { return Ok(None) };
        if stream.holdings().whole < stream.received() {
            return Err(Fault::Inconsistent("a committed transaction's spool has lost its end".into()));
        }
        let source_position = Some(source_position_ending(&records)?);
        Ok(Some(Files::assemble(shell, stream, saved, (Lsn::ZERO, catalog), source_position)))
    }

    pub fn create(
        shell: &Shell,
        database: DatabaseId,
        at: &RecoveryPoint,
        catalog: CatalogVersion,
    ) -> Result<Files, Fault> {
        let stream = Stream::create(&shell.env, &shell.dir(), shell.stream_options(), database, at)?;
        let saved = SavedCatalog::create(&shell.env, &shell.dir(), &catalog, at.applied)?;
        Ok(Files::assemble(shell, stream, saved, catalog, None))
    }

    fn assemble(
        shell: &Shell,
        stream: Stream,
        saved: SavedCatalog,
        catalog: CatalogVersion,
        source_position: Option<SourcePosition>,
    ) -> Files {
        let (env, saved) = (shell.env.clone(), Arc::new(saved));
        // A partner may have gone on without the end of this log.
        stream.withhold();
        let sorter = shell.offer_replayed(&stream, stream.received(), {
            let (saved, stream) = (saved.clone(), stream.clone());
            move || {
                // On a full disk the commit log keeps the patches, and the checkpoint must go on to make room.
                saved.keep_up().or_else(Fault::unless_full_disk).unwrap_or_else(|fault| stream.fail(fault));
                saved.saved_through()
            }
        });
        let protections_path = shell.options.data.join(PROTECTIONS_FILE);
        let (protections, copy_hold) = (None, None);
        let mut files =
            Files { env, saved, protections_path, protections, stream, sorter, catalog, source_position, copy_hold };
        files.hold_copy(files.catalog.1.finished_copy());
        files
    }

    /// No replica has a store to give another until a copy of all tables has ended, so the stream must keep all of that.
    /// `finished` is the origin of the copy that had ended before the latest frames.
    fn hold_copy(&mut self, finished: Option<Lsn>) {
        self.copy_hold.take_if(|hold| hold.ended_at.is_some_and(|at| at.elapsed() > COPY_HOLD));
        let Some(origin) = self.catalog.1.whole_copy().filter(|&origin| Some(origin) != finished) else { return };
        let ended_at = self.catalog.1.finished_copy().map(|_| Instant::now());
        if ended_at.is_some() || self.copy_hold.as_ref().is_none_or(|hold| hold.origin != origin) {
            let end = if ended_at.is_some() { self.stream.received() } else { Lsn::MAX };
            self.copy_hold = Some(CopyHold { origin, ended_at, _pin: self.stream.hold_for_followers(origin..end) });
        }
    }

    /// Whether a session could go on from here, and a partner take it over.
    pub fn is_usable(&self) -> bool {
        self.source_position.is_some() && !self.is_behind_its_catalog()
    }

    pub fn is_behind_its_catalog(&self) -> bool {
        self.stream.received() < self.catalog.0
    }

    pub fn shown(&self) -> Shown {
        let (position, lineage) = (self.source_position.unwrap_or_default(), self.catalog.1.lineage.clone());
        Shown { database: self.stream.database(), tip: self.stream.tip(), position, lineage }
    }

    /// Whether a slot that is confirmed so far has let go of commits that we lack.
    pub fn is_behind(&self, confirmed: Option<Lsn>) -> bool {
        confirmed > Some(self.source_position.unwrap_or_default().needed_from())
    }

    /// The same, unless that is only because our own copy of all tables was interrupted.
    pub fn lacks_the_end(&self, confirmed: Option<Lsn>) -> bool {
        let catalog = &self.catalog.1;
        self.is_behind(confirmed) && (catalog.origin.is_none() || catalog.whole_copy().is_some())
    }

    /// Of the last stream that this directory had. If they are damaged too, it is as if the disk were new.
    pub fn last_protections(&self) -> Result<Option<Protections>, Fault> {
        read_protections(&self.env, &self.protections_path)
    }

    /// The same for a directory whose stream is not open.
    pub fn protections_in(shell: &Shell) -> Result<Option<Protections>, Fault> {
        read_protections(&shell.env, &shell.options.data.join(PROTECTIONS_FILE))
    }

    /// Gives a directory whose stream is not open other protections.
    pub fn replace_protections_in(shell: &Shell, protections: &Protections) -> Result<(), Fault> {
        control::write(&shell.env, &shell.options.data.join(PROTECTIONS_FILE), protections)
    }

    fn keep_protections(&mut self, catalog: &Catalog) -> Result<(), Fault> {
        let protections = catalog.protections();
        if self.protections.as_ref() != Some(&protections) {
            control::write(&self.env, &self.protections_path, &protections)?;
            self.protections = Some(protections);
        }
        Ok(())
    }

    /// On return the frames are durable. They bring `catalogs` into force, and end with `source_position`.
    /// `on_written` is given their end once they can be read, which is before the sync.
    pub async fn append(
        &mut self,
        frames: Vec<OpenedFrame>,
        mut catalogs: Vec<CatalogVersion>,
        source_position: SourcePosition,
        on_written: impl FnOnce(Lsn),
    ) -> Result<(), Fault> {
        let (mut patches, mut left_out) = (Vec::new(), Vec::new());
        for located in frames.iter().flat_map(|frame| &frame.records).filter(|_| !catalogs.is_empty()) {
            match patch_in(located).filter(|_| located.end() > self.catalog.0) {
                Some(patch) if catalog_patch::is_left_out(patch) => {
                    left_out.push(catalogs.iter().find(|(from, _)| *from == located.end()).expect("it ends its frame"));
                }
                Some(patch) => patches.push((located.end(), Bytes::copy_from_slice(patch))),
                None => {}
            }
        }
        if !left_out.is_empty() {
            self.saved.save(&left_out)?;
        }
        let latest = catalogs.last().unwrap_or(&self.catalog).1.clone();
        if self.protections.is_none() || !catalogs.is_empty() && latest.may_protect_otherwise(&self.catalog.1) {
            self.keep_protections(&latest)?;
        }
        let committed = self.sorter.sort_opened(frames).await?;
        on_written(self.stream.received());
        self.sorter.sync(committed).await?;
        let finished = self.catalog.1.finished_copy();
        self.catalog = catalogs.pop().unwrap_or_else(|| self.catalog.clone());
        self.saved.note_durable((self.stream.received(), self.catalog.1.clone()), patches);
        self.hold_copy(finished);
        self.source_position = Some(source_position);
        Ok(())
    }
}

fn read_protections(env: &Env, path: &Path) -> Result<Option<Protections>, Fault> {
    match control::read(env, path) {
        Err(Fault::Damaged { .. }) => Ok(None),
        read => read,
    }
}

pub(super) fn source_position_ending(records: &[Located]) -> Result<SourcePosition, Fault> {
    let source_position = last_changes(records).and_then(SourcePosition::from_changes);
    source_position.ok_or_else(|| Fault::Inconsistent("the commit log does not end with a source position".into()))
}

/// The changes of the small commit that ends the records, if one does.
fn last_changes(records: &[Located]) -> Option<&[u8]> {
    if let Record::Commit { changes, .. } = &records.last()?.record { Some(changes) } else { None }
}

fn last_frame(stream: &Stream) -> Result<Option<Frame>, Fault> {
    let end = stream.received();
    match stream.read_commits(Lsn(end.0 - 1))?.map(|mut reader| reader.next(end)).transpose()? {
        Some(Next::Frame(frame)) => Ok(Some(frame)),
        _ => Ok(None),
    }
}
