//! A decoder has no store, so its stream is a second copy only together with a replica's disk. Custody says
//! from where on the stream is kept for that reason, even beyond the cap: from the furthest replica's position.
//!
//! | The furthest replica | Is kept for |
//! |---|---|
//! | calls, however slow it is | always, even if the disk fills and commits must wait |
//! | is gone, like all the others | until the stream takes half of the disk's room; if the cap is strict, for seconds |
//!
//! It knows only of replicas that call on this decoder. With none, or once all are given up, what is trimmed may have no
//! copy but the primary's.

use std::path::{Path, PathBuf};
use std::time::Duration;

use freshet_env::Env;
use freshet_log::control;
use freshet_net::peer::Request;
use freshet_stream::Stream;
use freshet_types::Lsn;
use parking_lot::Mutex;
use tokio::time::Instant;
use tracing::warn;

/// Exists once any replica has called.
const FILE: &str = "followed";
/// Replicas report once a second. After this, one that is further behind may take the place of the furthest.
const REPLACED_AFTER: Duration = Duration::from_secs(5);
const GONE_AFTER: Duration = Duration::from_secs(10);
/// Two checkpoints. A longer gap between looks is our own pause, and no silence of theirs.
const LOOK_GAP_MAX: Duration = Duration::from_secs(1);

pub(crate) struct Custody {
    env: Env,
    file: PathBuf,
    is_cap_strict: bool,
    is_followed: Mutex<bool>,
    furthest: Mutex<Option<Holder>>,
}

struct Holder {
    position: Lsn,
    silence: Duration,
    looked_at: Instant,
}

impl Holder {
    fn at(position: Lsn) -> Holder {
        Holder { position, silence: Duration::ZERO, looked_at: Instant::now() }
    }
}

impl Custody {
    /// Until a replica calls again, it may need anything.
    pub fn open(env: &Env, data: &Path, is_cap_strict: bool) -> Custody {
        let file = data.join(FILE);
        let is_followed = !matches!(control::read::<()>(env, &file), Ok(None));
        let furthest = Mutex::new(is_followed.then(|| Holder::at(Lsn::ZERO)));
        Custody { env: env.clone(), file, is_cap_strict, is_followed: Mutex::new(is_followed), furthest }
    }

    /// A replica's disk holds the whole database as of `position`.
    pub fn note(&self, stream: &Stream, position: Lsn) {
        if position < stream.oldest_served() {
            return;
        }
        let mut furthest = self.furthest.lock();
        if furthest.as_ref().is_none_or(|it| position >= it.position || it.silence > REPLACED_AFTER) {
            *furthest = Some(Holder::at(position));
        }
        drop(furthest);
        let mut is_followed = self.is_followed.lock();
        *is_followed = *is_followed || control::write(&self.env, &self.file, &()).is_ok();
    }

    /// On a link that is full, no answer may reach a replica in time for it to report. Its calls still reach us.
    pub fn note_call(&self, request: &Request) {
        if let Request::Watch { received, .. } = *request
            && let Some(holder) = self.furthest.lock().as_mut().filter(|it| received >= it.position)
        {
            holder.silence = Duration::ZERO;
        }
    }

    /// Asked at each checkpoint.
    pub fn needed_after(&self, stream: &Stream) -> Lsn {
        let mut furthest = self.furthest.lock();
        let Some(holder) = furthest.as_mut() else { return Lsn::MAX };
        holder.silence += std::mem::replace(&mut holder.looked_at, Instant::now()).elapsed().min(LOOK_GAP_MAX);
        let can_wait = || !self.is_cap_strict && self.env.room.check_fits(stream.retained_bytes()).is_ok();
        if holder.silence < GONE_AFTER || can_wait() {
            return holder.position;
        }
        warn!("no replica calls; commits that are trimmed from now on have no second copy until one is started");
        *furthest = None;
        Lsn::MAX
    }
}
