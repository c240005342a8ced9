//! Reads a node's whole database, again and again, and puts each answer to the checks. It keeps a few
//! snapshots for long, and reads those again too, whatever the node has collected or thrown away since.

use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Env, Priority, Task};
use freshet_types::database::{Database, Isolation, View};
use freshet_types::{Lsn, SqlResult, SqlState};
use tokio::time::sleep;

use crate::Event;
use crate::checks::{Verdict, atomicity, durability, freshness, halts, prefix};
use crate::history::epoch_of;
use crate::scene::Scene;
use crate::state::State;

const PAUSE_MAX: Duration = Duration::from_millis(300);
const HOLD_MAX: Duration = Duration::from_secs(25);
const HELD_MAX: usize = 2;

#[derive(Clone)]
pub struct Reader {
    pub scene: Arc<Scene>,
    pub host: String,
    pub database: Arc<dyn Database>,
}

impl Reader {
    pub fn start(self, env: &Env) -> Task {
        self.scene.floors.lock().raise(&self.host, self.scene.history.lock().last_acknowledged());
        env.spawn("reader", Priority::Normal, async move {
            self.scene.report(self.keep_reading().await);
            Ok(())
        })
    }

    async fn keep_reading(&self) -> Verdict {
        let (scene, mut held) = (&self.scene, Vec::<(Arc<dyn View>, Duration)>::new());
        let holds = scene.chance(0.5);
        loop {
            let view = self.read().await?;
            if holds && held.len() < HELD_MAX && scene.chance(0.1) {
                held.extend(view.map(|view| (view, scene.now() + scene.up_to(HOLD_MAX))));
            }
            for (view, until) in &held {
                if *until <= scene.now() || scene.chance(0.05) {
                    self.check_contents(&**view)?;
                    scene.count(Event::OldSnapshotRead);
                }
            }
            held.retain(|(_, until)| *until > scene.now());
            sleep(scene.up_to(PAUSE_MAX)).await;
        }
    }

    /// A new view that has passed every check, unless the node is not ready.
    pub async fn read(&self) -> Verdict<Option<Arc<dyn View>>> {
        let (scene, host) = (&self.scene, &self.host);
        // A primary that has not yet heard that it is deposed is as stale as a replica that is cut off.
        if !self.database.is_replica() && epoch_of(self.database.position()) >= scene.history.lock().epoch {
            scene.floors.lock().raise(host, scene.history.lock().last_acknowledged());
        }
        let floor = scene.floors.lock().of(host);
        let view = match self.view().await {
            Ok(view) => view,
            Err(error) if [SqlState::CANNOT_CONNECT_NOW, SqlState::ADMIN_SHUTDOWN].contains(&error.state) => {
                scene.count(Event::NotReady);
                return freshness::check(scene, host, Lsn::ZERO).map(|()| None);
            }
            Err(error) => return halts::refused(host, &error).map(|()| None),
        };
        durability::settle_doubts(scene, &*view)?;
        self.check_contents(&*view)?;
        scene.floors.lock().check(host, floor, view.lsn())?;
        freshness::check(scene, host, view.lsn())?;
        scene.note((host, view.lsn()));
        scene.count(Event::Read);
        Ok(Some(view))
    }

    async fn view(&self) -> SqlResult<Arc<dyn View>> {
        self.database.begin(Isolation::ReadCommitted)?.view(Lsn::ZERO).await
    }

    fn check_contents(&self, view: &dyn View) -> Verdict {
        let (history, host) = (self.scene.history.lock(), &self.host);
        let shown = match State::read(view) {
            Ok(shown) => shown,
            Err(error) => return halts::refused(host, &error),
        };
        atomicity::check(&history, host, view.lsn(), &shown)?;
        prefix::check(&history, host, view.lsn(), &shown)?;
        prefix::check_lookups(&self.scene, host, view, &shown)
    }
}
