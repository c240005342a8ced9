//! What a store, its snapshots and its background tasks all hold.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use freshet_types::{Fault, Lsn, WideRows, Xid};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::engine::{Access, Cursor, Engine};
use crate::fates::{Fates, Judge};
use crate::garbage::{Collector, Sight};
use crate::latest::Latest;
use crate::ledger::{Books, Ledger};
use crate::readers::{Bounds, Pin, Readers};
use crate::system::{self, Flushed, Key};
use crate::waterline::Waterline;
use crate::zones::Zones;

pub struct Shared {
    pub engine: Box<dyn Engine>,
    pub visibility: Arc<Visibility>,
    pub books: Mutex<Books>,
    /// Held while a range of wide rows is split, which reads some of them.
    pub splitting: Mutex<()>,
}

/// Everything that decides who sees a version. The engine's filters hold it too. As first made it
/// condemns nothing, which covers compactions that start before recovery has ended.
#[derive(Default)]
pub struct Visibility {
    pub fates: Latest<Fates>,
    pub readers: Readers,
    pub waterline: Arc<Waterline>,
    pub zones: Zones,
    /// Knows of a wide row before it is written. Until there is one, readers share no lock here.
    wide_rows: OnceLock<Latest<WideRows>>,
    /// The first damage that the engine has found.
    pub damage: watch::Sender<Option<String>>,
    flushed: Mutex<Flushed>,
    /// The last commit known to write the catalog.
    catalog_commit: AtomicU64,
}

impl Visibility {
    pub fn flushed(&self) -> Flushed {
        *self.flushed.lock()
    }

    pub fn bounds(&self) -> Bounds {
        self.readers.bounds(self.flushed().applied)
    }

    pub fn collector(&self, sight: Sight) -> Collector {
        Collector::new(Judge::new(self.fates.load()), self.bounds(), sight)
    }

    pub fn wide_rows(&self) -> Option<Arc<WideRows>> {
        self.wide_rows.get().map(Latest::load)
    }

    pub fn set_wide_rows(&self, rows: WideRows) {
        self.wide_rows.get_or_init(Latest::default).store(Arc::new(rows));
    }

    pub fn note_catalog_commit(&self, at: Lsn) {
        self.catalog_commit.fetch_max(at.0, Ordering::SeqCst);
    }

    pub fn publish(&self, lsn: Lsn) {
        let last = self.readers.pin();
        let is_catalog_unchanged = self.catalog_commit.load(Ordering::SeqCst) <= last.lsn.0;
        let definitions = if is_catalog_unchanged { last.definitions.clone() } else { Arc::default() };
        self.readers.publish(Pin { lsn, definitions });
    }
}

/// A cursor, and fates that are no newer than it.
pub struct Reading {
    pub judge: Judge,
    pub cursor: Box<dyn Cursor>,
}

impl Shared {
    pub fn ledger(&self) -> Ledger<'_> {
        Ledger::new(&*self.engine, &self.visibility, self.books.lock())
    }

    pub fn read(&self, access: Access) -> Reading {
        let judge = Judge::new(self.visibility.fates.load());
        Reading { judge, cursor: self.engine.cursor(access) }
    }

    /// A row's cursor over the memtables, and the position above which it misses nothing.
    pub fn read_recent(&self) -> (Reading, Lsn) {
        (self.read(Access::RecentRow), self.visibility.waterline.level())
    }

    /// For an id that a reader's fates did not know: it must have begun since.
    pub fn check_begun(&self, xid: Xid) -> Result<(), Fault> {
        if self.visibility.fates.load().accounts_for(xid) {
            return Ok(());
        }
        Err(Fault::Inconsistent(format!("the store holds a row of the unknown transaction {xid}")))
    }

    pub fn flush(&self) -> Result<(), Fault> {
        self.engine.flush()?;
        self.note_flushes()
    }

    /// Learns how far the engine has flushed, by itself or when asked.
    pub fn note_flushes(&self) -> Result<(), Fault> {
        if let Some(mark) = self.engine.get_flushed(&Key::Mark.encode())? {
            let mut flushed = self.visibility.flushed.lock();
            *flushed = system::value::<Flushed>(&mark)?.max(*flushed);
        }
        Ok(())
    }
}
