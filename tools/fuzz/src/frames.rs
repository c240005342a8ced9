//! What lies inside every log: frames, records, runs, changes and rows.

use bytes::Bytes;
use freshet_types::partial::{PartialRow, RowAssembler};
use freshet_types::wire::Cursor;
use freshet_types::{
    Change, Checksum, Column, Frame, FrameBuilder, Located, Lsn, Malformed, Numeric, Op, Progress, Record, Run, Table,
    TableId, Timestamp, Type, Value, Xid, change, row,
};

use crate::Target;

/// The input is a frame's start, its end, how much of it a follower holds, and its payload.
pub const FRAME: Target = Target {
    name: "frame",
    samples: || {
        let (commits, chunks) = story();
        let frames = commits.into_iter().chain(chunks).flat_map(|frame| [frame.clone().compressed(), frame]);
        let bytes = |frame: Frame| {
            [frame.start, frame.end, frame.start + 1]
                .iter()
                .flat_map(|lsn| lsn.0.to_le_bytes())
                .chain(frame.payload)
                .collect()
        };
        frames.map(bytes).collect()
    },
    start: || Box::new(|input| _ = open_frame(Cursor(input))),
};

/// The input is read as a row, as one with unchanged columns, and as a row of the catalog.
pub const ROW: Target = Target {
    name: "row",
    samples: || vec![sample_row(), sample_table().to_catalog_row()],
    start: || Box::new(open_row),
};

fn open_frame(mut input: Cursor) -> Result<(), Malformed> {
    let mut lsn = || input.array().map(u64::from_le_bytes).map(Lsn);
    let (start, end, held) = (lsn()?, lsn()?, lsn()?);
    let frame = Frame { start, end, payload: Bytes::copy_from_slice(input.0) };
    let records = frame.records()?;
    assert_eq!(frame.clone().compressed().records().as_ref(), Ok(&records));
    records.iter().for_each(|located| _ = open_record(located));
    if held < end {
        let rest: Vec<Located> = records.into_iter().filter(|located| located.end() > held).collect();
        assert_eq!(frame.after(held)?.records(), Ok(rest));
    }
    Ok(())
}

fn open_record(located: &Located) -> Result<(), Malformed> {
    let changes = match &located.record {
        Record::Commit { changes, .. } => changes.to_vec(),
        Record::Changes { run, .. } => run.unpack()?,
        _ => return Ok(()),
    };
    change::positioned(located.start, &changes).try_for_each(|change| change.map(|(_, change)| open_row(change.row)))
}

fn open_row(bytes: &[u8]) {
    let encoded = |values: Vec<Value>| {
        let mut out = Vec::new();
        row::encode(&values, &mut out);
        out
    };
    if let Ok(once) = row::decode(bytes).map(encoded) {
        assert_eq!(row::decode(&once).map(encoded), Ok(once));
    }
    for partial in [Op::Partial, Op::Moved].into_iter().flat_map(|op| PartialRow::decode(op, bytes)) {
        let _ = RowAssembler::new(partial).fill_from(&PartialRow { row: &sample_row(), ..PartialRow::default() });
    }
    if let Ok(table) = Table::from_catalog_row(bytes) {
        let _ = table.decode_row(&sample_row());
    }
}

fn sample_row() -> Vec<u8> {
    let values = [
        Value::Int(-7),
        Value::Null,
        Value::Bool(true),
        Value::Float(0.5),
        Value::Numeric(Numeric { digits: 1999, scale: 2 }),
        Value::Numeric(Numeric { digits: 1 << 100, scale: 0 }),
        Value::Text("Tidewater".into()),
        Value::Bytes(vec![0, 255]),
        Value::Date(9000),
        Value::Timestamp(1 << 50),
        Value::Uuid([7; 16]),
    ];
    let mut bytes = Vec::new();
    row::encode(&values, &mut bytes);
    bytes
}

fn sample_table() -> Table {
    let column = |ty| Column {
        name: "c".into(),
        ty,
        not_null: false,
        default: Some("1".into()),
        missing: Value::Int(1),
        gap: 0,
        is_generated: false,
        computed: None,
        collation: None,
        declared: Default::default(),
        unreadable_type: None,
    };
    let columns = [Type::Int8, Type::Numeric(Some((9, 2))), Type::Varchar(Some(5))].map(column).to_vec();
    Table {
        id: TableId(2),
        name: "t".into(),
        columns,
        primary_key: vec![0],
        children: Vec::new(),
        indexes: Vec::new(),
        partitioning: None,
        view: None,
        excluded_columns: Vec::new(),
        state: Default::default(),
    }
}

/// The large transaction of [`story`] that commits.
pub const XID: Xid = Xid(Lsn::FIRST);

/// A commit log with every kind of record, and the chunks of [`XID`], whose last run is half cut.
pub fn story() -> (Vec<Frame>, Vec<Frame>) {
    let mut one = Vec::new();
    Change { op: Op::Insert, table: TableId(2), key: b"key", row: &sample_row() }.encode(&mut one);
    let (run, sum) = (Run::pack(&one.repeat(2)).unwrap(), Checksum::of(&one).unwrap());

    let (mut commits, mut chunks, mut at) = (Vec::<Frame>::new(), Vec::<Frame>::new(), Lsn::FIRST);
    let mut log = |record: Record| {
        let frames = if record.spool().is_some() { &mut chunks } else { &mut commits };
        let mut frame = FrameBuilder::new(frames.last().map_or(Lsn::FIRST, |last| last.end));
        frame.place(&Located { start: at, record });
        at = frame.end();
        frames.push(frame.finish());
        at
    };
    log(Record::Begin);
    log(Record::Changes { xid: XID, run: run.clone() });
    let other = Xid(log(Record::Commit { changes: one.repeat(3).into(), source: None }));
    log(Record::Begin);
    let savepoint = log(Record::Heartbeat { time: Timestamp(5) }) + one.len() as u64;
    log(Record::Changes { xid: XID, run });
    let checksum = sum + sum + sum;
    let last = Progress { through: log(Record::Cut { xid: XID, from: savepoint, checksum }), checksum };
    log(Record::Running { open: vec![(XID, last), (other, Progress::none(other))] });
    log(Record::StreamCommit { xid: XID, last, source: None });
    log(Record::StreamAbort { xid: other });
    (commits, chunks)
}
