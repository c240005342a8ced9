//! The variables of one call.

use std::cell::OnceCell;
use std::sync::Arc;

use freshet_context::Context;
use freshet_context::memory::{Tally, footprint};
use freshet_types::{Declared, SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::composite::{compose, field_texts, field_value, fields_of};
use freshet_value::typing::element_type;

use super::conditions::is_extra_error;
use super::elements::Elements;
use super::tree::Place;
use crate::json_of_fields;
use crate::routines::assignment::assign;
use crate::routines::descriptor::{Descriptor, Member, members_of, record_type};
use crate::routines::domains::Domains;
use crate::routines::fragment::charge;
use crate::routines::variables::absent_field;

/// A shorter array is copied sooner than it is taken apart.
const EXPANDED_BYTES_MIN: usize = 64;

/// What a variable holds, or an expression gives.
#[derive(Clone, PartialEq)]
pub enum Datum {
    Scalar(Descriptor, Value),
    /// `values` is `None` while the whole row is NULL.
    Row {
        /// Its composite type, if that is known already.
        ty: Option<Type>,
        columns: Arc<[Member]>,
        values: Option<Vec<Value>>,
    },
}

struct Variable {
    datum: Datum,
    /// The array that it holds, once a statement has needed only a part of that. `None` within if it cannot be expanded.
    elements: OnceCell<Option<Elements>>,
    /// Whether an element has been stored since. Then `datum` has only the type, and `elements` has the value.
    is_changed: bool,
    /// Whether it takes the columns of each row that it is given.
    is_record: bool,
    not_null: bool,
}

/// All the variables of a call, by their numbers.
pub struct Variables<'a> {
    all: Vec<Variable>,
    names: &'a [String],
    domains: &'a Domains,
    context: &'a Context,
    tally: Tally,
}

impl Datum {
    /// A value of any type. One of a composite type is taken apart.
    pub fn of(of: Descriptor, value: Value) -> SqlResult<Datum> {
        let Some(columns) = members_of(of.ty) else { return Ok(Datum::Scalar(of, value)) };
        let values = match value {
            Value::Text(text) => {
                let fields = field_texts(&text)?.into_iter().zip(&columns);
                Some(fields.map(|(text, it)| field_value(text.as_deref(), it.of.ty)).collect::<SqlResult<_>>()?)
            }
            _ => None,
        };
        Ok(Datum::Row { ty: Some(of.ty), columns: columns.into(), values })
    }

    /// A value whose type is no domain, and has no collation or limit of its own.
    pub fn plain(ty: Type, value: Value) -> Datum {
        Datum::Scalar(Descriptor::plain(ty), value)
    }

    /// The type and value of each field, or of the one value.
    pub fn into_fields(self) -> Vec<(Descriptor, Value)> {
        match self {
            Datum::Scalar(of, value) => vec![(of, value)],
            Datum::Row { columns, values, .. } => {
                let values = values.into_iter().flatten().chain(std::iter::repeat(Value::Null));
                columns.iter().map(|column| column.of.clone()).zip(values).collect()
            }
        }
    }

