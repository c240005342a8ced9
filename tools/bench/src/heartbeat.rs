//! The heartbeat: a tiny commit every 5 ms, whose arrival on a replica marks how far through the commit order it is.
//!
//! A beat's number says when it was due. If the primary stalls, the beats due meanwhile are skipped, and the next one
//! stands in for them; so the stall is not lost from the lag that counts from when a commit was due.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::timeout;
use tokio_postgres::Client;

use crate::history::History;
use crate::lag::Beat;
use crate::leader::{Leader, Session};
use crate::node::{only_row, select};

const BEAT_EVERY: Duration = Duration::from_millis(5);
pub const READ_BEAT: &str = "SELECT beat FROM tidewater_heartbeat WHERE id = 1";

/// When the beat numbered `number` is due.
pub fn due(history: &History, number: i64) -> Duration {
    BEAT_EVERY * (number - history.opening_beat) as u32
}

pub async fn read(client: &Client) -> Result<i64> {
    let [beat] = only_row(&select(client, READ_BEAT).await?.concat())?;
    Ok(beat)
}

pub async fn write(primary: &Client, number: i64, patience: Duration) -> Result<()> {
    let sql = format!("UPDATE tidewater_heartbeat SET beat = {number} WHERE id = 1");
    let answered = timeout(patience, primary.batch_execute(&sql)).await;
    Ok(answered.with_context(|| format!("the primary was silent for {patience:?} (--catch-up allows longer)"))??)
}

/// Beats until the night stops.
pub async fn run(history: &History, leader: &Leader, mut session: Session<Client>) -> Result<()> {
    while leader.attempt(session, |primary| beat(history, primary)).await?.is_none() {
        history.failovers.fetch_add(1, SeqCst);
        session = leader.connect().await?;
    }
    Ok(())
}

async fn beat(history: &History, primary: Client) -> Result<()> {
    while history.is_running() {
        history.sleep_until(due(history, history.beat_sent() + 1)).await;
        let number = history.opening_beat + (history.now().as_micros() / BEAT_EVERY.as_micros()) as i64;
        history.sending_beat(number);
        write(&primary, number, history.args.catch_up.0).await?;
        history.beats_acknowledged.lock().push(Beat { number, at: history.now() });
    }
    Ok(())
}
