//! Watches for a *successor*: a server that has taken the place of ours, which may have vanished
//! without closing its connections, or may go on as if nothing had happened. If ours is a standby,
//! it may go on following the old primary, so the next session waits until it has the new timeline.
//!
//! Every host of the URL is an address that may move. A balancer leaves open connections where they
//! are, so only a new login tells who is there. Each host gets one a second, and one for all the
//! questions that [rule out](PromotionWatch::rule_out) a successor meanwhile. Between logins the
//! other hosts are asked four times a second whether they have been promoted.
//!
//! | A login that meets | At our own address | At another |
//! |---|---|---|
//! | our server | clears it | clears it |
//! | a primary of a later timeline | ends the session | ends the session |
//! | any other server | ends the session | clears it |
//! | nobody who takes logins | fails | clears it |
//! | a refusal, or silence | fails | fails |
//!
//! Invariant: no client's wait or bound passes until every host has been cleared since it began. A
//! dead standby looks just like one that is cut off and promoted, so it fails them too. The one
//! exception is a primary that ours has replaced: its silence is what a failover leaves behind.

use std::convert::Infallible;
use std::time::Duration;

use freshet_net::sql_client::Server;
use futures::future::select_all;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tracing::warn;

use super::hosts::{self, ANSWER_TIMEOUT, Occupant, WATCH_PERIOD};
use super::{Connection, check_pin};
use crate::rate_limit::RateLimit;
use crate::{Interruption, Result, Seen, Source};

const LOGIN_PERIOD: Duration = Duration::from_secs(1);
/// The time between the beginnings of two logins to one host, however many clients wait.
const LOGIN_GAP_MIN: Duration = Duration::from_millis(20);
/// So many logins that no wait has needed are saved up. None that fails is followed any sooner.
const LOGIN_BURST: u32 = 50;

#[derive(Default)]
pub(crate) struct PromotionWatch {
    looks: watch::Sender<Option<SessionLooks>>,
    /// Somebody waits for new logins.
    login_wanted: watch::Sender<()>,
}

/// What the logins of the latest session have found.
struct SessionLooks {
    began: Instant,
    /// The session's own comes first.
    hosts: Vec<Looks>,
}

/// What the logins to one host have found. The times are those of their beginnings.
struct Looks {
    name: String,
    cleared_at: Option<Instant>,
    /// Of the last login, if that has failed.
    failure: Option<(Instant, String)>,
    /// It was last known as the primary of an earlier timeline.
    is_replaced: bool,
}

/// Which hosts must be cleared.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scope {
    EveryHost,
    /// The session's own, and the others unless they refuse us or have been silent for a while.
    HostsThatAnswer,
}

impl PromotionWatch {
    /// Returns once logins that began after this call have found no successor, or says why they
    /// cannot. The instant is when the session began whose server they have cleared.
    pub async fn rule_out(&self, scope: Scope) -> Result<Instant, String> {
        let (asked, mut looks) = (Instant::now(), self.looks.subscribe());
        self.login_wanted.send_replace(());
        loop {
            if let Some(outcome) = looks.borrow_and_update().as_ref().and_then(|it| it.outcome(asked, scope)) {
                return outcome;
            }
            let _ = timeout(WATCH_PERIOD, looks.changed()).await;
        }
    }

    /// What `status` says of a host that makes waits fail, if one does.
    pub fn cause(&self) -> Option<String> {
        let looks = self.looks.borrow();
        looks.as_ref()?.hosts.iter().filter(|host| !host.is_replaced).find_map(Looks::trouble)
    }

    /// Ends once another host is the primary of a later timeline than `ours`, or the address of the
    /// pinned server leads to another. The hosts are awaited from this call on.
    pub fn run(&self, source: &Source, ours: u32) -> impl Future<Output = Result<Infallible>> {
        let hosts = Vec::from_iter([source.server.clone()].into_iter().chain(hosts::others(&source.server)));
        let unseen =
            |host: &Server| Looks { name: host.to_string(), cleared_at: None, failure: None, is_replaced: false };
        self.looks
            .send_replace(Some(SessionLooks { began: Instant::now(), hosts: hosts.iter().map(unseen).collect() }));
        let watch = move |(place, host)| Box::pin(self.watch(&source.seen, place, host, ours));
        async move { select_all(hosts.into_iter().enumerate().map(watch)).await.0 }
    }

