//! A server that stops being the primary keeps its slots, and nothing moves them on any more. Ours would hold all WAL
//! for ever, and from PostgreSQL 17 keep that server from syncing any slot.
//!
//! Invariant: the decoder leaves no slot behind on any host of the URL that answers. It takes none that another decoder
//! holds, that is synced from the primary, or that others have read on a standby since the last promotion.

use std::convert::Infallible;
use std::time::Duration;

use freshet_net::sql_client::Server;
use freshet_types::Lsn;
use futures::future::join_all;
use postgres_protocol::escape::escape_literal;
use tokio::time::{sleep, timeout};
use tracing::{debug, info};

use super::{claim, ownership, slot_names};
use crate::connection::{Connection, SERVER_START, hosts, wal};
use crate::{FrontEnd, Result, Source};

const PERIOD: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Leftovers {
    hosts: Vec<Server>,
    /// SQL for their rows of `pg_replication_slots`.
    rows: String,
    /// SQL for whether a decoder has claimed them.
    is_claimed: String,
}

impl Leftovers {
    /// `replication` is to the host that has been chosen. `with_logical` says that the logical slot is ours.
    pub async fn of(source: &Source, replication: &mut Connection, with_logical: bool) -> Result<Leftovers> {
        let hosts = hosts::rivals(&source.server);
        if hosts.is_empty() {
            return Ok(Leftovers::default());
        }
        // While the primary has a physical slot of ours, its standbys are meant to have one too.
        let kept = format!(
            "SELECT to_json(array_to_string(ARRAY(
                 SELECT slot_name::text FROM pg_replication_slots WHERE {} UNION SELECT {} WHERE {}), ','))",
            slot_names::is_named_in_sql(source, FrontEnd::Wal),
            slot_names::name_in_sql(source, FrontEnd::Wal),
            source.reads_wal()
        );
        let kept: String = replication.ask(&kept).await?;
        Ok(Leftovers { hosts, ..Leftovers::but_for(&kept, source, replication, with_logical, false).await? })
    }

    /// For [`Leftovers::clear`], on servers that are not in the URL. Nobody moves a standby's slot on there.
    /// `on_standbys` says that we have had our slot there while they were standbys, and so may have read it.
    pub async fn elsewhere(
        source: &Source,
        replication: &mut Connection,
        with_logical: bool,
        on_standbys: bool,
    ) -> Result<Leftovers> {
        let mut leftovers = Leftovers::but_for("", source, replication, with_logical, on_standbys).await?;
        // Such an address may lead to the very server that we follow.
        let own_start = escape_literal(source.server.pin().unwrap_or_default());
        leftovers.rows += &format!(" AND {SERVER_START} <> {own_start}");
        Ok(leftovers)
    }

    /// `kept` has the names of physical slots that standbys may have, between commas.
    async fn but_for(
        kept: &str,
        source: &Source,
        replication: &mut Connection,
        with_logical: bool,
        were_read: bool,
    ) -> Result<Self> {
        let wal::Identity { system, timeline, .. } = wal::identify(replication).await?;
        let promoted_at = wal::ancestors(&wal::history(replication, timeline).await?).last();
        let read_to = if were_read { Lsn::MAX } else { promoted_at.map_or(Lsn::ZERO, |(_, end)| end) };
        let logical = format!("{with_logical} AND {}", ownership::is_named_in_sql(source));
        let physical = slot_names::is_named_in_sql(source, FrontEnd::Wal);
        // While a standby is followed, nothing moves a slot on its own primary on either.
        let unfollowed = timeline + u32::from(source.server.wants_standby() || !replication.is_to_primary);
        let rows = format!(
            "FROM pg_replication_slots AS slot
             WHERE (SELECT system_identifier FROM pg_control_system()) = {system} AND CASE
                 WHEN NOT pg_is_in_recovery() THEN {own_timeline} < {unfollowed} AND ({logical} OR {physical} OR {orphan})
                 WHEN slot_type = 'physical' THEN {physical} AND slot_name <> ALL ('{{{kept}}}') OR {orphan}
                 ELSE {logical} AND confirmed_flush_lsn <= '{read_to}'
                     AND to_json(slot) ->> 'synced' IS DISTINCT FROM 'true' END",
            system = system as i64,
            own_timeline = wal::PRIMARYS_TIMELINE,
            orphan = slot_names::is_orphan_in_sql(source),
        );
        let is_claimed = format!("EXISTS (SELECT {})", claim::from_others(source));
        Ok(Leftovers { hosts: Vec::new(), rows, is_claimed })
    }

    /// Each slot's host and name.
    pub async fn list(&self) -> Vec<(Server, String)> {
        self.ask_all(&format!("SELECT to_json(ARRAY(SELECT slot_name {} AND NOT active))", self.rows)).await
    }

    /// Returns those that it has dropped.
    pub async fn drop_all(&self) -> Vec<(Server, String)> {
        self.ask_all(&self.dropping()).await
    }

    /// Returns whether none is left there. Our last sender may have yet to end.
    pub async fn clear(&self, host: &Server) -> Result<bool> {
        let mut sql = Connection::for_sql(host).await?;
        self.drop_on(host, &mut sql).await?;
        sql.ask(&format!("SELECT to_json(NOT EXISTS (SELECT {}))", self.rows)).await
    }

    async fn drop_on(&self, host: &Server, sql: &mut Connection) -> Result<()> {
        for name in sql.ask::<Vec<String>>(&self.dropping()).await? {
            info!("dropped the slot {name}, which had been left on {host}");
        }
        Ok(())
    }

    /// An old primary may return at any time.
    pub async fn keep_dropping(&self) -> Infallible {
        let tend = async |host: &Server| -> Result<Infallible> {
            let mut sql = Connection::for_sql(host).await?;
            loop {
                self.drop_on(host, &mut sql).await?;
                sleep(PERIOD).await;
            }
        };
        let persist = async |host: &Server| {
            loop {
                let Err(why) = tend(host).await;
                debug!("cannot look for slots on {host}: {why}");
                sleep(PERIOD).await;
            }
        };
        join_all(self.hosts.iter().map(persist)).await;
        std::future::pending().await
    }

    fn dropping(&self) -> String {
        let Leftovers { rows, is_claimed, .. } = self;
        format!(
            "WITH found AS MATERIALIZED (SELECT slot_name {rows} AND NOT active)
             SELECT to_json(ARRAY(SELECT concat(slot_name, pg_drop_replication_slot(slot_name)) FROM found
                                  WHERE NOT {is_claimed}))"
        )
    }

    async fn ask_all(&self, query: &str) -> Vec<(Server, String)> {
        let ask = async |host: &Server| {
            let names = async { Connection::for_sql(host).await?.ask::<Vec<String>>(query).await };
            let names = timeout(ANSWER_TIMEOUT, names).await.ok().and_then(Result::ok).unwrap_or_default();
            names.into_iter().map(|name| (host.clone(), name)).collect::<Vec<_>>()
        };
        join_all(self.hosts.iter().map(ask)).await.concat()
    }
}
