//! The one seam between a session and its front end. A [`Feed`] turns its sender's messages into
//! calls of the translator, and decides how the source's catalog is read beside them.
//!
//! | Front end | Its sender gives | The catalog comes from |
//! |---|---|---|
//! | [`pgoutput`] | decoded changes | polling |
//! | [`wal`] | the physical WAL | that WAL, from a checkpoint or from one reading with SQL |
//!
//! The [loop](super::streaming) that drives a feed is the same for both.

mod pgoutput;
mod wal;

use std::convert::Infallible;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_translate::Translator;
use freshet_translate::pgoutput::{Oid, SourceXid};
use freshet_types::Lsn;
use futures::future::BoxFuture;
use tokio::time::Instant;

use super::protecting;
use super::translation::Translation;
use crate::catalog::poller::{CatalogPoller, PollerConnection};
use crate::slot::Slot;
use crate::walsender::Sender;
use crate::{FrontEnd, Result};

/// What a front end does while its session streams.
#[async_trait]
pub(super) trait Feed: Send {
    /// Translates these messages of the slot's sender, and any other input that has arrived.
    /// There may be no message. If there are any, it may leave some [unread](Feed::has_unread).
    async fn translate(&mut self, messages: Vec<Bytes>, to: &mut Translation<'_>) -> Result<()>;

    /// Waits for input from elsewhere than the slot's sender. Loses nothing if it is cancelled.
    async fn await_input(&mut self) -> Result<()> {
        std::future::pending().await
    }

    /// Whether a transaction that is writing the table may have rows which the stream will not bring to its copy.
    fn may_have_missed(&self, _table: Oid, _writer: SourceXid, _translator: &Translator) -> bool {
        true
    }

    /// Whether it has kept messages for the next call. [`Feed::await_input`] then returns at once.
    fn has_unread(&self) -> bool {
        false
    }

    /// Notes that the stream has every commit from before this moment.
    fn note_current(&mut self, _at: Instant) {}
}

/// What a feed starts from.
pub(super) struct Opening<'a> {
    pub slot: Slot<'a>,
    /// How far the slot has been confirmed.
    pub confirmed: Lsn,
    /// One that has been opened beside a copy of all tables.
    pub for_poller: Option<PollerConnection>,
}

impl Opening<'_> {
    /// Takes the poller's first reading. Returns the poller, and the `lc_monetary` that it shares with the sender.
    async fn start_poller<'a>(&mut self, to: &mut Translation<'a>) -> Result<(CatalogPoller<'a>, String)> {
        // A checkpoint has turned out not to serve, so the WAL will not show the names that tables have had.
        if to.translator.log.catalog().follows_wal_since.is_some() {
            protecting::forgo_checkpoints(&mut to.outlet.sql, &to.session.source, &mut to.translator.log).await?;
        }
        let (source, known) = (&to.session.source, to.translator.log.catalog());
        let connection = match self.for_poller.take() {
            Some(connection) => connection,
            None => PollerConnection::open(source, known.publication).await?,
        };
        let mut poller = CatalogPoller::start(source, connection, known, to.mailbox).await?;
        let currency = poller.share_currency(&mut self.slot.connection).await?;
        Ok((poller, currency))
    }
}

/// A feed, and what must run beside it.
pub(super) struct Started<'a> {
    pub feed: Box<dyn Feed>,
    /// The slot's connection, which has begun to stream.
    pub sender: Sender,
    /// The `lc_monetary` that the tables' schemas have.
    pub currency: String,
    /// Fills the mailbox with readings of the catalog. It must run in the feed's own task.
    pub reading_catalog: BoxFuture<'a, Result<Infallible>>,
    /// Ends once the mirror may be read.
    pub before_mirror: BoxFuture<'a, ()>,
}

/// Starts the source's front end.
pub(super) async fn start<'a>(opening: Opening<'_>, to: &mut Translation<'a>) -> Result<Started<'a>> {
    match to.session.source.front_end() {
        FrontEnd::Pgoutput => pgoutput::start(opening, to).await,
        FrontEnd::Wal => wal::start(opening, to).await,
    }
}
