use std::time::Duration;

use freshet_env::sim::{Machine, World};
use freshet_log::LogOptions;
use freshet_types::{Change, DatabaseId, FrameBuilder, Op, RecoveryPoint, Run, TableId};

use super::*;
use crate::{RestartPositions, Stream, StreamOptions};

const XID: Xid = Xid(Lsn(1000));
const DIR: &str = "/spools";
const SEGMENT_BYTES: u64 = 400;

/// Plays the primary and the decoder for one transaction, whose rows are numbers.
struct Writer {
    end: Lsn,
    sealed: Lsn,
    survivors: Vec<(Lsn, Vec<u8>)>,
}

impl Writer {
    fn new() -> Writer {
        Writer { end: XID.0 + 1, sealed: XID.0, survivors: Vec::new() }
    }

    fn checksum(&self) -> Checksum {
        self.survivors.iter().fold(Checksum::default(), |sum, (_, change)| sum + Checksum::of(change).unwrap())
    }

    fn position(&self, row: usize) -> Lsn {
        self.survivors[row].0
    }

    fn chunk(&mut self, record: Record) -> Frame {
        let mut chunk = FrameBuilder::new(self.sealed);
        chunk.place(&Located { start: self.end, record });
        self.sealed = chunk.end();
        self.end = self.sealed + 50;
        chunk.finish()
    }

    fn write(&mut self, rows: u64) -> Frame {
        self.write_copies(rows, b"x")
    }

    fn write_copies(&mut self, rows: u64, row: &[u8]) -> Frame {
        let mut changes = Vec::new();
        for _ in 0..rows {
            let (position, before) = (self.end + changes.len() as u64, changes.len());
            Change { op: Op::Insert, table: TableId(9), key: &position.0.to_be_bytes(), row }.encode(&mut changes);
            self.survivors.push((position, changes[before..].to_vec()));
        }
        self.chunk(Record::Changes { xid: XID, run: Run::pack(&changes).unwrap() })
    }

    fn roll_back_to(&mut self, row: usize) -> Frame {
        let from = self.position(row);
        self.survivors.truncate(row);
        self.chunk(Record::Cut { xid: XID, from, checksum: self.checksum() })
    }

    fn progress(&self) -> Progress {
        Progress { through: self.sealed, checksum: self.checksum() }
    }
}

fn new_spool(machine: &Machine) -> Spool {
    machine.env().disk.create_dir(DIR.as_ref()).unwrap();
    Spool::new(&machine.env(), DIR.as_ref(), XID, Progress::none(XID), SEGMENT_BYTES)
}

/// Copies what a follower would fetch, and returns the number of chunks.
fn relay(from: &Spool, to: &Spool) -> usize {
    let mut chunks = 0;
    while let Some(entry) = from.entry_after(to.progress().through).unwrap() {
        let chunk = from.chunk_in(&entry, to.progress().through).unwrap().unwrap();
        to.append(from.read(&chunk).unwrap().unwrap()).unwrap();
        chunks += 1;
    }
    chunks
}

fn files(machine: &Machine) -> usize {
    machine.env().disk.list(DIR.as_ref()).unwrap().len()
}

#[test]
fn a_deep_cut_writes_a_few_bytes_and_gives_segments_back_once_it_is_synced() {
    World::run(1, async |world| {
        let machine = world.machine("decoder");
        let (spool, mut writer) = (new_spool(&machine), Writer::new());
        for _ in 0..200 {
            spool.append(writer.write(10)).unwrap();
        }
        spool.sync().unwrap();
        let before = files(&machine);

        let cut = spool.append(writer.roll_back_to(503)).unwrap();
        assert_eq!(spool.progress(), writer.progress());
        assert!(spool.take_holes().is_empty(), "a crash now would need those chunks");
        assert!(cut.stored_bytes + spool.sync().unwrap() < 200);
        spool.reclaim(spool.take_holes()).unwrap();
        assert!(files(&machine) <= before / 4 + 3, "{} of {before} files are left", files(&machine));
        assert_eq!(spool.status(XID.0).cut_bytes, (2000 - 503) * 13);
    });
}

