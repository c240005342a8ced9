//! A follower whose disk is full writes nothing, and so would never come to the abort that frees it. So it reads on in
//! its upstream's log, keeps none of that, and discards the spool of each open transaction that it sees abort.
//!
//! The spool table then takes the transaction to have ended, so the rest of its chunks are never written either.
//!
//! It heeds rollbacks to savepoints too, which a decoder finds in the log and others on the bulk lane. A cut voids all that lies
//! between a spool's end and itself, so it can be appended at once. That takes a few bytes of the reserve.

use std::collections::BTreeSet;

use freshet_net::peer::{Broken, Holdings, Link, Message, Request, STALE_AFTER, dial};
use freshet_types::{Fault, Located, Lsn, Record, Tip, Xid};
use tracing::{debug, info};

use super::pieces::Joiner;
use super::{keep_listening, receive_frames};
use crate::Stream;

/// Reads until each transaction that is open here has ended. `request` asks for the log after a position, which is the end
/// of the commit log, or `spooled` if the spools may lack a cut before that. `on_abort` hears of each
/// abort, and where its record ends.
pub async fn look_ahead(
    stream: &Stream,
    address: &str,
    spooled: Lsn,
    request: impl Fn(Lsn, Tip) -> Request,
    on_abort: impl Fn(Xid, Lsn) -> Result<(), Fault>,
) -> Result<(), Broken> {
    let (received, mut open) = stream.open_here();
    let mut position = received.min(spooled);
    if open.is_empty() {
        return Ok(());
    }
    let (env, request) = (&stream.0.env, request(position, stream.tip()));
    let (Link { mut sender, mut receiver, .. }, _) = dial(env, address, Some(stream.database()), request).await?;
    let reading = async {
        while !open.is_empty() {
            for frame in receive_frames(&mut receiver, position, drop).await? {
                for located in frame.records().map_err(Fault::from)? {
                    stream.cut_ahead(&located)?;
                    for xid in take_aborted(&mut open, &located) {
                        info!(%xid, "discarding the spool of a transaction that has aborted, to make room");
                        on_abort(xid, located.end())?;
                        stream.spool_table().abort(xid);
                    }
                }
                position = frame.end;
            }
        }
        Ok(())
    };
    tokio::select! {
        biased;
        ended = reading => ended,
        Err(broken) = keep_listening(&mut sender) => Err(broken),
    }
}

/// Reads on in the upstream's spools of the transactions that are unfinished here, until the link breaks.
pub async fn look_for_cuts(stream: &Stream, address: &str) -> Result<(), Broken> {
    let holdings = Holdings { known: Lsn::MAX, ..stream.holdings() };
    if holdings.held.is_empty() {
        return Ok(());
    }
    let request = Request::Spools { holdings, tip: stream.tip() };
    let (mut link, _) = dial(&stream.0.env, address, Some(stream.database()), request).await?;
    let mut pieces = Joiner::default();
    loop {
        match link.receiver.receive(2 * STALE_AFTER).await? {
            Message::Interruption => pieces.on_interruption()?,
            Message::Piece(piece) => {
                pieces.on_piece(&piece)?;
                link.sender.send(&Message::Receipt(None)).await?;
            }
            Message::Chunk { frame, .. } => {
                let frame = pieces.on_chunk(frame);
                if frame.end > Lsn::ZERO {
                    frame.records().map_err(Fault::from)?.iter().try_for_each(|located| stream.cut_ahead(located))?;
                }
                link.sender.send(&Message::Receipt(None)).await?;
            }
            Message::Ping => link.sender.send(&Message::Ping).await?,
            other => return Err(Broken::unexpected(&other)),
        }
    }
}

impl Stream {
    /// If the record is a cut that voids some of what a spool holds, appends it there.
    fn cut_ahead(&self, located: &Located) -> Result<(), Fault> {
        let Record::Cut { xid, from, .. } = located.record else { return Ok(()) };
        let Some(spool) = self.spool_table().unfinished(xid.0).find(|spool| spool.xid() == xid).cloned() else {
            return Ok(());
        };
        let held = spool.progress().through;
        if held <= from || located.start < held {
            return Ok(());
        }
        debug!(%xid, "cutting a spool at a savepoint that has been rolled back, to make room");
        self.append_to_spool(&spool, || spool.append_records(std::slice::from_ref(located)))
            .or_else(Fault::unless_full_disk)
    }

    pub fn has_open_spools(&self) -> bool {
        !self.open_here().1.is_empty()
    }

    /// For a stream whose open transactions no upstream will finish. Were one to, the commit of such a transaction would be out of place.
    pub fn discard_open_spools(&self) {
        info!("discarding the spools of open transactions, which no upstream will finish, to make room");
        self.open_here().1.into_iter().for_each(|xid| self.spool_table().abort(xid));
    }

    /// With the end of the commit log. One whose `Begin` is still to come is left out, since it would be listed again.
    fn open_here(&self) -> (Lsn, BTreeSet<Xid>) {
        let table = self.spool_table();
        (table.received, table.open.range(..Xid(table.received)).map(|(&xid, _)| xid).collect())
    }
}

/// One that commits leaves `open` too, since the records after its commit rule it out.
fn take_aborted(open: &mut BTreeSet<Xid>, located: &Located) -> Vec<Xid> {
    match located.record {
        Record::StreamCommit { xid, .. } => {
            open.remove(&xid);
            Vec::new()
        }
        Record::StreamAbort { xid } => Vec::from_iter(open.take(&xid)),
        _ => open.extract_if(.., |&xid| located.rules_out(xid)).collect(),
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::Progress;

    use super::*;

    #[test]
    fn only_what_has_not_committed_is_taken_for_aborted() {
        let [committed, aborted, forgotten, running] = [1, 2, 3, 4].map(|start| Xid(Lsn(start)));
        let mut open = BTreeSet::from([committed, aborted, forgotten, running]);
        let mut read = |record| take_aborted(&mut open, &Located { start: Lsn(100), record });
        assert_eq!(read(Record::StreamCommit { xid: committed, last: Progress::none(committed), source: None }), []);
        assert_eq!(read(Record::StreamAbort { xid: aborted }), [aborted]);
        assert_eq!(read(Record::Running { open: vec![(running, Progress::none(running))] }), [forgotten]);
    }
}
