//! What two decoders of one slot ask each other. Neither is ever told to lead: whoever holds the slot is active.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_net::peer::{self, Broken, Link, Message, PartnerReply, PartnerRequest, Request, SILENCE_MAX};
use freshet_stream::{StreamStart, lanes};
use freshet_translate::catalog_patch;
use freshet_types::{Lsn, Tip};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Node;
use super::files::Files;
use crate::walsender::prober::PERIOD;

/// For a question that a living node answers at once.
pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// An emptied decoder cannot take over until it has fetched this much of what its partner retains.
const REFILL_BYTES: u64 = 1 << 30;

pub(super) struct Partner {
    pub address: String,
    pub is_active: bool,
    /// The end of its commit log, if it has a usable stream.
    pub received: Option<Lsn>,
}

impl Node {
    /// `None` if there is none, or it does not answer. The list of decoders may name this one too. One that reads an
    /// earlier timeline than ours is passed over.
    pub(super) async fn ask_partner(&self) -> Option<Partner> {
        let ask = async |address: &String| {
            let request = Request::Partner(PartnerRequest::State);
            let mut link = peer::call(&self.shell.env, address, self.database_id(), request).await.ok()?;
            match link.receiver.receive(ANSWER_TIMEOUT).await.ok()? {
                Message::Partner(PartnerReply::State { is_active: true, timeline: theirs @ Some(_), .. })
                    if theirs < self.timeline() =>
                {
                    None
                }
                Message::Partner(PartnerReply::State { id, is_active, received, .. }) if id != self.id => {
                    Some(Partner { address: address.clone(), is_active, received })
                }
                _ => None,
            }
        };
        let mut answers: FuturesUnordered<_> = self.decoders.iter().map(ask).collect();
        let first = async {
            loop {
                if let Some(partner) = answers.next().await? {
                    return Some(partner);
                }
            }
        };
        timeout(ANSWER_TIMEOUT, first).await.ok()?
    }

    /// An empty stream that starts well back in the partner's, so that it can serve the same replicas.
    pub(super) async fn begin_from(&self, partner: &Partner) -> Result<Files, Broken> {
        let (start, database) = StreamStart::request(&self.shell.env, &partner.address, None).await?;
        let catalog = catalog_patch::unpack_whole(&start.catalog).map_err(|why| Broken::Peer(why.to_string()))?;
        Ok(Files::create(&self.shell, database, &start.point, (start.catalog_at, Arc::new(catalog)))?)
    }

    pub(super) async fn answer_partner(&self, request: PartnerRequest, link: &mut Link) -> Result<(), Broken> {
        let unusable = || Broken::Peer("it is filling itself".into());
        let reply = match request {
            PartnerRequest::State if self.is_opening.load(Relaxed) => {
                return Err(Broken::Peer("it is starting".into()));
            }
            PartnerRequest::State => {
                let received = self.usable.lock().as_ref().map(|&(end, _)| end);
                PartnerReply::State {
                    id: self.id,
                    is_active: self.status.slot.is_held(),
                    received,
                    timeline: self.timeline(),
                }
            }
            PartnerRequest::Start => {
                let point = self.shell.stream()?.point_within(REFILL_BYTES, u64::MAX);
                let usable = self.usable.lock().clone().filter(|&(end, _)| point.applied <= end);
                let (catalog_at, catalog) = usable.ok_or_else(unusable)?;
                let catalog = catalog_patch::pack_whole(&catalog).into();
                return StreamStart { point, catalog_at, catalog }.send(link).await;
            }
            PartnerRequest::Checkpoints { held } => return self.send_checkpoints(held, link).await,
            PartnerRequest::Fetch { after } => return self.send_frames(after, &self.synced, link).await,
            PartnerRequest::Follow { after } => {
                let stream = self.shell.stream()?;
                let unfit = async {
                    while self.status.slot.is_held() {
                        if self.has_gone_on_without(&stream, after) {
                            return Broken::Forked;
                        }
                        sleep(PERIOD).await;
                    }
                    Broken::Peer("it is no longer sure that it holds the slot".into())
                };
                let ended = tokio::select! {
                    ended = self.send_frames(after, &self.written, link) => ended,
                    broken = unfit => Err(broken),
                };
                self.acknowledged.send_replace(None);
                return ended;
            }
        };
        link.sender.send(&Message::Partner(reply)).await
    }

    /// A commit lane that goes as far as `end`, and does not wait for frames to be released. Each side says how far it has synced
    /// them. The partner's word counts only once its tip has proved to be of our log.
    async fn send_frames(&self, after: Tip, end: &watch::Sender<Lsn>, link: &mut Link) -> Result<(), Broken> {
        let stream = self.shell.stream()?;
        let count = |bytes| stream.count(|totals| totals.sent_bytes += bytes);
        let is_ours = AtomicBool::new(false);
        let sending = async {
            lanes::await_tip(after, self.synced.subscribe(), |tip| stream.compare(tip), &mut link.sender).await?;
            is_ours.store(true, Relaxed);
            lanes::send_log(
                stream.read_commits(after.lsn)?,
                end.subscribe(),
                Some(self.synced.subscribe()),
                &mut link.sender,
                Ok,
                |_| Vec::new(),
                count,
            )
            .await
        };
        let hearing = async {
            loop {
                match link.receiver.receive(SILENCE_MAX).await? {
                    Message::Position(synced) if is_ours.load(Relaxed) => {
                        stream.note_second_copy(synced);
                        self.acknowledged.send_replace(Some(synced));
                    }
                    Message::Position(_) => {}
                    other => return Err(Broken::unexpected(&other)),
                }
            }
        };
        tokio::select! {
            biased;
            () = stream.failed() => Err(Broken::Peer("it is stopping, or filling itself again".into())),
            ended = hearing => ended,
            ended = sending => {
                if let Err(Broken::Local(fault)) = ended {
                    stream.fail(fault);
                    return Err(Broken::Peer("its files have failed".into()));
                }
                ended
            }
        }
    }
}
