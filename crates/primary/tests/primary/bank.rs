//! Real threads, a real disk and RocksDB: the races that one simulated thread cannot have.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};

use freshet_env::Env;
use freshet_primary::{Primary, PrimaryOptions};
use freshet_types::database::Isolation;
use freshet_types::{SqlResult, SqlState};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::*;

const ACCOUNTS: u64 = 24;
const TELLERS: u64 = 8;
const TRANSACTIONS_EACH: u64 = 400;

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(future)
}

/// What the tellers were told had committed.
#[derive(Default)]
struct Books {
    balances: [AtomicI64; ACCOUNTS as usize],
    deadlocks: AtomicU64,
}

/// Moves money around a few accounts, or around enough to grow large. Tellers that lock in key order
/// never deadlock, and must never be told that they did.
async fn transfer(primary: &Primary, dice: &mut StdRng, in_order: bool) -> SqlResult<Vec<(u64, i64)>> {
    let isolation = if dice.random_ratio(1, 8) { Isolation::RepeatableRead } else { Isolation::ReadCommitted };
    let mut txn = Txn::try_begin(primary, isolation)?;
    let count = if dice.random_ratio(1, 6) { 10 } else { 2 };
    let mut keys = rand::seq::index::sample(dice, ACCOUNTS as usize, count).into_vec();
    if in_order {
        keys.sort_unstable();
    }
    let amount = dice.random_range(1..100);
    let mut legs: Vec<_> = keys.into_iter().map(|key| key as u64).zip([amount, -amount].into_iter().cycle()).collect();
    for &(key, amount) in &legs {
        if dice.random_ratio(1, 10) {
            let savepoint = txn.savepoint();
            txn.remove("accounts", key, None).await?;
            txn.rollback_to(savepoint).await?;
        }
        txn.add("accounts", key, amount).await?.expect("every account exists");
    }
    if dice.random_ratio(1, 10) {
        assert_eq!(txn.rows("accounts").await?.iter().map(|(_, balance)| balance).sum::<i64>(), 0);
    }
    if dice.random_ratio(1, 10) {
        legs.clear();
    } else {
        txn.commit().await?;
    }
    Ok(legs)
}

async fn teller(primary: &Primary, books: &Books, seed: u64, in_order: bool) {
    let mut dice = StdRng::seed_from_u64(seed);
    for _ in 0..TRANSACTIONS_EACH {
        match transfer(primary, &mut dice, in_order).await {
            Ok(legs) => {
                for (key, amount) in legs {
                    books.balances[key as usize].fetch_add(amount, Ordering::Relaxed);
                }
            }
            Err(error) if error.state == SqlState::DEADLOCK_DETECTED => {
                books.deadlocks.fetch_add(1, Ordering::Relaxed);
            }
            Err(error) => assert_eq!(error.state, SqlState::SERIALIZATION_FAILURE, "{error}"),
        }
    }
}

/// Returns how many deadlocks there were.
fn a_day_at_the_bank(in_order: bool) -> u64 {
    let (directory, env, books) = (tempfile::tempdir().unwrap(), Env::system(), Books::default());
    let options = PrimaryOptions { init: true, large_bytes: 100, ..PrimaryOptions::new(directory.path()) };
    let primary = block_on(Primary::start(&env, options)).unwrap();
    block_on(create_with(&primary, "accounts", &Vec::from_iter((0..ACCOUNTS).map(|key| (key, 0)))));
    std::thread::scope(|scope| {
        for seed in 0..TELLERS {
            let (primary, books) = (&primary, &books);
            scope.spawn(move || block_on(teller(primary, books, seed, in_order)));
        }
    });
    let told: Vec<_> = (0..).zip(books.balances.map(AtomicI64::into_inner)).collect();
    assert_eq!(block_on(committed(&primary, "accounts")), told);
    block_on(primary.stop());
    crate::wal_rules::check(&read_wal(&primary));
    books.deadlocks.into_inner()
}

#[test]
fn transfers_in_key_order_add_up_and_never_deadlock() {
    assert_eq!(a_day_at_the_bank(true), 0);
}

#[test]
fn transfers_in_any_order_add_up_despite_deadlocks() {
    println!("{} deadlocks", a_day_at_the_bank(false));
}

#[test]
fn of_all_who_race_to_insert_a_key_exactly_one_does() {
    let (directory, env) = (tempfile::tempdir().unwrap(), Env::system());
    let options = PrimaryOptions { init: true, large_bytes: 100, ..PrimaryOptions::new(directory.path()) };
    let primary = block_on(Primary::start(&env, options)).unwrap();
    block_on(create_with(&primary, "t", &[]));
    // Some racers take few keys at a time and stay small; others take many and grow large.
    let race = async |racer: i64| {
        let (rows, mut won) = (Vec::from_iter((0..2000).map(|key| (key, racer))), Vec::new());
        for chunk in rows.chunks(1 + 3 * racer as usize) {
            let mut txn = Txn::begin(&primary);
            let duplicates = txn.insert("t", chunk).await.unwrap();
            won.extend((0..chunk.len()).filter(|index| !duplicates.contains(index)).map(|index| chunk[index]));
            txn.commit().await.unwrap();
        }
        won
    };
    let mut winners: Vec<_> = std::thread::scope(|scope| {
        let racers: Vec<_> = (0..6).map(|racer| scope.spawn(move || block_on(race(racer)))).collect();
        racers.into_iter().flat_map(|racer| racer.join().unwrap()).collect()
    });
    winners.sort_unstable();
    assert_eq!((winners.len(), block_on(committed(&primary, "t"))), (2000, winners));
    block_on(primary.stop());
}
