//! A decoder whose disk is full runs no session and follows nobody, and so would never come to the abort that frees it.
//!
//! If its partner is going on, it [looks ahead](look_ahead) in that one's log. Otherwise the source can send again all
//! that is open here. So those spools may go at any time, but that would only fill the disk
//! again: they go once the source says that one of their transactions has aborted, or has rolled back its last rows.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;

use freshet_net::peer::{Broken, FULL_DISK_PAUSE, Request};
use freshet_stream::Stream;
use freshet_stream::lanes::{look_ahead, look_for_cuts};
use freshet_types::Lsn;
use tokio::time::sleep;

use super::Node;

impl Node {
    pub(super) async fn make_room(&self, stream: &Stream) -> Infallible {
        tokio::join!(self.heed_aborts(stream), self.heed_cuts(stream)).0
    }

    async fn heed_cuts(&self, stream: &Stream) -> Infallible {
        loop {
            if let Some(partner) = self.ask_partner().await.filter(|it| it.is_active) {
                let _ = look_for_cuts(stream, &partner.address).await;
            }
            sleep(FULL_DISK_PAUSE).await;
        }
    }

    async fn heed_aborts(&self, stream: &Stream) -> Infallible {
        loop {
            if stream.has_open_spools() && self.should_discard(stream).await {
                stream.discard_open_spools();
            }
            sleep(FULL_DISK_PAUSE).await;
        }
    }

    async fn should_discard(&self, stream: &Stream) -> bool {
        match self.ask_partner().await.filter(|it| it.is_active || it.received > Some(stream.received())) {
            Some(partner) => {
                let request = |after, tip| Request::Commits { after, tip, follower: String::new() };
                matches!(
                    look_ahead(stream, &partner.address, Lsn::MAX, request, |_, _| Ok(())).await,
                    Err(Broken::TooOld(_) | Broken::Forked)
                )
            }
            // Only a session can find out whose they are.
            None if !self.are_spools_ours.load(Relaxed) => true,
            None => self.status.jobs.has_any_aborted(&self.source).await.unwrap_or(false),
        }
    }
}
