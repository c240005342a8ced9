//! A new sender streams nothing until it has read the open transactions again, and spills what does not fit in its
//! `logical_decoding_work_mem`. Before PostgreSQL 17 it looks through all subtransactions so far for each one that it spills, so
//! a job of a million would hold up every commit for hours.
//!
//! Invariant: no sender goes on so for long. The next is given more room, until the slot has left those transactions behind.
//! Jobs are staged later meanwhile. If the most room will not do, only a new slot can pass the place.

use freshet_types::Lsn;
use parking_lot::Mutex;

use crate::connection::{Connection, wal};
use crate::slot::slot_names;
use crate::{FrontEnd, Interruption, Result, Source};

/// It is the source's memory, so each is tried only when the last has failed. The first is PostgreSQL's own default.
const ROOMS_MB: [u64; 3] = [64, 256, 1024];
/// Larger transactions take longer to read than to choose.
const SMALL_BYTES_MAX: u64 = 64 << 10;
/// With the usual room. Fewer than this many are soon looked through.
const SPILLS_HARMLESS: u64 = 10_000;
/// Looks in a row, a second or more apart, before which the sender has spilled small transactions.
const LOOKS_BEFORE_MORE_ROOM: u32 = 5;
const LOOKS_BEFORE_COPY: u32 = 600;

#[derive(Default)]
pub(crate) struct SenderRoom(Mutex<Room>);

#[derive(Default)]
struct Room {
    /// How many of [`ROOMS_MB`] have been called for.
    steps: usize,
    /// The end of the source's WAL when the last was.
    needed_until: Lsn,
    /// The server's process that streams, and what has been seen of it.
    sender: Option<(u32, Spilling)>,
}

/// The source's counts for the slot.
#[derive(Clone, Copy, Default)]
struct Spilled {
    transactions: u64,
    bytes: u64,
}

#[derive(Default)]
struct Spilling {
    last: Spilled,
    looks: u32,
    transactions: u64,
}

struct Look {
    restart: Lsn,
    flushed: Lsn,
    spilled: Spilled,
}

impl SenderRoom {
    /// For a connection that is about to stream, whose process is `holder`. It keeps more room if the URL has given it that.
    pub async fn give(&self, connection: &mut Connection, source: &Source, holder: u32) -> Result<()> {
        let Some(look) = Look::take(connection, source).await? else { return Ok(()) };
        let Some(megabytes) = self.0.lock().begin(holder, &look) else { return Ok(()) };
        let set = format!(
            "SELECT set_config(name, '{megabytes}MB', false) FROM pg_settings
             WHERE name = 'logical_decoding_work_mem' AND setting::int8 < {megabytes} * 1024"
        );
        connection.execute(&set).await.map(drop)
    }

    /// To be called about once a second. It fails if that process streams, and needs another room than it has.
    pub(crate) async fn check(&self, sql: &mut Connection, source: &Source, holder: u32) -> Result<()> {
        if self.0.lock().sender.as_ref().is_none_or(|(sender, _)| *sender != holder) {
            return Ok(());
        }
        Look::take(sql, source).await?.map_or(Ok(()), |look| self.0.lock().heed(&look))
    }
}

impl Look {
    /// `None` from PostgreSQL 17, whose sender keeps a heap.
    async fn take(sql: &mut Connection, source: &Source) -> Result<Option<Look>> {
        let query = format!(
            "SELECT json_build_array(restart_lsn, {}, coalesce(spill_txns, 0), coalesce(spill_bytes, 0))
             FROM pg_replication_slots LEFT JOIN pg_stat_replication_slots USING (slot_name)
             WHERE slot_name = {} AND restart_lsn IS NOT NULL AND current_setting('server_version_num')::int < 170000",
            wal::FLUSHED,
            slot_names::name_in_sql(source, FrontEnd::Pgoutput)
        );
        let found: Option<(String, String, u64, u64)> = sql.ask(&query).await?;
        let Some((restart, flushed, transactions, bytes)) = found else { return Ok(None) };
        Ok(Some(Look {
            restart: restart.parse()?,
            flushed: flushed.parse()?,
            spilled: Spilled { transactions, bytes },
        }))
    }
}

