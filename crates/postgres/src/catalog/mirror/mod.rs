//! Reads the source's catalog for the [`Mirror`], beside the stream: at once when the poller has seen a change, and
//! otherwise when a digest of all the catalog's rows has changed. Only the [shards](shards) that a change bears on are read.
//!
//! It must not harm the source. It [rests](rest_after) between readings, so a large catalog makes the mirror late and takes no
//! more of a core.
//!
//! A row that cannot be carried costs its own relation or definition, and never a copy. A reading that fails costs only the
//! mirror. Either is [told of](MirrorTrouble). Each reading asks anew what every user may read.

mod catalogs;
mod content;
mod giving_way;
mod pages;
mod patches;
mod reading;
mod saved;
mod sequences;
mod shards;
mod trouble;
mod withheld;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::mem::replace;
use std::time::Duration;

use freshet_env::Env;
use freshet_translate::{Budget, Catalog};
use freshet_types::Lsn;
use freshet_types::mirror::{Mirror, PageId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tracing::{debug, info};

use self::pages::Pages;
pub(crate) use self::saved::SavedMirror;
use self::sequences::SequenceWatch;
use self::shards::Shards;
pub(crate) use self::trouble::MirrorTrouble;
use super::poller::Mailbox;
use crate::connection::{Connection, in_time, wal};
use crate::history::replay;
use crate::{Interruption, Result, Source};

/// A query that just misses a reading waits for that, a rest and the next. The rest is cut short to keep them within this.
const WAIT_MAX: Duration = Duration::from_millis(700);
/// Unless replicas are waiting, a reading is followed by a rest this many times as long.
const IDLE_REST_FACTOR: u32 = 15;
/// Only the first reading of a large catalog, or one after a change of much of it, would earn a longer rest.
const REST_MAX: Duration = Duration::from_secs(3);
/// While nothing changes, the pause between two digests of all rows is this many times as long as one takes.
const DIGEST_PAUSE_FACTOR: u32 = 40;
const DIGEST_PAUSE_MIN: Duration = Duration::from_secs(1);
const DIGEST_PAUSE_MAX: Duration = Duration::from_secs(30);
/// After a reading that was cut short.
const RETRY_PAUSE_FACTOR: u32 = 2;
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(100);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(2);
const BATCHES_QUEUED_MAX: usize = 8;
/// Beside those, when it is time to ask for more.
const UNSENT_BYTES_MAX: usize = 8 << 20;
/// If we are paused or cut off, our locks and our snapshot must not stay.
const HANG_UP_IF_SILENT: &str = "SET tcp_user_timeout = '1s'; SET idle_in_transaction_session_timeout = '2s'";

pub(crate) enum Mirrored {
    /// The changes that store one or more.
    Page(Vec<u8>),
    Index(MirrorIndex),
    /// The changes that store a reading of the sequences, and that confirm the mirror.
    Sequences(Vec<u8>),
}

pub(crate) struct MirrorIndex {
    pub mirror: Mirror,
    /// The pages that replicas have, with any that only a reading which was cut short had need of.
    pub stored: BTreeSet<PageId>,
    /// The number of a reading of the poller's that came before it.
    pub after: u64,
    /// Every commit that it shows lies before this place in the source's WAL.
    pub until: Lsn,
    pub committed: oneshot::Sender<()>,
}

pub(crate) struct MirrorReader<'a> {
    env: &'a Env,
    source: &'a Source,
    mailbox: &'a Mailbox,
    shards: Shards,
    pages: Pages,
    /// `None` while the source has no sequence.
    sequences: Option<SequenceWatch>,
    parts: mpsc::Sender<Mirrored>,
    /// The last reading.
    began: Instant,
    /// The place in the source's WAL up to which replicas know that the mirror lacks nothing.
    confirmed: Lsn,
    /// Between two digests of all rows.
    digest_pause: Duration,
}

impl<'a> MirrorReader<'a> {
    pub fn new(
        env: &'a Env,
        source: &'a Source,
        mailbox: &'a Mailbox,
        known: &Catalog,
        budget: &Budget,
    ) -> (Self, mpsc::Receiver<Mirrored>) {
        let (parts, receiver) = mpsc::channel(BATCHES_QUEUED_MAX);
        let pages = Pages::beside(BTreeSet::clone(&known.mirror_pages), budget.clone());
        (
            MirrorReader {
                env,
                source,
                mailbox,
                shards: Shards::default(),
                pages,
                sequences: None,
                parts,
                began: Instant::now(),
                confirmed: Lsn::ZERO,
                digest_pause: DIGEST_PAUSE_MIN,
            },
            receiver,
        )
    }

