//! What a walsender says: keepalives, and `pgoutput`'s messages in version 2 of its protocol.
//!
//! ```text
//! whole      Begin  Relation  Change ...  Commit
//! streamed   StreamStart  Relation  Change ...  StreamStop   ...   StreamAbort of a savepoint   ...   StreamCommit
//! ```
//!
//! Between `StreamStart` and `StreamStop`, a change names the subtransaction that made it.

use freshet_types::wire::Cursor;
use freshet_types::{CommitRecord, Lsn, Malformed};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A transaction or a subtransaction, as the source numbers them.
pub type SourceXid = u32;
pub type Oid = u32;

#[derive(Debug)]
pub enum Message<'a> {
    /// Every commit up to here in the source's WAL has been sent.
    Keepalive(Lsn),
    /// With the start of its commit record.
    Begin(SourceXid, Lsn),
    Commit(CommitRecord),
    /// With the place in the source's WAL of the block's first change, which may be given as zero.
    StreamStart(SourceXid, Lsn),
    StreamStop,
    StreamCommit(SourceXid, CommitRecord),
    /// Of the whole transaction only if the two ids are equal.
    StreamAbort(SourceXid, SourceXid),
    Relation(Description),
    /// With its place in the source's WAL, which may be given as zero.
    Change(Option<SourceXid>, Lsn, Edit<'a>),
    /// A type's name, an origin or a logical message. None has a bearing on any row.
    Remark,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    pub oid: Oid,
    pub columns: Vec<DescribedColumn>,
    /// The columns whose old values are sent when they change.
    pub identity: Vec<usize>,
    /// Its replica identity is `FULL`, and so need not be unique.
    pub logs_whole_rows: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DescribedColumn {
    pub name: String,
    pub type_oid: Oid,
    pub type_modifier: i32,
}

#[derive(Debug)]
pub enum Edit<'a> {
    Insert(Oid, Tuple<'a>),
    /// The old row, or its key, comes first. It is left out if the key is all that would be sent, and is the same.
    Update(Oid, Option<Tuple<'a>>, Tuple<'a>),
    Delete(Oid, Tuple<'a>),
    Truncate(Vec<Oid>),
    /// An insert, an update or a delete that was too large to be read.
    Oversized(Oid),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Datum<'a> {
    Null,
    /// A TOASTed value that an update has left as it was.
    Unchanged,
    Text(&'a [u8]),
    /// As the source stores it. Only the physical WAL has these.
    Stored(&'a [u8]),
    /// In the protocol's binary format. Only copies have these.
    Binary(&'a [u8]),
}

pub type Row<'a> = SmallVec<[Datum<'a>; 16]>;

/// A row's bytes, known to be well formed.
#[derive(Clone, Copy, Debug)]
pub struct Tuple<'a>(&'a [u8]);

impl<'a> Tuple<'a> {
    pub fn row(self) -> Row<'a> {
        let mut row = Row::new();
        Reader(Cursor(self.0)).datums(|datum| row.push(datum)).expect("it was read once before");
        row
    }
}

/// A kind of change that the sender does not have.
const OVERSIZED: u8 = b'!';

/// What takes the place of a message that is too large to be read, given as much of it as has arrived. `None` if that
/// is too little to say which table it is about.
pub fn stand_in_for_oversized(beginning: &[u8]) -> Option<Vec<u8>> {
    const KIND: usize = 25;
    // The kind is followed by the table's oid, and within a stream first by the subtransaction's id.
    let mut stand_in = beginning.get(..KIND + 9)?.to_vec();
    if matches!(stand_in[KIND], b'I' | b'U' | b'D') {
        stand_in[KIND] = OVERSIZED;
    }
    Some(stand_in)
}

#[derive(Default)]
pub struct Parser {
    is_in_stream: bool,
    /// Of the transaction that last began whole.
    has_origin: bool,
}

impl Parser {
    /// `bytes` is the body of one CopyData message.
    pub fn parse<'a>(&mut self, bytes: &'a [u8]) -> Result<Message<'a>, Malformed> {
        let mut reader = Reader(Cursor(bytes));
        let lsn = match reader.0.byte()? {
            b'k' => return Ok(Message::Keepalive(reader.lsn()?)),
            b'w' => reader.lsn()?,
            _ => return Err(Malformed("unknown kind of replication message")),
        };
        let sent_at = reader.skip::<8>()?.0.array().map(u64::from_be_bytes)?;
        Ok(match reader.0.byte()? {
            b'B' => {
                self.has_origin = false;
                let commit_start = reader.lsn()?;
                Message::Begin(reader.skip::<8>()?.u32()?, commit_start)
            }
            b'C' => Message::Commit(reader.commit(sent_at, self.has_origin)?),
            b'S' => {
                self.is_in_stream = true;
                Message::StreamStart(reader.u32()?, lsn)
            }
            b'E' => {
                self.is_in_stream = false;
                Message::StreamStop
            }
            // Its origin is mentioned only if its first change had that.
            b'c' => Message::StreamCommit(reader.u32()?, reader.commit(sent_at, true)?),
            b'A' => Message::StreamAbort(reader.u32()?, reader.u32()?),
            b'O' => {
                self.has_origin = true;
                Message::Remark
            }
            b'Y' | b'M' => Message::Remark,
            tag => {
                let subxid = self.is_in_stream.then(|| reader.u32()).transpose()?;
                match tag {
                    b'R' => Message::Relation(reader.description()?),
                    _ => Message::Change(subxid, lsn, reader.edit(tag)?),
                }
            }
        })
    }
}

