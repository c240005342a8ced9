//! `freshet bench queries`: the short queries that Django, Rails and GitLab send, over an issue
//! tracker's tables, on replicas or standbys in turn.
//!
//! The source is still meanwhile, so each answer has one right value. A sample of the answers that
//! a replica gives under load is compared with the source's, byte for byte.

mod shapes;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, SimpleQueryMessage};

use self::shapes::{Answer, Shape, shapes};
use crate::args::Seconds;
use crate::node::{Node, RETRY_PAUSE};
use crate::pool::{WorkerPool, all, joined};

/// Each connection keeps its first answers to be checked, and then one in so many.
const CHECKED_FIRST: u64 = 10;
const CHECKED_ONE_IN: u64 = 100;
const CLIENT_THREADS_MAX: usize = 8;

#[derive(Args, Clone, Debug)]
pub struct QueriesArgs {
    /// The PostgreSQL server that has the tables. Its schema tracker is replaced
    #[arg(long, value_name = "URL")]
    primary: Node,
    /// Its replicas or standbys, separated by commas. Each is compared with the first
    #[arg(long = "replica", value_name = "URL", value_delimiter = ',')]
    replicas: Vec<Node>,
    /// Use the tables of an earlier run
    #[arg(long)]
    skip_load: bool,
    /// People, for each of whom the other tables have some ninety rows
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(i64).range(100..1_000_000))]
    people: i64,
    /// Connections, each of which sends its next query as soon as it has an answer
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u64).range(1..=10_000))]
    connections: u64,
    /// Seconds for each kind of query, on each replica
    #[arg(long, default_value = "2")]
    each: Seconds,
    /// Send only the kinds whose names have this in them
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    only: String,
}

/// What one connection has done.
struct Sent {
    per_second: f64,
    samples: Vec<Sample>,
}

struct Sample {
    shape: Arc<Shape>,
    ids: Vec<i64>,
    answer: Answer,
}

/// Loads the tables, and tells `say` each line of the results. A wrong answer is an error.
pub async fn run_queries(args: &QueriesArgs, say: &(dyn Fn(&str) + Sync)) -> Result<()> {
    let shapes: Vec<_> = shapes().into_iter().filter(|shape| shape.name.contains(&args.only)).map(Arc::new).collect();
    ensure!(!shapes.is_empty(), "no kind of query has {} in its name", args.only);
    crate::raise_open_file_limit()?;
    let source = connect(&args.primary).await?;
    if !args.skip_load {
        source.batch_execute(&include_str!("schema.sql").replace("{n}", &args.people.to_string())).await?;
        source.batch_execute("VACUUM ANALYZE people, sessions, teams, projects, memberships, tickets, tags, taggings, comments, builds, events").await?;
        source
            .batch_execute("CREATE TABLE loaded (id uuid PRIMARY KEY); INSERT INTO loaded VALUES (gen_random_uuid())")
            .await?;
    }
    let people =
        source.query_one("SELECT max(id) FROM people", &[]).await.context("the tables have not been loaded")?.get(0);
    for replica in &args.replicas {
        await_tables(replica, &source).await?;
    }
    if args.replicas.is_empty() {
        return Ok(());
    }

    say("Queries a second on each replica, and over the first one's. * marks what Freshet ran as a report.");
    let meter = Meter { args, people, source, pool: WorkerPool::new("reader", CLIENT_THREADS_MAX)? };
    let mut products = vec![1.0; args.replicas.len()];
    for shape in &shapes {
        let rates = meter.rates(std::slice::from_ref(shape)).await?;
        let mut line = format!("{:24}", shape.name);
        for ((replica, rate), product) in args.replicas.iter().zip(&rates).zip(&mut products) {
            *product *= rate / rates[0];
            line += &format!(
                "{rate:10.0} {:6.2}{}",
                rate / rates[0],
                if is_report(replica, shape).await? { '*' } else { ' ' }
            );
        }
        say(&line);
    }
    let means = products.iter().map(|product| format!("{:17.2} ", product.powf(1.0 / shapes.len() as f64)));
    say(&format!("{:24}{}", "geometric mean", String::from_iter(means)));
    let rates = meter.rates(&shapes).await?;
    say(&format!(
        "{:24}{}",
        "all mixed",
        String::from_iter(rates.iter().map(|rate| format!("{rate:10.0} {:6.2} ", rate / rates[0])))
    ));
    Ok(())
}