#[test]
fn a_follower_that_is_behind_never_fetches_what_is_cut() {
    World::run(1, async |world| {
        let (upstream, follower) = (new_spool(&world.machine("a")), new_spool(&world.machine("b")));
        let mut writer = Writer::new();
        for _ in 0..3 {
            upstream.append(writer.write(10)).unwrap();
        }
        assert_eq!(relay(&upstream, &follower), 3);
        for _ in 0..50 {
            upstream.append(writer.write(10)).unwrap();
        }
        upstream.append(writer.roll_back_to(400)).unwrap();
        upstream.append(writer.roll_back_to(15)).unwrap();
        upstream.append(writer.write(10)).unwrap();

        assert_eq!(relay(&upstream, &follower), 2, "the outer cut and what follows it");
        assert_eq!(follower.progress(), writer.progress());
    });
}

#[test]
fn a_lost_chunk_or_a_lost_cut_is_noticed() {
    World::run(1, async |world| {
        let (spool, mut writer) = (new_spool(&world.machine("a")), Writer::new());
        spool.append(writer.write(10)).unwrap();
        let lost = writer.roll_back_to(5);
        let next = writer.write(10);
        assert!(matches!(spool.append(next.clone()), Err(Fault::Inconsistent(_))), "the gap shows");

        // Even if a faulty upstream closes the gap, the next cut's checksum gives it away.
        let mut forged = FrameBuilder::new(lost.start);
        forged.place(&next.records().unwrap()[0]);
        spool.append(forged.finish()).unwrap();
        assert!(matches!(spool.append(writer.roll_back_to(8)), Err(Fault::Inconsistent(_))));
    });
}

#[test]
fn a_chunk_with_other_positions_than_its_entry_is_damaged() {
    World::run(1, async |world| {
        let (spool, mut writer) = (new_spool(&world.machine("decoder")), Writer::new());
        let frame = writer.write(10);
        spool.append(frame.clone()).unwrap();
        let chunk = spool.entry_after(XID.0).unwrap().unwrap().span;
        for positions in [frame.start..frame.start, frame.start + 1..frame.end] {
            let place = spool.files.write(0, 0, positions, &frame.payload, &[]).unwrap();
            assert!(matches!(spool.read(&Chunk { place, ..chunk }), Err(Fault::Damaged { .. })));
        }
    });
}

#[test]
fn a_power_cut_at_any_write_loses_only_what_was_not_synced() {
    for writes in 1..120 {
        World::run(writes, async |world| {
            let (upstream, machine) = (new_spool(&world.machine("a")), world.machine("b"));
            let (spool, mut writer, mut synced) = (new_spool(&machine), Writer::new(), XID.0);
            machine.power_cut_after(writes);
            for step in 1..=60 {
                let rows = writer.survivors.len();
                let frame = if step % 10 == 0 { writer.roll_back_to(rows / 3) } else { writer.write(10) };
                upstream.append(frame.clone()).unwrap();
                let is_synced = spool.append(frame).is_ok() && step % 3 == 0 && spool.sync().is_ok();
                if is_synced {
                    synced = spool.synced();
                    let _ = spool.reclaim(spool.take_holes());
                }
            }
            assert!(!machine.is_up(), "the story has more than {writes} writes");
            machine.restart();

            let spool = new_spool(&machine).recover(synced).unwrap();
            relay(&upstream, &spool);
            let reader = new_spool(&world.machine("c"));
            relay(&spool, &reader);
            assert_eq!(reader.progress(), writer.progress());
        });
    }
}

#[test]
fn a_stream_that_outruns_the_checkpoints_timer_loses_little_in_a_crash() {
    const CHUNK_BYTES: u64 = 1 << 20;
    World::run(1, async |world| {
        let (machine, dir) = (world.machine("replica"), Path::new("/stream"));
        let options =
            StreamOptions { retain_bytes: Some(0), memory_bytes: 0, log: LogOptions { segment_bytes: SEGMENT_BYTES } };
        let at = RecoveryPoint { unfinished: vec![(XID, Progress::none(XID))], ..RecoveryPoint::at(XID.0 + 1) };
        let stream = Stream::create(&machine.env(), dir, options, DatabaseId(1), &at).unwrap();
        let _tasks = stream.maintain(move || RestartPositions { needed: at.applied, resume: at.applied });
        let (spool, mut writer) = (stream.spool(XID).unwrap(), Writer::new());
        for _ in 0..100 {
            stream.append_chunk(&spool, writer.write_copies(1, &vec![0; CHUNK_BYTES as usize])).unwrap();
            tokio::time::sleep(Duration::from_millis(4)).await;
        }
        machine.power_cut();
        machine.restart();

        let (stream, _) = Stream::open(&machine.env(), dir, options).unwrap().unwrap();
        let kept = stream.spool(XID).unwrap().status(Lsn::ZERO).received_bytes;
        assert!(kept >= 100 * CHUNK_BYTES - 2 * SYNC_DUE_BYTES, "only {kept} bytes were kept");
    });
}

