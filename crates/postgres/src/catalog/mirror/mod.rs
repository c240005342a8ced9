//! Reads the source's catalog for the [`Mirror`], beside the stream: at once when the poller has seen a change, and
//! otherwise when a fingerprint of all the catalog's rows has changed.
//!
//! It must not harm the source. It rests for longer than it reads, so a large catalog makes the mirror late and takes no
//! more of a core. To print a definition PostgreSQL locks the relation as a reader would, so definitions are asked for a
//! few relations at a time, with almost no patience. Those of a locked relation are left out until a later reading.
//!
//! A row that cannot be carried costs its own relation or definition, and never a copy. A reading that fails costs only the
//! mirror. Either is [told of](MirrorTrouble). Each reading asks anew what every user may read.
//!
//! Invariant: a reading never waits for the stream, which may be waiting for somebody who wants our locks. If too many pages
//! are unsent, it hangs up, sends them, and starts again. They need not be sent a second time, so it gets further.

mod pages;
mod trouble;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::mem::{replace, take};
use std::time::Duration;

use freshet_translate::pgoutput::{Datum, Oid, data_row};
use freshet_translate::{Catalog, Transcoder};
use freshet_types::Lsn;
use freshet_types::mirror::{ANSWERS, Mirror, MirroredRelation, PageId, VIEWS};
use postgres_protocol::escape::escape_identifier;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::{debug, info};

use self::pages::Pages;
use self::trouble::Gaps;
pub(crate) use self::trouble::MirrorTrouble;
use super::overrides::VIEWS as VIEW_DIGESTS;
use super::poller::Mailbox;
use crate::connection::{Connection, Refusal, array, in_time, wal};
use crate::{Interruption, Result, Source};

/// A reading is followed by a rest this many times as long, and by the longer one unless replicas are waiting.
const REST_FACTOR: u32 = 2;
const IDLE_REST_FACTOR: u32 = 15;
const FINGERPRINT_PAUSE_MIN: Duration = Duration::from_secs(1);
/// Estimates of rows change in place, which no fingerprint shows.
const AGE_MAX: Duration = Duration::from_secs(600);
/// After a reading that was cut short.
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(100);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(2);
const PAGES_QUEUED_MAX: usize = 32;
/// Beside those, when it is time to ask for more.
const UNSENT_BYTES_MAX: usize = 8 << 20;
/// If we are paused or cut off, our locks and our snapshot must not stay.
const HANG_UP_IF_SILENT: &str = "SET tcp_user_timeout = '1s'; SET idle_in_transaction_session_timeout = '2s'";
/// Only an open cursor keeps a lock between two messages. The rollback that closes it undoes this too.
const HANG_UP_IF_LOCKING: &str = "SET LOCAL idle_in_transaction_session_timeout = '1s'";
const RELATIONS_AT_ONCE: usize = 32;
/// A fetch must cross a slow link within that second. Its number of rows follows from the size of the last one's.
const FETCH_BYTES: usize = 64 << 10;
const FETCH_ROWS_FIRST: usize = 16;
const FETCH_ROWS_MAX: usize = 2000;
const REGPROC: u32 = 24;
const LOCK_NOT_AVAILABLE: &str = "55P03";
const PROGRAM_LIMIT_EXCEEDED: &str = "54000";
const UNTRANSLATABLE_CHARACTER: &str = "22P05";
const TOO_LARGE: &str = "it has a part that is too large to carry";
const RELATIONS: &str = include_str!("relations.sql");

pub(crate) enum Mirrored {
    /// The change that stores it.
    Page(Vec<u8>),
    Index(MirrorIndex),
}

pub(crate) struct MirrorIndex {
    pub mirror: Mirror,
    /// The pages that replicas have, with any that only a reading which was cut short had need of.
    pub stored: BTreeSet<PageId>,
    /// The number of a reading of the poller's that came before it.
    pub after: u64,
    /// Every commit that it shows lies before this place in the source's WAL.
    pub until: Lsn,
    pub committed: oneshot::Sender<()>,
}

