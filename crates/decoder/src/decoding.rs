//! Reads the committed log from one voter after another, and has it sorted.
//!
//! Invariant: a commit is released only once it, every earlier commit and all their spools are written
//! here. None waits for a sync: the voters have it, and give it again after a crash. Chunks are offered at once, since
//! they show nothing by themselves.

use freshet_net::peer::{Broken, Link, Message, PING_INTERVAL, Request, STALE_AFTER, WalReader, dial};
use freshet_stream::Stream;
use freshet_stream::lanes::{look_ahead, receive_frames};
use freshet_types::{DatabaseId, Fault, Lsn, Record, RecoveryPoint};
use tokio::time::Instant;
use tracing::info;

use crate::shell::Shell;
use crate::sorter::Sorter;
use crate::voters::Voters;

/// The leader lets large writers run only so far ahead of our reports, so make one at least this often.
const REPORT_BYTES: u64 = 512 << 10;

/// The first place in a voter's oldest log at which all open transactions are known.
pub(crate) async fn find_start(shell: &Shell, voters: &Voters) -> Result<(DatabaseId, RecoveryPoint), Broken> {
    let (index, known) = (voters.choose().await?, *voters.database.lock());
    let finding = async {
        let (mut link, database) = dial(&shell.env, &voters.addresses[index], known, Request::Wal(None)).await?;
        Ok((database, read_start(&mut link).await?))
    };
    let found = tokio::select! {
        biased;
        found = finding => found,
        () = voters.superseded(index) => return Err(Broken::Peer("turning to another voter".into())),
    };
    found.map_err(|broken: Broken| {
        voters.on_link_broken(index, &broken, Lsn::MAX);
        Broken::Peer(waiting_for(voters, index, &broken))
    })
}

async fn read_start(link: &mut Link) -> Result<RecoveryPoint, Broken> {
    let history = match link.receiver.receive(STALE_AFTER).await? {
        Message::History(history) => history,
        other => return Err(Broken::unexpected(&other)),
    };
    loop {
        let frame = match link.receiver.receive(STALE_AFTER).await? {
            Message::Frame(frame) => frame,
            Message::Trace(_) => continue,
            Message::Ping => {
                link.sender.send(&Message::Ping).await?;
                continue;
            }
            other => return Err(Broken::unexpected(&other)),
        };
        for located in frame.records().map_err(Fault::from)? {
            let (applied, mut unfinished) = match &located.record {
                Record::Running { open } => (located.end(), open.clone()),
                // From before the record, so that replicas which stand there can be served.
                Record::Term { .. } => (located.start, Vec::new()),
                _ => continue,
            };
            unfinished.sort_by_key(|&(xid, _)| xid);
            return Ok(RecoveryPoint { applied, unfinished, history: history.through(applied) });
        }
    }
}

pub(crate) struct Decoding<'a> {
    pub shell: &'a Shell,
    pub voters: &'a Voters,
    pub stream: &'a Stream,
    pub sorter: &'a mut Sorter,
}

impl Decoding<'_> {
    /// Decodes until no voter's log goes back far enough, and then says so.
    pub async fn run(&mut self) -> Result<String, Fault> {
        let Decoding { shell: Shell { env, trouble, .. }, voters, stream, .. } = *self;
        loop {
            let index = match voters.choose().await {
                Ok(index) => index,
                Err(silence) => {
                    trouble.report(silence.to_string());
                    continue;
                }
            };
            let following = async {
                match env.room.check() {
                    Ok(()) => self.follow(index).await,
                    Err(_) => self.wait_for_room(index).await,
                }
            };
            match following.await {
                Ok(()) if voters.current() == voters.addresses[index] => {}
                Ok(()) => info!("leaving {} for {}", voters.addresses[index], voters.current()),
                Err(Broken::Local(fault)) => return Err(fault),
                Err(broken) if voters.on_link_broken(index, &broken, stream.received()) => {
                    return Ok("no voter's log goes back to where this decoder stands".into());
                }
                Err(broken) => trouble.report(waiting_for(voters, index, &broken)),
            }
        }
    }

    /// Returns once there is room, or another voter is better. A voter's log that has moved on shows here too, and the
    /// refill then makes room.
    async fn wait_for_room(&self, index: usize) -> Result<(), Broken> {
        let Decoding { shell, voters, stream, .. } = *self;
        let request = |after, tip| Request::Wal(Some(WalReader { after, tip }));
        let looking = look_ahead(stream, &voters.addresses[index], self.sorter.position(), request, |_, _| Ok(()));
        tokio::select! {
            biased;
            () = shell.env.room.wait() => Ok(()),
            () = voters.superseded(index) => Ok(()),
            Err(broken) = looking => Err(broken),
        }
    }

    /// Returns once another voter is better. That is noticed only between batches, so none is ever sorted in part.
    async fn follow(&mut self, index: usize) -> Result<(), Broken> {
        let Decoding { shell, voters, stream, .. } = *self;
        let request = Request::Wal(Some(WalReader { after: self.sorter.position(), tip: stream.tip() }));
        let mut superseded = std::pin::pin!(voters.superseded(index));
        let (mut link, _) = tokio::select! {
            biased;
            () = &mut superseded => return Ok(()),
            dialled = dial(&shell.env, &voters.addresses[index], Some(stream.database()), request) => dialled?,
        };
        let (mut reported, mut reported_at) = (self.sorter.position(), Instant::now());
        let expect = |trace| stream.traces().expect(trace, &voters.addresses[index]);
        loop {
            let frames = tokio::select! {
                biased;
                () = &mut superseded => return Ok(()),
                frames = receive_frames(&mut link.receiver, self.sorter.position(), expect) => frames?,
            };
            if let Some(last) = frames.last() {
                voters.on_frames(index, last.end);
                shell.trouble.clear();
            }
            self.sorter.sort(&frames).await?;
            stream.release();

            // A slow disk here holds back the primary's large writers, and not its small ones.
            let taken = self.sorter.taken().max(reported);
            if taken - reported >= REPORT_BYTES || reported_at.elapsed() >= PING_INTERVAL {
                (reported, reported_at) = (taken, Instant::now());
                link.sender.send(&Message::Position(taken)).await?;
            }
        }
    }
}

fn waiting_for(voters: &Voters, index: usize, broken: &Broken) -> String {
    format!("waiting for the primary at {}: {broken}", voters.addresses[index])
}
