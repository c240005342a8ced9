//! TLS by the rules of libpq's `fe-secure-openssl.c`, and with the same library.
//!
//! The web's rules would refuse certificates that PostgreSQL's manual tells people to make: one of
//! version 1, one that is its own authority, and one that has only a common name.

use std::fs;
use std::net::IpAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::pin::Pin;

use anyhow::{Context, Result, anyhow, ensure};
use openssl::hash::MessageDigest;
use openssl::nid::Nid;
use openssl::pkey::{PKey, Private};
use openssl::ssl::{
    self, Ssl, SslContext, SslContextBuilder, SslFiletype, SslMethod, SslOptions, SslVerifyMode, SslVersion,
};
use openssl::x509::store::X509Lookup;
use openssl::x509::verify::X509VerifyFlags;
use openssl::x509::{X509Ref, X509VerifyResult};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_openssl::SslStream;

use super::error::LoginError;
use super::parameters::Parameters;

/// The value of `sslrootcert` that stands for the authorities which the machine trusts.
const SYSTEM: &str = "system";
/// PostgreSQL's name in ALPN, after its length.
const PROTOCOL: &[u8] = b"\x0apostgresql";
const READ_BYTES: usize = 64 << 10;
/// From the oldest.
const VERSIONS: [(&str, SslVersion); 4] = [
    ("TLSv1", SslVersion::TLS1),
    ("TLSv1.1", SslVersion::TLS1_1),
    ("TLSv1.2", SslVersion::TLS1_2),
    ("TLSv1.3", SslVersion::TLS1_3),
];
/// The index in [`VERSIONS`] of the oldest that is allowed by default.
const DEFAULT_VERSION_MIN: usize = 2;

/// The value of `sslmode`, from the weakest.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum SslMode {
    Disable,
    Allow,
    Prefer,
    Require,
    VerifyCa,
    VerifyFull,
}

/// How much of a server's certificate has been checked.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verified {
    Nothing,
    /// A trusted authority has signed it, for whatever host.
    Authority,
    /// A trusted authority has signed it for the host that was asked for.
    AuthorityAndName,
}

/// The `ssl*` parameters. Each file is `None` unless it was named.
pub(super) struct TlsSettings {
    pub mode: SslMode,
    /// The handshake comes first, with no request for it.
    pub is_direct: bool,
    /// `mode` is stronger than `sslmode`, because `sslrootcert` was named.
    is_mode_implied: bool,
    authorities: Option<String>,
    revocations: Option<String>,
    revocations_directory: Option<String>,
    may_send_certificate: bool,
    certificate: Option<String>,
    key: Option<String>,
    key_password: Vec<u8>,
    sends_name: bool,
    version_min: SslVersion,
    version_max: Option<SslVersion>,
    /// `~/.postgresql`, which holds the files that are not named.
    usual_directory: Option<PathBuf>,
}

/// A connection whose handshake is over, and whose certificate has passed its checks.
pub(super) struct Encrypted {
    pub stream: SslStream<BufReader<TcpStream>>,
    pub verified: Verified,
    /// The hash of the certificate, to which SCRAM can bind a login.
    pub end_point: Option<Vec<u8>>,
}

