//! Stories that a real server cannot be made to tell on demand. The end-to-end tests have the rest.

use std::collections::BTreeMap;

use freshet_types::change::positioned;
use freshet_types::{Checksum, Record, SourcePosition, TableId, Value, Xid, balance, row};

use super::pgoutput::Parser;
use super::schema::{Attribute, TableSchema};
use super::*;

const TABLE: Oid = 7;
const UNKNOWN_TABLE: Oid = 8;
const JOB: SourceXid = 100;
/// Wide enough for a few rows to fill a run.
const NOTE_BYTES: usize = RUN_BYTES / 3;
/// Columns as the sender describes them: whether each is in the key, its name, its type and its modifier.
const ID: &[u8] = b"\x01id\0\0\0\0\x17\xff\xff\xff\xff";
const NOTE: &[u8] = b"\0note\0\0\0\0\x19\xff\xff\xff\xff";

fn description(columns: &[&[u8]]) -> Vec<u8> {
    [&b"\0t\0d\0"[..], &[columns.len() as u8], &columns.concat()].concat()
}

fn new_row(key: u32) -> Vec<u8> {
    let value = |text: String| [b"t", &(text.len() as u32).to_be_bytes()[..], text.as_bytes()].concat();
    [b"N\0\x02".to_vec(), value(key.to_string()), value("x".repeat(NOTE_BYTES))].concat()
}

struct Story {
    parser: Parser,
    translator: Translator,
    /// What the source would say of its subtransactions. In order.
    aborted: Vec<SourceXid>,
    questions: usize,
}

impl Story {
    fn new() -> Story {
        let column = |number, name: &str, type_oid| Attribute {
            number,
            name: name.into(),
            type_oid,
            type_modifier: -1,
            ..Default::default()
        };
        let (columns, file) = (vec![column(1, "id", 23), column(2, "note", 25)].into(), Some(1));
        let schema = TableSchema { oid: TABLE, file, columns, columns_numbered: 2, key: vec![1], ..Default::default() };
        let schema = TableSchema { memberships: vec!["listed".into()], ..schema };
        let tables = [(TABLE, Replicated::new(TableId(9), schema, Rows::Current))].into();
        let catalog = Catalog { tables, ..Catalog::default() };
        let mut translator =
            Translator::new(Sequencer::new(Lsn::FIRST, Lsn::FIRST, SourcePosition::default(), catalog));
        // The catalog has been read after all that the stories tell.
        translator.readings.latest =
            Moment { number: 1, flushed: Lsn::MAX, snapshot: SourceSnapshot { next: 1000, running: Vec::new() } };
        Story { parser: Parser::default(), translator, aborted: Vec::new(), questions: 0 }
    }

    fn hear(&mut self, bytes: &[u8]) {
        let message = self.parser.parse(bytes).unwrap();
        self.translator.forget_statuses();
        let statuses = |subxids: Vec<SourceXid>| {
            subxids.into_iter().map(|it| (it, self.aborted.binary_search(&it).is_ok())).collect()
        };
        while let Some(question) = self.translator.take(&message).unwrap() {
            self.questions += 1;
            match question {
                Question::Statuses(subxids) => self.translator.learn_statuses(statuses(subxids)),
                Question::Outcome { xid, subxids } => self.translator.learn_outcome(xid, statuses(subxids)),
                Question::Table(UNKNOWN_TABLE) => {}
                Question::Catalog | Question::Table(_) | Question::Fields { .. } | Question::Commits(_) => {
                    unreachable!("it has been read")
                }
            }
        }
    }

    fn say(&mut self, tag: u8, numbers: &[u32], rest: &[u8]) {
        let numbers: Vec<u8> = numbers.iter().flat_map(|number| number.to_be_bytes()).collect();
        self.hear(&[b"w", &[0; 24][..], &[tag], &numbers, rest].concat());
    }

    /// One block of the job's stream: a row for each pair of a subtransaction and a key.
    fn stream(&mut self, rows: impl IntoIterator<Item = (SourceXid, u32)>) {
        self.say(b'S', &[JOB], &[0]);
        self.say(b'R', &[JOB, TABLE], &description(&[ID, NOTE]));
        for (subxid, key) in rows {
            self.say(b'I', &[subxid, TABLE], &new_row(key));
        }
        self.say(b'E', &[], &[]);
    }

    /// Commits the job, and returns the keys that a replica would show.
    fn commit(&mut self) -> Vec<i64> {
        self.say(b'c', &[JOB], &[1; 25]);
        self.shown()
    }

