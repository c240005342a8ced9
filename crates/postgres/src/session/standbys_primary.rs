//! Holds the primary of a followed standby against what replicas show.
//!
//! Only a primary can vouch for a history. A standby runs on when its primary is restored, and goes
//! on showing the lost commits. While the standby [replays that primary's present
//! WAL](crate::walsender::standby_lag) the two have one history, and nothing here need run.
//!
//! Invariant: a primary that is away, or that the URL does not name, leaves its [`Standing`] as it was.

use std::time::Duration;

use freshet_translate::lineage::Lineage;
use tokio::time::timeout;

use super::{SessionStatus, Shown};
use crate::connection::hosts;
use crate::history::Impression;
use crate::history::last_commit::has_restarted_since;
use crate::{Interruption, Source};

/// A primary that takes longer to be found counts as away.
const SEARCH_MAX: Duration = Duration::from_secs(2);
const INQUIRY_MAX: Duration = Duration::from_secs(10);

/// What is known of the primary of the standby that is followed.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Standing {
    /// Nothing speaks against it, or no standby is followed.
    #[default]
    Sound,
    /// It has restarted, and may have been restored. The decoder does not vouch.
    Unproved,
    /// It has lost what replicas show. The stream is withdrawn, and no session follows its standby.
    Lost,
}

/// Why a session ends, or does not begin, while the primary's standing is [`Standing::Lost`].
pub(super) fn refusal() -> Interruption {
    Interruption::Reconnect(
        "it is a standby whose primary has lost commits that replicas show; \
         to keep those, promote the standby, and else make it anew from the primary"
            .into(),
    )
}

/// Brings [`SessionStatus::primary`] up to date, if a primary in the URL answers, and returns it.
pub(crate) async fn judge(source: &Source, status: &SessionStatus, shown: &Shown) -> Standing {
    let names_both = source.server.wants_standby() && source.server.hosts().len() > 1;
    let found = match shown.lineage.as_ref().filter(|_| names_both) {
        Some(lineage) => inquire(source, status, shown, lineage).await,
        None => Some(Standing::Sound),
    };
    if let Some(standing) = found {
        status.primary.send_replace(standing);
    }
    *status.primary.borrow()
}

async fn inquire(source: &Source, status: &SessionStatus, shown: &Shown, lineage: &Lineage) -> Option<Standing> {
    let server = timeout(SEARCH_MAX, hosts::the_primary(&source.server)).await.ok()?.ok()?;
    let primary = Source { server, ..source.clone() };
    let (_, start, _, impression) =
        timeout(INQUIRY_MAX, status.judge.look(&primary, shown, lineage)).await.ok()?.ok()??;
    Some(match impression {
        Impression::Continues => Standing::Sound,
        Impression::Broken(loss) => {
            status.withdraw(shown.tip, loss);
            Standing::Lost
        }
        _ if *status.primary.borrow() == Standing::Lost => Standing::Lost,
        _ if has_restarted_since(&start, shown.position, lineage) => Standing::Unproved,
        // A primary soon recycles the WAL that a delayed standby is replaying, and then proves nothing.
        _ => Standing::Sound,
    })
}
