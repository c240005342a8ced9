//! A statement's rows on their way to a client, who may be slow, to a cursor, which may stay open for days, or to an INSERT,
//! which may wait for a lock.
//!
//! Invariant: a statement waits for any of them without bound only while it is counted, at an estimate of what it has read ahead.
//! One that finds no room goes on instead, and what a client does not take at once goes to a file. That lasts until room
//! turns up, or the statement holds nothing: a report or a write at its end, and a plain scan after each batch. Only if the
//! files are full too does it fail.
//!
//! Few go on like that at once. A report keeps its place among the running ones, and a scan takes a turn for each batch.

use std::sync::Arc;
use std::time::Duration;

use freshet_types::wide::ORDINARY_ROW_BYTES_MAX;
use freshet_types::{Lsn, SqlError, SqlResult, SqlState, Value};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX};
use crate::memory::{Backlog, Claim, Memory, RowReservation, RowRoom, footprint, out_of_memory};
use crate::statement::{Ahead, QueryRows, RowSink};

/// Rows come back from a file in pieces that end with the row that takes them past this.
const PIECE_BYTES: usize = 16 << 10;
/// The most that a sink is given with no claim for it.
pub const UNCLAIMED_BYTES_MAX: usize = 2 * PIECE_BYTES;
/// The length of a piece, and its rows' footprint.
const HEADER_BYTES: usize = 16;
/// A scan's page, and the batch that has been taken from it.
const SCAN_BYTES: usize = 1 << 20;
/// For a client to take a batch, before the rest goes to a file.
const PATIENCE: Duration = Duration::from_millis(200);
/// The same when the files are full, before the statement fails.
const LAST_PATIENCE: Duration = Duration::from_secs(2);

type Row = Vec<Value>;

fn weigh(row: &Row) -> usize {
    row.iter().map(footprint).sum()
}

/// Whether these rows are a whole answer, and so few that they are part of their connection's cost.
pub fn is_slight(rows: &[Row]) -> bool {
    rows.len() < BATCH_ROWS_MAX && rows.iter().map(weigh).sum::<usize>() <= PIECE_BYTES
}

pub struct Answer {
    memory: Arc<Memory>,
    reservation: Arc<RowReservation>,
    /// Its statement can let go of everything between two batches.
    can_rest: bool,
    /// With the bytes that it is for.
    claim: Option<(Claim, usize)>,
    turn: Option<OwnedSemaphorePermit>,
    /// Of the rows that it has run on with, for want of a claim.
    unclaimed_bytes: usize,
    file: Option<Backlog>,
    /// The piece that follows those in the file, with room for its header, and its rows' footprint.
    tail: (Vec<u8>, usize),
}

impl Answer {
    pub fn new(memory: Arc<Memory>, reservation: Arc<RowReservation>, can_rest: bool) -> Answer {
        Answer {
            memory,
            reservation,
            can_rest,
            claim: None,
            turn: None,
            unclaimed_bytes: 0,
            file: None,
            tail: Default::default(),
        }
    }

    /// If so, its statement rests after this batch, and then calls [`Answer::finish`] before it goes on.
    pub fn must_rest(&self) -> bool {
        self.can_rest && self.claim.is_none()
    }

    pub fn give_up_claim(&mut self) {
        (self.claim, self.turn) = (None, None);
    }

    /// For a scan, between two batches. `rest` is called before a wait. None waits with a wide row's claim, which those
    /// that have the turns may want.
    pub async fn await_turn(&mut self, rest: impl FnOnce()) {
        if self.claim.is_none() && self.reservation.claim().is_none() && !self.try_turn() {
            rest();
            self.turn = self.memory.answer_turns.clone().acquire_owned().await.ok();
        }
    }

    fn try_turn(&mut self) -> bool {
        self.turn = self.turn.take().or_else(|| self.memory.answer_turns.clone().try_acquire_owned().ok());
        self.turn.is_some()
    }

