//! A PostgreSQL source's physical WAL. The input is read as it is, as one stored value of each type, and as the insides
//! of records, which are given their headers here. Those are translated, and the frame that results must be well formed.
//! They are also replayed as if their file were a catalog's.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use bytes::Bytes;
use freshet_pgwal::event::Event;
use freshet_pgwal::pages::{PAGE_BYTES, Pages};
use freshet_pgwal::print::{Currency, Form, Part, Printer};
use freshet_pgwal::tuple::Shape;
use freshet_pgwal::{Version, toast, value};
use freshet_translate::following::{CatalogLayout, CatalogReading, Follower};
use freshet_translate::schema::{Attribute, Storage, TableSchema};
use freshet_translate::{
    Budget, Catalog, Encoding, Moment, Replicated, Rows, Sequencer, SourceSnapshot, Translator, WalFormat, WalLane,
    WalReader,
};
use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::wire::{Cursor, put_counted};
use freshet_types::{Lsn, SourcePosition, TableId, Type, crc32c};
use freshet_value::format::types;
use serde_json::json;

use crate::Target;

pub const PGWAL: Target = Target { name: "pgwal", samples, start: || Box::new(read) };

const SEGMENT_BYTES: u64 = 16 << 20;
const FIRST_RECORD: Lsn = Lsn(PAGE_BYTES + 24);
/// Its tablespace, database and number.
const FILE: [u32; 3] = [1663, 5, 20_000];
/// An integer key, text, a numeric, a jsonb and an array of integers.
const TYPES: [u32; 5] = [23, 25, 1700, 3802, 1007];

fn version() -> Version {
    Version::new(19).unwrap()
}

fn words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

fn samples() -> Vec<Vec<u8>> {
    let short = |value: &[u8]| [&[(value.len() as u8 + 1) << 1 | 1], value].concat();
    let (numeric, jsonb) = ([0, 0x81, 1, 0, 0x88, 0x13], [words(&[0x2000_0001, 1, 0x3000_0000]), b"k".into()].concat());
    let array = words(&[1, 32, 23, 2, 1, 1, 0, 7]);
    let row = |text: &[u8]| {
        [&[5, 0, 0, 0, 24, 0, 1, 0, 0, 0], text, &short(&numeric), &short(&jsonb), &short(&array)].concat()
    };
    let (plain, external) = (row(&short(b"note")), row(&[&[1, 18][..], &words(&[9, 4, 77, 78])].concat()));
    let compressed = [&words(&[3])[..], &[0], b"abc"].concat();
    let chunk = [&[3, 0, 0, 0, 24, 0][..], &words(&[77, 0]), &short(&compressed[..4])].concat();

    // A record's xid, kind and resource manager, and then all that follows its header.
    let heap = |xid: u8, info: u8, data: &[u8], main: &[u8]| {
        let block = [&[0, 0x20, data.len() as u8, 0][..], &words(&FILE), &[0; 4]].concat();
        [
            &[xid, info, 10][..],
            &block,
            &[252, 8, 0, 0, 0][..usize::from(xid > 8) * 5],
            &[255, main.len() as u8],
            data,
            main,
        ]
        .concat()
    };
    let end = |xid: u8, info: u8| vec![xid, info, 1, 255, 8, 0, 0, 0, 0, 0, 0, 0, 0];
    let with_old = |flags: u8, gap: usize| [&[0, 0, 0, 0, 0, 0, 0, flags][..], &vec![0; gap], &plain].concat();
    let records = [
        heap(8, 0x00, &plain, &[0, 0, 8]),
        heap(9, 0x10, &[], &with_old(2, 0)),
        end(9, 0x20),
        heap(8, 0x00, &chunk, &[0, 0, 24]),
        heap(8, 0x20, &external, &with_old(20, 6)),
        heap(8, 0x00, &plain, &[0, 0, 12]),
        heap(8, 0x50, &[], &[0, 0]),
        end(8, 0x00),
    ];
    // A page with one tuple at its end, whose image leaves out all between that and its line pointer.
    let named = [&[2, 0, 0, 0, 24, 0, 1, 0, 0, 0][..], &short(b"abc")].concat();
    let image = [&words(&[0, 0, 0, 28, 0, 0, 8160 | 1 << 15 | 32 << 17, 8])[..], &[0; 14], &named].concat();
    let of_catalog = [
        [&[0, 0xb0, 0, 0, 0x10, 0, 0, 60, 0, 28, 0, 1][..], &words(&FILE), &[0; 4], &image].concat(),
        heap(8, 0x00, &named, &[2, 0, 0]),
        heap(8, 0x70, &named[6..], &[1, 0]),
        heap(8, 0x20, &[4, 0, 1, 0, 2, 0, 0, 0, 24, 0, 9, b'x', b'y'], &[0, 0, 0, 0, 1, 0, 0, 0x60, 0, 0, 0, 0, 3, 0]),
        heap(8, 0x10, &[], &[0, 0, 0, 0, 3, 0, 0, 0]),
        [&[8, 0, 7, 255, 28][..], &words(&[FILE[1], FILE[0], 512, 0, 1, 1259, 7])].concat(),
        end(8, 0x00),
    ];
    let [counted, of_catalog] = [&records[..], &of_catalog].map(|records| {
        let mut counted = Vec::new();
        records.iter().for_each(|record| put_counted(&mut counted, record));
        counted
    });
    let stored = OPAQUE_SAMPLES.lines().map(|line| {
        let hex = line.split(' ').next_back().expect("a line ends with its bytes");
        (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()).collect()
    });
    [page_of(Cursor(&counted)), counted, of_catalog, numeric.into(), jsonb, array, compressed]
        .into_iter()
        .chain(stored)
        .collect()
}

