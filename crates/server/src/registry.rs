//! The sessions that have logged in: how many there are, and how to cancel what each is doing.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use freshet_env::Random;
use freshet_sql::activity::{Activities, Activity};
use freshet_sql::statement::User;
use freshet_types::{SqlError, SqlResult, SqlState};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// What a client must show to cancel a statement. Both halves are random.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct CancelKey {
    pub process: i32,
    pub secret: i32,
}

struct Registered {
    secret: i32,
    user: User,
    activity: Arc<Activity>,
}

type Sessions = FxHashMap<i32, Registered>;

pub struct Registry {
    /// By process id.
    sessions: Arc<Mutex<Sessions>>,
    sessions_max: usize,
}

/// A session's place, which is free again when this is dropped.
pub struct Slot<'a> {
    registry: &'a Registry,
    pub key: CancelKey,
    pub activity: Arc<Activity>,
}

impl Registry {
    pub fn new(sessions_max: usize) -> Registry {
        Registry { sessions: Arc::default(), sessions_max }
    }

    /// `of_role_max` is the `CONNECTION LIMIT` of the user's role, if it has one.
    pub fn admit(
        &self,
        random: &dyn Random,
        user: &User,
        of_role_max: Option<u32>,
        activity: Activity,
    ) -> SqlResult<Slot<'_>> {
        let mut sessions = self.sessions.lock();
        if sessions.len() >= self.sessions_max {
            return Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, "sorry, too many clients already")
                .with_hint(format!("This node takes {}. Close some, or raise its limit.", self.sessions_max)));
        }
        if let Some(limit) = of_role_max
            && sessions.values().filter(|it| it.activity.role == activity.role).count() >= limit as usize
        {
            return Err(SqlError::new(
                SqlState::TOO_MANY_CONNECTIONS,
                format!("too many connections for role \"{}\"", activity.user),
            )
            .with_hint(format!(
                "Its CONNECTION LIMIT on the source is {limit}, which each replica applies by itself."
            )));
        }
        loop {
            let bits = random.next_u64();
            let key = CancelKey { process: (bits >> 33) as i32 | 1, secret: bits as i32 };
            if let Entry::Vacant(entry) = sessions.entry(key.process) {
                let activity = Arc::new(Activity { pid: key.process, ..activity });
                entry.insert(Registered { secret: key.secret, user: user.clone(), activity: activity.clone() });
                return Ok(Slot { registry: self, key, activity });
            }
        }
    }

    pub fn interrupt(&self, key: CancelKey) {
        if let Some(session) = self.sessions.lock().get(&key.process).filter(|it| it.secret == key.secret) {
            session.activity.interrupt.raise();
        }
    }

    pub fn stop_all(&self) {
        self.sessions.lock().values().for_each(|session| session.activity.interrupt.stop());
    }

    /// Each session, with its user as that was at the login.
    pub fn users(&self) -> Vec<(User, Arc<Activity>)> {
        self.sessions.lock().values().map(|session| (session.user.clone(), session.activity.clone())).collect()
    }

    pub fn activities(&self) -> Activities {
        let sessions = self.sessions.clone();
        Arc::new(move || sessions.lock().values().map(|session| session.activity.clone()).collect())
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.registry.sessions.lock().remove(&self.key.process);
    }
}

#[cfg(test)]
mod tests {
    use freshet_env::Env;

    use super::*;

    #[test]
    fn a_stopping_node_does_not_say_that_the_user_cancelled() {
        let registry = Registry::new(1);
        let slot = registry.admit(&*Env::system().random, &User::default(), None, Activity::default()).unwrap();
        registry.stop_all();
        slot.activity.interrupt.clear();
        assert_eq!(slot.activity.interrupt.check().unwrap_err().state, SqlState::ADMIN_SHUTDOWN);
    }
}
