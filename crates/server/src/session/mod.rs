//! One client's conversation, from login to its end.
//!
//! [`simple`] and [`extended`] are the two halves of the protocol. Both hand their statements to
//! [`commands`], inside the transaction that [`transaction`] keeps.

mod commands;
mod cursors;
mod extended;
mod login_triggers;
mod name;
mod portal;
mod prepared;
mod recording;
mod rows;
mod settings;
mod simple;
mod transaction;
mod watched;

use std::sync::Arc;
use std::time::Duration;

use freshet_env::Clock;
use freshet_sql::activity::State;
use freshet_sql::memory::{Claim, Tally};
use freshet_sql::placement::step_aside;
use freshet_sql::statement::Context;
use freshet_types::database::View;
use freshet_types::settings::DatabaseSettings;
use freshet_types::{SqlError, SqlResult, SqlState};
use name::Name;
use pgwire::messages::PgWireFrontendMessage as Frontend;
use pgwire::messages::response::TransactionStatus;
use portal::Portal;
use prepared::Prepared;
use rustc_hash::FxHashMap;
pub use settings::Settings;
use settings::{SERIALIZABLE, Scoped};
use tokio::time::Instant;
use transaction::Block;

use crate::client::{Bind, Client, Request, Severity, attend};
use crate::scheduler;
use crate::source_defaults::{REFRESH_PERIOD, SourceDefaultsCache};

/// A whole small transaction fits in this. A longer text is parsed in the background.
const SHORT_TEXT_BYTES_MAX: usize = 4 << 10;

pub struct Session<'a> {
    client: &'a mut Client,
    clock: Arc<dyn Clock>,
    context: Context,
    settings: Scoped,
    /// The most that the settings have taken, if that is much. A rollback may bring any of them back.
    settings_tally: Tally,
    source_defaults: &'a SourceDefaultsCache,
    /// When to look for new collations, if the database has a source.
    next_refresh: Option<Instant>,
    /// The settings as the client last heard of them.
    reported: Settings,
    block: Option<Block>,
    /// Counts up with each transaction and savepoint, which tells what began inside which.
    last_mark: u64,
    statements: FxHashMap<Name, Arc<Prepared>>,
    portals: FxHashMap<Name, Portal>,
    /// The portal of a query that has just been bound, and has no view yet.
    unopened: Option<Name>,
    /// After an error in the extended protocol, all is ignored until the next Sync.
    skipping: bool,
    /// The view of the last Parse, until a statement runs or the session waits for its client. Until then it is as
    /// fresh as any that the client can expect.
    parsed_in: Option<Arc<dyn View>>,
    /// The statement whose error is about to be reported.
    blamed: Option<Box<str>>,
}

