//! What the calls of one statement share, and where among them an expression is being evaluated.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicIsize};

use freshet_types::database::View;
use freshet_types::{SqlError, SqlResult, SqlState, Type, TypeFacts, Value};
use freshet_value::locale::Derivation;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::origin::Origin;
use super::polling::Polling;
use super::programs::Programs;
use crate::interrupt::Interrupt;
use crate::memory::footprint;
use crate::system::confirming::MirrorReads;

/// How many steps the calls of a short statement may take. A step is about one expression.
const BRIEF_STEPS_MAX: isize = 8192;
/// How many steps one call may take for an index. Nothing can interrupt it, and its row may be one
/// that the source has deleted, and so has never called the function for.
const INDEX_STEPS_MAX: isize = 1 << 16;
/// The remembered results are all forgotten when they have reached this size.
const RESULTS_BYTES_MAX: usize = 256 << 10;

/// A place in a statement's stack of calls. The default is outside any statement that can call.
#[derive(Clone, Default)]
pub struct Frame {
    pub calls: Option<Arc<Calls>>,
    /// How many calls enclose it.
    pub depth: u32,
    /// How many reports enclose it, beside the statement's own. Each has a thread.
    pub reports: u32,
    /// Whether an enclosing function has changed the user or a setting.
    pub is_altered: bool,
    /// That of the statement that is being bound or run.
    pub origin: Origin,
    /// Whether the present statement is run only to learn if its first row fails.
    pub tries_first_row: bool,
    /// Those of the outermost call.
    pub programs: Option<Arc<Programs>>,
    /// That of the innermost call's arguments, which its text variables have unless they have their own.
    pub collation: Derivation,
    /// Those of the present statement's parameters, if any has a domain or a collation of its own.
    pub parameter_facts: Option<Arc<[TypeFacts]>>,
    /// The steps that are left to the outermost call, if that is made for an index.
    index_steps_left: Option<Arc<AtomicIsize>>,
    /// The source's own types that the innermost function's definition names.
    pub types: Option<Arc<[Type]>>,
    /// Whether a block of this call, or of one that encloses it, is running and has handlers.
    pub guard: Guard,
}

/// Whether an error may meet a handler. A copy has the value of that moment, so a call changes only its own.
#[derive(Default)]
pub struct Guard(AtomicBool);

impl Guard {
    /// Whether any handler is in force.
    pub fn is_on(&self) -> bool {
        self.0.load(Relaxed)
    }

    /// Runs `work` with a handler in force.
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        let was_on = self.0.swap(true, Relaxed);
        let outcome = work();
        self.0.store(was_on, Relaxed);
        outcome
    }
}

impl Clone for Guard {
    fn clone(&self) -> Guard {
        Guard(self.is_on().into())
    }
}

/// What all the calls of one statement share.
pub struct Calls {
    pub view: Arc<dyn View>,
    pub interrupt: Interrupt,
    /// `None` if the calls may take as long as the statement may.
    steps_left: Option<AtomicIsize>,
    results: Mutex<Results>,
    /// Whether the node's [domains](super::column_types) have been compared with this snapshot's mirror.
    pub(super) has_checked_domains: AtomicBool,
    /// The bodies that there is no room to keep for longer than the statement.
    pub programs: Programs,
    pub polling: Polling,
    pub mirror_reads: MirrorReads,
}

/// The results of calls that are not volatile, by the function and its arguments.
#[derive(Default)]
struct Results {
    by_call: FxHashMap<Vec<u8>, Value>,
    bytes: usize,
}

/// Ends a report's calls when it is dropped. They run on other threads, which cannot be aborted.
pub struct CallsGuard(Interrupt);

impl CallsGuard {
    /// The interrupt that dropping the guard raises.
    pub fn interrupt(&self) -> Interrupt {
        self.0.clone()
    }
}

impl Drop for CallsGuard {
    fn drop(&mut self) {
        self.0.raise();
    }
}

