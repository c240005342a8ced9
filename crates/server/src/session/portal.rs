//! A portal is a statement with its parameters. Executed with a row limit, it stops after that many
//! rows, and other statements may run before it goes on.
//!
//! A query that is stopped like this is a future that nobody polls. It reads a view of its own, so it
//! needs nothing of the transaction, and holds one batch of rows. A statement that writes or locks
//! does need the transaction: it runs to its end at once, and its rows wait in memory. But a query that
//! locks, and first runs in a later savepoint than that of its Bind, may outlast its locks. So it takes them step by step.
//!
//! A query counts what it has read ahead itself, and if there is no room it runs on into a file. What little is left is counted here.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use freshet_sql::activity::OpenCursor;
use freshet_sql::memory::{Claim, Memory, Tally, footprint, out_of_memory};
use freshet_sql::plan::{Outset, Plan, Tag, UNCLAIMED_BYTES_MAX, is_change_of_result_type};
use freshet_sql::setting::SettingChange;
use freshet_sql::stars::with_star_as_parsed;
use freshet_sql::statement::{Context, RowSink, Signature};
use freshet_sql::syntax;
use freshet_sql::table_wait::TableWait;
use freshet_types::database::{ReadOnly, Transaction, View, check_undoubted};
use freshet_types::rights::RoleId;
use freshet_types::{Lsn, SqlError, SqlResult, SqlState, Value};
use futures::future::BoxFuture;
use tokio::sync::mpsc;

use super::Session;
use super::name::Name;
use super::prepared::{Body, Prepared};
use super::rows::{Call, Formats, Outcome, RowWriter};
use super::transaction::Block;
use super::watched::{SessionState, Watched};
use crate::client::{Client, attend};

const HELD_BYTES_MAX: usize = 64 << 20;
/// A query that has yet to give a row.
const STOPPED_BYTES: usize = 16 << 10;

pub struct Portal {
    pub statement: Arc<Prepared>,
    pub formats: Formats,
    /// The session's last when it was bound or began to run. A rollback to that or an earlier one ends it.
    pub mark: u64,
    pub state: State,
    /// If anything has come between its Bind and its first Execute.
    pub outset: Option<Outset>,
    /// It is a cursor WITH HOLD.
    pub is_held: bool,
    pub parameters: Vec<Value>,
    /// The current role when it was bound, whose rights it has.
    role: Option<RoleId>,
    /// Its row of `pg_cursors`, if it has a name.
    pub listed: Option<Arc<OpenCursor>>,
    _claim: Claim,
}

/// Where a portal's rows go.
pub enum Delivery<'a> {
    /// To the client, as it asked when it bound the portal.
    AsBound,
    /// To the client, as the rows of an EXECUTE or a FETCH.
    To(Call<'a>),
    /// Kept for the client, as the rows of a FETCH that has this signature.
    Into(&'a mut dyn RowSink, &'a Signature),
    Nowhere,
}

pub fn no_portal(name: &Name) -> SqlError {
    SqlError::new(SqlState::INVALID_CURSOR_NAME, format!("portal {name} does not exist"))
}

pub fn already_run() -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has already been run")
}

pub enum State {
    Bound,
    Open(Box<Cursor>),
    /// Its outset knows how far it has got.
    Stepping,
    /// With the tag that a further Execute gets, if it is allowed.
    Done(Option<Tag>),
}

impl Portal {
    /// Lets go of its rows and its view. It keeps its name, and cannot be run.
    pub fn spend(&mut self) {
        (self.state, self.outset, self.parameters) = (State::Done(None), None, Vec::new());
    }

    /// Whether it is a cursor that an earlier transaction has held than the one whose mark is `start`.
    pub fn is_older_cursor(&self, start: u64) -> bool {
        self.is_held && self.mark < start
    }

