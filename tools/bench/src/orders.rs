//! The small transactions: each places an order, advances a recent one, and charges a customer.
//!
//! The loop is open. Order `n` is due at `n / rate` whatever became of the others, and its latency counts from then,
//! so a stall shows in every order that it delayed. Connections take the orders in turn.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result};
use hdrhistogram::Histogram;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use tokio_postgres::Client;

use crate::history::History;
use crate::leader::{Leader, Session};
use crate::node::select;
use crate::pipeline::{Order, Pipeline};
use crate::shuffle::{Shuffle, mix};
use crate::tables::{BRANCHES, order_key};

const RECENT_ORDERS_MAX: usize = 64;
const GOODS: [&str; 4] = ["sawn timber", "green coffee", "turbine blades", "bottled olive oil"];
const HARBOURS: [&str; 6] = ["Antwerp", "Valparaiso", "Mombasa", "Halifax", "Yokohama", "Gdansk"];

/// Microseconds from when an order was due to its acknowledgement, for each `History::period`.
pub type Latencies = [Histogram<u64>; 3];

pub fn no_latencies() -> Latencies {
    std::array::from_fn(|_| Histogram::new(3).expect("three digits are within a histogram's precision"))
}

/// Makes up one connection's orders. No two connections ever use the same key.
struct Clerk<'a> {
    history: &'a History,
    connection: i64,
    random: SmallRng,
    popularity: Zipf<f64>,
    /// From rank in popularity to customer, so that the busy ones are not neighbours.
    ranking: Shuffle,
    taken: i64,
    taken_by_branch: [i64; BRANCHES],
    recent: VecDeque<i64>,
}

impl Clerk<'_> {
    fn new(history: &History, connection: u32) -> Result<Clerk<'_>> {
        let (args, layout) = (&history.args, &history.layout);
        Ok(Clerk {
            history,
            connection: connection.into(),
            random: SmallRng::seed_from_u64(mix(&[args.seed, layout.night as u64, connection.into()])),
            popularity: Zipf::new(layout.customers as f64, args.zipf).context("--zipf must not be negative")?,
            ranking: Shuffle::new(layout.customers, args.seed),
            taken: 0,
            taken_by_branch: [0; BRANCHES],
            recent: VecDeque::new(),
        })
    }

    /// The number, among all connections' orders, of this one's `nth`.
    fn number(&self, nth: i64) -> i64 {
        nth * i64::from(self.history.args.connections) + self.connection
    }

    /// Flat out, an order is due whenever there is room for it.
    fn next_due(&self, now: Duration) -> Duration {
        Duration::from_secs(self.number(self.taken) as u64).checked_div(self.history.args.rate).unwrap_or(now)
    }

    fn next_key(&mut self, branch: usize) -> i64 {
        let args = &self.history.args;
        let key = match args.recycle_orders {
            None => order_key(branch, self.history.layout.night, self.number(self.taken)),
            Some(keys) => {
                let own_keys = i64::from(keys / args.connections / BRANCHES as u32).max(1);
                order_key(branch, 0, self.number(self.taken_by_branch[branch] % own_keys))
            }
        };
        self.taken += 1;
        self.taken_by_branch[branch] += 1;
        key
    }

    fn take_order(&mut self) -> Order {
        let rank = (self.random.sample(self.popularity) as i64).min(self.history.layout.customers);
        let customer = self.ranking.forward(rank - 1) + 1;
        let key = self.next_key(self.history.layout.branch_of(customer));
        let random = &mut self.random;
        let earlier = self.recent.get(random.random_range(0..self.recent.len().max(1))).copied().unwrap_or(key);
        self.recent.truncate(RECENT_ORDERS_MAX - 1);
        self.recent.push_front(key);
        let note = format!(
            "{} crates of {}, loading at {} for {}; reference {:032x}, berth {}",
            random.random_range(1..100),
            GOODS[random.random_range(0..GOODS.len())],
            HARBOURS[random.random_range(0..HARBOURS.len())],
            HARBOURS[random.random_range(0..HARBOURS.len())],
            random.random::<u128>(),
            random.random_range(1_000_000..10_000_000),
        );
        Order { key, customer, amount: random.random_range(1..10_000), note, earlier }
    }
}

/// One connection's orders, from one session to the next.
struct Desk<'a> {
    clerk: Clerk<'a>,
    /// Each with the time that it was due.
    in_flight: VecDeque<(Duration, Order)>,
    latencies: Latencies,
}