impl TlsSettings {
    /// Checks the parameters, and reads no file.
    pub fn parse(given: &Parameters, home: Option<&Path>) -> Result<TlsSettings> {
        let modes = [
            ("disable", SslMode::Disable),
            ("allow", SslMode::Allow),
            ("prefer", SslMode::Prefer),
            ("require", SslMode::Require),
            ("verify-ca", SslMode::VerifyCa),
            ("verify-full", SslMode::VerifyFull),
        ];
        let (asked, authorities) = (given.choice("sslmode", &modes)?, given.text("sslrootcert")?);
        ensure!(
            authorities.as_deref() != Some(SYSTEM) || asked.is_none_or(|mode| mode == SslMode::VerifyFull),
            "sslrootcert=system needs sslmode=verify-full, since a public authority signs for anyone"
        );
        // libpq would go on without TLS if the certificate failed the check that was asked for.
        let is_mode_implied = authorities.is_some() && matches!(asked, None | Some(SslMode::Allow | SslMode::Prefer));
        let mode = if is_mode_implied { SslMode::VerifyFull } else { asked.unwrap_or(SslMode::Prefer) };
        let is_direct = given.choice("sslnegotiation", &[("postgres", false), ("direct", true)])? == Some(true);
        ensure!(!is_direct || mode >= SslMode::Require, "sslnegotiation=direct needs sslmode=require, or stronger");

        let version = |keyword| -> Result<Option<usize>> {
            let Some(text) = given.text(keyword)? else { return Ok(None) };
            let index = VERSIONS.iter().position(|(name, _)| name.eq_ignore_ascii_case(&text));
            index.map(Some).with_context(|| format!("{} must be TLSv1, or TLSv1.1 to TLSv1.3", given.name(keyword)))
        };
        let min = version("ssl_min_protocol_version")?.unwrap_or(DEFAULT_VERSION_MIN);
        let max = version("ssl_max_protocol_version")?;
        ensure!(max.is_none_or(|max| max >= min), "ssl_max_protocol_version is below ssl_min_protocol_version");
        Ok(TlsSettings {
            mode,
            is_direct,
            is_mode_implied,
            authorities,
            revocations: given.text("sslcrl")?,
            revocations_directory: given.text("sslcrldir")?,
            may_send_certificate: given.choice("sslcertmode", &[("disable", false), ("allow", true)])? != Some(false),
            certificate: given.text("sslcert")?,
            key: given.text("sslkey")?,
            key_password: given.bytes("sslpassword").unwrap_or_default().into(),
            sends_name: given.bytes("sslsni").is_none_or(|value| value.starts_with(b"1")),
            version_min: VERSIONS[min].1,
            version_max: max.map(|max| VERSIONS[max].1),
            // OpenSSL's bindings take only paths that are UTF-8.
            usual_directory: home.filter(|home| home.to_str().is_some()).map(|home| home.join(".postgresql")),
        })
    }

