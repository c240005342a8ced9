//! Reads the source's catalog again and again, since the stream says nothing of DDL.
//!
//! No commit is translated until there is a reading from after it, so a reading must be cheap. It asks only for
//! a fingerprint of the catalog's rows, and for the schemas and overrides when that has changed.
//! Readings go on however far
//! the stream lags, which keeps short the stretch of WAL in which a change is known to lie.
//!
//! A reading cannot show what came and went since the one before. After any sign of that it brings a [`Stretch`], whose
//! commits replicas pass over.
//!
//! The physical WAL says which commits have changed a catalog. The others need only a *glance*, which tells that they
//! show on the source, and costs the same however large the catalog is.
//!
//! The signs of what came and went are counted in the poller's own session on the source. So on a new connection it
//! assumes the worst of all the time since its last delivered reading, as it does at its start.

mod access_paths;
pub(crate) mod parents;
pub(crate) mod stirrings;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_translate::pgoutput::{Oid, SourceXid};
use freshet_translate::protections::KeptOff;
use freshet_translate::schema::TableSchema;
use freshet_translate::{
    Catalog, Moment, OverridesChange, Readings, Rows, SchemaChange, Seen, Sign, SourceSnapshot, Stretch,
};
use freshet_types::Lsn;
use freshet_types::overrides::{LARGE_OBJECTS, Overrides};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::kept_off::{self, Precedent};
use super::large_objects::LargeObjects;
use super::{Digests, Fingerprint, currency, overrides};
use crate::connection::reopening::Reopener;
use crate::connection::{Connection, in_time, wal};
use crate::history::landmark;
use crate::history::timeline::TimelineWatch;
use crate::{Interruption, Result, Source, catalog, publication};
use access_paths::PathWatch;
use parents::{ParentWatch, ParsedAt};
use stirrings::Stirrings;

/// Between two readings that are waited for. The pause is some times as long as a fingerprint takes, so that a
/// large catalog costs lag here and not a core of the source's.
const PAUSE_MIN: Duration = Duration::from_millis(4);
const PAUSE_MAX: Duration = Duration::from_millis(250);
const PAUSE_FACTOR: u32 = 3;
/// The pause is this many times as long if nobody is waiting.
const IDLE_FACTOR: u32 = 8;
/// Glances stand in for readings for at most this long.
const GLANCES_MAX: Duration = Duration::from_millis(500);
/// A reading that ends this late counts as a change, since a table may have been made and dropped meanwhile.
const AWAY_AFTER: Duration = Duration::from_millis(100);

/// The source's WAL just after a reading's snapshot: where it ends, the size of its files, and whether it is a standby's.
type WalAfter = (String, u64, bool);

/// Where the poller leaves its readings.
#[derive(Default)]
pub(crate) struct Mailbox {
    pub readings: Mutex<Readings>,
    pub filled: Notify,
    /// Asks for a reading as soon as may be.
    pub wanted: Notify,
    /// A glance will not do.
    pub has_catalog_changed: AtomicBool,
    /// A reading has differed from the one before it.
    pub changed: Notify,
    /// The tables that could not be published, each with the state that says why.
    pub unpublished: Mutex<BTreeMap<Oid, Rows>>,
    /// A restored publication lists a table, and the decoder has none of its own.
    has_strays: Notify,
}

impl Mailbox {
    /// The number of a reading that has not begun yet, nor has any later one.
    pub fn first_to_come(&self) -> u64 {
        self.readings.lock().latest.number + 2
    }
}

pub(crate) struct CatalogPoller<'a> {
    source: &'a Source,
    sql: Connection,
    reopener: Reopener,
    /// The `lc_monetary` that the sender has been given, and that any new connection must have too.
    currency: Option<String>,
    mailbox: &'a Mailbox,
    publication: Oid,
    /// Whether `schemas` began as the tables of a stream, so that any other is new.
    has_stream: bool,
    /// As of the last reading.
    schemas: watch::Sender<BTreeMap<Oid, TableSchema>>,
    /// The changes in `schemas` that the mailbox has yet to get. They outlast a reading that is cut short.
    undelivered: BTreeMap<Oid, Option<TableSchema>>,
    /// As of the last reading that was delivered.
    overrides: Overrides,
    digests: Digests,
    fingerprint: Fingerprint,
    paths: PathWatch,
    parents: ParentWatch,
    stirrings: Stirrings,
    large_objects: LargeObjects,
    timeline: TimelineWatch,
    moment: Moment,
    /// When the next reading should begin at the latest. `None` before the first.
    due_at: Option<Instant>,
}

