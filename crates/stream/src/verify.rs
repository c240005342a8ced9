//! A node's side of `freshet verify`: it shows its store at a commit that the asker chooses, and sums
//! ranges of it.
//!
//! ```text
//!   node:  Position     "I can show any commit from here on"; it keeps the versions for that
//!   asker: VerifyAt     the highest of all the nodes' positions
//!   node:  Tables       once it has got there; now it keeps only that one snapshot
//!   asker: Sum, Sum, …  each answered with Summed
//! ```
//!
//! A step may take hours, so the asker pings all along, and a node does while it works.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Env, Priority, Task};
use freshet_net::peer::{Border, Broken, Link, Message, Receiver, Sum, Summed};
use freshet_types::database::View;
use freshet_types::row::Field;
use freshet_types::wire::Cursor;
use freshet_types::{Change, Checksum, Fault, KeyRange, Lsn, Malformed, Op, SqlResult, Table, TableState, Type};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

/// A peer that has not even pinged for this long is paused, and no snapshot is kept for it.
const PATIENCE: Duration = Duration::from_secs(600);
const PING_PERIOD: Duration = Duration::from_secs(5);

/// The asker's end of a link to one node.
pub struct Asker {
    questions: mpsc::Sender<Message>,
    answers: Receiver,
    _sending: Task,
}

impl Asker {
    /// Pings the node until this is dropped.
    pub fn new(env: &Env, Link { mut sender, receiver }: Link) -> Asker {
        let (questions, mut asked) = mpsc::channel(1);
        let _sending = env.spawn("verify", Priority::Normal, async move {
            while let Some(message) = timeout(PING_PERIOD, asked.recv()).await.unwrap_or(Some(Message::Ping))
                && sender.send(&message).await.is_ok()
            {}
            Ok(())
        });
        Asker { questions, answers: receiver, _sending }
    }

    /// Waits for the answer for as long as the node is at work on it.
    pub async fn ask(&mut self, question: Message) -> Result<Message, Broken> {
        // If the link has broken, reading it tells why.
        let _ = self.questions.send(question).await;
        self.hear().await
    }

    /// The node's next message.
    pub async fn hear(&mut self) -> Result<Message, Broken> {
        next_message(&mut self.answers).await
    }
}

/// The next message that is not a ping.
pub async fn next_message(receiver: &mut Receiver) -> Result<Message, Broken> {
    loop {
        match receiver.receive(PATIENCE).await? {
            Message::Ping => {}
            message => return Ok(message),
        }
    }
}

/// Pings the asker during `work`, and gives that up if the asker has gone.
pub async fn while_asked<T>(link: &mut Link, work: impl Future<Output = T>) -> Result<T, Broken> {
    let mut work = pin!(work);
    loop {
        tokio::select! {
            biased;
            done = &mut work => return Ok(done),
            early = next_message(&mut link.receiver) => return Err(Broken::unexpected(&early?)),
            () = sleep(PING_PERIOD) => link.sender.send(&Message::Ping).await?,
        }
    }
}

/// `view_at` must work for any commit from `earliest` on.
pub async fn answer<V: View + 'static, F: Future<Output = Result<V, Fault>>>(
    env: &Env,
    link: &mut Link,
    earliest: Lsn,
    view_at: impl FnOnce(Lsn) -> F,
) -> Result<(), Broken> {
    link.sender.send(&Message::Position(earliest)).await?;
    let at = match next_message(&mut link.receiver).await? {
        Message::VerifyAt(at) if at >= earliest => at,
        other => return Err(Broken::unexpected(&other)),
    };
    let view = Arc::new(while_asked(link, view_at(at)).await??);
    let unreadable = |error: freshet_types::SqlError| Broken::Peer(error.message);
    let tables = view.tables().map_err(unreadable)?;
    link.sender.send(&Message::Tables(tables.iter().map(|table| Table::clone(table)).collect())).await?;
    loop {
        let (table, asked) = match next_message(&mut link.receiver).await? {
            Message::Sum(asked) if asked.table < tables.len() => (tables[asked.table].clone(), asked),
            other => return Err(Broken::unexpected(&other)),
        };
        let (view, index, (done, summed)) = (view.clone(), asked.table, oneshot::channel());
        let _summer = env.spawn_for_connection("verify", Priority::Bulk, async move {
            let _ = done.send(sum(&*view, &table, asked));
            Ok(())
        });
        let answer = match while_asked(link, summed).await?.map_err(|_| Fault::Stopping)? {
            Ok(summed) => Message::Summed(summed),
            // As a decoder of PostgreSQL says it. The other tables can still be compared.
            Err(error) => {
                let state = TableState::SetAside { reason: error.message, remedy: String::new() };
                Message::Tables(vec![Table { state, ..Table::clone(&tables[index]) }])
            }
        };
        link.sender.send(&answer).await?;
    }
}

/// Sums the values that a query would see. Equal rows may be stored differently, if columns have come and gone.
/// Of a `regclass` or the like, a query sees only whether it is NULL.
pub fn add_row(
    summed: &mut Summed,
    table: &Table,
    (key, row): (&[u8], &[u8]),
    [values, change]: &mut [Vec<u8>; 2],
) -> Result<(), Malformed> {
    let mut row = Cursor(row);
    values.clear();
    for column in &table.columns {
        match (column.read(&mut row)?, column.ty) {
            (Field::Text(_), Type::Opaque(it)) if it.names_objects => Field::Text(&[]).encode(values),
            (field, _) => field.encode(values),
        }
    }
    change.clear();
    Change { op: Op::Insert, table: table.id, key, row: values }.encode(change);
    summed.checksum += Checksum::of(change)?;
    summed.rows += 1;
    Ok(())
}

/// Sums a range of the table, or as much of it as `rows_max` allows.
pub fn sum(view: &dyn View, table: &Table, Sum { start, end, rows_max, .. }: Sum) -> SqlResult<Summed> {
    if view.is_being_copied(table.id)? {
        view.check_available(table)?;
    }
    let (mut scan, mut summed) = (view.scan(table.id, &KeyRange { start, end })?, Summed::default());
    let (mut encoded, mut last_key) = (Default::default(), Vec::new());
    while let Some((key, row)) = scan.next()? {
        // A border cannot fall between equal rows of a table that has no key.
        if summed.rows >= rows_max && key != last_key {
            let values = table.decode_row(row)?;
            let values = table.primary_key.iter().map(|&column| values[column].clone()).collect();
            summed.next = Some(Border { key: key.to_vec(), values });
            break;
        }
        key.clone_into(&mut last_key);
        add_row(&mut summed, table, (key, row), &mut encoded)?;
    }
    Ok(summed)
}
