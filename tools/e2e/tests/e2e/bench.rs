//! `freshet bench` on a cluster whose nodes come and go.

use std::sync::Mutex;

use freshet_bench::{BenchArgs, Phase, Progress, run_night};
use freshet_net::status::Role;

use crate::harness::{Node, assert_mentions};

const SMALL_NIGHT: &str = "--customers 500 --job-rows 3000 --savepoints 30 --rate 200 --connections 3 --loaders 2 \
                           --recycle-orders 1000 --after 0.2 --report-every 0.05";

fn args(primary: &Node, flags: &str) -> BenchArgs {
    let line = format!("--primary {} {SMALL_NIGHT} {flags}", primary.sql_address);
    BenchArgs::parse_from(&line.split_whitespace().collect::<Vec<_>>()).unwrap()
}

#[tokio::test]
async fn a_night_has_a_burst_a_replica_that_restarts_and_one_that_joins() {
    let primary = Node::primary(&[]).await;
    let decoder = Node::decoder(&primary, &[]).await;
    let (steady, mut restarting) = (Node::replica(&[&decoder], &[]).await, Node::replica(&[&decoder], &[]).await);
    let mut joining = Node::new(Role::Replica, &["--upstream", &decoder.peer_address]);
    let flags = format!(
        "--before 0.2 --job-seconds 1 --burst-jobs 5 --burst-rows 1500 --burst-at 0.3 \
         --replica {} --restarting-replica {} --joining-replica {}",
        steady.sql_address, restarting.sql_address, joining.sql_address
    );
    let to_start = Mutex::new(vec![&mut restarting, &mut joining]);
    let operate = |progress: &Progress| {
        if matches!(progress.phase, Phase::Jobs | Phase::After) {
            for node in to_start.lock().unwrap().drain(..) {
                node.kill();
                node.start();
            }
        }
    };

    let report = run_night(&args(&primary, &flags), &operate).await.unwrap();
    assert!(report.passed(), "{report}");
    let night = &report.nights[0];
    assert_eq!([&night.jobs, &night.burst].map(|jobs| jobs.as_ref().unwrap().rows), [3000, 7500]);
    assert_eq!(night.lag.as_ref().map(|lag| lag.overall), night.replicas[0].lag);
    for replica in &night.replicas[1..] {
        assert!(replica.back_at_s.is_some() && replica.commit_to_visible.unwrap().count == 6, "{report}");
    }
}

#[tokio::test]
async fn a_primary_that_falls_silent_ends_the_run() {
    let primary = Node::primary(&[]).await;
    let silence = |progress: &Progress| {
        if progress.phase != Phase::Loading && progress.phase != Phase::Preparing {
            primary.pause();
        }
    };
    let error = run_night(&args(&primary, "--before 600 --catch-up 1"), &silence).await.unwrap_err();
    assert_mentions(&format!("{error:#}"), &["the primary was silent"]);
}

#[tokio::test]
async fn every_connection_finds_the_primary_among_several_hosts() {
    let primary = Node::primary(&[]).await;
    let decoder = Node::decoder(&primary, &[]).await;
    let replica = Node::replica(&[&decoder], &[]).await;
    let hosts = format!("{},{}", replica.sql_address, primary.sql_address);
    let line = format!(
        "--primary postgres://freshet@{hosts}/freshet?target_session_attrs=read-write --before 0.2 {SMALL_NIGHT}"
    );
    let args = BenchArgs::parse_from(&line.split_whitespace().collect::<Vec<_>>()).unwrap();
    let report = run_night(&args, &|_| {}).await.unwrap();
    assert!(report.passed(), "{report}");
}
