//! The state of the simulated network: links between hosts, ports, and the bytes on their way.
//!
//! Nothing here runs by itself. Whatever is sent is stamped with the time of its arrival, and whoever
//! waits for it sleeps until then. A cut holds back all that had not arrived when it began.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::{Buf, Bytes};
use tokio::io::ReadBuf;
use tokio::time::Instant;

use super::dice::Dice;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Crash {
    Kill,
    PowerCut,
}

/// What a connection holds in one direction, on the wire and unread.
const WINDOW_BYTES: usize = 256 << 10;
const PACKET_BYTES_MAX: usize = 16 << 10;
const JITTER_MICROS: u64 = 1000;
const BACKLOG_MAX: usize = 4096;
const FIRST_FREE_PORT: u16 = 32768;
/// How long keepalive probes take to find that a peer has lost power.
const SILENCE_NOTICED: Duration = Duration::from_secs(50);

pub type Host = Arc<str>;

/// One end of a connection. The two ends differ in the lowest bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SocketId(u64);

impl SocketId {
    fn peer(self) -> SocketId {
        SocketId(self.0 ^ 1)
    }
}

/// The outcome of a call that may have to wait: until its waker is woken, or until the given time.
pub enum Attempt<T> {
    Done(io::Result<T>),
    Wait(Option<Instant>),
}

#[derive(Default)]
pub struct Fabric {
    links: BTreeMap<(Host, Host), Link>,
    ports: BTreeMap<(Host, u16), Port>,
    /// Those that are open.
    sockets: BTreeMap<SocketId, Socket>,
    sockets_made: u64,
    unpowered: BTreeSet<Host>,
}

/// One direction between two hosts.
#[derive(Default)]
pub struct Link {
    pub delay: Duration,
    pub bytes_per_second: Option<u64>,
    pub cut_since: Option<Instant>,
    busy_until: Option<Instant>,
}

#[derive(Default)]
struct Port {
    backlog: VecDeque<(SocketId, Host)>,
    acceptor: Option<Waker>,
}

struct Socket {
    host: Host,
    peer_host: Host,
    /// In order; a packet never overtakes the one before it.
    incoming: VecDeque<(Instant, Bytes)>,
    incoming_bytes: usize,
    /// What a read finds after the last packet, and from when: the end of the stream, or an error.
    ending: Option<(Instant, Option<ErrorKind>)>,
    /// When news arrives that the peer is closed, after which writes fail.
    peer_closed: Option<Instant>,
    /// What was sent to a closed peer, and so never leaves the window.
    lost_bytes: usize,
    shut_down: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl Socket {
    fn new(host: &Host, peer_host: &Host) -> Socket {
        Socket {
            host: host.clone(),
            peer_host: peer_host.clone(),
            incoming: VecDeque::new(),
            incoming_bytes: 0,
            ending: None,
            peer_closed: None,
            lost_bytes: 0,
            shut_down: false,
            reader: None,
            writer: None,
        }
    }

    fn wake(&mut self) {
        [self.reader.take(), self.writer.take()].into_iter().flatten().for_each(Waker::wake);
    }
}

impl Link {
    /// When `bytes` that are sent now will arrive.
    pub fn send(&mut self, bytes: usize, dice: &Dice) -> Instant {
        let mut sent = Instant::now();
        if let Some(rate) = self.bytes_per_second {
            sent = sent.max(self.busy_until.unwrap_or(sent)) + Duration::from_secs_f64(bytes as f64 / rate as f64);
            self.busy_until = Some(sent);
        }
        sent + self.delay + Duration::from_micros(dice.below(JITTER_MICROS))
    }

    /// `None` if what was due at `arrival` is here.
    fn awaited<T>(&self, arrival: Instant) -> Option<Attempt<T>> {
        if self.cut_since.is_some_and(|since| since <= arrival) {
            return Some(Attempt::Wait(None));
        }
        (arrival > Instant::now()).then_some(Attempt::Wait(Some(arrival)))
    }
}

fn failed<T>(kind: ErrorKind) -> Attempt<T> {
    Attempt::Done(Err(kind.into()))
}

/// Faults.
impl Fabric {
    pub fn link(&mut self, from: &str, to: &str) -> &mut Link {
        self.links.entry((from.into(), to.into())).or_default()
    }

