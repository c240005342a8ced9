//! Valid SQL is answered or refused, and never called a mistake.

use super::super::Trio;
use super::super::right_or_refused::{Answers, assert_right, assert_right_or_refused};

#[tokio::test]
async fn rare_syntax_is_not_called_a_mistake() {
    let trio = Trio::start("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)").await;
    let answered = [
        "SELECT count(*) FROM (TABLE t) s",
        "SELECT 2 IN (TABLE t)",
        "SELECT sum(id) OVER (PARTITION BY id BETWEEN 1 AND '9'::int ORDER BY id ROWS 2 PRECEDING) FROM t ORDER BY 1",
        "SELECT count(*) FROM t GROUP BY CUBE (ARRAY[(id)::int, (id)::int]) ORDER BY 1",
        "SELECT time '9:00' < interval '10 hours'",
        "SELECT 3 UNION ALL TABLE t ORDER BY 1",
    ];
    assert_right(&Answers::to_each(&trio, &answered).await);
    let queries = [
        "SELECT ((SELECT 1) UNION (SELECT 1))",
        r"SELECT E'\xc3\xb6'",
        "SELECT id FROM t WHERE id>/* */1",
        "SELECT z FROM (SELECT) z",
    ];
    assert_right_or_refused(&Answers::to_each(&trio, &queries).await);
}
