//! Readers, trimming and spares, when nothing goes wrong.

use freshet_env::sim::World;
use freshet_log::{Log, LogOptions, Next};
use freshet_types::{Frame, Lsn};

use crate::{OPTIONS, dir, frame, log_of, lsn, read_all, segments};

#[test]
fn a_reader_starts_anywhere_and_stops_where_it_is_told() {
    World::run(0, async |world| {
        let log = log_of(&world.machine("a").env(), 30).handle();
        for after in 0..300 {
            let (mut reader, first) = (log.reader(lsn(0) + after).unwrap().unwrap(), frame(after / 10, 0));
            assert_eq!(reader.next(Lsn(first.end.0 - 1)).unwrap(), Next::CaughtUp);
            assert_eq!(reader.next(first.end).unwrap(), Next::Frame(first.clone()));
            assert_eq!(reader.next(first.end).unwrap(), Next::CaughtUp);
        }
    });
}

#[test]
fn a_reader_past_the_end_waits_and_then_follows_through_recycled_segments() {
    World::run(0, async |world| {
        let mut log = log_of(&world.machine("a").env(), 0);
        let mut reader = log.handle().reader(lsn(20) + 5).unwrap().unwrap();
        for number in 0..100 {
            log.append(&[frame(number, 0)]).unwrap();
            log.handle().trim(0, Lsn::MAX).unwrap();
            if number >= 20 {
                assert_eq!(reader.next(Lsn::MAX).unwrap(), Next::Frame(frame(number, 0)));
            }
            assert_eq!(reader.next(Lsn::MAX).unwrap(), Next::CaughtUp);
        }
    });
}

#[test]
fn trimming_obeys_both_limits_and_a_reader_left_behind_is_told() {
    World::run(0, async |world| {
        let machine = world.machine("a");
        let log = log_of(&machine.env(), 100).handle();
        let mut behind = log.reader(lsn(0)).unwrap().unwrap();
        behind.next(Lsn::MAX).unwrap();

        log.trim(log.bytes(), Lsn::MAX).unwrap();
        log.trim(0, Lsn(lsn(6).0 - 1)).unwrap();
        assert_eq!(log.start(), lsn(0));
        log.trim(0, lsn(6)).unwrap();
        assert_eq!(log.start(), lsn(6));
        assert_eq!(behind.next(Lsn::MAX).unwrap(), Next::Trimmed);
        assert!(log.reader(lsn(5)).unwrap().is_none());

        log.trim(10_000, Lsn::MAX).unwrap();
        assert!((7_000..=10_000).contains(&log.bytes()));
        assert_eq!(machine.disk_used_bytes(), log.bytes() + 2 * OPTIONS.segment_bytes);
        log.trim(0, Lsn::MAX).unwrap();
        assert_eq!(segments(&machine.env()).len(), 1);
        assert_eq!(read_all(&log).unwrap().last(), Some(&frame(99, 0)));
    });
}

#[test]
fn beginning_a_segment_syncs_nothing() {
    World::run(0, async |world| {
        let machine = world.machine("a");
        let mut log = log_of(&machine.env(), 0);
        machine.fail_next_sync();
        (0..50).try_for_each(|number| log.append(&[frame(number, 0)])).unwrap();
        assert!(segments(&machine.env()).len() > 10 && log.handle().sync().is_err());
    });
}

#[test]
fn frames_of_any_size_cross_the_readers_blocks_and_survive_reopening() {
    World::run(0, async |world| {
        let (env, options) = (world.machine("a").env(), LogOptions { segment_bytes: 2 << 20 });
        let sized = |number| {
            let bits = world.random(20);
            Frame { payload: vec![number as u8; world.random(1 << bits) as usize].into(), ..frame(number, 0) }
        };
        let frames: Vec<_> = (0..300).map(sized).collect();
        let mut log = Log::create(&env, dir(), lsn(0), options).unwrap();
        for batch in frames.chunks(3) {
            log.append(batch).and_then(|()| log.handle().maintain()).unwrap();
        }
        assert!(read_all(&log.handle()).unwrap() == frames);
        assert!(read_all(&Log::open(&env, dir(), options).unwrap().handle()).unwrap() == frames);
    });
}
