//! The variables of one call.

use std::sync::Arc;

use freshet_types::row::Field;
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::array::{Array, Dimension, check_elements};
use freshet_value::composite::{compose, composite_type, field_texts, field_value, fields_of};
use freshet_value::typing::element_type;

use super::tree::Place;
use crate::memory::{Tally, footprint};
use crate::routines::output::{charge, convert};
use crate::routines::variables::absent_field;
use crate::statement::{Context, OutputColumn};

/// What a variable holds, or an expression gives.
#[derive(Clone)]
pub enum Datum {
    Scalar(Type, Value),
    /// `values` is `None` while the whole row is NULL.
    Row {
        columns: Arc<[OutputColumn]>,
        values: Option<Vec<Value>>,
    },
}

#[derive(Clone)]
struct Variable {
    datum: Datum,
    /// Its declared type, if that is a composite one with a name.
    row_type: Option<Type>,
    /// Whether it takes the columns of each row that it is given.
    is_record: bool,
    not_null: bool,
}

/// All the variables of a call, by their numbers.
pub struct Variables<'a> {
    all: Vec<Variable>,
    names: &'a [String],
    context: &'a Context,
    tally: Tally,
}

impl Datum {
    /// A value of any type. One of a composite type is taken apart.
    pub fn of(ty: Type, value: Value) -> SqlResult<Datum> {
        let Some(fields) = fields_of(ty) else { return Ok(Datum::Scalar(ty, value)) };
        let columns = fields.iter().map(|(name, ty)| OutputColumn { name: name.clone(), ty: *ty }).collect();
        let Value::Text(text) = value else { return Ok(Datum::Row { columns, values: None }) };
        let values =
            field_texts(&text)?.into_iter().zip(fields).map(|(text, field)| field_value(text.as_deref(), field.1));
        Ok(Datum::Row { columns, values: Some(values.collect::<SqlResult<_>>()?) })
    }

    /// The type and value of each field, or of the one value.
    pub fn into_fields(self) -> Vec<(Type, Value)> {
        match self {
            Datum::Scalar(ty, value) => vec![(ty, value)],
            Datum::Row { columns, values } => {
                let values = values.into_iter().flatten().chain(std::iter::repeat(Value::Null));
                columns.iter().map(|column| column.ty).zip(values).collect()
            }
        }
    }

    /// Whether the value, or the row as a whole, is NULL.
    pub fn is_null(&self) -> bool {
        matches!(self, Datum::Scalar(_, Value::Null) | Datum::Row { values: None, .. })
    }

    fn bytes(&self) -> usize {
        match self {
            _ if self.is_null() => 0,
            Datum::Scalar(_, value) => footprint(value),
            Datum::Row { values, .. } => values.iter().flatten().map(footprint).sum(),
        }
    }
}

