//! The publication that the decoder makes, unless it is given one.
//!
//! It lists each table that has rows, partitions included, so a partition's changes are sent whether or not it is
//! attached. No table is published before we have seen that it has a replica identity: PostgreSQL refuses to update
//! a published table without one. A partitioned table is listed too if it has a primary key, since that vouches
//! for the partitions to come, and those are then published from their first row.
//!
//! Invariant: we hold a lock on one table at a time, and wait for it only briefly. So we are never part of a
//! deadlock, and nobody queues behind us for long. The one longer wait is [for autovacuum](lock_holders).
//!
//! Invariant: we alter or drop only a publication that has [our comment](COMMENT). Its name proves nothing, and nor does its
//! oid, since we may have been given it before. Any that a restore has [brought back](publication_names) is kept empty.

pub(crate) mod event_triggers;
mod hypertables;
pub(crate) mod identities;
mod lock_holders;
pub(crate) mod publication_names;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_translate::Rows;
use freshet_translate::choices::Choices;
use freshet_translate::pgoutput::Oid;
use freshet_translate::schema::{Obstacle, TableSchema};
use lock_holders::{Evictions, Holder};
use parking_lot::Mutex;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tracing::{debug, warn};

use crate::catalog::sql_name;
use crate::connection::names::Spelling;
use crate::connection::reopening::Reopener;
use crate::connection::{Connection, Refusal};
use crate::{Interruption, Result, Source};

/// Marks a publication as ours to alter and drop.
pub(crate) const COMMENT: &str = "Made by Freshet. `freshet source remove` drops it.";
const SERVER: &str = " Server: ";
/// SQL for the number that follows it, which has no sign.
const SYSTEM: &str =
    "(SELECT (system_identifier + 18446744073709551616) % 18446744073709551616 FROM pg_control_system())";
const OID: &str = ", oid ";
/// The lock is not held while the commit is flushed. Nothing rests on that commit until the stream has passed it.
const BRIEFLY: &str = "SET LOCAL lock_timeout = '20ms'; SET LOCAL synchronous_commit = off";
/// Between two tries at a table that somebody has locked. It doubles.
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// Most locks go sooner, and so we do not ask who holds them.
const LOCK_NOTABLE: Duration = Duration::from_millis(300);
/// The SQLSTATEs of a lock that was not had in time.
const LOCKED: [&str; 2] = ["55P03", "57014"];
/// Those of a table that has just gone, or has just lost its replica identity.
const CHANGED: [&str; 4] = ["42P01", "3F000", "42704", "22012"];
/// `FULL` is of no use beside a virtual column, which cannot be sent.
const HAS_IDENTITY: &str = "(relreplident = 'f' AND NOT EXISTS (
    SELECT FROM pg_attribute WHERE attrelid = oid AND attgenerated = 'v') OR EXISTS (
    SELECT FROM pg_index WHERE indrelid = oid AND (indisreplident OR indisprimary AND (relreplident = 'd' OR relkind = 'p'))))";

/// It [goes on](crate::slot::traces) to say whether anything is kept off the replicas.
pub(crate) fn comment(choices: &Choices) -> String {
    match choices.digest() {
        Some(digest) => format!("{COMMENT} Some data is kept off the replicas ({digest:016x})."),
        None => COMMENT.into(),
    }
}

/// SQL for the comment of a row of `pg_publication`, without the server.
pub(crate) fn comment_in_sql() -> String {
    format!("split_part(obj_description(oid, 'pg_publication'), '{SERVER}', 1)")
}

/// As a literal. It names the server, since an upgrade carries both slot and publication to another. Once there is an `oid`
/// it names that too, since a restore makes a publication again with the same comment.
async fn whole_comment(sql: &mut Connection, source: &Source, oid: Option<Oid>) -> Result<String> {
    let oid = oid.map_or(String::new(), |oid| format!("{OID}{oid}"));
    Ok(escape_literal(&format!("{}{SERVER}{}{oid}", comment(&source.choices()), system(sql).await?)))
}

