//! What there is to run: the tests that Cargo's test programs list, and commands such as the linters.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fmt, fs};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::supervisor;

/// A file that a test makes if it uses the default front end. The variable of this name has its path.
pub const USED_DEFAULT_FRONT_END: &str = "USED_DEFAULT_FRONT_END";
/// Another such file, in which a test that cannot run names what it needs.
pub const MACHINE_LACKS: &str = "MACHINE_LACKS";

#[derive(Clone)]
pub enum Job {
    Test(Test),
    /// A shell command.
    Chore(String),
}

#[derive(Clone)]
pub struct Test {
    program: Program,
    name: String,
    front_end: FrontEnd,
}

#[derive(Clone, Copy, PartialEq)]
enum FrontEnd {
    Default,
    /// The default, and then `Pgoutput` if the test turns out to depend on it.
    Both,
    Pgoutput,
}

#[derive(Clone)]
struct Program {
    /// The package's directory and the target's name, as in `store/store`; or `store/lib`.
    name: String,
    executable: PathBuf,
    package: PathBuf,
}

impl Job {
    /// The name by which the job's weight is known, which is the same on either front end.
    pub fn name(&self) -> String {
        match self {
            Job::Test(test) => format!("{} {}", test.program.name, test.name),
            Job::Chore(command) => command.clone(),
        }
    }

    pub fn front_end(&self) -> &'static str {
        match self {
            Job::Test(Test { front_end: FrontEnd::Pgoutput, .. }) => "pgoutput",
            _ => "default",
        }
    }

    /// The run that is due after this one, if the test has used the default front end.
    pub fn on_other_front_end(&self) -> Option<Job> {
        match self {
            Job::Test(test) if test.front_end == FrontEnd::Both => {
                Some(Job::Test(Test { front_end: FrontEnd::Pgoutput, ..test.clone() }))
            }
            _ => None,
        }
    }

    /// Runs the job under a supervisor. A test may leave [`USED_DEFAULT_FRONT_END`] and [`MACHINE_LACKS`] in `directory`.
    pub fn command(&self, slots: usize, directory: &Path) -> Command {
        let mut command = supervisor::command();
        match self {
            Job::Chore(line) => {
                // Without autogroups, compilers would outrank a node's threads for large jobs, which are niced too.
                command.args(["nice", "-n", "19", "sh", "-c", line]).env("CARGO_BUILD_JOBS", slots.to_string());
            }
            Job::Test(Test { program, name, front_end }) => {
                // With one thread the test would run on the main one, whose stack is larger.
                command.arg(&program.executable).args(["--exact", name, "--nocapture", "--test-threads=2"]);
                command.current_dir(&program.package).env("CARGO_MANIFEST_DIR", &program.package);
                command
                    .envs([USED_DEFAULT_FRONT_END, MACHINE_LACKS].map(|mark| (mark, directory.join(mark))))
                    .env_remove("READ");
                command.envs((*front_end == FrontEnd::Pgoutput).then_some(("READ", "pgoutput")));
            }
        }
        command
    }

    /// Whether the output of a job that exited with success shows that it did its work.
    pub fn has_run(&self, output: &str) -> bool {
        matches!(self, Job::Chore(_)) || output.contains("test result: ok. 1 passed; 0 failed; 0 ignored;")
    }
}

impl fmt::Display for Job {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.front_end() {
            "default" => write!(out, "{}", self.name()),
            front_end => write!(out, "{} (READ={front_end})", self.name()),
        }
    }
}

/// The tests that match `filters` and are not ignored, in the programs that Cargo's `messages` name.
pub fn list(messages: &Path, filters: &[String], both_front_ends: bool) -> Result<Vec<Job>> {
    let is_pgoutput = env::var("READ").is_ok_and(|read| read == "pgoutput");
    let front_end_of = |name: &str| {
        // The tests in `wal` are about that front end.
        let follows_either = name.starts_with("postgres_source::") && !name.starts_with("postgres_source::wal::");
        match both_front_ends {
            true if follows_either => FrontEnd::Both,
            false if is_pgoutput => FrontEnd::Pgoutput,
            _ => FrontEnd::Default,
        }
    };
    let mut jobs = Vec::new();
    for program in programs(messages)? {
        let (all, ignored) = (program.list(filters)?, program.list(&["--ignored".into()])?);
        let test = |name: &String| Test { program: program.clone(), name: name.clone(), front_end: front_end_of(name) };
        jobs.extend(all.difference(&ignored).map(test).map(Job::Test));
    }
    Ok(jobs)
}

impl Program {
    fn list(&self, filters: &[String]) -> Result<BTreeSet<String>> {
        let mut command = Command::new(&self.executable);
        command.args(["--list", "--format=terse"]).args(filters).current_dir(&self.package);
        let output = command.output().with_context(|| format!("starting {}", self.executable.display()))?;
        ensure!(output.status.success(), "{command:?}: {}\n{}", output.status, String::from_utf8_lossy(&output.stderr));
        let listing = String::from_utf8(output.stdout)?;
        let name = |line: &str| Some(line.strip_suffix(": test")?.to_owned());
        listing.lines().map(|line| name(line).with_context(|| format!("{} lists {line:?}", self.name))).collect()
    }
}

fn programs(messages: &Path) -> Result<Vec<Program>> {
    #[derive(Deserialize)]
    #[serde(tag = "reason", rename_all = "kebab-case")]
    enum Message {
        CompilerArtifact {
            manifest_path: PathBuf,
            target: Target,
            profile: Profile,
            executable: Option<PathBuf>,
        },
        #[serde(other)]
        Other,
    }
    #[derive(Deserialize)]
    struct Target {
        name: String,
        kind: Vec<String>,
    }
    #[derive(Deserialize)]
    struct Profile {
        test: bool,
    }

    let mut programs = Vec::new();
    for line in fs::read_to_string(messages).with_context(|| format!("reading {}", messages.display()))?.lines() {
        let message = serde_json::from_str(line).with_context(|| format!("Cargo printed {line:?}"))?;
        if let Message::CompilerArtifact { manifest_path, target, profile, executable: Some(executable) } = message
            && profile.test
        {
            let package = manifest_path.parent().context("a manifest has no directory")?.to_owned();
            let target = if target.kind == ["lib"] { "lib" } else { &target.name };
            let name = format!("{}/{target}", package.file_name().unwrap_or_default().display());
            programs.push(Program { name, executable, package });
        }
    }
    Ok(programs)
}
