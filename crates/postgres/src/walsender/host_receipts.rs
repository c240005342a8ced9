//! Asks one host of the URL how much of the followed history it has received.
//!
//! A bare LSN is no receipt. A standby that is past a fork, or follows another primary, has high
//! places of a history that is not ours. So its word counts only while all of this holds:
//!
//! - It replays our timeline. An ordinary user learns that only from `IDENTIFY_SYSTEM`, which takes
//!   a WAL sender for a moment. That is asked again whenever the standby has another receiver.
//! - It has not been ahead of its primary, as after a restore of that on the same timeline, or has
//!   since replayed past that place. It cannot replay records that do not follow its own.

use freshet_net::sql_client::Server;
use freshet_types::Lsn;
use serde::Deserialize;

use crate::connection::{Connection, SERVER_START, in_time, wal};
use crate::{Interruption, Result, Source};

/// What a host has of the followed history.
pub(super) enum Receipt {
    /// It is a standby, and has so much on its disk.
    Through(Lsn),
    /// It is a primary that has not replaced ours, so no failover goes to it.
    NoStandby,
    /// Nothing that counts, for this reason.
    Nothing(String),
}

/// What a host says of itself. Places are in bytes.
#[derive(Clone, Deserialize, PartialEq)]
struct Report {
    start: String,
    /// `None` on a standby.
    timeline: Option<u32>,
    replayed: u64,
    received: u64,
    receiver: Option<u32>,
    slot: String,
}

/// A standby was ahead of its primary.
#[derive(Clone)]
pub(crate) struct Excess {
    standby_start: String,
    received: u64,
}

pub(super) struct HostReceipts<'a> {
    source: &'a Source,
    /// The one that the session follows.
    timeline: u32,
    pub host: Server,
    /// Kept only while the host answers.
    sql: Option<Connection>,
    /// The report after which its history was last looked into, and what spoke against that.
    examined: Option<(Report, Option<String>)>,
    /// The physical slot through which it streams, or nothing.
    pub slot: String,
    /// How many standbys and other tools the primary was sending to when this one was last examined.
    pub senders: Option<usize>,
}

/// SQL for the number of the server's WAL senders that are not ours.
pub(super) const OTHER_SENDERS: &str = "(SELECT count(*) FROM pg_stat_replication WHERE application_name <> 'freshet')";

impl<'a> HostReceipts<'a> {
    pub fn new(source: &'a Source, timeline: u32, host: Server) -> Self {
        HostReceipts { source, timeline, host, sql: None, examined: None, slot: String::new(), senders: None }
    }

    /// Fails if the host does not answer.
    pub async fn ask(&mut self) -> Result<Receipt> {
        // The receiver is read after the places, so they are never of a later one.
        let query = format!(
            "SELECT json_build_object(
                 'start', {SERVER_START}, 'timeline', {}, 'replayed', coalesce(pg_last_wal_replay_lsn() - '0/0', 0),
                 'received', coalesce(greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0', 0),
                 'receiver', (SELECT pid FROM pg_stat_wal_receiver), 'slot', current_setting('primary_slot_name'))",
            wal::PRIMARYS_TIMELINE
        );
        let report: Report = ask_through(&mut self.sql, &self.host, &query).await?;
        if self.source.seen.has_left(&self.host, &report.start) {
            self.sql = None;
        }
        self.slot.clone_from(&report.slot);
        match report.timeline {
            Some(later) if later > self.timeline => return Ok(Receipt::Nothing("has been promoted".into())),
            Some(_) => return Ok(Receipt::NoStandby),
            None => {}
        }
        let still_holds = |(then, doubt): &(Report, Option<String>)| {
            let has_same_receiver = (&then.start, then.receiver) == (&report.start, report.receiver);
            *then == report || doubt.is_none() && has_same_receiver && report.receiver.is_some()
        };
        if !self.examined.as_ref().is_some_and(still_holds) {
            match self.examine(&report).await {
                Ok(doubt) => self.examined = Some((report.clone(), doubt)),
                Err(why) => return Ok(Receipt::Nothing(format!("cannot show which history it has ({why})"))),
            }
        }
        let doubt = self.examined.as_ref().and_then(|(_, doubt)| doubt.clone());
        Ok(doubt.map_or(Receipt::Through(Lsn(report.received)), Receipt::Nothing))
    }

    /// What speaks against the standby's having received our history through the place in its `report`.
    async fn examine(&mut self, report: &Report) -> Result<Option<String>> {
        let mut replication = Connection::for_replication(&self.host.clone().pinned(report.start.clone())).await?;
        let identity = in_time(wal::identify(&mut replication)).await?;
        replication.close().await;
        if identity.timeline != self.timeline {
            return Ok(Some(format!("is on timeline {} and not on {}", identity.timeline, self.timeline)));
        }
        if identity.flushed.0 < report.received {
            return Err(Interruption::Reconnect("it is between two timelines".into()));
        }

        let mut own = Connection::for_sql(&self.source.server).await?;
        let flushed = "CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_flush_lsn() - '0/0' END";
        let (flushed, senders): (Option<u64>, _) =
            own.ask(&format!("SELECT json_build_array({flushed}, {OTHER_SENDERS})")).await?;
        own.close().await;
        self.senders = Some(senders);

        let (name, excesses) = (self.host.to_string(), &mut *self.source.seen.standbys_ahead.lock());
        if flushed.is_some_and(|flushed| flushed < report.received) {
            excesses.insert(name.clone(), Excess { standby_start: report.start.clone(), received: report.received });
        }
        let is_foreign = |excess: &Excess| excess.standby_start == report.start && report.replayed <= excess.received;
        Ok(excesses.get(&name).is_some_and(is_foreign).then(|| "has WAL that its primary lacks".into()))
    }
}

/// Logs in unless a connection has been `kept`, and keeps that only if the server answers.
pub(super) async fn ask_through<T: serde::de::DeserializeOwned>(
    kept: &mut Option<Connection>,
    server: &Server,
    query: &str,
) -> Result<T> {
    let mut sql = match kept.take() {
        Some(sql) => sql,
        None => Connection::for_sql(server).await?,
    };
    let answer = sql.ask(query).await?;
    *kept = Some(sql);
    Ok(answer)
}
