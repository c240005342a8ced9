//! One connection of a copy. It never keeps a migration waiting.
//!
//! Whoever waits for a table's lock makes all the application's statements queue behind it. So the reader takes
//! a table in short queries, and ends each with `ROLLBACK TO SAVEPOINT`, which frees the lock and keeps the
//! snapshot. The server gets the query and the rollback in one write, and the answer is small enough for the
//! socket's buffers, so the lock is freed even if we are slow to read it. If it does not fit, and we are paused or
//! cut off, the server hangs up after a second, and we connect again.
//!
//! Between two queries anything may happen to the table. A snapshot sees no rows in one that has been rewritten,
//! and names are looked up as they are now. So each query has a [guard], and checks the columns that it got.
//!
//! A reader waits long for a lock only beside a [`Lookout`]. One that [holds its copy's snapshot](Snapshots::Held)
//! cannot connect again, and so keeps trying in place of queueing.
//!
//! It must not stop reading to wait for memory. So it drops a wide row as that arrives, unless it has the
//! [turn](WIDE_TURN) for those or finds it free, and asks again once it has. It waits for no lock with the turn.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use freshet_pgwal::event::Tid;
use freshet_translate::copies::Extent;
use freshet_translate::pgoutput::{Datum, Oid, data_row};
use freshet_translate::schema::Obstacle;
use freshet_translate::{Codec, RUN_BYTES, Scratch, Transcoder};
use freshet_types::{Malformed, Run};
use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use tokio::sync::SemaphorePermit;
use tokio::time::Instant;

use super::as_owner::{self, Owner};
use super::lookout::Lookout;
use super::planned_code::PlannedCode;
use super::{
    Copied, Failure, Mark, RUNS_QUEUED_MAX, Snapshots, Stretch, Target, WIDE_TURN, Work, columns, guard, other_scans,
};
use crate::catalog::{HANG_UP_IF_SILENT, currency, sql_name};
use crate::connection::pipeline::Pipeline;
use crate::connection::{Connection, HANG_UP_IF_UNREAD, Refusal};
use crate::history::{landmark, replay};
use crate::publication::event_triggers;
use crate::{Interruption, Result};

/// What a query should return. Its number of rows follows from those of the last.
const ANSWER_BYTES_MAX: usize = 512 << 10;
const ROWS_FIRST: usize = 16;
/// If rows suddenly grow wide, those beyond this much are dropped, and asked for again.
const KEPT_BYTES_MAX: usize = 4 * ANSWER_BYTES_MAX;
/// A row is wide if a share of `--memory` would not hold this many.
const NARROW_ROWS_IN_SHARE: usize = 8;
/// Ends a query that is slower than expected. One for a single row has no limit, so that each row is read at last.
const STATEMENT_TIMEOUT: &str = "SET LOCAL statement_timeout = '100ms'";
/// With the table locked, we must not wait for one of its indexes. Nor for the table, without a lookout.
const LOCK_TIMEOUT: &str = "SET LOCAL lock_timeout = '20ms'";
pub(super) const LOCK_NOT_AVAILABLE: &str = "55P03";
/// In case we are cut off between two packets of one write.
const HANG_UP_MIDWAY: &str = "SET LOCAL idle_in_transaction_session_timeout = '1s'";
const UNLOCK: &str = "ROLLBACK TO SAVEPOINT unlocked";
pub(super) const QUERY_CANCELED: &str = "57014";
/// The server drops a connection's procedures all at once, with a lock on each. It has room for 64 locks a connection.
const LENDERS_MAX: usize = 32;

/// A statement that limits its time, and a `SELECT`, or the block of a target that is only planned. Either may be empty.
type Query<'a> = (&'a str, &'a str);

