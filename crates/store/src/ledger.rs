//! Every change to the transaction table, and to the records of litter and of wide rows.
//!
//! Changes are made under one lock, first in the engine and then in memory, so that both see them in
//! one order. Each writes a row or two; versions are never written under the lock.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use freshet_types::{Change, Fault, Lsn, Progress, RecoveryPoint, TableId, Xid};
use parking_lot::MutexGuard;

use crate::engine::{Batch, Engine};
use crate::fates::{Fate, Fates, Hold, Transaction};
use crate::litter::Litter;
use crate::readers::Bounds;
use crate::shared::Visibility;
use crate::system::{self, Account, Key};

#[derive(Default)]
pub struct Books {
    pub staged_below: Lsn,
    pub accounts: BTreeMap<Xid, Account>,
    /// The delete markers that no large transaction answers for.
    pub markers: BTreeMap<TableId, Litter>,
    /// Those that the sweep under way has taken on. They stay on disk until it ends.
    pub sweeping: BTreeMap<TableId, Litter>,
}

/// What a sweep of one table would settle.
#[derive(Default)]
pub struct Debt {
    pub litter: Vec<Litter>,
    pub garbage_bytes: u64,
    pub transactions: Vec<Xid>,
    pub cuts: u64,
}

pub struct Ledger<'a> {
    engine: &'a dyn Engine,
    visibility: &'a Visibility,
    books: MutexGuard<'a, Books>,
    fates: Arc<Fates>,
}