struct Meter<'a> {
    args: &'a QueriesArgs,
    people: i64,
    source: Client,
    pool: WorkerPool,
}

impl Meter<'_> {
    /// How many of `shapes`, in turn, each replica answers in a second.
    async fn rates(&self, shapes: &[Arc<Shape>]) -> Result<Vec<f64>> {
        let mut rates = Vec::new();
        for replica in &self.args.replicas {
            let clients = all((0..self.args.connections).map(|_| connect(replica))).await?;
            let send = |(client, seed)| {
                joined(self.pool.spawn(send(client, shapes.to_vec(), self.people, seed, self.args.each.0)))
            };
            let sent = all(clients.into_iter().zip(0..).map(send)).await.with_context(|| format!("on {replica}"))?;
            for Sample { shape, ids, answer } in sent.iter().flat_map(|sent| &sent.samples) {
                let is_right = *answer == shape.ask(&self.source, &mut None, ids).await?;
                ensure!(is_right, "{replica} did not give the source's answer to {}", shape.text(ids));
            }
            rates.push(sent.iter().map(|sent| sent.per_second).sum());
        }
        Ok(rates)
    }
}

async fn send(client: Client, shapes: Vec<Arc<Shape>>, people: i64, seed: u64, duration: Duration) -> Result<Sent> {
    let (mut dice, mut prepared) = (StdRng::seed_from_u64(seed), vec![None; shapes.len()]);
    let (began, mut count, mut samples) = (Instant::now(), 0, Vec::new());
    while count == 0 || began.elapsed() < duration {
        let index = (seed + count) as usize % shapes.len();
        let (shape, ids) = (&shapes[index], shapes[index].draw(people, &mut dice));
        let answer = shape.ask(&client, &mut prepared[index], &ids).await.context(shape.name)?;
        if count < CHECKED_FIRST || count % CHECKED_ONE_IN == 0 {
            samples.push(Sample { shape: shape.clone(), ids, answer });
        }
        count += 1;
    }
    Ok(Sent { per_second: count as f64 / began.elapsed().as_secs_f64(), samples })
}

async fn connect(node: &Node) -> Result<Client> {
    let client = node.connect().await?;
    client.batch_execute("SET search_path = tracker; SET TimeZone = 'UTC'").await?;
    Ok(client)
}

/// Waits until the replica shows the source's last load, and can read every table.
async fn await_tables(replica: &Node, source: &Client) -> Result<()> {
    const WAIT_MAX: Duration = Duration::from_secs(900);
    const LOAD: &str = "SELECT id::text FROM loaded";
    let (load, mut last_error): (String, _) = (source.query_one(LOAD, &[]).await?.get(0), None);
    let attempt = async || {
        let client = connect(replica).await?;
        ensure!(client.query_one(LOAD, &[]).await?.get::<_, &str>(0) == load, "it shows an earlier load");
        for shape in shapes() {
            client.batch_execute(&shape.text(1..)).await?;
        }
        Ok(())
    };
    let waiting = async {
        while let Err(error) = attempt().await {
            last_error = Some(error);
            sleep(RETRY_PAUSE).await;
        }
    };
    timeout(WAIT_MAX, waiting).await.with_context(|| format!("{replica} lacks the tables: {last_error:?}"))
}

/// Whether the replica's plan has DataFusion's operators.
async fn is_report(replica: &Node, shape: &Shape) -> Result<bool> {
    let plan = connect(replica).await?.simple_query(&format!("EXPLAIN ANALYZE {}", shape.text(1..))).await?;
    Ok(plan
        .iter()
        .any(|line| matches!(line, SimpleQueryMessage::Row(row) if row.get(0).is_some_and(|it| it.contains("Exec:")))))
}
