//! A base backup is a copy of a store's files, taken while writes go on. Its manifest names the commit that
//! it stands at and how far each open transaction is staged, so the new replica can follow the stream
//! from there while the files are still arriving. Nothing waits for an open transaction.

use std::path::{Path, PathBuf};

use freshet_env::{Env, Priority};
use freshet_net::peer::{Broken, Link, Manifest, Message, PING_INTERVAL, Request, STALE_AFTER, dial};
use freshet_types::{DatabaseId, Fault, History, Lsn, RecoveryPoint};
use tokio::sync::oneshot;

const PIECE_BYTES: u64 = 1 << 20;
/// Syncing as we go keeps a copy of many gigabytes from flooding the page cache.
const SYNC_BYTES: u64 = 32 << 20;

/// A checkpoint's directory, which goes when the sending ends, however it ends.
struct TemporaryDir(Env, PathBuf);

impl Drop for TemporaryDir {
    fn drop(&mut self) {
        let _ = self.0.disk.remove_dir(&self.1);
    }
}

/// Has `checkpoint` make a new directory under `base_backups`, and sends it.
pub async fn send(
    env: &Env,
    base_backups: &Path,
    link: &mut Link,
    checkpoint: impl FnOnce(&Path) -> Result<RecoveryPoint, Fault> + Send + 'static,
) -> Result<(), Broken> {
    env.disk.create_dir(base_backups).map_err(Fault::disk(base_backups))?;
    let scratch = TemporaryDir(env.clone(), base_backups.join(format!("{:016x}", env.random.next_u64())));
    let (done, mut taken) = oneshot::channel();
    let _checkpointer = env.spawn_for_connection("backup", Priority::Normal, async move {
        let _ = done.send(checkpoint(&scratch.1).map(|point| (point, scratch)));
        Ok(())
    });
    let (point, TemporaryDir(_, dir)) = &loop {
        match tokio::time::timeout(PING_INTERVAL, &mut taken).await {
            Ok(outcome) => break outcome.unwrap_or(Err(Fault::Stopping))?,
            Err(_) => link.sender.send(&Message::Ping).await?,
        }
    };

    let mut files = Vec::new();
    for name in env.disk.list(dir).map_err(Fault::disk(dir))? {
        let size = env.disk.open(&dir.join(&name)).and_then(|file| file.size()).map_err(Fault::disk(dir))?;
        files.push((name, size));
    }
    link.sender.send(&Message::Manifest(Manifest { point: point.clone(), files: files.clone() })).await?;
    for (name, size) in files {
        let path = dir.join(name);
        let file = env.disk.open(&path).map_err(Fault::disk(&path))?;
        for offset in (0..size).step_by(PIECE_BYTES as usize) {
            let mut piece = vec![0; PIECE_BYTES.min(size - offset) as usize];
            file.read_at(offset, &mut piece).map_err(Fault::disk(&path))?;
            link.sender.send(&Message::Piece(piece.into())).await?;
        }
    }
    Ok(())
}

/// For a follower that can get every row from the stream after `applied`.
pub async fn send_empty(applied: Lsn, history: History, link: &mut Link) -> Result<(), Broken> {
    let point = RecoveryPoint { history, ..RecoveryPoint::at(applied) };
    link.sender.send(&Message::Manifest(Manifest { point, files: Vec::new() })).await
}

/// Passes on the base backup of a node that has a store.
pub async fn relay(env: &Env, source: &str, database: DatabaseId, link: &mut Link) -> Result<(), Broken> {
    let (mut from, _) = dial(env, source, Some(database), Request::BaseBackup).await?;
    let mut left = None;
    while left != Some(0) {
        let message = from.receiver.receive(2 * STALE_AFTER).await?;
        match &message {
            Message::Manifest(manifest) => left = Some(manifest.total_bytes()),
            Message::Piece(piece) => left = left.map(|left| left.saturating_sub(piece.len() as u64)),
            _ => {}
        }
        link.sender.send(&message).await?;
    }
    Ok(())
}

/// A base backup whose manifest has arrived.
pub struct Incoming {
    pub database: DatabaseId,
    pub manifest: Manifest,
    /// Behind PostgreSQL, the source's timeline as the giver has it.
    pub timeline: Option<u32>,
    link: Link,
}

impl Incoming {
    pub async fn request(env: &Env, address: &str, database: Option<DatabaseId>) -> Result<Incoming, Broken> {
        let (link, database) = dial(env, address, database, Request::BaseBackup).await?;
        Incoming::receive(link, database).await
    }

    pub async fn receive(mut link: Link, database: DatabaseId) -> Result<Incoming, Broken> {
        let mut timeline = None;
        loop {
            match link.receiver.receive(2 * STALE_AFTER).await? {
                Message::Ping => {}
                Message::Timeline(given) => timeline = Some(given),
                Message::Manifest(manifest) if manifest.files.iter().all(|(name, _)| is_plain_name(name)) => {
                    return Ok(Incoming { database, manifest, timeline, link });
                }
                other => return Err(Broken::unexpected(&other)),
            }
        }
    }

    /// Writes the files into a new directory, durably. `copied` is told each piece's size.
    pub async fn copy(mut self, env: &Env, into: &Path, copied: impl Fn(u64)) -> Result<Link, Broken> {
        env.disk.create_dir(into).map_err(Fault::disk(into))?;
        for (name, size) in &self.manifest.files {
            let path = into.join(name);
            let file = env.disk.create(&path).map_err(Fault::disk(&path))?;
            let mut offset = 0;
            while offset < *size {
                let piece = match self.link.receiver.receive(4 * STALE_AFTER).await? {
                    Message::Piece(piece) if piece.len() as u64 <= size - offset => piece,
                    other => return Err(Broken::unexpected(&other)),
                };
                file.write_at(offset, &piece).map_err(Fault::disk(&path))?;
                offset += piece.len() as u64;
                copied(piece.len() as u64);
                if offset % SYNC_BYTES == 0 {
                    file.sync().map_err(Fault::disk(&path))?;
                }
            }
            file.sync().map_err(Fault::disk(&path))?;
        }
        env.disk.sync_dir(into).map_err(Fault::disk(into))?;
        Ok(self.link)
    }
}

fn is_plain_name(name: &str) -> bool {
    Path::new(name).file_name().is_some_and(|plain| plain == name)
}