/// The values in the body of a DataRow message.
pub fn data_row(bytes: &[u8]) -> Result<Row<'_>, Malformed> {
    let mut reader = Reader(Cursor(bytes));
    let datum = |reader: &mut Reader<'_>| reader.u32().map(|length| Some(length).filter(|&it| it != u32::MAX));
    (0..reader.u16()?)
        .map(|_| datum(&mut reader)?.map_or(Ok(Datum::Null), |length| reader.bytes(length).map(Datum::Text)))
        .collect()
}

struct Reader<'a>(Cursor<'a>);

impl<'a> Reader<'a> {
    fn commit(&mut self, sent_at: u64, may_have_origin: bool) -> Result<CommitRecord, Malformed> {
        let _flags = self.0.byte()?;
        let (start, end, time) = (self.lsn()?, self.lsn()?, self.0.array().map(u64::from_be_bytes)?);
        Ok(CommitRecord::from_pgoutput(start, end, time, sent_at, may_have_origin))
    }

    fn description(&mut self) -> Result<Description, Malformed> {
        let (oid, _schema, _table, logs_whole_rows) = (self.u32()?, self.name()?, self.name()?, self.0.byte()? == b'f');
        let mut description = Description { oid, columns: Vec::new(), identity: Vec::new(), logs_whole_rows };
        for index in 0..usize::from(self.u16()?) {
            description.identity.extend((self.0.byte()? & 1 == 1).then_some(index));
            let (name, type_oid, type_modifier) = (self.name()?, self.u32()?, self.u32()? as i32);
            description.columns.push(DescribedColumn { name, type_oid, type_modifier });
        }
        Ok(description)
    }

    fn edit(&mut self, tag: u8) -> Result<Edit<'a>, Malformed> {
        if tag == b'T' {
            let (count, _options) = (self.u32()?, self.0.byte()?);
            return (0..count).map(|_| self.u32()).collect::<Result<_, _>>().map(Edit::Truncate);
        }
        let oid = self.u32()?;
        if tag == OVERSIZED {
            return Ok(Edit::Oversized(oid));
        }
        match (tag, self.0.byte()?, self.tuple()?) {
            (b'I', b'N', new) => Ok(Edit::Insert(oid, new)),
            (b'U', b'N', new) => Ok(Edit::Update(oid, None, new)),
            (b'U', b'K' | b'O', old) => Ok(Edit::Update(oid, Some(old), self.skip::<1>()?.tuple()?)),
            (b'D', b'K' | b'O', old) => Ok(Edit::Delete(oid, old)),
            _ => Err(Malformed("unknown kind of change")),
        }
    }

    fn tuple(&mut self) -> Result<Tuple<'a>, Malformed> {
        let rest = self.0.0;
        self.datums(drop)?;
        Ok(Tuple(&rest[..rest.len() - self.0.0.len()]))
    }

    fn datums(&mut self, mut visit: impl FnMut(Datum<'a>)) -> Result<(), Malformed> {
        for _ in 0..self.u16()? {
            visit(match self.0.byte()? {
                b'n' => Datum::Null,
                b'u' => Datum::Unchanged,
                b't' => Datum::Text(self.u32().and_then(|length| self.bytes(length))?),
                _ => return Err(Malformed("unknown kind of value")),
            });
        }
        Ok(())
    }

    /// One that is not UTF-8 comes out as another, as if it had been renamed for a while.
    fn name(&mut self) -> Result<String, Malformed> {
        let name = std::ffi::CStr::from_bytes_until_nul(self.0.0).map_err(|_| Malformed("a name does not end"))?;
        self.0.0 = &self.0.0[name.count_bytes() + 1..];
        Ok(name.to_string_lossy().into())
    }

    fn bytes(&mut self, length: u32) -> Result<&'a [u8], Malformed> {
        self.0.0.split_off(..length as usize).ok_or(Malformed("a value is longer than its message"))
    }

    fn skip<const BYTES: usize>(&mut self) -> Result<&mut Self, Malformed> {
        self.0.array::<BYTES>().map(|_| self)
    }

    fn u16(&mut self) -> Result<u16, Malformed> {
        self.0.array().map(u16::from_be_bytes)
    }

    fn u32(&mut self) -> Result<u32, Malformed> {
        self.0.array().map(u32::from_be_bytes)
    }

    fn lsn(&mut self) -> Result<Lsn, Malformed> {
        self.0.array().map(u64::from_be_bytes).map(Lsn)
    }
}