    fn shown(&mut self) -> Vec<i64> {
        let (mut staged, mut shown) = (BTreeMap::<Xid, BTreeMap<Lsn, Vec<u8>>>::new(), Vec::new());
        let sum =
            |changes: &BTreeMap<_, Vec<u8>>| Checksum::of(&changes.values().flatten().copied().collect::<Vec<_>>());
        for located in self.translator.log.finish_frame().frame.records().unwrap() {
            match located.record {
                Record::Changes { xid, run } => {
                    for (position, change) in positioned(located.start, &run.unpack().unwrap()).flatten() {
                        change.encode(staged.entry(xid).or_default().entry(position).or_default());
                    }
                }
                Record::Cut { xid, from, checksum } => {
                    staged.get_mut(&xid).unwrap().split_off(&from);
                    assert_eq!(sum(&staged[&xid]), Ok(checksum));
                }
                Record::StreamCommit { xid, last, .. } => {
                    assert_eq!(sum(&staged[&xid]), Ok(last.checksum));
                    shown.extend(staged[&xid].values().flatten());
                }
                Record::Commit { changes, .. } if matches!(balance::entries_in(&changes), Ok(Some(_))) => {}
                Record::Commit { changes, .. } if SourcePosition::from_changes(&changes).is_none() => {
                    shown.extend(changes)
                }
                _ => {}
            }
        }
        let key = |row: &[u8]| if let Value::Int(key) = row::decode(row).unwrap()[0] { key } else { panic!() };
        positioned(Lsn::ZERO, &shown).flatten().map(|(_, change)| key(change.row)).collect()
    }
}

#[test]
fn aborts_of_what_was_never_streamed_and_empty_streams_change_nothing() {
    let mut story = Story::new();
    story.say(b'A', &[55, 55], &[]);
    story.say(b'A', &[55, 56], &[]);
    story.stream([]);
    assert_eq!(story.commit(), [0; 0]);

    story.stream([(JOB, 1), (101, 2)]);
    story.say(b'A', &[JOB, 102], &[]);
    assert_eq!(story.commit(), [1, 2]);
}

#[test]
fn an_abort_that_comes_late_does_not_take_the_rows_after_it() {
    let mut story = Story::new();
    story.stream([(JOB, 1), (101, 2), (101, 3), (101, 4), (101, 5)]);
    story.aborted.push(101);
    story.stream([(101, 6), (102, 7), (JOB, 8)]);
    story.say(b'A', &[JOB, 101], &[]);
    assert_eq!(story.commit(), [1, 7, 8]);
}

#[test]
fn a_rollback_cuts_at_its_own_first_row_wherever_that_lies_in_a_run() {
    for kept in 0..8 {
        let mut story = Story::new();
        story.stream((0..10).map(|key| (101 + key, key)));
        story.aborted.extend(101 + kept..111);
        story.stream([(JOB, 10)]);
        assert_eq!(story.commit(), (0..kept.into()).chain([10]).collect::<Vec<i64>>());
    }
}

#[test]
fn an_unreported_rollback_of_many_savepoints_takes_few_questions() {
    let mut story = Story::new();
    story.stream((0..200).map(|key| (101 + key, key)));
    (story.aborted, story.questions) = ((102..301).collect(), 0);
    story.stream([(JOB, 500)]);
    assert!(story.questions <= 5, "{} questions", story.questions);
    assert_eq!(story.commit(), [0, 500]);
}

#[test]
fn a_rollback_cuts_at_its_own_first_row_however_many_savepoints_have_been_spilled() {
    const SAVEPOINTS: u32 = 40_000;
    for (kept, goes_on) in [0, 1, 2048, 2049, 23_617, 39_999, 40_000].into_iter().zip([false, true].into_iter().cycle())
    {
        let mut story = Story::new();
        story.translator.budget.share_bytes = 0;
        let has_row = |n: &u32| n.is_multiple_of(3) && !(5000..15_000).contains(n);
        for first in (0..SAVEPOINTS).step_by(5000) {
            story.stream([]);
            story.say(b'S', &[JOB], &[0]);
            for n in first..first + 5000 {
                let row = [&b"N\0\x02t\0\0\0\x05"[..], format!("{n:05}n").as_bytes()].concat();
                story.say(b'I', &[101 + n, if has_row(&n) { TABLE } else { UNKNOWN_TABLE }], &row);
            }
            story.say(b'E', &[], &[]);
        }
        story.aborted.extend(101 + kept..101 + SAVEPOINTS);
        story.stream(goes_on.then_some((JOB, SAVEPOINTS)));
        let expected = (0..kept).filter(has_row).chain(goes_on.then_some(SAVEPOINTS));
        assert_eq!(story.commit(), Vec::from_iter(expected.map(i64::from)));
    }
}

