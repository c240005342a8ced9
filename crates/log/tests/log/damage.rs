//! Damage is never taken for a torn tail, and is reported with its file and offset.

use std::path::{Path, PathBuf};

use freshet_env::Env;
use freshet_env::sim::World;
use freshet_log::{Log, control, inspect_segment};
use freshet_types::Fault;

use crate::{OPTIONS, dir, frame, log_of, lsn, read_all, segments};

fn place<T>(outcome: Result<T, Fault>) -> (PathBuf, u64) {
    match outcome {
        Err(Fault::Damaged { path, offset, .. }) => (path, offset),
        Err(other) => panic!("not reported as damage: {other}"),
        Ok(_) => panic!("the damage went unnoticed"),
    }
}

fn open_and_read(env: &Env) -> Result<usize, Fault> {
    Ok(read_all(&Log::open(env, dir(), OPTIONS)?.handle())?.len())
}

/// Where the header and each frame begin, and where the file ends.
fn boundaries(env: &Env, segment: &Path) -> Vec<u64> {
    let mut offsets = vec![0];
    inspect_segment(env, segment, &mut |offset, _| offsets.push(offset)).unwrap();
    offsets.push(env.disk.open(segment).unwrap().size().unwrap());
    offsets
}

#[test]
fn a_flipped_bit_in_any_byte_before_the_last_sync_is_reported() {
    World::run(0, async |world| {
        let (machine, env) = (world.machine("a"), world.machine("a").env());
        log_of(&env, 13);
        let segments = segments(&env);
        assert_eq!(segments.len(), 3);
        for segment in &segments {
            let (mut boundaries, is_tail) = (boundaries(&env, segment), Some(segment) == segments.last());
            boundaries.truncate(boundaries.len() - usize::from(is_tail));
            for &[start, end] in boundaries.array_windows() {
                for offset in start..end {
                    let (bit, expected) = (world.random(8) as u8, (segment.clone(), start));
                    machine.flip_bit(segment, offset, bit);
                    assert_eq!(place(open_and_read(&env)), expected);
                    assert_eq!(Log::open(&env, dir(), OPTIONS).is_err(), is_tail, "open checks what could be torn");
                    if is_tail {
                        assert_eq!(place(inspect_segment(&env, segment, &mut |_, _| {})), expected);
                    }
                    machine.flip_bit(segment, offset, bit);
                }
            }
        }
        assert_eq!(open_and_read(&env).unwrap(), 13, "a damaged log is left as it was found");
    });
}

#[test]
fn a_bad_frame_among_unsynced_ones_is_a_tear_though_good_ones_follow() {
    World::run(0, async |world| {
        let (machine, env) = (world.machine("a"), world.machine("a").env());
        let mut log = log_of(&env, 2);
        (2..12).try_for_each(|number| log.append(&[frame(number, 0)])).unwrap();
        let first = &segments(&env)[0];
        machine.flip_bit(first, boundaries(&env, first)[4], 0);
        assert_eq!(open_and_read(&env).unwrap(), 3);
        assert_eq!(segments(&env).len(), 1);
    });
}

#[test]
fn a_missing_short_or_foreign_segment_is_damage() {
    World::run(0, async |world| {
        let (env, other_dir) = (world.machine("a").env(), Path::new("/other"));
        log_of(&env, 13);
        let [first, second, _] = &segments(&env)[..] else { panic!("three segments") };
        let [.., last_frame, end] = boundaries(&env, first)[..] else { panic!("a frame") };
        env.disk.remove(second).unwrap();
        assert_eq!(place(open_and_read(&env)), (first.clone(), end));

        env.disk.open(first).unwrap().set_size(end - 1).unwrap();
        assert_eq!(place(open_and_read(&env)), (first.clone(), last_frame));

        Log::create(&env, other_dir, lsn(0), OPTIONS).unwrap().append(&[frame(0, 0)]).unwrap();
        env.disk.rename(&other_dir.join(first.file_name().unwrap()), first).unwrap();
        assert_eq!(place(open_and_read(&env)), (first.clone(), 0));
    });
}

#[test]
fn a_flipped_bit_in_any_byte_of_a_control_file_is_reported() {
    World::run(0, async |world| {
        let (machine, env, path) = (world.machine("a"), world.machine("a").env(), Path::new("control"));
        control::write(&env, path, &("a value", 7u64)).unwrap();
        for offset in 0..env.disk.open(path).unwrap().size().unwrap() {
            machine.flip_bit(path, offset, 0);
            assert_eq!(place(control::read::<(String, u64)>(&env, path)), (path.to_owned(), 0));
            machine.flip_bit(path, offset, 0);
        }
    });
}

#[test]
fn a_whole_control_file_that_does_not_decode_is_not_called_damaged() {
    World::run(0, async |world| {
        let (env, path) = (world.machine("a").env(), Path::new("control"));
        control::write(&env, path, &7u8).unwrap();
        let read = control::read::<(u8, String)>(&env, path);
        assert!(matches!(read, Err(Fault::Setup(why)) if why.contains("run the release that wrote it")));
    });
}
