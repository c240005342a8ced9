//! Holds a decoder's settings against what has been kept off the replicas so far, before each session.
//!
//! Invariant: no protection ends with the stream that had it. A stream that is emptied leaves its protections in a file. If
//! the whole disk is new or old, the replicas have them. If none says, and [the source shows](crate::slot::traces) that
//! there were some, no session begins. If it shows nothing either, the start looks like a first one. Then each replica that
//! comes back from an earlier stream is asked before it is served, and the new stream goes if it keeps less off.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_net::peer::{self, Broken, Message, RETRY_PAUSE, Request, STALE_AFTER};
use freshet_translate::choices::Choices;
use freshet_translate::protections::{KeptOff, Protections};
use freshet_types::{Comparison, DatabaseId, Fault, Lsn, Tip};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::Node;
use super::files::Files;
use crate::slot::traces::Traces;

/// Once in the life of a process, since there may be no replica.
const REPLICA_PATIENCE: Duration = Duration::from_secs(10);
pub(super) const AWAITS_A_REPLICA: &str = "waiting for a replica to say what has been kept off it";

/// The protections that a replica has, and its position.
pub(super) type Recollection = (Lsn, Protections);

/// What earlier sessions have kept off the replicas, as far as any node remembers.
#[derive(Default)]
pub(super) struct Inherited {
    /// By a stream that we lack.
    pub kept_off: KeptOff,
    /// The entries that the two flags of exclusions have had, in our own stream too. What they named may have gone since.
    pub exclusions: Choices,
}

/// What this run of the decoder has heard of the streams before its own.
#[derive(Default)]
pub(super) enum Hearsay {
    /// Its disk or a replica has told it, or it has begun no stream.
    #[default]
    Enough,
    /// It has begun a stream by its flags alone.
    Nothing,
    /// A replica has these, and our stream lacks some of them.
    Late(Box<Protections>),
}

impl Node {
    /// Fails, and ends our stream, if that would send this replica what an earlier one has kept off it.
    pub(super) async fn check_returning_replica(&self, replica: &str, tip: Tip) -> Result<(), Broken> {
        let Ok(stream) = self.shell.stream() else { return Ok(()) };
        let is_of_earlier_stream = !replica.is_empty() && tip.term.is_some() && stream.compare(tip) != Comparison::Same;
        if !is_of_earlier_stream || matches!(*self.hearsay.lock(), Hearsay::Enough) {
            return Ok(());
        }
        let Some((_, (_, theirs))) = self.ask_protections(replica).await else { return Ok(()) };
        let ours = self.released.borrow().catalog.protections().kept_off;
        let is_lacking =
            |(column, name): (_, &String)| !name.is_empty() && ours.0.get(column).is_none_or(String::is_empty);
        if self.check_protections(&theirs.choices).is_ok() && !theirs.kept_off.0.iter().any(is_lacking) {
            return Ok(());
        }
        *self.hearsay.lock() = Hearsay::Late(theirs.into());
        let why = format!("more has been kept off the replica {replica} than this stream keeps off");
        stream.fail(Fault::Diverged(why.clone()));
        Err(Broken::Peer(why))
    }

    /// Leaves what a replica has told late in the place of the protections of a stream that has been closed.
    pub(super) fn save_late_protections(&self) -> Result<(), Fault> {
        let mut hearsay = self.hearsay.lock();
        if let Hearsay::Late(protections) = &*hearsay {
            Files::replace_protections_in(&self.shell, protections)?;
            *hearsay = Hearsay::Enough;
        }
        Ok(())
    }

    /// Whether our settings keep off the replicas all that these have.
    pub(super) fn check_protections(&self, earlier: &Choices) -> Result<(), String> {
        self.source.choices().check_keep(earlier, &self.source.lifted, self.decoders.is_empty())
    }

