//! `freshet user set`, `freshet user allow-without-role`, `freshet user remove` and `freshet user list`

use std::path::PathBuf;

use anyhow::ensure;
use freshet_monitor::text::table;
use freshet_net::credentials::{Access, Users};
use freshet_types::TableName;
use rand::distr::{Alphanumeric, SampleString};

const PASSWORD_LENGTH: usize = 24;

const EXAMPLES: &str = "\
These change users.toml in the directory. Copy that file to every node: it counts at once, with no restart.
A user who is removed or loses rights is disconnected.

Examples:
  freshet user set billing --credentials secrets
  freshet user set analyst --credentials secrets --read-only --password-stdin < password.txt
  freshet user set sales --credentials secrets --tables 'orders,reports.*'
  freshet user allow-without-role sales --credentials secrets
  freshet user list --credentials secrets
  freshet user remove analyst --credentials secrets";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub enum Command {
    /// Adds a user or replaces one, and prints a new password
    #[command(after_help = EXAMPLES)]
    Set {
        /// The name to log in with
        name: String,

        #[command(flatten)]
        directory: Directory,

        /// The user cannot write or lock, even on the primary
        #[arg(long)]
        read_only: bool,

        /// The user can read only these tables and views, and write nothing. `schema.*` is all that are in a schema
        #[arg(long, value_name = "TABLE,TABLE", value_delimiter = ',', value_parser = table_pattern)]
        tables: Option<Vec<String>>,

        /// Behind PostgreSQL, let the user in although no role has its name. It then reads every table without row security
        #[arg(long)]
        without_role: bool,

        /// Take the password from the first line of standard input instead
        #[arg(long)]
        password_stdin: bool,
    },
    /// Gives a user --without-role, and keeps the password and the limits
    #[command(after_help = EXAMPLES)]
    AllowWithoutRole {
        /// The name that was given to `user set`
        name: String,

        #[command(flatten)]
        directory: Directory,
    },
    /// Removes a user, whose sessions end on each node that has the new file
    #[command(after_help = EXAMPLES)]
    Remove {
        /// The name that was given to `user set`
        name: String,

        #[command(flatten)]
        directory: Directory,
    },
    /// Lists the users, and whether each may write
    #[command(after_help = EXAMPLES)]
    List(Directory),
}

#[derive(clap::Args)]
pub struct Directory {
    /// The cluster's directory from `freshet certify`
    #[arg(long, value_name = "DIR")]
    credentials: PathBuf,
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Set { name, directory, read_only, tables, without_role, password_stdin } => {
            let password = if password_stdin { given_password()? } else { new_password() };
            Users::change(&directory.credentials, |users| {
                users.set(&name, if read_only { Access::ReadOnly } else { Access::ReadWrite }, &password);
                tables.into_iter().for_each(|tables| users.hold_to_tables(&name, tables));
                if without_role {
                    users.allow_without_role(&name);
                }
                Ok(())
            })?;
            if !password_stdin {
                println!("{password}");
            }
        }
        Command::AllowWithoutRole { name, directory } => {
            change_user(&name, &directory, |users| users.allow_without_role(&name))?
        }
        Command::Remove { name, directory } => change_user(&name, &directory, |users| _ = users.remove(&name))?,
        Command::List(directory) => {
            let users = Users::read(&directory.credentials)?;
            let tables = |name| users.tables_of(name).map_or("all".to_owned(), |tables| tables.join(","));
            let rows = users.list().map(|(name, access)| vec![name.to_owned(), access.to_string(), tables(name)]);
            print!("{}", table(&["USER", "ACCESS", "TABLES"], rows));
        }
    }
    Ok(())
}

fn change_user(name: &str, directory: &Directory, change: impl FnOnce(&mut Users)) -> anyhow::Result<()> {
    // A mistyped directory must be named as such, and not be made.
    Users::read(&directory.credentials)?;
    Users::change(&directory.credentials, |users| {
        ensure!(users.access_of(name).is_some(), "there is no user {name}; see `freshet user list`");
        change(users);
        Ok(())
    })
}

fn table_pattern(given: &str) -> Result<String, &'static str> {
    TableName::parse(given).map(|_| given.to_owned()).ok_or("write table, schema.table or schema.*")
}

fn new_password() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), PASSWORD_LENGTH)
}

fn given_password() -> anyhow::Result<String> {
    let password = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(!password.is_empty(), "the password is empty; write one to standard input, or leave out --password-stdin");
    Ok(password)
}
