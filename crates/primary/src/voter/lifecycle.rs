//! The one task that opens a voter's files, joins its group, and mends what can be mended.
//!
//! | Trouble | What it does |
//! |---|---|
//! | The directory is empty, or too old for the leader's WAL | Fetches a base backup |
//! | The WAL or the store is damaged | Joins again as one that has lost its disk. A lone voter halts |
//! | The same, and it has made the database and holds no commit yet | Joins as an empty one, and so may make it again |
//! | It is shown to be [behind], alone or with its whole group | Stops, and says what to do |
//! | The disk is full | Waits, and joins again |
//!
//! Nothing is removed until a newer copy is whole.

use std::sync::Arc;

use freshet_consensus::{Admission, Disk, End, Joined, Wal};
use freshet_env::Task;
use freshet_net::peer::{Broken, FULL_DISK_PAUSE, RETRY_PAUSE};
use freshet_store::Store;
use freshet_types::{Fault, Lsn, Tip};
use tokio::time::{Instant, sleep};
use tracing::error;

use super::{Node, base_backup, behind, term};
use crate::directory::Directory;

pub struct Lifecycle {
    node: Arc<Node>,
    /// It stays open from one joining to the next, since sessions may still hold its snapshots.
    store: Option<Store>,
    is_damaged: bool,
    /// Good for the first joining only.
    trusts_disk: bool,
    /// Followers may hold more than its disk, and have not yet had time to say so.
    awaits_followers: bool,
    /// Has the donor of the last base backup keep its WAL for us.
    _catching_up: Option<Task>,
}

impl Lifecycle {
    pub fn new(node: Arc<Node>, is_reachable: bool) -> Lifecycle {
        let (trusts_disk, awaits_followers) = (node.options.trust_disk, is_reachable);
        Lifecycle { node, store: None, is_damaged: false, trusts_disk, awaits_followers, _catching_up: None }
    }

    pub async fn run(mut self) -> Result<(), Fault> {
        let node = self.node.clone();
        // What an earlier run left is only wasted space, so failing to remove it is no reason to stop.
        let _ = node.env.disk.remove_dir(&node.options.data.join(base_backup::OUTGOING));
        while !node.stopping.is_cancelled() {
            match self.join_and_take_part().await {
                Ok(()) | Err(Fault::Stopping) => {}
                Err(fault) if fault.is_full_disk() => {
                    node.trouble.report_full_disk(&fault);
                    node.stopping.run_until_cancelled(sleep(FULL_DISK_PAUSE)).await;
                }
                Err(damage) if is_damage(&damage) && self.has_other_voters() => {
                    node.trouble.alarm(format!("this voter copies another's store, because {damage}"));
                    self.replace_store(None);
                    self.is_damaged = true;
                }
                Err(Fault::Diverged(why)) => {
                    node.stopping.run_until_cancelled(self.stay_stopped(&why)).await.unwrap_or(Ok(()))?
                }
                Err(fault) => return Err(fault),
            }
        }
        self.store.map_or(Ok(()), |store| store.flush().or_else(Fault::unless_full_disk))
    }

    async fn stay_stopped(&self, why: &str) -> Result<(), Fault> {
        let Node { env, options, group, followers, .. } = &*self.node;
        error!("{}", behind::advice(why));
        group.stand_aside(behind::advice(why));
        let remembering = env.room.insist(|| behind::remember(env, &options.data, why, None, followers));
        tokio::join!(group.tell_others(), remembering).1?;
        std::future::pending().await
    }

