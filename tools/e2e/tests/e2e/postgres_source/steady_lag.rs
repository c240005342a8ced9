//! A decoder that is always a few seconds behind its source, and never further.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Node, promptly, sql, wait_for};

const LAG: Duration = Duration::from_secs(3);

/// Carries one connection. Once `lags` is set, what a walsender sends arrives [`LAG`] late.
async fn carry(mut decoder: TcpStream, source: String, lags: Arc<AtomicBool>) -> std::io::Result<()> {
    const START: &[u8] = b"START_REPLICATION";
    let mut source = TcpStream::connect(source).await?;
    let ((mut requests, mut to_decoder), (mut replies, mut to_source)) = (decoder.split(), source.split());
    let (is_stream, (delayed, mut due)) = (AtomicBool::new(false), mpsc::unbounded_channel());
    let up = async {
        let mut bytes = Vec::new();
        while requests.read_buf(&mut bytes).await? > 0 {
            is_stream.fetch_or(bytes.windows(START.len()).any(|window| window == START), SeqCst);
            to_source.write_all(&bytes).await?;
            bytes.clear();
        }
        Ok(())
    };
    let take = async {
        let (delayed, mut bytes) = (delayed, Vec::with_capacity(1 << 16));
        while replies.read_buf(&mut bytes).await? > 0 {
            let delay = if is_stream.load(SeqCst) && lags.load(SeqCst) { LAG } else { Duration::ZERO };
            let _ = delayed.send((Instant::now() + delay, bytes.split_off(0)));
        }
        Ok(())
    };
    let give = async {
        while let Some((time, bytes)) = due.recv().await {
            sleep_until(time).await;
            to_decoder.write_all(&bytes).await?;
        }
        to_decoder.shutdown().await
    };
    tokio::select! {
        ended = up => ended,
        ended = async { tokio::try_join!(take, give) } => ended.map(drop),
    }
}

/// The publication's one table is small, so the decoder has little to do while the sender works through the other.
#[tokio::test]
async fn status_says_when_the_sources_sender_is_the_limit() {
    let schema = format!("{ORDERS} CREATE TABLE other (n int); CREATE PUBLICATION reports FOR TABLE orders");
    let trio = Trio::start_with(&schema, &["--read", "pgoutput", "--publication", "reports"]).await;
    let sender = Pid::from_raw(trio.run("SELECT pid FROM pg_stat_replication").await[0].parse().unwrap()).unwrap();
    // A sender that is stopped in the midst of its work looks like one that is very slow.
    wait_for("the sender to be caught at work", async || {
        kill_process(sender, Signal::STOP).unwrap();
        trio.run("INSERT INTO other SELECT generate_series(1, 200000)").await;
        kill_process(sender, Signal::CONT).unwrap();
        sleep(Duration::from_millis(10)).await;
        kill_process(sender, Signal::STOP).unwrap();
        trio.run("INSERT INTO orders SELECT count(*) FROM orders").await;
        trio.run("SELECT 1 FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event IS NULL").await.pop()
    })
    .await;
    let status = trio.decoder.wait_until("says why", |it| it.cause.iter().any(|it| it.contains("one sender"))).await;
    kill_process(sender, Signal::CONT).unwrap();
    assert!(status.ready);
    trio.assert_same("orders").await;
    trio.decoder.wait_until("has caught up", |status| status.cause.is_none()).await;
}

#[tokio::test]
async fn a_replica_that_restarts_answers_once_it_has_the_commits_from_before_its_start() {
    let postgres = source_with("CREATE TABLE ticks (id serial PRIMARY KEY)").await;
    let (listener, lags) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(AtomicBool::new(false)));
    let mut decoder = decoder_at(&listener.local_addr().unwrap().to_string(), &[]);
    let (source, relay_lags) = (postgres.address.clone(), lags.clone());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(carry(socket, source.clone(), relay_lags.clone()));
        }
    });
    decoder.restart().await;
    let mut replica = Node::replica(&[&decoder], &[]).await;

    lags.store(true, SeqCst);
    let writer = postgres.connect().await;
    tokio::spawn(async move {
        while writer.batch_execute("INSERT INTO ticks DEFAULT VALUES").await.is_ok() {
            sleep(Duration::from_millis(50)).await;
        }
    });
    let reader = replica.connect().await;
    wait_for("a late commit", async || sql(&reader, "SELECT id FROM ticks LIMIT 1").await.pop()).await;

    let source = postgres.connect().await;
    let count = async |client| sql(client, "SELECT count(*) FROM ticks").await[0].parse::<u64>().unwrap();
    let before = count(&source).await;
    promptly(20, "the replica to answer", replica.restart()).await;
    let reader = replica.connect().await;
    assert!(count(&reader).await >= before);

    // The question of a replica further down is passed on, and so is the wait.
    let before = count(&source).await;
    let further = Node::replica(&[&replica], &[]).await;
    let further_reader = further.connect().await;
    assert!(count(&further_reader).await >= before);

    sql(&further_reader, "SET max_staleness = '60s'").await;
    assert!(count(&further_reader).await >= before);
    sql(&reader, "SET max_staleness = '1s'").await;
    let refusal = reader.simple_query("SELECT count(*) FROM ticks").await.unwrap_err();
    assert!(format!("{refusal:?}").contains("has not caught up with the source"), "{refusal:?}");
}
