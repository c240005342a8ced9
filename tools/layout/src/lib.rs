//! Tests of the tree's shape: which crate may use which, which file may import which, and that the
//! documents hold together. `make documents` runs them alone, so they use no crate of the product.

#![cfg(test)]

mod documents;
mod imports;
mod indexes;
mod journal;
mod layers;
mod releases;

use std::path::{Path, PathBuf};

/// Cargo runs a crate's tests in that crate's directory.
const ROOT: &str = "../..";

/// The directories in `parent`, which is under the root.
fn crates_in(parent: &str) -> Vec<PathBuf> {
    let entries = Path::new(ROOT).join(parent).read_dir().unwrap();
    entries.map(|entry| entry.unwrap().path()).filter(|path| path.join("Cargo.toml").exists()).collect()
}

/// The Markdown files in `directory`, which is under the root.
fn documents_in(directory: &str) -> impl Iterator<Item = PathBuf> {
    let paths = Path::new(ROOT).join(directory).read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "md"))
}

/// The text of a file, by its path from the root.
fn read(path: &str) -> String {
    std::fs::read_to_string(Path::new(ROOT).join(path)).unwrap()
}
