//! A link that carries only as much bulk as the test allows. Each connection's first bytes are free,
//! which is all that a quiet commit lane needs; so stories are about order, and never about time.

use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

const FREE_BYTES: usize = 100_000;

pub struct Tap {
    pub address: String,
    allowance: Arc<Semaphore>,
}

impl Tap {
    /// A tap whose allowance goes to a copy. A physical slot begins at the last checkpoint, so the WAL of a test's
    /// set-up would otherwise use it up.
    pub async fn after_checkpoint(postgres: &super::Postgres) -> Tap {
        super::sql(&postgres.connect().await, "CHECKPOINT").await;
        Tap::to(&postgres.address).await
    }

    pub async fn to(target: &str) -> Tap {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let tap = Tap { address: listener.local_addr().unwrap().to_string(), allowance: Arc::new(Semaphore::new(0)) };
        let (target, allowance) = (target.to_owned(), tap.allowance.clone());
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(carry(near, target.clone(), allowance.clone()));
            }
        });
        tap
    }

    pub fn allow(&self, bytes: usize) {
        self.allowance.add_permits(bytes);
    }

    /// Takes back all that has been allowed and has not passed yet.
    pub fn shut(&self) {
        self.allowance.forget_permits(usize::MAX);
    }

    /// Allows so much that this many bytes may pass from now on, unless more may already.
    pub fn top_up(&self, bytes: usize) {
        self.allow(bytes.saturating_sub(self.allowance.available_permits()));
    }
}

async fn carry(mut near: TcpStream, target: String, allowance: Arc<Semaphore>) -> std::io::Result<()> {
    let mut far = TcpStream::connect(target).await?;
    let ((mut asks, mut answers), (mut from_far, mut to_far)) = (near.split(), far.split());
    let downstream = async {
        let (mut buffer, mut carried) = (vec![0; 16 << 10], 0);
        while let length @ 1.. = from_far.read(&mut buffer).await? {
            carried += length;
            if carried > FREE_BYTES {
                allowance.acquire_many(length as u32).await.unwrap().forget();
            }
            answers.write_all(&buffer[..length]).await?;
        }
        Ok(())
    };
    tokio::select! {
        outcome = downstream => outcome,
        outcome = copy(&mut asks, &mut to_far) => outcome.map(drop),
    }
}
