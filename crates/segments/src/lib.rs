//! Segments: immutable files that hold some versions of one table's rows, sorted by key, and stored by column.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod version;

pub use version::{Head, Origin, Summary, Version};
