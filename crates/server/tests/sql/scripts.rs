//! Scripts whose answers were recorded from PostgreSQL.
//!
//! A line of SQL is followed by `=>` and PostgreSQL's reply, or by `!>` and ours where we differ on
//! purpose. To record again, set `RECORD_FROM` to the `host:port` of a PostgreSQL with locale C, time
//! zone UTC, and an empty database `freshet` that trusts the user `freshet`.

use std::path::Path;

use crate::node::Node;
use crate::wire::Wire;

async fn reply(wire: &mut Wire, sql: &str) -> String {
    let heard = wire.query(sql).listen(|word, _| matches!(word, "idle" | "open" | "failed")).await;
    heard.trim_end_matches("; idle").to_owned()
}

fn is_sql(line: &str) -> bool {
    !line.is_empty() && !["--", "=>", "!>"].iter().any(|mark| line.starts_with(mark))
}

async fn record(path: &Path, address: &str) {
    let (mut postgres, script) = (Wire::log_in(address).await, std::fs::read_to_string(path).unwrap());
    let (mut lines, mut recorded) = (script.lines().filter(|line| !line.starts_with("=>")).peekable(), String::new());
    while let Some(line) = lines.next() {
        recorded += &format!("{line}\n");
        if is_sql(line) && !lines.peek().is_some_and(|next| next.starts_with("!>")) {
            recorded += &format!("=> {}\n", reply(&mut postgres, line).await);
        }
    }
    std::fs::write(path, recorded).unwrap();
}

async fn play(name: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/sql/scripts/{name}.sql"));
    if let Ok(address) = std::env::var("RECORD_FROM") {
        record(&path, &address).await;
    }
    let (node, script) = (Node::start().await, std::fs::read_to_string(path).unwrap());
    let (mut wire, mut differences) = (node.wire().await, String::new());
    for (sql, expected) in script.lines().zip(script.lines().skip(1)).filter(|(line, _)| is_sql(line)) {
        let heard = reply(&mut wire, sql).await;
        if expected.get(3..) != Some(&heard) {
            differences += &format!("\n{sql}\n{expected}\nbut {heard}\n");
        }
    }
    assert!(differences.is_empty(), "{differences}");
}

macro_rules! scripts {
    ($($name:ident),*) => {$(
        #[tokio::test]
        async fn $name() {
            play(stringify!($name)).await;
        }
    )*};
}

scripts!(numbers, logic, text, time, insert, modify, schema);
