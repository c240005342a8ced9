//! Ways to connect, each tried with psql and with a decoder. The decoder reaches the same server, as
//! the same user and with the same TLS, or it refuses and names the setting.

mod backlogs;
mod pooler;
mod site;

use freshet_net::status::Role;
use site::Outcome::{OnlyPsql, Reaches, Refused};
use site::{Site, new_key};

use super::{ORDERS, source_with};
use crate::harness::{Node, sql, wait_for};

const ENCRYPTED: site::Outcome = Reaches("tls freshet TLSv1.3");
const BARE: site::Outcome = Reaches("bare freshet plain");

#[tokio::test]
async fn a_string_its_service_and_the_variables_lead_to_the_same_server() {
    let mut site = Site::start().await;
    let service = "host=localhost\nuser=freshet\ndbname=postgres";
    site.write(".pg_service.conf", &format!("# Ours\n[a]\n{service}\nport=$TLS\n\n[strict]\nsslmode=require"), 0o644);
    site.write("etc/pg_service.conf", &format!("[a]\nport=$BARE\n[b]\n{service}\nport=$BARE\n[bad]\nport = 1"), 0o644);
    site.write("services", &format!("[a]\n{service}\nport=$BARE"), 0o644);
    #[rustfmt::skip]
    site.try_each(&[
        ("postgresql://freshet@$URL", ENCRYPTED),
        ("host = localhost port=$TLS user='freshet' dbname=postgres application_name='a ?b'", ENCRYPTED),
        ("postgres://freshet@localhost:$TLS/postgres?port=$BARE", BARE),
        ("postgres://nobody@localhost/nothing?port=$BARE&user=freshet&dbname=postgres", BARE),
        ("PGPORT=$BARE postgres://freshet@localhost/postgres", BARE),
        ("PGPORT=$BARE postgres://freshet@$URL", ENCRYPTED),
        ("PGHOST=localhost PGPORT=$TLS PGUSER=freshet PGDATABASE=postgres postgres://", ENCRYPTED),
        ("hostaddr=127.0.0.1 port=$TLS user=freshet dbname=postgres", ENCRYPTED),
        ("PGHOSTADDR=127.0.0.1 postgres://freshet@a.db.test:$TLS/postgres", ENCRYPTED),
        ("host=~,localhost port=$TLS,$BARE user=freshet dbname=postgres connect_timeout=60", BARE),
        ("host=localhost port=$TLS,$BARE", Refused("give one port")),
        ("postgres://freshet@:$TLS/postgres?host=$SOCKETS&sslmode=require", Reaches("tls freshet socket")),
        ("host=$SOCKETS port=$TLS user=freshet dbname=postgres requirepeer=nobody", Refused("requirepeer")),
        ("service=a", ENCRYPTED),
        ("PGPORT=$BARE PGSERVICE=a postgres://", ENCRYPTED),
        ("service=a port=$BARE", BARE),
        ("postgres:///?service=b", BARE),
        ("PGSERVICEFILE=~/services service=a", BARE),
        ("PGSERVICE=strict postgres://freshet@localhost:$BARE/postgres", Refused("sslmode")),
        ("PGSERVICE=missing postgres://freshet@$URL", Refused("service (from PGSERVICE)")),
        ("postgres://freshet@$URL?service=bad", Refused("line 9 of the service file")),
        ("postgres://freshet@$URL?sslmdoe=require", Refused("sslmdoe")),
        ("postgres://freshet@$URL?target_session_attrs=read-write", ENCRYPTED),
        ("PGTARGETSESSIONATTRS=standby postgres://freshet@$URL", Refused("target_session_attrs")),
        ("PGOPTIONS=-cno_such_setting=1 postgres://freshet@$URL", Refused("no_such_setting")),
        ("PGGSSENCMODE=require postgres://freshet@$URL", Refused("gssencmode (from PGGSSENCMODE)")),
    ])
    .await;
}

