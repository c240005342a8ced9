//! Reads the source's [`DatabaseSettings`]. The stream says nothing of them, so a [`SettingsWatch`] asks for
//! fingerprints, and reads again the part whose fingerprint has changed.
//!
//! Our other connections overrule the very defaults that we want to know, so reading takes its own for a moment.
//! A source that is full refuses that one. The roles, which decide who may log in, are then read without it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_log::names::KeptNames;
use freshet_types::roles::SourceRoles;
use freshet_types::settings::{CollationDefinition, DatabaseSettings, LOG_MIN_DURATION};
use freshet_value::locale::{Collations, Encoding};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::setting_names::NamesInViews;
use super::{collations, currency, hidden_defaults, passwords, zones};
use crate::connection::Connection;
use crate::connection::reopening::Reopener;
use crate::{Interruption, Result, Source, catalog};

const PAUSE: Duration = Duration::from_secs(1);
/// A login that the source refuses is a line in its log, so it is not repeated at every look.
const RETRY_PAUSE: Duration = Duration::from_secs(30);
/// The same for a source that has no connection to spare.
const FULL_PAUSE: Duration = Duration::from_secs(5);
const ROLES_UNREAD_MAX: Duration = Duration::from_secs(20);

/// Of the defaults with the roles and all that may ask for a setting, the collations with their schemas, and the zones. The source's machine may get new libraries
/// and rules at any time, so those are read every day.
const FINGERPRINTS: &str = "
    SELECT json_build_array(
        (SELECT concat_ws(' ', pg_conf_load_time(), count(*), sum(hashint8(version))) FROM (
            SELECT xmin::text::int8 FROM pg_db_role_setting
            UNION ALL SELECT xmin::text::int8 FROM pg_auth_members
            UNION ALL SELECT xmin::text::int8 FROM pg_policy
            UNION ALL SELECT hashtextextended(concat(xmin, evtfoid::regproc), 0) FROM pg_event_trigger
            UNION ALL SELECT xmin::text::int8 FROM pg_proc WHERE oid >= $FIRST_OWN
            UNION ALL SELECT xmin::text::int8 FROM pg_rewrite WHERE oid >= $FIRST_OWN
            UNION ALL SELECT xmin::text::int8 FROM pg_database WHERE datname = current_database()
            UNION ALL SELECT hashtextextended(concat(rolname, rolsuper, rolinherit, rolcanlogin, rolconnlimit, rolvaliduntil), oid::int8) FROM pg_roles
         ) AS versions (version)),
        (SELECT concat_ws(' ', current_date, count(*), sum(hashint8(own.xmin::text::int8)), sum(hashint8(schema.xmin::text::int8)))
         FROM pg_collation AS own JOIN pg_namespace AS schema ON schema.oid = collnamespace),
        current_date)";

const IDENTITY: &str =
    "SELECT json_build_object('database', current_database(), 'version', current_setting('server_version_num')::int)";

/// Settings that change no answer of a replica, although others of their group in `pg_settings` do. Some are listed because
/// only a superuser sees them there.
const HARMLESS: &str = "\
    backslash_quote check_function_bodies client_encoding createrole_self_grant default_tablespace \
    default_toast_compression default_transaction_deferrable dynamic_library_path \
    escape_string_warning event_triggers extension_control_path extension_destdir gin_pending_list_limit \
    icu_validation_level lc_messages lc_time lo_compat_privileges local_preload_libraries output_plugin_libraries \
    session_preload_libraries session_replication_role synchronize_seqscans temp_tablespaces transaction_deferrable \
    transaction_isolation transaction_read_only vacuum_failsafe_age vacuum_freeze_min_age vacuum_freeze_table_age \
    vacuum_multixact_failsafe_age vacuum_multixact_freeze_min_age vacuum_multixact_freeze_table_age xmlbinary xmloption";

/// What `defaults.sql` answers.
#[derive(Deserialize)]
struct Defaults {
    defaults: BTreeMap<String, Option<String>>,
    roles: SourceRoles,
    /// A default is hidden that the source may show later.
    #[serde(skip)]
    is_worth_retrying: bool,
}

