//! Ranges, JSON paths, text search, `hstore`, `ltree` and trigrams, on values that the source draws at random.
//! `KNOWN_TYPES_ROWS` asks for more of them.

use super::{Pair, SETTINGS};
use crate::harness::{Postgres, connect, sql};
use crate::postgres_source::right_or_refused::try_sql;

async fn compare_on(postgres: Postgres) -> Pair {
    let rows = std::env::var("KNOWN_TYPES_ROWS").unwrap_or_else(|_| "300".into());
    let pair = Pair::having(postgres, "UTF8", [include_str!("known-types-schema.sql").replace("$ROWS", &rows)]).await;
    let (source, replica) = (connect(&pair.source_url).await.unwrap(), pair.trio.catch_up(&pair.trio.replica).await);
    let mut wrong = Vec::new();
    for line in include_str!("known-types.sql").lines().filter(|line| !line.starts_with("--")) {
        let (expected, given) = (sql(&source, line).await, try_sql(&replica, line).await);
        match given {
            Ok(given) if given == expected => {}
            Ok(given) => {
                wrong.push(format!("{line}\n  {:?}", given.iter().zip(&expected).find(|(ours, theirs)| ours != theirs)))
            }
            Err(error) => wrong.push(format!("{line}\n  {:?}", error.as_db_error().map(|it| it.message()))),
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
    pair
}

#[tokio::test]
async fn known_types_mean_what_they_do_on_the_source() {
    compare_on(Postgres::start_with(&SETTINGS).await).await;
}

#[tokio::test]
async fn known_types_mean_what_they_do_on_a_recent_source() {
    let pair = compare_on(Postgres::start_at_least(18, &SETTINGS).await).await;
    pair.compare(
        "SELECT json_exists(doc, path), json_query(doc, path), json_value(doc, path) FROM documents ORDER BY id",
    )
    .await;
}