pub(crate) struct MirrorReader<'a> {
    source: &'a Source,
    mailbox: &'a Mailbox,
    pages: Pages,
    parts: mpsc::Sender<Mirrored>,
    /// The last reading.
    began: Instant,
}

/// By name: whether it is a table, and its columns.
type Relations = BTreeMap<String, (bool, MirroredRelation)>;

impl<'a> MirrorReader<'a> {
    pub fn new(source: &'a Source, mailbox: &'a Mailbox, known: &Catalog) -> (Self, mpsc::Receiver<Mirrored>) {
        let (parts, receiver) = mpsc::channel(PAGES_QUEUED_MAX);
        let pages = Pages::beside(known.mirror_pages.clone());
        (MirrorReader { source, mailbox, pages, parts, began: Instant::now() }, receiver)
    }

    /// It comes back by itself from whatever ends its connection. If the source has gone, the others notice.
    pub async fn run(mut self, trouble: &MirrorTrouble) -> Result<Infallible> {
        loop {
            let Err(why) = self.keep_up(trouble).await;
            trouble.note_failure(&why.to_string());
            info!("the catalog will be mirrored again: {why}");
            let rest = (self.began.elapsed() * REST_FACTOR).clamp(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
            tokio::join!(self.send_pages(), sleep(rest));
        }
    }

    async fn send_pages(&mut self) {
        while let Some(change) = self.pages.unsent.pop_front() {
            let _ = self.parts.send(Mirrored::Page(change)).await;
        }
    }

    async fn keep_up(&mut self, trouble: &MirrorTrouble) -> Result<Infallible> {
        self.began = Instant::now();
        let sql = &mut Connection::for_sql(&self.source.server).await?;
        if sql.euc_characters().await?.is_some() {
            in_time(sql.execute("SET client_encoding = 'SQL_ASCII'")).await?;
        }
        in_time(sql.execute(HANG_UP_IF_SILENT)).await?;
        loop {
            let after = self.mailbox.readings.lock().latest.number;
            self.began = Instant::now();
            let query = fingerprint_query(&sql.ask(RELATIONS).await?);
            let known = fingerprint(sql, &query).await?;
            self.pages = Pages::beside(take(&mut self.pages.held));
            let reading = Reading { sql, pages: &mut self.pages, parts: &self.parts, gaps: Gaps::default() };
            trouble.note_reading(reading.run().await?);
            let (took, ended, until) = (self.began.elapsed(), Instant::now(), wal::inserted(sql).await?);
            self.send_pages().await;
            let mirror = take(&mut self.pages.mirror);
            debug!(?took, pages = mirror.pages().len(), mirror.has_gaps, "the catalog has been mirrored");

            let (has_gaps, (committed, is_committed)) = (mirror.has_gaps, oneshot::channel());
            let stored = replace(&mut self.pages.held, mirror.pages());
            let _ = self.parts.send(Mirrored::Index(MirrorIndex { mirror, stored, after, until, committed })).await;
            let _ = is_committed.await;
            let mut pause = took * IDLE_REST_FACTOR;
            while timeout(pause.max(FINGERPRINT_PAUSE_MIN), self.mailbox.changed.notified()).await.is_err() {
                let asked = Instant::now();
                if has_gaps || known.is_none() || ended.elapsed() > AGE_MAX || fingerprint(sql, &query).await? != known
                {
                    break;
                }
                pause = asked.elapsed() * IDLE_REST_FACTOR;
            }
            sleep_until(ended + took * REST_FACTOR).await;
        }
    }
}

/// `None` if the source refuses, as when it has closed one of the relations to us.
async fn fingerprint(sql: &mut Connection, query: &str) -> Result<Option<Vec<u8>>> {
    let mut row = None;
    let keep = |tag, body: &[u8]| {
        if tag == b'D' {
            row = Some(body.to_vec());
        }
        Ok(())
    };
    in_time(sql.attempt(query, keep)).await?;
    Ok(row)
}

/// Only one who may read all of a table may read the versions of its rows. Of the others, the rows themselves count.
fn fingerprint_query(relations: &Relations) -> String {
    let watched = relations.iter().filter(|(name, _)| !["pg_authid", "pg_stat_user_tables"].contains(&name.as_str()));
    let version = |name: &str, (is_table, relation): &(bool, MirroredRelation)| {
        let shown = relation.columns.iter().filter(|it| !it.is_withheld).map(|it| escape_identifier(&it.name));
        match *is_table && name != "pg_subscription" {
            true => "xmin".to_owned(),
            false => format!("abs(hashtext(ROW({})::text)::int8)::text::xid", shown.collect::<Vec<_>>().join(", ")),
        }
    };
    // Replicas know only whether there is a large object. The first one stands for all, and tells if there has been none since.
    let rows = |name: &str| if name == "pg_largeobject_metadata" { "ORDER BY oid LIMIT 1" } else { "" };
    let versions = watched.map(|(name, it)| format!("(SELECT {} FROM {name} {})", version(name, it), rows(name)));
    let digest = "concat(count(*), ' ', sum(hashint8(version::text::int8)))";
    format!(
        "SELECT to_json({digest}) FROM ({}) AS versions (version)",
        versions.collect::<Vec<_>>().join(" UNION ALL ")
    )
}

struct Reading<'a> {
    sql: &'a mut Connection,
    pages: &'a mut Pages,
    parts: &'a mpsc::Sender<Mirrored>,
    gaps: Gaps,
}

