//! Tells the node how far the copy of all tables has come, and how long the rest may take.

use std::time::Duration;

use freshet_net::status::CopyProgress;
use freshet_translate::Translator;
use tokio::time::Instant;

use super::Phase;
use super::table_copies::TableCopies;

/// Adding up the progress takes a look at every table that waits.
const PERIOD: Duration = Duration::from_millis(50);
/// A shorter time says little about the speed.
const MEASURED_MIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct CopyMeter {
    /// When this session first knew the size, and how much had been copied by then.
    first: Option<(Instant, u64)>,
    read_at: Option<Instant>,
}

impl CopyMeter {
    /// The session's phase, if it is time to tell that again.
    pub fn read(&mut self, copies: &TableCopies, translator: &Translator) -> Option<Phase> {
        if translator.log.catalog().copy_of_all.is_none() {
            return Some(Phase::Streaming);
        }
        let now = Instant::now();
        if self.read_at.is_some_and(|at| now < at + PERIOD) {
            return None;
        }
        let progress @ CopyProgress { copied_bytes, total_bytes } = copies.progress(translator)?;
        self.read_at = Some(now + now.elapsed() * 20);
        self.first = self.first.or((total_bytes > 0).then_some((now, copied_bytes)));
        let measured = self.first.filter(|&(at, bytes)| now > at + MEASURED_MIN && copied_bytes > bytes);
        let time_left = measured.and_then(|(at, bytes)| {
            let times_as_long = total_bytes.saturating_sub(copied_bytes) as f64 / (copied_bytes - bytes) as f64;
            Duration::try_from_secs_f64((now - at).as_secs_f64() * times_as_long).ok()
        });
        Some(Phase::Copying { progress, time_left, awaited: copies.awaited() })
    }
}
