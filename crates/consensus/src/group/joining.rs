//! Puts the questions that [`crate::join`] judges.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_types::Fault;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, sleep_until};
use tracing::{info, warn};

use super::{Group, Stage};
use crate::driver::End;
use crate::join::{Admission, Round, Verdict};
use crate::links::Links;
use crate::members::VoterId;
use crate::message::{self, Disk, Report, Summary};
use crate::starts::Incarnation;
use crate::wal::Wal;

const ROUND_PAUSE: Duration = Duration::from_millis(100);
const CALLERS_WAIT: Duration = Duration::from_millis(300);
const NOT_MEMBER: &str = "this node is not a member of the group; `freshet voters add` makes it one";
const LIST_IS_NEEDED: &str = "this voter was once alone, and on a disk from then only --voters would tell it of the \
     others; start it again with a --voters that names them";

pub enum Joined {
    Member(Admission),
    /// It is to make a new database, with voters at these addresses, and then join again.
    Founder(Vec<String>),
}

impl Disk {
    pub fn of(wal: &Wal) -> Disk {
        Disk::Log(Summary::of(&wal.opened))
    }
}

impl Group {
    /// Waits until enough other voters have answered. With `may_found`, it may find that there is no database yet.
    pub async fn join(&self, disk: Disk, listed: &[String], may_found: bool) -> Joined {
        let (env, options) = (&self.0.env, &self.0.options);
        let incarnation = Incarnation(env.random.next_u64());
        let hold = |disk| *self.0.stage.lock() = Stage::Joining(incarnation, disk);
        hold(disk.clone());
        // A disk that is empty, or from when it was alone, names nobody to ask. But any other voters keep calling.
        let names_nobody = match &disk {
            Disk::Log(own) => own.outline.members_at(u64::MAX).0.len() == 1,
            _ => may_found && listed.len() <= 1,
        };
        if names_nobody {
            sleep_until(self.0.started + CALLERS_WAIT).await;
        }
        if matches!(&disk, Disk::Log(own) if self.has_lost_its_list(own, listed)) {
            self.set_obstacle(Some(LIST_IS_NEEDED.into()));
            std::future::pending::<()>().await;
        }
        let mut me = None;
        loop {
            let obstacle = match self.ask_round(listed, &mut me, true).await {
                Verdict::Admitted(admission) => {
                    // Or its donor could lose its disk, find every voter empty, and make a second database.
                    if matches!(disk, Disk::Empty) {
                        hold(Disk::Founding);
                    }
                    self.set_obstacle(None);
                    return Joined::Member(admission);
                }
                Verdict::AllEmpty if may_found => {
                    // Of two that say so at once, at least one hears the other when it asks again.
                    hold(Disk::Founding);
                    if self.ask_round(listed, &mut me, true).await == Verdict::AllEmpty {
                        *self.0.has_founded.lock() = true;
                        let alone = vec![options.listening_at.clone()];
                        return Joined::Founder(if listed.is_empty() { alone } else { listed.to_vec() });
                    }
                    hold(disk.clone());
                    "another voter is making the database".into()
                }
                Verdict::AllEmpty => "every voter is empty; start one with --init to make a new database".into(),
                Verdict::NotMember => NOT_MEMBER.into(),
                Verdict::Waiting(why) if matches!(disk, Disk::Log(_)) => format!(
                    "{why}, since this disk may be an old one; if it is surely the one that this voter last ran on, \
                     start it once with --trust-disk"
                ),
                Verdict::Waiting(why) => why,
            };
            self.set_obstacle(Some(obstacle));
            sleep(env.jittered(ROUND_PAUSE)).await;
        }
    }

    /// It had to list its first companion, and that is of use only for as long as it lists some.
    fn has_lost_its_list(&self, own: &Summary, listed: &[String]) -> bool {
        let (members, mut past) = (own.outline.members_at(own.committed), own.outline.members_from(0));
        let Some(me) = own.me.and_then(|me| members.get(me)).filter(|_| members.sole_voter().is_none()) else {
            return false;
        };
        past.any(|members| members.sole_voter() == Some(me.id))
            && listed.iter().all(|address| [&me.address, &self.0.options.listening_at].contains(&address))
    }

