//! What a call returns, and how its body's rows become that.

use freshet_context::Context;
use freshet_context::memory::Tally;
use freshet_types::row::Field;
use freshet_types::{SqlError, SqlResult, Type, Value};
use freshet_value::array::{check_elements, stored_list};
use freshet_value::composite::compose;
use freshet_value::error::check_length;
use freshet_value::locale::Locale;

use super::assignment::assign;
use super::descriptor::{Descriptor, Member};
use super::domains::Domains;
use super::fragment::charge;

/// What a function is declared to return, or each row of its set.
#[derive(Clone, Debug, PartialEq)]
pub struct Returned {
    /// Of the whole.
    pub ty: Type,
    /// A row's fields, or else the one value. A value has a name only if an `OUT` parameter gives it one.
    pub columns: Vec<Member>,
    pub is_row: bool,
}

/// The form in which a caller wants the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    Value,
    /// An array of `bytea`, each of which is an encoded row. After a row's fields, one more says whether it is NULL as a whole.
    Rows,
}

/// Gathers the result of one call.
pub struct Output<'a> {
    pub returned: &'a Returned,
    shape: Shape,
    pub domains: &'a Domains,
    context: &'a Context,
    /// The caller's, for which a row is printed. The function may have set another time zone.
    locale: &'a Locale,
    value: Value,
    rows: Vec<u8>,
    count: usize,
    tally: Tally,
}

impl<'a> Output<'a> {
    /// With no row yet.
    pub fn new(
        returned: &'a Returned,
        shape: Shape,
        domains: &'a Domains,
        context: &'a Context,
        locale: &'a Locale,
    ) -> Output<'a> {
        Output {
            returned,
            shape,
            domains,
            locale,
            context,
            value: Value::Null,
            rows: Vec::new(),
            count: 0,
            tally: Tally::default(),
        }
    }

    /// Adds a row, whose values have these `types`.
    pub fn push<'t>(&mut self, values: Vec<Value>, types: impl IntoIterator<Item = &'t Descriptor>) -> SqlResult<()> {
        let (columns, locale) = (&self.returned.columns, self.locale);
        if values.len() != columns.len() {
            let (given, wanted) = (values.len(), columns.len());
            return Err(SqlError::unsupported(format_args!(
                "returning {given} columns from a function that has {wanted}"
            )));
        }
        let converted = values
            .into_iter()
            .zip(types)
            .zip(columns)
            .map(|((it, from), to)| assign(it, from, &to.of, self.domains, self.context));
        let mut values = converted.collect::<SqlResult<Vec<_>>>()?;
        self.count += 1;
        match self.shape {
            Shape::Value if self.returned.is_row => {
                self.value = compose(values.iter().zip(columns.iter().map(|column| column.of.ty)), locale)?;
            }
            Shape::Value => self.value = values.remove(0),
            Shape::Rows => self.encode(&values, false)?,
        }
        Ok(())
    }

    /// Adds to a set a row that is NULL as a whole. In FROM, each of its fields is.
    pub fn push_missing_row(&mut self) -> SqlResult<()> {
        self.count += 1;
        self.encode(&vec![Value::Null; self.returned.columns.len()], true)
    }

    fn encode(&mut self, fields: &[Value], is_missing: bool) -> SqlResult<()> {
        let (mut row, last) = (Vec::new(), self.returned.is_row.then_some(Value::Bool(is_missing)));
        fields.iter().chain(&last).for_each(|value| Field::from(value).encode(&mut row));
        Field::Bytes(&row).encode(&mut self.rows);
        check_length(self.rows.len()).and(check_elements(self.count))?;
        charge(&mut self.tally, row.len(), self.context)
    }

    /// The result. In FROM, a function that returns no set has one row even if it gave none.
    pub fn finish(mut self, returns_set: bool) -> SqlResult<Value> {
        if self.shape == Shape::Value {
            return Ok(self.value);
        }
        if self.count == 0 && !returns_set {
            let columns = &self.returned.columns;
            self.push(vec![Value::Null; columns.len()], columns.iter().map(|column| &column.of))?;
        }
        Ok(Value::Bytes(stored_list(self.count, &self.rows)))
    }
}
