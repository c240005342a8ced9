//! The parsed bodies of functions, as plans, statements and the node keep them.

use std::any::Any;
use std::sync::{Arc, Weak};

use freshet_syntax::lexemes;
use freshet_types::SqlResult;
use freshet_types::routine::Routine;
use freshet_value::locale::Conventions;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use crate::Context;
use crate::memory::Claim;

/// Functions that have been replaced are forgotten, with all others, once there are this many.
const PROGRAMS_MAX: usize = 128;
/// About what a word of a body takes, with its share of the syntax trees and the plans.
const WORD_BYTES: usize = 2 << 10;

/// The bodies that one call of a plan has come to, by their digests.
#[derive(Default)]
pub struct Programs(RwLock<FxHashMap<i64, Arc<Program>>>);

/// The bodies that any plan or statement of a node holds, by their digests. Each is parsed once.
#[derive(Default)]
pub struct SharedPrograms(RwLock<FxHashMap<i64, Weak<Program>>>);

/// A function's body, parsed.
pub struct Program {
    /// Only the crate `scalar` knows how to run it.
    pub body: Box<dyn Any + Send + Sync>,
    /// `None` if the node had no room to keep the body. It then lasts only while statements run it.
    claim: Option<Claim>,
}

/// Parses a body that is not kept yet.
type Parse = fn(&Routine, Conventions) -> SqlResult<Box<dyn Any + Send + Sync>>;

impl Programs {
    /// The body of `routine`, which is parsed when it is first asked for.
    pub fn of(&self, routine: &Routine, parse: Parse, context: &Context) -> SqlResult<Arc<Program>> {
        if let Some(program) = self.0.read().get(&routine.digest) {
            return Ok(program.clone());
        }
        let program = context.runtime.planner.programs().of(routine, parse, context)?;
        let of_statement = context.frame.calls.as_ref().filter(|_| program.claim.is_none());
        let mut programs = of_statement.map_or(self, |calls| &calls.programs).0.write();
        if programs.len() == PROGRAMS_MAX {
            programs.clear();
        }
        programs.insert(routine.digest, program.clone());
        Ok(program)
    }
}

impl SharedPrograms {
    fn of(&self, routine: &Routine, parse: Parse, context: &Context) -> SqlResult<Arc<Program>> {
        if let Some(program) = self.0.read().get(&routine.digest).and_then(Weak::upgrade) {
            return Ok(program);
        }
        let body = parse(routine, context.locale.conventions)?;
        let words = lexemes(&routine.body).filter(|word| !word.trim().is_empty()).count();
        let program = Arc::new(Program { body, claim: context.runtime.memory.for_shared_plan(words * WORD_BYTES) });
        let mut shared = self.0.write();
        shared.retain(|_, program| program.strong_count() > 0);
        // Another session may have parsed it meanwhile.
        Ok(shared.entry(routine.digest).or_insert(Arc::downgrade(&program)).upgrade().unwrap_or(program))
    }
}
