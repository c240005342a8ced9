//! PostgreSQL's meaning, for the source's version and encoding, and in its order of evaluation.
//!
//! Each script beside this file has one query on each line, over the tables of `schema.sql`. The source must answer it, and a
//! replica must give the same rows in the same order. A line that begins with `?` may be refused instead. `PG_BIN` chooses
//! the older of the two sources, so any version can be tried.

mod awkward_reads;
mod functions;
mod indexes;
mod inverted;
mod known_types;
mod partitions;
mod routines;
mod short_plans;
mod text_search;

use freshet_net::status::Role;
use tokio_postgres::types::{IsNull, ToSql, Type, to_sql_checked};

use super::Trio;
use super::failover::follow;
use super::right_or_refused::{Answers, PGOUTPUT, assert_right, assert_right_or_refused, try_sql};
use crate::harness::{Node, Postgres, connect, sql};

const SCHEMA: &str = include_str!("schema.sql");
/// A parallel plan of PostgreSQL's may take the arms of a union in any order.
const SETTINGS: [&str; 2] = ["wal_level=logical", "max_parallel_workers_per_gather=0"];

/// A source that has the schema in a database of some encoding, and its replica.
struct Pair {
    trio: Trio,
    source_url: String,
}

impl Pair {
    async fn start() -> Pair {
        Pair::on(Postgres::start_with(&SETTINGS).await, "UTF8").await
    }

    async fn recent() -> Pair {
        Pair::on(Postgres::start_at_least(18, &SETTINGS).await, "UTF8").await
    }

    async fn on(postgres: Postgres, encoding: &str) -> Pair {
        Pair::having(postgres, encoding, [SCHEMA.to_owned()]).await
    }

    /// A source that has run each of `transactions` before it is followed.
    async fn having(postgres: Postgres, encoding: &str, transactions: impl IntoIterator<Item = String>) -> Pair {
        Pair::created_with(postgres, &format!("ENCODING '{encoding}'"), transactions).await
    }

    /// The same, with any options of CREATE DATABASE.
    async fn created_with(postgres: Postgres, options: &str, transactions: impl IntoIterator<Item = String>) -> Pair {
        let create = format!("CREATE DATABASE shop TEMPLATE template0 {options}");
        sql(&postgres.connect().await, &create).await;
        let source_url = format!("postgres://freshet@{}/shop", postgres.address);
        let source = connect(&source_url).await.unwrap();
        for statements in transactions {
            sql(&source, &statements).await;
        }
        let decoder = Node::new(Role::Decoder, &[&["--source", &source_url][..], &PGOUTPUT].concat());
        Pair { trio: follow(postgres, decoder).await, source_url }
    }

    async fn answers(&self, query: &str) -> Answers {
        Answers::at(&self.source_url, &self.trio, &[query]).await
    }

    async fn compare(&self, script: &str) {
        let (mut answered, mut maybe_refused) = (Vec::new(), Vec::new());
        for line in script.lines().filter(|line| !line.is_empty() && !line.starts_with("--")) {
            match line.strip_prefix('?') {
                Some(query) => maybe_refused.push(self.answers(query).await),
                None => answered.push(self.answers(line).await),
            }
        }
        assert_right(&answered);
        assert_right_or_refused(&maybe_refused);
    }

    async fn plan(&self, query: &str) -> String {
        let replica = self.trio.catch_up(&self.trio.replica).await;
        try_sql(&replica, &format!("EXPLAIN {query}")).await.unwrap().join("\n")
    }
}

#[tokio::test]
async fn the_arms_of_a_union_all_give_their_rows_in_turn() {
    Pair::start().await.compare(include_str!("unions.sql")).await;
}

#[tokio::test]
async fn the_arms_run_at_once_beneath_an_aggregate_a_sort_or_a_join() {
    let (pair, both) = (Pair::start().await, "(SELECT id FROM prices UNION ALL SELECT price FROM prices) AS both_arms");
    assert!(pair.plan(&format!("SELECT id FROM {both}")).await.contains("ArmsInTurn"));
    for query in [
        format!("SELECT sum(id) FROM {both}"),
        format!("SELECT id % 7, count(*) FROM {both} GROUP BY 1 LIMIT 3"),
        format!("SELECT array_agg(id) FROM {both}"),
        format!("SELECT id FROM {both} ORDER BY id"),
        format!("SELECT id FROM {both} ORDER BY -id LIMIT 3"),
        format!("SELECT id FROM {both} JOIN answers USING (id)"),
        format!("SELECT rank() OVER (PARTITION BY id) FROM {both}"),
        format!("WITH kept AS MATERIALIZED (SELECT id FROM {both}) SELECT count(*) FROM kept"),
    ] {
        let plan = pair.plan(&query).await;
        assert!(plan.contains("UnionExec") && !plan.contains("ArmsInTurn"), "{query}\n{plan}");
    }
}

