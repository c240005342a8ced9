//! PostgreSQL's transaction blocks, savepoints included.
//!
//! Every statement runs in a block. One that BEGIN did not open is implicit, and commits at the end
//! of its query or at Sync. An error undoes an implicit block. It fails an explicit one, which is
//! rolled back at once to its innermost savepoint, so that its locks are free while it waits for the
//! client to say ROLLBACK. Until then its portals keep their names, and nothing else.

use freshet_sql::memory::{Tally, out_of_memory};
use freshet_sql::snapshots;
use freshet_sql::syntax::{Control, Modes};
use freshet_types::database::{Isolation, Savepoint, Transaction};
use freshet_types::{Lsn, SqlError, SqlResult, SqlState};
use pgwire::messages::response::TransactionStatus;

use super::Session;
use super::settings::{SERIALIZABLE, Scoped, isolation_of};

/// Room for so many is not given back.
const SAVEPOINTS_KEPT: usize = 64;

pub struct Block {
    explicit: bool,
    failed: bool,
    /// `None` once a failed block has been rolled back whole.
    transaction: Option<Box<dyn Transaction>>,
    isolation: &'static str,
    /// A statement has read or written, so the modes are fixed.
    queried: bool,
    /// An Execute has run in it.
    executed: bool,
    start: Mark,
    /// Innermost last. A search passes only what it then removes, so all are linear in total.
    savepoints: Vec<NamedSavepoint>,
    /// For those.
    tally: Tally,
    /// Why a rollback to one of them failed, and so took them all.
    lost: Option<Box<SqlError>>,
}

struct NamedSavepoint {
    name: String,
    savepoint: Savepoint,
    mark: Mark,
    /// What those before it are counted at.
    bytes_before: usize,
}

/// What a rollback restores besides the data.
#[derive(Clone)]
struct Mark {
    number: u64,
    settings: Scoped,
    read_only: bool,
}

impl Block {
    /// For a statement that reads or writes. [`Session::enter`] has let it in.
    pub fn query(block: &mut Option<Block>) -> &mut dyn Transaction {
        let block = block.as_mut().expect("a statement runs in a block");
        block.queried = true;
        block.transaction.as_deref_mut().expect("only a failed block has no transaction")
    }

    fn keep_savepoints(&mut self, count: usize) {
        self.savepoints.get(count).into_iter().for_each(|first| self.tally.shrink_to(first.bytes_before));
        self.savepoints.truncate(count);
        if let Some(transaction) = &mut self.transaction {
            transaction.release_after(self.savepoints.last().map(|innermost| innermost.savepoint));
        }
        if self.savepoints.capacity() > SAVEPOINTS_KEPT.max(4 * count) {
            self.savepoints.shrink_to(count);
        }
    }
}

