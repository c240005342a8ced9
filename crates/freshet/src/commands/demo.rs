//! `freshet demo`: `cluster up`, `bench` and `cluster down` in one, with nothing to decide.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use freshet_bench::{BenchArgs, Phase, Progress, Report};
use freshet_monitor::text::size;
use freshet_replica::Apply;
use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::cluster::{Cluster, Layout, Manifest, PassedOn};
use crate::signals::StopSignals;

/// What one node may need on disk: this much, and this much more for each row written. A row is in
/// the store twice, and in the log or a spool.
const NODE_DISK_BYTES: u64 = 150_000_000;
const ROW_DISK_BYTES: u64 = 1_200;
const RETAIN: ByteSize = ByteSize::mb(256);

const LINE_EVERY: Duration = Duration::from_secs(2);

const EXAMPLES: &str = "\
The cluster lives in a temporary directory (set TMPDIR to choose where), and is stopped and removed at the end.

Examples:
  freshet demo
  freshet demo --seconds 300 --apply at-commit";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// How long the night lasts. The billing job takes three fifths of it
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,

    /// The replicas' --apply
    #[arg(long, value_name = "MODE")]
    apply: Option<Apply>,
}

/// A night that a machine can carry while it runs every node and the load as well.
#[derive(Debug)]
struct Night {
    seconds: u64,
    decoders: usize,
    replicas: usize,
    /// Small transactions each second.
    rate: u64,
    job_rows: u64,
}

impl Night {
    fn sized(seconds: u64, cores: u64, free_bytes: u64) -> anyhow::Result<Night> {
        let (decoders, replicas) = if cores >= 8 { (2, 3) } else { (1, 2) };
        let (rate, job_rows) = ((300 * cores).min(10_000), (1_000 * cores).min(17_000) * seconds * 3 / 5);

        let bytes_per_node = free_bytes / 2 / (1 + decoders + replicas) as u64;
        let rows_that_fit = bytes_per_node.saturating_sub(NODE_DISK_BYTES) / ROW_DISK_BYTES;
        let share = (rows_that_fit as f64 / (rate * seconds + job_rows) as f64).min(1.0);
        ensure!(
            share > 0.1,
            "only {} of disk is free; make room, or set TMPDIR to a directory with more",
            size(free_bytes)
        );
        let [rate, job_rows] = [rate, job_rows].map(|wanted| (wanted as f64 * share) as u64);
        Ok(Night { seconds, decoders, replicas, rate, job_rows })
    }

    fn bench_args(&self, manifest: &Manifest) -> anyhow::Result<BenchArgs> {
        let urls: Vec<&str> = manifest.nodes.iter().filter_map(|node| node.sql.as_deref()).collect();
        let (primary, replicas) = (urls[0], urls[1..].join(","));
        let Night { rate, job_rows, .. } = self;
        let (calm, job_seconds) = (self.seconds as f64 * 0.2, self.seconds as f64 * 0.6);
        let (connections, savepoints, report_rows) = (rate.div_ceil(150), (job_rows / 20).min(5_000), job_rows / 5);
        let flags = format!(
            "--primary {primary} --replica {replicas} --rate {rate} --connections {connections} --customers 100000 \
             --job-rows {job_rows} --savepoints {savepoints} --report-rows {report_rows} \
             --before {calm} --job-seconds {job_seconds} --after {calm}"
        );
        BenchArgs::parse_from(&flags.split_whitespace().collect::<Vec<_>>())
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let mut signals = StopSignals::catch()?.and_hangup()?;
    let directory = TempDir::with_prefix("freshet-demo-").context("cannot make a temporary directory; set TMPDIR")?;
    let disk = rustix::fs::statvfs(directory.path())?;
    let night =
        Night::sized(args.seconds, std::thread::available_parallelism()?.get() as u64, disk.f_bavail * disk.f_frsize)?;

    let Night { decoders, replicas, rate, job_rows, .. } = night;
    println!(
        "A night at Tidewater Freight: {rate} small transactions a second, while a billing job rewrites\n\
         {job_rows} invoices in one transaction and rolls some of its savepoints back. {replicas} replicas answer reports\n\
         throughout, and every answer is checked. To look around: freshet status --dir {}\n",
        directory.path().display()
    );
    let passed_on = PassedOn { apply: args.apply, retain: Some(RETAIN), ..PassedOn::default() };
    let layout = Layout { voters: 1, replicas, regions: 1, decoders: Some(decoders), source: None, port: 0, passed_on };
    let mut cluster = Cluster::start(directory.path(), &layout, None)?;

    let report = tokio::select! {
        report = run_night(&mut cluster, &night) => report?,
        () = signals.received() => bail!("interrupted; the cluster is stopped and removed"),
    };
    println!("\n{}\n", cluster.manifest.overview().to_string().trim_end());
    report.nights.iter().for_each(|night| println!("{night}"));
    ensure!(report.passed(), "the night FAILED its checks; please report this, with the output above");
    println!("PASSED: all {replicas} replicas agree with the primary, and no report saw a part of the job.");
    Ok(())
}

async fn run_night(cluster: &mut Cluster, night: &Night) -> anyhow::Result<Report> {
    cluster.ready().await?;
    let args = night.bench_args(&cluster.manifest)?;
    let display = Mutex::new(Display::new()?);
    let show = |progress: &Progress| display.lock().show(progress);
    tokio::select! {
        biased;
        ended = cluster.next_exit() => Err(ended),
        report = freshet_bench::run_night(&args, &show) => report,
    }
}

/// Prints a line every few seconds, with the worst lag since the line before, so that no spike is
/// missed. Between lines, a terminal shows the present moment.
struct Display {
    live: ProgressBar,
    printed: Option<(Phase, Instant)>,
    lag_max: Option<Duration>,
}

impl Display {
    fn new() -> anyhow::Result<Display> {
        let live = ProgressBar::new_spinner().with_style(ProgressStyle::with_template("{wide_msg}")?);
        Ok(Display { live, printed: None, lag_max: None })
    }

    fn show(&mut self, progress: &Progress) {
        self.live.set_message(progress.to_string());
        self.lag_max = progress.lags.iter().copied().chain(self.lag_max).max();
        if self.printed.is_none_or(|(phase, at)| phase != progress.phase || at.elapsed() >= LINE_EVERY) {
            let line = Progress { lags: self.lag_max.take().into_iter().collect(), ..progress.clone() };
            self.live.suspend(|| println!("{line}"));
            self.printed = Some((progress.phase, Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_night_shrinks_with_the_machine() {
        let sized = |cores, gigabytes: u64| Night::sized(50, cores, gigabytes * 1_000_000_000);
        let (large, few_cores, short_of_disk) =
            (sized(64, 500).unwrap(), sized(2, 500).unwrap(), sized(64, 6).unwrap());
        assert_eq!((large.replicas, large.rate, large.job_rows), (3, 10_000, 510_000));
        assert_eq!((few_cores.replicas, few_cores.rate, few_cores.job_rows), (2, 600, 60_000));
        assert!(short_of_disk.rate < large.rate / 2 && short_of_disk.job_rows < large.job_rows / 2);
        assert!(sized(64, 1).unwrap_err().to_string().contains("TMPDIR"));
    }
}
