//! After a failover the URL may no longer lead to the old primary: its name or address has moved, or it was taken out. Our
//! slot is still there. So each session notes the address that the name stood for, and the one that the server gives for itself.
//!
//! It also notes the standbys on which it [keeps a slot](super::standby_slots). Those slots are left over once such a host is
//! taken out of the URL, as is that of a standby which is no longer followed. Once a standby is followed, so are those of all other servers.
//!
//! Invariant: such an address may be a stranger's by now, or always have been. It is never sent a password but by SCRAM, its
//! certificate is checked against the URL's name, and only [leftovers](crate::slot::leftovers) of the same cluster are dropped there.

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use freshet_net::sql_client::Server;
use freshet_translate::whereabouts::{OTHER_STANDBY, STANDBY, Whereabouts};
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::Slot;
use super::leftovers::Leftovers;
use super::ownership::Witness;
use crate::connection::{Connection, hosts};
use crate::{Result, Source};

const LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);
/// Between two tries at one that is away. It doubles.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(60);
/// One that has stayed away through this many failovers is forgotten.
const TIMELINES_MAX: u32 = 8;
/// Standbys may have new addresses at each start. Beyond this many entries, their old ones are forgotten.
const SERVERS_MAX: usize = 64;

pub(crate) struct FormerServers<'a> {
    source: &'a Source,
    /// Their entries in the whereabouts.
    entries: Vec<(String, u32)>,
    /// On the servers that were primaries then.
    on_primaries: Option<Leftovers>,
    on_standbys: Option<Leftovers>,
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
        let follows_standby = source.server.wants_standby() || !replication.is_to_primary;
        let mut present = Vec::from_iter(addresses_of(replication, source).await?.iter().map(SocketAddr::to_string));
        let mut in_other_role = Vec::from_iter(present.iter().map(|address| format!("{STANDBY}{address}")));
        if !replication.is_to_primary {
            std::mem::swap(&mut present, &mut in_other_role);
        }
        for other in hosts::rivals(&source.server).iter().filter(|_| source.reads_wal()) {
            let addresses = timeout(LOOKUP_TIMEOUT, other.look_up()).await.unwrap_or_default();
            present.extend(addresses.iter().map(|address| format!("{STANDBY}{address}")));
        }
        let (servers, cleared) = (&mut whereabouts.servers, source.seen.cleared_servers.lock().clone());
        let is_full = servers.len() > SERVERS_MAX;
        servers.retain(|entry, &mut then| {
            let is_forgotten = then + TIMELINES_MAX < timeline || is_full && entry.starts_with(STANDBY);
            !(is_forgotten || cleared.contains(&(entry.clone(), then)) || in_other_role.contains(entry))
        });
        source.seen.cleared_servers.lock().retain(|(entry, _)| !present.contains(entry));
        servers.extend(present.iter().map(|entry| (entry.clone(), timeline)));

        let is_former = |(entry, then): &(String, u32)| {
            let had_slot = !present.contains(entry) && !entry.starts_with(OTHER_STANDBY);
            had_slot && (*then < timeline || follows_standby || entry.starts_with(STANDBY))
        };
        let entries = Vec::from_iter(servers.clone().into_iter().filter(is_former));
        let mut leftovers = async |on_standbys| match entries.iter().any(|it| it.0.starts_with(STANDBY) == on_standbys)
        {
            true => Leftovers::elsewhere(source, replication, witness == Witness::Stream, on_standbys).await.map(Some),
            false => Ok(None),
        };
        let (on_primaries, on_standbys) = (leftovers(false).await?, leftovers(true).await?);
        Ok(FormerServers { source, entries, on_primaries, on_standbys })
    }

    pub async fn keep_dropping(&self) -> Infallible {
        join_all(self.entries.iter().map(|(entry, then)| self.clear(entry, *then))).await;
        std::future::pending().await
    }

    async fn clear(&self, entry: &str, then: u32) {
        let was_standby = entry.starts_with(STANDBY);
        let Some(leftovers) = (if was_standby { &self.on_standbys } else { &self.on_primaries }) else { return };
        let Ok(address) = entry.trim_start_matches(STANDBY).parse::<SocketAddr>() else { return };
        let (hosts, mut pause) = (self.source.server.hosts(), PAUSE_MIN);
        let in_url = join_all(hosts.iter().map(Server::look_up)).await.iter().position(|it| it.contains(&address));
        let server = match in_url {
            // A session on the primary tends the URL's hosts itself, but for a logical slot that was read on a standby.
            Some(_) if !self.source.server.wants_standby() && (!was_standby || self.source.reads_wal()) => return,
            Some(place) => hosts[place].clone(),
            None => hosts[0].clone().at(address),
        };
        loop {
            match leftovers.clear(&server).await {
                Ok(true) => break,
                Err(why) if pause == PAUSE_MIN => warn!(
                    "our slot may still be on {}, and keep its WAL; unless {server} can be reached, \
                     drop it there: {why}",
                    if was_standby { "a standby" } else { "the old primary" }
                ),
                _ => {}
            }
            sleep(pause).await;
            pause = (2 * pause).min(PAUSE_MAX);
        }
        self.source.seen.cleared_servers.lock().insert((entry.into(), then));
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
