//! Mutual TLS 1.3 beneath the network seam. It adds one round trip to a connection: a caller's first
//! message leaves together with its certificate.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use freshet_env::{Connection, Listener, Network};
use tokio::io::BufReader;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{ClientConfig, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::credentials::stream::{Encrypted, explained};
use crate::credentials::{Credentials, NODE_NAME, provider, without_resumption};

/// By itself, rustls would ask the kernel for 4 kB at a time.
const READ_BYTES: usize = 64 << 10;

pub struct MutualTls {
    plain: Arc<dyn Network>,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl MutualTls {
    pub fn new(plain: Arc<dyn Network>, credentials: &Credentials) -> anyhow::Result<MutualTls> {
        let Credentials { authority, chain, key, .. } = credentials;
        let mut client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(authority.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        client.resumption = Resumption::disabled();
        let server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(
                WebPkiClientVerifier::builder_with_provider(authority.clone(), provider()).build()?,
            )
            .with_single_cert(chain.clone(), key.clone_key())?;
        Ok(MutualTls {
            plain,
            connector: Arc::new(client).into(),
            acceptor: Arc::new(without_resumption(server)).into(),
        })
    }
}

#[async_trait]
impl Network for MutualTls {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let plain = BufReader::with_capacity(READ_BYTES, self.plain.connect(address).await?);
        let name = ServerName::try_from(NODE_NAME).expect("it is a valid name");
        let stream = self.connector.connect(name, plain).await.map_err(explained)?;
        Ok(Box::new(Encrypted::Open(Box::new(stream.into()))))
    }

    fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(TlsListener { plain: self.plain.listen(address)?, acceptor: self.acceptor.clone() }))
    }
}

struct TlsListener {
    plain: Box<dyn Listener>,
    acceptor: TlsAcceptor,
}

#[async_trait]
impl Listener for TlsListener {
    /// The handshake is left to the first read, so a slow caller holds up no other.
    async fn accept(&mut self) -> io::Result<(Connection, String)> {
        let (plain, address) = self.plain.accept().await?;
        let handshake = self.acceptor.accept(BufReader::with_capacity(READ_BYTES, plain));
        Ok((Box::new(Encrypted::Accepting(Box::new(handshake))), address))
    }

    fn address(&self) -> String {
        self.plain.address()
    }
}
