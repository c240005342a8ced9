//! Seeded sequences of protocol messages get the same replies from a replica as from the source.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Shows, expect_failure};
use crate::postgres_source::Trio;

const STATEMENTS: [&str; 20] = [
    "SELECT 1",
    "SELECT * FROM items ORDER BY id",
    "SELECT name FROM items WHERE id = $1",
    "SELECT count(*) FROM items WHERE id + 0 >= $1",
    "SELECT 1 / (id - 1) FROM items WHERE id = 1",
    "SELECT * FROM absent",
    "SELEC",
    "",
    "BEGIN",
    "BEGIN ISOLATION LEVEL REPEATABLE READ",
    "COMMIT",
    "ROLLBACK",
    "SAVEPOINT s",
    "ROLLBACK TO s",
    "SET app.x = 'y'",
    "SHOW search_path",
    "DECLARE p CURSOR FOR SELECT id FROM items ORDER BY id",
    "FETCH 2 FROM p",
    "CLOSE p",
    "DEALLOCATE a",
];
const LAST: &str = "SELECT 'the end'";

/// What a client sends, and the same in words.
#[derive(Default)]
struct Story {
    bytes: Vec<u8>,
    told: Vec<String>,
}

impl Story {
    fn random(seed: u64) -> Story {
        let (mut story, mut dice) = (Story::default(), StdRng::seed_from_u64(seed));
        for _ in 0..6 {
            let text = STATEMENTS[dice.random_range(0..STATEMENTS.len())];
            let [statement, portal] = ["a", "p"].map(|name| if dice.random_bool(0.3) { name } else { "" });
            // No client runs a cursor's command in that very cursor's portal.
            let portal = if text.ends_with(" p") { "" } else { portal };
            let parameters: &[u8] = if text.contains("$1") { &[0, 1, 0, 0, 0, 1, b'2'] } else { &[0, 0] };
            let (format, rows_max) = (dice.random_range(0..2), dice.random_range(0..3));
            // The usual order, of which any message may be missing.
            let mut send = |chance, tag, first: &[u8], texts: &[&str], last: &[u8]| {
                if dice.random_bool(chance) {
                    story.send(tag, first, texts, last);
                }
            };
            send(0.2, b'Q', &[], &[text], &[]);
            send(0.8, b'P', &[], &[statement, text], &[0, 0]);
            send(0.3, b'D', b"S", &[statement], &[]);
            send(0.1, b'S', &[], &[], &[]);
            send(0.8, b'B', &[], &[portal, statement], &[&[0, 0], parameters, &[0, 1, 0, format]].concat());
            send(0.3, b'D', b"P", &[portal], &[]);
            send(0.1, b'H', &[], &[], &[]);
            send(0.8, b'E', &[], &[portal], &[0, 0, 0, rows_max]);
            send(0.2, b'E', &[], &[portal], &[0; 4]);
            send(0.1, b'C', b"P", &[portal], &[]);
            send(0.2, b'C', b"S", &[statement], &[]);
            send(0.7, b'S', &[], &[], &[]);
        }
        story.send(b'S', &[], &[], &[]);
        story.send(b'Q', &[], &["ROLLBACK"], &[]);
        story.send(b'Q', &[], &[LAST], &[]);
        story
    }

    fn send(&mut self, tag: u8, first: &[u8], texts: &[&str], last: &[u8]) {
        let ended = String::from_iter(texts.iter().flat_map(|&text| [text, "\0"]));
        let body = [first, ended.as_bytes(), last].concat();
        self.bytes.extend([&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), &body].concat());
        self.told.push(format!("{} {}", tag as char, body.escape_ascii()).replace("\\x00", "."));
    }

    /// Without notices, the words of errors, and the table that a column comes from.
    async fn replies_of(&self, address: &str) -> Vec<String> {
        let (mut socket, mut replies) = (TcpStream::connect(address).await.unwrap(), Vec::new());
        let startup = b"\0\x03\0\0user\0freshet\0database\0postgres\0\0";
        socket.write_all(&[&(startup.len() as u32 + 4).to_be_bytes()[..], startup].concat()).await.unwrap();
        while receive(&mut socket).await.0 != b'Z' {}
        socket.write_all(&self.bytes).await.unwrap();
        loop {
            let (tag, body) = receive(&mut socket).await;
            let kept = match tag {
                b'D' if body.ends_with(b"the end") => return replies,
                b'N' => continue,
                b'E' => body.split(|&byte| byte == 0).find(|field| field.starts_with(b"C")).unwrap().to_vec(),
                b'T' => without_origins(&body),
                _ => body,
            };
            replies.push(format!("{} {}", tag as char, kept.escape_ascii()).replace("\\x00", "."));
        }
    }
}

async fn receive(socket: &mut TcpStream) -> (u8, Vec<u8>) {
    let tag = socket.read_u8().await.unwrap();
    let mut body = vec![0; socket.read_u32().await.unwrap() as usize - 4];
    socket.read_exact(&mut body).await.unwrap();
    (tag, body)
}

/// In a RowDescription, each name is followed by six bytes of its origin, and twelve of its type and format.
fn without_origins(description: &[u8]) -> Vec<u8> {
    let (mut rest, mut kept) = (&description[2..], Vec::new());
    while let Some(end) = rest.iter().position(|&byte| byte == 0) {
        kept.extend([&rest[..end], &rest[end + 7..end + 19]].concat());
        rest = &rest[end + 19..];
    }
    kept
}

#[tokio::test]
async fn random_messages_get_the_sources_replies() {
    let schema =
        "CREATE TABLE items (id int PRIMARY KEY, name text); INSERT INTO items VALUES (1, 'a'), (2, 'b'), (3, 'c')";
    let (trio, mut differences) = (Trio::start(schema).await, Vec::new());
    trio.assert_returns("items").await;
    for seed in 0..400 {
        let story = Story::random(seed);
        let (wanted, given) =
            tokio::join!(story.replies_of(&trio.postgres.address), story.replies_of(&trio.replica.sql_address));
        let same = wanted.iter().zip(&given).take_while(|(wanted, given)| wanted == given).count();
        if wanted != given {
            let (sent, before) = (story.told.join(" | "), wanted[..same].join(" | "));
            differences.push(format!(
                "seed {seed}: {sent}\n  after {before}\n  came {:?}, and not {:?}",
                given.get(same),
                wanted.get(same)
            ));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[tokio::test]
async fn a_portal_cannot_close_itself() {
    let trio = Trio::start("CREATE TABLE items (id int PRIMARY KEY)").await;
    trio.assert_returns("items").await;
    let mut story = Story::default();
    story.send(b'Q', &[], &["BEGIN"], &[]);
    story.send(b'P', &[], &["", "CLOSE p"], &[0; 2]);
    story.send(b'B', &[], &["p", ""], &[0; 6]);
    story.send(b'E', &[], &["p"], &[0; 4]);
    story.send(b'S', &[], &[], &[]);
    story.send(b'Q', &[], &["ROLLBACK"], &[]);
    story.send(b'Q', &[], &[LAST], &[]);
    let (wanted, given) =
        tokio::join!(story.replies_of(&trio.postgres.address), story.replies_of(&trio.replica.sql_address));
    let promise = async { assert_eq!(given, wanted) };
    expect_failure("portal-can-close-itself", Shows::Saying("CLOSE CURSOR"), promise).await;
}
