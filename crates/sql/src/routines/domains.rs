//! Holds a function's arguments and results to the constraints of their domains.

use freshet_types::routine::Routine;
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};

use super::fragment::Fragment;
use super::origin::Origin;
use super::output::Check;
use super::sql_body::parse_read;
use super::variables::{Meaning, Precedence, mark};

/// How the decoder writes `NOT NULL`. The source prints any `CHECK` in parentheses.
const NOT_NULL: &str = "VALUE IS NOT NULL";

/// Checks some values, each of which is declared with the type of this oid and held in the type beside it.
pub fn check_of(routine: &Routine, types: impl Iterator<Item = (u32, Type)>) -> SqlResult<Box<Check>> {
    let mut tests = Vec::new();
    for (at, (mut oid, ty)) in types.enumerate() {
        let mut is_element = false;
        while let Some(it) = routine.types.get(&oid).filter(|it| matches!(it.kind, 'a' | 'd')) {
            for condition in routine.domain_checks.get(&oid).into_iter().flatten() {
                let domain = &it.name.spelled;
                if is_element {
                    return Err(SqlError::unsupported(format_args!("checking an array of the domain {domain}")));
                }
                let mut query = parse_read(&format!("SELECT {condition}"))?;
                mark(&mut query, Precedence::Variable, |path| {
                    (path[0] == "value").then_some(Meaning { parameter: 0, parts: 1 })
                });
                let state =
                    if condition == NOT_NULL { SqlState::NOT_NULL_VIOLATION } else { SqlState::CHECK_VIOLATION };
                tests.push((
                    at,
                    ty,
                    Fragment::new(query, Origin::printed(routine)),
                    SqlError::new(state, format!("value for domain {domain} violates its constraint")),
                ));
            }
            (oid, is_element) = (it.inner, is_element || it.kind == 'a');
        }
    }
    Ok(Box::new(move |values, context| {
        tests.iter().try_for_each(|(at, ty, condition, violation)| {
            let holds = condition.run(&[*ty], &values[*at..=*at], 1, context)?.rows != [[Value::Bool(false)]];
            if holds { Ok(()) } else { Err(violation.clone()) }
        })
    }))
}

/// The oid of the declared type of each column of a function's result, as far as its definition has them.
pub fn declared_outputs(routine: &Routine) -> Vec<u32> {
    match routine.types.get(&routine.returns) {
        Some(row) if row.kind == 'c' => row.fields.iter().map(|field| field.type_oid).collect(),
        _ if routine.outputs().count() > 1 => routine.outputs().map(|parameter| parameter.type_oid).collect(),
        _ => vec![routine.returns],
    }
}