    /// The rows are `report`'s, or else a scan's.
    pub async fn send(
        &mut self,
        mut rows: &[Row],
        report: Option<&mut Box<dyn QueryRows>>,
        sink: &mut dyn RowSink,
        rests_on: Lsn,
    ) -> SqlResult<()> {
        let (bytes, estimate) = self.estimate(rows, report.as_ref().map(|report| report.ahead()));
        if !self.count(estimate, self.unclaimed_bytes) {
            self.unclaimed_bytes += if self.can_rest { 0 } else { bytes };
            let may_wait = report.is_some() || self.try_turn();
            let patience = |time| if may_wait { time } else { Duration::ZERO };
            // A long row would stay in the sink when the statement has ended.
            if self.is_empty() && rows.iter().all(|row| weigh(row) <= UNCLAIMED_BYTES_MAX) {
                let time = if self.can_rest { Duration::ZERO } else { PATIENCE };
                rows = offer(rows, sink, rests_on, patience(time)).await?.unwrap_or_default();
            }
            let Some(left) = self.put(rows, may_wait && !self.can_rest) else { return Ok(()) };
            rows = left;
            if !self.count(estimate, usize::MAX) {
                let has_gone = sink.is_client()
                    && self.drain(sink, rests_on, Some(patience(LAST_PATIENCE))).await?
                    && offer(rows, sink, rests_on, patience(LAST_PATIENCE)).await?.is_none();
                return if has_gone { Ok(()) } else { Err(self.give_up()) };
            }
        }
        self.turn = None;
        report.into_iter().for_each(|report| report.keep_place(false));
        self.drain(sink, rests_on, None).await?;
        if rows.is_empty() { Ok(()) } else { sink.rows(rows, rests_on).await }
    }

    /// For when the statement has ended or rests, and holds nothing else.
    pub async fn finish(&mut self, sink: &mut dyn RowSink, rests_on: Lsn) -> SqlResult<()> {
        self.give_up_claim();
        self.drain(sink, rests_on, None).await.map(drop)
    }

    /// The rows' footprint, and what their statement is taken to hold with them. Wide ones may have a claim of their own.
    fn estimate(&self, rows: &[Row], ahead: Option<Ahead>) -> (usize, usize) {
        let (has_claim, all) = (self.reservation.claim().is_some(), rows.iter().map(weigh).sum());
        let bytes: usize = rows.iter().map(weigh).filter(|&size| !has_claim || size <= ORDINARY_ROW_BYTES_MAX).sum();
        let ahead = match ahead {
            Some(ahead) => SCAN_BYTES + ahead.bytes + bytes / rows.len().max(1) * ahead.rows,
            None if rows.len() < BATCH_ROWS_MAX && all < BATCH_BYTES_MAX => 0,
            None => SCAN_BYTES,
        };
        (all, 2 * bytes + ahead)
    }

    fn count(&mut self, bytes: usize, answer_bytes: usize) -> bool {
        // Batches differ a little.
        self.claim.take_if(|(_, claimed)| bytes > *claimed + *claimed / 4);
        if self.claim.is_none() {
            self.claim = self.memory.for_answer(bytes, answer_bytes).map(|claim| (claim, bytes));
        }
        self.claim.is_some()
    }

    fn is_empty(&self) -> bool {
        self.file.is_none() && self.tail.0.is_empty()
    }

    /// If the files are full, returns the rows that it has not taken.
    fn put<'a>(&mut self, rows: &'a [Row], runs_on: bool) -> Option<&'a [Row]> {
        for (index, row) in rows.iter().enumerate() {
            let (piece, bytes) = &mut self.tail;
            piece.resize(piece.len().max(HEADER_BYTES), 0);
            postcard::to_io(row, &mut *piece).expect("values are plain data");
            *bytes += size_of::<Row>() + weigh(row);
            if *bytes > PIECE_BYTES {
                let header = [piece.len() - HEADER_BYTES, *bytes].map(|number| (number as u64).to_le_bytes());
                piece[..HEADER_BYTES].copy_from_slice(header.as_flattened());
                if !self.memory.put_aside(&mut self.file, piece, runs_on) {
                    return Some(&rows[index + 1..]);
                }
                self.tail = Default::default();
            }
        }
        None
    }

    /// Sends all that has been put aside. Returns false if a client has taken longer than `patience` over a piece.
    /// After an error nothing is left, since it would follow a gap.
    async fn drain(&mut self, sink: &mut dyn RowSink, rests_on: Lsn, patience: Option<Duration>) -> SqlResult<bool> {
        self.send_pieces(sink, rests_on, patience).await.inspect_err(|_| (self.file, self.tail) = Default::default())
    }

    async fn send_pieces(
        &mut self,
        sink: &mut dyn RowSink,
        rests_on: Lsn,
        patience: Option<Duration>,
    ) -> SqlResult<bool> {
        while !self.is_empty() {
            let (rows, _room) = self.take_piece().await?;
            match patience {
                Some(patience) if offer(&rows, sink, rests_on, patience).await?.is_some() => return Ok(false),
                Some(_) => {}
                None => sink.rows(&rows, rests_on).await?,
            }
        }
        Ok(true)
    }

    async fn take_piece(&mut self) -> SqlResult<(Vec<Row>, Option<Arc<RowRoom>>)> {
        let mut header = [[0; 8]; 2];
        self.file.iter_mut().try_for_each(|file| file.read(header.as_flattened_mut())).map_err(unreadable)?;
        let [length, bytes] = header.map(|number| u64::from_le_bytes(number) as usize);
        let bytes = if self.file.is_some() { bytes } else { self.tail.1 };
        let room = match bytes > UNCLAIMED_BYTES_MAX {
            true => Some(RowRoom::new(self.reservation.clone(), bytes).await?),
            false => None,
        };
        let mut piece = vec![0; length];
        match &mut self.file {
            Some(file) => file.read(&mut piece).map_err(unreadable)?,
            None => piece = std::mem::take(&mut self.tail).0.split_off(HEADER_BYTES),
        }
        self.file.take_if(|file| file.unread_bytes() == 0);
        let (mut rows, mut rest) = (Vec::new(), &piece[..]);
        while !rest.is_empty() {
            let row;
            (row, rest) = postcard::take_from_bytes(rest).map_err(unreadable)?;
            rows.push(row);
        }
        Ok((rows, room))
    }

    fn give_up(&mut self) -> SqlError {
        (self.file, self.tail) = Default::default();
        out_of_memory("or disk for another answer that is not being read", "Close cursors that are no longer needed")
    }
}

