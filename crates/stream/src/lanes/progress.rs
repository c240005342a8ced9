//! A replica watches every upstream on its list, and each tells it ten times a second how far it is.
//! So the replica knows, before it needs to, which of them it could turn to.

use std::time::Duration;

use freshet_net::peer::{Broken, Link, Message, ProgressReport};
use freshet_types::Lsn;
use tokio::time::sleep;

use super::listen;
use crate::Stream;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

impl Stream {
    /// As a decoder gives it.
    pub fn progress_report(&self) -> ProgressReport {
        ProgressReport {
            commits: *self.watch_released().borrow(),
            spools: self.spool_table().spooled(),
            ..ProgressReport::default()
        }
    }
}

/// Answers a watch, until there is no more to report. `on_secured` hears the follower's [`Stream::secured`].
pub async fn send_progress_reports(
    link: &mut Link,
    take: impl Fn() -> Option<ProgressReport>,
    on_secured: impl Fn(Lsn),
) -> Result<(), Broken> {
    let hear = |message| {
        if let Message::Position(secured) = message {
            on_secured(secured);
        }
    };
    let sending = async {
        while let Some(report) = take() {
            link.sender.send(&Message::ProgressReport(report)).await?;
            sleep(REPORT_INTERVAL).await;
        }
        Err(Broken::Peer("it is stopping, or filling itself again".into()))
    };
    tokio::select! {
        ended = sending => ended,
        ended = listen(&mut link.receiver, hear) => ended,
    }
}
