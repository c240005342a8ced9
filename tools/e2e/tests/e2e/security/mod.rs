//! A cluster with credentials, and those who should get nothing from it.

mod access;
mod certificates;
mod commands;
mod files;
mod floods;
mod listed_views;
mod local_users;
mod logins;
mod nodes;

use std::path::PathBuf;
use std::process::Command;

use freshet_net::sql_client::Server;
use freshet_net::status::Role;
use tempfile::TempDir;
use tokio_postgres::Client;

use crate::harness::{Node, freshet, output_of, sql};

/// A cluster's directory of credentials, with the users `freshet`, and `analyst` who may only read.
pub struct Secrets {
    directory: TempDir,
    password: String,
    analyst_password: String,
}

impl Secrets {
    pub fn new() -> Secrets {
        let directory = TempDir::with_prefix("freshet-secrets-").unwrap();
        let mut secrets = Secrets { directory, password: String::new(), analyst_password: String::new() };
        secrets.run("certify");
        secrets.password = secrets.run("user set freshet");
        secrets.analyst_password = secrets.run("user set analyst --read-only");
        secrets
    }

    pub fn dir(&self) -> &str {
        self.directory.path().to_str().unwrap()
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn command(&self, words: &str) -> Command {
        let mut command = freshet();
        command.args(words.split_whitespace()).args(["--credentials", self.dir()]);
        command
    }

    pub fn run(&self, words: &str) -> String {
        output_of(&mut self.command(words)).trim().to_owned()
    }

    /// Not yet started.
    pub fn node(&self, role: Role, flags: &[&str]) -> Node {
        Node::new(role, &[&["--credentials", self.dir()], flags].concat())
    }

    async fn primary(&self, flags: &[&str]) -> Node {
        Node::primary(&[&["--credentials", self.dir()], flags].concat()).await
    }

    /// `login` is `user` or `user:password`.
    fn url(&self, node: &Node, login: &str) -> String {
        let authority = self.file("ca.crt");
        format!(
            "postgres://{login}@{}/freshet?sslmode=verify-full&sslrootcert={}",
            node.sql_address,
            authority.display()
        )
    }

    pub fn writers_url(&self, node: &Node) -> String {
        self.url(node, &format!("freshet:{}", self.password))
    }

    fn server(&self, node: &Node, user: &str, password: &str) -> Server {
        self.url(node, &format!("{user}:{password}")).parse().unwrap()
    }

    pub async fn log_in(&self, node: &Node, user: &str, password: &str) -> anyhow::Result<Client> {
        Ok(self.server(node, user, password).connect().await?.0)
    }

    async fn connect(&self, node: &Node) -> Client {
        self.log_in(node, "freshet", &self.password).await.unwrap()
    }
}

/// Its commits need the decoder's copy, and it has a table `orders`.
struct Secured {
    primary: Node,
    decoder: Node,
    replica: Node,
    secrets: Secrets,
}

impl Secured {
    /// `limits` are flags for the primary and the replica.
    async fn start(limits: &[&str]) -> Secured {
        let secrets = Secrets::new();
        let mut primary = secrets.node(Role::Primary, &[&["--init"], limits].concat());
        let mut decoder = secrets.node(Role::Decoder, &["--source", &primary.peer_address]);
        let mut replica = secrets.node(Role::Replica, &[&["--upstream", &decoder.peer_address], limits].concat());
        decoder.start();
        primary.restart().await;
        replica.restart().await;
        sql(&secrets.connect(&primary).await, "CREATE TABLE orders (id int PRIMARY KEY, note text)").await;
        Secured { primary, decoder, replica, secrets }
    }

    /// Logs in to both afresh.
    async fn replicates(&self, order: i32) {
        sql(&self.secrets.connect(&self.primary).await, &format!("INSERT INTO orders VALUES ({order})")).await;
        self.replica.catch_up_with(&self.primary).await;
        let query = format!("SELECT id FROM orders WHERE id = {order}");
        assert_eq!(sql(&self.secrets.connect(&self.replica).await, &query).await, [order.to_string()]);
    }
}

/// The SQLSTATE and message of something that must fail.
#[track_caller]
pub fn refusal<T>(outcome: Result<T, impl Into<anyhow::Error>>) -> String {
    let error = outcome.err().expect("it should have been refused").into();
    error
        .downcast_ref()
        .and_then(tokio_postgres::Error::as_db_error)
        .map_or_else(|| format!("{error:#?}"), |said| format!("{} {}", said.code().code(), said.message()))
}
