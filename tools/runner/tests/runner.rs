//! The real runner, on test programs that are shell scripts.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use tempfile::TempDir;

const PASS: &str = "echo 'test result: ok. 1 passed; 0 failed; 0 ignored; 0 measured'";

/// A package with one test program. Its slots are its own.
struct Package(TempDir);

impl Package {
    /// Each test is a name and a script.
    fn with(tests: &[(&str, &str)]) -> Package {
        let package = Package(TempDir::new().unwrap());
        let (root, program) = (package.0.path(), package.0.path().join("program"));
        let listing: String = tests.iter().map(|(name, _)| format!("echo '{name}: test'\n")).collect();
        let cases: String = tests.iter().map(|(name, script)| format!("'--exact {name} '*) {script};;\n")).collect();
        let script = format!("#!/bin/sh\ncase \"$*\" in\n*--ignored) ;;\n--list*) {listing};;\n{cases}esac\n");
        // A file that this process had open for writing could be busy in another thread's child.
        fs::write(root.join("script"), script).unwrap();
        assert!(Command::new("cp").arg(root.join("script")).arg(&program).status().unwrap().success());
        fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();

        let artifact = serde_json::json!({
            "reason": "compiler-artifact", "manifest_path": root.join("Cargo.toml"), "executable": program,
            "target": { "name": "e2e", "kind": ["test"] }, "profile": { "test": true },
        });
        fs::write(root.join("programs"), format!("{artifact}\n{{\"reason\": \"build-finished\"}}\n")).unwrap();
        fs::write(root.join("weights.tsv"), "").unwrap();
        fs::write(root.join("quiet.txt"), "").unwrap();
        package
    }

    fn runner(&self) -> Command {
        let mut runner = Command::new(env!("CARGO_BIN_EXE_freshet-runner"));
        runner.args(["run", "--programs=programs", "--weights=.", "--times=times"]);
        runner.current_dir(self.0.path()).env("TMPDIR", self.0.path()).env_remove("READ");
        runner
    }

    /// Whether the run passed, and what it printed.
    fn run(&self, flags: &[&str]) -> (bool, String) {
        let output = self.runner().args(flags).output().unwrap();
        (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.0.path().join(file)).unwrap_or_default()
    }

    fn is_daemon_alive(&self) -> bool {
        Path::new("/proc").join(self.read("daemon").trim().parse::<u32>().unwrap().to_string()).exists()
    }
}

fn wait_until(condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < Duration::from_secs(120), "gave up waiting");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_failure_is_shown_and_not_retried_and_the_others_still_run() {
    let package = Package::with(&[("bad", "echo x >>runs; echo the reason; exit 101"), ("good", PASS)]);
    let (has_passed, printed) = package.run(&[]);
    assert!(!has_passed && printed.contains("1 passed, 1 failed"), "{printed}");
    let failure = printed.split_once("\nFAILED ").unwrap().1;
    assert!(failure.contains("/e2e bad after") && failure.contains("    the reason"), "{printed}");
    assert_eq!(package.read("runs"), "x\n");
    assert_eq!(package.read("times").lines().count(), 3);
}

#[test]
fn a_run_ends_with_each_failures_reason_and_then_its_counts_alone() {
    let panics = "echo \"thread 'bad' panicked at a.rs:1:\"; echo the reason; seq 100; exit 101";
    let (_, printed) = Package::with(&[("bad", panics), ("good", PASS)]).run(&[]);
    assert!(printed.ends_with("\n1 passed, 1 failed\n") && printed.matches("1 passed").count() == 1, "{printed}");
    let summary = printed.split_once("\n  failed: ").unwrap().1;
    assert!(summary.contains("    the reason\n") && !summary.contains("100"), "{printed}");
}

#[test]
fn each_test_has_a_session_of_its_own() {
    let script = format!("cut -d' ' -f6 /proc/self/stat >>sessions; {PASS}");
    let package = Package::with(&[("first", &script), ("second", &script)]);
    assert!(package.run(&[]).0);
    let sessions = package.read("sessions");
    assert_eq!(BTreeSet::from_iter(sessions.lines()).len(), 2, "{sessions}");
}

