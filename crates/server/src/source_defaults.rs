//! What a session behind PostgreSQL starts with: the source's settings, its roles, its time zones and its collations.
//!
//! The node reads them from its store once for all its sessions, and again only when they have changed.
//! As on the source, a changed setting reaches only sessions that log in afterwards. A new collation reaches all.
//! So do the overrides, but only to spare statements from reading them: each checks that they are those of its snapshot.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use freshet_log::names::KeptNames;
use freshet_sql::scalar::truncated;
use freshet_types::database::{Database, Isolation, View};
use freshet_types::roles::{SourceRole, SourceRoles};
use freshet_types::settings::{CollationDefinition, DatabaseSettings, SourceIdentity};
use freshet_types::{Format, Lsn, SqlResult};
use freshet_value::locale::{Collations, Encoding, SourceOverrides, TimeZone};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Between two looks at the row, for sessions that have logged in already.
pub const REFRESH_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct SourceDefaults {
    /// A value is `None` if the source would not say.
    pub settings: BTreeMap<String, Option<String>>,
    pub encoding: Encoding,
    /// Through which the source's zones are found.
    pub utc: TimeZone,
    pub collations: Arc<Collations>,
    pub overrides: Arc<SourceOverrides>,
    pub identity: Arc<SourceIdentity>,
    /// `None` until a decoder of this release has connected to the source.
    pub roles: Option<SourceRoles>,
    row: Vec<u8>,
    /// What `collations` was made of, and a hash of what `utc` was.
    collation_definitions: Arc<[CollationDefinition]>,
    zones_digest: u64,
}

/// Which roles a node binds its logins to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Binding {
    /// The source's. No login is let in until they are known.
    ToSource,
    /// Those of a kept copy. If that is of an earlier release's store it has none, and none will come.
    AsKept,
    /// None, for a kept copy without credentials. Anyone could take a name that is no role's, so binding
    /// would only keep the operator from the lost commits.
    Off,
}

pub struct SourceDefaultsCache {
    latest: Mutex<Option<(Arc<SourceDefaults>, Instant)>>,
    /// Every name that a role of the source has had. This outlasts the store, which a new copy replaces.
    role_names: Arc<KeptNames>,
    binding: Binding,
}

impl SourceDefaultsCache {
    /// A cache that has read nothing yet.
    pub fn new(role_names: Arc<KeptNames>, binding: Binding) -> SourceDefaultsCache {
        SourceDefaultsCache { latest: Mutex::default(), role_names, binding }
    }

    /// Whether the roles are the source's present ones, and not a kept copy's.
    pub fn follows_source(&self) -> bool {
        self.binding == Binding::ToSource
    }

    /// Whether binding is [off](Binding::Off).
    pub fn binds_nobody(&self) -> bool {
        self.binding == Binding::Off
    }

    /// Whether a role of the source is known to have had the name of this login.
    pub fn has_been_a_role(&self, login: &str) -> bool {
        self.binding != Binding::Off && self.role_names.contains(truncated(login))
    }

    /// As they were `age_max` ago, or later. `None` if the database has no source.
    pub async fn get(&self, database: &dyn Database, age_max: Duration) -> SqlResult<Option<Arc<SourceDefaults>>> {
        let known = self.latest.lock().clone();
        if let Some((defaults, _)) = known.as_ref().filter(|(_, read_at)| read_at.elapsed() < age_max) {
            return Ok(Some(defaults.clone()));
        }
        let view = database.begin(Isolation::default())?.view(Lsn::ZERO).await?;
        let Some(row) = view.get(DatabaseSettings::TABLE, DatabaseSettings::KEY)? else { return Ok(None) };
        let mut cached = self.latest.lock();
        let defaults = match cached.take() {
            Some((defaults, _)) if defaults.row == row && defaults.overrides.are_those_of(&*view)? => defaults,
            known => {
                let known = known.as_ref().map(|(defaults, _)| &**defaults);
                if known.is_none_or(|defaults| defaults.row != row) {
                    self.role_names.add(&SourceRoles::read_names(&*view)?);
                }
                Arc::new(SourceDefaults::read(row, &*view, self.binding, known)?)
            }
        };
        Ok(Some(cached.insert((defaults, Instant::now())).0.clone()))
    }
}

impl SourceDefaults {
    /// The source's role of this login's name, which PostgreSQL would cut to the length of a name.
    pub fn role(&self, name: &str) -> Option<&SourceRole> {
        self.roles.as_ref()?.by_name.get(truncated(name))
    }

    /// Keeps the zones and the collations that were `known`, if they are the same. Plans are made for those very ones.
    fn read(
        row: Vec<u8>,
        view: &dyn View,
        binding: Binding,
        known: Option<&SourceDefaults>,
    ) -> SqlResult<SourceDefaults> {
        let overrides = Arc::new(SourceOverrides::read(view)?);
        if let Some(known) = known.filter(|known| known.row == row) {
            return Ok(SourceDefaults { overrides, ..known.clone() });
        }
        let DatabaseSettings { defaults: mut settings, collations, identity, .. } =
            DatabaseSettings::from_main_row(&row)?;
        let zones = DatabaseSettings::read_zones(view)?;
        let zones_digest = BuildHasherDefault::<DefaultHasher>::new().hash_one(Format::NEW.encode(&zones));
        let same_zones = known.filter(|known| known.zones_digest == zones_digest);
        let same_collations = known.filter(|known| *known.collation_definitions == *collations);
        let roles = match (SourceRoles::read(view)?, binding) {
            (roles, Binding::ToSource) => roles,
            (roles, Binding::AsKept) => Some(roles.unwrap_or_default()),
            (roles, Binding::Off) => Some(SourceRoles { by_name: BTreeMap::new(), ..roles.unwrap_or_default() }),
        };
        Ok(SourceDefaults {
            encoding: settings.remove(Encoding::SETTING).flatten().map_or(Encoding::Utf8, |it| Encoding::named(&it)),
            settings,
            utc: same_zones.map_or_else(|| TimeZone::utc_among(zones), |known| known.utc.clone()),
            overrides,
            collations: same_collations
                .map_or_else(|| Collations::of_source(&collations).into(), |known| known.collations.clone()),
            collation_definitions: collations.into(),
            zones_digest,
            identity: identity.into(),
            roles,
            row,
        })
    }
}
