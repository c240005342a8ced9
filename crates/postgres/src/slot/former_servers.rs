//! After a failover the URL may no longer lead to the old primary: its name or address has moved, or it was taken out. Our
//! slot is still there. So each session notes the address that the name stood for, and the one that the server gives for itself.
//!
//! Invariant: such an address may be a stranger's by now, or always have been. It is never sent a password but by SCRAM, its
//! certificate is checked against the URL's name, and only [leftovers](crate::slot::leftovers) of the same cluster are dropped there.

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use freshet_net::sql_client::Server;
use freshet_translate::whereabouts::Whereabouts;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::Slot;
use super::leftovers::Leftovers;
use super::ownership::Witness;
use crate::connection::Connection;
use crate::{Result, Source};

const LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);
/// Between two tries at one that is away. It doubles.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(60);
/// One that has stayed away through this many failovers is forgotten.
const TIMELINES_MAX: u32 = 8;

pub(crate) struct FormerServers<'a> {
    source: &'a Source,
    /// Each with its timeline, when we last followed it.
    addresses: Vec<(SocketAddr, u32)>,
    leftovers: Option<Leftovers>,
}

impl<'a> FormerServers<'a> {
    /// Brings `whereabouts` up to date.
    pub async fn find(
        slot: &mut Slot<'_>,
        source: &'a Source,
        whereabouts: &mut Whereabouts,
        witness: Witness,
    ) -> Result<FormerServers<'a>> {
        let (replication, timeline) = (&mut slot.connection, slot.timeline);
        let present =
            if source.server.wants_standby() { Vec::new() } else { addresses_of(replication, source).await? };
        let (servers, cleared) = (&mut whereabouts.servers, source.seen.cleared_servers.lock().clone());
        servers.retain(|address, &mut then| {
            !cleared.contains(&(address.clone(), then)) && then + TIMELINES_MAX >= timeline
        });
        servers.extend(present.iter().map(|address| (address.to_string(), timeline)));

        let former = servers.iter().filter(|&(_, &then)| then < timeline);
        let addresses: Vec<_> = former.filter_map(|(address, &then)| Some((address.parse().ok()?, then))).collect();
        let leftovers = match addresses.is_empty() {
            true => None,
            false => Some(Leftovers::elsewhere(source, replication, witness == Witness::Stream).await?),
        };
        Ok(FormerServers { source, addresses, leftovers })
    }

    pub async fn keep_dropping(&self) -> Infallible {
        if let Some(leftovers) = &self.leftovers {
            join_all(self.addresses.iter().map(|&(address, then)| self.clear(leftovers, address, then))).await;
        }
        std::future::pending().await
    }

    async fn clear(&self, leftovers: &Leftovers, address: SocketAddr, then: u32) {
        let (hosts, mut pause) = (self.source.server.hosts(), PAUSE_MIN);
        if join_all(hosts.iter().map(Server::look_up)).await.concat().contains(&address) {
            return;
        }
        let server = hosts[0].clone().at(address);
        loop {
            match leftovers.clear(&server).await {
                Ok(true) => break,
                Err(why) if pause == PAUSE_MIN => warn!(
                    "our slot may still be on the old primary, and keep its WAL; unless {server} can be reached, \
                     drop it there: {why}"
                ),
                _ => {}
            }
            sleep(pause).await;
            pause = (2 * pause).min(PAUSE_MAX);
        }
        self.source.seen.cleared_servers.lock().insert((address.to_string(), then));
    }
}

/// A URL with several hosts names the servers themselves. A server's own loopback is not ours, unless it is on this machine.
async fn addresses_of(sql: &mut Connection, source: &Source) -> Result<Vec<SocketAddr>> {
    let mut addresses = timeout(LOOKUP_TIMEOUT, source.server.look_up()).await.unwrap_or_default();
    let own = "SELECT json_build_array(host(inet_server_addr()), inet_server_port())";
    if source.server.hosts().len() == 1
        && let (Some(ip), Some(port)) = sql.ask::<(Option<IpAddr>, Option<u16>)>(own).await?
        && (!ip.is_loopback() || addresses.iter().any(|address| address.ip().is_loopback()))
    {
        addresses.push(SocketAddr::new(ip, port));
    }
    Ok(addresses)
}
