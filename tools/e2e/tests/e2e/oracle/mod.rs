//! PostgreSQL as the oracle: the same statements get the same answers from it and from a primary.
//!
//! Everything runs on two primaries. On one, transactions of a few rows stay in memory, as usual. On the
//! other they grow large at once, so the same few rows take the path of a nightly job.

mod lockstep;
mod random;
mod scripts;
mod session;
mod stories;

use std::path::{Path, PathBuf};

use crate::harness::Node;

async fn primaries() -> [(&'static str, Node); 2] {
    let (small, large) = tokio::join!(Node::primary(&[]), Node::primary(&["--large-transaction", "100B"]));
    [("Freshet", small), ("Freshet with large transactions", large)]
}

/// The files of a directory under `tests`. `ONLY=word` keeps those with the word in their name.
fn files_in(directory: &str) -> Vec<PathBuf> {
    let only = std::env::var("ONLY").unwrap_or_default();
    let entries = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(directory).read_dir().unwrap().flatten();
    let chosen = entries.filter(|entry| entry.file_name().to_string_lossy().contains(&only));
    let mut files: Vec<PathBuf> = chosen.map(|entry| entry.path()).collect();
    assert!(!files.is_empty(), "nothing in tests/{directory} has {only:?} in its name");
    files.sort();
    files
}
