//! Chooses among the functions of one name, by the rules of PostgreSQL's `FuncnameGetCandidates` and
//! `func_select_candidate`.
//!
//! With `f(int)`, `f(numeric)` and `f(text)`: `f(1)` matches the first exactly, `f(1::int8)` can
//! reach only the second, and `f('1')` takes the third, since an open type leans to strings.

use std::sync::Arc;

use freshet_types::routine::{Parameter, Routine};
use freshet_types::{Declared, SqlError, SqlResult, SqlState, Type};
use freshet_value::cast::{Coercion, can_cast};
use freshet_value::format::oid::system_type;
use freshet_value::format::{type_name, type_oid};
use freshet_value::typing::{self, Category, unbounded};

use super::types::{Polymorphism, Types, base_oid, is_polymorphic};

/// `"char"` and `name`, which replicas hold as text, and so cannot tell from it.
const HELD_AS_TEXT: [u32; 2] = [18, 19];

/// `record` and `"any"`, which take what we cannot tell.
const TAKE_ANYTHING: [u32; 2] = [2249, 2276];
/// `bool`, `text`, `oid`, `float8`, `inet`, `timestamptz` and `interval`.
const PREFERRED: [u32; 7] = [16, 25, 26, 701, 869, 1184, 1186];

/// What is known of one argument of a call.
pub struct Argument {
    /// The parameter that it is for, if the call says.
    pub name: Option<String>,
    /// Whether `VARIADIC` came before it.
    pub is_spread: bool,
    /// `None` while the type is open.
    pub ty: Option<Type>,
    pub declared: Declared,
}

/// A function, and how a call's arguments meet its parameters.
#[derive(Clone)]
pub struct Choice {
    pub routine: Arc<Routine>,
    /// For each argument, its parameter's place among the inputs.
    pub places: Vec<usize>,
    /// For each argument, the oid of the type that it must have.
    pub wanted: Vec<u32>,
    /// Whether the last arguments are gathered into an array.
    pub gathers: bool,
    /// Another function in its schema takes the same arguments.
    is_ambiguous: bool,
}

/// Chooses among `candidates`, which are in the order of the search path.
pub fn choose(name: &str, candidates: &[Arc<Routine>], arguments: &[Argument]) -> SqlResult<Choice> {
    let signature = || {
        let names = arguments.iter().map(|it| it.ty.map_or("unknown".to_owned(), |ty| type_name(unbounded(ty))));
        format!("{name}({})", Vec::from_iter(names).join(", "))
    };
    let types = Vec::from_iter(arguments.iter().map(|argument| argument.ty));
    let mut choices = distinct(candidates.iter().filter_map(|routine| Choice::of(routine, arguments)));
    choices.retain(|choice| choice.takes(&types));
    if choices.len() > 1 && choices.iter().any(|choice| choice.is_in_doubt(arguments)) {
        return Err(SqlError::unsupported(format_args!("choosing among the source's functions for {}", signature())));
    }
    keep_best(&mut choices, |choice| choice.is_exact(arguments).into());
    narrow(&mut choices, &types);
    match &choices[..] {
        [] => Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, format!("function {} does not exist", signature()))
            .with_hint("Cast the arguments to types that it takes.")),
        [only] if !only.is_ambiguous => Ok(only.clone()),
        _ => Err(SqlError::new(SqlState::AMBIGUOUS_FUNCTION, format!("function {} is not unique", signature()))
            .with_hint("Cast the arguments to the types that you mean.")),
    }
}

/// Whether a call that the source has printed could mean more than one of `candidates`. It prints
/// the casts of the arguments, but a polymorphic function needs none.
pub fn is_printed_alike(candidates: &[Arc<Routine>], arguments: &[Argument]) -> bool {
    let types = Vec::from_iter(arguments.iter().map(|argument| argument.ty));
    let mut choices = distinct(candidates.iter().filter_map(|routine| Choice::of(routine, arguments)));
    choices.retain(|choice| choice.takes(&types));
    choices.len() > 1 && choices.iter().flat_map(|choice| &choice.wanted).any(|&oid| is_polymorphic(oid))
}