async fn system(sql: &mut Connection) -> Result<u64> {
    Ok(sql.ask::<i64>("SELECT system_identifier FROM pg_control_system()").await? as u64)
}

/// SQL for the number that follows this label in the comment of a row of `pg_publication`.
fn number_in_sql(label: &str) -> String {
    format!("substring(obj_description(oid, 'pg_publication') FROM '{label}([0-9]+)')")
}

/// The system identifiers of the servers on which a decoder last had our publications. None if this server is among them.
pub(crate) async fn last_servers(sql: &mut Connection, source: &Source) -> Result<Vec<u64>> {
    let query = format!(
        "SELECT to_json(ARRAY(SELECT {} FROM pg_publication WHERE {}))",
        number_in_sql(SERVER),
        is_ours_in_sql(source)
    );
    let (named, this): (Vec<Option<String>>, _) = (sql.ask(&query).await?, system(sql).await?);
    let named: Option<Vec<u64>> = named.into_iter().map(|system| system?.parse().ok()).collect();
    Ok(named.filter(|named| !named.contains(&this)).unwrap_or_default())
}

async fn ours(sql: &mut Connection, source: &Source) -> Result<Vec<String>> {
    let query = format!("SELECT to_json(ARRAY(SELECT pubname FROM pg_publication WHERE {}))", is_ours_in_sql(source));
    sql.ask(&query).await
}

/// The names of those of ours whose comment was written for another. A restore may have yet to add their tables.
async fn restored(sql: &mut Connection, source: &Source) -> Result<Vec<String>> {
    sql.ask(&format!("SELECT to_json(ARRAY(SELECT pubname FROM pg_publication WHERE {}))", is_restored_in_sql(source)))
        .await
}

fn is_restored_in_sql(source: &Source) -> String {
    format!(
        "({} AND ({}::numeric <> {SYSTEM} OR {} <> oid::text))",
        is_ours_in_sql(source),
        number_in_sql(SERVER),
        number_in_sql(OID)
    )
}

/// SQL for the rows of `pg_publication` that a decoder which makes none keeps empty.
fn is_stray_in_sql(source: &Source) -> String {
    let given = if source.is_given_publication() { source.publication() } else { String::new() };
    format!(
        "{} AND pubname <> {} AND pg_has_role(pubowner, 'USAGE') AND NOT pg_is_in_recovery()",
        is_restored_in_sql(source),
        escape_literal(&given)
    )
}

/// Whether there is work for [`empty_strays`].
pub(crate) async fn has_strays(sql: &mut Connection, source: &Source) -> Result<bool> {
    let is_any = format!("SELECT to_json(EXISTS (SELECT FROM pg_publication WHERE {}))", is_ours_in_sql(source));
    Ok(!source.owns_publication()
        && sql.ask(&is_any).await?
        && !listed(sql, &is_stray_in_sql(source)).await?.is_empty())
}

/// For a decoder that makes no publication. It has a connection for this only while it has been `wanted`.
pub(crate) async fn empty_strays(source: &Source, wanted: &Notify) -> Infallible {
    let withdraw_all = async || -> Result<bool> {
        let (mut sql, mut is_done) = (Connection::for_sql(&source.server).await?, true);
        let (listed, spelling) = (listed(&mut sql, &is_stray_in_sql(source)).await?, sql.spelling().await?);
        for withdrawal in alterations("", &listed, &BTreeMap::new(), spelling) {
            is_done &= alter(&mut sql, &withdrawal).await?.is_none();
        }
        sql.close().await;
        Ok(is_done)
    };
    loop {
        wanted.notified().await;
        let mut pause = PAUSE_MIN;
        while withdraw_all().await != Ok(true) {
            tokio::time::sleep(pause).await;
            pause = (pause * 3 / 2).min(PAUSE_MAX);
        }
    }
}

