//! The disk seam over a simulated drive, with the faults that a story has ordered.

use std::io::{self, ErrorKind};
use std::mem::take;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;

use super::drive::Drive;
use super::files::{Contents, Node};
use super::machine::Life;
use crate::{Disk, File, Space};

/// What a sync that was made to fail says.
pub const FAILED_SYNC: &str = "the disk failed to write";

impl Disk for Life {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(OpenFile { life: self.clone(), contents: self.drive()?.file(path)? }))
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let contents = Arc::<Mutex<Contents>>::default();
        self.write_to_disk(|drive| match drive.directory(path) {
            Ok(_) => Err(ErrorKind::IsADirectory.into()),
            Err(_) => drive.set(path, Some(Node::File(contents.clone())), self.dice()),
        })?;
        Ok(Arc::new(OpenFile { life: self.clone(), contents }))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.write_to_disk(|drive| drive.rename(from, to, self.dice()))
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        let original = self.open(from)?;
        let mut bytes = vec![0; original.size()? as usize];
        original.read_at(0, &mut bytes)?;
        let copy = self.create(to)?;
        copy.write_at(0, &bytes).and_then(|()| copy.sync())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.write_to_disk(|drive| drive.file(path).and_then(|_| drive.set(path, None, self.dice())))
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.write_to_disk(|drive| drive.create_dir(path, self.dice()))
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        self.write_to_disk(|drive| match drive.directory(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            found => found.and_then(|_| drive.remove_tree(path, self.dice())),
        })
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        self.drive()?.list(path)
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        self.write_to_disk(|drive| drive.directory(path).map(|directory| directory.lock().sync()))
    }

    fn space(&self, _: &Path) -> io::Result<Space> {
        Ok(self.drive()?.space())
    }
}

struct OpenFile {
    life: Life,
    contents: Arc<Mutex<Contents>>,
}

impl OpenFile {
    fn change(&self, change: impl FnOnce(&mut Drive, &Mutex<Contents>) -> io::Result<()>) -> io::Result<()> {
        self.life.write_to_disk(|drive| change(drive, &self.contents))
    }
}

impl File for OpenFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.life.check()?;
        let contents = self.contents.lock();
        let rest = contents.cached.get(offset as usize..).unwrap_or_default();
        buffer.copy_from_slice(rest.get(..buffer.len()).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change(|drive, contents| {
            let fits = drive.size_max(contents).saturating_sub(offset).min(bytes.len() as u64) as usize;
            contents.lock().write(offset as usize, &bytes[..fits]);
            if fits < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
        })
    }

    fn size(&self) -> io::Result<u64> {
        self.life.check().map(|()| self.contents.lock().cached.len() as u64)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.change(|_, contents| {
            contents.lock().set_size(size as usize);
            Ok(())
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.change(|drive, contents| {
            if take(&mut drive.fail_next_sync) {
                contents.lock().fail_sync();
                return Err(io::Error::other(FAILED_SYNC));
            }
            contents.lock().sync();
            Ok(())
        })
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        self.change(|_, contents| {
            contents.lock().punch_hole(offset as usize, length as usize);
            Ok(())
        })
    }
}
