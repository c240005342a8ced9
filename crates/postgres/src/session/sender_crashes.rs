//! Keeps a logical sender that crashes from being started at the same place again and again. PostgreSQL ends every
//! session when one of its processes crashes, so each try is an outage of the source.
//!
//! A dead sender says nothing, and nor does a broken link. But crash recovery resets the server's statistics. So each
//! start of a sender looks whether the source has crashed since the last, and whether that one had got through the
//! WAL which it found. If not, it may have died where the one before it did.
//!
//! ```text
//! start, crash, start, crash before the WAL's end → a new slot and a copy → the same again → no sender until a restart
//! ```

use std::time::Duration;

use freshet_types::Lsn;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::connection::{Connection, wal};
use crate::{Interruption, Result};

/// A crash that the postmaster has outlived was that of one process. With `restart_after_crash = off` it looks like a
/// failure of the machine, which is seldom our doing, and so weighs less.
const WEIGHT_OF_CRASH: u32 = 2;
const WEIGHT_OF_RESTART: u32 = 1;
const WEIGHT_MAX: u32 = 4;
/// If the crashes are back this soon after a new slot, another would not help either.
const RELAPSE_WITHIN: Duration = Duration::from_secs(24 * 3600);

/// The source as a sender is about to start.
#[derive(Clone)]
pub(super) struct ServerRun {
    postmaster_start: String,
    /// `None` if we may not ask.
    statistics_reset: Option<String>,
    flushed: Lsn,
}

impl ServerRun {
    pub async fn find(sql: &mut Connection) -> Result<ServerRun> {
        let query = format!("SELECT json_build_array(pg_postmaster_start_time(), {})", wal::FLUSHED);
        let reset = "SELECT coalesce(to_json(pg_stat_get_bgwriter_stat_reset_time()), 'null')";
        let ([(postmaster_start, flushed)], statistics_reset): ([(String, String); 1], _) =
            sql.ask_each_and_try(&query, reset).await?;
        Ok(ServerRun {
            postmaster_start,
            statistics_reset: statistics_reset.unwrap_or_default(),
            flushed: flushed.parse()?,
        })
    }
}

/// What the senders of one run of the decoder have met.
#[derive(Default)]
pub(super) struct SenderCrashes(Mutex<Record>);

#[derive(Default)]
struct Record {
    /// At the last sender's start.
    last: Option<ServerRun>,
    /// Of the crashes since a sender last got through the WAL that it found.
    weight: u32,
    slot_given_up_at: Option<Instant>,
    has_relapsed: bool,
}

impl SenderCrashes {
    /// Fails if no sender may start where the stream has `passed` the source's WAL.
    pub fn admit(&self, now: ServerRun, passed: Lsn) -> Result<()> {
        let mut record = self.0.lock();
        if let Some(last) = record.last.replace(now.clone()) {
            if passed >= last.flushed {
                record.weight = 0;
            }
            record.weight += match last.postmaster_start == now.postmaster_start {
                _ if last.statistics_reset == now.statistics_reset => 0,
                true => WEIGHT_OF_CRASH,
                false => WEIGHT_OF_RESTART,
            };
        }
        if record.weight >= WEIGHT_MAX {
            (record.last, record.weight) = (None, 0);
            let earlier = record.slot_given_up_at.replace(Instant::now());
            record.has_relapsed |= earlier.is_some_and(|at| at.elapsed() < RELAPSE_WITHIN);
            if !record.has_relapsed {
                return Err(Interruption::Recopy(format!("it crashes whenever its sender starts from {passed}")));
            }
        }
        if record.has_relapsed {
            let advice = "it keeps crashing while its sender runs, even on a new slot; \
                          find the cause in its log or give --read wal, and restart the decoder";
            return Err(Interruption::Setup(advice.into()));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The letter for what becomes of each start: the postmaster's run, the crashes so far, the WAL's end and our place.
    fn outcomes(starts: &[(u32, u32, u64, u64)]) -> String {
        let crashes = SenderCrashes::default();
        let outcome = |&(run, reset, flushed, passed): &(u32, u32, u64, u64)| {
            let (postmaster_start, statistics_reset) = (run.to_string(), Some(reset.to_string()));
            match crashes.admit(ServerRun { postmaster_start, statistics_reset, flushed: Lsn(flushed) }, Lsn(passed)) {
                Ok(()) => '.',
                Err(Interruption::Recopy(_)) => 'C',
                Err(_) => 'S',
            }
        };
        starts.iter().map(outcome).collect()
    }

    #[test]
    fn a_sender_that_crashes_twice_gets_a_new_slot_once() {
        let first = [(0, 0, 10, 10), (0, 1, 20, 14), (0, 2, 21, 15)];
        let second = [(0, 2, 30, 30), (0, 3, 40, 35), (0, 4, 41, 35), (0, 4, 42, 35)];
        assert_eq!(outcomes(&[&first[..], &second].concat()), "..C..SS");
    }

    #[test]
    fn lost_links_and_crashes_that_the_stream_gets_past_cost_nothing() {
        assert_eq!(outcomes(&[(0, 0, 10, 5); 6]), "......");
        assert_eq!(outcomes(&Vec::from_iter((1..7).map(|it| (0, it, u64::from(it) + 1, it.into())))), "......");
    }

    #[test]
    fn restarts_of_the_whole_server_count_for_half() {
        assert_eq!(outcomes(&Vec::from_iter((0..5).map(|it| (it, it, 10, 5)))), "....C");
    }
}
