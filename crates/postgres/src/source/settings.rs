//! Reads the source's [`DatabaseSettings`]. The stream says nothing of them, so a [`SettingsWatch`] asks for a
//! fingerprint, and reads them again when that has changed.
//!
//! Our other connections overrule the very defaults that we want to know, so reading takes one of its own for a moment.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use freshet_types::settings::{CollationDefinition, DatabaseSettings, ZoneHistory};
use freshet_value::locale::Collations;
use postgres_protocol::escape::escape_literal;
use tokio::sync::mpsc;

use super::{Connection, catalog, collations};
use crate::{Result, Source};

const PAUSE: Duration = Duration::from_secs(1);

/// The first days of 1800, before any zone changed its offset, and of 2100.
const HISTORY: [i64; 2] = [-5_364_662_400, 4_102_444_800];

/// The date is in it because the source's machine may get new rules for time zones at any time.
const FINGERPRINT: &str = "
    SELECT to_json(concat_ws(' ', pg_conf_load_time(), current_date,
        (SELECT concat(count(*), ' ', sum(hashint8(xmin::text::int8))) FROM pg_db_role_setting),
        (SELECT concat(count(*), ' ', sum(hashint8(xmin::text::int8))) FROM pg_collation)))";

#[derive(Default)]
pub(crate) struct SettingsWatch {
    fingerprint: String,
    last_read: Option<DatabaseSettings>,
}

impl SettingsWatch {
    /// The settings, the first time and whenever they have changed.
    pub async fn look(&mut self, sql: &mut Connection, source: &Source) -> Result<Option<DatabaseSettings>> {
        let fingerprint: String = sql.ask(FINGERPRINT).await?;
        if fingerprint == self.fingerprint {
            return Ok(None);
        }
        let settings = read(source).await?;
        self.fingerprint = fingerprint;
        let is_new = self.last_read.as_ref() != Some(&settings);
        Ok(is_new.then(|| self.last_read.insert(settings).clone()))
    }

    /// Reading takes the source a moment, for which no commit should wait. So this runs beside the stream.
    pub async fn run(mut self, source: &Source, changes: mpsc::Sender<DatabaseSettings>) -> Result<Infallible> {
        let mut sql = Connection::for_sql(&source.server).await?;
        loop {
            if let Some(settings) = self.look(&mut sql, source).await? {
                let _ = changes.send(settings).await;
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}

/// For each collation that is in use and for each default, what a replica on this machine would not do as the source does.
pub async fn locale_problems(source: &Source) -> Result<Vec<String>> {
    let mut sql = Connection::for_sql(&source.server).await?;
    let tables = catalog::schemas(&mut sql, source).await?;
    let settings = read(source).await?;
    let collations = Collations::of_source(&settings.collations);
    let mut in_use: BTreeMap<&str, Vec<String>> = [(CollationDefinition::DEFAULT, Vec::new())].into();
    for table in &tables {
        for column in &table.columns {
            if let Some(name) = &column.collation {
                in_use.entry(name).or_default().push(format!("{}.{}", table.name(), column.name));
            }
        }
    }
    let described = |(name, columns): (&str, Vec<String>)| {
        let problem = collations.find(name)?.problem()?;
        Some(if columns.is_empty() { problem } else { format!("{problem} Its columns: {}.", columns.join(", ")) })
    };
    let hidden = settings.defaults.iter().filter(|(_, value)| value.is_none()).map(|(name, _)| {
        format!(
            "the default for {name} is hidden by this user's own, so sessions must set it: set it with ALTER DATABASE"
        )
    });
    Ok(in_use.into_iter().filter_map(described).chain(hidden).collect())
}

async fn read(source: &Source) -> Result<DatabaseSettings> {
    let mut sql = Connection::with_defaults(&source.server).await?;
    let names = format!("'{{{}}}'::text[]", DatabaseSettings::FOLLOWED.join(","));
    let defaults: BTreeMap<String, Option<String>> =
        sql.ask(&include_str!("defaults.sql").replace("$NAMES", &names)).await?;
    let mut zone_history = ZoneHistory { offsets: Vec::new(), end: HISTORY[1] };
    if let Some(Some(zone)) = defaults.get("TimeZone") {
        sql.execute(&format!("SELECT set_config('TimeZone', {}, false)", escape_literal(zone))).await?;
        let [start, end] = HISTORY.map(|second| format!("({second})"));
        zone_history.offsets =
            sql.ask(&include_str!("zone-history.sql").replace("$START", &start).replace("$END", &end)).await?;
    }
    let collations = collations::read(&mut sql, &source.collation_stand_ins).await?;
    Ok(DatabaseSettings { defaults, zone_history, collations })
}
