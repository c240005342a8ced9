//! One reading of the mirror: the shards and objects that have changed, under one snapshot.
//!
//! To print a definition PostgreSQL locks the relation as a reader would, so definitions are asked for a few relations
//! at a time, with almost no patience, and for a limited time. Those of a locked relation are left out until a later reading.
//!
//! Invariant: a reading never waits for the stream, which may be waiting for somebody who wants our locks. If too many
//! pages are unsent, it hangs up. The next goes on from the shard that it had come to.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use freshet_translate::Transcoder;
use freshet_translate::pgoutput::{Datum, Oid, data_row};
use freshet_types::mirror::{ANSWERS, ROUTINES, VIEWS};
use freshet_types::rights::POLICIES_SCHEMA;
use tokio::time::Instant;
use tracing::debug;

use super::catalogs::Objects;
use super::content::{Content, PrintedRoutine, PrintedView};
use super::giving_way::GivingWay;
use super::pages::Pages;
use super::shards::{Shards, ask};
use super::trouble::Gaps;
use super::withheld::Withheld;
use crate::catalog::overrides::VIEWS as VIEW_DIGESTS;
use crate::catalog::routines;
use crate::connection::{Connection, Refusal, array, in_time};
use crate::{Interruption, Result};

/// Estimates of rows change in place, which no digest shows.
pub(super) const AGE_MAX: Duration = Duration::from_secs(600);
/// Queries may be waiting, so a reading begins no shard for its age alone once it has taken this long.
const REFRESH_MAX: Duration = Duration::from_millis(500);
/// Only an open cursor keeps a lock between two messages. The rollback that closes it undoes this too.
const HANG_UP_IF_LOCKING: &str = "SET LOCAL idle_in_transaction_session_timeout = '1s'";
const RELATIONS_AT_ONCE: usize = 32;
/// A statement keeps the locks of all its relations until it ends. A batch that takes longer is split.
const BATCH_TIMEOUT: &str = "SET LOCAL statement_timeout = '1s'";
/// One relation cannot be split. Either [gives way](GivingWay) to anybody who waits for those locks.
const RELATION_TIMEOUT: &str = "SET LOCAL statement_timeout = '25s'";
/// Texts can be checked only once their snapshot has ended. With this much of them, a reading ends early.
const UNCHECKED_BYTES_MAX: usize = 4 << 20;
/// A fetch must cross a slow link within that second. Its number of rows follows from the size of the last one's.
const FETCH_BYTES: usize = 64 << 10;
const FETCH_ROWS_FIRST: usize = 16;
const FETCH_ROWS_MAX: usize = 2000;
const LOCK_NOT_AVAILABLE: &str = "55P03";
const PROGRAM_LIMIT_EXCEEDED: &str = "54000";
const UNTRANSLATABLE_CHARACTER: &str = "22P05";
const ALTERED: &str = "something in it was altered while it was being read";
const TOO_LARGE: &str = "it has a part that is too large to carry";

/// By a view's oid, what `view-names.sql` answers.
type ViewDigests = BTreeMap<String, (i64, String)>;

/// Reads what the shards lack, as of now. `offer` is called with the pages now and then.
///
/// Returns false if it has ended early. The pages must then be sent, and the next reading goes on.
pub(super) async fn run(
    sql: &mut Connection,
    giving_way: GivingWay<'_>,
    shards: &mut Shards,
    pages: &mut Pages,
    offer: &(dyn Fn(&mut Pages) -> Result<()> + Sync),
) -> Result<bool> {
    let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL lock_timeout = '2ms'; SAVEPOINT clean";
    in_time(sql.execute(begin)).await?;
    shards.survey(sql).await?;
    let (began, mut fetch_rows) = (Instant::now(), BTreeMap::new());
    let mut unchecked_bytes: usize = shards.contents().map(|content| content.unchecked_bytes()).sum();
    shards.is_partly_read = false;
    'reading: loop {
        let (catalogs, withheld) = (&shards.catalogs, &shards.withheld);
        let mut read = async |sql: &mut Connection, pages: &mut Pages, objects: Objects<'_>, places: &[u8]| {
            let (fetch_rows, gaps) = (&mut fetch_rows, Gaps::default());
            let reading =
                ShardReading { sql, giving_way, pages, offer, fetch_rows, objects, withheld, gaps, has_gaps: false };
            reading.run(catalogs.rows_of_objects(places, objects, withheld)).await
        };
        for (&range, shard) in &mut shards.by_range {
            let is_due = |content: &Content| content.read_at.elapsed() > AGE_MAX && began.elapsed() < REFRESH_MAX;
            if shard.content.as_ref().is_none_or(is_due) {
                if unchecked_bytes > UNCHECKED_BYTES_MAX {
                    shards.is_partly_read = true;
                    break 'reading;
                }
                let content = read(sql, pages, Objects::Within(range), &shard.catalogs).await?;
                unchecked_bytes += shard.content.insert(content).unchecked_bytes();
                shards.patches.forget(range);
            }
        }
        while let Some((number, oids)) = shards.patches.next_unread() {
            if unchecked_bytes > UNCHECKED_BYTES_MAX {
                shards.is_partly_read = true;
                break 'reading;
            }
            let content = read(sql, pages, Objects::Listed(&oids), &shards.catalogs_of(&oids)).await?;
            unchecked_bytes += content.unchecked_bytes();
            shards.patches.fill(number, content);
        }
        if !shards.forget_unheld(&pages.held) {
            break;
        }
    }
    in_time(sql.execute("COMMIT")).await?;
    pages.declare(VIEWS, &["schema", "name", "digest", "options", "query", "oid", "calls"]);
    for content in Vec::from_iter(shards.contents().filter(|content| !content.unchecked_views.is_empty())) {
        add_views(sql, content, pages).await?;
    }
    pages.declare(ROUTINES, &["digest", "definition"]);
    for content in Vec::from_iter(shards.contents().filter(|content| !content.unchecked_routines.is_empty())) {
        add_routines(sql, content, pages).await?;
    }
    Ok(!shards.is_partly_read)
}

