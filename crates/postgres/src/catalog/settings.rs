//! Reads the source's [`DatabaseSettings`]. The stream says nothing of them, so a [`SettingsWatch`] asks for
//! fingerprints, and reads again the part whose fingerprint has changed.
//!
//! Our other connections overrule the very defaults that we want to know, so reading takes its own for a moment.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use freshet_types::settings::{CollationDefinition, DatabaseSettings};
use freshet_value::locale::{Collations, Encoding};
use tokio::sync::mpsc;

use super::{collations, currency, zones};
use crate::connection::Connection;
use crate::{Interruption, Result, Source, catalog};

const PAUSE: Duration = Duration::from_secs(1);

/// Of the defaults, the collations with their schemas, and the zones. The source's machine may get new libraries
/// and rules at any time, so those are read every day.
const FINGERPRINTS: &str = "
    SELECT json_build_array(
        (SELECT concat_ws(' ', pg_conf_load_time(), count(*), sum(hashint8(xmin::text::int8))) FROM pg_db_role_setting),
        (SELECT concat_ws(' ', current_date, count(*), sum(hashint8(own.xmin::text::int8)), sum(hashint8(schema.xmin::text::int8)))
         FROM pg_collation AS own JOIN pg_namespace AS schema ON schema.oid = collnamespace),
        current_date)";

const IDENTITY: &str =
    "SELECT json_build_object('database', current_database(), 'version', current_setting('server_version_num')::int)";

type Defaults = BTreeMap<String, Option<String>>;

#[derive(Default)]
pub(crate) struct SettingsWatch {
    fingerprints: [String; 3],
    settings: DatabaseSettings,
}

impl SettingsWatch {
    /// The settings, the first time and whenever they have changed.
    pub async fn look(&mut self, sql: &mut Connection, source: &Source) -> Result<Option<DatabaseSettings>> {
        let fingerprints: [String; 3] = sql.ask(FINGERPRINTS).await?;
        if fingerprints == self.fingerprints {
            return Ok(None);
        }
        let (known, mut own) = (&self.settings, Connection::with_defaults(&source.server).await?);
        let defaults = read_defaults(&mut own).await?;
        let collations = async {
            match fingerprints[1] == self.fingerprints[1] {
                true => Ok(known.collations.clone()),
                false => collations::read(&mut own, &source.collation_stand_ins).await,
            }
        };
        let zone = defaults.get("TimeZone").and_then(Option::as_deref);
        let zones = async {
            match fingerprints[2] == self.fingerprints[2] && zone.is_none_or(|zone| known.zones.contains_key(zone)) {
                true => Ok(known.zones.clone()),
                false => zones::read(&mut Connection::for_sql(&source.server).await?, zone).await,
            }
        };
        let (collations, zones) = tokio::try_join!(collations, zones)?;
        let settings = DatabaseSettings { defaults, zones, collations, identity: sql.ask(IDENTITY).await? };
        let is_new = settings != self.settings;
        *self = SettingsWatch { fingerprints, settings };
        Ok(is_new.then(|| self.settings.clone()))
    }

    /// Reading takes the source a moment, for which no commit should wait. So this runs beside the stream.
    /// The session prints money in the locale `currency`.
    pub async fn run(
        mut self,
        source: &Source,
        currency: &str,
        changes: mpsc::Sender<DatabaseSettings>,
    ) -> Result<Infallible> {
        let mut sql = Connection::for_sql(&source.server).await?;
        loop {
            let changed = self.look(&mut sql, source).await?;
            if matches!(self.settings.defaults.get(currency::SETTING), Some(Some(default)) if default != currency) {
                return Err(Interruption::Reconnect("its lc_monetary has changed".into()));
            }
            if let Some(settings) = changed {
                let _ = changes.send(settings).await;
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}

/// For each collation that is in use and for each default, what a replica on this machine would not do as the source does.
pub async fn locale_problems(source: &Source) -> Result<Vec<String>> {
    let tables = catalog::schemas_over_any_link(&mut Connection::for_sql(&source.server).await?, source).await?;
    let mut in_use: BTreeMap<&str, Vec<String>> = [(CollationDefinition::DEFAULT, Vec::new())].into();
    for table in &tables {
        for column in table.columns.iter() {
            if let Some(name) = &column.collation {
                in_use.entry(name).or_default().push(format!("{}.{}", table.name(), column.name));
            }
        }
    }
    let mut sql = Connection::with_defaults(&source.server).await?;
    let defaults = read_defaults(&mut sql).await?;
    let collations = Collations::of_source(&collations::read(&mut sql, &source.collation_stand_ins).await?);
    let described = |(name, columns): (&str, Vec<String>)| {
        let problem = collations.find(name)?.problem()?;
        Some(if columns.is_empty() { problem } else { format!("{problem} Its columns: {}.", columns.join(", ")) })
    };
    let unfollowed = defaults.iter().filter_map(|(name, value)| DatabaseSettings::problem(name, value.as_deref()));
    Ok(in_use.into_iter().filter_map(described).chain(unfollowed).collect())
}

async fn read_defaults(sql: &mut Connection) -> Result<Defaults> {
    let names = format!("'{{{},{}}}'::text[]", DatabaseSettings::FOLLOWED.join(","), Encoding::SETTING);
    sql.ask_names(&include_str!("defaults.sql").replace("$NAMES", &names)).await
}
