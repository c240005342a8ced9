//! `freshet voters`. Each call finds the leader through any of the given addresses, and asks it again and again until
//! the change is made. So a call survives an election, and one that was interrupted can simply be repeated.

use std::time::Duration;

use freshet_env::Env;
use freshet_net::peer::{Broken, STALE_AFTER};
use freshet_net::status::{GroupStatus, VoterState};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use crate::message::{self, Administered, Call, Change, Outcome};

const POLL: Duration = Duration::from_millis(150);
/// How long nothing may happen. A base backup that is under way does not count.
const BLOCKED_MAX: Duration = Duration::from_secs(15);

/// As the leader sees it, or else as some other voter does.
pub async fn list(env: &Env, via: &[String]) -> Result<GroupStatus, Broken> {
    Ok(find_leader(env, &mut via.to_vec()).await?.1)
}

/// Returns once the node at `address` has caught up, and votes.
pub async fn add(env: &Env, via: &[String], address: &str) -> Result<(), Broken> {
    make(env, via, Change::Add(address.to_owned())).await
}

/// A leader first hands over.
pub async fn remove(env: &Env, via: &[String], address: &str) -> Result<(), Broken> {
    make(env, via, Change::Remove(address.to_owned())).await
}

pub async fn lead(env: &Env, via: &[String], address: &str) -> Result<(), Broken> {
    make(env, via, Change::Lead(address.to_owned())).await
}

async fn make(env: &Env, via: &[String], change: Change) -> Result<(), Broken> {
    let (mut known, mut last_progress) = (via.to_vec(), Instant::now());
    loop {
        let step = async { ask(env, find_leader(env, &mut known).await?.0, Some(change.clone())).await };
        match step.await.map_or_else(|broken| Outcome::Blocked(broken.to_string()), |(_, (_, outcome))| outcome) {
            Outcome::Done => return Ok(()),
            Outcome::Working => last_progress = Instant::now(),
            Outcome::Blocked(_) if last_progress.elapsed() < BLOCKED_MAX => {}
            Outcome::Blocked(why) | Outcome::Refused(why) => return Err(Broken::Peer(why)),
        }
        // Two callers that want different leaders must not keep in step, each undoing the other before it has looked.
        sleep(env.jittered(POLL)).await;
    }
}

/// Adds to `known` the members that it hears of. If none leads, it returns the one with the highest term.
async fn find_leader(env: &Env, known: &mut Vec<String>) -> Result<(String, GroupStatus), Broken> {
    let mut asking: FuturesUnordered<_> = known.iter().map(|address| ask(env, address.clone(), None)).collect();
    let mut best: Result<(String, GroupStatus), _> = Err(Broken::Peer("no voter's address was given".into()));
    while let Some(answer) = asking.next().await {
        match answer {
            Ok((address, (status, _))) if status.state == VoterState::Leader => return Ok((address, status)),
            Ok((address, (status, _))) => {
                for voter in &status.voters {
                    if !known.contains(&voter.address) {
                        known.push(voter.address.clone());
                        asking.push(ask(env, voter.address.clone(), None));
                    }
                }
                best = best.ok().filter(|(_, best)| best.term >= status.term).map_or(Ok((address, status)), Ok);
            }
            Err(broken) => best = best.or(Err(broken)),
        }
    }
    best
}

async fn ask(env: &Env, address: String, change: Option<Change>) -> Result<(String, Administered), Broken> {
    let asking = async {
        let mut link = message::call(env, &address, &Call::Administer { change, reached_at: address.clone() }).await?;
        message::unwrap(link.receiver.receive(3 * STALE_AFTER).await?)
    };
    let answer = asking.await.map_err(|broken| Broken::Peer(format!("{address}: {broken}")))?;
    Ok((address, answer))
}
