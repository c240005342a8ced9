//! Where positions come from. None may ever be used twice, even by a decoder that has lost its disk or
//! been given an old one, so the decoder cannot be the one to remember them. The source's WAL does:
//!
//! Invariant: every position that leaves a session is below [`SCALE`] times the source's flushed LSN at
//! that time. So a new session that starts from that product is beyond them all.
//!
//! While the source writes, its WAL stays far ahead. At a start, and during a copy, we push it on.

use freshet_types::{Lsn, Malformed};

use super::Connection;
use crate::{Interruption, Result};

/// It leaves room for 4 PB of WAL.
const SCALE: u64 = 4096;
/// 128 MB of positions.
const PUSH_BYTES: u64 = 32 << 10;
/// A source that is further behind our positions than this much WAL has been put back to an earlier day.
const SHORTFALL_BYTES_MAX: u64 = 1 << 30;

pub(crate) struct PositionLimit {
    limit: Lsn,
}

impl PositionLimit {
    pub async fn take(sql: &mut Connection) -> Result<PositionLimit> {
        let limit = flushed(sql).await?.0.checked_mul(SCALE).ok_or(Malformed("its WAL is past 4 PB"))?;
        Ok(PositionLimit { limit: Lsn(limit) })
    }

    /// Beyond all that was covered before this position limit was taken.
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
            push_wal(sql, PUSH_BYTES).await?;
            *self = PositionLimit::take(sql).await?;
        }
        Ok(())
    }
}

pub(crate) async fn flushed(sql: &mut Connection) -> Result<Lsn> {
    Ok(sql.ask::<String>("SELECT to_json(pg_current_wal_flush_lsn())").await?.parse()?)
}

/// Commits a logical message, which flushes all the WAL before it. That takes no privilege.
pub(crate) async fn push_wal(sql: &mut Connection, bytes: u64) -> Result<()> {
    let query = format!("SELECT to_json(pg_logical_emit_message(true, 'freshet', repeat(' ', {bytes})))");
    sql.ask::<String>(&query).await.map(drop)
}
