//! What a session hands to a running statement, and what it gets back.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use freshet_env::Random;
use freshet_net::credentials::Logins;
use freshet_net::status_report::ReceivedReport;
use freshet_types::database::{Database, Transaction, View};
use freshet_types::rights::{RoleId, SourceRights};
use freshet_types::row::Field;
use freshet_types::settings::SourceIdentity;
use freshet_types::{Lsn, SqlError, SqlResult, SqlState, TableName, Timestamp, Type, Value};
use freshet_value::locale::Locale;
use parking_lot::Mutex;
use sqlparser::ast::Statement;

use crate::activity::{Activities, Activity};
use crate::interrupt::Interrupt;
use crate::memory::{Memory, RowReservation};
use crate::namespace::{DATABASE, SearchPath};
use crate::plan::{Helpers, Plans, SessionKey};
use crate::rights::{AssumedRole, BoundRole, Oversight, rights_are_changing};
use crate::routines::{Frame, Member};
use crate::scalar::{LiteralLabels, StoredLiterals};
use crate::setting::{SettingChange, SettingValues};
use crate::system::{AwaitedMark, AwaitedPosition, Catalog, Relations};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutputColumn {
    pub name: String,
    pub ty: Type,
}

/// PostgreSQL's limit on a select list, with what is sorted or grouped by.
pub fn check_width(columns: usize) -> SqlResult<()> {
    const COLUMNS_MAX: usize = 1664;
    if columns <= COLUMNS_MAX {
        return Ok(());
    }
    Err(SqlError::new(SqlState::TOO_MANY_COLUMNS, format!("target lists can have at most {COLUMNS_MAX} entries")))
}

/// What a statement takes and what it gives.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Signature {
    pub parameters: Vec<Type>,
    /// `None` if the statement returns no rows.
    pub columns: Option<Vec<OutputColumn>>,
}

#[derive(Clone, Default)]
pub struct User {
    pub name: Arc<str>,
    /// If not, every transaction of theirs is read-only.
    pub may_write: bool,
    /// The only tables and views that they may read, each as SQL names it or as `schema.*`. `None` is all.
    pub tables: Option<Arc<[String]>>,
    /// The source's role of their name, whose grants hold them too.
    pub role: Option<Arc<BoundRole>>,
    /// The role that counts in its place, after `SET ROLE` or within a `SECURITY DEFINER` function.
    pub assumed_role: Option<Arc<AssumedRole>>,
    /// Whether they have logged in with their role's password, and are not in `users.toml`.
    pub has_sources_password: bool,
    /// Whether they may log in behind PostgreSQL although no role has their name.
    pub needs_no_role: bool,
    /// Whether they see every row although they are no role, as the operator of a kept copy does.
    pub bypasses_row_security: bool,
    /// Only a cursor's query has one.
    pub fetcher: Option<Arc<Fetcher>>,
    /// Whether the statement is bound only to learn its signature, for which PostgreSQL asks no grant but on schemas.
    pub only_describes: bool,
    /// Whether the statement is the call of a [login trigger](crate::plan::run_login_trigger).
    pub is_logging_in: bool,
}

/// The role that fetches a cursor's rows, and what the query has asked about it. The grants and policies of the query's
/// own tables are those of the role that declared it.
#[derive(Default)]
pub struct Fetcher {
    /// `current_user` at the first fetch, when the query begins.
    pub name: OnceLock<String>,
    pub has_read_name: AtomicBool,
    /// Whether rows have been computed by the declaring role's rights, where PostgreSQL would go by the fetcher's.
    pub has_read_rights: AtomicBool,
}

impl User {
    /// The oid of `current_user`, unless the login is no role of a source.
    pub fn current_role(&self) -> Option<RoleId> {
        self.role.as_ref().map(|login| self.assumed_role.as_ref().map_or(login.oid, |role| role.oid))
    }

    /// `current_user`.
    pub fn current_name(&self) -> &str {
        if let Some((fetcher, name)) = self.fetcher.as_ref().and_then(|fetcher| Some((fetcher, fetcher.name.get()?))) {
            fetcher.has_read_name.store(true, Relaxed);
            return name;
        }
        self.assumed_role.as_ref().map_or(&self.name, |role| &role.name)
    }

