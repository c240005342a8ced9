//! What a secured cluster's nodes share: one directory, of which each has a copy.
//!
//! ```text
//! ca.crt       the cluster's own authority; SQL clients need it too
//! ca.key       needed only to certify again, so it may be kept off the nodes
//! node.crt     names the nodes' hosts, for SQL clients
//! node.key     whoever holds it is a node, and can read all the data and change the voters
//! server.crt   optional, with server.key: the operator's own certificate, which SQL clients are shown instead
//! users.toml   who may log in to SQL
//! roles.txt    the users who may log in only as the source's role of their name
//! ```

mod bound_users;
mod certificates;
mod files;
mod network;
mod sealing;
mod sql_certificate;
mod stream;
mod users;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
pub use bound_users::BoundUsers;
pub use certificates::certify;
use freshet_env::Env;
use parking_lot::Mutex;
pub use sealing::VerifierKey;
use sql_certificate::SqlCertificate;
pub use sql_certificate::SqlIdentity;
use tokio::time::Instant;
use tokio_rustls::rustls::crypto::{CryptoProvider, aws_lc_rs};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::NoServerSessionStorage;
use tokio_rustls::rustls::{RootCertStore, ServerConfig};
pub use users::{Access, Users, parse_verifier};

pub const AUTHORITY_CERTIFICATE: &str = "ca.crt";
pub const SERVER_CERTIFICATE: &str = "server.crt";
const AUTHORITY_KEY: &str = "ca.key";
const NODE_CERTIFICATE: &str = "node.crt";
const NODE_KEY: &str = "node.key";

/// Every node's certificate bears this name. Nodes check it instead of each other's addresses, which
/// may be a proxy's, or change.
const NODE_NAME: &str = "node.freshet.invalid";

/// How long a node goes by the users that it last read. A file that is being copied into place removes nobody.
const UNREADABLE_USERS_MAX: Duration = Duration::from_secs(3);

/// Since when, and why, every reading of `users.toml` has failed.
#[derive(Default)]
struct UsersFailure(Mutex<Option<(Instant, String)>>);

impl UsersFailure {
    fn lasting(&self) -> Option<String> {
        let (since, why) = self.0.lock().clone()?;
        (since.elapsed() >= UNREADABLE_USERS_MAX).then(|| format!("nobody can log in: {why}"))
    }
}

pub struct Credentials {
    users_failure: Arc<UsersFailure>,
    dir: PathBuf,
    authority: Arc<RootCertStore>,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
}

/// What the SQL port needs to know who its clients are.
#[derive(Clone)]
pub struct Logins {
    certificate: Arc<SqlCertificate>,
    users_failure: Arc<UsersFailure>,
    dir: PathBuf,
}

impl Credentials {
    pub fn read(dir: &Path) -> Result<Credentials> {
        let read = || {
            let mut authority = RootCertStore::empty();
            let roots = files::certificates(&dir.join(AUTHORITY_CERTIFICATE))?;
            roots.into_iter().try_for_each(|root| authority.add(root))?;
            let chain = files::certificates(&dir.join(NODE_CERTIFICATE))?;
            let key = PrivateKeyDer::from_pem_slice(files::read_private(&dir.join(NODE_KEY))?.as_bytes());
            // The parser's own error may quote the key.
            let key = key.map_err(|_| anyhow!("{NODE_KEY} holds no key"))?;
            anyhow::Ok(Credentials {
                dir: dir.to_owned(),
                authority: Arc::new(authority),
                chain,
                key,
                users_failure: Arc::default(),
            })
        };
        read().with_context(|| format!("cannot use {}, which should come from `freshet certify`", dir.display()))
    }

    /// The same world, in which every connection is to or from a node of this cluster, and encrypted.
    pub fn secure(&self, env: Env) -> Result<Env> {
        let network = network::MutualTls::new(env.network.clone(), self).with_context(|| self.mismatch())?;
        Ok(Env { network: Arc::new(network), ..env })
    }

    /// The key under which a source's passwords travel.
    pub fn verifier_key(&self) -> Result<VerifierKey> {
        Ok(Users::read(&self.dir)?.verifier_key())
    }

    pub fn logins(&self) -> Result<Logins> {
        Users::read(&self.dir)?;
        let certificate = Arc::new(SqlCertificate::read(&self.dir)?);
        Ok(Logins { certificate, dir: self.dir.clone(), users_failure: self.users_failure.clone() })
    }

    /// [`Logins::lockout`], for the node's status.
    pub fn lockout(&self) -> impl Fn() -> Option<String> + use<> {
        let failure = self.users_failure.clone();
        move || failure.lasting()
    }

    fn mismatch(&self) -> String {
        format!("the files in {} do not belong together; copy the whole directory again", self.dir.display())
    }
}

impl Logins {
    /// The certificate for a connection that begins now.
    pub fn identity(&self) -> SqlIdentity {
        self.certificate.identity()
    }

    /// As the file has them now, so that a change needs no restart.
    pub fn users(&self) -> Result<Users> {
        let (users, mut failure) = (Users::read(&self.dir), self.users_failure.0.lock());
        let since = failure.as_ref().map_or_else(Instant::now, |(since, _)| *since);
        *failure = users.as_ref().err().map(|why| (since, format!("{why:#}")));
        users
    }

    /// The users who are bound to a source's role, as the file has them now.
    pub fn bound_users(&self) -> Result<BoundUsers> {
        BoundUsers::read(&self.dir)
    }

    /// Why the node must serve nobody, if it has been unable to read its users for too long.
    pub fn lockout(&self) -> Option<String> {
        self.users_failure.lasting()
    }
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

/// In TLS 1.3, resuming a session would save no round trip.
fn without_resumption(mut config: ServerConfig) -> ServerConfig {
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config
}
