//! What only `--read wal` must get right. With `READ=wal`, the other tests of this folder read that way too.

mod catalog;
mod catalog_rows;
mod checkpoints;
mod following;
mod going_on;
mod loads;
mod long_values;
mod many_jobs;
mod new_files;
mod no_identity;
mod opaque;
mod open_writers;
mod outrunning;
mod records;
mod replay;
mod restarts;
mod resuming;
mod setup;
mod spared_copies;
mod transactions;
mod unenforced_keys;
mod values;

use super::{Trio, decoder_at};
use crate::harness::{Node, Postgres, sql};

impl Trio {
    async fn reading_wal(schema: &str) -> Trio {
        Trio::reading_wal_with(schema, &[]).await
    }

    async fn reading_wal_with(schema: &str, settings: &[&str]) -> Trio {
        let postgres = Postgres::start_with(&[&["wal_level=logical"], settings].concat()).await;
        sql(&postgres.connect().await, schema).await;
        Trio::reading_wal_of(postgres).await
    }

    async fn reading_wal_of(postgres: Postgres) -> Trio {
        let mut decoder = decoder_at(&postgres.address, &["--read", "wal"]);
        decoder.restart().await;
        Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }
    }

    /// Each in a transaction of its own.
    async fn run_each(&self, statements: &[&str]) {
        for statement in statements {
            self.run(statement).await;
        }
    }

    /// The replica has the source's rows, and has had no copy since the first that could hide a mistake.
    async fn assert_streamed(&self, table: &str) {
        self.assert_same(table).await;
        let log = self.decoder.log();
        assert_eq!((log.matches("the copy is whole").count(), self.copies_of(table)), (1, 0), "{log}");
    }

    /// Runs the statements while the decoder is down and has no checkpoint, so that it reads the catalog only before and after them.
    async fn run_unseen(&mut self, statements: &[&str]) {
        self.catch_up(&self.replica).await;
        self.decoder.kill_and_lose_catalog();
        self.run_each(statements).await;
        self.decoder.restart().await;
    }
}