/// Sends one connection's orders until the night stops, then waits for those in flight.
pub async fn run(
    history: &History,
    connection: u32,
    leader: &Leader,
    mut session: Session<Pipeline>,
) -> Result<Latencies> {
    let mut desk =
        Desk { clerk: Clerk::new(history, connection)?, in_flight: VecDeque::new(), latencies: no_latencies() };
    history.sleep_until(Duration::ZERO).await;
    while leader.attempt(session, |pipeline| desk.send(pipeline)).await?.is_none() {
        let committed = leader.insist(|primary| desk.count_committed(primary)).await?;
        desk.acknowledge(committed)?;
        session = connect(leader, history.args.recycle_orders.is_some()).await?;
    }
    Ok(desk.latencies)
}

pub async fn connect(leader: &Leader, recycles: bool) -> Result<Session<Pipeline>> {
    leader.open(|host| async move { Pipeline::connect(&host, recycles).await }).await
}

impl Desk<'_> {
    /// Begins with the orders that the last session left uncommitted.
    async fn send(&mut self, mut pipeline: Pipeline) -> Result<()> {
        let history = self.clerk.history;
        let in_flight_max = history.args.pipeline as usize;
        self.in_flight.iter().try_for_each(|(_, order)| pipeline.queue(order))?;
        loop {
            let Desk { clerk, in_flight, .. } = self;
            let (now, running) = (history.now(), history.is_running());
            while running && in_flight.len() < in_flight_max && clerk.next_due(now) <= now {
                let (due, order) = (clerk.next_due(now), clerk.take_order());
                history.sending_order(history.layout.branch_of(order.customer), order.amount);
                pipeline.queue(&order)?;
                in_flight.push_back((due, order));
            }
            if !running && in_flight.is_empty() {
                return Ok(());
            }
            // At a very low rate the next order may be minutes away, and the night must not wait for it to stop.
            let wake = clerk.next_due(now).min(now + Duration::from_secs(1));
            let finished = tokio::select! {
                biased;
                finished = pipeline.exchange() => finished?,
                () = history.sleep_until(wake), if running && in_flight.len() < in_flight_max => 0,
            };
            self.acknowledge(finished)?;
        }
    }

    fn acknowledge(&mut self, count: usize) -> Result<()> {
        let history = self.clerk.history;
        for _ in 0..count {
            let (due, order) = self.in_flight.pop_front().context("a reply came that nothing had asked for")?;
            history.order_acknowledged(history.layout.branch_of(order.customer), order.amount);
            self.latencies[history.period(due)].record((history.now() - due).as_micros() as u64)?;
        }
        Ok(())
    }

    /// How many of the orders in flight had committed when their session was lost. A session commits in order, so the
    /// last one that is there tells; the closing totals would show a gap. Keys may be recycled, but notes are unique.
    async fn count_committed(&self, primary: Client) -> Result<usize> {
        for (index, (_, Order { key, note, .. })) in self.in_flight.iter().enumerate().rev() {
            let sql = format!("SELECT id FROM tidewater_orders WHERE id = {key} AND note = '{note}'");
            if !select(&primary, &sql).await?.concat().is_empty() {
                return Ok(index + 1);
            }
        }
        Ok(0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn keys(history: &History, connection: u32) -> BTreeSet<i64> {
        let mut clerk = Clerk::new(history, connection).unwrap();
        let mut keys = BTreeSet::new();
        for _ in 0..5_000 {
            let order = clerk.take_order();
            keys.insert(order.key);
            assert!(keys.contains(&order.earlier));
        }
        keys
    }

    #[test]
    fn connections_never_share_a_key_and_recycling_bounds_them() {
        let mut history = History::example();
        assert_eq!(keys(&history, 0).union(&keys(&history, 1)).count(), 10_000);
        history.args.recycle_orders = Some(history.args.connections * 128);
        assert_eq!(keys(&history, 0).union(&keys(&history, 1)).count(), 2 * 128);
    }

    #[test]
    fn an_order_is_due_by_its_number_however_late_the_clock() {
        let history = History::example();
        let mut clerk = Clerk::new(&history, 6).unwrap();
        clerk.take_order();
        assert_eq!(clerk.next_due(Duration::from_secs(60)), Duration::from_millis(7));
    }
}