/// Values as PostgreSQL has stored them: on each line a type, and the bytes in hex.
const OPAQUE_SAMPLES: &str = include_str!("pgwal-values.txt");

/// One for each opaque base type, and for containers. The composite type holds itself, as none can in PostgreSQL.
static PRINTERS: LazyLock<Vec<Printer>> = LazyLock::new(|| {
    const COMPOSITE: u32 = 20_000;
    let part = |type_oid, bytes, alignment| Part { type_oid, shape: Shape { bytes, alignment }, has_missing: false };
    let (itself, numeric) = (part(COMPOSITE, -1, 8), part(1700, -1, 4));
    let containers = [
        Form::Composite(vec![part(23, 4, 4), part(0, 8, 8), part(1009, -1, 4), itself, part(COMPOSITE + 1, -1, 8)]),
        Form::Array { element: itself, delimiter: b',' },
        Form::Range(numeric),
        Form::Range(part(1184, 8, 8)),
        Form::Multirange(numeric),
        Form::Domain(COMPOSITE + 5),
        Form::Money(Currency::learn("123.456.789,00 €", "-123.456.789,00 €").unwrap()),
    ];
    let outputs = [
        ("cube", "cube_out"),
        ("hstore", "hstore_out"),
        ("ltree", "ltree_out"),
        ("ltree", "lquery_out"),
        ("ltree", "ltxtq_out"),
        ("postgis", "LWGEOM_out"),
        ("vector", "vector_out"),
        ("vector", "halfvec_out"),
        ("vector", "sparsevec_out"),
    ];
    let of_extensions = outputs.map(|(extension, symbol)| Form::of_output(Some(extension), symbol).unwrap());
    let known = types().flat_map(|ty| [ty, Type::array_of(ty)]).map(Form::Known);
    let own = (COMPOSITE..).zip(containers.into_iter().chain(of_extensions).chain(known));
    let forms: BTreeMap<_, _> = (0..COMPOSITE).filter_map(|oid| Some((oid, Form::built_in(oid)?))).chain(own).collect();
    forms.keys().map(|&oid| Printer::new(version(), oid, forms.clone())).collect()
});

/// One page, with as many of the records as it holds.
fn page_of(mut records: Cursor) -> Vec<u8> {
    let mut page = [u64::from(version().page_magic()), PAGE_BYTES, 0].map(u64::to_le_bytes).concat();
    let mut previous = 0;
    while let Ok(&[xid, info, manager, ref body @ ..]) = records.counted() {
        let header =
            words(&[24 + body.len() as u32, xid.into(), previous, 0, u32::from_le_bytes([info, manager, 0, 0])]);
        previous = (PAGE_BYTES as usize + page.len()) as u32;
        page.extend([&header[..], &crc32c(&[body, &header]).to_le_bytes(), body].concat());
        page.resize(page.len().next_multiple_of(8), 0);
    }
    page.truncate(PAGE_BYTES as usize);
    page
}