impl Session<'_> {
    pub(super) fn status(&self) -> TransactionStatus {
        match &self.block {
            None => TransactionStatus::Idle,
            Some(block) if block.failed => TransactionStatus::Error,
            Some(_) => TransactionStatus::Transaction,
        }
    }

    pub(super) fn in_explicit_block(&self) -> bool {
        self.block.as_ref().is_some_and(|block| block.explicit)
    }

    pub(super) fn isolation(&self) -> &'static str {
        self.block.as_ref().map_or_else(|| self.settings.now().default_isolation(), |block| block.isolation)
    }

    pub(super) fn has_queried(&self) -> bool {
        self.block.as_ref().is_some_and(|block| block.queried)
    }

    /// Notes that an Execute has run, unless that has ended its transaction.
    pub(super) fn note_executed(&mut self) {
        self.block.iter_mut().for_each(|block| block.executed = true);
    }

    /// Whether a BEGIN, or an earlier Execute of a pipeline, is waiting for its transaction to end.
    pub(super) fn is_amid_transaction(&self) -> bool {
        self.block.as_ref().is_some_and(|block| block.explicit || block.executed)
    }

    /// Whether the transaction will see no later commit.
    pub(super) fn holds_snapshot(&self) -> SqlResult<bool> {
        Ok(self.has_queried()
            && self.isolation() != SERIALIZABLE
            && isolation_of(self.isolation())? == Isolation::RepeatableRead)
    }

    /// Makes sure of a block for a statement. A failed one takes only those that end the failure.
    pub(super) fn enter(&mut self, ends_failure: bool) -> SqlResult<()> {
        match &self.block {
            None => {
                let cannot_write = !self.context.session.user.may_write || self.context.runtime.database.is_replica();
                let read_only = cannot_write || self.settings.now().default_read_only();
                self.open(self.isolation(), read_only, false)
            }
            Some(_) if ends_failure => Ok(()),
            Some(_) => self.refuse_if_failed(),
        }
    }

    pub(super) fn refuse_if_failed(&self) -> SqlResult<()> {
        if self.status() != TransactionStatus::Error {
            return Ok(());
        }
        let message = "current transaction is aborted, commands ignored until end of transaction block";
        Err(SqlError::new(SqlState::IN_FAILED_SQL_TRANSACTION, message))
    }

    /// Under a source's default of SERIALIZABLE the block opens, so that the session can set another level. Its queries are refused.
    fn open(&mut self, isolation: &'static str, read_only: bool, explicit: bool) -> SqlResult<()> {
        let transaction = self.context.runtime.database.begin(if isolation == SERIALIZABLE {
            Isolation::RepeatableRead
        } else {
            isolation_of(isolation)?
        })?;
        self.open_with(Some(transaction), isolation, read_only, explicit);
        Ok(())
    }

    /// Without a transaction the block has failed from the start.
    fn open_with(
        &mut self,
        transaction: Option<Box<dyn Transaction>>,
        isolation: &'static str,
        read_only: bool,
        explicit: bool,
    ) {
        self.context.session.transaction_time = self.context.statement_time;
        self.context.session.read_only = read_only;
        let (start, savepoints) = (self.mark(), Vec::new());
        self.block = Some(Block {
            explicit,
            failed: transaction.is_none(),
            transaction,
            isolation,
            queried: false,
            executed: false,
            start,
            savepoints,
            tally: Tally::default(),
            lost: None,
        });
    }

    fn block(&mut self) -> &mut Block {
        self.block.as_mut().expect("a statement runs in a block")
    }

    /// Whatever is said from here on may depend on what the transaction has seen, and so may whatever the session does next,
    /// however the transaction ends.
    pub(super) fn hold_replies(&mut self) {
        if let Some(Block { transaction: Some(transaction), .. }) = &self.block {
            self.client.replies.rest_on(transaction.rests_on());
            self.context.session.after = self.context.session.after.max(transaction.rests_on());
        }
    }

    /// Returns the command's tag.
    pub(super) async fn control(&mut self, control: &Control, alone: bool) -> SqlResult<&'static str> {
        match control {
            Control::Begin { modes, tag } => {
                if std::mem::replace(&mut self.block().explicit, true) {
                    let message = "there is already a transaction in progress";
                    self.warn(&SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
                    return self.set_modes(*modes).map(|()| *tag);
                }
                self.context.session.activity.transactions.lock().doubts = self.context.runtime.database.doubts();
                // A BEGIN that fails leaves no block behind.
                self.set_modes(*modes).inspect_err(|_| self.block().explicit = false).map(|()| *tag)
            }
            Control::SetModes(modes) => {
                self.warn_if_pointless("SET TRANSACTION", alone);
                self.set_modes(*modes).map(|()| "SET")
            }
            Control::SetSnapshot(name) => {
                self.warn_if_pointless("SET TRANSACTION", alone);
                self.import_snapshot(name).map(|()| "SET")
            }
            Control::Commit { chain } => self.end(true, *chain).await,
            Control::Rollback { chain } => self.end(false, *chain).await,
            Control::Savepoint(name) => {
                self.require_block("SAVEPOINT")?;
                self.add_savepoint(name).map(|()| "SAVEPOINT")
            }
            Control::Release(name) => {
                let index = self.find_savepoint("RELEASE SAVEPOINT", name)?;
                self.context.session.read_only = self.block().savepoints[index].mark.read_only;
                self.block().keep_savepoints(index);
                Ok("RELEASE")
            }
            Control::RollbackTo(name) => {
                let index = self.find_savepoint("ROLLBACK TO SAVEPOINT", name)?;
                self.block().keep_savepoints(index + 1);
                let start = self.block().savepoints[index].mark.number;
                self.portals.retain(|_, portal| portal.mark < start);
                self.rollback_to_innermost().await?;
                self.block().failed = false;
                Ok("ROLLBACK")
            }
        }
    }

    fn import_snapshot(&mut self, name: &str) -> SqlResult<()> {
        if self.has_queried() || !self.block().savepoints.is_empty() {
            let message = "SET TRANSACTION SNAPSHOT must be called before any query";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        if isolation_of(self.isolation())? != Isolation::RepeatableRead {
            let message = "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ";
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        let imported = snapshots::import(name, &self.context)?;
        (self.block().transaction, self.block().queried) = (Some(imported), true);
        Ok(())
    }

    fn add_savepoint(&mut self, name: &str) -> SqlResult<()> {
        let (mark, block) = (self.mark(), self.block.as_mut().expect("a statement runs in a block"));
        let (last, bytes_before) =
            (block.savepoints.last().map_or(&block.start, |last| &last.mark), block.tally.bytes());
        // The list is copied when it grows.
        let bytes = 2 * size_of::<NamedSavepoint>() + name.len() + mark.settings.bytes_beyond(Some(&last.settings));
        if !block.tally.try_add(bytes, &self.context.runtime.memory) {
            return Err(out_of_memory("for another savepoint", "Release those that are no longer needed"));
        }
        let savepoint = block.transaction.as_mut().expect("the block has not failed").savepoint();
        block.savepoints.push(NamedSavepoint { name: name.to_owned(), savepoint, mark, bytes_before });
        Ok(())
    }

    pub(super) fn set_modes(&mut self, modes: Modes) -> SqlResult<()> {
        let too_late = |message: &str| Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        let block = self.block.as_mut().expect("a statement runs in a block");
        if let Some(level) = modes.isolation.filter(|&level| level != block.isolation) {
            let isolation = isolation_of(level)?;
            if block.queried {
                return too_late("SET TRANSACTION ISOLATION LEVEL must be called before any query");
            }
            if !block.savepoints.is_empty() {
                return too_late("SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction");
            }
            block.transaction = Some(self.context.runtime.database.begin(isolation)?);
            block.isolation = level;
        }
        if self.context.session.read_only && modes.read_only == Some(false) {
            if !block.savepoints.is_empty() {
                return too_late("cannot set transaction read-write mode inside a read-only transaction");
            }
            if block.queried {
                return too_late("transaction read-write mode must be set before any query");
            }
            if self.context.runtime.database.is_replica() {
                let message = "cannot set transaction read-write mode during recovery";
                return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
            }
            if !self.context.session.user.may_write {
                let message = format!("user \"{}\" may only read", self.context.session.user.name);
                return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
            }
        }
        self.context.session.read_only = modes.read_only.unwrap_or(self.context.session.read_only);
        Ok(())
    }

    async fn end(&mut self, commit: bool, chain: bool) -> SqlResult<&'static str> {
        if chain {
            self.require_block(if commit { "COMMIT AND CHAIN" } else { "ROLLBACK AND CHAIN" })?;
        } else if !self.in_explicit_block() {
            self.warn(&SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress"));
        }
        let (isolation, read_only, commit) =
            (self.isolation(), self.context.session.read_only, commit && !self.block().failed);
        if commit {
            self.commit().await?;
        } else {
            self.rollback();
        }
        if chain && self.is_refresh_due() {
            Box::pin(self.refresh_from_source()).await;
        }
        // An error here would say that the commit has not happened.
        if chain && let Err(error) = self.open(isolation, read_only, true) {
            self.warn(&error);
            self.open_with(None, isolation, read_only, true);
        }
        Ok(if commit { "COMMIT" } else { "ROLLBACK" })
    }

    pub(super) async fn commit_implicit(&mut self) -> SqlResult<()> {
        if self.in_explicit_block() { Ok(()) } else { self.commit().await }
    }

    /// Cannot be cancelled: a commit that has begun has an outcome, and the client is told it.
    async fn commit(&mut self) -> SqlResult<()> {
        self.hold_replies();
        self.portals.retain(|_, portal| portal.is_held);
        for portal in self.portals.values_mut() {
            // The last statement may have changed these.
            self.settings.now().show_to(&mut self.context.session.settings);
            self.context.session.user.assumed_role = self.settings.now().assumed_role().cloned();
            portal.outlast_commit(&self.context);
        }
        let Some(Block { transaction: Some(transaction), start, .. }) = self.block.take() else { return Ok(()) };
        let outcome = transaction.commit().await;
        self.context.session.activity.end_transaction(outcome.is_ok());
        let lsn = outcome.inspect_err(|_| {
            self.portals.retain(|_, portal| portal.mark < start.number);
            self.settings = start.settings;
        })?;
        self.client.replies.rest_on(lsn);
        self.context.session.after = self.context.session.after.max(lsn);
        self.settings.end_local();
        // The next statement may free a lock, whose next holder must see this commit.
        if !self.context.session.activity.advisory_locks.lock().is_empty() {
            // If the commit never becomes durable, neither does the reply leave.
            let _ = self.context.runtime.database.durable(lsn).await;
        }
        Ok(())
    }

    /// Ends the session. Returns the position that must be durable before other sessions learn of that.
    pub fn leave(self) -> Lsn {
        self.context.session.after
    }

    /// Only the cursors that earlier transactions have held remain.
    fn rollback(&mut self) {
        let start = self.block.as_ref().map_or(u64::MAX, |block| block.start.number);
        self.portals.retain(|_, portal| portal.is_older_cursor(start));
        if let Some(block) = self.block.take() {
            self.context.session.activity.end_transaction(false);
            self.settings = block.start.settings;
        }
    }

    /// Follows an error.
    pub(super) async fn abort(&mut self) {
        if !self.in_explicit_block() {
            return self.rollback();
        }
        if std::mem::replace(&mut self.block().failed, true) {
            return;
        }
        if self.block().savepoints.is_empty() || self.rollback_to_innermost().await.is_err() {
            self.give_up();
        }
    }

    /// Undoes the whole of a block that is still open for the client.
    fn give_up(&mut self) {
        let start = self.block().start.number;
        self.portals.values_mut().filter(|portal| !portal.is_older_cursor(start)).for_each(|portal| portal.spend());
        let block = self.block();
        (block.failed, block.transaction) = (true, None);
        block.keep_savepoints(0);
        self.settings = self.block().start.settings.clone();
    }

    async fn rollback_to_innermost(&mut self) -> SqlResult<()> {
        let block = self.block.as_mut().expect("a statement runs in a block");
        let NamedSavepoint { savepoint, mark, .. } = block.savepoints.last().expect("the caller has found a savepoint");
        self.portals.values_mut().filter(|portal| portal.mark >= mark.number).for_each(|portal| portal.spend());
        (self.settings, self.context.session.read_only) = (mark.settings.clone(), mark.read_only);
        let transaction = block.transaction.as_mut().expect("a block with savepoints has its transaction");
        let outcome = transaction.rollback_to(*savepoint).await;
        outcome.inspect_err(|error| {
            self.give_up();
            self.block().lost = Some(Box::new(error.clone()));
        })
    }

    fn mark(&mut self) -> Mark {
        self.last_mark += 1;
        Mark { number: self.last_mark, settings: self.settings.clone(), read_only: self.context.session.read_only }
    }

    fn find_savepoint(&mut self, command: &str, name: &str) -> SqlResult<usize> {
        self.require_block(command)?;
        if let Some(error) = &self.block().lost {
            return Err(SqlError::clone(error));
        }
        self.block().savepoints.iter().rposition(|candidate| candidate.name == name).ok_or_else(|| {
            SqlError::new(SqlState::INVALID_SAVEPOINT_SPECIFICATION, format!("savepoint \"{name}\" does not exist"))
        })
    }

    pub(super) fn require_block(&self, command: &str) -> SqlResult<()> {
        if self.in_explicit_block() { Ok(()) } else { Err(needs_block(command)) }
    }

    /// For a command whose effect ends with its transaction.
    pub(super) fn warn_if_pointless(&self, command: &str, alone: bool) {
        if alone && !self.in_explicit_block() {
            self.warn(&needs_block(command));
        }
    }
}

fn needs_block(command: &str) -> SqlError {
    SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, format!("{command} can only be used in transaction blocks"))
}
