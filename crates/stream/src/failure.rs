//! How a stream ends. Any task or lane may find a fault in its files. It then marks the stream as failed, which
//! stops the others, and whoever opened the stream learns of the first such fault by closing it.

use freshet_types::{Fault, Lsn};

use crate::Stream;

impl Stream {
    /// Runs one of the tasks that work on this stream. A fault goes to the stream's owner, who may
    /// prefer fetching everything again to halting.
    pub async fn supervise(self, work: impl Future<Output = Result<(), Fault>>) -> Result<(), Fault> {
        if let Err(fault) = work.await {
            self.fail(fault);
        }
        Ok(())
    }

    /// RestartPositions the stream as no longer to be trusted or written. Only the first fault is kept.
    pub fn fail(&self, fault: Fault) {
        let mut first = self.0.fault.lock();
        // `Stopping` is the echo of another task's fault, which may not have been reported yet.
        if first.as_ref().is_none_or(|first| matches!(first, Fault::Stopping)) {
            *first = Some(fault);
        }
        self.0.failed.send_replace(true);
    }

    pub async fn failed(&self) {
        let _ = self.0.failed.subscribe().wait_for(|&failed| failed).await;
    }

    /// Ends all writing and serving, so that the directory can be used again. Call it once the tasks
    /// under [`Stream::supervise`] have stopped; it returns the first fault, if there was one.
    pub fn close(&self) -> Option<Fault> {
        self.0.failed.send_replace(true);
        *self.0.writer.lock() = None;
        let spools: Vec<_> = {
            let table = self.spool_table();
            table.unfinished(Lsn::ZERO).chain(&table.discarded).cloned().collect()
        };
        spools.iter().for_each(|spool| spool.close());
        // A task that finds another already stopped is no reason for the owner to stop too.
        self.0.fault.lock().take().filter(|fault| !matches!(fault, Fault::Stopping))
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use freshet_env::sim::World;
    use freshet_log::LogOptions;
    use freshet_types::{DatabaseId, RecoveryPoint};

    use super::*;
    use crate::{RestartPositions, StreamOptions};

    #[test]
    fn stopping_its_tasks_one_by_one_is_not_a_fault_of_the_stream() {
        World::run(1, async |world| {
            let options =
                StreamOptions { retain_bytes: Some(0), memory_bytes: 0, log: LogOptions { segment_bytes: 1024 } };
            let (env, at) = (world.machine("replica").env(), RecoveryPoint::at(Lsn::FIRST));
            let stream = Stream::create(&env, Path::new("/stream"), options, DatabaseId(1), &at).unwrap();
            let [mut checkpointer, reclaimer] =
                stream.maintain(|| RestartPositions { needed: Lsn::FIRST, resume: Lsn::FIRST });
            reclaimer.stop().await;
            checkpointer.join().await;
            assert!(stream.close().is_none());
        });
    }
}
