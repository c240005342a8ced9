//! A node with no credentials, and the other users of its machine. Only root can be another user, so for anyone else
//! these tests have a socket with no owner stand in for a stranger's.

use std::io::Write;
use std::net::TcpStream;

use freshet_net::peer::{Link, Message, Request};
use rustix::process::geteuid;
use rustix::thread::{Uid, set_thread_uid};
use tokio_postgres::NoTls;

use crate::harness::{DEADLINE, Node, assert_mentions, sql, wait_for};

const STRANGER: u32 = 4711;

/// A socket belongs to the user of the thread that made it.
fn connect_as_a_stranger(address: &str) -> tokio::net::TcpStream {
    let connect = || {
        set_thread_uid(Uid::from_raw(STRANGER)).unwrap();
        TcpStream::connect(address).unwrap()
    };
    let socket = std::thread::scope(|scope| scope.spawn(connect).join().unwrap());
    socket.set_nonblocking(true).unwrap();
    tokio::net::TcpStream::from_std(socket).unwrap()
}

/// What a stranger hears on the SQL port, and on the peer port.
async fn answers_to_a_stranger(node: &Node) -> [Result<(), String>; 2] {
    let config = node.url().parse::<tokio_postgres::Config>().unwrap();
    let login = config.connect_raw(connect_as_a_stranger(&node.sql_address), NoTls).await;
    let mut link = Link::new(Box::new(connect_as_a_stranger(&node.peer_address)));
    link.sender.send(&Message::Hello { database: None, request: Request::Verify }).await.unwrap();
    let welcome = link.receiver.receive(DEADLINE).await;
    [login.map(drop).map_err(|error| format!("{error:?}")), welcome.map(drop).map_err(|error| error.to_string())]
}

#[tokio::test]
async fn only_its_own_user_and_root_get_in_unless_it_is_insecure() {
    let mut primary = Node::primary(&[]).await;
    sql(&primary.connect().await, "CREATE TABLE pay (id int PRIMARY KEY)").await;

    // The kernel gives a closed socket's owner as root. This one is closed before the node accepts it.
    primary.pause();
    let (startup, query) = (b"\0\0\0\x16\0\x03\0\0user\0freshet\0\0", b"Q\0\0\0\x13DROP TABLE pay\0");
    TcpStream::connect(&primary.sql_address).unwrap().write_all(&[&startup[..], query].concat()).unwrap();
    primary.resume();
    wait_for("its refusal", async || primary.log().contains("it has been closed").then_some(())).await;
    assert_eq!(sql(&primary.connect().await, "SELECT count(*) FROM pay").await, ["0"]);

    if geteuid().is_root() {
        for answer in answers_to_a_stranger(&primary).await {
            assert_mentions(&answer.unwrap_err(), &["from user 4711", "--credentials", "--insecure"]);
        }
        primary.flags.push("--insecure".into());
        primary.restart().await;
        assert_eq!(answers_to_a_stranger(&primary).await, [Ok(()), Ok(())]);
    }
}
