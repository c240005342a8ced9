//! The simple protocol: any number of statements in one text, in one transaction unless they say otherwise.

use std::pin::pin;
use std::sync::Arc;

use freshet_sql::memory::Claim;
use freshet_sql::plan::{self, Templated};
use freshet_sql::statistics::Digest;
use freshet_sql::syntax::{self, Command, PARSED_ONCE_BYTES_MAX, Statement};
use freshet_types::SqlResult;
use pgwire::messages::response::EmptyQueryResponse;

use super::Session;
use super::name::Name;
use super::recording::Progress;
use super::rows::{Call, Outcome, RowWriter};
use super::transaction::Block;
use crate::client::{Client, attend};

/// A text's later trees are made again in their turn, since an earlier statement may wait, and the shortest has tens of kB.
const TREES_KEPT_MAX: usize = 2;

enum Step<'t> {
    Templated(Templated<'t>),
    Parsed(Command),
}

impl Session<'_> {
    pub(super) async fn query(&mut self, text: &str) -> SqlResult<()> {
        self.statements.remove(&Name::default());
        // A statement that a failed transaction refuses leaves the unnamed portal.
        if self.refuse_if_failed().is_ok() {
            self.portals.remove(&Name::default());
        }
        let claim = self.room_to_parse(text).await?;
        let text = &*syntax::as_source_reads(text, self.settings.now().conventions())?;
        if text.len() <= PARSED_ONCE_BYTES_MAX {
            let (mut steps, mut trees) = (Vec::new(), 0);
            for statement in syntax::statements(text) {
                let statement = statement?;
                let step = match Templated::recognize(statement, &self.context) {
                    Some(templated) => Step::Templated(templated),
                    None => Step::Parsed(syntax::parse(statement).inspect_err(|_| self.blame(statement))?),
                };
                let is_tree = match &step {
                    Step::Templated(templated) => templated.holds_tree(),
                    Step::Parsed(_) => true,
                };
                trees += usize::from(is_tree);
                steps.push((statement, (!is_tree || trees <= TREES_KEPT_MAX).then_some(step)));
            }
            let in_turn = |(statement, step): (_, Option<_>)| {
                (statement, step.map_or_else(|| syntax::parse(statement).map(Step::Parsed), Ok))
            };
            return self.run_all(text, steps.len(), steps.into_iter().map(in_turn), claim).await;
        }
        let mut commands = syntax::commands(text);
        let first = commands.next();
        let others = commands.try_fold(0, |count, command| command.map(|_| count + 1));
        let (first, others) = (first.transpose()?, others?);
        let count = usize::from(first.is_some()) + others;
        let commands = first.map(Ok).into_iter().chain(syntax::commands_after(text, 1));
        let steps = syntax::statements(text).flatten().zip(commands.map(|command| command.map(Step::Parsed)));
        self.run_all(text, count, steps, claim).await
    }

    async fn run_all<'t>(
        &mut self,
        text: &str,
        count: usize,
        steps: impl Iterator<Item = (&'t str, SqlResult<Step<'t>>)>,
        mut claim: Claim,
    ) -> SqlResult<()> {
        if count == 0 {
            self.commit_implicit().await?;
            self.client.replies.send(EmptyQueryResponse::new());
        }
        let (is_long, is_primary) = (text.len() > PARSED_ONCE_BYTES_MAX, !self.context.runtime.database.is_replica());
        for (index, (statement, step)) in steps.enumerate() {
            self.start_statement();
            self.context.session.activity.begin(text, self.context.statement_time);
            let step = step?;
            let digest = Digest::of(if let Step::Templated(it) = &step { it.template_text() } else { statement });
            let outcome = match step {
                Step::Templated(templated) => self.run_templated(templated).await,
                Step::Parsed(Command::Data(statement))
                    if is_primary && (is_long || !syntax::only_reads(&statement)) =>
                {
                    Box::pin(self.run_owned(statement, (index + 1 == count).then_some(&mut claim))).await
                }
                Step::Parsed(command) => self.run_command(&command, Call::Simple { alone: count == 1 }).await,
            };
            let outcome = outcome.inspect_err(|_| self.blame(statement))?;
            self.portals.remove(&Name::default());
            self.parsed_in = None;
            self.apply_set_config()?;
            self.hold_replies();
            // The last statement's tag must not say that it is done if the commit then fails.
            if index + 1 == count {
                self.commit_implicit().await?;
            }
            self.record(statement, digest, Progress { rows: outcome.rows(), is_resumed: false });
            self.client.replies.complete(outcome);
            self.flush_if_full().await?;
        }
        Ok(())
    }

    async fn run_owned(&mut self, statement: Arc<Statement>, claim: Option<&mut Claim>) -> SqlResult<Outcome> {
        self.enter(false)?;
        let Client { requests, replies } = &mut *self.client;
        let mut sink = RowWriter::announcing(replies, self.settings.now().wants_notices(), &self.context.locale);
        let work = pin!(plan::run_owned(statement, claim, Block::query(&mut self.block), &self.context, &mut sink));
        attend(requests, replies, &self.context.interrupt, work).await.map(Outcome::Data)
    }

    async fn run_templated(&mut self, templated: Templated<'_>) -> SqlResult<Outcome> {
        self.enter(false)?;
        let Client { requests, replies } = &mut *self.client;
        let mut sink = RowWriter::announcing(replies, self.settings.now().wants_notices(), &self.context.locale);
        let work = pin!(templated.run(Block::query(&mut self.block), &self.context, &mut sink));
        attend(requests, replies, &self.context.interrupt, work).await.map(Outcome::Data)
    }
}
