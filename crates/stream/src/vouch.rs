//! How long ago a PostgreSQL source was last known to have every commit that a node holds.
//!
//! A source can be restored from a backup while nobody watches, and a replica cannot tell that from
//! a pause. So a decoder [vouches](Vouch) whenever it has held the source against its stream, the
//! vouch goes down the tree in the progress reports, and a replica stops answering once its latest
//! is too old. A vouch needs no slot and no frame, so a replica that only lags still gets it.
//!
//! Invariant: an age is never understated, and no two machines' clocks are compared. A report names
//! the last ping that its sender had received, and the watcher counts from when it sent that ping:
//!
//! ```text
//!   upstream   vouch ──── age ────→ report ──╮
//!                           ╭─→ ping 7       │     the age here is that in the report,
//!   replica        ping 7 ──╯                ╰─→   plus the time since ping 7 left
//! ```
//!
//! So a report that has waited in a socket is not taken for news, and replicas that watch each other
//! cannot keep a vouch young between them. Each hop overstates the age by up to a second.

use std::time::Duration;

use freshet_env::{Clock, Moment};
use freshet_net::peer::Vouch;
use parking_lot::Mutex;

/// The youngest vouch that a node has made or accepted.
#[derive(Default)]
pub struct LatestVouch(Mutex<Option<Dated>>);

struct Dated {
    vouch: Vouch,
    /// When the vouch had its age.
    as_of: Moment,
}

impl Dated {
    fn age(&self, now: Moment) -> Duration {
        self.vouch.age.saturating_add(now.since(self.as_of))
    }
}

impl LatestVouch {
    /// Keeps a vouch that had its age at `as_of`, unless a younger one is known.
    pub fn note(&self, clock: &dyn Clock, vouch: Vouch, as_of: Moment) {
        let (now, new, mut latest) = (clock.moment(), Dated { vouch, as_of }, self.0.lock());
        if latest.as_ref().is_none_or(|latest| new.age(now) <= latest.age(now)) {
            *latest = Some(new);
        }
    }

    /// The vouch's present age. `None` if there has been no vouch.
    pub fn age(&self, clock: &dyn Clock) -> Option<Duration> {
        self.0.lock().as_ref().map(|latest| latest.age(clock.moment()))
    }

    /// The vouch with its present age, for a progress report.
    pub fn get(&self, clock: &dyn Clock) -> Option<Vouch> {
        self.0.lock().as_ref().map(|latest| Vouch { age: latest.age(clock.moment()), ..latest.vouch.clone() })
    }
}

#[cfg(test)]
mod tests {
    use freshet_env::sim::World;
    use freshet_types::{Lsn, Term, Tip};
    use tokio::time::sleep;

    use super::*;

    #[test]
    fn a_vouch_ages_from_its_ping_and_gives_way_only_to_a_younger_one() {
        World::run(0, async |world| {
            let (clock, latest) = (world.machine("replica").env().clock, LatestVouch::default());
            let aged = |seconds| Vouch { age: Duration::from_secs(seconds), terms: Vec::new(), through: Lsn::MAX };
            let seconds = || latest.age(&*clock).map(|age| age.as_secs_f64().round());
            let ping = clock.moment();
            sleep(Duration::from_secs(60)).await;
            latest.note(&*clock, aged(1), ping);
            assert_eq!(seconds(), Some(61.0), "the report was a minute on its way");
            latest.note(&*clock, aged(70), clock.moment());
            assert_eq!(seconds(), Some(61.0));
            latest.note(&*clock, aged(5), clock.moment());
            assert_eq!(seconds(), Some(5.0));
        });
    }

    #[test]
    fn a_vouch_covers_the_prefixes_of_its_log_and_no_other() {
        let term = |start, id| Term { start: Lsn(start), id };
        let vouch = Vouch { age: Duration::ZERO, terms: vec![term(100, 1), term(200, 2)], through: Lsn(300) };
        let covers = |lsn, term| vouch.covers(Tip { lsn: Lsn(lsn), term: Some(term) });
        assert!(covers(150, term(100, 1)), "a replica that is a session behind");
        assert!(covers(300, term(200, 2)));
        assert!(!covers(301, term(200, 2)), "it holds more than the decoder");
        assert!(!covers(201, term(100, 1)), "the decoder has gone on without some of that");
        assert!(!covers(250, term(200, 3)), "another session from the same place");
        assert!(!covers(50, term(10, 9)), "from before a loss");
    }
}