    /// What the furthest replica says, unless our own stream is up to date. A disk that is new or old is soon followed by a
    /// fresh copy. That does not begin just because the replicas are slow to call.
    pub(super) async fn ask_replicas(&self, files: &Files, traces: &Traces) -> Option<Recollection> {
        let is_outdated = files.is_usable() && !self.could_have_left(files, traces);
        // The traces do not show all that is kept off, and a slot that is held back does not show that a disk is old.
        let keeps_anything_off = traces.keeps_more_off || self.source.choices().digest().is_some();
        let may_be_old = files.is_usable() && keeps_anything_off && self.term.lock().is_none();
        let is_current = files.is_usable() && traces.confirmed.is_some() && !files.is_behind(traces.confirmed);
        if is_current && !is_outdated && !may_be_old {
            return None;
        }
        let is_new = files.catalog.1.origin.is_none();
        // We would go on without the answer, and leave that slot for good.
        let needs_answer = is_new && traces.has_nameless_slot && self.source.reads_wal();
        loop {
            let have_all_called = self.started_at.elapsed() > STALE_AFTER;
            let replicas = self.shell.followers.all();
            let answers = join_all(replicas.iter().map(|replica| self.ask_protections(replica))).await;
            let latest = answers.into_iter().flatten().map(|(_, it)| it).max_by_key(|&(at, _)| at);
            let is_waited_for = needs_answer
                || (may_be_old || files.lacks_the_end(traces.confirmed)) && replicas.is_empty()
                // With a given publication, a slot that is gone leaves no trace.
                || is_new && self.source.is_given_publication() && !have_all_called;
            let waited = || self.first_awaited_replica.get_or_init(Instant::now).elapsed();
            // The first to call may be as old as we are.
            let may_hear_more = may_be_old && !have_all_called;
            if !may_hear_more && (latest.is_some() || !is_waited_for || waited() > REPLICA_PATIENCE) {
                return latest;
            }
            self.shell.trouble.report(AWAITS_A_REPLICA.into());
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Whether our stream's flags, or our own, account for the traces. If not, the disk is old. The slot
    /// need not show that: it may be gone, or held back by an open job or for a second node.
    fn could_have_left(&self, files: &Files, traces: &Traces) -> bool {
        traces.could_be_of([&files.catalog.1.choices, &self.source.choices()])
    }

    /// Whether something has been kept off the replicas, and nobody can say what. That outlasts the traces, which go with
    /// the slot if that comes to hold too much.
    pub(super) fn has_forgotten(&self, files: &Files, traces: &Traces, is_told: bool) -> Result<bool, Fault> {
        let remembers = match files.is_usable() {
            true => self.could_have_left(files, traces) && !files.lacks_the_end(traces.confirmed),
            false => files.last_protections()?.is_some(),
        };
        let had_forgotten = self.has_forgotten.load(Relaxed) && (!files.is_usable() || traces.confirmed.is_none());
        let has_forgotten = !is_told && (had_forgotten || traces.keeps_more_off && !remembers);
        self.has_forgotten.store(has_forgotten, Relaxed);
        Ok(has_forgotten)
    }

    /// Returns what earlier sessions have kept off, or else why no session may begin.
    pub(super) fn inherit_protections(
        &self,
        files: &Files,
        recollection: Option<Recollection>,
    ) -> Result<Result<Inherited, String>, Fault> {
        let mut inherited = Vec::new();
        if !files.is_usable() {
            inherited.extend(files.last_protections()?);
        }
        let is_news = |&(at, _): &(Lsn, _)| files.catalog.1.whole_copy().is_none() || at > files.stream.received();
        inherited.extend(recollection.filter(is_news).map(|(_, protections)| protections));
        // A partner would only give an emptied decoder the same stream again.
        if !files.is_usable() && inherited.is_empty() && self.decoders.is_empty() {
            *self.hearsay.lock() = Hearsay::Nothing;
        }
        let mut earlier = inherited.iter().map(|it| &it.choices).chain([&files.catalog.1.choices]);
        let keeps_off = earlier.clone().any(Choices::keeps_guarded_tables_off);
        self.source.seen.has_kept_guarded_tables_off.store(keeps_off, Relaxed);
        let exclusions = Choices {
            excluded: earlier.clone().flat_map(|choices| choices.excluded.iter().cloned()).collect(),
            excluded_columns: earlier.clone().flat_map(|choices| choices.excluded_columns.iter().cloned()).collect(),
            ..Choices::default()
        };
        let checked = earlier.try_for_each(|choices| self.check_protections(choices));
        let mut merged = Inherited { exclusions, ..Inherited::default() };
        inherited.iter().for_each(|it| merged.kept_off.merge(it.kept_off.clone()));
        Ok(checked.map(|()| merged))
    }

    /// With the database that it is of, which is ours if we have one.
    pub(super) async fn ask_protections(&self, replica: &str) -> Option<(DatabaseId, Recollection)> {
        let ask = async {
            let dialled = peer::dial(&self.shell.env, replica, self.database_id(), Request::Protections).await;
            let (mut link, database) = dialled.ok()?;
            match link.receiver.receive(2 * STALE_AFTER).await.ok()? {
                Message::Protections { at, row } => Some((database, (at, Protections::from_row(&row).ok()?))),
                _ => None,
            }
        };
        timeout(2 * STALE_AFTER, ask).await.ok()?
    }
}
