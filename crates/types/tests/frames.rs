//! Changes, runs and records keep their positions however they are packed and framed.

use freshet_types::change::positioned;
use freshet_types::{
    Change, Checksum, Frame, FrameBuilder, Located, Lsn, Op, Progress, Record, Run, SourceCommit, TableId, Timestamp,
    Xid,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

/// Each change encoded by itself.
fn changes() -> impl Strategy<Value = Vec<Vec<u8>>> {
    let change = (1..=4u8, any::<u64>(), vec(any::<u8>(), 0..10), vec(0..2u8, 0..200));
    let encoded = change.prop_map(|(op, table, key, row)| {
        let mut bytes = Vec::new();
        Change { op: Op::try_from(op).unwrap(), table: TableId(table), key: &key, row: &row }.encode(&mut bytes);
        bytes
    });
    vec(encoded, 1..5)
}

fn records() -> impl Strategy<Value = Record> {
    let progress = || {
        any::<[u64; 3]>().prop_map(|[xid, through, sum]| {
            (Xid(Lsn(xid)), Progress { through: Lsn(through), checksum: Checksum(sum) })
        })
    };
    let source = || {
        let commit = |(xid, time, end)| SourceCommit { xid, time: Timestamp(time), end: Lsn(end) };
        prop::option::of(any::<(u32, u64, u64)>().prop_map(commit))
    };
    let kept = || vec(progress().prop_map(|(xid, _)| xid), 0..3);
    prop_oneof![
        (changes(), source()).prop_map(|(changes, source)| Record::Commit { changes: changes.concat().into(), source }),
        Just(Record::Begin),
        (progress(), changes())
            .prop_map(|((xid, _), changes)| Record::Changes { xid, run: Run::pack(&changes.concat()).unwrap() }),
        progress().prop_map(|(xid, to)| Record::Bookmark { xid, state: to.through.to_string().into() }),
        progress().prop_map(|(xid, to)| Record::Cut { xid, from: to.through, checksum: to.checksum }),
        (progress(), source()).prop_map(|((xid, last), source)| Record::StreamCommit { xid, last, source }),
        progress().prop_map(|(xid, _)| Record::StreamAbort { xid }),
        any::<u64>().prop_map(|micros| Record::Heartbeat { time: Timestamp(micros) }),
        (progress(), kept()).prop_map(|((xid, _), kept)| Record::Epoch { after: xid.0, kept }),
        (any::<u64>(), kept()).prop_map(|(id, kept)| Record::Term { id, kept }),
        vec(progress(), 0..3).prop_map(|open| Record::Running { open }),
    ]
}

/// A frame and what was put in it, with gaps between the records as in a commit log.
fn frames() -> impl Strategy<Value = (Frame, Vec<Located>)> {
    let gaps = || prop_oneof![Just(0), 0..300u64];
    (vec((gaps(), records()), 1..6), gaps(), any::<bool>()).prop_map(|(records, last_gap, compress)| {
        let mut builder = FrameBuilder::new(Lsn::FIRST);
        let place = |(gap, record)| {
            let located = Located { start: builder.end() + gap, record };
            builder.place(&located);
            located
        };
        let records = records.into_iter().map(place).collect();
        let end = builder.end() + last_gap;
        let frame = builder.finish_at(end);
        (if compress { frame.compressed() } else { frame }, records)
    })
}

fn decode_everything(frame: Frame) {
    for located in frame.records().unwrap_or_default() {
        match located.record {
            Record::Commit { changes, .. } => positioned(located.start, &changes).for_each(drop),
            Record::Changes { run, .. } => drop(run.unpack()),
            _ => {}
        }
    }
    let held = frame.start + 1;
    if held < frame.end {
        let _ = frame.after(held);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn a_change_stands_at_its_byte_offset(changes in changes()) {
        let (all, mut expected) = (changes.concat(), Lsn::FIRST);
        prop_assert_eq!(positioned(Lsn::FIRST, &all).count(), changes.len());
        for (found, bytes) in positioned(Lsn::FIRST, &all).zip(&changes) {
            let ((position, change), mut again) = (found.unwrap(), Vec::new());
            change.encode(&mut again);
            prop_assert_eq!((position, &again), (expected, bytes));
            expected = expected + bytes.len() as u64;
        }
    }

    #[test]
    fn a_run_splits_at_any_change_and_the_checksums_add_up(changes in changes(), more in changes()) {
        let (first, second) = (changes.concat(), more.concat());
        let whole = Run::pack(&[&first[..], &second].concat()).unwrap();
        let prefix = whole.prefix(first.len() as u64).unwrap();
        prop_assert_eq!(prefix.unpack().unwrap(), first);
        prop_assert_eq!(prefix.checksum + Checksum::of(&second).unwrap(), whole.checksum);
        let mislabelled = Run { checksum: prefix.checksum, ..whole };
        prop_assert!(mislabelled.unpack().is_err());
    }

    #[test]
    fn records_round_trip((frame, records) in frames()) {
        prop_assert_eq!(frame.records().unwrap(), records.clone());
        let short = Frame { end: Lsn(records.last().unwrap().end().0 - 1), ..frame };
        prop_assert!(short.records().is_err());
    }

    #[test]
    fn what_is_left_after_a_position_is_the_later_records((frame, records) in frames(), pick: Index, nudge in 0..3u64) {
        let held = (Lsn(pick.get(&records).start.0 - 1) + nudge).min(Lsn(frame.end.0 - 1));
        let rest = frame.clone().after(held);
        if records.iter().any(|located| located.start < held && held < located.end()) {
            prop_assert!(rest.is_err());
        } else {
            let (rest, later) = (rest.unwrap(), records.into_iter().filter(|located| located.start >= held));
            prop_assert_eq!((rest.start, rest.end), (held.max(frame.start), frame.end));
            prop_assert_eq!(rest.records().unwrap(), later.collect::<Vec<_>>());
        }
    }

    #[test]
    fn a_mangled_frame_never_panics((frame, _) in frames(), edits in vec(any::<(Index, u8)>(), 1..4)) {
        let mut payload = frame.payload.to_vec();
        edits.into_iter().for_each(|(place, byte)| *place.get_mut(&mut payload) = byte);
        decode_everything(Frame { payload: payload.into(), ..frame });
    }

    #[test]
    fn arbitrary_bytes_never_panic(bytes in vec(prop_oneof![0..9u8, Just(0xff), any::<u8>()], 0..60), before_end in 1..100u64) {
        let _ = Checksum::of(&bytes);
        decode_everything(Frame { start: Lsn::ZERO, end: Lsn::MAX, payload: bytes.clone().into() });
        decode_everything(Frame { start: Lsn(u64::MAX - before_end), end: Lsn::MAX, payload: bytes.into() });
    }
}
