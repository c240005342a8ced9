//! Tells the store's owner of damage to a segment, whoever finds it.

use freshet_types::Fault;
use tokio::sync::watch;

/// Holds the first damage that was found. The engine reports to the same place.
#[derive(Clone)]
pub struct Damage(pub watch::Sender<Option<String>>);

impl Damage {
    /// Passes the outcome on.
    #[inline]
    pub fn note<T>(&self, outcome: Result<T, Fault>) -> Result<T, Fault> {
        if let Err(Fault::DamagedStore(what)) = &outcome {
            self.0.send_if_modified(|first| first.is_none() && first.replace(what.clone()).is_none());
        }
        outcome
    }
}
