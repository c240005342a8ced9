//! `freshet voters`

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Context;
use freshet_consensus::admin;
use freshet_monitor::quorum::Quorum;
use freshet_monitor::text::table;
use freshet_net::status::Role;
use freshet_net::status::{GroupStatus, VoterState, VoterStatus};
use tokio::net::lookup_host;

use crate::cluster::{self, Manifest};
use crate::credentials::{self, CredentialArgs};
use crate::node::peer_address;

const EXAMPLES: &str = "\
Each command finds the leader by itself, works under load, and is harmless to repeat. Every address is a --peer-listen
address, written as the voters write it. With neither --voters nor --dir, the cluster is the one that
`freshet cluster up` started last.

Examples:
  freshet voters list
  freshet voters add v4:7500 --voters v1:7500,v2:7500 --credentials secrets
  freshet voters lead 127.0.0.1:7408 --dir /tmp/freshet";

const LIST_EXAMPLES: &str = "\
Examples:
  freshet voters list --voters v1:7500,v2:7500,v3:7500 --json";

const ADD_EXAMPLES: &str = "\
Start the new voter first, on an empty directory and without --init. It votes only once it has caught up, and this
command waits for that. Put it in the decoders' --source and the clients' URL too. A voter that is alone must
first be restarted with a --voters that names the new one.

Examples:
  freshet primary --config primary.toml --voters v1:7500,v2:7500,v3:7500,v4:7500
  freshet voters add v4:7500 --voters v1:7500";

const REMOVE_EXAMPLES: &str = "\
The voter may be down. If it is the leader, it hands over first. Stop it afterwards.

Examples:
  freshet voters remove v3:7500 --voters v1:7500";

const LEAD_EXAMPLES: &str = "\
The old leader closes its sessions, and their open transactions are aborted.

Examples:
  freshet voters lead v2:7500 --voters v1:7500";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Shows the voters, the leader, and what one more loss would do
    #[command(after_help = LIST_EXAMPLES)]
    List(GroupArgs),
    /// Makes a running node a voter
    #[command(after_help = ADD_EXAMPLES)]
    Add(ChangeArgs),
    /// Takes a voter out of the group
    #[command(after_help = REMOVE_EXAMPLES)]
    Remove(ChangeArgs),
    /// Makes a voter the leader
    #[command(after_help = LEAD_EXAMPLES)]
    Lead(ChangeArgs),
}

#[derive(clap::Args)]
struct ChangeArgs {
    /// That voter's --peer-listen address
    #[arg(value_name = "ADDR", value_parser = peer_address)]
    address: String,

    #[command(flatten)]
    group: GroupArgs,
}

#[derive(clap::Args)]
struct GroupArgs {
    /// The --peer-listen addresses of some voters; one that is running is enough
    #[arg(long, value_name = "ADDR,ADDR", value_delimiter = ',', value_parser = peer_address)]
    voters: Vec<String>,

    /// Ask the voters of the local cluster in this directory
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,

    /// Print the group as JSON
    #[arg(long)]
    json: bool,

    #[command(flatten)]
    credentials: CredentialArgs,
}

impl GroupArgs {
    /// Whom to ask, and with which credentials.
    fn locate(&self) -> anyhow::Result<(Vec<String>, Option<PathBuf>)> {
        if !self.voters.is_empty() {
            return Ok((self.voters.clone(), self.credentials.dir.clone()));
        }
        let unknown = "no cluster has been started here; give --voters, or --dir";
        let mut manifest = Manifest::read(&self.dir.clone().or_else(cluster::last_started).context(unknown)?)?;
        manifest.nodes.retain(|node| node.role == Role::Primary);
        anyhow::ensure!(
            !manifest.nodes.is_empty(),
            "that cluster follows PostgreSQL, and has no voters; give --voters"
        );
        let running = manifest.nodes.iter().zip(manifest.overview().nodes).filter(|(_, seen)| seen.status.is_some());
        let voters = Vec::from_iter(running.map(|(voter, _)| voter.peer.clone()));
        anyhow::ensure!(!voters.is_empty(), "no voter of that cluster answers; start them, or give --voters");
        Ok((voters, self.credentials.dir.clone().or(manifest.credentials)))
    }
}

