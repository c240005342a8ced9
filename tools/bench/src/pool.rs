//! Threads for one kind of work, so that the meter never queues behind the load that it measures.

use anyhow::Result;
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

/// Dropping a pool ends its tasks and closes their connections.
pub struct WorkerPool(Option<Runtime>);

impl WorkerPool {
    pub fn new(name: &str, threads_max: usize) -> Result<WorkerPool> {
        let threads = threads_max.min(std::thread::available_parallelism()?.get());
        Ok(WorkerPool(Some(
            Builder::new_multi_thread().thread_name(name).worker_threads(threads).enable_all().build()?,
        )))
    }

    pub fn spawn<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        self.0.as_ref().expect("the runtime is taken only on drop").spawn(task)
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

pub async fn joined<T>(task: JoinHandle<Result<T>>) -> Result<T> {
    task.await?
}

/// Fails as soon as any one does. Beyond thirty, `try_join_all` reports an error only after all earlier ones have ended.
pub async fn all<T>(tasks: impl Iterator<Item = impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    FuturesUnordered::from_iter(tasks).try_collect().await
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn one_connection_that_fails_is_heard_while_the_others_hang() {
        let connection = |number| async move {
            if number < 63 { std::future::pending::<Result<()>>().await } else { anyhow::bail!("reset") }
        };
        assert!(all((0..64).map(connection)).now_or_never().is_some_and(|outcome| outcome.is_err()));
    }
}
