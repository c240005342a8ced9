//! The connections of one port, up to a limit.
//!
//! A connection is a stranger until it has said who it is. Strangers all share the listener's task, so a
//! flood of them costs no threads and at most one processor. When every place is taken, a newcomer gets
//! that of the oldest stranger from the host that has the most. So a flood only displaces itself, and no
//! one who has been let in is ever displaced.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{AbortHandle, abortable, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tracing::warn;

use super::{Connection, Env, Listener, Priority, Task};

const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub struct Guests {
    env: Env,
    task_name: &'static str,
    places: usize,
    known: Vec<Task>,
    strangers: Strangers,
}

impl Guests {
    pub fn new(env: &Env, task_name: &'static str, places: usize) -> Guests {
        Guests { env: env.clone(), task_name, places, known: Vec::new(), strangers: Strangers::default() }
    }

    /// Accepts for ever. `greet` is given each connection and its peer's address. It must not block, and
    /// must give up in time. If it lets the peer in, the work that it returns gets a task of its own.
    pub async fn receive<Greeting, Work>(
        &mut self,
        mut listener: Box<dyn Listener>,
        greet: impl Fn(Connection, String) -> Greeting,
    ) -> !
    where
        Greeting: Future<Output = Option<Work>>,
        Work: Future<Output = ()> + Send + 'static,
    {
        let mut greetings = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some((ticket, outcome)) = greetings.next() => {
                    self.strangers.remove(&ticket);
                    if let Ok(Some(work)) = outcome {
                        self.start(work);
                    }
                }
                accepted = listener.accept() => match accepted {
                    Ok((connection, address)) if self.make_room() => {
                        let (greeting, eviction) = abortable(greet(connection, address.clone()));
                        let ticket = self.strangers.add(&address, eviction);
                        greetings.push(Box::pin(greeting).map(|outcome| (ticket, outcome)));
                    }
                    Ok((_, address)) => warn!(%address, "no room for another {}; spread them over more nodes", self.task_name),
                    Err(error) => {
                        warn!(%error, "cannot accept a {}; check the limit on open files", self.task_name);
                        tokio::time::sleep(ACCEPT_PAUSE).await;
                    }
                },
            }
        }
    }

    fn start(&mut self, work: impl Future<Output = ()> + Send + 'static) {
        self.known.push(self.env.spawn(self.task_name, Priority::Normal, work.map(Ok)));
    }

    fn make_room(&mut self) -> bool {
        self.known.retain(|task| !task.has_ended());
        self.known.len() + self.strangers.count() < self.places || self.strangers.evict_one()
    }

    /// Stops every task, and waits for them all.
    pub async fn stop(&mut self) {
        join_all(self.known.drain(..).map(Task::stop)).await;
    }
}

#[derive(Default)]
struct Strangers {
    /// Each host's, by their order of arrival.
    by_host: BTreeMap<String, BTreeMap<u64, AbortHandle>>,
    arrivals: u64,
}

struct Ticket {
    host: String,
    arrival: u64,
}

impl Strangers {
    fn count(&self) -> usize {
        self.by_host.values().map(BTreeMap::len).sum()
    }

    fn add(&mut self, address: &str, eviction: AbortHandle) -> Ticket {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        self.arrivals += 1;
        self.by_host.entry(host.to_owned()).or_default().insert(self.arrivals, eviction);
        Ticket { host: host.to_owned(), arrival: self.arrivals }
    }

    fn remove(&mut self, Ticket { host, arrival }: &Ticket) {
        let Some(of_host) = self.by_host.get_mut(host) else { return };
        of_host.remove(arrival);
        if of_host.is_empty() {
            self.by_host.remove(host);
        }
    }

    /// Returns false if there is none.
    fn evict_one(&mut self) -> bool {
        let most = self.by_host.values_mut().max_by_key(|it| (it.len(), Reverse(it.keys().next().copied())));
        most.and_then(BTreeMap::pop_first).map(|(_, eviction)| eviction.abort()).is_some()
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::sim::World;

    /// A guest is known by its first byte, and then has every byte echoed.
    async fn greet(mut connection: Connection, _: String) -> Option<impl Future<Output = ()>> {
        let mut byte = connection.read_u8().await.ok()?;
        Some(async move {
            while connection.write_u8(byte).await.is_ok()
                && let Ok(next) = connection.read_u8().await
            {
                byte = next;
            }
        })
    }

    async fn is_served(connection: &mut Connection) -> bool {
        connection.write_u8(1).await.is_ok() && connection.read_u8().await.is_ok()
    }

    #[test]
    fn a_flood_displaces_only_itself() {
        World::run(0, async |world| {
            let env = world.machine("node").env();
            let (listener, mut guests) = (env.network.listen("node:1").unwrap(), Guests::new(&env, "guest", 4));
            let _port = env.spawn("port", Priority::Normal, async move { guests.receive(listener, greet).await });
            let [flooder, other] = ["flooder", "other"].map(|name| world.machine(name).env());
            let connect = async |from: &Env| {
                let connection = from.network.connect("node:1").await.unwrap();
                tokio::time::sleep(Duration::from_secs(1)).await;
                connection
            };

            let (mut known, mut slow, mut flood) = (connect(&flooder).await, connect(&other).await, Vec::new());
            assert!(is_served(&mut known).await);
            for _ in 0..20 {
                flood.push(connect(&flooder).await);
            }
            assert!(is_served(&mut known).await && is_served(&mut slow).await);
            for (index, connection) in flood.iter_mut().enumerate() {
                assert_eq!(is_served(connection).await, index >= 18, "number {index} of the flood");
            }
            assert!(!is_served(&mut connect(&other).await).await, "every place is a known guest's");
        });
    }
}
