//! The slot. With [the publication](crate::publication), it is all that the decoder keeps on the source.
//!
//! To read the physical WAL it is a physical slot. That is confirmed up to the first change of the oldest open
//! transaction, since the source keeps nothing else for it.

pub(crate) mod claim;
pub(crate) mod flag_notes;
pub(crate) mod former_databases;
pub(crate) mod former_servers;
pub(crate) mod leftovers;
pub(crate) mod ownership;
pub(crate) mod position_limit;
pub(crate) mod slot_names;
pub(crate) mod standby_slots;
pub(crate) mod traces;
pub(crate) mod wal_limit;

use std::convert::Infallible;
use std::time::Duration;

use freshet_translate::SourceSnapshot;
use freshet_types::{DatabaseId, Lsn, Malformed};
use postgres_protocol::escape::{escape_identifier, escape_literal};
use xxhash_rust::xxh3::xxh3_64;

use crate::catalog::SNAPSHOT;
use crate::connection::reopening::Reopener;
use crate::connection::{Connection, hosts, in_time, wal};
use crate::walsender::{Sender, login_caches, long_defaults};
use crate::{FrontEnd, Interruption, Result, Source, publication};
pub(crate) use claim::SILENCE_BEFORE_TAKEOVER;
use leftovers::Leftovers;
use ownership::Witness;
use slot_names::is_orphan_in_sql;
pub(crate) use slot_names::name_in_sql;

/// Each waits for all open transactions.
const EXPORTS_MAX: u32 = 2;
const COMMIT_PAUSE: Duration = Duration::from_millis(20);
/// The SQLSTATE of "initial slot snapshot too large".
const SERIALIZATION_FAILURE: &str = "40001";

/// SQL for how far a slot of either kind has been confirmed.
const CONFIRMED: &str = "CASE slot_type WHEN 'physical' THEN restart_lsn ELSE confirmed_flush_lsn END";

/// The sole right to make, use and drop the slot, for as long as its connection lasts. The server's own
/// guard does not cover the times when the slot is idle.
pub(crate) struct Slot<'a> {
    pub(crate) source: &'a Source,
    pub connection: Connection,
    pub database: DatabaseId,
    pub timeline: u32,
    /// The server's process for that connection. Zero if it is [unclaimed](Slot::unclaimed).
    pub holder: u32,
}

