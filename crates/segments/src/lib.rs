//! Segments: immutable files that hold some versions of one table's rows, sorted by key, and stored by column.
//!
//! A segment is a Parquet file with one row group and small pages, so that one row is cheap to fetch. Rows are split
//! by their own tags, with no catalog, and come back byte for byte. Every byte of the file is under a checksum.
//!
//! | Module | Job |
//! |---|---|
//! | `version` | What goes in and comes out |
//! | `index` | The file's layout, and where its pages are |
//! | `encode`, `write` | Columns into pages; versions into a file |
//! | `file`, `decode`, `deltas`, `strings` | Checked bytes out of a file; values out of pages |
//! | `cache`, `segment` | Open files, shared pages and rows, and a handle on one file |
//! | `cursor`, `columns`, `recall` | Reading version by version; column by column; and what scans need not work out again |
//! | `excerpt` | Reading version by version in next to no memory |
//! | [`index_runs`] | The sorted entries of secondary indexes, in files of their own |

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod cache;
mod columns;
mod cursor;
mod decode;
mod deltas;
mod descriptor;
mod encode;
mod excerpt;
mod file;
mod index;
pub mod index_runs;
mod recall;
mod segment;
mod strings;
mod version;
mod write;

pub use cache::Cache;
pub use columns::Columns;
pub use cursor::Cursor;
pub use excerpt::Excerpt;
pub use file::MergeInputs;
pub use segment::Segment;
pub use version::{Head, Location, Origin, Pick, Summary, Version, is_whole_row};
pub use write::write;
