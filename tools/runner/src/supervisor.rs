//! The process between the runner and one test, which sees to it that nothing outlives the test.
//!
//! The supervisor is a subreaper, so even a server that has made itself a daemon stays its
//! descendant. It kills them all when the test ends, or when its own input closes: that is how the
//! runner ends a test, and what happens when the runner is killed. It prints the processor time that
//! they took, and passes on the test's exit code. All the test's output goes to standard error.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::{self, Command, ExitCode, Stdio};
use std::{fs, io, thread};

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, set_child_subreaper, setsid, wait};

use crate::processes::Processes;

/// The unit of times in `/proc`: Linux's `USER_HZ`.
const TICKS_A_SECOND: f64 = 100.0;

/// A supervisor of the command that is added to its arguments.
pub fn command() -> Command {
    // This path holds even if a build replaces the runner meanwhile.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("freshet-runner").args(["supervise", "--"]);
    command.stdin(Stdio::piped()).stdout(Stdio::piped());
    command
}

/// The supervisor's whole life.
pub fn supervise(command: &[OsString]) -> Result<ExitCode> {
    // Linux's autogroups share the processors equally among sessions, and each of PostgreSQL's processes has its own.
    // In the runner's session, all nodes of all tests would together get the share of one backend.
    // A session of its own also lets the supervisor outlive a Ctrl-C for long enough to clean up.
    setsid()?;
    set_child_subreaper(Some(getpid()))?;
    let test = Command::new(&command[0]).args(&command[1..]).stdin(Stdio::null()).stdout(io::stderr()).spawn();
    let test = Pid::from_child(&test.with_context(|| format!("starting {}", command[0].display()))?);
    thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        kill_children();
    });

    // Orphans are reaped as they end, since a test may wait for one to be gone.
    let status = loop {
        if let Some((pid, status)) = wait(WaitOptions::empty())?
            && pid == test
        {
            break status;
        }
    };
    // The children of those that are killed become ours in turn.
    while !matches!(wait(WaitOptions::NOHANG), Err(Errno::CHILD)) {
        kill_children();
    }

    if let Some(signal) = status.terminating_signal() {
        eprintln!("ended by signal {signal}");
    }
    println!("{}", children_seconds()?);
    Ok(status.exit_status().map_or(ExitCode::FAILURE, |code| ExitCode::from(code as u8)))
}

fn kill_children() {
    for child in Processes::now().children(process::id()).iter().filter_map(|child| Pid::from_raw(child.pid as i32)) {
        let _ = kill_process(child, Signal::KILL);
    }
}

/// The processor time of all descendants that have been waited for: `cutime` and `cstime` of proc(5).
fn children_seconds() -> Result<f64> {
    let stat = fs::read_to_string("/proc/self/stat")?;
    let (_, after_name) = stat.rsplit_once(") ").context("/proc/self/stat has no name")?;
    let ticks = after_name.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
    Ok(ticks / TICKS_A_SECOND)
}
