//! What a voter must hear before it takes part. Raft assumes that a disk keeps every vote and entry that was synced.
//! A disk may have been emptied, damaged or put back from a backup, and a voter cannot always tell.
//!
//! So after every start it asks the others for their [`Report`]s, until those that have answered include a member of
//! every quorum that it can have been in: of three voters, both others. Whatever it once promised, one of them knows.
//!
//! - It takes their highest term as one in which it has voted.
//! - It takes their most up-to-date log as its *floor*. It votes for no log below that, its own included.
//! - They forget what it had acknowledged: see [`crate::starts`].
//!
//! The price is that while one voter of three is down, another's restart stops writes.

use std::collections::{BTreeMap, BTreeSet};

use crate::entry::Point;
use crate::members::{Members, VoterId};
use crate::message::{Disk, Report, Summary};
use crate::wal::Control;

/// Leave to take part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Admission {
    pub(crate) me: VoterId,
    /// The address at which it has heard itself, if there is one.
    pub(crate) address: Option<String>,
    pub(crate) term: u64,
    pub(crate) floor: Point,
    /// The furthest that any of the others knew to be committed. No later round lowers the floor past this.
    pub(crate) committed: Point,
    /// The voters that can give a base backup, best first.
    pub donors: Vec<String>,
}

impl Admission {
    /// On the operator's word that the disk has lost nothing, which is ordinary Raft.
    pub(crate) fn trusting(control: &Control) -> Option<Admission> {
        Some(Admission {
            me: control.me?,
            address: None,
            term: 0,
            floor: control.floor,
            committed: Point::default(),
            donors: Vec::new(),
        })
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Admitted(Admission),
    /// Every voter on the list has answered, and none holds anything.
    AllEmpty,
    NotMember,
    Waiting(String),
}

/// One round of questions.
pub struct Round<'a> {
    pub own: &'a Report,
    /// The addresses of `--voters`.
    pub listed: &'a [String],
    /// By address. The voter's own report is among them wherever it has reached itself.
    pub answers: BTreeMap<String, Result<Report, String>>,
}

