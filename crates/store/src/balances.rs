//! Each table's [balance](freshet_types::balance), and what is known of whether its rows add up.
//!
//! The applier keeps the sums here, and stores those that have changed as ordinary rows, with each
//! snapshot that it publishes. So a count and a balance that are read from one snapshot belong
//! together, and restarts and base backups need nothing more.
//!
//! ```text
//!           Copied             a count agrees                a write
//! Filling ─────────→ Uncounted ──────────────→ Counted ←──────────────→ Written ─ Recount → Suspect
//!                                                         a count agrees
//! ```
//!
//! A count that disagrees makes any table `Wrong`, for as long as it has its id.
//!
//! A commit costs a search for each insert, delete and run of updates, and a snapshot one row for each table
//! whose balance or standing has changed. A query costs one atomic load, unless some table is [guarded](Standing::is_guarded).

use std::collections::BTreeSet;
use std::mem::{replace, take};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use freshet_types::balance::{self, Entry};
use freshet_types::change::positioned;
use freshet_types::{Change, Fault, Lsn, Malformed, Op, TableId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

const UNREADABLE: Malformed = Malformed("a table's balance does not decode");

/// What is known of whether a table's rows add up. The numbers are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Its copy or the source's count is under way, so they need not.
    Filling = 0,
    /// It has been copied. Nobody may read it before a count.
    Uncounted = 1,
    /// They did at the last count, and nothing has been written since.
    Counted = 2,
    /// It has been written since the last count. Writes are blind, so even an update may have added a row.
    Written = 3,
    /// The same, and the index of its key has changed, or the source has just counted it. It is counted next.
    Suspect = 4,
    /// They do not. Nobody may read it.
    Wrong = 5,
}

impl Standing {
    const ALL: [Standing; 6] = {
        use Standing::*;
        [Filling, Uncounted, Counted, Written, Suspect, Wrong]
    };

    /// Whether a reader must look before it reads the table.
    fn is_guarded(self) -> bool {
        matches!(self, Standing::Uncounted | Standing::Suspect | Standing::Wrong)
    }
}

/// A balance as it is stored. All have one length, since a version's position depends on that.
#[derive(Clone, Copy)]
pub(crate) struct Balance {
    pub rows: i64,
    pub standing: Standing,
}

impl Balance {
    pub fn decode(row: &[u8]) -> Result<Balance, Malformed> {
        let Some((rows, &[standing])) = row.split_first_chunk() else { return Err(UNREADABLE) };
        let standing = *Standing::ALL.get(usize::from(standing)).ok_or(UNREADABLE)?;
        Ok(Balance { rows: i64::from_le_bytes(*rows), standing })
    }

    fn encode(self) -> Vec<u8> {
        [&self.rows.to_le_bytes()[..], &[self.standing as u8]].concat()
    }
}

struct Account {
    balance: Balance,
    /// The last commit that has written the table, or a later one.
    written_at: Lsn,
    /// The last change of its key's index. A count from before that leaves it suspect.
    suspected_at: Lsn,
    /// Where the id went out of use. A guard stays for as long as an earlier snapshot is held.
    closed_at: Option<Lsn>,
    /// It is known to be among the [unstored](Accounts::unstored), which spares each row a search.
    is_unstored: bool,
}

#[derive(Default)]
struct Accounts {
    by_table: FxHashMap<TableId, Account>,
    /// Those that the next snapshot must have anew.
    unstored: BTreeSet<TableId>,
    guarded: BTreeSet<TableId>,
}

/// The balances of one store, as of what the applier has read.
#[derive(Default)]
pub struct Balances {
    accounts: Mutex<Accounts>,
    has_guards: AtomicBool,
    /// Whether a task counts tables, and reports those that are wrong. A kept copy has none, and
    /// shows the rows that it has.
    is_watched: AtomicBool,
    /// Wakes the loops of that task: a table has got a balance, or is to be counted soon.
    pub news: Notify,
    /// Held by the one reader that is counting a table.
    pub(crate) reader_turn: Mutex<()>,
}

