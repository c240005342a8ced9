//! Whole nights against a real PostgreSQL and its logical subscriber. An honest subscriber passes; one that a trigger
//! makes lie is caught.

use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use freshet_bench::{BenchArgs, Phase, Progress, Report, run_night};
use tempfile::TempDir;

const PEER_SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/postgres-peer.sh");
const SMALL_NIGHT: &str = "--customers 500 --jobs 2 --job-rows 1500 --savepoints 30 --rollback-share 0.3 --rate 300 \
                           --connections 3 --loaders 2 --before 0.2 --after 0.2 --report-every 0.05";
const END_SESSIONS: &str = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity \
                            WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()";

/// A loaded primary on `port`, and its subscriber on the next.
struct Peer {
    scratch: TempDir,
    port: u16,
    _claim: TcpListener,
}

impl Peer {
    async fn start() -> Peer {
        let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o755);
        let scratch = tempfile::Builder::new().permissions(permissions).tempdir().unwrap();
        let (port, _claim) = claim_pair_of_ports();
        let peer = Peer { scratch, port, _claim };
        let frugal = ["shared_buffers=16MB", "wal_buffers=1MB", "max_connections=40", "fsync=off"];
        assert!(peer.script("primary", &[&[peer.port.to_string().as_str()], &frugal[..]].concat()));
        peer.bench("--load-only", &|_| {}).await;
        assert!(peer.script("replicas", &["on", "1"]));
        peer
    }

    fn script(&self, verb: &str, words: &[&str]) -> bool {
        let nodes = self.scratch.path().join("nodes");
        Command::new(PEER_SCRIPT).arg(verb).arg(nodes).args(words).status().unwrap().success()
    }

    fn url(&self, node: u16) -> String {
        format!("postgres://postgres@127.0.0.1:{}/postgres", self.port + node)
    }

    fn sql(&self, node: u16, sql: &str) {
        let output = Command::new("psql").args(["--no-psqlrc", "--command", sql, &self.url(node)]).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    /// Runs `body` before each row is written to `table` on a node.
    fn tamper(&self, node: u16, table: &str, body: &str) {
        let sql = format!(
            "CREATE FUNCTION lie() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NEW; END $$;
             CREATE TRIGGER lie BEFORE INSERT OR UPDATE ON {table} FOR EACH ROW EXECUTE FUNCTION lie();
             ALTER TABLE {table} ENABLE ALWAYS TRIGGER lie"
        );
        self.sql(node, &sql);
    }

    async fn bench(&self, flags: &str, progress: &(dyn Fn(&Progress) + Sync)) -> Report {
        let line = format!("--primary {} --replica {} {SMALL_NIGHT} {flags}", self.url(0), self.url(1));
        run_night(&BenchArgs::parse_from(&line.split_whitespace().collect::<Vec<_>>()).unwrap(), progress)
            .await
            .unwrap()
    }

    async fn night(&self, flags: &str) -> Report {
        self.bench(&format!("--skip-load {flags}"), &|_| {}).await
    }

    /// Ends every session on the subscriber as the night begins.
    async fn interrupted_night(&self, flags: &str) -> Report {
        let interrupted = AtomicBool::new(false);
        let interrupt = |progress: &Progress| {
            if progress.phase != Phase::Preparing && !interrupted.swap(true, SeqCst) {
                self.sql(1, END_SESSIONS);
            }
        };
        self.bench(&format!("--skip-load {flags}"), &interrupt).await
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.script("destroy", &[]);
    }
}

/// Two ports, and a listener on the one before them, which tells every other test that they are taken. They are below
/// those that the kernel hands out, and above those of the end-to-end tests.
fn claim_pair_of_ports() -> (u16, TcpListener) {
    let try_block = |block: u16| {
        let claim = TcpListener::bind(("127.0.0.1", block)).ok()?;
        // A port that was bound to try it could be inherited by a child that another thread is starting.
        let is_unused = |port| TcpStream::connect(("127.0.0.1", port)).is_err();
        (is_unused(block + 1) && is_unused(block + 2)).then_some((block + 1, claim))
    };
    (32_000..32_760).step_by(3).find_map(try_block).expect("a free pair of ports")
}

#[track_caller]
fn assert_failed(report: &Report, reason: &str) {
    assert!(report.summary().starts_with("FAILED"), "{report}");
    assert!(report.nights[0].failures.iter().any(|failure| failure.contains(reason)), "{report}");
}

#[tokio::test]
async fn an_honest_subscriber_passes_every_kind_of_night_on_one_load() {
    let peer = Peer::start().await;
    let [json, chart] = ["night.json", "night.svg"].map(|name| peer.scratch.path().join(name));
    let report =
        peer.night(&format!("--nights 2 --hold-snapshot --json {} --chart {}", json.display(), chart.display())).await;
    assert!(report.passed(), "{report}");
    assert_eq!(report.nights.iter().map(|night| night.night).collect::<Vec<_>>(), [1, 2]);
    assert_eq!(report.nights[1].replicas[0].commit_to_visible.unwrap().count, 2);
    assert!(report.nights[1].replicas[0].commit_to_report.is_some());
    assert!(std::fs::read_to_string(json).unwrap().contains(r#""passed": true"#));
    assert!(std::fs::read_to_string(chart).unwrap().contains("<polyline"));

    for flags in ["--job-order random --text random --zipf 0", "--abort", "--recycle-orders 1 --text repetitive"] {
        let report = peer.night(flags).await;
        assert!(report.passed(), "{flags}: {report}");
    }
}

#[tokio::test]
async fn a_replica_may_drop_its_sessions_but_not_the_held_snapshot() {
    let peer = Peer::start().await;
    let report = peer.interrupted_night("").await;
    assert!(report.passed(), "{report}");
    assert_failed(&peer.interrupted_night("--hold-snapshot").await, "the snapshot held all night");
}

#[tokio::test]
async fn a_report_catches_one_row_of_each_job_left_behind() {
    let peer = Peer::start().await;
    let skip_first_row = "IF current_setting('lie.told', true) IS DISTINCT FROM 'yes' THEN \
                          PERFORM set_config('lie.told', 'yes', true); RETURN NULL; END IF";
    peer.tamper(1, "tidewater_invoices", skip_first_row);
    assert_failed(&peer.night("").await, "the wrong invoices");
}

#[tokio::test]
async fn the_closing_totals_catch_changed_text_that_no_report_reads() {
    let peer = Peer::start().await;
    peer.tamper(1, "tidewater_invoices", "NEW.detail = upper(NEW.detail)");
    assert_failed(&peer.night("").await, "md5(detail)");
}

#[tokio::test]
async fn a_primary_that_loses_acknowledged_work_fails_though_its_replica_agrees() {
    let peer = Peer::start().await;
    peer.tamper(0, "tidewater_invoices", "NEW.amount = OLD.amount");
    let report = peer.night("").await;
    assert_failed(&report, "the primary does not hold what it acknowledged");
    assert_eq!(report.nights[0].failures.len(), 1, "{report}");
}