impl<'a> Ledger<'a> {
    pub fn new(engine: &'a dyn Engine, visibility: &'a Visibility, books: MutexGuard<'a, Books>) -> Ledger<'a> {
        Ledger { engine, visibility, books, fates: visibility.fates.load() }
    }

    fn change_fates(&mut self, change: impl FnOnce(&mut Fates)) {
        change(Arc::make_mut(&mut self.fates));
        self.visibility.fates.store(self.fates.clone());
    }

    fn account(&mut self, xid: Xid) -> &mut Account {
        self.books.accounts.entry(xid).or_default()
    }

    fn set_fate(&mut self, xid: Xid, fate: Fate) -> Result<(), Fault> {
        self.engine.write(Key::Fate(xid).set(&fate))?;
        self.account(xid);
        self.change_fates(|fates| fates.entry(xid).fate = fate);
        Ok(())
    }

    pub fn begin(&mut self, xid: Xid) -> Result<(), Fault> {
        if self.fates.get(xid).is_some() || xid.0 < self.visibility.readers.applied() {
            return Ok(());
        }
        self.set_fate(xid, Fate::Open)
    }

    /// Accounts for versions about to be staged, all before `end`. Without a hold they must be discarded.
    pub fn admit(&mut self, xid: Xid, end: Lsn, litter: BTreeMap<TableId, Litter>) -> Result<Option<Hold>, Fault> {
        let Some(transaction) = self.fates.open(xid) else { return Ok(None) };
        let hold = transaction.hold();
        if !transaction.writes_catalog && litter.contains_key(&TableId::CATALOG) {
            self.change_fates(|fates| fates.entry(xid).writes_catalog = true);
        }
        self.books.staged_below = self.books.staged_below.max(end);
        let mut batch = Key::StagedBelow.set(&self.books.staged_below);
        for (table, litter) in litter {
            Key::Litter(xid, table).put(&mut batch, merge(&mut self.account(xid).litter, table, litter));
        }
        self.engine.write(batch)?;
        Ok(Some(hold))
    }

    pub fn cut(&mut self, xid: Xid, range: Range<Lsn>) -> Result<(), Fault> {
        if self.fates.open(xid).is_some_and(|transaction| !transaction.cuts.covers(&range)) {
            self.engine.write(Key::Cut(xid, range.clone()).set(&()))?;
            self.change_fates(|fates| fates.entry(xid).cuts.insert(range));
        }
        Ok(())
    }

    pub fn mark_staged(&mut self, xid: Xid, progress: Progress) -> Result<(), Fault> {
        if self.fates.open(xid).is_some() && self.staged(xid).is_some_and(|old| old.through <= progress.through) {
            self.engine.write(Key::Progress(xid).set(&progress))?;
            self.account(xid).progress = Some(progress);
        }
        Ok(())
    }

    pub fn commit(&mut self, xid: Xid, at: Lsn) -> Result<(), Fault> {
        let stamper = self.visibility.zones.stamper(at);
        for (&table, litter) in self.books.accounts.get(&xid).into_iter().flat_map(|account| &account.litter) {
            stamper.stamp_range(table, &litter.range(), at);
        }
        match self.fates.get(xid).map(|transaction| (transaction.fate, transaction.writes_catalog)) {
            Some((Fate::Open, writes_catalog)) => {
                if writes_catalog {
                    self.visibility.note_catalog_commit(at);
                }
                self.set_fate(xid, Fate::Committed(at))
            }
            Some((Fate::Committed(known), _)) if known == at => Ok(()),
            None if at <= self.visibility.readers.applied() => Ok(()),
            Some((fate, _)) => Err(Fault::Inconsistent(format!("transaction {xid} commits at {at} but is {fate:?}"))),
            None => Err(Fault::Inconsistent(format!("transaction {xid} commits at {at} but never began"))),
        }
    }

    pub fn abort(&mut self, xid: Xid, at: Lsn) -> Result<(), Fault> {
        self.begin(xid)?;
        match self.fates.get(xid).map(|transaction| transaction.fate) {
            Some(Fate::Open) => self.set_fate(xid, Fate::Aborted(at)),
            Some(Fate::Aborted(_)) | None => Ok(()),
            Some(fate) => Err(Fault::Inconsistent(format!("transaction {xid} aborts at {at} but is {fate:?}"))),
        }
    }

    pub fn staged(&self, xid: Xid) -> Option<Progress> {
        self.books.accounts.get(&xid).map(|account| account.progress.unwrap_or(Progress::none(xid)))
    }

    pub fn recovery_point(&self) -> RecoveryPoint {
        system::recovery_point(self.visibility.readers.applied(), &self.fates, &self.books.accounts)
    }

    /// Comes before the row is written.
    pub fn note_wide(&mut self, Change { table, key, row, .. }: &Change) -> Result<(), Fault> {
        let known = self.visibility.wide_rows().unwrap_or_default();
        if known.at(*table, key) < row.len() {
            let mut rows = Arc::unwrap_or_clone(known);
            rows.add(*table, key, row.len());
            self.engine.write(Key::WideRows.set(&rows))?;
            self.visibility.set_wide_rows(rows);
        }
        Ok(())
    }

    pub fn note_markers(&mut self, markers: BTreeMap<TableId, Litter>) -> Result<(), Fault> {
        let mut batch = Batch::default();
        for (table, litter) in markers {
            merge(&mut self.books.markers, table, litter);
            self.put_markers(&mut batch, table);
        }
        self.engine.write(batch)
    }

    fn put_markers(&self, batch: &mut Batch, table: TableId) {
        match Litter::union(self.books.markers.get(&table).into_iter().chain(self.books.sweeping.get(&table))) {
            Some(litter) => Key::Markers(table).put(batch, &litter),
            None => batch.delete(&Key::Markers(table).encode()),
        }
    }

    /// Each transaction, and whether it is *ripe*: over for good, crash or not, with no write in
    /// flight and no reader that could tell it from any other of the past.
    fn transactions(&self, bounds: &Bounds) -> impl Iterator<Item = (Xid, &Transaction, &Account, bool)> {
        self.fates.transactions.iter().zip(self.books.accounts.values()).map(|((&xid, transaction), account)| {
            let limit = if matches!(transaction.fate, Fate::Aborted(_)) { bounds.horizon } else { bounds.oldest() };
            (xid, &**transaction, account, transaction.fate.has_ended_by(limit) && !transaction.is_held())
        })
    }

    pub fn debts(&self, bounds: &Bounds) -> BTreeMap<TableId, Debt> {
        let mut debts = BTreeMap::<TableId, Debt>::new();
        let mut owe = |table: TableId, litter: &Litter, garbage_bytes: u64, debtor: Option<(Xid, usize)>| {
            let debt = debts.entry(table).or_default();
            debt.litter.push(litter.clone());
            debt.garbage_bytes += garbage_bytes;
            debt.transactions.extend(debtor.map(|(xid, _)| xid));
            debt.cuts += debtor.map_or(0, |(_, cuts)| cuts as u64);
        };
        for (&table, litter) in self.books.markers.iter().filter(|(_, litter)| litter.since <= bounds.oldest()) {
            owe(table, litter, litter.replaced_bytes, None);
        }
        for (xid, transaction, account, _) in self.transactions(bounds).filter(|(.., is_ripe)| *is_ripe) {
            for (&table, litter) in &account.litter {
                owe(table, litter, garbage_bytes(transaction, litter), Some((xid, transaction.cuts.len())));
            }
        }
        debts
    }

    pub fn tables_in_use(&self, bounds: &Bounds) -> BTreeSet<TableId> {
        let unripe = self.transactions(bounds).filter(|(.., is_ripe)| !is_ripe);
        unripe.flat_map(|(_, _, account, _)| account.litter.keys().copied()).collect()
    }

    /// Takes on the table's markers as they are now, and returns where they lie.
    pub fn start_sweep(&mut self, table: TableId) -> Option<Litter> {
        if let Some(litter) = self.books.markers.remove(&table) {
            merge(&mut self.books.sweeping, table, litter);
        }
        self.books.sweeping.get(&table).cloned()
    }

    /// The table holds no void version of `transactions`, and of the markers taken on, only `left`.
    pub fn finish_sweep(&mut self, table: TableId, transactions: &[Xid], left: Option<Litter>) -> Result<(), Fault> {
        let mut batch = Batch::default();
        for &xid in transactions {
            self.account(xid).litter.remove(&table);
            batch.delete(&Key::Litter(xid, table).encode());
        }
        self.books.sweeping.remove(&table);
        if let Some(left) = left {
            merge(&mut self.books.markers, table, left);
        }
        self.put_markers(&mut batch, table);
        self.engine.write(batch)
    }

    /// Forgets the ripe transactions that have left no garbage. The caller deletes their rows.
    pub fn retire(&mut self, bounds: &Bounds) -> Result<Vec<Xid>, Fault> {
        let is_clean = |transaction: &Transaction, account: &Account| {
            account.litter.values().all(|litter| garbage_bytes(transaction, litter) == 0)
        };
        let retiring: Vec<Xid> = self
            .transactions(bounds)
            .filter_map(|(xid, transaction, account, is_ripe)| {
                (is_ripe && is_clean(transaction, account)).then_some(xid)
            })
            .collect();
        if !retiring.is_empty() {
            for xid in &retiring {
                self.books.accounts.remove(xid);
            }
            self.change_fates(|fates| retiring.iter().for_each(|&xid| fates.retire(xid)));
            self.engine.write(Key::Retired.set(&self.fates.retired))?;
        }
        Ok(retiring)
    }
}

/// Zero only if there is certainly none. How much was cut is not known, so all of it may have been.
fn garbage_bytes(transaction: &Transaction, litter: &Litter) -> u64 {
    match transaction.fate {
        Fate::Committed(_) if transaction.cuts.is_empty() => litter.replaced_bytes,
        _ => litter.replaced_bytes.max(litter.written_bytes),
    }
}

fn merge(all: &mut BTreeMap<TableId, Litter>, table: TableId, litter: Litter) -> &Litter {
    all.entry(table).and_modify(|known| known.merge(&litter)).or_insert(litter)
}