    /// Notes that rows are being computed which depend on the current role's rights.
    pub(crate) fn note_reading_role(&self) {
        self.fetcher.iter().for_each(|fetcher| fetcher.has_read_rights.store(true, Relaxed));
    }

    /// The same user within a `SECURITY DEFINER` function of `owner`'s. A login that is no role gains only the name.
    pub fn as_definer(&self, owner: RoleId, view: &dyn View) -> SqlResult<User> {
        let rights = SourceRights::read(view)?.ok_or_else(rights_are_changing)?;
        Ok(User {
            assumed_role: Some(Arc::new(AssumedRole::new(owner, true, &rights)?)),
            fetcher: None,
            ..self.clone()
        })
    }

    pub fn may_read(&self, name: &TableName<'_>) -> bool {
        let covers = |it: TableName<'_>| it.schema == name.schema && (it.table == "*" || it.table == name.table);
        self.tables.as_ref().is_none_or(|tables| tables.iter().filter_map(|it| TableName::parse(it)).any(covers))
    }

    /// Whether they may see what the session is doing, or end it.
    pub fn may_oversee(&self, session: &Activity, oversight: Oversight) -> bool {
        self.note_reading_role();
        let is_superuser = self.role.as_ref().is_none_or(|role| role.is_superuser())
            && self.assumed_role.as_ref().is_none_or(|role| role.is_superuser);
        let has_logins_rights = || {
            self.role
                .as_ref()
                .zip(self.assumed_role.as_ref())
                .is_none_or(|(login, role)| login.is_overseen_by(role.oid, oversight))
        };
        self.may_write && is_superuser || self.name == session.user && has_logins_rights()
    }
}

/// Every node that this one can hear of. It may block for a moment, while it asks.
pub type Cluster = Arc<dyn Fn() -> Vec<ReceivedReport> + Send + Sync>;

/// All that a statement may know besides its parameters and its transaction.
#[derive(Clone)]
pub struct Context {
    pub transaction_time: Timestamp,
    pub statement_time: Timestamp,
    pub random: Arc<dyn Random>,
    pub database: Arc<dyn Database>,
    pub user: User,
    pub logins: Option<Arc<Logins>>,
    pub cluster: Cluster,
    pub interrupt: Interrupt,
    pub query_engine: Arc<dyn QueryEngine>,
    pub helpers: Arc<Helpers>,
    pub plans: Arc<Plans>,
    pub memory: Arc<Memory>,
    pub read_only: bool,
    /// It may hold locks or portals that others are waiting for, so it must not wait for memory for ever.
    pub in_transaction: bool,
    /// Nor must it if its session has cursors that outlast their transactions.
    pub has_cursors: bool,
    /// How many rows a cursor has been asked for at first. Its client may never ask for the rest.
    pub first_rows: Option<Arc<OnceLock<usize>>>,
    /// The session's last commit, which its views must show even before it is acknowledged.
    pub after: Lsn,
    pub max_staleness: Option<Duration>,
    /// Zero is no bound.
    pub max_source_silence: Duration,
    /// The setting `enable_nestloop`. Without it, what would be a short plan is run as a report.
    pub allows_nested_loops: bool,
    /// The setting `enable_indexscan`.
    pub allows_index_scans: bool,
    pub search_path: Arc<SearchPath>,
    pub isolation: &'static str,
    /// `None` outside a session.
    pub settings: Option<Arc<dyn SettingValues>>,
    pub setting_changes: Arc<Mutex<Vec<SettingChange>>>,
    pub locale: Locale,
    /// Why the session's queries are refused: it has a setting of the source's that we would not act on.
    pub unfollowed_setting: Option<Arc<SqlError>>,
    /// Only a prepared statement has them.
    pub labels: Option<Arc<LiteralLabels>>,
    /// Only a view that is being made has them.
    pub stored_literals: Option<Arc<StoredLiterals>>,
    /// While a write's subquery is described, the columns around it. It cannot use them, but they hide tables' rows.
    pub outer_columns: Vec<String>,
    /// Only an analytical query has one.
    pub catalog: Option<Arc<Catalog>>,
    /// Which of the source's functions are running, and what they share.
    pub frame: Frame,
    /// `None` unless the database follows PostgreSQL.
    pub source: Option<Arc<SourceIdentity>>,
    pub awaited_mark: Arc<AwaitedMark>,
    pub awaited_position: Arc<AwaitedPosition>,
    /// The session's own.
    pub activity: Arc<Activity>,
    pub activities: Activities,
}

