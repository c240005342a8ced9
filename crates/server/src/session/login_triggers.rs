//! Runs the triggers that the source fires at a login, before the session takes its first command.
//!
//! A function goes in commit order, and each role's list of triggers follows within seconds. So a login that
//! misses a listed function waits for the next list, which may have the same trigger under another name.

use std::time::Duration;

use freshet_sql::plan;
use freshet_types::{SqlError, SqlResult, TableName};
use tokio::time::{Instant, sleep};

use super::Session;
use super::transaction::Block;
use crate::client::{Client, attend};
use crate::source_defaults::SourceDefaults;

const LIST_WAIT_MAX: Duration = Duration::from_secs(10);
const LIST_PAUSE: Duration = Duration::from_millis(50);

impl Session<'_> {
    /// Runs the triggers of this login's role, in one transaction. An error ends the session.
    pub(super) async fn run_login_triggers(&mut self) -> SqlResult<()> {
        let mut functions = self.settings.now().source().map(|source| self.triggers_in(source)).unwrap_or_default();
        let (mut done, deadline) = (0, Instant::now() + LIST_WAIT_MAX);
        while let Some(function) = functions.get(done) {
            done += 1;
            if let Err(error) = self.run_login_trigger(function).await {
                self.context.session.setting_changes.lock().clear();
                self.abort().await;
                (functions, done) = (self.list_without(function, deadline, error).await?, 0);
            }
        }
        if done > 0 { self.commit_implicit().await } else { Ok(()) }
    }

    async fn run_login_trigger(&mut self, function: &str) -> SqlResult<()> {
        self.start_statement();
        self.enter(false)?;
        let Client { requests, replies } = &mut *self.client;
        let mut work = Box::pin(plan::run_login_trigger(function, Block::query(&mut self.block), &self.context));
        attend(requests, replies, &self.context.interrupt, work.as_mut()).await?;
        drop(work);
        self.apply_set_config()
    }

    fn triggers_in(&self, source: &SourceDefaults) -> Vec<String> {
        source.role(&self.context.session.user.name).map(|role| role.login_triggers.clone()).unwrap_or_default()
    }

    /// The role's next list of triggers, if `function` has failed with this `error` only because it is gone.
    async fn list_without(&mut self, function: &str, deadline: Instant, error: SqlError) -> SqlResult<Vec<String>> {
        while Instant::now() < deadline
            && let Some(name) = TableName::parse(function)
            && let Some(source) = self.source_defaults.get(&*self.context.runtime.database, Duration::ZERO).await?
            && source.overrides.routines_named(&name.table).all(|routine| routine.schema != name.schema)
            && source.role(&self.context.session.user.name).is_some()
        {
            let functions = self.triggers_in(&source);
            if functions.iter().all(|listed| listed != function) {
                return Ok(functions);
            }
            sleep(LIST_PAUSE).await;
        }
        Err(error)
    }
}
