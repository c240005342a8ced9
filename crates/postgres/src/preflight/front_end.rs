//! Chooses the front end for `--read auto`. The first of these that says anything decides:
//!
//! 1. the decoder's own stream, once it has had a copy, since a change would cost another;
//! 2. the slot or the publication that the source has under our name, as a partner or a lost disk has left it;
//! 3. the stream that the directory had before it was emptied;
//! 4. the source itself: the physical WAL, unless [something stands in its way](wal_obstacle).
//!
//! Invariant: an error that may pass chooses nothing. It ends the attempt, and the next one asks again.
//!
//! A choice is made before the slot is claimed, so a session [checks it](check_stands) once it has the slot and
//! the end of its partner's stream. Nothing is stored here: a choice lasts because a slot or a copy comes of it.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_pgwal::pages::Pages;
use freshet_translate::push_wal;
use freshet_translate::schema::TableSchema;
use tokio::time::Instant;

use super::{connection_problems, privileges, publication_problems, server_problems};
use crate::connection::{Connection, in_time, wal};
use crate::slot::{ownership, slot_names};
use crate::walsender::Sender;
use crate::{Choice, FrontEnd, Interruption, Result, Source, catalog, publication};

/// A look at the source reads its whole catalog, so the attempts that follow within this time use the same answer.
const LOOK_LASTS: Duration = Duration::from_secs(2);

/// Settles the front end of `source` and of all its clones, and returns the reason.
pub async fn choose_front_end(source: &Source) -> Result<Choice> {
    if let Some(front_end) = source.read {
        return Ok(Choice { front_end, reason: "--read says so".into() });
    }
    let mut sql = Connection::for_sql(&source.server).await?;
    let choice = choose(&mut sql, source).await;
    sql.close().await;
    choice.map_err(|why| privileges::with_remedy(why, source.server.user()))
}

/// The same source with a fixed front end, which no later choice changes.
pub(crate) async fn settle(sql: &mut Connection, source: &Source) -> Result<Source> {
    match source.read {
        Some(_) => Ok(source.clone()),
        None => Ok(source.reading(choose(sql, source).await?.front_end)),
    }
}

/// Fails if another decoder has made a slot or a stream of the other kind since `chosen` was.
pub(crate) async fn check_stands(sql: &mut Connection, source: &Source, chosen: FrontEnd) -> Result<()> {
    if source.read.is_none() && precedent(sql, source).await?.is_some_and(|it| it.front_end != chosen) {
        return Err(Interruption::Reconnect(format!("the other decoder has not been reading {chosen}")));
    }
    Ok(())
}

async fn choose(sql: &mut Connection, source: &Source) -> Result<Choice> {
    if let Some(choice) = precedent(sql, source).await? {
        return Ok(source.seen.front_end.lock().follow(choice));
    }
    let recent = {
        let known = source.seen.front_end.lock();
        known.choice.clone().filter(|_| known.looked_at.is_some_and(|at| at.elapsed() < LOOK_LASTS))
    };
    if let Some(choice) = recent {
        return Ok(choice);
    }
    let choice = match obstacle(sql, source).await? {
        Some(reason) => Choice { front_end: FrontEnd::Pgoutput, reason },
        None => Choice { front_end: FrontEnd::Wal, reason: "the server and the link allow it".into() },
    };
    let mut known = source.seen.front_end.lock();
    (known.choice, known.looked_at) = (Some(choice.clone()), Some(Instant::now()));
    Ok(choice)
}

/// The front end that this cluster has been using, if anything shows that.
async fn precedent(sql: &mut Connection, source: &Source) -> Result<Option<Choice>> {
    if let Some(front_end) = source.seen.front_end.lock().of_stream {
        return Ok(Some(Choice::kept(front_end)));
    }
    // A physical slot that has never kept any WAL is only a trace, which either front end leaves.
    let query = format!(
        "SELECT json_build_array(
             EXISTS (SELECT FROM pg_replication_slots WHERE {} AND wal_status IS NOT NULL),
             EXISTS (SELECT FROM pg_replication_slots WHERE {}) OR EXISTS (SELECT FROM pg_publication WHERE {}))",
        slot_names::is_named_in_sql(source, FrontEnd::Wal),
        ownership::is_named_in_sql(source),
        publication::is_ours_in_sql(source)
    );
    let front_end = match sql.ask(&query).await? {
        (true, _) => FrontEnd::Wal,
        (false, true) => FrontEnd::Pgoutput,
        (false, false) => return Ok(source.seen.front_end.lock().of_emptied_stream.map(Choice::kept)),
    };
    Ok(Some(Choice { front_end, reason: format!("the slot {} has been made for that", source.slot) }))
}

/// Why a new cluster with `--read auto` would not read this source's physical WAL. `None` if it would.
pub async fn wal_obstacle(source: &Source) -> Result<Option<String>> {
    obstacle(&mut Connection::for_sql(&source.server).await?, source).await
}

