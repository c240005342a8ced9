use freshet_sql::syntax::{Command, commands};
use freshet_types::Type;
use freshet_value::locale::Locale;
use proptest::prelude::*;

use super::*;

fn options(clause: &str) -> SqlResult<Options> {
    match commands(&format!("copy t from stdin {clause}")).next().unwrap()? {
        Command::CopyFrom(copy) => Ok(copy.options),
        other => panic!("{other:?}"),
    }
}

fn columns() -> [OutputColumn; 2] {
    ["a", "b"].map(|name| OutputColumn { name: name.into(), ty: Type::Text })
}

fn decode(clause: &str, data: &[u8], message_bytes: usize) -> SqlResult<Vec<Vec<Value>>> {
    let options = options(clause)?;
    let (mut decoder, mut rows) = (Decoder::new(&options, &columns(), Locale::c())?, Vec::new());
    for message in data.chunks(message_bytes).map(Some).chain([None]) {
        match message {
            Some(data) => decoder.push(data),
            None => decoder.finish(),
        }
        while let Some(row) = decoder.next_row()? {
            rows.push(row);
        }
    }
    Ok(rows)
}

#[track_caller]
fn reads(clause: &str, data: &str, expected: &str) {
    let shown = |value: &Value| if let Value::Text(text) = value { format!("<{text}>") } else { "null".to_owned() };
    let outcome = match decode(clause, data.as_bytes(), 1) {
        Ok(rows) => rows.iter().flatten().map(shown).collect::<Vec<_>>().join(" "),
        Err(error) => error.state.to_string(),
    };
    assert_eq!(outcome, expected);
}

#[test]
fn text_has_escapes_and_an_end_marker() {
    for ending in ["\n", "\r\n", "\r"] {
        reads("", &["\\N\t\\\\N", "\\101\\x42\\t\t", "\\.", "ignored"].join(ending), "null <\\N> <AB\t> <>");
    }
    reads("with delimiter '|' null 'x'", "a\\|b|x", "<a|b> null");
    reads("", "a\n", "22P04");
    reads("", "a\tb\tc\n", "22P04");
    reads("", "a\t\\377\n", "22021");
}

#[test]
fn csv_tells_null_from_empty_by_its_quotes() {
    reads("csv header", "x,y\n,\"\"\n\"a\n\"\"b\",c\"d,\"\n", "null <> <a\n\"b> <cd,>");
    reads("(format csv, force_not_null (a), force_null (b))", ",\"\"\n", "<> null");
    reads("(format csv, header match)", "a,c\n", "22P04");
    reads("csv", "a,\"b\n", "22P04");
}

#[test]
fn a_stray_end_marker_or_backslash_changes_no_value_and_drops_no_row() {
    reads("", "a\tb\\.\nc\td\n", "22P04");
    reads("", "\\.a\tb\n", "22P04");
    reads("", "a\t\\N\\", "22P04");
    reads("", "a\tb\\\\.\n", "<a> <b\\.>");
    reads("csv", "a,b\n\\.\nc,d\n", "22P04");
    reads("csv", "a,b\n\\.\n", "<a> <b>");
    reads("csv", "a,b\n\\.", "22P04");
}

#[test]
fn every_line_must_end_as_the_first_does() {
    for (first, second) in [("\n", "\r\n"), ("\r\n", "\n"), ("\n", "\r"), ("\r", "\n"), ("\r\n", "\r"), ("\r", "\r\n")]
    {
        reads("", &format!("a\tb{first}c\td{second}"), "22P04");
        reads("csv", &format!("a,b{first}c,d{second}"), "22P04");
        reads("csv", &format!("a,b{first}c,\"d{second}\"{first}"), &format!("<a> <b> <c> <d{second}>"));
    }
}

#[test]
fn options_that_contradict_each_other_are_refused() {
    reads("(format binary, header)", "", "0A000");
    reads("(format csv, delimiter '\"')", "", "22023");
    reads("(format csv, format text)", "", "42601");
    reads("(colour 'red')", "", "42601");
}

const CLAUSES: &[&str] =
    &["", "(delimiter ',', header)", "csv", "csv header quote '''' escape '\\' null 'N'", "binary"];

proptest! {
    #[test]
    fn what_is_written_reads_back_however_it_is_cut(
        clause in proptest::sample::select(CLAUSES),
        rows in proptest::collection::vec([(); 2].map(|()| proptest::option::of("[\\\\.N\"',\t\r\né]{0,4}")), 0..6),
        message_bytes in 1..20usize,
    ) {
        let rows: Vec<_> = rows.into_iter().map(|row| row.map(|text| text.map_or(Value::Null, Value::Text)).to_vec()).collect();
        let (options, mut data) = (options(clause).unwrap(), Vec::new());
        let mut encoder = Encoder::new(&options, &columns(), Locale::c()).unwrap();
        if encoder.has_header() {
            encoder.header(&mut data);
        }
        rows.iter().for_each(|row| encoder.row(row, &mut data));
        if clause == "binary" {
            encode::binary_trailer(&mut data);
        }
        prop_assert_eq!(decode(clause, &data, message_bytes).unwrap(), rows);
    }

    #[test]
    fn no_data_panics(clause in proptest::sample::select(CLAUSES), data in "[\\\\x7\"',\t\r\n\0\x02]{0,20}") {
        let header = if clause == "binary" { [&BINARY_SIGNATURE[..], &[0; 8]].concat() } else { Vec::new() };
        let _ = decode(clause, &[&header, data.as_bytes()].concat(), 3);
    }
}
