//! Converts between the protocol's values and the text in which [rows](super::rows) are defined.

use std::error::Error;

use anyhow::Result;
use bytes::BytesMut;
use tokio_postgres::types::{Format, FromSql, IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, SimpleQueryMessage};

use super::rows::{Row, print_time, print_uuid};

type BoxedError = Box<dyn Error + Sync + Send>;

/// PostgreSQL counts time from 2000-01-01, which is this many seconds from 1970.
const POSTGRES_EPOCH: i64 = 946_684_800;

/// A parameter of any type, sent as text.
#[derive(Debug)]
pub struct Parameter(pub String);

impl ToSql for Parameter {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, BoxedError> {
        out.extend_from_slice(self.0.as_bytes());
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

/// A binary value of one of the application's types, printed.
struct Printed(String);

impl FromSql<'_> for Printed {
    fn from_sql(ty: &Type, raw: &[u8]) -> Result<Printed, BoxedError> {
        Ok(Printed(match *ty {
            Type::INT8 => i64::from_sql(ty, raw)?.to_string(),
            Type::UUID => print_uuid(u128::from_be_bytes(raw.try_into()?)),
            Type::TIMESTAMPTZ => {
                let microseconds = i64::from_be_bytes(raw.try_into()?);
                let whole = print_time(POSTGRES_EPOCH + microseconds / 1_000_000);
                if microseconds % 1_000_000 == 0 { whole } else { format!("{whole} and a fraction") }
            }
            // A byte for the format's version comes first.
            Type::JSONB => str::from_utf8(raw.get(1..).unwrap_or_default())?.into(),
            _ => str::from_utf8(raw)?.into(),
        }))
    }

    fn from_sql_null(_: &Type) -> Result<Printed, BoxedError> {
        Ok(Printed("NULL".into()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

/// The rows of a query that ran by the extended protocol.
pub fn printed(rows: &[tokio_postgres::Row]) -> Result<Vec<Row>> {
    let print = |row: &tokio_postgres::Row| (0..row.len()).map(|at| Ok(row.try_get::<_, Printed>(at)?.0)).collect();
    rows.iter().map(print).collect()
}

/// Runs statements by the simple protocol, and returns their rows.
pub async fn query_text(client: &Client, sql: &str) -> Result<Vec<Row>, tokio_postgres::Error> {
    let print = |message| match message {
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|at| row.get(at).unwrap_or("NULL").into()).collect()),
        _ => None,
    };
    Ok(client.simple_query(sql).await?.into_iter().filter_map(print).collect())
}
