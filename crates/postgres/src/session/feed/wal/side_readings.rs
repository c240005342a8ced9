//! What is left of polling once the catalog comes from the WAL. It asks the source nothing unless told to.
//!
//! - It reads the [`Overrides`] for a commit that may have changed them, which waits for that. As
//!   with the poller, replicas pass over the commits from there to the reading.
//! - It reads them after each mirror too, and nobody waits. A view's digest rests on the names of all
//!   that it uses, even of kinds that are not followed, and must come to equal the mirror's.
//! - While the stream lags, it is asked for more readings, so that those stretches stay short. No glance is
//!   given during a reading, so these take only a small part of the time, or they would cause the lag that calls for them.
//! - It gives *glances*, which say how far commits show on the source, and whether it has a large object.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_translate::{Moment, OverridesReading, Seen, Sign, Stretch};
use freshet_types::overrides::Overrides;
use futures::future::BoxFuture;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::catalog::large_objects::LargeObjects;
use crate::catalog::poller::{Mailbox, list_of_large_objects};
use crate::catalog::{self, overrides};
use crate::connection::reopening::Reopener;
use crate::connection::{Connection, in_time, wal};
use crate::rate_limit::RateLimit;
use crate::{Result, Source, publication};

/// A reading that no commit waits for comes after a rest this many times as long as the last one took.
const REST_FACTOR: u32 = 8;
/// Gives how far commits may be passed on, and a snapshot. To plan that would cost more than to run it.
const GLANCE: &str = "EXECUTE side_glance";
/// Every commit waits for a glance, so they come as often as this, and a few at once after a rest.
const GLANCE_GAP: Duration = Duration::from_millis(1);
const GLANCE_BURST: u32 = 4;
/// After a reading the pause is as long as that took, which spares the source, up to this.
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// Between two looks at whether the last large object has gone.
const LARGE_OBJECTS_PERIOD: Duration = Duration::from_secs(1);

pub(super) struct SideReadings<'a> {
    source: &'a Source,
    mailbox: &'a Mailbox,
    /// A restored publication lists a table.
    has_strays: Arc<Notify>,
    sql: Connection,
    /// As of `moment`, which is that of the last whole reading that was delivered.
    overrides: Option<Overrides>,
    moment: Moment,
    large_objects: LargeObjects,
}

impl<'a> SideReadings<'a> {
    /// Takes the place of the poller.
    pub async fn succeed_poller(source: &'a Source, mailbox: &'a Mailbox) -> Result<Infallible> {
        let sql = match Connection::for_sql(&source.server).await {
            Ok(sql) => sql,
            Err(why) => Reopener::new(&source.server).after(why).await?,
        };
        SideReadings::new(source, mailbox, sql).run(false).await
    }

