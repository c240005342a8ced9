//! A primary stores the value that PostgreSQL would, or refuses the statement.

use crate::harness::{Node, sql};

/// What `query` gives after the write, or `None` if that is refused with one of these codes.
async fn stored_by(table: &str, write: &str, query: &str, refusals: &[&str]) -> Option<Vec<String>> {
    let primary = Node::primary(&[]).await;
    let client = primary.connect().await;
    sql(&client, table).await;
    match client.simple_query(write).await {
        Ok(_) => Some(sql(&client, query).await),
        Err(error) if error.code().is_some_and(|code| refusals.contains(&code.code())) => None,
        Err(error) => panic!("{write}: {error:?}"),
    }
}

#[tokio::test]
async fn pm_before_an_offset_is_the_half_of_the_day() {
    let table = "CREATE TABLE events (id int PRIMARY KEY, at timestamptz, local timestamp)";
    let write = "INSERT INTO events VALUES (1, '2024-01-05 03:00 PM+02', '2024-01-05 03:00 PM+02')";
    let stored = stored_by(table, write, "SELECT at, local FROM events", &["0A000", "22007"]).await;
    assert!(stored.as_ref().is_some_and(|rows| *rows == ["2024-01-05 13:00:00+00|2024-01-05 15:00:00"]), "{stored:?}");
}

#[tokio::test]
async fn pm_before_a_minus_is_not_the_half_of_the_day() {
    let table = "CREATE TABLE events (id int PRIMARY KEY, at timestamptz)";
    let write = "INSERT INTO events VALUES (1, 'Jan 5 2024 03:00 PM-05')";
    let stored = stored_by(table, write, "SELECT at FROM events", &["0A000", "22007", "22023"]).await;
    assert!(stored.as_ref().is_none_or(|rows| *rows == ["2024-01-04 22:00:00+00"]), "{stored:?}");
}

#[tokio::test]
async fn greatest_and_least_of_char_ignore_the_padding() {
    let table = r"CREATE TABLE codes (id int PRIMARY KEY, a char(5), b char(5), high text, low text);
        INSERT INTO codes VALUES (1, E'a\t', 'a')";
    let write = "UPDATE codes SET high = greatest(a, b), low = least(a, b)";
    let stored = stored_by(table, write, "SELECT a > b, high, low FROM codes", &["0A000"]).await;
    assert!(stored.as_ref().is_some_and(|rows| *rows == ["t|a\t|a"]), "{stored:?}");
}
