//! The accumulator of an aggregate that needs all of a group's rows at once.
//!
//! It keeps its arguments as the arrays that they came in, and each row's group. At the end one counting sort brings the
//! rows of each group together, in the order in which they came. So a group costs nothing beyond its rows.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, ListArray, UInt32Array, new_empty_array};
use datafusion::arrow::buffer::{BooleanBuffer, OffsetBuffer};
use datafusion::arrow::compute::{concat, take};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};

use super::one_group::passes;
use crate::error::{external, out_of_memory};

/// Arrow's offsets have 32 bits.
const BYTES_MAX: usize = i32::MAX as usize;
/// For each row: its group, and its place and key in the sorts at the end.
const ROW_BYTES: usize = 24;

/// What an aggregate makes of its rows.
pub trait Finish: Send + 'static {
    /// The rows that can matter to the result, if not all do.
    fn wanted(&self, _arguments: &[ArrayRef]) -> Option<BooleanBuffer> {
        None
    }

    /// A result for each group. `groups` says where the rows of each begin and end.
    fn finish(&self, arguments: &[ArrayRef], groups: &OffsetBuffer<i32>) -> Result<ArrayRef>;
}

/// A group's state is a list for each argument.
pub fn state_fields(call: &StateFieldsArgs) -> Vec<FieldRef> {
    let list = |(index, field): (usize, &FieldRef)| {
        Arc::new(Field::new_list(format!("{}[{index}]", call.name), element(field.data_type()), true))
    };
    call.input_fields.iter().enumerate().map(list).collect()
}

fn element(ty: &DataType) -> FieldRef {
    Arc::new(Field::new_list_field(ty.clone(), true))
}

fn lists(columns: Vec<ArrayRef>, groups: &OffsetBuffer<i32>) -> Vec<ArrayRef> {
    let list = |values: ArrayRef| ListArray::new(element(values.data_type()), groups.clone(), values, None);
    columns.into_iter().map(|values| Arc::new(list(values)) as _).collect()
}

/// The accumulator for `call`.
pub fn gathered(call: &AccumulatorArgs, finish: impl Finish) -> Box<dyn GroupsAccumulator> {
    let columns = call.expr_fields.iter().map(|field| vec![new_empty_array(field.data_type())]).collect();
    Box::new(Gathered { finish, columns, groups: Vec::new(), group_count: 0, array_bytes: 0 })
}

struct Gathered<F> {
    finish: F,
    /// For each argument, one array or more.
    columns: Vec<Vec<ArrayRef>>,
    groups: Vec<u32>,
    group_count: usize,
    array_bytes: usize,
}

impl<F: Finish> Gathered<F> {
    fn wanted_rows(&self, arguments: &[ArrayRef], filter: Option<&BooleanArray>) -> UInt32Array {
        let mut rows = match self.finish.wanted(arguments) {
            Some(wanted) => Vec::from_iter(wanted.set_indices_u32()),
            None => Vec::from_iter(0..arguments[0].len() as u32),
        };
        rows.retain(|&row| passes(filter, row as usize));
        rows.into()
    }

    /// Keeps a copy of these rows, since the arrays may be slices of far larger ones.
    fn keep<'a>(&mut self, arguments: impl IntoIterator<Item = &'a ArrayRef>, rows: &UInt32Array) -> Result<()> {
        for (column, argument) in self.columns.iter_mut().zip(arguments).filter(|_| !rows.is_empty()) {
            let kept = take(argument, rows, None)?;
            self.array_bytes += kept.get_array_memory_size();
            column.push(kept);
        }
        if self.array_bytes > BYTES_MAX { Err(external(out_of_memory())) } else { Ok(()) }
    }

    /// Takes out the rows of the groups that `emit` names.
    fn take_groups(&mut self, emit: EmitTo) -> Result<(Vec<ArrayRef>, OffsetBuffer<i32>)> {
        let count = if let EmitTo::First(count) = emit { count } else { self.group_count };
        let (groups, mut lengths) = (std::mem::take(&mut self.groups), vec![0; count]);
        groups.iter().for_each(|&group| lengths.get_mut(group as usize).into_iter().for_each(|rows| *rows += 1));
        let offsets = OffsetBuffer::<i32>::from_lengths(lengths);
        let (mut next, mut given, mut left) = (offsets[..count].to_vec(), vec![0; offsets[count] as usize], Vec::new());
        for (group, row) in groups.into_iter().zip(0_u32..) {
            if let Some(place) = next.get_mut(group as usize) {
                given[*place as usize] = row;
                *place += 1;
            } else {
                left.push(row);
                self.groups.push(group - count as u32);
            }
        }
        let whole = |column: &mut Vec<ArrayRef>| {
            let whole = concat(&Vec::from_iter(column.iter().map(AsRef::as_ref)));
            column.truncate(1);
            whole
        };
        let columns = self.columns.iter_mut().map(whole).collect::<Result<Vec<_>, _>>()?;
        (self.array_bytes, self.group_count) = (0, self.group_count - count);
        self.keep(&columns, &left.into())?;
        let given = UInt32Array::from(given);
        Ok((columns.into_iter().map(|column| take(&column, &given, None)).collect::<Result<_, _>>()?, offsets))
    }
}

impl<F: Finish> GroupsAccumulator for Gathered<F> {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        let rows = self.wanted_rows(arguments, filter);
        self.group_count = group_count;
        self.groups.extend(rows.values().iter().map(|&row| groups[row as usize] as u32));
        self.keep(arguments, &rows)
    }

    fn merge_batch(&mut self, state: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.group_count = group_count;
        for (&group, rows) in groups.iter().zip(state[0].as_list::<i32>().offsets().lengths()) {
            self.groups.extend(std::iter::repeat_n(group as u32, rows));
        }
        let elements = |lists: &ListArray| {
            let (start, end) = (lists.offsets()[0] as usize, lists.offsets()[lists.len()] as usize);
            lists.values().slice(start, end - start)
        };
        let arguments = Vec::from_iter(state.iter().map(|lists| elements(lists.as_list())));
        self.keep(&arguments, &UInt32Array::from_iter_values(0..arguments[0].len() as u32))
    }

    fn convert_to_state(&self, arguments: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (rows, mut lengths) = (self.wanted_rows(arguments, filter), vec![0; arguments[0].len()]);
        rows.values().iter().for_each(|&row| lengths[row as usize] = 1);
        let columns = arguments.iter().map(|argument| take(argument, &rows, None)).collect::<Result<_, _>>()?;
        Ok(lists(columns, &OffsetBuffer::from_lengths(lengths)))
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let (columns, groups) = self.take_groups(emit)?;
        self.finish.finish(&columns, &groups)
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        self.take_groups(emit).map(|(columns, groups)| lists(columns, &groups))
    }

    fn size(&self) -> usize {
        self.array_bytes + self.groups.len() * ROW_BYTES
    }
}
