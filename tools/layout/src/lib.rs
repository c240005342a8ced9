//! Tests of the tree's shape: which crate may use which, and which file may import which.

#![cfg(test)]

mod imports;
mod layers;

/// Cargo runs a crate's tests in that crate's directory.
const ROOT: &str = "../..";

/// The directories in `parent`, which is under the root.
fn crates_in(parent: &str) -> Vec<std::path::PathBuf> {
    let entries = std::path::Path::new(ROOT).join(parent).read_dir().unwrap();
    entries.map(|entry| entry.unwrap().path()).filter(|path| path.join("Cargo.toml").exists()).collect()
}
