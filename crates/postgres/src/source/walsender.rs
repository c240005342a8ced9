//! The replication connection, once it streams. Reports go out on a timer of their own, so the sender
//! never takes us for dead, however long the messages that we have read must wait.

use std::convert::Infallible;

use bytes::BufMut;
use freshet_env::Env;
use freshet_types::{Lsn, SourcePosition, Timestamp};
use postgres_protocol::message::frontend::CopyData;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::Connection;
use super::gatherer::Gatherer;
use super::prober::PERIOD;
use super::wire::SILENCE_MAX;
use crate::{Interruption, Result};

/// Passes on the sender's messages, and confirms what is `durable`.
///
/// Until that moves, the slot stays at `start`. What an earlier session left may be of another history than this
/// source's, and a slot that is confirmed can no longer be asked.
pub(crate) async fn run(
    env: &Env,
    mut connection: Connection,
    start: Lsn,
    mut gatherer: Gatherer,
    durable: watch::Receiver<SourcePosition>,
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
                if gatherer.is_full() {
                    heard = Instant::now();
                } else if heard.elapsed() > 2 * SILENCE_MAX {
                    return Err(Interruption::Reconnect("its sender has gone silent".into()));
                }
            }
            stepped = gatherer.step(&mut connection) => {
                stepped?;
                heard = Instant::now();
            }
        }
    }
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