impl<'a> Slot<'a> {
    pub async fn claim(source: &'a Source) -> Result<Slot<'a>> {
        let mut connection = Connection::for_replication(&source.server).await?;
        let holder = claim::take(&mut connection, source).await?;
        let (database, timeline) = identify(&mut connection, source).await?;
        Ok(Slot { source, connection, database, timeline, holder })
    }

    /// For when no sender is free. It serves only to drop the slot, and is `None` if a decoder has claimed that.
    pub async fn unclaimed(source: &'a Source) -> Result<Option<Slot<'a>>> {
        let mut connection = Connection::for_sql(&source.server).await?;
        let (database, timeline) = identify_by_sql(&mut connection, source).await?;
        let is_free = !claim::is_taken(&mut connection, source).await?;
        Ok(is_free.then_some(Slot { source, connection, database, timeline, holder: 0 }))
    }

    /// Has the server end this connection soon after we fall silent, unless the URL's `options` say otherwise.
    pub async fn make_way_when_silent(&mut self) -> Result<()> {
        let seconds = SILENCE_BEFORE_TAKEOVER.as_secs();
        let set = format!(
            "SELECT set_config(name, value, false) FROM pg_settings
             JOIN (VALUES ('wal_sender_timeout', '{seconds}s'), ('tcp_keepalives_idle', '1'),
                          ('tcp_keepalives_interval', '1'), ('tcp_keepalives_count', '{seconds}'))
                 AS wanted (name, value) USING (name)
             WHERE source <> 'client' OR name <> 'wal_sender_timeout'"
        );
        self.connection.execute(&set).await.map(drop)
    }

    /// `None` if there is no slot yet.
    pub async fn confirmed(&mut self) -> Result<Option<Lsn>> {
        let is_named = slot_names::is_named_in_sql(self.source, self.source.front_end());
        let query = format!("SELECT to_json({CONFIRMED}) FROM pg_replication_slots WHERE {is_named}");
        Ok(self.connection.ask::<Option<String>>(&query).await?.map(|lsn| lsn.parse()).transpose()?)
    }

    /// Fails if this server is on an earlier timeline than one that we have followed or seen. It must not be copied
    /// either: it is most likely an old primary, which does not know that it has been replaced.
    pub fn check_is_not_replaced(&self, followed: u32) -> Result<()> {
        let latest = self.source.seen.note_timeline(Some(followed.max(self.timeline)));
        match latest == self.timeline {
            true => Ok(()),
            false => Err(Interruption::Reconnect(format!(
                "it is on timeline {}, which timeline {latest} has replaced; give --source that server, or {}",
                self.timeline,
                hosts::WAY_BACK
            ))),
        }
    }

    pub fn reads_wal(&self) -> bool {
        self.source.reads_wal()
    }

    /// Fails if the slot has come through a change of timeline on a server that cannot vouch for it. Before 16, a standby
    /// neither guards a logical slot nor gives it up, whatever its primary leaves out of the WAL or vacuums away.
    pub async fn check_outlasts_a_switch(&mut self) -> Result<()> {
        let is_guarded = "SELECT to_json(current_setting('server_version_num')::int >= 160000)";
        match self.source.reads_wal() || self.connection.ask(is_guarded).await? {
            true => Ok(()),
            false => {
                Err(Interruption::Recopy("it has failed over, which no slot outlasts before PostgreSQL 16".into()))
            }
        }
    }

    /// Fails unless the slot can still send every commit after `passed`. If it had been confirmed further, it
    /// would go on from there without a word. Returns how far it has been.
    pub async fn check_reaches(&mut self, passed: Lsn) -> Result<Lsn> {
        let query = format!(
            "SELECT json_build_array({CONFIRMED}, CASE
                 WHEN wal_status = 'lost' OR to_json(slot) ->> 'invalidation_reason' IS NOT NULL
                     THEN 'the source has given up the WAL that our slot held'
                 WHEN coalesce({CONFIRMED} > '{passed}', true)
                     THEN 'the slot has gone past what this decoder holds'
                 ELSE '' END)
             FROM pg_replication_slots AS slot WHERE {}",
            slot_names::is_named_in_sql(self.source, self.source.front_end())
        );
        match self.connection.ask::<Option<(Option<String>, String)>>(&query).await? {
            Some((Some(confirmed), problem)) if problem.is_empty() => Ok(confirmed.parse()?),
            Some((_, problem)) => Err(Interruption::Recopy(problem)),
            None => Err(Interruption::Recopy("the slot is gone".into())),
        }
    }

    /// Drops the slots of either front end on every host, and the publication, as far as they [are ours](ownership).
    /// Returns what there was to drop.
    pub async fn clear(&mut self, witness: Witness) -> Result<Vec<String>> {
        self.clear_with(witness, Some(FrontEnd::Wal)).await
    }

    /// With `None`, this host keeps its physical slot.
    pub(crate) async fn clear_with(&mut self, witness: Witness, physical: Option<FrontEnd>) -> Result<Vec<String>> {
        let has_logical = ownership::is_ours(&mut self.connection, self.source, witness).await?;
        let mut dropped = Vec::new();
        for front_end in has_logical.then_some(FrontEnd::Pgoutput).into_iter().chain(physical) {
            let drop_slot = format!(
                "SELECT slot_name, pg_drop_replication_slot(slot_name) FROM pg_replication_slots
                 WHERE {} AND database IS NOT DISTINCT FROM {}",
                slot_names::is_named_in_sql(self.source, front_end),
                if front_end == FrontEnd::Wal { "NULL" } else { "current_database()" }
            );
            dropped.extend(self.connection.execute(&drop_slot).await?.first().map(|name| format!("slot {name}")));
        }
        let drop_orphans = format!(
            "{}; SELECT to_json(ARRAY(SELECT concat('slot ', slot_name, pg_drop_replication_slot(slot_name))
                                  FROM pg_replication_slots WHERE {}))",
            flag_notes::drop_in_sql(self.source, &physical.is_some().to_string()),
            is_orphan_in_sql(self.source)
        );
        dropped.extend(self.connection.ask::<Vec<String>>(&drop_orphans).await?);
        let leftovers = match self.holder {
            0 => Leftovers::default(),
            _ => Leftovers::of(self.source, &mut self.connection, has_logical).await?,
        };
        let (standbys, left) = tokio::join!(standby_slots::drop_all(self.source), leftovers.drop_all());
        dropped.extend(left.into_iter().map(|(host, name)| format!("slot {name} on {host}")));
        dropped.extend(standbys.into_iter().map(|standby| format!("the slot on {standby}")));
        let publications =
            publication::drop_ours(&mut self.connection, self.source, witness == Witness::Person).await?;
        dropped.extend(publications.iter().map(|name| format!("publication {name}")));
        Ok(dropped)
    }

    /// Returns where it starts. A logical slot waits for every transaction that is open on the source.
    pub async fn create(&mut self) -> Result<Lsn> {
        if !self.source.reads_wal() {
            let name = escape_identifier(&self.source.slot);
            return Ok(create_slot(&mut self.connection, self.source, &name, Purpose::Stream).await?.0);
        }
        let physical = name_in_sql(self.source, FrontEnd::Wal);
        self.connection.execute(&format!("SELECT pg_create_physical_replication_slot({physical}, true)")).await?;
        // It begins at the last checkpoint, which may be further back than it is allowed to hold.
        let now = wal::inserted(&mut self.connection).await?;
        // It moves no further than the WAL is flushed, which might be in the middle of a record.
        wal::push(&mut self.connection, 0).await?;
        let advance = format!("SELECT pg_replication_slot_advance({physical}, '{now}')");
        self.connection.attempt(&advance, |_, _| Ok(())).await?;
        Ok(now)
    }

    /// Makes a logical slot, and drops it. Returns where that would have started.
    pub async fn wait_for_open_transactions(&mut self) -> Result<Lsn> {
        let name = format!("freshet_copy_{}", self.holder);
        let (start, _) = create_slot(&mut self.connection, self.source, &name, Purpose::Wait).await?;
        self.connection.execute(&format!("SELECT pg_drop_replication_slot('{name}')")).await.map(|_| start)
    }

    /// Opens another connection, for WAL that the slot holds. Once the result is awaited, it begins to send
    /// at the start of the page that `from` is in.
    pub async fn open_beside(&self, from: Lsn) -> Result<impl Future<Output = Result<Sender>> + use<>> {
        let connection = Connection::for_replication(&self.source.server).await?;
        Ok(in_time(Sender::physical(connection, "", self.timeline, from)))
    }

    /// The connection goes on to carry the physical WAL, from the start of the page that `from` is in.
    pub async fn start_physical(mut self, from: Lsn) -> Result<Sender> {
        let physical = name_in_sql(self.source, FrontEnd::Wal);
        let name: String = self.connection.ask(&format!("SELECT to_json({physical})")).await?;
        let is_standby: bool = self.connection.ask("SELECT to_json(pg_is_in_recovery())").await?;
        let mut sender =
            Sender::physical(self.connection, &format!("SLOT {}", escape_identifier(&name)), self.timeline, from)
                .await?;
        if is_standby {
            let server = &self.source.server;
            sender.replay = Some(Connection::for_sql(server).await?.repeat_if_lost(Reopener::new(server)));
        }
        Ok(sender)
    }

    /// The connection goes on to carry every transaction that commits at `from` or later, unless the slot
    /// has been confirmed past it.
    pub async fn start(mut self, from: Lsn, streams: bool) -> Result<Sender> {
        let publication = escape_identifier(&self.source.publication()).replace('\'', "''");
        let start = format!(
            "START_REPLICATION SLOT {} LOGICAL {from} \
             (proto_version '2', streaming '{streams}', publication_names '{publication}')",
            escape_identifier(&self.source.slot)
        );
        login_caches::empty(&mut self.connection, self.source).await?;
        if streams {
            long_defaults::load(&mut self.connection, self.source).await?;
        }
        self.connection.take_over_conversion().await?;
        Sender::logical(self.connection, start).await
    }
}

