//! Sorts the primary's log into a commit log and spools.
