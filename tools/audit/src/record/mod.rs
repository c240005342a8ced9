//! Runs the clients. It is given only URLs, and need not be told what is being broken, or when.

mod client;
mod script;
mod session;

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, anyhow};
use client::{Client, Failure};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::prelude::*;
use script::{Script, Size};
use session::{Session, Work};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::history::{Event, History, PRIMARY, Tally, Ticket};
use crate::statement::{Statement, Table};

const GLANCE_INTERVAL: Duration = Duration::from_millis(10);
const SURVEY_INTERVAL: Duration = Duration::from_millis(100);
const SNAPSHOT_HELD_MAX: Duration = Duration::from_secs(1);
const SMALL_INTERVAL: Duration = Duration::from_millis(10);
const JOB_PAUSE_MAX: Duration = Duration::from_millis(40);

#[derive(Clone, Debug)]
pub struct Options {
    /// One that finds the leader, and then one for each node that is to be read: replicas, and single voters.
    pub urls: Vec<String>,
    pub seed: u64,
    pub small_writers: usize,
    pub job_writers: usize,
    /// The rows in a job's table. It writes each about three times.
    pub job_rows: i64,
    /// Whether writers use `FOR UPDATE`, subqueries and `REPEATABLE READ` too.
    pub is_locking: bool,
    /// How long a call may go unanswered before its connection is given up.
    pub timeout: Duration,
    /// How long the nodes may take to catch up, at the beginning and at the end.
    pub patience: Duration,
}

struct Shared {
    options: Options,
    began: Instant,
    dice: Mutex<StdRng>,
    history: Mutex<History>,
    stopping: AtomicBool,
}

pub struct Recorder {
    shared: Arc<Shared>,
    clients: JoinSet<()>,
}

impl Recorder {
    /// Makes the tables anew, and starts the clients once every node shows them.
    pub async fn start(options: Options) -> anyhow::Result<Recorder> {
        let (nodes, writers) = (options.urls.len(), options.small_writers + options.job_writers);
        let began = Instant::now();
        let first = loop {
            match set_up(&options, writers).await {
                Err(failure) if failure.may_be_an_election() && began.elapsed() < options.patience => {
                    sleep(SURVEY_INTERVAL).await
                }
                outcome => break outcome.map_err(|failure| anyhow!(failure.message)),
            }
        };
        let first = first.context("cannot make the tables on the primary")?;
        for (node, url) in options.urls.iter().enumerate() {
            let shown = timeout(options.patience, until_shown(url, first, options.timeout)).await;
            shown.with_context(|| format!("node {node} does not show the new tables"))?;
        }
        let shared = Arc::new(Shared {
            began: Instant::now(),
            dice: Mutex::new(StdRng::seed_from_u64(options.seed)),
            history: Mutex::new(History(vec![Event::Began { nodes, writers }])),
            stopping: AtomicBool::new(false),
            options,
        });
        let mut clients = JoinSet::new();
        for writer in 0..writers {
            clients.spawn(shared.clone().keep_writing(Session::new(&shared, PRIMARY), writer));
        }
        for node in 0..nodes {
            clients.spawn(shared.clone().keep_glancing(Session::new(&shared, node)));
            clients.spawn(shared.clone().keep_surveying(Session::new(&shared, node)));
        }
        Ok(Recorder { shared, clients })
    }

    pub fn now(&self) -> Duration {
        self.shared.now()
    }

    pub fn record(&self, event: Event) {
        self.shared.record(event);
    }

    pub fn tally(&self) -> Tally {
        self.shared.history.lock().tally()
    }

    /// To be called once the faults are over. Stops the clients, and gives the nodes their last tests.
    /// One that runs out of patience leaves a gap in the history, which the checker will find.
    pub async fn finish(self) -> History {
        let Recorder { shared, clients } = self;
        shared.stopping.store(true, Ordering::Relaxed);
        clients.join_all().await;
        let _ = timeout(2 * shared.options.patience, shared.overtake_a_job()).await;
        let _ = timeout(2 * shared.options.patience, shared.read_everything()).await;
        std::mem::take(&mut shared.history.lock())
    }
}

impl Shared {
    fn now(&self) -> Duration {
        self.began.elapsed()
    }

    fn record(&self, event: Event) {
        self.history.lock().0.push(event);
    }

    fn is_running(&self) -> bool {
        !self.stopping.load(Ordering::Relaxed)
    }

    fn tables(&self) -> Vec<Table> {
        Table::all(self.options.small_writers + self.options.job_writers)
    }