impl Balances {
    /// Forgets all that has not been stored, and takes these rows of a snapshot at `lsn`.
    pub(crate) fn reset(&self, stored: Vec<(TableId, Balance)>, lsn: Lsn) {
        self.edit(|accounts| {
            *accounts = Accounts::default();
            for (table, balance) in stored {
                accounts.by_table.insert(table, Account::new(balance, lsn));
                accounts.guarded.extend(balance.standing.is_guarded().then_some(table));
                self.announce();
            }
        });
    }

    /// From now on, readers are kept from tables that have not been found to add up.
    pub fn watch(&self) {
        self.is_watched.store(true, SeqCst);
    }

    /// Sums a small commit that ends at `at`.
    pub fn add_commit(&self, at: Lsn, changes: &[u8]) -> Result<(), Fault> {
        let mut accounts = self.accounts.lock();
        if accounts.by_table.is_empty() {
            return Ok(());
        }
        let mut last = None;
        for change in positioned(Lsn::ZERO, changes) {
            let (_, Change { op, table, .. }) = change?;
            let net = balance::net_of(op);
            if last.replace(table) != Some(table) || net != 0 {
                accounts.add(table, net, at);
            }
        }
        Ok(())
    }

    /// Takes the entries of a commit that ends at `at`.
    pub fn add_entries(&self, at: Lsn, entries: &[(TableId, Entry)]) {
        self.edit(|accounts| entries.iter().for_each(|&(table, entry)| accounts.enter(table, entry, at)));
        if entries.iter().any(|(_, entry)| !matches!(entry, Entry::Add(_))) {
            self.announce();
        }
    }

    /// The balances that have changed, each as a commit that ends at `end`, for [`Store::apply`](crate::Store::apply).
    ///
    /// One is stored even if its changes cancel out. A crash may have left a version from their midst.
    pub fn take_commits(&self, end: Lsn) -> Vec<(Lsn, Bytes)> {
        let Accounts { by_table, unstored, .. } = &mut *self.accounts.lock();
        let commit = |table| {
            let (mut op, mut row) = (Op::Delete, Vec::new());
            if let Some(account) = by_table.get_mut(&table).filter(|account| account.closed_at.is_none()) {
                (op, row, account.is_unstored) = (Op::Update, account.balance.encode(), false);
            }
            let mut changes = Vec::new();
            Change { op, table: balance::TABLE, key: &balance::key(table), row: &row }.encode(&mut changes);
            (Lsn(end.0 - changes.len() as u64 - 1), changes.into())
        };
        take(unstored).into_iter().map(commit).collect()
    }

    /// The tables in use that have this standing, oldest first.
    pub fn tables(&self, standing: Standing) -> Vec<TableId> {
        let accounts = self.accounts.lock();
        let fits = |table: &&TableId| {
            let account = &accounts.by_table[*table];
            account.balance.standing == standing && account.closed_at.is_none()
        };
        let mut tables: Vec<_> = match standing.is_guarded() {
            true => accounts.guarded.iter().filter(fits).copied().collect(),
            false => accounts.by_table.keys().filter(fits).copied().collect(),
        };
        tables.sort_unstable();
        tables
    }

    /// The table's standing, if that bears on a reader of the snapshot at `lsn`.
    #[inline]
    pub(crate) fn guard(&self, table: TableId, lsn: Lsn) -> Option<Standing> {
        if !self.has_guards.load(SeqCst) || !self.is_watched.load(SeqCst) {
            return None;
        }
        let accounts = self.accounts.lock();
        let account = accounts.by_table.get(&table)?;
        match account.balance.standing {
            Standing::Suspect if lsn < account.suspected_at => None,
            standing => standing.is_guarded().then_some(standing),
        }
    }

