//! A replica watches every upstream on its list, and each tells it ten times a second how far it is.
//! So the replica knows, before it needs to, which of them it could turn to.

use std::time::Duration;

use freshet_net::peer::{Broken, Link, Message, Pulse};
use freshet_types::Lsn;
use tokio::time::sleep;

use super::listen;
use crate::Stream;

const PULSE_INTERVAL: Duration = Duration::from_millis(100);

impl Stream {
    /// As a decoder gives it.
    pub fn pulse(&self) -> Pulse {
        Pulse { commits: *self.watch_released().borrow(), spools: self.ledger().spooled(), ..Pulse::default() }
    }
}

/// Answers a watch, until there is no more pulse to take. `on_secured` hears the follower's [`Stream::secured`].
pub async fn send_pulses(
    link: &mut Link,
    take: impl Fn() -> Option<Pulse>,
    on_secured: impl Fn(Lsn),
) -> Result<(), Broken> {
    let hear = |message| {
        if let Message::Position(secured) = message {
            on_secured(secured);
        }
    };
    let sending = async {
        while let Some(pulse) = take() {
            link.sender.send(&Message::Pulse(pulse)).await?;
            sleep(PULSE_INTERVAL).await;
        }
        Err(Broken::Peer("it is stopping, or filling itself again".into()))
    };
    tokio::select! {
        ended = sending => ended,
        ended = listen(&mut link.receiver, hear) => ended,
    }
}
