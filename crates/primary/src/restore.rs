//! Makes the directory of a lone voter from what a disaster has left. Its first term has a new id, so the log forks
//! there: a follower that holds more of the old one stops, and the old voters are not its members.
//!
//! It then leaves so many positions unused that none is given out twice. Or a replica that is ahead, and has not heard
//! of the fork, would take itself to have the new commits. Two restores of one history know nothing of each other, so
//! the clock keeps them apart: it moves the place where they go on faster than any log grows. Chance adds to that. Where the later one goes
//! on from an earlier place all the same, the other has [leapt over](freshet_types::History::has_leapt_over) that.
//! A voter that a follower of another restore has stopped needs no clock: it goes on beyond that follower.

use std::sync::Arc;

use freshet_consensus::{Entry, Wal};
use freshet_env::Env;
use freshet_log::{LogHandle, Next};
use freshet_store::{Snapshot, Store};
use freshet_types::database::View;
use freshet_types::{
    Change, DatabaseId, Fault, KeyRange, Lsn, Op, Record, SourcePosition, SqlError, Table, TableId, Timestamp,
};

use crate::directory::Directory;
use crate::voter::behind::{self, RESTORE_GAP};
use crate::{Primary, PrimaryOptions};

const BATCH_BYTES: usize = 256 << 10;
/// The start of 2026.
const CLOCK_ORIGIN: Timestamp = Timestamp(1_767_225_600_000_000);
/// A gigabyte a second.
const POSITIONS_PER_MICROSECOND: u64 = 1 << 10;
/// Over a century. A clock that is further ahead would leave no positions to use.
const CLOCK_MICROS_MAX: u64 = 1 << 52;
/// A restore goes up to this much further at random, so that two whose clocks agree do not go on from one
/// place. It is what the clock adds in a second. More would put a later restore before an earlier one,
/// whose followers would then stop it.
const SCATTER: u64 = 1 << 30;
/// Nor may a follower's word use them up.
const GIVEN_OUT_MAX: Lsn = Lsn(3 << 61);

/// What the new voter has.
pub struct Contents {
    /// Every commit through here, in the old log.
    pub position: Lsn,
    /// Of the last heartbeat before there, if that is known.
    pub time: Option<Timestamp>,
    /// The WAL once went further, and its end is damaged.
    pub is_cut_short: bool,
    /// Each one's name and count of rows.
    pub tables: Vec<(String, u64)>,
}

/// `options.data` is a copy of a voter's directory. All of its WAL counts, since the voter may not have heard how much
/// of that was committed.
pub async fn from_voter(env: &Env, options: &PrimaryOptions) -> Result<Contents, Fault> {
    let witnessed = Wal::dismiss_witness(env, &options.data)?;
    let position = Directory::make_alone(env, options)?;
    let given_out = behind::furthest_shown(env, &options.data).unwrap_or(position).min(GIVEN_OUT_MAX);
    behind::forget(env, &options.data)?;
    behind::forget_followers(env, &options.data)?;
    let wal = Directory::new(env, options).open_wal()?.expect("it has just been made alone");
    let time = last_heartbeat(&wal.log())?;
    drop(wal);
    Ok(Contents {
        position,
        time,
        is_cut_short: position < witnessed,
        tables: begin_first_term(env, options, given_out).await?,
    })
}

/// For [`from_store`], where [`from_voter`] has found the store in `options.data` ahead of its WAL. That is so just after a
/// base backup, or when the WAL has lost its end. `None` if the WAL has commits that the store lacks.
pub fn store_if_ahead(env: &Env, options: &PrimaryOptions) -> Result<Option<(DatabaseId, Store)>, Fault> {
    let directory = Directory::new(env, options);
    let Some(wal) = directory.open_wal()? else { return Ok(None) };
    let store = directory.open_store(wal.generation())?;
    Ok((store.applied() >= wal.log().end()).then(|| (wal.database(), store)))
}