impl Reading<'_> {
    async fn run(mut self) -> Result<Gaps> {
        let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL lock_timeout = '2ms'; SAVEPOINT clean";
        in_time(self.sql.execute(begin)).await?;
        for (name, (_, relation)) in &self.ask::<Relations>(RELATIONS).await? {
            self.read_relation(name, relation).await?;
        }
        let keywords = "pg_catalog.pg_get_keywords";
        self.pages.declare(keywords, &["word", "catcode", "barelabel", "catdesc", "baredesc"]);
        self.read("keywords", "SELECT * FROM pg_get_keywords()", |pages, row| pages.add(keywords, row)).await?;
        let is_whole = self.read("the names of some objects", include_str!("answers.sql"), add_answer).await?;
        self.pages.mirror.has_gaps |= !is_whole;

        let listed = "SELECT json_agg(oid::int8 ORDER BY oid) FROM pg_class
                      WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't'";
        let oids: Vec<Oid> = [vec![0], self.ask(listed).await?].concat();
        let digests = include_str!("view-names.sql").replace("$DIGESTS", VIEW_DIGESTS);
        let before: BTreeMap<String, (i64, String)> = self.ask(&digests).await?;
        let mut views = Vec::new();
        let mut batches: Vec<_> = oids.chunks(RELATIONS_AT_ONCE).rev().collect();
        while let Some(batch) = batches.pop() {
            match self.read_definitions(batch, &mut views).await? {
                None => {}
                Some(why) if batch.len() == 1 => self.leave_out_definitions(batch[0], &why).await?,
                Some(_) => batches.extend(batch.chunks(batch.len().div_ceil(4)).rev()),
            }
        }
        in_time(self.sql.execute("COMMIT")).await?;

        // A definition is printed with the latest names, and not those of the snapshot.
        let after: BTreeMap<String, (i64, String)> = self.sql.ask(&digests).await?;
        self.pages.declare(VIEWS, &["schema", "name", "digest", "options", "query", "oid"]);
        for [oid, schema, name, options, query] in &views {
            let digest = before.get(oid).map(|(digest, _)| digest.to_string());
            let row = [Some(&**schema), Some(name), digest.as_deref(), Some(options), Some(query), Some(oid)];
            let is_steady = before.get(oid) == after.get(oid);
            if !(is_steady && self.pages.add(VIEWS, &row)) {
                let why = if is_steady { TOO_LARGE } else { "something in it was altered while it was being read" };
                self.gaps.add(&format!("the view {schema}.{name}"), why);
                self.pages.mirror.has_gaps = true;
            }
        }
        self.pages.close_all();
        Ok(self.gaps)
    }

    async fn ask<T: DeserializeOwned>(&mut self, query: &str) -> Result<T> {
        self.sql.ask(&format!("{query}\n; ROLLBACK TO clean")).await
    }

    async fn leave_out_definitions(&mut self, relation: Oid, why: &str) -> Result<()> {
        let mut name = format!("relation {relation}");
        if relation == 0 {
            name = "functions and types".into();
        } else {
            let query = format!("SELECT {relation}::oid::regclass; ROLLBACK TO clean");
            attempt(self.sql, &query, |row| row.iter().flatten().for_each(|&it| it.clone_into(&mut name))).await?;
        }
        self.gaps.add(&format!("the definitions of {name}"), why);
        self.pages.mirror.has_gaps = true;
        Ok(())
    }

    async fn read_relation(&mut self, name: &str, relation: &MirroredRelation) -> Result<()> {
        let columns = relation.columns.iter().map(|column| match column.type_oid {
            _ if column.is_withheld => "NULL".to_owned(),
            REGPROC => format!("{}::oid", escape_identifier(&column.name)),
            _ => escape_identifier(&column.name),
        });
        // Of a table that is withheld altogether, replicas need know only whether it is empty.
        let limit = if relation.columns.iter().all(|column| column.is_withheld) { "1" } else { "ALL" };
        let readable = if name == "pg_authid" { "pg_roles" } else { name };
        let query = format!("SELECT {} FROM {readable} LIMIT {limit}", columns.collect::<Vec<_>>().join(", "));
        let name = format!("pg_catalog.{name}");
        self.pages.mirror.relations.insert(name.clone(), relation.clone());
        if !self.read(&name, &query, |pages, row| pages.add(&name, row)).await? {
            self.pages.give_up(&name);
        }
        Ok(())
    }

    /// Returns why some are left out, as when a relation is locked. Each view is added as its oid, schema, name, options and query.
    async fn read_definitions(&mut self, relations: &[Oid], views: &mut Vec<[String; 5]>) -> Result<Option<String>> {
        self.offer_pages()?;
        let relations = format!("{}::oid[]", array(relations));
        let queries = format!(
            "SELECT class.oid, nspname, relname, concat(reloptions), concat(pg_get_viewdef(class.oid))
             FROM pg_class AS class JOIN pg_namespace ON pg_namespace.oid = relnamespace
             WHERE relkind = 'v' AND class.oid = ANY ({relations});\n{};\nROLLBACK TO clean",
            include_str!("definitions.sql").replace("$RELATIONS", &relations)
        );
        let mut rows = Vec::new();
        let keep = |row: &[Option<&str>]| rows.push(row.iter().map(|it| it.map(str::to_owned)).collect::<Vec<_>>());
        if let Some(refusal) = attempt(self.sql, &queries, keep).await? {
            return Ok(Some(refusal.message));
        }
        for row in rows {
            match <[_; 5]>::try_from(row) {
                Ok(view) => views.push(view.map(Option::unwrap_or_default)),
                Err(row) if add_answer(self.pages, &row.iter().map(Option::as_deref).collect::<Vec<_>>()) => {}
                Err(row) => {
                    let [function, arguments] = [0, 1].map(|at| row[at].as_deref().unwrap_or_default());
                    self.gaps.add(&format!("the answer of {function} for {arguments:.30}"), TOO_LARGE);
                    self.pages.mirror.has_gaps = true;
                }
            }
        }
        Ok(None)
    }

    /// Hands each row to `add`, and returns whether the source gave them all and each was taken.
    async fn read(
        &mut self,
        what: &str,
        query: &str,
        add: impl Fn(&mut Pages, &[Option<&str>]) -> bool,
    ) -> Result<bool> {
        let mut opening = format!("{HANG_UP_IF_LOCKING}; DECLARE rows NO SCROLL CURSOR FOR {query}\n;");
        let mut wanted = FETCH_ROWS_FIRST;
        loop {
            self.offer_pages()?;
            let statements = format!("{} FETCH {wanted} FROM rows", take(&mut opening));
            let (mut count, mut bytes, mut are_taken, Reading { sql, pages, .. }) = (0, 0, true, &mut *self);
            let take = |row: &[Option<&str>]| {
                bytes += row.iter().map(|value| 4 + value.map_or(0, str::len)).sum::<usize>();
                (count, are_taken) = (count + 1, add(pages, row) && are_taken);
            };
            let refusal = attempt(sql, &statements, take).await?;
            self.pages.mirror.has_gaps |= refusal.as_ref().is_some_and(|it| it.code == LOCK_NOT_AVAILABLE);
            if count < wanted || refusal.is_some() || !are_taken {
                in_time(self.sql.execute("ROLLBACK TO clean")).await?;
                let why = refusal.as_ref().map(|it| &*it.message).or((!are_taken).then_some(TOO_LARGE));
                return Ok(why.inspect(|why| self.gaps.add(what, why)).is_none());
            }
            wanted = (count * FETCH_BYTES / bytes.max(1)).clamp(1, FETCH_ROWS_MAX);
        }
    }

    fn offer_pages(&mut self) -> Result<()> {
        let unsent = &mut self.pages.unsent;
        while let Ok(place) = self.parts.try_reserve()
            && let Some(change) = unsent.pop_front()
        {
            place.send(Mirrored::Page(change));
        }
        match unsent.iter().map(Vec::len).sum::<usize>() <= UNSENT_BYTES_MAX {
            true => Ok(()),
            false => Err(Interruption::Reconnect("its pages come faster than the stream takes them".into())),
        }
    }
}

