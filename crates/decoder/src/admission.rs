//! When a decoder that has just opened its files is ready: once the primary counts its confirmations, and
//! it has caught up. Only then may another decoder be stopped, for the primary counts a restarted decoder
//! only after it has heard from them all.
//!
//! This decides what the decoder reports, and nothing that it does.

use freshet_net::peer;
use freshet_net::peer::{Broken, RETRY_PAUSE, Request, SILENCE_MAX, STALE_AFTER};
use freshet_stream::Stream;
use freshet_types::Lsn;
use parking_lot::Mutex;

use crate::Node;

const UNCOUNTED: &str = "waiting for the primary to count it as a copy, for which every decoder must be up";
const BEHIND: &str = "catching up with the primary";

#[derive(Default)]
pub(crate) struct Admission(Mutex<Option<&'static str>>);

impl Admission {
    pub fn obstacle(&self) -> Option<String> {
        self.0.lock().map(str::to_owned)
    }

    /// There is an obstacle from this call until the future ends.
    pub fn seek(&self, node: &Node, stream: &Stream) -> impl Future<Output = ()> {
        *self.0.lock() = Some(UNCOUNTED);
        async move {
            loop {
                let Ok(target) = ask(node, stream).await else {
                    tokio::time::sleep(node.shell.env.jittered(RETRY_PAUSE)).await;
                    continue;
                };
                *self.0.lock() = Some(BEHIND);
                let mut released = stream.watch_released();
                // If this takes long, the primary will have moved on meanwhile.
                if tokio::time::timeout(STALE_AFTER, released.wait_for(|&at| at >= target)).await.is_ok() {
                    break;
                }
            }
            *self.0.lock() = None;
        }
    }
}

async fn ask(node: &Node, stream: &Stream) -> Result<Lsn, Broken> {
    let request = Request::Admission(node.gate.incarnation);
    let (mut link, _) = peer::dial(&node.shell.env, &node.source(), Some(stream.database()), request).await?;
    link.receiver.position(SILENCE_MAX).await
}
