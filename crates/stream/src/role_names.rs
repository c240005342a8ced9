//! Spreads the names that a PostgreSQL source's [roles](freshet_types::roles) have had among all nodes.
//!
//! A login whose role has been dropped must stay refused, and the source keeps no trace of that role. The
//! stream carries the names only downwards, and begins again when a decoder loses its disk. So each replica
//! also exchanges them with its upstreams, and each decoder with its partner.
//!
//! Invariant: a name that one running node has comes to every node that is linked to it, by any path. The
//! set only grows, so neither order nor repetition matters.

use std::convert::Infallible;

use freshet_env::Env;
use freshet_log::names::KeptNames;
use freshet_net::peer::{self, Broken, Link, Message, PING_INTERVAL, RETRY_PAUSE, Request, SILENCE_MAX};
use freshet_types::DatabaseId;
use tokio::time::sleep;

/// The file in a node's data directory that has the names.
pub const FILE: &str = "roles";

/// A name has at most 63 characters, so this many fit in a message with room to spare.
const MESSAGE_NAMES_MAX: usize = 1000;

/// Keeps up an exchange with the node at `address`. `database` gives the caller's, if it has one.
pub async fn share(
    env: &Env,
    names: &KeptNames,
    address: &str,
    database: impl Fn() -> Option<DatabaseId>,
) -> Infallible {
    loop {
        // Behind the built-in primary there is never a name. A broken link is the lanes' to report.
        if !names.is_empty()
            && let Ok((mut link, _)) = peer::dial(env, address, database(), Request::RoleNames).await
        {
            let _ = exchange(names, &mut link).await;
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Sends all names and then each new one, and keeps the peer's, until the link breaks. Both ends run this.
pub async fn exchange(names: &KeptNames, link: &mut Link) -> Result<(), Broken> {
    let sending = async {
        let mut told = 0;
        loop {
            for some in names.untold(&mut told).chunks(MESSAGE_NAMES_MAX) {
                link.sender.send(&Message::RoleNames(some.to_vec())).await?;
            }
            link.sender.send(&Message::Ping).await?;
            sleep(PING_INTERVAL).await;
        }
    };
    let receiving = async {
        let mut heard = Vec::new();
        loop {
            match link.receiver.receive(SILENCE_MAX).await? {
                Message::RoleNames(some) => heard.extend(some),
                // A ping ends each batch, so the file is written once for all of it.
                Message::Ping => names.add(&std::mem::take(&mut heard)),
                other => return Err(Broken::unexpected(&other)),
            }
        }
    };
    tokio::select! {
        biased;
        ended = sending => ended,
        ended = receiving => ended,
    }
}
