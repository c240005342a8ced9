//! The source's functions, and the views and policies that call them, with the source as the judge.

mod bound_names;
mod bounds;
mod captured_names;
mod declared_types;
mod effects;
mod everyday_forms;
mod exact_types;
mod excluded_columns;
mod handlers;
mod hidden_values;
mod kept_plans;
mod long_arrays;
mod needless_calls;
mod rows_and_names;
mod settings;
mod snapshots;
mod whole_rows;

use crate::harness::wait_for;
use crate::postgres_source::Trio;
use crate::postgres_source::right_or_refused::{Answer, ask};

/// Asks the source and the replica the same things, under one login.
struct Login<'a> {
    trio: &'a Trio,
    user: &'a str,
}

impl Login<'_> {
    async fn answer(&self, address: &str, statements: &[&str]) -> Answer {
        let url = format!("postgres://{}@{address}/postgres", self.user);
        wait_for("an answer", async || ask(&url, statements).await).await
    }

    /// The source's last answer to a script, and the replica's by row and as a report. The
    /// script's statements are separated by `;;`, and run in one session.
    async fn answers(&self, script: &str) -> (Answer, [Answer; 2]) {
        let (statements, replica) = (Vec::from_iter(script.split(";;")), &self.trio.replica.sql_address);
        let as_report = [&["SET enable_nestloop = off"], &statements[..]].concat();
        let source = self.answer(&self.trio.postgres.address, &statements).await;
        (source, [self.answer(replica, &statements).await, self.answer(replica, &as_report).await])
    }

    /// Each script gives the source's rows, or its SQLSTATE. A `rare` one may be refused instead.
    async fn assert_alike(&self, everyday: &[&str], rare: &[&str]) {
        self.trio.catch_up(&self.trio.replica).await;
        let gist = |answer: &Answer| answer.clone().map_err(|error| error[..5].to_owned());
        let mut wrong = Vec::new();
        for script in everyday.iter().chain(rare) {
            let (source, replica) = self.answers(script).await;
            let is_refused = |answer| rare.contains(script) && gist(answer) == Err("0A000".to_owned());
            if let Some(answer) = replica.iter().find(|it| gist(it) != gist(&source) && !is_refused(it)) {
                wrong.push(format!("{script}\n  gave {answer:?}\n  and not {source:?}"));
            }
        }
        assert!(wrong.is_empty(), "{} answers differ:\n{}", wrong.len(), wrong.join("\n"));
    }
}
