//! Every link from a document to another file, or to a heading, leads somewhere, every test that the guarantees name
//! exists, and the open bugs are those whose tests are expected to fail.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use crate::journal::{self, Status};
use crate::{ROOT, documents_in, read};

fn has_heading(document: &Path, anchor: &str) -> bool {
    let anchor_of = |heading: &str| {
        let kept =
            heading.trim_start_matches(['#', ' ']).chars().filter(|&it| it.is_alphanumeric() || " -_".contains(it));
        kept.collect::<String>().to_lowercase().replace(' ', "-")
    };
    fs::read_to_string(document).unwrap().lines().any(|line| line.starts_with('#') && anchor_of(line) == anchor)
}

#[test]
fn no_link_is_broken() {
    let mut broken = Vec::new();
    for document in [".", "docs", "journal", "journal/bugs"].into_iter().flat_map(documents_in) {
        let text = fs::read_to_string(&document).unwrap();
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if path.is_empty() { document.clone() } else { document.parent().unwrap().join(path) };
            if !target.exists() || !anchor.is_empty() && !has_heading(&target, anchor) {
                broken.push(format!("{}: {link}", document.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

/// What lies between each `start` and the next `end`.
fn between<'a>(text: &'a str, start: &'a str, end: &'a str) -> impl Iterator<Item = String> {
    text.split(start).skip(1).filter_map(move |rest| Some(rest.split_once(end)?.0.trim().trim_matches('"').to_owned()))
}

fn bugs_marked_in(path: &Path) -> BTreeSet<String> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| bugs_marked_in(&entry.unwrap().path())).collect(),
        Err(_) if path.ends_with("open_bugs.rs") => BTreeSet::new(),
        Err(_) => between(&fs::read_to_string(path).unwrap_or_default(), "expect_failure(", ",").collect(),
    }
}

#[test]
fn the_known_issues_are_the_tests_that_are_expected_to_fail() {
    let marked = bugs_marked_in(&Path::new(ROOT).join("tools/e2e/tests/e2e"));
    let open = journal::bugs().into_iter().filter(|bug| bug.status == Status::Open).map(|bug| bug.name).collect();
    assert_eq!(&marked ^ &open, BTreeSet::new(), "either marked in a test or open in journal/bugs, and not both");
}

/// The path, and all below it.
fn paths_under(path: PathBuf) -> Vec<PathBuf> {
    let entries = fs::read_dir(&path).into_iter().flatten();
    entries.flat_map(|entry| paths_under(entry.unwrap().path())).chain([path]).collect()
}

#[test]
fn every_test_that_the_guarantees_name_exists() {
    let tree = ["crates", "tools", "scripts"].map(|directory| paths_under(Path::new(ROOT).join(directory))).concat();
    let fault_suite = read("tools/audit/src/check/mod.rs");
    // A name is the end of a path, a checker's file of the simulator's, or one of the fault suite's promises.
    let exists = |name: &str| {
        tree.iter().any(|path| path.ends_with(name) || path.ends_with(format!("sim/src/checks/{name}.rs")))
            || fault_suite.contains(&format!("\n    {name},\n"))
    };

    let guarantees = read("docs/guarantees.md");
    let lists = between(&guarantees, "- *Tests.*", "\n\n");
    let table = between(&guarantees, "| Tests |", "\n\n").collect::<String>();
    let cells = table.lines().filter_map(|row| Some(row.rsplit('|').nth(1)?.to_owned()));
    let text = lists.chain(cells).collect::<String>();
    let names: BTreeSet<_> = text.split('`').skip(1).step_by(2).filter(|&name| name != "VmHWM").collect();
    assert!(names.len() > 40, "too few were found: {names:?}");
    let missing: Vec<_> = names.into_iter().filter(|name| !exists(name)).collect();
    assert!(missing.is_empty(), "{missing:?}");
}