/// Whether any of ours was made on this server, and is not [restored]. `None` if we have none.
pub(crate) async fn is_any_made_here(sql: &mut Connection, source: &Source) -> Result<Option<bool>> {
    let (is_restored, is_ours) = (is_restored_in_sql(source), is_ours_in_sql(source));
    sql.ask(&format!("SELECT to_json(bool_or({is_restored} IS NOT TRUE)) FROM pg_publication WHERE {is_ours}")).await
}

/// SQL for whether a row of `pg_publication` is one that a decoder has made.
pub(crate) fn is_marked_in_sql() -> String {
    format!("(starts_with(obj_description(pg_publication.oid, 'pg_publication'), {}) IS TRUE)", escape_literal(COMMENT))
}

/// SQL for whether a row of `pg_publication` is one that a decoder of this slot has made.
pub(crate) fn is_ours_in_sql(source: &Source) -> String {
    format!("({} AND {})", publication_names::is_of_slot_in_sql(source), is_marked_in_sql())
}

/// SQL to follow a select list. It has one row if the publication of this name is marked.
fn from_marked(name: &str) -> String {
    format!("FROM pg_publication WHERE pubname = {} AND {}", escape_literal(name), is_marked_in_sql())
}

async fn is_marked(sql: &mut Connection, name: &str) -> Result<bool> {
    sql.ask(&format!("SELECT to_json(EXISTS (SELECT {}))", from_marked(name))).await
}

/// Finds out what ours is called. The stream was last read through `known`, or that is zero.
pub(crate) async fn recall(sql: &mut Connection, source: &Source, known: Oid) -> Result<()> {
    publication_names::recall(sql, source, known, &is_ours_in_sql(source)).await?;
    if known == 0 {
        let restored = restored(sql, source).await?;
        source.seen.publication.lock().take_if(|name| restored.contains(name));
    }
    Ok(())
}

/// Drops the one that has been [recalled](recall), or else all of ours, and returns their names. Those that are [restored] go
/// only `for_good`. It waits for a migration that has dropped one of their tables, but holds nothing meanwhile.
pub(crate) async fn drop_ours(sql: &mut Connection, source: &Source, for_good: bool) -> Result<Vec<String>> {
    let (mut names, recalled) = (ours(sql, source).await?, source.seen.publication.lock().clone());
    names.retain(|name| recalled.as_ref().is_none_or(|recalled| name == recalled));
    names.retain(|name| !source.is_given_publication() || *name != source.publication());
    if recalled.is_none() && !for_good {
        let restored = restored(sql, source).await?;
        for name in names.extract_if(.., |name| restored.contains(name)) {
            warn!("the publication {name} has come from a dump, and is left; once that is restored, you may drop it");
        }
    }
    for name in &names {
        let guard = format!("{BRIEFLY}; SELECT 1 / count(*) {}", from_marked(name));
        let (ddl, mut pause) = (format!("DROP PUBLICATION {}", escape_identifier(name)), PAUSE_MIN);
        while is_marked(sql, name).await? {
            match event_triggers::attempt(sql, &guard, &ddl, "").await? {
                None => break,
                Some(refusal) if is_passing(&refusal) => tokio::time::sleep(pause).await,
                Some(refusal) => return Err(interruption(refusal)),
            }
            pause = (pause * 3 / 2).min(PAUSE_MAX);
        }
    }
    Ok(names)
}

/// For one that has just been made, or for flags that have changed since.
pub(crate) async fn renew_comment(sql: &mut Connection, source: &Source) -> Result<()> {
    if !source.owns_publication() {
        return Ok(());
    }
    let oid = oid(sql, source).await?;
    let (name, comment) = (source.publication(), whole_comment(sql, source, Some(oid)).await?);
    let outdated = format!("{} AND obj_description(oid, 'pg_publication') <> {comment}", from_marked(&name));
    if !sql.ask::<bool>(&format!("SELECT to_json(EXISTS (SELECT {outdated}))")).await? {
        return Ok(());
    }
    let ddl = format!("COMMENT ON PUBLICATION {} IS {comment}", escape_identifier(&name));
    event_triggers::attempt(sql, "", &ddl, "").await?.map_or(Ok(()), |refusal| Err(interruption(refusal)))
}

