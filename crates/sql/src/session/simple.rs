//! The simple protocol: any number of statements in one text, in one transaction unless they say otherwise.

use freshet_types::SqlResult;
use pgwire::messages::response::EmptyQueryResponse;

use super::Session;
use super::commands::Call;
use crate::syntax::{self, Command, PARSED_ONCE_BYTES_MAX};

impl Session<'_> {
    pub(super) async fn query(&mut self, text: &str) -> SqlResult<()> {
        self.statements.remove(&None);
        self.portals.remove(&None);
        let _claim = self.room_to_parse(text).await?;
        let mut commands = syntax::commands(text);
        if text.len() <= PARSED_ONCE_BYTES_MAX {
            let commands = commands.collect::<SqlResult<Vec<_>>>()?;
            return self.run_all(commands.len(), commands.into_iter().map(Ok)).await;
        }
        let first = commands.next();
        let others = commands.try_fold(0, |count, command| command.map(|_| count + 1));
        let (first, others) = (first.transpose()?, others?);
        let count = usize::from(first.is_some()) + others;
        self.run_all(count, first.map(Ok).into_iter().chain(syntax::commands_after(text, 1))).await
    }

    async fn run_all(&mut self, count: usize, commands: impl Iterator<Item = SqlResult<Command>>) -> SqlResult<()> {
        if count == 0 {
            self.commit_implicit().await?;
            self.client.replies.send(EmptyQueryResponse::new());
        }
        for (index, command) in commands.enumerate() {
            self.start_statement();
            let outcome = self.run_command(&command?, Call::Simple { alone: count == 1 }).await?;
            // The last statement's tag must not say that it is done if the commit then fails.
            if index + 1 == count {
                self.commit_implicit().await?;
            }
            self.client.replies.complete(outcome);
            self.client.replies.flush_if_full().await?;
        }
        Ok(())
    }
}