pub async fn run(Args { command }: Args) -> anyhow::Result<()> {
    let (Command::List(args)
    | Command::Add(ChangeArgs { group: args, .. })
    | Command::Remove(ChangeArgs { group: args, .. })
    | Command::Lead(ChangeArgs { group: args, .. })) = &command;
    let (mut via, credentials) = args.locate()?;
    let env = credentials::env(credentials.as_deref())?;
    let list = async |via: &[String]| admin::list(&env, via).await.context("cannot list the voters");
    let mut group = list(&via).await?;
    // Those that were named may include the one that is about to go.
    let others = group.voters.iter().map(|voter| voter.address.clone());
    via.extend(Vec::from_iter(others.filter(|address| !address.is_empty() && !via.contains(address))));

    match &command {
        Command::List(_) => {}
        Command::Add(ChangeArgs { address, .. }) => {
            eprintln!("Adding {address}, which votes once it has caught up. `freshet status` shows how far it is.");
            admin::add(&env, &via, address).await.with_context(|| format!("cannot add {address}"))?;
        }
        Command::Remove(ChangeArgs { address, .. }) => {
            if group.voters.iter().all(|voter| voter.address != *address) {
                if let Some(listed) = other_name_of(address, &group).await {
                    anyhow::bail!("cannot remove {address}: the group knows the voter there as {listed}; remove that");
                }
                eprintln!("{address} is not a member. If you expected one, write its address as it is listed here.");
            }
            admin::remove(&env, &via, address).await.with_context(|| format!("cannot remove {address}"))?;
        }
        Command::Lead(ChangeArgs { address, .. }) => {
            admin::lead(&env, &via, address).await.with_context(|| format!("cannot hand over to {address}"))?;
        }
    }
    if !matches!(command, Command::List(_)) {
        group = list(&via).await?;
    }
    if matches!(command, Command::Add(_) | Command::Remove(_)) {
        let addresses = Vec::from_iter(group.voters.iter().map(|voter| voter.address.as_str())).join(",");
        eprintln!("Give each voter --voters {addresses} at its next start: an old disk does not know of this change.");
    }
    println!("{}", if args.json { serde_json::to_string_pretty(&group)? } else { describe(&group) });
    Ok(())
}

/// It is only named, never removed unasked: the address may have passed to a newcomer since this command was first given.
async fn other_name_of<'a>(address: &str, group: &'a GroupStatus) -> Option<&'a str> {
    let resolve = async |name: &str| lookup_host(name).await.map(BTreeSet::from_iter).unwrap_or_default();
    let meant = resolve(address).await;
    for voter in &group.voters {
        if !resolve(&voter.address).await.is_disjoint(&meant) {
            return Some(&voter.address);
        }
    }
    None
}

fn describe(group: &GroupStatus) -> String {
    let has_leader = group.state == VoterState::Leader;
    let row = |voter: &VoterStatus| {
        let state = match voter {
            VoterStatus { is_self: true, .. } => group.state.to_string(),
            _ if !has_leader => "unknown".into(),
            VoterStatus { is_learner: true, is_in_contact: true, .. } => "learner".into(),
            VoterStatus { is_learner: true, .. } => "learner, out of contact".into(),
            VoterStatus { is_in_contact: true, is_stuck: true, .. } => "follower, stuck".into(),
            VoterStatus { is_in_contact: true, .. } => "follower".into(),
            _ => "out of contact".into(),
        };
        vec![voter.address.clone(), state, voter.synced.to_string(), voter.applied.to_string()]
    };
    let voters = table(&["VOTER", "STATE", "SYNCED", "APPLIED"], group.voters.iter().map(row));
    match has_leader {
        true => format!("{voters}\nThe term is {}. {}", group.term, Quorum::of(group)),
        false => format!("{voters}\nThere is no leader, so writes wait. `freshet status` says what for."),
    }
}
