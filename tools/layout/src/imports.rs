//! No two files of a crate import each other, and no longer cycle of imports appears or grows. An import counts
//! for the file that defines the name, even when it goes through a `pub use` elsewhere. Imports between a module
//! and one inside it do not count.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use syn::visit::{self, Visit};
use syn::{ItemMod, ItemUse, UseTree};

use crate::{crates_in, read};

/// From the crate's root, as in `["spool", "index"]`.
type ModulePath = Vec<String>;

/// The paths that one file mentions, as they are written.
#[derive(Default)]
struct Mentions {
    paths: Vec<Vec<String>>,
    /// The names that its `use` items bring in.
    names: BTreeMap<String, Vec<String>>,
}

impl Mentions {
    fn note(&mut self, mut path: Vec<String>, tree: &UseTree) {
        let (last, name) = match tree {
            UseTree::Path(inner) => return self.note([path, vec![inner.ident.to_string()]].concat(), &inner.tree),
            UseTree::Group(group) => return group.items.iter().for_each(|item| self.note(path.clone(), item)),
            UseTree::Glob(_) => return self.paths.push(path),
            UseTree::Name(it) => (&it.ident, &it.ident),
            UseTree::Rename(it) => (&it.ident, &it.rename),
        };
        path.push(last.to_string());
        self.names.insert(name.to_string(), path.clone());
        self.paths.push(path);
    }
}

impl Visit<'_> for Mentions {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.note(Vec::new(), &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        if path.segments[0].ident == "crate" || path.segments[0].ident == "super" {
            self.paths.push(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        }
        visit::visit_path(self, path);
    }

    /// A module within a file holds its tests, or a few constants.
    fn visit_item_mod(&mut self, _: &ItemMod) {}
}

#[derive(Default)]
struct Crate(BTreeMap<ModulePath, Mentions>);

impl Crate {
    fn add(&mut self, module: ModulePath, source: &str) {
        self.0.entry(module).or_default().visit_file(&syn::parse_file(source).unwrap());
    }

    fn add_directory(&mut self, dir: &Path, module: &[String]) {
        for path in dir.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            let name = path.file_stem().unwrap().to_str().unwrap();
            let inner = [module, &[name.to_owned()]].concat();
            if path.is_dir() {
                self.add_directory(&path, &inner);
            } else if path.extension().is_some_and(|extension| extension == "rs") {
                let is_parent = ["lib", "main", "mod"].contains(&name);
                self.add(if is_parent { module.to_vec() } else { inner }, &fs::read_to_string(&path).unwrap());
            }
        }
    }

    /// The file that defines what `path` means in `from`. For another crate's name that is `from` itself.
    fn resolve(&self, from: &[String], path: &[String]) -> ModulePath {
        let mut at = from.to_vec();
        for (index, name) in path.iter().enumerate() {
            let inner = [&at, &path[index..=index]].concat();
            match name.as_str() {
                "crate" => at.clear(),
                "super" => drop(at.pop()),
                "self" => {}
                _ if self.0.contains_key(&inner) => at = inner,
                _ => {
                    let passed_on = self.0.get(&at).and_then(|file| file.names.get(name)).filter(|_| at != from);
                    return passed_on.map_or(at.clone(), |path| self.resolve(&at, path));
                }
            }
        }
        at
    }

    /// Each file, with the files that it imports.
    fn imports(&self) -> Graph {
        let of_file = |(from, file): (&ModulePath, &Mentions)| {
            let imported = file.paths.iter().map(|path| self.resolve(from, path));
            let unrelated = imported.filter(|to| !to.starts_with(from) && !from.starts_with(to));
            (from.join("::"), unrelated.map(|to| to.join("::")).collect())
        };
        Graph(self.0.iter().map(of_file).collect())
    }
}

struct Graph(BTreeMap<String, BTreeSet<String>>);

impl Graph {
    fn imported_by(&self, file: &str) -> impl Iterator<Item = &str> {
        self.0.get(file).into_iter().flatten().map(String::as_str)
    }

