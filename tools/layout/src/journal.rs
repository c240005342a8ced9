//! Reads what the journal's files say of themselves. A bug's file opens like this, and an entry has
//! a `Topic`, and perhaps `Superseded`, in place of the status and the kind:
//!
//! ```text
//! # A portal that runs `CLOSE` of its own name succeeds
//!
//! **Open.**
//!
//! - **Kind:** Clients and tools
//! - **Workaround:** Close it from another portal.
//! ```

use std::fs;

use crate::documents_in;

/// The kinds of bug, the gravest first.
pub const KINDS: &[&str] = &[
    "Lost data",
    "Wrong answers",
    "Security",
    "Harm to the source",
    "Crashes and hangs",
    "Memory and delay",
    "False errors and refusals",
    "Clients and tools",
];

/// The topics of entries, in the index's order.
pub const TOPICS: &[&str] = &[
    "The job, and the idea",
    "Logs and the stream",
    "The store",
    "Indexes",
    "The primary",
    "Small transactions' speed",
    "SQL",
    "Memory",
    "Regions",
    "Losing the primary",
    "Behind PostgreSQL",
    "Security",
    "Operation",
    "Testing",
    "Accounts",
];

/// A design decision, in `journal/NAME.md`.
pub struct Entry {
    pub name: String,
    pub title: String,
    pub topic: &'static str,
    pub is_superseded: bool,
}

/// A bug, in `journal/bugs/NAME.md`.
pub struct Bug {
    pub name: String,
    pub title: String,
    pub kind: &'static str,
    pub status: Status,
    pub workaround: Option<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Status {
    Open,
    Fixed,
    /// Ended by a change of what is promised.
    Closed,
}

struct File {
    name: String,
    text: String,
}

impl File {
    fn title(&self) -> String {
        let title = self.text.lines().next().and_then(|line| line.strip_prefix("# "));
        title.unwrap_or_else(|| panic!("{}.md must open with `# ` and its title", self.name)).to_owned()
    }

    /// The text of the item `- **Label:**`, with the indented lines that go on from it.
    fn field(&self, label: &str) -> Option<String> {
        let mut lines = self.text.split_once(&format!("\n- **{label}:** "))?.1.lines();
        let first = lines.next()?;
        let rest = lines.map_while(|line| line.strip_prefix("  "));
        Some(rest.fold(first.to_owned(), |text, line| text + " " + line))
    }

    fn choice(&self, label: &str, choices: &[&'static str]) -> &'static str {
        let given = self.field(label).unwrap_or_default();
        let choice = choices.iter().find(|choice| **choice == given.trim_end_matches('.'));
        choice.unwrap_or_else(|| panic!("{}.md needs a line `- **{label}:** X`, with X one of {choices:?}", self.name))
    }

    fn status(&self) -> Status {
        let line = self.text.lines().nth(2).unwrap_or_default();
        let words = [("**Open", Status::Open), ("**Fixed", Status::Fixed), ("**Closed", Status::Closed)];
        let found = words.into_iter().find(|(word, _)| line.starts_with(word));
        found.unwrap_or_else(|| panic!("the third line of {}.md must say **Open.** or **Fixed.**", self.name)).1
    }
}

/// The documents of a directory, by name, without its index and the status.
fn files_in(directory: &str) -> Vec<File> {
    let files = documents_in(directory).map(|path| File {
        name: path.file_stem().unwrap().to_str().unwrap().to_owned(),
        text: fs::read_to_string(&path).unwrap(),
    });
    let mut files = Vec::from_iter(files.filter(|file| !["README", "status"].contains(&&*file.name)));
    files.sort_by(|a, b| a.name.cmp(&b.name));
    files
}

/// Every entry, by number.
pub fn entries() -> Vec<Entry> {
    let entry = |file: File| Entry {
        title: file.title(),
        topic: file.choice("Topic", TOPICS),
        is_superseded: file.field("Superseded").is_some(),
        name: file.name,
    };
    files_in("journal").into_iter().map(entry).collect()
}

/// Every bug, by name.
pub fn bugs() -> Vec<Bug> {
    let bug = |file: File| Bug {
        title: file.title(),
        kind: file.choice("Kind", KINDS),
        status: file.status(),
        workaround: file.field("Workaround"),
        name: file.name,
    };
    files_in("journal/bugs").into_iter().map(bug).collect()
}

#[test]
fn a_field_goes_on_over_indented_lines() {
    let file =
        File { name: String::new(), text: "# T\n\n- **Workaround:** Wait,\n  and retry.\n- **Cause:** None.".into() };
    assert_eq!(file.field("Workaround").as_deref(), Some("Wait, and retry."));
    assert_eq!(file.field("Kind"), None);
}
