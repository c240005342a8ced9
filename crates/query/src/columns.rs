//! How SQL values are held in Arrow arrays.
//!
//! An array's type says only how its values are stored; the binder knows what they mean. Integers,
//! dates, times and enums are all `Int64`, so widening is free. [Numerics](super::numerics) are bytes.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BinaryBuilder, BooleanArray, BooleanBuilder, FixedSizeBinaryArray,
    FixedSizeBinaryBuilder, Float64Array, Float64Builder, Int64Array, Int64Builder, RecordBatch, RecordBatchOptions,
    StringArray, StringBuilder,
};
use datafusion::arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::arrow::error::ArrowError;
use datafusion::common::ScalarValue;
use freshet_types::row::Field;
use freshet_types::{Interval, Malformed, SqlResult, Table, Type, Value};

use super::error::Explained;
use super::numerics::{BIG, NARROW_BYTES, pack, unpack};

/// Of a uuid, and of an interval.
const FIXED_BYTES: i32 = 16;
const MISMATCH: Malformed = Malformed("a value does not have its column's type");

pub fn data_type(ty: Type) -> DataType {
    match ty {
        Type::Bool => DataType::Boolean,
        Type::Int2
        | Type::Int4
        | Type::Int8
        | Type::Date
        | Type::Timestamp
        | Type::TimestampTz
        | Type::Time
        | Type::Oid(_)
        | Type::Enum(_) => DataType::Int64,
        Type::Float4 | Type::Float8 => DataType::Float64,
        Type::Text
        | Type::Varchar(_)
        | Type::Char(_)
        | Type::Json
        | Type::Jsonb
        | Type::Citext(_)
        | Type::Opaque(_) => DataType::Utf8,
        Type::Numeric(_) | Type::Bytea | Type::Inet | Type::Cidr | Type::Array(_) => DataType::Binary,
        Type::Uuid | Type::Interval => DataType::FixedSizeBinary(FIXED_BYTES),
    }
}

/// The same columns, under other names or with another word on whether they may be NULL.
pub fn under_schema(batch: RecordBatch, schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
    let (_, columns, rows) = batch.into_parts();
    RecordBatch::try_new_with_options(schema.clone(), columns, &RecordBatchOptions::new().with_row_count(Some(rows)))
}