/// Zero if there is no such publication.
pub(crate) async fn oid(sql: &mut Connection, source: &Source) -> Result<Oid> {
    let name = escape_literal(&source.publication());
    let oid = sql.ask::<Option<Oid>>(&format!("SELECT oid FROM pg_publication WHERE pubname = {name}")).await?;
    Ok(oid.unwrap_or(0))
}

/// Fails if an event trigger would refuse to let us make a publication and alter it. All that it tries is rolled back.
pub(crate) async fn rehearse(sql: &mut Connection, source: &Source) -> Result<()> {
    if !source.owns_publication() || !ours(sql, source).await?.is_empty() {
        return Ok(());
    }
    let name = escape_identifier(&publication_names::new_name(sql, source).await?);
    let ddl = format!(
        "CREATE PUBLICATION {name}; COMMENT ON PUBLICATION {name} IS {};
         ALTER PUBLICATION {name} SET (publish_via_partition_root = false)",
        escape_literal(COMMENT)
    );
    event_triggers::attempt(sql, BRIEFLY, &ddl, "ROLLBACK")
        .await?
        .filter(|refusal| !is_passing(refusal))
        .map_or(Ok(()), |refusal| Err(interruption(refusal)))
}

/// Any table that is locked just now is left for [`maintain`] to add.
pub(crate) async fn create(sql: &mut Connection, source: &Source, tables: &BTreeMap<Oid, TableSchema>) -> Result<()> {
    if source.owns_publication() {
        publication_names::choose(sql, source).await?;
        let (name, comment) = (escape_identifier(&source.publication()), whole_comment(sql, source, None).await?);
        // From 18, the source refuses to update a published table with `REPLICA IDENTITY FULL` unless it may send its
        // generated columns.
        let sends_generated = sql.ask("SELECT to_json(current_setting('server_version_num')::int >= 180000)").await?;
        let options = if sends_generated { "WITH (publish_generated_columns = stored)" } else { "" };
        let ddl = format!("CREATE PUBLICATION {name} {options}; COMMENT ON PUBLICATION {name} IS {comment}");
        if let Some(refusal) = event_triggers::attempt(sql, "", &ddl, "").await? {
            return Err(interruption(refusal));
        }
        renew_comment(sql, source).await?;
        for alteration in alterations(&source.publication(), &[], tables, sql.spelling().await?) {
            alter(sql, &alteration).await?;
        }
    }
    Ok(())
}

/// Publishes each table that can be followed, and withdraws each that no longer can. `unpublished` is told of those that the
/// source refuses, or that stay locked.
pub(crate) async fn maintain(
    source: &Source,
    tables: watch::Receiver<BTreeMap<Oid, TableSchema>>,
    unpublished: &Mutex<BTreeMap<Oid, Rows>>,
) -> Result<Infallible> {
    tokio::select! {
        never = identities::maintain(source, tables.clone()) => match never {},
        ended = keep_up(source, tables, unpublished) => ended,
    }
}

async fn keep_up(
    source: &Source,
    mut tables: watch::Receiver<BTreeMap<Oid, TableSchema>>,
    unpublished: &Mutex<BTreeMap<Oid, Rows>>,
) -> Result<Infallible> {
    if !source.owns_publication() {
        return std::future::pending().await;
    }
    let (sql, evictions) = (Connection::for_sql(&source.server).await?, Evictions::default());
    let mut upkeep = Upkeep { source, sql, unpublished, evictions, locked_since: BTreeMap::new() };
    let (mut reopener, mut pause) = (Reopener::new(&source.server), PAUSE_MIN);
    loop {
        tables.mark_unchanged();
        // A round begins by asking what is listed, so it does not matter how far a lost one got.
        let is_done = match upkeep.round(&tables).await {
            Ok(Round::Done) => true,
            Ok(Round::Unfinished) => false,
            Ok(Round::Disowned) => {
                return Err(Interruption::Reconnect("its publication is no longer Freshet's".into()));
            }
            Err(why) => {
                upkeep.sql.reopen(&mut reopener, why).await?;
                continue;
            }
        };
        reopener.note_progress();
        tokio::select! {
            Ok(()) = tables.changed() => pause = PAUSE_MIN,
            Some(()) = upkeep.evictions.ended() => pause = PAUSE_MIN,
            () = tokio::time::sleep(pause), if !is_done => pause = (pause * 3 / 2).min(PAUSE_MAX),
            else => std::future::pending().await,
        }
    }
}