#[test]
fn chunks_that_were_never_synced_are_salvaged_up_to_the_first_that_is_torn() {
    for synced_chunks in [0, 3] {
        World::run(1, async |world| {
            let (machine, mut writer) = (world.machine("replica"), Writer::new());
            let spool = new_spool(&machine);
            for chunk in 1..=20 {
                spool.append(if chunk == 9 { writer.roll_back_to(7) } else { writer.write(5) }).unwrap();
                if chunk == synced_chunks {
                    spool.sync().unwrap();
                }
            }
            let before_last = writer.progress();
            spool.append(writer.write(5)).unwrap();
            let last = spool.state.lock().index.last().unwrap().place;
            assert!(last.segment > 1);

            // With another size of segment, since a restore does not know the replica's.
            let salvaged = || {
                let again = Spool::new(&machine.env(), DIR.as_ref(), XID, Progress::none(XID), u64::MAX);
                let again = again.recover(spool.synced()).unwrap();
                assert_eq!(again.progress().through, spool.synced());
                again.salvage().unwrap();
                again.progress()
            };
            assert_eq!(salvaged(), writer.progress());
            machine.flip_bit(&Path::new(DIR).join(format!("{XID}.{}", last.segment)), last.end() - 1, 0);
            assert_eq!(salvaged(), before_last);
        });
    }
}

#[test]
fn a_long_spool_keeps_few_entries_in_memory_and_is_still_cut_recovered_and_read_anywhere() {
    World::run(1, async |world| {
        let (machine, mut writer) = (world.machine("decoder"), Writer::new());
        let open = || Spool::new(&machine.env(), DIR.as_ref(), XID, Progress::none(XID), 16 << 10);
        machine.env().disk.create_dir(DIR.as_ref()).unwrap();
        let mut spool = open();
        for round in 0..20 {
            for _ in 0..10 {
                (0..30).for_each(|_| _ = spool.append(writer.write(2)).unwrap());
                spool.sync().unwrap();
            }
            spool.append(writer.roll_back_to(writer.survivors.len() - 150 - round)).unwrap();
            spool.sync().unwrap();
            spool.reclaim(spool.take_holes()).unwrap();
            if round % 3 == 0 {
                let stored_bytes = spool.stored_bytes();
                spool = open().recover(writer.sealed).unwrap();
                assert_eq!(spool.stored_bytes(), stored_bytes);
            }
            assert_eq!(spool.progress(), writer.progress());
        }
        let follower = new_spool(&world.machine("replica"));
        let chunks = relay(&spool, &follower);
        assert_eq!(follower.progress(), writer.progress());
        assert!(chunks > 4000 && spool.index_bytes() < 10 * chunks as u64, "{} for {chunks}", spool.index_bytes());
    });
}

#[test]
fn the_index_of_a_long_job_takes_little_memory_also_after_a_start() {
    World::run(1, async |world| {
        let (machine, mut writer) = (world.machine("decoder"), Writer::new());
        let open = || Spool::new(&machine.env(), DIR.as_ref(), XID, Progress::none(XID), 1 << 20);
        machine.env().disk.create_dir(DIR.as_ref()).unwrap();
        let spool = open();
        for _ in 0..100 {
            (0..200).for_each(|_| _ = spool.append(writer.write(1)).unwrap());
            spool.sync().unwrap();
        }
        for bytes in [spool.index_bytes(), open().recover(writer.sealed).unwrap().index_bytes()] {
            assert!(bytes < 200_000, "{bytes} bytes for 20,000 chunks");
        }
    });
}