impl Round<'_> {
    /// Whom to ask: those on the list, and those that the best log so far names.
    pub fn addresses(&self) -> BTreeSet<String> {
        let members = self.memberships().into_iter().flat_map(|members| &members.0);
        members.map(|member| &member.address).chain(self.listed).cloned().collect()
    }

    /// Which member this voter is.
    pub fn me(&self) -> Option<VoterId> {
        let memberships = self.memberships();
        let mut members = memberships.iter().rev().flat_map(|members| &members.0);
        let by_address = members.find(|member| self.is_self(&member.address)).map(|member| member.id);
        // A lone voter may be started at any address.
        let by_disk = self.own.summary().and_then(|own| own.me).filter(|&me| {
            memberships.iter().all(|members| members.sole_voter() == Some(me))
                && self.peers().all(|(_, other)| other.me != Some(me))
        });
        by_address.or(by_disk)
    }

    pub fn verdict(&self) -> Verdict {
        let (memberships, me) = (self.memberships(), self.me());
        if memberships.is_empty() {
            return self.verdict_without_a_log();
        }
        for members in memberships {
            // A lone voter's disk may be from before others joined it, and only they can say so.
            let (addresses, needed) = match members.sole_voter().filter(|&sole| Some(sole) == me) {
                Some(me) => {
                    let learners = members.without(me).0.into_iter().map(|learner| learner.address);
                    (learners.chain(self.listed.iter().cloned()).collect(), usize::MAX)
                }
                None => {
                    let voters = members.voters().map(|voter| voter.address.clone());
                    (voters.collect(), members.overlapping_every_quorum())
                }
            };
            if let Some(why) = self.shortfall(addresses, needed) {
                return Verdict::Waiting(why);
            }
        }
        if let Some(why) = self.unexplained_address() {
            return Verdict::Waiting(why);
        }
        let Some(me) = me else { return Verdict::NotMember };
        let mut peers = Vec::from_iter(self.peers());
        peers.sort_by_key(|(_, peer)| std::cmp::Reverse((peer.term, peer.is_leader, peer.last)));
        Verdict::Admitted(Admission {
            me,
            address: self.listed.iter().chain(self.answers.keys()).find(|address| self.is_self(address)).cloned(),
            term: peers.iter().map(|(_, peer)| peer.term).max().unwrap_or(0),
            floor: peers.iter().map(|(address, peer)| self.floor_from(address, peer)).max().unwrap_or_default(),
            committed: peers.iter().map(|(_, peer)| committed_point(peer)).max().unwrap_or_default(),
            donors: peers.into_iter().map(|(address, _)| address.clone()).collect(),
        })
    }

    /// An old disk, and a voter that was removed since, may agree on members who have long been replaced. Then only the
    /// list tells of the present ones. So unless someone leads, every address is tried before any answer is trusted, and
    /// one that the best log has never named must answer.
    fn unexplained_address(&self) -> Option<String> {
        let best = self.peers().map(|(_, peer)| peer).chain(self.own.summary()).max_by_key(|summary| summary.last)?;
        let was_member = |address: &str| best.outline.members_from(0).any(|members| members.at(address).is_some());
        if self.peers().any(|(_, peer)| peer.is_leader) {
            return None;
        }
        // A lone voter knows itself by its disk, and the address in its log may lead nowhere.
        let own = self.me().and_then(|me| Some(self.memberships().last()?.get(me)?.address.clone()));
        self.addresses().iter().filter(|&address| Some(address) != own.as_ref()).find_map(|address| {
            match self.answers.get(address) {
                None => Some(format!("waiting to hear from {address}")),
                Some(Err(why)) if !was_member(address) => {
                    Some(format!("waiting to hear from {address} ({why}), which --voters names and no log does"))
                }
                Some(_) => None,
            }
        })
    }

    /// Only a node that can be elected may hold up an election with entries that it does not know to be committed. Those
    /// of a learner or of a removed voter have counted for no commit, or a quorum of the voters has them too.
    fn floor_from(&self, address: &str, peer: &Summary) -> Point {
        let own = peer.outline.members_at(peer.committed);
        let id = peer.me.or(own.at(address).map(|member| member.id));
        let votes_in = |members: &Members| members.voters().any(|voter| Some(voter.id) == id);
        if votes_in(own) && self.memberships().into_iter().any(votes_in) {
            return peer.last;
        }
        committed_point(peer)
    }

    fn verdict_without_a_log(&self) -> Verdict {
        if self.others().any(|(_, report)| report.summary().is_some()) {
            return Verdict::NotMember;
        }
        if let Some(why) = self.shortfall(self.listed.iter().cloned().collect(), usize::MAX) {
            return Verdict::Waiting(why);
        }
        let incarnations = BTreeSet::from_iter(self.answers.values().flatten().map(|report| report.incarnation));
        Verdict::Waiting(match self.others().find(|(_, report)| !matches!(report.disk, Disk::Empty)) {
            Some((address, Report { disk: Disk::Founding, .. })) => format!("{address} is making the database"),
            Some((address, _)) => format!("no voter has a sound copy, and {address} is damaged; see `freshet restore`"),
            None if matches!(self.own.disk, Disk::Damaged) => {
                "this voter is damaged, and no other has a copy; see `freshet restore`".into()
            }
            None if self.listed.is_empty() => return Verdict::AllEmpty,
            None if !self.listed.iter().any(|address| self.is_self(address)) => {
                "no address in --voters leads to this node; add its own".into()
            }
            None if incarnations.len() < self.listed.len() => "two addresses in --voters lead to the same node".into(),
            None => return Verdict::AllEmpty,
        })
    }

    /// Why too few other voters at these addresses have answered, unless `needed` of them have, or all.
    fn shortfall(&self, mut addresses: BTreeSet<String>, needed: usize) -> Option<String> {
        addresses.retain(|address| !self.is_self(address));
        let (mut heard, mut silent) = (BTreeSet::new(), Vec::new());
        for address in &addresses {
            match self.answers.get(address).map(|answer| answer.as_ref().map(|it| (it, self.conflict_with(it)))) {
                Some(Ok((report, None))) => drop(heard.insert(report.incarnation)),
                Some(Ok((_, Some(why)))) => silent.push(format!("{address} ({why})")),
                Some(Err(why)) => silent.push(format!("{address} ({why})")),
                None => silent.push(address.clone()),
            }
        }
        (heard.len() < needed && !silent.is_empty()).then(|| format!("waiting to hear from {}", silent.join(" and ")))
    }

    fn is_self(&self, address: &str) -> bool {
        matches!(self.answers.get(address), Some(Ok(report)) if report.incarnation == self.own.incarnation)
    }

    fn others(&self) -> impl Iterator<Item = (&String, &Report)> {
        let answered = self.answers.iter().filter_map(|(address, answer)| Some((address, answer.as_ref().ok()?)));
        answered.filter(|(_, report)| report.incarnation != self.own.incarnation)
    }

    /// The log that decides which group this is: our own, or else the best of those that name us.
    fn reference(&self) -> Option<&Summary> {
        let names_us = |summary: &&Summary| {
            summary.outline.members_at(u64::MAX).0.iter().any(|member| self.is_self(&member.address))
        };
        let summaries = || self.others().filter_map(|(_, report)| report.summary());
        let best = summaries().max_by_key(|summary| (names_us(summary), summary.last));
        self.own.summary().or(best)
    }

    fn conflict_with(&self, other: &Report) -> Option<String> {
        self.reference()?.conflict_with(other.summary()?)
    }

    /// The others that hold a log of this group.
    fn peers(&self) -> impl Iterator<Item = (&String, &Summary)> {
        let of_this_group = self.others().filter(|(_, report)| self.conflict_with(report).is_none());
        of_this_group.filter_map(|(address, report)| Some((address, report.summary()?)))
    }

    /// By the best log: the members as last committed, and after each change that may have been committed since.
    fn memberships(&self) -> Vec<&Members> {
        let summaries = || self.peers().map(|(_, summary)| summary).chain(self.own.summary());
        let committed = summaries().map(|summary| summary.committed).max().unwrap_or(0);
        let best = summaries().max_by_key(|summary| summary.last);
        best.into_iter().flat_map(|best| best.outline.members_from(committed)).collect()
    }
}

