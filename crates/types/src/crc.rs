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

/// The same, for bytes that are never in memory together.
pub struct RunningCrc(Digest);

impl Default for RunningCrc {
    fn default() -> RunningCrc {
        RunningCrc(Digest::new(CrcAlgorithm::Crc32Iscsi))
    }
}

impl RunningCrc {
    pub fn add(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    pub fn value(&self) -> u32 {
        if cfg!(fuzzing) { 0 } else { self.0.finalize() as u32 }
    }
}
