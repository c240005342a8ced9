//! What a commit waits for once the catalog comes from the WAL. None waits for a reading of the tables.
//!
//! | A commit | waits for |
//! |---|---|
//! | that may change a view, a function, an operator, a cast or a collation | a reading of those. Replicas pass over the commits up to it |
//! | that makes an expression which only the server can print | that text |
//! | any | a glance, which says that it shows on the source, and that any standby which the source waits for has it |

use std::collections::VecDeque;

use freshet_types::overrides::{LARGE_OBJECTS, Overrides};
use freshet_types::{CommitRecord, Lsn};

use super::feeder::{Feeder, Migration};
use super::unseen::Unseen;
use crate::judge::namesakes;
use crate::pgoutput::SourceXid;
use crate::system_catalog::View;
use crate::{Awaited, CatalogChange, Object, OverridesChange, OverridesReading, Place, Readings, Translator};

/// Beyond this many, a reading takes the place of the last, and its stretch is the longer for it.
const READINGS_QUEUED_MAX: usize = 256;
/// In a session that goes on from a checkpoint, the number of all that earlier sessions have changed.
const INHERITED: u64 = 1;

#[derive(Default)]
pub(crate) struct Pace {
    /// The poller has handed over.
    pub is_following: bool,
    pub unseen: Unseen,
    /// Those that the stream has yet to come to.
    readings: VecDeque<OverridesReading>,
}

impl Pace {
    /// Takes the new readings, and leaves in their place the number that dates the next mirror.
    pub fn take_from(&mut self, newer: &mut Readings) {
        self.unseen.learn(&newer.latest.snapshot);
        if !self.is_following {
            return;
        }
        for mut reading in std::mem::take(&mut newer.of_overrides) {
            // The last session may have ended before it came to a reading that a commit had waited for.
            if reading.stretch.since.number < INHERITED {
                newer.push_stretch(reading.stretch.clone());
            }
            if self.readings.len() == READINGS_QUEUED_MAX {
                reading.overrides = reading.overrides.or(self.readings.pop_back().and_then(|last| last.overrides));
            }
            self.readings.push_back(reading);
        }
        newer.latest.number = self.unseen.changes_seen();
    }
}

impl Translator {
    /// Whether the catalog comes from the WAL, and no longer from the poller.
    pub fn is_following_catalog(&self) -> bool {
        self.pace.is_following
    }

    /// Whether the catalog comes from the WAL, and any query from now on sees what earlier sessions have changed of it.
    pub fn has_caught_up_with_catalog(&self) -> bool {
        self.pace.is_following && self.pace.unseen.changes_seen() > INHERITED
    }

    /// Begins a session that goes on from a checkpoint. Its first reading must be one of the overrides.
    pub(crate) fn follow_from_checkpoint(&mut self) {
        self.pace.is_following = true;
        self.pace.unseen.number_from(INHERITED);
    }

    /// The catalog's rows have caught up with the stream, and are as `view` shows them. Ends any change
    /// of the overrides that the last session left unfinished, and has the mirror read again.
    pub(crate) fn take_up_earlier_changes(&mut self, view: View) {
        let (after_reading, known) = (self.pace.unseen.number_all(), &self.log.catalog().overrides);
        let mut change =
            CatalogChange { place: Place::InTransaction { after_reading }, objects: vec![Object::Unnamed] };
        if known.may_lack_tables {
            // They are those from before that change together with those from after it.
            let mut last = Overrides::clone(known);
            namesakes::find_all(&mut last, view, "");
            last.relations.extend(known.relations.get(&(LARGE_OBJECTS.0.into(), LARGE_OBJECTS.1.into())).cloned());
            let until = self.pace.readings.front().map_or(Lsn::ZERO, |first| first.stretch.until);
            change.place = Place::Between { after_reading, until, landmark: None };
            change.objects.push(Object::Overrides(OverridesChange::to(last).into()));
        }
        self.tables.apply(&mut self.log, change);
    }

