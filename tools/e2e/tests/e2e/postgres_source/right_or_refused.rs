//! Ways to hold a replica to "right or refused": it gives the source's rows, or an error that says why it cannot.

use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error, SimpleQueryMessage};

use super::Trio;
use crate::harness::{Node, connect, wait_for};

/// An error is its SQLSTATE, and then its words.
pub type Answer = Result<Vec<String>, String>;

/// The flags of a decoder whose test is about `pgoutput`.
pub const PGOUTPUT: [&str; 2] = ["--read", "pgoutput"];

/// The rows are as [`sql`] gives them.
pub async fn try_sql(client: &Client, statements: &str) -> Result<Vec<String>, Error> {
    let line = |message| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|at| row.get(at).unwrap_or("")).collect::<Vec<_>>().join("|"))
        }
        _ => None,
    };
    Ok(client.simple_query(statements).await?.into_iter().filter_map(line).collect())
}

/// Runs the statements one by one in a new session, and gives the last one's rows. `None` says to ask again.
pub async fn ask(url: &str, statements: &[&str]) -> Option<Answer> {
    let passing = [SqlState::OBJECT_IN_USE, SqlState::CANNOT_CONNECT_NOW, SqlState::QUERY_CANCELED];
    let (client, mut rows) = (connect(url).await.ok()?, Vec::new());
    for statement in statements {
        match try_sql(&client, statement).await {
            Ok(given) => rows = given,
            Err(error) => {
                let error = error.as_db_error().filter(|error| !passing.contains(error.code()))?;
                return Some(Err(format!("{} {}", error.code().code(), error.message())));
            }
        }
    }
    Some(Ok(rows))
}

#[derive(Debug)]
pub struct Answers {
    pub query: String,
    pub source: Vec<String>,
    pub replica: Answer,
}

impl Answers {
    /// Once the replica has caught up.
    pub async fn to(trio: &Trio, statements: &[&str]) -> Answers {
        Answers::at(&trio.postgres.url(), trio, statements).await
    }

    pub async fn at(source_url: &str, trio: &Trio, statements: &[&str]) -> Answers {
        trio.catch_up(&trio.replica).await;
        let answer =
            async |url: &str, statements: &[&str]| wait_for("an answer", async || ask(url, statements).await).await;
        let (source, mut replica) =
            (answer(source_url, statements).await.unwrap(), answer(&trio.replica.url(), statements).await);
        // Small tables are read by row, and a report of them must be right too.
        if replica.as_ref() == Ok(&source) {
            replica = answer(&trio.replica.url(), &[&["SET enable_nestloop = off"], statements].concat()).await;
        }
        Answers { query: statements.join("; "), source, replica }
    }

    pub async fn to_each(trio: &Trio, queries: &[&str]) -> Vec<Answers> {
        let mut all = Vec::new();
        for query in queries {
            all.push(Answers::to(trio, &[query]).await);
        }
        all
    }

    pub fn is_right_or_refused(&self) -> bool {
        match &self.replica {
            Ok(rows) => *rows == self.source,
            Err(error) => ["0A000", "55000"].iter().any(|code| error.starts_with(code)),
        }
    }
}

#[track_caller]
pub fn assert_right(all: &[Answers]) {
    assert_right_or_refused(all);
    let refused: Vec<_> = all.iter().filter(|it| it.replica.is_err()).collect();
    assert!(refused.is_empty(), "refused: {refused:#?}");
}

#[track_caller]
pub fn assert_right_or_refused(all: &[Answers]) {
    let describe =
        |it: &Answers| format!("{}\n  {:.300}, and not {:?}", it.query, format!("{:?}", it.replica), it.source);
    let wrong: Vec<_> = all.iter().filter(|it| !it.is_right_or_refused()).map(describe).collect();
    assert!(wrong.is_empty(), "{} of {} are wrong:\n{}", wrong.len(), all.len(), wrong.join("\n"));
}

/// For what reaches a replica apart from the commits, and so a little later.
pub async fn until_right_or_refused(trio: &Trio, query: &str) {
    let mut last = None;
    wait_for(query, async || {
        let answers = Answers::to(trio, &[query]).await;
        if last.replace(answers.replica.clone()).as_ref() != Some(&answers.replica) {
            println!("{answers:?}");
        }
        answers.is_right_or_refused().then_some(())
    })
    .await;
}

/// Waits until the replica no longer answers with the order whose note is `lost`. A query of a table that is not
/// streaming would wait, so its state is enough.
pub async fn until_lost_order_is_withdrawn(replica: &Node) {
    let state = "SELECT FROM freshet_tables WHERE table_name = 'orders' AND state = 'streaming'";
    let lost = ["SET statement_timeout = '1s'", "SELECT FROM orders WHERE note = 'lost'"];
    wait_for("the lost order to be withdrawn", async || {
        let is_gone = |answer: Answer| answer.unwrap_or_default().is_empty();
        let url = replica.url();
        let is_closed = connect(&url).await.is_err_and(|it| it.code() == Some(&SqlState::CANNOT_CONNECT_NOW));
        (is_closed || is_gone(ask(&url, &[state]).await?) || is_gone(ask(&url, &lost).await?)).then_some(())
    })
    .await;
}