impl<'a> Variables<'a> {
    /// Each is a record with no value, until it is declared.
    pub fn new(names: &'a [String], context: &'a Context) -> Variables<'a> {
        Variables { all: vec![Variable::record(); names.len()], names, context, tally: Tally::default() }
    }

    /// Makes a variable anew, with the type and the value of `datum`. With none it is a record.
    pub fn declare(&mut self, variable: usize, datum: Option<Datum>, row_type: Option<Type>) -> SqlResult<()> {
        let new = datum.map_or_else(Variable::record, |datum| Variable {
            datum,
            row_type,
            is_record: false,
            not_null: false,
        });
        let (before, after) = (self.all[variable].datum.bytes(), new.datum.bytes());
        self.all[variable] = new;
        self.account(before, after)
    }

    /// Makes a variable anew, with a value of any type.
    pub fn declare_as(&mut self, variable: usize, ty: Type, value: Value) -> SqlResult<()> {
        self.declare(variable, Some(Datum::of(ty, value)?), fields_of(ty).map(|_| ty))
    }

    /// Makes a variable anew, as a NULL of the type of `other`.
    pub fn declare_like(&mut self, variable: usize, other: usize) -> SqlResult<()> {
        let Variable { datum, row_type, is_record, .. } = &self.all[other];
        let null = match datum {
            Datum::Scalar(ty, _) => Datum::Scalar(*ty, Value::Null),
            Datum::Row { columns, .. } => Datum::Row { columns: columns.clone(), values: None },
        };
        self.declare(variable, (!is_record).then_some(null), *row_type)
    }

    /// Keeps NULL out of a variable from here on.
    pub fn forbid_null(&mut self, variable: usize) {
        self.all[variable].not_null = true;
    }

    /// What a variable holds.
    pub fn datum(&self, variable: usize) -> &Datum {
        &self.all[variable].datum
    }

    /// What a place holds, as a query's parameter.
    pub fn read(&self, Place { variable, field }: &Place) -> SqlResult<(Type, Value)> {
        let Variable { datum, row_type, .. } = &self.all[*variable];
        match (datum, field) {
            (_, None) => self.as_value(datum.clone(), *row_type),
            (Datum::Row { columns, .. }, Some(_)) if columns.is_empty() => Err(self.unassigned(*variable)),
            (Datum::Row { columns, values }, Some(field)) if let Some(at) = position(columns, field) => {
                Ok((columns[at].ty, values.as_ref().map_or(Value::Null, |values| values[at].clone())))
            }
            // The name may be that of a table's column.
            _ => Ok((absent_field(), Value::Null)),
        }
    }

    /// A datum as one value. A row has the type `row_type`, or else `record`.
    pub fn as_value(&self, datum: Datum, row_type: Option<Type>) -> SqlResult<(Type, Value)> {
        let (columns, values) = match datum {
            Datum::Scalar(ty, value) => return Ok((ty, value)),
            Datum::Row { columns, values } => (columns, values),
        };
        let record = || composite_type(None, columns.iter().map(|it| (it.name.clone(), it.ty)).collect());
        let value =
            values.map(|values| compose(values.iter().zip(columns.iter().map(|it| it.ty)), &self.context.locale));
        Ok((row_type.unwrap_or_else(record), value.unwrap_or(Ok(Value::Null))?))
    }

    /// Converts `datum` to the type of a place, and stores it there.
    pub fn assign(&mut self, Place { variable, field }: &Place, datum: Datum) -> SqlResult<()> {
        let (target, before) = (&self.all[*variable], self.all[*variable].datum.bytes());
        if target.not_null && field.is_none() && datum.is_null() {
            let message =
                format!("null value cannot be assigned to variable \"{}\" declared NOT NULL", self.names[*variable]);
            return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
        }
        self.all[*variable].datum = match (&target.datum, field) {
            (Datum::Scalar(ty, _), None) => Datum::Scalar(*ty, self.converted(datum, *ty)?),
            (Datum::Row { columns, .. }, None) => self.as_row(datum, (!target.is_record).then_some(columns))?,
            (Datum::Row { columns, .. }, Some(_)) if columns.is_empty() => return Err(self.unassigned(*variable)),
            (Datum::Row { columns, values }, Some(field)) if let Some(at) = position(columns, field) => {
                let mut values = values.clone().unwrap_or_else(|| vec![Value::Null; columns.len()]);
                values[at] = self.converted(datum, columns[at].ty)?;
                Datum::Row { columns: columns.clone(), values: Some(values) }
            }
            (_, Some(field)) => {
                let message = format!("record \"{}\" has no field \"{field}\"", self.names[*variable]);
                return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message));
            }
        };
        self.account(before, self.all[*variable].datum.bytes())
    }

    /// Stores a row in one variable that holds rows, or else a field in each of `targets`.
    pub fn assign_row(
        &mut self,
        targets: &[Place],
        columns: &Arc<[OutputColumn]>,
        values: Option<Vec<Value>>,
    ) -> SqlResult<()> {
        // With no row the fields are NULL, and the row itself is not.
        let row =
            Datum::Row { columns: columns.clone(), values: values.or_else(|| Some(vec![Value::Null; columns.len()])) };
        if let [only @ Place { field: None, .. }] = targets
            && let Datum::Row { .. } = self.datum(only.variable)
        {
            return self.assign(only, row);
        }
        let fields = row.into_fields().into_iter().chain(std::iter::repeat((Type::Text, Value::Null)));
        targets.iter().zip(fields).try_for_each(|(target, (ty, value))| self.assign(target, Datum::Scalar(ty, value)))
    }

    /// Stores an element of an array of one dimension, which grows to hold it.
    pub fn assign_element(&mut self, target: &Place, subscript: i32, datum: Datum) -> SqlResult<()> {
        let refusal = || SqlError::unsupported("assigning to a part of anything but an array of one dimension");
        let (ty, old) = self.read(target)?;
        let value = self.converted(datum, element_type(ty).ok_or_else(refusal)?)?;
        let old = if old.is_null() { Array::list(Vec::new()) } else { Array::decode(&old)? };
        let had = match old.dimensions[..] {
            [] => Dimension { length: 0, lower: subscript },
            [only] => only,
            _ => return Err(refusal()),
        };
        let lower = had.lower.min(subscript);
        let length = (had.upper().max(subscript.into()) - i64::from(lower) + 1) as usize;
        check_elements(length)?;
        let mut elements = vec![Field::Null; length];
        elements[(had.lower - lower) as usize..][..old.elements.len()].copy_from_slice(&old.elements);
        elements[(subscript - lower) as usize] = Field::from(&value);
        let array = Array { dimensions: vec![Dimension { length: length as i32, lower }], elements }.to_value()?;
        self.assign(target, Datum::Scalar(ty, array))
    }

    /// A datum as a value of the type `to`.
    pub fn converted(&self, datum: Datum, to: Type) -> SqlResult<Value> {
        self.as_value(datum, None).and_then(|(from, value)| convert(value, from, to, &self.context.locale))
    }

    /// A datum as a row, with the columns that are `wanted` if any are. Missing fields are NULL.
    pub fn as_row(&self, datum: Datum, wanted: Option<&Arc<[OutputColumn]>>) -> SqlResult<Datum> {
        let datum = match datum {
            Datum::Scalar(ty, value) if fields_of(ty).is_some() => Datum::of(ty, value)?,
            Datum::Scalar(_, Value::Null) => Variable::record().datum,
            Datum::Scalar(..) => return Err(SqlError::unsupported("making a row of this value")),
            row => row,
        };
        let Some(columns) = wanted.cloned() else { return Ok(datum) };
        let values = (!datum.is_null()).then(|| {
            let fields = datum.into_fields().into_iter().chain(std::iter::repeat((Type::Text, Value::Null)));
            fields.zip(&*columns).map(|((from, value), to)| convert(value, from, to.ty, &self.context.locale)).collect()
        });
        Ok(Datum::Row { values: values.map_or(Ok(None), |it: SqlResult<_>| it.map(Some))?, columns })
    }

    fn account(&mut self, bytes_before: usize, bytes_after: usize) -> SqlResult<()> {
        self.tally.shrink_to(self.tally.bytes().saturating_sub(bytes_before.saturating_sub(bytes_after)));
        charge(&mut self.tally, bytes_after.saturating_sub(bytes_before), self.context)
    }

    fn unassigned(&self, variable: usize) -> SqlError {
        let message = format!("record \"{}\" is not assigned yet", self.names[variable]);
        SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
    }
}

impl Variable {
    fn record() -> Variable {
        let datum = Datum::Row { columns: Arc::default(), values: None };
        Variable { datum, row_type: None, is_record: true, not_null: false }
    }
}

fn position(columns: &[OutputColumn], name: &str) -> Option<usize> {
    columns.iter().position(|column| column.name == name)
}