pub(super) struct Reader<'a> {
    work: &'a Work,
    sql: Connection,
    /// What its latest transaction found as it began.
    pub begun: Begun,
    is_in_transaction: bool,
    /// For each owner that has been met, whether that connection can read with its rights.
    lenders: BTreeMap<Oid, bool>,
    planned_code: Option<PlannedCode>,
    /// For looks at the latest catalog, if the reader's own transaction must not end.
    beside: Option<Connection>,
    /// The table that was read last, and how many of its rows to ask for.
    limit: (u32, usize),
    scratch: Scratch,
    /// If rows are converted here, and not by the server.
    transcoder: Option<Transcoder>,
    /// If the last query met a lock on an index.
    lookout: Option<Lookout>,
    /// For one query that waits for no lock, and until its rows have been taken.
    wide_turn: Option<SemaphorePermit<'static>>,
}

#[derive(Deserialize)]
pub(super) struct Begun {
    /// The server's, for the connection.
    process: u32,
    pub page_bytes: u64,
    /// The snapshot sees the end of every transaction before the one, and of none from the other on.
    pub oldest_xid: u64,
    next_xid: u64,
    /// The database has an extension, and the language in which [plans are checked](other_scans).
    pub may_have_other_scans: bool,
}

/// What one query has returned.
#[derive(Default)]
struct Answer {
    /// The size of the table's file. `None` if the table was never locked and found unchanged.
    file_bytes: Option<u64>,
    /// The answer of an [`Extent::Count`].
    count: Option<u64>,
    rows: usize,
    bytes: usize,
    /// The `ctid` of the last row that was kept.
    last: Tid,
    /// For each item of a row. Empty if all are text.
    are_binary: Vec<bool>,
    /// These were packed while the server was still at work on the rest.
    runs: Vec<Run>,
    changes: Vec<u8>,
    is_cut_short: bool,
    has_met_lock: bool,
    has_wide_row: bool,
    /// It was cut short at a wide row, for lack of the turn.
    has_met_wide_row: bool,
    /// If the reader lacked it, and it was free when a wide row came.
    wide_turn: Option<SemaphorePermit<'static>>,
    failure: Option<Failure>,
    /// Made for its first row, since a copy of thousands of tables could not keep one for each.
    codec: Option<Codec>,
}

