//! The tour's table of crates is the rule: a crate depends only on crates in the layers below its own.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use crate::{ROOT, crates_in};

/// Each crate's direct dependencies, by their names without `freshet-`. Those of tests are left out.
type Dependencies = BTreeMap<String, BTreeSet<String>>;

/// Each crate's layer, from the table's rows: `| 3 | `name` | …`.
fn layers() -> BTreeMap<String, u32> {
    let tour = fs::read_to_string(format!("{ROOT}/docs/architecture.md")).unwrap();
    let row = |line: &str| {
        let mut cells = line.split('|').skip(1).map(str::trim);
        let layer = cells.next()?.parse().ok()?;
        Some((cells.next()?.trim_matches('`').to_owned(), layer))
    };
    tour.split_once("## The crates").unwrap().1.lines().filter_map(row).collect()
}

fn dependencies(parent: &str) -> Dependencies {
    let read = |dir: std::path::PathBuf| {
        let manifest: toml::Table = fs::read_to_string(dir.join("Cargo.toml")).unwrap().parse().unwrap();
        let names = manifest.get("dependencies").into_iter().flat_map(|it| it.as_table().unwrap().keys());
        let names = names.map(|name| name.trim_start_matches("freshet-").to_owned()).collect();
        (dir.file_name().unwrap().to_str().unwrap().to_owned(), names)
    };
    crates_in(parent).into_iter().map(read).collect()
}

fn against_the_layers(dependencies: &Dependencies) -> Vec<String> {
    let layers = layers();
    let pairs = dependencies.iter().flat_map(|(user, used)| used.iter().map(move |used| (user, used)));
    let wrong = pairs.filter(|(user, used)| layers.get(*used).is_some_and(|layer| *layer >= layers[*user]));
    wrong.map(|(user, used)| format!("{user} depends on {used}")).collect()
}

fn users_of(name: &str) -> Vec<String> {
    dependencies("crates").into_iter().filter(|(_, used)| used.contains(name)).map(|(user, _)| user).collect()
}

#[test]
fn the_tour_lists_every_crate_and_no_other() {
    assert_eq!(Vec::from_iter(layers().keys()), Vec::from_iter(dependencies("crates").keys()));
}

#[test]
fn a_crate_depends_only_on_lower_layers() {
    let mut dependencies = dependencies("crates");
    assert_eq!(against_the_layers(&dependencies), [""; 0]);

    dependencies.get_mut("replica").unwrap().insert("primary".into());
    assert_eq!(against_the_layers(&dependencies), ["replica depends on primary"], "the check can fail");
}

#[test]
fn the_two_large_libraries_have_one_user_each() {
    assert_eq!(users_of("datafusion"), ["query"]);
    assert_eq!(users_of("rust-rocksdb"), ["store"]);
}

#[test]
fn the_product_uses_no_tool_but_the_load_generator_behind_two_commands() {
    for tool in dependencies("tools").into_keys() {
        let allowed: &[&str] = if tool == "bench" { &["freshet"] } else { &[] };
        assert_eq!(users_of(&tool), allowed, "{tool}");
    }
}
