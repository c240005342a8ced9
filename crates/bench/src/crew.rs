//! Threads for one kind of work, so that the meter never queues behind the load that it measures.

use anyhow::Result;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

/// Dropping a crew ends its tasks and closes their connections.
pub struct Crew(Option<Runtime>);

impl Crew {
    pub fn new(name: &str, threads_max: usize) -> Result<Crew> {
        let threads = threads_max.min(std::thread::available_parallelism()?.get());
        Ok(Crew(Some(Builder::new_multi_thread().thread_name(name).worker_threads(threads).enable_all().build()?)))
    }

    pub fn spawn<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        self.0.as_ref().expect("the runtime is taken only on drop").spawn(task)
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
