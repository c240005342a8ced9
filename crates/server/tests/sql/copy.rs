//! COPY, in both halves of the protocol.

use std::pin::pin;

use futures::{SinkExt, TryStreamExt};

use crate::node::Node;

#[tokio::test]
async fn rows_go_in_and_come_out() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    wire.says("COPY t (v, k) FROM STDIN; SELECT 1", "send data").await;
    wire.message(b'd', &[b"x,\\ty\t4\n\\"]).message(b'd', &[b"N\t5\n"]).message(b'c', &[]);
    wire.hears("COPY 2; (1); SELECT 1; idle").await;
    let copy = "COPY (SELECT * FROM t WHERE k > 3) TO STDOUT (FORMAT csv, HEADER)";
    wire.says(copy, "k,v\n; 4,\"x,\ty\"\n; 5,\n; COPY 2; idle").await;
}

#[tokio::test]
async fn a_copy_that_fails_leaves_nothing_and_the_rest_of_its_data_is_ignored() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    for (data, error) in [("4\td\nfive\te\n", "ERROR 22P02; idle"), ("4\td\n1\ta\n", "ERROR 23505; idle")] {
        wire.says("COPY t FROM STDIN", "send data").await;
        wire.message(b'd', &[data.as_bytes()]).message(b'd', &[b"6\tf\n"]).message(b'c', &[]).hears(error).await;
    }
    wire.run("COPY t FROM STDIN").sync().hears("send data").await;
    wire.message(b'd', &[b"4\td\n"]).message(b'f', &[b"changed my mind\0"]).sync().hears("ERROR 57014; idle").await;
    wire.says("COPY t (k) TO STDOUT", "1\n; 2\n; 3\n; COPY 3; idle").await;
}

#[tokio::test]
async fn a_driver_pipes_one_table_into_another_in_every_format() {
    let node = Node::start().await;
    let (reader, writer) = (node.client().await, node.client().await);
    let fill = "INSERT INTO t SELECT g, md5(g::text) || E'\\n\",' FROM generate_series(4, 20000) g";
    reader.batch_execute(fill).await.unwrap();
    let rows = async |table: &str| {
        let rows = reader.query(&format!("SELECT * FROM {table}"), &[]).await.unwrap();
        rows.iter().map(|row| (row.get(0), row.get(1))).collect::<Vec<(i32, String)>>()
    };
    for format in ["text", "csv", "binary"] {
        writer.batch_execute(&format!("CREATE TABLE as_{format} (k int PRIMARY KEY, v text)")).await.unwrap();
        let mut source = pin!(reader.copy_out(&format!("COPY t TO STDOUT (FORMAT {format})")).await.unwrap());
        let mut sink = pin!(writer.copy_in(&format!("COPY as_{format} FROM STDIN (FORMAT {format})")).await.unwrap());
        while let Some(data) = source.try_next().await.unwrap() {
            sink.feed(data).await.unwrap();
        }
        assert_eq!(sink.finish().await.unwrap(), 20000);
        assert!(rows(&format!("as_{format}")).await == rows("t").await, "{format}");
    }
}
