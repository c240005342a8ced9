//! The commit log, the spools and the lanes that carry them.
