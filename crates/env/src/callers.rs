//! Who may connect to a node's SQL and peer ports before any handshake.
//!
//! A node with no credentials asks nobody for proof. On loopback the kernel knows who owns the other end of a TCP
//! connection, so such a node admits only its own user and root, as a data directory's permissions do.

use std::io;
use std::net::SocketAddr;

use netlink_packet_core::{NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_packet_sock_diag::{AF_INET, AF_INET6, IPPROTO_TCP, SockDiagMessage, TCP_LISTEN};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with};
use rustix::process::geteuid;

const ROOT: u32 = 0;
/// `INET_DIAG_NOCOOKIE`: the socket is named by its addresses alone.
const NO_COOKIE: [u8; 8] = [0xff; 8];
const REPLY_BYTES_MAX: usize = 4096;

/// Whose connections a node takes.
#[derive(Clone, Copy, PartialEq)]
pub enum Callers {
    /// Credentials, or the operator's word, stand in for a check.
    Anyone,
    /// Only sockets of this process's user, or of root. The port must be on loopback.
    OwnUser,
}

impl Callers {
    /// Checks a connection that was just accepted at `listener` from `caller`. The error is for the caller to read.
    pub fn admit(self, listener: &str, caller: &str) -> Result<(), String> {
        if self == Callers::Anyone {
            return Ok(());
        }
        let own = geteuid().as_raw();
        let found = match owner_of(caller, listener) {
            Ok(owner) if owner == own || owner == ROOT => return Ok(()),
            Ok(owner) => format!("this connection is from user {owner}"),
            Err(cause) => format!("the owner of this connection is unknown ({cause})"),
        };
        Err(format!(
            "a node with no credentials admits only its own system user ({own}) and root, and {found}; \
             connect as one of those, or start the node with --credentials, or with --insecure to admit anyone"
        ))
    }
}

/// The user who owns the local TCP socket that connects `from` to `to`, by sock_diag(7). The kernel finds one socket
/// by its hash, and replies before the request returns.
fn owner_of(from: &str, to: &str) -> io::Result<u32> {
    let [from, to] = [from, to].map(|address| address.parse::<SocketAddr>().map_err(io::Error::other));
    let (from, to) = (from?, to?);
    let request = InetRequest {
        family: if from.is_ipv4() { AF_INET } else { AF_INET6 },
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::empty(),
        states: StateFlags::all(),
        socket_id: SocketId {
            source_address: from.ip(),
            source_port: from.port(),
            destination_address: to.ip(),
            destination_port: to.port(),
            interface_id: 0,
            cookie: NO_COOKIE,
        },
    };
    let mut message = NetlinkMessage::new(NetlinkHeader::default(), SockDiagMessage::InetRequest(request).into());
    message.header.flags = NLM_F_REQUEST;
    message.finalize();
    let mut bytes = [0; REPLY_BYTES_MAX];
    message.serialize(&mut bytes[..message.buffer_len()]);

    let kernel =
        socket_with(AddressFamily::NETLINK, SocketType::DGRAM, SocketFlags::CLOEXEC, Some(netlink::SOCK_DIAG))?;
    send(&kernel, &bytes[..message.buffer_len()], SendFlags::empty())?;
    let (length, _) = recv(&kernel, &mut bytes, RecvFlags::DONTWAIT)?;
    match NetlinkMessage::deserialize(&bytes[..length]).map_err(io::Error::other)?.payload {
        // A socket that has been closed has no inode, and may pass for root's. For one that is gone, the kernel
        // offers any listener on its port.
        NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(socket))
            if socket.header.inode != 0 && socket.header.state != TCP_LISTEN =>
        {
            Ok(socket.header.uid)
        }
        NetlinkPayload::Error(error) => Err(error.to_io()),
        _ => Err(io::Error::other("it has been closed")),
    }
}

#[cfg(test)]
#[expect(clippy::disallowed_types, reason = "the kernel's own sockets are under test")]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn an_open_socket_has_its_owner_and_a_closed_one_has_none() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap();
        let client = TcpStream::connect(port).unwrap();
        let (_accepted, caller) = listener.accept().unwrap();
        let (port, caller) = (port.to_string(), caller.to_string());
        assert_eq!(owner_of(&caller, &port).unwrap(), geteuid().as_raw());
        assert_eq!(Callers::OwnUser.admit(&port, &caller), Ok(()));
        drop(client);
        assert!(Callers::OwnUser.admit(&port, &caller).unwrap_err().contains("--insecure"));
    }

    #[test]
    fn a_listener_does_not_pass_for_a_caller() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(owner_of(&listener.local_addr().unwrap().to_string(), "127.0.0.1:1").is_err());
    }
}