impl Frame {
    /// For a statement on a session's thread. Its calls fail once they have taken long, or would
    /// need a report, and the statement must then be run as a report itself.
    pub fn brief(view: Arc<dyn View>, interrupt: Interrupt) -> Frame {
        Frame::of(Calls {
            view,
            interrupt,
            steps_left: Some(BRIEF_STEPS_MAX.into()),
            results: Mutex::default(),
            programs: Programs::default(),
            has_checked_domains: false.into(),
            polling: Polling::default(),
            mirror_reads: MirrorReads::default(),
        })
    }

    /// For a report, which holds the guard for as long as its rows are wanted.
    pub fn of_report(view: Arc<dyn View>) -> (Frame, CallsGuard) {
        let interrupt = Interrupt::default();
        let calls = Calls {
            view,
            interrupt: interrupt.clone(),
            steps_left: None,
            results: Mutex::default(),
            programs: Programs::default(),
            has_checked_domains: false.into(),
            polling: Polling::default(),
            mirror_reads: MirrorReads::default(),
        };
        (Frame::of(calls), CallsGuard(interrupt))
    }

    fn of(calls: Calls) -> Frame {
        Frame { calls: Some(Arc::new(calls)), ..Frame::default() }
    }

    /// The statement's snapshot. An index's expression has none.
    pub fn view(&self) -> Option<&dyn View> {
        self.calls.as_ref().map(|calls| &*calls.view)
    }

    /// Notes that the statement [reads rows of a table](MirrorReads::note_rows).
    pub fn note_rows(&self) {
        self.calls.iter().for_each(|calls| calls.mirror_reads.note_rows());
    }

    /// Goes one call deeper. One that belongs to no statement gets a budget of its own.
    pub fn descend(&mut self) {
        if self.calls.is_none() && self.depth == 0 {
            self.index_steps_left = Some(Arc::new(INDEX_STEPS_MAX.into()));
        }
        if let Some(calls) = self.calls.as_ref().filter(|_| self.depth == 0) {
            calls.polling.restart();
        }
        (self.depth, self.origin, self.parameter_facts) = (self.depth + 1, Origin::Written, None);
        self.tries_first_row = false;
    }

    /// Whether this is within a call that makes an index's entry.
    pub fn is_for_index(&self) -> bool {
        self.index_steps_left.is_some()
    }

    /// Accounts for some work, if the calls must be brief.
    #[inline]
    pub fn spend(&self, steps: isize) -> SqlResult<()> {
        match self.calls.as_ref().and_then(|calls| calls.steps_left.as_ref()).or(self.index_steps_left.as_deref()) {
            Some(left) if left.fetch_sub(steps, Relaxed) < steps => {
                Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the call is too long to be run by row"))
            }
            _ => Ok(()),
        }
    }

    /// Fails unless this is a report whose rows are still wanted. Only those may block their thread.
    pub fn check_may_wait(&self) -> SqlResult<()> {
        self.calls.as_ref().ok_or_else(|| SqlError::unsupported("waiting here"))?.interrupt.check()?;
        self.check_may_be_long()
    }

    /// Fails if the calls must be brief.
    pub fn check_may_be_long(&self) -> SqlResult<()> {
        self.spend(BRIEF_STEPS_MAX + 1)
    }
}

impl Calls {
    /// The result of the call `key`, which `make` is asked for unless it is remembered.
    pub fn remembered(&self, key: Vec<u8>, make: impl FnOnce() -> SqlResult<Value>) -> SqlResult<Value> {
        if let Some(result) = self.results.lock().by_call.get(&key) {
            return Ok(result.clone());
        }
        let result = make()?;
        let bytes = size_of_val(&key) + key.len() + footprint(&result);
        if bytes <= RESULTS_BYTES_MAX {
            let mut results = self.results.lock();
            if results.bytes + bytes > RESULTS_BYTES_MAX {
                *results = Results::default();
            }
            results.bytes += bytes;
            results.by_call.insert(key, result.clone());
        }
        Ok(result)
    }
}