    /// What stands under its name while it runs a command, as that may look for the name, or end the portal.
    pub fn stand_in(&self) -> Portal {
        Portal {
            statement: self.statement.clone(),
            formats: Formats::All(Default::default()),
            state: State::Done(None),
            outset: None,
            parameters: Vec::new(),
            listed: None,
            _claim: Claim::default(),
            ..*self
        }
    }

    /// Notes that its transaction commits in `context`. PostgreSQL computes all of a held cursor's rows then.
    pub fn outlast_commit(&mut self, context: &Context) {
        if let State::Open(cursor) = &mut self.state {
            cursor.held_in.get_or_insert_with(|| SessionState::of(context));
        }
    }
}

impl State {
    pub fn start_once(&mut self) -> SqlResult<()> {
        match std::mem::replace(self, State::Done(None)) {
            State::Bound => Ok(()),
            _ => Err(already_run()),
        }
    }
}

impl Session<'_> {
    /// A portal that is bound now.
    pub(super) fn new_portal(
        &self,
        statement: Arc<Prepared>,
        parameters: Vec<Value>,
        formats: Formats,
        _claim: Claim,
    ) -> Portal {
        let (mark, role) = (self.last_mark, self.context.session.user.current_role());
        Portal {
            statement,
            formats,
            mark,
            role,
            state: State::Bound,
            outset: None,
            is_held: false,
            listed: None,
            parameters,
            _claim,
        }
    }

    /// Runs a planned statement. `None` if it has stopped at the limit.
    pub(super) async fn run_portal(
        &mut self,
        portal: &mut Portal,
        limit: Option<u64>,
        delivery: Delivery<'_>,
    ) -> SqlResult<Option<Outcome>> {
        let Portal { statement, formats, mark, state, outset, parameters, role, .. } = portal;
        let mut parsed_in = self.parsed_in.take();
        let has_other_role = *role != self.context.session.user.current_role();
        let Body::Planned(plan) = &statement.body else { unreachable!("the caller has checked") };
        let locale = &mut self.context.locale;
        locale.prepared_in = (statement.zone != locale.zone).then(|| statement.zone.clone());
        // PostgreSQL may have read the statement's dates in the order of that time.
        locale.conventions.is_day_first.take_if(|it| Some(*it) != statement.is_day_first);
        let formats = if let Delivery::To(Call::Extended { formats, .. }) = delivery { formats } else { &*formats };
        let Client { requests, replies } = &mut *self.client;
        let (transaction, context) = (Block::query(&mut self.block), &self.context);
        let substitute = statement.formats_in_place_of(formats);
        let mut writer = RowWriter::described(
            replies,
            statement.columns(),
            substitute.as_ref().unwrap_or(formats),
            self.settings.now().wants_notices(),
            &self.context.locale,
        );
        let has_rows = statement.signature().columns.is_some();
        if has_rows && matches!(delivery, Delivery::To(Call::Simple { .. })) {
            writer = RowWriter::announcing(replies, self.settings.now().wants_notices(), &self.context.locale);
            writer.describe(statement.columns());
        }
        let sink: &mut dyn RowSink = match delivery {
            Delivery::Nowhere => &mut Discard,
            Delivery::Into(sink, _) => sink,
            Delivery::AsBound | Delivery::To(_) => &mut writer,
        };
        let work = pin!(async {
            let (is_new, mut wait) = (matches!(state, State::Bound), TableWait::default());
            let mut spelled_out = None;
            let tag = loop {
                let plan = spelled_out.as_ref().unwrap_or(plan);
                let may_outlast_locks = self.last_mark > *mark && outset.as_ref().is_some_and(Outset::locks_rows);
                if is_new && limit.is_some() && may_outlast_locks {
                    *state = State::Stepping;
                } else if is_new && (limit.is_some() || has_other_role) && has_rows {
                    if outset.is_none() || !plan.only_reads() {
                        *mark = self.last_mark;
                    }
                    // A DECLARE runs in the view that it was planned in, since no later error can be tried again.
                    if let Some(view) = parsed_in.take_if(|_| limit == Some(0) && plan.only_reads()) {
                        *outset = Some(Box::pin(plan.outset(&mut Frozen(view), context)).await?);
                    }
                    let open =
                        Cursor::open(plan.clone(), parameters.clone(), outset.take(), *role, transaction, context);
                    let mut cursor = Box::new(Box::pin(open).await?);
                    if plan.only_reads() {
                        cursor.bytes_if_stopped = STOPPED_BYTES + self.settings.bytes_beyond(None);
                    }
                    *state = State::Open(cursor);
                }
                let attempt = match state {
                    State::Open(cursor) => Box::pin(cursor.fetch(limit.unwrap_or(u64::MAX), sink, context)).await,
                    State::Stepping => {
                        outset.iter_mut().for_each(|outset| outset.step_by(limit.unwrap_or(u64::MAX)));
                        let step = Box::pin(plan.execute(parameters, outset.as_ref(), transaction, context, sink));
                        step.await.map(|tag| Some(tag).filter(|tag| Some(tag.rows()) != limit))
                    }
                    State::Done(Some(tag)) => Ok(Some(tag.with_rows(0))),
                    _ => {
                        state.start_once()?;
                        plan.execute(parameters, outset.take().as_ref(), transaction, context, sink).await.map(Some)
                    }
                };
                match attempt {
                    // A migration has come between the Parse and now. On the source it would have had to wait.
                    Err(error) if is_new && is_change_of_result_type(&error) && plan.only_reads() => {
                        if let Some(view) = parsed_in.take() {
                            *outset = Some(Box::pin(plan.outset(&mut Frozen(view), context)).await?);
                        } else if context.has_source() && statement.transaction_time == context.session.transaction_time
                        {
                            spelled_out =
                                Some(Box::pin(with_star_as_parsed(plan, transaction, context)).await.ok_or(error)?);
                        } else {
                            return Err(error);
                        }
                    }
                    Err(error) if is_new => wait.after(error, transaction, context).await?,
                    attempt => break attempt?,
                }
                *state = State::Bound;
            };
            if tag.is_some() {
                *state = State::Done(tag.filter(|_| has_rows));
            }
            if !matches!(state, State::Stepping) {
                (*parameters, *outset) = (Vec::new(), None);
            }
            Ok(tag)
        });
        let tag = attend(requests, replies, &context.interrupt, work).await?;
        Ok(tag.map(Outcome::Data))
    }

    /// For a command that has been [opened](Session::open_command). `None` if it has stopped at the limit.
    pub(super) async fn give_held_rows(
        &mut self,
        portal: &mut Portal,
        limit: Option<u64>,
    ) -> SqlResult<Option<Outcome>> {
        let Portal { statement, formats, state: State::Open(cursor), .. } = portal else {
            unreachable!("the caller has checked")
        };
        let (Client { requests, replies }, context) = (&mut *self.client, &self.context);
        let substitute = statement.formats_in_place_of(formats);
        let formats = substitute.as_ref().unwrap_or(formats);
        let mut writer = RowWriter::described(replies, statement.columns(), formats, false, &context.locale);
        let work = pin!(cursor.fetch(limit.unwrap_or(u64::MAX), &mut writer, context));
        Ok(attend(requests, replies, &context.interrupt, work).await?.map(Outcome::Data))
    }
}

