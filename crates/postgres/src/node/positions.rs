//! Gives out the positions on which a replica's waits, bounds and start rest.
//!
//! | Asked for | By | The position is | Hosts that must be cleared |
//! |---|---|---|---|
//! | [`Reach::History`] | `WAIT FOR LSN` | one from which the stream is of the running server | all |
//! | [`Reach::Primary`] | `max_staleness` | beyond every commit so far | all |
//! | [`Reach::NamedPrimary`] | a replica that starts | the same | those that answer |
//! | [`Reach::Source`] | a wait that has the first already, or a look for a fork | the same | none |
//!
//! Invariant: a [successor is ruled out](crate::connection::promotions) first, and all else that is
//! relied on comes from the session for which that was done. An open connection cannot tell that
//! its server has been replaced.

use std::pin::pin;

use freshet_net::peer::{Broken, Link, Message, Reach, STALE_AFTER};
use freshet_stream::Stream;
use freshet_types::Tip;
use tokio::time::{Instant, timeout};

use super::Node;
use crate::connection::hosts;
use crate::connection::promotions::Scope;
use crate::walsender::standby_lag::StandbyLag;

/// What a position must be later than.
#[derive(Clone, Copy)]
struct Moments {
    /// For the word of the session's own server.
    asked: Instant,
    /// For the word of a standby's primary, whose connection is dropped if a login meets another.
    cleared: Instant,
}

impl Node {
    /// Answers a replica whose log ends at `tip`. It pings for as long as an answer is on its way.
    pub(super) async fn send_position(
        &self,
        stream: impl Fn() -> Result<Stream, Broken>,
        tip: Tip,
        reach: Reach,
        link: &mut Link,
    ) -> Result<(), Broken> {
        let mut position = pin!(async {
            if reach == Reach::History {
                let position = self.status.first_current.lock().ok_or_else(Broken::behind_the_source)?;
                return self.confirm_history(position, self.rule_out_successors(reach).await?).await;
            }
            self.catch_up_with(self.rule_out_successors(reach).await?, reach).await?;
            let stream = stream()?;
            let released = *stream.watch_released().borrow();
            Ok(stream.tip_at(released))
        });
        // A new question would have a later moment, which a steady lag would never reach either.
        loop {
            if reach != Reach::History && self.has_gone_on_without(&stream()?, tip) {
                return Err(Broken::Overruled(self.timeline().unwrap_or_default()));
            }
            if let Ok(position) = timeout(STALE_AFTER, &mut position).await {
                return link.sender.send(&Message::Tip(position?)).await;
            }
            if self.status.proved_term.lock().is_none() {
                return Err(Broken::behind_the_source());
            }
            link.sender.send(&Message::Ping).await?;
        }
    }

    async fn rule_out_successors(&self, reach: Reach) -> Result<Moments, Broken> {
        let asked = Instant::now();
        self.status.slot.want_probe();
        let scope = match reach {
            Reach::Source => return Ok(Moments { asked, cleared: asked }),
            // A standby that is down must not keep every replica from starting, unless it stops the stream too.
            Reach::NamedPrimary if self.source.standby_patience.is_some() => Scope::HostsThatAnswer,
            Reach::NamedPrimary | Reach::Primary | Reach::History => Scope::EveryHost,
        };
        let session_began = self.status.promotions.rule_out(scope).await.map_err(Broken::Peer)?;
        Ok(Moments { asked: asked.max(session_began), cleared: Instant::now() })
    }

    /// Returns `position` if the stream's places in the WAL are, from there on, those of the server as it runs now.
    ///
    /// On a server that has restarted, that is where the session first caught up, and not where it began. A restore
    /// may lose no commit, and yet put new ones where the stream had passed already.
    ///
    /// [`Broken::TooOld`] says that nobody can ever be asked, so that the wait should fail at once.
    async fn confirm_history(&self, position: Tip, moments: Moments) -> Result<Tip, Broken> {
        let mut standby = self.status.slot.standby_lag.subscribe();
        let confirming = async {
            // A promotion ends the session, which takes back what its probes have found.
            self.status.slot.await_probe_after(moments.asked).await;
            // A standby runs on when its primary is restored, so only that can confirm anything.
            if standby.borrow().is_some() && hosts::names_no_primary(&self.source) {
                return Err(Broken::TooOld("the source is a standby, and the decoder's URL names no primary".into()));
            }
            let is_followed = |lag: StandbyLag| lag.followed_at >= Some(moments.cleared);
            let _ = standby.wait_for(|lag| lag.is_none_or(is_followed)).await;
            Ok(())
        };
        let is_held = timeout(STALE_AFTER, confirming).await.ok().transpose()?.is_some();
        let is_same_session = *self.status.first_current.lock() == Some(position);
        if is_held && is_same_session { Ok(position) } else { Err(Broken::behind_the_source()) }
    }

    /// Returns once every commit from before the question has been released.
    async fn catch_up_with(&self, moments: Moments, reach: Reach) -> Result<(), Broken> {
        let (mut current_at, mut standby) = (self.current_at.subscribe(), self.status.slot.standby_lag.subscribe());
        let _ = current_at.wait_for(|&at| at >= Some(moments.asked)).await;
        let is_standby = standby.borrow().is_some();
        let asks_primary = is_standby
            && match reach {
                Reach::Source | Reach::History => false,
                Reach::Primary if self.source.server.hosts().len() == 1 => {
                    return Err(Broken::Peer("the source is a standby, whose lag only its primary can tell; name that in the decoder's URL too".into()));
                }
                Reach::Primary => true,
                Reach::NamedPrimary => {
                    self.source.server.hosts().len() > 1 && !hosts::are_all_standbys(&self.source).await
                }
            };
        if asks_primary {
            // A host that has never answered may be no primary, and must not keep every replica from starting.
            let through =
                |lag: StandbyLag| if reach == Reach::Primary { lag.proved_through } else { lag.reckoned_through };
            let _ = standby.wait_for(|lag| lag.is_none_or(|lag| through(lag) >= Some(moments.cleared))).await;
            let replayed_by = Instant::now();
            let _ = current_at.wait_for(|&at| at >= Some(replayed_by)).await;
        }
        Ok(())
    }
}
