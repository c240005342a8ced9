//! What surrounds a control file's value and a segment's header:
//!
//! ```text
//! magic (8) | format version (2) | body | CRC-32C of all before it (4)
//! ```
//!
//! This layout holds for every version, so a newer file is never mistaken for a damaged one.

use std::path::Path;

use freshet_types::{DISK_VERSION, DISK_VERSIONS_READ, Fault, Malformed, crc32c};

pub(crate) type Magic = [u8; 8];

pub(crate) const ENVELOPE_BYTES: usize = 8 + 2 + 4;

/// What comes before the body.
pub(crate) fn start(magic: &Magic) -> Vec<u8> {
    [magic, &DISK_VERSION.to_le_bytes()[..]].concat()
}

pub(crate) fn wrap(magic: &Magic, body: &[u8]) -> Vec<u8> {
    let mut bytes = [&start(magic), body].concat();
    bytes.extend(crc32c(&[&bytes]).to_le_bytes());
    bytes
}

/// The body of `bytes`, which come from the start of the file at `path`.
pub(crate) fn unwrap<'a>(magic: &Magic, path: &Path, bytes: &'a [u8]) -> Result<&'a [u8], Fault> {
    let damaged = |cause| Fault::damaged(path, 0)(Malformed(cause));
    let (covered, sum) = bytes.split_last_chunk().ok_or_else(|| damaged("the file is too short"))?;
    let (version, body) = (covered.strip_prefix(magic).and_then(<[u8]>::split_first_chunk))
        .ok_or_else(|| damaged("the file does not start as one of its kind does"))?;
    if crc32c(&[covered]) != u32::from_le_bytes(*sum) {
        return Err(damaged("the checksum does not match"));
    }
    match u16::from_le_bytes(*version) {
        version if DISK_VERSIONS_READ.contains(&version) => Ok(body),
        other => {
            let read = format!("versions {} to {DISK_VERSION}", DISK_VERSIONS_READ.start());
            Err(foreign(path, &format!("has format version {other}, and this program reads {read}")))
        }
    }
}

/// For a file that another release wrote.
pub(crate) fn foreign(path: &Path, problem: &str) -> Fault {
    let advice = "run the release that wrote it, or give a decoder or replica an empty directory to fill";
    Fault::Setup(format!("{} {problem}; {advice}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_checksum_is_crc32c_however_the_bytes_are_split() {
        assert_eq!(crc32c(&[b"123456789"]), 0xe306_9283);
        assert_eq!(crc32c(&[b"1234", b"", b"56789"]), 0xe306_9283);
    }

    #[test]
    fn another_version_is_refused_and_not_called_damage() {
        let mut bytes = [b"anything", &(DISK_VERSION + 1).to_le_bytes()[..]].concat();
        bytes.extend(crc32c(&[&bytes]).to_le_bytes());
        assert!(matches!(unwrap(b"anything", Path::new("file"), &bytes), Err(Fault::Setup(_))));
    }
}
