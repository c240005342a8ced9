//! When to read `pgoutput`'s next messages. Reading later makes the source's sender faster.
//!
//! The sender makes one `send` for each row. While our TCP window is open each becomes a packet, which is
//! most of the sender's work. Once the window is shut, `send` only copies, and rows cross in full packets.
//! So while the sender is behind, we leave its messages unread until they fill our receive buffer:
//!
//! ```text
//!   sender → [ its send buffer: rows gather here ] → [ our receive buffer: full ] → read when old enough
//! ```
//!
//! Each message has the time at which it was sent. The least age that was seen while reading freely
//! stands for none, so the clocks need not agree. That is measured again and again, since they drift.
//!
//! Invariant: no read waits longer than [`DELAY_MAX`], and the delay keeps back no more bytes than both
//! buffers hold, so the sender never waits for it. journal/305 has the measurements.

use std::time::Duration;

use freshet_types::Lsn;
use tokio::time::Instant;

/// Linux doubles it, and by default allows no more. It must hold several of loopback's segments of 64 kB.
pub(super) const RECEIVE_BUFFER_BYTES: usize = 192 << 10;
/// On a longer link that buffer would be the limit, so the kernel is left to choose one.
pub(super) const ROUND_TRIP_MAX: Duration = Duration::from_millis(1);

const DELAY_MAX: Duration = Duration::from_millis(30);
const DELAYED_BYTES: usize = 4 * RECEIVE_BUFFER_BYTES;
/// With fewer bytes than this in [`DELAY_MAX`], the window would stay open, and a delay gain nothing.
const WORTHWHILE_BYTES: usize = RECEIVE_BUFFER_BYTES / 2;
const FREE_READING: Duration = Duration::from_millis(60);
const FREE_READING_PERIOD: Duration = Duration::from_secs(2);
/// So many short reads within [`GATHERING`] are followed by a pause as long, since each may become a frame.
const SHORT_READS_MAX: u32 = 8;
const SHORT_READ_BYTES: usize = 8 << 10;
const GATHERING: Duration = Duration::from_millis(1);

/// What a message of the replication protocol says of its sender.
#[derive(Clone, Copy)]
pub(super) struct Stamp {
    /// The sender has read at least this far. It is zero in some messages.
    pub lsn: Lsn,
    /// In microseconds, by the source's clock.
    pub sent_at: i64,
}

impl Stamp {
    /// `message` is the body of a CopyData.
    pub fn of(message: &[u8]) -> Option<Stamp> {
        let field = |at: usize| message.get(at..)?.first_chunk().copied();
        let sent_at = field(if *message.first()? == b'w' { 17 } else { 9 })?;
        Some(Stamp { lsn: Lsn(u64::from_be_bytes(field(1)?)), sent_at: i64::from_be_bytes(sent_at) })
    }
}

/// One read of the socket.
#[derive(Clone, Copy)]
pub(super) struct Read {
    pub at: Instant,
    pub bytes: usize,
    /// Of its last message.
    pub sent_at: i64,
    /// Whether the sender has yet to reach what the source had flushed a moment ago.
    pub is_behind: bool,
}

pub(super) struct Pacer {
    /// When the latest spell of free reading began.
    freed_at: Instant,
    /// Since then, in microseconds, with the difference of the clocks.
    least_age: i64,
    /// The bytes that are being counted, and since when.
    counting: (usize, Instant),
    /// What the last count calls for.
    delay: Duration,
    /// How many short reads there have been in a row, and since when.
    short_reads: (u32, Instant),
}

impl Pacer {
    pub fn new(now: Instant) -> Pacer {
        Pacer { freed_at: now, least_age: i64::MAX, counting: (0, now), delay: Duration::ZERO, short_reads: (0, now) }
    }

    /// Begins a spell of free reading. Call this too while the translator is the limit, since messages then age anyway.
    pub fn read_freely(&mut self, now: Instant) {
        (self.freed_at, self.least_age) = (now, i64::MAX);
    }

    /// How long to wait after this read.
    pub fn pause_after(&mut self, read: Read) -> Duration {
        self.count(read);
        if read.at - self.freed_at > FREE_READING_PERIOD {
            self.read_freely(read.at);
        }
        let since_freed = read.at - self.freed_at;
        let age = (since_freed.as_micros() as i64).saturating_sub(read.sent_at);
        self.least_age = self.least_age.min(age);
        let delay = if read.is_behind && since_freed > FREE_READING { self.delay } else { Duration::ZERO };
        delay.saturating_sub(Duration::from_micros(age.abs_diff(self.least_age))).max(self.gathering(read))
    }

    fn count(&mut self, read: Read) {
        self.counting.0 += read.bytes;
        let (bytes, time) = (self.counting.0, read.at - self.counting.1);
        if time >= DELAY_MAX {
            let time_for = |wanted: usize| time.mul_f64(wanted as f64 / bytes.max(1) as f64);
            let is_worthwhile = time_for(WORTHWHILE_BYTES) <= DELAY_MAX;
            self.delay = if is_worthwhile { time_for(DELAYED_BYTES).min(DELAY_MAX) } else { Duration::ZERO };
            self.counting = (0, read.at);
        }
    }

    fn gathering(&mut self, read: Read) -> Duration {
        if read.bytes > SHORT_READ_BYTES || read.at - self.short_reads.1 >= GATHERING {
            self.short_reads = (0, read.at);
        }
        self.short_reads.0 += 1;
        if self.short_reads.0 >= SHORT_READS_MAX { GATHERING } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A sender makes 64 kB in each `gap`, and its clock is off by `skew` at each time. Returns how late each piece is read.
    fn lateness(gap: Duration, is_behind: bool, skew: impl Fn(i64) -> i64) -> Vec<Duration> {
        let start = Instant::now();
        let (mut pacer, mut ready_at) = (Pacer::new(start), start);
        let read = |piece: u32| {
            let (sent, micros) = (start + gap * piece, (gap * piece).as_micros() as i64);
            let at = ready_at.max(sent);
            let pause = pacer.pause_after(Read { at, bytes: 64 << 10, sent_at: micros + skew(micros), is_behind });
            assert!(pause <= DELAY_MAX);
            ready_at = at + pause;
            at - sent
        };
        let mut all: Vec<_> = (0..100_000).map(read).collect();
        all.sort();
        all
    }

    #[test]
    fn only_a_busy_sender_that_is_behind_is_read_late_and_by_no_more_than_the_buffers_hold() {
        let ms = Duration::from_millis;
        assert_eq!(lateness(ms(1), false, |_| 0).last(), Some(&Duration::ZERO));
        assert_eq!(lateness(ms(100), true, |_| 0).last(), Some(&Duration::ZERO));
        assert_eq!(lateness(ms(4), true, |_| 0)[50_000], DELAY_MAX - ms(4));
        let fast = lateness(ms(1), true, |_| 0);
        assert!(fast[50_000] >= ms(8) && fast[99_999] <= ms(20), "{:?}", [fast[50_000], fast[99_999]]);
    }

    #[test]
    fn no_clock_makes_the_delay_grow() {
        let skews: [fn(i64) -> i64; 4] =
            [|_| -1 << 50, |it| it / 1000, |it| -it / 1000, |it| (it / 7_000_000 % 2) << 30];
        for skew in skews {
            let late = lateness(Duration::from_millis(4), true, skew);
            assert!(late[50_000] > DELAY_MAX / 2 && late[99_999] <= 2 * DELAY_MAX);
        }
    }
}
