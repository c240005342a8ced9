//! A whole group can be behind: when all its disks are put back together, or when voters that were removed elect a
//! leader with one on an old disk. Its own members cannot know, so the evidence comes from outside. It is a follower
//! that holds commits which a quorum lacks, or a voter whose log has replaced these members and gone another way.
//!
//! **Whoever meets such evidence stops, and tells the others,** or they would elect another leader and go on.

use freshet_net::peer::STALE_AFTER;
use freshet_types::Fault;
use futures::future::join_all;
use tokio::time::sleep;

use super::Group;
use crate::links::Links;
use crate::message::{self, Call, Summary};

impl Group {
    /// Ends this voter's part. The others are told once it has stood aside.
    pub fn fail_together(&self, why: String) {
        let Ok(Links { driver, .. }) = self.links() else { return };
        *self.0.to_tell.lock() = Some((driver.read(|state| state.machine.summary()), why.clone()));
        self.fail(Fault::Diverged(why));
    }

    pub async fn tell_others(&self) {
        let Some((log, why)) = self.0.to_tell.lock().take() else { return };
        let call = Call::Behind { log: log.clone(), why };
        let others = log.outline.members_at(u64::MAX).0.iter().filter(|member| Some(member.id) != log.me);
        join_all(others.map(async |member| {
            if let Ok(mut link) = message::call(&self.0.env, &member.address, &call).await {
                let _ = link.receiver.receive(STALE_AFTER).await;
            }
        }))
        .await;
    }

    /// Only a voter whose log ends in the same term as the caller's is surely as far behind.
    pub(super) fn hear_behind(&self, theirs: &Summary, why: String) {
        let Some(own) = self.own_summary() else { return };
        let is_fellow = theirs.me.is_some_and(|id| own.outline.members_at(u64::MAX).get(id).is_some());
        if is_fellow && own.last.term == theirs.last.term && own.conflict_with(theirs).is_none() {
            self.fail(Fault::Diverged(why));
        }
    }

    /// Another voter has been found to hold `theirs`.
    pub(super) fn check_not_replaced(&self, who: &str, theirs: &Summary) {
        if let Some(own) = self.own_summary()
            && own.database == theirs.database
            && own.conflict_with(theirs).is_some()
            && theirs.outline.has_replaced(theirs.committed, &own.outline, own.committed)
        {
            self.fail_together(format!(
                "{who} is of a group that has replaced this one's voters, and has other commits"
            ));
        }
    }

    /// A member that has gone on with newer voters does not call this one, so it is asked.
    pub(super) async fn keep_asking_the_silent(self, Links { driver, .. }: Links) -> Result<(), Fault> {
        let (env, period) = (&self.0.env, self.0.options.election_timeout);
        loop {
            sleep(period).await;
            let ask = async |address: String| {
                if let Ok(report) = message::ask_for_report(env, &address, None, None).await
                    && let Some(theirs) = report.summary()
                {
                    self.check_not_replaced(&format!("the voter at {address}"), theirs);
                }
            };
            join_all(driver.read(|state| state.machine.silent_members()).into_iter().map(ask)).await;
        }
    }

    /// While it takes part. One that leads alone has [evidence of its own](super::callers).
    fn own_summary(&self) -> Option<Summary> {
        self.links().ok()?.driver.read(|state| (!state.machine.is_sole_voter()).then(|| state.machine.summary()))
    }
}
