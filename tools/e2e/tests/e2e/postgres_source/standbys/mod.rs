//! A primary and its standbys in one URL: which is followed, what is left on each, and how fresh replicas then are.

mod copies;
mod deaths;
mod freshness;
mod overwrites;
mod receipts;
mod slots;
mod slow_commits;
mod successors;
mod waits;

use freshet_net::status::Role;

use super::{ORDERS, Trio, reads_wal};
use crate::harness::{Node, Postgres, sql};

const ON_A_STANDBY: &str = "?target_session_attrs=standby";

/// A primary and its standby. A decoder on a standby needs a given publication for `pgoutput`.
async fn servers(settings: &[&str]) -> (Postgres, Postgres) {
    let mut primary =
        Postgres::start_at_least(17, &[&["wal_level=logical", "wal_keep_size=256MB"], settings].concat()).await;
    let ticks = "CREATE TABLE ticks (id serial PRIMARY KEY); CREATE PUBLICATION reports FOR TABLE orders, ticks";
    sql(&primary.connect().await, &format!("{ORDERS} INSERT INTO orders VALUES (0); {ticks}")).await;
    let standby = primary.standby().await;
    standby.wait_until_streamed_from(&primary).await;
    // It has come with the primary's files, and is in the way of a standby of its own.
    sql(&standby.connect().await, "SELECT pg_drop_replication_slot('standby')").await;
    (primary, standby)
}

/// One more standby, which streams through no slot. It is a copy of the first.
async fn another(standby: &mut Postgres, primary: &Postgres) -> Postgres {
    let mut second = standby.standby().await;
    for setting in ["sync_replication_slots=off", "primary_slot_name=", &format!("primary_conninfo={}", primary.url())]
    {
        second.restart_with(setting).await;
    }
    second.wait_until_streamed_from(primary).await;
    second
}

/// The flags of a decoder whose URL has these hosts, and ends with `parameters`.
fn flags_for(hosts: &[&Postgres], parameters: &str) -> Vec<String> {
    let hosts = Vec::from_iter(hosts.iter().map(|host| host.address.as_str())).join(",");
    let url = format!("postgres://freshet@{hosts}/postgres{parameters}");
    let read: &[&str] = if reads_wal() { &["--read", "wal"] } else { &["--publication", "reports"] };
    ["--source", &url].iter().chain(read).map(|flag| flag.to_string()).collect()
}

fn with_patience(mut flags: Vec<String>, patience: &str) -> Vec<String> {
    flags.extend(["--standby-patience".into(), patience.into()]);
    flags
}

async fn follow(flags: Vec<String>, postgres: Postgres) -> Trio {
    let mut decoder = Node::new(Role::Decoder, &[]);
    decoder.flags = flags;
    decoder.restart().await;
    Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }
}
