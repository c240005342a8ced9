//! COPY between a client and a table. Rows stream both ways, a batch at a time.

mod decode;
mod encode;
mod fields;

use std::pin::pin;

use async_trait::async_trait;
use decode::Decoder;
use encode::Encoder;
use freshet_sql::interrupt::Interrupt;
use freshet_sql::plan::{self, Loader};
use freshet_sql::statement::{Context, OutputColumn, RowSink};
use freshet_sql::syntax::copy_options::{Layout, Options};
use freshet_sql::syntax::{CopyFrom, CopyTo};
use freshet_types::database::Transaction;
use freshet_types::{Lsn, SqlError, SqlResult, SqlState, Value};
use freshet_value::locale::Locale;
use pgwire::messages::PgWireFrontendMessage as Frontend;
use pgwire::messages::copy::{CopyDone, CopyInResponse, CopyOutResponse};

use crate::client::{Client, Replies, Request, attend, protocol_violation, put_message};

const BATCH_ROWS_MAX: usize = 512;
const BATCH_BYTES_MAX: usize = 256 << 10;
/// When too many others are gathering full ones.
const SMALL_BATCH_BYTES_MAX: usize = 4 << 10;
const BINARY_SIGNATURE: &[u8; 11] = b"PGCOPY\n\xff\r\n\0";

/// Returns the number of rows.
pub async fn copy_from(
    copy: &CopyFrom,
    client: &mut Client,
    transaction: &mut dyn Transaction,
    context: &Context,
) -> SqlResult<u64> {
    let open = Loader::open(&copy.table, &copy.columns, transaction, context);
    let mut loader = attend(&mut client.requests, &client.replies, &context.interrupt, pin!(open)).await?;
    let mut decoder = Decoder::new(&copy.options, loader.columns(), &context.locale)?;
    let (format, formats) = format_codes(&copy.options, loader.columns());
    client.replies.rest_on(transaction.rests_on());
    client.replies.send(CopyInResponse::new(format, formats.len() as i16, formats));
    let (mut batch, mut batch_bytes, mut count, mut done) = (Vec::new(), 0, 0, false);
    let mut claim = None;
    client.requests.in_transaction = true;
    while !done {
        claim = claim.or_else(|| client.requests.memory.for_copy_batch());
        let batch_bytes_max = if claim.is_some() { BATCH_BYTES_MAX } else { SMALL_BATCH_BYTES_MAX };
        client.requests.release();
        match next_data(client, &context.interrupt).await? {
            Some(data) => {
                decoder.push(&data);
                batch_bytes += data.len();
            }
            None => {
                decoder.finish();
                done = true;
            }
        }
        loop {
            let row = decoder.next_row().map_err(|error| in_line(error, copy, decoder.line()))?;
            let drained = row.map(|row| batch.push(row)).is_none();
            let due = batch.len() >= BATCH_ROWS_MAX || (drained && (done || batch_bytes >= batch_bytes_max));
            if due && !batch.is_empty() {
                (count, batch_bytes) = (count + batch.len() as u64, 0);
                let load = loader.load(std::mem::take(&mut batch), transaction, context);
                attend(&mut client.requests, &client.replies, &context.interrupt, pin!(load)).await?;
            }
            if drained {
                break;
            }
        }
    }
    Ok(count)
}

/// `None` once the client has sent it all.
async fn next_data(client: &mut Client, interrupt: &Interrupt) -> SqlResult<Option<bytes::Bytes>> {
    loop {
        match client.requests.next()? {
            Some(Request::Message(Frontend::CopyData(message))) => return Ok(Some(message.data)),
            Some(Request::Message(Frontend::CopyDone(_))) => return Ok(None),
            Some(Request::Message(Frontend::CopyFail(fail))) => {
                return Err(SqlError::new(
                    SqlState::QUERY_CANCELED,
                    format!("COPY from stdin failed: {}", fail.message),
                ));
            }
            // A client may send these before it knows that its statement is a COPY.
            Some(Request::Message(Frontend::Flush(_) | Frontend::Sync(_))) => {}
            Some(Request::Message(_) | Request::Bind(_)) => {
                return Err(protocol_violation("unexpected message during COPY from stdin"));
            }
            Some(Request::Refused { error, .. }) => return Err(error),
            None => tokio::select! {
                biased;
                error = interrupt.raised() => return Err(error),
                outcome = client.exchange() => outcome?,
            },
        }
    }
}