/// The source as of one place in its WAL, for as long as this is kept.
pub(crate) struct SlotSnapshot {
    pub lsn: Lsn,
    pub snapshot: String,
    /// At the host that has the snapshot.
    pub source: Source,
    _connection: Connection,
}

impl SlotSnapshot {
    /// Waits for every transaction that is open on the source. The slot that it needs goes with the connection.
    /// `None` if the source has rolled back too many savepoints to give one.
    pub async fn take(source: &Source) -> Result<Option<SlotSnapshot>> {
        let source = hosts::choose_host(source).await?;
        let mut connection = Connection::for_replication(&source.server).await?;
        let process: u32 = connection.ask("SELECT to_json(pg_backend_pid())").await?;
        let (lsn, snapshot) =
            create_slot(&mut connection, &source, &format!("freshet_verify_{process}"), Purpose::Snapshot).await?;
        let Some(snapshot) = snapshot else { return Ok(None) };
        // A standby decodes only what it has replayed, and so has marked.
        if connection.is_to_primary {
            await_commits_seen_by(&snapshot, &source).await?;
        }
        Ok(Some(SlotSnapshot { lsn, snapshot, source, _connection: connection }))
    }

    /// A snapshot with no slot, and the transactions that it sees. Its `lsn` is only beyond all their commits.
    pub async fn take_ordinary(source: &Source) -> Result<(SlotSnapshot, SourceSnapshot)> {
        let source = hosts::choose_host(source).await?;
        let mut sql = Connection::for_sql(&source.server).await?;
        // Whoever imports such a snapshot on a standby can damage its tables.
        if sql.ask("SELECT to_json(pg_is_in_recovery())").await? {
            let why = "a standby can give no snapshot beside so many savepoints; try at a quieter time";
            return Err(Interruption::Reconnect(why.into()));
        }
        let export = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
             SELECT json_build_array(pg_export_snapshot(), {SNAPSHOT}, {})",
            wal::INSERTED
        );
        let segment_bytes = wal::segment_bytes(&mut sql).await?;
        let (snapshot, seen, inserted): (String, SourceSnapshot, String) = sql.ask(&export).await?;
        let lsn = wal::end_of_last_record(inserted.parse()?, segment_bytes);
        Ok((SlotSnapshot { lsn, snapshot, source, _connection: sql }, seen))
    }
}

