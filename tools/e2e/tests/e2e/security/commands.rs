//! The commands that change the credentials lose nothing, and a node that cannot read its users says so.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::process::Stdio;

use super::Secrets;
use crate::harness::{assert_mentions, error_of, freshet, wait_for};

#[test]
fn changes_of_users_that_are_made_at_once_all_count() {
    let secrets = Secrets::new();
    let changes = (0..20).map(|number| format!("user set u{number}")).chain(["user remove analyst".to_owned()]);
    let running = Vec::from_iter(changes.map(|words| secrets.command(&words).stdout(Stdio::null()).spawn().unwrap()));
    running.into_iter().for_each(|mut command| assert!(command.wait().unwrap().success()));
    let mistyped = error_of(freshet().args(["user", "remove", "ann", "--credentials"]).arg(secrets.file("typo")));
    assert_mentions(&mistyped, &["typo has no users"]);
    let listed = secrets.run("user list");
    assert_eq!(listed.lines().filter(|line| line.starts_with('u')).count(), 20, "{listed}");
    assert!(!listed.contains("analyst"), "{listed}");
}

#[test]
fn the_files_keep_their_owner() {
    let (secrets, caller) = (Secrets::new(), rustix::process::geteuid());
    let (names, owner) = (["users.toml", "node.key"], if caller.is_root() { 4711 } else { caller.as_raw() });
    names.iter().for_each(|name| chown(secrets.file(name), Some(owner), None).unwrap());
    secrets.run("user set ann");
    secrets.run("certify");
    assert_eq!(names.map(|name| fs::metadata(secrets.file(name)).unwrap().uid()), [owner; 2]);
}

#[test]
fn certify_replaces_no_certificate_with_one_that_cannot_work() {
    let (secrets, other) = (Secrets::new(), Secrets::new());
    let before = fs::read(secrets.file("node.crt")).unwrap();
    fs::copy(other.file("ca.key"), secrets.file("ca.key")).unwrap();
    assert_mentions(&error_of(&mut secrets.command("certify")), &["ca.key is not the key of ca.crt"]);
    assert_mentions(&error_of(&mut other.command("certify --hosts db1:7400")), &["no port"]);
    fs::remove_file(secrets.file("ca.crt")).unwrap();
    assert_mentions(&error_of(&mut secrets.command("certify")), &["lacks ca.crt"]);
    assert_eq!(fs::read(secrets.file("node.crt")).unwrap(), before);
}

#[tokio::test]
async fn a_node_that_cannot_read_its_users_ends_their_sessions_and_says_why() {
    let secrets = Secrets::new();
    let primary = secrets.primary(&[]).await;
    let session = secrets.connect(&primary).await;
    fs::set_permissions(secrets.file("users.toml"), Permissions::from_mode(0o644)).unwrap();
    wait_for("the session to end", async || session.is_closed().then_some(())).await;
    let (code, why) = primary.get("/health").await.unwrap();
    assert_eq!(code, 503);
    [why, primary.log()].iter().for_each(|text| assert_mentions(text, &["users.toml", "chmod 600"]));

    fs::set_permissions(secrets.file("users.toml"), Permissions::from_mode(0o600)).unwrap();
    primary.wait_until("is ready", |status| status.ready).await;
    secrets.connect(&primary).await;
}