/// A definition is printed with the latest names, and not those of the snapshot. So a view's is kept
/// only if none of them has been written since.
async fn add_views(sql: &mut Connection, content: &mut Content, pages: &mut Pages) -> Result<()> {
    let oids = array(content.unchecked_views.iter().map(|view| &view.row[0]));
    let query = view_digests(sql, &format!("= ANY ({oids})")).await?;
    let after: ViewDigests = sql.ask(&query).await?;
    for PrintedView { digests, row: [oid, schema, name, options, query, calls] } in &take(&mut content.unchecked_views)
    {
        let digest = digests.as_ref().map(|(digest, _)| digest.to_string());
        let row = [
            Some(&**schema),
            Some(name),
            digest.as_deref(),
            Some(options),
            Some(query),
            Some(oid),
            Some(calls),
            Some(oid),
        ];
        let is_steady = digests.as_ref() == after.get(oid);
        if !(is_steady && pages.add(VIEWS, &row)) {
            let why = if is_steady { TOO_LARGE } else { ALTERED };
            let what = match &**schema {
                POLICIES_SCHEMA => format!("the policies of relation {oid}"),
                _ => format!("the view {schema}.{name}"),
            };
            content.gaps.add(&what, why);
            content.has_gaps = true;
        }
    }
    content.pages.extend(pages.finish_shard());
    Ok(())
}

/// Does for functions what [`add_views`] does for views.
async fn add_routines(sql: &mut Connection, content: &mut Content, pages: &mut Pages) -> Result<()> {
    let oids = array(content.unchecked_routines.iter().map(|routine| &routine.oid));
    let query = routine_digests(sql, &format!("= ANY ({oids})")).await?;
    let after: ViewDigests = sql.ask(&query).await?;
    for PrintedRoutine { digests, oid, name, definition } in take(&mut content.unchecked_routines) {
        let (digest, is_steady) = (digests.0.to_string(), after.get(&oid) == Some(&digests));
        let definition = definition.replacen('{', &format!("{{\"digest\": {digest}, "), 1);
        if !(is_steady && pages.add(ROUTINES, &[Some(&digest), Some(&definition), Some(&oid)])) {
            content.gaps.add(&format!("the function {name}"), if is_steady { TOO_LARGE } else { ALTERED });
            content.has_gaps = true;
        }
    }
    content.pages.extend(pages.finish_shard());
    Ok(())
}

/// `condition` is SQL to follow a function's oid.
async fn routine_digests(sql: &mut Connection, condition: &str) -> Result<String> {
    let routines = format!("SELECT oid, digest FROM ({}) AS every_routine WHERE oid {condition}", routines::digests());
    sql.of_own_objects(&include_str!("view-names.sql").replace("$DIGESTS", &routines)).await
}

/// `condition` is SQL to follow a view's oid.
async fn view_digests(sql: &mut Connection, condition: &str) -> Result<String> {
    let views = format!("SELECT * FROM ({VIEW_DIGESTS}) AS every_view WHERE oid {condition}");
    sql.of_own_objects(&include_str!("view-names.sql").replace("$DIGESTS", &views)).await
}