/// Chooses among the source's `own` functions and the built-in ones of their name. The inner `None` is
/// one of the latter, and the outer means that we cannot tell.
pub fn choose_beside_built_in(
    own: &[Arc<Routine>],
    arguments: &[Argument],
    knows_all_casts: bool,
) -> Option<Option<Choice>> {
    let built_in = &own.first()?.built_in_namesakes;
    let parameter = |&type_oid| Parameter { name: String::new(), mode: 'i', type_oid, default: None };
    let signatures = built_in
        .iter()
        .map(|types| Routine { parameters: types.iter().map(parameter).collect(), ..Routine::default() });
    let choice = choose("", &Vec::from_iter(signatures.map(Arc::new).chain(own.iter().cloned())), arguments).ok()?;
    let is_own = own.iter().any(|routine| Arc::ptr_eq(routine, &choice.routine));
    // Between twins the place of `pg_catalog` in the search path decides, which plans do not keep.
    let has_twin =
        !is_own && own.iter().any(|it| Choice::of(it, arguments).is_some_and(|it| it.wanted == choice.wanted));
    let has_opaque = arguments.iter().any(|it| matches!(it.ty, Some(Type::Opaque(_))));
    let knows_all = knows_all_casts && !has_opaque && !built_in.iter().flatten().any(|oid| TAKE_ANYTHING.contains(oid));
    (!has_twin && (knows_all || choice.is_exact(arguments))).then(|| is_own.then_some(choice))
}

/// Of those that take the same types, keeps the first in the search path. Within one schema, a
/// function that gathers arguments gives way to one that does not.
fn distinct(all: impl Iterator<Item = Choice>) -> Vec<Choice> {
    let mut kept = Vec::<Choice>::new();
    for choice in all {
        match kept.iter_mut().find(|earlier| earlier.wanted == choice.wanted) {
            None => kept.push(choice),
            Some(earlier) if earlier.routine.schema != choice.routine.schema => {}
            // A search path may name a schema twice.
            Some(earlier) if earlier.routine.oid == choice.routine.oid => {}
            Some(earlier) if earlier.gathers == choice.gathers => earlier.is_ambiguous = true,
            Some(earlier) if earlier.gathers => *earlier = choice,
            Some(_) => {}
        }
    }
    kept
}

fn keep_best(choices: &mut Vec<Choice>, score: impl Fn(&Choice) -> usize) {
    let best = choices.iter().map(&score).max();
    choices.retain(|choice| Some(score(choice)) == best);
}

/// Applies the heuristics for a call that no function matches exactly.
fn narrow(choices: &mut Vec<Choice>, types: &[Option<Type>]) {
    let known = || types.iter().enumerate().filter_map(|(at, ty)| Some((at, (*ty)?)));
    let is_same = |choice: &Choice, at: usize, ty| choice.wanted[at] == type_oid(ty);
    keep_best(choices, |choice| known().filter(|&(at, ty)| is_same(choice, at, ty)).count());
    keep_best(choices, |choice| {
        known().filter(|&(at, ty)| is_same(choice, at, ty) || choice.category(at) == (category(ty), true)).count()
    });
    let open = (0..types.len()).filter(|&at| types[at].is_none());
    let leanings: Option<Vec<_>> = open.map(|at| Some((at, leaning(choices, at)?))).collect();
    if let Some(leanings) = leanings {
        keep_best(choices, |choice| leanings.iter().all(|&(at, leaning)| choice.category(at) == leaning).into());
    }
    if let Some((_, first)) = known().next()
        && known().all(|(_, ty)| unbounded(ty) == unbounded(first))
    {
        keep_best(choices, |choice| choice.takes(&vec![Some(first); types.len()]).into());
    }
}

/// The category that an argument of an open type is taken to have, and whether its preferred type is on offer.
fn leaning(choices: &[Choice], at: usize) -> Option<(char, bool)> {
    let offered = Vec::from_iter(choices.iter().map(|choice| choice.category(at)));
    let category = match offered.first()?.0 {
        _ if offered.iter().any(|it| it.0 == 'S') => 'S',
        first if offered.iter().all(|it| it.0 == first) => first,
        _ => return None,
    };
    Some((category, offered.contains(&(category, true))))
}

