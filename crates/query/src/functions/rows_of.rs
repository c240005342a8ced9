//! An array as Arrow's list, which DataFusion can unnest, and the places in such lists.

use std::sync::Arc;

use datafusion::arrow::array::{Array as _, AsArray, Int64Array, ListArray};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use freshet_types::{Type, row};
use freshet_value::array::Array;

use super::operation::check_typed;
use crate::columns::{Builder, data_type};
use crate::error::external;

/// A NULL has no rows.
pub fn rows_of(array: Expr, element: Type) -> Expr {
    ScalarUDF::from(List::RowsOf(element, Signature::any(1, Volatility::Immutable))).call(vec![array])
}

/// From 1 to the length of the longest.
pub fn places_in(lists: Vec<Expr>) -> Expr {
    ScalarUDF::from(List::PlacesIn(Signature::variadic_any(Volatility::Immutable))).call(lists)
}

#[derive(Debug, PartialEq, Eq, Hash)]
enum List {
    RowsOf(Type, Signature),
    PlacesIn(Signature),
}

impl ScalarUDFImpl for List {
    fn name(&self) -> &str {
        if let List::RowsOf(..) = self { "rows_of" } else { "places_in" }
    }

    fn signature(&self) -> &Signature {
        let (List::RowsOf(_, signature) | List::PlacesIn(signature)) = self;
        signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::new_list(if let List::RowsOf(ty, _) = self { data_type(*ty) } else { DataType::Int64 }, true))
    }

    fn should_evaluate_const(&self, _: &[&datafusion::common::ScalarValue]) -> bool {
        false
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_typed(&call)?;
        let operands = call.args.iter().map(|it| it.to_array(call.number_rows)).collect::<Result<Vec<_>>>()?;
        let mut lengths = Vec::new();
        let values = match self {
            List::RowsOf(ty, _) => {
                let mut values = Builder::new(*ty, call.number_rows);
                for stored in operands[0].as_binary::<i32>() {
                    let array = stored.map(|stored| Array::decode(row::Field::Bytes(stored))).transpose();
                    let elements = array.map_err(external)?.map_or(Vec::new(), |array| array.elements);
                    lengths.push(elements.len());
                    elements.into_iter().try_for_each(|element| values.push(element).map(drop)).map_err(external)?;
                }
                values.finish()
            }
            List::PlacesIn(_) => {
                let longest = |row| operands.iter().map(|list| list.as_list::<i32>().value_length(row)).max();
                lengths.extend((0..call.number_rows).map(|row| longest(row).unwrap_or(0) as usize));
                Arc::new(Int64Array::from_iter_values(
                    lengths.iter().flat_map(|&length| 1..=length as i64).collect::<Vec<_>>(),
                ))
            }
        };
        let field = Arc::new(Field::new_list_field(values.data_type().clone(), true));
        Ok(ColumnarValue::Array(Arc::new(ListArray::try_new(
            field,
            OffsetBuffer::from_lengths(lengths),
            values,
            None,
        )?)))
    }
}