/// The schema of `rows`, for those and others like them. The arms of a union need not agree on which columns may be NULL.
pub fn all_nullable(rows: &RecordBatch) -> SchemaRef {
    let fields = rows.schema_ref().fields().iter().map(|field| field.as_ref().clone().with_nullable(true));
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

/// The makings of a batch.
pub struct Decoded {
    pub rows: usize,
    pub bytes: usize,
    pub arrays: Vec<ArrayRef>,
}

pub enum Builder {
    Bool(BooleanBuilder),
    Int(Int64Builder),
    Float(Float64Builder),
    Text(StringBuilder),
    Bytes(BinaryBuilder),
    Fixed(FixedSizeBinaryBuilder),
}

impl Builder {
    pub fn new(ty: Type, rows: usize) -> Builder {
        match data_type(ty) {
            DataType::Boolean => Builder::Bool(BooleanBuilder::with_capacity(rows)),
            DataType::Int64 => Builder::Int(Int64Builder::with_capacity(rows)),
            DataType::Float64 => Builder::Float(Float64Builder::with_capacity(rows)),
            DataType::Utf8 => Builder::Text(StringBuilder::with_capacity(rows, rows)),
            DataType::FixedSizeBinary(width) => Builder::Fixed(FixedSizeBinaryBuilder::with_capacity(rows, width)),
            _ if matches!(ty, Type::Numeric(_)) => {
                Builder::Bytes(BinaryBuilder::with_capacity(rows, rows * NARROW_BYTES))
            }
            _ => Builder::Bytes(BinaryBuilder::with_capacity(rows, rows)),
        }
    }

    /// Returns about how many bytes the array has grown by.
    #[inline(always)]
    pub fn push(&mut self, field: Field<'_>) -> Result<usize, Malformed> {
        match (self, field) {
            (Builder::Int(array), Field::Int(value) | Field::Timestamp(value)) => array.append_value(value),
            (Builder::Int(array), Field::Date(days)) => array.append_value(days.into()),
            (Builder::Bool(array), Field::Bool(value)) => array.append_value(value),
            (Builder::Float(array), Field::Float(value)) => array.append_value(value),
            (Builder::Bytes(array), Field::Numeric(number)) => pack(number, array),
            (Builder::Bytes(array), Field::BigNumeric(text)) => {
                array.append_value([&[BIG], text].concat());
                return Ok(size_of::<i32>() + text.len());
            }
            (Builder::Fixed(array), Field::Interval(it)) => array.append_value(it.to_bytes()).map_err(|_| MISMATCH)?,
            (Builder::Fixed(array), Field::Uuid(uuid)) => array.append_value(uuid).map_err(|_| MISMATCH)?,
            (Builder::Text(array), Field::Text(text)) => {
                array.append_value(str::from_utf8(text).map_err(|_| Malformed("text is not UTF-8"))?);
                return Ok(size_of::<i32>() + text.len());
            }
            (Builder::Bytes(array), Field::Bytes(bytes)) => {
                array.append_value(bytes);
                return Ok(size_of::<i32>() + bytes.len());
            }
            (Builder::Bool(array), Field::Null) => array.append_null(),
            (Builder::Int(array), Field::Null) => array.append_null(),
            (Builder::Float(array), Field::Null) => array.append_null(),
            (Builder::Text(array), Field::Null) => array.append_null(),
            (Builder::Bytes(array), Field::Null) => array.append_null(),
            (Builder::Fixed(array), Field::Null) => array.append_null(),
            _ => return Err(MISMATCH),
        }
        Ok(size_of::<i64>())
    }

    pub fn finish(self) -> ArrayRef {
        match self {
            Builder::Bool(mut array) => Arc::new(array.finish()),
            Builder::Int(mut array) => Arc::new(array.finish()),
            Builder::Float(mut array) => Arc::new(array.finish()),
            Builder::Text(mut array) => Arc::new(array.finish()),
            Builder::Bytes(mut array) => Arc::new(array.finish()),
            Builder::Fixed(mut array) => Arc::new(array.finish()),
        }
    }
}

/// An array whose type has been looked at once, rather than for each row.
#[derive(Clone, Copy)]
pub enum Reader<'a> {
    Bool(&'a BooleanArray),
    Int(&'a Int64Array),
    Date(&'a Int64Array),
    Timestamp(&'a Int64Array),
    Float(&'a Float64Array),
    Numeric(&'a BinaryArray),
    Interval(&'a FixedSizeBinaryArray),
    Text(&'a StringArray),
    Bytes(&'a BinaryArray),
    Uuid(&'a FixedSizeBinaryArray),
}

impl<'a> Reader<'a> {
    /// The array must have the [`data_type`] of `ty`.
    pub fn new(array: &'a dyn Array, ty: Type) -> Reader<'a> {
        match ty {
            Type::Bool => Reader::Bool(array.as_boolean()),
            Type::Int2 | Type::Int4 | Type::Int8 | Type::Time | Type::Oid(_) | Type::Enum(_) => {
                Reader::Int(array.as_primitive())
            }
            Type::Date => Reader::Date(array.as_primitive()),
            Type::Timestamp | Type::TimestampTz => Reader::Timestamp(array.as_primitive()),
            Type::Float4 | Type::Float8 => Reader::Float(array.as_primitive()),
            Type::Numeric(_) => Reader::Numeric(array.as_binary()),
            Type::Interval => Reader::Interval(array.as_fixed_size_binary()),
            Type::Text
            | Type::Varchar(_)
            | Type::Char(_)
            | Type::Json
            | Type::Jsonb
            | Type::Citext(_)
            | Type::Opaque(_) => Reader::Text(array.as_string()),
            Type::Bytea | Type::Inet | Type::Cidr | Type::Array(_) => Reader::Bytes(array.as_binary()),
            Type::Uuid => Reader::Uuid(array.as_fixed_size_binary()),
        }
    }

    #[inline(always)]
    pub fn field(self, row: usize) -> Field<'a> {
        match self {
            Reader::Bool(array) if array.is_valid(row) => Field::Bool(array.value(row)),
            Reader::Int(array) if array.is_valid(row) => Field::Int(array.value(row)),
            Reader::Date(array) if array.is_valid(row) => Field::Date(array.value(row) as i32),
            Reader::Timestamp(array) if array.is_valid(row) => Field::Timestamp(array.value(row)),
            Reader::Float(array) if array.is_valid(row) => Field::Float(array.value(row)),
            Reader::Numeric(array) if array.is_valid(row) => unpack(array.value(row)),
            Reader::Interval(array) if array.is_valid(row) => {
                Field::Interval(Interval::from_bytes(array.value(row).try_into().expect("the array's width")))
            }
            Reader::Text(array) if array.is_valid(row) => Field::Text(array.value(row).as_bytes()),
            Reader::Bytes(array) if array.is_valid(row) => Field::Bytes(array.value(row)),
            Reader::Uuid(array) if array.is_valid(row) => {
                Field::Uuid(array.value(row).try_into().expect("the array's width"))
            }
            _ => Field::Null,
        }
    }
}

/// The scalar must have the [`data_type`] of `ty`.
pub fn value(scalar: &ScalarValue, ty: Type) -> SqlResult<Value> {
    Ok(Reader::new(&scalar.to_array().explained()?, ty).field(0).to_value()?)
}

pub fn scalar(value: &Value, ty: Type) -> SqlResult<ScalarValue> {
    let mut builder = Builder::new(ty, 1);
    builder.push(value.into())?;
    ScalarValue::try_from_array(&builder.finish(), 0).explained()
}

/// How many values lie before a column's in a stored row, counting those of columns that have been dropped.
pub fn stored_place(table: &Table, index: usize) -> usize {
    index + table.columns[..=index].iter().map(|it| it.gap as usize).sum::<usize>()
}
