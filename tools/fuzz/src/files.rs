//! Files that a node finds when it starts. An input is the contents of some of the files of a sound
//! stream, one after another, and the target opens that stream on a simulated disk.

use std::path::{Path, PathBuf};

use freshet_env::Env;
use freshet_env::sim::{DiskImage, World};
use freshet_log::{Log, LogOptions, Next, inspect_segment};
use freshet_net::peer::Holdings;
use freshet_stream::{Feed, FeedScope, RestartPositions, Stream, StreamOptions, inspect_spool};
use freshet_types::{DatabaseId, Fault, Lsn, RecoveryPoint};

use crate::frames::{XID, story};
use crate::{Parser, Target};

const DIR: &str = "/stream";
const COMMITS: &str = "/stream/commits";
const SPOOLS: &str = "/stream/spools";
const LOG: LogOptions = LogOptions { segment_bytes: 256 };
const OPTIONS: StreamOptions = StreamOptions { retain_bytes: Some(1 << 20), memory_bytes: 0, log: LOG };
const BETWEEN_FILES: &[u8] = b"<next file>";

/// The WAL and the commit log have one format.
pub const SEGMENT: Target = Target {
    name: "segment",
    samples: || Directory::of(COMMITS).samples(),
    start: || Directory::of(COMMITS).parser(open_log),
};

pub const SPOOL: Target = Target {
    name: "spool",
    samples: || Directory::of(SPOOLS).samples(),
    start: || Directory::of(SPOOLS).parser(open_stream),
};

/// All control files have one reader. A stream's checkpoint has the most in it.
pub const CONTROL: Target = Target {
    name: "control",
    samples: || Directory::of(DIR).samples(),
    start: || Directory::of(DIR).parser(open_stream),
};

/// The files of one directory, and the disk that they are on.
struct Directory {
    disk: DiskImage,
    files: Vec<(PathBuf, Vec<u8>)>,
}

impl Directory {
    fn of(dir: &str) -> Directory {
        World::run(0, async |world| {
            let (machine, (commits, chunks)) = (world.machine("node"), story());
            let (env, (early, late)) = (machine.env(), commits.split_at(commits.len() - 1));
            let stream = new_stream(&env);
            let spool = stream.spool(XID).unwrap();
            chunks.into_iter().for_each(|chunk| stream.append_chunk(&spool, chunk).unwrap());
            for frame in early.chunks(1) {
                stream.append_commits(frame).and_then(|()| stream.sync_commits()).unwrap();
            }
            checkpoint(&stream)
                .and_then(|()| stream.append_commits(late))
                .and_then(|()| stream.sync_commits())
                .unwrap();

            let contents = |path: PathBuf| {
                let file = env.disk.open(&path).ok()?;
                let mut bytes = vec![0; file.size().unwrap() as usize];
                file.read_at(0, &mut bytes).unwrap();
                Some((path, bytes))
            };
            Directory { files: paths(&env, dir).filter_map(contents).collect(), disk: machine.save_disk() }
        })
    }

    fn samples(self) -> Vec<Vec<u8>> {
        vec![self.files.into_iter().map(|(_, bytes)| bytes).collect::<Vec<_>>().join(BETWEEN_FILES)]
    }

    fn parser(self, open: fn(&Env) -> Result<(), Fault>) -> Parser {
        Box::new(move |mut input| {
            World::run(0, async |world| {
                let machine = world.machine("node");
                machine.restore_disk(&self.disk);
                machine.restart();
                let env = machine.env();
                for (path, _) in &self.files {
                    let end = input.windows(BETWEEN_FILES.len()).position(|window| window == BETWEEN_FILES);
                    let contents = &input[..end.unwrap_or(input.len())];
                    env.disk.create(path).and_then(|file| file.write_at(0, contents)).unwrap();
                    input = input.get(contents.len() + BETWEEN_FILES.len()..).unwrap_or_default();
                }
                let _ = open(&env);
            })
        })
    }
}

fn paths(env: &Env, dir: &str) -> impl Iterator<Item = PathBuf> {
    env.disk.list(Path::new(dir)).unwrap().into_iter().map(move |name| Path::new(dir).join(name))
}

fn open_log(env: &Env) -> Result<(), Fault> {
    paths(env, COMMITS).for_each(|path| _ = inspect_segment(env, &path, &mut |_, _| {}));
    let log = Log::open(env, Path::new(COMMITS), LOG)?.handle();
    let (mut reader, mut frames) = (log.reader(log.start())?.expect("a log holds its own start"), Vec::new());
    while let Next::Frame(frame) = reader.next(log.end())? {
        frames.push(frame);
    }
    assert!(cfg!(fuzzing) || story().0.starts_with(&frames), "damage has passed the checksums");
    Ok(())
}

fn open_stream(env: &Env) -> Result<(), Fault> {
    let _ = inspect_spool(env, &Path::new(SPOOLS).join(format!("{XID}.index")), &mut |_, _| {});
    let Some((stream, _)) = Stream::open(env, Path::new(DIR), OPTIONS)? else { return Ok(()) };
    feed(&stream, Holdings::from(&beginning()))?;
    if let Some(spool) = stream.spool(XID) {
        story().1.into_iter().try_for_each(|chunk| stream.append_chunk(&spool, chunk))?;
    }
    checkpoint(&stream)
}

fn beginning() -> RecoveryPoint {
    RecoveryPoint::at(Lsn::FIRST)
}

pub fn new_stream(env: &Env) -> Stream {
    Stream::create(env, Path::new(DIR), OPTIONS, DatabaseId(1), &beginning()).unwrap()
}

pub fn checkpoint(stream: &Stream) -> Result<(), Fault> {
    let _ = (stream.holdings(), stream.status(Lsn::FIRST, |xid| xid.0));
    stream.checkpoint(RestartPositions { needed: Lsn::FIRST, resume: Lsn::FIRST })
}

/// Reads every chunk that a follower with these holdings would be sent.
pub fn feed(stream: &Stream, holdings: Holdings) -> Result<(), Fault> {
    let mut feed = Feed::new(stream, holdings, FeedScope::All);
    while let Ok(Some(due)) = feed.next_chunk() {
        if let Some(chunk) = due.spool.read(&due.chunk)? {
            chunk.after(due.held)?.records()?;
        }
    }
    Ok(())
}