impl<'a> Session<'a> {
    pub fn new(
        client: &'a mut Client,
        settings: Settings,
        mut context: Context,
        clock: Arc<dyn Clock>,
        source_defaults: &'a SourceDefaultsCache,
    ) -> Session<'a> {
        if let Some(source) = settings.source() {
            context.locale.collations = source.collations.clone();
            context.locale.overrides = source.overrides.clone();
            context.session.source = Some(source.identity.clone());
        }
        context.session.activity.doing.lock().application = settings.get("application_name").to_owned();
        Session {
            client,
            clock,
            context,
            source_defaults,
            next_refresh: settings.source().map(|_| Instant::now() + REFRESH_PERIOD),
            reported: settings.clone(),
            settings: Scoped::new(settings),
            settings_tally: Tally::default(),
            block: None,
            last_mark: 0,
            statements: FxHashMap::default(),
            portals: FxHashMap::default(),
            unopened: None,
            skipping: false,
            parsed_in: None,
            blamed: None,
        }
    }

    /// Returns when the client leaves, or with the reason why it can be served no more. Either way an
    /// open transaction is rolled back.
    pub async fn run(&mut self) -> SqlResult<()> {
        Box::pin(self.run_login_triggers()).await?;
        self.ready();
        // This makes the socket this task's, before any courier can write to it.
        self.client.replies.flush().await?;
        loop {
            match self.client.requests.next()? {
                Some(Request::Message(Frontend::Terminate(_))) => return Ok(()),
                Some(request) => self.handle(request).await?,
                None => {
                    self.client.requests.in_transaction = self.may_be_waited_for();
                    self.parsed_in = None;
                    match (self.idle_limit(), self.open_transaction_time_left()) {
                        (None, None) => self.client.exchange().await?,
                        (None, left) => within(left, self.client.exchange()).await?,
                        (Some((timeout, error)), left) => within(left, self.wait_at_most(timeout, error)).await?,
                    }
                    self.context.interrupt.clear();
                }
            }
        }
    }

    /// How long the client may stay silent from now on, and the error that then ends the session.
    fn idle_limit(&self) -> Option<(Duration, TimeoutError)> {
        let settings = self.settings.now();
        if self.block.is_none() {
            return settings.idle_session_timeout().map(|timeout| (timeout, idle_session_timed_out as TimeoutError));
        }
        // A client that has only prepared a statement, and sent no Sync, holds nothing.
        let holds_something = self.is_amid_transaction() || self.portals.values().any(|portal| !portal.is_held);
        let timeout = settings.idle_in_transaction_timeout().filter(|_| holds_something)?;
        Some((timeout, idle_in_transaction_timed_out))
    }

    fn open_transaction_time_left(&self) -> Option<Duration> {
        self.block.as_ref().and_then(|_| self.transaction_time_left())
    }

    /// Sends the replies if they are many. A client that does not read them cannot keep its transaction open by that.
    async fn flush_if_full(&mut self) -> SqlResult<()> {
        within(self.open_transaction_time_left(), self.client.replies.flush_if_full()).await
    }

    /// What `transaction_timeout` leaves to the open transaction, or to one that begins now.
    fn transaction_time_left(&self) -> Option<Duration> {
        let timeout = self.settings.now().transaction_timeout()?;
        let spent =
            self.block.as_ref().map_or(0.0, |_| self.clock.now().seconds_since(self.context.session.transaction_time));
        Some(timeout.saturating_sub(Duration::from_secs_f64(spent.max(0.0))))
    }

    /// The client is idle only once it has all its replies.
    async fn wait_at_most(&mut self, timeout: Duration, error: TimeoutError) -> SqlResult<()> {
        let Client { requests, replies } = &mut *self.client;
        let idle = async {
            replies.flush().await?;
            tokio::time::sleep(timeout).await;
            Err(error())
        };
        tokio::select! {
            biased;
            outcome = requests.read() => outcome,
            outcome = idle => outcome,
        }
    }

    async fn handle(&mut self, request: Request) -> SqlResult<()> {
        let synchronizes = match request {
            Request::Message(Frontend::Sync(_)) => true,
            _ if self.skipping => return Ok(()),
            Request::Message(Frontend::Query(_)) | Request::Refused { kind: b'Q', .. } => true,
            _ => false,
        };
        let ends_parse = synchronizes || matches!(request, Request::Message(Frontend::Execute(_)));
        if self.block.is_none() && self.is_refresh_due() {
            Box::pin(self.refresh_from_source()).await;
        }
        let opened = match self.portal_to_open_before(&request) {
            Some(name) => Box::pin(self.open_portal(&name)).await.inspect_err(|_| self.blame_portal(&name)),
            None => Ok(()),
        };
        let outcome = match request {
            _ if opened.is_err() => opened,
            Request::Bind(body) => match Bind::read(&body) {
                Ok(bind) if self.binds_enum(&bind) => Box::pin(self.bind_to_present_labels(bind)).await,
                bind => bind.and_then(|bind| self.bind(bind)),
            }
            .inspect_err(|_| self.blame_bound(&body)),
            Request::Message(Frontend::Execute(execute)) => self.execute(execute).await,
            Request::Message(Frontend::Sync(_)) => self.commit_implicit().await,
            Request::Message(Frontend::Query(query)) => {
                self.query(&query.query).await.inspect_err(|_| self.blame(&query.query))
            }
            Request::Message(Frontend::Parse(parse)) => {
                self.parse(&parse).await.inspect_err(|_| self.blame(&parse.query))
            }
            Request::Message(Frontend::Describe(describe)) => self.describe(describe),
            Request::Message(Frontend::Close(close)) => self.close(close),
            // Replies leave whenever input runs dry, so Flush needs nothing. The rest are the
            // remains of a COPY that has failed.
            Request::Message(_) | Request::Refused { kind: b'd' | b'c' | b'f', .. } => Ok(()),
            Request::Refused { error, .. } => Err(error),
        };
        self.parsed_in.take_if(|_| ends_parse);
        self.skipping = outcome.is_err() && !synchronizes;
        if let Err(error) = outcome {
            self.fail(error).await?;
        }
        if synchronizes {
            self.client.requests.release();
            self.ready();
        }
        self.flush_if_full().await
    }

    fn is_refresh_due(&self) -> bool {
        self.next_refresh.is_some_and(|due| due <= Instant::now())
    }

    /// If the node is not ready, the statement that follows will say so.
    async fn refresh_from_source(&mut self) {
        if let Ok(Some(source)) = self.source_defaults.get(&*self.context.runtime.database, REFRESH_PERIOD).await {
            self.context.locale.collations = source.collations.clone();
            self.context.locale.overrides = source.overrides.clone();
            self.next_refresh = Some(Instant::now() + REFRESH_PERIOD);
        }
    }

    fn has_held_cursors(&self) -> bool {
        self.portals.values().any(|portal| portal.is_held)
    }

    fn may_be_waited_for(&self) -> bool {
        self.block.is_some() || self.has_held_cursors()
    }

    /// Waits until there is memory for the text's trees.
    async fn room_to_parse(&mut self, text: &str) -> SqlResult<Claim> {
        let may_be_waited_for = self.may_be_waited_for();
        let Client { requests, replies } = &mut *self.client;
        let Some(wait) = requests.memory.for_parsing(text, may_be_waited_for) else { return Ok(Claim::default()) };
        if text.len() > SHORT_TEXT_BYTES_MAX {
            step_aside().await;
        }
        // The wait is no part of the last statement, whose deadline this is.
        self.context.interrupt.set_deadline(None);
        Box::pin(attend(requests, replies, &self.context.interrupt, Box::pin(wait).as_mut())).await
    }

    async fn fail(&mut self, error: SqlError) -> SqlResult<()> {
        self.record_failure(&error);
        if error.is_own(SqlState::CONNECTION_FAILURE) {
            return Err(error);
        }
        self.hold_replies();
        if error.state == SqlState::QUERY_CANCELED && self.transaction_time_left() == Some(Duration::ZERO) {
            return Err(transaction_timed_out());
        }
        self.client.replies.report(Severity::Error, &error);
        self.context.interrupt.clear();
        self.context.session.setting_changes.lock().clear();
        self.abort().await;
        Ok(())
    }

    fn ready(&mut self) {
        if self.block.is_none() && self.settings_tally.bytes() > 0 {
            self.settings_tally.shrink_to(self.settings.counted_bytes().min(self.settings_tally.bytes()));
        }
        if !self.settings.now().is_same(&self.reported) {
            let known: Vec<_> = std::mem::replace(&mut self.reported, self.settings.now().clone()).reported().collect();
            let changed = self.reported.reported().filter(|status| !known.contains(status));
            changed.for_each(|status| self.client.replies.send(status));
            self.reported
                .get("application_name")
                .clone_into(&mut self.context.session.activity.doing.lock().application);
        }
        self.context.session.activity.rest(match self.status() {
            TransactionStatus::Idle => State::Idle,
            TransactionStatus::Transaction => State::InTransaction,
            TransactionStatus::Error => State::InFailedTransaction,
        });
        self.client.replies.send_short(b'Z', &[self.status() as u8]);
        // On a primary, the next statement of a job is likely to be long too.
        if self.context.runtime.database.is_replica() {
            scheduler::step_back();
        }
    }

    fn start_statement(&mut self) {
        scheduler::note_statement();
        (self.context.statement_time, self.context.began) = (self.clock.now(), Instant::now());
        self.context.session.search_path = self.settings.now().search_path().clone();
        self.context.session.user.assumed_role = self.settings.now().assumed_role().cloned();
        self.context.locale.zone = self.settings.now().zone().clone();
        self.context.locale.escapes_bytea = self.settings.now().escapes_bytea();
        self.context.locale.conventions = self.settings.now().conventions();
        self.context.locale.prepared_in = None;
        self.context.session.isolation = self.isolation();
        self.settings.now().show_to(&mut self.context.session.settings);
        self.context.session.unfollowed_setting = self.settings.now().unfollowed().cloned();
        if self.context.session.isolation == SERIALIZABLE {
            let problem = DatabaseSettings::problem("default_transaction_isolation", Some(SERIALIZABLE));
            self.context.session.unfollowed_setting =
                problem.map(|it| Arc::new(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, it)));
        }
        self.context.session.in_transaction = self.has_queried();
        self.context.session.has_cursors = !self.context.session.in_transaction && self.has_held_cursors();
        self.context.session.allows_nested_loops = self.settings.now().allows_nested_loops();
        self.context.session.allows_index_scans = self.settings.now().allows_index_scans();
        self.context.session.confirms_waits = self.settings.now().confirms_waits();
        self.context.session.max_staleness = self.settings.now().max_staleness();
        self.context.session.max_source_silence = self.settings.now().max_source_silence();
        let timeout = self.settings.now().statement_timeout().into_iter().chain(self.transaction_time_left()).min();
        self.context.interrupt.set_deadline(timeout.map(|timeout| self.context.began + timeout));
    }

    fn warn(&self, warning: &SqlError) {
        if self.settings.now().wants(Severity::Warning) {
            self.client.replies.report(Severity::Warning, warning);
        }
    }
}

/// Waits for the client for no longer than `transaction_timeout` has `left`.
async fn within(left: Option<Duration>, wait: impl Future<Output = SqlResult<()>>) -> SqlResult<()> {
    match left {
        Some(left) => Box::pin(tokio::time::timeout(left, wait)).await.unwrap_or_else(|_| Err(transaction_timed_out())),
        None => wait.await,
    }
}

/// Makes the error with which a timeout ends a session.
type TimeoutError = fn() -> SqlError;

fn idle_session_timed_out() -> SqlError {
    SqlError::new(SqlState::IDLE_SESSION_TIMEOUT, "terminating connection due to idle-session timeout")
}

fn idle_in_transaction_timed_out() -> SqlError {
    let message = "terminating connection due to idle-in-transaction timeout";
    SqlError::new(SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT, message)
}

fn transaction_timed_out() -> SqlError {
    SqlError::new(SqlState::TRANSACTION_TIMEOUT, "terminating connection due to transaction timeout")
}