fn in_line(error: SqlError, copy: &CopyFrom, line: u64) -> SqlError {
    let cause = error.detail.as_ref().map(|detail| format!(": {detail}")).unwrap_or_default();
    error.with_detail(format!("COPY {}, line {line}{cause}", copy.table))
}

/// Returns the number of rows.
pub async fn copy_to(
    copy: &CopyTo,
    client: &mut Client,
    transaction: &mut dyn Transaction,
    context: &Context,
) -> SqlResult<u64> {
    let Client { requests, replies } = client;
    let encoder = Err(SqlError::unsupported("COPY of a statement that returns no rows"));
    let mut writer =
        CopyWriter { replies, options: &copy.options, locale: &context.locale, encoder, unsent: Vec::new() };
    let work = async {
        let query = match &copy.table {
            Some(table) if plan::check_copy_of_table(table, &copy.columns, transaction, context).await? => {
                copy.of_own_rows()?
            }
            _ => copy.query.clone(),
        };
        match (plan::run(&query, transaction, context, &mut writer).await, &copy.table) {
            (Err(error), Some(table)) => Err(plan::blame_copy_to(table, error, transaction, context).await?),
            (outcome, _) => outcome,
        }
    };
    let tag = attend(requests, replies, &context.interrupt, pin!(work)).await?;
    writer.encoder?;
    replies.rest_on(transaction.rests_on());
    if copy.options.layout == Layout::Binary {
        replies.append(|out| {
            put_message(out, b'd', |out| {
                out.append(&mut writer.unsent);
                encode::binary_trailer(out);
            })
        });
    }
    replies.send(CopyDone::new());
    Ok(tag.rows())
}

struct CopyWriter<'a> {
    replies: &'a Replies,
    options: &'a Options,
    locale: &'a Locale,
    /// An error until the columns are known to suit the options.
    encoder: SqlResult<Encoder<'a>>,
    /// The binary header. PostgreSQL sends it in one message with what follows, and DuckDB counts on that.
    unsent: Vec<u8>,
}

#[async_trait]
impl RowSink for CopyWriter<'_> {
    fn describe(&mut self, columns: &[OutputColumn]) {
        self.encoder = Encoder::new(self.options, columns, self.locale);
        let Ok(encoder) = &mut self.encoder else { return };
        let (format, formats) = format_codes(self.options, columns);
        self.replies.withhold();
        self.replies.send(CopyOutResponse::new(format, formats.len() as i16, formats));
        if self.options.layout == Layout::Binary {
            encoder.header(&mut self.unsent);
        } else if encoder.has_header() {
            self.replies.append(|out| put_message(out, b'd', |out| encoder.header(out)));
        }
    }

    async fn rows(&mut self, rows: &[Vec<Value>], rests_on: Lsn) -> SqlResult<()> {
        let encoder = self.encoder.as_mut().map_err(|error| error.clone())?;
        self.replies.rest_on(rests_on);
        for row in rows {
            let write = |out: &mut Vec<u8>| {
                out.append(&mut self.unsent);
                encoder.row(row, out);
            };
            if self.replies.append(|out| put_message(out, b'd', write)) {
                self.replies.flush().await?;
            }
        }
        Ok(())
    }

    fn is_client(&self) -> bool {
        true
    }

    fn notice(&mut self, _: String) {}
}

/// The format of the whole, and of each column.
fn format_codes(options: &Options, columns: &[OutputColumn]) -> (i8, Vec<i16>) {
    let binary = options.layout == Layout::Binary;
    (binary.into(), vec![binary.into(); columns.len()])
}

fn bad_format(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
}

#[cfg(test)]
mod tests;
