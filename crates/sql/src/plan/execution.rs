//! What one execution of a statement works with.

use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::task::Poll;

use freshet_types::database::{Burden, KeyedRow, Qualifies, Room, TableLock, Transaction, View};
use freshet_types::{SqlError, SqlResult, SqlState, Table, TableId, Type, Value};
use freshet_value::compare::ValueSet;
use freshet_value::locale::SourceOverrides;
use sqlparser::ast::Statement;

use super::answer::{Answer, is_slight};
use super::rows::{BATCH_BYTES_MAX, Batch};
use super::stepping::Stepping;
use crate::memory::{RowReservation, RowRoom};
use crate::namespace::Reference;
use crate::placement::step_aside;
use crate::scalar::Scope;
use crate::statement::{Context, QueryRows, RowSink, SessionState};
use crate::system::{self, PG_CATALOG};

/// The most that a batch may hold. Its last row may take it past `bytes`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Portion {
    pub rows: usize,
    pub bytes: usize,
}

impl Portion {
    pub fn is_filled_by(self, batch: &Batch) -> bool {
        batch.rows.len() >= self.rows || batch.bytes >= self.bytes
    }
}

const WITH_PERMIT: Portion = Portion { rows: usize::MAX, bytes: BATCH_BYTES_MAX };
/// Thousands of statements may each be holding this much while they wait for the log.
pub const WITHOUT_PERMIT: Portion = Portion { rows: 8, bytes: 2 << 10 };
const UNCOUNTED_BATCH_BYTES_MAX: usize = 16 << 10;
/// The rows, and those that they were made of.
const BATCH_COPIES: usize = 2;

pub struct Execution<'a> {
    pub txn: &'a mut dyn Transaction,
    pub context: &'a Context,
    parameter_types: &'a [Type],
    parameters: &'a [Value],
    view: Option<Arc<dyn View>>,
    /// Other statements of the transaction may have run since the view was taken.
    is_view_old: bool,
    reservation: Option<Arc<RowReservation>>,
    answer: Option<Box<Answer>>,
    writes_rows: bool,
    pub stepping: Option<&'a Stepping>,
}

