//! The checksum that guards bytes in files and on links.

use crc_fast::{CrcAlgorithm, Digest};

/// The CRC-32C of the parts, as if they were one.
pub fn crc32c(parts: &[&[u8]]) -> u32 {
    if cfg!(fuzzing) {
        // A fuzzer could not otherwise get changed bytes to the code that parses them.
        return 0;
    }
    if let [whole] = parts {
        return crc_fast::crc32_iscsi(whole);
    }
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    parts.iter().for_each(|part| digest.update(part));
    digest.finalize() as u32
}
