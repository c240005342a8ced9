//! What a PostgreSQL source sends. Each message that parses is translated, and the frame that results must
//! be well formed.

use freshet_translate::pgoutput::{Message, Parser, data_row};
use freshet_translate::schema::{Attribute, TableSchema};
use freshet_translate::{
    Catalog, Characters, Moment, Question, Replicated, Rows, Sequencer, SourceSnapshot, Transcoder, Translator,
    XactStatuses,
};
use freshet_types::wire::{Cursor, put_counted};
use freshet_types::{Lsn, SourcePosition, TableId};

use crate::Target;

pub const PGOUTPUT: Target = Target { name: "pgoutput", samples, start: || Box::new(translate) };

const TABLE: u32 = 7;
/// An integer key, text, a numeric and a timestamp.
const TYPES: [u32; 4] = [23, 25, 1700, 1184];

fn samples() -> Vec<Vec<u8>> {
    let (table, job, savepoint) = (&TABLE.to_be_bytes()[..], &[0, 0, 0, 8][..], &[0, 0, 0, 9][..]);
    let column = |(index, oid): (u8, u32)| [&[1, b'a' + index, 0][..], &oid.to_be_bytes(), &[0xff; 4]].concat();
    let description = [table, b"public\0t\0f\0\x04", &(0..).zip(TYPES).flat_map(column).collect::<Vec<_>>()].concat();
    let value = |text: &str| [b"t", &(text.len() as u32).to_be_bytes()[..], text.as_bytes()].concat();
    let old = [vec![0, 4], value("1"), value("note"), value("-1.50"), value("2027-01-04 10:00:00+00")].concat();
    let new = [&[0, 4][..], &value("2"), b"unn"].concat();
    let whole: &[&[&[u8]]] = &[
        &[b"B", &[0; 16], job],
        &[b"R", &description],
        &[b"I", table, b"N", &old],
        &[b"U", table, b"O", &old, b"N", &new],
        &[b"T\0\0\0\x01\0", table],
        &[b"C", &[1; 25]],
    ];
    let streamed: &[&[&[u8]]] = &[
        &[b"S", job, &[1]],
        &[b"R", job, &description],
        &[b"I", job, table, b"N", &old],
        &[b"D", savepoint, table, b"K", &old],
        &[b"E"],
        &[b"A", job, savepoint],
        &[b"c", job, &[1; 25]],
    ];
    let encoded = |messages: &[&[&[u8]]]| {
        let mut bytes = Vec::new();
        messages.iter().for_each(|parts| put_counted(&mut bytes, &[b"w", &[0; 24][..], &parts.concat()].concat()));
        put_counted(&mut bytes, &[b"k", &[2; 17][..]].concat());
        bytes
    };
    vec![encoded(whole), encoded(streamed)]
}

fn translate(input: &[u8]) {
    let column = |((number, name), type_oid): ((u16, char), u32)| Attribute {
        number,
        name: name.into(),
        type_oid,
        type_modifier: -1,
        ..Default::default()
    };
    let (columns, file) = (Vec::from_iter((1..).zip('a'..).zip(TYPES).map(column)).into(), Some(1));
    let schema = TableSchema { oid: TABLE, file, columns, columns_numbered: 4, key: vec![1], ..TableSchema::default() };
    let tables = [(TABLE, Replicated::new(TableId(9), schema, Rows::Current))].into();
    let catalog = Catalog { tables, ..Catalog::default() };
    let mut translator = Translator::new(Sequencer::new(Lsn::FIRST, Lsn::FIRST, SourcePosition::default(), catalog));
    translator.readings.latest =
        Moment { number: 1, flushed: Lsn::MAX, snapshot: SourceSnapshot { next: 1 << 30, running: Vec::new() } };

    let _ = data_row(input);
    transcode(Cursor(input));
    let (mut input, mut parser) = (Cursor(input), Parser::default());
    let statuses =
        |subxids: Vec<u32>| subxids.into_iter().map(|subxid| (subxid, subxid % 4 == 3)).collect::<XactStatuses>();
    'messages: while let Ok(message) = input.counted().and_then(|bytes| parser.parse(bytes)) {
        loop {
            match translator.take(&message) {
                Ok(None) => break,
                Ok(Some(Question::Statuses(subxids))) => translator.learn_statuses(statuses(subxids)),
                Ok(Some(Question::Outcome { xid, subxids })) => translator.learn_outcome(xid, statuses(subxids)),
                Ok(Some(Question::Table(_))) => {}
                Ok(Some(Question::Catalog | Question::Fields { .. } | Question::Commits(_))) | Err(_) => {
                    break 'messages;
                }
            }
        }
    }
    translator.log.finish_frame().frame.records().unwrap();
}

/// Converting a message's text must leave a message.
fn transcode(mut input: Cursor) {
    let latin = (160..=255_u8).map(|byte| (byte.into(), char::from(byte).to_string()));
    let (mut transcoder, mut before, mut after) =
        (Transcoder::new(Characters::new(latin.collect(), 1).into()), Parser::default(), Parser::default());
    while let Ok(bytes) = input.counted() {
        let Ok(converted) = transcoder.convert(bytes.to_vec().into()) else { return };
        match (before.parse(bytes), after.parse(&converted)) {
            (Ok(Message::Change(..)), converted) => assert!(matches!(converted, Ok(Message::Change(..)))),
            (Ok(_), Ok(_)) => {}
            _ => return,
        }
    }
}
