//! A certificate of the operator's own on the SQL port.

use std::fs;
use std::path::Path;

use freshet_net::status::Role;
use tempfile::TempDir;

use super::Secrets;
use crate::harness::needs::tool;
use crate::harness::{assert_mentions, error_of, output_of};

/// A directory with an authority `ca.crt`, and under it `server.crt` and `server.key`.
fn company() -> TempDir {
    company_with("-newkey ec -pkeyopt ec_paramgen_curve:P-256")
}

/// The same, with these options of `openssl req` for the keys and the signatures.
fn company_with(options: &str) -> TempDir {
    let directory = TempDir::with_prefix("freshet-company-").unwrap();
    let new = format!("req -x509 {options} -nodes -days 2");
    let server = "-CA ca.crt -CAkey ca.key -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE";
    for rest in [
        "-keyout ca.key -out ca.crt -subj /CN=company",
        &format!("-keyout server.key -out server.crt -subj /CN=db {server}"),
    ] {
        output_of(tool("openssl").args(new.split(' ')).args(rest.split(' ')).current_dir(directory.path()));
    }
    directory
}

#[tokio::test]
async fn clients_are_shown_the_operators_certificate_and_its_renewal_once_that_is_whole() {
    let (secrets, old, new) = (Secrets::new(), company(), company());
    let install = |from: &TempDir, name| fs::copy(from.path().join(name), secrets.file(name)).unwrap();
    install(&old, "server.crt");
    install(&new, "server.key");
    let mut primary = secrets.node(Role::Primary, &["--init"]);
    assert_mentions(&error_of(&mut primary.command()), &["server.crt and server.key"]);
    install(&old, "server.key");
    primary.restart().await;

    let is_trusted_under = |directory: &Path| {
        let authority = directory.join("ca.crt");
        let options = format!("sslmode=verify-full&channel_binding=require&sslrootcert={}", authority.display());
        let url = format!("postgres://freshet:{}@{}/freshet?{options}", secrets.password, primary.sql_address);
        tool("psql").args([&url, "--no-psqlrc", "--command", "SELECT 1"]).output().unwrap().status.success()
    };
    let trust = || [Path::new(secrets.dir()), old.path(), new.path()].map(is_trusted_under);
    assert_eq!(trust(), [false, true, false]);
    install(&new, "server.crt");
    assert_eq!(trust(), [false, true, false]);
    assert_eq!(primary.log().matches("still shown the last certificate").count(), 1);
    install(&new, "server.key");
    assert_eq!(trust(), [false, false, true]);
}

#[tokio::test]
async fn psql_logs_in_whatever_has_signed_the_certificate() {
    let secrets = Secrets::new();
    let mut primary = secrets.node(Role::Primary, &["--init"]);
    primary.restart().await;
    for (options, binding) in [
        ("-newkey rsa:2048 -sha384 -sigopt rsa_padding_mode:pss", "prefer"),
        ("-newkey rsa:2048 -sha256 -sigopt rsa_padding_mode:pss", "require"),
        ("-newkey rsa:2048 -sha224", "prefer"),
        ("-newkey rsa:2048 -sha512", "require"),
        ("-newkey ed25519", "prefer"),
    ] {
        let company = company_with(options);
        for name in ["server.crt", "server.key"] {
            fs::copy(company.path().join(name), secrets.file(name)).unwrap();
        }
        let authority = company.path().join("ca.crt");
        let options = format!("sslmode=verify-full&channel_binding={binding}&sslrootcert={}", authority.display());
        let url = format!("postgres://freshet:{}@{}/freshet?{options}", secrets.password, primary.sql_address);
        output_of(tool("psql").args([&url, "--no-psqlrc", "--command", "SELECT 1"]));
    }
}