pub struct Cursor {
    rows: VecDeque<Vec<Value>>,
    rests_on: Lsn,
    /// The database's doubts, just before the cursor took its snapshot.
    doubts: u64,
    source: Source,
    /// Its query has it too, and begins only once it is known.
    first_rows: Arc<OnceLock<usize>>,
    /// How many calls of `set_config` each row is sure to make.
    changes_per_row: usize,
    /// The most that it has been taken to hold.
    bytes_if_stopped: usize,
    /// `None` if all its rows were computed at once.
    watched: Option<Arc<Watched>>,
    /// The session as its transaction committed, if it has outlasted that.
    held_in: Option<SessionState>,
    tally: Tally,
}

enum Source {
    Running { query: BoxFuture<'static, SqlResult<Tag>>, batches: mpsc::Receiver<Vec<Vec<Value>>> },
    Ended(Tag),
}

impl Cursor {
    async fn open(
        plan: Arc<Plan>,
        parameters: Vec<Value>,
        outset: Option<Outset>,
        role: Option<RoleId>,
        transaction: &mut dyn Transaction,
        context: &Context,
    ) -> SqlResult<Cursor> {
        let doubts = context.runtime.database.doubts();
        if !plan.only_reads() {
            let mut held = Held::new(&context.runtime.memory);
            let tag = plan.execute(&parameters, outset.as_ref(), transaction, context, &mut held).await?;
            return Ok(held.into_cursor(tag, transaction.rests_on(), doubts));
        }
        let mut frozen = Frozen(match &outset {
            Some(outset) => outset.view.clone(),
            None => context.view(transaction).await?,
        });
        let mut context = context.clone();
        // Each Execute has a deadline of its own, which the session keeps.
        context.interrupt.set_deadline(None);
        context.session.has_cursors = true;
        let first_rows = Arc::new(OnceLock::new());
        context.first_rows = Some(first_rows.clone());
        let watched = Some(Watched::begin(plan.clone(), &mut context, role));
        let changes_per_row = syntax::changes_per_row(&plan.statement());
        let (sender, batches) = mpsc::channel(1);
        let query = Box::pin(async move {
            plan.execute(&parameters, outset.as_ref(), &mut frozen, &context, &mut Handover(sender)).await
        });
        let (source, rests_on) = (Source::Running { query, batches }, transaction.rests_on());
        Ok(Cursor {
            rows: VecDeque::new(),
            rests_on,
            doubts,
            source,
            first_rows,
            changes_per_row,
            bytes_if_stopped: 0,
            watched,
            held_in: None,
            tally: Tally::default(),
        })
    }

