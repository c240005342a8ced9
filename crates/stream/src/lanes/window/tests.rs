use freshet_types::Lsn;

use super::super::overtaken::CommitsUnderWay;
use super::*;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Bytes a second, and the round trip.
type Path = (f64, Duration);

/// Keeps a link busy for a minute, as `path` has it at each moment. A round trip that the window has seen already is
/// a queue. Returns the share of the link used, and the worst queue, from `settled` on.
fn saturate(mut window: Window, path: impl Fn(Duration) -> Path, settled: Duration) -> (f64, Duration) {
    let (start, length) = (Instant::now(), Duration::from_secs(60));
    let mut receipts = VecDeque::new();
    let mut link_free = start + window.round_trip_min.unwrap_or_default();
    let (mut now, mut busy, mut queue) = (start, Duration::ZERO, Duration::ZERO);
    while now < start + length {
        let (bytes_per_second, round_trip) = path(now - start);
        while window.has_room() {
            let bytes = window.piece_bytes().min(300_000) as u64;
            let sending = Duration::from_secs_f64(bytes as f64 / bytes_per_second);
            link_free = link_free.max(now) + sending;
            if now > start + settled {
                (busy, queue) = (busy + sending, queue.max(link_free - now));
            }
            receipts.push_back(link_free + round_trip);
            window.on_sent(bytes, now);
        }
        now = now.max(receipts.pop_front().unwrap());
        window.on_receipt(now);
    }
    (busy.div_duration_f64(length - settled), queue)
}

fn changing(before: Path, after: Path) -> impl Fn(Duration) -> Path {
    move |at| if at < ms(3000) { before } else { after }
}

#[test]
fn a_long_fat_link_is_filled_with_little_queue() {
    let (used, queue) = saturate(Window::new(), |_| (125e6, ms(140)), ms(30_000));
    assert!(used > 0.9 && queue < ms(70), "{used} {queue:?}");
}

#[test]
fn a_thin_link_is_filled_with_a_few_milliseconds_of_queue() {
    let (used, queue) = saturate(Window::new(), |_| (5e6, ms(1)), ms(30_000));
    assert!(used > 0.95 && queue < ms(15), "{used} {queue:?}");
}

#[test]
fn a_link_that_grows_longer_is_filled_again() {
    let (used, _) = saturate(Window::new(), changing((125e6, ms(3)), (125e6, ms(80))), ms(30_000));
    assert!(used > 0.9, "{used}");
}

#[test]
fn a_link_that_grows_thinner_is_not_taken_for_longer() {
    let (used, queue) = saturate(Window::new(), changing((500e6, ms(1)), (5e6, ms(1))), ms(4500));
    assert!(used > 0.95 && queue < ms(20), "{used} {queue:?}");
}

/// It had grown to `size` on this round trip, and has been idle since.
fn paused(size: u64, round_trip: Duration) -> Window {
    let (round_trip_min, last_receipt) = (Some(round_trip), Some((Instant::now(), round_trip)));
    let mut window = Window { size, round_trip_min, last_receipt, ..Window::new() };
    window.end_pause(Instant::now() + PAUSE_MIN);
    window
}

#[test]
fn after_a_pause_a_link_that_has_grown_thinner_is_not_flooded_and_a_long_one_is_soon_full() {
    let (used, queue) = saturate(paused(4_000_000, ms(1)), |_| (5e6, ms(1)), Duration::ZERO);
    assert!(used > 0.95 && queue < ms(15), "{used} {queue:?}");
    let (used, _) = saturate(paused(17_000_000, ms(140)), |_| (125e6, ms(140)), ms(1000));
    assert!(used > 0.9, "{used}");
}

#[test]
fn what_is_urgent_goes_beyond_the_window_once() {
    let mut window = paused(BYTES_MIN, ms(10));
    let mut fill = |is_urgent| {
        window.set_urgent(is_urgent);
        std::iter::from_fn(|| window.has_room().then(|| window.on_sent(BYTES_MIN, Instant::now()))).count()
    };
    assert_eq!([fill(false), fill(true), fill(true), fill(false)], [1, 10, 0, 0]);
}

#[test]
fn a_queue_that_was_once_taken_for_the_link_is_not_kept() {
    let misled = Window { size: 1_600_000, round_trip_min: Some(ms(300)), ..Window::new() };
    let (used, queue) = saturate(misled, |_| (5e6, ms(1)), ms(20_000));
    assert!(used > 0.95 && queue < ms(30), "{used} {queue:?}");
}

/// A number from zero to one that looks random, and changes every millisecond.
fn noise(at: Duration) -> f64 {
    let mixed = (at.as_millis() as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 11) as f64 / (1u64 << 53) as f64
}

/// Whether the moment lies in the first `part` of its period. Both are in milliseconds.
fn is_within(at: Duration, part: u128, period: u128) -> bool {
    at.as_millis() % period < part
}

/// What comes on top of a link's round trip at each moment, whatever is sent.
type Delay = fn(Duration) -> Duration;

