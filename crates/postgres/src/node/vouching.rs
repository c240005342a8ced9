//! The decoder's side of a [vouch](freshet_stream::LatestVouch).
//!
//! | While the decoder | It vouches by |
//! |---|---|
//! | has a session that has proved the history, and copies or streams | that session's probes, at no cost |
//! | stands by | passing on what its partner reports |
//! | has no fresher vouch: its disk is full, the source is unfit, sessions fail | a login of its own |
//!
//! Behind a standby it does neither while [that one's primary](standbys_primary) is in doubt.

use std::convert::Infallible;
use std::time::Duration;

use freshet_env::Moment;
use freshet_net::peer::Vouch;
use freshet_stream::Stream;
use freshet_types::{Lsn, Tip};
use tokio::time::{Instant, sleep, timeout};

use super::Node;
use crate::session::has_all_shown;
use crate::session::standbys_primary::{self, Standing};

/// How often a session's probes are turned into a vouch.
const PROBED_PERIOD: Duration = Duration::from_millis(200);
/// With no vouch for this long, the decoder logs in to look. A session that starts is given the
/// time to do without, since a look may take the only sender that is free.
const LOOK_AFTER: Duration = Duration::from_secs(3);
const LOOK_TIMEOUT: Duration = Duration::from_secs(30);
/// Between two looks at whether a followed standby still replays its primary's WAL.
const FOLLOWING_PERIOD: Duration = Duration::from_secs(1);
/// A replica that has yet to receive more sessions than this is not vouched for.
const TERMS_MAX: usize = 32;

impl Node {
    /// Keeps the decoder's vouch young for as long as the source has all of `stream`.
    pub(super) async fn keep_vouching(&self, stream: &Stream) -> Infallible {
        tokio::join!(self.vouch_by_probes(stream), self.vouch_by_logins(stream), self.watch_the_standbys_primary()).0
    }

    /// The vouch for a progress report. Terms from before a loss of commits are left out.
    pub(super) fn vouch_to_report(&self, stream: &Stream) -> Option<Vouch> {
        let mut vouch = self.vouch.get(&*self.shell.env.clock)?;
        if let Some(withdrawn) = self.withdrawn(stream) {
            vouch.terms.retain(|term| term.start >= withdrawn.lsn);
        }
        Some(vouch)
    }

    async fn vouch_by_probes(&self, stream: &Stream) -> Infallible {
        loop {
            let (asked, proved_term) = (self.shell.env.clock.moment(), *self.status.proved_term.lock());
            // A far source may take several periods over a probe.
            let is_current = || *self.status.proved_term.lock() == proved_term;
            sleep(PROBED_PERIOD).await;
            while proved_term.is_some() && is_current() && !self.status.slot.has_been_probed_since(asked.instant) {
                sleep(PROBED_PERIOD).await;
            }
            let tip = stream.tip();
            let is_sound = *self.status.primary.borrow() == Standing::Sound;
            if is_current() && is_sound && tip.term.is_some_and(|term| Some(term.id) == proved_term) {
                // Whatever else the session sends, it has read from the server that was probed.
                self.vouch_for(stream, Tip { lsn: Lsn::MAX, ..tip }, asked);
            }
        }
    }

    async fn vouch_by_logins(&self, stream: &Stream) -> Infallible {
        let clock = &*self.shell.env.clock;
        loop {
            sleep(LOOK_AFTER).await;
            let is_due = self.vouch.age(clock).is_none_or(|age| age >= LOOK_AFTER);
            let Some(shown) = self.shown.lock().clone().filter(|_| is_due) else { continue };
            let asked = clock.moment();
            if timeout(LOOK_TIMEOUT, has_all_shown(&self.source, &self.status, &shown)).await == Ok(true)
                && standbys_primary::judge(&self.source, &self.status, &shown).await == Standing::Sound
            {
                self.vouch_for(stream, shown.tip, asked);
            }
        }
    }

    /// Judges a primary that answers, and whose present WAL the followed standby is not seen to replay.
    async fn watch_the_standbys_primary(&self) -> Infallible {
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < LOOK_AFTER);
        loop {
            sleep(FOLLOWING_PERIOD).await;
            let (lag, standing) = (*self.status.slot.standby_lag.borrow(), *self.status.primary.borrow());
            if standing != Standing::Lost && lag.is_none_or(|lag| is_recent(lag.followed_at)) {
                self.status.primary.send_modify(|standing| {
                    if *standing == Standing::Unproved {
                        *standing = Standing::Sound;
                    }
                });
            } else if standing != Standing::Sound || lag.is_some_and(|lag| is_recent(lag.primary_answered_at)) {
                let Some(shown) = self.shown.lock().clone() else { continue };
                standbys_primary::judge(&self.source, &self.status, &shown).await;
                sleep(LOOK_AFTER).await;
            }
        }
    }

    /// Notes that the source had all of the log through `tip` at some time after `asked`.
    fn vouch_for(&self, stream: &Stream, tip: Tip, asked: Moment) {
        let history = stream.history_through(tip.lsn);
        let terms = history.terms();
        // The decoder may just have begun to follow a partner's later term.
        if terms.last() == tip.term.as_ref() {
            let terms = terms[terms.len().saturating_sub(TERMS_MAX)..].to_vec();
            self.vouch.note(&*self.shell.env.clock, Vouch { age: Duration::ZERO, terms, through: tip.lsn }, asked);
        }
    }
}
