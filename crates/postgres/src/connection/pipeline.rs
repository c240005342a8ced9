//! A query whose columns come partly in binary, between statements that prepare for it and clean up.
//!
//! Only the extended protocol has a format for each column, and it takes one statement at a time.
//! All is sent in one write, so the server goes from the first statement to the last without us.

use bytes::BytesMut;
use postgres_protocol::IsNull;
use postgres_protocol::message::frontend;

use super::{Connection, Refusal};
use crate::Result;

/// For a connection that is in a transaction, so that nothing runs after a statement has failed.
pub(crate) struct Pipeline<'a> {
    /// Any number of statements.
    pub before: &'a str,
    /// One statement, or none.
    pub query: &'a str,
    /// For each of its columns, whether that comes in binary. If this is empty, none does.
    pub are_binary: &'a [bool],
    /// One statement.
    pub after: &'a str,
}

impl Connection {
    /// As [`Connection::attempt`], but `wants` is first told the size of each row. One that it
    /// declines is dropped as it arrives. Returns the first refusal.
    pub async fn attempt_pipeline<T>(
        &mut self,
        pipeline: Pipeline<'_>,
        answer: &mut T,
        wants: impl Fn(&mut T, usize) -> bool,
        mut take: impl FnMut(&mut T, u8, &[u8]) -> Result<()>,
    ) -> Result<Option<Refusal>> {
        let write = |out: &mut BytesMut| {
            frontend::query(pipeline.before, out)?;
            write_extended(pipeline.query, pipeline.are_binary, out)?;
            write_extended(pipeline.after, &[], out)?;
            frontend::sync(out);
            Ok(())
        };
        self.send(write).await?;
        let first = self.read_answer(answer, &wants, &mut take).await?;
        Ok(first.or(self.read_answer(answer, &wants, &mut take).await?))
    }
}

fn write_extended(statement: &str, are_binary: &[bool], out: &mut BytesMut) -> std::io::Result<()> {
    frontend::parse("", statement, [], out)?;
    let formats = are_binary.iter().map(|&is_binary| i16::from(is_binary));
    let bound = frontend::bind("", "", [], [(); 0], |(), _| Ok(IsNull::Yes), formats, out);
    bound.map_err(|_| std::io::Error::other("a query has too many columns"))?;
    frontend::describe(b'P', "", out)?;
    frontend::execute("", 0, out)
}
