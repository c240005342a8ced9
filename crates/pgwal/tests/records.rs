//! WAL that no server writes on request: cut at every byte, damaged, or of a format that is not known.

use bytes::Bytes;
use freshet_pgwal::event::Event;
use freshet_pgwal::pages::{PAGE_BYTES, Pages};
use freshet_pgwal::{Error, Version};
use freshet_types::{Lsn, crc32c};

const SEGMENT_BYTES: usize = 4 * PAGE_BYTES as usize;
const MESSAGE: u8 = 21;

struct Wal {
    version: Version,
    bytes: Vec<u8>,
    starts: Vec<Lsn>,
}

impl Wal {
    fn new(major: u32) -> Wal {
        Wal { version: Version::new(major).unwrap(), bytes: Vec::new(), starts: Vec::new() }
    }

    fn begin_page_if_due(&mut self, rest_bytes: usize) {
        let at = self.bytes.len();
        if at.is_multiple_of(PAGE_BYTES as usize) {
            self.bytes
                .extend([self.version.page_magic(), u16::from(rest_bytes > 0), 1, 0].map(u16::to_le_bytes).concat());
            self.bytes.extend([at as u64, rest_bytes as u64].map(u64::to_le_bytes).concat());
            self.bytes.resize(at + if at.is_multiple_of(SEGMENT_BYTES) { 40 } else { 24 }, 0);
        }
    }

    /// It names one page, and has no data for it.
    fn add(&mut self, manager: u8, info: u8, main_data: &[u8]) -> &mut Wal {
        let body = [&[0; 20][..], &[254], &(main_data.len() as u32).to_le_bytes(), main_data].concat();
        let previous = self.starts.last().map_or(0, |start| start.0);
        let header = [24 + body.len() as u64, previous].map(u64::to_le_bytes).concat();
        let header = [&header[..], &[info, manager, 0, 0]].concat();
        let record = [&header[..], &crc32c(&[&body, &header]).to_le_bytes(), &body].concat();
        self.begin_page_if_due(0);
        self.starts.push(Lsn(self.bytes.len() as u64));
        for (index, &byte) in record.iter().enumerate() {
            self.begin_page_if_due(record.len() - index);
            self.bytes.push(byte);
        }
        self.bytes.resize(self.bytes.len().next_multiple_of(8), 0);
        self
    }

    /// The starts of its records, from the one given on.
    fn read(&self, first: usize, message_bytes: usize) -> Result<Vec<Lsn>, Error> {
        let (mut pages, mut starts) = (Pages::new(self.version, SEGMENT_BYTES as u64, self.starts[first]), Vec::new());
        let mut at = Pages::page_of(self.starts[first]);
        for message in self.bytes[at.0 as usize..].chunks(message_bytes) {
            pages.push(at, Bytes::copy_from_slice(message))?;
            at = at + message.len() as u64;
            while let Some(record) = pages.next_record()? {
                starts.push(Event::of(&record).map(|_| record.start)?);
            }
        }
        Ok(starts)
    }
}

#[test]
fn records_are_the_same_wherever_messages_end_and_wherever_reading_starts() {
    let mut wal = Wal::new(19);
    for length in (8100..8140).chain([20_000, 1, 70_000]) {
        wal.add(MESSAGE, 0, &vec![7; length]);
    }
    for (first, message_bytes) in [(0, 1), (0, 3), (5, 8191), (41, 8192), (42, 1 << 20)] {
        assert_eq!(wal.read(first, message_bytes).unwrap(), wal.starts[first..]);
    }
}

#[test]
fn no_changed_byte_of_a_record_goes_unnoticed() {
    let mut wal = Wal::new(15);
    wal.add(MESSAGE, 0, &[7; 31]).add(MESSAGE, 0, &[7; 31]);
    for at in 40..wal.bytes.len() {
        wal.bytes[at] ^= 1;
        assert_ne!(wal.read(0, 64).as_ref(), Ok(&wal.starts), "byte {at}");
        wal.bytes[at] ^= 1;
    }
}