    /// Takes the outcome of a count in the snapshot at `lsn`, by which the table's copy had ended.
    pub(crate) fn note_count(&self, table: TableId, lsn: Lsn, adds_up: bool) {
        self.edit(|accounts| {
            let Some(account) = accounts.by_table.get(&table) else { return };
            let standing = match account.balance.standing {
                Standing::Wrong => Standing::Wrong,
                _ if !adds_up => Standing::Wrong,
                // The count is from before the balance was opened again.
                Standing::Filling => Standing::Filling,
                _ if account.written_at <= lsn => Standing::Counted,
                Standing::Suspect if lsn < account.suspected_at => Standing::Suspect,
                _ => Standing::Written,
            };
            accounts.set(table, standing);
        });
    }

    /// Drops the guards of ids that no snapshot has any more. `oldest` is the oldest that is held.
    pub(crate) fn forget_closed(&self, oldest: Lsn) {
        self.edit(|Accounts { by_table, guarded, .. }| {
            let is_gone = |table: &TableId| by_table[table].closed_at.is_some_and(|at| at < oldest);
            Vec::from_iter(guarded.extract_if(.., is_gone)).iter().for_each(|table| _ = by_table.remove(table));
        });
    }

    /// Wakes whoever waits for news, and whoever next does.
    fn announce(&self) {
        self.news.notify_waiters();
        self.news.notify_one();
    }

    fn edit(&self, change: impl FnOnce(&mut Accounts)) {
        let mut accounts = self.accounts.lock();
        change(&mut accounts);
        self.has_guards.store(!accounts.guarded.is_empty(), SeqCst);
    }
}

impl Account {
    fn new(balance: Balance, at: Lsn) -> Account {
        Account { balance, written_at: at, suspected_at: at, closed_at: None, is_unstored: false }
    }
}

impl Accounts {
    #[inline]
    fn add(&mut self, table: TableId, net: i64, at: Lsn) {
        let Some(account) = self.by_table.get_mut(&table) else { return };
        (account.balance.rows, account.written_at) = (account.balance.rows + net, at);
        let was_counted = account.balance.standing == Standing::Counted;
        if was_counted {
            account.balance.standing = Standing::Written;
        }
        if (net != 0 || was_counted) && !replace(&mut account.is_unstored, true) {
            self.unstored.insert(table);
        }
    }

    fn enter(&mut self, table: TableId, entry: Entry, at: Lsn) {
        match (entry, self.by_table.get_mut(&table)) {
            (Entry::Open { is_filling }, _) => {
                let standing = if is_filling { Standing::Filling } else { Standing::Counted };
                self.by_table.insert(table, Account::new(Balance { rows: 0, standing }, at));
                self.set(table, standing);
            }
            (Entry::Reopen | Entry::Compare, Some(account)) if account.balance.standing == Standing::Wrong => {}
            (Entry::Reopen, _) => self.enter(table, Entry::Open { is_filling: true }, at),
            (_, None) => {}
            (Entry::Compare, Some(account)) => {
                (account.written_at, account.suspected_at) = (at, at);
                self.set(table, Standing::Suspect);
            }
            (Entry::Add(net), _) => self.add(table, net, at),
            (Entry::Copied { .. }, _) => self.set(table, Standing::Uncounted),
            // Without a write no key can have been repeated.
            (Entry::Recount, Some(account)) => {
                account.suspected_at = at;
                if account.balance.standing == Standing::Written {
                    self.set(table, Standing::Suspect);
                }
            }
            (Entry::Close, Some(account)) => {
                account.closed_at = Some(at);
                self.unstored.insert(table);
                if !account.balance.standing.is_guarded() {
                    self.by_table.remove(&table);
                }
            }
        }
    }

    fn set(&mut self, table: TableId, standing: Standing) {
        let account = self.by_table.get_mut(&table).expect("the table has a balance");
        account.balance.standing = standing;
        if account.closed_at.is_none() {
            self.unstored.insert(table);
        }
        if standing.is_guarded() {
            self.guarded.insert(table);
        } else {
            self.guarded.remove(&table);
            if account.closed_at.is_some() {
                self.by_table.remove(&table);
            }
        }
    }
}
