//! What SET and SHOW reach. A value that we would not act on is refused, unless it could change only how
//! fast PostgreSQL answers. Behind PostgreSQL the source
//! gives some defaults. If one of those is such a value, queries are refused until the session has set another.

mod known;
mod role;
mod unfollowed;
mod values;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_sql::namespace::SearchPath;
use freshet_sql::rights::{AssumedRole, BoundRole};
use freshet_sql::setting::{SettingValues, duration, duration_text, switch};
use freshet_sql::statement::User;
use freshet_sql::system::server_version;
use freshet_types::settings::{CollationDefinition, DatabaseSettings, LOG_MIN_DURATION};
use freshet_types::{SqlError, SqlResult, SqlState};
use freshet_value::locale::{Conventions, TimeZone};
use parking_lot::Mutex;
use pgwire::messages::startup::ParameterStatus;

use self::known::{SETTINGS, find};
use self::unfollowed::Unfollowed;
pub use self::values::{SERIALIZABLE, isolation_level, isolation_of, on_or_off};
use self::values::{conventions, custom_value, least_duration, message_level, search_path};
use crate::client::Severity;
use crate::limits::Limits;
use crate::source_defaults::SourceDefaults;

/// Stands for a default that the source would not say.
const UNKNOWN: &str = "(unknown)";

/// For the names and values of a session's own settings.
const CUSTOM_BYTES_MAX: usize = 1 << 20;
/// For the names alone, which no rollback takes away.
const CUSTOM_NAME_BYTES_MAX: usize = 8192;
/// What a setting takes beyond its text, and so does each member of a list.
const ENTRY_BYTES: usize = 96;

/// A value for every setting. Cheap to clone, as each savepoint does.
#[derive(Clone, Default)]
pub struct Settings(Arc<Values>);

#[derive(Clone, Default)]
struct Values {
    changed: BTreeMap<&'static str, String>,
    /// What RESET goes back to, where that is not the default.
    at_login: BTreeMap<&'static str, String>,
    others: Others,
    others_at_login: Arc<Others>,
    source: Option<Arc<SourceDefaults>>,
    // What every statement asks for, read out of `changed`.
    statement_timeout: Duration,
    max_staleness: Duration,
    max_source_silence: Duration,
    idle_timeout: Duration,
    idle_session_timeout: Duration,
    transaction_timeout: Duration,
    log_min_duration: Option<Duration>,
    default_isolation: &'static str,
    default_read_only: bool,
    confirms_waits: bool,
    allows_nested_loops: bool,
    allows_index_scans: bool,
    least_message: Option<Severity>,
    search_path: Arc<SearchPath>,
    zone: TimeZone,
    escapes_bytea: bool,
    conventions: Conventions,
    unfollowed: Option<Arc<SqlError>>,
}

/// What a session has beside the values of the known settings.
#[derive(Clone, Default)]
struct Others {
    /// Those that applications make up, whose names have a dot.
    custom: BTreeMap<String, String>,
    /// The source's defaults that we would not act on, by their names in lower case.
    unfollowed: BTreeMap<String, Unfollowed>,
    /// The name of each custom setting that the session has ever set. As in PostgreSQL, one whose value has been undone
    /// is empty, and not missing. So all versions of a session's settings share this.
    placeholders: Arc<Mutex<BTreeSet<String>>>,
    login: Option<Arc<BoundRole>>,
    /// What the setting `role` names.
    assumed_role: Option<Arc<AssumedRole>>,
}

impl Others {
    /// The value of a custom setting, whose name is in lower case.
    fn custom_value(&self, name: &str) -> Option<&str> {
        let is_placeholder = || name.contains('.') && self.placeholders.lock().contains(name);
        self.custom.get(name).map(String::as_str).or_else(|| is_placeholder().then_some(""))
    }

    fn add_placeholder(&self, name: String) -> SqlResult<()> {
        let mut all = self.placeholders.lock();
        if !all.contains(&name) && all.iter().map(String::len).sum::<usize>() + name.len() > CUSTOM_NAME_BYTES_MAX {
            return Err(too_many_custom_bytes());
        }
        all.insert(name);
        Ok(())
    }