#[test]
fn pages_are_cut_trimmed_and_read_at_random_between_power_cuts() {
    for seed in 0..60 {
        World::run(seed, async |world| {
            let (machine, mut writer) = (world.machine("decoder"), Writer::new());
            let below = |limit: usize| machine.env().random.next_u64() as usize % limit;
            let open = |origin| {
                machine.env().disk.create_dir(DIR.as_ref()).unwrap();
                Spool::new(&machine.env(), DIR.as_ref(), XID, origin, 1000 << (seed % 6))
            };
            let (upstream, follower) = (new_spool(&world.machine("a")), new_spool(&world.machine("b")));
            let mut spool = open(Progress::none(XID));
            for _ in 0..200 {
                match below(10) {
                    0 if !writer.survivors.is_empty() => {
                        let rows = writer.survivors.len();
                        let depth = 1 + below(rows.min(1 << below(11)));
                        upstream.append(writer.roll_back_to(rows - depth)).unwrap();
                    }
                    1 => {
                        let synced = spool.synced();
                        machine.power_cut();
                        machine.restart();
                        spool = open(Progress::none(XID)).recover(synced).unwrap();
                    }
                    2 if below(4) == 0 => _ = relay(&spool, &follower),
                    3..6 => spool.sync().and_then(|_| spool.reclaim(spool.take_holes())).unwrap(),
                    _ => (0..below(30)).for_each(|_| _ = upstream.append(writer.write(1 + below(3) as u64)).unwrap()),
                }
                if below(3) > 0 {
                    relay(&upstream, &spool);
                }
            }
            relay(&upstream, &spool);
            relay(&spool, &follower);
            assert_eq!(follower.progress(), writer.progress());

            spool.sync().unwrap();
            for _ in 0..3 {
                spool.trim_to(spool.stored_bytes() * 2 / 3);
                spool.reclaim(spool.take_holes()).unwrap();
                let (origin, stored_bytes) = (spool.origin(), spool.stored_bytes());
                spool = open(origin).recover(writer.sealed).unwrap();
                assert_eq!(spool.stored_bytes(), stored_bytes);
                let env = world.machine(&format!("late{}", below(1 << 60))).env();
                env.disk.create_dir(DIR.as_ref()).unwrap();
                let late = Spool::new(&env, DIR.as_ref(), XID, origin, SEGMENT_BYTES);
                relay(&spool, &late);
                assert_eq!(late.progress(), writer.progress());
            }
        });
    }
}

impl Writer {
    /// Returns the bookmark's chunk. Its state is the number of rows before it.
    fn bookmark(&mut self) -> Frame {
        self.chunk(Record::Bookmark { xid: XID, state: self.survivors.len().to_string().into() })
    }

    /// As a later session does, whose spool holds only so much.
    fn resume(&mut self, bookmark: &freshet_types::Bookmark, held: Lsn) -> Frame {
        self.survivors.truncate(str::from_utf8(&bookmark.state).unwrap().parse().unwrap());
        (self.sealed, self.end) = (held, self.end + (1 << 32));
        self.chunk(Record::Cut { xid: XID, from: bookmark.end, checksum: self.checksum() })
    }
}

#[test]
fn followers_ahead_and_behind_agree_with_a_spool_that_has_lost_its_end_and_is_resumed() {
    for seed in 0..100 {
        World::run(seed, async |world| {
            let (machine, follower) = (world.machine("decoder"), new_spool(&world.machine("replica")));
            let (mut spool, mut writer) = (new_spool(&machine), Writer::new());
            for _ in 0..5 {
                let (term_start, mut synced_mark) = (writer.end, Lsn::ZERO);
                for step in 0..1 + world.random(40) {
                    if step == 0 || world.random(4) == 0 {
                        spool.append(writer.bookmark()).unwrap();
                        if step == 0 || world.random(2) == 0 {
                            synced_mark = writer.sealed;
                            spool.append(writer.write(3)).and_then(|_| spool.sync()).unwrap();
                        }
                    }
                    spool.append(writer.write(1 + world.random(9))).unwrap();
                    if world.random(8) == 0 {
                        relay(&spool, &follower);
                    }
                }
                spool = new_spool(&machine).recover(spool.synced()).unwrap();
                let bookmark = spool.last_bookmark(&(term_start..Lsn::MAX)).unwrap().unwrap();
                assert_eq!(bookmark.end, synced_mark);
                spool.append(writer.resume(&bookmark, spool.progress().through)).unwrap();
            }
            relay(&spool, &follower);
            assert_eq!(follower.progress(), writer.progress());
        });
    }
}

#[test]
fn a_bookmark_does_not_count_once_it_is_cut_or_out_of_range() {
    World::run(1, async |world| {
        let (spool, mut writer) = (new_spool(&world.machine("decoder")), Writer::new());
        let [first, second, third] = [(); 3].map(|()| {
            spool.append(writer.write(10)).and_then(|_| spool.append(writer.bookmark())).unwrap();
            writer.sealed
        });
        let last = |within| spool.last_bookmark(&within).unwrap().map(|bookmark| bookmark.end);
        assert_eq!(
            [last(Lsn::ZERO..third), last(Lsn::ZERO..second), last(third..Lsn::MAX)],
            [Some(third), Some(second), None]
        );
        spool.append(writer.roll_back_to(15)).unwrap();
        assert_eq!(last(Lsn::ZERO..third), Some(first));
    });
}
