//! Segments: immutable files that hold some versions of one table's rows, sorted by key, and stored by column.
//!
//! A segment is a Parquet file with one row group and small pages, so that one row is cheap to fetch. Rows are split
//! by their own tags, with no catalog, and come back byte for byte. Every byte of the file is under a checksum.
//!
//! | Module | Job |
//! |---|---|
//! | `version` | What goes in and comes out |
//! | `cell` | One value of a row, taken apart and put together again |
//! | `index` | The file's layout, and where its pages are |
//! | `encode`, `write` | Columns into pages; versions into a file |
//! | `file`, `decode` | Checked bytes out of a file; values out of pages |
//! | `cache`, `segment`, `cursor` | Open files, a handle on one, and reading it version by version |

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod cache;
mod cell;
mod cursor;
mod decode;
mod encode;
mod file;
mod index;
mod segment;
mod version;
mod write;

pub use cache::Cache;
pub use cursor::Cursor;
pub use segment::Segment;
pub use version::{Head, Origin, Summary, Version};
pub use write::write;