    fn custom_bytes(&self) -> usize {
        self.custom.iter().map(|(name, value)| name.len() + value.len()).sum()
    }
}

impl Settings {
    pub fn at_login(
        user: &User,
        is_replica: bool,
        source: Option<Arc<SourceDefaults>>,
        limits: &Limits,
        requested: &[(String, String)],
    ) -> SqlResult<Settings> {
        let mut changed = BTreeMap::new();
        changed.insert("session_authorization", user.name.to_string());
        let is_superuser = user.role.as_ref().map_or(user.may_write, |role| role.is_superuser());
        changed.insert("is_superuser", on_or_off(is_superuser).to_owned());
        changed.insert("max_connections", limits.connections_max.to_string());
        changed.insert("in_hot_standby", on_or_off(is_replica).to_owned());
        if let Some(source) = &source {
            for (name, value) in source.settings.iter().filter(|(name, _)| is_followed(name)) {
                changed.insert(find(name)?.name, value.clone().unwrap_or_else(|| UNKNOWN.to_owned()));
            }
            changed.insert("server_version", server_version(source.identity.version));
            changed.insert("server_version_num", source.identity.version.to_string());
            let default = source.collations.find(CollationDefinition::DEFAULT);
            changed.extend(default.map(|collation| ("lc_collate", collation.definition().locale.clone())));
        }
        let mut settings = Settings::new(changed, BTreeMap::new(), source.clone())
            .with_others(|others| others.login.clone_from(&user.role));
        if let Some(source) = &source {
            let of_database = source.settings.iter().filter(|(name, _)| !is_followed(name));
            let of_role = source.role(&user.name).into_iter().flat_map(|role| &role.settings);
            let of_database = of_database.map(|(name, value)| (name, value.as_deref()));
            for (name, value) in of_database.chain(of_role.map(|(name, value)| (name, Some(&**value)))) {
                settings = settings.with_default(name, value);
            }
        }
        if !user.may_write {
            settings = settings.with_known("default_transaction_read_only", "on".to_owned());
        }
        // The source's own count against no limit.
        settings.fix_others_at_login();
        for (name, value) in requested {
            settings = settings.with(name, Some(value))?;
        }
        settings.fix_others_at_login();
        Ok(Settings::new(settings.0.changed.clone(), settings.0.changed.clone(), source).with_others_of(&settings))
    }

    fn fix_others_at_login(&mut self) {
        let values = Arc::make_mut(&mut self.0);
        values.others_at_login = Arc::new(values.others.clone());
    }

    /// Takes a default of the source's database or role. One that a client could not set here refuses the session's queries.
    fn with_default(&self, name: &str, value: Option<&str>) -> Settings {
        let (key, known) = (name.to_ascii_lowercase(), find(name).ok());
        let Some(value) = value else {
            let Some(problem) = DatabaseSettings::problem(name, None) else { return self.clone() };
            let unfollowed = Unfollowed::new(problem, self.supported_value(name));
            return self.with_others(|others| drop(others.unfollowed.insert(key, unfollowed)));
        };
        let settings = self.with_others(|others| drop(others.unfollowed.remove(&key)));
        let supported = self.supported_value(name);
        match known.map(|setting| setting.name) {
            None if name.contains('.') => {
                settings.with_others(|others| drop(others.custom.insert(key, value.to_owned())))
            }
            Some(name @ ("default_table_access_method" | "lc_numeric")) => settings.with_known(name, value.to_owned()),
            // It changes no answer, so a spelling that we cannot read is no reason to refuse any.
            Some(LOG_MIN_DURATION) => match least_duration(value) {
                Ok(value) => settings.with_known(LOG_MIN_DURATION, value),
                Err(_) => settings,
            },
            Some(name @ "default_transaction_isolation") if value.eq_ignore_ascii_case(SERIALIZABLE) => {
                settings.with_known(name, SERIALIZABLE.to_owned())
            }
            _ => settings.with(name, Some(value)).unwrap_or_else(|_| {
                let unfollowed = Unfollowed::new(DatabaseSettings::unsupported(name, value, &supported), supported);
                if unfollowed.is_mended_by(value) {
                    return settings;
                }
                // The order of day and month stays when the session sets only the style.
                let in_iso = (key == "datestyle").then(|| settings.with(name, Some(&format!("{value}, ISO"))).ok());
                in_iso
                    .flatten()
                    .unwrap_or(settings)
                    .with_others(|others| drop(others.unfollowed.insert(key, unfollowed)))
            }),
        }
    }