    /// Takes the first reading of a session that has no poller, and returns what takes the others.
    pub async fn start(source: &'a Source, mailbox: &'a Mailbox) -> Result<BoxFuture<'a, Result<Infallible>>> {
        let mut watch = SideReadings::new(source, mailbox, Connection::for_sql(&source.server).await?);
        // Zero stands for the time before the session.
        mailbox.readings.lock().latest.number = 1;
        watch.read_first().await?;
        Ok(Box::pin(watch.run(true)))
    }

    fn new(source: &'a Source, mailbox: &'a Mailbox, sql: Connection) -> SideReadings<'a> {
        let (moment, has_strays) = (mailbox.readings.lock().latest_whole.clone(), Arc::default());
        let large_objects = LargeObjects::beside_the_wal();
        SideReadings { source, mailbox, has_strays, sql, overrides: None, moment, large_objects }
    }

    async fn run(mut self, mut has_read: bool) -> Result<Infallible> {
        let (source, has_strays) = (self.source, self.has_strays.clone());
        let answering = async {
            let mut reopener = Reopener::new(&source.server);
            loop {
                let Err(why) = self.answer(&mut reopener, std::mem::take(&mut has_read)).await;
                self.sql.reopen(&mut reopener, why).await?;
            }
        };
        tokio::select! {
            ended = answering => ended,
            never = publication::empty_strays(source, &has_strays) => match never {},
        }
    }

    async fn answer(&mut self, reopener: &mut Reopener, has_read: bool) -> Result<Infallible> {
        // A request may have been lost with the last connection.
        if !has_read {
            self.read_first().await?;
        }
        reopener.note_progress();
        let (mut rested_at, mut limit) = (Instant::now(), RateLimit::new(GLANCE_GAP, GLANCE_BURST));
        loop {
            tokio::select! {
                () = self.mailbox.wanted.notified() => {}
                () = sleep_until(rested_at), if self.mailbox.is_reading_due.load(Relaxed) => {}
                () = sleep(LARGE_OBJECTS_PERIOD), if self.large_objects.may_exist() => {}
            }
            let began = Instant::now();
            let is_due = began >= rested_at && self.mailbox.is_reading_due.load(Relaxed);
            let is_awaited = self.mailbox.has_catalog_changed.swap(false, Relaxed);
            if is_awaited || is_due {
                self.mailbox.is_reading_due.store(false, Relaxed);
                self.read(is_awaited).await?;
                rested_at = Instant::now() + began.elapsed() * REST_FACTOR;
                sleep(began.elapsed().min(PAUSE_MAX)).await;
            } else {
                self.glance().await?;
                limit.pause_after(began).await;
            }
        }
    }

    /// Prepares the connection, which must be new, and takes a reading.
    async fn read_first(&mut self) -> Result<()> {
        let glance = format!("SELECT json_build_array({}, {})", wal::releasable(self.source), catalog::SNAPSHOT);
        in_time(self.sql.execute(&format!("PREPARE side_glance AS {glance}"))).await?;
        self.large_objects.prepare(&mut self.sql).await?;
        self.read(true).await
    }

    async fn glance(&mut self) -> Result<()> {
        let [(flushed, snapshot)]: [(String, _); 1] = self.large_objects.look_after(&mut self.sql, GLANCE).await?;
        let has_told = self.overrides.as_ref().map(|told| told.relations.contains(&list_of_large_objects()));
        if has_told != Some(self.large_objects.may_exist()) {
            return self.read(true).await;
        }
        let latest = &mut self.mailbox.readings.lock().latest;
        *latest = Moment { number: latest.number, flushed: flushed.parse()?, snapshot };
        self.mailbox.filled.notify_one();
        Ok(())
    }

    /// Unless the reading `is_awaited`, flushing the WAL up to it is left to the prober, so that no glance waits for the source's disk.
    async fn read(&mut self, is_awaited: bool) -> Result<()> {
        let sql = &mut self.sql;
        catalog::begin(sql).await?;
        let (flushed, snapshot): (String, _) = sql.ask(GLANCE).await?;
        let mut overrides = overrides::read_printed(sql).await?;
        if publication::has_strays(sql, self.source).await? {
            self.has_strays.notify_one();
        }
        sql.frees_locks = false;
        let [_]: [bool; 1] = self.large_objects.look_after(sql, "SELECT to_json(true); COMMIT").await?;
        overrides.relations.extend(self.large_objects.may_exist().then(list_of_large_objects));
        let (flushed, until) = (flushed.parse()?, wal::inserted(sql).await?);
        if is_awaited && wal::flushed(sql).await? < until {
            wal::push(sql, 0).await?;
        }

        let mut readings = self.mailbox.readings.lock();
        let moment = Moment { number: readings.latest.number, flushed, snapshot };
        let since = std::mem::replace(&mut self.moment, moment.clone());
        let stretch = Stretch { since, until, seen: Seen::OnPrimary(moment.snapshot.clone()), sign: Sign::Clear };
        let overrides = Some(overrides).filter(|read| self.overrides.replace(read.clone()).as_ref() != Some(read));
        readings.of_overrides.push(OverridesReading { stretch, overrides });
        (readings.latest, readings.latest_whole) = (moment.clone(), moment);
        self.mailbox.filled.notify_one();
        Ok(())
    }
}
