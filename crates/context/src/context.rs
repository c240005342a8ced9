//! What a session hands to a running statement.

use std::any::Any;
use std::sync::{Arc, OnceLock};

use freshet_types::database::{Transaction, View};
use freshet_types::{SqlError, SqlResult, Timestamp};
use freshet_value::locale::Locale;
use tokio::time::Instant;

use crate::interrupt::Interrupt;
use crate::labels::LiteralLabels;
use crate::namespace::{DATABASE, SearchPath};
use crate::routines::Frame;
use crate::runtime::Runtime;
use crate::session::SessionState;
use crate::system::{Catalog, Relations};

/// All that a statement may know besides its parameters and its transaction: the node's services, the
/// session, the catalog, and what is the statement's own.
#[derive(Clone)]
pub struct Context {
    pub runtime: Arc<Runtime>,
    pub session: SessionState,
    /// What the statement has read of the system tables. Only an analytical query has one.
    pub catalog: Option<Arc<Catalog>>,
    pub statement_time: Timestamp,
    /// The same moment, by the clock that measures how long the statement takes.
    pub began: Instant,
    pub locale: Locale,
    pub interrupt: Interrupt,
    /// Which of the source's functions are running, and what they share.
    pub frame: Frame,
    /// How many rows a cursor has been asked for at first. Its client may never ask for the rest.
    pub first_rows: Option<Arc<OnceLock<usize>>>,
    /// Only a prepared statement has them.
    pub labels: Option<Arc<LiteralLabels>>,
    /// Only a view that is being made has them. They are the scalar binder's `StoredLiterals`.
    pub stored_literals: Option<Arc<dyn Any + Send + Sync>>,
    /// While a write's subquery is described, the columns around it. It cannot use them, but they hide tables' rows.
    pub outer_columns: Vec<String>,
    /// The snapshot is being taken ahead of the statement's values, so none of its partitions can be pruned yet.
    pub needs_all_partitions: bool,
}

impl Context {
    /// A context with these services of a node, no user, and every setting at its default.
    pub fn new(runtime: Runtime) -> Context {
        Context {
            runtime: Arc::new(runtime),
            session: SessionState::default(),
            catalog: None,
            statement_time: Timestamp::default(),
            began: Instant::now(),
            locale: Locale::default(),
            interrupt: Interrupt::default(),
            frame: Frame::default(),
            first_rows: None,
            labels: None,
            stored_literals: None,
            outer_columns: Vec::new(),
            needs_all_partitions: false,
        }
    }

    pub fn with_catalog(&self, view: Arc<dyn View>) -> Context {
        Context { catalog: Some(Arc::new(Catalog::new(view))), ..self.clone() }
    }

    /// Each setting's name and value. As in PostgreSQL, those that applications make up are not listed.
    pub fn all_settings(&self) -> SqlResult<Vec<(String, String)>> {
        // A login trigger's changes take effect only when it ends.
        if self.session.user.is_logging_in
            && let Some(change) = self.session.setting_changes.lock().iter().find(|it| !it.name.contains('.'))
        {
            let what = format!("a login trigger that goes on to read pg_settings after it has set {}", change.name);
            return Err(SqlError::unsupported(what).with_hint("Read it first, or in a later trigger."));
        }
        let current = |(name, value): (String, String)| {
            let value = self.transaction_setting(&name).map_or(value, str::to_owned);
            (name, value)
        };
        Ok(self
            .session
            .settings
            .iter()
            .flat_map(|settings| settings.all())
            .filter(|(name, _)| !name.contains('.'))
            .map(current)
            .collect())
    }

    /// The value of the setting that has this name, in any case.
    pub fn setting(&self, name: &str) -> Option<&str> {
        self.transaction_setting(name).or_else(|| self.session.settings.as_ref()?.get(name))
    }

    fn transaction_setting(&self, name: &str) -> Option<&'static str> {
        let read_only = if self.session.read_only { "on" } else { "off" };
        let settings = [("transaction_isolation", self.session.isolation), ("transaction_read_only", read_only)];
        settings.into_iter().find(|(known, _)| known.eq_ignore_ascii_case(name)).map(|(_, value)| value)
    }

    pub fn with_labels(&self, labels: &Arc<LiteralLabels>) -> Box<Context> {
        Box::new(Context { labels: Some(labels.clone()), ..self.clone() })
    }

    /// The context in which to make a plan that is to outlast DDL on the names that it does not look up.
    pub fn for_planning(&self) -> Context {
        let mut context = self.clone();
        context.locale.overrides = self.locale.overrides.recording();
        context
    }

    pub fn catalog(&self) -> SqlResult<&Catalog> {
        self.catalog.as_deref().ok_or_else(|| SqlError::unsupported("reading the catalog here"))
    }

    pub fn relations(&self) -> SqlResult<&Relations> {
        self.catalog()?.relations(self.runtime.planner.system_tables())
    }

    /// Whether an earlier statement has taken the snapshot, so that the source's rights may have changed since.
    pub fn may_have_old_snapshot(&self) -> bool {
        self.has_source() && self.session.in_transaction && self.session.isolation == "repeatable read"
    }

    /// The search path, for a function that answers by it. A cursor is told so, and its role decides what `$user` means.
    pub fn read_search_path(&self) -> &SearchPath {
        self.session.user.note_reading_role();
        self.setting("search_path");
        &self.session.search_path
    }

    pub fn has_source(&self) -> bool {
        self.session.source.is_some()
    }

    pub fn database_name(&self) -> &str {
        self.session.source.as_ref().map_or(DATABASE, |source| &source.database)
    }

    /// A view for one statement, no staler than the session allows.
    pub async fn view(&self, transaction: &mut dyn Transaction) -> SqlResult<Arc<dyn View>> {
        self.session.unfollowed_setting.as_deref().map_or(Ok(()), |refusal| Err(refusal.clone()))?;
        self.await_fresh().await?;
        transaction.view(self.session.after).await
    }

    pub async fn await_fresh(&self) -> SqlResult<()> {
        self.runtime.database.check_silence(self.session.max_source_silence)?;
        match self.session.max_staleness {
            Some(bound) => self.runtime.database.await_fresh(bound).await,
            None => Ok(()),
        }
    }
}