    /// A value with which a session can do without the source's default for this setting.
    fn supported_value(&self, name: &str) -> String {
        let built_in = || self.source()?.roles.as_ref()?.built_in_values.get(name).cloned();
        match find(name) {
            Ok(setting) if setting.name == "DateStyle" => "ISO".to_owned(),
            // Money is stored as the database's locale prints it.
            Ok(setting) if setting.name == "lc_monetary" => self.get(name).to_owned(),
            Ok(setting) => setting.default.to_owned(),
            Err(_) => built_in().unwrap_or_default(),
        }
    }

    fn new(
        changed: BTreeMap<&'static str, String>,
        at_login: BTreeMap<&'static str, String>,
        source: Option<Arc<SourceDefaults>>,
    ) -> Settings {
        const CHECKED: &str = "a setting was checked when it was set";
        let texts = Settings(Arc::new(Values { changed, at_login, source, ..Values::default() }));
        let utc = texts.source().map_or_else(TimeZone::default, |source| source.utc.clone());
        let known = |name| Some(texts.get(name)).filter(|&value| value != UNKNOWN);
        // A hidden search path refuses only the statements that depend on it.
        let mut for_all_queries = DatabaseSettings::FOLLOWED.into_iter().filter(|&name| name != "search_path");
        let unfollowed = for_all_queries.find_map(|name| DatabaseSettings::problem(name, known(name)));
        let path = |value| search_path(value, texts.current_user()).unwrap_or_default();
        Settings(Arc::new(Values {
            statement_timeout: duration(texts.get("statement_timeout")).expect(CHECKED),
            idle_timeout: duration(texts.get("idle_in_transaction_session_timeout")).expect(CHECKED),
            idle_session_timeout: duration(texts.get("idle_session_timeout")).expect(CHECKED),
            transaction_timeout: duration(texts.get("transaction_timeout")).expect(CHECKED),
            log_min_duration: duration(texts.get(LOG_MIN_DURATION)).ok(),
            max_staleness: duration(texts.get("max_staleness")).expect(CHECKED),
            max_source_silence: duration(texts.get("max_source_silence")).expect(CHECKED),
            default_isolation: match texts.get("default_transaction_isolation") {
                SERIALIZABLE => SERIALIZABLE,
                level => isolation_level(level).expect(CHECKED),
            },
            confirms_waits: switch(texts.get("confirm_waits")).expect(CHECKED),
            allows_nested_loops: switch(texts.get("enable_nestloop")).expect(CHECKED),
            allows_index_scans: switch(texts.get("enable_indexscan")).expect(CHECKED),
            default_read_only: switch(texts.get("default_transaction_read_only")).expect(CHECKED),
            least_message: Some(message_level(texts.get("client_min_messages")).expect(CHECKED)),
            search_path: known("search_path").map_or_else(SearchPath::hidden, path).into(),
            unfollowed: unfollowed.map(|problem| Arc::new(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, problem))),
            zone: utc.for_session(texts.get("TimeZone")).unwrap_or(utc),
            conventions: conventions(|name| texts.get(name), texts.source().map(|it| it.encoding).unwrap_or_default()),
            escapes_bytea: texts.get("bytea_output").eq_ignore_ascii_case("escape"),
            ..Arc::unwrap_or_clone(texts.0)
        }))
    }

    /// With no value, the setting is as it was at login.
    fn with(&self, name: &str, value: Option<&str>) -> SqlResult<Settings> {
        // Whoever sets one of the engine's options must not be left thinking that it has taken effect.
        if name.contains('.') && !name.to_lowercase().starts_with("datafusion.") {
            return self.with_custom(name, value);
        }
        let key = name.to_ascii_lowercase();
        let Some(unfollowed) = self.0.others_at_login.unfollowed.get(&key) else {
            return self.with_checked(name, value);
        };
        let settings = match (self.with_checked(name, value), value) {
            (Err(_), _) if value.is_none_or(|value| unfollowed.is_mended_by(value)) => self.clone(),
            (outcome, _) => outcome?,
        };
        Ok(settings.with_others(|others| match value {
            Some(_) => drop(others.unfollowed.remove(&key)),
            None => drop(others.unfollowed.insert(key, unfollowed.clone())),
        }))
    }

    fn with_checked(&self, name: &str, value: Option<&str>) -> SqlResult<Settings> {
        let setting = find(name)?;
        let value = match (value, self.0.at_login.get(setting.name)) {
            (_, at_login) if setting.name == "role" => return self.with_role(value.or(at_login.map(String::as_str))),
            _ if setting.name == "session_authorization" => return self.with_session_user(value),
            _ if setting.name == LOG_MIN_DURATION && self.get("is_superuser") != "on" => {
                let message = format!("permission denied to set parameter \"{LOG_MIN_DURATION}\"");
                return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
            }
            // A replica takes no locks.
            (Some(value), _) if setting.name == "lock_timeout" && self.get("in_hot_standby") == "on" => {
                duration_text(duration(value)?)
            }
            (None, Some(at_login)) if is_followed(setting.name) || at_login == SERIALIZABLE => at_login.clone(),
            (value, at_login) => setting.check(
                value.or(at_login.map(String::as_str)).unwrap_or(setting.default),
                self.get(name),
                self.zone(),
            )?,
        };
        Ok(self.with_known(setting.name, value))
    }

    /// `value` must be one that the setting can have.
    fn with_known(&self, name: &'static str, value: String) -> Settings {
        let mut changed = self.0.changed.clone();
        changed.insert(name, value);
        Settings::new(changed, self.0.at_login.clone(), self.0.source.clone()).with_others_of(self)
    }

    fn with_custom(&self, name: &str, value: Option<&str>) -> SqlResult<Settings> {
        let (name, at_login) = (name.to_ascii_lowercase(), &self.0.others_at_login);
        let checked = value.map(|value| custom_value(&name, value)).transpose()?;
        let value = checked.as_deref().or(at_login.custom.get(&name).map(String::as_str)).unwrap_or_default();
        let settings = self.with_others(|others| drop(others.custom.insert(name.clone(), value.to_owned())));
        if settings.0.others.custom_bytes() > at_login.custom_bytes() + CUSTOM_BYTES_MAX {
            return Err(too_many_custom_bytes());
        }
        self.0.others.add_placeholder(name).map(|()| settings)
    }

    fn with_others(&self, change: impl FnOnce(&mut Others)) -> Settings {
        let mut values = Values::clone(&self.0);
        change(&mut values.others);
        Settings(Arc::new(values))
    }

    fn with_others_of(mut self, other: &Settings) -> Settings {
        let values = Arc::make_mut(&mut self.0);
        (values.others, values.others_at_login) = (other.0.others.clone(), other.0.others_at_login.clone());
        self
    }

    pub fn check_exists(&self, name: &str) -> SqlResult<()> {
        if self.0.others.custom_value(name).is_some() { Ok(()) } else { find(name).map(drop) }
    }

    /// Makes these the settings that statements see.
    pub fn show_to(&self, shown: &mut Option<Arc<dyn SettingValues>>) {
        if !shown.as_ref().is_some_and(|shown| std::ptr::addr_eq(Arc::as_ptr(shown), Arc::as_ptr(&self.0))) {
            *shown = Some(self.0.clone());
        }
    }

    pub fn names() -> impl Iterator<Item = &'static str> {
        SETTINGS.iter().map(|setting| setting.name)
    }

    pub fn proper_name(name: &str) -> SqlResult<&'static str> {
        find(name).map(|setting| setting.name)
    }

    /// The setting must exist.
    pub fn get(&self, name: &str) -> &str {
        if let Some(value) = self.0.others.custom_value(name) {
            return value;
        }
        let setting = find(name).expect("the caller knows the setting");
        self.0.changed.get(setting.name).map_or(setting.default, |value| value)
    }

    pub fn reported(&self) -> impl Iterator<Item = ParameterStatus> {
        // A pooler keeps each client's search path only if the server reports it, as PostgreSQL does from 18 on.
        let reports_path = self.source().is_some_and(|source| source.identity.version >= 180_000);
        let reported = SETTINGS.iter().filter(move |it| it.reported || reports_path && it.name == "search_path");
        reported.map(|setting| ParameterStatus::new(setting.name.to_owned(), self.get(setting.name).to_owned()))
    }

    fn bytes(&self) -> usize {
        let Values { changed, at_login, others: Others { custom, .. }, .. } = &*self.0;
        let texts = changed.values().chain(at_login.values()).chain(custom.keys()).chain(custom.values());
        let path = self.get("search_path");
        let entries = texts.map(|text| ENTRY_BYTES + text.len()).sum::<usize>();
        size_of::<Values>() + entries + path.len() + ENTRY_BYTES * path.split(',').count()
    }

    /// False may still mean equal values.
    pub fn is_same(&self, other: &Settings) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn statement_timeout(&self) -> Option<Duration> {
        Some(self.0.statement_timeout).filter(|timeout| !timeout.is_zero())
    }

    pub fn idle_in_transaction_timeout(&self) -> Option<Duration> {
        Some(self.0.idle_timeout).filter(|timeout| !timeout.is_zero())
    }

    /// How long the session may wait for its client outside a transaction.
    pub fn idle_session_timeout(&self) -> Option<Duration> {
        Some(self.0.idle_session_timeout).filter(|timeout| !timeout.is_zero())
    }

    /// How long a transaction may last.
    pub fn transaction_timeout(&self) -> Option<Duration> {
        Some(self.0.transaction_timeout).filter(|timeout| !timeout.is_zero())
    }

    /// The time from which a statement is logged as slow.
    pub fn log_min_duration(&self) -> Option<Duration> {
        self.0.log_min_duration
    }

    pub fn max_staleness(&self) -> Option<Duration> {
        Some(self.0.max_staleness).filter(|bound| !bound.is_zero())
    }

    /// Zero is no bound.
    pub fn max_source_silence(&self) -> Duration {
        self.0.max_source_silence
    }

    pub fn default_isolation(&self) -> &'static str {
        self.0.default_isolation
    }

    /// Whether a wait for a bare LSN has the source confirm its history.
    pub fn confirms_waits(&self) -> bool {
        self.0.confirms_waits
    }

    /// Whether a query may run as a short plan.
    pub fn allows_nested_loops(&self) -> bool {
        self.0.allows_nested_loops
    }

    /// The setting `enable_indexscan`.
    pub fn allows_index_scans(&self) -> bool {
        self.0.allows_index_scans
    }

    pub fn default_read_only(&self) -> bool {
        self.0.default_read_only
    }

    pub fn search_path(&self) -> &Arc<SearchPath> {
        &self.0.search_path
    }

    pub fn zone(&self) -> &TimeZone {
        &self.0.zone
    }

    pub fn escapes_bytea(&self) -> bool {
        self.0.escapes_bytea
    }

    pub fn conventions(&self) -> Conventions {
        self.0.conventions
    }

    pub fn source(&self) -> Option<&Arc<SourceDefaults>> {
        self.0.source.as_ref()
    }

    /// Why queries must be refused, if they must.
    pub fn unfollowed(&self) -> Option<&Arc<SqlError>> {
        self.0.unfollowed.as_ref().or_else(|| self.0.others.unfollowed.values().next().map(|it| &it.refusal))
    }

    pub fn wants(&self, severity: Severity) -> bool {
        Some(severity) >= self.0.least_message
    }

    pub fn wants_notices(&self) -> bool {
        self.wants(Severity::Notice)
    }
}

