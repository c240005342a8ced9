//! An expression's failure as a value, for a [plan that carries it](crate::bind::carry_failures) to where it is read.
//!
//! An [`attempt`] gives two columns. Where the data makes the expression fail, the first is NULL and the second has the error.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray, new_null_array};
use datafusion::arrow::compute::concat;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use freshet_types::{ErrorCause, ErrorObjects, SqlError, SqlState};

use super::operation::check_typed;
use crate::error::{blames_data, explain, external};

/// The value and the failure of `expr`, which must not be volatile.
pub fn attempt(expr: Expr, input: &DFSchema) -> Result<(Expr, Expr)> {
    let returns = expr.get_type(input)?;
    // A function needs an argument, to have a number of rows.
    let mut operands = vec![lit(true)];
    let body = expr.transform_down(|node| {
        if !matches!(node, Expr::Column(_) | Expr::ScalarSubquery(_)) {
            return Ok(Transformed::no(node));
        }
        let index = operands.iter().position(|known| *known == node).unwrap_or_else(|| {
            operands.push(node);
            operands.len() - 1
        });
        Ok(Transformed::new(Column::new_unqualified(index.to_string()).into(), true, TreeNodeRecursion::Jump))
    })?;
    let field = |(index, operand): (usize, &Expr)| Ok(Field::new(index.to_string(), operand.get_type(input)?, true));
    let schema = Arc::new(Schema::new(operands.iter().enumerate().map(field).collect::<Result<Vec<_>>>()?));
    let names = DFSchema::try_from(schema.clone())?;
    let body = ExprSimplifier::new(SimplifyContext::default()).coerce(body.data, &names)?;
    let body = create_physical_expr(&body, &names, &ExecutionProps::new(), &Default::default())?;
    let call = |gives_failure, returns| {
        let (body, schema, signature) =
            ((body.clone(),), schema.clone(), Signature::variadic_any(Volatility::Immutable));
        ScalarUDF::from(Attempt { body, schema, gives_failure, returns, signature }).call(operands.clone())
    };
    Ok((call(false, returns), call(true, DataType::Utf8)))
}

/// `value`, unless there is a `failure`.
pub fn raised(value: Expr, failure: Expr) -> Expr {
    ScalarUDF::from(Raised(Signature::any(2, Volatility::Immutable))).call(vec![value, failure])
}

pub fn no_failure() -> Expr {
    lit(ScalarValue::Utf8(None))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Attempt {
    /// In a tuple, since equality cannot be derived of it alone.
    body: (Arc<dyn PhysicalExpr>,),
    schema: SchemaRef,
    gives_failure: bool,
    returns: DataType,
    signature: Signature,
}

impl Attempt {
    /// Halves the rows until those that fail are alone.
    fn evaluate(&self, rows: &RecordBatch, results: &mut Vec<ArrayRef>) -> Result<()> {
        let count = rows.num_rows();
        match self.body.0.evaluate(rows).map_err(|error| explain(error.find_root())) {
            Err(error) if !blames_data(&error) => return Err(external(error)),
            Err(_) if count > 1 => {
                self.evaluate(&rows.slice(0, count / 2), results)?;
                self.evaluate(&rows.slice(count / 2, count - count / 2), results)?;
            }
            Err(error) if self.gives_failure => results.push(Arc::new(StringArray::from(vec![write(&error); count]))),
            Ok(values) if !self.gives_failure => results.push(values.into_array(count)?),
            _ => results.push(new_null_array(&self.returns, count)),
        }
        Ok(())
    }
}

impl ScalarUDFImpl for Attempt {
    fn name(&self) -> &str {
        if self.gives_failure { "failure" } else { "attempt" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        crate::patience::check()?;
        Ok(self.returns.clone())
    }

    fn should_evaluate_const(&self, _: &[&ScalarValue]) -> bool {
        false
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_typed(&call)?;
        let operands = call.args.iter().map(|operand| operand.to_array(call.number_rows)).collect::<Result<_>>()?;
        let mut results = Vec::new();
        self.evaluate(&RecordBatch::try_new(self.schema.clone(), operands)?, &mut results)?;
        Ok(concat(&Vec::from_iter(results.iter().map(AsRef::as_ref)))?.into())
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Raised(Signature);

impl ScalarUDFImpl for Raised {
    fn name(&self) -> &str {
        "raised"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_typed(&call)?;
        let failures = call.args[1].to_array(call.number_rows)?;
        match failures.as_string::<i32>().iter().flatten().next() {
            Some(failure) => Err(external(read(failure))),
            None => Ok(call.args.swap_remove(0)),
        }
    }
}

fn write(error: &SqlError) -> String {
    let [detail, hint] = [&error.detail, &error.hint].map(|it| it.as_deref().unwrap_or_default());
    let objects = error.objects.iter().flat_map(|it| it.iter());
    let objects = String::from_iter(objects.map(|(&letter, name)| format!("{}{name}\0", char::from(letter))));
    [error.state.code(), &(error.cause as u8).to_string(), hint, detail, &objects, &error.message].join("\0")
}

fn read(failure: &str) -> SqlError {
    let mut parts = failure.splitn(5, '\0');
    let state = parts.next().and_then(SqlState::of_code).expect("a failure begins with its code");
    let number = parts.next().and_then(|it| it.parse::<usize>().ok()).expect("its cause comes next");
    let cause = [ErrorCause::Unmarked, ErrorCause::Raised, ErrorCause::InDoubt, ErrorCause::Certain][number];
    let mut part = || parts.next().filter(|it| !it.is_empty());
    let (hint, detail) = (part().map(Into::into), part().map(Into::into));
    // Each object ends in a zero byte, and one more ends the list.
    let (mut objects, mut rest) = (ErrorObjects::new(), part().unwrap_or_default());
    while let Some((object, after)) = rest.split_once('\0') {
        rest = after;
        let Some((letter, name)) = object.split_at_checked(1) else { break };
        objects.insert(letter.as_bytes()[0], name.to_owned());
    }
    let objects = (!objects.is_empty()).then(|| objects.into());
    SqlError { state, message: rest.to_owned(), detail, hint, cause, objects }
}