/// What [`maintain`] keeps from one round to the next.
struct Upkeep<'a> {
    source: &'a Source,
    sql: Connection,
    unpublished: &'a Mutex<BTreeMap<Oid, Rows>>,
    evictions: Evictions,
    /// The tables that every round since then has found locked.
    locked_since: BTreeMap<Oid, Instant>,
}

/// How one try at all the alterations has ended.
enum Round {
    Done,
    Unfinished,
    /// The publication has lost our comment.
    Disowned,
}

impl Upkeep<'_> {
    async fn round(&mut self, tables: &watch::Receiver<BTreeMap<Oid, TableSchema>>) -> Result<Round> {
        let (name, sql) = (self.source.publication(), &mut self.sql);
        let (listed, spelling) = (listed(sql, &is_ours_in_sql(self.source)).await?, sql.spelling().await?);
        let alterations = alterations(&name, &listed, &tables.borrow(), spelling);
        let (mut is_done, mut locked) = (true, Vec::new());
        for alteration in alterations {
            if !alteration.is_withdrawal && self.source.seen.has_timescaledb.load(Relaxed) {
                let must_wait = hypertables::may_become_one(sql, alteration.table, BRIEFLY).await?;
                if must_wait == Some(true) {
                    let obstacle = hypertables::obstacle(&name, &alteration.name);
                    self.unpublished.lock().insert(alteration.table, Rows::Unfit(obstacle));
                }
                if must_wait != Some(false) {
                    is_done = false;
                    locked.extend(must_wait.is_none().then_some(alteration));
                    continue;
                }
            }
            let Some(refusal) = alter(sql, &alteration).await? else { continue };
            is_done = false;
            if LOCKED.contains(&&*refusal.code) {
                locked.push(alteration);
            } else if refusal.is_in_function {
                self.unpublished.lock().insert(alteration.table, Rows::Unfit(obstacle(&refusal)));
            }
        }
        self.meet_lock_holders(locked).await?;
        Ok(match is_done {
            true => Round::Done,
            false if is_marked(&mut self.sql, &name).await? => Round::Unfinished,
            false => Round::Disowned,
        })
    }

    /// Has autovacuum give way, and says of a table that stays locked who holds it.
    async fn meet_lock_holders(&mut self, mut locked: Vec<Alteration>) -> Result<()> {
        let since = |table| self.locked_since.get(&table).copied().unwrap_or_else(Instant::now);
        self.locked_since = locked.iter().map(|it| (it.table, since(it.table))).collect();
        locked.retain(|it| self.locked_since[&it.table].elapsed() >= LOCK_NOTABLE);
        if locked.is_empty() {
            return Ok(());
        }
        let holders = Holder::of(&mut self.sql, locked.iter().map(|it| it.table)).await?;
        for Alteration { table, name, .. } in locked {
            let Some(holder) = holders.get(&table) else { continue };
            if holder.is_autovacuum {
                self.evictions.start(self.source, table, &name);
            }
            self.unpublished.lock().insert(table, Rows::Stale(holder.reason()));
        }
        Ok(())
    }
}

/// A publication's name, and the oid and name of a table that it lists.
type Listing = (String, Oid, String);

/// `which` is SQL for a row of `pg_publication`.
async fn listed(sql: &mut Connection, which: &str) -> Result<Vec<Listing>> {
    sql.ask_names(&format!(
        "SELECT coalesce(json_agg(json_build_array(pubname, prrelid::int8, prrelid::regclass)), '[]')
         FROM (SELECT oid, pubname FROM pg_publication WHERE {which} OFFSET 0) AS ours JOIN pg_publication_rel ON prpubid = ours.oid"
    ))
    .await
}