/// Notices a stream that goes on while the roles cannot be read. It outlasts sessions, since each may fail in its turn.
#[derive(Default)]
pub(crate) struct RolesDeadline {
    /// When the stream first advanced after the last reading.
    unread_since: Mutex<Option<Instant>>,
    has_passed: AtomicBool,
}

impl RolesDeadline {
    /// Notes that the stream advances. Returns whether replicas must first know that their roles are overdue.
    pub fn is_missed(&self) -> bool {
        let is_missed = self.unread_since.lock().get_or_insert_with(Instant::now).elapsed() > ROLES_UNREAD_MAX;
        self.has_passed.fetch_or(is_missed, Relaxed);
        is_missed
    }

    /// Notes that the roles have been read. Returns whether replicas must be told so.
    fn meet(&self) -> bool {
        *self.unread_since.lock() = None;
        self.has_passed.swap(false, Relaxed)
    }
}

pub(crate) struct SettingsWatch {
    /// Those of the last whole reading.
    fingerprints: [String; 3],
    /// Those of the last reading of the roles.
    last_seen: [String; 3],
    settings: DatabaseSettings,
    /// Every name that a role has had, for replicas that start from a later copy of all tables.
    role_names: Arc<KeptNames>,
    /// How many of those have gone into the stream.
    names_told: usize,
    /// When to read again, if the source was too busy to show its defaults, or a [hidden one](hidden_defaults).
    retry_at: Option<Instant>,
    names_in_views: NamesInViews,
}

impl SettingsWatch {
    /// A watch that has seen nothing yet.
    pub fn new(role_names: Arc<KeptNames>) -> SettingsWatch {
        SettingsWatch {
            fingerprints: Default::default(),
            last_seen: Default::default(),
            settings: DatabaseSettings::default(),
            role_names,
            names_told: 0,
            retry_at: None,
            names_in_views: NamesInViews::default(),
        }
    }

    /// The settings, the first time and whenever they have changed.
    pub async fn look(&mut self, sql: &mut Connection, source: &Source) -> Result<Option<DatabaseSettings>> {
        let has_changed = self.read_again(sql, source).await?;
        // Other nodes may have told us of names, too.
        let new_role_names = self.role_names.untold(&mut self.names_told);
        let is_news = has_changed || !new_role_names.is_empty();
        Ok(is_news.then(|| DatabaseSettings { new_role_names, ..self.settings.clone() }))
    }

    /// Reads what may have changed, and returns whether it has.
    async fn read_again(&mut self, sql: &mut Connection, source: &Source) -> Result<bool> {
        let query = sql.of_own_objects(FINGERPRINTS).await?;
        let mut fingerprints: [String; 3] = sql.ask(&query).await?;
        if source.verifier_key.is_some() {
            fingerprints[0] += &passwords::fingerprint(sql, source).await?;
        }
        let is_due = self.retry_at.is_some_and(|at| at <= Instant::now()) || !self.names_in_views.is_complete();
        if fingerprints == self.last_seen && !is_due {
            return Ok(false);
        }
        self.names_in_views.search(sql).await?;
        let has_changed = match self.read_all(fingerprints.clone(), sql, source).await {
            Err(Interruption::Reconnect(why)) if !self.settings.defaults.is_empty() => {
                tracing::warn!("the source's defaults cannot be read, so only its roles are followed: {why}");
                self.retry_at = Some(Instant::now() + FULL_PAUSE);
                self.read_roles(sql, source).await?
            }
            outcome => outcome?,
        };
        self.last_seen = fingerprints;
        Ok(has_changed)
    }

    /// Reads the roles on the standing connection, and returns whether they have changed.
    async fn read_roles(&mut self, sql: &mut Connection, source: &Source) -> Result<bool> {
        let Defaults { mut roles, .. } = sql.ask_names(&defaults_query()).await?;
        roles.built_in_values.extend(self.settings.roles.built_in_values.clone());
        complete(&mut roles, &self.names_in_views, sql, source).await?;
        self.role_names.add(roles.by_name.keys());
        Ok(std::mem::replace(&mut self.settings.roles, roles) != self.settings.roles)
    }

