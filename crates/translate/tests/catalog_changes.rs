//! The sequencer compares only the tables near a change. What it tells replicas must still add up
//! to the definitions of the whole catalog.

use std::collections::BTreeMap;

use freshet_translate::schema::TableSchema;
use freshet_translate::{
    Catalog, CatalogChange, Object, Place, Replicated, Rows, RowsAfter, Sequencer, Tables, catalog_patch,
};
use freshet_types::change::positioned;
use freshet_types::{Format, Lsn, Op, SourcePosition, Table, TableId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Few, so that tables often take each other's names and children.
const TABLES: u32 = 12;

/// Gives some tables other names and children, or drops them. No two are left with one name.
fn migrate(names: &mut BTreeMap<u32, u32>, dice: &mut StdRng) -> Vec<Object> {
    let mut objects = BTreeMap::new();
    for _ in 0..dice.random_range(0..4) {
        let (oid, name) = (dice.random_range(0..TABLES), dice.random_range(0..TABLES));
        names.remove(&oid);
        if names.values().any(|&taken| taken == name) {
            objects.insert(oid, Object::DroppedTable(oid));
            continue;
        }
        names.insert(oid, name);
        let children = (oid + 1..TABLES).filter(|_| dice.random_ratio(1, 6)).map(|child| (child, 1)).collect();
        let (schema, table, memberships) = ("public".into(), format!("t{name}"), vec!["all".into()]);
        let schema = TableSchema { oid, schema, table, children, file: Some(1), memberships, ..Default::default() };
        let rows = if dice.random() { RowsAfter::Kept } else { RowsAfter::Unknown("it is in doubt".into()) };
        objects.insert(oid, Object::Table { schema: Box::new(schema), rows });
    }
    objects.into_values().collect()
}

/// Applies the sequencer's untold changes to the rows of a replica's catalog.
fn tell(log: &mut Sequencer, replica: &mut BTreeMap<Vec<u8>, Table>) {
    for run in log.catalog_changes() {
        let bytes = run.unpack().unwrap();
        let changes = positioned(Lsn::FIRST, &bytes).map(|change| change.unwrap().1);
        for change in changes.filter(|change| change.table == TableId::CATALOG) {
            match change.op {
                Op::Delete => replica.remove(change.key),
                _ => replica.insert(change.key.to_vec(), Table::from_catalog_row(change.row).unwrap()),
            };
        }
    }
}

#[test]
fn what_replicas_are_told_adds_up_to_the_whole_catalog() {
    for seed in 0..200 {
        let mut log = Sequencer::new(Lsn::FIRST, Lsn::FIRST, SourcePosition::default(), Catalog::default());
        let (mut dice, mut tables) = (StdRng::seed_from_u64(seed), Tables::default());
        let (mut names, mut replica) = (BTreeMap::new(), BTreeMap::new());
        for step in 0..100 {
            let oid = dice.random_range(0..TABLES);
            match dice.random_range(0..10) {
                0 => log.catalog_mut().tables.remove(&oid),
                1 => log.table_mut(oid).into_iter().for_each(|table| table.rows = Rows::Current),
                // Ends a transition, as `Tables::advance` would, but leaves the telling to this test.
                2..6 => match log.table_mut(oid).and_then(|table| table.transition.take()) {
                    Some(transition) if transition.is_drop => log.set_table(oid, None),
                    _ => {}
                },
                _ => {
                    let place = Place::Between { after_reading: step, until: Lsn::MAX, landmark: None };
                    tables.apply(&mut log, CatalogChange { place, objects: migrate(&mut names, &mut dice) });
                }
            }
            if dice.random() {
                tell(&mut log, &mut replica);
                let whole = log.catalog().definitions().into_iter().map(|it| (Table::catalog_key(&it.name), it));
                assert_eq!(replica, whole.collect(), "seed {seed}, step {step}");
            }
        }
    }
}

#[test]
fn patches_add_up_to_the_catalog_and_are_as_small_as_their_changes() {
    const MANY: u32 = 3000;
    let table = |oid| {
        let schema = TableSchema { oid, table: format!("t{oid}"), ..Default::default() };
        Replicated::new(TableId(oid.into()), schema, Rows::Current)
    };
    let first = Catalog { tables: (0..MANY).map(|oid| (oid, table(oid))).collect(), ..Catalog::default() };
    let mut partners = catalog_patch::unpack_whole(&catalog_patch::pack_whole(&first)).unwrap();
    let mut log = Sequencer::new(Lsn::FIRST, Lsn::FIRST, SourcePosition::default(), first);
    let mut dice = StdRng::seed_from_u64(1);
    for version in 1..200 {
        for oid in [(); 3].map(|()| dice.random_range(0..MANY + 500)) {
            log.set_table(oid + 1, None);
            log.set_table(oid, Some(Replicated { version, ..table(oid) }));
        }
        if version % 3 == 0 {
            log.overrides_mut().shared_names.insert(format!("t{version}"));
        }
        let last = log.finish_frame().frame.records().unwrap().pop().unwrap();
        let freshet_types::Record::Commit { changes, .. } = last.record else { panic!("it is no source position") };
        let patch = catalog_patch::Note::of(&changes).unwrap().patch;
        assert!(patch.len() < 1000, "{} bytes", patch.len());
        partners = catalog_patch::patched(&partners, patch).unwrap();
        assert!(Format::CATALOG.encode(&partners) == Format::CATALOG.encode(log.catalog()));
        assert!(catalog_patch::patched(&partners, patch).is_err(), "a patch fits only its own catalog");
    }
}