impl<'a> Reader<'a> {
    pub async fn connect(work: &'a Work) -> Result<Reader<'a>> {
        if work.snapshots == Snapshots::Held {
            return Err(Interruption::Reconnect("the connection that held the snapshot has ended".into()));
        }
        Reader::over(work, Connection::for_sql(&work.site.source.server).await?).await
    }

    /// The only reader of a copy whose snapshot `holder` has.
    pub async fn on_holder(work: &'a Work, holder: Connection) -> Result<Reader<'a>> {
        assert!(work.snapshots == Snapshots::Held, "any other reader would begin a transaction of its own");
        Reader::over(work, holder).await
    }

    async fn over(work: &'a Work, mut sql: Connection) -> Result<Reader<'a>> {
        let transcoder = sql.euc_characters().await?.map(Transcoder::new);
        let begun = begin(&mut sql, work).await?;
        Ok(Reader {
            work,
            sql,
            begun,
            is_in_transaction: true,
            lenders: BTreeMap::new(),
            planned_code: None,
            beside: None,
            limit: (0, 0),
            scratch: Scratch::default(),
            transcoder,
            lookout: None,
            wide_turn: None,
        })
    }

    /// Takes a new snapshot if the last has been [given up](Reader::finish).
    pub async fn begin_unless_begun(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.is_in_transaction, true) {
            match begin(&mut self.sql, self.work).await {
                // The server may have hung up on an idle connection.
                Err(Interruption::Reconnect(_)) => *self = Reader::connect(self.work).await?,
                begun => self.begun = begun?,
            }
        }
        Ok(())
    }

    /// Gives up the snapshot, and leaves a mark if the rows are for a session.
    pub async fn finish(&mut self) -> Result<Option<Mark>> {
        (self.is_in_transaction, self.lookout, self.wide_turn) = (false, None, None);
        self.work.end_transaction(&mut self.sql).await?;
        let Some(session) = self.work.site.session else { return Ok(None) };
        let mut landmark = landmark::leave(&mut self.sql).await?;
        let inserted = replay::beyond_all_shown(&mut self.sql, &self.work.site.source).await?;
        // A standby's landmark is its place of replay, which may still be before a commit that these rows have.
        if landmark.fates.is_empty() {
            landmark.lsn = landmark.lsn.max(inserted);
        }
        let mark = Mark { landmark, inserted };
        // We may have connected again since some rows were read. A crash in between need not change
        // the server's start time, but no process outlasts it.
        match self.sql.ask(&format!("SELECT to_json(EXISTS (SELECT FROM pg_stat_get_activity({session})))")).await? {
            true => Ok(Some(mark)),
            false => Err(Interruption::Reconnect("it has ended the connection that held the slot".into())),
        }
    }

    pub async fn owners(&mut self, targets: &[Target]) -> Result<BTreeMap<Oid, Owner>> {
        self.sql.frees_locks = true;
        let owners = as_owner::owners(&mut self.sql, targets.iter().map(|target| target.schema.oid)).await;
        self.sql.frees_locks = false;
        owners
    }

    /// The table's size in pages.
    pub async fn measure(&mut self, target: &Target) -> Result<Result<u64, Failure>> {
        let answer = self.ask(target, ("", "")).await?;
        Ok(answer.map(|answer| answer.file_bytes.unwrap_or(0) / self.begun.page_bytes))
    }

    /// Fails if the planner has [other scans](other_scans) for the table.
    pub async fn check_plan(&mut self, target: &Target) -> Result<Result<(), Failure>> {
        let block = other_scans::block(&target.schema, self.work.site.session.is_some());
        loop {
            match self.ask_until_heard(target, ("", &block)).await? {
                Ok(Answer { count: Some(0), .. }) => return Ok(Ok(())),
                Ok(Answer { count: Some(_), .. }) => return Ok(Err(Failure::Unfit(other_scans::obstacle()))),
                // An index was locked, and the lookout decides for how long to try.
                Ok(_) => {}
                Err(failure) => return Ok(Err(failure)),
            }
        }
    }

    /// How many rows the stretch has. Each query takes fewer pages, if the last was too slow.
    pub async fn count(&mut self, Stretch { target, pages }: &Stretch) -> Result<Result<u64, Failure>> {
        let (mut first, mut pages_max, mut rows) = (pages.start, pages.end - pages.start, 0);
        while first < pages.end {
            let (name, end) = (sql_name(&target.schema), pages.end.min(first + pages_max));
            let select = format!("SELECT count(*) FROM ONLY {name} WHERE ctid > '({first},0)' AND ctid < '({end},0)'");
            match self.ask_until_heard(target, (if pages_max > 1 { STATEMENT_TIMEOUT } else { "" }, &select)).await? {
                Ok(Answer { count: Some(count), .. }) => (first, rows, pages_max) = (end, rows + count, pages_max * 2),
                Ok(_) => pages_max = (end - first).div_ceil(4),
                Err(failure) => return Ok(Err(failure)),
            }
            pages_max = pages_max.min(pages.end - pages.start);
        }
        Ok(Ok(rows))
    }

    /// Sends the stretch's rows, and returns their number.
    pub async fn read(&mut self, Stretch { target, pages }: &Stretch) -> Result<Result<u64, Failure>> {
        let select = format!("SELECT {} FROM ONLY {}", columns::list(&target.schema), sql_name(&target.schema));
        let printing = guard::usual_printing(&target.schema, self.transcoder.is_some());
        let rest = format!("ctid < '({},0)' {} AND {printing}", pages.end, self.recency(&target.extent));
        let (mut last, mut rows) = (format!("({},0)", pages.start), 0);
        loop {
            let limit = if self.limit.0 == target.schema.oid { self.limit.1 } else { ROWS_FIRST };
            let (after, timeout) = (escape_literal(&last), if limit > 1 { STATEMENT_TIMEOUT } else { "" });
            let query = (timeout, &*format!("{select} WHERE ctid > {after} AND {rest} LIMIT {limit}"));
            let answer = self.ask_until_heard(target, query).await;
            let wide_turn = self.wide_turn.take();
            self.scratch.trim();
            let mut answer = match answer? {
                Ok(answer) => answer,
                Err(failure) => return Ok(Err(failure)),
            };
            let wide_turn = wide_turn.or(answer.wide_turn.take());
            answer.pack()?;
            for run in answer.runs.drain(..) {
                self.work.send(Copied::Rows(run)).await;
            }
            if wide_turn.is_some() {
                drop(self.work.copied.reserve_many(RUNS_QUEUED_MAX).await);
            }
            drop(wide_turn);
            if answer.has_met_wide_row || answer.has_wide_row && answer.rows == limit {
                self.wide_turn = WIDE_TURN.acquire().await.ok();
            }
            rows += answer.rows as u64;
            if answer.rows < limit && !answer.is_cut_short {
                return Ok(Ok(rows));
            }
            let fitting = answer.rows * ANSWER_BYTES_MAX.min(self.work.site.share_bytes / 2) / answer.bytes.max(1);
            let most = if answer.is_cut_short { limit / 2 } else { limit * 4 };
            self.limit = (
                target.schema.oid,
                if answer.rows == 0 && !answer.has_met_wide_row { most } else { fitting.min(most) }.max(1),
            );
            if answer.rows > 0 {
                last = format!("({},{})", answer.last.page, answer.last.offset);
            }
        }
    }

    /// A condition that leaves a sweep only the rows that it must read, and perhaps some frozen ones
    /// whose ids have come round again. Ages tell nothing once that may have happened to the first id.
    fn recency(&self, extent: &Extent) -> String {
        match *extent {
            Extent::Sweep { oldest_xid } if self.begun.next_xid < oldest_xid + (1 << 30) => {
                format!("AND age(xmin) BETWEEN 0 AND age('{}'::xid)", oldest_xid as u32)
            }
            _ => String::new(),
        }
    }

    /// As [`Reader::ask`], and once more on a new connection if the server has hung up.
    async fn ask_until_heard(&mut self, target: &Target, query: Query<'_>) -> Result<Result<Answer, Failure>> {
        let answer = self.ask(target, query).await;
        if !matches!(answer, Err(Interruption::Reconnect(_))) || self.work.snapshots == Snapshots::Held {
            return answer;
        }
        let wide_turn = self.wide_turn.take();
        *self = Reader { wide_turn, ..Reader::connect(self.work).await? };
        self.ask(target, query).await
    }

    /// Runs the query with the table locked. It may wait long for the lock, but holds no other meanwhile.
    async fn ask(&mut self, target: &Target, query: Query<'_>) -> Result<Result<Answer, Failure>> {
        let (posted, mut answer) = (self.lookout.take(), self.try_once(target, LOCK_TIMEOUT, query).await?);
        if !answer.as_ref().is_ok_and(|it| it.has_met_lock) {
            return Ok(answer);
        }
        self.wide_turn = None;
        if self.work.has_lost_patience.load(Relaxed) {
            return Ok(Err(locked()));
        }
        let lookout = if posted.is_some() { posted } else { Lookout::post(&self.work.site.source).await.ok() };
        let Some(mut lookout) = lookout else { return Ok(Err(in_the_way())) };
        let deadline = target.patience.map(|patience| Instant::now() + patience);
        while let Ok(Answer { has_met_lock: true, file_bytes, .. }) = answer {
            if file_bytes.is_none() && self.work.snapshots != Snapshots::Held && !lookout.is_snapshot_awaited().await {
                let process = self.begun.process;
                tokio::select! {
                    waited = self.try_once(target, "", query) => {
                        answer = waited?;
                        continue;
                    }
                    () = lookout.watch_over(process, deadline) => *self = Reader::connect(self.work).await?,
                }
            }
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                self.work.has_lost_patience.store(true, Relaxed);
                return Ok(Err(locked()));
            }
            lookout.pause().await;
            if lookout.must_give_up().await {
                return Ok(Err(in_the_way()));
            }
            if file_bytes.is_some() {
                self.lookout = Some(lookout);
                break;
            }
            answer = self.try_once(target, LOCK_TIMEOUT, query).await?;
        }
        Ok(answer)
    }

    /// The table's owner, if the connection is now able to read as that role, and is meant to.
    async fn borrow_rights<'t>(&mut self, target: &'t Target) -> Result<Option<&'t Owner>> {
        let Some(owner) = &target.owner else { return Ok(None) };
        if !self.lenders.contains_key(&owner.0) {
            if self.work.snapshots == Snapshots::Held {
                return Err(Interruption::Reconnect("it has been promoted".into()));
            }
            self.work.end_transaction(&mut self.sql).await?;
            if self.lenders.len() == LENDERS_MAX {
                self.sql.execute("DISCARD TEMP").await?;
                self.lenders.clear();
            }
            self.lenders.insert(owner.0, owner.lend_rights(&mut self.sql).await?);
            begin(&mut self.sql, self.work).await?;
        }
        Ok(self.lenders[&owner.0].then_some(owner))
    }

    /// What keeps us from querying the table with our own rights.
    async fn planned_code(&mut self, table: Oid) -> Result<Option<Obstacle>> {
        if !self.planned_code.as_ref().is_some_and(PlannedCode::is_recent) {
            if self.work.snapshots == Snapshots::Held {
                let beside = match &mut self.beside {
                    Some(beside) => beside,
                    none => none.insert(Connection::for_sql(&self.work.site.source.server).await?),
                };
                self.planned_code = Some(PlannedCode::find(beside).await?);
            } else {
                self.work.end_transaction(&mut self.sql).await?;
                self.planned_code = Some(PlannedCode::find(&mut self.sql).await?);
                begin(&mut self.sql, self.work).await?;
            }
        }
        Ok(self.planned_code.as_ref().and_then(|it| it.obstacles.get(&table).cloned()))
    }

    /// `patience` is a statement that limits the wait for the table's lock, or none.
    async fn try_once(
        &mut self,
        target: &Target,
        patience: &str,
        (timeout, select): Query<'_>,
    ) -> Result<Result<Answer, Failure>> {
        let owner = if select.is_empty() { None } else { self.borrow_rights(target).await? };
        if !select.is_empty()
            && owner.is_none()
            && let Some(obstacle) = self.planned_code(target.schema.oid).await?
        {
            return Ok(Err(Failure::Unfit(obstacle)));
        }
        let (call, query) = match (owner, target.is_only_planned) {
            (Some(owner), true) => (owner.execute(select), other_scans::COUNT),
            (Some(owner), false) => (owner.run(select), as_owner::FETCH),
            (None, true) => (select.into(), other_scans::COUNT),
            (None, false) => (String::new(), select),
        };
        let (table, guard) = (&target.schema, guard::statement(&target.schema));
        let before = format!(
            "{HANG_UP_IF_UNREAD}; {patience}; {}; {LOCK_TIMEOUT}; {guard}; \
             SELECT pg_relation_size({}); {}; {HANG_UP_MIDWAY}; {timeout}; {call}",
            guard::lock(table),
            table.oid,
            currency::hold_for(table)
        );
        // A transcoder takes every value for text.
        let is_all_text = select.is_empty() || self.transcoder.is_some() || target.extent == Extent::Count;
        let are_binary = if is_all_text { Vec::new() } else { columns::are_binary(table) };
        // So that `pg_stat_activity` shows what an idle reader is working on. A line's end would end
        // the comment, and it must be ASCII, since the query may have changed `client_encoding`.
        let after = format!("-- {};\n{UNLOCK}", select.replace(|it: char| !it.is_ascii_graphic(), " "));
        let pipeline = Pipeline { before: &before, query, are_binary: &are_binary, after: &after };
        let mut answer = Answer { are_binary: are_binary.clone(), ..Answer::default() };
        let (share_bytes, has_turn) = (self.work.site.share_bytes, self.wide_turn.is_some());
        let wants = |answer: &mut Answer, bytes| answer.wants(bytes, share_bytes, has_turn);
        let take = |answer: &mut Answer, tag, body: &[u8]| match &self.transcoder {
            Some(transcoder) if tag == b'D' => {
                answer.take(target, tag, &transcoder.convert_row(body)?, &mut self.scratch)
            }
            _ => answer.take(target, tag, body, &mut self.scratch),
        };
        let refusal = self.sql.attempt_pipeline(pipeline, &mut answer, wants, take).await;
        let refusal = match refusal {
            // The row is too large to be read at all. A new connection is cheaper than letting it arrive.
            Err(Interruption::Recopy(reason)) => {
                match self.work.snapshots {
                    Snapshots::Held => self.sql.drop_answer().await?,
                    _ => *self = Reader::connect(self.work).await?,
                }
                return Ok(Err(unfit(reason)));
            }
            refusal => refusal?,
        };
        let misses_a_name = refusal.as_ref().is_some_and(event_triggers::misses_a_name);
        if let Some(Refusal { code, message, .. }) = refusal {
            self.sql.execute(&after).await?;
            match code.as_bytes() {
                _ if code == QUERY_CANCELED => answer.is_cut_short = true,
                _ if code == LOCK_NOT_AVAILABLE => (answer.is_cut_short, answer.has_met_lock) = (true, true),
                _ if code == guard::HAS_CHANGED && answer.file_bytes.is_none() => {
                    answer.fail(Failure::Altered("it was rewritten, truncated or renamed, or a column was".into()));
                }
                _ if let Some(owner) =
                    owner.filter(|_| code == as_owner::NOT_ALLOWED && answer.file_bytes.is_some()) =>
                {
                    answer.fail(Failure::Unfit(owner.obstacle(table, &message)));
                }
                _ if misses_a_name && answer.file_bytes.is_some() => answer.fail(lacks_a_path(&message)),
                // The classes of a missing object or privilege, and then of bad data and of a limit.
                [b'4', b'2', ..] | [b'3', b'F', ..] | b"55000" => answer.fail(Failure::Altered(message)),
                [b'2', b'2', ..] | [b'X', b'X', ..] | [b'5', b'4', ..] => answer.fail(unfit(message)),
                _ => return Err(Interruption::Reconnect(message)),
            }
        }
        // A lock's timeout that comes just as the lock does is reported as a cancellation.
        answer.has_met_lock |= answer.file_bytes.is_none();
        Ok(answer.failure.take().map_or(Ok(answer), Err))
    }
}

