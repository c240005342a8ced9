//! A base backup from one voter to another, which is what Raft calls a snapshot: a copy of the store, and the place
//! in the log from which that copy must be replayed. The donor keeps its WAL from there until the receiver has caught
//! up, or a large store under load could never be copied in time.

use freshet_consensus::{Group, Wal};
use freshet_env::{Priority, Task};
use freshet_net::peer::{Broken, Link, Message, PING_INTERVAL, Request, SILENCE_MAX, dial};
use freshet_net::status::CopyProgress;
use freshet_store::Store;
use freshet_stream::base_backup::{self, Incoming};
use freshet_types::Fault;
use tokio::time::{Instant, sleep};
use tracing::info;

use super::Node;
use crate::directory::Directory;

/// Checkpoints on their way to other nodes.
pub const OUTGOING: &str = "outgoing";

pub async fn send_to_voter(node: &Node, store: &Store, link: &mut Link) -> Result<(), Broken> {
    let _wal_is_kept = node.group.send_base(store.flushed().replay_from, link).await?;
    send_store(node, store, link).await?;
    while link.receiver.receive(SILENCE_MAX).await.is_ok() {}
    Ok(())
}

pub async fn send_store(node: &Node, store: &Store, link: &mut Link) -> Result<(), Broken> {
    let (dir, copied) = (node.options.data.join(OUTGOING), store.clone());
    base_backup::send(&node.env, &dir, link, move |into| copied.checkpoint(into)).await?;
    // The receiver will refuse a damaged base backup and ask again, so we had better know too.
    Ok(store.snapshot().scrub()?)
}

/// On return the directory's WAL and store are the new ones. The task lets the donor go once we have caught up.
pub async fn fetch(node: &Node, donor: &str, wal: Option<&Wal>) -> Result<(Store, Task), Broken> {
    let Node { env, options, group, copying, .. } = node;
    let (mut link, database) = dial(env, donor, wal.map(Wal::database), Request::VoterBaseBackup).await?;
    let base = Group::receive_base(&mut link).await?;
    if wal.is_some_and(|wal| wal.holds(&base)) {
        return Err(Broken::Peer("its store is no newer than this voter's WAL".into()));
    }
    let incoming = Incoming::receive(link, database).await?;
    let total_bytes = incoming.manifest.total_bytes();
    info!(%donor, total_bytes, at = %base.lsn(), "copying a base backup");

    let directory = Directory::new(env, options);
    let generation = directory.begin_generation(wal.map(Wal::generation))?;
    *copying.lock() = Some(CopyProgress { copied_bytes: 0, total_bytes });
    let count = |bytes| copying.lock().iter_mut().for_each(|progress| progress.copied_bytes += bytes);
    let link = incoming.copy(env, &directory.store_path(generation), count).await?;
    let catching_up = env.spawn("catching-up", Priority::Normal, hold_donor(group.clone(), link));

    let checked = directory.open_store(generation).and_then(|store| store.snapshot().scrub().map(|()| store));
    let store = checked.map_err(|fault| match fault {
        Fault::DamagedStore(_) | Fault::Damaged { .. } => Broken::Peer(format!("its store is damaged: {fault}")),
        fault => fault.into(),
    })?;
    Wal::mark_used(env, &options.data)?;
    Wal::create(env, &options.data, generation, base, options.log, wal)?;
    node.totals.lock().base_backups += 1;
    Ok((store, catching_up))
}

/// Has the donor keep its WAL until we have caught up, or have stopped getting any of it, as after our removal.
async fn hold_donor(group: Group, mut link: Link) -> Result<(), Fault> {
    let (mut position, mut moved_at) = (None, Instant::now());
    while link.sender.send(&Message::Ping).await.is_ok() && group.confirm().await.is_err() {
        // There is none while the new store is being checked.
        let now = group.committed_log().ok().map(|(_, committed, _)| *committed.borrow());
        if now.is_none() || now != position {
            (position, moved_at) = (now, Instant::now());
        } else if moved_at.elapsed() > SILENCE_MAX {
            break;
        }
        sleep(PING_INTERVAL).await;
    }
    Ok(())
}