    /// It comes back by itself from whatever ends its connection. If the source has gone, the others notice.
    pub async fn run(mut self, trouble: &MirrorTrouble) -> Result<Infallible> {
        let saved = self.mailbox.saved_mirror.lock().clone();
        if let Some(shards) = saved.and_then(|saved| saved.restore(&mut self.pages, self.env.clock.now())) {
            info!("the mirror goes on from the checkpoint");
            self.shards = shards;
        }
        loop {
            let Err(why) = self.keep_up(trouble).await;
            trouble.note_failure(&why.to_string());
            info!("the catalog will be mirrored again: {why}");
            let rest = (self.began.elapsed() * RETRY_PAUSE_FACTOR).clamp(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
            tokio::join!(self.send_pages(), sleep(rest)).0?;
        }
    }

    async fn send_pages(&mut self) -> Result<()> {
        while let Some(change) = self.pages.take_batch()? {
            let _ = self.parts.send(Mirrored::Page(change)).await;
        }
        Ok(())
    }

    /// Sends the sequences' values if they are due, and says that the mirror shows every commit up to `confirmed`.
    async fn send_confirmation(&mut self, sql: &mut Connection, confirmed: Lsn) -> Result<()> {
        let mut changes = match &mut self.sequences {
            Some(watch) => watch.read_if_due(sql).await?.unwrap_or_default(),
            None => Vec::new(),
        };
        if replace(&mut self.confirmed, confirmed) != confirmed {
            changes.extend(Mirror::confirm(confirmed));
        }
        if !changes.is_empty() {
            let _ = self.parts.send(Mirrored::Sequences(changes)).await;
        }
        Ok(())
    }

    async fn keep_up(&mut self, trouble: &MirrorTrouble) -> Result<Infallible> {
        self.began = Instant::now();
        let sql = &mut Connection::for_sql(&self.source.server).await?;
        if sql.euc_characters().await?.is_some() {
            in_time(sql.execute("SET client_encoding = 'SQL_ASCII'")).await?;
        }
        in_time(sql.execute(HANG_UP_IF_SILENT)).await?;
        let giving_way = giving_way::GivingWay::of(sql, self.source).await?;
        loop {
            let after = self.mailbox.readings.lock().latest.number;
            self.began = Instant::now();
            let before = wal::inserted(sql).await?;
            self.shards.withhold(withheld::Withheld::of(self.source));
            while !reading::run(sql, giving_way, &mut self.shards, &mut self.pages, &|pages| offer(pages, &self.parts))
                .await?
            {
                self.send_pages().await?;
            }
            let (mirror, gaps) = self.shards.index(&self.pages.declared);
            trouble.note_reading(gaps);
            let (took, ended) = (self.began.elapsed(), Instant::now());
            let until = replay::beyond_all_streamed(sql, self.source).await?;
            self.send_pages().await?;
            debug!(
                ?took,
                pages = mirror.pages().len(),
                patched = mirror.patched.len(),
                mirror.has_gaps,
                "the catalog has been mirrored"
            );

            let (has_gaps, (committed, is_committed)) = (mirror.has_gaps, oneshot::channel());
            let has_sequences = mirror.relations.get("pg_catalog.pg_sequence").is_some_and(|it| !it.pages.is_empty());
            self.sequences = has_sequences.then(|| self.sequences.take().unwrap_or_default());
            let stored = replace(&mut self.pages.held, mirror.pages());
            let _ = self.parts.send(Mirrored::Index(MirrorIndex { mirror, stored, after, until, committed })).await;
            let is_committed = is_committed.await.is_ok();
            // Only a session that reads the WAL has checkpoints.
            if is_committed && self.source.reads_wal() {
                let saved = SavedMirror::of(&self.shards, &self.pages, until, self.env.clock.now());
                *self.mailbox.saved_mirror.lock() = Some(saved.into());
            }
            self.send_confirmation(sql, if is_committed { before } else { self.confirmed }).await?;
            let rested_at = ended + rest_after(took);
            self.await_change(sql, took * IDLE_REST_FACTOR, has_gaps).await?;
            sleep_until(rested_at).await;
        }
    }

    /// Returns when another reading is due. Unless the poller sees a change, that is no sooner than `pause`.
    async fn await_change(&mut self, sql: &mut Connection, pause: Duration, has_gaps: bool) -> Result<()> {
        let rested_at = Instant::now() + pause.clamp(DIGEST_PAUSE_MIN, DIGEST_PAUSE_MAX);
        loop {
            if timeout(self.digest_pause, self.mailbox.changed.notified()).await.is_ok() {
                return Ok(());
            }
            if has_gaps || self.shards.contents().any(|content| content.read_at.elapsed() > reading::AGE_MAX) {
                break;
            }
            let (before, asked) = (wal::inserted(sql).await?, Instant::now());
            // The source refuses if it has closed one of the relations to us.
            let digest = in_time(sql.try_execute(&self.shards.catalogs.digest_of_all())).await?.unwrap_or_default();
            self.digest_pause = (asked.elapsed() * DIGEST_PAUSE_FACTOR).clamp(DIGEST_PAUSE_MIN, DIGEST_PAUSE_MAX);
            if digest != [self.shards.digest().to_string()] {
                break;
            }
            self.shards.confirm();
            self.send_confirmation(sql, before).await?;
        }
        let _ = timeout_at(rested_at, self.mailbox.changed.notified()).await;
        Ok(())
    }
}

/// The least rest after a reading that `took` so long. It is between half as long and twice.
fn rest_after(took: Duration) -> Duration {
    WAIT_MAX.saturating_sub(took * 2).clamp(took / 2, took * 2).min(REST_MAX)
}

/// Hands the stream as many pages as it takes without waiting.
fn offer(pages: &mut Pages, parts: &mpsc::Sender<Mirrored>) -> Result<()> {
    while let Ok(place) = parts.try_reserve()
        && let Some(changes) = pages.take_batch()?
    {
        place.send(Mirrored::Page(changes));
    }
    match pages.unsent_bytes() <= UNSENT_BYTES_MAX {
        true => Ok(()),
        false => Err(Interruption::Reconnect("its pages come faster than the stream takes them".into())),
    }
}
