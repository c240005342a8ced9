//! Reads the source's catalog again and again, since the stream says nothing of DDL.
//!
//! No commit is translated until there is a reading from after it, so a reading must be cheap. It asks only for a
//! fingerprint of the newer catalog rows, and whether there is word of [the older ones](buckets). If so, the rows of
//! [the changed objects](row_watch) are read, and the tables that those bear on are judged again. Readings go on however
//! far the stream lags, which keeps short the stretch of WAL in which a change is known to lie.
//!
//! A reading cannot show what came and went since the one before. After any sign of that it brings a [`Stretch`], whose
//! commits replicas pass over.
//!
//! The physical WAL says which commits have changed a catalog. The others need only a *glance*, which tells that they
//! show on the source, and costs the same however large the catalog is.
//!
//! The signs of what came and went are counted in the poller's own session on the source. So on a new connection it
//! assumes the worst of all the time since its last delivered reading, as it does at its start.

mod births;
mod buckets;
mod chosen;
pub(crate) mod parents;
mod past_listings;
mod row_watch;
pub(crate) mod stirrings;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_translate::judge::{FormerKey, Judge, Precedent, RightsWatch};
use freshet_translate::pgoutput::{Oid, SourceXid};
use freshet_translate::protections::{KeptOff, kept_off_among};
use freshet_translate::system_catalog::SystemTable;
use freshet_translate::system_catalog::rows::PgClass;
use freshet_translate::{
    Catalog, Circumstances, Moment, OverridesChange, Readings, Rows, SchemaChange, Seen, Sighting, Sign,
    SourceSnapshot, Stretch,
};
use freshet_types::Lsn;
use freshet_types::overrides::{LARGE_OBJECTS, Overrides};
use freshet_types::rights::RightsChange;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::currency;
use super::large_objects::LargeObjects;
use super::overrides::OverrideWatch;
use super::unseen_names;
use crate::catalog::mirror::SavedMirror;
use crate::connection::reopening::Reopener;
use crate::connection::{Connection, in_time, wal};
use crate::history::timeline::TimelineWatch;
use crate::history::{landmark, replay};
use crate::walsender::standby_receipts::StandbyReceipts;
use crate::{Interruption, Result, Source, catalog, publication};
use births::{Births, Xids};
use chosen::ChosenTables;
use parents::{ParentWatch, ParsedAt};
use past_listings::PastListings;
use row_watch::{Changes, Look, RowWatch};
use stirrings::Stirrings;

/// Between two readings that are waited for. The pause is some times as long as a fingerprint takes, so that a
/// large catalog costs lag here and not a core of the source's.
const PAUSE_MIN: Duration = Duration::from_millis(4);
/// With buckets, each reading lists the source's locks, which holds up its writers for some microseconds.
const PAUSE_MIN_WITH_BUCKETS: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(250);
const PAUSE_FACTOR: u32 = 3;
/// A reading that looked for changes in vain, as after a temporary table, lengthens the pause to at most this.
const PAUSE_MAX_AFTER_SEARCH: Duration = Duration::from_millis(50);
/// The pause is this many times as long if nobody is waiting.
const IDLE_FACTOR: u32 = 8;
/// Glances stand in for readings for at most this long.
const GLANCES_MAX: Duration = Duration::from_millis(500);
/// Once replicas have been stuck, all of the catalog's entries are counted for this long.
const FULL_COUNT_FOR: Duration = Duration::from_secs(30);
/// After any sign, a reading that ends this late counts as a change, since a table may have been made and dropped meanwhile.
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
    /// A [side reading](crate::session) is wanted, but no commit waits for it.
    pub is_reading_due: AtomicBool,
    /// A reading has differed from the one before it.
    pub changed: Notify,
    /// The latest, from the mirror's reader or at first from a checkpoint.
    pub saved_mirror: Mutex<Option<Arc<SavedMirror>>>,
    /// The tables that could not be published, each with the state that says why.
    pub unpublished: Mutex<BTreeMap<Oid, Rows>>,
    /// The stream takes a reading to reach no further than these allow.
    pub receipts: StandbyReceipts,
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
    /// Whether `tables` began as those of a stream, so that any other is new.
    has_stream: bool,
    /// The columns that a later stream than ours has kept off. The first reading takes them into `tables`.
    inherited: KeptOff,
    /// Each table whose key's index is taken for broken, with that index's file.
    distrusted_files: Vec<(Oid, u32)>,
    rows: RowWatch,
    /// No table with a higher oid has been read. It is `None` before the first reading of all.
    newest_relation: Option<Oid>,
    /// `None` until a connection's first reading.
    judge: Option<Judge>,
    tables: ChosenTables,
    /// As of the last reading that was delivered.
    overrides: Overrides,
    override_watch: OverrideWatch,
    rights: RightsWatch,
    /// How the rights differ from those of the last reading that was delivered.
    undelivered_rights: RightsChange,
    /// A table has lost a constraint since the last change was delivered.
    has_loosened: bool,
    parents: ParentWatch,
    past_listings: PastListings,
    births: Births,
    stirrings: Stirrings,
    large_objects: LargeObjects,
    timeline: TimelineWatch,
    moment: Moment,
    /// When the next reading should begin at the latest. `None` before the first.
    due_at: Option<Instant>,
    /// When replicas were last found [stuck](Readings::are_replicas_stuck).
    stuck_at: Option<Instant>,
}