impl<'a> CatalogPoller<'a> {
    /// Takes the first reading, which has all that differs from what the decoder knows.
    pub async fn start(source: &'a Source, known: &Catalog, mailbox: &'a Mailbox) -> Result<CatalogPoller<'a>> {
        let kept = known.tables.iter().filter(|(_, table)| table.transition.as_ref().is_none_or(|it| !it.is_drop));
        let schemas = watch::Sender::new(kept.map(|(&oid, table)| (oid, table.schema.clone())).collect());
        let (mut sql, (digests, fingerprint, moment)) =
            (Connection::for_sql(&source.server).await?, Default::default());
        publication::recall(&mut sql, source, known.publication).await?;
        crate::connection::in_time(publication::renew_comment(&mut sql, source)).await?;
        let timeline = TimelineWatch::start(&mut sql, source).await?;
        let mut poller = CatalogPoller {
            source,
            sql,
            reopener: Reopener::new(&source.server),
            currency: None,
            undelivered: BTreeMap::new(),
            mailbox,
            publication: known.publication,
            has_stream: known.is_whole,
            schemas,
            overrides: known.overrides.clone(),
            digests,
            fingerprint,
            paths: PathWatch::start(known),
            parents: ParentWatch::default(),
            stirrings: Stirrings::default(),
            large_objects: LargeObjects::default(),
            timeline,
            moment,
            due_at: None,
        };
        poller.read_first().await?;
        Ok(poller)
    }

    /// Prepares a new connection, and takes a reading that trusts nothing which the last one had watched.
    async fn read_first(&mut self) -> Result<()> {
        let after = format!("json_build_array({}, {}, pg_is_in_recovery())", wal::INSERTED, wal::SEGMENT_BYTES);
        let glance = format!("json_build_array({}, {})", wal::releasable(self.source), catalog::SNAPSHOT);
        let prepare = format!(
            "PREPARE fingerprint AS SELECT; PREPARE wal_after AS SELECT {after}; PREPARE glance AS SELECT {glance}; {}",
            self.currency.as_deref().map(currency::hold).unwrap_or_default()
        );
        in_time(self.sql.execute(&prepare)).await?;
        self.parents = ParentWatch::start(&mut self.sql).await?;
        self.stirrings = Stirrings::start(&mut self.sql).await?;
        self.due_at = None;
        self.read_schemas(Some(Sign::Clear)).await
    }

    /// Has the sender print money as our schemas say that it does, and returns that locale.
    pub async fn share_currency(&mut self, sender: &mut Connection) -> Result<String> {
        let locale: String = self.sql.ask(&format!("SELECT to_json(current_setting('{}'))", currency::SETTING)).await?;
        self.currency = Some(locale.clone());
        in_time(sender.execute(&currency::hold(&locale))).await.map(|_| locale)
    }

    /// Also keeps the decoder's own publication in step with the tables.
    pub async fn run(self) -> Result<Infallible> {
        tokio::select! {
            ended = publication::maintain(self.source, self.schemas.subscribe(), &self.mailbox.unpublished) => ended,
            never = publication::empty_strays(self.source, &self.mailbox.has_strays) => match never {},
            ended = self.keep_polling() => ended,
        }
    }

    async fn keep_polling(mut self) -> Result<Infallible> {
        let Err(mut why) = self.poll().await;
        loop {
            self.sql.reopen(&mut self.reopener, why).await?;
            Err(why) = match self.read_first().await {
                Ok(()) => self.poll().await,
                Err(why) => Err(why),
            };
        }
    }

    async fn poll(&mut self) -> Result<Infallible> {
        self.reopener.note_progress();
        let closing = format!("EXECUTE fingerprint; COMMIT; {}; {}", parents::PROBE, stirrings::SEARCH);
        let mut read_at = Instant::now();
        self.due_at = Some(read_at);
        loop {
            let began = Instant::now();
            let has_changed = self.mailbox.has_catalog_changed.swap(false, Relaxed);
            let mut pause = PAUSE_MIN;
            if self.source.reads_wal() && !has_changed && began - read_at < GLANCES_MAX {
                self.glance().await?;
            } else {
                let statements = format!("{}; {closing}", self.opening("BEGIN ISOLATION LEVEL REPEATABLE READ"));
                let (flushed, after, entries, (fingerprint, snapshot), probed, searches): (
                    String,
                    _,
                    _,
                    (Fingerprint, _),
                    _,
                    _,
                ) = self.large_objects.look_after(&mut self.sql, &statements).await?;
                let counted = self.stirrings.note_count(entries, &self.moment.snapshot, &snapshot);
                let sign = self.stirrings.note_search(searches).max(counted);
                if has_changed || !self.source.reads_wal() {
                    pause = (began.elapsed() * PAUSE_FACTOR).clamp(PAUSE_MIN, PAUSE_MAX);
                }
                if fingerprint == self.fingerprint && self.has_told_of_large_objects() {
                    let taken = Taken { flushed: flushed.parse()?, snapshot, after, sign };
                    self.deliver(taken, None, Some(probed)).await?;
                } else {
                    self.read_schemas(sign).await?;
                }
                read_at = Instant::now();
            }
            self.due_at = Some(began + pause * IDLE_FACTOR);
            sleep_until(began + pause).await;
            let _ = timeout_at(began + pause * IDLE_FACTOR, self.mailbox.wanted.notified()).await;
        }
    }

    /// Takes the snapshot of a transaction that begins so, between two looks at the WAL.
    fn opening(&self, begin: &str) -> String {
        let flushed = wal::releasable(self.source);
        format!("BEGIN; SELECT to_json({flushed}); COMMIT; {begin}; EXECUTE wal_after; {}", self.stirrings.count())
    }

    fn has_told_of_large_objects(&self) -> bool {
        self.overrides.relations.contains(&list_of_large_objects()) == self.large_objects.may_exist()
    }

    async fn glance(&mut self) -> Result<()> {
        let [(flushed, snapshot)]: [(String, _); 1] =
            self.large_objects.look_after(&mut self.sql, "EXECUTE glance").await?;
        if !self.has_told_of_large_objects() {
            return self.read_schemas(Some(Sign::Clear)).await;
        }
        self.mailbox.readings.lock().latest =
            Moment { number: self.moment.number, flushed: flushed.parse()?, snapshot };
        self.mailbox.filled.notify_one();
        Ok(())
    }

    /// `sign` is what has been found since the last reading that was delivered.
    async fn read_schemas(&mut self, sign: Option<Sign>) -> Result<()> {
        let (opening, sql, source) = (self.opening(&catalog::beginning()), &mut self.sql, self.source);
        sql.frees_locks = true;
        let (flushed, after, entries): (String, _, _) = sql.ask_each(&opening).await?;
        if publication::oid(sql, source).await? != self.publication {
            return Err(Interruption::Recopy("the publication has been dropped".into()));
        }
        if publication::has_strays(sql, source).await? {
            self.mailbox.has_strays.notify_one();
        }
        let columns = KeptOff::among(self.schemas.borrow().values(), &source.choices());
        let precedent = Precedent { columns, is_complete: self.has_stream };
        let (digests, read) = catalog::schemas_since(sql, source, &self.digests, &precedent).await?;
        let changed = differences(&self.schemas.borrow(), &digests, read);
        let is_touched = |oid: &Oid| changed.contains_key(oid) || self.digests.get(oid) != digests.get(oid);
        let paths = access_paths::read(sql, &Vec::from_iter(digests.keys().copied().filter(is_touched))).await?;
        let may_have_private_rows = kept_off::may_have_private_rows(sql, source).await?;
        self.mailbox.readings.lock().may_have_private_rows = may_have_private_rows;
        let mut overrides = overrides::read(sql, source).await?;
        catalog::prepare_fingerprint(sql, digests.keys().copied()).await?;
        sql.frees_locks = false;
        let closing = format!("EXECUTE fingerprint; COMMIT; {}", stirrings::SEARCH);
        let ((fingerprint, snapshot), searches): ((Fingerprint, _), _) =
            self.large_objects.look_after(sql, &closing).await?;
        let is_redefined = fingerprint.of_definitions != self.fingerprint.of_definitions;
        overrides.relations.extend(self.large_objects.may_exist().then(list_of_large_objects));
        let overrides = Some(overrides).filter(|read| *read != self.overrides);
        (self.digests, self.fingerprint) = (digests, fingerprint);

        if !changed.is_empty() {
            self.schemas.send_modify(|schemas| {
                schemas.retain(|oid, _| !changed.contains_key(oid));
                schemas.extend(changed.values().flatten().map(|schema| (schema.oid, schema.clone())));
            });
        } else {
            // A restore may have added tables to an earlier publication.
            self.schemas.send_modify(|_| ());
        }
        self.undelivered.extend(changed);
        self.paths.note(paths, &self.schemas.borrow());
        self.parents.choose(sql, |oid| self.digests.contains_key(oid)).await?;
        let counted = self.stirrings.note_count(entries, &self.moment.snapshot, &snapshot);
        let found = Some(if is_redefined { Sign::Clear } else { Sign::Faint });
        let sign = sign.max(counted).max(self.stirrings.note_search(searches)).max(found);
        let taken = Taken { flushed: flushed.parse()?, snapshot, after, sign };
        self.deliver(taken, overrides, None).await
    }

    /// A parent that may have had other children meanwhile counts as changed, even if its schema is the same.
    async fn deliver(
        &mut self,
        Taken { flushed, snapshot, after: (after, segment_bytes, is_standby), sign }: Taken,
        overrides: Option<Overrides>,
        probed: Option<ParsedAt>,
    ) -> Result<()> {
        let is_new = |read: &Overrides| *read != Overrides { may_lack_tables: false, ..self.overrides.clone() };
        let landmark = match !self.undelivered.is_empty() || overrides.as_ref().is_some_and(is_new) {
            true => Some(landmark::leave(&mut self.sql).await?),
            false => None,
        };
        for oid in self.parents.in_doubt(&mut self.sql, probed).await? {
            self.undelivered.extend(self.schemas.borrow().get(&oid).map(|schema| (oid, Some(schema.clone()))));
        }
        let after = wal::end_of_last_record(after.parse()?, segment_bytes);
        let timeline = self.timeline.through(flushed).await?;
        let mut change = None;
        let has_been_away = self.due_at.is_none_or(|due_at| due_at.elapsed() > AWAY_AFTER);
        let is_of_paths_alone = self.undelivered.is_empty() && overrides.is_none() && !has_been_away;
        if !is_of_paths_alone || !self.paths.undelivered.is_empty() {
            let until = wal::inserted(&mut self.sql).await?;
            wal::push(&mut self.sql, 0).await?;
            // Nothing fails from here on, so the change is delivered.
            overrides.iter().for_each(|read| self.overrides.clone_from(read));
            let (schemas, overrides) = (std::mem::take(&mut self.undelivered), overrides.map(OverridesChange::to));
            let (since, access_paths) = (self.moment.clone(), std::mem::take(&mut self.paths.undelivered));
            change = Some(SchemaChange { since, until, landmark, schemas, overrides, access_paths, is_of_paths_alone });
        }
        let sign = sign.max(change.as_ref().map(|_| if has_been_away { Sign::Clear } else { Sign::Faint }));
        let stretch = Stretch {
            sign: sign.unwrap_or(Sign::Faint),
            since: self.moment.clone(),
            until: change.as_ref().map_or(after, |change| change.until),
            seen: match is_standby {
                true => Seen::OnStandby(flushed..=after, snapshot.next.wrapping_sub(1) as SourceXid),
                false => Seen::OnPrimary(snapshot.clone()),
            },
        };
        let moment = Moment { number: self.moment.number + 1, flushed, snapshot };
        let mut readings = self.mailbox.readings.lock();
        readings.timeline = timeline;
        if sign.is_some() {
            readings.push_stretch(stretch.clone());
        }
        readings.up_to_latest_whole = Some(stretch);
        if let Some(change) = change {
            readings.push(change);
            self.mailbox.changed.notify_one();
        }
        readings.latest.clone_from(&moment);
        readings.latest_whole.clone_from(&moment);
        self.moment = moment;
        self.mailbox.filled.notify_one();
        Ok(())
    }
}

struct Taken {
    flushed: Lsn,
    snapshot: SourceSnapshot,
    after: WalAfter,
    /// That the catalog has not stood still since the last reading.
    sign: Option<Sign>,
}

fn list_of_large_objects() -> (String, String) {
    (LARGE_OBJECTS.0.to_owned(), LARGE_OBJECTS.1.to_owned())
}

fn differences(
    old: &BTreeMap<Oid, TableSchema>,
    chosen: &Digests,
    read: Vec<TableSchema>,
) -> BTreeMap<Oid, Option<TableSchema>> {
    let gone = old.keys().filter(|oid| !chosen.contains_key(oid)).map(|&oid| (oid, None));
    let changed = read.into_iter().filter(|schema| old.get(&schema.oid) != Some(schema));
    gone.chain(changed.map(|schema| (schema.oid, Some(schema)))).collect()
}
