//! The constraints of the domains that a function assigns to.
//!
//! Those that its parameters and results name come with its definition. Any other is that of a
//! column, and is [looked up](super::column_types) when it is first needed.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_context::Context;
use freshet_types::routine::{BoundCalls, Routine};
use freshet_types::settings::CollationDefinition;
use freshet_types::{SqlError, SqlResult, SqlState, Type, TypeFacts, Value};
use parking_lot::Mutex;

use super::column_types::{MirroredDomain, NOT_NULL};
use super::descriptor::Descriptor;
use super::fragment::Fragment;
use super::origin::Origin;
use super::sql_body::parse_read;
use super::variables::{Meaning, Precedence, mark};

/// The domains of one call, by their oids. Each has the constraints of those beneath it too.
pub struct Domains {
    named: BTreeMap<u32, Arc<Check>>,
    of_columns: Mutex<BTreeMap<u32, OfColumn>>,
}

/// A column's domain, and the check that was made from it.
type OfColumn = (Arc<MirroredDomain>, Arc<Check>);

/// Fails unless a value, which is held in this type, meets the constraints of one domain.
type Check = dyn Fn(Type, &Value, &Context) -> SqlResult<()> + Send + Sync;

impl Domains {
    /// Parses the constraints of the domains among the types of `routine`.
    pub fn of(routine: &Routine) -> SqlResult<Domains> {
        let mut named = BTreeMap::new();
        for (&outermost, described) in &routine.types {
            let (mut oid, mut is_element, mut conditions) = (outermost, false, Vec::new());
            while let Some(it) = routine.types.get(&oid).filter(|it| matches!(it.kind, 'a' | 'd')) {
                if is_element && routine.domain_checks.contains_key(&oid) {
                    let domain = &it.name.spelled;
                    return Err(SqlError::unsupported(format_args!("checking an array of the domain {domain}")));
                }
                conditions.extend(routine.domain_checks.get(&oid).into_iter().flatten().cloned());
                (oid, is_element) = (it.inner, is_element || it.kind == 'a');
            }
            if described.kind == 'd' {
                let (name, collation) = (&described.name.spelled, described.collation.as_deref());
                named.insert(outermost, check_of(name, &conditions, collation, Origin::printed(routine))?);
            }
        }
        Ok(Domains { named, of_columns: Mutex::default() })
    }

    /// Whether the function's definition names the domain with this oid.
    pub fn have(&self, oid: u32) -> bool {
        self.named.contains_key(&oid)
    }

    /// Fails unless `value` meets the constraints of the domain with this oid, which is the type `of`.
    pub fn check(&self, oid: u32, of: &Descriptor, value: &Value, context: &Context) -> SqlResult<()> {
        if let Some(check) = self.named.get(&oid) {
            return check(of.ty, value, context);
        }
        let domain = context.runtime.planner.column_types().domain(oid, context)?;
        let kept = self.of_columns.lock().get(&oid).cloned();
        let check = match kept {
            Some((source, check)) if Arc::ptr_eq(&source, &domain) => check,
            _ => {
                let origin = Origin::bound_to(BoundCalls::default());
                let check = check_of(&domain.name, &domain.conditions, of.facts.collation.as_deref(), origin)?;
                self.of_columns.lock().insert(oid, (domain, check.clone()));
                check
            }
        };
        check(of.ty, value, context)
    }
}

fn check_of(domain: &str, conditions: &[String], collation: Option<&str>, origin: Origin) -> SqlResult<Arc<Check>> {
    let mut constraints = Vec::new();
    for condition in conditions {
        let mut query = parse_read(&format!("SELECT {condition}"))?;
        mark(&mut query, Precedence::Variable, |path| {
            (path[0] == "value").then_some(Meaning { parameter: 0, parts: 1 })
        });
        let state = if condition == NOT_NULL { SqlState::NOT_NULL_VIOLATION } else { SqlState::CHECK_VIOLATION };
        let violation = SqlError::new(state, format!("value for domain {domain} violates its constraint")).certain();
        constraints.push((Fragment::of_expression(query, origin.clone()), violation));
    }
    let collation = Some(collation.unwrap_or(CollationDefinition::DEFAULT).into());
    let facts = TypeFacts { collation, ..TypeFacts::default() };
    Ok(Arc::new(move |ty, value, context| {
        let parameter = [Descriptor { ty, facts: facts.clone() }];
        constraints.iter().try_for_each(|(condition, violation)| {
            let rows = condition.run(&parameter, std::slice::from_ref(value), 1, context)?.rows;
            if rows == [[Value::Bool(false)]] { Err(violation.clone()) } else { Ok(()) }
        })
    }))
}
