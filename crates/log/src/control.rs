//! Small files that are replaced whole. After a crash such a file holds the old value or the new.
//!
//! A value is encoded in the [`Format`] for its file's name, so its type may gain fields.

use std::io::{self, ErrorKind};
use std::path::Path;

use freshet_env::{Env, File, directory_of};
use freshet_types::{Fault, Format, Malformed, RunningCrc};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::envelope::{self, ENVELOPE_BYTES, Magic};

const MAGIC: &Magic = b"FRESHCTL";
/// The largest is a decoder's catalog of its source, which grows with every table and every label of their enums.
const VALUE_BYTES_MAX: usize = 1 << 30;
const PIECE_BYTES: usize = 1 << 20;

/// Writes an envelope a piece at a time, so that a large value's bytes are never in memory together.
struct Writer<'a> {
    file: &'a dyn File,
    offset: u64,
    piece: Vec<u8>,
    checksum: RunningCrc,
    /// The encoder would not pass it on.
    failure: Option<io::Error>,
}

impl Writer<'_> {
    fn finish(mut self) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)?;
        self.checksum.add(&self.piece);
        self.piece.extend(self.checksum.value().to_le_bytes());
        let bytes = self.offset as usize + self.piece.len() - ENVELOPE_BYTES;
        assert!(bytes <= VALUE_BYTES_MAX, "a control value of {bytes} bytes could not be read back");
        self.file.write_at(self.offset, &self.piece)
    }
}

impl io::Write for Writer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.piece.len() >= PIECE_BYTES {
            self.checksum.add(&self.piece);
            self.failure = self.failure.take().or_else(|| self.file.write_at(self.offset, &self.piece).err());
            self.offset += self.piece.len() as u64;
            self.piece.clear();
        }
        self.piece.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Durable on return. Two writers of one file must take turns.
pub fn write<T: Serialize>(env: &Env, path: &Path, value: &T) -> Result<(), Fault> {
    replace(env, path, |writer| format_of(path).encode_into(value, writer))
}

/// Gives the file this build's version, so that older builds refuse it from now on. Its value stays
/// as it is, and so does a file that is missing or damaged. Durable on return.
pub fn raise_version(env: &Env, path: &Path) -> Result<(), Fault> {
    let raise = |bytes: Vec<u8>| {
        let body = envelope::unwrap(MAGIC, path, &bytes)?;
        if bytes.starts_with(&envelope::start(MAGIC)) {
            return Ok(());
        }
        replace(env, path, |writer| io::Write::write_all(writer, body))
    };
    match read_bytes(env, path).and_then(|bytes| bytes.map_or(Ok(()), raise)) {
        Err(Fault::Damaged { .. }) => Ok(()),
        raised => raised,
    }
}

fn format_of(path: &Path) -> Format {
    Format::of_control_file(&path.file_name().unwrap_or_default().to_string_lossy())
}

fn replace(env: &Env, path: &Path, encode: impl FnOnce(&mut Writer) -> io::Result<()>) -> Result<(), Fault> {
    let draft = path.with_added_extension("draft");
    let file = env.disk.create(&draft).map_err(Fault::disk(&draft))?;
    let mut writer = Writer {
        file: &*file,
        offset: 0,
        piece: envelope::start(MAGIC),
        checksum: RunningCrc::default(),
        failure: None,
    };
    let encoded = encode(&mut writer);
    writer.finish().and_then(|()| file.sync()).map_err(Fault::disk(&draft))?;
    encoded.expect("a control value is plain data");
    env.disk.rename(&draft, path).and_then(|()| env.disk.sync_dir(directory_of(path))).map_err(Fault::disk(path))
}

/// `None` if there is no such file. The value is durable, even if its writer died before it returned.
///
/// A value that passes its checksum and does not decode is another release's. That is not damage, which a caller
/// may mend by doing without the file.
pub fn read<T: DeserializeOwned>(env: &Env, path: &Path) -> Result<Option<T>, Fault> {
    let Some(bytes) = read_bytes(env, path)? else { return Ok(None) };
    let value = format_of(path).decode(envelope::unwrap(MAGIC, path, &bytes)?);
    value.map(Some).ok_or_else(|| envelope::foreign(path, "is whole, but this program cannot read it"))
}

fn read_bytes(env: &Env, path: &Path) -> Result<Option<Vec<u8>>, Fault> {
    let file = match env.disk.open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        opened => opened.map_err(Fault::disk(path))?,
    };
    env.disk.sync_dir(directory_of(path)).map_err(Fault::disk(path))?;
    let size = file.size().map_err(Fault::disk(path))?;
    if size > (VALUE_BYTES_MAX + ENVELOPE_BYTES) as u64 {
        return Err(Fault::damaged(path, 0)(Malformed("the file is too long")));
    }
    let mut bytes = vec![0; size as usize];
    file.read_at(0, &mut bytes).map_err(Fault::disk(path))?;
    Ok(Some(bytes))
}

/// Durable on return. The file may be missing already.
pub fn remove(env: &Env, path: &Path) -> Result<(), Fault> {
    match env.disk.remove(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| env.disk.sync_dir(directory_of(path))).map_err(Fault::disk(path)),
    }
}
