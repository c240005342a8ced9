//! A variable's array of one dimension, held element by element, as PostgreSQL's expanded arrays are.
//!
//! Reading an element, storing one, and adding one at either end cost the same in an array of any length. Only
//! [`Elements::to_value`] goes through all of them.

use std::collections::VecDeque;

use freshet_context::Context;
use freshet_context::memory::{Tally, footprint};
use freshet_types::row::Field;
use freshet_types::{SqlResult, Value};
use freshet_value::array::{Array, Dimension, check_elements};

use crate::routines::fragment::charge;

/// An expanded array. Its memory is counted for as long as it lives.
pub struct Elements {
    /// The first subscript, unless there are no values.
    lower: i32,
    values: VecDeque<Value>,
    tally: Tally,
}

impl Elements {
    /// Takes an array apart. NULL has no elements. `None` if there are several dimensions.
    pub fn of(array: &Value, context: &Context) -> SqlResult<Option<Elements>> {
        let array = if array.is_null() { Array::list(Vec::new()) } else { Array::decode(array)? };
        let lower = match array.dimensions[..] {
            [] => 1,
            [only] => only.lower,
            _ => return Ok(None),
        };
        let mut elements = Elements { lower, values: VecDeque::new(), tally: Tally::default() };
        for field in array.elements {
            let value = field.to_value()?;
            charge(&mut elements.tally, footprint(&value), context)?;
            elements.values.push_back(value);
        }
        Ok(Some(elements))
    }

    /// The last subscript.
    pub fn upper(&self) -> i64 {
        i64::from(self.lower) + self.values.len() as i64 - 1
    }

    /// Stores an element, and NULL in any gap before it. After an error nothing has changed.
    pub fn set(&mut self, subscript: i32, value: Value, context: &Context) -> SqlResult<()> {
        if self.values.is_empty() {
            self.lower = subscript;
        }
        let before = (i64::from(self.lower) - i64::from(subscript)).max(0) as usize;
        let after = (i64::from(subscript) - self.upper()).max(0) as usize;
        let length = before + self.values.len() + after;
        check_elements(length)?;
        charge(&mut self.tally, (before + after) * footprint(&Value::Null) + footprint(&value), context)?;
        (0..before).for_each(|_| self.values.push_front(Value::Null));
        self.values.resize(length, Value::Null);
        self.lower = self.lower.min(subscript);
        let old = std::mem::replace(&mut self.values[(subscript - self.lower) as usize], value);
        self.tally.shrink_to(self.tally.bytes() - footprint(&old));
        Ok(())
    }

    /// Stores each element of `other` under the subscript that it has there.
    pub fn set_all(&mut self, other: Elements, context: &Context) -> SqlResult<()> {
        let subscripts = other.lower..=i32::MAX;
        subscripts.zip(other.values).try_for_each(|(subscript, value)| self.set(subscript, value, context))
    }

    /// The array that has only the element with this subscript, or none if there is no such.
    pub fn only(&self, subscript: i64) -> SqlResult<Value> {
        let at = subscript.checked_sub(self.lower.into()).and_then(|at| usize::try_from(at).ok());
        array_from(subscript as i32, at.and_then(|at| self.values.get(at)).map(Field::from).into_iter().collect())
    }

    /// The whole array.
    pub fn to_value(&self) -> SqlResult<Value> {
        array_from(self.lower, self.values.iter().map(Field::from).collect())
    }

    /// An array of NULLs that has the same bounds.
    pub fn blank(&self) -> Value {
        Array::of_nulls(Dimension { length: self.values.len() as i32, lower: self.lower })
    }
}

fn array_from(lower: i32, elements: Vec<Field<'_>>) -> SqlResult<Value> {
    let mut array = Array::list(elements);
    array.dimensions.iter_mut().for_each(|only| only.lower = lower);
    array.to_value()
}
