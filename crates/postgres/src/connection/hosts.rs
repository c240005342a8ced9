//! Chooses among the hosts of the source's URL. All of a session's connections go to the one that is chosen.
//!
//! That is the primary, unless the URL asks for a standby. An old primary may not know that it has been replaced,
//! so of two primaries the one on the later timeline is taken, and the others are [watched](super::promotions) for a promotion.
//!
//! Invariant: once any host has shown a timeline, none on an earlier one is chosen, however much sooner it answers.
//!
//! A copy that was started without `standby.signal` is a second primary of the same timeline. So of those, the host that
//! the stream has followed comes first, then one that has the slot, and then the first in the URL.
//!
//! An address may move to another server, and leave open connections where they are. So a session is
//! [pinned](pin) to the server that it met first, and ends once a new connection meets another.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use freshet_net::sql_client::{Server, Target};
use freshet_translate::whereabouts::{OTHER_STANDBY, Whereabouts};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Connection, SERVER_START, login, wal};
use crate::{Interruption, Result, Seen, Source};

pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// For a host that may be the primary. Each name server that is down costs a login five seconds.
const SLOW_LOGIN_TIMEOUT: Duration = Duration::from_secs(12);
/// Once a primary of the latest timeline that is known has answered, the other hosts have this long to show that they have replaced it.
const GRACE: Duration = Duration::from_millis(300);
pub(super) const WATCH_PERIOD: Duration = Duration::from_millis(250);

/// A restart forgets a timeline that has only been seen.
pub(crate) const WAY_BACK: &str = "to follow it all the same, restart the decoder, and if that is not enough, \
                                   empty the directories of the decoders and every replica";

#[derive(Deserialize)]
struct Host {
    /// `None` on a standby.
    timeline: Option<u32>,
    /// A copy that is synced from the primary does not count, since it cannot be read.
    has_slot: bool,
}

impl Host {
    async fn ask(sql: &mut Connection, slot: &str) -> Result<Host> {
        let query = format!(
            "SELECT json_build_object(
                 'timeline', {},
                 'has_slot', EXISTS (SELECT FROM pg_replication_slots AS slot
                                     WHERE slot_name IN ({}, {}, {}) AND to_json(slot) ->> 'synced' IS DISTINCT FROM 'true'))",
            wal::PRIMARYS_TIMELINE,
            escape_literal(slot), wal::physical_slot(slot, false), wal::physical_slot(slot, true)
        );
        within(ANSWER_TIMEOUT, sql.ask(&query)).await
    }

    fn note_role(&self, server: &Server, seen: &Seen) {
        seen.standbys.lock().insert(server.to_string(), self.timeline.is_none());
    }

    async fn visit(server: &Server, slot: &str, login_timeout: Duration) -> Result<(Host, Connection)> {
        let mut sql = within(login_timeout, Connection::for_sql(server)).await?;
        Ok((Host::ask(&mut sql, slot).await?, sql))
    }
}

/// The server that is at an address.
#[derive(Clone, Deserialize)]
pub(crate) struct Occupant {
    /// As [`Connection::server_start`] gives it.
    pub start: String,
    /// `None` on a standby.
    pub timeline: Option<u32>,
}

impl Occupant {
    /// Whom a new login meets, or `None` if nobody takes logins there. The session is not set up,
    /// which would cost the source more than the login does.
    pub async fn at(address: &Server) -> Result<Option<(Occupant, Connection)>> {
        within(SLOW_LOGIN_TIMEOUT, async {
            let Some(mut sql) = login::start_unless_absent(address).await? else { return Ok(None) };
            Ok(Some((Occupant::ask(&mut sql).await?, sql)))
        })
        .await
    }

    /// Who is at the other end of an open connection.
    pub async fn ask(sql: &mut Connection) -> Result<Occupant> {
        let fields = format!("'start', {SERVER_START}, 'timeline', {}", wal::PRIMARYS_TIMELINE);
        sql.ask(&format!("SET LOCAL search_path = pg_catalog; SELECT json_build_object({fields})")).await
    }
}

impl Seen {
    /// Notes whom the latest login to `host` has met.
    pub(super) fn note_occupant(&self, host: &Server, occupant: &Occupant) {
        self.standbys.lock().insert(host.to_string(), occupant.timeline.is_none());
        self.occupants.lock().insert(host.to_string(), occupant.clone());
    }

    /// Whether the latest login to `host` has met another server than the one that began at `start`.
    pub(crate) fn has_left(&self, host: &Server, start: &str) -> bool {
        self.occupants.lock().get(&host.to_string()).is_some_and(|occupant| occupant.start != start)
    }
}

/// Whether `host` was last known as the primary of an earlier timeline than `ours`.
pub(crate) async fn is_replaced(host: &Server, seen: &Seen, ours: u32) -> bool {
    let last = seen.occupants.lock().get(&host.to_string()).map(|occupant| occupant.timeline);
    let timeline = match last {
        Some(timeline) => timeline,
        None => followed_on(host, seen).await,
    };
    timeline.is_some_and(|timeline| timeline < ours)
}