#[tokio::test]
async fn each_sslmode_gives_the_tls_that_it_gives_psql() {
    let mut site = Site::start().await;
    #[rustfmt::skip]
    site.try_each(&[
        ("postgres://freshet@$URL?sslmode=disable", Reaches("tls freshet plain")),
        ("postgres://freshet@$URL?sslmode=allow", Reaches("tls freshet plain")),
        ("postgres://only_tls@$URL?sslmode=allow", Reaches("tls only_tls TLSv1.3")),
        ("postgres://only_plain@$URL", Reaches("tls only_plain plain")),
        ("postgres://only_plain@$URL?sslmode=require", Refused("pg_hba.conf")),
        ("host=localhost port=$TLS user=freshet dbname=postgres sslmode=require", ENCRYPTED),
        ("host=localhost port=$BARE user=freshet dbname=postgres sslmode=require", Refused("sslmode")),
        ("postgres://freshet@localhost:$BARE/postgres?sslmode=disable&ssl=true", Refused("sslmode")),
        ("postgres://freshet@localhost:$BARE/postgres?requiressl=1", Refused("sslmode")),
        ("PGREQUIRESSL=1 postgres://freshet@localhost:$BARE/postgres", Refused("sslmode")),
        ("PGSSLMODE=required postgres://freshet@$URL", Refused("sslmode (from PGSSLMODE)")),
        ("postgres://freshet@$URL?sslmode=verify-ca", Refused("sslrootcert")),
        ("postgres://freshet@$URL?sslmode=verify-full&sslrootcert=~/ca.crt", ENCRYPTED),
        ("postgres://freshet@$URL?sslmode=require&sslrootcert=~/stranger.crt", Refused("sslrootcert")),
        ("postgres://freshet@$URL?sslmode=require&sslrootcert=~/missing.crt", OnlyPsql("sslrootcert")),
        ("postgres://freshet@$URL?sslrootcert=~/stranger.crt", OnlyPsql("sslrootcert")),
        ("postgres://freshet@127.0.0.1:$TLS/postgres?sslrootcert=~/ca.crt", OnlyPsql("sslrootcert")),
        ("postgres://freshet@127.0.0.1:$TLS/postgres?sslmode=verify-ca&sslrootcert=~/ca.crt", ENCRYPTED),
        ("postgres://freshet@127.0.0.1:$TLS/postgres?sslmode=verify-full&sslrootcert=~/ca.crt", Refused("verify-full")),
        ("SSL_CERT_FILE=~/ca.crt postgres://freshet@$URL?sslrootcert=system", ENCRYPTED),
        ("postgres://freshet@$URL?sslrootcert=system", Refused("sslrootcert")),
        ("SSL_CERT_FILE=~/ca.crt postgres://freshet@$URL?sslrootcert=system&sslmode=require", Refused("verify-full")),
        ("postgres://freshet@$URL?ssl_max_protocol_version=TLSv1.2&sslsni=0", Reaches("tls freshet TLSv1.2")),
        ("postgres://freshet@$URL?sslnegotiation=direct&sslmode=require", ENCRYPTED),
        ("postgres://freshet@$URL?sslnegotiation=direct", Refused("sslnegotiation")),
    ])
    .await;

    site.tls.restart_with("ssl_max_protocol_version=TLSv1.2").await;
    site.write(".postgresql/root.crt", &site.read("ca.crt"), 0o644);
    #[rustfmt::skip]
    site.try_each(&[
        ("postgres://freshet@$URL?sslmode=verify-full", Reaches("tls freshet TLSv1.2")),
        ("PGSSLMINPROTOCOLVERSION=TLSv1.3 postgres://freshet@$URL?sslmode=require", Refused("ssl_min_protocol_version")),
    ])
    .await;
    site.write(".postgresql/root.crt", &site.read("stranger.crt"), 0o644);
    site.try_each(&[
        ("postgres://freshet@$URL?sslmode=require", Refused("sslrootcert")),
        ("postgres://freshet@$URL", Reaches("tls freshet plain")),
    ])
    .await;
}

