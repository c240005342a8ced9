//! Segments: immutable files that hold some versions of one table's rows, sorted by key.
//!
//! A segment has its versions twice: by column for scans, as Parquet with one row group, and then in row pages for
//! reads by key. Rows are split by their own tags, with no catalog, and come back byte for byte. Every byte of the
//! file is under a checksum.
//!
//! | Module | Job |
//! |---|---|
//! | `version` | What goes in and comes out |
//! | `index` | The columns' layout, and where their pages are |
//! | `row_pages` | Whole versions, found by key or by number |
//! | `encode`, `write` | Columns into pages; versions into a file |
//! | `file`, `decode`, `deltas`, `strings` | Checked bytes out of the columns; values out of their pages |
//! | `cache`, `segment`, `descriptor` | Shared indexes and row pages; a handle on a segment; its open file |
//! | `page_cache`, `key_heads` | Trees' pages in memory; searching one of them |
//! | `cursor`, `column_cursor` | Reading version by version |
//! | `columns`, `recall` | Reading column by column; what scans need not work out again |
//! | `excerpt` | Reading version by version in next to no memory |
//! | [`index_runs`] | The sorted entries of secondary indexes, in files of their own |

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod cache;
mod column_cursor;
mod columns;
mod compression;
mod cursor;
mod decode;
mod deltas;
mod descriptor;
mod encode;
mod excerpt;
mod file;
mod index;
pub mod index_runs;
mod key_heads;
mod page_cache;
mod recall;
mod row_pages;
mod segment;
mod strings;
mod verify;
mod version;
mod write;

pub use cache::Cache;
pub use columns::Columns;
pub use cursor::Cursor;
pub use excerpt::Excerpt;
pub use file::MergeInputs;
pub use row_pages::RowTree;
pub use segment::Segment;
pub use version::{Head, Location, Origin, Pick, Summary, Version, is_whole_row};
pub use write::write;