async fn within<T>(time: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(time, work).await.unwrap_or_else(|_| Err(Interruption::Reconnect("it does not answer".into())))
}

/// The same source, at the host to follow. A URL's only host is taken for whatever it is, unless
/// `target_session_attrs` says what it must be.
pub async fn choose_host(source: &Source) -> Result<Source> {
    let server = match source.server.hosts().as_slice() {
        [only] => check_suits(only, &source.slot).await?,
        _ if source.server.target() == Target::PreferStandby => {
            return Err(Interruption::Setup(
                "a slot cannot move between servers as target_session_attrs=prefer-standby would; \
                 give primary or standby"
                    .into(),
            ));
        }
        hosts if source.server.wants_standby() => find_standby(hosts, &source.slot, &source.seen).await?,
        hosts => find_primary(hosts, &source.slot, &source.seen).await?.0,
    };
    Ok(Source { server, ..source.clone() })
}

/// A standby that has our slot still suits once it has been promoted, as in [`find_standby`].
async fn check_suits(server: &Server, slot: &str) -> Result<Server> {
    if !matches!(server.target(), Target::Any | Target::PreferStandby) {
        let (host, sql) = Host::visit(server, slot, SLOW_LOGIN_TIMEOUT).await?;
        sql.close().await;
        let is_standby = host.timeline.is_none();
        let suits = if server.wants_standby() { is_standby || host.has_slot } else { !is_standby };
        if !suits {
            let kind = if is_standby { "a standby" } else { "a primary" };
            return Err(Interruption::Reconnect(format!("it is {kind}, which does not suit target_session_attrs")));
        }
    }
    Ok(server.clone())
}

/// The same source, whose further connections fail unless they reach the server that `sql` has.
pub(crate) async fn pin(source: Source, sql: &mut Connection) -> Result<Source> {
    Ok(Source { server: source.server.pinned(sql.server_start().await?), ..source })
}

/// The other hosts, which may take this one's place as the primary, or may have had it.
pub(crate) fn rivals(server: &Server) -> Vec<Server> {
    if server.wants_standby() { Vec::new() } else { others(server) }
}

/// The URL's hosts but for this one.
pub(crate) fn others(server: &Server) -> Vec<Server> {
    server.hosts().into_iter().filter(|other| !other.is_same_host(server)).collect()
}

/// Whether each host of the URL was a standby when it last answered, so that the URL does not name their primary.
/// A host that has never answered may be the primary.
pub(crate) async fn are_all_standbys(source: &Source) -> bool {
    let is_standby = async |server: Server| match Host::visit(&server, "", ANSWER_TIMEOUT).await {
        Ok((host, _)) => host.timeline.is_none(),
        Err(_) => source.seen.standbys.lock().get(&server.to_string()) == Some(&true),
    };
    !join_all(source.server.hosts().into_iter().map(is_standby)).await.contains(&false)
}

/// As [`are_all_standbys`] for the hosts beside a followed standby, by their last answers alone.
pub(crate) fn names_no_primary(source: &Source) -> bool {
    let followed = source.seen.session_host.lock().clone();
    let standbys = source.seen.standbys.lock();
    let mut hosts = source.server.hosts().into_iter().map(|host| host.to_string());
    hosts.all(|host| followed.as_ref() == Some(&host) || standbys.get(&host) == Some(&true))
}

/// Has `whereabouts` say which other hosts are standbys, so that a restart does not forget that. What they said before
/// counts for a host that has been silent since, unless there has been a promotion.
pub(crate) fn remember_standbys(source: &Source, whereabouts: &mut Whereabouts, timeline: u32) {
    let stored: BTreeMap<_, _> =
        whereabouts.servers.extract_if(.., |entry, _| entry.starts_with(OTHER_STANDBY)).collect();
    let mut seen = source.seen.standbys.lock();
    for host in others(&source.server).iter().filter(|_| source.server.wants_standby()) {
        let entry = format!("{OTHER_STANDBY}{host}");
        if *seen.entry(host.to_string()).or_insert(stored.get(&entry) == Some(&timeline)) {
            whereabouts.servers.insert(entry, timeline);
        }
    }
}

/// Whether each host of the URL says now that it is a standby. A silent one may have commits that the others lack.
pub(crate) async fn all_answer_as_standbys(server: &Server) -> bool {
    async fn is_standby(host: Server) -> bool {
        Host::visit(&host, "", ANSWER_TIMEOUT).await.is_ok_and(|it| it.0.timeline.is_none())
    }
    !join_all(server.hosts().into_iter().map(is_standby)).await.contains(&false)
}

/// The timeline on which the stream has last followed this host as its primary.
async fn followed_on(host: &Server, seen: &Seen) -> Option<u32> {
    if seen.followed_servers.lock().is_empty() {
        return None;
    }
    let addresses = timeout(GRACE, host.look_up()).await.ok()?;
    addresses.iter().filter_map(|address| seen.followed_servers.lock().get(&address.to_string()).copied()).max()
}

