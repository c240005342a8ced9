//! A voter is called healthy and spare only if the others could go on with it.

use std::fs;
use std::process::Command;

use tempfile::TempDir;

use super::TABLE;
use super::orders::execute;
use crate::harness::{Group, output_of, wait_for};

/// A follower goes on into its reserve, so its writes have to fail as well.
#[tokio::test]
async fn a_follower_that_cannot_append_is_neither_healthy_nor_spare() {
    let scratch = TempDir::new().unwrap();
    let [library, is_full] = ["no_room.so", "full"].map(|name| scratch.path().join(name).display().to_string());
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/voters/no_room.c");
    output_of(Command::new("cc").args(["-shared", "-fPIC", "-o", &library, source]));

    let mut group = Group::start(3, &[]).await;
    execute(&group.write_url(), TABLE).await;
    let [leader, other, stuck] = group.roles().await;
    group.voters[stuck].variables.extend([("LD_PRELOAD", library), ("NO_ROOM", is_full.clone())]);
    group.voters[stuck].flags.extend(["--reserve", "1000PB"].map(String::from));
    group.voters[stuck].restart().await;
    fs::write(is_full, "").unwrap();
    execute(&group.write_url(), "INSERT INTO orders VALUES (1) ON CONFLICT DO NOTHING").await;

    wait_for("the truth", async || {
        let status = group.voters[group.leader_among([leader, other]).await].status().await;
        let (health, _) = group.voters[stuck].get("/health").await?;
        (health == 503 && !status.one_more_loss?.contains("writes go on")).then_some(())
    })
    .await;
}