    pub fn heal(&mut self, chosen: impl Fn(&str, &str) -> bool) {
        self.links.iter_mut().filter(|((from, to), _)| chosen(from, to)).for_each(|(_, link)| link.cut_since = None);
        self.sockets.values_mut().for_each(Socket::wake);
    }

    /// What was waiting for a thin link leaves at once.
    pub fn uncap(&mut self, from: &str, to: &str) {
        let link = self.link(from, to);
        (link.bytes_per_second, link.busy_until) = (None, None);
        let latest = Instant::now() + link.delay;
        for socket in self.sockets.values_mut().filter(|socket| *socket.peer_host == *from && *socket.host == *to) {
            socket.incoming.iter_mut().for_each(|(arrival, _)| *arrival = latest.min(*arrival));
            socket.wake();
        }
    }

    pub fn reset(&mut self, a: &str, b: &str) {
        let between = |socket: &Socket| [[a, b], [b, a]].contains(&[&socket.host, &socket.peer_host]);
        self.sockets.extract_if(.., |_, socket| between(socket)).for_each(|(_, mut socket)| socket.wake());
    }

    pub fn crash(&mut self, host: &Host, crash: Crash, dice: &Dice) {
        let ports = self.ports.extract_if(.., |(owner, _), _| owner == host);
        ports.filter_map(|(_, port)| port.acceptor).for_each(Waker::wake);
        let owned: Vec<_> = self.sockets.iter().filter(|(_, socket)| socket.host == *host).map(|(&id, _)| id).collect();
        for id in owned {
            if let Some(peer) = self.sockets.get_mut(&id.peer()) {
                let arrived = peer.incoming.iter().take_while(|(arrival, _)| *arrival <= Instant::now()).count();
                let kept = arrived + dice.below((peer.incoming.len() - arrived) as u64 + 1) as usize;
                peer.incoming.truncate(kept);
                peer.ending = None;
            }
            match crash {
                Crash::Kill => self.close(id, Duration::ZERO, dice.pick(&[None, Some(ErrorKind::ConnectionReset)])),
                Crash::PowerCut => self.close(id, SILENCE_NOTICED, Some(ErrorKind::TimedOut)),
            }
        }
        if crash == Crash::PowerCut {
            self.unpowered.insert(host.clone());
        }
    }

    pub fn power_on(&mut self, host: &Host) {
        self.unpowered.remove(host);
    }
}

/// Ports.
impl Fabric {
    pub fn listen(&mut self, host: &Host, port: u16) -> io::Result<u16> {
        let mut candidates = if port == 0 { FIRST_FREE_PORT..=u16::MAX } else { port..=port };
        let port =
            candidates.find(|&port| !self.ports.contains_key(&(host.clone(), port))).ok_or(ErrorKind::AddrInUse)?;
        self.ports.insert((host.clone(), port), Port::default());
        Ok(port)
    }

    pub fn stop_listening(&mut self, host: &Host, port: u16) {
        for (id, _) in self.ports.remove(&(host.clone(), port)).unwrap_or_default().backlog {
            self.close(id, Duration::ZERO, Some(ErrorKind::ConnectionReset));
        }
    }

    /// `None` if no answer comes.
    pub fn connect(&mut self, from: &Host, to: &Host, port: u16) -> Option<io::Result<SocketId>> {
        if self.unpowered.contains(to) || self.link(from, to).cut_since.or(self.link(to, from).cut_since).is_some() {
            return None;
        }
        let Some(port) = self.ports.get_mut(&(to.clone(), port)) else {
            return Some(Err(ErrorKind::ConnectionRefused.into()));
        };
        if port.backlog.len() >= BACKLOG_MAX {
            return None;
        }
        let id = SocketId(self.sockets_made);
        self.sockets_made += 2;
        self.sockets.extend([(id, Socket::new(from, to)), (id.peer(), Socket::new(to, from))]);
        port.backlog.push_back((id.peer(), from.clone()));
        port.acceptor.take().into_iter().for_each(Waker::wake);
        Some(Ok(id))
    }