/// For a chosen host that lacks commits. Fails unless it has taken over from the primary that we have followed:
/// by a promotion, or since that one has become its standby or has left the URL. It may else be a stale copy.
pub(crate) async fn check_has_taken_over(source: &Source, timeline: u32) -> Result<()> {
    let rivals = rivals(&source.server);
    if rivals.is_empty() || followed_on(&source.server, &source.seen).await == Some(timeline) {
        return Ok(());
    }
    for other in rivals {
        if followed_on(&other, &source.seen).await == Some(timeline)
            && !Host::visit(&other, "", ANSWER_TIMEOUT).await.is_ok_and(|(host, _)| host.timeline.is_none())
        {
            return Err(Interruption::Reconnect(format!(
                "it may lack commits of {other}, and has not been promoted; start that server, or take it out of the URL"
            )));
        }
    }
    Ok(())
}

/// For the few things that must be written, when a standby is followed.
pub(crate) async fn connect_to_primary(server: &Server) -> Result<Connection> {
    Ok(visit_primary(server).await?.1)
}

/// As [`connect_to_primary`], and which host that is.
pub(crate) async fn visit_primary(server: &Server) -> Result<(Server, Connection)> {
    find_primary(&server.hosts(), "", &Seen::default()).await
}

/// The host that [`connect_to_primary`] would reach.
pub(crate) async fn the_primary(server: &Server) -> Result<Server> {
    let (primary, sql) = visit_primary(server).await?;
    sql.close().await;
    Ok(primary)
}

/// While one host keeps us waiting, those that have answered are asked again, since one of them may be promoted.
async fn find_primary(hosts: &[Server], slot: &str, seen: &Seen) -> Result<(Server, Connection)> {
    let visit = async |server, pause| {
        sleep(pause).await;
        (server, Host::visit(server, slot, SLOW_LOGIN_TIMEOUT).await)
    };
    let followed = join_all(hosts.iter().map(|host| followed_on(host, seen))).await;
    let mut answers: FuturesUnordered<_> = hosts.iter().map(|server| visit(server, Duration::ZERO)).collect();
    let mut unheard: Vec<_> = hosts.iter().collect();
    let (mut primaries, mut unfit) = (Vec::new(), BTreeMap::new());
    let mut deadline = Instant::now() + SLOW_LOGIN_TIMEOUT + 2 * ANSWER_TIMEOUT;
    while !unheard.is_empty()
        && let Ok(Some((server, answer))) = timeout_at(deadline, answers.next()).await
    {
        unheard.retain(|other| !other.is_same_host(server));
        let why = match answer {
            Ok((Host { timeline: Some(timeline), has_slot }, sql)) => match seen.note_timeline(Some(timeline)) {
                latest if latest > timeline => {
                    format!("it is on timeline {timeline}, which timeline {latest} has replaced; {WAY_BACK}")
                }
                _ => {
                    let place = hosts.iter().position(|host| host.is_same_host(server)).expect("it is one of them");
                    let is_followed = followed[place] == Some(timeline);
                    primaries.push(((timeline, is_followed, has_slot, Reverse(place)), server.clone(), sql));
                    let may_be_a_copy = !is_followed && followed.contains(&Some(timeline));
                    deadline = deadline.min(Instant::now() + if may_be_a_copy { SLOW_LOGIN_TIMEOUT } else { GRACE });
                    continue;
                }
            },
            Ok(_) => "it is a standby".into(),
            Err(why) => why.to_string(),
        };
        unfit.insert(server.to_string(), format!("{server}: {why}"));
        answers.push(visit(server, WATCH_PERIOD));
    }
    let latest = primaries.into_iter().max_by_key(|&(rank, ..)| rank).map(|(_, server, sql)| (server, sql));
    latest.ok_or_else(|| none_fits("no host is the primary", unfit.into_values().collect()))
}

/// A slot on a standby is that server's alone. So we stay with it, even if it is promoted, and do not go to another
/// while a host that may have the slot is away.
async fn find_standby(hosts: &[Server], slot: &str, seen: &Seen) -> Result<Server> {
    let answers = join_all(hosts.iter().map(|server| Host::visit(server, slot, ANSWER_TIMEOUT))).await;
    let (mut answered, mut away) = (Vec::new(), Vec::new());
    for (server, answer) in hosts.iter().zip(answers) {
        match answer {
            Ok((host, _)) => {
                host.note_role(server, seen);
                answered.push((server, host));
            }
            Err(why) => away.push(format!("{server}: {why}")),
        }
    }
    let first = |fits: fn(&Host) -> bool| answered.iter().find(|(_, host)| fits(host)).map(|&(it, _)| it.clone());
    // A decoder that has followed the primary has a slot on every host.
    match first(|host| host.has_slot && host.timeline.is_none()).or_else(|| first(|host| host.has_slot)) {
        Some(server) => Ok(server),
        None if away.is_empty() => first(|host| host.timeline.is_none()).ok_or_else(|| {
            Interruption::Setup("no host is a standby; remove target_session_attrs from the URL".into())
        }),
        None => Err(none_fits("the slot may be on a host that is away; if that is gone, take it out of the URL", away)),
    }
}

fn none_fits(summary: &str, mut reasons: Vec<String>) -> Interruption {
    reasons.sort();
    Interruption::Reconnect(format!("{summary} ({})", reasons.join("; ")))
}
