//! Sends each change of the [rights](freshet_types::rights), and keeps the list of the objects whose change the stream
//! has yet to pass.

use std::collections::VecDeque;

use freshet_types::Lsn;
use freshet_types::rights::{Changing, RightsChange};

use crate::sequencer::Sequencer;

/// The changes that have begun and not ended. There are no more than the readings that are queued.
#[derive(Default)]
pub(crate) struct ChangingRights {
    /// Each with the place in the source's WAL by which it has committed, in order.
    unpassed: VecDeque<(Lsn, Changing)>,
}

impl ChangingRights {
    /// Sends a change. With no `until` it is in the transaction that is being committed.
    pub fn apply(&mut self, log: &mut Sequencer, change: &RightsChange, until: Option<Lsn>) {
        self.unpassed.extend(until.map(|until| (until, change.changed.clone())));
        log.tell_rights(change, &self.all());
    }

    /// Ends the changes that lie before `lsn` in the source's WAL.
    #[inline]
    pub fn advance(&mut self, log: &mut Sequencer, lsn: Lsn) {
        while self.unpassed.pop_front_if(|(until, _)| *until <= lsn).is_some() {
            log.tell_rights(&RightsChange::default(), &self.all());
        }
    }

    fn all(&self) -> Changing {
        let mut all = Changing::default();
        self.unpassed.iter().for_each(|(_, changed)| all.extend(changed.clone()));
        all
    }
}