fn read(input: &[u8]) {
    for ty in types().flat_map(|ty| [ty, Type::array_of(ty)]) {
        let _ = value::read(input, ty);
    }
    for printer in PRINTERS.iter() {
        assert!(printer.print(input).map_or(0, |text| text.len()) <= ROW_BYTES_MAX);
    }
    let _ = toast::decompress(input);
    for wal in [input, &page_of(Cursor(input))] {
        translate(wal);
        LAYOUTS.iter().for_each(|layout| follow(wal, layout));
    }
}

/// [`FILE`] as that of `pg_class`, of `pg_authid` and of a catalog's TOAST table.
static LAYOUTS: LazyLock<[CatalogLayout; 3]> = LazyLock::new(|| {
    let column = |(name, bytes)| json!({"name": name, "shape": {"bytes": bytes, "alignment": 4}});
    let columns = [("oid", 4), ("relname", -1), ("rolname", -1), ("relpartbound", -1), ("relacl", -1)].map(column);
    [1259, 1260, 0].map(|oid| {
        let relation =
            json!({"oid": oid, "is_shared": false, "is_toast": oid == 0, "file": FILE[2], "columns": columns});
        let layout =
            json!({"redo": 0, "tablespace": FILE[0], "database": FILE[1], "relations": [relation], "next_xid": 3});
        serde_json::from_value(layout).unwrap()
    })
});

fn follow(wal: &[u8], layout: &CatalogLayout) {
    let mut follower = Follower::new(layout, &Encoding::Utf8, &Budget { share_bytes: 256, ..Budget::default() });
    let (catalog, snapshot, used_by_views) = Default::default();
    follower.learn(CatalogReading { catalog, snapshot, until: Lsn::ZERO, used_by_views });
    let mut pages = Pages::new(version(), SEGMENT_BYTES, FIRST_RECORD);
    pages.push(Pages::page_of(FIRST_RECORD), Bytes::copy_from_slice(wal)).unwrap();
    while let Ok(Some(record)) = pages.next_record()
        && follower.read(&record, || Ok(record.top_xid.unwrap_or(record.xid))).is_ok()
    {
        match Event::of(&record) {
            Ok(Some(Event::Commit(ending))) => drop(follower.commit(ending.xid)),
            Ok(Some(Event::Abort(ending))) => follower.abort(&[ending.xid]),
            _ => {}
        }
    }
}

fn translate(wal: &[u8]) {
    let column = |(number, type_oid)| Attribute { number, type_oid, type_modifier: -1, ..Default::default() };
    let shapes = [4, -1, -1, -1, -1].map(|bytes| Shape { bytes, alignment: 4 }).into();
    let schema = TableSchema {
        file: Some(FILE[2]),
        columns: Vec::from_iter((1..).zip(TYPES).map(column)).into(),
        key: vec![1],
        storage: Some(Storage { tablespace: FILE[0], shapes, key_altered_by: 0 }),
        ..TableSchema::default()
    };
    let tables = [(schema.oid, Replicated::new(TableId(9), schema, Rows::Current))].into();
    let catalog = Catalog { tables, ..Catalog::default() };
    let mut translator = Translator::new(Sequencer::new(Lsn::FIRST, Lsn::FIRST, SourcePosition::default(), catalog));
    translator.readings.latest =
        Moment { number: 1, flushed: Lsn::MAX, snapshot: SourceSnapshot { next: 1 << 30, running: Vec::new() } };

    let format = WalFormat { version: version(), segment_bytes: SEGMENT_BYTES, database: FILE[1] };
    let position = SourcePosition { passed: FIRST_RECORD, ..SourcePosition::default() };
    let mut reader = WalReader::new(format, position, FIRST_RECORD, None);
    let message = [b"w", &Pages::page_of(FIRST_RECORD).0.to_be_bytes()[..], &[0; 16], wal].concat();
    reader.push(WalLane::Live, Bytes::from(message)).unwrap();
    let _ = reader.read(&mut translator);
    translator.log.finish_frame().frame.records().unwrap();
}
