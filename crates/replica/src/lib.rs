//! Follows the stream and serves snapshots.
