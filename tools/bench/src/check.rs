//! What must hold in every prefix of the commit order, and so in every answer from a replica.
//!
//! An answer is read from one snapshot, together with that snapshot's heartbeat and markers. Those place it in the
//! commit order, and the history says what must and may have happened by then.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Result, ensure};

use crate::history::History;

/// How far through the commit order a snapshot, or a replica, is known to be.
#[derive(Clone)]
pub struct Shown {
    pub beat: i64,
    /// The jobs whose markers show.
    pub jobs: BTreeSet<usize>,
}

impl Shown {
    pub fn include(&mut self, beat: i64, jobs: impl IntoIterator<Item = usize>) {
        self.beat = self.beat.max(beat);
        self.jobs.extend(jobs);
    }
}

#[derive(Clone)]
pub enum Figures {
    /// A branch's money, as its customers' balances and as its orders' amounts.
    Sales { branch: usize, balances: i64, amounts: i64 },
    /// A range of invoices, and which of them bear tonight's number.
    Billing { keys: Range<i64>, rows: i64, text_bytes: i64, rewritten: Fingerprint },
}

/// Sums that tell one set of keys from another.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Fingerprint(pub [i64; 3]);

impl Fingerprint {
    /// The same sums in SQL, over the invoices rewritten on `night`.
    pub fn sums(night: i64) -> [String; 3] {
        ["1", "id", "id % 1013 * (id % 991)"]
            .map(|term| format!("sum(CASE WHEN night = {night} THEN {term} ELSE 0 END)"))
    }

    pub fn of(keys: impl IntoIterator<Item = i64>) -> Fingerprint {
        let add = |[count, sum, spread]: [i64; 3], key| [count + 1, sum + key, spread + key % 1013 * (key % 991)];
        Fingerprint(keys.into_iter().fold([0; 3], add))
    }
}

/// `before` is the highest beat that the replica had shown before it was asked.
pub fn beat(history: &History, before: i64, beat: i64) -> Result<()> {
    ensure!(beat >= before, "it went back in time, from heartbeat {before} to {beat}");
    ensure!(beat <= history.beat_sent(), "it shows heartbeat {beat}, which has not been sent");
    Ok(())
}

/// `before` is all that the replica had shown before it was asked.
pub fn answer(history: &History, before: &Shown, snapshot: &Shown, figures: &Figures) -> Result<()> {
    beat(history, before.beat, snapshot.beat)?;
    markers(history, before, snapshot)?;
    match figures {
        &Figures::Sales { branch, balances, amounts } => {
            ensure!(balances == amounts, "branch {branch}'s customers owe {balances} for orders worth {amounts}");
            let possible = history.possible_takings(branch, snapshot.beat);
            ensure!(
                possible.contains(&amounts),
                "branch {branch} has taken {amounts}, but the commits up to its heartbeat allow only {possible:?}"
            );
        }
        Figures::Billing { keys, rows, text_bytes, rewritten } => {
            ensure!(*rows == keys.end - keys.start, "it has {rows} rows for invoices {keys:?}");
            ensure!(
                *text_bytes == rows * history.layout.text_bytes,
                "invoices {keys:?} hold {text_bytes} bytes of text"
            );
            let planned = Fingerprint::of(snapshot.jobs.iter().flat_map(|&job| history.jobs[job].plan.rewritten(keys)));
            ensure!(
                *rewritten == planned,
                "the wrong invoices of {keys:?} are rewritten: {} of them, where the jobs whose markers show kept {}",
                rewritten.0[0],
                planned.0[0]
            );
        }
    }
    Ok(())
}

