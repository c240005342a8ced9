//! Watches for a server that has taken the place of ours, which may have vanished without closing
//! its connections, or may go on as if nothing had happened. If ours is a standby, it may go on
//! following the old primary, so the next session waits until it has come to the new timeline.
//!
//! | What is watched | For | How | How often |
//! |---|---|---|---|
//! | each other host of the URL | a promotion | a query | four times a second |
//! | our own host's address | a move to another server | a login | each second |
//!
//! A client's wait has the other hosts asked at once, since its LSN may be the new primary's. If the
//! URL has no other, the address is asked instead: a balancer leaves open connections where they
//! are, so only a new one can tell. One look serves all the waits that began before it.
//!
//! Invariant: a host that refuses us, or has been silent or slow for [`ANSWER_TIMEOUT`], holds up no
//! wait. The word of the session's own connection then counts alone.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use freshet_net::sql_client::Server;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::hosts::{self, ANSWER_TIMEOUT, Host, SLOW_LOGIN_TIMEOUT, WATCH_PERIOD};
use super::{Connection, check_pin};
use crate::rate_limit::RateLimit;
use crate::{Interruption, Result, Source};

const MOVE_WATCH_PERIOD: Duration = Duration::from_secs(1);
/// The time between the beginnings of two logins to one host, however many clients wait.
const LOGIN_GAP_MIN: Duration = Duration::from_millis(20);
/// So many logins that no wait has needed are saved up. None that fails is followed any sooner.
const LOGIN_BURST: u32 = 50;
/// A login that takes longer, or takes longer to fail, is too slow to be made for each wait.
const LOGIN_QUICK_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct PromotionWatch {
    /// For each host that waits depend on, when the last look began that found no successor there.
    cleared_at: watch::Sender<BTreeMap<String, Option<Instant>>>,
    /// Somebody waits for that to move.
    look_wanted: watch::Sender<()>,
}

impl PromotionWatch {
    /// Returns once looks that began after this call have found no server in the place of ours.
    pub async fn rule_out(&self) {
        let (asked, mut answers) = (Some(Instant::now()), self.cleared_at.subscribe());
        self.look_wanted.send_replace(());
        let _ = answers.wait_for(|answers| answers.values().all(|&at| at >= asked)).await;
    }

    /// Ends once another host is the primary of a later timeline than `ours`, or the address of the
    /// pinned server leads to another. The hosts are awaited from this call on.
    pub fn run(&self, source: &Source, ours: u32) -> impl Future<Output = Result<Infallible>> {
        let others = hosts::others(&source.server);
        let awaited = if others.is_empty() { std::slice::from_ref(&source.server) } else { &others };
        self.cleared_at.send_replace(awaited.iter().map(|host| (host.to_string(), None)).collect());
        async move {
            let mut watches: FuturesUnordered<_> = others.into_iter().map(|it| self.watch(source, it, ours)).collect();
            tokio::select! {
                Some(promoted) = watches.next() => Err(Interruption::Reconnect(format!("{promoted} has been promoted"))),
                moved = self.watch_address(&source.server) => moved,
            }
        }
    }

    async fn watch(&self, source: &Source, other: Server, ours: u32) -> Server {
        let (mut kept, mut wanted, mut slow_since) = (None, self.look_wanted.subscribe(), None);
        loop {
            wanted.mark_unchanged();
            let asked = Instant::now();
            let look = async {
                // A connection that has broken says nothing of the host.
                if let Some(mut sql) = kept.take()
                    && let Ok(host) = Host::ask(&mut sql, "").await
                {
                    return Ok((host, sql));
                }
                Host::visit(&other, "", SLOW_LOGIN_TIMEOUT).await
            };
            let deadline = *slow_since.get_or_insert(asked) + ANSWER_TIMEOUT;
            let answer = self.hold_waits_until(deadline, &other, look).await;
            match answer.inspect(|(host, _)| host.note_role(&other, &source.seen)) {
                Ok((host, _)) if host.timeline > Some(ours) => {
                    source.seen.note_timeline(host.timeline);
                    return other;
                }
                Ok((_, sql)) => {
                    (kept, slow_since) = (Some(sql), None);
                    self.note(&other, Some(asked));
                }
                Err(_) => {
                    self.note_login(&other, asked, &mut slow_since);
                    sleep_until(asked + LOGIN_GAP_MIN).await;
                }
            }
            let _ = timeout(WATCH_PERIOD, wanted.changed()).await;
        }
    }

    /// A login that fails says nothing.
    async fn watch_address(&self, server: &Server) -> Result<Infallible> {
        let (is_alone, mut wanted) = (server.hosts().len() == 1, self.look_wanted.subscribe());
        // A wait may have asked while no session was watching.
        wanted.mark_changed();
        let mut limit = RateLimit::new(LOGIN_GAP_MIN, LOGIN_BURST);
        let (mut is_awaited, mut slow_since) = (is_alone, None);
        loop {
            tokio::select! {
                () = sleep(MOVE_WATCH_PERIOD) => {}
                _ = wanted.changed(), if is_awaited => {}
            }
            wanted.mark_unchanged();
            let asked = Instant::now();
            let deadline = *slow_since.get_or_insert(asked) + ANSWER_TIMEOUT;
            let look = timeout(SLOW_LOGIN_TIMEOUT, Connection::start_of_server_at(server));
            let start = self.hold_waits_until(deadline, server, look).await.ok().and_then(Result::ok);
            start.iter().try_for_each(|start| check_pin(server, start))?;
            is_awaited = is_alone && self.note_login(server, asked, &mut slow_since);
            match start {
                Some(_) => limit.pause_after(asked).await,
                None => sleep_until(asked + LOGIN_GAP_MIN).await,
            }
        }
    }

    /// Notes a login that has found no successor. Returns whether waits still depend on the host.
    fn note_login(&self, host: &Server, asked: Instant, slow_since: &mut Option<Instant>) -> bool {
        slow_since.take_if(|_| asked.elapsed() < LOGIN_QUICK_MAX);
        let is_awaited = slow_since.is_none_or(|since| since.elapsed() < ANSWER_TIMEOUT);
        self.note(host, is_awaited.then_some(asked));
        is_awaited
    }

    /// Runs a look at `host` to its end. From the `deadline` on, waits go on without that host.
    async fn hold_waits_until<T>(&self, deadline: Instant, host: &Server, look: impl Future<Output = T>) -> T {
        let mut look = pin!(look);
        if let Ok(answer) = timeout_at(deadline, &mut look).await {
            return answer;
        }
        self.note(host, None);
        look.await
    }

    /// With no time, waits no longer depend on the host.
    fn note(&self, host: &Server, cleared_at: Option<Instant>) {
        self.cleared_at.send_modify(|answers| {
            answers.remove(&host.to_string());
            answers.extend(cleared_at.map(|at| (host.to_string(), Some(at))));
        });
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_watch_logs_in_as_soon_as_it_begins() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let server: Server = format!("postgres://nobody@{}/none", listener.local_addr().unwrap()).parse().unwrap();
        // The clock stands still while a blocking task runs, so no period can end.
        let accepting = tokio::task::spawn_blocking(move || {
            listener.set_nonblocking(true).unwrap();
            (0..60_000).any(|_| listener.accept().inspect_err(|_| std::thread::sleep(Duration::from_millis(1))).is_ok())
        });
        let watch = PromotionWatch::default();
        tokio::select! {
            has_accepted = accepting => assert!(has_accepted.unwrap(), "the watch waits for its period"),
            _ = watch.watch_address(&server) => panic!("the watch has ended"),
        }
    }
}
