//! What a voter gives decoders and replicas: its committed log, the primary's position, and base backups. A follower
//! answers as a leader does. It keeps nothing for any of them, so one that is slow or dead costs it nothing.

use freshet_consensus::Entry;
use freshet_net::peer::{Broken, Link, Message, Request, SILENCE_MAX, STALE_AFTER, VoterReport, WalReader};
use freshet_store::Store;
use freshet_stream::{lanes, verify};
use freshet_types::{Comparison, Fault, Frame, Tip};
use tokio::time::timeout;

use super::{Node, base_backup, behind};

pub async fn answer(node: &Node, request: Request, link: &mut Link) -> Result<(), Broken> {
    let had_any_called = node.followers.has_any_called();
    match request.tip() {
        Some(tip) => hear(node, tip),
        None if matches!(request, Request::WatchVoter(_)) => node.followers.hear_empty(),
        None => {}
    }
    if !had_any_called && node.followers.has_any_called() {
        behind::note_followed(&node.env, &node.options.data);
    }
    let (_, _, ended) = node.group.committed_log()?;
    let answering = answer_from(node, node.store()?, request, link);
    ended.run_until_cancelled(answering).await.unwrap_or(Err(Fault::Stopping.into()))
}

fn hear(node: &Node, tip: Tip) {
    node.followers.hear(tip);
    if let Some((end, store)) = node.group.end_if_leading_alone().zip(node.store().ok()) {
        behind::check_holds(&store, end, tip).unwrap_or_else(|why| node.group.fail(Fault::Diverged(why)));
    }
}

async fn answer_from(node: &Node, store: Store, request: Request, link: &mut Link) -> Result<(), Broken> {
    match request {
        Request::Wal(decoder) => send_wal(node, &store, decoder, link).await,
        Request::WatchVoter(_) => {
            let ((_, committed, _), group) = (node.group.committed_log()?, &node.group);
            let report = || {
                let is_leader = group.is_leader();
                VoterReport { committed: *committed.borrow(), is_leader }
            };
            lanes::send_reports(link, |_| Message::VoterReport(report())).await
        }
        Request::Position { tip, .. } => link.sender.send(&Message::Tip(position(node, &store, tip).await?)).await,
        Request::BaseBackup => base_backup::send_store(node, &store, link).await,
        Request::VoterBaseBackup => base_backup::send_to_voter(node, &store, link).await,
        Request::Verify => {
            let pin = store.horizon_pin();
            verify::answer(&node.env, link, pin.earliest(), |at| pin.snapshot_at(at)).await
        }
        _ => Err(Broken::Peer("it is a voter; --upstream must name a decoder or a replica".into())),
    }
}

/// The asker's tip was committed before it asked. So a position that a quorum confirms afterwards covers that tip,
/// unless the log has forked. Then the whole group is behind, and stops, but for the operator's word that it is not,
/// or an asker that a restore has led away.
async fn position(node: &Node, store: &Store, asker: Tip) -> Result<Tip, Broken> {
    let confirmed = node.group.confirm().await?;
    let mut applied = store.watch_applied();
    // Only the store knows the log's history.
    let waiting = async { applied.wait_for(|&applied| applied >= confirmed).await.is_ok() };
    if timeout(STALE_AFTER, waiting).await != Ok(true) {
        return Err(Broken::Peer("it is behind in applying its log".into()));
    }
    if !node.options.trust_disk && !behind::is_of_a_restored_copy(confirmed, asker.lsn) {
        behind::check_holds(store, confirmed, asker)
            .unwrap_or_else(|why| node.group.fail_together(behind::of_the_group(&why)));
    }
    let history = store.history();
    match asker.lsn > confirmed || history.compare(confirmed, asker) == Comparison::Forked {
        true => Err(Broken::Forked),
        false => Ok(history.tip(confirmed)),
    }
}

async fn send_wal(node: &Node, store: &Store, decoder: Option<WalReader>, link: &mut Link) -> Result<(), Broken> {
    let (log, committed, _) = node.group.committed_log()?;
    let sending = async {
        let after = match decoder {
            Some(WalReader { after, tip }) => {
                let compare = |tip| store.history().compare(store.applied(), tip);
                lanes::await_tip(tip, store.watch_applied(), compare, &mut link.sender).await?;
                after
            }
            // The log is trimmed only behind the store, so the history covers its start.
            None => {
                let start = log.start();
                link.sender.send(&Message::History(store.history())).await?;
                start
            }
        };
        let heartbeats = |positions| node.primary().map_or(Vec::new(), |it| it.node.traces.leaving(positions));
        lanes::send_log(log.reader(after)?, committed, None, &mut link.sender, unwrap_entry, heartbeats, drop).await
    };
    // A decoder may well stay on this link while we become the leader.
    let pacing = async {
        let mut pace = None;
        loop {
            if let Message::Position(taken) = link.receiver.receive(SILENCE_MAX).await? {
                let primary = node.primary();
                pace.take_if(|(term, _)| Some(*term) != primary.as_ref().map(|primary| primary.term()));
                if let Some(primary) = primary {
                    pace.get_or_insert_with(|| (primary.term(), primary.decoder_link())).1.received(taken);
                }
            }
        }
    };
    tokio::select! {
        biased;
        ended = pacing => ended,
        ended = sending => ended,
    }
}

fn unwrap_entry(stored: Frame) -> Result<Frame, Fault> {
    Ok(Entry::decode(&stored)?.frame.compressed())
}
