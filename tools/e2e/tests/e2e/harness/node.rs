//! One node's process, and all that a test can do to it.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};

use freshet_net::status::{NodeStatus, Role};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, WaitIdStatus, kill_process, waitid};
use tempfile::TempDir;
use tokio_postgres::Client;

use super::{Ports, binary, connect, failure_logs, freshet_at, wait_for, without_settings};

pub struct Node {
    pub role: Role,
    /// All flags but the directory and the node's own addresses. A change takes effect at the next start.
    pub flags: Vec<String>,
    /// Of its environment.
    pub variables: Vec<(&'static str, String)>,
    /// An earlier release's binary, to run in place of the one under test.
    pub program: Option<PathBuf>,
    pub data: PathBuf,
    pub sql_address: String,
    pub peer_address: String,
    pub http_address: String,
    process: Option<Child>,
    directory: TempDir,
    _ports: Ports,
}

impl Node {
    /// A primary with a new database, ready.
    pub async fn primary(flags: &[&str]) -> Node {
        Node::new(Role::Primary, &[&["--init"], flags].concat()).started().await
    }

    /// A decoder of `primary`, ready.
    pub async fn decoder(primary: &Node, flags: &[&str]) -> Node {
        Node::new(Role::Decoder, &[&["--source", &primary.peer_address], flags].concat()).started().await
    }

    /// A replica of the first of `upstreams` that works, ready.
    pub async fn replica(upstreams: &[&Node], flags: &[&str]) -> Node {
        let upstreams: Vec<&str> = upstreams.iter().map(|node| node.peer_address.as_str()).collect();
        Node::new(Role::Replica, &[&["--upstream", &upstreams.join(",")], flags].concat()).started().await
    }

    /// A node that has its directory and addresses, and has not been started.
    pub fn new(role: Role, flags: &[&str]) -> Node {
        let (directory, ports) = (TempDir::with_prefix(format!("freshet-{role}-")).unwrap(), Ports::claim());
        Node {
            role,
            flags: flags.iter().map(|flag| flag.to_string()).collect(),
            variables: Vec::new(),
            program: None,
            data: directory.path().join("data"),
            sql_address: ports.address(0),
            peer_address: ports.address(1),
            http_address: ports.address(2),
            process: None,
            directory,
            _ports: ports,
        }
    }

    async fn started(mut self) -> Node {
        self.restart().await;
        self
    }

    /// What [`Node::start`] runs.
    pub fn command(&self) -> Command {
        let program = self.program.clone().unwrap_or_else(binary);
        let has_default_front_end = self.role == Role::Decoder && !self.flags.iter().any(|flag| flag == "--read");
        let mut command = if has_default_front_end { freshet_at(&program) } else { without_settings(&program) };
        command.arg(self.role.to_string()).arg("--data").arg(&self.data).args(&self.flags).envs(self.variables.clone());
        command.args(["--peer-listen", &self.peer_address, "--http", &self.http_address]);
        if self.role != Role::Decoder {
            command.args(["--listen", &self.sql_address]);
        }
        // These defaults grow with the machine, and would make a test of the budget easier on a large one.
        for (budget, least_default) in [("--memory", "512MB"), ("--query-memory", "256MB")] {
            if self.role == Role::Replica && !self.flags.iter().any(|flag| flag.starts_with(budget)) {
                command.args([budget, least_default]);
            }
        }
        command
    }

    /// Starts the process, and waits for nothing.
    pub fn start(&mut self) {
        self.start_logging_to(File::options().create(true).append(true).open(self.log_path()).unwrap());
    }

    pub fn start_logging_to(&mut self, log: File) {
        assert!(self.process.is_none(), "the {} is running already", self.role);
        self.process = Some(self.command().stderr(log).spawn().unwrap());
    }

    /// Kills the node if it is running, starts it, and waits until it is ready.
    pub async fn restart(&mut self) {
        self.kill();
        self.start();
        self.wait_until("is ready", |status| status.ready).await;
    }

    /// `kill -9`, if it is running.
    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    /// Kills a decoder and takes away any checkpoint of the source's catalog, so that it begins by polling that.
    pub fn kill_and_lose_catalog(&mut self) {
        self.kill();
        fs::remove_dir_all(self.data.join("catalog-checkpoint"))
            .unwrap_or_else(|it| assert_eq!(it.kind(), std::io::ErrorKind::NotFound));
    }

