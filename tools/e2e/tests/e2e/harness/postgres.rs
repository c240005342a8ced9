//! A real PostgreSQL of a test's own, from `$PG_BIN` or the system's package.

use std::fs::{self, File, Permissions};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, geteuid, kill_process, waitid};
use tempfile::TempDir;
use tokio_postgres::Client;

use super::needs::{fetched, lacks};
use super::{DEADLINE, Ports, connect, failure_logs, output_of, sql, wait_for};

const SETTINGS: [&str; 7] = [
    "listen_addresses=127.0.0.1",
    "unix_socket_directories=",
    "timezone=UTC",
    "shared_buffers=16MB",
    "fsync=off",
    "autovacuum=off",
    "jit=off",
];

/// Its one user is `freshet`, as on a node. It sorts text bytewise, and is stopped when dropped.
pub struct Postgres {
    pub address: String,
    pub data: PathBuf,
    /// Of its environment. A change takes effect at the next start.
    pub variables: Vec<(&'static str, String)>,
    programs: PathBuf,
    settings: Vec<String>,
    process: Option<Child>,
    /// Its children, if it has [died in silence](Postgres::die_in_silence).
    frozen: Vec<Pid>,
    directory: TempDir,
    ports: Ports,
}

impl Postgres {
    pub async fn start() -> Postgres {
        Postgres::start_with(&[]).await
    }

    /// Each setting is `name=value`.
    pub async fn start_with(settings: &[&str]) -> Postgres {
        Postgres::start_from(programs(), settings).await
    }

    /// The usual server if it is of this major version or later, and else the one that `make test` installs for that.
    pub async fn start_at_least(version: u32, settings: &[&str]) -> Postgres {
        let mut places = [programs()].into_iter().chain(fetched("postgres/bin"));
        let found = places.find(|place| major_version(place) >= Some(version));
        Postgres::start_from(found.unwrap_or_else(|| lacks(&format!("PostgreSQL {version}"))), settings).await
    }

    /// The release of this major version that `make test` installs: 14.23, 17.6 or 19.0.
    pub async fn start_release(version: u32, settings: &[&str]) -> Postgres {
        let programs = fetched(&format!("postgres-{version}/bin"));
        Postgres::start_from(programs.unwrap_or_else(|| lacks(&format!("PostgreSQL {version}"))), settings).await
    }

    /// The first server that has this extension: the usual one, or else one that a package has installed.
    pub async fn start_with_extension(extension: &str, settings: &[&str]) -> Postgres {
        let packaged =
            fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten().map(|it| it.path().join("bin"));
        for programs in [programs()].into_iter().chain(packaged).chain(fetched("extensions/bin")) {
            if major_version(&programs).is_some() {
                let postgres = Postgres::start_from(programs, settings).await;
                let query = format!("SELECT name FROM pg_available_extensions WHERE name = '{extension}'");
                if !sql(&postgres.connect().await, &query).await.is_empty() {
                    return postgres;
                }
            }
        }
        lacks(&format!("the extension {extension}"))
    }

    /// The server that `make test` installs for extensions, for which [a library can be built](Postgres::build_library).
    pub async fn start_with_headers(settings: &[&str]) -> Postgres {
        let programs =
            fetched("extensions/bin").into_iter().find(|it| it.join("../include/server/postgres.h").exists());
        Postgres::start_from(programs.unwrap_or_else(|| lacks("PostgreSQL's headers")), settings).await
    }

    /// Compiles C against this server's headers. Returns the library's path.
    pub fn build_library(&self, source: &str) -> PathBuf {
        let (file, library) = (self.data.join("library.c"), self.data.join("library.so"));
        fs::write(&file, source).unwrap();
        // The server may have been built against a C library that still had this header.
        fs::write(self.data.join("xlocale.h"), "#include <locale.h>").unwrap();
        let places = [self.programs.join("../include"), self.programs.join("../include/server"), self.data.clone()];
        let headers = places.map(|place| format!("-I{}", place.display()));
        output_of(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(file).args(headers));
        library
    }

