//! Reads a node's whole database, again and again, and puts each answer to the checks. It keeps a few
//! snapshots for long, and reads those again too, whatever the node has collected or thrown away since.

use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Env, Priority, Task};
use freshet_types::database::{Database, Isolation, Sessions, View};
use freshet_types::{Lsn, SqlError, SqlResult, SqlState};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::Event;
use crate::checks::monotonic::Floors;
use crate::checks::{Verdict, atomicity, durability, freshness, halts, indexes, marks, prefix};
use crate::history::ForkAnswer;
use crate::scene::Scene;
use crate::state::State;

const PAUSE_MAX: Duration = Duration::from_millis(300);
const HOLD_MAX: Duration = Duration::from_secs(25);
const HELD_MAX: usize = 2;
/// A session that asks for so fresh an answer must get every commit that was acknowledged that long before.
const STALENESS_MAX: Duration = Duration::from_millis(200);

/// A view, and all that it showed.
pub type Answer = (Arc<dyn View>, State);

#[derive(Clone)]
pub struct Reader {
    pub scene: Arc<Scene>,
    pub host: String,
    pub sessions: Arc<dyn Sessions>,
    /// How often the log had forked when the node started. It may be slow to learn only of later forks.
    forks_before: usize,
    /// Of this process alone. A fork lowers the floors of the hosts, but takes no running node back in time.
    own_floors: Arc<Mutex<Floors>>,
}

pub fn is_unavailable(error: &SqlError) -> bool {
    [SqlState::CANNOT_CONNECT_NOW, SqlState::ADMIN_SHUTDOWN].contains(&error.state)
}

pub async fn first_view(database: &dyn Database) -> SqlResult<Answer> {
    let view = database.begin(Isolation::ReadCommitted)?.view(Lsn::ZERO).await?;
    State::read(&*view).map(|state| (view, state))
}

impl Reader {
    /// For a node that has just started.
    pub fn new(scene: &Arc<Scene>, host: &str, sessions: Arc<dyn Sessions>) -> Reader {
        let history = scene.history.lock();
        scene.floors.lock().raise(host, history.last_acknowledged());
        let (forks_before, own_floors) = (history.abandoned.len(), Arc::default());
        Reader { scene: scene.clone(), host: host.to_owned(), sessions, forks_before, own_floors }
    }

    pub fn start(self, env: &Env) -> [Task; 2] {
        let bounded = self.clone();
        [
            env.spawn("reader", Priority::Normal, async move {
                self.scene.report(self.keep_reading().await);
                Ok(())
            }),
            env.spawn("reader", Priority::Normal, async move {
                bounded.scene.report(bounded.keep_bounding_staleness().await);
                Ok(())
            }),
        ]
    }

    async fn keep_reading(&self) -> Verdict {
        let (scene, mut held) = (&self.scene, Vec::<(Answer, Duration)>::new());
        let holds = scene.chance(0.5);
        loop {
            let answer = self.read().await?;
            if holds && held.len() < HELD_MAX && scene.chance(0.1) {
                held.extend(answer.map(|answer| (answer, scene.now() + scene.up_to(HOLD_MAX))));
            }
            for ((view, first), until) in &held {
                if *until <= scene.now() || scene.chance(0.05) {
                    match State::read(&**view) {
                        Ok(again) => prefix::check_repeats(scene, &self.host, &**view, first, &again)?,
                        Err(error) => halts::refused(scene, &self.host, &error)?,
                    }
                    indexes::check(scene, &self.host, &**view, first)?;
                    marks::check(scene, &self.host, &**view, first)?;
                    scene.count(Event::OldSnapshotRead);
                }
            }
            held.retain(|(_, until)| *until > scene.now());
            sleep(scene.up_to(PAUSE_MAX)).await;
        }
    }

    async fn keep_bounding_staleness(&self) -> Verdict {
        let scene = &self.scene;
        loop {
            sleep(scene.up_to(10 * PAUSE_MAX)).await;
            let Ok(database) = self.sessions.open() else { continue };
            let (due, forks) = {
                let history = scene.history.lock();
                (history.acknowledged_by(scene.now().saturating_sub(STALENESS_MAX)), history.abandoned.len())
            };
            if database.await_fresh(STALENESS_MAX).await.is_ok()
                && let Ok((view, _)) = first_view(&*database).await
                && forks == scene.history.lock().abandoned.len()
            {
                freshness::check_bound(&self.host, due, view.lsn())?;
                scene.count(Event::BoundedStalenessRead);
            }
        }
    }

    /// A new answer that has passed every check, unless the node is not ready.
    pub async fn read(&self) -> Verdict<Option<Answer>> {
        let (scene, host) = (&self.scene, &self.host);
        let (acknowledged, forks) = {
            let history = scene.history.lock();
            (history.last_acknowledged(), history.abandoned.len() - usize::from(history.is_forking))
        };
        let (mut floor, own_floor) = (scene.floors.lock().of(host), self.own_floors.lock().of(host));
        let reading = async {
            let database = self.sessions.open()?;
            // A node that takes writes shows every commit, even if it has been deposed and has yet to hear so.
            floor = if database.is_replica() { floor } else { floor.max(acknowledged) };
            first_view(&*database).await
        };
        let (view, shown) = match reading.await {
            Ok(answer) => answer,
            Err(error) if is_unavailable(&error) => {
                scene.count(Event::NotReady);
                return freshness::check_refusal(scene, host).await.map(|()| None);
            }
            Err(error) => return halts::refused(scene, host, &error).map(|()| None),
        };
        prefix::check_lookups(scene, host, &*view, &shown)?;
        indexes::check(scene, host, &*view, &shown)?;
        marks::check(scene, host, &*view, &shown)?;
        self.own_floors.lock().check(host, own_floor, view.lsn())?;
        if self.may_be_of_a_lost_history(forks, view.lsn(), &shown) {
            let answer = ForkAnswer { host: host.clone(), lsn: view.lsn(), shown, first_fork: self.forks_before };
            scene.history.lock().answers_during_fork.push(answer);
            return prefix::check_answers_during_fork(scene).map(|()| None);
        }
        durability::settle_doubts(scene, host, view.lsn(), &shown)?;
        let history = || scene.history.lock();
        // The second promise implies the first, which is checked only to say which of them was broken.
        let is_prefix = prefix::check(&history(), host, view.lsn(), &shown);
        is_prefix.or_else(|violation| atomicity::check(&history(), host, view.lsn(), &shown).and(Err(violation)))?;
        scene.floors.lock().check(host, floor, view.lsn())?;
        freshness::check(scene, host, view.lsn())?;
        scene.note((host, view.lsn()));
        scene.count(Event::Read);
        Ok(Some((view, shown)))
    }

    /// When the only voter goes back in time, a replica that is running cannot know at once. Until it does, it may show
    /// the history that was lost, but never a mixture of the two.
    fn may_be_of_a_lost_history(&self, forks_when_asked: usize, lsn: Lsn, shown: &State) -> bool {
        let history = self.scene.history.lock();
        history.is_forking
            || history.abandoned.len() > forks_when_asked
            || self.scene.healthy_since.get().is_none() && history.was_abandoned(self.forks_before, lsn, shown)
    }
}
