//! One node of a scalar expression as a DataFusion function. The evaluator that writes use computes
//! it row by row, so a report and an UPDATE cannot disagree about what an expression means. A [kernel](crate::kernels)
//! stands in for it where one is sure of the same results.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use freshet_sql::scalar;
use freshet_sql::statement::Context;
use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::row::Field;
use freshet_types::{Numeric, SqlResult, Type, Value};
use freshet_value::arithmetic::Arithmetic::{Divide, Modulo};
use freshet_value::typing::is_integer;

use crate::collator::Collator;
use crate::columns::{self, Builder, Reader, data_type};
use crate::error::{external, out_of_memory};
use crate::kernels;
use crate::kernels::days::Days;
use crate::kernels::repeats::Repeats;

/// The name in a plan of a [subquery that runs for each row](super::per_row).
pub const PER_ROW: &str = "subquery per row";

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
    days: Days,
    repeats: Repeats,
}

impl Operation {
    pub fn new(name: String, node: scalar::Expr, inputs: Vec<Type>, returns: Type, context: &Context) -> Operation {
        let volatility = if node.is_volatile_call() { Volatility::Volatile } else { Volatility::Immutable };
        let types: Vec<_> = inputs.iter().copied().map(data_type).collect();
        let identity = format!("{node:?}");
        let signature =
            if types.is_empty() { Signature::nullary(volatility) } else { Signature::exact(types, volatility) };
        let (days, repeats) = Default::default();
        Operation { name, node, inputs, returns, context: context.clone(), signature, identity, days, repeats }
    }

    /// A call that fails on constants is left for later, since its branch may never be taken.
    pub fn call(self, operands: Vec<Expr>) -> Expr {
        self.fold(&operands).map_or_else(|| ScalarUDF::from(self).call(operands), lit)
    }

    /// False only if no operands make it fail, but for a result that is too large to hold.
    pub fn can_fail(&self, operands: &[Expr]) -> bool {
        use scalar::Expr::*;
        match &self.node {
            Coalesce(_) | NullIf(_) | Extreme { .. } | Concat(_) | Md5(_) | Output(..) => false,
            Cast { from, to, .. } => !(*to == Type::Text || is_integer(*from) && *to == Type::Numeric(None)),
            Arithmetic { operator: Divide | Modulo, ty, .. } => {
                let divisor = operands[1].as_literal().and_then(|it| columns::value(it, *ty).ok());
                !matches!(divisor, Some(Value::Int(1..) | Value::Numeric(Numeric { digits: 1.., .. })))
            }
            Arithmetic { ty, .. } => !matches!(ty, Type::Numeric(_)),
            _ => true,
        }
    }

    /// The node over the operands that `operand` gives by their places and types, and its own type. `None` for a kind of node
    /// that indexes seldom have.
    pub fn over(&self, operand: impl Fn(usize, Type) -> Option<scalar::Expr>) -> Option<(scalar::Expr, Type)> {
        use scalar::Expr::*;
        let mut operands =
            self.inputs.iter().enumerate().map(|(index, &ty)| operand(index, ty)).collect::<Option<Vec<_>>>()?;
        let mut node = self.node.clone();
        match &mut node {
            Call(_, own) | Generic(_, own) | Polymorphic(_, own) | Coalesce(own) | Concat(own) => *own = operands,
            Cast { value, .. } | Md5(value) => **value = operands.pop()?,
            _ => return None,
        }
        Some((node, self.returns))
    }

    /// Whether the call changes a session, or is of a function whose body names one that does.
    pub fn acts(&self) -> bool {
        const SIGNALS: [&str; 2] = ["pg_cancel_backend", "pg_terminate_backend"];
        match &self.node {
            scalar::Expr::Call(function, _) => function.name == "set_config" || SIGNALS.contains(&function.name),
            scalar::Expr::Routine(call, _) => {
                call.is_volatile && SIGNALS.iter().any(|name| call.routine.body.to_ascii_lowercase().contains(name))
            }
            _ => false,
        }
    }

    /// Whether it calls one of the source's functions.
    pub fn is_routine(&self) -> bool {
        matches!(self.node, scalar::Expr::Routine(..))
    }

    pub fn is_coalesce(&self) -> bool {
        matches!(self.node, scalar::Expr::Coalesce(_))
    }