#[test]
fn what_is_not_known_is_an_error() {
    let is_unknown = |wal: &Wal| matches!(wal.read(0, 64), Err(Error::Unknown(_)));
    let delete_with = |flags| [0, 0, 0, 0, 0, 0, 0, flags];
    assert!(is_unknown(Wal::new(18).add(10, 0x10, &delete_with(0x20))), "a flag that came with 19");
    assert!(!is_unknown(Wal::new(19).add(10, 0x10, &delete_with(0x20))));
    assert!(is_unknown(Wal::new(19).add(10, 0x00, &[0, 0, 0x40])), "an insert's flag");
    assert!(is_unknown(Wal::new(19).add(1, 0x80, &[0, 0, 0, 0, 0, 0, 0, 0, 0, 2, 0, 0])), "a part of a commit");
    assert!(is_unknown(Wal::new(18).add(22, 0, &[0])), "a resource manager that came with 19");

    let mut wal = Wal::new(17);
    wal.add(MESSAGE, 0, &[0]).version = Version::new(18).unwrap();
    assert!(is_unknown(&wal), "another version's page");
    assert_eq!([13, 20].map(Version::new), [None, None]);
}

#[test]
fn a_huge_commit_keeps_its_subtransactions_and_its_id_and_may_have_altered_all_of_its_database() {
    const DATABASE: u32 = 5;
    const COMMIT_PREPARED_WITH_FLAGS: u8 = 0xb0;
    for (subxids, invalidations) in [(4_600_000, 0), (4_600_000, 1001), (3, 1_200_000), (3, 2_400_000)] {
        let mut words = vec![0, 0, 0x1b, DATABASE, 0, subxids];
        words.extend(0..subxids);
        words.push(invalidations);
        words.extend(std::iter::repeat_n(0, 4 * invalidations as usize));
        words.push(77);
        let mut wal = Wal::new(18);
        wal.add(1, COMMIT_PREPARED_WITH_FLAGS, &words.into_iter().flat_map(u32::to_le_bytes).collect::<Vec<_>>());

        let mut pages = Pages::new(wal.version, SEGMENT_BYTES as u64, wal.starts[0]);
        pages.push(Lsn(0), wal.bytes.into()).unwrap();
        let record = pages.next_record().unwrap().unwrap();
        let Ok(Some(Event::Commit(commit))) = Event::of(&record) else { panic!("it is no commit") };
        assert!(commit.subxids().eq(0..subxids));
        assert_eq!((commit.xid, commit.has_changed_catalog()), (77, invalidations > 0));
        assert_eq!(commit.invalidated(DATABASE).eq([0]), invalidations > 0);
        assert_eq!(commit.invalidated(DATABASE + 1).count(), 0);
    }
}

#[test]
fn the_subtransactions_of_a_huge_commit_can_be_taken_as_they_arrive() {
    let mut words = vec![0, 0, 0x0b, 5, 0, 500_000];
    words.extend((0..500_000).chain([1, 0xfe, 5, 99, 0]));
    let mut wal = Wal::new(18);
    wal.add(1, 0x80, &words.into_iter().flat_map(u32::to_le_bytes).collect::<Vec<_>>());
    let (mut pages, mut taken) = (Pages::new(wal.version, SEGMENT_BYTES as u64, wal.starts[0]), Vec::new());
    for (start, message) in (0..).step_by(30_001).zip(wal.bytes.chunks(30_001)) {
        pages.take_subxids(|_, subxids| taken.extend(subxids));
        pages.push(Lsn(start), message.to_vec().into()).unwrap();
        let Some(record) = pages.next_record().unwrap() else { continue };
        let Ok(Some(Event::Commit(commit))) = Event::of(&record) else { panic!("it is no commit") };
        assert!(commit.subxids().count() < 30_000 && commit.invalidated(5).eq([99]));
        taken.extend(commit.subxids());
    }
    assert!(taken.into_iter().eq(0..500_000));
}

#[test]
fn a_changed_byte_is_noticed_in_a_record_that_is_too_large_to_keep() {
    const COMMIT_WITH_FLAGS: u8 = 0x80;
    let (invalidations, xid_at, subxid_at) = (1_200_000, 44, 113);
    let mut commit = [0, 0, 0x0b, 5, 0, 1, 78, invalidations].map(u32::to_le_bytes).concat();
    commit.resize(commit.len() + 16 * invalidations as usize, 0);
    for (manager, info) in [(1, COMMIT_WITH_FLAGS), (MESSAGE, 0)] {
        let mut wal = Wal::new(18);
        wal.add(manager, info, &commit).add(MESSAGE, 0, &[7]);
        assert_eq!(wal.read(0, 100_003).unwrap(), wal.starts);
        for at in [xid_at, subxid_at, 5000, (18 << 20) + 5000] {
            wal.bytes[at] ^= 1;
            assert!(wal.read(0, 100_003).is_err(), "byte {at}");
            wal.bytes[at] ^= 1;
        }
    }
}
