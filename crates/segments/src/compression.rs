//! Compresses and decompresses pages.

use std::cell::RefCell;
use std::io;

use freshet_types::Malformed;
use serde::{Deserialize, Serialize};

const ZSTD_LEVEL: i32 = 1;

/// How a page is compressed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Codec {
    Lz4,
    Zstd,
}

/// Compresses one page after another, reusing its buffer and its context.
#[derive(Default)]
pub struct Compressor {
    zstd: Option<zstd::bulk::Compressor<'static>>,
    out: Vec<u8>,
}

impl Compressor {
    pub fn compress(&mut self, codec: Codec, plain: &[u8]) -> io::Result<&[u8]> {
        let room =
            lz4_flex::block::get_maximum_output_size(plain.len()).max(zstd::zstd_safe::compress_bound(plain.len()));
        self.out.resize(room.max(self.out.len()), 0);
        let out = &mut self.out[..];
        let length = match (codec, &mut self.zstd) {
            (Codec::Lz4, _) => lz4_flex::block::compress_into(plain, out).map_err(io::Error::other)?,
            (Codec::Zstd, Some(zstd)) => zstd.compress_to_buffer(plain, out)?,
            (Codec::Zstd, none) => {
                none.insert(zstd::bulk::Compressor::new(ZSTD_LEVEL)?).compress_to_buffer(plain, out)?
            }
        };
        Ok(&out[..length])
    }
}

/// Fills all of `plain` from `compressed`.
pub fn decompress(codec: Codec, compressed: &[u8], plain: &mut [u8]) -> Result<(), Malformed> {
    thread_local!(static ZSTD: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default());
    let length = match codec {
        Codec::Lz4 => lz4_flex::block::decompress_into(compressed, plain).ok(),
        Codec::Zstd => ZSTD.with_borrow_mut(|zstd| zstd.decompress_to_buffer(compressed, plain)).ok(),
    };
    if length == Some(plain.len()) { Ok(()) } else { Err(Malformed("a page does not decompress")) }
}
