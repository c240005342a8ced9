//! Writing, searching, merging and damaging index runs.

use std::collections::BTreeSet;

use freshet_env::Env;
use freshet_segments::index_runs::{
    Appender, ENTRY_BYTES_MAX, IndexRun, PrefixHash, RunFiles, RunMerge, RunReader, RunSorter,
};
use freshet_types::KeyRange;
use freshet_types::index::Entries;
use rand::prelude::*;

type Items = Vec<(Vec<u8>, u32)>;

/// Entries of two columns. The first has two bytes, and the second up to `length_max`.
fn draw(random: &mut StdRng, count: u32, length_max: usize) -> Items {
    let item = |number| {
        let mut entry = random.random_range(0..500_u16).to_be_bytes().to_vec();
        entry.resize(2 + random.random_range(0..=length_max), 0);
        entry.iter_mut().skip(2).rev().take(2).for_each(|byte| *byte = [0, 1, 255][random.random_range(0..3)]);
        (entry, number)
    };
    (0..count).map(item).collect()
}

fn sort(sorter: &mut RunSorter, out: &mut Appender, items: &Items) -> IndexRun {
    for (entry, number) in items {
        let mut entries = Entries::default();
        entries.bytes().extend(&entry[..2]);
        entries.end_column();
        entries.bytes().extend(&entry[2..]);
        entries.end_entry();
        sorter.push(entries.iter().next().unwrap(), *number).unwrap();
    }
    let run = sorter.finish(out).unwrap();
    out.flush().unwrap();
    run
}

fn read_all(mut reader: RunReader) -> std::io::Result<Items> {
    let ranks = 0..reader.count();
    let read = |rank| {
        let mut entry = Vec::new();
        reader.read(rank, &mut entry).map(|number| (entry, number))
    };
    ranks.map(read).collect()
}

#[test]
fn a_run_finds_every_entry_whether_or_not_its_sorter_spilled() {
    let (dir, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
    let files = RunFiles::new(&Env::system(), dir.path(), 64 << 10);
    let shapes = [(0, 0), (1, 3), (3000, 0), (100_000, 20), (2000, 300), (300, ENTRY_BYTES_MAX - 2)];
    for ((count, length_max), bytes_max) in shapes.into_iter().flat_map(|it| [(it, 64 << 10), (it, 64 << 20)]) {
        let mut items = draw(&mut random, count, length_max);
        let run = sort(&mut RunSorter::new(&files, "scratch", bytes_max), &mut files.create("run").unwrap(), &items);
        items.sort();
        assert_eq!(read_all(run.entries()).unwrap(), items);
        let mut reader = run.entries();
        for item in draw(&mut random, 200, length_max).iter().chain(items.choose_multiple(&mut random, 200)) {
            assert_eq!(reader.rank(&item.0, item.1).unwrap(), items.partition_point(|other| other < item) as u64);
        }
        for (entry, _) in &items {
            assert!(run.overlaps(&KeyRange::with_prefix(entry.clone())));
            assert!(run.may_hold(PrefixHash::of(&entry[..2])).unwrap() && run.may_hold(PrefixHash::of(entry)).unwrap());
        }
    }
    assert_eq!((files.disk_bytes(), dir.path().read_dir().unwrap().count()), (0, 0));
}

#[test]
fn a_filter_turns_away_nearly_all_that_a_run_lacks() {
    let (dir, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(2));
    let files = RunFiles::new(&Env::system(), dir.path(), 1 << 20);
    let items = draw(&mut random, 50_000, 30);
    let run = sort(&mut RunSorter::new(&files, "scratch", 64 << 20), &mut files.create("run").unwrap(), &items);
    let passed = (1000..61_000_u16).filter(|it| run.may_hold(PrefixHash::of(&it.to_be_bytes())).unwrap()).count();
    assert!(passed < 600, "{passed} of 60,000");
}

#[test]
fn a_merge_renumbers_and_leaves_out() {
    let (dir, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(3));
    let files = RunFiles::new(&Env::system(), dir.path(), 0);
    let (mut sorter, mut out) = (RunSorter::new(&files, "scratch", 1 << 20), files.create("run").unwrap());
    let renumber = |run: usize, number: u32| (!number.is_multiple_of(3)).then_some(run as u32 * 5000 + number);
    let (mut runs, mut expected) = (Vec::new(), BTreeSet::new());
    for (index, count) in [4000, 0, 1, 3000].into_iter().enumerate() {
        let items = draw(&mut random, count, 5);
        [4500, 4501].into_iter().for_each(|number| sorter.push_untold(number));
        runs.push(sort(&mut sorter, &mut out, &items));
        expected.extend(items.into_iter().filter_map(|(entry, number)| Some((entry, renumber(index, number)?))));
    }
    let mut merge = RunMerge::new(&runs, renumber);
    while merge.step(&mut out, 100).unwrap() {}
    let merged = merge.finish(&mut out).unwrap();
    out.flush().unwrap();
    assert_eq!(read_all(merged.entries()).unwrap(), Vec::from_iter(expected));
    assert_eq!(read_all(merged.untold()).unwrap(), [4501, 9501, 14_501, 19_501].map(|number| (Vec::new(), number)));
}

#[test]
fn a_damaged_run_is_right_or_fails() {
    let (dir, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(4));
    let files = RunFiles::new(&Env::system(), dir.path(), 0);
    let (mut items, mut out) = (draw(&mut random, 2000, 4), files.create("run").unwrap());
    // A run that spilled has no filter, so reading its entries covers every byte.
    let run = sort(&mut RunSorter::new(&files, "scratch", 32 << 10), &mut out, &items);
    run.file().make_durable(&run.description()).unwrap();
    items.sort();
    let name = dir.path().read_dir().unwrap().next().unwrap().unwrap().file_name().into_string().unwrap();
    let sound = std::fs::read(dir.path().join(&name)).unwrap();
    let read = |bytes: &[u8]| {
        std::fs::write(dir.path().join(&name), bytes).unwrap();
        let (file, footer) = files.adopt(&name)?;
        let (run, _) = IndexRun::from_description(file, &footer).unwrap();
        read_all(run.entries()).inspect_err(|_| assert!(run.file().is_damaged()))
    };
    assert_eq!(read(&sound).unwrap(), items);
    for offset in (0..sound.len()).step_by(37).chain(sound.len() - 40..sound.len()) {
        let mut flipped = sound.clone();
        flipped[offset] ^= 1 << (offset % 8);
        assert!(read(&flipped).is_err() && read(&sound[..offset]).is_err(), "at {offset}");
    }
}
