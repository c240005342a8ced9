//! Follows the upstream that [`choice`] names, and tells it what the progress reports and the lanes say.
//!
//! The stream resumes by position, so a change of upstream fetches nothing again. New connections take a
//! few round trips to open and more to reach their speed, so the old commit lane runs on meanwhile.

mod choice;
#[cfg(test)]
mod tests;
mod upstream;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Priority, Task};
use freshet_net::peer;
use freshet_net::peer::{Broken, FULL_DISK_PAUSE, ProgressReport, Question, RETRY_PAUSE, Reach, Request, WhileBehind};
use freshet_store::Store;
use freshet_stream::Stream;
use freshet_stream::base_backup::Incoming;
use freshet_stream::lanes::{Consumer, Follower, hear_reports, look_ahead, look_for_cuts};
use freshet_types::{Comparison, DatabaseId, Fault, Lsn, Tip};
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tracing::info;

use self::choice::{Choice, TICK};
use crate::node::Node;

/// The longest chain of nodes from a replica to the primary.
pub(crate) const HOPS_MAX: u8 = 16;
/// How long the commit lane of an upstream that was left runs beside the next one's.
const OVERLAP: Duration = Duration::from_secs(3);
/// After a base backup that was of no use. Each request costs the donor a flush.
const UNFIT_PAUSE: Duration = Duration::from_secs(2);

/// Follows for ever, unless the replica needs a new base backup: that is reported as [`Fault::TooFarBehind`].
/// `donor` is the upstream that has just given one.
pub(crate) async fn follow(node: Arc<Node>, stream: Stream, donor: Option<usize>) -> Result<(), Fault> {
    wait_for_room(&node, &stream).await;
    let upstreams = 0..node.options.upstreams.len();
    let choice = Mutex::new(Choice::new(node.route_id, upstreams.len(), donor));
    let follower = Arc::new(Follower::new(&stream, node.clone()));
    let watches = join_all(upstreams.map(|index| watch(&node, &stream, &follower, index, &choice)));
    tokio::select! {
        biased;
        _ = watches => unreachable!("there is an upstream, and a watch never ends"),
        ended = steer(&node, &stream, &follower, &choice) => ended,
    }
}

/// Any upstream may be the one that knows of an abort, so all are asked. If those that answer no longer go back far
/// enough, the stream is at its end, and no open transaction will be finished from it.
async fn wait_for_room(node: &Node, stream: &Stream) {
    let request = |after, tip| Request::Commits { after, tip, follower: node.address() };
    let (addresses, may_serve) = (&node.options.upstreams, &Mutex::new(vec![true; node.options.upstreams.len()]));
    // What has been staged takes more room than its spool. The vacuum removes an aborted job's segments without needing any.
    let abort = |xid, at| {
        let store = node.parts.read().store.clone().filter(|store| store.staged(xid).is_some());
        store.map_or(Ok(()), |store| store.abort(xid, at))
    };
    let look = async |index: usize| {
        while let Err(broken) = look_ahead(stream, &addresses[index], Lsn::MAX, request, abort).await {
            may_serve.lock()[index] = false;
            if matches!(broken, Broken::TooOld(_)) && !may_serve.lock().contains(&true) {
                return stream.discard_open_spools();
            }
            sleep(node.env.jittered(FULL_DISK_PAUSE)).await;
            may_serve.lock()[index] = true;
        }
    };
    let look_in_spools = async |address: &String| loop {
        let _ = look_for_cuts(stream, address).await;
        sleep(node.env.jittered(FULL_DISK_PAUSE)).await;
    };
    tokio::select! {
        biased;
        () = node.env.room.wait() => {}
        never = heed_doubts(node) => match never {},
        _ = join_all(addresses.iter().map(look_in_spools)) => unreachable!("there is an upstream"),
        // These end once no transaction is open, and the other branches must go on.
        () = join_all((0..addresses.len()).map(look)).then(|_| std::future::pending()) => {}
    }
}

