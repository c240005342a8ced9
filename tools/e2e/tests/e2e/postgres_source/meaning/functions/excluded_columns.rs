//! An excluded column's absence changes no answer: its name means nothing else, and no function sees a row without it.

use super::Login;
use crate::postgres_source::Trio;

async fn users(functions: &str) -> Trio {
    let schema = format!(
        "CREATE TABLE users (id int PRIMARY KEY, name text, card text); CREATE TABLE card (id int PRIMARY KEY, brand text);
         INSERT INTO users VALUES (1, 'Ann', '4111'), (2, 'Bob', NULL); INSERT INTO card VALUES (1, 'visa'), (2, 'none');
         {functions}"
    );
    Trio::start_with(&schema, &["--exclude-columns", "users.card"]).await
}

#[tokio::test]
async fn the_name_of_an_excluded_column_never_means_a_whole_row() {
    let trio = users(
        "CREATE FUNCTION kind(card) RETURNS text LANGUAGE sql AS $$SELECT 'row'$$;
         CREATE FUNCTION kind(text) RETURNS text LANGUAGE sql AS $$SELECT 'text'$$;
         CREATE FUNCTION payers() RETURNS int8 LANGUAGE sql AS 'SELECT count(card) FROM users JOIN card USING (id)'",
    )
    .await;
    let login = Login { trio: &trio, user: "freshet" };
    let joined = |value: &str| format!("SELECT {value} FROM users JOIN card USING (id) ORDER BY 1");
    let everyday = ["count(card.*)", "to_jsonb(card.*)", "kind(card.*)", "card.brand"].map(joined);
    login.assert_alike(&everyday.each_ref().map(String::as_str), &[]).await;
    let others = ["SELECT payers()", "SELECT card FROM users, generate_series(1, 1) card (n)"].map(str::to_owned);
    let refused = ["count(card)", "to_jsonb(card)", "jsonb_agg(card)", "kind(card)"].map(joined);
    for query in refused.iter().chain(&others) {
        let (source, replica) = login.answers(query).await;
        assert!(source.is_ok(), "{query}: {source:?}");
        for answer in replica {
            assert!(answer.as_ref().is_err_and(|it| it.contains("kept off this replica")), "{query}: {answer:?}");
        }
    }
}

#[tokio::test]
async fn a_function_may_take_only_named_fields_of_a_row_that_lacks_a_column() {
    let named = ["u.name", "(u).name || $1.id", "upper(($1).name)", "f3.u.name"];
    let whole = [
        "(u IS NOT NULL)::text",
        "md5(u::text)",
        "to_json($1)::text",
        "u.name || f7.u::text",
        "to_json(q)::text FROM (SELECT u.*) q",
        "f5(u)",
    ];
    let function = |(body, number)| {
        format!("CREATE FUNCTION f{number}(u users) RETURNS text STABLE LANGUAGE sql AS 'SELECT {body}';")
    };
    let standard = "CREATE FUNCTION f10(u users) RETURNS text RETURN to_jsonb(u)::text;
        CREATE FUNCTION f11(u users) RETURNS text RETURN u.name";
    let trio = users(&(String::from_iter(named.iter().chain(&whole).zip(0..).map(function)) + standard)).await;
    let call = |number| format!("SELECT f{number}(u) FROM users u ORDER BY id");
    let (everyday, rare) = ([0, 1, 2, 3, 11].map(call), [4, 5, 6, 7, 8, 9, 10].map(call));
    let login = Login { trio: &trio, user: "freshet" };
    login.assert_alike(&everyday.each_ref().map(String::as_str), &rare.each_ref().map(String::as_str)).await;
}