const UNEVEN_DELAYS: [(&str, Delay); 12] = [
    ("slight jitter", |at| ms(15).mul_f64(noise(at))),
    ("jitter", |at| ms(30).mul_f64(noise(at))),
    ("much jitter", |at| ms(60).mul_f64(noise(at))),
    ("jitter that begins later", |at| ms(30 * u64::from(at > ms(10_000))).mul_f64(noise(at))),
    ("rare long delays", |at| ms(150).mul_f64(noise(at).powi(8))),
    ("rare quick receipts", |at| ms(40 * u64::from(!is_within(at, 100, 1500)))),
    ("bursts", |at| ms(50 * u64::from(is_within(at, 700, 900)))),
    ("short bursts", |at| ms(50 * u64::from(is_within(at, 100, 300)))),
    ("two routes", |at| ms(60 * u64::from(is_within(at, 2000, 4000)))),
    ("waves", |at| ms(30).mul_f64(1.0 + (at.as_secs_f64() * 2.0).sin())),
    ("a machine that is often stopped", |at| ms(60u64.saturating_sub(at.as_millis() as u64 % 100))),
    ("longer stops", |at| ms(150u64.saturating_sub(at.as_millis() as u64 % 270))),
];

#[test]
fn uneven_delay_is_not_taken_for_a_queue() {
    for (name, delay) in UNEVEN_DELAYS {
        for (bytes_per_second, least) in [(4e6, ms(60)), (25e6, ms(60)), (125e6, ms(60)), (25e6, ms(10))] {
            let (used, queue) = saturate(Window::new(), |at| (bytes_per_second, least + delay(at)), ms(5000));
            assert!(used > 0.8 && queue < ms(750), "{name} at {bytes_per_second} and {least:?}: {used} {queue:?}");
        }
    }
}

#[test]
fn the_queue_that_jitter_has_called_for_ends_with_it() {
    let delay = |at| ms(60 * u64::from(at < ms(10_000))).mul_f64(noise(at));
    let (used, queue) = saturate(Window::new(), |at| (5e6, ms(1) + delay(at)), ms(40_000));
    assert!(used > 0.95 && queue < ms(15), "{used} {queue:?}");
}

#[test]
fn the_rows_of_a_commit_fill_the_link_from_the_start_whatever_its_delay() {
    for (name, delay) in UNEVEN_DELAYS {
        let mut window = Window::new();
        window.set_urgent(true);
        let (used, queue) = saturate(window, |at| (25e6, ms(60) + delay(at)), ms(1500));
        assert!(used > 0.95 && queue < ms(900), "{name}: {used} {queue:?}");
    }
}

#[test]
fn a_new_window_doubles_until_the_link_is_full() {
    let mut window = Window::new();
    let mut now = Instant::now();
    for _ in 0..8 {
        while window.has_room() {
            window.on_sent(window.piece_bytes() as u64, now);
        }
        now += ms(60);
        (0..window.in_flight.len()).for_each(|_| window.on_receipt(now));
    }
    assert!(window.size > 20 * BYTES_MIN, "{}", window.size);
}

/// Commits take `share` of a link of 7.5 MB/s. While both lanes have more to send, each gets half. The follower is
/// stopped for 40 ms in every 100. Returns the worst wait of a commit for the link, and how much of the rest was used.
fn share_with_commits(share: f64) -> (Duration, f64) {
    const BYTES_EACH_MILLISECOND: u64 = 7500;
    const MILLISECONDS: u64 = 60_000;
    let (start, written_each) = (Instant::now(), (BYTES_EACH_MILLISECOND as f64 * share) as u64);
    let (mut window, mut commits) = (Window::new(), CommitsUnderWay::default());
    // Where each piece in flight ends among the bulk lane's bytes.
    let (mut ends, mut bulk_sent, mut bulk_carried) = (VecDeque::new(), 0, 0);
    let (mut released, mut received, mut worst) = (0, 0, 0);
    for millisecond in 0..MILLISECONDS {
        let now = start + ms(millisecond);
        released += written_each;
        while window.has_room() {
            let bytes = window.piece_bytes() as u64;
            commits.note_released(Lsn(released), now);
            window.on_sent(bytes, now);
            bulk_sent += bytes;
            ends.push_back(bulk_sent);
        }
        let (of_commits, of_bulk) = (released - received, bulk_sent - bulk_carried);
        let for_commits = of_commits.min(BYTES_EACH_MILLISECOND - of_bulk.min(BYTES_EACH_MILLISECOND / 2));
        received += for_commits;
        bulk_carried += of_bulk.min(BYTES_EACH_MILLISECOND - for_commits);
        worst = worst.max((released - received) / written_each);
        while millisecond % 100 >= 40 && ends.pop_front_if(|end| *end <= bulk_carried).is_some() {
            commits.awaited_since(Some(Lsn(received))).inspect(|&since| window.give_way_to_commit(since));
            window.on_receipt(now + ms(1));
        }
    }
    (ms(worst), bulk_carried as f64 / (MILLISECONDS * (BYTES_EACH_MILLISECOND - written_each)) as f64)
}

#[test]
fn commits_that_need_over_half_of_a_link_get_it() {
    for share in [0.3, 0.6] {
        let (worst, used) = share_with_commits(share);
        assert!(worst < ms(150) && used > 0.9, "{share}: {worst:?} {used}");
    }
}
