//! The index that a replica builds in the background is the one that its queries use.

use std::collections::BTreeSet;
use std::fs;

use super::Trio;
use crate::harness::{Node, sql, wait_for};

/// The ids in the names of the files of runs, which are `index-TABLE-ID…`.
fn ids_on_disk(replica: &Node) -> BTreeSet<String> {
    let (mut paths, mut ids) = (vec![replica.data.join("store")], BTreeSet::new());
    while let Some(path) = paths.pop() {
        paths.extend(fs::read_dir(&path).into_iter().flatten().flatten().map(|entry| entry.path()));
        let name = path.file_name().unwrap().to_str().unwrap();
        ids.extend(name.strip_prefix("index-").and_then(|rest| rest.split_once('-')?.1.get(..32)).map(str::to_owned));
    }
    ids
}

#[tokio::test]
async fn an_index_on_an_expression_is_built_once() {
    let mut trio = Trio::start(
        "CREATE TABLE people (id int PRIMARY KEY, mail text); CREATE INDEX by_mail ON people (lower(mail))",
    )
    .await;
    // Only the runs of sealed segments have files.
    trio.replica.flags.extend(["--seal-size".into(), "8kB".into()]);
    trio.replica.restart().await;
    trio.run("INSERT INTO people SELECT n, 'User' || md5(n::text) FROM generate_series(1, 60000) n").await;
    let declared = wait_for("a run", async || Some(ids_on_disk(&trio.replica)).filter(|ids| !ids.is_empty())).await;
    let client = trio.catch_up(&trio.replica).await;
    assert_eq!(sql(&client, "SELECT id FROM people WHERE lower(mail) = 'user' || md5('7')").await, ["7"]);
    let state = "SELECT state FROM freshet_indexes WHERE index_name = 'by_mail'";
    wait_for("the index", async || (sql(&client, state).await == ["ready"]).then_some(())).await;
    let used = ids_on_disk(&trio.replica);
    assert!(used.is_subset(&declared), "the store built {declared:?}, and now has {used:?}");
}
