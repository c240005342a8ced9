//! Sends the WAL to a decoder, and tells it how much of that is on this disk. There are no pings: the
//! heartbeats are in the log, so silence tells a decoder the truth.
//!
//! A decoder that [counts as a copy](crate::copies) gets each group as soon as it is written, so that its
//! sync and ours run at the same time. It neither confirms nor releases a group before it has heard of ours.

use std::convert::Infallible;

use freshet_stream::lanes::{queue_frames, too_old};
use freshet_stream::peer::{Broken, Incarnation, Message, Sender};
use freshet_types::{Frame, Lsn};

use crate::node::Node;

/// How far the log has got on this machine. Invariant: `synced <= written`.
#[derive(Clone, Copy)]
pub struct Reach {
    pub written: Lsn,
    pub synced: Lsn,
}

/// With no `decoder`, it is for one that only looks for a place to start.
pub async fn send(
    node: &Node,
    decoder: Option<Incarnation>,
    after: Lsn,
    sender: &mut Sender,
) -> Result<Infallible, Broken> {
    let (mut reader, mut reach) = (node.log.reader(after)?.ok_or_else(too_old)?, node.reach.subscribe());
    let mut told = None;
    loop {
        let (Reach { written, synced }, durable) = (*reach.borrow_and_update(), node.durable.get());
        let (through, is_counted) = match decoder.filter(|_| node.options.two_copies) {
            None => (synced, true),
            Some(decoder) if node.copies.counts(decoder) => (written, true),
            Some(_) => (durable, false),
        };
        let has_more = queue_frames(&mut reader, through, sender, Frame::compressed)?;
        let settled = synced.min(through);
        if decoder.is_some() && told.replace(settled) != Some(settled) {
            sender.queue(&Message::Synced(settled));
        }
        sender.flush().await?;
        if !has_more {
            tokio::select! {
                biased;
                _ = reach.changed() => {}
                Ok(()) = node.durable.reached(durable + 1), if !is_counted => {}
            }
        }
    }
}
