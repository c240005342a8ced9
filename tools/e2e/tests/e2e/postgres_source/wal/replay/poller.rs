//! Makes readings of the catalog from recorded scenes, as the decoder's poller does from a server.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_translate::access_paths::AccessPaths;
use freshet_translate::choices::Choices;
use freshet_translate::judge::{Judge, Precedent, Rules};
use freshet_translate::pgoutput::Oid;
use freshet_translate::schema::TableSchema;
use freshet_translate::system_catalog::SystemCatalog;
use freshet_translate::{Catalog, Moment, OverridesReading, Readings, SchemaChange, Seen, Sign, Stretch};
use serde_json::json;

use super::recording::{Recording, Scene};

/// Those of a decoder that reads the physical WAL, and has no other flag.
pub fn choices() -> Choices {
    Choices { reads_wal: true, heeds_row_security: true, follows_policies: true, ..Choices::default() }
}

/// A judge for the superuser that `initdb` has made.
pub fn new_judge(recording: &Recording) -> Judge {
    let facts = json!({
        "major_version": recording.major_version, "database": recording.format.database, "user": 10, "keywords": [],
        "money_locale": "C", "amounts": ["", ""], "is_little_endian": cfg!(target_endian = "little"),
    });
    let rules = Rules::new(choices(), Arc::default(), &[], &[], "", str::to_owned);
    Judge::new(rules, serde_json::from_value(facts).unwrap(), Precedent::default())
}

pub struct Poller {
    judge: Judge,
    pub tables: BTreeMap<Oid, (TableSchema, Arc<AccessPaths>)>,
    /// `None` before the first reading.
    catalog: Option<Arc<SystemCatalog>>,
    pub moment: Moment,
}

impl Poller {
    /// Its first reading has all that differs from the `known` tables.
    pub fn new(recording: &Recording, known: &Catalog) -> Poller {
        let (mut judge, mut tables) = (new_judge(recording), BTreeMap::new());
        for (&oid, table) in known.tables.iter().filter(|(_, it)| it.transition.as_ref().is_none_or(|it| !it.is_drop)) {
            judge.remember(oid, Some(&table.schema));
            tables.insert(oid, (table.schema.clone(), table.access_paths.clone()));
        }
        Poller { judge, tables, catalog: None, moment: Moment::default() }
    }

    /// Reads the scene's catalog. Once that `is_followed` in the WAL, a reading says nothing of tables.
    pub fn read(&mut self, scene: &Scene, is_followed: bool) -> Readings {
        let (since, snapshot, mut readings) = (self.moment.clone(), &scene.activity.snapshot, Readings::default());
        let stretch = Stretch { since, until: scene.end, seen: Seen::OnPrimary(snapshot.clone()), sign: Sign::Clear };
        if is_followed {
            readings.of_overrides.push(OverridesReading { stretch, overrides: None });
        } else {
            if self.catalog.replace(scene.catalog.clone()).is_none_or(|last| !Arc::ptr_eq(&last, &scene.catalog)) {
                readings.push_stretch(stretch.clone());
                readings.push(self.change(scene));
            }
            readings.up_to_latest_whole = Some(stretch);
        }
        self.moment = Moment { number: self.moment.number + 1, flushed: scene.end, snapshot: snapshot.clone() };
        Readings { latest: self.moment.clone(), latest_whole: self.moment.clone(), ..readings }
    }

    fn change(&mut self, scene: &Scene) -> SchemaChange {
        let (view, mut schemas, mut access_paths) = (scene.catalog.view(), BTreeMap::new(), BTreeMap::new());
        let mut oids = self.judge.all(view);
        oids.extend(self.tables.keys());
        let mut judging = self.judge.at(view);
        for oid in oids {
            let ((old_schema, old_paths), schema) = (self.tables.remove(&oid).unzip(), judging.table(oid));
            let paths = Arc::new(schema.as_ref().map(|schema| judging.access_paths(schema)).unwrap_or_default());
            access_paths.extend((old_paths.unwrap_or_default() != paths).then(|| (oid, paths.clone())));
            schemas.extend((old_schema != schema).then(|| (oid, schema.clone())));
            self.tables.extend(schema.map(|schema| (oid, (schema, paths))));
        }
        schemas.iter().for_each(|(&oid, schema)| self.judge.remember(oid, schema.as_ref()));
        SchemaChange {
            circumstances: Default::default(),
            since: self.moment.clone(),
            until: scene.end,
            landmark: None,
            schemas,
            overrides: None,
            rights: Default::default(),
            access_paths,
            is_of_paths_alone: false,
        }
    }
}