    /// In place of [`Group::join`], on the operator's word that the disk has lost nothing. `None` if it has never
    /// taken part with this disk, and so does not know which member it is.
    pub fn join_trusting(&self, wal: &Wal) -> Option<Admission> {
        let admission = Admission::trusting(&wal.opened.control)?;
        *self.0.stage.lock() = Stage::Joining(Incarnation(self.0.env.random.next_u64()), Disk::of(wal));
        warn!("this voter trusts its disk, as --trust-disk asks; leave that out of the next start");
        Some(admission)
    }

    /// In place of [`Group::join`], for good: the others need not wait for it, and it gives them nothing.
    pub fn stand_aside(&self, advice: String) {
        *self.0.stage.lock() = Stage::Joining(Incarnation(self.0.env.random.next_u64()), Disk::Behind);
        *self.0.obstacle.lock() = Some(advice);
    }

    /// A voter with no leader asks again: its floor may be out of reach, or it may no longer be the member that it was.
    pub(super) async fn keep_searching(self, Links { driver, .. }: Links) -> Result<(), Fault> {
        let me = driver.read(|state| state.machine.me);
        loop {
            sleep(self.0.options.election_timeout).await;
            let is_leaderless = driver.read(|state| state.machine.leader().is_none());
            let verdict = if is_leaderless {
                Some(self.ask_round(&self.0.options.voters, &mut Some(me), false).await)
            } else {
                None
            };
            self.set_obstacle(match verdict {
                Some(Verdict::Admitted(admission)) if admission.me == me => {
                    driver.drive(|state| state.machine.lower_floor(admission.floor));
                    None
                }
                Some(Verdict::Admitted(_)) => {
                    driver.finish(End::Replaced);
                    None
                }
                Some(Verdict::NotMember) => Some(NOT_MEMBER.into()),
                Some(Verdict::Waiting(why)) => Some(why),
                Some(Verdict::AllEmpty) | None => None,
            });
        }
    }

    /// An answer counts only if the question named our start. So if the answers show that we are another member than
    /// `me`, that is corrected, and with `must_be_named` all are asked again.
    async fn ask_round(&self, listed: &[String], me: &mut Option<VoterId>, must_be_named: bool) -> Verdict {
        loop {
            let Ok(own) = self.report() else { return Verdict::Waiting("this voter is opening its files".into()) };
            let (verdict, found) = self.ask_all(listed, &own, *me).await;
            let was_named = std::mem::replace(me, found) == found;
            if was_named || !must_be_named || !matches!(verdict, Verdict::Admitted(_)) {
                return verdict;
            }
        }
    }

    async fn ask_all(&self, listed: &[String], own: &Report, me: Option<VoterId>) -> (Verdict, Option<VoterId>) {
        let (env, options) = (&self.0.env, &self.0.options);
        let start = me.map(|me| (me, own.incarnation));
        let mut round = Round { own, listed, answers: BTreeMap::new() };
        let (mut asked, mut asking) = (BTreeSet::new(), FuturesUnordered::new());
        let ask = async |address: String| {
            let answer = match address == options.listening_at {
                true => Ok(own.clone()),
                false => message::ask_for_report(env, &address, start, own.summary()).await,
            };
            (address, answer.map_err(|broken| broken.to_string()))
        };
        loop {
            // Every member that its own log and its list name may have been replaced while it was away.
            let caller = self.0.last_caller.lock().clone();
            for address in round.addresses().into_iter().chain(caller) {
                if asked.insert(address.clone()) {
                    asking.push(ask(address));
                }
            }
            let (verdict, mut unanswered) =
                (round.verdict(), asked.iter().filter(|it| !round.answers.contains_key(*it)));
            if matches!(verdict, Verdict::Admitted(_)) && !unanswered.any(|address| round.would_hear(address)) {
                return (verdict, round.me());
            }
            let Some((address, answer)) = asking.next().await else { return (verdict, round.me()) };
            answer.iter().for_each(|report| self.note_starts(&report.starts));
            round.answers.insert(address, answer);
        }
    }

    fn set_obstacle(&self, obstacle: Option<String>) {
        let before = std::mem::replace(&mut *self.0.obstacle.lock(), obstacle.clone());
        obstacle.filter(|new| before.as_ref() != Some(new)).into_iter().for_each(|new| info!("{new}"));
    }
}