/// `options.data` is empty. The rows of the store's snapshot are written anew, because its files may also hold parts
/// of later commits, which would show once the new log had passed their positions.
pub async fn from_store(
    env: &Env,
    options: &PrimaryOptions,
    database: DatabaseId,
    old: Store,
) -> Result<Contents, Fault> {
    let (snapshot, position) = (old.snapshot(), old.applied());
    if snapshot.get(SourcePosition::TABLE, SourcePosition::KEY).map_err(unreadable)?.is_some() {
        return Err(Fault::Setup("that replica follows PostgreSQL; restore that server from its own backups".into()));
    }
    let store = Directory::new(env, options).create_store(0)?;
    let tables = tables(&snapshot)?.into_iter().map(|table| table.id);
    for table in [TableId::CATALOG].into_iter().chain(tables) {
        copy_rows(&snapshot, table, &store).await?;
    }
    assert!(store.applied() <= position, "rows take no more positions than the log that they came from");
    old.history().through(position).terms().iter().try_for_each(|&term| store.begin_term(term))?;
    store.publish(position, position)?;
    store.flush()?;
    drop((store, snapshot, old));
    Directory::adopt(env, options, database, position)?;
    Ok(Contents { position, time: None, is_cut_short: false, tables: begin_first_term(env, options, position).await? })
}

/// As small commits, at the first positions of the log.
async fn copy_rows(from: &Snapshot, table: TableId, to: &Store) -> Result<(), Fault> {
    let mut scan = from.scan(table, &KeyRange::default()).map_err(unreadable)?;
    loop {
        let mut changes = Vec::new();
        while changes.len() < BATCH_BYTES
            && let Some((key, row)) = scan.next().map_err(unreadable)?
        {
            Change { op: Op::Insert, table, key, row }.encode(&mut changes);
        }
        if changes.is_empty() {
            return Ok(());
        }
        let (start, is_last) = (to.applied(), changes.len() < BATCH_BYTES);
        let end = start + changes.len() as u64 + 1;
        to.admit_bulk().await;
        to.apply(&[(start, changes.into())])?;
        to.publish(end, end)?;
        if is_last {
            return Ok(());
        }
    }
}

/// Starts the voter once, and reads every row that it then has. Some history is known to reach `given_out`.
async fn begin_first_term(env: &Env, options: &PrimaryOptions, given_out: Lsn) -> Result<Vec<(String, u64)>, Fault> {
    let primary = Primary::start(env, PrimaryOptions { is_restoring: true, ..options.clone() }).await?;
    let (snapshot, before) = (primary.store().snapshot(), primary.store().applied());
    let from = given_out.max(before);
    primary.skip_positions(from - before + leap(from, env.clock.now()) + env.random.next_u64() % SCATTER);
    primary.finish_commits().await;
    let has_skipped = primary.store().applied() - before > RESTORE_GAP;
    primary.stop().await;
    if !has_skipped {
        return Err(Fault::Setup("the new voter could not write its log; check the disk and its free space".into()));
    }
    let count_rows = |table: Arc<Table>| {
        let (mut scan, mut rows) = (snapshot.scan(table.id, &KeyRange::default())?, 0);
        while scan.next()?.is_some() {
            rows += 1;
        }
        Ok((table.name.clone(), rows))
    };
    tables(&snapshot)?.into_iter().map(count_rows).collect::<Result<_, _>>().map_err(unreadable)
}

/// To the clock's position. A history that is ahead of that, or a clock that is far off, still gets the clock's low bits.
fn leap(from: Lsn, now: Timestamp) -> u64 {
    let micros = now.0.wrapping_sub(CLOCK_ORIGIN.0);
    let by_clock = micros.wrapping_mul(POSITIONS_PER_MICROSECOND);
    let least = RESTORE_GAP + by_clock.wrapping_sub(from.0) % RESTORE_GAP;
    if micros <= CLOCK_MICROS_MAX { least.max(by_clock.saturating_sub(from.0)) } else { least }
}

fn tables(snapshot: &Snapshot) -> Result<Vec<Arc<Table>>, Fault> {
    Ok(snapshot.tables().map_err(unreadable)?.into_iter().filter(|table| !table.is_schema()).collect())
}

fn last_heartbeat(wal: &LogHandle) -> Result<Option<Timestamp>, Fault> {
    let mut time = None;
    for start in wal.segment_starts().into_iter().rev() {
        let Some(mut reader) = wal.reader(start)?.filter(|_| time.is_none()) else { break };
        while let Next::Frame(stored) = reader.next(Lsn::MAX)? {
            for located in Entry::decode(&stored)?.frame.records()? {
                if let Record::Heartbeat { time: logged } = located.record {
                    time = Some(logged);
                }
            }
        }
    }
    Ok(time)
}

fn unreadable(error: SqlError) -> Fault {
    Fault::Store(error.message)
}
