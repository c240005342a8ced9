//! What a lane has received and its stream has no memory to list. It waits in a file, as it might have in the network, since the
//! upstream would not keep it.
//!
//! Invariant: frames leave in the order in which they came, and none passes one that is here.
//!
//! The file has no name and goes with its lane. The next lane asks for what the stream lacks, as ever.
//!
//! ```text
//! CRC-32C of the rest (4) | payload length (4) | transaction (8) | start (8) | end (8) | payload
//! ```

use std::path::PathBuf;
use std::sync::Arc;

use freshet_env::{Env, File};
use freshet_types::frame::FRAME_BYTES_MAX;
use freshet_types::{Fault, Frame, Lsn, Malformed, Xid, crc32c};

use crate::Stream;

const HEADER_BYTES: usize = 32;
/// The room of what has left is given back in such steps.
const HOLE_BYTES: u64 = 1 << 20;

pub(super) struct Aside {
    env: Env,
    dir: PathBuf,
    /// Only while something waits.
    file: Option<Arc<dyn File>>,
    read: u64,
    written: u64,
}

impl Aside {
    pub fn new(stream: &Stream) -> Aside {
        Aside { env: stream.0.env.clone(), dir: stream.0.dir.clone(), file: None, read: 0, written: 0 }
    }

    pub fn bytes(&self) -> u64 {
        self.written - self.read
    }

    pub fn is_empty(&self) -> bool {
        self.file.is_none()
    }

    pub fn put(&mut self, xid: Xid, Frame { start, end, payload }: &Frame) -> Result<(), Fault> {
        self.env.room.check()?;
        let (length, positions) =
            ((payload.len() as u32).to_le_bytes(), [xid.0, *start, *end].map(|it| it.0.to_le_bytes()));
        let checksum = crc32c(&[&length, positions.as_flattened(), payload]).to_le_bytes();
        let header = [&checksum, &length, positions.as_flattened()].concat();
        let file = self.file.clone().map_or_else(|| self.create(), Ok)?;
        file.write_at(self.written, &header).map_err(Fault::disk(&self.dir))?;
        file.write_at(self.written + HEADER_BYTES as u64, payload).map_err(Fault::disk(&self.dir))?;
        (self.file, self.written) = (Some(file), self.written + (HEADER_BYTES + payload.len()) as u64);
        Ok(())
    }

    pub fn take(&mut self) -> Result<Option<(Xid, Frame)>, Fault> {
        let Some(file) = &self.file else { return Ok(None) };
        let damaged = || Fault::damaged(&self.dir, self.read)(Malformed("a frame that was put aside has changed"));
        let (mut sizes, mut positions) = ([[0; 4]; 2], [[0; 8]; 3]);
        file.read_at(self.read, sizes.as_flattened_mut()).map_err(Fault::disk(&self.dir))?;
        file.read_at(self.read + 8, positions.as_flattened_mut()).map_err(Fault::disk(&self.dir))?;
        let [checksum, length] = sizes.map(u32::from_le_bytes);
        let next = self.read + HEADER_BYTES as u64 + u64::from(length);
        if next > self.written || length as usize > 2 * FRAME_BYTES_MAX {
            return Err(damaged());
        }
        let mut payload = vec![0; length as usize];
        file.read_at(self.read + HEADER_BYTES as u64, &mut payload).map_err(Fault::disk(&self.dir))?;
        if crc32c(&[&sizes[1], positions.as_flattened(), &payload]) != checksum {
            return Err(damaged());
        }
        let [from, to] = [self.read, next].map(|offset| offset - offset % HOLE_BYTES);
        if from < to {
            file.punch_hole(from, to - from).map_err(Fault::disk(&self.dir))?;
        }
        self.read = next;
        if self.read == self.written {
            (self.file, self.read, self.written) = (None, 0, 0);
        }
        let [xid, start, end] = positions.map(|bytes| Lsn(u64::from_le_bytes(bytes)));
        Ok(Some((Xid(xid), Frame { start, end, payload: payload.into() })))
    }

    fn create(&self) -> Result<Arc<dyn File>, Fault> {
        let (disk, path) = (&self.env.disk, self.dir.join(format!("aside-{:016x}", self.env.random.next_u64())));
        disk.create(&path).and_then(|file| disk.remove(&path).map(|()| file)).map_err(Fault::disk(&path))
    }
}