#[test]
fn a_test_that_exits_without_a_result_or_is_killed_has_failed() {
    let package = Package::with(&[("silent", "exit 0"), ("killed", &format!("{PASS}; kill -9 $$"))]);
    let (has_passed, printed) = package.run(&[]);
    assert!(!has_passed && printed.contains("0 passed, 2 failed"), "{printed}");
    assert!(printed.contains("it did not run") && printed.contains("ended by signal 9"), "{printed}");
}

#[test]
fn a_run_fails_with_a_command_beside_it_or_with_no_test() {
    let package = Package::with(&[("good", PASS)]);
    assert!(package.run(&["--beside", "true"]).0);
    assert!(!package.run(&["--beside", "false"]).0);
    let (has_passed, printed) = Package::with(&[]).run(&[]);
    assert!(!has_passed && printed.contains("no test matches"), "{printed}");
}

#[test]
fn only_a_test_that_uses_the_default_front_end_runs_on_both() {
    let named = format!("echo \"[$READ]\" >>named; {PASS}");
    let either = format!("echo \"[$READ]\" >>either; touch \"$USED_DEFAULT_FRONT_END\"; {PASS}");
    let package = Package::with(&[("postgres_source::named", &named), ("postgres_source::either", &either)]);
    assert!(package.run(&["--both-front-ends"]).0);
    assert_eq!([package.read("named"), package.read("either")], ["[]\n", "[]\n[pgoutput]\n"]);
}

#[test]
fn a_test_that_lacks_a_program_fails_unless_it_may_be_left_out() {
    let package =
        Package::with(&[("browser", &format!("printf chromium >\"$MACHINE_LACKS\"; {PASS}")), ("good", PASS)]);
    assert!(!package.run(&[]).0);
    let (has_passed, printed) = package.run(&["--may-leave-out"]);
    assert!(has_passed && printed.ends_with("\n1 left out\n1 passed, 0 failed\n"), "{printed}");
    assert!(printed.contains("left out, for want of chromium: ") && printed.contains("/e2e browser"), "{printed}");
}

#[test]
fn the_longest_go_first_and_the_quiet_last() {
    let script = format!("echo $2 >>order; {PASS}");
    let package = Package::with(&["a_quiet", "b_short", "c_long"].map(|name| (name, script.as_str())));
    // Each needs more memory than the machine has, so they run one at a time.
    let row = |(name, seconds)| {
        format!("{}/e2e {name}\t{seconds}\t1\t{}\n", package.0.path().file_name().unwrap().display(), u32::MAX)
    };
    let rows = [("a_quiet", 90), ("b_short", 20), ("c_long", 60)].map(row).concat();
    fs::write(package.0.path().join("weights.tsv"), format!("header\n{rows}")).unwrap();
    fs::write(package.0.path().join("quiet.txt"), "a_quiet\n").unwrap();
    assert!(package.run(&[]).0);
    assert_eq!(package.read("order"), "c_long\nb_short\na_quiet\n");
}

const DAEMON: &str = "(setsid sleep 1000 & echo $! >starting; mv starting daemon)";

#[test]
fn a_daemon_dies_with_its_test() {
    let package = Package::with(&[("leaks", &format!("{DAEMON}; {PASS}"))]);
    assert!(package.run(&[]).0);
    assert!(!package.is_daemon_alive());
}

#[test]
fn a_daemon_dies_with_the_runner() {
    let package = Package::with(&[("hangs", &format!("{DAEMON}; sleep 1000"))]);
    let mut runner = package.runner().stdout(Stdio::null()).spawn().unwrap();
    wait_until(|| !package.read("daemon").is_empty());
    assert!(package.is_daemon_alive());
    runner.kill().unwrap();
    runner.wait().unwrap();
    wait_until(|| !package.is_daemon_alive());
}
