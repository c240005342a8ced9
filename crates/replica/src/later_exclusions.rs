//! A [kept copy](crate::kept_copies) has what was replicated when it was made, and only a person may take anything from it.
//! What has been excluded since is hidden instead. The replica leaves its latest protections in each copy, and
//! [salvage](crate::salvage) refuses the tables and columns that those name.
//!
//! A restore may have given an oid out again, and a table may be gone. So a name counts as well as a number, and too
//! much is hidden rather than too little.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use freshet_env::Env;
use freshet_log::control;
use freshet_store::{Snapshot, Store};
use freshet_types::database::View;
use freshet_types::mirror::Mirror;
use freshet_types::protections::Protections;
use freshet_types::{Fault, SqlResult, Table, TableState};
use tokio::time::sleep;
use tracing::{debug, warn};

use crate::kept_copies::{digest_of_protections, protections};
use crate::narrow_store::{Exclusions, leave_out_excluded_columns};
use crate::node::Node;

/// A control file in a copy. It is there only if the stream has excluded something.
const FILE: &str = "exclusions";
const LOOK_PERIOD: Duration = Duration::from_millis(500);
const REMEDY: &str = "start --salvage with --lift-exclusions to read it";

/// Keeps each copy's file up to date.
pub(crate) async fn tend(node: &Node) -> Infallible {
    let mut told = None;
    loop {
        node.kept_copies.until_there_are_some().await;
        let view = Some(node.parts.read()).filter(|parts| parts.is_ready).and_then(|parts| parts.newest_shown());
        if let Some(view) = view {
            let now = Some((digest_of_protections(&view).unwrap_or_default(), node.kept_copies.list_both_shelves()));
            if now != told {
                match tell_copies(node, &view) {
                    Ok(()) => told = now,
                    Err(error) => debug!("a copy has yet to be told what is excluded: {error}"),
                }
            }
        }
        sleep(LOOK_PERIOD).await;
    }
}

fn tell_copies(node: &Node, view: &Snapshot) -> SqlResult<()> {
    let Some(latest) = protections(view)? else { return Ok(()) };
    let excludes_anything = !latest.choices.excluded.is_empty() || !latest.choices.excluded_columns.is_empty();
    let latest = excludes_anything.then_some(Protections { server_start: None, ..latest });
    let tell = |copy: &Path| match (read(&node.env, copy), &latest) {
        (Ok(known), _) if known == latest => Ok(()),
        (_, Some(latest)) => control::write(&node.env, &copy.join(FILE), latest),
        (_, None) => control::remove(&node.env, &copy.join(FILE)),
    };
    // One that cannot be written does not hold up the others.
    Ok(node.kept_copies.list_both_shelves().iter().map(|copy| tell(copy)).fold(Ok(()), Result::and)?)
}

fn read(env: &Env, copy: &Path) -> Result<Option<Protections>, Fault> {
    control::read(env, &copy.join(FILE))
}

/// Hides what the copy that `node` serves has been told to, unless the operator has lifted that.
pub(crate) fn hide(node: &Node, store: &Store, view: &Snapshot) -> Result<(), Fault> {
    if node.options.lifts_exclusions {
        return Ok(());
    }
    let unknown = |why: &dyn std::fmt::Display| Fault::Setup(format!("cannot tell what is excluded: {why}; {REMEDY}"));
    let Some(latest) = read(&node.env, &node.options.data).map_err(|fault| unknown(&fault))? else { return Ok(()) };
    let amended = amended_tables(view, &latest).map_err(|error| unknown(&error))?;
    amended
        .iter()
        .for_each(|table| warn!("some or all of {} has been excluded since, and is hidden; {REMEDY}", table.name));
    store.amend_definitions(amended);
    Ok(())
}

/// The definitions that must differ from the view's.
fn amended_tables(view: &Snapshot, latest: &Protections) -> SqlResult<Vec<Table>> {
    let mut tables = BTreeMap::new();
    for table in view.tables()? {
        tables.insert(table.name.clone(), (Mirror::table_oid(table.id, view)?, table));
    }
    let is_excluded = |name, oid: Option<u32>| {
        latest.choices.excluded.contains(name) || oid.is_some_and(|it| latest.kept_off.has_table(it))
    };
    let mut next =
        Vec::from_iter(tables.iter().filter(|(name, (oid, _))| is_excluded(*name, *oid)).map(|(name, _)| name));
    let mut excluded = BTreeSet::new();
    while let Some(name) = next.pop() {
        if excluded.insert(name) {
            next.extend(tables.get(name).into_iter().flat_map(|(_, table)| &table.children));
        }
    }
    let amend = |(oid, table): &(Option<u32>, Arc<Table>)| {
        let mut narrow = Table::clone(table);
        leave_out_excluded_columns(&mut narrow, &Exclusions::of_unknown_table(*oid, latest));
        // The rows stay under their keys, so the key must stay too.
        let place = |&old: &usize| narrow.columns.iter().position(|column| column.name == table.columns[old].name);
        match table.primary_key.iter().map(place).collect() {
            Some(primary_key) if !excluded.contains(&table.name) => {
                (narrow.columns.len() < table.columns.len()).then_some(Table { primary_key, ..narrow })
            }
            _ => {
                let (reason, remedy) = ("it has been excluded since this copy was made".into(), REMEDY.into());
                Some(Table { state: TableState::SetAside { reason, remedy }, ..Table::clone(table) })
            }
        }
    };
    Ok(tables.values().filter(|(_, table)| table.state == TableState::Streaming).filter_map(amend).collect())
}
