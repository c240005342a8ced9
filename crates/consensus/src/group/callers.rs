//! What the calls of other voters tell one that leads alone. It has nobody to ask, so only they can show that its disk
//! is from before it had company.
//!
//! A voter that was removed, or that belongs to the group before a restore, calls too, and proves nothing: its log is a
//! prefix of ours, or it takes us for a member that we are not.

use freshet_types::Fault;

use super::Group;
use crate::members::VoterId;
use crate::message::Summary;

impl Group {
    /// A voter that holds `theirs` has called, and takes us for its member `called`.
    pub(super) fn hear_caller(&self, called: VoterId, theirs: &Summary) {
        let address = theirs.me.and_then(|id| theirs.outline.members_at(u64::MAX).get(id)).map(|it| &it.address);
        let Ok(links) = self.links() else {
            let mut last_caller = self.0.last_caller.lock();
            return *last_caller = last_caller.take().or(address.cloned());
        };
        let caller = address.map_or("another voter".into(), |address| format!("the voter at {address}"));
        self.check_not_replaced(&caller, theirs);
        let own = links.driver.read(|state| state.machine.leads_alone().then(|| state.machine.summary()));
        if let Some(what) = own.and_then(|own| evidence(&own, *self.0.has_founded.lock(), called, theirs)) {
            self.fail(Fault::Diverged(format!("{caller} {what}")));
        }
    }
}

fn evidence(own: &Summary, has_founded: bool, called: VoterId, theirs: &Summary) -> Option<&'static str> {
    if own.database != theirs.database {
        // A database that is older than this process is no mistake of `--init`, whoever else claims its address.
        let is_member = theirs.outline.members_at(theirs.committed).get(called).is_some();
        return (has_founded && is_member).then_some("counts it among the voters of an older database");
    }
    let is_ahead = theirs.committed > own.last.index || own.conflict_with(theirs).is_some();
    (own.me == Some(called) && is_ahead).then_some("is of its group, and has commits that it lacks")
}
