//! Pages of plain strings.

use std::ops::Range;

use freshet_types::Malformed;

use crate::compression::{Codec, decompress};
use crate::index::Page;

/// Before each plain string.
pub const LENGTH_BYTES: usize = size_of::<u32>();

/// A page of plain strings, decompressed.
#[derive(Default)]
pub struct StringPage {
    pub bytes: Vec<u8>,
    pub spans: Vec<Range<u32>>,
}

impl StringPage {
    #[inline(always)]
    pub fn at(&self, span: &Range<u32>) -> &[u8] {
        &self.bytes[span.start as usize..span.end as usize]
    }

    /// Replaces the strings with those of `page`, whose compressed bytes are `body`.
    pub fn decode(&mut self, codec: Codec, page: &Page, body: &[u8]) -> Result<(), Malformed> {
        let bytes = &mut self.bytes;
        self.spans.clear();
        self.spans.reserve_exact(page.rows as usize);
        bytes.resize(page.uncompressed_bytes as usize, 0);
        bytes.shrink_to(2 * bytes.len());
        decompress(codec, body, bytes)?;
        let mut end = 0;
        let span = |_| {
            let start = end + LENGTH_BYTES;
            end = start + u32::from_le_bytes(*bytes.get(end..)?.first_chunk()?) as usize;
            Some(start as u32..end as u32)
        };
        self.spans.extend((0..page.rows).map_while(span));
        if end != bytes.len() || self.spans.len() != page.rows as usize {
            return Err(Malformed("a page of strings is malformed"));
        }
        Ok(())
    }
}
