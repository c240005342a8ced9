//! `messages.txt` holds each message twice: a line of JSON, written by hand, and then its bytes.

use std::fmt::Write;
use std::fs;

use freshet_net::peer::{Link, Message, Refusal, Request};
use freshet_net::status::Role;
use freshet_types::{Type, Value, WIRE_VERSION};
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio::net::TcpStream;

use super::{is_recording, samples};
use crate::harness::{DEADLINE, Node, assert_mentions};

const FILE: &str = "messages.txt";
/// A request for a base backup.
const HELLO_OF_VERSION_1: &str = "46720100030000006534fea7fa93fd55000004";

fn read(version: u16) -> String {
    fs::read_to_string(samples("wire", version).join(FILE)).expect("each version has samples")
}

fn is_json(line: &&str) -> bool {
    line.starts_with(['{', '"'])
}

fn parse(json: &str) -> Message {
    serde_json::from_str(json).unwrap_or_else(|error| panic!("{json}: {error}"))
}

async fn to_hex(message: &Message) -> String {
    let ((near, mut far), mut bytes) = (duplex(1 << 20), Vec::new());
    Link::new(Box::new(near)).sender.send(message).await.unwrap();
    far.read_to_end(&mut bytes).await.unwrap();
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

pub fn bytes_of(hex: &str) -> Vec<u8> {
    (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()).collect()
}

/// A refusal arrives as an error.
async fn received(hex: &str) -> String {
    let (near, mut far) = duplex(1 << 20);
    far.write_all(&bytes_of(hex)).await.unwrap();
    format!("{:?}", Link::new(Box::new(near)).receiver.receive(DEADLINE).await)
}

/// Serde lists an enum's variants when it is given one that is not among them.
fn variants<T: DeserializeOwned>() -> Vec<String> {
    let complaint = serde_json::from_str::<T>("\"?\"").err().unwrap().to_string();
    let names: Vec<String> = complaint.split('`').skip(3).step_by(2).map(String::from).collect();
    assert!(names.len() > 1, "serde has changed its words: {complaint}");
    names
}

#[tokio::test]
async fn every_message_has_the_bytes_that_it_had() {
    let mut text = String::new();
    for json in read(WIRE_VERSION).lines().filter(is_json) {
        writeln!(text, "{json}\n{}\n", to_hex(&parse(json)).await).unwrap();
    }
    if is_recording() {
        // By a rename, since the other tests are reading it.
        let [draft, path] = ["draft", FILE].map(|name| samples("wire", WIRE_VERSION).join(name));
        fs::write(&draft, &text).and_then(|()| fs::rename(&draft, path)).unwrap();
    }
    for (now, then) in text.lines().zip(read(WIRE_VERSION).lines()) {
        assert_eq!(now, then, "the protocol has changed; CONTRIBUTING.md says how to add a version");
    }

    let text = read(WIRE_VERSION);
    let mut lines = text.lines().filter(|line| !line.is_empty());
    while let Some(json) = lines.next() {
        let received = received(lines.next().expect("record the bytes with RECORD=1")).await;
        match parse(json) {
            Message::Refused(Refusal::TooOld(why) | Refusal::Other(why)) => assert_mentions(&received, &[&why]),
            Message::Refused(Refusal::Forked) => assert_eq!(received, "Err(Forked)"),
            Message::Refused(Refusal::Overruled(on)) => assert_eq!(received, format!("Err(Overruled({on}))")),
            message => assert_eq!(received, format!("Ok({message:?})")),
        }
    }
}

#[test]
fn every_variant_has_a_sample() {
    let text = format!("\n{}", read(WIRE_VERSION));
    for (place, variants) in [
        ("\n", variants::<Message>()),
        ("\"request\":", variants::<Request>()),
        ("\"Refused\":", variants::<Refusal>()),
        ("\"ty\":", variants::<Type>()),
        ("\"missing\":", variants::<Value>()),
    ] {
        for variant in variants {
            let has_sample = ["", "{"].iter().any(|brace| text.contains(&format!("{place}{brace}\"{variant}\"")));
            assert!(has_sample, "add a line with {place}{variant} to {FILE}, and run these tests with RECORD=1");
        }
    }
}

#[tokio::test]
async fn a_node_of_another_version_is_told_what_to_do() {
    let mut decoder = Node::new(Role::Decoder, &["--source", "127.0.0.1:1"]);
    decoder.start();
    decoder.wait_until("has started", |status| status.upstream.is_some()).await;

    let mut socket = TcpStream::connect(&decoder.peer_address).await.unwrap();
    socket.write_all(&bytes_of(HELLO_OF_VERSION_1)).await.unwrap();
    let refusal = Link::new(Box::new(socket)).receiver.receive(DEADLINE).await.unwrap_err();
    assert_mentions(&refusal.to_string(), &["speaks protocol version 1", "run the same release on both"]);
}
