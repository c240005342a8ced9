//! No two files of a crate import each other, unless one is a module inside the other. An import counts for
//! the file that defines the name, even when it goes through a `pub use` elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use syn::visit::{self, Visit};
use syn::{ItemMod, ItemUse, UseTree};

use crate::crates_in;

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

    fn mutual_imports(&self) -> Vec<String> {
        let each = self.0.iter().flat_map(|(from, file)| file.paths.iter().map(move |path| (from, path)));
        let imports: BTreeSet<_> = each.map(|(from, path)| (from.clone(), self.resolve(from, path))).collect();
        let unrelated = imports.iter().filter(|(from, to)| from < to && !to.starts_with(from));
        let mutual = unrelated.filter(|(from, to)| imports.contains(&(to.clone(), from.clone())));
        mutual.map(|(from, to)| format!("{} and {}", from.join("::"), to.join("::"))).collect()
    }
}

#[test]
fn no_two_files_import_each_other() {
    let mut found = Vec::new();
    for dir in ["crates", "tools"].into_iter().flat_map(crates_in).filter(|dir| dir.join("src").exists()) {
        let mut files = Crate::default();
        files.add_directory(&dir.join("src"), &[]);
        found.extend(files.mutual_imports().into_iter().map(|pair| format!("{}: {pair}", dir.display())));
    }
    assert!(found.is_empty(), "move what both need to a third file: {found:#?}");
}

#[test]
fn an_import_is_seen_through_the_parent_that_passes_it_on() {
    let mut files = Crate::default();
    files.add(Vec::new(), "pub use hen::Hen; struct Farm;");
    files.add(vec!["hen".into()], "use crate::{Farm, egg::Egg};");
    files.add(vec!["egg".into()], "fn hatch() -> super::Hen {}");
    assert_eq!(files.mutual_imports(), ["egg and hen"]);
}
