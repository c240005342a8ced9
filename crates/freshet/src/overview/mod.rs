//! Nodes' statuses, fetched over HTTP and laid out for a person.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::net::SocketAddr;

use bytesize::ByteSize;
use freshet_types::bulletin::{Bulletin, Heard};
use freshet_types::status::NodeStatus;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const ANSWER_SECONDS_MAX: u64 = 4;
const TRANSACTIONS_SHOWN_MAX: usize = 5;

/// What one node said, or why it said nothing.
#[derive(Serialize)]
pub struct Sighting {
    pub name: String,
    pub http: String,
    /// Of the open transactions, `status` may list only the oldest.
    pub open_count: usize,
    #[serde(flatten)]
    pub status: Option<NodeStatus>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

/// What `/cluster` serves. The node that was asked comes first.
#[derive(Serialize, Deserialize)]
pub struct Census {
    pub nodes: Vec<Heard>,
}

impl From<Heard> for Sighting {
    fn from(Heard { age_ms, is_silent, bulletin }: Heard) -> Sighting {
        let Bulletin { name, http, open_count, status, .. } = bulletin;
        let error = is_silent.then(|| format!("not heard from for {} s", age_ms / 1000));
        Sighting { name, http, open_count, status: Some(status).filter(|_| !is_silent), error }
    }
}

impl Sighting {
    pub fn fetch(name: &str, http: &str) -> Sighting {
        match get::<NodeStatus>(http, "status") {
            Ok(status) => {
                let (name, http, open_count) = (name.to_owned(), http.to_owned(), status.open_transactions.len());
                Sighting { name, http, open_count, status: Some(status), error: None }
            }
            Err(error) => Sighting::unanswered(name, http, &error),
        }
    }

    fn unanswered(name: &str, http: &str, error: &anyhow::Error) -> Sighting {
        let error = Some(format!("no answer from {http}: {error}"));
        Sighting { name: name.to_owned(), http: http.to_owned(), open_count: 0, status: None, error }
    }

    pub fn is_ready(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.ready)
    }

    /// A node that listens on every address is reached on the host that its status came from.
    pub fn peer_address(&self) -> Option<String> {
        let listens = self.status.as_ref()?.peer.clone()?;
        match listens.parse::<SocketAddr>() {
            Ok(any) if any.ip().is_unspecified() => {
                Some(format!("{}:{}", authority(&self.http).rsplit_once(':')?.0, any.port()))
            }
            _ => Some(listens),
        }
    }

    /// Why the node is silent, not ready or behind.
    pub fn trouble(&self) -> Option<&str> {
        self.error.as_deref().or_else(|| self.status.as_ref()?.cause.as_deref())
    }

    fn cells(&self) -> Vec<String> {
        let Some(status) = &self.status else { return vec![self.name.clone(), "-".into(), "down".into()] };
        let (memory, disk) = (status.memory, status.disk);
        let state = match status.seed {
            Some(seed) => format!("seeding {}%", seed.copied_bytes * 100 / seed.total_bytes.max(1)),
            None if status.ready => "ready".into(),
            None => "not ready".into(),
        };
        vec![
            self.name.clone(),
            status.role.to_string(),
            state,
            status.position.to_string(),
            status.lag_seconds.map_or("-".into(), |seconds| format!("{seconds:.3} s")),
            format!("{} of {}", size(memory.resident_bytes), size(memory.budget_bytes)),
            size(disk.log_bytes + disk.spool_bytes + disk.store_bytes),
            self.open_count.to_string(),
            status.upstream.clone().unwrap_or("-".into()),
        ]
    }

    fn write_trouble(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if let Some(trouble) = self.trouble() {
            write!(f, "\n{}: {trouble}", self.name)?;
        }
        if let Some(advice) = self.status.as_ref().and_then(|status| status.advice.as_ref()) {
            write!(f, "; {advice}")?;
        }
        Ok(())
    }