    fn count_at_least(&mut self, bytes: usize, memory: &Memory) -> SqlResult<()> {
        match self.tally.try_add(bytes.saturating_sub(self.tally.bytes()), memory) {
            true => Ok(()),
            false => Err(out_of_memory("to keep another cursor open", "Close some that are no longer needed")),
        }
    }

    /// Takes the query's next rows. It has them too, with a claim if they are many.
    fn receive(&mut self, rows: Vec<Vec<Value>>) {
        let bytes = rows.iter().flatten().map(footprint).sum::<usize>().min(UNCLAIMED_BYTES_MAX);
        self.bytes_if_stopped = self.bytes_if_stopped.max(STOPPED_BYTES + 2 * bytes);
        self.rows = rows.into();
    }

    /// The tag, unless `limit` rows were sent. It counts only the rows of this call.
    async fn fetch(&mut self, limit: u64, sink: &mut dyn RowSink, context: &Context) -> SqlResult<Option<Tag>> {
        check_undoubted(&*context.runtime.database, self.doubts)?;
        let (mut sent, session) = (0, self.held_in.clone().unwrap_or_else(|| SessionState::of(context)));
        while sent < limit {
            self.watched.iter().try_for_each(|watched| watched.check(&session))?;
            self.first_rows.get_or_init(|| usize::try_from(limit).unwrap_or(usize::MAX));
            let count = self.rows.len().min(usize::try_from(limit - sent).unwrap_or(usize::MAX));
            match &mut self.source {
                _ if count > 0 => sink.rows(&self.rows.drain(..count).collect::<Vec<_>>(), self.rests_on).await?,
                Source::Ended(tag) => return Ok(Some(tag.with_rows(sent))),
                Source::Running { query, batches } => tokio::select! {
                    biased;
                    Some(batch) = batches.recv() => self.receive(batch),
                    tag = query => {
                        let last = batches.try_recv().unwrap_or_default();
                        self.source = Source::Ended(tag?);
                        self.receive(last);
                    }
                },
            }
            sent += count as u64;
        }
        check_changes_are_of_sent_rows(
            &context.session.setting_changes.lock(),
            self.changes_per_row,
            sent as usize,
            self.rows.len(),
        )?;
        self.count_at_least(self.bytes_if_stopped, &context.runtime.memory)?;
        Ok(None)
    }
}

/// Fails if a query that stops may have called `set_config` for a row that PostgreSQL would not have computed yet,
/// unless every row has made the same calls.
fn check_changes_are_of_sent_rows(
    changes: &[SettingChange],
    per_row: usize,
    sent: usize,
    unsent: usize,
) -> SqlResult<()> {
    let is_of_every_row = |change: &SettingChange| {
        let mut namesakes = changes.iter().filter(|other| other.name == change.name);
        namesakes.clone().count() >= sent + unsent && namesakes.all(|other| other == change)
    };
    if unsent == 0 && changes.len() <= sent * per_row.max(1) || changes.iter().all(is_of_every_row) {
        return Ok(());
    }
    Err(SqlError::unsupported("fetching only some rows of a query whose rows call set_config differently")
        .with_hint("Choose one row, with WHERE or LIMIT."))
}

struct Discard;

#[async_trait]
impl RowSink for Discard {
    async fn rows(&mut self, _: &[Vec<Value>], _: Lsn) -> SqlResult<()> {
        Ok(())
    }