    /// Kills the node and takes its disk away.
    pub fn wipe(&mut self) {
        self.kill();
        fs::remove_dir_all(&self.data).unwrap();
    }

    /// Kills a voter, and flips bytes all over its WAL.
    pub fn damage_wal(&mut self) {
        self.kill();
        let entries = |directory| fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        let is_wal = |path: &PathBuf| path.file_name().unwrap().as_encoded_bytes().starts_with(b"wal");
        let files = entries(self.data.clone()).filter(is_wal).flat_map(entries);
        for segment in files.filter(|path| path.extension().is_some_and(|extension| extension == "log")) {
            let mut bytes = fs::read(&segment).unwrap();
            let written = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
            bytes[..written].iter_mut().skip(200).step_by(997).for_each(|byte| *byte ^= 0x55);
            fs::write(segment, bytes).unwrap();
        }
    }

    /// Returns once every thread has stopped. Until one of them has its turn to take the signal, the others run on.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
        let stopped = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(self.pid()), stopped).unwrap();
    }

    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    /// Sends SIGTERM, and waits for the process to end.
    pub async fn terminate(&mut self) -> ExitStatus {
        self.signal(Signal::TERM);
        self.exit().await
    }

    /// Waits for the process to end by itself.
    pub async fn exit(&mut self) -> ExitStatus {
        let process = self.process.as_mut().expect("the node was started");
        let exit = wait_for("the node to exit", async || process.try_wait().unwrap()).await;
        self.process = None;
        exit
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(self.process.as_ref().expect("the node was started"))
    }

    fn signal(&self, signal: Signal) {
        kill_process(self.pid(), signal).unwrap();
    }

    /// The code and body of an HTTP page, or `None` if the node does not answer.
    pub async fn get(&self, path: &str) -> Option<(u16, String)> {
        let request = minreq::get(format!("http://{}{path}", self.http_address)).with_timeout(5);
        let response = tokio::task::spawn_blocking(|| request.send()).await.unwrap().ok()?;
        Some((response.status_code as u16, response.as_str().unwrap().to_owned()))
    }

    pub async fn is_leader(&self) -> bool {
        self.get("/leader").await.is_some_and(|(code, _)| code == 200)
    }

    pub async fn status(&self) -> NodeStatus {
        self.wait_until("answers", |_| true).await
    }

    /// Waits for a status that satisfies `condition`. Fails at once if the node ends meanwhile.
    pub async fn wait_until(&self, what: &str, condition: impl Fn(&NodeStatus) -> bool) -> NodeStatus {
        let what = format!("the {} at {} until it {what}", self.role, self.http_address);
        wait_for(&what, async || {
            if let Some(end) = self.end() {
                let (code, signal) = (end.exit_status(), end.terminating_signal());
                panic!("the node ended with code {code:?} or signal {signal:?} while waiting for {what}");
            }
            let (_, body) = self.get("/status").await?;
            Some(serde_json::from_str(&body).unwrap()).filter(&condition)
        })
        .await
    }

    /// Waits until this node has every commit that `primary` has acknowledged so far.
    pub async fn catch_up_with(&self, primary: &Node) {
        let target = primary.status().await.position;
        self.wait_until(&format!("reaches {target}"), |status| status.ready && status.position >= target).await;
    }

    pub fn has_ended(&self) -> bool {
        self.end().is_some()
    }

    /// Leaves the exit status to be collected by [`Node::exit`].
    fn end(&self) -> Option<WaitIdStatus> {
        let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(self.pid()), peek).unwrap()
    }

    pub fn url(&self) -> String {
        format!("postgres://freshet@{}/freshet", self.sql_address)
    }

    pub async fn connect(&self) -> Client {
        connect(&self.url()).await.unwrap_or_else(|error| panic!("connecting to the {}: {error:?}", self.role))
    }

    /// All that the node has written to stderr, in every life.
    pub fn log(&self) -> String {
        fs::read_to_string(self.log_path()).unwrap_or_default()
    }

    fn log_path(&self) -> PathBuf {
        self.directory.path().join("stderr")
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            failure_logs::show(&format!("{} at {}", self.role, self.http_address), &self.log());
        } else if self.role == Role::Decoder {
            // The copy that follows would hide the bug from the test.
            assert_eq!(self.log().lines().find(|line| line.contains("was not sent as the WAL has it")), None);
        }
    }
}
