//! Copies tables from recorded scenes, under one snapshot or as one range. A piece lasts for a whole step, so that step
//! falls within it.

use std::collections::BTreeMap;

use freshet_pgwal::event::Tid;
use freshet_translate::copies::{CopiedRows, Extent, Measure};
use freshet_translate::pgoutput::{Datum, Oid, Row};
use freshet_translate::schema::TableSchema;
use freshet_translate::{Codec, CopySnapshot, Layout, Replicated, Scratch, Translator, WalReader};
use freshet_types::{Lsn, Run, TableId};

use super::recording::Scene;

#[derive(Default)]
pub struct Copier {
    /// For each id and version of a table that has needed a copy, those who were then writing it.
    awaited: BTreeMap<(TableId, u64), Vec<String>>,
    pieces: Vec<Piece>,
}

struct Piece {
    oid: Oid,
    id: TableId,
    /// `None` once they have been committed.
    rows: Option<CopiedRows>,
    kept_at: Lsn,
    /// If the copy is in ranges, what the piece reads, and by which schema.
    range: Option<(Extent, TableSchema)>,
}

impl Copier {
    fn must_wait(&mut self, table: &Replicated, translator: &Translator, reader: &WalReader, scene: &Scene) -> bool {
        let is_missed = |xids: &[_]| {
            xids.is_empty() || xids.iter().any(|&xid| reader.may_have_missed(table.schema.oid, xid, translator))
        };
        let missed = scene.activity.writers.iter().filter(|(oid, _, xids)| *oid == table.schema.oid && is_missed(xids));
        let missed = Vec::from_iter(missed.map(|(_, holder, _)| holder.clone()));
        let awaited = self.awaited.entry((table.id, table.version)).or_insert_with(|| missed.clone());
        awaited.retain(|holder| missed.contains(holder));
        !awaited.is_empty()
    }

    /// Takes each copy in ranges a step further. The stream must have come to the scene.
    pub fn read_ranges(&mut self, translator: &mut Translator, reader: &WalReader, scene: &Scene, kept_at: Lsn) {
        for table in Vec::from_iter(translator.log.unsettled_tables().filter(|it| it.transition.is_none()).cloned()) {
            let (oid, id) = (table.schema.oid, table.id);
            let Some(mut copy) = table.ranged_copy().filter(|copy| !copy.is_recount()).cloned() else { continue };
            if self.pieces.iter().any(|piece| piece.id == id) || !scene.tables.contains_key(&table.schema.table) {
                continue;
            }
            if copy.measure().is_none() {
                if self.must_wait(&table, translator, reader, scene) {
                    continue;
                }
                copy.keep_measure(Measure { pages: 1, oldest_xid: 0 });
                translator.tables.save_ranges(&mut translator.log, oid, copy.clone());
            }
            let (mut rows, changes) = (CopiedRows::new(vec![id]), encode(&table.schema, id, scene));
            if !changes.is_empty() {
                rows.add(&mut translator.log, Run::pack(&changes).unwrap());
            }
            let range = Some((copy.next(&[], 1).expect("it is not whole"), table.schema));
            self.pieces.push(Piece { oid, id, rows: Some(rows), kept_at, range });
        }
    }

    /// Starts each copy under one snapshot that can start. It is kept once the stream has passed `kept_at`.
    pub fn start(
        &mut self,
        translator: &mut Translator,
        reader: &WalReader,
        scene: &Scene,
        next_reading: u64,
        kept_at: Lsn,
    ) {
        let Translator { log, tables, .. } = &mut *translator;
        // The model of a replica counts no rows, so a count is taken to find that they differ.
        let recounted = log.unsettled_tables().filter(|it| it.is_being_recounted());
        for oid in Vec::from_iter(recounted.map(|table| table.schema.oid)) {
            tables.recopy(log, oid, "its rows do not add up".into());
        }
        log.commit_catalog();
        for table in Vec::from_iter(log.unsettled_tables().filter(|it| tables.awaits_copy(log, it)).cloned()) {
            let oid = table.schema.oid;
            if self.must_wait(&table, translator, reader, scene) {
                continue;
            }
            let snapshot = CopySnapshot::OnPrimary(scene.activity.snapshot.clone());
            let Some(id) = translator.begin_copy(oid, snapshot, next_reading) else { continue };
            translator.log.commit_catalog();
            let (mut rows, changes) = (CopiedRows::new(vec![id]), encode(&table.schema, id, scene));
            if !changes.is_empty() {
                rows.add(&mut translator.log, Run::pack(&changes).unwrap());
            }
            self.pieces.push(Piece { oid, id, rows: Some(rows), kept_at, range: None });
        }
    }

    /// Drops the copies that have been given up, and ends those that the stream has passed.
    pub fn keep(&mut self, translator: &mut Translator) {
        self.pieces.retain_mut(|Piece { oid, id, rows, kept_at, range }| {
            let has_columns =
                |(_, schema): &(_, TableSchema)| schema.columns == translator.log.catalog().tables[oid].schema.columns;
            if !(translator.tables.is_copying(&translator.log, *oid, *id) && range.iter().all(has_columns)) {
                rows.take().into_iter().for_each(|rows| rows.abort(&mut translator.log));
                return false;
            }
            if let Some(rows) = rows.take_if(|_| *kept_at <= translator.log.source_position().passed) {
                rows.commit(&mut translator.log);
                if let Some((extent, _)) = range {
                    let mut copy = translator.log.catalog().tables[oid].ranged_copy().unwrap().clone();
                    copy.keep(extent);
                    // These stories count no copy.
                    if copy.next(&[], 1) == Some(Extent::Count) {
                        copy.keep(&Extent::Count);
                    }
                    if !copy.is_whole() {
                        translator.tables.save_ranges(&mut translator.log, *oid, copy);
                        return false;
                    }
                }
            }
            let is_whole = rows.is_none() && !translator.has_held_rows(*id);
            if is_whole {
                translator.tables.finish_copy(&mut translator.log, *oid, 0);
            }
            !is_whole
        });
        translator.log.try_to_finish_copy_of_all();
    }
}

fn encode(schema: &TableSchema, id: TableId, scene: &Scene) -> Vec<u8> {
    let (codec, mut scratch, mut changes) = (Codec::new(&Layout::of(schema)), Scratch::default(), Vec::new());
    for texts in &scene.tables[&schema.table] {
        let row = Row::from_iter(
            texts[1..].iter().map(|it| it.as_ref().map_or(Datum::Null, |it| Datum::Text(it.as_bytes()))),
        );
        if schema.is_keyed_by_place() {
            let place = Tid::parse(texts[0].as_ref().unwrap().as_bytes()).unwrap();
            codec.copied_at(id, place, &row, &mut scratch, &mut changes).unwrap();
        } else {
            codec.copied(id, &row, &mut scratch, &mut changes).unwrap();
        }
    }
    changes
}
