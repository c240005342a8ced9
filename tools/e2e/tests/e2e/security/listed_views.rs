//! A view is the only way to show a user some of a table's rows, so it must be able to hide the others.

use super::Secured;
use crate::harness::sql;

/// It is enough if the view holds once it is made with `security_barrier`.
#[tokio::test]
async fn no_error_quotes_a_row_that_a_listed_view_hides() {
    let cluster = Secured::start(&[]).await;
    let Secured { primary, replica, secrets, .. } = &cluster;
    let tables = "CREATE TABLE tenants (id int PRIMARY KEY, is_open bool);
                  CREATE TABLE notes (id int PRIMARY KEY, tenant int, note text);
                  INSERT INTO tenants VALUES (1, true), (2, false);
                  INSERT INTO notes VALUES (1, 1, '7'), (2, 2, 'the hidden note')";
    let owner = secrets.connect(primary).await;
    sql(&owner, tables).await;
    let query = "SELECT n.id, n.note FROM notes n JOIN tenants t ON t.id = n.tenant WHERE t.is_open";
    if owner.simple_query(&format!("CREATE VIEW shown WITH (security_barrier) AS {query}")).await.is_err() {
        sql(&owner, &format!("CREATE VIEW shown AS {query}")).await;
    }
    cluster.replicates(1).await;
    let password = secrets.run("user set sales --tables shown");
    let sales = secrets.log_in(replica, "sales", &password).await.unwrap();
    assert_eq!(sql(&sales, "TABLE shown").await, ["1|7"]);
    assert!(sales.simple_query("TABLE notes").await.is_err());

    let answer = format!("{:?}", sales.simple_query("SELECT * FROM shown WHERE note::int = 1").await);
    assert!(!answer.contains("hidden"), "{answer}");

    let filtered = "CREATE VIEW inner_notes AS SELECT * FROM notes WHERE tenant = 1 OR id < 0; CREATE VIEW own AS SELECT * FROM inner_notes";
    sql(&owner, filtered).await;
    let password = secrets.run("user set clerk --tables shown,own");
    let clerk = secrets.log_in(primary, "clerk", &password).await.unwrap();
    for view in ["shown", "own"] {
        for query in [
            "SELECT id FROM $ WHERE note::int = 7",
            "SELECT id FROM $ WHERE id = 1 OR note::int = 7",
            "SELECT min(id) FROM $ GROUP BY note HAVING note::int = 7",
            "SELECT id FROM $ ORDER BY note::int LIMIT 1",
            "SELECT note::int - 6 FROM $",
            "SELECT id FROM $ JOIN generate_series(7, 8) AS g ON g = note::int",
            "SELECT 1 WHERE EXISTS (SELECT FROM $ WHERE note::int = 7)",
            "SELECT id FROM $ WHERE (SELECT note::int) = 7",
        ] {
            assert_eq!(sql(&clerk, &query.replace('$', view)).await, ["1"], "{query} of {view}");
        }
    }
}
