//! Operators and functions of `json` and `jsonb`. Both are stored as text, and a part of a `jsonb`'s text is the text of
//! that part. So most functions serve both types, and read no more of a document than they must.

pub(super) mod build;
pub(super) mod change;
pub(super) mod paths;
pub(super) mod read;