/// For a replica that can take no frame just now, and may still be answering. Only behind PostgreSQL can a report end that.
pub(crate) async fn heed_doubts(node: &Node) -> Infallible {
    let shown = || node.parts.read().answering().map(Store::tip).filter(|_| node.source_history.is_behind_postgres());
    let hear = |report, made_after| {
        node.judge_outdated_copies(&report);
        let Some(tip) = shown() else { return };
        if !node.source_history.puts_in_doubt(&report, tip) {
            return node.hear_vouch(&report, made_after, tip);
        }
        // An outdated store's positions mean nothing to the next.
        if node.parts.read().store.is_some() {
            node.source_history.withdraw(tip);
        }
        node.raise_doubt();
    };
    let heed = async |address: &String| loop {
        let database = *node.database.lock();
        let held = shown().or_else(|| node.kept_copies.outdated_tip());
        if let Some(request) = held.map(|tip| Request::Watch { follower: node.address(), tip })
            && let Ok((link, _)) = peer::dial(&node.env, address, database, request).await
        {
            let Err(_) = hear_reports(&*node.env.clock, link, hear).await;
        }
        sleep(RETRY_PAUSE).await;
    };
    join_all(node.options.upstreams.iter().map(heed)).await;
    unreachable!("there is an upstream, and it is heard for ever")
}

async fn watch(node: &Node, stream: &Stream, follower: &Follower, index: usize, choice: &Mutex<Choice>) -> Infallible {
    let hear = |report, made_after| {
        node.has_upstream.send_replace(true);
        match node.source_history.hear(&node.options.upstreams[index], &report, stream) {
            Ok(()) => {
                node.hear_vouch(&report, made_after, stream.tip());
                node.judge_outdated_copies(&report);
                choice.lock().on_report(index, report);
            }
            Err(_) => choice.lock().on_watch_broken(index),
        }
    };
    loop {
        let Err(_) = follower.watch(&node.options.upstreams[index], hear).await;
        choice.lock().on_watch_broken(index);
        sleep(node.env.jittered(RETRY_PAUSE)).await;
    }
}

async fn steer(
    node: &Arc<Node>,
    stream: &Stream,
    follower: &Arc<Follower>,
    choice: &Mutex<Choice>,
) -> Result<(), Fault> {
    let (mut lanes, mut ticked) = (None::<Lanes>, Instant::now());
    let mut left: Option<(Lane, Instant)> = None;
    loop {
        let elapsed = std::mem::replace(&mut ticked, Instant::now()).elapsed();
        // An upstream has nothing for us until it has passed our store too.
        let ours = ProgressReport { commits: stream.tip().lsn, ..stream.progress_report() };
        let switch = choice.lock().tick(elapsed, &ours);
        if let Some(switch) = switch {
            let address = &node.options.upstreams[switch.to];
            if let Some(Lanes { commits, spools, address: from }) = lanes.take() {
                info!("leaving {from} for {address}, because {}", switch.why);
                spools.task.stop().await;
                left = Some((commits, ticked));
            }
            node.activity.lock().upstream = Some(address.clone());
            lanes = Some(Lanes::open(node, stream, follower, address));
        }
        *node.route.lock() = choice.lock().route();
        if let Some((lane, _)) = left.take_if(|(_, since)| since.elapsed() > OVERLAP) {
            lane.task.stop().await;
        }

        let broken = tokio::select! {
            biased;
            Some(broken) = async { Some(lanes.as_mut()?.broken().await) } => broken,
            () = sleep(TICK) => continue,
        };
        let Lanes { commits, spools, address } = lanes.take().expect("they have just broken");
        commits.task.stop().await;
        spools.task.stop().await;
        let is_refusal = matches!(broken, Broken::TooOld(_))
            && !node.source_history.awaits_vouch(choice.lock().current_report(), stream.tip());
        if is_refusal {
            node.source_history.hear_refusal(choice.lock().current_report(), stream.tip());
        }
        let is_hopeless = choice.lock().on_lanes_broken(is_refusal);
        match broken {
            Broken::Local(fault) => return Err(fault),
            Broken::TooOld(why) if is_hopeless => {
                return Err(Fault::TooFarBehind(format!("{address} cannot serve this replica: {why}")));
            }
            why => node.trouble.report(format!("cannot follow {address}: {why}")),
        }
    }
}

struct Lanes {
    address: String,
    commits: Lane,
    spools: Lane,
}

