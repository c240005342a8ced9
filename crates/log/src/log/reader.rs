//! Follows a log while it is written and trimmed. A reader holds nothing back: one that falls behind
//! the log's start is told so.

use freshet_types::{Fault, Frame, Lsn};

use super::LogHandle;
use super::format::{Segment, SegmentId, segment_path};
use super::handle::Shared;
use super::scanner::{Scanner, SegmentFile};

#[derive(Debug, PartialEq, Eq)]
pub enum Next {
    Frame(Frame),
    /// There is no further frame yet, or it ends too late.
    CaughtUp,
    /// The next frame is gone for good.
    Trimmed,
}

pub struct LogReader {
    log: LogHandle,
    after: Lsn,
    scanner: Option<Scanner>,
    truncations: u64,
}

impl LogHandle {
    /// Reads the frames that end after `after`, which may lie inside a frame or past the end. `None`
    /// if some of them are trimmed.
    pub fn reader(&self, after: Lsn) -> Result<Option<LogReader>, Fault> {
        Ok((after >= self.start()).then(|| LogReader { log: self.clone(), after, scanner: None, truncations: 0 }))
    }
}

impl LogReader {
    /// The next frame, if it ends at or before `through`. The first may start before the position
    /// that the reader was made for.
    pub fn next(&mut self, through: Lsn) -> Result<Next, Fault> {
        let (segment, end) = {
            let state = self.log.0.state.lock();
            if std::mem::replace(&mut self.truncations, state.truncations) != state.truncations {
                self.scanner = None;
            }
            (state.segment_after(self.after), state.end)
        };
        let Some(segment) = segment else {
            self.scanner = None;
            return Ok(Next::Trimmed);
        };
        if self.after >= end.min(through) {
            return Ok(Next::CaughtUp);
        }
        match self.read(segment, through) {
            // The file may have been removed or recycled meanwhile. That can only fail a read: a
            // frame that passes its checksum was written for this very place.
            Err(_) if self.log.start() > segment.start => Ok(Next::Trimmed),
            Err(_) if self.log.0.state.lock().truncations != self.truncations => self.next(through),
            next => next,
        }
    }

    fn read(&mut self, segment: Segment, through: Lsn) -> Result<Next, Fault> {
        let scanner = match &mut self.scanner {
            Some(scanner) if scanner.id.start == segment.start => scanner,
            other => other.insert(open(&self.log.0, segment)?),
        };
        scanner.limit = segment.bytes;
        loop {
            let header = scanner.peek()?;
            if header.end <= self.after {
                scanner.skip(&header);
            } else if header.end > through {
                return Ok(Next::CaughtUp);
            } else {
                let frame = scanner.take(&header)?;
                self.after = frame.end;
                return Ok(Next::Frame(frame));
            }
        }
    }
}

pub(super) fn open(log: &Shared, segment: Segment) -> Result<Scanner, Fault> {
    let file = SegmentFile::open(&log.env, segment_path(&log.dir, segment.start))?;
    let id = SegmentId { salt: log.salt, start: segment.start };
    file.check_header(id)?;
    Ok(Scanner::new(file, id, segment.bytes))
}
