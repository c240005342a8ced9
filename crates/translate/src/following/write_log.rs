//! The order in which one open transaction has changed the catalog.
//!
//! After a reconnection, the transaction's rows are read again from places that the follower has
//! passed. Each must be read with the catalog that the transaction saw there.
//!
//! ```text
//!  the WAL    TRUNCATE t ── rows ── ALTER TABLE t ── rows ──────→
//!                            ↑ is read again              ↑ the follower
//!                            with the first step replayed, and not the second
//! ```
//!
//! Logs share a budget. One that exceeds it is [folded](WriteLog::fold), and a transaction whose
//! rows must be read again from before that has the tables copied which it has changed.

use freshet_types::Lsn;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::pgoutput::SourceXid;
use crate::system_catalog::{Overlay, Row, RowKey};

/// What a step takes beside its packed bytes.
const STEP_OVERHEAD_BYTES: usize = 56;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct WriteLog {
    /// The start of the record of the first step. `None` before that.
    first_at: Option<Lsn>,
    /// What the steps up to `folded_at` have made. Those are no longer kept.
    base: Overlay,
    folded_at: Lsn,
    /// Each later [`Step`], packed, after the start of its record.
    steps: Vec<(Lsn, ByteBuf)>,
    bytes: usize,
    /// `base` with so many of the steps applied.
    #[serde(skip)]
    replayed: Option<(usize, Overlay)>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Step<R = Row> {
    Write { writer: SourceXid, old: Option<RowKey>, new: Option<R> },
    RollBack(Vec<SourceXid>),
}

/// What a transaction had made of the catalog at an earlier place in the WAL.
pub(super) enum Past<'a> {
    Untouched,
    /// Its overlay was as it is now.
    Present,
    Earlier {
        steps_since: usize,
        overlay: &'a Overlay,
    },
    Forgotten,
}

impl WriteLog {
    /// The memory that [`WriteLog::fold`] would free.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds the step of the record that starts `at` this place, and returns the memory that it takes.
    pub fn push(&mut self, at: Lsn, step: &Step<&Row>) -> usize {
        let packed = pack(step);
        let bytes = packed.len() + STEP_OVERHEAD_BYTES;
        self.first_at.get_or_insert(at);
        self.steps.push((at, packed));
        self.bytes += bytes;
        bytes
    }

    /// Forgets the steps so far, which have made `overlay`.
    pub fn fold(&mut self, overlay: &Overlay) {
        let folded_at = self.steps.last().map_or(self.folded_at, |&(at, _)| at);
        *self = WriteLog { first_at: self.first_at, base: overlay.clone(), folded_at, ..WriteLog::default() };
    }

    /// Prepares [`WriteLog::past`] for this place. Going forward costs only the steps between.
    pub fn rewind(&mut self, to: Lsn) {
        let count = self.steps_before(to);
        self.replayed.take_if(|(applied, _)| *applied > count || count == self.steps.len());
        if count == self.steps.len() {
            return;
        }
        let (applied, overlay) = self.replayed.get_or_insert_with(|| (0, self.base.clone()));
        for (_, packed) in &self.steps[std::mem::replace(applied, count)..count] {
            match unpack(packed) {
                Step::Write { writer, old, new } => overlay.write_all(writer, old, new.as_ref()),
                Step::RollBack(aborted) => overlay.roll_back(aborted),
            }
        }
    }

    /// What the transaction saw `at` the place to which the log has been rewound.
    pub fn past(&self, at: Lsn) -> Past<'_> {
        match &self.replayed {
            _ if self.first_at.is_none_or(|first| at <= first) => Past::Untouched,
            _ if at <= self.folded_at => Past::Forgotten,
            None => Past::Present,
            Some((applied, overlay)) => {
                assert_eq!(*applied, self.steps_before(at), "the log has been rewound to this place");
                Past::Earlier { steps_since: self.steps.len() - applied, overlay }
            }
        }
    }

    /// Lets `edit` change every version of a column's row. It says whether it has.
    pub fn edit_columns(&mut self, edit: &mut impl FnMut(&mut Row) -> bool) {
        self.replayed = None;
        self.base.edit_columns(edit);
        for (_, packed) in &mut self.steps {
            if let Step::Write { writer, old, new: Some(mut row @ Row::PgAttribute(_)) } = unpack(packed)
                && edit(&mut row)
            {
                *packed = pack(&Step::Write { writer, old, new: Some(&row) });
            }
        }
    }

    fn steps_before(&self, lsn: Lsn) -> usize {
        self.steps.partition_point(|&(at, _)| at < lsn)
    }
}

fn pack(step: &Step<&Row>) -> ByteBuf {
    postcard::to_stdvec(step).expect("rows are plain data").into()
}

fn unpack(packed: &[u8]) -> Step {
    postcard::from_bytes(packed).expect("it was packed here")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::system_catalog::SystemCatalog;
    use crate::system_catalog::rows::PgNamespace;

    fn name_at(log: &mut WriteLog, at: u64) -> String {
        log.rewind(Lsn(at));
        match log.past(Lsn(at)) {
            Past::Untouched => "untouched".into(),
            Past::Present => "present".into(),
            Past::Forgotten => "forgotten".into(),
            Past::Earlier { overlay, .. } => {
                SystemCatalog::default().view_with(overlay).get::<PgNamespace>(1).unwrap().nspname
            }
        }
    }

    #[test]
    fn each_place_has_the_steps_before_it_until_they_are_folded() {
        let named = |name: &str| Row::PgNamespace(PgNamespace { oid: 1, nspname: name.into(), ..Default::default() });
        let mut log = WriteLog::default();
        log.push(Lsn(10), &Step::Write { writer: 5, old: None, new: Some(&named("a")) });
        log.push(Lsn(20), &Step::Write { writer: 6, old: Some(named("a").key()), new: Some(&named("b")) });
        log.push(Lsn(30), &Step::RollBack(vec![6]));
        log.push(Lsn(40), &Step::Write { writer: 5, old: Some(named("a").key()), new: Some(&named("c")) });
        assert_eq!(
            [5, 15, 25, 35, 45, 25].map(|at| name_at(&mut log, at)),
            ["untouched", "a", "b", "a", "present", "b"]
        );
        log.fold(&Overlay::default());
        assert_eq!([5, 35, 45].map(|at| name_at(&mut log, at)), ["untouched", "forgotten", "present"]);
    }
}
