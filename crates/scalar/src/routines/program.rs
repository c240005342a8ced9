//! A function's body, parsed, and how one in SQL or an aggregate is run.

use std::sync::Arc;

use freshet_context::Context;
use freshet_context::routines::{Program, Programs};
use freshet_types::routine::Routine;
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::array::Array;
use freshet_value::cast::{Coercion, can_cast};
use freshet_value::composite::{field_texts, field_value};
use freshet_value::format::{parse_text, type_name, type_oid};
use freshet_value::locale::Conventions;
use freshet_value::typing::{element_type, unbounded};

use super::assignment::convert;
use super::descriptor::{Descriptor, members_of};
use super::fragment::Fragment;
use super::origin::Origin;
use super::output::Output;
use super::types::VOID;
use super::{plpgsql, sql_body};

/// Runs a function's body, for arguments of these types and values.
type Run = dyn Fn(&Routine, &[Descriptor], &[Value], &mut Output<'_>, &Context) -> SqlResult<()> + Send + Sync;

/// The body of `routine`, from among `kept` if it is there.
pub fn program_of(routine: &Routine, kept: &Programs, context: &Context) -> SqlResult<Arc<Program>> {
    kept.of(
        routine,
        |routine, conventions| Ok(Box::new(parse(routine, conventions).map_err(|error| lacking(routine, error))?)),
        context,
    )
}

/// What runs a body that [`program_of`] has given.
pub fn runner(program: &Program) -> &Run {
    program.body.downcast_ref::<Box<Run>>().expect("all bodies are parsed here")
}

/// The source has parsed the body, so a syntax error in it is something that we lack.
fn lacking(routine: &Routine, error: SqlError) -> SqlError {
    if ![SqlState::SYNTAX_ERROR, SqlState::FEATURE_NOT_SUPPORTED].contains(&error.state) {
        return error;
    }
    let message = format!("function {} cannot be run here: {}", routine.name, error.message);
    SqlError { state: SqlState::FEATURE_NOT_SUPPORTED, message, ..error }
}

fn parse(routine: &Routine, conventions: Conventions) -> SqlResult<Box<Run>> {
    let fragment = |text: String| sql_body::parse_read(&text).map(|it| Fragment::new(it, Origin::of_steps(routine)));
    Ok(if let Some(steps) = &routine.aggregate {
        let transition = fragment(format!("SELECT {}($1, $2)", steps.transition))?;
        let finish = fragment(format!("SELECT {}($1)", steps.finish.as_deref().unwrap_or_default()))?;
        // It is called once for each group, with an array of its values and a NULL of the state's type.
        Box::new(move |routine, types, values, output, context| {
            let state = fold(&transition, routine, types, &values[0], context)?;
            let mut result = finish.run(&types[1..], &[state], 1, context)?;
            output.push(result.rows.remove(0), result.types())
        })
    } else if routine.language == "sql" {
        let queries = sql_body::queries(routine, conventions)?.into_iter();
        let mut queries = Vec::from_iter(queries.map(|query| Fragment::new(query, Origin::of_body(routine))));
        if let Some(last) = queries.last_mut().filter(|_| !routine.returns_set && routine.returns != VOID) {
            last.stop_after(1);
        }
        Box::new(move |routine, types, values, output, context| {
            run_sql(&queries, routine, types, values, output, context)
        })
    } else {
        let function = plpgsql::parse(routine, conventions)?;
        Box::new(move |routine, types, values, output, context| {
            plpgsql::run(&function, routine, types, values, output, context)
        })
    })
}

fn run_sql(
    queries: &[Fragment],
    routine: &Routine,
    types: &[Descriptor],
    values: &[Value],
    output: &mut Output<'_>,
    context: &Context,
) -> SqlResult<()> {
    let (last, earlier) = match queries.split_last() {
        Some((last, earlier)) if routine.returns != VOID => (Some(last), earlier),
        _ => (None, queries),
    };
    // Their rows are dropped, but they may raise an error.
    for query in earlier {
        query.run(types, values, usize::MAX, context)?;
    }
    let Some(last) = last else { return Ok(()) };
    let mut answer = last.run(types, values, if routine.returns_set { usize::MAX } else { 1 }, context)?;
    // A row may come as one value, from a function that returns the same.
    let packed = match &answer.columns[..] {
        [only] if output.returned.is_row && type_oid(only.of.ty) == type_oid(output.returned.ty) => {
            members_of(only.of.ty)
        }
        _ => None,
    };
    let given = Vec::from_iter(packed.as_deref().unwrap_or(&answer.columns).iter().map(|it| it.of.clone()));
    for (from, to) in given.iter().zip(&output.returned.columns) {
        if !matches!(from.ty, Type::Opaque(_)) && !can_cast(from.ty, to.of.ty, Coercion::Assignment) {
            let message =
                format!("return type mismatch in function declared to return {}", type_name(output.returned.ty));
            return Err(SqlError::new(SqlState::INVALID_FUNCTION_DEFINITION, message));
        }
    }
    for mut row in answer.rows.drain(..) {
        match (&packed, row.first()) {
            (Some(_), Some(Value::Text(text))) => {
                let fields = field_texts(text)?.into_iter().zip(&given);
                row = fields.map(|(text, of)| field_value(text.as_deref(), of.ty)).collect::<SqlResult<_>>()?;
            }
            (Some(_), _) if routine.returns_set => {
                output.push_missing_row()?;
                continue;
            }
            (Some(_), _) => continue,
            (None, _) => {}
        }
        output.push(row, &given)?;
    }
    Ok(())
}

/// An aggregate's state after all of `group`. See PostgreSQL's `advance_transition_function`.
fn fold(
    transition: &Fragment,
    routine: &Routine,
    types: &[Descriptor],
    group: &Value,
    context: &Context,
) -> SqlResult<Value> {
    let (steps, locale) = (routine.aggregate.as_ref().expect("the program is an aggregate's"), &context.locale);
    let types = [types[1].ty, element_type(types[0].ty).expect("a group comes as an array")].map(Descriptor::plain);
    let initial =
        |text: &String| convert(parse_text(text, types[0].ty, locale)?, unbounded(types[0].ty), types[0].ty, locale);
    let mut state = steps.initial_state.as_ref().map(initial).transpose()?;
    let values = if group.is_null() { Vec::new() } else { Array::decode(group)?.elements };
    for value in values {
        context.interrupt.check()?;
        state = match (state, value.to_value()?) {
            (state, Value::Null) if steps.is_transition_strict => state,
            (None, first) if steps.is_transition_strict => Some(first),
            (state, value) => {
                let mut next = transition.run(&types, &[state.unwrap_or(Value::Null), value], 1, context)?;
                Some(convert(next.rows.remove(0).remove(0), next.columns[0].of.ty, types[0].ty, locale)?)
            }
        };
    }
    Ok(state.unwrap_or(Value::Null))
}