impl SettingValues for Values {
    fn all(&self) -> Vec<(String, String)> {
        let known = SETTINGS
            .iter()
            .map(|it| (it.name.to_owned(), self.changed.get(it.name).map_or(it.default, |it| it).to_owned()));
        known.chain(self.others.custom.clone()).collect()
    }

    fn get(&self, name: &str) -> Option<&str> {
        if name.contains('.') {
            // What has been undone is the server's value again, if that has one.
            let name = name.to_ascii_lowercase();
            return self
                .others
                .custom_value(&name)
                .filter(|_| self.others.custom.contains_key(&name) || !self.is_withheld(&name));
        }
        let setting = find(name).ok()?;
        Some(self.changed.get(setting.name).map_or(setting.default, |value| value))
    }

    fn is_withheld(&self, name: &str) -> bool {
        let roles = self.source.as_ref().and_then(|source| source.roles.as_ref());
        roles.is_some_and(|roles| roles.server_may_set(&name.to_ascii_lowercase()))
    }

    fn note_set(&self, name: &str) -> SqlResult<()> {
        self.others.add_placeholder(name.to_ascii_lowercase())
    }

    fn checked(&self, name: &str, value: Option<&str>) -> SqlResult<String> {
        // Nothing has been set yet, so the session gets no placeholder.
        let others = Others { placeholders: Arc::default(), ..self.others.clone() };
        let settings = Settings(Arc::new(Values { others, ..self.clone() })).with(name, value)?;
        // A default of the source's that is not known here has no value but the one that mends it.
        Ok(settings.check_exists(name).map_or(value.unwrap_or_default(), |()| settings.get(name)).to_owned())
    }
}