#[tokio::test]
async fn no_condition_that_can_fail_passes_one_of_postgresqls_fences() {
    Pair::start().await.compare(include_str!("fences.sql")).await;
}

#[tokio::test]
async fn a_condition_that_cannot_fail_narrows_the_scan_behind_a_fence() {
    let query = "WITH kept AS MATERIALIZED (SELECT * FROM prices) SELECT * FROM kept WHERE id = 7 AND 1 / price = 0";
    let plan = Pair::start().await.plan(query).await;
    assert!(plan.contains("keys=") && !plan.contains("keys=all") && !plan.contains("fence"), "{plan}");
}

#[tokio::test]
async fn a_guard_holds_in_every_kind_of_join() {
    let guarded = [
        "CASE WHEN items > 0 THEN total / items >= low END",
        "CASE items WHEN 0 THEN low > 5 ELSE total / items > low END",
        "CASE WHEN low < 0 THEN total / items > 0 ELSE low > total END",
        "CASE WHEN low > 0 THEN 1000 / low < total ELSE false END",
        "coalesce(CASE WHEN items = 0 THEN true END, total / items >= low)",
        "(items = 0 OR total / items >= low)",
    ];
    let joins = [
        "SELECT id, name FROM orders JOIN bands ON {} ORDER BY 1, 2",
        "SELECT id, name FROM orders LEFT JOIN bands ON {} ORDER BY 1, 2",
        "SELECT id, name FROM orders RIGHT JOIN bands ON {} ORDER BY 1, 2",
        "SELECT id, name FROM orders FULL JOIN bands ON id = length(name) - 2 AND {} ORDER BY 1, 2",
        "SELECT count(*) FROM orders, bands WHERE {}",
        "SELECT id FROM orders WHERE EXISTS (SELECT FROM bands WHERE {}) ORDER BY 1",
        "SELECT id FROM orders WHERE NOT EXISTS (SELECT FROM bands WHERE {}) ORDER BY 1",
        "SELECT id, (SELECT count(*) FROM bands WHERE {}) FROM orders ORDER BY 1",
    ];
    let queries = joins.iter().flat_map(|join| guarded.map(|condition| join.replace("{}", condition)));
    Pair::start().await.compare(&Vec::from_iter(queries).join("\n")).await;
}

#[tokio::test]
async fn a_subquery_has_its_columns_name_and_a_key_of_grouping_sets_may_begin_with_a_parenthesis() {
    Pair::start().await.compare(include_str!("names.sql")).await;
}

#[tokio::test]
async fn functions_and_literals_mean_what_they_do_in_the_sources_version() {
    Pair::start().await.compare(include_str!("versions.sql")).await;
    let recent = Pair::recent().await;
    recent.compare(concat!(include_str!("versions.sql"), include_str!("recent-versions.sql"))).await;
    let prepared = recent.trio.replica.connect().await.query_one(r"SELECT ascii(E'\v')", &[]).await.unwrap();
    assert_eq!(prepared.get::<_, i32>(0), 11);
}

/// A `jsonb` that is sent in its binary form.
#[derive(Debug)]
struct Document(&'static str);

impl ToSql for Document {
    fn to_sql(&self, _: &Type, out: &mut bytes::BytesMut) -> Result<IsNull, Box<dyn std::error::Error + Sync + Send>> {
        out.extend([1].into_iter().chain(self.0.bytes()));
        Ok(IsNull::No)
    }

    fn accepts(ty: &Type) -> bool {
        *ty == Type::JSONB
    }

    to_sql_checked!();
}

#[tokio::test]
async fn what_depends_on_bytes_goes_by_those_of_the_sources_encoding() {
    let script = include_str!("encodings.sql");
    for encoding in ["LATIN1", "WIN1252", "SQL_ASCII"] {
        let pair = Pair::on(Postgres::start_with(&SETTINGS).await, encoding).await;
        pair.compare(script).await;
        let mut printed = Vec::new();
        for url in [&pair.source_url, &pair.trio.replica.url()] {
            let (client, document) = (connect(url).await.unwrap(), Document(r#"{"größe": 1, "length": 2}"#));
            printed.push(client.query_one("SELECT $1::jsonb::text", &[&document]).await.unwrap().get::<_, String>(0));
        }
        assert_eq!(printed[1], printed[0], "{encoding}");
    }
    // Where a character may have several bytes, anything may be refused.
    let lenient = script
        .lines()
        .filter(|line| line.contains("SELECT"))
        .map(|line| format!("?{}\n", line.trim_start_matches('?')));
    Pair::on(Postgres::start_with(&SETTINGS).await, "EUC_JP").await.compare(&lenient.collect::<String>()).await;
}
