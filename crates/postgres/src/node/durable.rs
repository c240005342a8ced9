//! What a decoder knows of the source after a restart: the source position that ends its commit log, and the
//! catalog that goes with it.
//!
//! A catalog is written before the frame that brings it into force, beside the one that it replaces. So
//! wherever a crash cuts the commit log, the file has the catalog for that place.

use std::path::{Path, PathBuf};

use freshet_env::Env;
use freshet_log::{Next, control};
use freshet_stream::Stream;
use freshet_types::{Fault, Frame, Lsn, Record, SourcePosition};

use crate::translate::{Batch, Catalog};

const FILE: &str = "catalog";

pub(super) struct Catalogs {
    env: Env,
    path: PathBuf,
    /// Each with the position from which it holds, in order.
    versions: Vec<(Lsn, Catalog)>,
}

impl Catalogs {
    /// For a new stream in `dir`.
    pub fn create(env: &Env, dir: &Path) -> Result<Catalogs, Fault> {
        Catalogs::begin_with(env, dir, Catalog::default())
    }

    pub fn open(env: &Env, dir: &Path, stream: &Stream) -> Result<Catalogs, Fault> {
        let Some(versions) = control::read::<Vec<(Lsn, Catalog)>>(env, &dir.join(FILE))? else {
            return match last_frame(stream)? {
                None => Catalogs::create(env, dir),
                Some(_) => {
                    Err(Fault::Setup("this directory has followed a Freshet primary; give --data another".into()))
                }
            };
        };
        let current = versions.into_iter().rfind(|&(from, _)| from <= stream.received());
        let (_, catalog) = current.ok_or_else(|| Fault::Inconsistent("the stream has lost its catalog".into()))?;
        // Written again, or a version whose frame was lost would come into force as the log passed it.
        Catalogs::begin_with(env, dir, catalog)
    }

    fn begin_with(env: &Env, dir: &Path, catalog: Catalog) -> Result<Catalogs, Fault> {
        let catalogs = Catalogs { env: env.clone(), path: dir.join(FILE), versions: vec![(Lsn::ZERO, catalog)] };
        control::write(env, &catalogs.path, &catalogs.versions).map(|()| catalogs)
    }

    pub fn latest(&self) -> &Catalog {
        &self.versions.last().expect("there is always one").1
    }

    /// Comes before the batches are appended, and after all earlier ones are durable.
    pub fn write_ahead<'a>(&mut self, batches: impl Iterator<Item = &'a Batch>) -> Result<(), Fault> {
        self.versions.drain(..self.versions.len() - 1);
        self.versions.extend(batches.filter_map(|batch| Some((batch.frame.end, batch.catalog.clone()?))));
        if self.versions.len() > 1 { control::write(&self.env, &self.path, &self.versions) } else { Ok(()) }
    }
}

/// The default, which no slot reaches, if the log is empty.
pub(super) fn last_source_position(stream: &Stream) -> Result<SourcePosition, Fault> {
    let Some(frame) = last_frame(stream)? else { return Ok(SourcePosition::default()) };
    let source_position = match frame.records()?.pop().map(|located| located.record) {
        Some(Record::Commit { changes }) => SourcePosition::from_changes(&changes),
        _ => None,
    };
    source_position.ok_or_else(|| Fault::Inconsistent("the commit log does not end with a source position".into()))
}

fn last_frame(stream: &Stream) -> Result<Option<Frame>, Fault> {
    let end = stream.received();
    match stream.read_commits(Lsn(end.0 - 1))?.map(|mut reader| reader.next(end)).transpose()? {
        Some(Next::Frame(frame)) => Ok(Some(frame)),
        _ => Ok(None),
    }
}
