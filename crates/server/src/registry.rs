//! The sessions that have logged in: how many there are, and how to cancel what each is doing.

use std::collections::hash_map::Entry;

use freshet_env::Random;
use freshet_sql::interrupt::Interrupt;
use freshet_types::{SqlError, SqlResult, SqlState};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// What a client must show to cancel a statement. Both halves are random.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct CancelKey {
    pub process: i32,
    pub secret: i32,
}

pub struct Registry {
    sessions: Mutex<FxHashMap<CancelKey, Interrupt>>,
    sessions_max: usize,
}

/// A session's place, which is free again when this is dropped.
pub struct Slot<'a> {
    registry: &'a Registry,
    pub key: CancelKey,
}

impl Registry {
    pub fn new(sessions_max: usize) -> Registry {
        Registry { sessions: Mutex::default(), sessions_max }
    }

    pub fn admit(&self, random: &dyn Random) -> SqlResult<Slot<'_>> {
        let mut sessions = self.sessions.lock();
        if sessions.len() >= self.sessions_max {
            return Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, "sorry, too many clients already")
                .with_hint(format!("This node takes {}. Close some, or raise its limit.", self.sessions_max)));
        }
        loop {
            let bits = random.next_u64();
            let key = CancelKey { process: (bits >> 33) as i32 | 1, secret: bits as i32 };
            if let Entry::Vacant(entry) = sessions.entry(key) {
                entry.insert(Interrupt::default());
                return Ok(Slot { registry: self, key });
            }
        }
    }

    pub fn interrupt(&self, key: CancelKey) {
        self.sessions.lock().get(&key).inspect(|interrupt| interrupt.raise());
    }

    pub fn stop_all(&self) {
        self.sessions.lock().values().for_each(Interrupt::stop);
    }
}

impl Slot<'_> {
    pub fn interrupt(&self) -> Interrupt {
        self.registry.sessions.lock()[&self.key].clone()
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.registry.sessions.lock().remove(&self.key);
    }
}

#[cfg(test)]
mod tests {
    use freshet_env::Env;

    use super::*;

    #[test]
    fn a_stopping_node_does_not_say_that_the_user_cancelled() {
        let registry = Registry::new(1);
        let slot = registry.admit(&*Env::system().random).unwrap();
        registry.stop_all();
        slot.interrupt().clear();
        assert_eq!(slot.interrupt().check().unwrap_err().state, SqlState::ADMIN_SHUTDOWN);
    }
}
