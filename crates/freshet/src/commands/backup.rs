//! `freshet backup`

use std::fs::File;
use std::io::{self, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use freshet_env::directory_of;
use freshet_net::sql_client::Server;
use tempfile::NamedTempFile;

use crate::backup::{self, Summary};

const EXAMPLES: &str = "\
It reads through SQL while writes go on, so the server may be a voter or a replica, of this release or an earlier one.
psql loads the result into an empty database, in one transaction. Users are not saved: they are among the credentials.

Examples:
  freshet backup --from-url postgres://freshet@127.0.0.1:7400/freshet --to orders.sql
  freshet backup | gzip > orders.sql.gz
  psql postgres://freshet@127.0.0.1:7400/freshet --file orders.sql";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The built-in primary, or a replica of it
    #[arg(long, value_name = "URL", default_value = "postgres://freshet@127.0.0.1:7400/freshet")]
    from_url: String,

    /// The file to write. An earlier one is replaced only once the new one is whole [default: standard output]
    #[arg(long, value_name = "FILE")]
    to: Option<PathBuf>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let server: Server = args.from_url.parse().context("--from-url is not valid")?;
    let (client, _) = server.connect().await.with_context(|| format!("cannot connect to {server}"))?;
    let summary = match &args.to {
        Some(path) => {
            save_to_file(&client, path).await.with_context(|| format!("nothing was saved in {}", path.display()))?
        }
        None => backup::save(&client, &mut BufWriter::new(io::stdout())).await?,
    };
    eprintln!("Saved {} tables with {} rows, and {} views.", summary.tables, summary.rows, summary.views);
    if !summary.guessed_views.is_empty() {
        eprintln!(
            "This release of the server does not say what its views' names meant, so that was inferred from their rows. \
             Check any whose tables have gained columns, or have namesakes in other schemas: {}.",
            summary.guessed_views.join(", ")
        );
    }
    ensure!(
        summary.unsaved_defaults.is_empty(),
        "the defaults of these columns are saved only as comments, since this release cannot run them: {}. Every row was \
         saved; write the defaults into the script's CREATE TABLE in another form",
        summary.unsaved_defaults.join(", ")
    );
    ensure!(
        summary.unsaved_views.is_empty(),
        "these views are saved only as comments, since no query was found that gives their rows, or they read such a \
         view: {}. A table may have gained columns or been dropped since; replace each view with one that names its columns and schemas",
        summary.unsaved_views.join(", ")
    );
    Ok(())
}

/// Only its owner may read the file.
async fn save_to_file(client: &tokio_postgres::Client, path: &Path) -> anyhow::Result<Summary> {
    // Renaming over a device or a pipe would replace it, and not write to it.
    ensure!(path.is_file() || !path.exists(), "it is no plain file; leave out --to, and redirect the output");
    let directory = directory_of(path);
    let file = NamedTempFile::with_prefix_in(".freshet-backup-", directory)?;
    let summary = backup::save(client, &mut BufWriter::new(file.as_file())).await?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(directory)?.sync_all()?;
    Ok(summary)
}
