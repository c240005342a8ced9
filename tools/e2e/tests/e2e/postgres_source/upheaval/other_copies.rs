//! The copies that nobody reads until the source is lost: its standby, kept copies, and dumps of a replica.
//!
//! Each must hold one of the source's [states](super::states).

use std::cell::RefCell;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use freshet_net::status::Role;

use super::states::{self, States};
use crate::harness::needs::path_with_recent_clients;
use crate::harness::{Node, Postgres, output_of, sql, wait_for};

/// Writers wait meanwhile. A standby whose rows have been damaged never reaches the primary's state.
pub async fn compare_standby(states: &RefCell<States>, primary: &Postgres, standby: &Postgres) {
    let source = primary.connect().await;
    sql(&source, states::TAKE_TURN).await;
    let present = states::present(states, &primary.connect().await).await.unwrap();
    wait_for("the standby to have the primary's rows", async || {
        // Its recovery may cancel a query, or end the session.
        let shown = states::present(states, &standby.connect().await).await;
        (shown.ok()? == present).then_some(())
    })
    .await;
    sql(&source, "COMMIT").await;
}

/// One may refuse a table that was being copied, if an earlier one has it. Each is deleted once it has been read, as
/// an operator would. Returns their number.
pub async fn open_kept_copies(states: &RefCell<States>, replica: &Node) -> usize {
    let copies = Vec::from_iter(replica.status().await.kept_copies.into_iter().map(PathBuf::from));
    let mut answers = Vec::new();
    for copy in &copies {
        let mut reader = Node::new(Role::Replica, &["--salvage"]);
        reader.data = copy.clone();
        reader.restart().await;
        answers.push(states::present(states, &reader.connect().await).await);
        reader.kill();
        fs::remove_dir_all(copy).unwrap();
    }
    assert!(copies.is_empty() || answers.iter().any(Result::is_ok), "no kept copy has the tables: {answers:?}");
    replica.wait_until("has noticed", |status| status.kept_copies.is_empty()).await;
    copies.len()
}

/// `spare` is an empty server, and is left so. A dump fails while a table is being copied, and is then tried again.
pub async fn load_dump(states: &RefCell<States>, replica: &Node, spare: &Postgres) {
    let path = path_with_recent_clients();
    let dump = wait_for("a dump to succeed", async || {
        let mut command = tokio::process::Command::new("pg_dump");
        let output = command
            .env("PATH", &path)
            .args([&replica.url(), "--no-subscriptions", "--no-publications"])
            .output()
            .await
            .unwrap();
        output.status.success().then_some(output.stdout)
    })
    .await;
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, dump).unwrap();
    let mut psql = Command::new("psql");
    output_of(psql.env("PATH", &path).args(["--set=ON_ERROR_STOP=1", &spare.url(), "--file"]).arg(file.path()));
    let client = spare.connect().await;
    states::present(states, &client).await.expect("a dump has every table");
    sql(&client, "DROP SCHEMA public CASCADE; CREATE SCHEMA public").await;
}
