//! GIN, GiST, SP-GiST and BRIN indexes find what the source finds, for values that it draws at random.
//! `INVERTED_DRAWS` asks for more of them.

use super::indexes::await_state;
use super::{Pair, SETTINGS};
use crate::harness::{Postgres, connect, sql};
use crate::postgres_source::right_or_refused::try_sql;

/// Leaves versions in the log, replaced ones in segments, and rows whose indexed values an update left out.
const CHANGES: [&str; 3] = [
    "INSERT INTO notes SELECT * FROM drawn_notes(3001, 3060)",
    "UPDATE notes SET (title, words, stay) = (a_text(4), to_tsvector('simple', plain_text(6)), a_stay()) WHERE id % 47 = 0",
    "DELETE FROM notes WHERE id % 53 = 0; UPDATE notes SET room = room + 1 WHERE id % 500 = 1",
];

#[tokio::test]
async fn each_operator_goes_by_its_index_and_finds_the_sources_rows() {
    let schema = [include_str!("inverted-schema.sql").to_owned()];
    let pair =
        Pair::created_with(Postgres::start_with(&SETTINGS).await, "ENCODING 'UTF8' LOCALE 'en_US.UTF-8'", schema).await;
    let source = connect(&pair.source_url).await.unwrap();
    sql(&source, "SELECT setseed(0.3); SET enable_bitmapscan = off; SET enable_indexscan = off").await;
    for change in CHANGES {
        sql(&source, change).await;
    }
    let replica = pair.trio.catch_up(&pair.trio.replica).await;
    await_state(&pair.trio.replica, "by_title", &["ready"]).await;

    let (draws, mut wrong) = (std::env::var("INVERTED_DRAWS").unwrap_or_else(|_| "8".into()), Vec::new());
    for line in include_str!("inverted.sql").lines().filter(|line| !line.starts_with("--")) {
        let (index, conditions) = line.split_once(": ").unwrap();
        let mut has_found_by_index = false;
        for condition in sql(&source, &format!("SELECT format({conditions}) FROM generate_series(1, {draws})")).await {
            let query = format!("SELECT count(*), sum(id) FROM notes WHERE {condition}");
            let (expected, given) = (sql(&source, &query).await, try_sql(&replica, &query).await);
            if given.as_ref().ok() != Some(&expected) {
                wrong.push(format!("{condition}: {given:?}, and not {expected:?}"));
            } else if !has_found_by_index && expected != ["0|"] {
                let plan = sql(&replica, &format!("EXPLAIN ANALYZE {query}")).await.join("\n");
                has_found_by_index =
                    plan.split([' ', ';', '\n']).any(|word| word == index) && plan.contains("\nRows: ");
            }
        }
        wrong.extend((!has_found_by_index).then(|| format!("{line}: the index found nothing")));
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[tokio::test]
async fn an_index_is_built_under_the_sources_own_collation() {
    let schema = "CREATE COLLATION natural_sort (provider = icu, locale = 'und-u-kn-true');
        CREATE TABLE devices (id int PRIMARY KEY, name varchar(64) COLLATE natural_sort);
        CREATE INDEX by_name ON devices (name);
        CREATE INDEX by_lower_name ON devices (lower(name));
        INSERT INTO devices SELECT n, 'Sw' || n FROM generate_series(1, 5000) n";
    let pair = Pair::having(Postgres::start_with(&SETTINGS).await, "UTF8", [schema.to_owned()]).await;
    for (index, rest) in [("by_name", "ORDER BY name DESC LIMIT 3"), ("by_lower_name", "WHERE lower(name) = 'sw7'")] {
        await_state(&pair.trio.replica, index, &["ready"]).await;
        let query = format!("SELECT name FROM devices {rest}");
        assert!(pair.plan(&query).await.contains(&format!("using {index}")), "{query}");
        pair.compare(&query).await;
    }
}

#[tokio::test]
async fn an_index_of_lexemes_does_not_hide_that_their_configuration_is_altered() {
    let schema = "ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR asciiword WITH simple;
        CREATE TABLE posts (id int PRIMARY KEY, body text);
        CREATE INDEX by_words ON posts USING gin (to_tsvector('english', body));
        INSERT INTO posts SELECT n, 'cats ' || n FROM generate_series(1, 2000) n";
    let pair = Pair::having(Postgres::start_with(&SETTINGS).await, "UTF8", [schema.to_owned()]).await;
    await_state(&pair.trio.replica, "by_words", &["unsupported"]).await;
    pair.compare("?SELECT count(*) FROM posts WHERE to_tsvector('english', body) @@ 'cats'::tsquery").await;
}
