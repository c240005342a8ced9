//! The network seam over the simulated fabric. An address is a machine's name and a port.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep, sleep_until};

use super::fabric::{Attempt, Host, SocketId};
use super::machine::Life;
use crate::{Connection, Listener, Network};

const CONNECT_ATTEMPTS: usize = 60;
const CONNECT_RETRY: Duration = Duration::from_secs(1);

#[async_trait]
impl Network for Life {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let (from, (to, port)) = (&self.machine.0.host, self.resolve(address)?);
        let fabric = &self.commons().fabric;
        for _ in 0..CONNECT_ATTEMPTS {
            let arrival = fabric.lock().link(from, &to).send(0, self.dice());
            let way_back = fabric.lock().link(&to, from).delay;
            sleep_until(arrival + way_back).await;
            self.check()?;
            let answer = fabric.lock().connect(from, &to, port);
            match answer {
                Some(answer) => return Ok(Stream::boxed(self, answer?)),
                None => sleep(CONNECT_RETRY).await,
            }
        }
        Err(ErrorKind::TimedOut.into())
    }

    fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.check()?;
        let (host, port) = self.resolve(address)?;
        if host != self.machine.0.host {
            return Err(ErrorKind::AddrNotAvailable.into());
        }
        Ok(Box::new(OpenPort { life: self.clone(), port: self.commons().fabric.lock().listen(&host, port)? }))
    }
}

impl Life {
    fn resolve(&self, address: &str) -> io::Result<(Host, u16)> {
        let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        Ok(match parts.ok_or(ErrorKind::InvalidInput)? {
            ("localhost" | "127.0.0.1" | "0.0.0.0", port) => (self.machine.0.host.clone(), port),
            (host, port) => (host.into(), port),
        })
    }
}

struct OpenPort {
    life: Life,
    port: u16,
}

#[async_trait]
impl Listener for OpenPort {
    async fn accept(&mut self) -> io::Result<(Connection, String)> {
        let OpenPort { life, port } = &*self;
        poll_fn(|cx| {
            life.check()?;
            let accepted = life.commons().fabric.lock().accept(&life.machine.0.host, *port, cx.waker());
            accepted.map_or(Poll::Pending, |(id, peer)| Poll::Ready(Ok((Stream::boxed(life, id), peer))))
        })
        .await
    }

    fn address(&self) -> String {
        format!("{}:{}", self.life.machine.host(), self.port)
    }
}

impl Drop for OpenPort {
    fn drop(&mut self) {
        // After a crash the port may belong to the next life.
        if self.life.check().is_ok() {
            self.life.commons().fabric.lock().stop_listening(&self.life.machine.0.host, self.port);
        }
    }
}

struct Stream {
    life: Life,
    id: SocketId,
    read_timer: Timer,
    write_timer: Timer,
}

impl Stream {
    fn boxed(life: &Life, id: SocketId) -> Connection {
        Box::new(Stream { life: life.clone(), id, read_timer: Timer(None), write_timer: Timer(None) })
    }
}

struct Timer(Option<Pin<Box<Sleep>>>);

impl Timer {
    fn poll<T>(&mut self, cx: &mut Context, attempt: Attempt<T>) -> Poll<io::Result<T>> {
        match attempt {
            Attempt::Done(outcome) => return Poll::Ready(outcome),
            Attempt::Wait(None) => {}
            Attempt::Wait(Some(until)) => {
                if self.0.insert(Box::pin(sleep_until(until))).as_mut().poll(cx).is_ready() {
                    cx.waker().wake_by_ref();
                }
            }
        }
        Poll::Pending
    }
}

impl AsyncRead for Stream {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let attempt = self.life.commons().fabric.lock().read(self.id, buffer, cx.waker(), self.life.dice());
        self.read_timer.poll(cx, attempt)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let attempt = self.life.commons().fabric.lock().write(self.id, bytes, cx.waker(), self.life.dice());
        self.write_timer.poll(cx, attempt)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.life.commons().fabric.lock().shut_down(self.id);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.life.commons().fabric.lock().close(self.id, Duration::ZERO, None);
    }
}