    /// Reads the defaults, the roles and what else the `fingerprints` call for. Returns whether anything has changed.
    async fn read_all(&mut self, fingerprints: [String; 3], sql: &mut Connection, source: &Source) -> Result<bool> {
        let (known, mut own) = (&self.settings, Connection::with_defaults(&source.server).await?);
        let Defaults { defaults, mut roles, is_worth_retrying } = read_defaults(&mut own, source).await?;
        complete(&mut roles, &self.names_in_views, sql, source).await?;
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
        let identity = sql.ask(IDENTITY).await?;
        let settings = DatabaseSettings { defaults, zones, collations, identity, roles, ..DatabaseSettings::default() };
        let has_changed = settings != self.settings;
        self.role_names.add(settings.roles.by_name.keys());
        (self.fingerprints, self.settings) = (fingerprints, settings);
        self.retry_at = is_worth_retrying.then(|| Instant::now() + RETRY_PAUSE);
        Ok(has_changed)
    }

    /// Reading takes the source a moment, for which no commit should wait. So this runs beside the stream.
    /// The session prints money in the locale `currency`.
    pub async fn run(
        mut self,
        source: &Source,
        currency: &str,
        deadline: &RolesDeadline,
        changes: mpsc::Sender<DatabaseSettings>,
    ) -> Result<Infallible> {
        let mut sql = Connection::for_sql(&source.server).await?;
        let mut reopener = Reopener::new(&source.server);
        loop {
            let changed = match self.look(&mut sql, source).await {
                Ok(changed) => changed,
                Err(why) => {
                    sql.reopen(&mut reopener, why).await?;
                    continue;
                }
            };
            reopener.note_progress();
            if matches!(self.settings.defaults.get(currency::SETTING), Some(Some(default)) if default != currency) {
                return Err(Interruption::Reconnect("its lc_monetary has changed".into()));
            }
            let was_overdue = deadline.meet();
            if let Some(settings) = changed.or_else(|| was_overdue.then(|| self.settings.clone())) {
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
    let Defaults { defaults, roles, .. } = read_defaults(&mut sql, source).await?;
    let collations = Collations::of_source(&collations::read(&mut sql, &source.collation_stand_ins).await?);
    let described = |(name, columns): (&str, Vec<String>)| {
        let problem = collations.find(name)?.problem()?;
        Some(if columns.is_empty() { problem } else { format!("{problem} Its columns: {}.", columns.join(", ")) })
    };
    let unfollowed = defaults.iter().filter_map(|(name, value)| match (value, roles.built_in_values.get(name)) {
        (Some(value), Some(built_in)) => {
            (value != built_in).then(|| DatabaseSettings::unsupported(name, value, built_in))
        }
        _ => DatabaseSettings::problem(name, value.as_deref()),
    });
    Ok(in_use.into_iter().filter_map(described).chain(unfollowed).collect())
}

/// Adds to the `roles` what `defaults.sql` does not give.
async fn complete(
    roles: &mut SourceRoles,
    in_views: &NamesInViews,
    sql: &mut Connection,
    source: &Source,
) -> Result<()> {
    hidden_defaults::add_custom_names(roles, in_views, sql).await?;
    match &source.verifier_key {
        Some(key) => passwords::add(roles, key, sql, source).await,
        None => Ok(()),
    }
}

fn defaults_query() -> String {
    let array = |names: &[&str]| format!("'{{{}}}'::text[]", names.join(","));
    include_str!("defaults.sql")
        .replace(
            "$FOLLOWED",
            &array(&[&DatabaseSettings::FOLLOWED[..], &[Encoding::SETTING, LOG_MIN_DURATION]].concat()),
        )
        .replace("$RESET", &array(&DatabaseSettings::SESSION_DEFAULTS))
        .replace("$HARMLESS", &array(&HARMLESS.split(' ').collect::<Vec<_>>()))
}

/// `sql` must have [the source's own defaults](Connection::with_defaults).
async fn read_defaults(sql: &mut Connection, source: &Source) -> Result<Defaults> {
    let mut read: Defaults = sql.ask_names(&defaults_query()).await?;
    read.is_worth_retrying = hidden_defaults::uncover(&mut read.defaults, sql, &source.server).await?;
    Ok(read)
}