async fn begin(sql: &mut Connection, work: &Work) -> Result<Begun> {
    let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
    let begin = match &work.snapshots {
        Snapshots::Shared(name) => format!("{begin}; SET TRANSACTION SNAPSHOT {}", escape_literal(name)),
        Snapshots::OneForEachRange => begin.into(),
        Snapshots::Held => String::new(),
    };
    let start = format!(
        "{begin}; {HANG_UP_IF_SILENT};
         SET enable_seqscan = off; SET max_parallel_workers_per_gather = 0; {};
         SET idle_in_transaction_session_timeout = 0;
         SAVEPOINT unlocked;
         SELECT json_build_array(pg_backend_pid(), current_setting('block_size')::int,
             pg_snapshot_xmin(now)::text::int8, pg_snapshot_xmax(now)::text::int8,
             EXISTS (SELECT FROM pg_extension WHERE extname <> 'plpgsql') AND EXISTS (
                 SELECT FROM pg_language WHERE lanname = 'plpgsql' AND has_language_privilege('public', oid, 'USAGE'))
         ) FROM pg_current_snapshot() AS now",
        guard::NO_VIEWS
    );
    sql.ask(&start).await
}

impl Answer {
    fn wants(&mut self, row_bytes: usize, share_bytes: usize, has_wide_turn: bool) -> bool {
        self.is_cut_short |= self.bytes >= KEPT_BYTES_MAX.min(share_bytes);
        let is_wide = !self.is_cut_short && row_bytes > share_bytes / NARROW_ROWS_IN_SHARE;
        self.has_wide_row |= is_wide;
        if is_wide && !has_wide_turn && self.wide_turn.is_none() {
            self.wide_turn = WIDE_TURN.try_acquire().ok();
            self.has_met_wide_row = self.wide_turn.is_none();
            self.is_cut_short = self.has_met_wide_row;
        }
        !self.is_cut_short && self.failure.is_none()
    }

