//! A decoder that was emptied starts where the primary's log does, which may be in the middle of a large
//! transaction. Its *partial* spool is then no second copy: the early changes are not in it.
//!
//! So such a commit is left out of its confirmations until a replica *vouches* for those changes, by
//! having them on its own disk. Usually one does so long before the commit, or the other decoder confirms.

use std::collections::BTreeMap;

use freshet_env::Env;
use freshet_net::peer;
use freshet_net::peer::{Broken, Message, RETRY_PAUSE, Request, SILENCE_MAX};
use freshet_stream::Stream;
use freshet_types::{Lsn, Xid};
use parking_lot::Mutex;

use crate::followers::Followers;

pub(crate) struct PartialSpools {
    stream: Stream,
    /// Where each begins, until a replica has vouched for what lies before.
    origins: Mutex<BTreeMap<Xid, Lsn>>,
}

impl PartialSpools {
    pub fn of(stream: &Stream) -> PartialSpools {
        PartialSpools { stream: stream.clone(), origins: Mutex::new(stream.late_origins()) }
    }

    /// What may be said of a commit log that is synced through `through`.
    pub fn confirmation(&self, through: Lsn) -> Message {
        let commits: Vec<_> = self.origins.lock().keys().filter_map(|&xid| self.stream.committed_at(xid)).collect();
        if commits.is_empty() { Message::Confirmed(through) } else { Message::ConfirmedExcept { through, commits } }
    }

    /// Asks each follower in turn, until one vouches.
    pub async fn find_voucher(&self, env: &Env, followers: &Followers) {
        while !self.origins.lock().is_empty() {
            match followers.next() {
                Some(replica) if self.ask(env, &replica).await.is_ok() => self.origins.lock().clear(),
                _ => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn ask(&self, env: &Env, replica: &str) -> Result<(), Broken> {
        let request = Request::Vouch(self.origins.lock().clone());
        let (mut link, _) = peer::dial(env, replica, Some(self.stream.database()), request).await?;
        match link.receiver.receive(SILENCE_MAX).await? {
            Message::Ping => Ok(()),
            other => Err(Broken::unexpected(&other)),
        }
    }
}
