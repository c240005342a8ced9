//! The certificate that SQL clients are shown: the operator's own if the directory has one, and else the nodes'.
//!
//! The operator's files are read again for each connection, so a renewal needs no restart. Two files cannot be replaced at
//! once, so while they cannot be used the last pair that could stays in use.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use openssl::nid::Nid;
use openssl::x509::X509;
use parking_lot::Mutex;
use pgwire::api::auth::sasl::scram::ScramServerAuth;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::{NODE_CERTIFICATE, NODE_KEY, SERVER_CERTIFICATE, files, provider, without_resumption};

const SERVER_KEY: &str = "server.key";

/// One certificate, as both steps of a login need it.
#[derive(Clone)]
pub struct SqlIdentity {
    pub tls: TlsAcceptor,
    /// Bound to that certificate for clients that ask, if `can_bind`.
    pub scram: ScramServerAuth,
    /// Whether logins are offered channel binding.
    pub can_bind: bool,
}

/// The texts of a certificate's file and of its key's.
#[derive(PartialEq)]
struct Pair {
    chain: String,
    key: String,
}

impl Pair {
    fn read(dir: &Path, chain: &str, key: &str) -> Result<Pair> {
        Ok(Pair { chain: files::read(&dir.join(chain))?, key: files::read_private(&dir.join(key))? })
    }

    /// `None` if the directory has neither of the operator's files.
    fn of_operator(dir: &Path) -> Option<Result<Pair>> {
        let has_either = [SERVER_CERTIFICATE, SERVER_KEY].iter().any(|name| dir.join(name).exists());
        has_either.then(|| Pair::read(dir, SERVER_CERTIFICATE, SERVER_KEY))
    }

    fn identity(&self) -> Result<SqlIdentity> {
        let chain = CertificateDer::pem_slice_iter(self.chain.as_bytes()).collect::<Result<_, _>>()?;
        // The parser's own error may quote the key.
        let key =
            PrivateKeyDer::from_pem_slice(self.key.as_bytes()).map_err(|_| anyhow!("no unencrypted key is found"))?;
        let config = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
        let mut config = without_resumption(config.with_no_client_auth().with_single_cert(chain, key)?);
        config.alpn_protocols = vec![b"postgresql".to_vec()];
        let (mut scram, can_bind) = (ScramServerAuth::new(), can_bind(&X509::from_pem(self.chain.as_bytes())?)?);
        if can_bind {
            scram.configure_certificate(self.chain.as_bytes())?;
        }
        Ok(SqlIdentity { tls: Arc::new(config).into(), scram, can_bind })
    }
}

/// Clients bind a login to the certificate by its signature's own hash (RFC 5929), and libpq does so whenever that is
/// offered. pgwire's `compute_cert_signature` knows the usual signatures, and takes SHA-256 for all others.
fn can_bind(certificate: &X509) -> Result<bool> {
    Ok(match certificate.signature_algorithm().object().nid() {
        Nid::SHA1WITHRSAENCRYPTION | Nid::SHA256WITHRSAENCRYPTION => true,
        Nid::SHA384WITHRSAENCRYPTION | Nid::SHA512WITHRSAENCRYPTION => true,
        Nid::ECDSA_WITH_SHA256 | Nid::ECDSA_WITH_SHA384 | Nid::ECDSA_WITH_SHA512 => true,
        // The hash is a parameter, which the bindings of OpenSSL show only in print. The signature's comes last.
        Nid::RSASSAPSS => String::from_utf8_lossy(&certificate.to_text()?)
            .rsplit_once("Hash Algorithm: ")
            .is_some_and(|(_, hash)| hash.starts_with("sha256")),
        _ => false,
    })
}

pub(super) struct SqlCertificate {
    dir: PathBuf,
    state: Mutex<State>,
}

struct State {
    identity: SqlIdentity,
    /// What the operator's files held when they were last looked at, or why they could not be read.
    last_read: Option<Result<Pair, String>>,
}

impl SqlCertificate {
    /// Fails if the operator's files are there, and cannot be used.
    pub fn read(dir: &Path) -> Result<SqlCertificate> {
        let own = Pair::of_operator(dir).transpose()?;
        let identity = match &own {
            Some(pair) => pair.identity().with_context(|| unusable(dir))?,
            None => Pair::read(dir, NODE_CERTIFICATE, NODE_KEY)?.identity()?,
        };
        Ok(SqlCertificate { dir: dir.to_owned(), state: Mutex::new(State { identity, last_read: own.map(Ok) }) })
    }

    /// The identity for a connection that begins now.
    pub fn identity(&self) -> SqlIdentity {
        let mut state = self.state.lock();
        let read = Pair::of_operator(&self.dir).map(|pair| pair.map_err(|why| format!("{why:#}")));
        if read != state.last_read {
            let made =
                |pair: &Pair| pair.identity().with_context(|| unusable(&self.dir)).map_err(|why| format!("{why:#}"));
            match read.as_ref().map(|pair| pair.as_ref().map_err(String::clone).and_then(made)) {
                Some(Ok(identity)) => {
                    tracing::info!("SQL clients are now shown the new {SERVER_CERTIFICATE}");
                    state.identity = identity;
                }
                Some(Err(why)) => tracing::warn!("SQL clients are still shown the last certificate: {why}"),
                None => tracing::warn!("{SERVER_CERTIFICATE} is gone, and is still shown until the node restarts"),
            }
            state.last_read = read;
        }
        state.identity.clone()
    }
}

fn unusable(dir: &Path) -> String {
    format!("{SERVER_CERTIFICATE} and {SERVER_KEY} in {} are not a certificate and its key, in PEM", dir.display())
}
