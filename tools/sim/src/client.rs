//! A client of the leader. It runs on the leader's machine, as its session would, and ends with it.
//!
//! Most transactions are a statement or two. The rest are jobs: many statements under nested
//! savepoints, some left open for seconds. A statement that waits long for a lock is cancelled.

use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Env, Priority, Task};
use freshet_types::database::{Database, Isolation, Savepoint};
use freshet_types::{SqlError, SqlResult, SqlState};
use futures::FutureExt;
use tokio::time::{sleep, timeout};
use tracing::{debug, info};

use crate::checks::monotonic::Floors;
use crate::checks::{Verdict, durability, halts, prefix};
use crate::history::Commit;
use crate::reader::{first_view, is_unavailable};
use crate::scene::Scene;
use crate::state::Write;
use crate::statements::Session;
use crate::{Event, FaultKind};

const STATEMENT_PATIENCE: Duration = Duration::from_millis(400);
/// What a statement may fail with, in a transaction that can go on from a savepoint.
const CONFLICTS: [SqlState; 3] =
    [SqlState::DEADLOCK_DETECTED, SqlState::SERIALIZATION_FAILURE, SqlState::UNIQUE_VIOLATION];

/// Starts the clients of a new leader, unless it cannot be read yet or has been deposed already.
pub async fn arrive(
    env: &Env,
    scene: &Arc<Scene>,
    host: &str,
    primary: Arc<dyn Database>,
    term: u64,
) -> Verdict<Vec<Task>> {
    // This read settles what was in doubt, before any client can add to it.
    match first_view(&*primary).await {
        Ok((_, recovered)) if term > scene.history.lock().term => {
            if scene.history.lock().is_forking {
                *scene.floors.lock() = Floors::default();
            }
            durability::begin_term(scene, host, term, &recovered)?;
            prefix::check_answers_during_fork(scene)?;
        }
        Err(error) if !is_unavailable(&error) => return halts::refused(scene, host, &error).map(|()| Vec::new()),
        _ => return Ok(Vec::new()),
    }
    let client =
        |number| Client { scene: scene.clone(), host: host.to_owned(), primary: primary.clone(), term, number };
    while scene.history.lock().commits().is_empty() && client(0).is_in_term() {
        client(0).endure(client(0).create_tables().await).await;
    }
    Ok((0..scene.plan.clients).map(|number| client(number).start(env)).collect())
}

struct Client {
    scene: Arc<Scene>,
    host: String,
    primary: Arc<dyn Database>,
    /// It leaves when its leader says that this is over.
    term: u64,
    number: u8,
}

impl Client {
    fn start(self, env: &Env) -> Task {
        env.spawn("client", Priority::Normal, async move {
            while self.scene.closing.get().is_none() && self.is_in_term() {
                self.endure(self.transaction().await).await;
            }
            Ok(())
        })
    }

    fn is_in_term(&self) -> bool {
        self.primary.ended().now_or_never().is_none()
    }

    /// Rests after a transaction.
    async fn endure(&self, outcome: SqlResult<()>) {
        match outcome {
            Ok(()) => return sleep(self.scene.up_to(self.scene.plan.think)).await,
            Err(error) if is_unavailable(&error) || self.is_for_want_of_room(&error) => {}
            Err(error) => self.scene.report(halts::refused(&self.scene, &self.host, &error)),
        }
        sleep(STATEMENT_PATIENCE).await;
    }

    async fn create_tables(&self) -> SqlResult<()> {
        let mut session = self.begin(Isolation::ReadCommitted)?;
        session.create_tables().await?;
        self.commit(session).await
    }

    fn is_for_want_of_room(&self, error: &SqlError) -> bool {
        error.state == SqlState::DISK_FULL && self.scene.world.machine(&self.host).is_disk_limited()
    }

    fn begin(&self, isolation: Isolation) -> SqlResult<Session> {
        Ok(Session::new(self.scene.clone(), self.number, self.primary.begin(isolation)?))
    }

