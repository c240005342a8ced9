//! A name means what it does on the source, and so does an expression that is repeated as a key.

use super::{POSTS, assert_all_right};

const PEOPLE: &str = "
    CREATE TABLE people (id int PRIMARY KEY, first text, last text);
    INSERT INTO people VALUES (1, 'Ada', 'King'), (2, 'Ada', 'King'), (3, 'Alan', 'Kay');
    CREATE TABLE orders (id int PRIMARY KEY, person int, status text);
    INSERT INTO orders VALUES (1, 1, 'paid'), (2, 1, 'sent'), (3, 3, 'paid')";

fn for_each_reply(from: &str) -> String {
    format!(
        "SELECT id, (SELECT count(b.name) FROM {from} WHERE p.id = reply.parent) FROM posts reply WHERE parent < 4 ORDER BY id"
    )
}

#[tokio::test]
async fn a_function_in_a_parenthesised_join_sees_the_tables_before_it() {
    let queries = [
        &for_each_reply("posts p LEFT JOIN (unnest(tag_ids) t JOIN tags b ON b.id = t) ON true"),
        &for_each_reply("posts p, (tags b JOIN LATERAL (SELECT parent AS t) l ON b.id = t)"),
        "SELECT count(name) FROM posts p LEFT JOIN (unnest(p.tag_ids) t JOIN tags ON tags.id = t) ON true",
    ];
    assert_all_right(POSTS, &queries).await;
}

#[tokio::test]
async fn only_the_lateral_parts_of_a_join_see_the_tables_before_it() {
    let queries = [
        "posts p, tags a JOIN tags b ON b.id = parent CROSS JOIN unnest(ARRAY[a.id]) t",
        "posts p, tags b JOIN unnest(ARRAY[b.id]) t ON t = parent",
        "posts p, (SELECT * FROM tags WHERE id = parent) b CROSS JOIN unnest(ARRAY[b.id]) t",
        "posts p LEFT JOIN (tags b JOIN unnest(ARRAY[b.id]) t ON t = parent) ON true",
    ]
    .map(for_each_reply);
    assert_all_right(POSTS, &queries.each_ref().map(String::as_str)).await;
}

#[tokio::test]
async fn a_recursion_may_stand_in_more_parentheses() {
    let schema = "CREATE TABLE folders (id int PRIMARY KEY, parent int);
        INSERT INTO folders VALUES (1, NULL), (2, 1), (3, 2), (4, 3), (5, 1), (6, 5)";
    let query = |name| {
        format!(
            "WITH RECURSIVE {name} AS ((SELECT * FROM public.folders WHERE id = 2
                UNION ALL SELECT f.* FROM public.folders f JOIN {name} ON f.parent = {name}.id))
             SELECT id FROM {name} ORDER BY id"
        )
    };
    assert_all_right(schema, &[&query("folders"), &query("tree")]).await;
}

#[tokio::test]
async fn a_concatenated_key_is_found_at_the_start_of_a_longer_label() {
    let name = "first || ' ' || last";
    let queries = [
        &*format!("SELECT ({name}) || count(*) FROM people GROUP BY {name} ORDER BY 1"),
        &format!("SELECT {name} || ': ' || count(*) FROM people GROUP BY {name}, first || ' ' ORDER BY 1"),
        &format!("SELECT ({name}) || ':', count(*) FROM people GROUP BY first, last, ROLLUP ({name}) ORDER BY 1, 2"),
    ];
    assert_all_right(PEOPLE, &queries).await;
}

#[tokio::test]
async fn a_subquery_that_is_repeated_as_a_key_is_that_key() {
    let latest = "(SELECT status FROM orders WHERE person = people.id ORDER BY id DESC LIMIT 1)";
    let has_any = "EXISTS (SELECT FROM orders WHERE person = people.id)";
    let queries = [
        &*format!("SELECT {latest}, count(*) FROM people GROUP BY {latest} ORDER BY {latest}"),
        &format!("SELECT DISTINCT {latest} AS status, id FROM people ORDER BY {latest}, id"),
        &format!("SELECT DISTINCT people.*, {has_any} FROM people ORDER BY ({has_any}), id"),
        &format!("SELECT DISTINCT ON ({has_any}) id FROM people ORDER BY {has_any}, id"),
    ];
    assert_all_right(PEOPLE, &queries).await;
}

#[tokio::test]
async fn a_subquery_can_select_an_outer_tables_star() {
    let queries = [
        "SELECT s.* FROM tags, LATERAL (SELECT tags.*) s ORDER BY 1",
        "SELECT s.* FROM tags LEFT JOIN LATERAL (SELECT public.tags.*, p.* FROM posts p WHERE p.id = tags.id + 1) s ON true ORDER BY 1",
        "SELECT (SELECT to_json(r) FROM (SELECT t.*, 1 AS n) r) FROM tags t ORDER BY id",
        "SELECT id FROM tags t WHERE EXISTS (SELECT t.* FROM posts WHERE parent = t.id * 4000) ORDER BY 1",
        // The nearest table of that name is meant.
        "SELECT s.* FROM tags t, LATERAL (SELECT t.* FROM posts t WHERE id = 2) s",
    ];
    assert_all_right(POSTS, &queries).await;
}

#[tokio::test]
async fn a_join_with_no_columns_hides_an_outer_tables_star() {
    let trio = super::Trio::start(POSTS).await;
    let query = "SELECT s.* FROM tags t, LATERAL (SELECT t.* FROM ((SELECT) a CROSS JOIN (SELECT) b) t) s";
    let answers = super::Answers::to(&trio, &[query]).await;
    assert!(answers.replica.is_err() || answers.is_right_or_refused(), "{answers:?}");
}