    /// [`Datum::into_fields`], and then NULL for each that is missing.
    fn into_padded_fields(self) -> impl Iterator<Item = (Descriptor, Value)> {
        self.into_fields().into_iter().chain(std::iter::repeat((Descriptor::plain(Type::Text), Value::Null)))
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
    /// What each variable holds.
    pub fn data(&self) -> SqlResult<Vec<Datum>> {
        (0..self.all.len()).map(|variable| self.datum(variable)).collect()
    }

    /// Each is a record with no value, until it is declared.
    pub fn new(names: &'a [String], domains: &'a Domains, context: &'a Context) -> Variables<'a> {
        Variables {
            all: names.iter().map(|_| Variable::record()).collect(),
            names,
            domains,
            context,
            tally: Tally::default(),
        }
    }

    /// Makes a variable anew, with the type and the value of `datum`. With none it is a record.
    pub fn declare(&mut self, variable: usize, datum: Option<Datum>) -> SqlResult<()> {
        let new =
            datum.map_or_else(Variable::record, |datum| Variable { datum, is_record: false, ..Variable::record() });
        let (before, after) = (self.all[variable].datum.bytes(), new.datum.bytes());
        self.all[variable] = new;
        self.account(before, after)
    }

    /// Makes a variable anew, with a value of any type.
    pub fn declare_as(&mut self, variable: usize, of: Descriptor, value: Value) -> SqlResult<()> {
        self.declare(variable, Some(Datum::of(of, value)?))
    }

    /// Makes a variable anew, as a NULL of the type of `other`.
    pub fn declare_like(&mut self, variable: usize, other: usize) -> SqlResult<()> {
        let Variable { datum, is_record, .. } = &self.all[other];
        let null = match datum {
            Datum::Scalar(of, _) => Datum::Scalar(of.clone(), Value::Null),
            Datum::Row { ty, columns, .. } => Datum::Row { ty: *ty, columns: columns.clone(), values: None },
        };
        self.declare(variable, (!is_record).then_some(null))
    }

    /// Keeps NULL out of a variable from here on.
    pub fn forbid_null(&mut self, variable: usize) {
        self.all[variable].not_null = true;
    }

    /// What a variable holds.
    pub fn datum(&self, variable: usize) -> SqlResult<Datum> {
        match &self.all[variable] {
            Variable { datum: Datum::Scalar(of, _), elements, is_changed: true, .. } => {
                let elements = elements.get().and_then(Option::as_ref).expect("a changed array is expanded");
                Ok(Datum::Scalar(of.clone(), elements.to_value()?))
            }
            Variable { datum, .. } => Ok(datum.clone()),
        }
    }

    /// The type of a variable, unless it holds rows.
    pub fn scalar_type(&self, variable: usize) -> Option<&Descriptor> {
        if let Datum::Scalar(of, _) = &self.all[variable].datum { Some(of) } else { None }
    }

    /// The type and the elements of the array that a place holds, if it is worth expanding.
    pub fn expanded(&self, Place { variable, field }: &Place) -> Option<(&Descriptor, &Elements)> {
        let Variable { datum: Datum::Scalar(of, value), elements, is_changed, .. } = &self.all[*variable] else {
            return None;
        };
        let is_long = *is_changed || matches!(value, Value::Bytes(bytes) if bytes.len() >= EXPANDED_BYTES_MIN);
        if field.is_some() || !is_long || element_type(of.ty).is_none() {
            return None;
        }
        // If that fails, the query is given the whole array, which it may never look at.
        Some((of, elements.get_or_init(|| Elements::of(value, self.context).ok()?).as_ref()?))
    }

    /// What a place holds, as a query's parameter.
    pub fn read(&self, Place { variable, field }: &Place) -> SqlResult<(Descriptor, Value)> {
        match (&self.all[*variable].datum, field) {
            (_, None) => self.as_value(self.datum(*variable)?),
            (Datum::Row { columns, .. }, Some(_)) if columns.is_empty() => Err(self.unassigned(*variable)),
            (Datum::Row { columns, values, .. }, Some(field)) if let Some(at) = position(columns, field) => {
                Ok((columns[at].of.clone(), values.as_ref().map_or(Value::Null, |values| values[at].clone())))
            }
            // The name may be that of a table's column.
            _ => Ok((Descriptor::plain(absent_field()), Value::Null)),
        }
    }

    /// [`Variables::read`], for a query that only makes JSON of the value. A record then needs no
    /// [type](record_type), which matters where `EXECUTE` makes up its fields' names.
    pub fn read_for_json(&self, place: &Place) -> SqlResult<(Descriptor, Value)> {
        let (Datum::Row { ty: None, columns, values }, None) = (&self.all[place.variable].datum, &place.field) else {
            return self.read(place);
        };
        let json = values.as_ref().map(|values| {
            let fields = columns.iter().zip(values).map(|(column, value)| (&*column.name, column.of.ty, value));
            json_of_fields(fields, &self.context.locale)
        });
        Ok((Descriptor::plain(Type::Json), json.transpose()?.map_or(Value::Null, Value::Text)))
    }

    /// A datum as one value.
    pub fn as_value(&self, datum: Datum) -> SqlResult<(Descriptor, Value)> {
        let (ty, columns, values) = match datum {
            Datum::Scalar(of, value) => return Ok((of, value)),
            Datum::Row { ty, columns, values } => (ty, columns, values),
        };
        let value =
            values.map(|values| compose(values.iter().zip(columns.iter().map(|it| it.of.ty)), &self.context.locale));
        Ok((Descriptor::plain(ty.map_or_else(|| record_type(&columns), Ok)?), value.unwrap_or(Ok(Value::Null))?))
    }

    /// Converts `datum` to the type of a place, and stores it there.
    pub fn assign(&mut self, Place { variable, field }: &Place, datum: Datum) -> SqlResult<()> {
        let (target, before) = (&self.all[*variable], self.all[*variable].datum.bytes());
        if target.not_null && field.is_none() && datum.is_null() {
            let message =
                format!("null value cannot be assigned to variable \"{}\" declared NOT NULL", self.names[*variable]);
            return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message).certain());
        }
        self.all[*variable].datum = match (&target.datum, field) {
            (Datum::Scalar(of, _), None) => Datum::Scalar(of.clone(), self.converted(datum, of)?),
            (Datum::Row { .. }, None) if target.is_record => as_row(datum)?,
            (Datum::Row { ty, columns, .. }, None) => {
                Datum::Row { ty: *ty, columns: columns.clone(), values: self.as_fields(as_row(datum)?, columns)? }
            }
            (Datum::Row { columns, .. }, Some(_)) if columns.is_empty() => return Err(self.unassigned(*variable)),
            (Datum::Row { ty, columns, values }, Some(field)) if let Some(at) = position(columns, field) => {
                let mut values = values.clone().unwrap_or_else(|| vec![Value::Null; columns.len()]);
                values[at] = self.converted(datum, &columns[at].of)?;
                Datum::Row { ty: *ty, columns: columns.clone(), values: Some(values) }
            }
            (_, Some(field)) => {
                let message = format!("record \"{}\" has no field \"{field}\"", self.names[*variable]);
                return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message));
            }
        };
        (self.all[*variable].elements, self.all[*variable].is_changed) = (OnceCell::new(), false);
        self.account(before, self.all[*variable].datum.bytes())
    }

    /// Stores a row in one variable that holds rows, or else a field in each of `targets`.
    pub fn assign_row(
        &mut self,
        targets: &[Place],
        columns: &Arc<[Member]>,
        values: Option<Vec<Value>>,
    ) -> SqlResult<()> {
        // With no row the fields are NULL, and the row itself is not. As in `exec_move_row`, a row of a
        // declared type is then emptied with no look at its domains.
        let columns = match (targets, &values) {
            ([Place { variable, field: None }], None)
                if let Variable { datum: Datum::Row { columns, .. }, is_record: false, .. } = &self.all[*variable] =>
            {
                columns
            }
            _ => columns,
        };
        let row = Datum::Row {
            ty: None,
            columns: columns.clone(),
            values: values.or_else(|| Some(vec![Value::Null; columns.len()])),
        };
        if let [only @ Place { field: None, .. }] = targets
            && self.scalar_type(only.variable).is_none()
        {
            return self.assign(only, row);
        }
        self.check_width(&row, targets.len())?;
        let fields = row.into_padded_fields();
        targets.iter().zip(fields).try_for_each(|(target, (ty, value))| self.assign(target, Datum::Scalar(ty, value)))
    }

    /// Stores an element of an array of one dimension, which grows to hold it.
    pub fn assign_element(&mut self, target: &Place, subscript: i32, datum: Datum) -> SqlResult<()> {
        let refusal = || SqlError::unsupported("assigning to a part of anything but an array of one dimension");
        let context = self.context;
        if let Some(of) = self.type_of_changeable(target) {
            let value = self.converted(datum, &Descriptor { ty: element_type(of.ty).ok_or_else(refusal)?, ..of })?;
            return self.change_elements(target.variable, |elements| elements.set(subscript, value, context));
        }
        let (of, old) = self.read(target)?;
        let value = self.converted(datum, &Descriptor::plain(element_type(of.ty).ok_or_else(refusal)?))?;
        let mut elements = Elements::of(&old, context)?.ok_or_else(refusal)?;
        elements.set(subscript, value, context)?;
        self.assign(target, Datum::plain(of.ty, elements.to_value()?))
    }

    /// The type of the array in a place, if its elements can be changed where they are. A domain must check the whole.
    pub fn type_of_changeable(&self, place: &Place) -> Option<Descriptor> {
        self.expanded(place).map(|(of, _)| of).filter(|of| of.facts.declared == Declared::Base).cloned()
    }

    /// Stores the elements of `part` in a [changeable](Variables::type_of_changeable) array, each under its own
    /// subscript. Returns false, and stores nothing, unless `part` has the same type and one dimension.
    pub fn assign_part(&mut self, target: &Place, part: Datum) -> SqlResult<bool> {
        let (of, context) = (self.type_of_changeable(target).expect("the caller has asked"), self.context);
        if !matches!(&part, Datum::Scalar(given, _) if given.ty == of.ty) {
            return Ok(false);
        }
        let Some(part) = Elements::of(&self.converted(part, &of)?, context)? else { return Ok(false) };
        self.change_elements(target.variable, |elements| elements.set_all(part, context)).map(|()| true)
    }

    fn change_elements(
        &mut self,
        variable: usize,
        change: impl FnOnce(&mut Elements) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let Variable { datum, elements, is_changed, .. } = &mut self.all[variable];
        let before = datum.bytes();
        change(elements.get_mut().and_then(Option::as_mut).expect("the array is expanded"))?;
        let Datum::Scalar(_, whole) = datum else { unreachable!("an array is no row") };
        (*whole, *is_changed) = (Value::Null, true);
        self.account(before, 0)
    }

    /// A datum as a value of the type `to`.
    pub fn converted(&self, datum: Datum, to: &Descriptor) -> SqlResult<Value> {
        self.as_value(datum).and_then(|(from, value)| assign(value, &from, to, self.domains, self.context))
    }

    /// The fields of `row` as those of `columns`, unless it is NULL as a whole. Missing fields are NULL.
    fn as_fields(&self, row: Datum, columns: &[Member]) -> SqlResult<Option<Vec<Value>>> {
        let field = |((from, value), to): (_, &Member)| assign(value, &from, &to.of, self.domains, self.context);
        self.check_width(&row, columns.len())?;
        (!row.is_null()).then(|| row.into_padded_fields().zip(columns).map(field).collect()).transpose()
    }

    /// Refuses a row with another number of fields than it has targets, if the source may fail for that.
    fn check_width(&self, row: &Datum, targets: usize) -> SqlResult<()> {
        let differs = matches!(row, Datum::Row { columns, values: Some(_), .. } if columns.len() != targets);
        if differs && is_extra_error("strict_multi_assignment", self.context) {
            return Err(SqlError::unsupported("a row of another width than its target, under plpgsql.extra_errors,"));
        }
        Ok(())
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
        let datum = Datum::Row { ty: None, columns: Arc::default(), values: None };
        Variable { datum, elements: OnceCell::new(), is_changed: false, is_record: true, not_null: false }
    }
}

/// A datum as a row.
pub fn as_row(datum: Datum) -> SqlResult<Datum> {
    match datum {
        Datum::Scalar(of, value) if fields_of(of.ty).is_some() => Datum::of(of, value),
        Datum::Scalar(_, Value::Null) => Ok(Variable::record().datum),
        Datum::Scalar(..) => Err(SqlError::unsupported("making a row of this value")),
        row => Ok(row),
    }
}

fn position(columns: &[Member], name: &str) -> Option<usize> {
    columns.iter().position(|column| column.name == name)
}