impl Context {
    /// A context with these services of a node, no user, and every setting at its default.
    pub fn new(
        random: Arc<dyn Random>,
        database: Arc<dyn Database>,
        query_engine: Arc<dyn QueryEngine>,
        helpers: Arc<Helpers>,
        plans: Arc<Plans>,
        memory: Arc<Memory>,
    ) -> Context {
        Context {
            random,
            database,
            query_engine,
            helpers,
            plans,
            memory,
            transaction_time: Timestamp::default(),
            statement_time: Timestamp::default(),
            cluster: Arc::new(Vec::new),
            user: User::default(),
            logins: None,
            interrupt: Interrupt::default(),
            read_only: false,
            in_transaction: false,
            has_cursors: false,
            first_rows: None,
            allows_nested_loops: true,
            allows_index_scans: true,
            after: Lsn::ZERO,
            max_staleness: None,
            max_source_silence: Duration::ZERO,
            search_path: Arc::default(),
            locale: Locale::default(),
            unfollowed_setting: None,
            isolation: "",
            settings: None,
            setting_changes: Arc::default(),
            labels: None,
            stored_literals: None,
            outer_columns: Vec::new(),
            catalog: None,
            frame: Frame::default(),
            source: None,
            awaited_mark: Arc::default(),
            awaited_position: Arc::default(),
            activity: Arc::default(),
            activities: Arc::new(Vec::new),
        }
    }

    pub fn with_catalog(&self, view: Arc<dyn View>) -> Context {
        Context { catalog: Some(Arc::new(Catalog::new(view))), ..self.clone() }
    }

    /// Each setting's name and value. As in PostgreSQL, those that applications make up are not listed.
    pub fn all_settings(&self) -> SqlResult<Vec<(String, String)>> {
        let current = |(name, value): (String, String)| {
            let value = self.transaction_setting(&name).map_or(value, str::to_owned);
            (name, value)
        };
        Ok(self
            .settings
            .iter()
            .flat_map(|settings| settings.all())
            .filter(|(name, _)| !name.contains('.'))
            .map(current)
            .collect())
    }

    /// The value of the setting that has this name, in any case.
    pub fn setting(&self, name: &str) -> Option<&str> {
        self.transaction_setting(name).or_else(|| self.settings.as_ref()?.get(name))
    }

