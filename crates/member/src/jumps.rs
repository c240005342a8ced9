//! The stretches of positions that this directory's log has jumped over, to begin its latest epochs.
//!
//! Of two logs the one that goes further is the newer, but it need not hold all of the other. If an
//! epoch never reached a decoder, another directory of the same primary may since have sent out more of the
//! log before it. A decoder then stands inside a jump, and this directory must not go on as the primary.

use std::ops::Range;
use std::path::Path;

use freshet_env::Env;
use freshet_log::control;
use freshet_types::{Epoch, Fault, Lsn};

const FILE: &str = "jumps";
/// Only those since the last epoch that reached a decoder matter.
const REMEMBERED_MAX: usize = 64;

/// Call it before the epoch's first record is written.
pub(crate) fn remember(env: &Env, data: &Path, from: Lsn, to: Epoch) -> Result<(), Fault> {
    let mut jumps = taken(env, data, from)?;
    jumps.insert(0, from..to.first());
    jumps.truncate(REMEMBERED_MAX);
    control::write(env, &data.join(FILE), &jumps)
}

/// Whether a log that ends at `end` has left out `position`.
pub(crate) fn leave_out(env: &Env, data: &Path, end: Lsn, position: Lsn) -> Result<bool, Fault> {
    Ok(taken(env, data, end)?.iter().any(|jump| jump.start < position && position < jump.end))
}

/// For a directory that turns out to be behind, and will take the log from others.
pub(crate) fn forget(env: &Env, data: &Path) -> Result<(), Fault> {
    if taken(env, data, Lsn::MAX)?.is_empty() {
        return Ok(());
    }
    control::write(env, &data.join(FILE), &Vec::<Range<Lsn>>::new())
}

fn taken(env: &Env, data: &Path, end: Lsn) -> Result<Vec<Range<Lsn>>, Fault> {
    let remembered: Vec<Range<Lsn>> = match control::read(env, &data.join(FILE)) {
        // Nobody else knows what it held, and without it acknowledged commits could be overruled.
        Err(Fault::Damaged { path, .. }) => {
            return Err(Fault::Setup(format!(
                "{} is damaged; delete it if no other copy of this directory has run as the primary since this one \
                 was made, and else empty this directory",
                path.display()
            )));
        }
        saved => saved?.unwrap_or_default(),
    };
    Ok(remembered.into_iter().filter(|jump| jump.end <= end).collect())
}
