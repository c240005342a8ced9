//! How a node's process gives memory back, and how it ends.

use std::convert::Infallible;
use std::ffi::OsStr;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::sync::Arc;
use std::{env, fs, hint, io, panic, process, thread};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::SIGPIPE;
use tikv_jemalloc_ctl::background_thread;

use crate::settings::CONFIG_COPY;

/// From this size on, by [its settings](crate::allocator), the allocator serves blocks from an arena of their own.
const HUGE_BYTES: usize = 2 << 20;

const ALLOCATOR_SETTINGS: &str = "MALLOC_CONF";

/// A panic on one of these costs a client its connection or its query, and nothing more.
const EXPENDABLE_THREADS: [&str; 2] = ["session", "report"];

/// Freed memory stays resident for a moment, and in that moment many copies of a huge row can pass through. The allocator
/// gives such blocks back at once only if it has no background thread when it meets the first.
pub fn free_huge_blocks_at_once() {
    if background_thread::write(false).is_ok() {
        drop(hint::black_box(Vec::<u8>::with_capacity(2 * HUGE_BYTES)));
        if let Err(cause) = background_thread::write(true) {
            tracing::warn!("freed memory may stay resident while the node is idle: {cause}");
        }
    }
}

/// Gives the allocator these `settings`, each a `name:value`, but for those that the user has set.
///
/// Safe code can configure the allocator only as a process starts, so this starts the program again
/// in its place. It returns if that has been done, or cannot be.
pub fn configure_allocator(settings: &[&str], piped_config: Option<&str>) {
    let given = env::var(ALLOCATOR_SETTINGS).unwrap_or_default();
    let given = Vec::from_iter(given.split_terminator(','));
    let is_given = |setting: &str| given.iter().any(|it| it.split(':').next() == setting.split(':').next());
    let missing = Vec::from_iter(settings.iter().copied().filter(|setting| !is_given(setting)));
    if missing.is_empty() {
        return;
    }
    let all = [given, missing].concat().join(",");
    let Err(cause) = start_again_with(&all, piped_config);
    tracing::warn!("freed memory will stay resident for a moment; set {ALLOCATOR_SETTINGS}={all}: {cause}");
}

fn start_again_with(allocator_settings: &str, piped_config: Option<&str>) -> io::Result<Infallible> {
    // As the kernel had them. The program that it started may be the dynamic loader, which hides its own.
    let line = fs::read("/proc/self/cmdline")?;
    let mut words = line.strip_suffix(&[0]).unwrap_or(&line).split(|&byte| byte == 0).map(OsStr::from_bytes);
    let (mut program, name) = (process::Command::new(env::current_exe()?), words.next().unwrap_or_default());
    let config_copy = piped_config.map(file_in_memory).transpose()?;
    program.envs(config_copy.iter().map(|file| (CONFIG_COPY, format!("/proc/self/fd/{}", file.as_raw_fd()))));
    let cause = program.arg0(name).args(words).env(ALLOCATOR_SETTINGS, allocator_settings).exec();
    // The attempt has made that signal deadly again.
    signal_hook::flag::register(SIGPIPE, Arc::default())?;
    Err(cause)
}

/// It stays open in the next program. The text may have a password, which must reach neither a disk nor the environment.
fn file_in_memory(text: &str) -> io::Result<fs::File> {
    let mut file = fs::File::from(memfd_create("config", MemfdFlags::empty())?);
    file.write_all(text.as_bytes())?;
    Ok(file)
}

/// Any other thread is part of the log or the store. A node without it would look alive and do
/// nothing, whereas a crash is something that it knows how to recover from.
pub fn abort_on_panic() {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        print(panic);
        let thread = thread::current();
        if !thread.name().is_some_and(|name| EXPENDABLE_THREADS.iter().any(|prefix| name.starts_with(prefix))) {
            process::abort();
        }
    }));
}

/// A decoder's memory has other databases' rows and password verifiers. The limit is one byte, since Linux ignores any
/// other when it pipes dumps to a program (`do_coredump`). Only the soft limit is set, so `prlimit` can raise it again.
pub fn forbid_core_dumps() -> io::Result<()> {
    let maximum = getrlimit(Resource::Core).maximum;
    Ok(setrlimit(Resource::Core, Rlimit { current: Some(maximum.unwrap_or(1).min(1)), maximum })?)
}

/// Ends the process without running exit handlers, which would tear RocksDB down under its threads.
pub fn exit(status: i32) -> ! {
    signal_hook::low_level::exit(status)
}
