//! The flags that limit SQL clients, on a primary and a replica alike.

use clap::builder::RangedU64ValueParser;
use freshet_server::Limits;
use humantime::Duration;
use rustix::process::{Resource, getrlimit};

/// For the log, the store, and full peer and HTTP ports. A node that cannot open its log stops.
const FILES_RESERVED: u64 = 4400;

#[derive(clap::Args)]
#[command(next_help_heading = "Limits on SQL clients")]
pub struct LimitArgs {
    /// Sessions at once; fewer if the limit on open files is too low for them
    #[arg(long, value_name = "N", default_value_t = Limits::default().connections_max)]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..))]
    max_connections: usize,

    /// Hang up on a client that has not logged in after this long
    #[arg(long, value_name = "TIME", default_value_t = Limits::default().login_timeout.into(), value_parser = some_time)]
    login_timeout: Duration,

    /// Hang up on a client that has read none of its waiting replies for this long
    #[arg(long, value_name = "TIME", default_value_t = Limits::default().send_timeout.into(), value_parser = some_time)]
    send_timeout: Duration,

    /// Each session's statement_timeout, until it sets its own [default: none]
    #[arg(long, value_name = "TIME")]
    statement_timeout: Option<Duration>,

    /// Each session's idle_in_transaction_session_timeout, until it sets its own [default: none]
    #[arg(long, value_name = "TIME")]
    idle_in_transaction_timeout: Option<Duration>,
}

/// Elsewhere 0 means no limit, but here it would hang up on every client.
fn some_time(text: &str) -> anyhow::Result<Duration> {
    let time: Duration = text.parse()?;
    anyhow::ensure!(!time.is_zero(), "this limit cannot be turned off; give a long time, such as 1h");
    Ok(time)
}

impl LimitArgs {
    /// Call this once the process has raised its limit on open files.
    pub fn limits(&self) -> Limits {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        // Half of the rest is for sockets, and half for the files of the store and of reports.
        let affordable = usize::try_from((files - FILES_RESERVED.min(files / 2)) / 2).unwrap_or(usize::MAX);
        if affordable < self.max_connections {
            tracing::info!("the limit of {files} open files leaves room for {affordable} SQL sessions");
        }
        Limits {
            connections_max: self.max_connections.min(affordable),
            login_timeout: self.login_timeout.into(),
            send_timeout: self.send_timeout.into(),
            statement_timeout: self.statement_timeout.map(Into::into).unwrap_or_default(),
            idle_in_transaction_timeout: self.idle_in_transaction_timeout.map(Into::into).unwrap_or_default(),
            ..Limits::default()
        }
    }
}
