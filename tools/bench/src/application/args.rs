//! The command line of the application's load.

use std::path::PathBuf;

use clap::{Args, value_parser};
use serde::Serialize;

use crate::args::Seconds;
use crate::node::Node;

const TABLES: &str = "Tables";
const WRITES: &str = "Writes on the source";
const READS: &str = "Reads on each replica";

#[derive(Args, Clone, Debug, Serialize)]
pub struct ApplicationArgs {
    /// The PostgreSQL server that takes the writes. Its schemas shop and shop_tenant_* are replaced. If the URL
    /// also names a synchronous standby, the run goes on when that is promoted
    #[arg(long, value_name = "URL")]
    pub(crate) primary: Node,
    /// Its replicas or standbys, separated by commas; with none, only the primary is measured
    #[arg(long = "replica", value_name = "URL", value_delimiter = ',')]
    pub(crate) replicas: Vec<Node>,
    /// Decides which rows are written and read
    #[arg(long, default_value_t = 1)]
    pub(crate) seed: u64,
    /// Also write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    pub(crate) json: Option<PathBuf>,
    /// Seconds of load before the jobs begin
    #[arg(long, default_value = "20")]
    pub(crate) before: Seconds,
    /// Seconds of load after the last job has committed
    #[arg(long, default_value = "20")]
    pub(crate) after: Seconds,
    /// The longest wait for a replica, before the run and after it, in seconds
    #[arg(long, default_value = "900")]
    pub(crate) catch_up: Seconds,
    /// In the end, fetch and compare all rows of only one replica in this many, counted from the last
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub(crate) compare_every: u32,

    /// Make and fill the tables, and stop there
    #[arg(long, help_heading = TABLES, conflicts_with = "skip_load")]
    pub(crate) load_only: bool,
    /// Use the tables that --load-only has made, at the sizes that they have. They serve one run
    #[arg(long, help_heading = TABLES)]
    pub(crate) skip_load: bool,
    /// Accounts. Each has five orders on average, and a payment and an event for each order
    #[arg(long, help_heading = TABLES, default_value_t = 500_000, value_parser = value_parser!(i64).range(100..1 << 31))]
    pub(crate) accounts: i64,
    /// Tenants, each with a schema of ten tables
    #[arg(long, help_heading = TABLES, default_value_t = 500, value_parser = value_parser!(i64).range(1..=100_000))]
    pub(crate) tenants: i64,
    /// Invoices, which the jobs rewrite between them
    #[arg(long, help_heading = TABLES, default_value_t = 2_000_000, value_parser = value_parser!(i64).range(0..1 << 31))]
    pub(crate) invoices: i64,

    /// Transactions offered each second, however slow the replies
    #[arg(long, help_heading = WRITES, default_value_t = 5_000, value_parser = value_parser!(u32).range(1..))]
    pub(crate) rate: u32,
    /// Connections that share them
    #[arg(long, help_heading = WRITES, default_value_t = 96, value_parser = value_parser!(u32).range(1..))]
    pub(crate) connections: u32,
    /// Jobs that run at once and flat out, each in one transaction
    #[arg(long, help_heading = WRITES, default_value_t = 4, value_parser = value_parser!(u32).range(..=1_000))]
    pub(crate) jobs: u32,
    /// Schema changes a second in the tenants' tables, during five seconds of every twenty
    #[arg(long, help_heading = WRITES, default_value_t = 50)]
    pub(crate) migration_rate: u32,
    /// Temporary tables that are made each second
    #[arg(long, help_heading = WRITES, default_value_t = 5)]
    pub(crate) temporary_rate: u32,

    /// Short queries offered each second. One that has found no free connection within a second is dropped
    #[arg(long, help_heading = READS, default_value_t = 5_000)]
    pub(crate) read_rate: u32,
    /// Connections that share them
    #[arg(long, help_heading = READS, default_value_t = 32, value_parser = value_parser!(u32).range(1..))]
    pub(crate) read_connections: u32,
    /// Seconds from the end of one report to the start of the next
    #[arg(long, help_heading = READS, default_value = "2")]
    pub(crate) report_pause: Seconds,
}
