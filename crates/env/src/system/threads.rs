//! One thread, with one Tokio runtime, for each task.
//!
//! A thread inherits its parent's niceness, and an unprivileged process cannot take niceness back.
//! So one launcher thread, which is never niced, is the parent of them all.

use std::io::{self, Write};
use std::sync::Once;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

use freshet_types::Fault;
use futures::future::BoxFuture;
use rustix::process::{getpid, getpriority_process, setpriority_process};
use tracing::Level;

use crate::{Priority, Tasks};

/// Parsing and planning SQL recurse. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 8 << 20;
const STAGING_NICENESS: i32 = 3;
const BULK_NICENESS: i32 = 10;
const LAUNCHES_QUEUED_MAX: usize = 1024;

pub struct Threads {
    launches: SyncSender<Launch>,
}

impl Threads {
    pub fn new() -> Threads {
        let (launches, queued) = sync_channel::<Launch>(LAUNCHES_QUEUED_MAX);
        let launcher = move || queued.into_iter().for_each(Launch::start);
        if let Err(error) = thread::Builder::new().name("launcher".into()).spawn(launcher) {
            report_dropped("launcher", &error);
        }
        Threads { launches }
    }
}

impl Tasks for Threads {
    fn start(&self, name: &str, priority: Priority, work: BoxFuture<'static, ()>) {
        if self.launches.send(Launch { name: name.to_owned(), priority, work }).is_err() {
            report_dropped(name, &io::Error::other("there is no launcher thread"));
        }
    }

    /// Runs no exit handlers: they would tear the store's engine down under its running threads.
    fn halt(&self, fault: Fault) {
        static FIRST: Once = Once::new();
        FIRST.call_once(|| {
            if tracing::enabled!(Level::ERROR) {
                tracing::error!("halting: {fault}");
            } else {
                let _ = writeln!(io::stderr(), "halting: {fault}");
            }
            signal_hook::low_level::exit(1)
        });
    }
}

struct Launch {
    name: String,
    priority: Priority,
    work: BoxFuture<'static, ()>,
}

impl Launch {
    fn start(self) {
        let name = self.name.clone();
        if let Err(error) = thread::Builder::new().name(name.clone()).stack_size(STACK_BYTES).spawn(|| self.run()) {
            report_dropped(&name, &error);
        }
    }

    fn run(self) {
        let Launch { name, priority, work } = self;
        match priority {
            Priority::Normal => {}
            Priority::Staging => lower_priority(STAGING_NICENESS),
            Priority::Bulk => lower_priority(BULK_NICENESS),
        }
        match tokio::runtime::Builder::new_current_thread().enable_all().build() {
            Ok(runtime) => runtime.block_on(work),
            Err(error) => report_dropped(&name, &error),
        }
    }
}

/// Makes the calling thread this much nicer than the process's main thread. Calling it again changes nothing.
pub fn lower_priority(niceness: i32) {
    // Only on Linux is niceness a thread's own, and only there does `None` mean this thread.
    if cfg!(target_os = "linux")
        && let Err(error) =
            getpriority_process(Some(getpid())).and_then(|main| setpriority_process(None, main + niceness))
    {
        tracing::debug!(%error, "a thread keeps its priority");
    }
}

fn report_dropped(task: &str, error: &io::Error) {
    tracing::error!(task, %error, "a task could not start; raise the limits on threads and open files");
}