/// The reading of one shard or patch.
struct ShardReading<'a> {
    sql: &'a mut Connection,
    giving_way: GivingWay<'a>,
    pages: &'a mut Pages,
    offer: &'a (dyn Fn(&mut Pages) -> Result<()> + Sync),
    /// How many rows to fetch at once of each relation, as its last ones have shown.
    fetch_rows: &'a mut BTreeMap<String, usize>,
    objects: Objects<'a>,
    withheld: &'a Withheld,
    gaps: Gaps,
    has_gaps: bool,
}

impl ShardReading<'_> {
    /// The server's files change with no sign in the catalog. So an extension that is installed is also read with its own row.
    async fn read_available_extensions(&mut self, in_shard: &str) -> Result<()> {
        let relation = "pg_catalog.pg_get_available_extensions";
        self.pages.declare(relation, &["name", "default_version", "comment"]);
        let installed = format!("SELECT extname FROM pg_extension WHERE oid {in_shard}");
        let wanted = if self.objects.are_built_in() {
            "true".into()
        } else {
            format!("EXISTS ({installed}) AND name IN ({installed})")
        };
        let query = format!(
            "SELECT name, default_version, comment FROM pg_available_extensions() WHERE {wanted} ORDER BY name"
        );
        if !self.read("the available extensions", &query, |pages, row| pages.add(relation, row)).await? {
            self.pages.give_up(relation);
        }
        Ok(())
    }

    /// `relations` are the catalogs that have rows in the shard, each with a query for those.
    async fn run(mut self, relations: Vec<(String, String)>) -> Result<Content> {
        self.pages.begin_shard();
        for (name, query) in &relations {
            if !self.read(name, query, |pages, row| pages.add(name, row)).await? {
                self.pages.give_up(name);
            }
        }
        if self.objects.are_built_in() {
            let keywords = "pg_catalog.pg_get_keywords";
            self.pages.declare(keywords, &["word", "catcode", "barelabel", "catdesc", "baredesc"]);
            self.read("keywords", "SELECT * FROM pg_get_keywords()", |pages, row| pages.add(keywords, row)).await?;
        }
        let in_shard = self.objects.condition();
        self.read_available_extensions(&in_shard).await?;
        let answers = include_str!("answers.sql").replace("$IN_SHARD", &in_shard);
        self.has_gaps |= !self.read("the names of some objects", &answers, add_answer).await?;

        let listed = format!(
            "SELECT to_json(ARRAY(SELECT oid::int8 FROM pg_class WHERE oid {in_shard}
                                  AND relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't' ORDER BY 1))"
        );
        let oids: Vec<Oid> = [vec![0], ask(self.sql, &listed).await?].concat();
        let query = view_digests(self.sql, &in_shard).await?;
        let mut before: ViewDigests = ask(self.sql, &query).await?;
        let mut views = Vec::new();
        let mut batches: Vec<_> = oids.chunks(RELATIONS_AT_ONCE).rev().collect();
        while let Some(batch) = batches.pop() {
            match self.read_definitions(batch, &mut views).await? {
                None => {}
                Some(why) if batch.len() == 1 => self.leave_out_definitions(batch[0], &why).await?,
                Some(_) => batches.extend(batch.chunks(batch.len().div_ceil(4)).rev()),
            }
        }
        let unchecked_routines = self.read_routines().await?;
        Ok(Content {
            unchecked_routines,
            pages: self.pages.finish_shard(),
            unchecked_views: views
                .into_iter()
                .map(|row| PrintedView { digests: before.remove(&row[0]), row })
                .collect(),
            gaps: self.gaps,
            has_gaps: self.has_gaps,
            read_at: Instant::now(),
            is_unconfirmed: true,
        })
    }

    /// The definitions of the shard's functions. One that cannot be printed costs no other.
    async fn read_routines(&mut self) -> Result<Vec<PrintedRoutine>> {
        let digests = routine_digests(self.sql, &self.objects.condition()).await?;
        let before: ViewDigests = ask(self.sql, &digests).await?;
        let (oids, mut printed) = (Vec::from_iter(before.keys()), Vec::new());
        let query = routines::with_types(include_str!("routine-definitions.sql")) + ";\nROLLBACK TO clean";
        let query = self.sql.of_own_objects(&query).await?;
        let mut batches = Vec::from_iter(oids.chunks(RELATIONS_AT_ONCE).rev());
        while let Some(batch) = batches.pop() {
            let mut rows = Vec::new();
            let keep = |row: &[Option<&str>]| {
                if let &[Some(oid), Some(schema), Some(name), Some(definition)] = row
                    && let Some(digests) = before.get(oid).cloned()
                {
                    let name = format!("{schema}.{name}");
                    rows.push(PrintedRoutine { digests, oid: oid.into(), name, definition: definition.into() });
                }
            };
            match attempt(self.sql, &query.replace("$OIDS", &array(batch)), keep).await? {
                None => printed.extend(rows),
                Some(refusal) if batch.len() == 1 => {
                    self.gaps.add(&format!("the function with oid {}", batch[0]), &refusal.message);
                    self.has_gaps = true;
                }
                Some(_) => batches.extend(batch.chunks(batch.len().div_ceil(4)).rev()),
            }
        }
        Ok(printed)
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
        self.has_gaps = true;
        Ok(())
    }

    /// Returns why some are left out, as when a relation is locked. Each view is added as its row of `view-texts.sql`.
    async fn read_definitions(&mut self, relations: &[Oid], views: &mut Vec<[String; 6]>) -> Result<Option<String>> {
        (self.offer)(self.pages)?;
        let timeout = if relations.len() == 1 { RELATION_TIMEOUT } else { BATCH_TIMEOUT };
        let relations = format!("{}::oid[]", array(relations));
        let queries =
            concat!(include_str!("view-texts.sql"), ";\n", include_str!("definitions.sql"), ";\nROLLBACK TO clean")
                .replace("$RELATIONS", &relations)
                .replace("$IN_SHARD", &self.objects.condition());
        let queries = self
            .sql
            .of_own_objects(&queries)
            .await?
            .replace("$IS_WITHHELD_DEFAULT", &self.withheld.row_of("pg_attrdef"));
        let queries = queries.replace("$IS_WITHHELD_CHECK", &self.withheld.row_of("pg_constraint"));
        let mut rows = Vec::new();
        let keep = |row: &[Option<&str>]| rows.push(row.iter().map(|it| it.map(str::to_owned)).collect::<Vec<_>>());
        let statements = format!("{timeout};\n{queries}");
        if let Some(refusal) = self.giving_way.run(attempt(self.sql, &statements, keep)).await? {
            return Ok(Some(refusal.message));
        }
        for row in rows {
            match <[_; 6]>::try_from(row) {
                Ok(view) => views.push(view.map(Option::unwrap_or_default)),
                Err(row) if add_answer(self.pages, &row.iter().map(Option::as_deref).collect::<Vec<_>>()) => {}
                Err(row) => {
                    let [function, arguments] = [0, 1].map(|at| row[at].as_deref().unwrap_or_default());
                    self.gaps.add(&format!("the answer of {function} for {arguments:.30}"), TOO_LARGE);
                    self.has_gaps = true;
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
        let mut wanted = self.fetch_rows.get(what).copied().unwrap_or(FETCH_ROWS_FIRST);
        loop {
            (self.offer)(self.pages)?;
            let statements = format!("{} FETCH {wanted} FROM rows", take(&mut opening));
            let (mut count, mut bytes, mut are_taken, ShardReading { sql, pages, .. }) = (0, 0, true, &mut *self);
            let take = |row: &[Option<&str>]| {
                bytes += row.iter().map(|value| 4 + value.map_or(0, str::len)).sum::<usize>();
                (count, are_taken) = (count + 1, add(pages, row) && are_taken);
            };
            let refusal = attempt(sql, &statements, take).await?;
            self.has_gaps |= refusal.as_ref().is_some_and(|it| it.code == LOCK_NOT_AVAILABLE);
            if count < wanted || refusal.is_some() || !are_taken {
                in_time(self.sql.execute("ROLLBACK TO clean")).await?;
                let why = refusal.as_ref().map(|it| &*it.message).or((!are_taken).then_some(TOO_LARGE));
                return Ok(why.inspect(|why| self.gaps.add(what, why)).is_none());
            }
            wanted = (count * FETCH_BYTES / bytes.max(1)).clamp(1, FETCH_ROWS_MAX);
            // The built-in objects say nothing of how large the database's own are.
            self.fetch_rows.extend((!self.objects.are_built_in()).then(|| (what.to_owned(), wanted)));
        }
    }
}

/// Returns why, if the source refuses or a row cannot be read, and then leaves the transaction fit for more.
pub(super) async fn attempt(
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

/// The row is a function's name, its arguments, its answer and the owner of that.
fn add_answer(pages: &mut Pages, row: &[Option<&str>]) -> bool {
    let [Some(function), answer @ ..] = row else { return false };
    let relation = format!("{ANSWERS}.{function}");
    pages.declare(&relation, &["arguments", "answer"]);
    pages.add(&relation, answer)
}