    async fn watch(&self, seen: &Seen, place: usize, host: Server, ours: u32) -> Result<Infallible> {
        let is_own = place == 0;
        if !is_own && hosts::is_replaced(&host, seen, ours).await {
            self.note(place, |looks| looks.is_replaced = true);
        }
        let check = |occupant: &Occupant| {
            seen.note_occupant(&host, occupant);
            match occupant.timeline {
                _ if is_own => check_pin(&host, &occupant.start),
                Some(later) if later > ours => {
                    seen.note_timeline(Some(later));
                    Err(Interruption::Reconnect(format!("{host} has been promoted")))
                }
                _ => Ok(()),
            }
        };
        let (mut wanted, mut limit) = (self.login_wanted.subscribe(), RateLimit::new(LOGIN_GAP_MIN, LOGIN_BURST));
        loop {
            wanted.mark_unchanged();
            let (asked, mut kept) = (Instant::now(), None::<Connection>);
            match Occupant::at(&host).await {
                Ok(Some((occupant, sql))) => {
                    check(&occupant)?;
                    let is_replaced = occupant.timeline.is_some_and(|timeline| timeline < ours);
                    self.note(place, |it| {
                        (it.cleared_at, it.failure, it.is_replaced) = (Some(asked), None, is_replaced)
                    });
                    if is_own {
                        sql.close().await
                    } else {
                        kept = Some(sql)
                    }
                    limit.pause_after(asked).await;
                }
                missed => {
                    match missed {
                        Err(why) => self.note_failure(place, asked, why.to_string()),
                        Ok(_) if is_own => self.note_failure(place, asked, "nobody takes logins there".into()),
                        Ok(_) => self.note(place, |looks| (looks.cleared_at, looks.failure) = (Some(asked), None)),
                    }
                    sleep_until(asked + LOGIN_GAP_MIN).await;
                }
            }
            let due = Instant::now() + if is_own || kept.is_some() { LOGIN_PERIOD } else { WATCH_PERIOD };
            while timeout_at(due.min(Instant::now() + WATCH_PERIOD), wanted.changed()).await.is_err()
                && Instant::now() < due
            {
                if let Some(sql) = &mut kept {
                    let Ok(Ok(occupant)) = timeout(ANSWER_TIMEOUT, Occupant::ask(sql)).await else { break };
                    check(&occupant)?;
                }
            }
            if let Some(sql) = kept {
                sql.close().await;
            }
        }
    }

    fn note_failure(&self, place: usize, asked: Instant, why: String) {
        self.note(place, |looks| {
            let is_new = looks.failure.replace((asked, why)).is_none();
            if let Some(trouble) = looks.trouble().filter(|_| is_new && !looks.is_replaced) {
                warn!("{trouble}");
            }
        });
    }

    fn note(&self, place: usize, edit: impl FnOnce(&mut Looks)) {
        self.looks.send_modify(|looks| edit(&mut looks.as_mut().expect("a session is watching").hosts[place]));
    }
}

impl SessionLooks {
    /// For a question that was `asked` then. `None` while it must wait.
    fn outcome(&self, asked: Instant, scope: Scope) -> Option<Result<Instant, String>> {
        let mut is_pending = false;
        for (place, host) in self.hosts.iter().enumerate().filter(|(_, host)| host.cleared_at < Some(asked)) {
            let is_silent = match host.cleared_at {
                Some(at) => at.elapsed() > LOGIN_PERIOD + ANSWER_TIMEOUT,
                None => host.is_replaced || self.began.elapsed() > ANSWER_TIMEOUT,
            };
            let has_failed = host.failure.as_ref().is_some_and(|&(at, _)| at >= asked);
            if place > 0 && (host.is_replaced || scope == Scope::HostsThatAnswer) {
                is_pending |= !is_silent && !has_failed;
            } else if has_failed {
                return host.trouble().map(Err);
            } else {
                is_pending = true;
            }
        }
        (!is_pending).then_some(Ok(self.began))
    }
}

impl Looks {
    fn trouble(&self) -> Option<String> {
        let (name, (_, why)) = (&self.name, self.failure.as_ref()?);
        Some(format!(
            "WAIT FOR LSN and max_staleness fail while no login to {name} can tell whether another server has taken \
             over ({why}); see to that host, or take it out of the URL"
        ))
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_replaced_primarys_silence_lets_a_wait_pass() {
        let asked = Instant::now();
        tokio::time::sleep(2 * ANSWER_TIMEOUT).await;
        let host = |cleared_at, is_replaced| Looks { name: "db".into(), cleared_at, failure: None, is_replaced };
        let passes = |hosts: [Looks; 2]| {
            let looks = SessionLooks { began: asked, hosts: hosts.into() };
            [Scope::EveryHost, Scope::HostsThatAnswer].map(|scope| looks.outcome(asked, scope).is_some())
        };
        assert_eq!(passes([host(Some(asked), false), host(Some(asked), false)]), [true, true]);
        assert_eq!(passes([host(Some(asked), false), host(None, false)]), [false, true]);
        assert_eq!(passes([host(Some(asked), false), host(None, true)]), [true, true]);
        assert_eq!(passes([host(None, false), host(Some(asked), false)]), [false, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_watch_logs_in_as_soon_as_it_begins() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let server: Server = format!("postgres://nobody@{}/none", listener.local_addr().unwrap()).parse().unwrap();
        // The clock stands still while a blocking task runs, so no period can end.
        let accepting = tokio::task::spawn_blocking(move || {
            listener.set_nonblocking(true).unwrap();
            (0..60_000).any(|_| listener.accept().inspect_err(|_| std::thread::sleep(Duration::from_millis(1))).is_ok())
        });
        let (watch, seen) = (PromotionWatch::default(), Seen::default());
        let unseen = Looks { name: server.to_string(), cleared_at: None, failure: None, is_replaced: false };
        watch.looks.send_replace(Some(SessionLooks { began: Instant::now(), hosts: vec![unseen] }));
        tokio::select! {
            has_accepted = accepting => assert!(has_accepted.unwrap(), "the watch waits for its period"),
            _ = watch.watch(&seen, 0, server, 1) => panic!("the watch has ended"),
        }
    }
}
