//! The store through its public face, on both engines.

mod amid_folds;
mod balances;
mod copies;
mod counted;
mod folders;
mod garbage;
mod history;
mod index_costs;
mod indexes;
mod memory;
mod model;
mod probes;
mod races;
mod reading;
mod recovery;
mod rig;
mod scale;
mod segments;
mod zones;
