//! The store through its public face. Every test runs on both engines.

mod model;
mod rig;
