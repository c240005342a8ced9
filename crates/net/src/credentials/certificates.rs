//! Makes a cluster's authority, once, and its nodes' certificate, as often as their hosts change.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};

use crate::credentials::files::{PRIVATE, PUBLIC};
use crate::credentials::{AUTHORITY_CERTIFICATE, AUTHORITY_KEY, NODE_CERTIFICATE, NODE_KEY, NODE_NAME, files};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const VALID_DAYS: u32 = 3653;
const ALWAYS_NAMED: [&str; 4] = [NODE_NAME, "localhost", "127.0.0.1", "::1"];

/// `hosts` are the names and addresses that SQL clients will use. An authority that is there already is
/// kept, so nodes with the old certificate and with the new accept each other.
pub fn certify(dir: &Path, hosts: &[String]) -> Result<()> {
    let authority = authority(dir)?;
    let names = ALWAYS_NAMED.map(String::from).into_iter().chain(hosts.iter().cloned());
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
        return Ok(Issuer::new(authority, key));
    }
    let key = KeyPair::generate()?;
    files::write(dir, AUTHORITY_KEY, PRIVATE, &key.serialize_pem())?;
    files::write(dir, AUTHORITY_CERTIFICATE, PUBLIC, &authority.self_signed(&key)?.pem())?;
    Ok(Issuer::new(authority, key))
}

/// Valid from yesterday, for the sake of clocks that are behind.
fn parameters(subject: &str, names: Vec<String>) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(names).context("give each host as an ASCII name or an IP address")?;
    parameters.distinguished_name.push(DnType::CommonName, subject);
    let now = rcgen::date_time_ymd(1970, 1, 1) + SystemTime::UNIX_EPOCH.elapsed()?;
    (parameters.not_before, parameters.not_after) = (now - DAY, now + DAY * VALID_DAYS);
    Ok(parameters)
}