    fn fold(&self, operands: &[Expr]) -> Option<ScalarValue> {
        let constant = |(operand, ty): (&Expr, &Type)| columns::value(operand.as_literal()?, *ty).ok();
        let values: Vec<_> = operands.iter().zip(&self.inputs).map(constant).collect::<Option<_>>()?;
        if self.signature.volatility == Volatility::Volatile {
            return None;
        }
        let value = match &self.node {
            scalar::Expr::Routine(call, _) => call.fold(&values, &self.context)?,
            _ => self.evaluate(&values.iter().map(Field::from).collect::<Vec<_>>()).ok()?,
        };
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

    /// `None` unless only one operand varies, and it has [repeats](Repeats).
    fn once_for_each_text(&self, arrays: &[ArrayRef], bytes_max: usize) -> SqlResult<Option<ArrayRef>> {
        let mut varying = (0..arrays.len()).filter(|&index| arrays[index].len() > 1);
        let (Some(index), None, Volatility::Immutable) = (varying.next(), varying.next(), self.signature.volatility)
        else {
            return Ok(None);
        };
        let Some(distinct) = self.repeats.find(&arrays[index]) else { return Ok(None) };
        let mut arrays = arrays.to_vec();
        arrays[index] = distinct.values.clone();
        Ok(distinct.spread(&self.row_by_row(&arrays, distinct.values.len(), bytes_max)?))
    }

    fn row_by_row(&self, arrays: &[ArrayRef], rows: usize, bytes_max: usize) -> SqlResult<ArrayRef> {
        let readers: Vec<_> = arrays.iter().zip(&self.inputs).map(|(array, ty)| Reader::new(array, *ty)).collect();
        let varying: Vec<_> = (0..arrays.len()).filter(|&index| arrays[index].len() > 1).collect();
        let mut fields: Vec<_> = readers.iter().filter(|_| rows > 0).map(|reader| reader.field(0)).collect();
        let mut arguments = Vec::new();
        if let scalar::Expr::Call(..) | scalar::Expr::Polymorphic(..) = self.node {
            arguments = fields.iter().map(|field| field.to_value()).collect::<Result<_, _>>()?;
        }
        let mut days = match varying[..] {
            [index] if self.signature.volatility != Volatility::Volatile => {
                self.days.begin(&self.node, (index, self.inputs[index]), &fields, rows, &self.context.locale.zone)
            }
            _ => None,
        };
        let mut evaluate = |row: usize| match &self.node {
            // Its constant arguments are copied only once.
            scalar::Expr::Call(function, _) => {
                for &index in &varying {
                    arguments[index] = readers[index].field(row).to_value()?;
                }
                function.call(&arguments, &self.context)
            }
            scalar::Expr::Polymorphic(call, _) => {
                for &index in &varying {
                    arguments[index] = readers[index].field(row).to_value()?;
                }
                call.apply(&arguments, &self.context)
            }
            _ => {
                varying.iter().for_each(|&index| fields[index] = readers[index].field(row));
                self.evaluate(&fields)
            }
        };
        let (mut results, mut bytes) = (Builder::new(self.returns, rows), 0);
        for row in 0..rows {
            bytes += match &mut days {
                Some(days) => results.push(days.result(readers[varying[0]].field(row), || evaluate(row))?.into())?,
                None => results.push((&evaluate(row)?).into())?,
            };
            if bytes > bytes_max {
                return Err(out_of_memory().with_hint(format!("Make the results of {} shorter.", self.name)));
            }
        }
        Ok(results.finish())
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
        crate::patience::check()?;
        Ok(data_type(self.returns))
    }

    fn should_evaluate_const(&self, _: &[&ScalarValue]) -> bool {
        // One of the source's functions may take long, and all queries share the threads that optimise.
        if let scalar::Expr::Routine(..) = self.node {
            return false;
        }
        matches!(self.returns, Type::Numeric(_))
            || !matches!(data_type(self.returns), DataType::Utf8 | DataType::Binary)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_typed(&call)?;
        // An operand that is the same throughout this batch is an array of one.
        let arrays = call.args.iter().map(|operand| operand.to_array(1)).collect::<Result<Vec<_>>>()?;
        if let Some(results) = kernels::compute(&self.node, &arrays, call.number_rows, &self.context.locale) {
            return Ok(results.into());
        }
        let bytes_max = (RESULT_BYTES_MAX / call.config_options.execution.target_partitions).max(ROW_BYTES_MAX);
        let results = self.once_for_each_text(&arrays, bytes_max).transpose();
        Ok(results.unwrap_or_else(|| self.row_by_row(&arrays, call.number_rows, bytes_max)).map_err(external)?.into())
    }
}

/// Whether `value` may be computed once more, even for rows that a condition would drop. A function of the source's may run
/// queries for such a row, or never end.
pub fn may_be_tried(value: &Arc<dyn PhysicalExpr>) -> bool {
    let is_routine = |node: &Arc<dyn PhysicalExpr>| {
        let Some(call) = node.downcast_ref::<ScalarFunctionExpr>() else { return false };
        let operation = call.fun().inner().downcast_ref::<Operation>();
        call.name() == PER_ROW || operation.is_some_and(Operation::is_routine)
    };
    matches!(value.exists(|node| Ok(node.is_volatile_node() || is_routine(node))), Ok(false))
}

/// The collation whose sort key `call` makes of its first operand, if that is what it does.
pub fn collator_of_key(call: &ScalarFunctionExpr) -> Option<Collator> {
    let operation = call.fun().inner().downcast_ref::<Operation>().filter(|it| it.name == "collated key")?;
    let ScalarValue::Int64(number) = call.args().last()?.downcast_ref::<Literal>()?.value() else { return None };
    Some(Collator::new(&operation.context.locale, (*number)? as usize))
}

/// The results of a function of one operand, which was made an array of one if it was a constant.
pub fn like_operand(results: ArrayRef, operand: &ColumnarValue) -> Result<ColumnarValue> {
    Ok(match operand {
        ColumnarValue::Array(_) => results.into(),
        ColumnarValue::Scalar(_) => ScalarValue::try_from_array(&results, 0)?.into(),
    })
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
