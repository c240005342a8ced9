//! A decoder that is always a few seconds behind its source, and never further.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use super::{decoder_at, source_with};
use crate::harness::{Node, sql, wait_for, within};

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
    within(20, "the replica to answer", replica.restart()).await;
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