/// If the sink has not taken them all and become free again in time, returns those that it has not taken.
async fn offer<'a>(
    mut rows: &'a [Row],
    sink: &mut dyn RowSink,
    rests_on: Lsn,
    patience: Duration,
) -> SqlResult<Option<&'a [Row]>> {
    if !sink.is_client() {
        return Ok(Some(rows));
    }
    let sending = async {
        while let Some(row) = rows.split_off(..1) {
            sink.rows(row, rests_on).await?;
        }
        Ok(None)
    };
    timeout(patience, sending).await.unwrap_or(Ok(Some(rows)))
}

fn unreadable(cause: impl std::fmt::Display) -> SqlError {
    SqlError::new(SqlState::IO_ERROR, format!("could not read the answer back from disk: {cause}"))
        .with_hint("Check the data directory's disk, and run the statement again.")
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;

    use super::*;
    use crate::memory::{Backlogs, ROW_COPIES, Reservation};

    const MB: usize = 1 << 20;

    struct Pool(usize);

    impl Reservation for Pool {
        fn size(&self) -> usize {
            self.0
        }

        fn grow(&mut self, bytes: usize) {
            self.0 += bytes;
        }

        fn shrink(&mut self, bytes: usize) {
            self.0 -= bytes;
        }
    }

    struct Kept(Vec<Row>);

    #[async_trait]
    impl RowSink for Kept {
        async fn rows(&mut self, rows: &[Row], _: Lsn) -> SqlResult<()> {
            self.0.extend_from_slice(rows);
            Ok(())
        }

        fn notice(&mut self, _: String) {}
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_follows_a_piece_that_could_not_be_read_back() {
        let files = Backlogs::new(&freshet_env::Env::system(), std::env::temp_dir(), "failing-answer");
        let memory = Memory::new(32 * MB, Box::new(Pool(0)), files);
        let reservation = || RowReservation::new(memory.clone(), true);
        let (mut answer, mut sink) = (Answer::new(memory.clone(), reservation(), false), Kept(Vec::new()));
        let rows = vec![vec![Value::Text("x".repeat(MB / 2))]; 2];
        let connections: Vec<_> = std::iter::from_fn(|| memory.for_connection().ok()).collect();
        let other_answers: Vec<_> = std::iter::from_fn(|| memory.for_answer(MB, 0)).collect();
        answer.send(&rows, None, &mut sink, Lsn::ZERO).await.unwrap();

        drop(other_answers);
        let other_reader = RowRoom::new(reservation(), 3 * MB / ROW_COPIES).await.unwrap();
        let error = answer.send(&rows, None, &mut sink, Lsn::ZERO).await.unwrap_err();
        assert_eq!(error.state, SqlState::OUT_OF_MEMORY);

        drop((connections, other_reader));
        answer.finish(&mut sink, Lsn::ZERO).await.unwrap();
        assert!(sink.0.is_empty());
    }
}