    async fn start_from(programs: PathBuf, settings: &[&str]) -> Postgres {
        let (directory, ports) = (TempDir::with_prefix("freshet-postgres-").unwrap(), Ports::claim());
        let data = directory.path().join("data");
        make_data_directory(&programs, &data);

        let settings = SETTINGS.iter().chain(settings).map(|setting| setting.to_string()).collect();
        let (address, variables) = (ports.address(0), Vec::new());
        let mut postgres = Postgres {
            address,
            data,
            variables,
            programs,
            settings,
            process: None,
            frozen: Vec::new(),
            directory,
            ports,
        };
        postgres.restart().await;
        postgres
    }

    /// A physical standby of this server, which restarts for the copy. It streams through the slot `standby`, and
    /// from PostgreSQL 17 keeps copies of failover slots.
    pub async fn standby(&mut self) -> Postgres {
        sql(&self.connect().await, "SELECT pg_create_physical_replication_slot('standby', true)").await;
        self.crash();
        let (directory, ports) = (TempDir::with_prefix("freshet-postgres-").unwrap(), Ports::claim());
        let data = directory.path().join("data");
        output_of(Command::new("cp").arg("-a").args([&self.data, &data]));
        self.restart().await;

        let mut settings = self.settings.clone();
        settings.push(format!("primary_conninfo={}", self.url()));
        let following = ["primary_slot_name=standby", "hot_standby_feedback=on", "wal_retrieve_retry_interval=100"];
        settings.extend(following.map(String::from));
        settings.extend((major_version(&self.programs) >= Some(17)).then(|| "sync_replication_slots=on".into()));
        let (address, variables, programs) = (ports.address(0), self.variables.clone(), self.programs.clone());
        let mut standby = Postgres {
            address,
            data,
            variables,
            programs,
            settings,
            process: None,
            frozen: Vec::new(),
            directory,
            ports,
        };
        standby.install("standby.signal", b"");
        standby.restart().await;
        standby
    }

    /// Stops this server, and has `pg_upgrade` copy it into a new one of the same version.
    pub async fn upgraded(&mut self) -> Postgres {
        let mut new = Postgres::start_from(self.programs.clone(), &[]).await;
        new.settings.clone_from(&self.settings);
        tokio::join!(self.stop(), new.stop());
        let mut upgrade = program(&self.programs.join("pg_upgrade"), new.directory.path());
        upgrade.arg("-b").arg(&self.programs).arg("-B").arg(&self.programs).arg("-d").arg(&self.data);
        let options = "-F -c wal_level=logical";
        output_of(upgrade.arg("-D").arg(&new.data).args(["--username=freshet", "-o", options, "-O", options]));
        new.restart().await;
        new
    }

    /// A base backup, which has no slots. `place` is in some server's own directory.
    pub async fn back_up_to(&self, place: &Path) {
        let (start, stop) = match major_version(&self.programs) >= Some(15) {
            true => ("pg_backup_start('test', true)", "pg_backup_stop(false)"),
            false => ("pg_start_backup('test', true, false)", "pg_stop_backup(false, false)"),
        };
        // Files may vanish under it, and the WAL makes up for that.
        let copy = |from: &Path| Command::new("cp").arg("-a").args([from, place]).output().unwrap();
        let session = self.connect().await;
        sql(&session, &format!("SELECT {start}")).await;
        copy(&self.data);
        fs::write(place.join("backup_label"), &sql(&session, &format!("SELECT labelfile FROM {stop}")).await[0])
            .unwrap();
        copy(&self.data.join("pg_wal"));
        fs::remove_file(place.join("postmaster.pid")).unwrap();
        for slot in fs::read_dir(place.join("pg_replslot")).unwrap() {
            fs::remove_dir_all(slot.unwrap().path()).unwrap();
        }
        let owner = fs::metadata(place).unwrap();
        std::os::unix::fs::chown(place.join("backup_label"), Some(owner.uid()), Some(owner.gid())).unwrap();
    }

    /// Starts a primary that was [stopped](Postgres::stop) as a standby of the server that has replaced it.
    pub async fn follow(&mut self, primary: &Postgres) {
        let slot = "SELECT pg_create_physical_replication_slot('standby', true)
                    WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = 'standby')";
        sql(&primary.connect().await, slot).await;
        self.install("standby.signal", b"");
        self.settings.extend(["primary_slot_name=standby", "wal_retrieve_retry_interval=100"].map(String::from));
        self.restart_with(&format!("primary_conninfo={}", primary.url())).await;
        self.wait_until_streamed_from(primary).await;
    }

