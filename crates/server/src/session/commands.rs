//! Runs one command, whichever half of the protocol it came by.

use std::pin::pin;

use freshet_sql::lookup::check_may_lock;
use freshet_sql::memory::out_of_memory;
use freshet_sql::plan;
use freshet_sql::setting::switch;
use freshet_sql::statement::{OutputColumn, RowSink};
use freshet_sql::syntax::{Command, Modes};
use freshet_sql::wait::{self, Wait};
use freshet_types::{Lsn, SqlError, SqlResult, SqlState, Type, Value};

use super::Session;
use super::name::Name;
use super::portal::Delivery;
use super::rows::{Call, Outcome, RowWriter};
use super::settings::{self, Settings};
use super::transaction::Block;
use crate::client::{Client, attend};
use crate::copy;

impl Session<'_> {
    /// The caller must [hold the replies](Session::hold_replies) before it sends the tag.
    pub(super) async fn run_command(&mut self, command: &Command, call: Call<'_>) -> SqlResult<Outcome> {
        self.enter(command.ends_failure())?;
        let alone = !matches!(call, Call::Simple { alone: false });
        let Client { requests, replies } = &mut *self.client;
        let (context, notices) = (&self.context, self.settings.now().wants_notices());
        Ok(match command {
            Command::Transaction(control) => Outcome::Done(self.control(control, alone).await?),
            Command::Data(statement) => {
                let mut sink = RowWriter::announcing(replies, notices, &self.context.locale);
                let mut work = Box::pin(plan::run(statement, Block::query(&mut self.block), context, &mut sink));
                Outcome::Data(attend(requests, replies, &context.interrupt, work.as_mut()).await?)
            }
            Command::CopyFrom(copy) => {
                let transaction = Block::query(&mut self.block);
                Outcome::Copied(Box::pin(copy::copy_from(copy, self.client, transaction, context)).await?)
            }
            Command::CopyTo(copy) => {
                let transaction = Block::query(&mut self.block);
                Outcome::Copied(Box::pin(copy::copy_to(copy, self.client, transaction, context)).await?)
            }
            Command::Show(name) => Outcome::Done(self.show(name.as_deref(), call).await?),
            Command::Wait(wait) => Outcome::Done(Box::pin(self.wait(*wait, call)).await?),
            Command::Set { name, value, local } => {
                if *local {
                    self.warn_if_pointless("SET LOCAL", alone);
                }
                self.set(name, value.as_deref(), *local).map(|()| Outcome::Done("SET"))?
            }
            Command::SetDefaultModes(modes) => self.set_default_modes(*modes).map(|()| Outcome::Done("SET"))?,
            Command::Reset(Some(name)) => self.set(name, None, false).map(|()| Outcome::Done("RESET"))?,
            Command::Reset(None) => {
                self.settings.reset_all();
                Outcome::Done("RESET")
            }
            Command::Prepare(named) => Box::pin(self.prepare_named(named)).await.map(|()| Outcome::Done("PREPARE"))?,
            Command::Execute { name, arguments } => Box::pin(self.execute_named(name, arguments, call)).await?,
            Command::Declare { query, is_held } => {
                Box::pin(self.declare(query, *is_held, call)).await.map(|()| Outcome::Done("DECLARE CURSOR"))?
            }
            Command::Fetch { cursor, count, sends_rows } => {
                let delivery = if *sends_rows { Delivery::To(call) } else { Delivery::Nowhere };
                Box::pin(self.fetch(cursor, *count, delivery)).await?
            }
            Command::Close(cursor) => Outcome::Done(self.close_cursor(cursor.as_deref())?),
            Command::Deallocate(name) => Outcome::Done(self.deallocate(name.as_deref())?),
            Command::DiscardAll => {
                self.refuse_block("DISCARD ALL", alone)?;
                self.settings.reset_all();
                self.settings.set("role", None, false)?;
                self.portals.clear();
                self.context.session.activity.advisory_locks.lock().clear();
                self.deallocate(None)?;
                // As after `PreventInTransactionBlock`, a later error in the pipeline must not undo it.
                Box::pin(self.commit_implicit()).await.map(|()| Outcome::Done("DISCARD ALL"))?
            }
            Command::Lock(tables) => {
                if alone {
                    self.require_block("LOCK TABLE")?;
                }
                check_may_lock(tables, &self.context).map(|()| Outcome::Done("LOCK TABLE"))?
            }
            Command::Maintenance(tag @ "VACUUM") => self.refuse_block(tag, alone).map(|()| Outcome::Done(tag))?,
            Command::Maintenance(tag) => Outcome::Done(tag),
        })
    }

    fn refuse_block(&self, command: &str, alone: bool) -> SqlResult<()> {
        if alone && !self.is_amid_transaction() {
            return Ok(());
        }
        Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, format!("{command} cannot run inside a transaction block")))
    }

    /// Makes the changes that a statement's calls of `set_config` have asked for.
    pub(super) fn apply_set_config(&mut self) -> SqlResult<()> {
        let changes = std::mem::take(&mut *self.context.session.setting_changes.lock());
        changes.iter().try_for_each(|change| self.set(&change.name, change.value.as_deref(), change.is_local))
    }

    fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> SqlResult<()> {
        let defaults = self.settings.now();
        let modes = match name {
            "transaction_isolation" => {
                let level = value.map_or(Ok(defaults.default_isolation()), settings::isolation_level)?;
                Modes { isolation: Some(level), read_only: None }
            }
            "transaction_read_only" => {
                let read_only = value.map_or(Ok(defaults.default_read_only()), switch)?;
                Modes { isolation: None, read_only: Some(read_only) }
            }
            _ => return self.settings.set(name, value, local).and_then(|()| self.count_settings()),
        };
        self.set_modes(modes)
    }

    fn count_settings(&mut self) -> SqlResult<()> {
        let more = self.settings.counted_bytes().saturating_sub(self.settings_tally.bytes());
        if more == 0 || self.settings_tally.try_add(more, &self.context.runtime.memory) {
            return Ok(());
        }
        Err(out_of_memory("to keep this setting", "Give it a shorter value"))
    }

    fn set_default_modes(&mut self, Modes { isolation, read_only }: Modes) -> SqlResult<()> {
        let read_only = read_only.map(settings::on_or_off);
        [("default_transaction_isolation", isolation), ("default_transaction_read_only", read_only)]
            .into_iter()
            .filter(|(_, value)| value.is_some())
            .try_for_each(|(name, value)| self.settings.set(name, value, false))
    }

    async fn show(&mut self, name: Option<&str>, call: Call<'_>) -> SqlResult<&'static str> {
        let rows = self.shown_rows(name)?;
        self.send_rows(&show_columns(name)?, &rows, call).await.map(|()| "SHOW")
    }

    async fn wait(&mut self, wait: Wait, call: Call<'_>) -> SqlResult<&'static str> {
        if self.holds_snapshot()? {
            return Err(wait::holds_snapshot());
        }
        let Client { requests, replies } = &mut *self.client;
        let status = attend(requests, replies, &self.context.interrupt, pin!(wait::run(wait, &self.context))).await?;
        self.send_rows(&wait_columns(), &[vec![status]], call).await.map(|()| "WAIT")
    }

    async fn send_rows(&mut self, columns: &[OutputColumn], rows: &[Vec<Value>], call: Call<'_>) -> SqlResult<()> {
        let mut sink = match call {
            Call::Simple { .. } => RowWriter::announcing(&self.client.replies, false, &self.context.locale),
            Call::Extended { formats, .. } => {
                RowWriter::described(&self.client.replies, columns, formats, false, &self.context.locale)
            }
        };
        sink.describe(columns);
        sink.rows(rows, Lsn::ZERO).await
    }

    pub(super) fn shown_rows(&self, name: Option<&str>) -> SqlResult<Vec<Vec<Value>>> {
        name.map_or(Ok(()), |name| self.settings.now().check_exists(name))?;
        let value_of = |name: &str| {
            Value::Text(match name {
                "transaction_isolation" => self.isolation().to_owned(),
                "transaction_read_only" => settings::on_or_off(self.context.session.read_only).to_owned(),
                _ => self.settings.now().get(name).to_owned(),
            })
        };
        Ok(match name {
            Some(name) => vec![vec![value_of(name)]],
            None => Settings::names().map(|name| vec![Value::Text(name.into()), value_of(name), Value::Null]).collect(),
        })
    }

    fn deallocate(&mut self, name: Option<&str>) -> SqlResult<&'static str> {
        let Some(name) = name else {
            self.statements.retain(|name, _| !name.is_given());
            return Ok("DEALLOCATE ALL");
        };
        let name = Name::new(name.as_bytes());
        self.statement(&name)?;
        self.statements.remove(&name);
        Ok("DEALLOCATE")
    }
}

pub fn wait_columns() -> Vec<OutputColumn> {
    vec![OutputColumn { name: "status".to_owned(), ty: Type::Text }]
}

pub fn show_columns(setting: Option<&str>) -> SqlResult<Vec<OutputColumn>> {
    let names = match setting {
        Some(name) => vec![if name.contains('.') { name } else { Settings::proper_name(name)? }],
        None => vec!["name", "setting", "description"],
    };
    Ok(names.into_iter().map(|name| OutputColumn { name: name.to_owned(), ty: Type::Text }).collect())
}