    fn notice(&mut self, _: String) {}
}

struct Handover(mpsc::Sender<Vec<Vec<Value>>>);

#[async_trait]
impl RowSink for Handover {
    async fn rows(&mut self, rows: &[Vec<Value>], _: Lsn) -> SqlResult<()> {
        self.0.send(rows.to_vec()).await.expect("a cursor keeps its query and its receiver together");
        // Lets the cursor take these rows before the query computes more.
        self.0.reserve().await.map(drop).expect("a cursor keeps its query and its receiver together");
        Ok(())
    }

    fn notice(&mut self, _: String) {}
}

pub struct Held<'a> {
    rows: VecDeque<Vec<Value>>,
    tally: Tally,
    memory: &'a Memory,
}

impl Held<'_> {
    pub fn new(memory: &Memory) -> Held<'_> {
        Held { rows: VecDeque::new(), tally: Tally::default(), memory }
    }

    pub fn into_cursor(self, tag: Tag, rests_on: Lsn, doubts: u64) -> Cursor {
        let Held { rows, tally, .. } = self;
        Cursor {
            rows,
            rests_on,
            doubts,
            source: Source::Ended(tag),
            first_rows: Arc::default(),
            changes_per_row: 0,
            bytes_if_stopped: 0,
            watched: None,
            held_in: None,
            tally,
        }
    }
}

#[async_trait]
impl RowSink for Held<'_> {
    async fn rows(&mut self, rows: &[Vec<Value>], _: Lsn) -> SqlResult<()> {
        let bytes = rows.iter().flatten().map(footprint).sum::<usize>();
        if self.tally.bytes() + bytes > HELD_BYTES_MAX {
            let message = format!(
                "a FETCH, or a statement that writes or locks, can hold back {} MB of rows",
                HELD_BYTES_MAX >> 20
            );
            return Err(
                SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint("Execute it with no row limit.")
            );
        }
        if !self.tally.try_add(bytes, self.memory) {
            return Err(out_of_memory("to hold back this statement's rows", "Execute it with no row limit"));
        }
        self.rows.extend(rows.iter().cloned());
        Ok(())
    }

    fn notice(&mut self, _: String) {}
}

/// A transaction as one query sees it: a single view, and no way to change anything.
struct Frozen(Arc<dyn View>);

impl ReadOnly for Frozen {
    fn snapshot(&mut self) -> SqlResult<Arc<dyn View>> {
        Ok(self.0.clone())
    }

    fn refusal(&self) -> SqlError {
        SqlError::unsupported("a row limit on a query that writes or locks in a subquery")
    }
}
