//! A link on which a test sees each request, and may hold it up.

use std::io;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};

pub struct Relay {
    pub address: String,
    listener: TcpListener,
    target: String,
}

impl Relay {
    pub async fn to(target: &str) -> Relay {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        Relay { address: listener.local_addr().unwrap().to_string(), listener, target: target.into() }
    }

    /// Carries connections while the story lasts. What they send to the target first waits for `on_request`.
    pub async fn during<T>(&self, on_request: impl AsyncFn(&str), story: impl Future<Output = T>) -> T {
        let (mut story, mut connections) = (Box::pin(story), FuturesUnordered::new());
        loop {
            tokio::select! {
                end = &mut story => return end,
                Ok((near, _)) = self.listener.accept() => connections.push(self.carry(near, &on_request)),
                Some(_) = connections.next() => {}
            }
        }
    }

    async fn carry(&self, mut near: TcpStream, on_request: &impl AsyncFn(&str)) -> io::Result<()> {
        let mut far = TcpStream::connect(&self.target).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let ((mut asks, mut answers), (mut from_far, mut to_far)) = (near.split(), far.split());
        let upstream = async {
            let mut buffer = vec![0; 64 << 10];
            while let length @ 1.. = asks.read(&mut buffer).await? {
                on_request(&String::from_utf8_lossy(&buffer[..length])).await;
                to_far.write_all(&buffer[..length]).await?;
            }
            Ok(())
        };
        tokio::select! {
            outcome = upstream => outcome,
            outcome = copy(&mut from_far, &mut answers) => outcome.map(drop),
        }
    }
}