    async fn transaction(&self) -> SqlResult<()> {
        let scene = &self.scene;
        let isolation = if scene.chance(0.1) { Isolation::RepeatableRead } else { Isolation::ReadCommitted };
        let mut session = self.begin(isolation)?;
        if scene.chance(0.3) {
            session.leave_receipt().await?;
        }
        let is_job = scene.chance(scene.plan.share_of_jobs);
        let steps = if is_job { 4 + scene.below(28) } else { 1 + scene.below(2) };
        let pause = Duration::from_millis(if is_job { scene.pick(&[0, 20, 100, 400]) } else { 0 });

        // Each with the number of writes before it.
        let mut savepoints: Vec<(Savepoint, usize)> = Vec::new();
        for _ in 0..steps {
            if is_job && scene.chance(0.4) {
                savepoints.push((session.transaction.savepoint(), session.writes.len()));
            }
            let worked = self.statement(&mut session, is_job).await?;
            if !pause.is_zero() {
                sleep(scene.up_to(pause)).await;
            }
            if !worked && savepoints.is_empty() {
                return Ok(());
            }
            if !worked || !savepoints.is_empty() && scene.chance(0.2) {
                let depth = if scene.chance(0.6) { savepoints.len() } else { 1 + scene.below(savepoints.len()) };
                let (savepoint, writes) = savepoints[depth - 1];
                session.transaction.rollback_to(savepoint).await?;
                debug!(transaction = session.number, writes, "rolled back to a savepoint");
                session.writes.truncate(writes);
                savepoints.truncate(depth);
                scene.count(Event::RollbackToSavepoint);
            }
        }
        if scene.chance(if is_job { 0.2 } else { 0.05 }) {
            debug!(transaction = session.number, "aborted");
            scene.count(Event::Abort);
            return Ok(());
        }
        self.commit(session).await
    }

    /// Returns false if the statement failed, and the transaction must roll back.
    async fn statement(&self, session: &mut Session, is_job: bool) -> SqlResult<bool> {
        let failure = match timeout(STATEMENT_PATIENCE, session.any_statement(is_job)).await {
            Ok(Ok(())) => return Ok(true),
            Ok(Err(error)) if CONFLICTS.contains(&error.state) => Event::Conflict,
            Ok(Err(error)) if self.is_for_want_of_room(&error) => Event::WriteOnFullDisk,
            Ok(Err(error)) => return Err(error),
            Err(_) => Event::CancelledStatement,
        };
        self.scene.count(failure);
        Ok(false)
    }

    /// Every statement but COMMIT waits for the lease. So a deposed leader takes a commit only if it was paused just
    /// before one, which a pause at a random moment hardly ever is.
    async fn maybe_pause_leader(&self) {
        let scene = &self.scene;
        if scene.plan.faults.contains(&FaultKind::Pause) && scene.now() < scene.plan.fault_phase && scene.chance(0.05) {
            info!("Pause strikes {} just before a commit", self.host);
            scene.world.machine(&self.host).pause();
            scene.paused_at_commit.lock().push(self.host.clone());
            tokio::task::yield_now().await;
        }
    }

    async fn commit(&self, mut session: Session) -> SqlResult<()> {
        if session.writes.is_empty() {
            self.scene.history.lock().hollow.insert(session.number);
            return session.transaction.commit().await.map(drop);
        }
        session.leave_receipt().await?;
        self.maybe_pause_leader().await;
        let (scene, Session { transaction, number, writes, .. }) = (&self.scene, session);
        let at = transaction.commit().await?;
        debug!(transaction = number, %at, writes = writes.len(), "committing");
        if !scene.history.lock().may_keep(self.term, at) {
            scene.count(Event::CommitOnDeposedLeader);
            self.primary.durable(at).await?;
            scene.report(durability::acknowledge(scene, number, at));
            return Ok(());
        }
        let next = prefix::next_state(&scene.history.lock(), at, &writes);
        let Ok(state) = next else {
            scene.report(next.map(drop));
            return Ok(());
        };
        scene.history.lock().push(Commit {
            transaction: number,
            client: self.number,
            at,
            state,
            acknowledged: None,
            is_shown: false,
        });
        self.primary.durable(at).await?;
        scene.report(durability::acknowledge(scene, number, at));
        scene.note((number, at));
        scene.count(Event::Commit);
        if writes.iter().any(|write| matches!(write, Write::Define { .. })) {
            scene.count(Event::CommitWithDdl);
        }
        Ok(())
    }
}