    async fn keep_writing(self: Arc<Self>, mut session: Session, writer: usize) {
        let is_job = writer < self.options.job_writers;
        let size = if is_job { Size::job(self.options.job_rows) } else { Size::SMALL };
        while self.is_running() {
            let dice = &mut session.dice;
            let pause = if is_job { JOB_PAUSE_MAX.mul_f64(dice.random()) } else { Duration::ZERO };
            let statements = match self.options.is_locking {
                true => Script::write_locking(dice, writer, size, is_job),
                false => Script::write(dice, writer, size),
            };
            let (work, commits) = (Work { statements, is_job, pause }, dice.random_bool(0.8));
            session.write(work, ready(commits)).await;
            sleep(SMALL_INTERVAL).await;
        }
    }

    async fn keep_glancing(self: Arc<Self>, mut session: Session) {
        while self.is_running() {
            session.read(&[], Duration::ZERO).await;
            sleep(GLANCE_INTERVAL).await;
        }
    }

    async fn keep_surveying(self: Arc<Self>, mut session: Session) {
        let mut tables = self.tables();
        while self.is_running() {
            let dice = &mut session.dice;
            let pause = if dice.random_bool(0.1) { SNAPSHOT_HELD_MAX.mul_f64(dice.random()) } else { Duration::ZERO };
            tables.shuffle(dice);
            session.read(&tables, pause).await;
            sleep(SURVEY_INTERVAL).await;
        }
    }

    /// Commits a small transaction beside an open job, and ends the job only once all nodes show it.
    async fn overtake_a_job(self: &Arc<Self>) {
        let (mut job, mut small) = (Session::new(self, PRIMARY), Session::new(self, PRIMARY));
        let fill = Statement::Upsert { table: Table::Own(0), keys: 0..self.options.job_rows, salt: 1 };
        let touch = Statement::Update { table: Table::Shared, keys: 0..1, salt: 1 };
        let work =
            |statement: &Statement, is_job| Work { statements: vec![statement.clone()], is_job, pause: Duration::ZERO };
        let mut overtake = async || {
            let Some(ticket) = small.write(work(&touch, false), ready(true)).await else { return false };
            self.read_from(ticket, &[]).await;
            self.record(Event::HeldOpen { ticket, until: self.now() });
            true
        };
        while job.write(work(&fill, true), overtake()).await.is_none() {}
    }

    async fn read_everything(self: &Arc<Self>) {
        let (mut session, text) = (Session::new(self, PRIMARY), format!("SELECT * FROM {}", Table::Order));
        let mut order = loop {
            if let Some(order) = session.call(async |client| client.tickets(&text).await).await {
                break order;
            }
        };
        order.sort();
        let last = order.last().map_or(0, |ticket| ticket.number);
        self.record(Event::Ended { order });
        self.read_from(last, &self.tables()).await;
    }

    /// Reads the tables on each node once it shows the commit with that ticket, if it does in time.
    async fn read_from(self: &Arc<Self>, ticket: i64, tables: &[Table]) {
        let read = async |node| {
            let mut session = Session::new(self, node);
            for tables in [&[], tables] {
                while session.read(tables, Duration::ZERO).await.is_none_or(|shown| shown.number < ticket) {
                    sleep(GLANCE_INTERVAL).await;
                }
            }
        };
        let _ = timeout(self.options.patience, join_all((0..self.options.urls.len()).map(read))).await;
    }
}

/// One transaction, whose ticket is 0.
async fn set_up(options: &Options, writers: usize) -> Result<Ticket, Failure> {
    let (client, id) =
        (Client::connect(&options.urls[PRIMARY], options.patience).await?, rand::random_range(1..i64::MAX));
    client.execute("BEGIN", &[]).await?;
    for table in Table::all(writers) {
        client.execute(&format!("DROP TABLE IF EXISTS {table}"), &[]).await?;
    }
    for table in [Table::Counter, Table::Order] {
        client.execute(&format!("CREATE TABLE {table} (ticket bigint, id bigint)"), &[]).await?;
        client.execute(&format!("INSERT INTO {table} VALUES (0, $1)"), &[id]).await?;
    }
    for (text, parameters) in Statement::setup(writers).map(|statement| statement.sql()) {
        client.execute(&text, &parameters).await?;
    }
    client.execute("COMMIT", &[]).await?;
    Ok(Ticket { number: 0, transaction: id })
}

async fn until_shown(url: &str, ticket: Ticket, timeout: Duration) {
    let text = format!("SELECT * FROM {}", Table::Counter);
    let shown = async || Client::connect(url, timeout).await?.ticket(&text).await;
    while shown().await.ok() != Some(ticket) {
        sleep(SURVEY_INTERVAL).await;
    }
}
