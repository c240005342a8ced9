//! A logical replicator that streams transactions while they are open.

fn main() {}
