//! What a call returns, and how its body's rows become that.

use freshet_types::row::Field;
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::array::{check_elements, stored_list};
use freshet_value::cast::{Coercion, can_cast, cannot_cast, cast, output};
use freshet_value::composite::compose;
use freshet_value::error::check_length;
use freshet_value::format::{parse_text, type_oid};
use freshet_value::locale::Locale;
use freshet_value::typing::unbounded;

use crate::memory::Tally;
use crate::statement::{Context, OutputColumn};

/// What a function is declared to return, or each row of its set.
#[derive(Clone, Debug, PartialEq)]
pub struct Returned {
    /// Of the whole.
    pub ty: Type,
    /// A row's fields, or else the one value. A value has a name only if an `OUT` parameter gives it one.
    pub columns: Vec<OutputColumn>,
    pub is_row: bool,
}

/// The form in which a caller wants the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    Value,
    /// An array of `bytea`, each of which is an encoded row.
    Rows,
}

/// Fails unless some values meet the constraints of their domains.
pub type Check = dyn Fn(&[Value], &Context) -> SqlResult<()> + Send + Sync;

/// Gathers the result of one call.
pub struct Output<'a> {
    pub returned: &'a Returned,
    shape: Shape,
    check: &'a Check,
    context: &'a Context,
    value: Value,
    rows: Vec<u8>,
    count: usize,
    tally: Tally,
}

impl<'a> Output<'a> {
    /// With no row yet.
    pub fn new(returned: &'a Returned, shape: Shape, check: &'a Check, context: &'a Context) -> Output<'a> {
        Output {
            returned,
            shape,
            check,
            context,
            value: Value::Null,
            rows: Vec::new(),
            count: 0,
            tally: Tally::default(),
        }
    }

    /// Adds a row, whose values have these `types`.
    pub fn push(&mut self, values: Vec<Value>, types: impl Iterator<Item = Type>) -> SqlResult<()> {
        let (columns, locale) = (&self.returned.columns, &self.context.locale);
        if values.len() != columns.len() {
            let (given, wanted) = (values.len(), columns.len());
            return Err(SqlError::unsupported(format_args!(
                "returning {given} columns from a function that has {wanted}"
            )));
        }
        let converted =
            values.into_iter().zip(types).zip(columns).map(|((it, from), to)| convert(it, from, to.ty, locale));
        let mut values = converted.collect::<SqlResult<Vec<_>>>()?;
        (self.check)(&values, self.context)?;
        self.count += 1;
        match self.shape {
            Shape::Value if self.returned.is_row => {
                self.value = compose(values.iter().zip(columns.iter().map(|column| column.ty)), locale)?;
            }
            Shape::Value => self.value = values.remove(0),
            Shape::Rows => {
                let mut row = Vec::new();
                values.iter().for_each(|value| Field::from(value).encode(&mut row));
                Field::Bytes(&row).encode(&mut self.rows);
                check_length(self.rows.len()).and(check_elements(self.count))?;
                charge(&mut self.tally, row.len(), self.context)?;
            }
        }
        Ok(())
    }

    /// The result. In FROM, a function that returns no set has one row even if it gave none.
    pub fn finish(mut self, returns_set: bool) -> SqlResult<Value> {
        if self.shape == Shape::Value {
            return Ok(self.value);
        }
        if self.count == 0 && !returns_set {
            let columns = &self.returned.columns;
            self.push(vec![Value::Null; columns.len()], columns.iter().map(|column| column.ty))?;
        }
        Ok(Value::Bytes(stored_list(self.count, &self.rows)))
    }
}

/// Counts `bytes` more against the node's memory for statements.
pub fn charge(tally: &mut Tally, bytes: usize, context: &Context) -> SqlResult<()> {
    if tally.try_add(bytes, &context.memory) {
        return Ok(());
    }
    Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory for the rows and variables of a function")
        .with_hint("Give it fewer rows, or start the node with a larger --query-memory."))
}

/// Converts as PL/pgSQL's `exec_cast_value` does: by an assignment's cast, or else through text.
pub fn convert(value: Value, from: Type, to: Type, locale: &Locale) -> SqlResult<Value> {
    if from == to || value.is_null() {
        return Ok(value);
    }
    locale.overrides.check_cast(from, to, Coercion::Assignment)?;
    match (from, to) {
        // The wanted type may not know that its values hold times, so those are printed for the session.
        (Type::Opaque(_), Type::Opaque(_)) if type_oid(from) == type_oid(to) => {
            output(&value, from, locale).map(Value::Text)
        }
        _ if can_cast(from, to, Coercion::Assignment) => cast(value, from, to, Coercion::Assignment, locale),
        _ if !can_cast(Type::Text, to, Coercion::Explicit) => Err(cannot_cast(from, to)),
        _ => cast(
            parse_text(&output(&value, from, locale)?, to, locale)?,
            unbounded(to),
            to,
            Coercion::Assignment,
            locale,
        ),
    }
}
