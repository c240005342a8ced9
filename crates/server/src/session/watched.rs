//! What a cursor's query has read of its session.
//!
//! PostgreSQL computes a cursor's rows as they are fetched, with the settings and the role of that moment. Ours keep
//! those of the first fetch, and may be computed ahead. So no row is handed over once something that the query has read is
//! otherwise in the session:
//!
//! ```text
//! SET app.tenant = 1; FETCH docs; FETCH tenants; SET app.tenant = 2
//! FETCH tenants    is answered, as nothing in it reads the setting
//! FETCH docs       is 0A000, as the table's policy does
//! ```

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use freshet_sql::plan::Plan;
use freshet_sql::setting::SettingValues;
use freshet_sql::statement::{Context, Fetcher};
use freshet_types::rights::RoleId;
use freshet_types::{SqlError, SqlResult};
use parking_lot::Mutex;

/// A query that has read this many settings is taken to have read all.
const NAMES_MAX: usize = 64;
/// Casts, operators and functions go by these as they were declared, and do not ask for them by name.
const ALWAYS_READ: [&str; 8] = [
    "TimeZone",
    "DateStyle",
    "IntervalStyle",
    "bytea_output",
    "extra_float_digits",
    "lc_monetary",
    "lc_numeric",
    "quote_all_identifiers",
];

/// The settings and the role that a query runs with, and which of them it has read.
pub struct Watched {
    plan: Arc<Plan>,
    declared: Arc<dyn SettingValues>,
    first_fetched: OnceLock<Arc<dyn SettingValues>>,
    role: Option<RoleId>,
    names_read: Mutex<BTreeSet<String>>,
    has_read_all: AtomicBool,
    fetcher: Arc<Fetcher>,
}

impl Watched {
    /// Begins to watch the query that will run in `context`, with the rights of `role`.
    pub fn begin(plan: Arc<Plan>, context: &mut Context, role: Option<RoleId>) -> Arc<Watched> {
        let watched = Arc::new(Watched {
            plan,
            first_fetched: OnceLock::new(),
            declared: context.session.settings.take().expect("a session has settings"),
            role,
            names_read: Mutex::default(),
            has_read_all: false.into(),
            fetcher: context.session.user.fetcher.insert(Arc::default()).clone(),
        });
        context.session.settings = Some(watched.clone());
        watched
    }

    /// Fails if the query has read something that is otherwise `now`.
    pub fn check(&self, now: &SessionState) -> SqlResult<()> {
        let refusal = |name: &str| {
            Err(SqlError::unsupported(format_args!("reading a cursor after a change of {name}"))
                .with_hint("Make the change before the cursor is opened."))
        };
        let (name, settings) = (
            self.fetcher.name.get_or_init(|| now.name.clone()),
            self.first_fetched.get_or_init(|| now.settings.clone()),
        );
        if self.role != now.role && self.fetcher.has_read_rights.load(Relaxed)
            || *name != now.name && self.fetcher.has_read_name.load(Relaxed)
        {
            return refusal("role");
        }
        if Arc::ptr_eq(settings, &now.settings) && Arc::ptr_eq(&self.declared, &now.settings) {
            return Ok(());
        }
        if self.has_read_all.load(Relaxed) && [settings, &self.declared].iter().any(|it| it.all() != now.settings.all())
        {
            return refusal("settings");
        }
        let differs = |name: &&str| {
            let used = if ALWAYS_READ.contains(name) || *name == "search_path" { &self.declared } else { settings };
            used.get(name) != now.settings.get(name)
        };
        let names = self.names_read.lock();
        let format = || ALWAYS_READ.into_iter().find(differs).filter(|_| !self.plan.has_only_plain_values());
        names.iter().map(String::as_str).find(differs).or_else(format).map_or(Ok(()), refusal)
    }

    fn settings(&self) -> &dyn SettingValues {
        &**self.first_fetched.get().unwrap_or(&self.declared)
    }
}

impl SettingValues for Watched {
    fn all(&self) -> Vec<(String, String)> {
        self.has_read_all.store(true, Relaxed);
        self.settings().all()
    }

    fn get(&self, name: &str) -> Option<&str> {
        let mut names = self.names_read.lock();
        if names.len() == NAMES_MAX || name.len() > u8::MAX.into() {
            self.has_read_all.store(true, Relaxed);
        } else if !names.contains(name) {
            names.insert(name.to_owned());
        }
        self.settings().get(name)
    }

    fn is_withheld(&self, name: &str) -> bool {
        self.settings().is_withheld(name)
    }

    fn note_set(&self, name: &str) -> SqlResult<()> {
        self.settings().note_set(name)
    }

    fn checked(&self, name: &str, value: Option<&str>) -> SqlResult<String> {
        self.settings().checked(name, value)
    }
}

/// A session's settings and role at the moment when PostgreSQL would compute some rows.
#[derive(Clone)]
pub struct SessionState {
    settings: Arc<dyn SettingValues>,
    role: Option<RoleId>,
    name: String,
}

impl SessionState {
    /// The state that a statement in `context` sees.
    pub fn of(context: &Context) -> SessionState {
        let settings = context.session.settings.clone().expect("a session has settings");
        SessionState {
            settings,
            role: context.session.user.current_role(),
            name: context.session.user.current_name().to_owned(),
        }
    }
}
