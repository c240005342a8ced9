//! Takes out of a plan's conditions what is the same for every row, such as `now() - interval '1 day'`.
//!
//! Each such expression becomes one more parameter, which a run computes before its first row. Only
//! what every row would evaluate is taken, so that nothing fails which an OR or a CASE guards.

use std::borrow::Cow;

use freshet_types::{SqlResult, Value};

use super::loops::{Feed, Loops};
use crate::memory::footprint;
use crate::scalar::{Expr, Scope};

use super::budget::Budget;

/// The expressions that a plan has as parameters, after the statement's own.
#[derive(Default)]
pub struct Invariants {
    own_parameters: usize,
    values: Vec<Expr>,
}

impl Invariants {
    /// Takes the invariants out of all the loops of a statement that has so many parameters.
    pub fn take<'l>(all: impl Iterator<Item = &'l mut Loops>, own_parameters: usize) -> Invariants {
        let mut invariants = Invariants { own_parameters, values: Vec::new() };
        all.for_each(|loops| invariants.take_from_loops(loops));
        invariants
    }

    /// The statement's parameters, and then the invariants' values.
    pub fn parameters<'s>(&self, scope: &Scope<'s>, budget: &mut Budget) -> SqlResult<Cow<'s, [Value]>> {
        let mut parameters = Cow::Borrowed(scope.parameters);
        if !self.values.is_empty() {
            budget.bytes.spend(scope.parameters.iter().map(footprint).sum())?;
            assert_eq!(parameters.len(), self.own_parameters, "a plan is run with the parameters that it was made for");
        }
        for value in &self.values {
            let value = value.value(scope)?;
            budget.bytes.spend(footprint(&value))?;
            parameters.to_mut().push(value);
        }
        Ok(parameters)
    }

    fn take_from_loops(&mut self, loops: &mut Loops) {
        for step in &mut loops.steps {
            step.conditions.iter_mut().for_each(|condition| self.take_from(&mut condition.expr));
            if let Feed::Queries(arms) = &mut step.feed {
                arms.iter_mut().for_each(|arm| self.take_from_loops(&mut arm.loops));
            }
        }
    }

    fn take_from(&mut self, expr: &mut Expr) {
        match expr {
            Expr::Constant(_) | Expr::Parameter(_) => {}
            _ if expr.is_fixed() => {
                let parameter = Expr::Parameter(self.own_parameters + self.values.len());
                self.values.push(std::mem::replace(expr, parameter));
            }
            Expr::Compare { operands, .. } => operands.iter_mut().for_each(|operand| self.take_from(operand)),
            Expr::Not(value) => self.take_from(value),
            Expr::Call(_, arguments) => arguments.iter_mut().for_each(|argument| self.take_from(argument)),
            _ => {}
        }
    }
}
