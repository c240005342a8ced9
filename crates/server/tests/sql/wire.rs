//! A client that sends exactly the bytes it is told to, and puts what it hears into words.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Buf, Bytes};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const PATIENCE: Duration = Duration::from_secs(50);

pub struct Wire {
    pub socket: TcpStream,
    pub parameters: BTreeMap<String, String>,
    cancel_key: Vec<u8>,
    unsent: Vec<u8>,
}

impl Wire {
    pub async fn connect(address: &str) -> Wire {
        let socket = TcpStream::connect(address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        Wire { socket, parameters: BTreeMap::new(), cancel_key: Vec::new(), unsent: Vec::new() }
    }

    pub async fn log_in(address: &str) -> Wire {
        let mut wire = Wire::connect(address).await;
        wire.startup("").hears("idle").await;
        wire
    }

    pub fn bytes(&mut self, bytes: &[u8]) -> &mut Wire {
        self.unsent.extend(bytes);
        self
    }

    pub fn packet(&mut self, parts: &[&[u8]]) -> &mut Wire {
        let body = parts.concat();
        self.bytes(&(body.len() as u32 + 4).to_be_bytes()).bytes(&body)
    }

    pub fn message(&mut self, kind: u8, parts: &[&[u8]]) -> &mut Wire {
        self.bytes(&[kind]).packet(parts)
    }

    pub fn startup(&mut self, parameters: &str) -> &mut Wire {
        self.packet(&[b"\0\x03\0\0user\0freshet\0", parameters.as_bytes(), b"\0"])
    }

    pub fn query(&mut self, sql: &str) -> &mut Wire {
        self.message(b'Q', &[sql.as_bytes(), b"\0"])
    }

    pub fn parse(&mut self, name: &str, sql: &str) -> &mut Wire {
        self.message(b'P', &[name.as_bytes(), b"\0", sql.as_bytes(), b"\0\0\0"])
    }

    pub fn bind(&mut self, portal: &str, statement: &str, parameters: &[&str]) -> &mut Wire {
        let counted = |text: &&str| [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat();
        let values: Vec<u8> = parameters.iter().flat_map(counted).collect();
        let count = (parameters.len() as u16).to_be_bytes();
        self.message(b'B', &[portal.as_bytes(), b"\0", statement.as_bytes(), b"\0\0\0", &count, &values, b"\0\0"])
    }

    pub fn execute(&mut self, portal: &str, limit: u32) -> &mut Wire {
        self.message(b'E', &[portal.as_bytes(), b"\0", &limit.to_be_bytes()])
    }

    /// Parse, Bind and Execute.
    pub fn run(&mut self, sql: &str) -> &mut Wire {
        self.parse("", sql).bind("", "", &[]).execute("", 0)
    }

    pub fn sync(&mut self) -> &mut Wire {
        self.message(b'S', &[])
    }

    pub async fn send(&mut self) {
        self.socket.write_all(&std::mem::take(&mut self.unsent)).await.unwrap();
    }

    pub async fn says(&mut self, sql: &str, expected: &str) {
        let last = expected.rsplit("; ").next().unwrap();
        let heard = self.query(sql).listen(|word, _| word == last || is_ready(word)).await;
        assert_eq!(heard, expected, "after {}", &sql[..sql.len().min(200)]);
    }

    /// Sends what is unsent, and reads as many replies as are expected.
    pub async fn hears(&mut self, expected: &str) {
        let count = expected.split("; ").count();
        let readies = expected.split("; ").filter(|word| is_ready(word)).count();
        let mut seen = 0;
        let enough = |word: &str, heard| {
            seen += usize::from(is_ready(word));
            heard == count || (seen == readies && is_ready(word) && expected.ends_with(word))
        };
        assert_eq!(self.listen(enough).await, expected);
    }

    /// Until `enough` says so of a reply and their number, or the connection closes.
    pub async fn listen(&mut self, mut enough: impl FnMut(&str, usize) -> bool) -> String {
        self.send().await;
        let mut words = Vec::new();
        loop {
            let word = tokio::time::timeout(PATIENCE, self.receive()).await;
            let word = word.unwrap_or_else(|_| panic!("silence after {words:?}")).unwrap_or(Some("closed".into()));
            let Some(word) = word else { continue };
            let done = word == "closed" || enough(&word, words.len() + 1);
            words.push(word);
            if done {
                return words.join("; ");
            }
        }
    }

    async fn receive(&mut self) -> std::io::Result<Option<String>> {
        let kind = self.socket.read_u8().await?;
        let mut body = vec![0; self.socket.read_u32().await? as usize - 4];
        self.socket.read_exact(&mut body).await?;
        let text = String::from_utf8_lossy(&body).into_owned();
        let strings: Vec<&str> = text.split('\0').collect();
        let field = |code| strings.iter().find_map(|field| field.strip_prefix(code)).unwrap();
        match kind {
            b'S' => drop(self.parameters.insert(strings[0].into(), strings[1].into())),
            b'K' => self.cancel_key = body.clone(),
            _ => {}
        }
        Ok(Some(match (kind, &body[..]) {
            (b'R' | b'S' | b'K' | b'1' | b'2' | b'3' | b'T' | b'n' | b'H' | b'c', _) => return Ok(None),
            (b'Z', b"I") => "idle".into(),
            (b'Z', b"T") => "open".into(),
            (b'Z', b"E") => "failed".into(),
            (b'E' | b'N', _) => format!("{} {}", field('S'), field('C')),
            (b'C', _) => strings[0].into(),
            (b'D', _) => row(body.into()),
            (b'd', _) => text,
            (b't', _) => format!("takes {:?}", body[2..].chunks(4).map(|mut oid| oid.get_u32()).collect::<Vec<_>>()),
            (b'G', _) => "send data".into(),
            (b'I', _) => "empty".into(),
            (b's', _) => "suspended".into(),
            (b'v', _) => "older version".into(),
            _ => panic!("a message of kind {kind}"),
        }))
    }

    /// Returns once the server has acted on the request.
    pub async fn cancel(&self) {
        let mut other = Wire::connect(&self.socket.peer_addr().unwrap().to_string()).await;
        other.packet(&[&80877102u32.to_be_bytes(), &self.cancel_key]).hears("closed").await;
    }
}

fn is_ready(word: &str) -> bool {
    matches!(word, "idle" | "open" | "failed")
}

fn row(mut body: Bytes) -> String {
    let count = body.get_u16();
    let value = |_| match usize::try_from(body.get_i32()) {
        Ok(length) => String::from_utf8_lossy(&body.split_to(length)).into_owned(),
        Err(_) => "null".to_owned(),
    };
    format!("({})", (0..count).map(value).collect::<Vec<_>>().join(","))
}
