//! Where positions come from. None may ever be used twice, even by a decoder that has lost its disk, has been given
//! an old one, or takes over from another. So the decoder cannot be the one to remember them. The source's WAL does:
//!
//! Invariant: every position that leaves a session is below [`SCALE`] times an LSN that the source had flushed while
//! that session still held the slot. So the next to hold it, who starts from that product, is beyond them all.
//!
//! Each timeline adds to the LSN, so that the same holds after a failover to a server with less WAL.
//!
//! While the source writes, its WAL stays far ahead. At a start, and during a copy, we push it on.

use std::time::Duration;

use freshet_net::sql_client::Server;
use freshet_types::{Lsn, Malformed};
use tokio::time::{Instant, sleep};

use super::Slot;
use crate::connection::{Connection, hosts, wal};
use crate::{Interruption, Result};

/// It leaves room for 4 PB of WAL.
const SCALE: u64 = 4096;
/// An old primary would have to write this much after its successor's promotion, for their positions to meet.
const TIMELINE_BYTES: u64 = 64 << 30;
/// 128 MB of positions.
const PUSH_BYTES: u64 = 32 << 10;
/// A source that is further behind our positions than this much WAL has been put back to an earlier day.
const SHORTFALL_BYTES_MAX: u64 = 1 << 30;
/// How long a standby may replay nothing, when we need it to.
const REPLAY_PATIENCE: Duration = Duration::from_secs(30);
const REPLAY_PAUSE: Duration = Duration::from_millis(10);

pub(crate) struct PositionLimit {
    limit: Lsn,
    server: Server,
    timeline: u32,
    /// The process on the source that holds the slot for us.
    holder: u32,
}

impl PositionLimit {
    pub async fn take(sql: &mut Connection, server: &Server, slot: &Slot<'_>) -> Result<PositionLimit> {
        // After a start, a standby replays again what it had shown before. It asks for more only when that is done.
        if sql.ask("SELECT to_json(pg_is_in_recovery() AND pg_last_wal_receive_lsn() IS NULL)").await? {
            return Err(Interruption::Reconnect("it is a standby, and has yet to stream from its primary".into()));
        }
        let (server, timeline, holder) = (server.clone(), slot.timeline, slot.holder);
        let mut taken = PositionLimit { limit: Lsn::ZERO, server, timeline, holder };
        taken.raise(sql).await.map(|_| taken)
    }

    /// Beyond all that any earlier holder of the slot has covered.
    pub fn limit(&self) -> Lsn {
        self.limit
    }

    pub async fn cover(&mut self, sql: &mut Connection, position: Lsn) -> Result<()> {
        while position >= self.limit {
            if (position - self.limit) / SCALE > SHORTFALL_BYTES_MAX {
                return Err(Interruption::Setup(
                    "it has gone back in time; to follow it, empty the directories of the decoder and every replica"
                        .into(),
                ));
            }
            if !wal::push(sql, PUSH_BYTES).await? && !self.raise(sql).await? {
                self.push_through_primary(sql).await?;
            }
            self.raise(sql).await?;
        }
        Ok(())
    }

    /// A standby's WAL moves only with its primary's. If we cannot reach that, its own clients may do it for us.
    async fn push_through_primary(&mut self, sql: &mut Connection) -> Result<()> {
        if let Ok(mut primary) = hosts::connect_to_primary(&self.server).await {
            wal::push(&mut primary, PUSH_BYTES).await?;
        }
        let deadline = Instant::now() + REPLAY_PATIENCE;
        while !self.raise(sql).await? {
            if Instant::now() > deadline {
                return Err(Interruption::Reconnect(
                    "it is a standby, and replays nothing; if its primary is idle, name that in the URL too, \
                     and add target_session_attrs=standby"
                        .into(),
                ));
            }
            sleep(REPLAY_PAUSE).await;
        }
        Ok(())
    }

    /// Returns whether the limit has risen.
    async fn raise(&mut self, sql: &mut Connection) -> Result<bool> {
        let flushed = wal::flushed(sql).await?;
        let is_held = format!("SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = {}", self.holder);
        if !sql.ask::<bool>(&format!("SELECT to_json(EXISTS ({is_held}))")).await? {
            return Err(Interruption::Reconnect("it has closed the connection by which we held the slot".into()));
        }
        let earlier_timelines = u64::from(self.timeline.saturating_sub(1)).saturating_mul(TIMELINE_BYTES);
        let limit = flushed.0.saturating_add(earlier_timelines).checked_mul(SCALE);
        let limit = Lsn(limit.ok_or(Malformed("its WAL is past 4 PB"))?);
        Ok(std::mem::replace(&mut self.limit, limit) < limit)
    }
}
