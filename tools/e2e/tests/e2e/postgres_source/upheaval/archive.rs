//! A table that is large enough for its copies to last, and for migrations and faults to fall into them.
//!
//! It is too large to note after each commit. Instead, its transactions keep its totals, and every answer must have them.

use std::time::Duration;

use rand::prelude::*;
use tokio::time::sleep;

use super::Run;
use super::readers::keep_reading;
use super::record::Rows;
use crate::harness::{connect, freshet};

const ROWS: u64 = 100_000;
pub const TOTALS: &str = "SELECT count(*), sum(n), sum(abs(id)), sum(length(body)) FROM archive";

pub fn create() -> String {
    format!(
        "CREATE TABLE archive (id int PRIMARY KEY, n int, body text); ALTER TABLE archive ALTER body SET STORAGE EXTERNAL;
         INSERT INTO archive SELECT g, 0, repeat(md5(g::text), CASE g % 100 WHEN 0 THEN 70 + g % 7 ELSE 1 END)
         FROM generate_series(1, {ROWS}) g;"
    )
}

pub async fn write(run: &Run, source: &str, decoder: &str, mut dice: StdRng) {
    let (client, mut name) = (connect(source).await.unwrap(), "note");
    client.batch_execute("ALTER TABLE archive ADD note int").await.unwrap();
    while !run.is_over() {
        let [some, others] = [0; 2].map(|_| {
            let first = dice.random_range(1..ROWS - 200);
            format!("(id BETWEEN {first} AND {first} + 199 OR id BETWEEN -{first} - 199 AND -{first})")
        });
        let statement = match dice.random_range(0..100) {
            0..45 => format!("UPDATE archive SET n = n - 1 WHERE {some}; UPDATE archive SET n = n + 1 WHERE {others}"),
            45..70 => format!("UPDATE archive SET id = -id WHERE {some}"),
            70..80 => format!(
                "CREATE TEMP TABLE away ON COMMIT DROP AS SELECT * FROM archive WHERE {some};
                 DELETE FROM archive WHERE {some}; INSERT INTO archive TABLE away"
            ),
            80..97 => "LOCK archive".into(),
            97 => {
                let new_name = if name == "note" { "remark" } else { "note" };
                format!("ALTER TABLE archive RENAME {} TO {new_name}", std::mem::replace(&mut name, new_name))
            }
            _ => {
                // It fails if the decoder is down.
                let mut recopy = freshet();
                recopy.args(["source", "recopy", "archive", decoder]);
                tokio::task::spawn_blocking(move || recopy.output()).await.unwrap().unwrap();
                continue;
            }
        };
        if let Err(error) = client.batch_execute(&format!("BEGIN; {statement}; COMMIT")).await {
            run.record.borrow_mut().note_failure(format!("the source refused {statement}: {error:?}"));
        }
        sleep(Duration::from_millis(dice.random_range(0..60))).await;
    }
}

pub async fn read(run: &Run, replica: &str, totals: &Rows) {
    keep_reading(run, replica, async |client| {
        sleep(Duration::from_millis(100)).await;
        match Rows::of(client, TOTALS).await {
            Ok(answer) if answer.rows == totals.rows => {}
            Ok(answer) => {
                run.record.borrow_mut().note_failure(format!("archive has {:?}, not {:?}", answer.rows, totals.rows))
            }
            Err(error) if run.record.borrow_mut().note_refusal(&error) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    })
    .await;
}
