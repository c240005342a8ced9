//! One part of a decoder's or a replica's directory is old or missing, and the rest is as it was at a crash.

use std::fs;
use std::process::Command;

use super::{ORDERS, Trio};
use crate::harness::{Node, output_of};

/// Each round's migration changes the catalog in a way that later rows depend on.
async fn each_is_old_and_missing(node: fn(&mut Trio) -> &mut Node, parts: &[&[&str]]) {
    let mut trio = Trio::start(ORDERS).await;
    for (round, (names, is_old)) in parts.iter().flat_map(|names| [(names, true), (names, false)]).enumerate() {
        let (data, old) = (node(&mut trio).data.clone(), node(&mut trio).data.with_extension(round.to_string()));
        node(&mut trio).pause();
        output_of(Command::new("cp").arg("-a").args([&data, &old]));
        node(&mut trio).resume();
        trio.run(&format!("TRUNCATE orders; ALTER TABLE orders ADD c{round} int; INSERT INTO orders VALUES (1)")).await;
        trio.assert_returns("orders").await;

        node(&mut trio).kill();
        for name in *names {
            output_of(Command::new("rm").arg("-rf").arg(data.join(name)));
            if is_old && old.join(name).exists() {
                fs::rename(old.join(name), data.join(name)).unwrap();
            }
        }
        eprintln!("{names:?}: {}", if is_old { "old" } else { "missing" });
        node(&mut trio).restart().await;
        trio.run(&format!("INSERT INTO orders (id, c{round}) VALUES (2, 2); UPDATE orders SET note = 'paid'")).await;
        trio.assert_returns("orders").await;
    }
}

#[tokio::test]
async fn a_decoder_loses_no_row_by_the_files_of_its_catalog() {
    let parts: [&[&str]; _] =
        [&["stream/catalog-patches"], &["stream/catalog"], &["stream/catalog", "stream/catalog-patches"]];
    each_is_old_and_missing(|trio| &mut trio.decoder, &parts).await;
}

#[tokio::test]
async fn a_decoder_loses_no_row_by_the_files_of_its_stream() {
    let parts: [&[&str]; _] = [&["stream/checkpoint"], &["stream/commits"], &["stream/spools"]];
    each_is_old_and_missing(|trio| &mut trio.decoder, &parts).await;
}

#[tokio::test]
async fn a_decoder_loses_no_row_by_the_files_beside_its_stream() {
    each_is_old_and_missing(|trio| &mut trio.decoder, &[&["protections"], &["catalog-checkpoint"]]).await;
}

#[tokio::test]
async fn a_replica_loses_no_row_by_the_files_of_its_stream() {
    let parts: [&[&str]; _] = [&["stream/checkpoint"], &["stream/commits"], &["stream/spools"], &["stream"]];
    each_is_old_and_missing(|trio| &mut trio.replica, &parts).await;
}

#[tokio::test]
async fn a_replica_loses_no_row_by_its_store_or_the_file_that_names_that() {
    each_is_old_and_missing(|trio| &mut trio.replica, &[&["copy"], &["store"]]).await;
}