    /// The next connection and its peer's address; or else the waker is told of one.
    pub fn accept(&mut self, host: &Host, port: u16, waker: &Waker) -> Option<(SocketId, String)> {
        let port = self.ports.get_mut(&(host.clone(), port))?;
        let accepted = port.backlog.pop_front();
        port.acceptor = accepted.is_none().then(|| waker.clone());
        accepted.map(|(id, peer)| (id, format!("{peer}:{}", u64::from(FIRST_FREE_PORT) + id.0 % 28_000)))
    }
}

/// Connections. A socket that is not among the open ones was reset, or its process has crashed.
impl Fabric {
    pub fn read(&mut self, id: SocketId, buffer: &mut ReadBuf, waker: &Waker, dice: &Dice) -> Attempt<()> {
        let Some(socket) = self.sockets.get_mut(&id) else { return failed(ErrorKind::ConnectionReset) };
        let next = socket.incoming.front().map(|(arrival, _)| *arrival).or(socket.ending.map(|(arrival, _)| arrival));
        let link = &self.links[&(socket.peer_host.clone(), socket.host.clone())];
        if let Some(wait) = next.map_or(Some(Attempt::Wait(None)), |arrival| link.awaited(arrival)) {
            socket.reader = Some(waker.clone());
            return wait;
        }
        let Some((_, packet)) = socket.incoming.front_mut() else {
            return socket.ending.and_then(|(_, error)| error).map_or(Attempt::Done(Ok(())), failed);
        };
        let offered = if dice.chance(0.1) { 1 + dice.below(packet.len() as u64) as usize } else { packet.len() };
        let length = offered.min(buffer.remaining());
        buffer.put_slice(&packet[..length]);
        packet.advance(length);
        socket.incoming.pop_front_if(|(_, packet)| packet.is_empty());
        socket.incoming_bytes -= length;
        self.sockets.get_mut(&id.peer()).and_then(|peer| peer.writer.take()).into_iter().for_each(Waker::wake);
        Attempt::Done(Ok(()))
    }

    pub fn write(&mut self, id: SocketId, bytes: &[u8], waker: &Waker, dice: &Dice) -> Attempt<usize> {
        let room = self.sockets.get(&id.peer()).map_or(0, |peer| WINDOW_BYTES - peer.incoming_bytes);
        let Some(socket) = self.sockets.get_mut(&id) else { return failed(ErrorKind::ConnectionReset) };
        let (host, peer_host) = (socket.host.clone(), socket.peer_host.clone());
        if socket.shut_down {
            return failed(ErrorKind::BrokenPipe);
        }
        if let Some(news) = socket.peer_closed {
            let Some(wait) = self.links[&(peer_host, host)].awaited(news) else { return failed(ErrorKind::BrokenPipe) };
            // Until the news comes, what is written fills the window and goes nowhere.
            let length = bytes.len().min(WINDOW_BYTES - socket.lost_bytes);
            socket.lost_bytes += length;
            socket.writer = Some(waker.clone());
            return if length > 0 || bytes.is_empty() { Attempt::Done(Ok(length)) } else { wait };
        }
        let length = bytes.len().min(room).min(PACKET_BYTES_MAX);
        if length == 0 {
            socket.writer = Some(waker.clone());
            return if bytes.is_empty() { Attempt::Done(Ok(0)) } else { Attempt::Wait(None) };
        }
        let arrival = self.links.entry((host, peer_host)).or_default().send(length, dice);
        let peer = self.sockets.get_mut(&id.peer()).expect("a peer with room is open");
        peer.incoming.push_back((arrival, Bytes::copy_from_slice(&bytes[..length])));
        peer.incoming_bytes += length;
        peer.reader.take().into_iter().for_each(Waker::wake);
        Attempt::Done(Ok(length))
    }

    /// Ends what this socket sends. It can still receive.
    pub fn shut_down(&mut self, id: SocketId) {
        let Some(socket) = self.sockets.get_mut(&id) else { return };
        socket.shut_down = true;
        let arrival = Instant::now() + self.links[&(socket.host.clone(), socket.peer_host.clone())].delay;
        if let Some(peer) = self.sockets.get_mut(&id.peer()) {
            peer.ending.get_or_insert((arrival, None));
            peer.wake();
        }
    }

    /// The peer learns of it after `silence` and the link's delay: as `error`, or as a plain end.
    pub fn close(&mut self, id: SocketId, silence: Duration, error: Option<ErrorKind>) {
        let Some(mut socket) = self.sockets.remove(&id) else { return };
        socket.wake();
        let arrival = Instant::now() + silence + self.links[&(socket.host, socket.peer_host)].delay;
        if let Some(peer) = self.sockets.get_mut(&id.peer()) {
            peer.ending.get_or_insert((arrival, error));
            (peer.peer_closed, peer.lost_bytes) = (Some(arrival), socket.incoming_bytes);
            peer.wake();
        }
    }
}
