//! Two clusters may be given the same name for their slots. What a decoder leaves on the source proves that the slot is
//! Freshet's, but not which cluster's.
//!
//! Invariant: a decoder with no stream that has seen a living stranger hold the slot does not take it when that one lets go.
//! It stays out until a replica shows that the stream is its own cluster's, or the source has nothing of that name.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;

use super::Node;
use crate::connection::hosts::choose_host;
use crate::slot::claim::{self, Holder};
use crate::slot::traces;
use crate::{Interruption, Result, session};

impl Node {
    /// After an attempt that we made with no stream.
    pub(super) async fn look_for_a_rival(&self) {
        if !self.source.seen.was_turned_away.swap(false, Relaxed) {
            return;
        }
        let holder = async { claim::watch_holder(&choose_host(&self.source).await?, self.decoders.is_empty()).await };
        let is_rival = match holder.await {
            Ok(Some(_)) if self.decoders.is_empty() => true,
            // It cannot be a partner that has no stream.
            Ok(Some(Holder::Streams)) => self.ask_partner().await.is_some_and(|partner| partner.received.is_none()),
            _ => false,
        };
        self.has_rival.fetch_or(is_rival, Relaxed);
    }

    /// Before such an attempt, which would keep the rival from its slot for a while even if it came to nothing.
    pub(super) async fn give_way_to_a_rival(&self) -> Result<()> {
        if self.has_rival.load(Relaxed) && !self.is_vouched_for().await && !traces::are_none(&self.source).await? {
            return Err(Interruption::Setup(format!(
                "the slot {} is another cluster's: choose another name with --slot, \
                 or if that cluster is gone for good, run freshet source remove",
                self.source.slot
            )));
        }
        self.has_rival.store(false, Relaxed);
        Ok(())
    }

    async fn is_vouched_for(&self) -> bool {
        let vouches = async |replica: &String| match self.ask_protections(replica).await {
            Some((database, ..)) => session::rehearse(&self.source, database).await.is_ok(),
            None => false,
        };
        join_all(self.shell.followers.all().iter().map(vouches)).await.contains(&true)
    }
}