/// Returns why, if the source refuses or a row cannot be read, and then leaves the transaction fit for more.
async fn attempt(
    sql: &mut Connection,
    statements: &str,
    mut take: impl FnMut(&[Option<&str>]),
) -> Result<Option<Refusal>> {
    let (transcoder, mut has_bad_bytes) = (sql.euc_characters().await?.map(Transcoder::new), false);
    let refusal = in_time(sql.attempt(statements, |tag, body| {
        if tag != b'D' {
            return Ok(());
        }
        let converted = transcoder.as_ref().map(|transcoder| transcoder.convert_row(body)).transpose()?;
        let row = data_row(converted.as_deref().unwrap_or(body))?;
        has_bad_bytes |= converted.is_some()
            && row.iter().any(|it| matches!(it, Datum::Text(text) if str::from_utf8(text).is_err()));
        if !has_bad_bytes {
            take(&row.into_iter().map(text).collect::<Vec<_>>());
        }
        Ok(())
    }));
    let refusal = match refusal.await {
        Ok(None) if has_bad_bytes => {
            let message = "it has a byte that is no character".into();
            Refusal { code: UNTRANSLATABLE_CHARACTER.into(), message, is_in_function: false }
        }
        Ok(None) => return Ok(None),
        Ok(Some(refusal)) => refusal,
        Err(Interruption::Recopy(why)) => {
            in_time(sql.drop_answer()).await?;
            Refusal { code: PROGRAM_LIMIT_EXCEEDED.into(), message: why, is_in_function: false }
        }
        Err(interruption) => return Err(interruption),
    };
    debug!(why = refusal.message, "a part of the catalog is not mirrored");
    in_time(sql.execute("ROLLBACK TO clean")).await.map(|_| Some(refusal))
}

fn text(datum: Datum<'_>) -> Option<&str> {
    if let Datum::Text(text) = datum { str::from_utf8(text).ok() } else { None }
}

/// The row is a function's name, its arguments and its answer.
fn add_answer(pages: &mut Pages, row: &[Option<&str>]) -> bool {
    let [Some(function), answer @ ..] = row else { return false };
    let relation = format!("{ANSWERS}.{function}");
    pages.declare(&relation, &["arguments", "answer"]);
    pages.add(&relation, answer)
}