/// A connection that is ready for a poller. Making one takes a score of round trips, and reads no table.
pub(crate) struct PollerConnection {
    sql: Connection,
    watches: Watches,
}

/// The watches that have prepared statements on a connection.
struct Watches {
    parents: ParentWatch,
    past_listings: PastListings,
    stirrings: Stirrings,
    rows: RowWatch,
}

impl PollerConnection {
    /// Connects for a stream that comes through the publication with this oid.
    pub async fn open(source: &Source, publication: Oid) -> Result<PollerConnection> {
        let mut sql = Connection::for_sql(&source.server).await?;
        publication::recall(&mut sql, source, publication).await?;
        in_time(publication::renew_comment(&mut sql, source)).await?;
        Ok(PollerConnection { watches: Watches::prepare(&mut sql, source, None).await?, sql })
    }
}

impl Watches {
    async fn prepare(sql: &mut Connection, source: &Source, currency: Option<&str>) -> Result<Watches> {
        let after = format!("json_build_array({}, {}, pg_is_in_recovery())", wal::INSERTED, wal::SEGMENT_BYTES);
        let glance = format!("json_build_array({}, {})", wal::releasable(source), catalog::SNAPSHOT);
        let prepare = format!(
            "PREPARE wal_after AS SELECT {after}; PREPARE glance AS SELECT {glance}; {}",
            currency.map(currency::hold).unwrap_or_default()
        );
        in_time(sql.execute(&prepare)).await?;
        Ok(Watches {
            parents: ParentWatch::start(sql, parents::PARENTS).await?,
            past_listings: PastListings::start(sql, source).await?,
            stirrings: Stirrings::start(sql).await?,
            rows: RowWatch::start(sql).await?,
        })
    }
}

