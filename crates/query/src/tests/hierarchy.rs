//! A parent's rows include its descendants'.

use freshet_types::{SqlState, Table, TableState, Type, Value};

use super::MB;
use super::fixture::Fixture;

const COLUMNS: [(&str, Type); 2] = [("id", Type::Int4), ("v", Type::Int4)];

fn adopt(fixture: &Fixture, parent: &Table, children: &[&str]) {
    fixture.define(&Table { children: children.iter().map(ToString::to_string).collect(), ..parent.clone() });
}

fn filled(fixture: &Fixture, name: &str, columns: &[(&str, Type)], row: &[i64]) -> Table {
    let table = fixture.table(name, columns, 1);
    fixture.insert(&table, [row.iter().copied().map(Value::Int).collect()]);
    table
}

#[tokio::test]
async fn each_descendant_is_read_once_and_its_columns_are_found_by_name() {
    let fixture = Fixture::new(64 * MB);
    let (parent, left) = (filled(&fixture, "parent", &COLUMNS, &[3, 1]), filled(&fixture, "l", &COLUMNS, &[2, 10]));
    let right = filled(&fixture, "r", &COLUMNS, &[3, 100]);
    filled(&fixture, "of_both", &[("own", Type::Int4), COLUMNS[1], COLUMNS[0]], &[7, 1000, 1]);
    adopt(&fixture, &parent, &["l", "r"]);
    [left, right].iter().for_each(|child| adopt(&fixture, child, &["of_both"]));

    assert_eq!(fixture.query("SELECT * FROM parent ORDER BY id, v").await, ["1|1000", "2|10", "3|1", "3|100"]);
    assert_eq!(fixture.query("SELECT count(*), sum(v) FROM l").await, ["2|1010"]);
    assert_eq!(fixture.query("SELECT v FROM parent WHERE id = 1").await, ["1000"]);
    assert_eq!(fixture.query("SELECT count(*) FROM (SELECT FROM parent LIMIT 3) t").await, ["3"]);
}

#[tokio::test]
async fn a_parent_may_have_more_partitions_than_a_query_may_have_tables() {
    let fixture = Fixture::new(64 * MB);
    let names: Vec<_> = (0..1000).map(|id| filled(&fixture, &format!("part{id}"), &COLUMNS, &[id, 1]).name).collect();
    adopt(&fixture, &fixture.table("parent", &COLUMNS, 1), &names.iter().map(String::as_str).collect::<Vec<_>>());
    assert_eq!(fixture.query("SELECT sum(b.v) FROM parent a JOIN parent b USING (id)").await, ["1000"]);
    fixture.take_read();
    assert_eq!(fixture.query("SELECT v FROM parent WHERE id = 7").await, ["1"]);
    assert_eq!(fixture.take_read(), 1);
}

#[tokio::test]
async fn a_parent_is_refused_while_a_descendant_cannot_be_read() {
    let fixture = Fixture::new(64 * MB);
    adopt(&fixture, &filled(&fixture, "parent", &COLUMNS, &[1, 1]), &["child"]);
    let refusal = async || fixture.error("SELECT sum(v) FROM parent").await;
    assert_eq!(refusal().await.state, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE);

    fixture.table("child", &[COLUMNS[0], ("v", Type::Text)], 1);
    assert!(refusal().await.message.contains("no column like its v"));

    let state = TableState::SetAside { reason: "it has row security".into(), remedy: "Allow it.".into() };
    fixture.define(&Table { state, ..fixture.table("child", &COLUMNS, 1) });
    assert!(refusal().await.message.contains("row security"));
}
