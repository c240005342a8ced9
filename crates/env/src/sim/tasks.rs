//! Simulated tasks. Each time that one is woken it may be held up a little, as a thread may be, so
//! different seeds try different orders.

use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use freshet_types::Fault;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::sleep;
use tracing::{Instrument, info_span};

use super::machine::Life;
use crate::{Priority, Tasks};

const YIELD_CHANCE: f64 = 1.0 / 4.0;
const DELAY_CHANCE: f64 = 1.0 / 32.0;
const STALL_CHANCE: f64 = 1.0 / 8.0;

impl Tasks for Life {
    fn start(&self, _name: &str, priority: Priority, work: BoxFuture<'static, ()>) {
        if self.check().is_ok() {
            let span = info_span!(parent: None, "on", host = %self.machine.host());
            let tasks = &mut self.machine.0.process.lock().tasks;
            while tasks.try_join_next().is_some() {}
            tasks.spawn_on(self.clone().schedule(priority, work).instrument(span), &self.commons().runtime);
        }
    }

    fn halt(&self, fault: Fault) {
        if self.check().is_ok() {
            tracing::error!("halting: {fault}");
            self.machine.0.process.lock().halted = Some(fault.to_string());
            self.machine.kill();
        }
    }
}

impl Life {
    async fn schedule(self, priority: Priority, mut work: BoxFuture<'static, ()>) {
        let delay_ms_max = match priority {
            Priority::Normal => 3,
            Priority::Staging | Priority::Bulk => 20,
        };
        loop {
            let stall_max = self.machine.0.process.lock().stall_max;
            if !stall_max.is_zero() && self.dice().chance(STALL_CHANCE) {
                sleep(Duration::from_micros(self.dice().below(stall_max.as_micros() as u64 + 1))).await;
            } else if self.dice().chance(DELAY_CHANCE) {
                sleep(Duration::from_millis(1 + self.dice().below(delay_ms_max))).await;
            } else if self.dice().chance(YIELD_CHANCE) {
                tokio::task::yield_now().await;
            }
            poll_fn(|cx| self.poll_unpaused(cx)).await;
            match AssertUnwindSafe(step(work.as_mut())).catch_unwind().await {
                Ok(Poll::Pending) => {}
                Ok(Poll::Ready(())) => return,
                Err(panic) => return drop(self.commons().panics.try_send(panic)),
            }
        }
    }

    fn poll_unpaused(&self, cx: &mut Context) -> Poll<()> {
        let Some(waiting) = &mut self.machine.0.process.lock().paused else { return Poll::Ready(()) };
        waiting.push(cx.waker().clone());
        Poll::Pending
    }
}

/// Polls the work once. If it is not done, waits until it asks to be polled again.
async fn step(mut work: Pin<&mut (dyn Future<Output = ()> + Send)>) -> Poll<()> {
    let mut polled = false;
    poll_fn(|cx| match std::mem::replace(&mut polled, true) {
        false => work.as_mut().poll(cx).map(Poll::Ready),
        true => Poll::Ready(Poll::Pending),
    })
    .await
}
