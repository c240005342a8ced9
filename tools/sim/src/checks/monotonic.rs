//! Promise 6. No node goes back in time, whatever has become of its process or its disk.
//!
//! A node's floor rises with each answer that it gives. It rises too, to the last acknowledged
//! commit, whenever the node starts: one that returns catches up before it answers.

use std::collections::BTreeMap;

use freshet_types::Lsn;

use super::{Verdict, ensure};

#[derive(Default)]
pub struct Floors(BTreeMap<String, Lsn>);

impl Floors {
    pub fn of(&self, host: &str) -> Lsn {
        self.0.get(host).copied().unwrap_or_default()
    }

    pub fn raise(&mut self, host: &str, to: Lsn) {
        self.0.insert(host.to_owned(), self.of(host).max(to));
    }

    /// `floor` is the node's floor from when the question was put.
    pub fn check(&mut self, host: &str, floor: Lsn, shown: Lsn) -> Verdict {
        ensure!(shown >= floor, "{host} answers at {shown}, but must be at {floor} or later");
        self.raise(host, shown);
        Ok(())
    }
}
