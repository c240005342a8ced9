//! While its sender is behind, `pgoutput` is read late, through a small buffer. No link may make that stall.

use freshet_net::status::Role;

use super::super::Trio;
use super::site::Site;
use crate::harness::link::{Link, State};
use crate::harness::{Node, sql};

#[tokio::test]
async fn backlogs_drain_in_one_session_over_links_that_are_thin_or_cut_for_a_while() {
    for ssl_mode in ["require", "disable"] {
        let postgres = Site::start().await.tls;
        let link = Link::to(&postgres.address).await;
        let url = format!("postgres://freshet@{}/postgres?sslmode={ssl_mode}", link.address);
        let mut decoder = Node::new(Role::Decoder, &["--source", &url, "--read", "pgoutput"]);
        decoder.restart().await;
        let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
        let sender = trio.run("CREATE SEQUENCE ids; SELECT pid FROM pg_stat_replication").await;

        let states = [State::Open, State::Thin(8 << 20), State::CutDownwards, State::CutUpwards, State::Cut];
        for (state, row_bytes) in states.into_iter().zip([300, 600, 3000, 70_000, 1000]) {
            link.set(state);
            let source = trio.postgres.connect().await;
            let rows = format!(
                "SELECT nextval('ids'), repeat('x', {row_bytes}) FROM generate_series(1, 12000000 / {row_bytes})"
            );
            sql(&source, &format!("INSERT INTO orders {rows}")).await;
            let commits = "DO $$ BEGIN FOR i IN 1..5000 LOOP INSERT INTO orders VALUES (nextval('ids')); COMMIT; END LOOP; END $$";
            sql(&source, commits).await;
            if !matches!(state, State::Thin(_)) {
                link.set(State::Open);
            }
            trio.assert_same("(SELECT count(*), sum(id), sum(length(note)) FROM orders) AS sums").await;
        }
        assert_eq!(trio.run("SELECT pid FROM pg_stat_replication").await, sender);
    }
}
