//! Real nodes start on copies of the sample directories. They must go on from what is there: one that
//! took it for damage would fill itself again, and still answer rightly.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use freshet_net::sql_client::Server;
use freshet_net::status::Role;
use freshet_types::DISK_VERSION;
use tempfile::TempDir;

use super::recording::{ANSWERS, PASSWORD, SMALL_FILES, copy_directory, files, pair, record};
use super::{SAMPLED, is_recording, samples};
use crate::harness::{Machine, Node, Setting, assert_mentions, error_of, freshet, output_of, sql, wait_for};

#[tokio::test]
async fn every_kind_of_file_has_a_sample_that_nodes_go_on_from() {
    let (fresh, present) = (TempDir::new().unwrap(), samples("disk", DISK_VERSION));
    record(fresh.path()).await;
    if SAMPLED.contains(&DISK_VERSION) {
        if is_recording() && !present.join("primary").exists() {
            copy_directory(fresh.path(), &present);
        }
        let unsampled = &kinds_of_file(fresh.path()) - &kinds_of_file(&present);
        assert!(unsampled.is_empty(), "{unsampled:?} are new; CONTRIBUTING.md says how to raise the version");
    }

    for sample in SAMPLED.iter().map(|&version| samples("disk", version)).chain([fresh.path().into()]) {
        tokio::join!(cluster_goes_on(&sample), postgres_decoder_feeds_a_replica(&sample), users_can_log_in(&sample));
    }
}

/// Paths, without the numbers in them.
fn kinds_of_file(directory: &Path) -> BTreeSet<String> {
    let is_a_word = |part: &&str| !part.chars().all(|it| it.is_ascii_hexdigit());
    let kind = |path: &str| path.split(['/', '.', '-']).filter(is_a_word).collect::<Vec<_>>().join(" ");
    files(directory).iter().map(|path| kind(path.to_str().unwrap())).collect()
}

async fn cluster_goes_on(sample: &Path) {
    let (mut primary, mut decoder) = pair();
    let mut replica = Node::new(Role::Replica, &["--upstream", &decoder.peer_address]);
    for node in [&primary, &decoder, &replica] {
        copy_directory(&sample.join(node.role.to_string()), &node.data);
    }

    decoder.start();
    decoder.wait_until("has opened its stream", |status| status.received.is_some()).await;

    primary.restart().await;
    replica.restart().await;
    for node in [&primary, &replica] {
        let client = node.connect().await;
        for (question, answer) in ANSWERS {
            assert_eq!(sql(&client, question).await, answer, "{question} on the {}", node.role);
        }
    }
    for node in [&primary, &decoder, &replica] {
        let totals = node.status().await.totals;
        assert_eq!((totals.base_backups, totals.refills), (0, 0), "the {} filled itself again", node.role);
    }
}

/// The source is gone, so the replica answers no query. But it starts where the decoder's catalog says,
/// and checks the copy against its checksum.
async fn postgres_decoder_feeds_a_replica(sample: &Path) {
    let mut decoder = Node::new(Role::Decoder, &["--source", "postgres://freshet@127.0.0.1:1/postgres"]);
    copy_directory(&sample.join("postgres-decoder"), &decoder.data);
    decoder.start();
    let end = decoder.wait_until("has opened its stream", |status| status.received.is_some()).await.position;

    let mut replica = Node::new(Role::Replica, &[&["--upstream", &decoder.peer_address], &SMALL_FILES[..]].concat());
    replica.start();
    replica.wait_until("has applied it all", |status| status.position >= end).await;
    let rows = output_of(freshet().args(["inspect", "--rows"]).arg(&decoder.data));
    assert_mentions(&rows, &["(600, 'ordered')", "(601, 'streamed', 7)"]);
}

async fn users_can_log_in(sample: &Path) {
    let secrets = TempDir::new().unwrap();
    let dir = secrets.path().to_str().unwrap();
    output_of(freshet().args(["certify", "--credentials", dir]));
    copy_directory(&sample.join("credentials"), secrets.path());
    fs::set_permissions(secrets.path().join("users.toml"), Permissions::from_mode(0o600)).unwrap();

    let primary = Node::primary(&["--credentials", dir]).await;
    for (user, is_read_only) in [("analyst", "on"), ("billing", "off")] {
        let url = format!("postgres://{user}:{PASSWORD}@{}/freshet?sslrootcert={dir}/ca.crt", primary.sql_address);
        let (client, _) = url.parse::<Server>().unwrap().connect().await.unwrap();
        assert_eq!(sql(&client, "SHOW transaction_read_only").await, [is_read_only]);
    }
}

#[tokio::test]
async fn a_directory_of_another_version_is_refused_and_left_as_it_is() {
    let nowhere = "127.0.0.1:1";
    for (role, flags) in [
        (Role::Primary, &["--init"][..]),
        (Role::Decoder, &["--source", nowhere]),
        (Role::Replica, &["--upstream", nowhere]),
    ] {
        let (node, sample) = (Node::new(role, flags), samples("disk", 1).join(role.to_string()));
        copy_directory(&sample, &node.data);
        assert_mentions(&error_of(&mut node.command()), &["has format version 1", "run the release that wrote it"]);
        for file in files(&sample) {
            assert_eq!(fs::read(node.data.join(&file)).unwrap(), fs::read(sample.join(&file)).unwrap());
        }
    }
}

#[tokio::test]
async fn a_node_whose_disk_is_full_at_its_first_start_on_this_release_waits_for_room() {
    let mut replica = Node::new(Role::Replica, &["--upstream", "127.0.0.1:1"]);
    copy_directory(&samples("disk", SAMPLED[0]).join("replica"), &replica.data);
    fs::write(replica.data.join("lock"), "").unwrap();
    let machine = Machine::under(&mut replica, &[(Setting::NoInodes, 1)]);
    replica.start();
    let is_waiting = || replica.log().contains("starts once there is room");
    wait_for("its complaint", async || (is_waiting() || replica.has_ended()).then_some(())).await;
    machine.set(Setting::NoInodes, 0);
    replica.wait_until("has opened its stream", |status| status.received.is_some()).await;
}
