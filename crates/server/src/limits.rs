//! What one client may take of a node.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub connections_max: usize,
    /// From the moment that a connection is accepted.
    pub login_timeout: Duration,
    /// How long a client may take none of the replies that are waiting for it.
    pub send_timeout: Duration,
    /// What a session has until it sets its own. Zero is no limit.
    pub statement_timeout: Duration,
    /// The same.
    pub idle_in_transaction_timeout: Duration,
    /// What a session has for `max_source_silence` until it sets its own. Zero is no bound.
    pub source_silence_max: Duration,
}

impl Default for Limits {
    /// A job may run for hours, and an analytical query hold its snapshot as long, so neither is limited.
    fn default() -> Limits {
        Limits {
            connections_max: 4096,
            login_timeout: Duration::from_secs(20),
            send_timeout: Duration::from_secs(5 * 60),
            statement_timeout: Duration::ZERO,
            idle_in_transaction_timeout: Duration::ZERO,
            source_silence_max: Duration::ZERO,
        }
    }
}

impl Limits {
    /// The timeouts that are set, as though the client had asked for them. So they overrule a source's defaults.
    pub(super) fn settings(&self) -> Vec<(String, String)> {
        let timeouts = [
            ("statement_timeout", self.statement_timeout),
            ("idle_in_transaction_session_timeout", self.idle_in_transaction_timeout),
            ("max_source_silence", self.source_silence_max),
        ];
        let millis = |timeout: Duration| timeout.as_micros().div_ceil(1000).min(i32::MAX as u128);
        let set = timeouts.into_iter().filter(|(_, timeout)| !timeout.is_zero());
        set.map(|(name, timeout)| (name.to_owned(), millis(timeout).to_string())).collect()
    }
}