    fn transaction_setting(&self, name: &str) -> Option<&'static str> {
        let read_only = if self.read_only { "on" } else { "off" };
        let settings = [("transaction_isolation", self.isolation), ("transaction_read_only", read_only)];
        settings.into_iter().find(|(known, _)| known.eq_ignore_ascii_case(name)).map(|(_, value)| value)
    }

    pub fn with_labels(&self, labels: &Arc<LiteralLabels>) -> Box<Context> {
        Box::new(Context { labels: Some(labels.clone()), ..self.clone() })
    }

    pub fn catalog(&self) -> SqlResult<&Catalog> {
        self.catalog.as_deref().ok_or_else(|| SqlError::unsupported("reading the catalog here"))
    }

    pub fn relations(&self) -> SqlResult<&Relations> {
        self.catalog()?.relations()
    }

    /// Where among the shared plans this session's are kept.
    pub fn session_key(&self) -> SessionKey {
        SessionKey::new(&self.search_path, self.locale.zone.name(), self.user.current_role())
    }

    /// Whether an earlier statement has taken the snapshot, so that the source's rights may have changed since.
    pub fn may_have_old_snapshot(&self) -> bool {
        self.has_source() && self.in_transaction && self.isolation == "repeatable read"
    }

    /// The search path, for a function that answers by it. A cursor is told so, and its role decides what `$user` means.
    pub(crate) fn read_search_path(&self) -> &SearchPath {
        self.user.note_reading_role();
        self.setting("search_path");
        &self.search_path
    }

    pub fn has_source(&self) -> bool {
        self.source.is_some()
    }

    pub fn database_name(&self) -> &str {
        self.source.as_ref().map_or(DATABASE, |source| &source.database)
    }

    /// A view for one statement, no staler than the session allows.
    pub async fn view(&self, transaction: &mut dyn Transaction) -> SqlResult<Arc<dyn View>> {
        self.unfollowed_setting.as_deref().map_or(Ok(()), |refusal| Err(refusal.clone()))?;
        self.await_fresh().await?;
        transaction.view(self.after).await
    }

    pub async fn await_fresh(&self) -> SqlResult<()> {
        self.database.check_silence(self.max_source_silence)?;
        match self.max_staleness {
            Some(bound) => self.database.await_fresh(bound).await,
            None => Ok(()),
        }
    }
}

/// Where a statement's rows go.
#[async_trait]
pub trait RowSink: Send {
    /// Announces the columns, before the first row. A sink that knows them already ignores this.
    fn describe(&mut self, _columns: &[OutputColumn]) {}

    /// Waits while the client is slow. The rows leave only once `rests_on` is durable.
    async fn rows(&mut self, rows: &[Vec<Value>], rests_on: Lsn) -> SqlResult<()>;

    /// Takes the columns and all the rows of a small answer, with no copy and no wait. `None` if it cannot.
    fn take_answer(
        &mut self,
        _columns: &[OutputColumn],
        _rows: &[&[Field<'_>]],
        _rests_on: Lsn,
    ) -> Option<SqlResult<()>> {
        None
    }

    /// If so, it has taken a single row as soon as [`RowSink::rows`] is polled, and the wait after that may be given up.
    fn is_client(&self) -> bool {
        false
    }

    fn notice(&mut self, message: String);
}

/// Takes some rows, and says whether it wants more.
pub type TakeRows<'a> = &'a mut (dyn FnMut(Vec<Vec<Value>>) -> SqlResult<bool> + Send);

/// Runs analytical queries: all those that cannot be run by row, or turn out too long for that.
pub trait QueryEngine: Send + Sync {
    fn describe(
        &self,
        statement: &Statement,
        declared: &[Option<Type>],
        view: Arc<dyn View>,
        context: &Context,
    ) -> SqlResult<Signature>;

    fn run(
        &self,
        statement: &Statement,
        parameters: &[(Type, Value)],
        view: Arc<dyn View>,
        context: &Context,
        reservation: Arc<RowReservation>,
    ) -> SqlResult<Box<dyn QueryRows>>;

    /// Runs a function's query while this thread waits, and returns its columns. `take` is handed
    /// some rows at a time, and says whether it wants more.
    fn run_nested(
        &self,
        _statement: &Statement,
        _parameters: &[(Type, Value)],
        _view: Arc<dyn View>,
        _context: &Context,
        _take: TakeRows<'_>,
    ) -> SqlResult<Vec<Member>> {
        Err(SqlError::unsupported("a query in a function here"))
    }
}

/// About what a running query has in memory that no pool counts.
#[derive(Clone, Copy, Default)]
pub struct Ahead {
    pub rows: usize,
    /// Beside those.
    pub bytes: usize,
}

/// A running query's answer. Dropping it stops the query.
#[async_trait]
pub trait QueryRows: Send {
    fn columns(&self) -> &[OutputColumn];

    /// Known once it has given some rows.
    fn ahead(&self) -> Ahead;

    /// Unless it is told to keep it, a query gives up its place among the running ones with its first rows.
    fn keep_place(&mut self, keeps: bool);

    /// The next rows, at least one.
    async fn next(&mut self) -> SqlResult<Option<Vec<Vec<Value>>>>;
}
