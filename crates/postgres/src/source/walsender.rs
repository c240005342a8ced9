//! The replication connection, once it streams. Reports go out on a timer of their own, so the sender
//! never takes us for dead, however long the messages that we have read must wait.

use std::convert::Infallible;

use bytes::{BufMut, Bytes};
use freshet_log::Env;
use freshet_types::{Bookmark, Lsn, Timestamp};
use postgres_protocol::message::frontend::CopyData;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::Connection;
use super::prober::PERIOD;
use super::wire::SILENCE_MAX;
use crate::{Interruption, Result};

/// Passes on the sender's messages, as many at a time as have arrived, and confirms what is `durable`.
///
/// Until that moves, the slot stays at `start`. What an earlier session left may be of another history than this
/// source's, and a slot that is confirmed can no longer be asked.
pub(crate) async fn run(
    env: &Env,
    mut connection: Connection,
    start: Lsn,
    messages: mpsc::Sender<Vec<Bytes>>,
    durable: watch::Receiver<Bookmark>,
) -> Result<Infallible> {
    let (mut report_due, mut heard) = (Instant::now(), Instant::now());
    let inherited = durable.borrow().passed;
    loop {
        tokio::select! {
            biased;
            () = sleep_until(report_due) => {
                let confirmed = Some(durable.borrow().passed).filter(|&it| it != inherited).unwrap_or(start);
                report(&mut connection, confirmed, env.clock.now()).await?;
                report_due = Instant::now() + PERIOD;
                if messages.capacity() == 0 {
                    heard = Instant::now();
                } else if heard.elapsed() > 2 * SILENCE_MAX {
                    return Err(Interruption::Reconnect("its sender has gone silent".into()));
                }
            }
            passed_on = pass_on(&mut connection, &messages) => {
                passed_on?;
                heard = Instant::now();
            }
        }
    }
}

/// Loses nothing if it is cancelled.
async fn pass_on(connection: &mut Connection, messages: &mpsc::Sender<Vec<Bytes>>) -> Result<()> {
    // Whoever took the messages has stopped, and it is their reason that must end the session.
    let Ok(room) = messages.reserve().await else { return std::future::pending().await };
    let (mut next, mut arrived) = (Some(connection.receive().await?), Vec::new());
    while let Some((tag, body)) = next {
        match tag {
            b'd' => arrived.push(body),
            b'c' | b'C' => return Err(Interruption::Reconnect("it is shutting down".into())),
            _ => {}
        }
        next = connection.buffered()?;
    }
    room.send(arrived);
    Ok(())
}

/// It asks for a keepalive in return, which says how far the sender has read when it has nothing to send.
async fn report(connection: &mut Connection, confirmed: Lsn, now: Timestamp) -> Result<()> {
    const MICROS_TO_2000: u64 = 946_684_800_000_000;
    const PLEASE_REPLY: u8 = 1;
    let mut status = vec![b'r'];
    [confirmed.0, confirmed.0, confirmed.0, now.0.saturating_sub(MICROS_TO_2000)]
        .into_iter()
        .for_each(|field| status.put_u64(field));
    status.push(PLEASE_REPLY);
    connection.send(|out| CopyData::new(&status[..]).map(|data| data.write(out))).await
}
