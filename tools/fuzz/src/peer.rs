//! What another node sends. Each message that decodes is given to a stream, as the lanes would.

use freshet_env::sim::World;
use freshet_net::peer::{Broken, Holdings, Link, Message, Refusal, Request, SILENCE_MAX};
use freshet_stream::Stream;
use freshet_stream::lanes::continuing;
use freshet_types::{Lsn, Tip};
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

use crate::Target;
use crate::files::{checkpoint, feed, new_stream};
use crate::frames::{XID, story};

pub const PEER: Target = Target { name: "peer", samples, start: || Box::new(listen) };

fn samples() -> Vec<Vec<u8>> {
    let (commits, chunks) = story();
    let lanes = (chunks.into_iter().map(|frame| Message::Chunk { xid: XID, frame }))
        .chain(commits.into_iter().map(Message::Frame));
    let holdings = Holdings { whole: Lsn::FIRST, known: Lsn::FIRST, held: [(XID, XID.0)].into() };
    let requests = [
        Request::Spools { holdings, tip: Tip::default() },
        Request::Commits { after: Lsn::FIRST, tip: Tip::default(), follower: "replica:1".into() },
        Request::BaseBackup,
        Request::Watch { follower: "replica:1".into(), tip: Default::default() },
    ];
    let hellos = requests.map(|request| Message::Hello { database: None, request });
    let others = [Message::Piece("piece".into()), Message::Ping, Message::Refused(Refusal::TooOld("why".into()))];
    vec![encoded(lanes.chain(hellos)), encoded(others)]
}

fn encoded(messages: impl IntoIterator<Item = Message>) -> Vec<u8> {
    World::run(0, async |_| {
        let ((near, mut far), mut bytes) = (duplex(1 << 20), Vec::new());
        let mut link = Link::new(Box::new(near));
        for message in messages {
            link.sender.send(&message).await.unwrap();
        }
        drop(link);
        far.read_to_end(&mut bytes).await.unwrap();
        bytes
    })
}

fn listen(input: &[u8]) {
    World::run(0, async |world| {
        let (near, mut far) = duplex(input.len() + 1);
        far.write_all(input).await.unwrap();
        drop(far);
        let (mut link, stream) = (Link::new(Box::new(near)), new_stream(&world.machine("node").env()));
        while link.receiver.receive(SILENCE_MAX).await.and_then(|message| take(&stream, message)).is_ok() {}
        let _ = checkpoint(&stream);
    });
}

fn take(stream: &Stream, message: Message) -> Result<(), Broken> {
    match message {
        Message::Frame(frame) => stream.append_commits(&[continuing(stream.received(), frame)?])?,
        Message::Chunk { xid, frame } => {
            stream.spool(xid).map_or(Ok(()), |spool| stream.append_chunk(&spool, frame))?
        }
        Message::Hello { request: Request::Spools { holdings, .. }, .. } => feed(stream, holdings)?,
        Message::Hello { request: Request::Commits { after, .. }, .. } => _ = stream.read_commits(after)?,
        Message::Manifest(manifest) => _ = manifest.total_bytes(),
        _ => {}
    }
    Ok(())
}
