//! A connection that keeps what drivers throw away: a reply's tag, and its columns' types.

use bytes::BytesMut;
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::fallible_iterator::FallibleIterator;

use crate::harness::{DEADLINE, in_fair_time};

pub struct Session {
    pub process_id: i32,
    secret_key: i32,
    socket: TcpStream,
    received: BytesMut,
    reply: Reply,
}

/// The answer to the last statement of a query.
#[derive(Clone, Debug, Default)]
pub struct Reply {
    /// Names and type OIDs, if the statement returns rows.
    pub columns: Option<Vec<(String, u32)>>,
    pub rows: Vec<Vec<String>>,
    pub tag: String,
    pub error: Option<Refusal>,
    /// `I`dle, in a `T`ransaction, or in one that has had an `E`rror.
    pub state: char,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    pub sqlstate: String,
    pub message: String,
}

impl Session {
    pub async fn open(address: &str, database: &str) -> Session {
        let socket = TcpStream::connect(address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let mut session =
            Session { process_id: 0, secret_key: 0, socket, received: BytesMut::new(), reply: Reply::default() };
        let mut login = BytesMut::new();
        frontend::startup_message([("user", "freshet"), ("database", database)], &mut login).unwrap();
        session.socket.write_all(&login).await.unwrap();
        session.reply().await;
        session
    }

    pub async fn ask(&mut self, sql: &str) -> Reply {
        self.send(sql).await;
        in_fair_time(DEADLINE, self.reply()).await.unwrap_or_else(|| panic!("{sql}: no reply"))
    }

    pub async fn send(&mut self, sql: &str) {
        let mut query = BytesMut::new();
        frontend::query(sql, &mut query).unwrap();
        self.socket.write_all(&query).await.unwrap();
    }

    /// Returns once the server has passed the request on, which it shows by hanging up.
    pub async fn cancel(&self) {
        let mut request = BytesMut::new();
        frontend::cancel_request(self.process_id, self.secret_key, &mut request);
        let mut socket = TcpStream::connect(self.socket.peer_addr().unwrap()).await.unwrap();
        socket.write_all(&request).await.unwrap();
        socket.read_to_end(&mut Vec::new()).await.unwrap();
    }

    /// Loses nothing if it is dropped and called again.
    pub async fn reply(&mut self) -> Reply {
        loop {
            let Some(message) = Message::parse(&mut self.received).unwrap() else {
                let closed = self.socket.read_buf(&mut self.received).await.unwrap() == 0;
                assert!(!closed, "the server hung up: {:?}", self.reply.error);
                continue;
            };
            match message {
                Message::BackendKeyData(key) => {
                    (self.process_id, self.secret_key) = (key.process_id(), key.secret_key())
                }
                Message::RowDescription(description) => {
                    let columns = description.fields().map(|field| Ok((field.name().to_owned(), field.type_oid())));
                    self.reply = Reply { columns: Some(columns.collect().unwrap()), ..Reply::default() };
                }
                Message::DataRow(row) => {
                    let text = |range| String::from_utf8_lossy(&row.buffer()[range]).into_owned();
                    let values = row.ranges().map(|range| Ok(range.map_or("NULL".to_owned(), text)));
                    self.reply.rows.push(values.collect().unwrap());
                }
                Message::CommandComplete(done) => {
                    if !self.reply.tag.is_empty() {
                        self.reply = Reply::default();
                    }
                    self.reply.tag = done.tag().unwrap().to_owned();
                }
                Message::ErrorResponse(error) => {
                    let field = |code| {
                        let field = error.fields().find(|field| Ok(field.type_() == code)).unwrap().unwrap();
                        String::from_utf8_lossy(field.value_bytes()).into_owned()
                    };
                    let error = Some(Refusal { sqlstate: field(b'C'), message: field(b'M') });
                    self.reply = Reply { error, ..Reply::default() };
                }
                Message::ReadyForQuery(ready) => {
                    return Reply { state: ready.status().into(), ..std::mem::take(&mut self.reply) };
                }
                _ => {}
            }
        }
    }
}
