//! A decoder that has lost its stream, and gets none from a partner, takes the furthest replica's.
//!
//! Replicas hold the stream as the decoder did, and [store its catalog](freshet_types::decoder_catalog).
//! With those it is like a decoder on an old disk: the next session proves the history, and goes on
//! unless the slot is beyond the stream. [Confirmation](super::confirmation) makes that unlikely.

use std::sync::Arc;

use freshet_net::peer::Broken;
use freshet_stream::StreamStart;
use freshet_translate::catalog_patch;
use freshet_types::{DatabaseId, Fault};
use futures::future::join_all;
use tokio::time::{sleep_until, timeout};
use tracing::info;

use super::Node;
use super::files::Files;
use super::partner::ANSWER_TIMEOUT;
use super::takeover::CALLS_WITHIN;

/// There is one attempt for each loss, so that a stream which is of no use cannot put off the copy for ever.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Attempt {
    /// None has been made since a session was last up to date.
    #[default]
    Open,
    /// A session has found the slot, and a replica of this database.
    Due(DatabaseId),
    Made,
}

impl Node {
    /// Returns whether the empty stream is to be begun again, from a replica's.
    pub(super) fn plan_to_begin_from_replicas(&self, database: DatabaseId) -> bool {
        let mut attempt = self.from_replicas.lock();
        let is_open = *attempt == Attempt::Open;
        if is_open {
            *attempt = Attempt::Due(database);
        }
        is_open
    }

    /// An empty stream that starts a little before the furthest replica's end, if that has been planned.
    pub(super) async fn begin_from_replicas(&self) -> Result<Option<Files>, Fault> {
        let Attempt::Due(database) = *self.from_replicas.lock() else { return Ok(None) };
        *self.from_replicas.lock() = Attempt::Made;
        sleep_until(self.started_at + CALLS_WITHIN).await;
        let ask = async |replica: String| {
            let end = timeout(ANSWER_TIMEOUT, self.ask_end(&replica, database)).await.ok()??;
            Some((end, replica))
        };
        let answers = join_all(self.shell.followers.all().into_iter().map(ask)).await;
        let mut replicas = Vec::from_iter(answers.into_iter().flatten());
        replicas.sort_unstable();
        while let Some((_, replica)) = replicas.pop() {
            match self.begin_from_replica(&replica, database).await {
                Ok(files) => return Ok(Some(files)),
                Err(Broken::Local(fault)) => return Err(fault),
                Err(why) => info!("cannot take the stream from {replica}: {why}"),
            }
        }
        Ok(None)
    }

    async fn begin_from_replica(&self, replica: &str, database: DatabaseId) -> Result<Files, Broken> {
        let (start, _) = StreamStart::request(&self.shell.env, replica, Some(database)).await?;
        let catalog = catalog_patch::from_stored(&start.catalog).map_err(|why| Broken::Peer(why.to_string()))?;
        // The replica's would take their place, and may be older.
        if Files::protections_in(&self.shell)?.is_some_and(|ours| ours != catalog.protections()) {
            return Err(Broken::Peer("it has other protections than this decoder last had".into()));
        }
        info!("this decoder has lost its stream, and takes that of {replica}");
        Ok(Files::create(&self.shell, database, &start.point, (start.catalog_at, Arc::new(catalog)))?)
    }
}
