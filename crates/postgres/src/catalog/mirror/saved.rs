//! What a session knows of the mirror, so that the next reads only what has changed since. It travels with the
//! [checkpoints](crate::checkpoints) of the catalog, and has digests but no rows.
//!
//! Digests rest on transaction ids, which another history gives out again. So this is taken only from a checkpoint
//! that lies past it, and whose history the session has proved. It may be of any age: the first survey finds what has
//! changed, and pages that replicas have dropped meanwhile are read again.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_types::mirror::MirroredRelation;
use freshet_types::{Format, Lsn, Timestamp};

use super::content::earlier;
use super::pages::Pages;
use super::shards::Shards;

/// Another build may print other texts, or sort rows by other owners.
const BUILD: &str = env!("SOURCES_DIGEST");

/// The shards of a mirror whose index the stream has.
pub(crate) struct SavedMirror {
    /// Every commit that it shows lies before this place in the source's WAL.
    pub until: Lsn,
    pub bytes: Vec<u8>,
}

impl SavedMirror {
    pub(super) fn of(shards: &Shards, pages: &Pages, until: Lsn, now: Timestamp) -> SavedMirror {
        SavedMirror { until, bytes: [BUILD.as_bytes(), &Format::NEW.encode(&(now, shards, &pages.declared))].concat() }
    }

    /// The shards, less those whose `pages` are no longer held. `None` if another build has saved them.
    pub(super) fn restore(&self, pages: &mut Pages, now: Timestamp) -> Option<Shards> {
        let (saved_at, mut shards, declared): (Timestamp, Shards, BTreeMap<String, MirroredRelation>) =
            Format::NEW.decode(self.bytes.strip_prefix(BUILD.as_bytes())?)?;
        let absence = Duration::from_micros(now.0.saturating_sub(saved_at.0));
        shards.contents().for_each(|content| content.read_at = earlier(content.read_at, absence));
        shards.forget_unheld(&pages.held);
        pages.declared = declared;
        Some(shards)
    }
}