/// As in `typcategory`.
fn category(ty: Type) -> char {
    match (typing::category(ty), ty) {
        (Some(Category::Number), _) | (_, Type::Oid(_)) => 'N',
        (Some(Category::String), _) | (_, Type::Citext(_)) => 'S',
        (Some(Category::Time), _) | (_, Type::Time) => 'D',
        (Some(Category::Network), _) => 'I',
        (_, Type::Bool) => 'B',
        (_, Type::Interval) => 'T',
        (_, Type::Array(_)) => 'A',
        _ => 'U',
    }
}

impl Choice {
    /// `None` if the arguments are too few, too many, or wrongly named.
    fn of(routine: &Arc<Routine>, arguments: &[Argument]) -> Option<Choice> {
        let inputs = Vec::from_iter(routine.inputs());
        let gathers = inputs.last().is_some_and(|last| last.mode == 'v')
            && arguments.len() >= inputs.len()
            && arguments.iter().all(|it| it.name.is_none() && !it.is_spread);
        let (mut places, mut wanted) = (Vec::new(), Vec::new());
        for (at, argument) in arguments.iter().enumerate() {
            let place = match &argument.name {
                Some(name) => inputs.iter().position(|it| it.name == *name).filter(|it| !places.contains(it))?,
                None if gathers => at.min(inputs.len() - 1),
                None => at,
            };
            let oid = inputs.get(place)?.type_oid;
            wanted.push(if gathers && place == inputs.len() - 1 { element_oid(routine, oid) } else { oid });
            places.push(place);
        }
        let is_complete = inputs.iter().enumerate().all(|(place, it)| it.default.is_some() || places.contains(&place));
        is_complete.then(|| Choice { routine: routine.clone(), places, wanted, gathers, is_ambiguous: false })
    }

    /// Whether every argument has the very type of its parameter.
    pub fn is_exact(&self, arguments: &[Argument]) -> bool {
        arguments.iter().zip(&self.wanted).all(|(argument, &wanted)| match argument.declared {
            Declared::Domain(oid) => oid == wanted,
            _ => argument.ty.map(type_oid) == Some(wanted),
        })
    }

    /// Whether the source may know an argument's type better than we do, and go by that.
    fn is_in_doubt(&self, arguments: &[Argument]) -> bool {
        arguments.iter().zip(&self.wanted).any(|(argument, wanted)| {
            argument.declared == Declared::Unknown || argument.ty.is_some() && HELD_AS_TEXT.contains(wanted)
        })
    }

    fn takes(&self, types: &[Option<Type>]) -> bool {
        let fits = |(&wanted, &given): (&u32, &Option<Type>)| {
            let Some(given) = given.filter(|_| !is_polymorphic(wanted)) else { return true };
            let types = Types { routine: &self.routine, view: None, given: &[], polymorphism: Polymorphism::default() };
            type_oid(given) == base_oid(&self.routine, wanted)
                || types.of(wanted).is_ok_and(|to| can_cast(given, to, Coercion::Implicit))
        };
        self.wanted.iter().zip(types).all(fits) && self.polymorphism(types, []).is_some()
    }

    /// What the polymorphic types stand for, given the arguments' types and those of some defaults.
    pub fn polymorphism(
        &self,
        types: &[Option<Type>],
        defaults: impl IntoIterator<Item = (u32, Option<Type>)>,
    ) -> Option<Polymorphism> {
        Polymorphism::of(self.wanted.iter().copied().zip(types.iter().copied()).chain(defaults))
    }

    /// The category of one argument's parameter, and whether its type is the preferred one there.
    fn category(&self, at: usize) -> (char, bool) {
        let oid = self.wanted[at];
        let built_in = (system_type(oid).map_or('U', category), PREFERRED.contains(&oid));
        self.routine.types.get(&oid).map_or(built_in, |it| (it.category, it.is_preferred))
    }
}

/// The type of each argument that a variadic parameter of this type gathers.
fn element_oid(routine: &Routine, array: u32) -> u32 {
    match array {
        // `anyarray` gathers `anyelement`, and `anycompatiblearray` gathers `anycompatible`.
        2277 => 2283,
        5078 => 5077,
        _ => routine.types.get(&array).map_or(array, |it| it.inner),
    }
}
