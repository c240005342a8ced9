//! One ordered stream over several connections, for links that one cannot fill.
//!
//! A connection keeps at most its send buffer in flight, and only an administrator can raise that
//! beyond a few megabytes. So on a long link a stream is dealt out over a bundle of connections. They take
//! turns, each a length and then that many bytes, so nothing is numbered or reordered here: what arrives
//! early waits in its socket. If any stripe breaks, the stream does.
//!
//! Every write ends a turn, however small it is. Else the stripes of a light stream would idle, and TCP
//! would shut their windows.

use std::collections::BTreeMap;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use freshet_env::{Connection, Env};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf, Take};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::message::Stripe;
use super::{Broken, Link, Message, SILENCE_MAX, connect};

const TURN_BYTES_MAX: usize = 32 << 10;
/// With Linux's default buffers, one connection fills 1 Gbit/s up to about this round trip.
const SHORT_LINK: Duration = Duration::from_millis(20);
/// Enough for 1 Gbit/s at 140 ms.
const STRIPES: u8 = 8;

/// Gives a plain connection if the link is short.
pub(super) async fn connect_bundle(env: &Env, address: &str) -> Result<Connection, Broken> {
    let mut first = pin!(connect(env, address));
    if let Ok(plain) = timeout(SHORT_LINK, &mut first).await {
        return plain;
    }
    let (first, others) = tokio::try_join!(first, try_join_all((1..STRIPES).map(|_| connect(env, address))))?;
    let (bundle, mut stripes) = (env.random.next_u64(), Vec::new());
    for (index, connection) in (0..).zip([first].into_iter().chain(others)) {
        let mut link = Link::new(connection);
        link.sender.send(&Message::Stripe(Stripe { bundle, index, count: STRIPES })).await?;
        stripes.push(link.into_connection());
    }
    Ok(Striped::boxed(stripes))
}

/// The bundles of which a server has accepted only some stripes.
#[derive(Default)]
pub(super) struct Bundles(Mutex<BTreeMap<u64, Bundle>>);

#[derive(Default)]
struct Bundle {
    stripes: BTreeMap<u8, Connection>,
    /// Dropping these tells the tasks that brought the stripes that the bundle is whole.
    waiting: Vec<oneshot::Sender<()>>,
}

impl Bundles {
    /// The last stripe to arrive gets the whole stream. The others get nothing.
    pub async fn join(&self, stripe: Stripe, connection: Connection) -> Option<Connection> {
        let (waiter, completed) = oneshot::channel();
        {
            let mut bundles = self.0.lock();
            let mut bundle = bundles.remove(&stripe.bundle).unwrap_or_default();
            bundle.stripes.insert(stripe.index, connection);
            if bundle.stripes.keys().copied().eq(0..stripe.count) {
                return Some(Striped::boxed(bundle.stripes.into_values()));
            }
            bundle.waiting.push(waiter);
            bundles.insert(stripe.bundle, bundle);
        }
        if timeout(SILENCE_MAX, completed).await.is_err() {
            self.0.lock().remove(&stripe.bundle);
        }
        None
    }
}

struct Striped {
    /// Each one's limit is what is left to read in its turn.
    stripes: Vec<Take<Connection>>,
    reading: usize,
    /// What has arrived of the next turn's length.
    length: Vec<u8>,
    writing: usize,
    /// What that stripe has yet to take of its turn.
    unwritten: BytesMut,
}

impl Striped {
    fn boxed(stripes: impl IntoIterator<Item = Connection>) -> Connection {
        let stripes = stripes.into_iter().map(|stripe| stripe.take(0)).collect();
        Box::new(Striped { stripes, reading: 0, length: Vec::new(), writing: 0, unwritten: BytesMut::new() })
    }
}

impl AsyncRead for Striped {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Striped { stripes, reading, length, .. } = self.get_mut();
        while stripes[*reading].limit() == 0 {
            let (next, mut space) = ((*reading + 1) % stripes.len(), [0; size_of::<u16>()]);
            let mut part = ReadBuf::new(&mut space[length.len()..]);
            ready!(Pin::new(stripes[next].get_mut()).poll_read(cx, &mut part))?;
            if part.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            length.extend(part.filled());
            if let Some(&whole) = length.first_chunk() {
                stripes[next].set_limit(u16::from_le_bytes(whole).into());
                length.clear();
                *reading = next;
            }
        }
        Pin::new(&mut stripes[*reading]).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Striped {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        // The reader will not move on without the end of the last turn, so none of it may stay in a buffer.
        ready!(self.as_mut().poll_flush(cx))?;
        let turn = &bytes[..bytes.len().min(TURN_BYTES_MAX)];
        self.writing = (self.writing + 1) % self.stripes.len();
        self.unwritten.put_u16_le(turn.len() as u16);
        self.unwritten.put_slice(turn);
        Poll::Ready(Ok(turn.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let Striped { stripes, writing, unwritten, .. } = self.get_mut();
        let mut stripe = Pin::new(stripes[*writing].get_mut());
        while !unwritten.is_empty() {
            match ready!(stripe.as_mut().poll_write(cx, unwritten))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => unwritten.advance(written),
            }
        }
        stripe.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(cx))?;
        for stripe in &mut self.stripes {
            ready!(Pin::new(stripe.get_mut()).poll_shutdown(cx))?;
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::io::{AsyncWriteExt, BufWriter, duplex};

    use super::*;

    /// Both ends of connections that hold a byte at a time, and keep back what is not flushed.
    fn pipes(count: usize) -> (Vec<Connection>, Vec<Connection>) {
        let end = |end| Box::new(BufWriter::new(end)) as Connection;
        (0..count).map(|_| duplex(1)).map(|(near, far)| (end(near), end(far))).unzip()
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_keep_their_order_whichever_stripe_joins_first() {
        let (bundles, (near, far)) = (&Bundles::default(), pipes(3));
        let sent: &Vec<u8> = &(0..4 * TURN_BYTES_MAX + 7).map(|at| (at % 251) as u8).collect();
        let sending = async {
            let mut stream = Striped::boxed(near);
            for part in sent.chunks(TURN_BYTES_MAX + 777) {
                stream.write_all(part).await.unwrap();
            }
            stream.shutdown().await.unwrap();
        };
        let receiving = far.into_iter().enumerate().rev().map(|(index, connection)| async move {
            let mut stream = bundles.join(Stripe { bundle: 9, index: index as u8, count: 3 }, connection).await?;
            tokio::time::sleep(2 * SILENCE_MAX).await;
            let mut received = Vec::new();
            stream.read_to_end(&mut received).await.unwrap();
            Some(received == *sent)
        });
        assert_eq!(tokio::join!(sending, join_all(receiving)).1, [None, None, Some(true)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_bundle_that_stays_incomplete_is_closed() {
        let (bundles, (mut near, mut far)) = (Bundles::default(), pipes(1));
        assert!(bundles.join(Stripe { bundle: 9, index: 1, count: 2 }, far.remove(0)).await.is_none());
        assert_eq!(near[0].read(&mut [0]).await.unwrap(), 0);
    }
}