    fn take(&mut self, target: &Target, tag: u8, body: &[u8], scratch: &mut Scratch) -> Result<()> {
        match (tag, self.file_bytes) {
            _ if self.failure.is_some() => {}
            (b'D', None) => self.file_bytes = Some(number_in(body)?),
            (b'D', Some(_)) if target.extent == Extent::Count => self.count = Some(number_in(body)?),
            _ if target.extent == Extent::Count => {}
            (b'T', Some(_)) if !columns::are_described(body, &target.schema)? => {
                self.fail(Failure::Altered("its columns were changed".into()));
            }
            (b'D', Some(_)) => self.keep(target, body, scratch)?,
            _ => {}
        }
        Ok(())
    }

    fn keep(&mut self, target: &Target, body: &[u8], scratch: &mut Scratch) -> Result<()> {
        let mut row = data_row(body)?;
        let place = match row.drain(..row.len().min(1)).next() {
            Some(Datum::Text(bytes)) => columns::place(bytes, !self.are_binary.is_empty()),
            _ => None,
        };
        self.last = place.ok_or(Malformed("a row has no ctid"))?;
        for (datum, &is_binary) in row.iter_mut().zip(self.are_binary.iter().skip(1)) {
            if let (Datum::Text(bytes), true) = (*datum, is_binary) {
                *datum = Datum::Binary(bytes);
            }
        }
        (self.rows, self.bytes) = (self.rows + 1, self.bytes + body.len());
        let width = target.schema.columns.len().min(row.len());
        if let Some(obstacle) = columns::obstacle(&target.schema, &row[width..]) {
            self.fail(Failure::Unfit(obstacle));
        }
        row.truncate(width);
        row.extend(columns::has_padding(&target.schema).then_some(Datum::Null));
        if self.changes.len() >= RUN_BYTES {
            self.pack()?;
        }
        let changes = &mut self.changes;
        let codec = self.codec.get_or_insert_with(|| Codec::new(&columns::layout(&target.schema)));
        let copied = if target.schema.is_keyed_by_place() {
            codec.copied_at(target.id, self.last, &row, scratch, changes)
        } else {
            codec.copied(target.id, &row, scratch, changes)
        };
        if let Err(why) = copied {
            self.fail(unfit(why.to_string()));
        }
        Ok(())
    }

