//! Ports that stay a test's own while its node is down.
//!
//! They come in blocks, from below the range that the kernel hands to outgoing connections. A test
//! claims a block by listening on its first port, which every other test process can see. On a machine that hands out
//! lower ports than Linux usually does, `TEST_PORTS_FROM` moves them all.

use std::net::{TcpListener, TcpStream};
use std::ops::Range;

const HOST: &str = "127.0.0.1";
const RANGE: Range<u16> = 20_000..32_000;
const BLOCK: u16 = 24;

pub struct Ports {
    first: u16,
    _claim: TcpListener,
}

impl Ports {
    pub fn claim() -> Ports {
        let start = std::env::var("TEST_PORTS_FROM").map_or(RANGE.start, |port| port.parse().expect("a port"));
        let try_block = |_| {
            let block = start + rand::random_range(0..RANGE.len() as u16 / BLOCK) * BLOCK;
            let claim = TcpListener::bind((HOST, block)).ok()?;
            // Binding would be a worse test: a child that another thread is starting could inherit the port.
            let unused = (block + 1..block + BLOCK).all(|port| TcpStream::connect((HOST, port)).is_err());
            unused.then_some(Ports { first: block + 1, _claim: claim })
        };
        (0..10_000).find_map(try_block).expect("a free block of ports")
    }

    /// The block has 23 ports in a row.
    pub fn port(&self, index: u16) -> u16 {
        assert!(index < BLOCK - 1);
        self.first + index
    }

    pub fn address(&self, index: u16) -> String {
        format!("{HOST}:{}", self.port(index))
    }
}