impl<'a> CatalogPoller<'a> {
    /// Takes the first reading, which has all that differs from what the decoder knows.
    pub async fn start(
        source: &'a Source,
        PollerConnection { mut sql, watches: Watches { parents, past_listings, stirrings, rows } }: PollerConnection,
        known: &Catalog,
        mailbox: &'a Mailbox,
    ) -> Result<CatalogPoller<'a>> {
        let timeline = TimelineWatch::start(&mut sql, source).await?;
        let mut poller = CatalogPoller {
            source,
            sql,
            reopener: Reopener::new(&source.server),
            currency: None,
            mailbox,
            publication: known.publication,
            has_stream: known.is_whole,
            inherited: known.kept_off_before.clone().without_tables(),
            distrusted_files: known.distrusted_files(),
            rows,
            newest_relation: None,
            judge: None,
            tables: ChosenTables::of(known, source.sets_replica_identity),
            overrides: (*known.overrides).clone(),
            override_watch: OverrideWatch::default(),
            rights: RightsWatch::default(),
            undelivered_rights: RightsChange::default(),
            has_loosened: false,
            parents,
            past_listings,
            births: Births::default(),
            stirrings,
            large_objects: LargeObjects::polled(),
            timeline,
            moment: Moment::default(),
            due_at: None,
            stuck_at: None,
        };
        poller.read_changes(Some(Sign::Clear)).await?;
        Ok(poller)
    }

    /// Prepares a new connection, and takes a reading that trusts nothing which the last one had watched.
    async fn read_first(&mut self) -> Result<()> {
        Watches {
            parents: self.parents,
            past_listings: self.past_listings,
            stirrings: self.stirrings,
            rows: self.rows,
        } = Watches::prepare(&mut self.sql, self.source, self.currency.as_deref()).await?;
        (self.judge, self.due_at) = (None, None);
        self.read_changes(Some(Sign::Clear)).await.map(drop)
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
            ended = publication::maintain(self.source, self.tables.schemas.subscribe(), &self.mailbox.unpublished) => ended,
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
        let mut read_at = Instant::now();
        self.due_at = Some(read_at);
        loop {
            let began = Instant::now();
            let has_changed = self.mailbox.has_catalog_changed.swap(false, Relaxed);
            let mut pause = PAUSE_MIN;
            if self.source.reads_wal() && !has_changed && began - read_at < GLANCES_MAX {
                self.glance().await?;
            } else {
                let needed_pause = self.read().await?;
                if has_changed || !self.source.reads_wal() {
                    pause = needed_pause;
                }
                read_at = Instant::now();
            }
            self.due_at = Some(began + pause * IDLE_FACTOR);
            sleep_until(began + pause).await;
            let _ = timeout_at(began + pause * IDLE_FACTOR, self.mailbox.wanted.notified()).await;
        }
    }

    /// Takes the snapshot of a transaction that begins so, between two looks at the WAL, and then its fingerprint.
    fn opening(&self, begin: &str) -> String {
        let (flushed, count) = (wal::releasable(self.source), self.stirrings.count());
        format!("BEGIN; SELECT to_json({flushed}); COMMIT; {begin}; EXECUTE wal_after; {count}; EXECUTE fingerprint")
    }

    /// Takes one reading, and returns how long after its beginning the next may begin.
    async fn read(&mut self) -> Result<Duration> {
        self.choose_count().await?;
        let (began, opening) = (Instant::now(), self.opening("BEGIN ISOLATION LEVEL REPEATABLE READ"));
        let statements = format!("{opening}; COMMIT; {}; {}; {}", parents::PROBE, stirrings::SEARCH, buckets::RESETS);
        let (flushed, after, entries, look, probed, searches, reset_at): (String, _, _, Look, _, _, _) =
            self.large_objects.look_after(&mut self.sql, &statements).await?;
        let snapshot = look.snapshot();
        let counted = self.stirrings.note_count(entries, &self.moment.snapshot, &snapshot);
        let sign = self.stirrings.note_search(searches).max(counted);
        self.rows.buckets.note_gate(searches, reset_at);
        let pause_min = if self.rows.buckets.is_empty() { PAUSE_MIN } else { PAUSE_MIN_WITH_BUCKETS };
        let mut pause = (began.elapsed() * PAUSE_FACTOR).clamp(pause_min, PAUSE_MAX);
        if self.rows.is_current(&look) && self.has_told_of_large_objects() {
            self.deliver(Taken { flushed: flushed.parse()?, snapshot, xids: look.xids(), after, sign }, None, probed)
                .await?;
        } else if !self.read_changes(sign).await? {
            pause = pause.max((began.elapsed() * PAUSE_FACTOR).min(PAUSE_MAX_AFTER_SEARCH));
        }
        Ok(pause)
    }

    /// The cheap [count](stirrings) of a large catalog takes temporary tables for a clear sign.
    async fn choose_count(&mut self) -> Result<()> {
        if self.mailbox.readings.lock().are_replicas_stuck {
            self.stuck_at = Some(Instant::now());
        }
        let needs_all = self.stuck_at.is_some_and(|at| at.elapsed() < FULL_COUNT_FOR);
        let first = if needs_all { self.sql.first_own_oid().await? } else { self.rows.buckets.first_scanned() };
        in_time(self.stirrings.count_from(&mut self.sql, first)).await
    }

    fn has_told_of_large_objects(&self) -> bool {
        self.overrides.relations.contains(&list_of_large_objects()) == self.large_objects.may_exist()
    }

    async fn glance(&mut self) -> Result<()> {
        let [(flushed, snapshot)]: [(String, _); 1] =
            self.large_objects.look_after(&mut self.sql, "EXECUTE glance").await?;
        if !self.has_told_of_large_objects() {
            return self.read_changes(Some(Sign::Clear)).await.map(drop);
        }
        self.mailbox.readings.lock().latest =
            Moment { number: self.moment.number, flushed: flushed.parse()?, snapshot };
        self.mailbox.filled.notify_one();
        Ok(())
    }

    /// Takes a reading that looks for what has changed, and returns whether anything has. `sign` is
    /// what has been found since the last reading that was delivered.
    async fn read_changes(&mut self, sign: Option<Sign>) -> Result<bool> {
        // A session takes in word of others' commits whenever it locks a table anew.
        let gate = format!("SELECT FROM pg_language LIMIT 0; {}; {}", stirrings::SEARCH, buckets::RESETS);
        let (opening, sql) = (self.opening(&catalog::beginning()), &mut self.sql);
        self.rows.buckets.probe_before(sql).await?;
        sql.frees_locks = true;
        let (flushed, after, entries, look, searches, reset_at): (String, _, _, Look, _, _) =
            sql.ask_each(&format!("{opening}; {gate}")).await?;
        let (snapshot, xids) = (look.snapshot(), look.xids());
        let counted = self.stirrings.note_count(entries, &self.moment.snapshot, &snapshot);
        let mut sign = sign.max(counted).max(self.stirrings.note_search(searches));
        self.rows.buckets.note_gate(searches, reset_at);

        let mut found = self.read_rows(look).await?;
        let (sql, view) = (&mut self.sql, self.rows.view());
        let (judge, affected) = (self.judge.as_mut().expect("rows have been read"), Vec::from_iter(found.affected));
        if found.sign.is_some() {
            if publication::oid(sql, self.source).await? != self.publication {
                return Err(Interruption::Recopy("the publication has been dropped".into()));
            }
            if publication::has_strays(sql, self.source).await? {
                self.mailbox.has_strays.notify_one();
            }
            self.source.seen.has_timescaledb.store(view.has_extension("timescaledb"), Relaxed);
            catalog::learn_texts(sql, judge, view, &affected).await?;
            self.mailbox.readings.lock().may_have_private_rows = judge.at(view).may_have_private_rows();
        }
        catalog::commit(sql).await?;
        self.tables.judge(judge, view, &affected, found.has_new_listings).await;
        self.parents.choose(sql, &self.tables.parents).await?;
        let [probed] = self.large_objects.look_after(sql, parents::PROBE).await?;
        if found.overrides.is_some() || !self.has_told_of_large_objects() {
            let relations = &mut found.overrides.get_or_insert_with(|| self.overrides.clone()).relations;
            relations.remove(&list_of_large_objects());
            relations.extend(self.large_objects.may_exist().then(list_of_large_objects));
        }
        sign = sign.max(found.sign);
        let overrides = found.overrides.filter(|read| *read != self.overrides);
        self.deliver(Taken { flushed: flushed.parse()?, snapshot, xids, after, sign }, overrides, probed).await?;
        // The mirror has more than the stream does, such as comments.
        if found.sign.is_some() {
            self.mailbox.changed.notify_one();
        }
        Ok(found.sign.is_some())
    }

    /// Brings the rows up to the snapshot of `look`, and reads the overrides that may differ there.
    async fn read_rows(&mut self, look: Look) -> Result<Found> {
        let (sql, source) = (&mut self.sql, self.source);
        let known = self.tables.schemas.subscribe();
        let is_known_name =
            |schema: &str, table: &str| known.borrow().values().any(|it| it.schema == schema && it.table == table);
        let Some(judge) = &mut self.judge else {
            if let Some(newest) = self.newest_relation {
                unseen_names::keep_off_newer(sql, source, newest, &is_known_name).await?;
            }
            self.rows.read_all(sql, source, &look).await?;
            source.seen.excluded_tables.retain(|oid| self.rows.view().get::<PgClass>(oid).is_some());
            let relations = self.rows.view().keys(SystemTable::PgClass, 0..=Oid::MAX);
            self.newest_relation = relations.last().map(|key| key.parts[0]);
            let mut columns = std::mem::take(&mut self.inherited);
            columns.merge(kept_off_among(self.tables.schemas.borrow().values(), &source.choices()));
            let keys = self.tables.schemas.borrow().iter().map(|(&oid, schema)| (oid, FormerKey::of(schema))).collect();
            let precedent = Precedent { columns, is_complete: self.has_stream, keys };
            let mut judge = catalog::new_judge(sql, source, precedent).await?;
            self.distrusted_files.iter().for_each(|&(table, file)| judge.note_lapse(table, file));
            self.undelivered_rights.extend(self.rights.compare_all(&judge, self.rows.view()));
            let mut affected = self.judge.insert(judge).all(self.rows.view());
            affected.extend(self.tables.oids());
            let overrides = Some(self.override_watch.read_all(sql, source, self.rows.view()).await?);
            return Ok(Found { affected, overrides, has_new_listings: true, sign: Some(Sign::Clear) });
        };
        let Changes { touched, is_redefinition } = self.rows.read_changes(sql, source, look).await?;
        if touched.relations.is_empty() && !is_redefinition {
            return Ok(Found::default());
        }
        let view = self.rows.view();
        unseen_names::keep_off_new(sql, source, (view, &touched), &is_known_name).await?;
        self.newest_relation = self.newest_relation.max(touched.new_tables.last().copied());
        let affected = judge.affected(view, &touched);
        self.has_loosened |= touched.has_loosened_type
            || touched.loosened.iter().any(|oid| self.tables.schemas.borrow().contains_key(oid));
        self.undelivered_rights.extend(self.rights.compare(judge, view, &touched, &affected));
        let overrides =
            self.override_watch.read_changed(sql, source, view, &self.overrides, &touched, &affected).await?;
        let sign = Some(if is_redefinition { Sign::Clear } else { Sign::Faint });
        Ok(Found { affected, overrides, has_new_listings: !touched.published.is_empty(), sign })
    }

    /// A parent that may have had other children meanwhile counts as changed, even if its schema is the same.
    async fn deliver(
        &mut self,
        Taken { flushed, snapshot, xids, after: (after, segment_bytes, is_standby), sign }: Taken,
        overrides: Option<Overrides>,
        probed: ParsedAt,
    ) -> Result<()> {
        let known = (self.rows.view(), self.tables.schemas.subscribe());
        let may_be_overridden = self
            .past_listings
            .in_doubt(&mut self.sql, self.publication, known, &self.tables.reattached, sign.is_some())
            .await?;
        self.tables.deliver_again(&may_be_overridden);
        let is_new = |read: &Overrides| *read != Overrides { may_lack_tables: false, ..self.overrides.clone() };
        let landmark = match !self.tables.undelivered.is_empty() || overrides.as_ref().is_some_and(is_new) {
            true => Some(landmark::leave(&mut self.sql).await?),
            false => None,
        };
        self.tables.deliver_again(&self.parents.in_doubt(&mut self.sql, probed).await?);
        let after = wal::end_of_last_record(after.parse()?, segment_bytes);
        let timeline = self.timeline.through(flushed).await?;
        let shown_until = match is_standby && sign.is_some() {
            true => replay::beyond_all_streamed(&mut self.sql, self.source).await?,
            false => after,
        };
        let mut change = None;
        let has_been_away = sign.is_some() && self.due_at.is_none_or(|due_at| due_at.elapsed() > AWAY_AFTER);
        let is_of_paths_alone = self.tables.undelivered.is_empty()
            && overrides.is_none()
            && self.undelivered_rights.is_empty()
            && !self.has_loosened
            && !has_been_away;
        if !is_of_paths_alone || !self.tables.undelivered_paths.is_empty() {
            let until = match landmark {
                Some(_) => replay::beyond_all_shown(&mut self.sql, self.source).await?,
                None => replay::beyond_all_streamed(&mut self.sql, self.source).await?,
            };
            wal::push(&mut self.sql, 0).await?;
            // Nothing fails from here on, so the change is delivered.
            overrides.iter().for_each(|read| self.overrides.clone_from(read));
            let (schemas, overrides) =
                (std::mem::take(&mut self.tables.undelivered), overrides.map(OverridesChange::to));
            let (since, access_paths) = (self.moment.clone(), std::mem::take(&mut self.tables.undelivered_paths));
            let rights = std::mem::take(&mut self.undelivered_rights);
            self.has_loosened = false;
            self.tables.reattached.clear();
            let circumstances = Circumstances {
                began_after: self.births.before_all_ended(&since.snapshot, &xids, is_standby),
                held_row_types: schemas.keys().copied().filter(|&oid| self.rows.view().is_row_type_held(oid)).collect(),
                may_be_overridden,
                open_before: xids.next,
                has_been_away,
            };
            change = Some(SchemaChange {
                since,
                until,
                landmark,
                schemas,
                overrides,
                rights,
                access_paths,
                is_of_paths_alone,
                circumstances,
            });
        }
        self.births.note(flushed, &xids);
        let sign = sign.max(change.as_ref().map(|_| if has_been_away { Sign::Clear } else { Sign::Faint }));
        let stretch = Stretch {
            sign: sign.unwrap_or(Sign::Faint),
            since: self.moment.clone(),
            until: change.as_ref().map_or(shown_until, |change| change.until),
            seen: match is_standby {
                true => Seen::OnStandby(
                    flushed..=wal::latest_start_after(after),
                    snapshot.next.wrapping_sub(1) as SourceXid,
                ),
                false => Seen::OnPrimary(snapshot.clone()),
            },
        };
        let moment = Moment { number: self.moment.number + 1, flushed, snapshot };
        let mut readings = self.mailbox.readings.lock();
        if !self.source.reads_wal() {
            readings.sightings.push(match is_standby {
                // A commit shows there before replay has moved past it.
                true => Sighting {
                    snapshot: SourceSnapshot { next: xids.oldest, running: Vec::new() },
                    until: wal::latest_start_after(after) + 1,
                    is_of_standby: true,
                },
                false => Sighting { snapshot: moment.snapshot.clone(), until: after, is_of_standby: false },
            });
        }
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

/// What has changed among the catalog's rows since the last reading.
#[derive(Default)]
struct Found {
    /// The relations that must be judged again.
    affected: BTreeSet<Oid>,
    /// `None` if they are as they were.
    overrides: Option<Overrides>,
    /// Some publication lists other tables than before. A restore may have added them to an earlier one of ours.
    has_new_listings: bool,
    /// `None` if nothing has changed.
    sign: Option<Sign>,
}

struct Taken {
    flushed: Lsn,
    snapshot: SourceSnapshot,
    xids: Xids,
    after: WalAfter,
    /// That the catalog has not stood still since the last reading.
    sign: Option<Sign>,
}

pub(crate) fn list_of_large_objects() -> (String, String) {
    (LARGE_OBJECTS.0.to_owned(), LARGE_OBJECTS.1.to_owned())
}
