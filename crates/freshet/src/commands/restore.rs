//! `freshet restore`
//!
//! It works on a copy, so the directory that it reads stays as it is, whatever goes wrong.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use freshet_env::Env;
use freshet_monitor::text::table;
use freshet_net::status::Role;
use freshet_primary::{PrimaryOptions, restore};
use freshet_replica::{ReplicaOptions, offline};
use freshet_types::{Fault, Timestamp};

use crate::node::directory;

/// Within the new directory: the copy of a directory whose rows are written anew.
const SCRATCH: &str = "survivor";

const EXAMPLES: &str = "\
This is for a disaster: most voters are lost for good. While most remain, just start the others, on empty directories.

The result is the directory of a single voter, with a new history. It has what that one node had, which may be less
than was acknowledged, so choose the node that is furthest. Make sure that no client can still reach the old voters.
Decoders and replicas that are not ahead of it follow it; those that are stop, and keep their data.

Examples:
  freshet restore --from /var/lib/freshet/replica --data /var/lib/freshet/primary
  freshet primary --data /var/lib/freshet/primary --listen w1:7400 --peer-listen w1:7500 --http w1:7600 \\
      --credentials secrets";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The data directory of a stopped voter or replica. It is only read
    #[arg(long, value_name = "DIR")]
    from: PathBuf,

    /// The new voter's data directory, which must be new or empty
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

pub async fn run(Args { from, data }: Args) -> anyhow::Result<()> {
    let role = directory::hold_stopped(&from)?;
    if role == Role::Decoder {
        bail!("{} is a decoder's, which has no tables; give a voter's directory or a replica's", from.display());
    }
    let is_within = std::path::absolute(&data)?.starts_with(std::path::absolute(&from)?);
    ensure!(!is_within, "--data is within --from; give a directory elsewhere");
    directory::begin_restoring(&data)?;
    directory::close_like(&data, &from)?;
    let restored = fill(&from, role, &data).await;
    let advice = || format!("cannot restore {}; empty {} before you try again", from.display(), data.display());
    let (whose, contents, shortfall) = restored.with_context(advice)?;
    directory::finish_restoring(&data).with_context(advice)?;

    let as_of = contents.time.map(|time| format!(", as of about {}", clock_time(time))).unwrap_or_default();
    println!("Restored {whose} directory. It has every commit through {}{as_of}.", contents.position);
    shortfall.iter().for_each(|why| println!("Its log goes further, or may have, but {why}."));
    let rows = contents.tables.into_iter().map(|(name, rows)| vec![name, rows.to_string()]);
    println!("\n{}", table(&["TABLE", "ROWS"], rows));
    println!(
        "Start it with `freshet primary --data {} ...`, without --voters. To add voters, start it again with theirs.",
        data.display()
    );
    Ok(())
}

async fn fill(
    from: &Path,
    role: Role,
    data: &Path,
) -> anyhow::Result<(&'static str, restore::Contents, Option<String>)> {
    let (env, options) = (Env::system(), PrimaryOptions::new(data));
    if role == Role::Primary {
        copy_directory(from, data)?;
        let contents = match restore::from_voter(&env, &options).await {
            Err(fault @ Fault::Inconsistent(_)) => from_voters_store(&env, &options).await?.ok_or(fault)?,
            restored => restored?,
        };
        let shortfall = contents.is_cut_short.then(|| "the rest is damaged or missing".into());
        return Ok(("a voter's", contents, shortfall));
    }
    let scratch = data.join(SCRATCH);
    copy_directory(from, &scratch)?;
    let replayed = offline::replay(&env, ReplicaOptions::new(scratch.clone(), Vec::new())).await?;
    let contents = restore::from_store(&env, &options, replayed.database, replayed.store).await?;
    fs::remove_dir_all(scratch)?;
    Ok(("a replica's", restore::Contents { time: replayed.time, ..contents }, replayed.shortfall))
}

/// Moves the copy of a voter's directory aside, and fills its place from that one's store.
async fn from_voters_store(env: &Env, options: &PrimaryOptions) -> anyhow::Result<Option<restore::Contents>> {
    let (entries, scratch) =
        (fs::read_dir(&options.data)?.collect::<io::Result<Vec<_>>>()?, options.data.join(SCRATCH));
    fs::create_dir(&scratch)?;
    for entry in entries.iter().filter(|entry| !entry.file_name().to_str().is_some_and(directory::is_bookkeeping)) {
        fs::rename(entry.path(), scratch.join(entry.file_name()))?;
    }
    let Some((database, store)) = restore::store_if_ahead(env, &PrimaryOptions::new(&scratch))? else {
        return Ok(None);
    };
    let contents = restore::from_store(env, options, database, store).await?;
    fs::remove_dir_all(scratch)?;
    Ok(Some(contents))
}

/// The copy is durable on return.
fn copy_directory(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let (source, name) = entry.map(|entry| (entry.path(), entry.file_name()))?;
        let target = to.join(&name);
        if name.to_str().is_some_and(directory::is_bookkeeping) {
            continue;
        } else if source.is_dir() {
            copy_directory(&source, &target)?;
        } else {
            let mut copy = File::create(&target)?;
            io::copy(&mut File::open(&source)?, &mut copy)?;
            copy.sync_all()?;
        }
    }
    File::open(to)?.sync_all()
}

fn clock_time(time: Timestamp) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_millis(std::time::UNIX_EPOCH + std::time::Duration::from_micros(time.0))
}
