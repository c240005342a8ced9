//! Each release has a version of its own. Indexes on expressions and the bookmarks of open jobs go by that version,
//! so a release that kept its predecessor's would trust entries that a mended function no longer gives.

use crate::read;

type Version = [u32; 3];

/// The changelog's headings, the newest first. Each is a version and its commit, as in `## 0.1.0 (1c593c10)`.
fn releases() -> Vec<(Version, String)> {
    let release = |heading: &str| {
        let (version, commit) = heading.strip_suffix(')')?.split_once(" (")?;
        Some((parse(version)?, commit.to_owned()))
    };
    let changelog = read("CHANGELOG.md");
    let headings = changelog.lines().filter_map(|line| line.strip_prefix("## "));
    headings.map(|it| release(it).unwrap_or_else(|| panic!("{it:?} is not `VERSION (COMMIT)`"))).collect()
}

fn parse(version: &str) -> Option<Version> {
    version.split('.').map(|part| part.parse().ok()).collect::<Option<Vec<u32>>>()?.try_into().ok()
}

#[test]
fn the_changelog_has_each_release_that_upgrades_are_tried_from() {
    let makefile = read("Makefile");
    let listed = makefile.lines().find_map(|line| line.strip_prefix("RELEASES := ")).unwrap();
    let expected = Vec::from_iter(["unreleased"].into_iter().chain(listed.split(' ').rev()));
    assert_eq!(Vec::from_iter(releases().into_iter().map(|(_, commit)| commit)), expected);
}

#[test]
fn the_package_has_a_version_that_no_release_has_had() {
    let (present, releases) = (parse(env!("CARGO_PKG_VERSION")).unwrap(), releases());
    assert_eq!(releases[0].0, present, "the changelog opens with the package's version");
    for (version, commit) in &releases[1..] {
        assert!(*version < present, "{commit} was released as {version:?}: raise the version in Cargo.toml");
    }
}