fn too_many_custom_bytes() -> SqlError {
    let message =
        format!("a session's own settings may take {CUSTOM_BYTES_MAX} bytes, and their names {CUSTOM_NAME_BYTES_MAX}");
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
}

fn is_followed(name: &str) -> bool {
    DatabaseSettings::FOLLOWED.contains(&name)
}

/// The session's settings, and over them those that last until the transaction ends.
#[derive(Clone)]
pub struct Scoped {
    session: Settings,
    local: Option<Settings>,
}

impl Scoped {
    pub fn new(session: Settings) -> Scoped {
        Scoped { session, local: None }
    }

    pub fn now(&self) -> &Settings {
        self.local.as_ref().unwrap_or(&self.session)
    }

    pub fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> SqlResult<()> {
        if local || self.local.is_some() {
            self.local = Some(self.now().with(name, value)?);
        }
        if !local {
            self.session = self.session.with(name, value)?;
        }
        Ok(())
    }

    /// About how much memory it takes that `other` does not share.
    pub fn bytes_beyond(&self, other: Option<&Scoped>) -> usize {
        let is_shared = |settings: &Settings| other.is_some_and(|other| other.both().any(|it| it.is_same(settings)));
        self.both().filter(|settings| !is_shared(settings)).map(Settings::bytes).sum()
    }

    /// What these and the copy that a rollback needs are counted at, beyond what every connection is allowed.
    pub fn counted_bytes(&self) -> usize {
        const UNCOUNTED_BYTES_MAX: usize = 16 << 10;
        2 * self.bytes_beyond(None).saturating_sub(UNCOUNTED_BYTES_MAX)
    }

    fn both(&self) -> impl Iterator<Item = &Settings> {
        self.local.iter().chain([&self.session])
    }

    /// `RESET ALL`, which leaves the role as it is.
    pub fn reset_all(&mut self) {
        let Values { at_login, others_at_login, source, .. } = &*self.session.0;
        let settings = Settings::new(at_login.clone(), at_login.clone(), source.clone()).with_others_of(&self.session);
        let settings = settings.with_others(|others| others.clone_from(others_at_login));
        let local = self.local.as_ref().map(|local| settings.with_role_of(local));
        *self = Scoped { session: settings.with_role_of(&self.session), local };
    }

    pub fn end_local(&mut self) {
        self.local = None;
    }
}