    fn mutual_imports(&self) -> Vec<String> {
        let pairs = self.0.keys().flat_map(|from| self.imported_by(from).map(move |to| (from.as_str(), to)));
        let mutual = pairs.filter(|&(from, to)| from < to && self.imported_by(to).any(|it| it == from));
        mutual.map(|(from, to)| format!("{from} and {to}")).collect()
    }

    /// The files that `file` imports, directly or not.
    fn reached_from(&self, file: &str) -> BTreeSet<&str> {
        let (mut reached, mut pending) = (BTreeSet::new(), Vec::from_iter(self.imported_by(file)));
        while let Some(next) = pending.pop() {
            if reached.insert(next) {
                pending.extend(self.imported_by(next));
            }
        }
        reached
    }

    /// The strongly connected components: each is all the files that reach one another.
    fn cycles(&self) -> BTreeSet<BTreeSet<&str>> {
        let reached = BTreeMap::from_iter(self.0.keys().map(|file| (file.as_str(), self.reached_from(file))));
        let around = |file: &str| {
            let leads_back = |other: &&str| reached.get(other).is_some_and(|theirs| theirs.contains(file));
            BTreeSet::from_iter(reached[file].iter().copied().filter(leads_back))
        };
        self.0.keys().map(|file| around(file)).filter(|cycle| !cycle.is_empty()).collect()
    }
}

/// The imports within each crate, by its name.
static CRATES: LazyLock<Vec<(String, Graph)>> = LazyLock::new(|| {
    let dirs = ["crates", "tools"].into_iter().flat_map(crates_in).filter(|dir| dir.join("src").exists());
    let of_crate = |dir: PathBuf| {
        let mut files = Crate::default();
        files.add_directory(&dir.join("src"), &[]);
        (dir.file_name().unwrap().to_str().unwrap().to_owned(), files.imports())
    };
    dirs.map(of_crate).collect()
});

/// The cycles of `graph` that lie within none of those that `known` lists for the crate `name`.
fn unknown_cycles(name: &str, graph: &Graph, known: &str) -> Vec<String> {
    let lists = known.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    let known = Vec::from_iter(lists.map(|list| BTreeSet::from_iter(list.split(' '))));
    let unknown = graph.cycles().into_iter().filter(|cycle| !known.iter().any(|it| cycle.is_subset(it)));
    unknown.map(|cycle| format!("{name}: {}", Vec::from_iter(cycle).join(" "))).collect()
}

#[test]
fn no_two_files_import_each_other() {
    let pairs = CRATES.iter().flat_map(|(name, graph)| graph.mutual_imports().into_iter().map(move |it| (name, it)));
    let found = Vec::from_iter(pairs.map(|(name, pair)| format!("{name}: {pair}")));
    assert!(found.is_empty(), "move what both need to a third file: {found:#?}");
}

#[test]
fn no_cycle_of_imports_is_new_or_has_grown() {
    let known = read("tools/layout/cycles.txt");
    let found = Vec::from_iter(CRATES.iter().flat_map(|(name, graph)| unknown_cycles(name, graph, &known)));
    assert!(found.is_empty(), "these files import each other in a ring that tools/layout/cycles.txt lacks: {found:#?}");
}

#[test]
fn a_cycle_may_shrink_but_not_grow() {
    let mut files = Crate::default();
    for (file, next) in [("hen", "egg"), ("egg", "chick"), ("chick", "hen"), ("fox", "hen")] {
        files.add(vec![file.into()], &format!("use crate::{next}::*;"));
    }
    let unknown = |known| unknown_cycles("farm", &files.imports(), known);
    assert_eq!(unknown("farm: chick egg hen rooster"), [""; 0]);
    assert_eq!(unknown("farm: egg hen\nzoo: chick egg hen"), ["farm: chick egg hen"]);
}

#[test]
fn an_import_is_seen_through_the_parent_that_passes_it_on() {
    let mut files = Crate::default();
    files.add(Vec::new(), "pub use hen::Hen; struct Farm;");
    files.add(vec!["hen".into()], "use crate::{Farm, egg::Egg};");
    files.add(vec!["egg".into()], "fn hatch() -> super::Hen {}");
    assert_eq!(files.imports().mutual_imports(), ["egg and hen"]);
}