    /// The setting that calls for TLS, for an error.
    pub fn demand(&self) -> &'static str {
        match self.is_mode_implied {
            true => "sslrootcert, which implies sslmode=verify-full unless sslmode is require or verify-ca",
            false => "sslmode or channel_binding",
        }
    }

    /// Reads the certificates, the key and the revocation lists as they are now.
    pub fn context(&self) -> Result<SslContext> {
        let mut context = SslContext::builder(SslMethod::tls_client())?;
        context.set_min_proto_version(Some(self.version_min))?;
        context.set_max_proto_version(self.version_max)?;
        context.set_alpn_protos(PROTOCOL)?;
        // Each message carries its length, so a cut is noticed without TLS's own goodbye.
        context.set_options(SslOptions::NO_COMPRESSION | SslOptions::IGNORE_UNEXPECTED_EOF);
        // What `AsyncWrite` allows its callers.
        context.set_mode(ssl::SslMode::ACCEPT_MOVING_WRITE_BUFFER | ssl::SslMode::ENABLE_PARTIAL_WRITE);
        // One system call for a record, and not two.
        context.set_read_ahead(true);
        self.add_authorities(&mut context)?;
        if self.may_send_certificate {
            self.add_certificate(&mut context)?;
        }
        Ok(context.build())
    }

    /// The file that is named, which must exist, or else the usual one, if that does.
    fn file(&self, keyword: &str, named: &Option<String>, usual: &str) -> Result<Option<PathBuf>> {
        let Some(named) = named else {
            return Ok(self.usual_directory.as_ref().map(|it| it.join(usual)).filter(|path| path.exists()));
        };
        fs::metadata(named).with_context(|| format!("cannot read {keyword} {named}"))?;
        Ok(Some(named.into()))
    }

    /// As in libpq, the server's certificate is checked whenever there is an authority, in any mode.
    fn add_authorities(&self, context: &mut SslContextBuilder) -> Result<()> {
        if self.authorities.as_deref() == Some(SYSTEM) {
            context.set_default_verify_paths()?;
        } else if let Some(path) = self.file("sslrootcert", &self.authorities, "root.crt")? {
            let unreadable =
                |why| anyhow!("cannot read a certificate in sslrootcert {}: {}", path.display(), reason(&why));
            context.set_ca_file(&path).map_err(unreadable)?;
        } else {
            ensure!(
                self.mode < SslMode::VerifyCa,
                "this sslmode needs the server's authority; add sslrootcert=FILE or sslrootcert=system"
            );
            ensure!(
                self.revocations.is_none() && self.revocations_directory.is_none(),
                "sslcrl and sslcrldir check nothing without the server's authority; add sslrootcert=FILE"
            );
            return Ok(());
        }
        context.set_verify(SslVerifyMode::PEER);

        // The usual list belongs to the usual or named authority, and gives way to a directory.
        let has_no_usual = self.revocations_directory.is_some() || self.authorities.as_deref() == Some(SYSTEM);
        let list = self.file("sslcrl", &self.revocations, "root.crl")?;
        let list = list.filter(|_| self.revocations.is_some() || !has_no_usual);
        let store = context.cert_store_mut();
        if let Some(path) = &list {
            let loaded = store.add_lookup(X509Lookup::file())?.load_crl_file(path, SslFiletype::PEM);
            loaded.map_err(|why| anyhow!("cannot read a list in sslcrl {}: {}", path.display(), reason(&why)))?;
        }
        if let Some(directory) = &self.revocations_directory {
            fs::metadata(directory).with_context(|| format!("cannot read sslcrldir {directory}"))?;
            store.add_lookup(X509Lookup::hash_dir())?.add_dir(directory, SslFiletype::PEM)?;
        }
        if list.is_some() || self.revocations_directory.is_some() {
            store.set_flags(X509VerifyFlags::CRL_CHECK | X509VerifyFlags::CRL_CHECK_ALL)?;
        }
        Ok(())
    }

    fn add_certificate(&self, context: &mut SslContextBuilder) -> Result<()> {
        let Some(path) = self.file("sslcert", &self.certificate, "postgresql.crt")? else { return Ok(()) };
        let shown = path.display();
        let loaded = context.set_certificate_chain_file(&path);
        loaded.map_err(|why| anyhow!("cannot read a certificate in sslcert {shown}: {}", reason(&why)))?;
        let key = self.file("sslkey", &self.key, "postgresql.key")?;
        let key = self.read_key(&key.with_context(|| format!("sslcert {shown} has no key; add sslkey=FILE"))?)?;
        let paired = context.set_private_key(&key).and_then(|()| context.check_private_key());
        paired.map_err(|_| anyhow!("sslkey is not the key of sslcert {shown}"))
    }

    fn read_key(&self, path: &Path) -> Result<PKey<Private>> {
        let unreadable = || format!("cannot read sslkey {}", path.display());
        let metadata = fs::metadata(path).with_context(unreadable)?;
        // Root may lend a key to a group.
        let forbidden = if metadata.uid() == 0 { 0o037 } else { 0o077 };
        ensure!(
            metadata.is_file() && metadata.mode() & forbidden == 0,
            "sslkey {} must be a plain file with mode 600, or 640 if root owns it",
            path.display()
        );
        let bytes = fs::read(path).with_context(unreadable)?;
        // With a password, even an empty one, OpenSSL never asks for one at the terminal.
        let key = PKey::private_key_from_pem_passphrase(&bytes, &self.key_password);
        key.or_else(|_| PKey::private_key_from_der(&bytes))
            .map_err(|_| anyhow!("sslkey {} holds no key, or needs another sslpassword", path.display()))
    }

    /// Runs the handshake on `socket`, and checks the certificate. `name` is the value of `host`.
    pub async fn encrypt(&self, context: &SslContext, socket: TcpStream, name: &str) -> Result<Encrypted, LoginError> {
        let failed = |why: String| LoginError::Tls(format!("TLS has failed: {why}"));
        let mut ssl = Ssl::new(context).map_err(|why| failed(reason(&why)))?;
        if self.sends_name && !name.is_empty() && name.parse::<IpAddr>().is_err() {
            ssl.set_hostname(name).map_err(|why| failed(reason(&why)))?;
        }
        // OpenSSL reads twice for each record, and a walsender makes a record of each row.
        let socket = BufReader::with_capacity(READ_BYTES, socket);
        let mut stream = SslStream::new(ssl, socket).map_err(|why| failed(reason(&why)))?;
        let has_authority = context.verify_mode().contains(SslVerifyMode::PEER);
        if let Err(why) = Pin::new(&mut stream).connect().await {
            let verdict = stream.ssl().verify_result();
            return Err(failed(match why.ssl_error() {
                _ if has_authority && verdict != X509VerifyResult::OK => {
                    format!("the server's certificate does not pass sslrootcert and sslcrl: {}", verdict.error_string())
                }
                Some(errors) if reason(errors).contains("protocol") => {
                    format!("{}; see ssl_min_protocol_version and ssl_max_protocol_version", reason(errors))
                }
                Some(errors) => reason(errors),
                None if self.is_direct => "the server hung up; sslnegotiation=direct needs PostgreSQL 17".into(),
                None => why.to_string(),
            }));
        }
        if self.is_direct && stream.ssl().selected_alpn_protocol() != Some(&PROTOCOL[1..]) {
            return Err(failed("with sslnegotiation=direct, the server must say by ALPN that it is PostgreSQL".into()));
        }
        let certificate =
            stream.ssl().peer_certificate().ok_or_else(|| failed("the server has no certificate".into()))?;
        let verified = match self.mode {
            SslMode::VerifyFull if is_for(&certificate, name) => Verified::AuthorityAndName,
            SslMode::VerifyFull => {
                let demand = if self.is_mode_implied { self.demand() } else { "sslmode=verify-full" };
                return Err(failed(format!("the server's certificate is not for the host `{name}`; see {demand}")));
            }
            _ if has_authority => Verified::Authority,
            _ => Verified::Nothing,
        };
        Ok(Encrypted { stream, verified, end_point: end_point(&certificate) })
    }
}

