//! Small files that are replaced whole. After a crash such a file holds the old value or the new.

use std::io::ErrorKind;
use std::path::Path;

use freshet_env::{Env, directory_of};
use freshet_types::{Fault, Malformed};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::envelope::{self, ENVELOPE_BYTES, Magic};

const MAGIC: &Magic = b"FRESHCTL";
/// The largest is a decoder's catalog of its source, which grows with every table and every label of their enums.
const VALUE_BYTES_MAX: usize = 1 << 30;

/// Durable on return. Two writers of one file must take turns.
pub fn write<T: Serialize>(env: &Env, path: &Path, value: &T) -> Result<(), Fault> {
    let body = postcard::to_stdvec(value).expect("a control value is plain data");
    assert!(body.len() <= VALUE_BYTES_MAX, "a control value of {} bytes could not be read back", body.len());
    let draft = path.with_added_extension("draft");
    let file = env.disk.create(&draft).map_err(Fault::disk(&draft))?;
    file.write_at(0, &envelope::wrap(MAGIC, &body)).and_then(|()| file.sync()).map_err(Fault::disk(&draft))?;
    env.disk.rename(&draft, path).and_then(|()| env.disk.sync_dir(directory_of(path))).map_err(Fault::disk(path))
}

/// `None` if there is no such file. The value is durable, even if its writer died before it returned.
///
/// A value that passes its checksum and does not decode is another release's. That is not damage, which a caller
/// may mend by doing without the file.
pub fn read<T: DeserializeOwned>(env: &Env, path: &Path) -> Result<Option<T>, Fault> {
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
    let body = envelope::unwrap(MAGIC, path, &bytes)?;
    postcard::from_bytes(body)
        .map(Some)
        .map_err(|_| envelope::foreign(path, "is whole, but this program cannot read it"))
}

/// Durable on return. The file may be missing already.
pub fn remove(env: &Env, path: &Path) -> Result<(), Fault> {
    match env.disk.remove(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| env.disk.sync_dir(directory_of(path))).map_err(Fault::disk(path)),
    }
}
