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
//!
//! Which quorums those are is itself in doubt, since an old disk names old members. So the one rule is applied to every
//! *roster*, a set of addresses that someone takes for the voters: those of the best log that anyone has shown, and
//! each `--voters` list, which does not go back in time with a disk. A leader whose lease holds leaves no doubt, and
//! then the lists are ignored.
//!
//! A voter whose log leaves it alone has no member to correct it, so it hears from everyone on its list. And it takes
//! no second voter that is not on that list. So whatever disk it is given later, it asks one who knows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_types::Lsn;

use crate::entry::Point;
use crate::members::{Members, VoterId};
use crate::message::{Disk, Report, Summary};
use crate::starts::Incarnation;
use crate::wal::{Control, Wal};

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
    /// By the best log no other voter can be elected, so nobody will send it what it lacks.
    pub is_alone: bool,
    /// If no leader has answered, the furthest that any log goes. Unless several disks are behind, that covers all that
    /// was committed before the round began.
    pub leaderless_reach: Option<Lsn>,
    /// The longest of the others', from which a lease that it has helped to give may have been reckoned.
    pub(crate) election_timeout: Duration,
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
            is_alone: control.outline.members_at(u64::MAX).sole_voter() == control.me,
            leaderless_reach: None,
            election_timeout: Duration::ZERO,
        })
    }

    /// Whether the WAL lacks entries that one of the others knew to be committed.
    pub fn is_ahead_of(&self, wal: &Wal) -> bool {
        self.committed.index > Summary::of(&wal.opened).last.index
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

/// Addresses that may be those of the voters, and how many must answer there.
struct Roster {
    addresses: BTreeSet<String>,
    needed: usize,
    /// The voter whose disk is in doubt, and whose answer therefore does not count.
    doubted: Incarnation,
    /// Whose `--voters` this is, if it is not from a log.
    listed_by: Option<String>,
}

impl Roster {
    /// As many must answer as include a member of every majority.
    fn of_voters(addresses: BTreeSet<String>, doubted: &Report) -> Roster {
        Roster { needed: addresses.len().div_ceil(2), ..Roster::of_all(addresses, doubted) }
    }

    fn of_all(addresses: BTreeSet<String>, doubted: &Report) -> Roster {
        Roster { addresses, needed: usize::MAX, doubted: doubted.incarnation, listed_by: None }
    }
}

impl Round<'_> {
    /// Whom to ask: those on the lists, and those that the best log so far names.
    pub fn addresses(&self) -> BTreeSet<String> {
        let members = self.memberships().into_iter().flat_map(|members| &members.0).map(|it| it.address.clone());
        let listed = self.listed_rosters().into_iter().flat_map(|roster| roster.addresses);
        members.chain(listed).chain(self.listed.iter().cloned()).collect()
    }

    /// Whether a later answer could still matter to a round that has heard enough.
    pub fn would_hear(&self, address: &str) -> bool {
        // A lone voter knows itself by its disk, and the address in its log may lead nowhere.
        let own = self.me().and_then(|me| self.memberships().last()?.get(me));
        !self.has_heard_a_leader() && own.is_none_or(|own| own.address != address)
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
        let logged = memberships.into_iter().map(|members| match members.sole_voter().filter(|&it| Some(it) == me) {
            // A lone voter's disk may be from before its learners began to vote, and only they can say so.
            Some(me) => Roster::of_all(members.without(me).0.into_iter().map(|it| it.address).collect(), self.own),
            None => Roster::of_voters(members.voters().map(|it| it.address.clone()).collect(), self.own),
        });
        if let Some(why) = logged.chain(self.listed_rosters()).find_map(|roster| self.shortfall(roster)) {
            return Verdict::Waiting(why);
        }
        let leaves_it_alone = |members: &&Members| me.is_some() && members.sole_voter() == me;
        let may_be_alone = self.memberships().last().is_some_and(leaves_it_alone);
        // It may have led alone since that log ended, and a copy of that would replace the only record of its commits.
        if may_be_alone && matches!(self.own.disk, Disk::Damaged) {
            return Verdict::Waiting(
                "this voter is damaged, and no other has a copy of what it has committed alone; see `freshet restore`"
                    .into(),
            );
        }
        let whole_list = Roster::of_all(self.listed.iter().cloned().collect(), self.own);
        if let Some(why) = self.shortfall(whole_list).filter(|_| may_be_alone && !self.has_heard_a_leader()) {
            return Verdict::Waiting(format!("{why}, as --voters asks (shorten that if they are gone for good)"));
        }
        let of_this_group = self.others().filter(|(_, report)| self.conflict_with(report).is_none());
        let Some(me) = me else { return Verdict::NotMember };
        let mut peers = Vec::from_iter(self.peers());
        peers.sort_by_key(|(_, peer)| std::cmp::Reverse((peer.term, peer.holds_lease, peer.last)));
        Verdict::Admitted(Admission {
            me,
            address: self.listed.iter().chain(self.answers.keys()).find(|address| self.is_self(address)).cloned(),
            term: peers.iter().map(|(_, peer)| peer.term).max().unwrap_or(0),
            floor: peers.iter().map(|(address, peer)| self.floor_from(address, peer)).max().unwrap_or_default(),
            committed: peers.iter().map(|(_, peer)| committed_point(peer)).max().unwrap_or_default(),
            donors: peers.into_iter().map(|(address, _)| address.clone()).collect(),
            is_alone: self.memberships().iter().all(leaves_it_alone),
            leaderless_reach: self.logs().map(|log| log.last.lsn).max().filter(|_| !self.has_heard_a_leader()),
            election_timeout: of_this_group.map(|(_, report)| report.election_timeout).max().unwrap_or_default(),
        })
    }

    /// Our own list, and those of the members whose answers we count, without the voters that the best log has removed.
    fn listed_rosters(&self) -> Vec<Roster> {
        let Some(best) = self.best_log().filter(|_| !self.has_heard_a_leader()) else { return Vec::new() };
        let memberships = self.memberships();
        let is_member = |address: &str| memberships.iter().any(|members| members.at(address).is_some());
        let was_member = |address: &str| best.outline.members_from(0).any(|members| members.at(address).is_some());
        let members = self.others().filter(|(address, it)| is_member(address) && self.conflict_with(it).is_none());
        let lists = [("this voter", self.own)].into_iter().chain(members.map(|(address, it)| (address.as_str(), it)));
        let roster = |(owner, report): (&str, &Report)| {
            let present = report.listed.iter().filter(|address| is_member(address) || !was_member(address));
            Roster { listed_by: Some(owner.to_owned()), ..Roster::of_voters(present.cloned().collect(), report) }
        };
        lists.map(roster).collect()
    }

    fn has_heard_a_leader(&self) -> bool {
        self.peers().any(|(_, peer)| peer.holds_lease)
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
        if let Some(why) = self.shortfall(Roster::of_all(self.listed.iter().cloned().collect(), self.own)) {
            return Verdict::Waiting(why);
        }
        let incarnations = BTreeSet::from_iter(self.answers.values().flatten().map(|report| report.incarnation));
        let is_damaged = matches!(self.own.disk, Disk::Damaged);
        let holds_nothing = |disk: &Disk| matches!(disk, Disk::Empty) || is_damaged && matches!(disk, Disk::Behind);
        Verdict::Waiting(match self.others().find(|(_, report)| !holds_nothing(&report.disk)) {
            Some((address, Report { disk: Disk::Founding, .. })) => format!("{address} is making the database"),
            Some((address, Report { disk: Disk::Behind, .. })) => format!("{address} has stopped; see its status"),
            Some((address, _)) => format!("no voter has a sound copy, and {address} is damaged; see `freshet restore`"),
            None if is_damaged => "this voter is damaged, and no other has a copy; see `freshet restore`".into(),
            None if self.listed.is_empty() => return Verdict::AllEmpty,
            None if !self.listed.iter().any(|address| self.is_self(address)) => {
                "no address in --voters leads to this node; add its own".into()
            }
            None if incarnations.len() < self.listed.len() => "two addresses in --voters lead to the same node".into(),
            None => return Verdict::AllEmpty,
        })
    }

    /// Why too few of the other voters have answered, unless enough have, or all.
    fn shortfall(&self, Roster { mut addresses, needed, doubted, listed_by }: Roster) -> Option<String> {
        addresses.retain(|address| !self.leads_to(address, doubted));
        let (mut heard, mut silent) = (BTreeSet::new(), Vec::new());
        for address in &addresses {
            match self.answers.get(address).map(|answer| answer.as_ref().map(|it| (it, self.conflict_with(it)))) {
                Some(Ok((report, None))) => drop(heard.insert(report.incarnation)),
                Some(Ok((_, Some(why)))) => silent.push(format!("{address} ({why})")),
                Some(Err(why)) => silent.push(format!("{address} ({why})")),
                None => silent.push(address.clone()),
            }
        }
        let named = listed_by.map_or(String::new(), |owner| format!(", as the --voters of {owner} asks"));
        let is_short = heard.len() < needed && !silent.is_empty();
        is_short.then(|| format!("waiting to hear from {}{named}", silent.join(" and ")))
    }

    fn is_self(&self, address: &str) -> bool {
        self.leads_to(address, self.own.incarnation)
    }

    fn leads_to(&self, address: &str, voter: Incarnation) -> bool {
        matches!(self.answers.get(address), Some(Ok(report)) if report.incarnation == voter)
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

    fn logs(&self) -> impl Iterator<Item = &Summary> {
        self.peers().map(|(_, summary)| summary).chain(self.own.summary())
    }

    fn best_log(&self) -> Option<&Summary> {
        self.logs().max_by_key(|summary| summary.last)
    }

    /// By the best log: the members as last committed, and after each change that may have been committed since.
    fn memberships(&self) -> Vec<&Members> {
        let committed = self.logs().map(|summary| summary.committed).max().unwrap_or(0);
        self.best_log().into_iter().flat_map(|best| best.outline.members_from(committed)).collect()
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

    const NAMES: [&str; 4] = ["a", "b", "c", "d"];

    /// Of a voter whose log is from when there were four.
    fn old_report(id: u64) -> Report {
        let member = |(name, id): (&str, u64)| Member { id: VoterId(id), address: name.into(), is_learner: false };
        let outline = Outline::new(0, Members(NAMES.into_iter().zip(1..).map(member).collect()));
        let (database, me, last) = (DatabaseId(1), Some(VoterId(id)), Point { term: 1, index: 1, ..Point::default() });
        let summary = Summary { database, me, term: 1, holds_lease: false, committed: 1, last, outline };
        let (listed, starts, election_timeout) = Default::default();
        Report { incarnation: Incarnation(id), disk: Disk::Log(summary), listed, starts, election_timeout }
    }

    #[test]
    fn with_no_leader_the_quickest_answers_are_not_enough_while_another_may_come() {
        let answers = (1..=3).map(|id| (NAMES[id as usize - 1].to_owned(), Ok(old_report(id)))).collect();
        let round = Round { own: &old_report(1), listed: &[], answers };
        assert!(matches!(round.verdict(), Verdict::Admitted(_)));
        assert!(round.would_hear("d"));
    }
}
