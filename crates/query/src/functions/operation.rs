//! One node of a scalar expression as a DataFusion function. The evaluator that writes use computes
//! it row by row, so a report and an UPDATE cannot disagree about what an expression means.

use std::fmt;
use std::hash::{Hash, Hasher};

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};
use freshet_sql::scalar;
use freshet_sql::statement::Context;
use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::row::Field;
use freshet_types::{SqlResult, Type, Value};

use crate::columns::{self, Builder, Reader, data_type};
use crate::error::{external, out_of_memory};

/// A literal is copied for each row of a batch where no bound sees it, so long ones are not made.
const FOLDED_BYTES_MAX: usize = 4096;

/// `repeat` can make any batch large, and the memory pool does not see one that is being built.
/// A query's partitions share this, though each may make a batch as large as a row.
const RESULT_BYTES_MAX: usize = 128 << 20;

pub struct Operation {
    name: String,
    /// Its operands are the columns of a row of `inputs`.
    node: scalar::Expr,
    inputs: Vec<Type>,
    returns: Type,
    context: Context,
    signature: Signature,
    /// Equal for equal operations, which is how GROUP BY recognises its expressions.
    identity: String,
}

impl Operation {
    pub fn new(name: String, node: scalar::Expr, inputs: Vec<Type>, returns: Type, context: &Context) -> Operation {
        let volatility = match &node {
            scalar::Expr::Call(function, _) if function.volatility == scalar::Volatility::Volatile => {
                Volatility::Volatile
            }
            _ => Volatility::Immutable,
        };
        let types: Vec<_> = inputs.iter().copied().map(data_type).collect();
        let identity = format!("{node:?}");
        let signature =
            if types.is_empty() { Signature::nullary(volatility) } else { Signature::exact(types, volatility) };
        Operation { name, node, inputs, returns, context: context.clone(), signature, identity }
    }

    /// A call that fails on constants is left for later, since its branch may never be taken.
    pub fn call(self, operands: Vec<Expr>) -> Expr {
        self.fold(&operands).map_or_else(|| ScalarUDF::from(self).call(operands), lit)
    }

    fn fold(&self, operands: &[Expr]) -> Option<ScalarValue> {
        let constant = |(operand, ty): (&Expr, &Type)| columns::value(operand.as_literal()?, *ty).ok();
        let values: Vec<_> = operands.iter().zip(&self.inputs).map(constant).collect::<Option<_>>()?;
        if self.signature.volatility == Volatility::Volatile {
            return None;
        }
        let value = self.evaluate(&values.iter().map(Field::from).collect::<Vec<_>>()).ok()?;
        columns::scalar(&value, self.returns).ok().filter(|folded| folded.size() <= FOLDED_BYTES_MAX)
    }

    #[inline(always)]
    fn evaluate(&self, row: &[Field<'_>]) -> SqlResult<Value> {
        // Reports are full of these, and they need no copies of their operands.
        if let (scalar::Expr::Arithmetic { operator, ty: Type::Numeric(_), .. }, &[left, right]) = (&self.node, row) {
            let has_null = matches!(left, Field::Null) || matches!(right, Field::Null);
            return if has_null { Ok(Value::Null) } else { operator.on_numerics(left, right) };
        }
        self.node.value(&scalar::Scope { row, parameters: &[], sets: &[], context: &self.context })
    }
}

impl ScalarUDFImpl for Operation {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(data_type(self.returns))
    }

    fn should_evaluate_const(&self, _: &[&ScalarValue]) -> bool {
        matches!(self.returns, Type::Numeric(_))
            || !matches!(data_type(self.returns), DataType::Utf8 | DataType::Binary)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_typed(&call)?;
        // A constant is read from the same row every time.
        let stride = |operand: &ColumnarValue| usize::from(matches!(operand, ColumnarValue::Array(_)));
        let arrays = call.args.iter().map(|operand| operand.to_array(1)).collect::<Result<Vec<_>>>()?;
        let readers = arrays.iter().zip(&self.inputs).map(|(array, ty)| Reader::new(array, *ty));
        let readers: Vec<_> = readers.zip(call.args.iter().map(stride)).collect();
        let (mut results, mut bytes) = (Builder::new(self.returns, call.number_rows), 0);
        let bytes_max = (RESULT_BYTES_MAX / call.config_options.execution.target_partitions).max(ROW_BYTES_MAX);
        let mut fields = vec![Field::Null; readers.len()];
        for row in 0..call.number_rows {
            fields.iter_mut().zip(&readers).for_each(|(field, (reader, stride))| *field = reader.field(row * stride));
            bytes += results.push((&self.evaluate(&fields).map_err(external)?).into()).map_err(external)?;
            if bytes > bytes_max {
                return Err(external(out_of_memory().with_hint(format!("Make the results of {} shorter.", self.name))));
            }
        }
        Ok(results.finish().into())
    }
}

/// The optimiser tries conditions on NULLs that have no type, to see whether they can pass. It takes an
/// error for "maybe".
pub fn check_typed(call: &ScalarFunctionArgs) -> Result<()> {
    match call.args.iter().any(|operand| operand.data_type().is_null()) {
        true => internal_err!("an operand has no type"),
        false => Ok(()),
    }
}

impl fmt::Debug for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.identity)
    }
}

impl PartialEq for Operation {
    fn eq(&self, other: &Operation) -> bool {
        self.identity == other.identity && self.signature == other.signature
    }
}

impl Eq for Operation {}

impl Hash for Operation {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.identity.hash(state);
    }
}
