//! The samples of a decoder and a replica behind PostgreSQL, for each front end. The tests in
//! [`upgrade`](super::upgrade) recorded them, just after a kill with two jobs open.
//!
//! Their source is gone, so the replica answers no query. Its store is read directly instead.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use freshet_env::Env;
use freshet_log::{control, inspect_segment};
use freshet_net::status::{NodeStatus, Role};
use freshet_store::{EngineKind, Store, StoreOptions};
use freshet_translate::protections::Protections;
use freshet_translate::{Catalog, catalog_patch};
use freshet_types::database::View;
use freshet_types::mirror::Mirror;
use freshet_types::overrides::Overrides;
use freshet_types::settings::DatabaseSettings;
use freshet_types::{Format, Frame, KeyRange, Lsn, Record, TableState, Value};

use super::recording::{copy_directory, files};
use super::{SAMPLED, samples};
use crate::harness::{Node, sql};

const FRONT_ENDS: [&str; 2] = ["pgoutput", "wal"];

/// The last whole version that the decoder saved, with the patches since. Format 7 has no file of those.
fn last_catalog(decoder: &Path) -> Catalog {
    let versions = control::read::<Vec<(Lsn, Catalog)>>(&Env::system(), &decoder.join("stream/catalog"));
    let (whole_from, whole) = versions.unwrap().unwrap().pop().unwrap();
    let patches = control::read::<Vec<(Lsn, Bytes)>>(&Env::system(), &decoder.join("stream/catalog-patches"));
    let later = patches.unwrap().into_iter().flatten().filter(|&(from, _)| from > whole_from);
    later.fold(whole, |catalog, (_, patch)| catalog_patch::patched(&catalog, &patch).unwrap())
}

async fn nodes_go_on_from(sample: &Path, front_end: &str) {
    let flags = ["--source", "postgres://freshet@127.0.0.1:1/postgres", "--exclude-columns", "people.secret"];
    let mut decoder = Node::new(Role::Decoder, &[&flags[..], &["--read", front_end]].concat());
    let mut replica = Node::new(Role::Replica, &["--upstream", &decoder.peer_address]);
    for node in [&mut decoder, &mut replica] {
        copy_directory(&sample.join(node.role.to_string()), &node.data);
        node.start();
    }
    // Its position lags until it has released all that it has found on its disk.
    let has_released = |status: &NodeStatus| status.received == Some(status.position);
    let end = decoder.wait_until("has opened its stream", has_released).await.position;
    // A replica that is still starting has position zero too, and lists no transaction.
    replica.wait_until("has applied it all", |it| it.received.is_some() && it.position >= end).await;
    // A copy's commit may come before its rows.
    let status = replica.wait_until("has stored the copy", |it| it.tables.not_streaming.is_empty()).await;
    assert_eq!((status.totals.base_backups, status.totals.refills, status.open_transactions.len()), (0, 0, 2));
    assert_eq!(decoder.status().await.totals.refills, 0);
    assert!(replica.terminate().await.success());

    let store = fs::read_dir(replica.data.join("store")).unwrap().next().unwrap().unwrap().path();
    let options = StoreOptions { memory_bytes: 64 << 20, engine: EngineKind::Rocks, segment_bytes: 0 };
    let store = Store::open(&Env::system(), &store, options).unwrap();
    let catalog = last_catalog(&decoder.data);
    assert_eq!(catalog.choices.reads_wal, front_end == "wal");
    check_store(&store.snapshot(), &catalog);
    drop(store);
    assert_salvaged(&replica).await;
}

/// An earlier release's store has no roles, and a kept copy of it will never get them.
async fn assert_salvaged(replica: &Node) {
    let mut reader = Node::new(Role::Replica, &["--salvage"]);
    reader.data = replica.data.clone();
    fs::write(reader.data.join("kept-copy"), "").unwrap();
    reader.restart().await;
    assert_eq!(sql(&reader.connect().await, "SELECT count(*) FROM orders").await, ["6000"]);
}

/// Every kind of reserved row is read, and the replica's catalog is the decoder's.
fn check_store(view: &dyn View, catalog: &Catalog) {
    let rows = |name| {
        let table = view.table(name).unwrap().unwrap();
        let (mut scan, mut rows) = (view.scan(table.id, &KeyRange::default()).unwrap(), Vec::new());
        while let Some((_, row)) = scan.next().unwrap() {
            rows.push(table.decode_row(row).unwrap());
        }
        rows
    };
    let ordered =
        Vec::from_iter((1..=6000).map(|id| vec![Value::Int(id), Value::Text("ordered".into()), Value::Int(7)]));
    assert!(rows("orders") == ordered && rows("invoices").is_empty(), "an open job shows");
    assert_eq!(rows("keyless").len(), 4);

    for table in catalog.definitions() {
        assert_eq!(table.state, TableState::Streaming);
        assert_eq!(view.table(&table.name).unwrap().as_deref(), Some(&table));
    }
    let reserved = |key| view.get(DatabaseSettings::TABLE, key).unwrap().unwrap();
    let settings = DatabaseSettings::from_main_row(&reserved(DatabaseSettings::KEY)).unwrap();
    assert_eq!(settings.identity.database, "postgres");
    assert!(DatabaseSettings::read_zones(view).unwrap()["Europe/Paris"].offsets.iter().any(|it| it.1 == 7200));
    let protections = Protections::from_row(&reserved(DatabaseSettings::PROTECTIONS_KEY)).unwrap();
    assert_eq!(protections, catalog.protections());
    assert_eq!(Vec::from_iter(protections.kept_off.0.values()), ["secret"]);
    assert_eq!(Overrides::read(view).unwrap(), *catalog.overrides);
    assert!(catalog.overrides.overloads.iter().any(|overload| overload.name == "lower"));
    assert_eq!(Mirror::read(view).unwrap().unwrap().pages(), *catalog.mirror_pages);
}

#[tokio::test]
async fn a_decoder_and_its_replica_go_on_from_each_sample() {
    for (&version, front_end) in SAMPLED.iter().flat_map(|version| FRONT_ENDS.map(|it| (version, it))) {
        nodes_go_on_from(&samples("disk", version).join(front_end), front_end).await;
    }
}

/// A decoder that was behind at the upgrade must do this, or it would empty itself.
#[test]
fn the_patches_in_a_samples_log_add_up_to_its_catalog() {
    for (&version, front_end) in SAMPLED.iter().flat_map(|version| FRONT_ENDS.map(|it| (version, it))) {
        let decoder = samples("disk", version).join(front_end).join("decoder");
        let (log, mut frames) = (decoder.join("stream/commits"), Vec::<Frame>::new());
        for segment in files(&log) {
            inspect_segment(&Env::system(), &log.join(segment), &mut |_, frame| frames.push(frame)).unwrap();
        }
        frames.sort_by_key(|frame| frame.start);

        let mut catalog = Catalog::default();
        for located in frames.iter().flat_map(|frame| frame.records().unwrap()) {
            if let Record::Commit { changes, .. } = located.record
                && let Some(patch) = catalog_patch::Note::of(&changes).map(|it| it.patch).filter(|it| !it.is_empty())
            {
                catalog = catalog_patch::patched(&catalog, patch).unwrap();
            }
        }
        assert!(!catalog.tables.is_empty());
        assert!(Format::CATALOG.encode(&catalog) == Format::CATALOG.encode(&last_catalog(&decoder)));
    }
}