async fn obstacle(sql: &mut Connection, source: &Source) -> Result<Option<String>> {
    let [with_wal, with_pgoutput] = [FrontEnd::Wal, FrontEnd::Pgoutput].map(|it| source.reading(it));
    if !is_link_trusted(sql, source).await {
        return Ok(Some(
            "the physical WAL has every database's rows, and the link is neither local nor verified: \
             give sslmode=verify-full"
                .into(),
        ));
    }
    // What both lack is no reason for either. A person must mend it, and then the choice is made again.
    let lacked_anyway = privileges::lacking(sql, &with_pgoutput).await?;
    let lacked = privileges::lacking(sql, &with_wal).await?;
    if let Some(lacked) = lacked.iter().find(|it| !lacked_anyway.contains(it)) {
        return Ok(Some(format!("for the physical WAL {lacked}")));
    }
    if let Some(problem) = super::wal_problems(sql).await?.first() {
        let problem = problem.trim_end_matches(": use --read pgoutput");
        return Ok(Some(format!("the server's physical WAL cannot be read: {problem}")));
    }
    if !has_two_slots(sql, source).await? {
        return Ok(Some("the physical WAL takes a second slot for a moment: raise max_replication_slots".into()));
    }
    if !lacked.is_empty() || !server_problems(sql, &with_wal).await?.is_empty() {
        // Such a problem may be gone in a moment, so it must end this attempt. A check words it best.
        super::check(&with_wal).await?;
        return Err(Interruption::Reconnect("its settings have just changed".into()));
    }
    if let Some(refusal) = try_reading(sql, source).await? {
        return Ok(Some(format!("the server does not give its physical WAL ({refusal})")));
    }
    let Some(loss) = first_loss(sql, &with_wal, &with_pgoutput).await? else { return Ok(None) };
    let could_show_it = lacked_anyway.is_empty()
        && server_problems(sql, &with_pgoutput).await?.is_empty()
        && connection_problems(sql, &with_pgoutput).await?.is_empty()
        && publication_problems(sql, &with_pgoutput).await?.is_empty();
    Ok(could_show_it.then_some(loss))
}

/// A failover may lead to any host of the URL, so one that is local vouches only for itself.
async fn is_link_trusted(sql: &Connection, source: &Source) -> bool {
    let Some(mut link) = sql.link else { return false };
    for other in source.server.hosts().iter().filter(|other| !other.is_same_host(&source.server)) {
        link.is_local = link.is_local && other.look_up().await.iter().all(|it| it.ip().to_canonical().is_loopback());
    }
    link.is_local_or_verified()
}

/// Temporary slots do not count, since they will go.
async fn has_two_slots(sql: &mut Connection, source: &Source) -> Result<bool> {
    sql.ask(&format!(
        "SELECT to_json(count(*) + 2 <= current_setting('max_replication_slots')::int)
         FROM pg_replication_slots WHERE NOT (temporary OR {} OR {})",
        slot_names::is_named_in_sql(source, FrontEnd::Wal),
        slot_names::is_orphan_in_sql(source)
    ))
    .await
}

/// Makes a physical slot for an instant, and reads one record. No catalog shows whether a managed service allows
/// either, or whether the WAL is encrypted or of another byte order. Returns the refusal, if it is one that lasts.
async fn try_reading(sql: &mut Connection, source: &Source) -> Result<Option<String>> {
    const MAKE_A_SLOT: &str = "SELECT pg_drop_replication_slot(slot_name)
        FROM pg_create_physical_replication_slot('freshet_trial_' || pg_backend_pid(), false, true)";
    let mut replication = Connection::for_replication(&source.server).await?;
    let timeline = in_time(wal::identify(&mut replication)).await?.timeline;
    let (format, mut from) = (wal::format(sql).await?, wal::inserted(sql).await?);
    if !in_time(wal::push(sql, 0)).await? {
        // A standby can write no record, but it keeps that of its last checkpoint.
        from = sql.ask::<String>("SELECT to_json(checkpoint_lsn) FROM pg_control_checkpoint()").await?.parse()?;
    }
    let trial = async {
        replication.execute(MAKE_A_SLOT).await?;
        let mut sender = Sender::physical(replication, "", timeline, from).await?;
        let mut pages = Pages::new(format.version, format.segment_bytes, from);
        while let Some(message) = sender.next_message().await? {
            let record = push_wal(&mut pages, message).map_err(Into::into).and_then(|()| pages.next_record());
            if let Some(outcome) = record.transpose().map(|it| it.err().map(|why| why.to_string())) {
                sender.close().await;
                return Ok(outcome);
            }
        }
        Err(Interruption::Reconnect("it has removed its latest WAL".into()))
    };
    match in_time(trial).await {
        Err(Interruption::Setup(refusal) | Interruption::ServerBug(refusal)) => Ok(Some(refusal)),
        Err(why) => Err(Interruption::Reconnect(format!(
            "cannot tell whether it gives its physical WAL ({why}); if that lasts, give --read pgoutput"
        ))),
        read => read,
    }
}

/// A table or a column that replicas would have with `pgoutput`, and not with the physical WAL.
async fn first_loss(sql: &mut Connection, with_wal: &Source, with_pgoutput: &Source) -> Result<Option<String>> {
    let loss = |table: TableSchema| {
        let (oid, name) = (table.oid, table.name());
        if let Some(obstacle) = &table.obstacle {
            return Some((oid, format!("the physical WAL would set more tables aside: {name} ({})", obstacle.reason)));
        }
        let (column, ty) = table.columns.iter().find_map(|it| Some((&it.name, it.unreadable_type.as_ref()?)))?;
        Some((oid, format!("the column {name}.{column} cannot be read from the physical WAL, for its type {ty}")))
    };
    let mut losses: BTreeMap<_, _> =
        catalog::schemas_over_any_link(sql, with_wal).await?.into_iter().filter_map(loss).collect();
    if losses.is_empty() {
        return Ok(None);
    }
    let others = catalog::schemas_over_any_link(sql, with_pgoutput).await?;
    Ok(others.iter().filter(|table| table.obstacle.is_none()).find_map(|table| losses.remove(&table.oid)))
}