    /// Makes this standby a primary. `SELECT pg_promote()` would hold a snapshot, which the rest of the replay may cancel.
    pub async fn promote(&self) {
        let mut control = program(&self.programs.join("pg_ctl"), self.directory.path());
        control.args(["promote", &format!("--timeout={}", DEADLINE.as_secs()), "-D"]).arg(&self.data);
        tokio::task::spawn_blocking(move || output_of(&mut control)).await.unwrap();
    }

    /// Waits until this standby has replayed all that its primary has flushed.
    pub async fn wait_until_streamed_from(&self, primary: &Postgres) {
        let end = sql(&primary.connect().await, "SELECT pg_logical_emit_message(true, 'test', '')").await.remove(0);
        let (standby, query) = (self.connect().await, format!("SELECT WHERE pg_last_wal_replay_lsn() > '{end}'"));
        wait_for("the standby to catch up", async || sql(&standby, &query).await.pop()).await;
    }

    /// Restarts the server around `postgres --single`, which runs a statement on each line.
    pub async fn run_alone(&mut self, statements: &str) {
        self.stop().await;
        self.install("statements", format!("{statements}\n").as_bytes());
        let (mut single, input) =
            (program(&self.programs.join("postgres"), self.directory.path()), self.data.join("statements"));
        output_of(single.args(["--single", "-D"]).arg(&self.data).arg("postgres").stdin(File::open(input).unwrap()));
        self.restart().await;
    }

    /// A clean shutdown, in which standbys are sent all the WAL.
    pub async fn stop(&mut self) {
        let process = self.process.as_mut().expect("it is running");
        kill_process(Pid::from_child(process), Signal::INT).unwrap();
        wait_for("PostgreSQL to stop", async || process.try_wait().unwrap()).await;
        self.process = None;
    }

    /// Crashes the server if it is running, starts it, and waits until it answers.
    pub async fn restart(&mut self) {
        self.crash();
        let log = self.directory.path().join("stderr");
        let mut server = program(&self.programs.join("postgres"), self.directory.path());
        server.arg("-D").arg(&self.data).args(["-p", &self.ports.port(0).to_string()]).envs(self.variables.clone());
        server.args(self.settings.iter().flat_map(|setting| ["-c", setting])).stderr(File::create(&log).unwrap());
        let (url, process) = (self.url(), self.process.insert(server.spawn().unwrap()));
        wait_for("PostgreSQL to start", async || {
            let ended = process.try_wait().unwrap().is_some();
            assert!(!ended, "PostgreSQL did not start:\n{}", fs::read_to_string(&log).unwrap());
            connect(&url).await.ok()
        })
        .await;
    }

    /// The setting is `name=value`, and overrules any earlier one.
    pub async fn restart_with(&mut self, setting: &str) {
        self.settings.push(setting.into());
        self.restart().await;
    }

    /// As when its machine dies: no connection is answered or closed, until it is crashed or restarted.
    pub fn die_in_silence(&mut self) {
        let postmaster = Pid::from_child(self.process.as_ref().expect("it is running"));
        kill_process(postmaster, Signal::STOP).unwrap();
        // Once it has stopped it reaps no child, so their ids stay theirs.
        waitid(WaitId::Pid(postmaster), WaitIdOptions::STOPPED).unwrap();
        let id = postmaster.as_raw_nonzero();
        let children = fs::read_to_string(format!("/proc/{id}/task/{id}/children")).unwrap();
        self.frozen = children.split_whitespace().filter_map(|child| Pid::from_raw(child.parse().ok()?)).collect();
        self.frozen.iter().for_each(|&child| kill_process(child, Signal::STOP).unwrap());
    }

    pub fn crash(&mut self) {
        if let Some(mut process) = self.process.take() {
            for child in self.frozen.drain(..) {
                let _ = kill_process(child, Signal::KILL);
            }
            let _ = kill_process(Pid::from_child(&process), Signal::QUIT);
            let _ = kill_process(Pid::from_child(&process), Signal::CONT);
            let _ = process.wait();
        }
    }

