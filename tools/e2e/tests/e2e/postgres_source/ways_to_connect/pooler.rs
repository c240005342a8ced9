//! Behind a pooler that drops startup parameters, or that forgets settings between messages.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::super::{Trio, decoder_at, source_with};
use crate::harness::{Node, assert_mentions, sql, wait_for};

const SCHEMA: &str = r"
    CREATE TABLE t (id int PRIMARY KEY, x float8, day date, span interval, bytes bytea);
    INSERT INTO t VALUES (1, 0.1::float8 + 0.2, '2020-02-03', '-1 day -2 hours', '\x00ff');
    ALTER DATABASE postgres SET extra_float_digits = 0; ALTER DATABASE postgres SET DateStyle = 'SQL, DMY';
    ALTER DATABASE postgres SET IntervalStyle = sql_standard; ALTER DATABASE postgres SET bytea_output = escape;
    ALTER DATABASE postgres SET quote_all_identifiers = on";

/// Returns the address of a pooler that passes on only the user, the database and `replication`. If
/// it `forgets`, each query ends by resetting every setting.
async fn pooler(target: String, forgets: bool) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        loop {
            tokio::spawn(carry(listener.accept().await.unwrap().0, target.clone(), forgets));
        }
    });
    address
}

async fn carry(client: TcpStream, target: String, forgets: bool) -> std::io::Result<()> {
    let framed = |body: &[u8]| [&(body.len() as u32 + 4).to_be_bytes(), body].concat();
    let (mut from_client, mut to_client) = client.into_split();
    let (mut from_server, mut to_server) = TcpStream::connect(target).await?.into_split();
    from_client.read_u64().await?;
    to_client.write_u8(b'N').await?;
    tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_client).await });

    let mut startup = vec![0; from_client.read_u32().await? as usize - 4];
    from_client.read_exact(&mut startup).await?;
    let words: Vec<_> = startup[4..].split_inclusive(|&byte| byte == 0).collect();
    let kept = words.chunks(2).filter(|pair| matches!(pair[0], b"user\0" | b"database\0" | b"replication\0" | b"\0"));
    to_server.write_all(&framed(&[&startup[..4], &kept.collect::<Vec<_>>().concat().concat()].concat())).await?;
    loop {
        let tag = from_client.read_u8().await?;
        let mut body = vec![0; from_client.read_u32().await? as usize - 4];
        from_client.read_exact(&mut body).await?;
        if forgets && tag == b'Q' {
            body.splice(body.len() - 1.., *b"; RESET ALL\0");
        }
        to_server.write_all(&[&[tag], &framed(&body)[..]].concat()).await?;
    }
}

#[tokio::test]
async fn values_are_whole_behind_a_pooler_that_drops_every_setting() {
    let postgres = source_with(SCHEMA).await;
    let mut decoder = decoder_at(&pooler(postgres.address.clone(), false).await, &[]);
    decoder.restart().await;
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.run("INSERT INTO t SELECT 2, 1 / 3::float8, day, span, bytes FROM t").await;
    // A replica answers only a session that has put those defaults aside.
    let query = "SET extra_float_digits = 1; SET DateStyle = ISO; SET IntervalStyle = postgres; SET bytea_output = hex;
                 SET quote_all_identifiers = off; SELECT * FROM t ORDER BY id";
    let replica = trio.replica.connect().await;
    let rows = wait_for("both rows", async || Some(sql(&replica, query).await).filter(|rows| rows.len() == 2)).await;
    assert_eq!(rows, trio.run(query).await);
}

#[tokio::test]
async fn a_pooler_that_forgets_settings_is_refused() {
    let postgres = source_with(SCHEMA).await;
    let mut decoder = decoder_at(&pooler(postgres.address.clone(), true).await, &[]);
    decoder.start();
    wait_for("a refusal", async || decoder.log().contains("cannot follow").then_some(())).await;
    assert_mentions(&decoder.log(), &["reads back as", "pooler"]);
}
