//! Fences the decoders, so that no other primary can have a commit confirmed.
//!
//! A commit may be on any one decoder, so all must answer. Each syncs the fence, takes nothing more
//! from an older epoch, and only then says how far it is.
//!
//! A decoder can lose its fence with its disk, and would then follow whoever came. So a fence stands
//! only once two rounds in a row have met the same *incarnations*: between those rounds, there was a
//! moment at which all of them held it. The primary goes on with such rounds for as long as it runs.
//! They fence a decoder that has restarted, and tell the primary when it has been deposed.
//!
//! If every decoder has restarted, all may have forgotten a promotion. They then count only once a running
//! successor has had time to fence them, and only if no replica has shown them a longer log.

use std::time::Duration;

use freshet_env::Env;
use freshet_net::peer;
use freshet_net::peer::{Broken, Fence, Incarnation, Link, Message, Owner, Request, Standing, Witness};
use freshet_types::{DatabaseId, Epoch, Lsn};
use futures::future::join_all;

/// One to look, and two to agree, with some to spare for decoders that restart meanwhile.
const ROUNDS_MAX: usize = 6;
/// Long enough for a primary's next round, and for a replica's next call, even if they are far away and
/// their last attempt is still waiting for a machine that was switched off.
const HEARING: Duration = Duration::from_secs(3);
/// Every first start of a cluster waits this long, so it is only enough for those that are near.
const HEARING_BEFORE_NEW_DATABASE: Duration = Duration::from_secs(1);

pub(crate) enum Setback {
    /// Another node has been promoted since.
    Deposed(Owner),
    /// A decoder holds a later fence, though of no later owner.
    Outbid,
    /// Why the decoders have not answered, or cannot be believed yet.
    Unanswered(String),
}

pub(crate) struct Fenced {
    pub epoch: Epoch,
    /// Each decoder's address and standing, the furthest first.
    pub decoders: Vec<(String, Standing)>,
}

impl Fenced {
    /// No commit after here has been acknowledged, or shown to anyone.
    pub fn position(&self) -> Lsn {
        self.decoders.first().map_or(Lsn::ZERO, |(_, standing)| standing.position)
    }

    pub fn are_all_empty(&self) -> bool {
        self.decoders.iter().all(|(_, standing)| standing.database.is_none())
    }

    pub fn incarnations(&self) -> Vec<Incarnation> {
        self.decoders.iter().map(|(_, standing)| standing.incarnation).collect()
    }
}

pub(crate) struct Fencing {
    env: Env,
    decoders: Vec<String>,
    owner: Owner,
    fence: Option<Fence>,
    /// Those that held the fence in the last round that all answered.
    holders: Vec<Incarnation>,
    /// A promotion is the operator's word on which history goes on, until its first epoch has begun.
    is_new_promotion: bool,
    /// Those with which it last stood.
    trusted: Vec<Incarnation>,
}

impl Fencing {
    pub fn new(env: &Env, decoders: Vec<String>, owner: Owner, is_new_promotion: bool) -> Fencing {
        Fencing {
            env: env.clone(),
            decoders,
            owner,
            fence: None,
            holders: Vec::new(),
            is_new_promotion,
            trusted: Vec::new(),
        }
    }

    /// Raises a fence whose epoch lies beyond `own` and beyond all that the decoders hold. Called again,
    /// it keeps to the same fence if it can.
    pub async fn raise(&mut self, database: Option<DatabaseId>, own: Lsn) -> Result<Fenced, Setback> {
        let mut calls = Calls::to(&self.env, &self.decoders);
        for _ in 0..ROUNDS_MAX {
            let standings = self.round(&mut calls, database).await?;
            self.weigh(&standings, own)?;
            let furthest = furthest(&standings, own);
            let is_high_enough = self.fence.as_ref().is_some_and(|fence| fence.epoch >= Epoch::after(furthest));
            if !is_high_enough || !self.is_held(&standings) {
                let epoch = next_epoch(&standings).max(Epoch::after(own));
                (self.fence, self.holders) = (Some(Fence { epoch, owner: self.owner.clone() }), Vec::new());
            } else if let Some(fenced) = self.stands(standings) {
                return Ok(fenced);
            }
        }
        Err(unsettled())
    }

    /// Checks that the fence of a running primary still stands.
    pub async fn renew(&mut self, database: DatabaseId, own: impl Fn() -> Lsn) -> Result<Fenced, Setback> {
        self.is_new_promotion = false;
        let mut calls = Calls::to(&self.env, &self.decoders);
        for _ in 0..ROUNDS_MAX {
            let standings = self.round(&mut calls, Some(database)).await?;
            self.weigh(&standings, own())?;
            if !self.is_held(&standings) {
                return Err(Setback::Outbid);
            }
            if let Some(fenced) = self.stands(standings) {
                return Ok(fenced);
            }
        }
        Err(unsettled())
    }

