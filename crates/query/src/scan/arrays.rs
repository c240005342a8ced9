//! Turns the [`Values`] of a column into an Arrow array: without a copy if it can, and a value at a time if they are mixed.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, FixedSizeBinaryArray, Float64Array, Int64Array, StringArray,
    new_null_array,
};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::DataType;
use freshet_types::cell::Kind;
use freshet_types::columnar::{Strings, Values};
use freshet_types::row::{Field, tag};
use freshet_types::wire::Cursor;
use freshet_types::{Column, Malformed, SqlResult, Type};

use crate::columns::{Builder, data_type};
use crate::error::Explained;
use crate::numerics::Narrow;

/// Text no longer than this is copied as a block of this size, which takes no call and no branch.
const BLOCK_BYTES: usize = 32;

pub enum Read {
    Plain(ArrayRef),
    /// Each row has the index of its value among the entries, one of which may be NULL.
    Coded {
        entries: ArrayRef,
        codes: Vec<i64>,
    },
}

impl Read {
    pub fn new(mut values: Values, column: &Column) -> SqlResult<Read> {
        if values.kind == Kind::NULL && values.kinds.is_empty() {
            return Ok(Read::Plain(new_null_array(&data_type(column.ty), values.rows)));
        }
        let Some((kind, nulls)) = only_kind(&values) else { return one_by_one(&values, column) };
        Ok(Read::Plain(match (data_type(column.ty), kind.tag()) {
            (DataType::Int64, tag::INT | tag::DATE | tag::TIMESTAMP) => {
                Arc::new(Int64Array::new(values.numbers.into(), nulls))
            }
            (DataType::Float64, tag::FLOAT) => {
                let floats = Vec::from_iter(values.numbers.into_iter().map(|bits| f64::from_bits(bits as u64)));
                Arc::new(Float64Array::new(floats.into(), nulls))
            }
            (_, tag::NUMERIC) if matches!(column.ty, Type::Numeric(_)) => {
                Narrow { digits: values.numbers, scale: kind.scale(), nulls }.into_array()
            }
            (DataType::Boolean, tag::TRUE) => {
                let is_true = |row| values.kinds.get(row).unwrap_or(&values.kind).tag() == tag::TRUE;
                Arc::new(BooleanArray::new(BooleanBuffer::collect_bool(values.rows, is_true), nulls))
            }
            (DataType::Utf8, tag::TEXT) => {
                let Some(mut codes) = values.codes else { return Ok(Read::Plain(texts(values.strings, nulls)?)) };
                let count = values.strings.count();
                let null_entry = nulls.map(|nulls| {
                    (!nulls.inner()).set_indices().for_each(|row| codes[row] = count as i64);
                    values.strings.push(&[]);
                    NullBuffer::from_iter((0..=count).map(|entry| entry < count))
                });
                return Ok(Read::Coded { entries: texts(values.strings, null_entry)?, codes });
            }
            (DataType::Binary, tag::BYTES) if values.codes.is_none() => {
                let Strings { offsets, bytes } = values.strings;
                Arc::new(BinaryArray::new(OffsetBuffer::new(offsets.into()), bytes.into(), nulls))
            }
            (DataType::FixedSizeBinary(_), tag::UUID | tag::INTERVAL) => fixed_size(values, nulls),
            _ => return one_by_one(&values, column),
        }))
    }

    pub fn into_array(self) -> SqlResult<ArrayRef> {
        let (entries, codes) = match self {
            Read::Plain(array) => return Ok(array),
            Read::Coded { entries, codes } => (entries, codes),
        };
        let block = |text: Option<&str>| {
            let (text, mut block) = (text.unwrap_or_default().as_bytes(), [0; BLOCK_BYTES]);
            block.get_mut(..text.len())?.copy_from_slice(text);
            Some((block, text.len()))
        };
        let blocks = (codes.len() > entries.len()).then(|| entries.as_string::<i32>().iter().map(block).collect());
        let Some(blocks): Option<Vec<_>> = blocks.flatten() else {
            return take(&entries, &Int64Array::from(codes), None).map_err(Into::into).explained();
        };
        let longest = blocks.iter().map(|(_, length)| *length).max().unwrap_or(0);
        let (mut bytes, mut end) = (vec![0; codes.len() * longest + BLOCK_BYTES], 0);
        let mut offsets = vec![0; codes.len() + 1];
        for (&code, offset) in codes.iter().zip(&mut offsets[1..]) {
            let (block, length) = &blocks[code as usize];
            bytes[end..][..BLOCK_BYTES].copy_from_slice(block);
            end += length;
            *offset = end as i32;
        }
        bytes.truncate(end);
        let is_valid = |row: usize| (codes[row] as usize) < entries.len() - 1;
        let nulls = entries.nulls().map(|_| BooleanBuffer::collect_bool(codes.len(), is_valid).into());
        texts(Strings { offsets, bytes }, nulls)
    }
}

/// The kind of all the values that are not NULL, with false counted as true.
fn only_kind(values: &Values) -> Option<(Kind, Option<NullBuffer>)> {
    let alike = |kind: Kind| if kind.tag() == tag::FALSE { Kind(tag::TRUE.into()) } else { kind };
    let kinds = &values.kinds[..];
    if kinds.is_empty() {
        return Some((alike(values.kind), None));
    }
    let first = alike(*kinds.iter().find(|kind| **kind != Kind::NULL)?);
    let is_only = kinds.iter().fold(true, |is_only, &kind| is_only & ((alike(kind) == first) | (kind == Kind::NULL)));
    let nulls = NullBuffer::new(BooleanBuffer::collect_bool(kinds.len(), |row| kinds[row] != Kind::NULL));
    is_only.then_some((first, Some(nulls).filter(|nulls| nulls.null_count() > 0)))
}

fn texts(Strings { offsets, mut bytes }: Strings, nulls: Option<NullBuffer>) -> SqlResult<ArrayRef> {
    // Operators that keep a batch are charged for its capacity.
    bytes.shrink_to_fit();
    let texts = StringArray::try_new(OffsetBuffer::new(offsets.into()), bytes.into(), nulls);
    Ok(Arc::new(texts.map_err(|_| Malformed("text is not UTF-8"))?))
}

/// UUIDs or intervals.
fn fixed_size(values: Values, nulls: Option<NullBuffer>) -> ArrayRef {
    const BYTES: usize = 16;
    let mut bytes = match &values.codes {
        None if nulls.is_none() => values.strings.bytes,
        codes => {
            let string = |row: usize| values.strings.get(codes.as_ref().map_or(row, |codes| codes[row] as usize));
            let is_valid = |row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
            let value =
                |row| is_valid(row).then(|| <[u8; BYTES]>::try_from(string(row)).ok()).flatten().unwrap_or_default();
            Vec::from_iter((0..values.rows).map(value)).into_flattened()
        }
    };
    bytes.shrink_to_fit();
    Arc::new(FixedSizeBinaryArray::new(BYTES as i32, bytes.into(), nulls))
}

fn one_by_one(values: &Values, column: &Column) -> SqlResult<Read> {
    let (mut builder, mut bytes) = (Builder::new(column.ty, values.rows), Vec::new());
    for cell in (0..values.rows).map(|row| values.cell(row)) {
        bytes.clear();
        cell.put(&mut bytes);
        let is_missing = cell.kind == Kind::ABSENT;
        builder.push(if is_missing { Field::from(&column.missing) } else { Field::decode(&mut Cursor(&bytes))? })?;
    }
    let mut array = builder.finish();
    array.shrink_to_fit();
    Ok(Read::Plain(array))
}
