//! One connection with many small transactions in flight.
//!
//! A transaction is five prepared statements and a single Sync, and all that are due share one write. A general
//! driver sends a Sync with each statement and wakes a task for each reply, which takes cores from the servers.

use anyhow::{Result, anyhow, bail, ensure};
use bytes::{BufMut, BytesMut};
use freshet_net::sql_client::Socket;
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::{ErrorResponseBody, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio_postgres::fallible_iterator::FallibleIterator;
use tokio_postgres::types::Type;

use crate::leader::{SessionLost, ends_session};
use crate::node::Node;

const BINARY: i16 = 1;
const READ_BYTES: usize = 16 * 1024;

pub struct Order {
    pub key: i64,
    pub customer: i64,
    pub amount: i64,
    /// Brings the row to about 150 bytes.
    pub note: String,
    /// The order to advance: one of this connection's own.
    pub earlier: i64,
}

struct Statement {
    name: &'static str,
    sql: &'static str,
    parameters: &'static [Type],
    tag: &'static str,
}

/// Connections contend only for the customer, so they cannot deadlock, and it is locked last.
const TRANSACTION: [Statement; 5] = [
    Statement { name: "begin", sql: "BEGIN", parameters: &[], tag: "BEGIN" },
    Statement {
        name: "place",
        sql: "INSERT INTO tidewater_orders VALUES ($1, $2, $3, 0, $4)",
        parameters: &[Type::INT8, Type::INT8, Type::INT8, Type::TEXT],
        tag: "INSERT 0 1",
    },
    Statement {
        name: "advance",
        sql: "UPDATE tidewater_orders SET status = status + 1 WHERE id = $1",
        parameters: &[Type::INT8],
        tag: "UPDATE 1",
    },
    Statement {
        name: "charge",
        sql: "UPDATE tidewater_customers SET balance = balance + $1, orders = orders + 1 WHERE id = $2",
        parameters: &[Type::INT8, Type::INT8],
        tag: "UPDATE 1",
    },
    Statement { name: "commit", sql: "COMMIT", parameters: &[], tag: "COMMIT" },
];

/// A recycled order keeps the money of those before it, so its branch's books still balance.
const ON_RECYCLED_KEY: &str = " ON CONFLICT (id) DO UPDATE SET customer = excluded.customer, \
                               amount = tidewater_orders.amount + excluded.amount, note = excluded.note";

pub struct Pipeline {
    reader: ReadHalf<Box<dyn Socket>>,
    writer: WriteHalf<Box<dyn Socket>>,
    outgoing: BytesMut,
    incoming: BytesMut,
    /// The statement whose tag comes next.
    expected: usize,
}

impl Pipeline {
    pub async fn connect(primary: &Node, recycles: bool) -> Result<Pipeline> {
        let (reader, writer) = tokio::io::split(primary.connect_socket().await?);
        let mut pipeline =
            Pipeline { reader, writer, outgoing: BytesMut::new(), incoming: BytesMut::new(), expected: 0 };
        for Statement { name, sql, parameters, .. } in &TRANSACTION {
            let sql = [*sql, if recycles && *name == "place" { ON_RECYCLED_KEY } else { "" }].concat();
            frontend::parse(name, &sql, parameters.iter().map(Type::oid), &mut pipeline.outgoing)?;
        }
        frontend::sync(&mut pipeline.outgoing);
        while pipeline.exchange().await? == 0 {}
        Ok(pipeline)
    }

    pub fn queue(&mut self, order: &Order) -> Result<()> {
        let [key, customer, amount, earlier] =
            [order.key, order.customer, order.amount, order.earlier].map(i64::to_be_bytes);
        let values: [&[&[u8]]; 5] =
            [&[], &[&key, &customer, &amount, order.note.as_bytes()], &[&earlier], &[&amount, &customer], &[]];
        for (statement, values) in TRANSACTION.iter().zip(values) {
            let put = |value: &&[u8], out: &mut BytesMut| {
                out.put_slice(value);
                Ok(IsNull::No)
            };
            frontend::bind("", statement.name, values.iter().map(|_| BINARY), values, put, [], &mut self.outgoing)
                .map_err(|_| anyhow!("an order is too large to send"))?;
            frontend::execute("", 0, &mut self.outgoing)?;
        }
        frontend::sync(&mut self.outgoing);
        Ok(())
    }

    /// Sends what is queued until some replies arrive, and returns how many transactions that finished. Cancel safe.
    pub async fn exchange(&mut self) -> Result<usize> {
        self.incoming.reserve(READ_BYTES);
        let send = async {
            self.writer.write_all_buf(&mut self.outgoing).await?;
            self.writer.flush().await
        };
        tokio::select! {
            biased;
            Err(error) = send => return Err(error.into()),
            read = self.reader.read_buf(&mut self.incoming) => ensure!(read? > 0, SessionLost),
        }
        let mut finished = 0;
        while let Some(message) = Message::parse(&mut self.incoming)? {
            match message {
                Message::CommandComplete(body) => {
                    let Statement { sql, tag, .. } = &TRANSACTION[self.expected];
                    ensure!(body.tag()? == *tag, "`{sql}` was answered with {}", body.tag()?);
                    self.expected = (self.expected + 1) % TRANSACTION.len();
                }
                Message::ReadyForQuery(_) => finished += 1,
                Message::ErrorResponse(body) => match describe(&body)? {
                    error if ends_session(&error) => return Err(anyhow!(SessionLost).context(error)),
                    error => bail!(error),
                },
                _ => {}
            }
        }
        Ok(finished)
    }
}

/// An error's SQLSTATE and message.
fn describe(error: &ErrorResponseBody) -> Result<String> {
    let fields = error.fields().filter(|field| Ok(matches!(field.type_(), b'C' | b'M')));
    let parts: Vec<String> = fields.map(|field| Ok(String::from_utf8_lossy(field.value_bytes()).into())).collect()?;
    Ok(parts.join(": "))
}