impl<'a> Execution<'a> {
    pub fn new(txn: &'a mut dyn Transaction, context: &'a Context) -> Execution<'a> {
        Execution {
            txn,
            context,
            parameter_types: &[],
            parameters: &[],
            view: None,
            is_view_old: false,
            reservation: None,
            answer: None,
            writes_rows: false,
            stepping: None,
        }
    }

    pub fn with_parameters(self, parameter_types: &'a [Type], parameters: &'a [Value]) -> Execution<'a> {
        Execution { parameter_types, parameters, ..self }
    }

    pub fn with_context(self, context: &'a Context) -> Execution<'a> {
        Execution { context, ..self }
    }

    /// The context to go on with, if the session's does not have the source's overrides and rights as the statement's view does.
    pub async fn context_of_view(&mut self) -> SqlResult<Option<Box<Context>>> {
        if !self.context.locale.collations.is_from_source() {
            return Ok(None);
        }
        let view = self.view().await?;
        let has_overrides = self.context.locale.overrides.are_those_of(&*view)?;
        let path = crate::access::narrower_path(self.context, &*view)?;
        let revoked = crate::access::revoked_built_ins(self.context, &*view)?;
        if has_overrides && path.is_none() && revoked == self.context.locale.revoked {
            return Ok(None);
        }
        let mut context = Box::new(self.context.clone());
        context.locale.revoked = revoked;
        if !has_overrides {
            context.locale.overrides = Arc::new(SourceOverrides::read(&*view)?);
        }
        if let Some(path) = path {
            context.session.search_path = Arc::new(path);
        }
        Ok(Some(context))
    }

    /// A scope that has no row yet.
    pub fn scope<'s>(&self, sets: &'s [ValueSet]) -> Scope<'s>
    where
        'a: 's,
    {
        Scope { row: &[], parameters: self.parameters, sets, context: self.context }
    }

    /// The statement's one view, taken when first needed: a write to a single key needs none, unless it has
    /// subqueries. A write that reads must ask before it changes anything, so that it never sees its own work.
    pub async fn view(&mut self) -> SqlResult<Arc<dyn View>> {
        Ok(match &self.view {
            Some(view) => view.clone(),
            None => self.view.insert(self.context.view(self.txn).await?).clone(),
        })
    }

    /// The statement's view, if it has been taken.
    pub fn taken_view(&self) -> Option<&dyn View> {
        self.view.as_deref()
    }

    /// The same, for a statement that has ended.
    pub fn into_view(self) -> Option<Arc<dyn View>> {
        self.view
    }

    pub fn has_view(&self) -> bool {
        self.view.is_some()
    }

    /// For a query that changes no row.
    pub fn go_back_to(&mut self, view: Arc<dyn View>) {
        (self.view, self.is_view_old) = (Some(view), true);
    }

    /// Locks rows of the view. As in PostgreSQL, those that the transaction itself has changed since are left out.
    /// Unless it `may_wait`, it stops at one that another holds, and also returns the keys from there on.
    pub async fn lock_rows(
        &mut self,
        table: TableId,
        rows: Vec<KeyedRow>,
        qualifies: Qualifies<'_>,
        may_wait: bool,
    ) -> SqlResult<(Vec<KeyedRow>, Vec<Vec<u8>>)> {
        let seen = self.view().await?.lsn();
        let (locked, left) = match may_wait {
            true => (self.txn.writer()?.lock_rows(table, seen, rows, qualifies).await?, Vec::new()),
            false => self.txn.writer()?.lock_free_rows(table, seen, rows, qualifies).await?,
        };
        if !self.is_view_old {
            return Ok((locked, left));
        }
        // The writer does not look for its own updates among the rows that have left for the store.
        let (present, mut unchanged) = (self.context.view(self.txn).await?, Vec::new());
        for found in locked {
            if present.get(table, &found.key)?.as_ref() == Some(&found.row) {
                unchanged.push(found);
            }
        }
        Ok((unchanged, left))
    }

    /// [`Execution::view`], for a statement that has locked `table` and will read no other from here on. Its
    /// subqueries have been answered, and if it has any it keeps their view.
    pub async fn view_of(&mut self, table: TableId) -> SqlResult<Arc<dyn View>> {
        if self.view.is_none() {
            self.context.await_fresh().await?;
            self.view = Some(self.txn.view_of(table, self.context.session.after).await?);
        }
        self.view().await
    }

    /// Locks each name that `table` may mean, until one has a table.
    pub async fn lock_first(
        &mut self,
        command: &str,
        table: &Reference<'_>,
        lock: TableLock,
    ) -> SqlResult<Option<Arc<Table>>> {
        for name in table.candidates(&self.context.session.search_path) {
            if system::is_reserved(&name.schema) && system::computed(&name).is_some() {
                return Err(changes_system_table());
            }
            if name.schema != PG_CATALOG
                && let Some(table) = self.lock_table(command, &name.spelled(), lock).await?
            {
                return Ok(Some(table));
            }
        }
        Ok(None)
    }

    pub async fn lock_existing(
        &mut self,
        command: &str,
        table: &Reference<'_>,
        lock: TableLock,
    ) -> SqlResult<Arc<Table>> {
        let table = self.lock_first(command, table, lock).await?.ok_or_else(|| table.undefined())?;
        if table.view.is_some() { Err(writes_view()) } else { Ok(table) }
    }

    /// The first step of anything that writes.
    pub async fn lock_table(&mut self, command: &str, name: &str, lock: TableLock) -> SqlResult<Option<Arc<Table>>> {
        self.check_may_write(command)?;
        self.context.await_fresh().await?;
        self.writes_rows = lock == TableLock::Shared;
        self.txn.writer()?.lock_table(name, lock).await
    }

    /// Locks a name for a new definition, or returns the one that it has. To wait for the lock on that would hold up all
    /// the table's writers for nothing.
    pub async fn lock_new_name(&mut self, command: &str, name: &str) -> SqlResult<Option<Arc<Table>>> {
        self.check_may_write(command)?;
        self.context.view(self.txn).await?;
        self.writes_rows = false;
        self.txn.writer()?.lock_new_name(name).await
    }

    fn check_may_write(&self, command: &str) -> SqlResult<()> {
        if !self.context.session.read_only {
            return Ok(());
        }
        let message = format!("cannot execute {command} in a read-only transaction");
        Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message))
    }

    /// Returns how much the next batch may have. `rest` is called if that is little, or long in coming.
    pub async fn take_permit(&mut self, rest: impl FnOnce()) -> SqlResult<Portion> {
        if let Some(answer) = self.answer.as_mut().filter(|_| !self.writes_rows) {
            answer.await_turn(rest).await;
            return Ok(WITH_PERMIT);
        }
        if !self.writes_rows || self.txn.writer()?.try_permit() {
            return Ok(WITH_PERMIT);
        }
        rest();
        Ok(if self.txn.writer()?.await_permit().await { WITH_PERMIT } else { WITHOUT_PERMIT })
    }

    /// The same, for a statement that has rows or room in hand, and so must not wait.
    pub fn permit_if_free(&mut self) -> SqlResult<Portion> {
        let has_permit = !self.writes_rows || self.txn.writer()?.has_permit() || self.txn.writer()?.try_permit();
        Ok(if has_permit { WITH_PERMIT } else { WITHOUT_PERMIT })
    }

    pub fn return_permit(&mut self) -> SqlResult<()> {
        if self.writes_rows {
            self.txn.writer()?.return_permit();
        }
        Ok(())
    }

    pub async fn start_query(&mut self, query: &Statement) -> SqlResult<Box<dyn QueryRows>> {
        step_aside().await;
        let parameters: Vec<_> = self.parameter_types.iter().copied().zip(self.parameters.iter().cloned()).collect();
        let view = self.view().await?;
        self.context.runtime.query_engine.run(query, &parameters, view, self.context, self.reservation())
    }

    pub fn new_answer(&mut self, can_rest: bool) -> Answer {
        Answer::new(self.context.runtime.memory.clone(), self.reservation(), can_rest)
    }

    /// Waits until there is memory to read a row of `row_bytes`. A wait costs the permit.
    pub async fn room_for_row(&mut self, row_bytes: usize) -> SqlResult<Arc<RowRoom>> {
        if let Some(room) = self.room_if_free(row_bytes).await? {
            return Ok(room);
        }
        self.return_permit()?;
        Box::pin(RowRoom::new(self.reservation(), row_bytes)).await
    }

    /// The same, for a statement that has the row in hand, and so must not wait.
    pub async fn room_if_free(&mut self, row_bytes: usize) -> SqlResult<Option<Arc<RowRoom>>> {
        let mut room = Box::pin(RowRoom::new(self.reservation(), row_bytes));
        match poll_fn(|cx| Poll::Ready(room.as_mut().poll(cx))).await {
            Poll::Ready(room) => room.map(Some),
            Poll::Pending => Ok(None),
        }
    }

    /// Lets the writer leave `room` while it waits for a lock. The caller must then be holding no wide row.
    pub fn lend(&mut self, room: Option<&Arc<RowRoom>>) -> SqlResult<()> {
        self.txn.writer()?.read_within(room.map(|room| Arc::downgrade(room) as Weak<dyn Room>));
        Ok(())
    }

    /// Says how many bytes of new rows would be kept through a wait for a lock.
    pub fn carry(&mut self, batch_bytes: usize) {
        if batch_bytes > UNCOUNTED_BATCH_BYTES_MAX || self.reservation.is_some() {
            // A wider row is part of a message or of a stored row, which have their own claims.
            self.reservation().carry(BATCH_COPIES * batch_bytes.min(BATCH_BYTES_MAX));
        }
    }

    fn reservation(&mut self) -> Arc<RowReservation> {
        let (memory, SessionState { in_transaction, has_cursors, .. }) =
            (&self.context.runtime.memory, &self.context.session);
        let new = || RowReservation::new(memory.clone(), self.writes_rows || *in_transaction || *has_cursors);
        let reservation = self.reservation.get_or_insert_with(new);
        // A write may wait for a lock with a wide row in hand that it cannot read again.
        reservation.allow_parking(self.writes_rows);
        if self.writes_rows
            && let Ok(writer) = self.txn.writer()
        {
            writer.wait_with(Arc::downgrade(reservation) as Weak<dyn Burden>);
        }
        reservation.clone()
    }

    /// May wait while the client is slow, and for as long as a portal is suspended. The statement must [finish](Execution::finish).
    pub async fn send(
        &mut self,
        rows: &[Vec<Value>],
        report: Option<&mut Box<dyn QueryRows>>,
        sink: &mut dyn RowSink,
    ) -> SqlResult<()> {
        if self.answer.is_none() && (report.is_some() || !is_slight(rows)) {
            let can_rest = report.is_none() && !self.writes_rows;
            self.answer = Some(Box::new(self.new_answer(can_rest)));
        }
        self.reservation.iter().for_each(|reservation| reservation.allow_parking(true));
        match &mut self.answer {
            Some(answer) => Box::pin(answer.send(rows, report, sink, self.txn.rests_on())).await?,
            None => sink.rows(rows, self.txn.rests_on()).await?,
        }
        // It may wait for a lock next.
        self.answer.iter_mut().filter(|_| self.writes_rows).for_each(|answer| answer.give_up_claim());
        self.reservation.iter().for_each(|reservation| reservation.allow_parking(self.writes_rows));
        Ok(())
    }

    /// Whether a scan is not counted, and so must let go of its batch and its page, and [catch up](Execution::catch_up).
    pub fn must_rest(&self) -> bool {
        self.answer.as_ref().is_some_and(|answer| answer.must_rest())
    }

    /// Sends the rows that were put aside, for as long as that takes.
    pub async fn catch_up(&mut self, sink: &mut dyn RowSink) -> SqlResult<()> {
        let Some(answer) = &mut self.answer else { return Ok(()) };
        self.reservation.iter().for_each(|reservation| reservation.allow_parking(true));
        Box::pin(answer.finish(sink, self.txn.rests_on())).await?;
        self.reservation.iter().for_each(|reservation| reservation.allow_parking(self.writes_rows));
        Ok(())
    }

    /// Sends the rows that were put aside. They come before an error too, unless that is to stop the statement.
    pub async fn finish<T>(&mut self, outcome: SqlResult<T>, sink: &mut dyn RowSink) -> SqlResult<T> {
        if self.answer.is_some() && outcome.is_err() {
            self.context.interrupt.check()?;
        }
        self.catch_up(sink).await?;
        outcome
    }

    /// Between two batches of a long statement, lets its session notice a cancel or a shutdown.
    pub async fn pause(&mut self) -> SqlResult<()> {
        step_aside().await;
        self.context.interrupt.check()
    }
}

pub fn changes_system_table() -> SqlError {
    SqlError::unsupported("changing or locking a system table")
}

pub fn writes_view() -> SqlError {
    SqlError::unsupported("changing or locking a view").with_hint("Name the table beneath it.")
}
