//! Checks a whole segment against its checksums.

use freshet_types::Fault;

use crate::file::PageBuffer;
use crate::row_pages::RowReader;
use crate::segment::Segment;

/// In one read of a column.
const VERIFIED_BYTES_MAX: usize = 1 << 20;

impl Segment {
    /// Reads the whole file afresh, and checks every checksum.
    pub fn verify(&self) -> Result<(), Fault> {
        let afresh = self.again();
        let file = afresh.open()?;
        file.index.columns().try_for_each(|pages| {
            let mut buffer = PageBuffer::default();
            (0..pages.len()).try_for_each(|number| buffer.body(&file, pages, number, VERIFIED_BYTES_MAX).map(drop))
        })?;
        if self.summary().row_tree.is_some() {
            let mut rows = RowReader::default();
            (0..file.index.versions).try_for_each(|number| rows.version(&afresh, number).map(drop))?;
        }
        Ok(())
    }
}
