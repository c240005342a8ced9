//! The signals that ask a process to stop.

use std::io;

use tokio::signal::unix::{Signal, SignalKind, signal};

/// Once this exists, SIGTERM and SIGINT no longer end the process: its holder must.
pub struct StopSignals(Vec<Signal>);

impl StopSignals {
    pub fn catch() -> io::Result<StopSignals> {
        Ok(StopSignals(vec![signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]))
    }

    /// Also when the terminal closes, for a command that would otherwise leave processes behind.
    pub fn and_hangup(mut self) -> io::Result<StopSignals> {
        self.0.push(signal(SignalKind::hangup())?);
        Ok(self)
    }

    pub async fn received(&mut self) {
        futures::future::select_all(self.0.iter_mut().map(|signal| Box::pin(signal.recv()))).await;
    }
}
