//! A log's tail can be replaced, and nothing of the old one ever shows again.

use freshet_env::sim::World;
use freshet_log::{Log, Next};
use freshet_types::Frame;

use crate::{OPTIONS, dir, frame, log_of, lsn, read_all};

const FRAMES: u64 = 14;

fn replaced_from(kept: u64) -> Vec<Frame> {
    (0..FRAMES).map(|number| frame(number, u8::from(number >= kept))).collect()
}

#[test]
fn a_reader_that_has_read_ahead_sees_the_new_tail() {
    for kept in 1..FRAMES {
        World::run(kept, async |world| {
            let mut log = log_of(&world.machine("a").env(), FRAMES);
            let (mut reader, mut read) = (log.handle().reader(lsn(0)).unwrap().unwrap(), Vec::new());
            let mut read_through = |frames| {
                while let Next::Frame(frame) = reader.next(lsn(frames)).unwrap() {
                    read.push(frame);
                }
            };
            read_through(kept);
            log.truncate(lsn(kept)).unwrap();
            log.append(&replaced_from(kept)[kept as usize..]).unwrap();
            read_through(FRAMES);
            assert_eq!(read, replaced_from(kept));
        });
    }
}

#[test]
fn a_power_cut_at_any_write_leaves_a_prefix_of_the_old_log_or_of_the_new() {
    for (kept, writes) in (0..FRAMES).flat_map(|kept| (0..24).map(move |writes| (kept, writes))) {
        World::run(kept * 100 + writes, async |world| {
            let (machine, new) = (world.machine("a"), replaced_from(kept));
            let mut log = log_of(&machine.env(), FRAMES);
            machine.power_cut_after(writes);
            let is_truncated = log.truncate(lsn(kept)).is_ok();
            let is_synced =
                is_truncated && log.append(&new[kept as usize..]).and_then(|()| log.handle().sync()).is_ok();
            machine.power_cut();
            machine.restart();

            let found = read_all(&Log::open(&machine.env(), dir(), OPTIONS).unwrap().handle()).unwrap();
            assert!(found.len() as u64 >= if is_synced { FRAMES } else { kept });
            assert!(if is_truncated { new } else { replaced_from(FRAMES) }.starts_with(&found));
        });
    }
}