#[test]
fn a_delete_overtakes_an_insert_whose_key_has_been_spilled() {
    let mut story = Story::new();
    story.translator.races = Races::new(Budget { share_bytes: 0, ..Budget::default() });
    story.stream((0..10).map(|key| (JOB, key)));
    story.say(b'B', &[0, 0, 0, 0, 200], &[]);
    story.say(b'R', &[TABLE], &description(&[ID, NOTE]));
    story.say(b'D', &[TABLE], b"K\0\x02t\0\0\0\x011n");
    story.translator.learn_statuses([(JOB, false)].into_iter().collect());
    let taken = story.translator.take(&Message::Commit(CommitRecord::default()));
    assert!(matches!(taken, Err(Interruption::Reconnect(_))), "{taken:?}");
}

#[test]
fn a_delete_overtakes_no_insert_that_was_rolled_back_unreported() {
    for writer in [JOB, 101] {
        let mut story = Story::new();
        story.stream((0..10).map(|key| (writer, key)));
        story.aborted.push(writer);
        story.say(b'B', &[0, 0, 0, 0, 200], &[]);
        story.say(b'R', &[TABLE], &description(&[ID, NOTE]));
        story.say(b'I', &[TABLE], &new_row(1));
        story.say(b'D', &[TABLE], b"K\0\x02t\0\0\0\x011n");
        story.say(b'C', &[], &[1; 25]);
        assert_eq!(story.translator.log.source_position().passed, Lsn(u64::from_be_bytes([1; 8])));
    }
}

#[test]
fn a_description_within_a_stream_holds_for_no_other_transaction() {
    let mut story = Story::new();
    story.say(b'B', &[0, 0, 0, 0, 50], &[]);
    story.say(b'R', &[TABLE], &description(&[ID, NOTE]));
    story.say(b'C', &[], &[1; 25]);

    story.say(b'S', &[JOB], &[0]);
    story.say(b'R', &[JOB, TABLE], &description(&[ID]));
    story.say(b'E', &[], &[]);
    story.say(b'A', &[JOB, JOB], &[]);

    story.say(b'B', &[0, 0, 0, 0, 51], &[]);
    story.say(b'I', &[TABLE], &new_row(1));
    story.say(b'C', &[], &[1; 25]);
    assert_eq!(story.shown(), [1]);
}

#[test]
fn a_keepalive_within_a_transaction_moves_no_source_position() {
    let mut story = Story::new();
    let keepalive = [b"k", &9u64.to_be_bytes()[..], &[0; 9]].concat();
    story.say(b'B', &[0, 0, 0, 0, JOB], &[]);
    story.hear(&keepalive);
    assert_eq!(story.translator.log.source_position().passed, Lsn(0));
    story.say(b'C', &[], &[&[0; 9][..], &5u64.to_be_bytes(), &[0; 8]].concat());
    assert_eq!(story.translator.log.source_position().passed, Lsn(5));
    story.hear(&keepalive);
    assert_eq!(story.translator.log.source_position().passed, Lsn(9));
}

#[test]
fn a_commit_waits_for_a_standby_that_has_half_of_its_record() {
    let mut story = Story::new();
    story.translator.readings.latest.flushed = Lsn(120);
    story.say(b'B', &[0, 100, 0, 0, 50], &[]);
    story.say(b'R', &[TABLE], &description(&[ID, NOTE]));
    story.say(b'I', &[TABLE], &new_row(1));
    let commit = Message::Commit(CommitRecord::from_pgoutput(Lsn(100), Lsn(140), 1, 1, false));
    assert_eq!(story.translator.take(&commit).unwrap(), Some(Question::Catalog));
    assert_eq!(story.shown(), [0; 0]);

    story.translator.readings.latest.flushed = Lsn(140);
    assert_eq!(story.translator.take(&commit).unwrap(), None);
    assert_eq!(story.shown(), [1]);
}

#[test]
fn a_position_keeps_up_with_a_standby_and_is_never_inside_a_record() {
    let mut translator = Story::new().translator;
    let mut passed = |sent: u64, flushed: u64| {
        let latest = Moment { flushed: Lsn(flushed), ..Moment::default() };
        translator.learn_catalog(&mut Readings { latest, ..Readings::default() });
        translator.take(&Message::Keepalive(Lsn(sent))).unwrap();
        translator.log.source_position().passed.0
    };
    assert_eq!([passed(100, 150), passed(200, 150), passed(300, 199), passed(400, 350)], [100, 100, 100, 300]);
    for record in 5..20_000 {
        assert_eq!(passed(record * 100, 350), 300);
    }
    assert_eq!([passed(2_000_000, 1_050), passed(2_000_000, 0)], [1_000, 1_000]);
    assert_eq!(passed(2_000_000, 1_999_999), 1_999_900);
    assert_eq!(passed(2_000_000, 2_000_000), 2_000_000);
}
