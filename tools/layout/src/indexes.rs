//! Writes the journal's two indexes, the known issues and the README's list of them from the journal's files, and fails if one is stale.
//!
//! An index has one line for each file, in the order of their names, and no totals. So two changes
//! conflict only if their lines are neighbours, and a merge with no conflict is never stale.

use std::fs;

use crate::journal::{self, KINDS, Status, TOPICS};
use crate::{ROOT, read};

const START: &str = "<!-- `make journal` writes from here -->\n";
/// The README shows lost data, wrong answers and leaks, and folds the other kinds away.
const KINDS_IN_VIEW: usize = 3;
const END: &str = "<!-- to here. -->\n";

/// Puts each line under its heading. A heading with no line is left out.
fn sections(headings: &[&str], lines: impl Iterator<Item = (&'static str, String)>) -> String {
    let lines = Vec::from_iter(lines);
    let mut text = String::new();
    for heading in headings {
        let list: String =
            lines.iter().filter(|(of, _)| of == heading).map(|(_, line)| format!("- {line}\n")).collect();
        if !list.is_empty() {
            text += &format!("\n## {heading}\n\n{list}");
        }
    }
    text + "\n"
}

/// Checks that the document has `list` between its two markers, or with `RECORD=1` puts it there.
fn check_or_write(path: &str, list: &str) {
    let old = read(path);
    let (before, rest) = old.split_once(START).unwrap_or_else(|| panic!("{path} lacks the line {START}"));
    let (_, after) = rest.split_once(END).unwrap_or_else(|| panic!("{path} lacks the line {END}"));
    let new = [before, START, list, END, after].concat();
    if new != old {
        assert!(
            std::env::var_os("RECORD").is_some(),
            "{path} is stale: edit the journal's files, and run `make journal`"
        );
        fs::write(format!("{ROOT}/{path}"), new).unwrap();
    }
}

#[test]
fn the_journals_index_lists_each_entry() {
    let lines = journal::entries().into_iter().map(|entry| {
        let (number, _) = entry.name.split_once('-').unwrap();
        let note = if entry.is_superseded { " *(superseded)*" } else { "" };
        (entry.topic, format!("[{number}]({}.md) {}{note}", entry.name, entry.title))
    });
    check_or_write("journal/README.md", &sections(TOPICS, lines));
}

#[test]
fn the_list_of_bugs_has_each_bug() {
    let lines = journal::bugs().into_iter().map(|bug| {
        let status = match bug.status {
            Status::Open => "**Open:**",
            Status::Fixed => "Fixed:",
            Status::Closed => "Closed:",
        };
        (bug.kind, format!("{status} [{}]({}.md)", bug.title, bug.name))
    });
    check_or_write("journal/bugs/README.md", &sections(KINDS, lines));
}

#[test]
fn the_known_issues_are_the_open_bugs() {
    let lines = journal::bugs().into_iter().filter(|bug| bug.status == Status::Open).map(|bug| {
        let workaround = bug.workaround.map(|text| format!(" {text}")).unwrap_or_default();
        (bug.kind, format!("[{}](../journal/bugs/{}.md).{workaround}", bug.title, bug.name))
    });
    check_or_write("docs/known-issues.md", &sections(KINDS, lines));
}

#[test]
fn the_readme_names_each_open_bug() {
    let open = Vec::from_iter(journal::bugs().into_iter().filter(|bug| bug.status == Status::Open));
    let list = |kinds: &[&str]| {
        let of_kind = |kind: &&str| {
            let bugs = open.iter().filter(|bug| bug.kind == *kind);
            let lines: String = bugs.map(|bug| format!("- [{}](journal/bugs/{}.md)\n", bug.title, bug.name)).collect();
            if lines.is_empty() { lines } else { format!("\n**{kind}**\n\n{lines}") }
        };
        kinds.iter().map(of_kind).collect::<String>()
    };
    let (gravest, others) = KINDS.split_at(KINDS_IN_VIEW);
    let folded = format!("<details>\n<summary>The other open bugs</summary>\n{}\n</details>", list(others));
    check_or_write("README.md", &format!("{}\n{folded}\n\n", list(gravest)));
}
