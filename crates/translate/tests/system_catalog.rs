//! The catalog's rows in memory, against a plain map, and what a change of them is found to touch.

use std::collections::{BTreeMap, BTreeSet};

use freshet_translate::system_catalog::rows::{PgAttribute, PgClass, PgEnum, PgInherits, PgNamespace, PgType};
use freshet_translate::system_catalog::{MissingValue, Overlay, Row, SystemCatalog, Touched, View};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const SCHEMA: u32 = 2200;
const ENUM: u32 = 19_000;

/// Its row type has the next oid.
fn table(oid: u32, column_types: &[u32]) -> Vec<Row> {
    let name = format!("table_{oid}");
    let class = PgClass { oid, relname: name.clone(), reltype: oid + 1, relfilenode: oid, ..PgClass::default() };
    let class = PgClass { relnamespace: SCHEMA, relkind: b'r', relpersistence: b'p', ..class };
    let row_type = PgType { oid: oid + 1, typname: name, typnamespace: SCHEMA, typrelid: oid, ..PgType::default() };
    let columns = (1..).zip(column_types).map(|(attnum, &atttypid)| PgAttribute {
        attrelid: oid,
        attnum,
        attname: format!("measure_{attnum}"),
        atttypid,
        ..PgAttribute::default()
    });
    [Row::PgClass(class), Row::PgType(row_type)].into_iter().chain(columns.map(Row::PgAttribute)).collect()
}

fn label(oid: u32, name: &str) -> Row {
    Row::PgEnum(PgEnum { enumtypid: ENUM, oid, enumlabel: name.into(), ..PgEnum::default() })
}

fn link(inhrelid: u32, inhparent: u32) -> Row {
    Row::PgInherits(PgInherits { inhrelid, inhparent, ..PgInherits::default() })
}

fn commit(catalog: &mut SystemCatalog, rows: &[Row]) -> Touched {
    let mut overlay = Overlay::default();
    overlay.write_all(1, [], rows);
    catalog.commit(&overlay)
}

fn catalog_of(rows: &[Row]) -> SystemCatalog {
    let mut catalog = SystemCatalog::default();
    catalog.load(&[
        Row::PgNamespace(PgNamespace { oid: SCHEMA, nspname: "public".into(), ..PgNamespace::default() }),
        Row::PgType(PgType { oid: ENUM, typnamespace: SCHEMA, typtype: b'e', ..PgType::default() }),
    ]);
    commit(&mut catalog, rows);
    catalog
}

fn assert_shows(view: View, model: &BTreeMap<u32, PgClass>) {
    let mut all = Vec::new();
    view.for_each(|class: PgClass| all.push(class));
    assert!(all.iter().eq(model.values()));
    for file in 1..4 {
        assert!(view.relations_in_file(file).iter().eq(model.values().filter(|class| class.relfilenode == file)));
    }
}

#[test]
fn rows_are_as_in_a_plain_map_through_random_writes_rollbacks_and_commits() {
    let (mut dice, mut catalog, mut model) = (StdRng::seed_from_u64(1), SystemCatalog::default(), BTreeMap::new());
    for _ in 0..30 {
        let (mut overlay, committed) = (Overlay::default(), model.clone());
        for writer in 1..5 {
            let at_savepoint = model.clone();
            for _ in 0..dice.random_range(0..200) {
                let (oid, relfilenode) = (dice.random_range(20_000..21_000), dice.random_range(1..40));
                let relname = "x".repeat(dice.random_range(1..64));
                let new = dice.random_bool(0.7).then(|| PgClass { oid, relfilenode, relname, ..PgClass::default() });
                let old = model.remove(&oid).map(Row::PgClass);
                model.extend(new.clone().map(|new| (oid, new)));
                overlay.write(writer, old.as_ref(), new.map(Row::PgClass).as_ref());
            }
            if dice.random_bool(0.3) {
                overlay.roll_back([writer]);
                model = at_savepoint;
            }
            assert_shows(catalog.view_with(&overlay), &model);
        }
        assert_shows(catalog.view(), &committed);
        let changed = model.keys().chain(committed.keys()).filter(|oid| model.get(oid) != committed.get(oid));
        assert_eq!(catalog.commit(&overlay).relations, changed.copied().collect());
        assert_shows(catalog.view(), &model);
    }
}

#[test]
fn a_change_affects_relatives_and_the_users_of_row_types_but_no_sibling() {
    let [parent, child, sibling, audit, moods] = [20_000, 20_010, 20_020, 20_030, 20_040];
    let tables = [(parent, 23), (child, 23), (sibling, 23), (audit, parent + 1), (moods, ENUM)];
    let mut catalog = catalog_of(&tables.map(|(oid, ty)| table(oid, &[ty])).concat());
    commit(&mut catalog, &[link(sibling, parent)]);
    let mut affected_by = |rows: &[Row]| commit(&mut catalog, rows).affected(catalog.view());
    assert_eq!(affected_by(&[link(child, parent)]), BTreeSet::from([parent, child, audit]));
    assert_eq!(affected_by(&table(parent, &[23, 25])), BTreeSet::from([parent, child, sibling, audit]));
    assert_eq!(affected_by(&[label(19_002, "calm")]), BTreeSet::from([moods]));
    assert_eq!(affected_by(&table(moods, &[ENUM])), BTreeSet::new());
}

#[test]
fn a_default_that_was_read_as_text_follows_its_label_through_a_swap() {
    let printed = |text: &str| MissingValue::Printed { text: text.into(), is_long: false };
    let column = |attrelid, atttypid, text| {
        let attmissingval = printed(text);
        Row::PgAttribute(PgAttribute { attrelid, attnum: 1, atttypid, attmissingval, ..PgAttribute::default() })
    };
    let rows = [label(1, "calm"), label(2, "cross"), column(20_000, ENUM, "calm"), column(20_010, 20_001, "(calm)")];
    let mut catalog = catalog_of(&[&table(20_000, &[])[..], &table(20_010, &[]), &rows].concat());
    commit(&mut catalog, &[label(1, "cross"), label(2, "calm")]);
    assert_eq!(catalog.view().of::<PgAttribute>(20_000)[0].attmissingval, printed("cross"));
    assert_eq!(catalog.view().with_outdated_defaults(), BTreeSet::from([20_010]));
}

#[test]
fn a_column_takes_a_few_bytes() {
    let mut catalog = catalog_of(&[]);
    (0..120).for_each(|number| catalog.load(&table(20_000 + 10 * number, &[23; 1500])));
    assert!(catalog.bytes() < 12 * 120 * 1500, "{} bytes", catalog.bytes());
}