/// A slot's snapshot takes a transaction for ended once its commit is in the WAL, which is before `pg_xact` has it.
/// Whoever reads one of its rows in between marks that as aborted, for good. So this reads no row under the snapshot,
/// and returns once ordinary sessions see all that it does.
async fn await_commits_seen_by(snapshot: &str, source: &Source) -> Result<()> {
    let (mut sql, look) = (Connection::for_sql(&source.server).await?, format!("SELECT {SNAPSHOT}"));
    let import = format!(
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT {}",
        escape_literal(snapshot)
    );
    let exported: SourceSnapshot = sql.ask(&format!("{import}; {look}; ROLLBACK")).await?;
    // An ordinary snapshot reaches only as far as the latest transaction that has ended.
    wal::push(&mut sql, 0).await?;
    while !sql.ask::<SourceSnapshot>(&look).await?.sees_all_of(&exported) {
        tokio::time::sleep(COMMIT_PAUSE).await;
    }
    sql.close().await;
    Ok(())
}

/// Uses a slot that nobody reads, as during a copy, before `idle_replication_slot_timeout` of PostgreSQL 18 would have it
/// invalidated. `holder` is the process that has our claim, without which the slot may be a successor's.
pub(crate) async fn keep_in_use(sql: &mut Connection, source: &Source, holder: u32) -> Result<()> {
    // Moving it to where it is changes nothing. That counts as a use even if the statement times out.
    let advance = format!(
        "SET LOCAL statement_timeout = '500ms';
         SELECT pg_replication_slot_advance(slot_name, {CONFIRMED}) FROM pg_replication_slots
         WHERE slot_name = {} AND NOT active AND invalidation_reason IS NULL
             AND inactive_since < now() - nullif(current_setting('idle_replication_slot_timeout'), '0')::interval / 3
             AND EXISTS (SELECT FROM pg_stat_get_activity({holder}))",
        name_in_sql(source, source.front_end())
    );
    let outcome = in_time(sql.attempt(&advance, |_, _| Ok(()))).await;
    sql.settle(outcome).await.map(drop)
}

/// Which database a replication connection is to, and on which timeline.
pub(crate) async fn identify(connection: &mut Connection, source: &Source) -> Result<(DatabaseId, u32)> {
    let wal::Identity { system, timeline, database: name, .. } = wal::identify(connection).await?;
    Ok((database_id(source, system, &name), timeline))
}

/// The same for an ordinary connection. A standby tells there only a timeline that it has come to, and may have left.
pub(crate) async fn identify_by_sql(sql: &mut Connection, source: &Source) -> Result<(DatabaseId, u32)> {
    let fields = format!(
        "system_identifier, current_database(), coalesce({},
             (SELECT greatest(timeline_id, min_recovery_end_timeline) FROM pg_control_checkpoint(), pg_control_recovery()))",
        wal::PRIMARYS_TIMELINE
    );
    let (system, name, timeline): (i64, String, _) =
        sql.ask(&format!("SELECT json_build_array({fields}) FROM pg_control_system()")).await?;
    Ok((database_id(source, system as u64, &name), timeline))
}

