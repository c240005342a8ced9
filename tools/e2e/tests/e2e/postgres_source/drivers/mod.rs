//! A driver that meets a type that it does not know asks the catalog. It must read from a replica what it reads from
//! the source.

mod kept_definitions;
mod messages;
mod pools;
mod sessions;

use tokio_postgres::Client;
use tokio_postgres::types::{FromSql, Type};

use super::Trio;
use crate::clients::python;
use crate::harness::needs::java;
use crate::harness::{assert_mentions, output_of};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/postgres_source/drivers");

/// `known` has types that a replica knows, `converted` opaque ones that have a binary form, and `opaque` others.
const SCHEMA: &str = r#"
    CREATE EXTENSION citext;
    CREATE EXTENSION hstore;
    CREATE SCHEMA other;
    CREATE TYPE stage AS ENUM ('new', 'paid');
    CREATE TYPE other.mood AS ENUM ('sad', 'glad');
    CREATE TYPE pair AS (a int, b text);
    CREATE TABLE known (
        id int PRIMARY KEY, stage stage, stages stage[], mood other.mood, email citext, emails citext[], counts int[],
        prices numeric[], took interval, host inet
    );
    INSERT INTO known VALUES (1, 'paid', '{new,paid}', 'glad', 'Ann', '{A,b}', '{1,NULL}', '{1.5}', '1 day', '10.0.0.1');
    CREATE TABLE converted (id oid, ids oid[], letter "char", place point, area box, at timetz, key int PRIMARY KEY);
    INSERT INTO converted VALUES
        (4000000000, '{1,2}', 'c', '(0.1,-2e30)', '(3,4),(1,2)', '10:00:00.5+02', 1),
        (0, '{}', '', '(Infinity,0)', '(0,0),(0,0)', '23:00-03:30', 2);
    CREATE TABLE opaque (id int PRIMARY KEY, span int4range, pair pair, tags hstore, words tsvector);
    INSERT INTO opaque VALUES (1, '[1,3)', '(1,x)', 'a=>b', 'a b');"#;

const OPAQUE_TEXTS: [&str; 4] = ["[1,3)", "(1,x)", r#""a"=>"b""#, "'a' 'b'"];

/// A value as it was sent, with all that the driver has learnt of its type.
#[derive(Debug, PartialEq)]
struct Sent(Type, Vec<u8>);

impl FromSql<'_> for Sent {
    fn from_sql(ty: &Type, bytes: &[u8]) -> Result<Sent, Box<dyn std::error::Error + Send + Sync>> {
        Ok(Sent(ty.clone(), bytes.to_vec()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

async fn values(client: &Client, query: &str) -> Vec<Sent> {
    let rows = client.query(query, &[]).await.expect(query);
    rows.iter().flat_map(|row| (0..row.len()).map(|column| row.get(column))).collect()
}

#[tokio::test]
async fn drivers_look_up_the_types_that_they_do_not_know() {
    let trio = Trio::start(SCHEMA).await;
    let (source, replica) = (trio.postgres.connect().await, trio.catch_up(&trio.replica).await);
    for query in ["SELECT * FROM known", "SELECT * FROM converted ORDER BY key"] {
        assert_eq!(values(&replica, query).await, values(&source, query).await);
    }
    let as_text = OPAQUE_TEXTS.map(|text| Sent(Type::TEXT, text.into()));
    assert_eq!(values(&replica, "SELECT span, pair, tags, words FROM opaque").await, as_text);

    let (source, replica) = (trio.postgres.url(), trio.replica.url());
    let with_python = |url: &str| output_of(python().args([&format!("{DIRECTORY}/read.py"), url]));
    assert_mentions(&with_python(&source), &["'paid'"]);
    assert_eq!(with_python(&replica), with_python(&source));

    let with_jdbc = |url: &str| {
        let url = format!("jdbc:postgresql://{}?user=freshet", url.split_once('@').unwrap().1);
        output_of(java().args([&format!("{DIRECTORY}/Read.java"), &url]))
    };
    let from_source = with_jdbc(&source);
    assert_mentions(&from_source, &["int4range", "[new, paid]"]);
    assert_eq!(with_jdbc(&replica), from_source);
}

#[tokio::test]
async fn a_driver_reads_opaque_columns_through_a_cursor_or_a_named_statement() {
    let trio = Trio::start(SCHEMA).await;
    let mut replica = trio.catch_up(&trio.replica).await;
    let (block, query) = (replica.transaction().await.unwrap(), "SELECT span, pair, tags, words FROM opaque");
    block.batch_execute(&format!("PREPARE named AS {query}")).await.unwrap();
    for (command, limit) in
        [("FETCH ALL FROM c", 0), ("FETCH ALL FROM c", 1), ("EXECUTE named", 0), ("EXECUTE named", 1)]
    {
        block.batch_execute(&format!("DECLARE c CURSOR FOR {query}")).await.unwrap();
        let rows = block.query_portal(&block.bind(command, &[]).await.unwrap(), limit).await.expect(command);
        assert_eq!([0, 1, 2, 3].map(|column| rows[0].get::<_, &str>(column)), OPAQUE_TEXTS);
        block.batch_execute("CLOSE c").await.unwrap();
    }
}
