//! `records.frame` is the payload of a frame with every kind of record and of change.

use std::collections::HashSet;
use std::fs;
use std::mem::discriminant;
use std::path::Path;

use freshet_types::{
    Change, Checksum, DISK_VERSION, Frame, FrameBuilder, Lsn, Malformed, Op, Progress, Record, Run, SourceCommit,
    Table, TableId, Timestamp, WIRE_VERSION, Xid,
};

use super::messages::bytes_of;
use super::{RELEASED, SAMPLED, is_recording, samples};

const FILE: &str = "records.frame";
const OPS: [Op; 10] = {
    use Op::*;
    [Insert, Update, Delete, Lock, Copied, Partial, Moved, Increment, Decrement, Total]
};

fn records() -> Vec<Record> {
    let mut changes = Vec::new();
    OPS.into_iter().for_each(|op| Change { op, table: TableId(5), key: b"key", row: &[7; 50] }.encode(&mut changes));
    let (xid, last) = (Xid(Lsn(900)), Progress { through: Lsn(950), checksum: Checksum(12345) });
    let source = |xid, at| Some(SourceCommit { xid, time: Timestamp(1_000_000 + at), end: Lsn(at) });
    vec![
        Record::Commit { changes: changes.clone().into(), source: None },
        Record::Begin,
        Record::Changes { xid, run: Run::pack(&changes).unwrap() },
        Record::Cut { xid, from: Lsn(920), checksum: Checksum(678) },
        Record::StreamCommit { xid, last, source: None },
        Record::StreamAbort { xid },
        Record::Heartbeat { time: Timestamp(1_000_000) },
        Record::Running { open: vec![(xid, last)] },
        Record::Epoch { after: Lsn(990), kept: Vec::new() },
        Record::Term { id: 77, kept: Vec::new() },
        Record::Commit { changes: changes.into(), source: source(800, 5_000) },
        Record::StreamCommit { xid, last, source: source(799, 5_040) },
        Record::Epoch { after: Lsn(990), kept: vec![xid] },
        Record::Term { id: 77, kept: vec![xid] },
        Record::Bookmark { xid, state: "state".into() },
    ]
}

fn decode(payload: Vec<u8>) -> Result<Vec<Record>, Malformed> {
    let frame = Frame { start: Lsn::FIRST, end: Lsn::MAX, payload: payload.into() };
    Ok(frame.records()?.into_iter().map(|located| located.record).collect())
}

/// Another release of zstd may pack the same changes differently.
fn repacked(record: Record) -> Record {
    match record {
        Record::Changes { xid, run } => Record::Changes { xid, run: Run::pack(&run.unpack().unwrap()).unwrap() },
        other => other,
    }
}

#[test]
fn every_record_reads_as_it_did() {
    if is_recording() {
        let mut frame = FrameBuilder::new(Lsn::FIRST);
        records().iter().for_each(|record| _ = frame.append(record));
        fs::write(samples("wire", WIRE_VERSION).join(FILE), frame.finish().compressed().payload).unwrap();
    }
    // Records are stored too, so those of every release must still be read.
    for &version in RELEASED.iter().chain([&WIRE_VERSION]) {
        let read = decode(fs::read(samples("wire", version).join(FILE)).unwrap()).unwrap();
        let read: Vec<Record> = read.into_iter().map(repacked).collect();
        let known = if version == WIRE_VERSION { records().len() } else { read.len() };
        assert_eq!(read, records()[..known], "in version {version}");
    }
}

#[test]
fn every_kind_of_record_and_of_change_has_a_sample() {
    // The highest bit only says that an optional field follows.
    let is_a_kind = |&tag: &u8| decode(vec![0, 0, tag]) != decode(vec![0, 0, 0]);
    let sampled: HashSet<_> = records().iter().map(discriminant).collect();
    assert_eq!(sampled.len(), (0..0x80).filter(is_a_kind).count(), "add the new record at the end of `records`");
    assert_eq!((0..=u8::MAX).filter_map(|tag| Op::try_from(tag).ok()).collect::<Vec<_>>(), OPS);
}

/// Adds the rows to a `tables.txt` that has only its line of JSON so far.
fn record_catalog_rows(path: &Path) {
    let mut text = fs::read_to_string(path).unwrap();
    if text.lines().count() == 1 {
        for table in serde_json::from_str::<Vec<Table>>(&text).unwrap() {
            text.extend(table.to_catalog_row().iter().map(|byte| format!("{byte:02x}")));
            text.push('\n');
        }
        fs::write(path, text).unwrap();
    }
}

/// `tables.txt` has a line of JSON, and then the catalog rows of those tables, with every type and kind of value.
#[test]
fn every_catalog_row_reads_as_it_did() {
    for &version in SAMPLED {
        let path = samples("disk", version).join("tables.txt");
        if is_recording() && version == DISK_VERSION {
            record_catalog_rows(&path);
        }
        let text = fs::read_to_string(path).unwrap();
        let (json, rows) = text.split_once('\n').unwrap();
        let read = rows.lines().map(|hex| Table::from_catalog_row(&bytes_of(hex)).unwrap());
        let mut tables: Vec<Table> = serde_json::from_str(json).unwrap();
        tables.iter_mut().flat_map(|table| &mut table.view).for_each(|view| view.is_of_format_7 = version == 7);
        assert_eq!(Vec::from_iter(read), tables, "in version {version}");
        for table in tables {
            assert_eq!(Table::from_catalog_row(&table.to_catalog_row()), Ok(table));
        }
    }
}