    fn write_transactions(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let open = self.status.as_ref().map_or(&[][..], |status| &status.open_transactions);
        for transaction in open.iter().take(TRANSACTIONS_SHOWN_MAX) {
            let [received, staged, cut] =
                [transaction.received_bytes, transaction.staged_bytes, transaction.cut_bytes].map(size);
            write!(
                f,
                "\n{}: transaction {} is open: {received} received, {staged} staged, {cut} cut",
                self.name, transaction.xid
            )?;
        }
        if self.open_count > TRANSACTIONS_SHOWN_MAX {
            write!(f, "\n{}: and {} more", self.name, self.open_count - TRANSACTIONS_SHOWN_MAX)?;
        }
        Ok(())
    }
}

fn authority(http: &str) -> &str {
    http.trim_start_matches("http://").trim_end_matches('/')
}

fn get<T: DeserializeOwned>(http: &str, page: &str) -> anyhow::Result<T> {
    let host = authority(http);
    let response = minreq::get(format!("http://{host}/{page}")).with_timeout(ANSWER_SECONDS_MAX).send()?;
    Ok(serde_json::from_slice(response.as_bytes())?)
}

#[derive(Serialize)]
pub struct Overview {
    pub nodes: Vec<Sighting>,
}

impl Overview {
    /// Asks each `(name, HTTP address)` about itself.
    pub fn fetch<'a>(nodes: impl Iterator<Item = (&'a str, &'a str)>) -> Overview {
        Overview { nodes: ask_all(nodes, |(name, http)| Sighting::fetch(name, http)) }
    }

    /// Asks each address about every node that it has heard of, and takes the latest word on each.
    pub fn survey(addresses: &[String]) -> Overview {
        let (mut latest, mut unanswered) = (BTreeMap::<String, Heard>::new(), Vec::new());
        for (http, census) in ask_all(addresses.iter(), |http| (http, get::<Census>(http, "cluster"))) {
            match census {
                Ok(census) => census.nodes.into_iter().for_each(|heard| {
                    if latest.get(&heard.bulletin.name).is_none_or(|known| heard.age_ms < known.age_ms) {
                        latest.insert(heard.bulletin.name.clone(), heard);
                    }
                }),
                Err(error) => unanswered.push(Sighting::unanswered(http, http, &error)),
            }
        }
        let mut heard: Vec<_> = latest.into_values().collect();
        // By length too, so that r10 comes after r9.
        heard.sort_by_key(|heard| (heard.bulletin.status.role as u8, heard.bulletin.name.len()));
        Overview { nodes: heard.into_iter().map(Sighting::from).chain(unanswered).collect() }
    }
}

/// All at once, so that silent nodes cost one timeout in all.
fn ask_all<Node: Send, Answer: Send>(
    nodes: impl Iterator<Item = Node>,
    ask: impl Fn(Node) -> Answer + Sync,
) -> Vec<Answer> {
    std::thread::scope(|scope| {
        let asked: Vec<_> = nodes.map(|node| scope.spawn(|| ask(node))).collect();
        asked.into_iter().map(|thread| thread.join().expect("asking does not panic")).collect()
    })
}

impl Display for Overview {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let header = ["NODE", "ROLE", "STATE", "POSITION", "LAG", "MEMORY", "DISK", "OPEN", "UPSTREAM"];
        f.write_str(&table(&header, self.nodes.iter().map(Sighting::cells)))?;
        self.nodes.iter().try_for_each(|node| node.write_transactions(f))?;
        self.nodes.iter().try_for_each(|node| node.write_trouble(f))
    }
}

/// Left-aligned columns, each line ended. A row may be shorter than the header.
pub fn table(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let rows: Vec<_> = std::iter::once(header.iter().map(|title| title.to_string()).collect()).chain(rows).collect();
    let width = |column| rows.iter().filter_map(|row| row.get(column)).map(String::len).max().unwrap_or(0);
    let widths: Vec<usize> = (0..header.len()).map(width).collect();
    let line = |row: &Vec<String>| {
        let cells: Vec<_> = row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}")).collect();
        format!("{}\n", cells.join("  ").trim_end())
    };
    rows.iter().map(line).collect()
}

/// In decimal units, as flags take them.
pub fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}