    /// Returns when the voter must join again.
    async fn join_and_take_part(&mut self) -> Result<(), Fault> {
        let node = self.node.clone();
        self._catching_up = None;
        let mut wal = if self.is_damaged { None } else { self.open()? };
        let listening_since = Instant::now();
        let awaited = match self.trusts_disk {
            true => behind::forget(&node.env, &node.options.data).map(|()| None)?,
            false => behind::recall(&node.env, &node.options.data)?,
        };
        awaited.into_iter().for_each(|lsn| node.followers.hear(Tip { lsn, term: None }));
        let Some(mut admission) = self.join(wal.as_ref()).await? else { return Ok(()) };
        if let Some(wal) = wal.as_ref().filter(|_| !admission.is_alone) {
            admission = self.until_group_has_all(wal, admission, awaited, listening_since).await?;
        }
        let mut donors = if wal.is_some() { Vec::new() } else { admission.donors.clone() };
        loop {
            if self.fetch_base_backup(&donors, wal.as_ref()).await? {
                wal = self.open()?;
            }
            if let Some(wal) = wal.as_ref().filter(|_| admission.is_alone) {
                self.check_nobody_has_more(wal, &admission, listening_since).await?;
            }
            let Some((opened, store)) = wal.zip(self.store.as_ref()) else { return Ok(()) };
            node.trouble.clear();
            match term::take_part(&node, opened, store, &admission).await {
                End::NeedsBaseBackup(leader) => (donors, wal) = (vec![leader], self.open()?),
                End::Replaced => return Ok(()),
                End::Failed(fault) => return Err(fault),
            }
        }
    }

    async fn check_nobody_has_more(
        &mut self,
        wal: &Wal,
        admission: &Admission,
        listening_since: Instant,
    ) -> Result<(), Fault> {
        if admission.is_ahead_of(wal) {
            return Err(Fault::Diverged("a node of its group that has no vote holds commits that it lacks".into()));
        }
        if std::mem::take(&mut self.awaits_followers) {
            while !self.hear_followers(listening_since).await? {}
        }
        behind::check_reaches(wal.log().end(), self.node.followers.furthest()).map_err(Fault::Diverged)
    }

    /// Gives followers a moment to call. Returns false if one that has called before is still to be awaited.
    async fn hear_followers(&self, listening_since: Instant) -> Result<bool, Fault> {
        let Node { env, options, followers, stopping, trouble, .. } = &*self.node;
        stopping.run_until_cancelled(followers.await_calls(listening_since)).await.ok_or(Fault::Stopping)?;
        if followers.has_any_called() || options.trust_disk || !behind::has_been_followed(env, &options.data) {
            return Ok(true);
        }
        if listening_since.elapsed() > behind::KNOWN_FOLLOWER_WAIT {
            return behind::forget_followers(env, &options.data).map(|()| true);
        }
        trouble.report(format!(
            "waiting up to {} s for a decoder, which would tell if this disk is an old one; --trust-disk does without",
            behind::KNOWN_FOLLOWER_WAIT.as_secs()
        ));
        let pause = sleep(env.jittered(options.election_timeout));
        stopping.run_until_cancelled(pause).await.map(|()| false).ok_or(Fault::Stopping)
    }

    /// A group that starts with no leader may have been given old disks all round.
    async fn until_group_has_all(
        &mut self,
        wal: &Wal,
        mut admission: Admission,
        mut awaited: Option<Lsn>,
        listening_since: Instant,
    ) -> Result<Admission, Fault> {
        let Node { env, options, followers, stopping, trouble, .. } = &*self.node.clone();
        let is_first = std::mem::take(&mut self.awaits_followers) && !options.trust_disk;
        while is_first && admission.leaderless_reach.is_some() && !self.hear_followers(listening_since).await? {
            // The others may have elected a leader meanwhile.
            admission = self.join(Some(wal)).await?.expect("a voter with a log makes no database");
        }
        let held = followers.furthest().filter(|_| is_first || awaited.is_some());
        let lack = |it: &Admission| behind::check_reaches(it.leaderless_reach.filter(|_| !it.is_alone)?, held).err();
        while lack(&admission).is_some() {
            // The others may have gone on since they answered, so only a later round can tell.
            admission = self.join(Some(wal)).await?.expect("a voter with a log makes no database");
            let Some(why) = lack(&admission).map(|why| behind::of_the_group(&why)) else { break };
            trouble.alarm(behind::advice(&why));
            if std::mem::replace(&mut awaited, held) != held {
                behind::remember(env, &options.data, &why, held, followers).or_else(Fault::unless_full_disk)?;
            }
            stopping.run_until_cancelled(sleep(env.jittered(options.election_timeout))).await.ok_or(Fault::Stopping)?;
        }
        if awaited.is_some() {
            behind::forget(env, &options.data)?;
        }
        Ok(admission)
    }

