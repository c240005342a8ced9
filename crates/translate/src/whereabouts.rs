//! Where a stream has had slots that the source's URL may no longer lead to. It is a part of the [`Catalog`](super::Catalog),
//! so whichever decoder goes on with the stream can drop them.

use std::collections::BTreeMap;

use freshet_types::Lsn;
use serde::{Deserialize, Serialize};

use super::pgoutput::Oid;

/// See [`Whereabouts::servers`].
pub const STANDBY: &str = "standby ";
/// See [`Whereabouts::servers`].
pub const OTHER_STANDBY: &str = "other standby ";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Whereabouts {
    /// The one that our physical slot is named after, if we have one.
    pub database: Option<Oid>,
    /// Each with a position that its slot had not passed when we left it.
    pub former_databases: BTreeMap<Oid, Lsn>,
    /// The address and port of each server that we have followed, and its timeline then. A standby that we have
    /// followed, or have only kept a slot on, has [`STANDBY`] before its address. While a standby is followed,
    /// the URL's other standbys are here too, as [`OTHER_STANDBY`] and the host. We have no slot on those.
    pub servers: BTreeMap<String, u32>,
}
