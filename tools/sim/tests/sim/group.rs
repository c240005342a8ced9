//! Three voters, two decoders and two replicas, for stories about losing some of them.

use std::collections::BTreeMap;

use freshet_decoder::Decoder;
use freshet_env::sim::World;
use freshet_primary::{PrimaryOptions, Voter};
use freshet_replica::Replica;
use freshet_types::Lsn;

use crate::nodes::{DECODERS, commit, eventually, launch_voter, shows, start_decoder, start_replica, voter_options};

pub const VOTERS: [&str; 3] = ["v1", "v2", "v3"];

pub struct Group {
    pub world: World,
    pub voters: BTreeMap<&'static str, Voter>,
    pub decoders: [Decoder; 2],
    /// r1 prefers d1, and r2 prefers d2.
    pub replicas: [Replica; 2],
}

impl Group {
    pub async fn start(world: &World) -> Group {
        Group::start_with(world, |_| voter_options(&VOTERS)).await
    }

    pub async fn start_with(world: &World, options: impl Fn(&str) -> PrimaryOptions) -> Group {
        let group = Group {
            world: world.clone(),
            voters: VOTERS.map(|host| (host, launch_voter(world, host, options(host)))).into(),
            decoders: DECODERS.map(|host| start_decoder(world, host, &VOTERS)),
            replicas: [
                start_replica(world, "r1", &["d1", "d2"]).await,
                start_replica(world, "r2", &["d2", "d1"]).await,
            ],
        };
        group.until_whole().await;
        eventually("each knows its lag", || group.replicas.iter().all(|it| it.status().lag_seconds.is_some())).await;
        group
    }

    pub fn restart(&mut self, host: &'static str) {
        self.restart_with(host, voter_options(&VOTERS));
    }

    pub fn restart_with(&mut self, host: &'static str, options: PrimaryOptions) {
        self.voters.insert(host, launch_voter(&self.world, host, options));
    }

    pub fn leads(&self, host: &str) -> bool {
        self.world.machine(host).is_up() && self.voters[host].status().is_leader()
    }

    /// The leader, and then the followers.
    pub async fn roles(&self) -> [&'static str; 3] {
        eventually("there is a leader", || VOTERS.iter().any(|host| self.leads(host))).await;
        let mut hosts = VOTERS;
        hosts.sort_by_key(|host| !self.leads(host));
        hosts
    }

    pub async fn until_whole(&self) {
        eventually("every voter is ready", || self.voters.values().all(|voter| voter.status().ready)).await;
    }

    pub async fn commit(&self, key: u16) -> Lsn {
        commit(&self.world, &self.voters[self.roles().await[0]], key).await.unwrap()
    }

    /// From every other node.
    pub fn cut_off(&self, host: &str) {
        VOTERS.iter().chain(&DECODERS).filter(|&&other| other != host).for_each(|other| self.world.cut(host, other));
    }

    pub async fn replicas_show(&self, keys: &[u16]) {
        for replica in &self.replicas {
            shows(replica, keys).await;
        }
    }

    /// Over the replicas' and decoders' present lives.
    pub fn base_backups_and_refills(&self) -> (u64, u64) {
        let statuses = self.replicas.iter().map(Replica::status).chain(self.decoders.iter().map(Decoder::status));
        statuses.fold((0, 0), |(backups, refills), it| (backups + it.totals.base_backups, refills + it.totals.refills))
    }
}