impl Lanes {
    fn open(node: &Arc<Node>, stream: &Stream, follower: &Arc<Follower>, address: &str) -> Lanes {
        let (ours, theirs, replica) = (follower.clone(), address.to_owned(), node.clone());
        let commits = Lane::spawn(node, stream, "commit lane", async move {
            tokio::select! {
                biased;
                passed_over = replica.source_history.until_passed_over(&theirs) => Err(passed_over),
                ended = ours.commits(&theirs) => ended,
            }
        });
        let (ours, theirs) = (follower.clone(), address.to_owned());
        let spools = Lane::spawn(node, stream, "bulk lane", async move { ours.spools(&theirs).await });
        Lanes { address: address.to_owned(), commits, spools }
    }

    async fn broken(&mut self) -> Broken {
        let ended = tokio::select! {
            ended = &mut self.commits.ended => ended,
            ended = &mut self.spools.ended => ended,
        };
        ended.unwrap_or(Fault::Stopping.into())
    }
}

struct Lane {
    task: Task,
    ended: oneshot::Receiver<Broken>,
}

impl Lane {
    /// A fault of our own goes to the stream's owner, even from a lane that we have left.
    fn spawn(
        node: &Node,
        stream: &Stream,
        name: &str,
        lane: impl Future<Output = Result<Infallible, Broken>> + Send + 'static,
    ) -> Lane {
        let (ending, ended) = oneshot::channel();
        let work = async move {
            match lane.await {
                Err(Broken::Local(fault)) => return Err(fault),
                Err(broken) => drop(ending.send(broken)),
            }
            Ok(())
        };
        Lane { task: node.env.spawn(name, Priority::Normal, stream.clone().supervise(work)), ended }
    }
}

/// Returns the base backup, and which upstream is sending it. If we have a store, only a later state of the same
/// history may replace that, or whatever a decoder of PostgreSQL has gone on with.
pub(crate) async fn request_base_backup(node: &Node) -> (Incoming, usize) {
    let (outdated, mut pause) = (*node.outdated.lock(), RETRY_PAUSE);
    loop {
        for (index, address) in node.options.upstreams.iter().enumerate() {
            let database = *node.database.lock();
            let why = match Incoming::request(&node.env, address, database).await {
                Ok(incoming) => match check_fits(node, &incoming, outdated) {
                    Ok(()) => return (incoming, index),
                    Err(why) => {
                        pause = UNFIT_PAUSE;
                        why
                    }
                },
                Err(broken) => broken.to_string(),
            };
            node.trouble.report(format!("cannot get a base backup from {address}: {why}"));
        }
        sleep(node.env.jittered(std::mem::replace(&mut pause, RETRY_PAUSE))).await;
    }
}

fn check_fits(node: &Node, incoming: &Incoming, outdated: Option<Tip>) -> Result<(), String> {
    incoming.timeline.map_or(Ok(()), |it| node.source_history.hear_of(it)).map_err(|why| why.to_string())?;
    Ok(outdated.map_or(Ok(()), |ours| check_replaces(incoming, ours))?)
}

fn check_replaces(Incoming { manifest, timeline, .. }: &Incoming, ours: Tip) -> Result<(), &'static str> {
    let theirs = &manifest.point;
    match theirs.history.compare(theirs.applied, ours) {
        Comparison::Forked | Comparison::Unknown if timeline.is_some() => Ok(()),
        Comparison::Forked => {
            Err("it lacks commits that this replica holds; to give those up, empty this data directory")
        }
        // Behind PostgreSQL, an empty store is followed by a copy of the source.
        _ if theirs.applied <= ours.lsn && !manifest.is_empty() => Err("its store is no newer than this replica's"),
        _ => Ok(()),
    }
}

/// Asks only the upstream that we are following, so a question takes one path however the nodes are
/// linked.
pub(crate) async fn ask_position(
    node: &Node,
    database: DatabaseId,
    tip: Tip,
    hops: u8,
    reach: Reach,
    while_behind: WhileBehind<'_>,
) -> Result<Tip, Broken> {
    let upstream = node.activity.lock().upstream.clone().unwrap_or_else(|| node.options.upstreams[0].clone());
    node.source_history.check_upstream(&upstream)?;
    let answer = node.asker.ask(&node.env, &upstream, Question { database, tip, hops, reach }, while_behind).await;
    if let Err(Broken::Overruled(timeline)) = answer {
        node.parts.read().store.iter().for_each(|store| node.source_history.note_store(store));
        node.source_history.hear_of(timeline)?;
    }
    answer
}
