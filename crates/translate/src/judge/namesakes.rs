//! Keeps up to date those of the [`Overrides`] that follow from names alone: the relations and
//! types that could hide another along a search path, the types that a call could name, and the names of sequences.

use std::collections::{BTreeMap, BTreeSet};

use freshet_types::name::PUBLIC;
use freshet_types::overrides::{CalledType, Overrides, looks_like_sequence};

use crate::pgoutput::Oid;
use crate::system_catalog::rows::{PG_CATALOG, PgClass, PgNamespace, PgPublication, PgPublicationRel, PgType};
use crate::system_catalog::{Touched, View};

/// Finds the namesakes in all of the catalog. `publication` is the name of the decoder's own.
pub fn find_all(overrides: &mut Overrides, view: View, publication: &str) {
    (overrides.relations, overrides.shared_names, overrides.other_names.sequences, overrides.types) =
        Default::default();
    let (mut relations, mut types) = (BTreeSet::new(), BTreeSet::new());
    view.for_each(|class: PgClass| _ = relations.insert(class.relname));
    view.for_each(|it: PgType| types.extend((can_be_hidden(&it) || can_be_called(&it)).then_some(it.typname)));
    find(overrides, view, publication, &relations, &types);
}

/// Whether [`update`] may find anything after this change.
pub fn may_have_changed(touched: &Touched) -> bool {
    let has_names = !touched.relation_names.is_empty() || !touched.type_names.is_empty();
    has_names || !touched.published.is_empty() || touched.has_renamed_schema || touched.is_everything
}

/// Finds the namesakes among only the names that a change has touched.
pub fn update(overrides: &mut Overrides, view: View, publication: &str, touched: &Touched) {
    if touched.has_renamed_schema || touched.is_everything {
        return find_all(overrides, view, publication);
    }
    let relations = relation_names(view, touched);
    overrides.relations.retain(|(_, name)| !relations.contains(name));
    overrides.shared_names.retain(|name| !relations.contains(name));
    overrides.other_names.sequences.retain(|name| !relations.contains(name));
    overrides.types.retain(|(_, name)| !touched.type_names.contains(name));
    find(overrides, view, publication, &relations, &touched.type_names);
}

/// Whether [`update`] is sure to leave the overrides as they are. This clones none of them, and with a schema for
/// each tenant they name every table.
pub fn are_kept(overrides: &Overrides, view: View, publication: &str, touched: &Touched) -> bool {
    if touched.has_renamed_schema || touched.is_everything {
        return false;
    }
    let (relations, types, mut found) = (relation_names(view, touched), &touched.type_names, Overrides::default());
    find(&mut found, view, publication, &relations, types);
    overrides.relations.iter().filter(|(_, name)| relations.contains(name)).eq(&found.relations)
        && overrides.shared_names.intersection(&relations).eq(&found.shared_names)
        && overrides.other_names.sequences.intersection(&relations).eq(&found.other_names.sequences)
        && overrides.types.iter().filter(|(_, name)| types.contains(name)).eq(&found.types)
}

fn relation_names(view: View, touched: &Touched) -> BTreeSet<String> {
    let published = touched.published.iter().filter_map(|&oid| Some(view.get::<PgClass>(oid)?.relname));
    touched.relation_names.iter().cloned().chain(published).collect()
}

fn can_be_hidden(it: &PgType) -> bool {
    matches!(it.typtype, b'e' | b'd')
        || it.typname == "citext"
        || it.typnamespace == PG_CATALOG && it.typcategory != b'A'
}

/// Whether PostgreSQL's `FuncNameAsType` takes a call by its name for a cast. Replicas know the built-in types anyway.
fn can_be_called(it: &PgType) -> bool {
    it.typnamespace != PG_CATALOG && it.typrelid == 0 && !it.is_array()
}

fn find(
    overrides: &mut Overrides,
    view: View,
    publication: &str,
    relation_names: &BTreeSet<String>,
    type_names: &BTreeSet<String>,
) {
    let (mut schemas, mut ours) = (BTreeMap::new(), None);
    let mut schema = |oid: Oid| -> String {
        schemas.entry(oid).or_insert_with(|| view.get::<PgNamespace>(oid).unwrap_or_default().nspname).clone()
    };
    view.for_each(|it: PgPublication| ours = ours.or((it.pubname == publication).then_some(it.oid)));
    // Replicas have these tables, and so know of them anyway.
    let is_published = |oid| view.of::<PgPublicationRel>(oid).iter().any(|it| Some(it.prpubid) == ours);
    for name in relation_names {
        let namesakes = view.relations_named(name);
        if !looks_like_sequence(name) && namesakes.iter().any(|class| class.relkind == b'S') {
            overrides.other_names.sequences.insert(name.clone());
        }
        if namesakes.len() < 2 {
            continue;
        }
        if namesakes.iter().any(|class| b"rpvm".contains(&class.relkind)) {
            let unpublished = namesakes.iter().filter(|class| ours.is_none() || !is_published(class.oid));
            overrides.relations.extend(unpublished.map(|class| (schema(class.relnamespace), name.clone())));
        }
        let schemas = namesakes.iter().map(|class| schema(class.relnamespace));
        let of_users: Vec<_> = schemas.filter(|it| !it.starts_with("pg_") && it != "information_schema").collect();
        if of_users.len() > 1 && of_users.iter().any(|schema| schema == PUBLIC) {
            overrides.shared_names.insert(name.clone());
        }
    }
    for namesakes in type_names.iter().map(|name| view.types_named(name)) {
        for it in namesakes.iter().filter(|it| can_be_called(it)) {
            let (schema, is_only_parsed) = (&*schema(it.typnamespace), b"erm".contains(&it.typtype));
            if schema != "information_schema" {
                overrides.types.insert((CalledType { schema, is_only_parsed }.to_place(), it.typname.clone()));
            }
        }
        if namesakes.len() > 1 && namesakes.iter().any(can_be_hidden) {
            overrides.types.extend(namesakes.into_iter().map(|it| (schema(it.typnamespace), it.typname)));
        }
    }
}
