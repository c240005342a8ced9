//! The translator of one session, with all that it takes its answers from and gives its frames to.

use freshet_translate::Translator;

use super::table_copies::TableCopies;
use super::{Outlet, Session};
use crate::Result;
use crate::catalog::poller::Mailbox;

/// What the [loop](super::streaming) and its [feed](super::feed) both work on.
pub(super) struct Translation<'a> {
    pub session: &'a Session,
    pub copies: TableCopies<'a>,
    pub translator: Translator,
    pub outlet: Outlet,
    pub mailbox: &'a Mailbox,
}

impl Translation<'_> {
    /// Sends the frame if it is full. Call this after every step of the translator.
    pub async fn send_if_full(&mut self) -> Result<()> {
        let Translation { session, translator, outlet, .. } = self;
        let (has_spilled, is_full) = (session.status.budget.spill.check()?, translator.log.is_frame_full());
        if has_spilled || is_full {
            session.status.jobs.look(translator, &mut outlet.sql).await?;
        }
        if is_full {
            outlet.send(&mut translator.log).await?;
        }
        Ok(())
    }

    /// Waits for the next reading or glance, and gives it to the translator.
    pub async fn await_reading(&mut self) -> Result<()> {
        let Translation { translator, outlet, mailbox, .. } = self;
        mailbox.wanted.notify_one();
        outlet.send_unless_empty(&mut translator.log).await?;
        outlet.meanwhile(&mut translator.log, mailbox.filled.notified()).await?;
        self.learn_catalog();
        Ok(())
    }

    /// Gives the translator all that the mailbox has.
    pub fn learn_catalog(&mut self) {
        let before = self.translator.readings.latest.number;
        let mut readings = self.mailbox.readings.lock();
        let flushed = readings.latest.flushed;
        readings.latest.flushed = self.mailbox.receipts.grant(flushed);
        self.translator.learn_catalog(&mut readings);
        // The same reading may be granted more later.
        readings.latest.flushed = flushed;
        drop(readings);
        if self.translator.is_following_catalog() && self.translator.readings.latest.number > before {
            self.mailbox.changed.notify_one();
        }
    }
}