    fn is_held(&self, standings: &[Standing]) -> bool {
        standings.iter().all(|standing| standing.fence == self.fence)
    }

    fn stands(&mut self, standings: Vec<Standing>) -> Option<Fenced> {
        let holders: Vec<_> = standings.iter().map(|standing| standing.incarnation).collect();
        if std::mem::replace(&mut self.holders, holders) != self.holders {
            return None;
        }
        self.trusted = self.holders.clone();
        let mut decoders: Vec<_> = self.decoders.iter().cloned().zip(standings).collect();
        decoders.sort_by_key(|(_, standing)| std::cmp::Reverse(standing.position));
        self.fence.as_ref().map(|fence| Fenced { epoch: fence.epoch, decoders })
    }

    /// Fails while the decoders may have forgotten a successor.
    fn weigh(&self, standings: &[Standing], own: Lsn) -> Result<(), Setback> {
        let known = furthest(standings, own);
        let remembers = |it: &Standing| self.trusted.contains(&it.incarnation);
        if self.is_new_promotion || standings.iter().any(remembers) {
            return Ok(());
        }
        let hearing = if known == Lsn::ZERO { HEARING_BEFORE_NEW_DATABASE } else { HEARING };
        match standings.iter().flat_map(|it| &it.witness).find(|witness| witness.received > known) {
            Some(Witness { address, received }) => Err(Setback::Unanswered(format!(
                "the replica at {address} is at {received}, past this node and every decoder; start the primary that \
                 it followed, or promote it, or else empty its directory to give up those commits"
            ))),
            None if standings.is_empty() || standings.iter().any(|it| it.age >= hearing) => Ok(()),
            None => Err(Setback::Unanswered("the decoders have only just started".into())),
        }
    }

    /// One decoder's word is enough to depose us, whatever has become of the others.
    async fn round(&self, calls: &mut Calls, database: Option<DatabaseId>) -> Result<Vec<Standing>, Setback> {
        let answers = calls.ask(database, self.fence.clone()).await;
        let mut owners = answers.iter().flatten().flat_map(|standing| &standing.fence).map(|fence| &fence.owner);
        match owners.find(|&owner| *owner != self.owner && owner.since() >= self.owner.since()) {
            Some(successor) => Err(Setback::Deposed(successor.clone())),
            None => answers.into_iter().collect::<Result<_, _>>().map_err(Setback::Unanswered),
        }
    }
}

/// The connections for a few rounds in a row, since a new one costs two round trips with TLS. A link is
/// kept only while it has no question outstanding, so an answer is never older than its round.
pub(crate) struct Calls {
    env: Env,
    decoders: Vec<(String, Option<Link>)>,
}

impl Calls {
    pub fn to(env: &Env, decoders: &[String]) -> Calls {
        Calls { env: env.clone(), decoders: decoders.iter().map(|address| (address.clone(), None)).collect() }
    }

    /// Each decoder's standing, after it has been offered the fence.
    pub async fn ask(&mut self, database: Option<DatabaseId>, fence: Option<Fence>) -> Vec<Result<Standing, String>> {
        let ask_one = async |(address, kept): &mut (String, Option<Link>)| {
            let request = Request::Fence(fence.clone());
            let mut link = match kept.take() {
                Some(mut link) => link.sender.send(&Message::Hello { database, request }).await.map(|()| link)?,
                None => peer::call(&self.env, address, database, request).await?,
            };
            match link.receiver.receive(peer::STALE_AFTER).await? {
                Message::Standing(standing) => {
                    *kept = Some(link);
                    Ok(standing)
                }
                other => Err(Broken::unexpected(&other)),
            }
        };
        let explain = |(answer, (address, _)): (Result<_, _>, &(String, _))| {
            answer.map_err(|why| {
                format!("waiting for the decoder at {address}: {why}; if it is gone for good, name it with --lost")
            })
        };
        join_all(self.decoders.iter_mut().map(ask_one)).await.into_iter().zip(&self.decoders).map(explain).collect()
    }
}

/// The first epoch beyond every fence and every position of these decoders.
pub(crate) fn next_epoch(standings: &[Standing]) -> Epoch {
    let ends = standings.iter().map(|it| it.fence.as_ref().map_or(it.position, |f| f.epoch.first().max(it.position)));
    Epoch::after(ends.max().unwrap_or_default())
}

fn furthest(standings: &[Standing], own: Lsn) -> Lsn {
    standings.iter().map(|standing| standing.position).fold(own, Lsn::max)
}

fn unsettled() -> Setback {
    Setback::Unanswered("the decoders keep restarting, or another primary is fencing them too".into())
}
