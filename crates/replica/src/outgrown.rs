//! Frees a replica whose disk is full of what only going on would let it drop.
//!
//! A job that rewrites a table needs room for the old rows, the new ones and its spool, all at once. A replica with
//! less stops, and never comes to the commit after which half of that could go. Another replica has done so, and its
//! store may be small enough. This one then gives up its own store, and takes a base backup in its place.
//!
//! Invariant: a store goes only once a donor offers all of its commits. It is [held](crate::last_copy) as any outdated
//! store is, and so frees its room only on a decoder's word that the source has them too.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_net::peer::{self, Broken, Manifest, Request};
use freshet_stream::Stream;
use freshet_stream::base_backup::Incoming;
use freshet_types::{Comparison, Fault, Tip};
use tokio::time::sleep;

use crate::last_copy::LIVE_VOUCH_AGE_MAX;
use crate::node::Node;

/// Before each request, which costs the donor a flush.
const PAUSE: Duration = Duration::from_secs(10);
/// Before anything is asked, so that a disk which is full for a moment costs no store.
const PATIENCE: Duration = Duration::from_secs(5);

/// Runs while the disk is full. Fails with [`Fault::TooFarBehind`] once a base backup would fit in the store's place.
/// `ask_end` tells how far the stream goes upstream.
pub(crate) async fn seek_smaller_store<F: Future<Output = Result<Tip, Broken>>>(
    node: &Node,
    stream: &Stream,
    ask_end: impl Fn() -> F,
) -> Result<Infallible, Fault> {
    sleep(PATIENCE).await;
    loop {
        // A donor that lags may be small only because it has yet to come to the job.
        let end = if node.source_history.is_behind_postgres() { ask_end().await.ok() } else { None };
        sleep(PAUSE).await;
        let is_vouched = node.vouch.age(&*node.env.clock).is_some_and(|age| age <= LIVE_VOUCH_AGE_MAX);
        // Without a vouch, a replica would lose its answers and gain no room.
        let Some(end) = end.filter(|_| is_vouched || !node.parts.read().is_ready) else { continue };
        for address in &node.options.upstreams {
            let asking = async {
                let request = Request::DonatedBaseBackup;
                let (link, database) = peer::dial(&node.env, address, Some(stream.database()), request).await?;
                Incoming::receive(link, database).await
            };
            let manifest = asking.await.map(|incoming| incoming.manifest);
            if manifest.is_ok_and(|it| it.point.applied >= end.lsn && could_replace(node, stream, &it)) {
                node.is_store_outgrown.store(true, Relaxed);
                return Err(Fault::TooFarBehind("the disk is full, and another replica's store would fit".into()));
            }
        }
    }
}

/// Whether the base backup has all that the replica holds and more, and would leave it room to go on.
fn could_replace(node: &Node, stream: &Stream, manifest: &Manifest) -> bool {
    let (theirs, ours, room) = (&manifest.point, stream.tip(), &node.env.room);
    let has_all = theirs.applied > ours.lsn && theirs.history.compare(theirs.applied, ours) == Comparison::Same;
    let disk = node.status().disk;
    let usable_bytes = room.free_bytes() + disk.store_bytes + disk.spool_bytes + disk.log_bytes;
    has_all && !manifest.is_empty() && manifest.total_bytes() + room.reserve_bytes().saturating_mul(2) <= usable_bytes
}
