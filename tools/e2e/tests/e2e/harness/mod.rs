//! Starts nodes, breaks them, and waits for what should follow.
//!
//! Each [`Node`] has its own directory and ports, so any number of tests can run at once, even from
//! several checkouts. It is killed when dropped, and shows its log if the test is failing.

mod budget;
mod chain;
mod failure_logs;
mod front_end;
mod group;
pub mod link;
pub mod lockstep;
mod machine;
pub mod needs;
mod node;
mod open_bugs;
mod pair;
mod patience;
mod pooler;
mod ports;
mod postgres;
pub mod proxy;
mod relay;
mod tap;

use std::process::{Command, Stdio};
use std::time::Duration;

pub use chain::{Budgets, Chain};
pub use front_end::{only_pgoutput, reads_wal};
pub use group::{FINDING_THE_LEADER, Group, write_url};
pub use machine::{Machine, Setting, Syncs};
pub use node::Node;
pub use open_bugs::{Shows, expect_failure, within};
pub use pair::{LEAST_REPLICA, Pair, assert_right_or_refused, rows_or_refusal};
pub use patience::{in_fair_time, promptly};
pub use pooler::Pooler;
pub use ports::Ports;
pub use postgres::Postgres;
pub use relay::Relay;
pub use tap::Tap;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

/// Far longer than anything should take, so that only a hang reaches it. Waits count it [in fair time](in_fair_time).
pub const DEADLINE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(20);

/// The path of the binary under test. Cargo builds it beside the directory of test programs.
pub fn binary() -> std::path::PathBuf {
    std::env::current_exe().unwrap().ancestors().nth(2).unwrap().join("freshet")
}

/// The binary under test, with none of the caller's settings.
pub fn freshet() -> Command {
    freshet_at(&binary())
}

/// As [`freshet`], for the binary of any release.
pub fn freshet_at(program: &std::path::Path) -> Command {
    let mut command = without_settings(program);
    if !reads_wal() {
        command.env("FRESHET_READ", "pgoutput");
    }
    command
}

/// As [`freshet_at`], for a command to which the test's default front end is nothing.
fn without_settings(program: &std::path::Path) -> Command {
    let mut command = Command::new(program);
    for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("FRESHET_") && name != "FRESHET_LOG") {
        command.env_remove(name);
    }
    command.stdin(Stdio::null());
    command
}

/// Runs a command that must succeed, and returns what it printed.
#[track_caller]
pub fn output_of(command: &mut Command) -> String {
    let output = command.output().expect("the command starts");
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{command:?}: {}\n{stdout}{stderr}", output.status);
    stdout.into_owned()
}

/// Runs a command that must fail, and returns its complaint.
#[track_caller]
pub fn error_of(command: &mut Command) -> String {
    let output = command.output().expect("the command starts");
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(1..)), "{command:?} should fail: {}\n{stderr}", output.status);
    stderr.into_owned()
}

#[track_caller]
pub fn assert_mentions(text: &str, phrases: &[&str]) {
    for phrase in phrases {
        assert!(text.contains(phrase), "expected {phrase:?} in:\n{text}");
    }
}

/// Asks `probe` until it has an answer. `what` completes "waiting for ...".
pub async fn wait_for<T>(what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let ask = async {
        loop {
            match probe().await {
                Some(answer) => return answer,
                None => tokio::time::sleep(POLL).await,
            }
        }
    };
    promptly(DEADLINE.as_secs(), what, ask).await
}

pub async fn connect(url: &str) -> Result<Client, tokio_postgres::Error> {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// Runs statements that must succeed. Returns their rows as `psql -At` prints them: `1|a|`.
pub async fn sql(client: &Client, statements: &str) -> Vec<String> {
    let reply = in_fair_time(DEADLINE, client.simple_query(statements)).await;
    let messages = reply.unwrap_or_else(|| panic!("{statements}: no reply"));
    let line = |message| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|column| row.get(column).unwrap_or("")).collect::<Vec<_>>().join("|"))
        }
        _ => None,
    };
    messages.unwrap_or_else(|error| panic!("{statements}: {error:?}")).into_iter().filter_map(line).collect()
}