/// OpenSSL's first complaint, without its codes and source files.
fn reason(errors: &openssl::error::ErrorStack) -> String {
    errors.errors().iter().find_map(|error| error.reason()).unwrap_or("OpenSSL gives no reason").into()
}

/// Whether `certificate` names `host`. Its common name counts only if it has no alternative name of
/// the host's own kind, which is a DNS name or an IP address.
fn is_for(certificate: &X509Ref, host: &str) -> bool {
    let address = host.parse().ok().map(|address| match address {
        IpAddr::V4(address) => address.octets().to_vec(),
        IpAddr::V6(address) => address.octets().to_vec(),
    });
    let mut has_own_kind = false;
    for name in certificate.subject_alt_names().iter().flatten() {
        if name.dnsname().is_some_and(|pattern| is_match(pattern.as_bytes(), host))
            || name.ipaddress().is_some_and(|octets| Some(octets) == address.as_deref())
        {
            return true;
        }
        has_own_kind |= if address.is_some() { name.ipaddress().is_some() } else { name.dnsname().is_some() };
    }
    let common_name = certificate.subject_name().entries_by_nid(Nid::COMMONNAME).next();
    !has_own_kind && common_name.is_some_and(|name| is_match(name.data().as_slice(), host))
}

/// A leading `*.` in `pattern` stands for exactly one label.
fn is_match(pattern: &[u8], host: &str) -> bool {
    match (pattern.strip_prefix(b"*."), host.split_once('.')) {
        (Some(domain @ [_, ..]), Some((label, rest))) => {
            !label.is_empty() && domain.eq_ignore_ascii_case(rest.as_bytes())
        }
        _ => !host.is_empty() && pattern.eq_ignore_ascii_case(host.as_bytes()),
    }
}

/// RFC 5929's `tls-server-end-point`: the certificate, hashed as its signature is, but by SHA-256 at
/// the least. There is none for a signature that names no hash.
fn end_point(certificate: &X509Ref) -> Option<Vec<u8>> {
    let digest = match certificate.signature_algorithm().object().nid().signature_algorithms()?.digest {
        Nid::MD5 | Nid::SHA1 => MessageDigest::sha256(),
        other => MessageDigest::from_nid(other).filter(|_| other != Nid::UNDEF)?,
    };
    Some(certificate.digest(digest).ok()?.to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_star_stands_for_one_whole_label() {
        assert!(is_match(b"*.example.com", "DB.Example.com") && is_match(b"db", "DB"));
        for host in ["example.com", ".example.com", "a.b.example.com", "db.example.com.evil", ""] {
            assert!(!is_match(b"*.example.com", host), "{host}");
        }
        assert!(!is_match(b"d*.example.com", "db.example.com") && !is_match(b"*", "db") && !is_match(b"db\0x", "db"));
    }
}