/// It compares below any log that has that entry, though it lacks the entry's position.
fn committed_point(peer: &Summary) -> Point {
    Point { term: peer.outline.term_at(peer.committed).unwrap_or(0), index: peer.committed, ..Point::default() }
}

#[cfg(test)]
mod tests {
    use freshet_types::DatabaseId;

    use super::*;
    use crate::members::Member;
    use crate::outline::Outline;
    use crate::starts::Incarnation;

    const NAMES: [&str; 4] = ["a", "b", "c", "d"];

    /// Of a voter whose log is from when there were four.
    fn old_report(id: u64) -> Report {
        let member = |(name, id): (&str, u64)| Member { id: VoterId(id), address: name.into(), is_learner: false };
        let outline = Outline::new(0, Members(NAMES.into_iter().zip(1..).map(member).collect()));
        let (database, me, last) = (DatabaseId(1), Some(VoterId(id)), Point { term: 1, index: 1, ..Point::default() });
        let summary = Summary { database, me, term: 1, is_leader: false, committed: 1, last, outline };
        Report { incarnation: Incarnation(id), disk: Disk::Log(summary), starts: Vec::new() }
    }

    #[test]
    fn with_no_leader_the_quickest_answers_are_not_enough_while_another_may_come() {
        let answers = (1..=3).map(|id| (NAMES[id as usize - 1].to_owned(), Ok(old_report(id)))).collect();
        let mut round = Round { own: &old_report(1), listed: &[], answers };
        assert_eq!(round.verdict(), Verdict::Waiting("waiting to hear from d".into()));

        round.answers.insert("d".into(), Err("no answer".into()));
        assert!(matches!(round.verdict(), Verdict::Admitted(_)));
    }
}
