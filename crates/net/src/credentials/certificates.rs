//! Makes a cluster's authority, once, and its nodes' certificate, as often as their hosts change.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use openssl::pkey::PKey;
use openssl::x509::X509;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use tokio_rustls::rustls::pki_types::ServerName;

use crate::credentials::files::{PRIVATE, PUBLIC};
use crate::credentials::{AUTHORITY_CERTIFICATE, AUTHORITY_KEY, NODE_CERTIFICATE, NODE_KEY, NODE_NAME, files};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const VALID_DAYS: u32 = 3653;
const ALWAYS_NAMED: [&str; 4] = [NODE_NAME, "localhost", "127.0.0.1", "::1"];

/// `hosts` are the names and addresses that SQL clients will use. An authority that is there already is
/// kept, so nodes with the old certificate and with the new accept each other.
pub fn certify(dir: &Path, hosts: &[String]) -> Result<()> {
    let hosts = hosts.iter().map(|host| host.trim().to_owned());
    for host in hosts.clone() {
        let is_name = ServerName::try_from(host.strip_prefix("*.").unwrap_or(&host)).is_ok();
        ensure!(is_name, "{host:?} is no host; give each as an ASCII name or an IP address, with no port");
    }
    let _lock = files::lock(dir)?;
    let authority = authority(dir)?;
    let names = ALWAYS_NAMED.map(String::from).into_iter().chain(hosts);
    let mut node = parameters("Freshet node", names.collect())?;
    node.is_ca = IsCa::ExplicitNoCa;
    node.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    node.extended_key_usages = vec![ServerAuth, ClientAuth];
    node.use_authority_key_identifier_extension = true;

    let key = KeyPair::generate()?;
    let certificate = node.signed_by(&key, &authority)?;
    files::write(dir, NODE_KEY, PRIVATE, &key.serialize_pem())?;
    files::write(dir, NODE_CERTIFICATE, PUBLIC, &certificate.pem())
}

fn authority(dir: &Path) -> Result<Issuer<'static, KeyPair>> {
    let mut authority = parameters("Freshet cluster", Vec::new())?;
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];

    if dir.join(AUTHORITY_CERTIFICATE).exists() {
        let pem = files::read_private(&dir.join(AUTHORITY_KEY))
            .with_context(|| format!("certifying again needs the cluster's {AUTHORITY_KEY} in its directory"))?;
        let key = KeyPair::from_pem(&pem).ok().with_context(|| format!("{AUTHORITY_KEY} holds no key; restore it"))?;
        ensure!(
            is_key_of_authority(&pem, dir)?,
            "{AUTHORITY_KEY} is not the key of {AUTHORITY_CERTIFICATE}; put this cluster's own {AUTHORITY_KEY} back"
        );
        return Ok(Issuer::new(authority, key));
    }
    ensure!(
        !dir.join(AUTHORITY_KEY).exists() && !dir.join(NODE_CERTIFICATE).exists(),
        "{} has been used, but lacks {AUTHORITY_CERTIFICATE}; copy that from a node, or certify a new directory",
        dir.display()
    );
    let key = KeyPair::generate()?;
    files::write(dir, AUTHORITY_KEY, PRIVATE, &key.serialize_pem())?;
    files::write(dir, AUTHORITY_CERTIFICATE, PUBLIC, &authority.self_signed(&key)?.pem())?;
    Ok(Issuer::new(authority, key))
}

fn is_key_of_authority(pem: &str, dir: &Path) -> Result<bool> {
    let key = PKey::private_key_from_pem(pem.as_bytes())?;
    for certificate in files::certificates(&dir.join(AUTHORITY_CERTIFICATE))? {
        if X509::from_der(&certificate)?.public_key()?.public_eq(&key) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Valid from yesterday, for the sake of clocks that are behind.
fn parameters(subject: &str, names: Vec<String>) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(names).context("give each host as an ASCII name or an IP address")?;
    parameters.distinguished_name.push(DnType::CommonName, subject);
    let now = rcgen::date_time_ymd(1970, 1, 1) + SystemTime::UNIX_EPOCH.elapsed()?;
    (parameters.not_before, parameters.not_after) = (now - DAY, now + DAY * VALID_DAYS);
    Ok(parameters)
}