struct Alteration {
    table: Oid,
    /// The table's, as SQL spells it.
    name: String,
    is_withdrawal: bool,
    ddl: String,
    /// Once both are locked, this undoes the change if the table is not what it was when it was read, or the publication
    /// is not ours.
    guard: String,
}

/// Withdrawals come first, since the source may be refusing updates until they are done.
fn alterations(
    ours: &str,
    listed: &[Listing],
    tables: &BTreeMap<Oid, TableSchema>,
    spelling: Spelling,
) -> Vec<Alteration> {
    let alteration = |publication: &str, verb: &str, table: Oid, name: &str, condition: &str| Alteration {
        table,
        name: name.into(),
        is_withdrawal: verb == "DROP",
        ddl: format!("ALTER PUBLICATION {} {verb} TABLE ONLY {name}", escape_identifier(publication)),
        guard: format!(
            "SELECT 1 / count(*) FROM pg_class WHERE oid = {table} AND oid = {}::regclass AND {condition} \
             AND EXISTS (SELECT {})",
            spelling.literal(name),
            from_marked(publication)
        ),
    };
    let (kept, unwanted): (Vec<_>, Vec<_>) = (listed.iter())
        .partition(|(within, oid, _)| within == ours && tables.get(oid).is_some_and(|table| is_wanted(table, tables)));
    let withdrawals = unwanted.iter().map(|(within, oid, name)| alteration(within, "DROP", *oid, name, "true"));
    let kept: BTreeSet<Oid> = kept.iter().map(|&&(_, oid, _)| oid).collect();
    let additions = tables.values().filter(|table| table.is_owned && !kept.contains(&table.oid));
    let additions = additions.filter(|table| is_wanted(table, tables));
    let additions = additions.map(|table| alteration(ours, "ADD", table.oid, &sql_name(table), HAS_IDENTITY));
    withdrawals.chain(additions).collect()
}

fn is_wanted(table: &TableSchema, tables: &BTreeMap<Oid, TableSchema>) -> bool {
    let is_wanted = |(child, _): &(Oid, _)| tables.get(child).is_some_and(|child| is_wanted(child, tables));
    table.obstacle.is_none()
        && !table.is_materialized_view
        && (table.file.is_some() || !table.key.is_empty() && table.children.iter().all(is_wanted))
}

async fn alter(sql: &mut Connection, alteration: &Alteration) -> Result<Option<Refusal>> {
    let Alteration { table, is_withdrawal, ddl, guard, .. } = alteration;
    let spelling = sql.spelling().await?;
    let refusal = match is_withdrawal {
        true => event_triggers::insist(sql, BRIEFLY, &spelling.statements(ddl), guard, *table).await?,
        false => event_triggers::attempt(sql, BRIEFLY, ddl, guard).await?,
    };
    let refusal = refusal.map(|refusal| spelling.refusal(ddl, refusal));
    Ok(refusal.inspect(|refusal| match is_passing(refusal) {
        true => debug!("the publication must wait: {}", refusal.message),
        false => warn!("cannot run {ddl}: {}", refusal.message),
    }))
}

fn is_passing(refusal: &Refusal) -> bool {
    LOCKED.contains(&&*refusal.code) || !refusal.is_in_function && CHANGED.contains(&&*refusal.code)
}

fn obstacle(refusal: &Refusal) -> Obstacle {
    let reason = format!("an event trigger refuses a change of the publication ({})", refusal.message);
    Obstacle { reason, remedy: event_triggers::REMEDY.into() }
}

fn interruption(refusal: Refusal) -> Interruption {
    let Obstacle { reason, remedy } = obstacle(&refusal);
    if refusal.is_in_function { Interruption::Setup(format!("{reason}: {remedy}")) } else { refusal.into() }
}
