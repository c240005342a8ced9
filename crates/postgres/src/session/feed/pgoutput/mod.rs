//! The feed of a logical slot. The source decodes its WAL, and the catalog is polled throughout.
//! What `pgoutput` leaves in doubt, the translator asks, and this finds out with SQL.

mod new_fields;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_translate::pgoutput::{Message, Parser};
use freshet_translate::{Question, Translator};
use freshet_types::Lsn;

use super::{Feed, Opening, Started};
use crate::history::replay;
use crate::session::Session;
use crate::session::new_sender::{self, NewSender, SlotState};
use crate::session::sender_crashes::ServerRun;
use crate::session::translation::Translation;
use crate::walsender::xact_status;
use crate::{Interruption, Result};

struct PgoutputFeed {
    parser: Parser,
    new_sender: NewSender,
}

pub(super) async fn start<'a>(mut opening: Opening<'_>, to: &mut Translation<'a>) -> Result<Started<'a>> {
    let (poller, currency) = opening.start_poller(to).await?;
    let (Opening { mut slot, confirmed, .. }, Session { source, status, .. }) = (opening, to.session);
    let giving_room = status.slot.sender_room.give(&mut slot.connection, source, slot.holder);
    let sql = &mut to.outlet.sql;
    let looking = async { Ok((ServerRun::find(sql).await?, new_sender::read_slot(sql, source).await?)) };
    let ((), (run, SlotState { version, restart, recent, .. })) = tokio::try_join!(giving_room, looking)?;
    status.sender_crashes.admit(run, to.translator.log.source_position().passed)?;
    let from = to.translator.resume_at(confirmed);
    to.translator.tables.meet_sender(&mut to.translator.log, version, restart, from.max(confirmed), recent);
    let may_stream = status.sender_failures.allow_streaming() && !status.whole_transactions.are_needed();
    let sender = slot.start(from, may_stream).await?;
    let (reading_catalog, before_mirror) = (Box::pin(poller.run()), Box::pin(async {}));
    let feed = Box::new(PgoutputFeed { parser: Parser::default(), new_sender: NewSender::new() });
    Ok(Started { feed, sender, currency, reading_catalog, before_mirror })
}

#[async_trait]
impl Feed for PgoutputFeed {
    async fn translate(&mut self, messages: Vec<Bytes>, to: &mut Translation<'_>) -> Result<()> {
        let parsed = messages.iter().map(|bytes| Ok(self.parser.parse(bytes)?)).collect::<Result<Vec<_>>>()?;
        let mut messages = &parsed[..];
        to.translator.forget_statuses();
        let fresh = to.mailbox.first_to_come();
        while let [message, rest @ ..] = messages {
            match to.translator.take(message) {
                Ok(None) => messages = rest,
                Ok(Some(question)) => answer(question, rest, fresh, to).await?,
                Err(interruption) => {
                    to.outlet.send(&mut to.translator.log).await?;
                    let is_senders = matches!(interruption, Interruption::ServerBug(_));
                    return Err(if is_senders {
                        to.session.status.sender_failures.note(interruption)
                    } else {
                        interruption
                    });
                }
            }
            to.send_if_full().await?;
        }
        let (Session { source, status, .. }, translator) = (to.session, &mut to.translator);
        for verdict in std::mem::take(&mut *status.verdicts.lock()).into_values() {
            translator.tables.take_verdict(&mut translator.log, verdict);
        }
        let tending = self.new_sender.tend(translator, (&mut to.outlet.sql, source), &status.slot, &status.sender_life);
        match tending.await.and_then(|()| status.whole_transactions.tend(translator)) {
            Ok(()) => Ok(()),
            Err(interruption) => to.outlet.send(&mut to.translator.log).await.and(Err(interruption)),
        }
    }
}

/// One round trip also settles the subtransactions of the messages that are still `to_come`. Likewise one reading
/// of the catalog, with the number `fresh`, follows all the messages in hand.
async fn answer(question: Question, to_come: &[Message<'_>], fresh: u64, to: &mut Translation<'_>) -> Result<()> {
    let Translation { translator, outlet, .. } = to;
    let later_writers =
        to_come.iter().filter_map(|it| if let Message::Change(subxid, ..) = it { *subxid } else { None });
    match question {
        Question::Fields { table, writer, known } => {
            let mut writers: Vec<_> = [writer].into_iter().chain(later_writers).collect();
            writers.dedup();
            translator.learn_fields(table, new_fields::ask(&mut outlet.sql, &known, &writers).await?);
        }
        Question::Statuses(mut subxids) => {
            subxids.extend(later_writers);
            subxids.dedup();
            translator.learn_statuses(xact_status::so_far(&mut outlet.sql, &subxids).await?);
        }
        Question::Outcome { xid, subxids } => {
            translator.learn_outcome(xid, xact_status::after_commit(&mut outlet.sql, xid, &subxids).await?);
        }
        Question::Commits(streams) => {
            let committed = xact_status::committed_among(&mut outlet.sql, &streams).await?;
            let by = match committed.is_empty() {
                true => Lsn::ZERO,
                false => replay::beyond_all_shown(&mut outlet.sql, &to.session.source).await?,
            };
            translator.learn_commits(&streams, &committed, by);
        }
        Question::Catalog => to.await_reading().await?,
        Question::Table(oid) => {
            while to.translator.readings.latest.number < fresh {
                to.await_reading().await?;
            }
            let Translator { log, tables, readings, .. } = &mut to.translator;
            readings.feed_up_to_table(log, tables, oid);
            to.copies.start_if_new(oid, &mut to.translator).await;
        }
    }
    Ok(())
}
