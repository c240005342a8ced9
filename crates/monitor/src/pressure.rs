//! Measures how the pipeline's threads spend their time: running, queued for a core, or in I/O.
//!
//! The kernel adds up the first two for each thread, in `schedstat`. It adds up the third only if delay
//! accounting is on, which it seldom is, so that is sampled: a thread in state `D` is in I/O. The machine's
//! pressure files would not do, since they cannot say whose threads are waiting.

use std::collections::{HashMap, VecDeque};
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use freshet_net::status::{Pressure, ThreadTime};

const WINDOW: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Receiving,
    Storing,
}

/// By the start of a thread's name.
const STAGES: [(&str, Stage); 11] = [
    ("commit lane", Stage::Receiving),
    ("bulk lane", Stage::Receiving),
    ("decoder", Stage::Receiving),
    ("source", Stage::Receiving),
    ("wal reader", Stage::Receiving),
    ("converter", Stage::Receiving),
    ("packer", Stage::Receiving),
    ("sealer", Stage::Receiving),
    ("applier", Stage::Storing),
    ("stager", Stage::Storing),
    ("rocksdb", Stage::Storing),
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Thread {
    id: u64,
    stage: Stage,
    is_in_io: bool,
    /// Both since the thread began.
    running: Duration,
    queued: Duration,
}

/// Without Linux's `/proc` there are none.
pub fn read_threads() -> Vec<Thread> {
    fs::read_dir("/proc/self/task").into_iter().flatten().filter_map(|entry| read_thread(&entry.ok()?.path())).collect()
}

fn read_thread(dir: &Path) -> Option<Thread> {
    let stat = fs::read_to_string(dir.join("stat")).ok()?;
    let (id, rest) = stat.split_once(" (")?;
    let (name, fields) = rest.rsplit_once(") ")?;
    let (_, stage) = STAGES.into_iter().find(|(prefix, _)| name.starts_with(prefix))?;
    let schedstat = fs::read_to_string(dir.join("schedstat")).ok()?;
    let mut times = schedstat.split(' ').map_while(|nanos| nanos.parse().ok()).map(Duration::from_nanos);
    let (running, queued) = (times.next()?, times.next()?);
    Some(Thread { id: id.parse().ok()?, stage, is_in_io: fields.starts_with('D'), running, queued })
}

/// Turns readings into averages over the last [`WINDOW`].
#[derive(Default)]
pub struct PressureMeter {
    last: HashMap<u64, Thread>,
    read_at: Option<Instant>,
    /// When each began, and its figures times its length in seconds.
    spans: VecDeque<(Instant, Pressure)>,
}

impl PressureMeter {
    pub fn note(&mut self, now: Instant, threads: Vec<Thread>, stalled: f64) -> Pressure {
        let began = self.read_at.replace(now).unwrap_or(now);
        let seconds = (now - began).as_secs_f64();
        let mut span = Pressure { stalled: stalled * seconds, ..Pressure::default() };
        for (thread, last) in threads.iter().filter_map(|thread| Some((thread, self.last.get(&thread.id)?))) {
            let time = if thread.stage == Stage::Receiving { &mut span.receiving } else { &mut span.storing };
            time.running += thread.running.saturating_sub(last.running).as_secs_f64();
            time.queued += thread.queued.saturating_sub(last.queued).as_secs_f64();
            time.in_io += if thread.is_in_io { seconds } else { 0.0 };
        }
        self.last = threads.into_iter().map(|thread| (thread.id, thread)).collect();
        self.spans.retain(|(began, _)| now - *began <= WINDOW);
        self.spans.push_back((began, span));
        self.average((now - self.spans[0].0).as_secs_f64().max(f64::EPSILON))
    }

    fn average(&self, seconds: f64) -> Pressure {
        let mean = |figure: &dyn Fn(&Pressure) -> f64| {
            (self.spans.iter().map(|(_, span)| figure(span)).sum::<f64>() / seconds * 100.0).round() / 100.0
        };
        let of = |stage: fn(&Pressure) -> ThreadTime| ThreadTime {
            running: mean(&|span| stage(span).running),
            queued: mean(&|span| stage(span).queued),
            in_io: mean(&|span| stage(span).in_io),
        };
        Pressure { receiving: of(|it| it.receiving), storing: of(|it| it.storing), stalled: mean(&|it| it.stalled) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_seconds_count() {
        let (start, mut meter) = (Instant::now(), PressureMeter::default());
        let mut note = |second: u32, queued_for: u32, is_in_io| {
            let (running, queued) = (Duration::from_millis(250) * second, Duration::from_millis(750) * queued_for);
            let stager = Thread { id: 7, stage: Stage::Storing, is_in_io, running, queued };
            meter.note(start + Duration::from_secs(second.into()), vec![stager], 0.0).storing
        };
        let starved: Vec<_> = (100..=110).map(|second| note(second, second, false)).collect();
        assert_eq!(starved[0], ThreadTime::default(), "one reading tells nothing");
        assert_eq!(starved[10], ThreadTime { running: 0.25, queued: 0.75, in_io: 0.0 });
        let blocked: Vec<_> = (111..=115).map(|second| note(second, 110, true)).collect();
        assert_eq!(blocked[4], ThreadTime { running: 0.25, queued: 0.0, in_io: 1.0 });
    }

    #[test]
    fn the_kernel_tells_of_a_thread_of_the_pipeline() {
        // A listing of a process's threads may end early if one of them exits meanwhile, as those of other tests do.
        let sees_itself = || (0..100).any(|_| read_threads().iter().any(|thread| thread.stage == Stage::Receiving));
        assert!(std::thread::Builder::new().name("bulk lane".into()).spawn(sees_itself).unwrap().join().unwrap());
    }
}