    fn open(&mut self) -> Result<Option<Wal>, Fault> {
        let Node { env, options, database, .. } = &*self.node;
        let directory = Directory::new(env, options);
        let Some(wal) = directory.open_wal()? else { return Ok(None) };
        let store = self.store.take().map_or_else(|| directory.open_store(wal.generation()), Ok)?;
        let (log, from, to) = (wal.log(), store.flushed().replay_from, store.recovery_point().reach());
        // Among other voters, a store may be ahead of its WAL until the leader has sent the rest.
        if from < log.start() || log.end() < to && wal.is_alone() && options.voters.len() <= 1 {
            return Err(Fault::Inconsistent(format!(
                "the WAL in {} holds {} to {}, but the store needs {from} to {to}; restore the directory from another copy",
                options.data.display(),
                log.start(),
                log.end(),
            )));
        }
        (self.store, *database.lock()) = (Some(store), Some(wal.database()));
        directory.keep_only(wal.generation())?;
        Ok(Some(wal))
    }

    /// `None` if it has made a new database instead.
    async fn join(&mut self, wal: Option<&Wal>) -> Result<Option<Admission>, Fault> {
        let Node { env, options, group, stopping, .. } = &*self.node;
        let trusted = wal.filter(|_| std::mem::take(&mut self.trusts_disk));
        if let Some(admission) = trusted.and_then(|wal| group.join_trusting(wal)) {
            return Ok(Some(admission));
        }
        let (disk, voters) = match wal {
            Some(wal) => (Disk::of(wal), options.voters.clone()),
            None if self.is_damaged && Wal::is_unused(env, &options.data) => (Disk::Empty, self.known_voters()),
            None if self.is_damaged => (Disk::Damaged, self.known_voters()),
            None if options.voters.is_empty() && !options.init => {
                let data = options.data.display();
                return Err(Fault::Setup(format!("{data} holds no database; pass --init to make one")));
            }
            None => (Disk::Empty, options.voters.clone()),
        };
        match stopping.run_until_cancelled(group.join(disk, &voters, options.init)).await.ok_or(Fault::Stopping)? {
            Joined::Member(admission) => Ok(Some(admission)),
            Joined::Founder(voters) => {
                self.store = Some(Directory::new(env, options).create(&voters)?);
                (self.is_damaged, self.awaits_followers) = (false, false);
                Ok(None)
            }
        }
    }

    /// Returns whether one of the donors has given it.
    async fn fetch_base_backup(&mut self, donors: &[String], wal: Option<&Wal>) -> Result<bool, Fault> {
        let node = &self.node.clone();
        for donor in donors {
            let fetched = node.stopping.run_until_cancelled(base_backup::fetch(node, donor, wal)).await;
            *node.copying.lock() = None;
            match fetched.ok_or(Fault::Stopping)? {
                Ok((store, catching_up)) => {
                    self.replace_store(Some(store));
                    (self.is_damaged, self._catching_up) = (false, Some(catching_up));
                    return Ok(true);
                }
                Err(Broken::Local(fault)) => return Err(fault),
                Err(broken) => node.trouble.report(format!("waiting for a base backup from {donor}: {broken}")),
            }
            sleep(node.env.jittered(RETRY_PAUSE)).await;
        }
        Ok(false)
    }

    fn replace_store(&mut self, store: Option<Store>) {
        std::mem::replace(&mut self.store, store).iter().for_each(Store::retire);
    }

    /// For a voter that cannot read its log.
    fn known_voters(&self) -> Vec<String> {
        let Node { env, options, .. } = &*self.node;
        let named = if options.voters.len() > 1 { Vec::new() } else { Wal::voters(env, &options.data) };
        if named.is_empty() { options.voters.clone() } else { named }
    }

    fn has_other_voters(&self) -> bool {
        let known = self.known_voters();
        known.len() > 1 || known == self.node.options.voters && known.iter().any(|it| *it != self.node.listening_at)
    }
}

fn is_damage(fault: &Fault) -> bool {
    matches!(fault, Fault::Damaged { .. } | Fault::DamagedStore(_) | Fault::Inconsistent(_))
}
