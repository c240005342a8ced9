//! Files for what waits on a client. They have no names, so a crash leaves none behind.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use freshet_env::{Disk, Env, File, Room};

/// All the files together take at most one part in so many of the disk's room beyond its reserve.
const ROOM_DIVISOR: u64 = 4;
/// Of the limit on open files.
const FILES_DIVISOR: u64 = 16;

/// Where all sessions' files of one kind are.
pub struct Backlogs {
    disk: Arc<dyn Disk>,
    room: Room,
    directory: PathBuf,
    kind: &'static str,
    made: AtomicU64,
    bytes: AtomicU64,
}

impl Backlogs {
    pub fn new(env: &Env, directory: PathBuf, kind: &'static str) -> Arc<Backlogs> {
        let (disk, room) = (env.disk.clone(), env.room.clone());
        Arc::new(Backlogs { disk, room, directory, kind, made: 0.into(), bytes: 0.into() })
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// For a kind of which one session can have many. Each file has a reference to this.
    pub fn may_open_another(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) as u64 <= self.disk.open_files_max() / FILES_DIVISOR
    }

    pub fn has_room(&self, bytes: usize) -> bool {
        let used = self.bytes();
        let Ok(space) = self.disk.space(&self.directory) else { return false };
        let spare = space.free_bytes.saturating_add(used).saturating_sub(self.room.reserve_bytes());
        used + bytes as u64 <= spare / ROOM_DIVISOR
    }

    /// Makes the file if there is none. Returns false, and changes nothing, if the disk refuses.
    pub fn append(self: &Arc<Self>, to: &mut Option<Backlog>, bytes: &[u8]) -> bool {
        if bytes.is_empty() {
            return true;
        }
        let Some(mut backlog) = to.take().or_else(|| self.create()) else { return false };
        let is_written = backlog.file.write_at(backlog.written, bytes).is_ok();
        if is_written {
            backlog.written += bytes.len() as u64;
            self.bytes.fetch_add(bytes.len() as u64, Relaxed);
        }
        *to = Some(backlog).filter(|backlog| backlog.written > 0);
        is_written
    }

    fn create(self: &Arc<Self>) -> Option<Backlog> {
        let path = self.directory.join(format!("{}-{}", self.kind, self.made.fetch_add(1, Relaxed)));
        let file = self.disk.create(&path).ok()?;
        self.disk.remove(&path).ok()?;
        Some(Backlog { all: self.clone(), file, read: 0, written: 0 })
    }
}

pub struct Backlog {
    all: Arc<Backlogs>,
    file: Arc<dyn File>,
    read: u64,
    written: u64,
}

impl Backlog {
    pub fn unread_bytes(&self) -> usize {
        (self.written - self.read) as usize
    }

    /// Fills the buffer with the next bytes.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(self.read, buffer)?;
        self.read += buffer.len() as u64;
        Ok(())
    }
}

impl Drop for Backlog {
    fn drop(&mut self) {
        self.all.bytes.fetch_sub(self.written, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::time::Duration;

    use freshet_env::sim::World;
    use tokio::time::sleep;

    use super::*;

    const CHUNK_BYTES: usize = 32 << 10;

    #[test]
    fn what_clients_send_ahead_leaves_the_reserve_alone() {
        World::run(1, async |world| {
            let machine = world.machine("node");
            machine.set_disk_capacity(Some(9 << 20));
            let env = machine.env().with_reserve(Path::new("/"), Some(8 << 20)).unwrap();
            let backlogs = Backlogs::new(&env, "/".into(), "input");
            // A file with no name takes no room on this disk, so the capacity stands in.
            while backlogs.has_room(CHUNK_BYTES) {
                let used = backlogs.bytes.fetch_add(CHUNK_BYTES as u64, Relaxed) + CHUNK_BYTES as u64;
                machine.set_disk_capacity(Some((9 << 20) - used));
            }
            sleep(Duration::from_millis(250)).await;
            assert!(backlogs.bytes.load(Relaxed) > 0 && env.room.check().is_ok());
        });
    }
}
