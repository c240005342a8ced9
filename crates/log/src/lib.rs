//! Segmented, checksummed files, and the seams between a node and the world.

pub mod env;

pub use env::Env;
