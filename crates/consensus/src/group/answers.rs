//! Answers the calls of other voters, and of `freshet voters`.

use std::net::SocketAddr;

use freshet_net::peer::{Broken, Link};
use futures::future::join_all;

use super::{Group, Stage};
use crate::links::Links;
use crate::message::{self, Call, Change, Disk, Outcome, Report};
use crate::starts::Start;

const UNLISTED: &str = "the --voters of the only voter does not name it; restart that one with a --voters that does, and \
     keep it so, or on a disk from before now it would lead alone";
const STOPPED: &str = "it has stopped, since its disk is behind; start it again on an empty directory";

impl Group {
    /// For a [`Request::Group`](freshet_net::peer::Request::Group).
    pub async fn answer(&self, link: &mut Link) -> Result<(), Broken> {
        match message::receive(&mut link.receiver).await? {
            Call::Report { start, caller } => {
                let caller = caller.filter(|(_, theirs)| theirs.outline.covers(theirs.committed));
                caller.iter().for_each(|(called, theirs)| self.hear_caller(*called, theirs));
                self.note_starts(start.as_slice());
                link.sender.send(&message::wrap(&self.report()?)).await
            }
            Call::Replicate { from, to, lane, address, report } => {
                report.summary().into_iter().for_each(|theirs| self.hear_caller(to, theirs));
                let is_called = |links: &Links| links.driver.read(|state| state.machine.me) == to && from != to;
                let Some(links) = self.links().ok().filter(is_called) else {
                    *self.0.last_caller.lock() = Some(address);
                    return Err(Broken::Peer("it has not joined its group as the member that was called".into()));
                };
                links.answer((from, lane), address, report, link).await
            }
            Call::Behind { log, why } => {
                if log.outline.covers(log.committed) {
                    self.hear_behind(&log, why);
                }
                Ok(())
            }
            Call::Administer { change, reached_at } => {
                let outcome = match (change, self.links()) {
                    (None, _) => Outcome::Done,
                    (Some(change), Ok(links)) => self.change(&links, &change, &reached_at).await,
                    (Some(_), Err(broken)) => Outcome::Blocked(broken.to_string()),
                };
                link.sender.send(&message::wrap(&(self.status(), outcome))).await
            }
        }
    }

    pub(super) fn note_starts(&self, starts: &[Start]) {
        // The stage stays locked, so that Raft cannot begin, and count an acknowledgement, in between.
        match &*self.0.stage.lock() {
            Stage::TakingPart(links) => links.forget_started(starts),
            _ => starts.iter().for_each(|&start| _ = self.0.starts.lock().note(start)),
        }
    }

    async fn change(&self, links: &Links, change: &Change, reached_at: &str) -> Outcome {
        if let Change::Add(address) = change
            && let Some(outcome) = self.check_newcomer(links, address).await
        {
            return outcome;
        }
        let is_on_every_address = links.own_address.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_unspecified());
        let own_address = if is_on_every_address { reached_at } else { &links.own_address };
        links.driver.drive(|state| state.machine.change(change, own_address))
    }

    /// Why the node at `address` cannot be added, if it is not a voter already.
    async fn check_newcomer(&self, links: &Links, address: &str) -> Option<Outcome> {
        let (own, members) = links.driver.read(|state| (state.machine.summary(), state.machine.members().clone()));
        if members.at(address).is_some_and(|member| !member.is_learner) {
            return None;
        }
        let report = match message::ask_for_report(&self.0.env, address, None, None).await {
            Ok(report) => report,
            Err(broken) => return Some(Outcome::Blocked(format!("start a voter at {address} first: {broken}"))),
        };
        let conflict = report.summary().and_then(|theirs| {
            let alias = theirs.me.and_then(|id| members.get(id)).filter(|member| member.address != address);
            let alias = alias.map(|member| format!("it is the member at {}, or a copy of it", member.address));
            own.conflict_with(theirs).or(alias)
        });
        let why = match conflict {
            _ if matches!(report.disk, Disk::Behind) => STOPPED.into(),
            Some(why) => why,
            // A learner that is asked has a list of its own, which is no reason to refuse.
            None if members.sole_voter() == own.me && !self.lists(address, &report).await => UNLISTED.into(),
            None => return None,
        };
        Some(Outcome::Refused(format!("{address} cannot be added: {why}")))
    }

    /// Whether our `--voters` leads to that node, by any name.
    async fn lists(&self, address: &str, node: &Report) -> bool {
        let listed = &self.0.options.voters;
        let answers = join_all(listed.iter().map(|it| message::ask_for_report(&self.0.env, it, None, None)));
        listed.iter().any(|it| it == address)
            || answers.await.iter().flatten().any(|answer| answer.incarnation == node.incarnation)
    }
}