#[tokio::test]
async fn a_servers_certificate_is_judged_as_psql_judges_it() {
    let mut site = Site::start().await;
    site.write(".postgresql/root.crt", &site.read("ca.crt"), 0o644);
    site.write(
        ".pg_service.conf",
        "[a]\nhostaddr=127.0.0.1\nport=$TLS\nuser=freshet\ndbname=postgres\nsslmode=verify-full",
        0o644,
    );
    site.try_each(&[
        ("service=a host=A.db.test", ENCRYPTED),
        ("service=a host=a.b.db.test", Refused("verify-full")),
        ("service=a host=ignored", Refused("verify-full")),
        ("service=a", Refused("verify-full")),
    ])
    .await;

    site.certify("old", "localhost", "");
    site.serve("old").await;
    site.try_each(&[("service=a host=localhost", ENCRYPTED), ("service=a host=other", Refused("verify-full"))]).await;
    site.certify("numeric", "localhost", "subjectAltName=IP:127.0.0.1");
    site.serve("numeric").await;
    site.try_each(&[("service=a host=127.0.0.1", ENCRYPTED), ("service=a host=localhost", ENCRYPTED)]).await;
    site.openssl(&format!("req -x509 {} -out own.crt", new_key("own", "localhost")));
    site.serve("own").await;
    site.try_each(&[
        ("service=a host=localhost sslrootcert=~/own.crt", ENCRYPTED),
        ("service=a host=localhost", Refused("sslrootcert")),
    ])
    .await;

    site.serve("server").await;
    site.write("revoked", "", 0o644);
    site.write(
        "ca.conf",
        "[ca]\ndefault_ca = a\n[a]\ndatabase = revoked\ndefault_md = sha256\ndefault_crl_days = 9",
        0o644,
    );
    for step in ["-gencrl -out empty.crl", "-revoke server.crt", "-gencrl -out ca.crl"] {
        site.openssl(&format!("ca -config ca.conf -cert ca.crt -keyfile ca.key {step}"));
    }
    site.write(
        &format!("lists/{}.r0", site.openssl("crl -in ca.crl -hash -noout").trim()),
        &site.read("ca.crl"),
        0o644,
    );
    site.try_each(&[
        ("service=a host=localhost sslcrl=~/empty.crl", ENCRYPTED),
        ("PGSSLCRL=~/ca.crl service=a host=localhost", Refused("revoked")),
        ("service=a host=localhost sslcrldir=~/lists", Refused("revoked")),
        ("service=a host=localhost sslcrl=~/missing.crl", OnlyPsql("sslcrl")),
    ])
    .await;
    site.write(".postgresql/root.crl", &site.read("ca.crl"), 0o644);
    site.try_each(&[("service=a host=localhost", Refused("revoked"))]).await;
}