    /// Puts a file in the server's directory, as its own.
    pub fn install(&self, name: &str, contents: &[u8]) {
        let (path, owner) = (self.data.join(name), fs::metadata(&self.data).unwrap());
        fs::write(&path, contents).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
        std::os::unix::fs::chown(&path, Some(owner.uid()), Some(owner.gid())).unwrap();
    }

    /// All that the server has logged since its last start.
    pub fn log(&self) -> String {
        fs::read_to_string(self.directory.path().join("stderr")).unwrap()
    }

    pub async fn connect(&self) -> Client {
        connect(&self.url()).await.unwrap()
    }

    pub async fn create_database(&self, name: &str) {
        sql(&self.connect().await, &format!("CREATE DATABASE \"{name}\"")).await;
    }

    /// Where a server that brings its own libraries has them.
    pub fn libraries(&self) -> PathBuf {
        self.programs.join("../lib")
    }

    pub fn url(&self) -> String {
        format!("postgres://freshet@{}/postgres", self.address)
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.crash();
        if std::thread::panicking() {
            let log = fs::read(self.directory.path().join("stderr")).unwrap_or_default();
            failure_logs::show(&format!("PostgreSQL at {}", self.address), &String::from_utf8_lossy(&log));
        }
    }
}

/// A process's first server gets a copy of a directory that `initdb` made earlier, at a tenth of the cost. Its others
/// must differ from that one in their system identifier, so they get their own.
fn make_data_directory(programs: &Path, data: &Path) {
    static IS_FIRST: AtomicBool = AtomicBool::new(true);
    // Built first, since that hands the parent directory to the server's user.
    let mut initdb = program(&programs.join("initdb"), data.parent().unwrap());
    initdb.arg(data).args(["--locale=C", "--encoding=UTF8", "--username=freshet", "--auth=trust", "--no-sync"]);

    let mut key = DefaultHasher::new();
    let server = fs::metadata(programs.join("postgres")).unwrap();
    (programs, server.ino(), server.ctime(), geteuid().as_raw()).hash(&mut key);
    initdb.get_args().skip(1).for_each(|flag| flag.hash(&mut key));
    let template = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("initdb-{:x}", key.finish()));

    let copy = |from: &Path, to: &Path| {
        output_of(Command::new("cp").args(["--recursive", "--preserve=mode,ownership"]).args([from, to]));
    };
    let is_first = IS_FIRST.swap(false, Ordering::Relaxed);
    if is_first && template.exists() {
        return copy(&template, data);
    }
    output_of(&mut initdb);
    if is_first {
        let staging = TempDir::new_in(template.parent().unwrap()).unwrap();
        copy(data, &staging.path().join("data"));
        // This fails if another test was quicker, and either copy will do.
        let _ = fs::rename(staging.path().join("data"), template);
    }
}

/// PostgreSQL will not run as root, so root hands `directory` and the program to the user `postgres`.
fn program(path: &Path, directory: &Path) -> Command {
    let mut command = Command::new(path);
    command.current_dir(directory);
    if geteuid().is_root() {
        let id = |flag| output_of(Command::new("id").args([flag, "postgres"])).trim().parse().unwrap();
        let (user, group) = (id("-u"), id("-g"));
        std::os::unix::fs::chown(directory, Some(user), Some(group)).unwrap();
        command.uid(user).gid(group);
    }
    command
}

fn major_version(programs: &Path) -> Option<u32> {
    let printed = Command::new(programs.join("postgres")).arg("--version").output().ok()?.stdout;
    String::from_utf8_lossy(&printed).split(|it: char| !it.is_ascii_digit()).find_map(|digits| digits.parse().ok())
}

fn programs() -> PathBuf {
    let packaged = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let mut places: Vec<PathBuf> = packaged.map(|version| version.path().join("bin")).collect();
    places.sort_by(|a, b| b.cmp(a));
    places.extend(std::env::var_os("PATH").iter().flat_map(std::env::split_paths));
    if let Some(chosen) = std::env::var_os("PG_BIN") {
        places = vec![chosen.into()];
    }
    places.into_iter().find(|place| place.join("initdb").exists()).expect(
        "this test needs the PostgreSQL server: install it (apt-get install postgresql), \
         or set PG_BIN to the directory that holds initdb",
    )
}
