//! What the mirror lacks, and why, for `status`.

use parking_lot::Mutex;

const GAPS_LISTED_MAX: usize = 8;
/// The source's messages may quote anything.
const REASON_CHARS_MAX: usize = 300;

#[derive(Default)]
pub(crate) struct MirrorTrouble {
    /// Why the last reading did not end.
    failure: Mutex<Option<String>>,
    /// Of the last that did.
    gaps: Mutex<Gaps>,
}

#[derive(Default)]
pub(super) struct Gaps {
    listed: Vec<String>,
    unlisted: usize,
}

impl Gaps {
    pub fn is_empty(&self) -> bool {
        self.listed.is_empty()
    }

    /// Adds those of another shard.
    pub fn extend(&mut self, other: &Gaps) {
        let new: Vec<_> = other.listed.iter().filter(|line| !self.listed.contains(line)).cloned().collect();
        self.listed.extend(new);
        self.unlisted += other.unlisted + self.listed.len().saturating_sub(GAPS_LISTED_MAX);
        self.listed.truncate(GAPS_LISTED_MAX);
    }

    pub fn add(&mut self, what: &str, why: &str) {
        match self.listed.len() < GAPS_LISTED_MAX {
            true => self.listed.push(format!("the mirror of the catalog lacks {what}: {why:.REASON_CHARS_MAX$}")),
            false => self.unlisted += 1,
        }
    }
}

impl MirrorTrouble {
    pub(super) fn note_failure(&self, why: &str) {
        *self.failure.lock() = Some(format!(
            "the catalog cannot be mirrored, so queries of it, and of views that have changed, may fail: {why:.REASON_CHARS_MAX$}"
        ));
    }

    pub(super) fn note_reading(&self, gaps: Gaps) {
        *self.failure.lock() = None;
        *self.gaps.lock() = gaps;
    }

    pub fn lines(&self) -> Vec<String> {
        let failure = self.failure.lock().clone();
        let gaps = self.gaps.lock();
        let more = (gaps.unlisted > 0).then(|| format!("the mirror of the catalog lacks {} more", gaps.unlisted));
        failure.into_iter().chain(gaps.listed.iter().cloned()).chain(more).collect()
    }
}