fn markers(history: &History, before: &Shown, snapshot: &Shown) -> Result<()> {
    for &index in &snapshot.jobs {
        let commit_sent = history.jobs.get(index).is_some_and(|job| job.commit_sent.load(SeqCst));
        ensure!(commit_sent, "it shows job {index}, whose COMMIT has not been sent");
    }
    for (index, job) in history.jobs.iter().enumerate().filter(|(index, _)| !snapshot.jobs.contains(index)) {
        ensure!(!before.jobs.contains(&index), "it went back in time, to before job {index}");
        let overtaken = job.committed.get().is_some_and(|commit| snapshot.beat > commit.beat_sent);
        ensure!(!overtaken, "it shows heartbeat {} but not job {index}, which committed earlier", snapshot.beat);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::history::Commit;

    /// Branch 3 takes 50; beat 1020 is sent; job 0 commits; beat 1021 and an order of 7 are sent. Job 1 stays open.
    fn story() -> History {
        let history = History::example();
        history.sending_order(3, 50);
        history.order_acknowledged(3, 50);
        history.sending_beat(1020);
        history.jobs[0].commit_sent.store(true, SeqCst);
        history.jobs[0].committed.get_or_init(|| Commit { acknowledged: Duration::ZERO, beat_sent: 1020 });
        history.sending_beat(1021);
        history.sending_order(3, 7);
        history
    }

    fn shown(beat: i64, jobs: &[usize]) -> Shown {
        Shown { beat, jobs: jobs.iter().copied().collect() }
    }

    fn sales(balances: i64, amounts: i64) -> Figures {
        Figures::Sales { branch: 3, balances, amounts }
    }

    fn billing(rewritten: impl IntoIterator<Item = i64>) -> Figures {
        Figures::Billing { keys: 1..201, rows: 200, text_bytes: 2000, rewritten: Fingerprint::of(rewritten) }
    }

    fn kept_by(job: usize) -> Vec<i64> {
        story().jobs[job].plan.rewritten(&(1..201)).collect()
    }

    #[track_caller]
    fn refused(snapshot: Shown, figures: Figures, reason: &str) {
        let error = answer(&story(), &shown(1000, &[]), &snapshot, &figures).unwrap_err().to_string();
        assert!(error.contains(reason), "{error}");
    }

    #[test]
    fn every_prefix_of_the_commit_order_passes() {
        for (snapshot, figures) in [
            (shown(1000, &[]), sales(0, 0)),
            (shown(1000, &[]), sales(50, 50)),
            (shown(1020, &[]), billing([])),
            (shown(1020, &[0]), billing(kept_by(0))),
            (shown(1021, &[0]), sales(50, 50)),
            (shown(1021, &[0]), sales(57, 57)),
        ] {
            answer(&story(), &shown(1000, &[]), &snapshot, &figures).unwrap();
        }
    }

    #[test]
    fn a_torn_lost_or_doubled_order_fails() {
        refused(shown(1020, &[]), sales(50, 57), "owe 50 for orders worth 57");
        refused(shown(1020, &[]), sales(0, 0), "allow only 50..=57");
        refused(shown(1020, &[]), sales(100, 100), "allow only 50..=57");
    }

    #[test]
    fn a_job_that_shows_early_late_or_in_part_fails() {
        refused(shown(1020, &[1]), billing(kept_by(1)), "COMMIT has not been sent");
        refused(shown(1021, &[]), billing([]), "committed earlier");
        refused(shown(1020, &[]), billing(kept_by(0)), "wrong invoices");
        refused(shown(1020, &[0]), billing([]), "wrong invoices");
        refused(shown(1020, &[0]), billing(kept_by(0).split_off(1)), "wrong invoices");
    }

    #[test]
    fn a_rolled_back_savepoint_that_shows_fails_even_if_the_count_is_right() {
        refused(shown(1020, &[0]), billing(1..=100), "100 of them, where the jobs whose markers show kept 90");
        refused(shown(1020, &[0]), billing(1..=90), "wrong invoices");
    }

    #[test]
    fn a_missing_row_or_cut_text_fails() {
        let invoices =
            |rows, text_bytes| Figures::Billing { keys: 1..11, rows, text_bytes, rewritten: Fingerprint::of([]) };
        refused(shown(1000, &[]), invoices(9, 90), "has 9 rows");
        refused(shown(1000, &[]), invoices(10, 99), "99 bytes of text");
    }

    #[test]
    fn going_back_in_time_or_ahead_of_it_fails() {
        refused(shown(999, &[]), sales(0, 0), "back in time");
        refused(shown(1022, &[0]), sales(50, 50), "has not been sent");
        let error = answer(&story(), &shown(1020, &[0]), &shown(1020, &[]), &billing([])).unwrap_err();
        assert!(error.to_string().contains("to before job 0"));
    }
}
