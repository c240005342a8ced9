//! Queues the live lane's messages, and has workers read [slices](super::slice) of them ahead of the cursor.
//!
//! ```text
//! the cursor ← │ its own │ slice │ slice │ slice │ waiting … ← the sender
//! ```
//!
//! The cursor keeps the first slice's worth for itself, since it would only wait otherwise. So a
//! source that it keeps up with involves no other thread, and the workers start with the first backlog.
//!
//! Invariant: the messages leave as they came, and the stream is the same for any number of workers
//! and any size of slice.

use std::collections::VecDeque;

use bytes::Bytes;
use freshet_env::{Env, Priority, Task, WorkerPool};
use futures::channel::oneshot;

use super::conversions::Converted;
use super::slice::{self, Records};
use super::{WalFormat, WalReader};
use crate::Budget;

/// So many slices are out for each worker: one that it reads, and one that waits for it or for the cursor.
const SLICES_OF_A_WORKER: usize = 2;

type Reading = oneshot::Receiver<Option<(Records, Converted)>>;

/// The messages that have arrived, and that the reader has not had.
pub struct Slicer {
    env: Env,
    format: WalFormat,
    workers: usize,
    slice_bytes: usize,
    conversion_bytes_max: usize,
    pool: Option<(WorkerPool, Vec<Task>)>,
    /// The first message of each worker's slice has its outcome.
    assigned: VecDeque<(Bytes, Option<Reading>)>,
    slices_out: usize,
    waiting: VecDeque<Bytes>,
    waiting_bytes: usize,
}

impl Slicer {
    /// With no workers, it is only a queue.
    pub fn new(env: &Env, format: WalFormat, budget: &Budget, workers: usize) -> Slicer {
        Slicer {
            env: env.clone(),
            format,
            workers,
            slice_bytes: budget.sizes.slice_bytes,
            conversion_bytes_max: budget.share_bytes / 2,
            pool: None,
            assigned: VecDeque::new(),
            slices_out: 0,
            waiting: VecDeque::new(),
            waiting_bytes: 0,
        }
    }

    /// Takes the sender's next messages. Each is the body of one CopyData.
    pub fn extend(&mut self, messages: Vec<Bytes>) {
        self.waiting_bytes += messages.iter().map(Bytes::len).sum::<usize>();
        self.waiting.extend(messages);
    }

    /// Whether it has no message.
    pub fn is_empty(&self) -> bool {
        self.assigned.is_empty() && self.waiting.is_empty()
    }

    /// Whether the next message begins a worker's slice.
    pub fn is_at_slice(&self) -> bool {
        matches!(self.assigned.front(), Some((_, Some(_))))
    }

    /// Whether workers will soon stand idle, unless more messages come.
    pub fn runs_low(&self) -> bool {
        self.is_at_slice() && self.waiting_bytes < self.slice_bytes
    }

    /// The next message, which must be pushed to the reader's live lane at once. If it begins a slice,
    /// this waits for the worker, and gives the reader what that has found. It must not be cancelled.
    pub async fn next(&mut self, reader: &mut WalReader) -> Option<Bytes> {
        reader.live.trim_conversions(self.conversion_bytes_max);
        self.assign(reader);
        let Some((message, reading)) = self.assigned.pop_front() else { return self.next_waiting() };
        if let Some(reading) = reading {
            self.slices_out -= 1;
            if let Ok(Some((records, converted))) = reading.await {
                reader.live.expect(records, converted);
            }
        }
        Some(message)
    }

    fn assign(&mut self, reader: &WalReader) {
        if self.assigned.is_empty() {
            if self.workers == 0 || self.waiting_bytes < self.slice_bytes + self.slice_bytes / 2 {
                return;
            }
            let own = self.cut_slice();
            self.assigned.extend(own.into_iter().map(|message| (message, None)));
        }
        while self.slices_out < SLICES_OF_A_WORKER * self.workers && self.waiting_bytes > self.slice_bytes / 2 {
            let (messages, (done, reading)) = (self.cut_slice(), oneshot::channel());
            let mut reading = Some(reading);
            self.assigned.extend(messages.iter().map(|message| (message.clone(), reading.take())));
            self.slices_out += 1;
            let (format, guesses) = (self.format, reader.live.guesses());
            let start = || WorkerPool::with_workers(&self.env, "converter", Priority::Normal, self.workers);
            let (pool, _) = self.pool.get_or_insert_with(start);
            pool.submit(move || drop(done.send(slice::read(format, &guesses, &messages))));
        }
    }

    /// The first of the waiting messages, until they make a slice.
    fn cut_slice(&mut self) -> Vec<Bytes> {
        let left_bytes = self.waiting_bytes.saturating_sub(self.slice_bytes);
        std::iter::from_fn(|| if self.waiting_bytes > left_bytes { self.next_waiting() } else { None }).collect()
    }

    fn next_waiting(&mut self) -> Option<Bytes> {
        self.waiting.pop_front().inspect(|message| self.waiting_bytes -= message.len())
    }
}
