//! Measures lag: a tiny commit every 5 ms on the source, and a poll for it on each replica.

use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tokio_postgres::Client;

use super::run::Run;
use crate::lag::Beat;
use crate::node::{Node, RETRY_PAUSE};

const BEAT_EVERY: Duration = Duration::from_millis(5);
const POLL_EVERY: Duration = Duration::from_millis(2);

/// The beats that have been written. A beat's number says when it was due.
#[derive(Default)]
pub struct Heartbeat {
    sent: Mutex<Vec<Beat>>,
    pub acknowledged: Mutex<Vec<Beat>>,
}

impl Heartbeat {
    /// Beats until the run is over.
    pub async fn keep_beating(&self, run: &Run) -> Result<()> {
        let beat_on = |primary| async move {
            while !run.is_over() {
                self.beat(run, &primary).await?;
            }
            Ok(())
        };
        run.primary.insist(beat_on).await
    }

    /// Writes the next beat once it is due, and returns its number. Those that a stall has missed are skipped.
    pub async fn beat(&self, run: &Run, primary: &Client) -> Result<i64> {
        let next = self.sent.lock().last().map_or(1, |beat| beat.number + 1);
        run.sleep_until(BEAT_EVERY * next as u32).await;
        let number = next.max((run.now().as_micros() / BEAT_EVERY.as_micros()) as i64);
        self.sent.lock().push(Beat { number, at: run.now() });
        primary.batch_execute(&format!("UPDATE shop.heartbeat SET beat = {number} WHERE id = 1")).await?;
        self.acknowledged.lock().push(Beat { number, at: run.now() });
        Ok(number)
    }

    /// Every beat that fell due until `end`, skipped or not, and when.
    pub fn due(end: Duration) -> Vec<Beat> {
        let beat = |number: u32| Beat { number: number.into(), at: BEAT_EVERY * number };
        (1..).map(beat).take_while(|beat| beat.at <= end).collect()
    }

    fn sent_at(&self, number: i64) -> Option<Duration> {
        let sent = self.sent.lock();
        sent.binary_search_by_key(&number, |beat| beat.number).ok().map(|index| sent[index].at)
    }
}

/// The beats that one replica has shown.
#[derive(Default)]
pub struct Sightings(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    beats: Vec<Beat>,
    /// When the last of them was sent.
    horizon: Duration,
}

impl Sightings {
    /// From now on, the replica must show every write that was acknowledged before this time.
    pub fn horizon(&self) -> Duration {
        self.0.lock().horizon
    }

    pub fn beats(&self) -> Vec<Beat> {
        self.0.lock().beats.clone()
    }

    pub fn last_number(&self) -> i64 {
        self.0.lock().beats.last().map_or(0, |beat| beat.number)
    }

    /// Polls for ever. A replica that does not answer shows no new beat, and so lags.
    pub async fn watch(&self, run: &Run, heartbeat: &Heartbeat, replica: &Node, note_error: impl Fn(&anyhow::Error)) {
        while let Err(error) = self.poll(run, heartbeat, replica).await {
            note_error(&error);
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn poll(&self, run: &Run, heartbeat: &Heartbeat, replica: &Node) -> Result<()> {
        let client = replica.connect().await?;
        let read = client.prepare("SELECT beat FROM shop.heartbeat WHERE id = 1").await?;
        let mut ticks = interval(POLL_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            let rows = client.query(&read, &[]).await?;
            let [row] = &rows[..] else {
                run.note_wrong(format!("{replica} showed {} rows for the heartbeat", rows.len()));
                continue;
            };
            let number = row.try_get(0)?;
            let last = self.last_number();
            match heartbeat.sent_at(number) {
                _ if number == last => {}
                Some(sent_at) if number > last => {
                    let mut seen = self.0.lock();
                    seen.beats.push(Beat { number, at: run.now() });
                    seen.horizon = sent_at;
                }
                _ => run.note_wrong(format!("{replica} showed heartbeat {number} after {last}")),
            }
        }
    }
}
