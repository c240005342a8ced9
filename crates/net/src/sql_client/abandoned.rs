//! Keeps logins that were given up from piling up on the server.
//!
//! A login waits there for any lock on `pg_class`, before a setting of ours applies, and before we have a key to cancel
//! it with. Its process does not notice that we have gone, and takes up one of `max_connections` until the lock is free.
//!
//! So the socket of such a login is kept until the server has answered or closed it. While [`WAITING_MAX`] wait at one
//! address, further logins there come at ever longer pauses. They do not stop, since the address may move to another server.
//! The first that gets into the database ends the pauses.

use std::os::fd::OwnedFd;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};

use super::transport::{Address, Socket};

const WAITING_MAX: usize = 4;
/// Before one more login than that. It doubles with each, but never beyond how long logins have been hanging.
const PAUSE_MIN: Duration = Duration::from_secs(15);
/// A login that is given up sooner need not have waited for anything, unless others do.
const WAIT_MIN: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(50);
/// The message that ends a session.
const TERMINATE: &[u8] = b"X\0\0\0\x04";

/// The abandoned logins of one connection string, oldest first.
#[derive(Default)]
pub(super) struct AbandonedLogins(Mutex<Vec<Abandoned>>);

struct Abandoned {
    address: Address,
    database: String,
    /// It belongs to no runtime, since that of its task may have ended.
    descriptor: OwnedFd,
    /// When it was given up, or another login has last had a turn beside it.
    at: Instant,
}

impl Abandoned {
    fn is_at(&self, address: &Address, database: &str) -> bool {
        self.address == *address && self.database == database
    }
}

/// A login that is under way. To drop this before [`Attempt::end`] is to abandon it.
pub(super) struct Attempt<'a, S: AsMut<Box<dyn Socket>>> {
    logins: &'a AbandonedLogins,
    /// `at` is when it began.
    pending: Option<(S, Abandoned)>,
}

impl AbandonedLogins {
    /// Returns once another login to `database` may begin at `address`.
    pub async fn await_turn(&self, address: &Address, database: &str) {
        while !self.take_turn(address, database) {
            sleep(POLL).await;
        }
    }

    fn take_turn(&self, address: &Address, database: &str) -> bool {
        let mut logins = self.0.lock();
        logins.retain(|it| recv(&it.descriptor, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT) == Err(Errno::AGAIN));
        let mut waiting = logins.iter_mut().filter(|it| it.is_at(address, database)).peekable();
        let Some(since) = waiting.peek().map(|oldest| oldest.at) else { return true };
        let Some((excess, latest)) = waiting.skip(WAITING_MAX - 1).enumerate().last() else { return true };
        let doubled = PAUSE_MIN.saturating_mul(2u32.saturating_pow(excess as u32));
        // Many may have begun side by side, so their number alone says little.
        let is_due = latest.at.elapsed() > latest.at.duration_since(since).clamp(PAUSE_MIN, doubled);
        if is_due {
            latest.at = Instant::now();
        }
        is_due
    }

    /// For when a login has got into `database`. No lock holds up the others, so they lead to a server that has been replaced.
    pub fn forget(&self, address: &Address, database: &str) {
        self.0.lock().retain(|it| !it.is_at(address, database));
    }

    /// Begins a login over `session`, whose socket `descriptor` is a duplicate of.
    pub fn attempt<S: AsMut<Box<dyn Socket>>>(
        &self,
        session: S,
        descriptor: OwnedFd,
        address: &Address,
        database: &str,
    ) -> Attempt<'_, S> {
        let entry = Abandoned { address: address.clone(), database: database.into(), descriptor, at: Instant::now() };
        Attempt { logins: self, pending: Some((session, entry)) }
    }
}

impl<S: AsMut<Box<dyn Socket>>> Attempt<'_, S> {
    pub fn session(&mut self) -> &mut S {
        &mut self.pending.as_mut().expect("only its end takes it").0
    }

    /// For when the server has accepted or refused it.
    pub fn end(mut self) -> S {
        self.pending.take().expect("only its end takes it").0
    }
}

impl<S: AsMut<Box<dyn Socket>>> Drop for Attempt<'_, S> {
    fn drop(&mut self) {
        let Some((mut session, entry)) = self.pending.take() else { return };
        let mut logins = self.logins.0.lock();
        if entry.at.elapsed() >= WAIT_MIN || logins.iter().any(|other| other.address == entry.address) {
            // The server reads this once it is through, and so keeps no idle session for us.
            let _ = session.as_mut().write_all(TERMINATE).now_or_never();
            logins.push(Abandoned { at: Instant::now(), ..entry });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    /// Twelve logins to `shop`, given up together `ago`, and the other ends of their sockets.
    fn burst(address: &Address, ago: Duration) -> (AbandonedLogins, Vec<UnixStream>) {
        let at = Instant::now() - ago;
        let abandon = |_| {
            let (ours, theirs) = UnixStream::pair().unwrap();
            (Abandoned { address: address.clone(), database: "shop".into(), descriptor: ours.into(), at }, theirs)
        };
        let (logins, peers) = (0..12).map(abandon).unzip();
        (AbandonedLogins(Mutex::new(logins)), peers)
    }

    #[test]
    fn logins_abandoned_together_cost_one_short_pause() {
        let address = Address::Unix("proxy".into());
        let (logins, _peers) = burst(&address, PAUSE_MIN * 2);
        assert!(logins.take_turn(&address, "shop"));
        assert!(!logins.take_turn(&address, "shop"));
    }

    #[test]
    fn abandoned_logins_are_forgotten_only_where_one_got_in() {
        let address = Address::Unix("proxy".into());
        let (logins, _peers) = burst(&address, Duration::ZERO);
        logins.forget(&address, "other");
        logins.forget(&Address::Unix("other".into()), "shop");
        assert_eq!(logins.0.lock().len(), 12);
        logins.forget(&address, "shop");
        assert!(logins.take_turn(&address, "shop") && logins.take_turn(&address, "shop"));
    }
}
