//! Tells the store's owner of damage to its files, whoever finds it.

use freshet_types::Fault;
use tokio::sync::watch;

/// Holds the first damage that was found.
#[derive(Clone)]
pub struct Damage(pub watch::Sender<Option<String>>);

impl Damage {
    /// Passes the outcome on.
    #[inline]
    pub fn note<T>(&self, outcome: Result<T, Fault>) -> Result<T, Fault> {
        if let Err(Fault::DamagedStore(what)) = &outcome {
            self.announce(what);
        }
        outcome
    }

    pub fn announce(&self, what: &str) {
        self.0.send_if_modified(|first| first.is_none() && first.replace(what.to_owned()).is_none());
    }
}