#[tokio::test]
async fn passwords_and_client_certificates_log_in_as_they_do_for_psql() {
    const BY_SCRAM: site::Outcome = Reaches("tls by_scram TLSv1.3");
    const BY_CERTIFICATE: site::Outcome = Reaches("tls by_certificate TLSv1.3");
    let mut site = Site::start().await;
    site.certify("client", "by_certificate", "");
    site.openssl("pkey -in client.key -aes256 -passout pass:sesame -out locked.key");
    site.write("open.key", &site.read("client.key"), 0o644);
    site.write(".pgpass", "localhost:$BARE:*:*:guess\nlocalhost:$TLS:postgres:by_scram:$PASSWORD", 0o600);
    site.write("passwords", "*:*:*:*:$PASSWORD", 0o600);
    site.write("open-passwords", "*:*:*:*:$PASSWORD", 0o644);
    #[rustfmt::skip]
    site.try_each(&[
        ("postgres://by_scram@$URL?channel_binding=require", BY_SCRAM),
        ("postgres://by_scram:guess@$URL", Refused("authentication failed")),
        ("postgres://by_md5@$URL", Refused(".pgpass has none")),
        ("PGPASSFILE=~/passwords postgres://by_md5@$URL", Reaches("tls by_md5 TLSv1.3")),
        ("postgres://by_md5@$URL?passfile=~/open-passwords", Refused("chmod 600")),
        ("PGPASSWORD=$PASSWORD postgres://by_password@$URL", Reaches("tls by_password TLSv1.3")),
        ("postgres://by_md5:$PASSWORD@$URL?channel_binding=require", Refused("channel_binding")),
        ("postgres://by_scram@$URL?channel_binding=require&sslmode=disable", Refused("channel_binding")),
        ("postgres://by_scram@$URL?require_auth=md5,scram-sha-256", BY_SCRAM),
        ("postgres://by_password:$PASSWORD@$URL?require_auth=!password", Refused("require_auth")),
        ("PGREQUIREAUTH=scram-sha-256 postgres://freshet@$URL", Refused("require_auth")),
        ("postgres://freshet@$URL?require_auth=!md5", ENCRYPTED),
        ("postgres://freshet@$URL?require_auth=none,!md5", Refused("require_auth")),
        ("postgres://by_certificate@$URL", Refused("client certificate")),
        ("postgres://by_certificate@$URL?sslcert=~/client.crt&sslkey=~/client.key", BY_CERTIFICATE),
        ("postgres://by_certificate@$URL?sslcert=~/client.crt&sslkey=~/locked.key&sslpassword=sesame", BY_CERTIFICATE),
        ("postgres://by_certificate@$URL?sslcert=~/client.crt&sslkey=~/locked.key&sslpassword=x", Refused("sslpassword")),
        ("postgres://by_certificate@$URL?sslcert=~/client.crt&sslkey=~/open.key", Refused("mode 600")),
        ("postgres://by_certificate@$URL?sslcert=~/client.crt&sslkey=~/server.key", Refused("not the key")),
    ])
    .await;

    site.write(".postgresql/postgresql.crt", &site.read("client.crt"), 0o644);
    site.write(".postgresql/postgresql.key", &site.read("client.key"), 0o600);
    site.try_each(&[
        ("postgres://by_certificate@$URL", BY_CERTIFICATE),
        ("postgres://by_certificate@$URL?sslcertmode=disable", Refused("client certificate")),
        ("postgres://by_certificate@$URL?sslcertmode=require", OnlyPsql("sslcertmode")),
    ])
    .await;
}

#[tokio::test]
async fn a_new_password_in_the_file_needs_no_restart() {
    let mut site = Site::start().await;
    site.write(".pgpass", "*:*:*:*:$PASSWORD", 0o600);
    let mut decoder = site.decoder("postgres://by_scram@$URL");
    decoder.restart().await;

    let source = site.tls.connect().await;
    sql(&source, "ALTER ROLE by_scram PASSWORD 'ebb'").await;
    site.write(".pgpass", "*:*:*:*:ebb", 0o600);
    let changed = sql(&source, "SELECT now()").await.remove(0);
    sql(&source, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'by_scram'").await;
    let new_sender = format!("SELECT FROM pg_stat_replication WHERE backend_start > '{changed}'");
    wait_for("a new login", async || sql(&source, &new_sender).await.pop()).await;
}

#[tokio::test]
async fn the_decoders_options_do_not_become_the_replicas_defaults() {
    let postgres = source_with(ORDERS).await;
    let mut decoder = Node::new(Role::Decoder, &["--source", &postgres.url()]);
    decoder.variables.push(("PGOPTIONS", "-c search_path=app -c timezone=Asia/Tokyo".into()));
    decoder.restart().await;
    let replica = Node::replica(&[&decoder], &[]).await;
    let query = "SELECT current_setting('search_path'), current_setting('TimeZone'), count(*) FROM orders";
    assert_eq!(sql(&replica.connect().await, query).await, sql(&postgres.connect().await, query).await);
}
