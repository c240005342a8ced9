//! Watches the URL's other hosts for a promotion. Our own host may have vanished without closing its connections, or may
//! go on as if nothing had happened. If it is a standby, it may go on following the old primary, so the next session waits
//! until it has come to the new timeline.
//!
//! Each is asked four times a second, and at once for a client's wait: the LSN may be the new primary's.

use std::collections::BTreeMap;
use std::convert::Infallible;

use freshet_net::sql_client::Server;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::hosts::{self, ANSWER_TIMEOUT, Host, SLOW_LOGIN_TIMEOUT, WATCH_PERIOD};
use crate::{Interruption, Result, Source};

#[derive(Default)]
pub(crate) struct PromotionWatch {
    /// Each host that answers had not been promoted at some moment after this. `None` until it has first answered.
    unpromoted_at: watch::Sender<BTreeMap<String, Option<Instant>>>,
    /// Somebody waits for that to move.
    look_wanted: watch::Sender<()>,
}

impl PromotionWatch {
    /// Returns once each host has said, after this call, that it has not been promoted, or has failed to answer.
    pub async fn rule_out(&self) {
        let (asked, mut answers) = (Some(Instant::now()), self.unpromoted_at.subscribe());
        self.look_wanted.send_replace(());
        let _ = answers.wait_for(|answers| answers.values().all(|&at| at >= asked)).await;
    }

    /// Ends once another host is the primary of a later timeline than `ours`. The hosts are awaited from this call on.
    pub fn run(&self, source: &Source, ours: u32) -> impl Future<Output = Result<Infallible>> {
        let others = hosts::others(&source.server);
        self.unpromoted_at.send_replace(others.iter().map(|other| (other.to_string(), None)).collect());
        async move {
            let mut watches: FuturesUnordered<_> = others.into_iter().map(|it| self.watch(source, it, ours)).collect();
            let give_up_the_silent = async {
                sleep(ANSWER_TIMEOUT).await;
                self.unpromoted_at.send_modify(|answers| answers.retain(|_, at| at.is_some()));
                std::future::pending().await
            };
            tokio::select! {
                Some(promoted) = watches.next() => Err(Interruption::Reconnect(format!("{promoted} has been promoted"))),
                never = give_up_the_silent => never,
            }
        }
    }

    async fn watch(&self, source: &Source, other: Server, ours: u32) -> Server {
        let (mut kept, mut wanted) = (None, self.look_wanted.subscribe());
        loop {
            wanted.mark_unchanged();
            let asked = Instant::now();
            let answer = match kept.take() {
                Some(mut sql) => Host::ask(&mut sql, "").await.map(|host| (host, sql)),
                None => Host::visit(&other, "", SLOW_LOGIN_TIMEOUT).await,
            };
            match answer.inspect(|(host, _)| host.note_role(&other, &source.seen)) {
                Ok((host, _)) if host.timeline > Some(ours) => {
                    source.seen.note_timeline(host.timeline);
                    return other;
                }
                Ok((_, sql)) => {
                    kept = Some(sql);
                    self.unpromoted_at.send_modify(|answers| answers.extend([(other.to_string(), Some(asked))]));
                    let _ = timeout(WATCH_PERIOD, wanted.changed()).await;
                }
                Err(_) => {
                    self.unpromoted_at.send_if_modified(|answers| answers.remove(&other.to_string()).is_some());
                    sleep(WATCH_PERIOD).await;
                }
            }
        }
    }
}
