//! Damage that must land on one very byte, and so cannot be left to a seed.

use std::path::Path;
use std::time::Duration;

use freshet_decoder::{Decoder, DecoderOptions};
use freshet_log::LogOptions;
use freshet_log::sim::{Machine, World};
use freshet_primary::{Primary, PrimaryOptions};
use freshet_store::EngineKind;
use freshet_types::TableId;
use freshet_types::database::{Database, Isolation, KeyedRow};
use tokio::time::sleep;

const LOG: LogOptions = LogOptions { segment_bytes: 4096 };

fn start_decoder(machine: &Machine) -> Decoder {
    let (env, options) = (machine.env(), DecoderOptions::new("/data".into(), "primary:1".into()));
    Decoder::start(&env, DecoderOptions { log: LOG, ..options }, env.network.listen("decoder:1").unwrap()).unwrap()
}

#[test]
fn a_decoder_mends_a_committed_spool_whose_damage_looks_like_a_torn_tail() {
    World::run(1, async |world| {
        let (env, machine) = (world.machine("primary").env(), world.machine("decoder"));
        let (engine, defaults) = (EngineKind::Simulated, PrimaryOptions::new("/data"));
        let options = PrimaryOptions { init: true, large_bytes: 1, log: LOG, engine, ..defaults };
        let primary = Primary::start(&env, options).await.unwrap();
        let _peers = primary.serve_peers(env.network.listen("primary:1").unwrap());
        let decoder = start_decoder(&machine);

        let mut transaction = primary.begin(Isolation::ReadCommitted).unwrap();
        let row = KeyedRow { key: vec![1], row: vec![2; 100] };
        transaction.writer().unwrap().insert(TableId(2), &[row]).await.unwrap();
        let at = transaction.commit().await.unwrap();
        while decoder.status().position < at {
            sleep(Duration::from_millis(1)).await;
        }

        // No checkpoint vouches for the spool yet.
        let (spooled, spools) = (decoder.status().disk.spool_bytes, Path::new("/data/stream/spools"));
        let index = machine.env().disk.list(spools).unwrap().pop().unwrap();
        machine.flip_bit(&spools.join(index), 5, 0);
        machine.restart();
        let decoder = start_decoder(&machine);
        sleep(Duration::from_secs(5)).await;
        assert_eq!((decoder.status().disk.spool_bytes, decoder.status().totals.refills), (spooled, 0));
    });
}