    fn pack(&mut self) -> Result<()> {
        if !self.changes.is_empty() {
            self.runs.push(Run::pack(&std::mem::take(&mut self.changes))?);
        }
        Ok(())
    }

    fn fail(&mut self, failure: Failure) {
        self.failure.get_or_insert(failure);
    }
}

/// The only item of a row that has a table's size or count.
fn number_in(body: &[u8]) -> Result<u64> {
    let text = data_row(body)?.first().and_then(|it| if let Datum::Text(text) = it { Some(*text) } else { None });
    Ok(text.and_then(|text| serde_json::from_slice(text).ok()).ok_or(Malformed("a table has no size"))?)
}

fn locked() -> Failure {
    Failure::Passing("it was locked".into())
}

fn in_the_way() -> Failure {
    Failure::Passing("it was locked, and the copy's snapshot might have held up whoever had locked it".into())
}

/// The planner inlines or calls such a function, under the search path that we have pinned.
fn lacks_a_path(message: &str) -> Failure {
    Failure::Unfit(Obstacle {
        reason: format!(
            "a function in one of its indexes or statistics names something without its schema ({message})"
        ),
        remedy: "run ALTER FUNCTION ... SET search_path on that function; \
                 the table returns at its next write, or with freshet source recopy"
            .into(),
    })
}

fn unfit(reason: String) -> Failure {
    Failure::Unfit(Obstacle { reason, remedy: "change or delete that row".into() })
}
