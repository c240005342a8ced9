//! A frame on its way to the [`Sorter`](crate::Sorter), with the work done that needs no order.
//! Whoever has threads to spare does that on those, since the sorter's own also waits for the disk.

use freshet_types::{Frame, FrameBuilder, Located, Lsn, Malformed};

/// Fewer commits compress better together with those of the next frames.
const OWN_FRAME_BYTES_MIN: u64 = 64 << 10;

/// A frame's records.
pub struct OpenedFrame {
    pub records: Vec<Located>,
    pub start: Lsn,
    pub end: Lsn,
    /// What the records take in a frame.
    pub payload_bytes: usize,
    /// The commit log's frame of the same positions, compressed.
    pub(crate) commits: Option<Frame>,
}

impl OpenedFrame {
    /// Decodes the frame's records.
    pub fn of(frame: &Frame) -> Result<OpenedFrame, Malformed> {
        let (start, end) = (frame.start, frame.end);
        Ok(OpenedFrame { records: frame.records()?, start, end, payload_bytes: frame.payload.len(), commits: None })
    }

    /// For a frame of another node's commit log, which goes into ours as it is.
    pub fn of_commit_log(frame: Frame) -> Result<OpenedFrame, Malformed> {
        let opened = OpenedFrame::of(&frame)?;
        match opened.records.iter().all(|located| located.record.spool().is_none()) {
            true => Ok(OpenedFrame { commits: Some(frame), ..opened }),
            false => Err(Malformed("a commit log has a record of a spool")),
        }
    }

    /// Whether a frame is large enough that [`OpenedFrame::compressing`] may have work to do.
    pub fn is_worth_compressing(frame: &Frame) -> bool {
        frame.payload.len() as u64 >= OWN_FRAME_BYTES_MIN
    }

    /// As [`OpenedFrame::of`], and makes the commit log's frame too, if there are enough commits.
    pub fn compressing(frame: &Frame) -> Result<OpenedFrame, Malformed> {
        let mut opened = OpenedFrame::of(frame)?;
        let commits = opened.records.iter().filter(|located| located.record.spool().is_none());
        if commits.clone().map(|located| located.record.span()).sum::<u64>() < OWN_FRAME_BYTES_MIN {
            return Ok(opened);
        }
        let plain = if commits.clone().count() == opened.records.len() {
            frame.clone()
        } else {
            let mut building = FrameBuilder::new(frame.start);
            commits.for_each(|located| building.place(located));
            building.finish_at(frame.end)
        };
        opened.commits = Some(plain.compressed());
        Ok(opened)
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::{Checksum, Record, Xid};

    use super::*;

    #[test]
    fn the_commit_logs_frame_has_the_same_positions_and_no_record_of_a_spool() {
        let commit = Record::Commit { changes: vec![7; 40 << 10].into(), source: None };
        let cut = Record::Cut { xid: Xid(Lsn::FIRST), from: Lsn::FIRST, checksum: Checksum(0) };
        for (records, kept) in [
            (vec![&commit, &commit], Some(vec![0, 1])),
            (vec![&cut, &commit, &cut, &commit, &cut], Some(vec![1, 3])),
            (vec![&commit, &cut], None),
        ] {
            let mut building = FrameBuilder::new(Lsn::FIRST);
            records.into_iter().for_each(|record| _ = building.append(record));
            let frame = building.finish();
            let OpenedFrame { records, commits, .. } = OpenedFrame::compressing(&frame).unwrap();
            let kept = kept.map(|kept| Vec::from_iter(kept.into_iter().map(|index| records[index].clone())));
            assert_eq!(commits.as_ref().map(|it| it.records().unwrap()), kept);
            assert!(commits.is_none_or(|it| (it.start, it.end) == (frame.start, frame.end) && it.payload.len() < 1000));
        }
    }
}
