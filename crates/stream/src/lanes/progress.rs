//! A replica watches every upstream on its list, and each tells it ten times a second how far it is.
//! So the replica knows, before it needs to, which of them it could turn to.

use std::time::Duration;

use freshet_net::peer::{Broken, Link, Message, ProgressReport};
use freshet_types::Lsn;
use tokio::time::sleep;

use super::listen;
use super::send::while_served;
use crate::Stream;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const _: () = assert!(REPORT_INTERVAL.as_millis() <= 250, "a withdrawal waits for the next report");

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
    while_served(stream, send_reports(link, || Message::ProgressReport(take()))).await
}

/// Answers a watch of any kind, until the watcher is gone.
pub async fn send_reports(link: &mut Link, take: impl Fn() -> Message) -> Result<(), Broken> {
    let sending = async {
        loop {
            link.sender.send(&take()).await?;
            sleep(REPORT_INTERVAL).await;
        }
    };
    tokio::select! {
        ended = sending => ended,
        ended = listen(&mut link.receiver, drop) => ended,
    }
}
