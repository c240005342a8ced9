//! A call that has not been inlined, as a node of an expression.

use std::fmt;
use std::sync::Arc;

use freshet_context::Context;
use freshet_context::hidden::{is_restricted, without_values};
use freshet_context::memory::{Tally, footprint};
use freshet_context::routines::Programs;
use freshet_types::routine::Routine;
use freshet_types::row::Field;
use freshet_types::{Declared, SqlResult, Type, Value};
use freshet_value::locale::Derivation;
use sha2::{Digest, Sha256};

use super::descriptor::Descriptor;
use super::domains::Domains;
use super::entering::enter;
use super::fragment::{charge, too_deep};
use super::frame::Frame;
use super::output::{Output, Returned, Shape};
use super::program::{program_of, runner};

/// PostgreSQL's default stack takes about as many calls.
const DEPTH_MAX: u32 = 1000;
/// A call is begun only with this much of the stack left, which binding any one statement fits in.
const STACK_BYTES_MIN: usize = 6 << 20;

/// While a call runs, its caller holds its arguments, and so do the parameters of its present statement.
const ARGUMENT_COPIES: usize = 2;

/// A function, with the types that one call gives it.
pub struct RoutineCall {
    pub routine: Arc<Routine>,
    /// Of its arguments.
    pub types: Vec<Type>,
    /// The same types, as the body has them.
    pub parameters: Vec<Descriptor>,
    pub(crate) returned: Returned,
    pub(crate) shape: Shape,
    /// That of its arguments.
    pub collation: Derivation,
    /// Whether two calls with the same arguments may differ within a statement.
    pub is_volatile: bool,
    /// The source's own types that the definition names.
    pub named_types: Arc<[Type]>,
    /// A digest of all that the result depends on, beside the arguments and the session.
    identity: [u8; 16],
    programs: Arc<Programs>,
    domains: Domains,
}

impl RoutineCall {
    /// The collation of the function's parameters. A body in the standard's form, `RETURN …` or `BEGIN ATOMIC …`, was
    /// analysed when it was made, and so takes none from the arguments.
    pub(crate) fn collation_in_body(&self) -> Derivation {
        if self.routine.has_standard_body() { Derivation::Default } else { self.collation.clone() }
    }

    pub fn new(
        routine: Arc<Routine>,
        types: Vec<Descriptor>,
        returned: Returned,
        shape: Shape,
        collation: Derivation,
        named_types: Arc<[Type]>,
    ) -> SqlResult<RoutineCall> {
        let domains = Domains::of(&routine)?;
        let facts = format!("{:?}", (routine.oid, routine.digest, &types, &returned, shape, &collation));
        let identity = *Sha256::digest(facts).first_chunk().expect("a digest has 32 bytes");
        let (is_volatile, programs) = (routine.volatility == 'v', Arc::default());
        Ok(RoutineCall {
            routine,
            types: types.iter().map(|it| it.ty).collect(),
            parameters: types,
            returned,
            shape,
            collation,
            is_volatile,
            named_types,
            identity,
            programs,
            domains,
        })
    }

    /// The type of the node's value.
    pub fn returns(&self) -> Type {
        if self.shape == Shape::Rows { Type::array_of(Type::Bytea) } else { self.returned.ty }
    }

    /// The result for these arguments. A statement remembers those of a function that is not volatile.
    pub fn apply(&self, values: &[Value], context: &Context) -> SqlResult<Value> {
        let may_differ = self.is_volatile || context.frame.is_altered || context.session.user.is_logging_in;
        match context.frame.calls.as_ref().filter(|_| !may_differ) {
            Some(calls) => {
                let mut key = self.identity.to_vec();
                // Beneath a handler a call is held to more, and may be refused.
                key.push(context.frame.guard.is_on().into());
                values.iter().for_each(|value| Field::from(value).encode(&mut key));
                calls.remembered(key, || self.run(values, context))
            }
            None => self.run(values, context),
        }
    }

    /// The result for constant arguments while a report is planned, if that is quickly had. Within a
    /// function it is never tried, since a recursion would not see the condition that ends it.
    pub fn fold(&self, values: &[Value], context: &Context) -> Option<Value> {
        let calls = context
            .frame
            .calls
            .as_ref()
            .filter(|_| context.frame.depth == 0 && !self.is_volatile && !context.session.user.is_logging_in)?;
        let frame = Frame::brief(calls.view.clone(), context.interrupt.clone());
        let context = Context { frame, ..context.clone() };
        let result = self.run(values, &context).ok()?;
        if context.frame.calls.is_some_and(|own| own.polling.has_read()) {
            calls.polling.note_read().ok()?;
            calls.mirror_reads.note_rows();
        }
        Some(result)
    }

    fn run(&self, values: &[Value], outer: &Context) -> SqlResult<Value> {
        let routine = &*self.routine;
        let is_cramped = outer.frame.depth > 0 && stacker::remaining_stack().is_some_and(|left| left < STACK_BYTES_MIN);
        if outer.frame.depth == DEPTH_MAX || is_cramped {
            return Err(too_deep());
        }
        outer.frame.spend(4)?;
        let mut context = self.context_within(outer);
        context.interrupt.check()?;
        let mut tally = Tally::default();
        charge(&mut tally, ARGUMENT_COPIES * values.iter().map(footprint).sum::<usize>(), &context)?;
        for (value, parameter) in values.iter().zip(&self.parameters) {
            // Any other is a polymorphic parameter, whose argument was of the domain already.
            if let Declared::Domain(oid) = parameter.facts.declared
                && self.domains.have(oid)
            {
                self.domains.check(oid, parameter, value, &context)?;
            }
        }
        if routine.is_strict && values.iter().any(Value::is_null) {
            return Output::new(&self.returned, self.shape, &self.domains, outer, &outer.locale)
                .finish(routine.returns_set);
        }
        enter(routine, &mut context)?;
        let kept = context.frame.programs.get_or_insert_with(|| self.programs.clone()).clone();
        let program = program_of(routine, &kept, &context)?;
        let mut output = Output::new(&self.returned, self.shape, &self.domains, &context, &outer.locale);
        let is_hidden = || routine.is_security_definer && is_restricted(outer);
        runner(&program)(routine, &self.parameters, values, &mut output, &context)
            .map_err(|error| if is_hidden() { without_values(error) } else { error })?;
        output.finish(routine.returns_set)
    }

    /// The caller's context, without what belongs to the caller's own statement.
    fn context_within(&self, outer: &Context) -> Box<Context> {
        let mut context = Box::new(outer.clone());
        (context.labels, context.stored_literals, context.first_rows) = (None, None, None);
        (context.catalog, context.locale.prepared_in) = (None, None);
        if let Some(calls) = &outer.frame.calls {
            context.interrupt = calls.interrupt.clone();
        }
        context.frame.descend();
        if context.frame.is_for_index() {
            // In UTC a cast between the two kinds of timestamp leaves no trace to be judged by.
            context.locale.zone = context.locale.zone.fixed(3600);
        }
        (context.frame.collation, context.frame.types) = (self.collation_in_body(), Some(self.named_types.clone()));
        context
    }
}

impl PartialEq for RoutineCall {
    fn eq(&self, other: &RoutineCall) -> bool {
        self.identity == other.identity
    }
}

impl fmt::Debug for RoutineCall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:032x}", self.routine.name, u128::from_be_bytes(self.identity))
    }
}