    /// Brings the tables to where they stand before this commit, and returns what it changes of them.
    /// Or says what it must wait for, and leaves `migration` for the next call.
    pub(crate) fn approach_followed(
        &mut self,
        (xid, record): (SourceXid, CommitRecord),
        migration: &mut Option<Box<Migration>>,
        feeder: &mut Feeder,
    ) -> Result<Option<CatalogChange>, Awaited> {
        let committed = migration.as_ref().map(|migration| &migration.committed);
        let may_change_overrides = committed.is_some_and(|it| it.may_change_overrides);
        let makes_large_object = committed.is_some_and(|it| it.makes_large_object);
        let (Readings { latest, latest_whole, .. }, lacks_texts) = (&self.readings, !feeder.wanted_texts().is_empty());
        if may_change_overrides && !latest_whole.follows(xid, record.start) {
            return Err(Awaited::Reading);
        }
        if !(record.end <= latest.flushed && latest.follows(xid, record.start)) {
            return Err(Awaited::Glance);
        }
        if lacks_texts {
            return Err(Awaited::Texts);
        }

        if may_change_overrides {
            self.enter_reading_after(xid, record.start);
        }
        while let Some(reading) = self.pace.readings.pop_front_if(|_| makes_large_object) {
            self.apply_reading(reading);
        }
        self.approach_commit(xid, record.start);
        if may_change_overrides {
            self.stretches.approach(&mut self.log, xid, record.start);
        }
        let (known, overrides) = (self.log.catalog(), self.tables.last_overrides(&self.log));
        let objects = migration.take().map(|migration| feeder.changed_objects(*migration, known, overrides));
        let number = objects.as_ref().filter(|it| !it.is_empty()).map(|_| self.pace.unseen.number_change());
        self.pace.unseen.note(xid, record.start, number);
        let place = Place::InTransaction { after_reading: number.unwrap_or(0) };
        Ok(objects.map(|objects| CatalogChange { place, objects }))
    }

    /// Has replicas pass over the commits from this one to the first reading that saw it.
    fn enter_reading_after(&mut self, xid: SourceXid, commit_start: Lsn) {
        let sees_it = |readings: &Readings| {
            let stretch = readings.up_to_latest_whole.as_ref();
            stretch.is_some_and(|it| commit_start < it.until && it.ends_after(xid, commit_start) == Some(true))
        };
        // The stretch must begin before any of its overrides show.
        let mut due = Vec::new();
        while let Some(reading) = self.pace.readings.pop_front_if(|_| !sees_it(&self.readings)) {
            self.readings.up_to_latest_whole = Some(reading.stretch.clone());
            due.push(reading);
        }
        self.stretches.enter_at(&mut self.log, &mut self.readings, xid, commit_start);
        due.into_iter().for_each(|reading| self.apply_reading(reading));
    }

    /// Applies the readings that no commit has waited for, once the stream has passed them.
    #[inline]
    pub(crate) fn pass_readings_of_overrides(&mut self, lsn: Lsn) {
        while let Some(reading) = self.pace.readings.pop_front_if(|it| it.stretch.until <= lsn) {
            self.apply_reading(reading);
        }
    }

    fn apply_reading(&mut self, OverridesReading { stretch, overrides }: OverridesReading) {
        let until = self.readings.up_to_latest_whole.insert(stretch).until;
        let Some(Overrides { relations, overloads, casts, collations, views, routines, other_names, .. }) = overrides
        else {
            return;
        };
        // The namesakes come from the WAL.
        let before = self.tables.last_overrides(&self.log);
        let mut later = Overrides { overloads, casts, collations, views, routines, ..before.clone() };
        later.other_names.altered_text_search = other_names.altered_text_search;
        later.other_names.closed_functions = other_names.closed_functions;
        later.relations.remove(&(LARGE_OBJECTS.0.into(), LARGE_OBJECTS.1.into()));
        later.relations.extend(relations);
        if later != *before {
            let place = Place::Between { after_reading: self.pace.unseen.number_change(), until, landmark: None };
            let objects = vec![Object::Overrides(OverridesChange::to(later).into())];
            self.tables.apply(&mut self.log, CatalogChange { place, objects });
        }
    }
}
