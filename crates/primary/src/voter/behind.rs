//! A voter that is alone has no other to catch up from, and nor has one whose whole group is on old disks. So once it is
//! shown that its disk is behind, it stops: it answers nothing, deletes nothing, and says what to do. A file keeps it so through a restart.
//!
//! What shows it is a follower that holds commits which it lacks, or a call from a voter that has joined it since.
//! Unless it finds a leader at its start, it gives its decoders a moment to call, so that most often the log does not
//! fork at all. They show their replicas' tips too. A voter that has been followed notes that in a file, and then waits
//! much longer for the first call. If none comes it goes on, since a lost decoder must not stop writes for good.
//!
//! A restore gives commits up on purpose, and goes on at least [`RESTORE_GAP`] further. So the followers of the histories
//! that it has left stand before that leap, and prove nothing.
//!
//! One of several that is shown this before it takes part has forked nothing, and may only have asked the wrong voters. So it
//! goes on asking, and joins once it finds a leader or a log that goes so far.
//!
//! One that stands after a leap which this log lacks has followed a restored copy, as in a rehearsal. That stops no group
//! which has a leader, since its disks need have lost nothing.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use freshet_env::Env;
use freshet_log::control;
use freshet_store::Store;
use freshet_types::{Comparison, Fault, Lsn, Tip};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};

/// Far more than any node is ahead of another.
pub const RESTORE_GAP: u64 = 1 << 42;
/// A decoder that has no voter calls several times a second, but one call to a machine that was off may take longer.
const HEARING_MIN: Duration = Duration::from_millis(400);
const HEARING_MAX: Duration = Duration::from_secs(2);
/// For the first call to a voter that has had followers. After a power cut their machines may be the slower to start.
pub const KNOWN_FOLLOWER_WAIT: Duration = Duration::from_secs(30);
/// An empty control file, there from a follower's first call until one has been awaited in vain.
const FOLLOWED: &str = "followed";
/// For the replicas of a decoder that holds nothing itself to call it, and for it to call again.
const EMPTY_DECODER_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Followers {
    /// The furthest that any has said that it holds.
    furthest: watch::Sender<Option<Lsn>>,
    first_empty_call: OnceLock<Instant>,
}

impl Followers {
    pub fn hear_empty(&self) {
        self.first_empty_call.get_or_init(Instant::now);
    }

    pub fn furthest(&self) -> Option<Lsn> {
        *self.furthest.borrow()
    }

    pub fn hear(&self, tip: Tip) {
        self.furthest
            .send_if_modified(|furthest| std::mem::replace(furthest, (*furthest).max(Some(tip.lsn))).is_none());
    }

    /// Whether any has called, even one that holds nothing.
    pub fn has_any_called(&self) -> bool {
        self.furthest().is_some() || self.first_empty_call.get().is_some()
    }

    pub async fn await_calls(&self, listening_since: Instant) {
        sleep_until(listening_since + HEARING_MIN).await;
        let _ = timeout_at(listening_since + HEARING_MAX, self.furthest.subscribe().wait_for(Option::is_some)).await;
        if let Some(&called_at) = self.first_empty_call.get() {
            sleep_until(called_at + EMPTY_DECODER_WAIT).await;
        }
    }
}

/// All that had been committed when a follower showed `held` ends by `end`, unless the disks are behind. The error
/// says what they lack.
pub fn check_reaches(end: Lsn, held: Option<Lsn>) -> Result<(), String> {
    held.filter(|&held| held > end).map_or(Ok(()), |held| Err(lacks(held)))
}

/// As [`check_reaches`], for a voter whose store knows the log's history.
pub fn check_holds(store: &Store, end: Lsn, tip: Tip) -> Result<(), String> {
    let (applied, history) = (store.applied(), store.history());
    let bounds = Vec::from_iter(history.terms().iter().map(|term| term.start).chain([end]));
    let is_given_up = bounds.windows(2).any(|term| term[1] - term[0] > RESTORE_GAP && tip.lsn < term[1]);
    let is_forked = history.compare(applied, tip) == Comparison::Forked;
    if tip.lsn > end || is_forked && !is_given_up { Err(lacks(tip.lsn)) } else { Ok(()) }
}

/// The leap is counted from the copy's end, and this log may have gone on a little since.
pub fn is_of_a_restored_copy(end: Lsn, held: Lsn) -> bool {
    held - end > RESTORE_GAP / 2
}

fn lacks(held: Lsn) -> String {
    format!("a decoder or replica holds the log through {held}, with commits that it lacks")
}

pub fn of_the_group(why: &str) -> String {
    format!("{why}, as does its whole group")
}

pub fn advice(why: &str) -> String {
    format!(
        "this voter has stopped, since its disk is behind: {why}. Start it on its latest directory; or, if other voters \
         have the database, empty its directory and name them in --voters; or else run `freshet restore` on the node that \
         is furthest, or on this one to accept the loss. If this is the latest, and those nodes have followed an old copy, \
         empty them and start it once with --trust-disk"
    )
}

/// What the file keeps.
#[derive(Serialize, Deserialize)]
struct Finding {
    why: String,
    /// If the voter only waits for a log that goes this far.
    awaited: Option<Lsn>,
    /// The furthest position that any follower has shown.
    #[serde(default)]
    furthest: Option<Lsn>,
}

/// Fails as the voter did when it was shown to be behind. If it only waited then, returns the position that it waited for.
pub fn recall(env: &Env, data: &Path) -> Result<Option<Lsn>, Fault> {
    match control::read::<Finding>(env, &path(data)) {
        Err(Fault::Damaged { .. }) => Err(Fault::Diverged("it was shown so before this start".into())),
        read => read?.map(|it| it.awaited.ok_or(Fault::Diverged(it.why))).transpose(),
    }
}

/// The furthest position by which the voter was shown to be behind. A restore must go on beyond it.
pub fn furthest_shown(env: &Env, data: &Path) -> Option<Lsn> {
    let finding = control::read::<Finding>(env, &path(data)).ok()??;
    finding.furthest.max(finding.awaited)
}

/// Keeps why the voter has stopped, or the position that it awaits, and how far its followers are.
pub fn remember(env: &Env, data: &Path, why: &str, awaited: Option<Lsn>, followers: &Followers) -> Result<(), Fault> {
    let furthest = followers.furthest().max(furthest_shown(env, data));
    control::write(env, &path(data), &Finding { why: why.into(), awaited, furthest })
}

pub fn forget(env: &Env, data: &Path) -> Result<(), Fault> {
    control::remove(env, &path(data))
}

fn path(data: &Path) -> PathBuf {
    data.join("behind")
}

/// Whether the directory's voter has had a follower, which may hold more than the directory.
pub fn has_been_followed(env: &Env, data: &Path) -> bool {
    env.disk.open(&data.join(FOLLOWED)).is_ok()
}

/// A failure costs only a shorter wait at the next start.
pub fn note_followed(env: &Env, data: &Path) {
    if !has_been_followed(env, data) {
        let _ = control::write(env, &data.join(FOLLOWED), &());
    }
}

pub fn forget_followers(env: &Env, data: &Path) -> Result<(), Fault> {
    control::remove(env, &data.join(FOLLOWED))
}
