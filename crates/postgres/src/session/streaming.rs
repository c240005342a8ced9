//! Drives the translator: feeds it the sender's messages, finds the answers to its questions, and tells it
//! what the probes found once the stream has come to them.

use std::convert::Infallible;

use bytes::Bytes;
use tokio::sync::mpsc;

use super::Outlet;
use crate::source::prober::{Finding, Probe};
use crate::source::{Connection, catalog, xact_status};
use crate::translate::pgoutput::{Message, Parser};
use crate::translate::{Question, Translator};
use crate::{Result, Source};

pub(super) async fn run(
    source: &Source,
    mut translator: Translator,
    mut outlet: Outlet,
    mut arrived: mpsc::Receiver<Vec<Bytes>>,
    mut probed: mpsc::Receiver<Probe>,
) -> Result<Infallible> {
    let (mut parser, mut awaited) = (Parser::default(), None::<Probe>);
    loop {
        let input = async {
            tokio::select! {
                Some(batch) = arrived.recv() => batch,
                probe = probed.recv(), if awaited.is_none() => {
                    awaited = probe;
                    Vec::new()
                }
            }
        };
        let batch = outlet.meanwhile(&mut translator.log, input).await?;
        let messages = batch.iter().map(|bytes| Ok(parser.parse(bytes)?)).collect::<Result<Vec<_>>>()?;
        translate(source, &mut translator, &mut outlet, &messages).await?;

        while let Some(probe) = awaited.take_if(|probe| probe.lsn <= translator.log.source_position().passed) {
            match probe.finding {
                Finding::Time(instant, time) => {
                    outlet.current_at = Some(instant);
                    translator.log.heartbeat(time);
                }
                Finding::TableSchema(definition) => translator.catch_up_with(*definition),
            }
            awaited = probed.try_recv().ok();
        }
        if translator.log.unsent_bytes() > 0 {
            outlet.send(&mut translator.log).await?;
        }
    }
}

async fn translate(
    source: &Source,
    translator: &mut Translator,
    outlet: &mut Outlet,
    mut messages: &[Message<'_>],
) -> Result<()> {
    translator.forget_statuses();
    while let [message, rest @ ..] = messages {
        match translator.take(message) {
            Ok(None) => messages = rest,
            Ok(Some(question)) => answer(source, &mut outlet.sql, translator, question, rest).await?,
            Err(interruption) => return outlet.send(&mut translator.log).await.and(Err(interruption)),
        }
        outlet.send_if_full(&mut translator.log).await?;
    }
    Ok(())
}

/// One round trip also settles the subtransactions of the messages that are still `to_come`.
async fn answer(
    source: &Source,
    sql: &mut Connection,
    translator: &mut Translator,
    question: Question,
    to_come: &[Message<'_>],
) -> Result<()> {
    match question {
        Question::Statuses(mut subxids) => {
            subxids.extend(
                to_come.iter().filter_map(|it| if let Message::Change(subxid, _) = it { *subxid } else { None }),
            );
            subxids.dedup();
            translator.learn_statuses(xact_status::so_far(sql, &subxids).await?);
            Ok(())
        }
        Question::Outcome { xid, subxids, tables } => {
            let statuses = xact_status::after_commit(sql, xid, &subxids).await?;
            translator.learn_outcome(xid, statuses, &tables, &catalog::schemas(sql, source, &tables).await?)
        }
    }
}
