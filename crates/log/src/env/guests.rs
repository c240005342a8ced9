//! The connections that a listener serves, a task each, up to a limit.
//!
//! A connection is a stranger until it has said who it is. When every place is taken, a newcomer gets
//! that of the oldest stranger from the host that has the most. So a flood of connections that never
//! finish only displaces itself, and no one who has been let in is ever displaced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use freshet_types::Fault;

use super::{Env, Priority, Task};

pub struct Guests {
    env: Env,
    task_name: &'static str,
    places: usize,
    /// Oldest first.
    present: Vec<Guest>,
}

struct Guest {
    task: Task,
    host: String,
    /// Cleared by whichever comes first: its welcome, or its eviction.
    is_stranger: Arc<AtomicBool>,
}

/// A connection's own hold on its place.
pub struct Place(Arc<AtomicBool>);

impl Place {
    /// From here on the place cannot be taken. If it just has been, the task ends in this call.
    pub async fn keep(self) {
        if !self.0.swap(false, Ordering::Relaxed) {
            std::future::pending().await
        }
    }
}

impl Guests {
    pub fn new(env: &Env, task_name: &'static str, places: usize) -> Guests {
        Guests { env: env.clone(), task_name, places, present: Vec::new() }
    }

    /// Starts the task for a connection from `address`. Returns false if there is no place for it.
    pub async fn admit<F>(&mut self, address: &str, serve: impl FnOnce(Place) -> F) -> bool
    where
        F: Future<Output = Result<(), Fault>> + Send + 'static,
    {
        self.present.retain(|guest| !guest.task.has_ended());
        while self.present.len() >= self.places {
            let Some(index) = self.least_welcome() else { return false };
            if self.present[index].is_stranger.swap(false, Ordering::Relaxed) {
                self.present.remove(index).task.stop().await;
            }
        }
        let is_stranger = Arc::new(AtomicBool::new(true));
        let task = self.env.spawn(self.task_name, Priority::Normal, serve(Place(is_stranger.clone())));
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).to_owned();
        self.present.push(Guest { task, host, is_stranger });
        true
    }

    fn least_welcome(&self) -> Option<usize> {
        let mut hosts = BTreeMap::new();
        for (index, guest) in self.present.iter().enumerate() {
            if guest.is_stranger.load(Ordering::Relaxed) {
                hosts.entry(&guest.host).or_insert((0, index)).0 += 1;
            }
        }
        hosts.into_values().max_by_key(|&(count, oldest)| (count, std::cmp::Reverse(oldest))).map(|(_, oldest)| oldest)
    }

    /// Stops every task, and waits for them all.
    pub async fn stop(&mut self) {
        futures::future::join_all(self.present.drain(..).map(|guest| guest.task.stop())).await;
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::time::Duration;

    use super::*;
    use crate::sim::World;

    #[test]
    fn a_flood_displaces_only_itself() {
        World::run(0, async |world| {
            let mut guests = Guests::new(&world.machine("node").env(), "guest", 4);
            let stays = async |place: Place| {
                place.keep().await;
                pending().await
            };
            let hosts = |guests: &Guests| guests.present.iter().map(|guest| guest.host.clone()).collect::<Vec<_>>();
            assert!(guests.admit("flood:1", stays).await && guests.admit("slow:1", |_| pending()).await);
            tokio::time::sleep(Duration::from_secs(1)).await;
            for port in 2..20 {
                assert!(guests.admit(&format!("flood:{port}"), |_| pending()).await);
            }
            assert_eq!(hosts(&guests), ["flood", "slow", "flood", "flood"]);

            for is_admitted in [true, true, true, false] {
                assert_eq!(guests.admit("known:1", stays).await, is_admitted);
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            assert_eq!(hosts(&guests), ["flood", "known", "known", "known"]);
        });
    }
}
