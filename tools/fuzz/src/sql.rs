//! What a SQL client sends. Every target goes through a real session, so whatever parses is also run.

use bytes::BytesMut;
use postgres_protocol::message::frontend;

use crate::server::{Server, Then};
use crate::{Parser, Target};

/// The input is all that a client sends, from its first byte.
pub const WIRE: Target = Target {
    name: "wire",
    samples: || {
        let mut negotiation = BytesMut::new();
        frontend::ssl_request(&mut negotiation);
        let mut cancel = BytesMut::new();
        frontend::cancel_request(1, 2, &mut cancel);
        let portal = [(b'D', b"P\0".to_vec()), (b'D', b"S\0".to_vec()), (b'H', vec![]), (b'C', b"S\0".to_vec())];
        vec![
            [&negotiation[..], &session([query(b"SELECT * FROM t")])].concat(),
            session(bound("SELECT k FROM t WHERE k > $1", 0, b"0", 1).into_iter().chain(portal)),
            session([query(b"COPY t (k) FROM STDIN"), (b'd', b"9\n".to_vec()), (b'f', b"no\0".to_vec())]),
            cancel.to_vec(),
        ]
    },
    start: || parser(<[u8]>::to_vec, Then::HangUp),
};

/// The input is a byte that picks a type, a byte that picks the formats, and a parameter's value.
pub const VALUE: Target = Target {
    name: "value",
    samples: || {
        let texts = (0..).zip(TYPES).map(|(number, (_, text))| [&[number, 0], text.as_bytes()].concat());
        let binary = |number| {
            [1, 2, 4, 8, 10, 16].map(|length| [vec![number, 3, 0, 1], vec![0; length]].concat()[..2 + length].to_vec())
        };
        texts.chain((0..TYPES.len() as u8).flat_map(binary)).collect()
    },
    start: || parser(echo_value, Then::Wait),
};

/// The input is a byte that picks COPY's options, a byte that sets the size of messages, and the data.
pub const COPY: Target = Target {
    name: "copy",
    samples: || {
        vec![
            b"\x00\x077\ta\\tb\\101\\x41\t1.5\n8\t\\N\t\\N\r\n\\.\n".to_vec(),
            b"\x01\x077,\"a,\"\"b\"\"\n\",1.5\n8,,\r\n".to_vec(),
            b"\x02\xffk;v;n\n7;'a\\'b';none\n".to_vec(),
            b"\x03\x07PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x03\0\0\0\x04\0\0\0\x07\0\0\0\x01a\xff\xff\xff\xff\xff\xff"
                .to_vec(),
        ]
    },
    start: || parser(copy_in, Then::Wait),
};

/// The input is the text of a simple query.
pub const TEXT: Target = Target {
    name: "sql",
    samples: || include_str!("statements.sql").lines().map(Vec::from).collect(),
    start: || parser(|text| session([query(b"BEGIN"), query(text)]), Then::Wait),
};

const SETUP: &[u8] = b"CREATE TABLE t (k int PRIMARY KEY, v text, n numeric(9, 2));
    INSERT INTO t VALUES (1, 'a', 0.5), (2, 'b', -3), (3, NULL, NULL);
    CREATE TABLE u (k bigint, b bool, f float8, d date, s timestamptz, y bytea, c char(3));
    INSERT INTO u VALUES (1, true, 1.5, '2024-02-29', '2024-02-29 12:00', 'y', 'c'), (1, NULL, NULL, NULL, NULL, NULL, NULL)";

const TYPES: [(&str, &str); 17] = [
    ("bool", "yes"),
    ("smallint", "-32768"),
    ("int", " +7 "),
    ("bigint", "9223372036854775807"),
    ("real", "-Infinity"),
    ("float8", "1.5e-300"),
    ("numeric", "-12345.678e3"),
    ("numeric(9, 2)", "0.005"),
    ("text", "gr\u{fc}n"),
    ("varchar(3)", "abc  "),
    ("char(3)", "a"),
    ("bytea", "\\x00ff"),
    ("date", "0001-02-28 BC"),
    ("timestamp", "2024-02-29T23:59:59.999999"),
    ("timestamptz", "2024-02-29 12:00:00.5+05:30"),
    ("uuid", "{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}"),
    ("jsonb", r#"{"a": [1, null, "\u00e9"]}"#),
];

const COPY_OPTIONS: [&str; 4] = [
    "FORMAT text",
    "FORMAT csv",
    r"FORMAT csv, HEADER, DELIMITER ';', QUOTE '''', ESCAPE '\', NULL 'none'",
    "FORMAT binary",
];

/// A kind and a body.
type Message = (u8, Vec<u8>);

fn parser(conversation: fn(&[u8]) -> Vec<u8>, then: Then) -> Parser {
    let new_server = || Server::start(&session([query(SETUP)]));
    let mut server = new_server();
    Box::new(move |input| {
        server.converse(&conversation(input), then);
        if server.is_worn() {
            server = new_server();
        }
    })
}

fn echo_value(input: &[u8]) -> Vec<u8> {
    let [ty, formats, value @ ..] = input else { return session([]) };
    let (ty, _) = TYPES[usize::from(*ty) % TYPES.len()];
    session(bound(&format!("SELECT $1::{ty}, $1::{ty}::text"), formats & 1, value, formats >> 1 & 1))
}

fn copy_in(input: &[u8]) -> Vec<u8> {
    let [options, size, data @ ..] = input else { return session([]) };
    let options = COPY_OPTIONS[usize::from(*options) % COPY_OPTIONS.len()];
    let copy = |way| query(format!("COPY t {way} ({options})").as_bytes());
    let pieces = data.chunks(usize::from(*size) + 1).map(|piece| (b'd', piece.to_vec()));
    session([query(b"BEGIN"), copy("FROM STDIN")].into_iter().chain(pieces).chain([(b'c', vec![]), copy("TO STDOUT")]))
}

fn query(text: &[u8]) -> Message {
    (b'Q', [text, b"\0"].concat())
}

/// Parse, Bind with one parameter, Execute for two rows, and Sync.
fn bound(text: &str, format: u8, value: &[u8], result_format: u8) -> [Message; 4] {
    let length = (value.len() as u32).to_be_bytes();
    let bind = [&[0, 0, 0, 1, 0, format, 0, 1], &length[..], value, &[0, 1, 0, result_format]].concat();
    [(b'P', [b"\0", text.as_bytes(), b"\0\0\0"].concat()), (b'B', bind), (b'E', vec![0, 0, 0, 0, 2]), (b'S', vec![])]
}

/// Logs in, sends the messages, and leaves.
fn session(messages: impl IntoIterator<Item = Message>) -> Vec<u8> {
    let mut bytes = BytesMut::new();
    frontend::startup_message([("user", "freshet"), ("database", "freshet")], &mut bytes).unwrap();
    for (kind, body) in messages {
        bytes.extend([kind].into_iter().chain((body.len() as u32 + 4).to_be_bytes()).chain(body));
    }
    frontend::terminate(&mut bytes);
    bytes.to_vec()
}
