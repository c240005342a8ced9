//! Index runs: immutable, sorted lists of (entry, number), where the number stands for a row.
//!
//! A run is two static B-trees and perhaps a filter, in blocks of about 4 kB. One tree has the
//! entries. The other has the numbers of the rows whose entries could not be told. Finding an
//! entry reads one block of each level, and there are about 250 items in a block.
//!
//! Runs are derived data. Every block is under a checksum, and a file in which one fails is
//! [marked](RunFile::is_damaged) for its owner to make again.
//!
//! | Module | Job |
//! |---|---|
//! | `files` | Checked blocks into and out of files, through a bounded cache |
//! | `block`, `tree` | The items of one block; writing and searching a tree of blocks |
//! | `filter` | Whether any entry begins with some columns |
//! | `run` | What describes a run |
//! | `sorter`, `merge` | Making a run from entries in any order; and from other runs |

mod block;
mod files;
mod filter;
mod merge;
mod run;
mod sorter;
mod tree;

pub use block::ENTRY_BYTES_MAX;
pub use files::{Appender, RunFile, RunFiles};
pub use filter::PrefixHash;
pub use merge::RunMerge;
pub use run::IndexRun;
pub use sorter::RunSorter;
pub use tree::RunReader;
