//! A replica watches every upstream on its list, and each tells it ten times a second how far it is.
//! So the replica knows, before it needs to, which of them it could turn to.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_env::{Clock, Moment};
use freshet_net::peer::{Broken, Link, Message, ProgressReport, STALE_AFTER};
use freshet_types::Lsn;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::send::while_served;
use super::{LISTENING_INTERVAL, listen};
use crate::Stream;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const _: () = assert!(REPORT_INTERVAL.as_millis() <= 250, "a withdrawal waits for the next report");
/// A report that has been on its way for more pings than this cannot be dated.
const PINGS_REMEMBERED_MAX: usize = 64;

impl Stream {
    /// As a decoder gives it.
    pub fn progress_report(&self) -> ProgressReport {
        let term_start = self.tip().term.map_or(Lsn::ZERO, |term| term.start);
        ProgressReport {
            commits: *self.watch_released().borrow(),
            spools: self.spool_table().spooled(),
            term_start,
            ..ProgressReport::default()
        }
    }
}

/// Answers a replica's watch, for as long as the stream is served.
pub async fn send_progress_reports(
    stream: &Stream,
    link: &mut Link,
    take: impl Fn() -> ProgressReport,
) -> Result<(), Broken> {
    let report = |pings| Message::ProgressReport(ProgressReport { pings, ..take() });
    while_served(stream, send_reports(link, report)).await
}

/// Answers a watch of any kind, until the watcher is gone. `take` is told how many pings have come.
pub async fn send_reports(link: &mut Link, take: impl Fn(u64) -> Message) -> Result<(), Broken> {
    let pings = AtomicU64::new(0);
    let sending = async {
        loop {
            link.sender.send(&take(pings.load(Relaxed))).await?;
            sleep(REPORT_INTERVAL).await;
        }
    };
    tokio::select! {
        ended = sending => ended,
        ended = listen(&mut link.receiver, |_| _ = pings.fetch_add(1, Relaxed)) => ended,
    }
}

/// Passes on the reports of a link that has asked for a watch. With each, `hear` gets a moment before
/// which the report cannot have been made, if one is known.
pub async fn hear_reports(
    clock: &dyn Clock,
    mut link: Link,
    hear: impl Fn(ProgressReport, Option<Moment>),
) -> Result<Infallible, Broken> {
    // Each ping's number, and when it was sent. The latest is first.
    let sent = Mutex::new(VecDeque::<(u64, Moment)>::new());
    let hearing = async {
        loop {
            match link.receiver.receive(STALE_AFTER).await? {
                Message::ProgressReport(report) => {
                    let ping = sent.lock().iter().find(|&&(number, _)| number == report.pings).copied();
                    hear(report, ping.map(|(_, sent_at)| sent_at));
                }
                other => return Err(Broken::unexpected(&other)),
            }
        }
    };
    let pinging = async {
        let mut number = 0;
        loop {
            number += 1;
            sent.lock().push_front((number, clock.moment()));
            sent.lock().truncate(PINGS_REMEMBERED_MAX);
            link.sender.send(&Message::Ping).await?;
            sleep(LISTENING_INTERVAL).await;
        }
    };
    tokio::select! {
        ended = hearing => ended,
        ended = pinging => ended,
    }
}
