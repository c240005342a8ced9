//! The record of `PREPARE TRANSACTION`, by `xl_xact_prepare` of PostgreSQL's `xact.h`.
//!
//! ```text
//! header │ the transaction's name │ its subtransactions │ files, statistics and locks …
//! ```

use freshet_types::Malformed;

use crate::Xid;
use crate::fields::Fields;
use crate::record::Record;

/// Each part begins at a multiple of this.
const ALIGNMENT: usize = 8;

/// The subtransactions that are prepared with the record's transaction.
pub struct Preparation<'a> {
    subxids: &'a [u8],
    /// False if the record was too large to keep, and has lost the end of that list.
    pub is_whole: bool,
}

impl<'a> Preparation<'a> {
    pub(super) fn of(record: &Record<'a>) -> Result<Preparation<'a>, Malformed> {
        let mut fields = Fields(record.main_data);
        let list_bytes = fields.skip(28)?.u32()? as usize * size_of::<Xid>();
        // From 15 the header counts two lists of statistics too. A padded flag follows the counts.
        let other_counts = if record.version.is_at_least(15) { 5 } else { 3 };
        let name_bytes = usize::from(fields.skip(4 * other_counts + 2)?.u16()?);
        let rest = fields.skip(16 + name_bytes.next_multiple_of(ALIGNMENT))?.0;
        let subxids = fields.take(if record.is_cut_short { list_bytes.min(rest.len()) } else { list_bytes })?;
        Ok(Preparation { subxids, is_whole: subxids.len() == list_bytes })
    }

    /// The subtransactions that have not been rolled back.
    pub fn subxids(&self) -> impl Iterator<Item = Xid> + use<'a> {
        self.subxids.as_chunks().0.iter().copied().map(Xid::from_le_bytes)
    }
}