/// Two slots give the same commits different positions, so their followers must refuse each other.
pub(crate) fn database_id(source: &Source, system: u64, database: &str) -> DatabaseId {
    DatabaseId(xxh3_64(format!("{system} {} {database}", source.slot).as_bytes()))
}

/// What a logical slot is made for. Only the stream's outlasts its connection.
#[derive(PartialEq)]
enum Purpose {
    Stream,
    Snapshot,
    Wait,
}

/// Where the server can, it keeps a copy of a lasting slot on its standbys, for a failover.
///
/// A snapshot lists each recent transaction and savepoint that has not committed, and has room for only as many as the
/// server has processes. If they keep being more, the slot is made without one.
async fn create_slot(
    connection: &mut Connection,
    source: &Source,
    name: &str,
    purpose: Purpose,
) -> Result<(Lsn, Option<String>)> {
    let (is_standby, version): (bool, u32) = connection
        .ask("SELECT json_build_array(pg_is_in_recovery(), current_setting('server_version_num')::int)")
        .await?;
    let bare = match purpose {
        Purpose::Stream if version >= 170_000 && !is_standby => "LOGICAL pgoutput (SNAPSHOT 'nothing', FAILOVER)",
        Purpose::Stream => "LOGICAL pgoutput NOEXPORT_SNAPSHOT",
        Purpose::Snapshot | Purpose::Wait => "TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT",
    };
    let create = async {
        let exporting = format!("CREATE_REPLICATION_SLOT {name} TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT");
        for _ in (0..EXPORTS_MAX).filter(|_| purpose == Purpose::Snapshot) {
            match connection.try_execute(&exporting).await? {
                Err(refusal) if refusal.code == SERIALIZATION_FAILURE => {}
                created => return Ok(created?),
            }
        }
        connection.execute(&format!("CREATE_REPLICATION_SLOT {name} {bare}")).await
    };
    let created = tokio::select! {
        created = create => created?,
        never = ask_primary_for_running_transactions(source), if is_standby => match never {},
    };
    let [_, start, snapshot, _] = fields(created)?;
    Ok((start.parse()?, Some(snapshot).filter(|name| !name.is_empty())))
}

/// A standby can make a slot only once its primary logs which transactions are running. A busy primary does so every
/// 15 seconds, so it is no failure if we cannot reach it, or lack the privilege.
async fn ask_primary_for_running_transactions(source: &Source) -> Infallible {
    let _ = async {
        let mut primary = hosts::connect_to_primary(&source.server).await?;
        while primary.execute("SELECT pg_log_standby_snapshot()").await.is_ok() && wal::push(&mut primary, 0).await? {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        Ok::<_, crate::Interruption>(())
    }
    .await;
    std::future::pending().await
}

/// Takes from the source all that a decoder has left there, and says what that was.
pub async fn remove(source: &Source) -> Result<Vec<String>> {
    // A decoder that has read the WAL has left any logical slot of that name alone, as a subscriber's.
    let has_read_wal = format!(
        "SELECT to_json(EXISTS (SELECT FROM pg_replication_slots WHERE {} AND restart_lsn IS NOT NULL))",
        slot_names::is_named_in_sql(source, FrontEnd::Wal)
    );
    let has_read_wal = Connection::for_sql(&source.server).await?.ask(&has_read_wal).await?;
    let source = &if has_read_wal && source.read.is_none() { source.reading(FrontEnd::Wal) } else { source.clone() };
    // First, since a second run could no longer tell which front end the decoder had.
    for other in hosts::others(&source.server) {
        if let Err(why) = Connection::for_sql(&other).await {
            return Err(Interruption::Setup(format!(
                "{other} may still have a slot, and does not answer ({why}), so nothing has been dropped; \
                 start it, or if it is gone for good, take it out of the URL"
            )));
        }
    }
    Slot::claim(source).await?.clear(Witness::Person).await
}

fn fields(row: Vec<String>) -> Result<[String; 4]> {
    Ok(row.try_into().map_err(|_| Malformed("a replication command's result has other columns"))?)
}