impl Room {
    /// Returns the megabytes that the sender needs, if that is more than usual.
    fn begin(&mut self, sender: u32, look: &Look) -> Option<u64> {
        if !self.is_needed(look) {
            self.steps = 0;
        }
        self.sender = Some((sender, Spilling { last: look.spilled, ..Spilling::default() }));
        ROOMS_MB[..self.steps].last().copied()
    }

    /// The source may have been put back, too.
    fn is_needed(&self, look: &Look) -> bool {
        look.restart < self.needed_until && self.needed_until <= look.flushed
    }

    fn heed(&mut self, look: &Look) -> Result<()> {
        if self.steps > 0 && !self.is_needed(look) {
            self.sender = None;
            return Err(Interruption::Reconnect("its sender no longer needs more memory than usual".into()));
        }
        let Some((_, spilling)) = &mut self.sender else { return Ok(()) };
        spilling.note(look.spilled);
        let has_many = self.steps > 0 || spilling.transactions > SPILLS_HARMLESS;
        let interruption = match ROOMS_MB.get(self.steps) {
            Some(megabytes) if has_many && spilling.looks >= LOOKS_BEFORE_MORE_ROOM => {
                Interruption::Reconnect(format!(
                    "its sender is spilling very many savepoints, ever more slowly; the next may take {megabytes} MB for them"
                ))
            }
            None if spilling.looks >= LOOKS_BEFORE_COPY => {
                Interruption::Recopy("its sender would take too long to read so many savepoints again".into())
            }
            _ => return Ok(()),
        };
        *self = Room { steps: ROOMS_MB.len().min(self.steps + 1), needed_until: look.flushed, sender: None };
        Err(interruption)
    }
}

impl Spilling {
    fn note(&mut self, spilled: Spilled) {
        let transactions = spilled.transactions.saturating_sub(self.last.transactions);
        let are_small = spilled.bytes.saturating_sub(self.last.bytes) < transactions * SMALL_BYTES_MAX;
        *self = match are_small {
            true => Spilling { last: spilled, looks: self.looks + 1, transactions: self.transactions + transactions },
            false => Spilling { last: spilled, ..Spilling::default() },
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A sender that spills so many transactions of that size between two looks. Returns its room, and how it is ended.
    fn spill(room: &mut Room, transactions: u64, bytes: u64) -> (Option<u64>, Option<(u64, Interruption)>) {
        let look = |number| {
            let spilled = Spilled { transactions: number * transactions, bytes: number * transactions * bytes };
            Look { restart: Lsn(1), flushed: Lsn(9), spilled }
        };
        (room.begin(1, &look(0)), (1..1000).find_map(|number| Some((number, room.heed(&look(number)).err()?))))
    }

    #[test]
    fn a_sender_that_keeps_spilling_small_transactions_gets_ever_more_room_and_at_last_a_new_slot() {
        let mut room = Room::default();
        assert!(matches!(spill(&mut room, 1000, 150), (None, Some((11, Interruption::Reconnect(_))))));
        assert!(matches!(spill(&mut room, 100, 150), (Some(64), Some((5, Interruption::Reconnect(_))))));
        assert!(matches!(spill(&mut room, 30, 150), (Some(256), Some((5, Interruption::Reconnect(_))))));
        assert!(matches!(spill(&mut room, 10, 150), (Some(1024), Some((600, Interruption::Recopy(_))))));
        assert_eq!(room.begin(2, &Look { restart: Lsn(9), flushed: Lsn(9), spilled: Spilled::default() }), None);
    }

    #[test]
    fn one_that_spills_few_or_large_ones_is_left_alone() {
        for (transactions, bytes) in [(0, 0), (5, 150), (1000, 1 << 20)] {
            assert!(matches!(spill(&mut Room::default(), transactions, bytes), (None, None)));
        }
    }
}
