//! The failure of a subquery that stands alone, kept until a row asks for its value.
//!
//! DataFusion runs such a subquery before the rest of the query, and PostgreSQL only when it is first needed. So under a guard
//! its value is [marked](Failure::mark). [The engine](crate::engine) then keeps its error and gives NULL, and
//! [reading](Failure::read) that raises the error.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use freshet_types::SqlError;

use super::operation::check_typed;
use crate::error::{blames_data, external};

#[derive(Clone, Debug, Default)]
pub struct Failure(Arc<OnceLock<SqlError>>);

impl Failure {
    /// For the subquery's only column.
    pub fn mark(&self, value: Expr) -> Expr {
        self.call(value, true)
    }

    pub fn read(&self, subquery: Expr) -> Expr {
        self.call(subquery, false)
    }

    fn call(&self, value: Expr, is_mark: bool) -> Expr {
        let signature = Signature::any(1, Volatility::Immutable);
        ScalarUDF::from(Deferred { failure: self.clone(), is_mark, signature }).call(vec![value])
    }

    pub fn marked_by(function: &ScalarUDF) -> Option<Failure> {
        function.inner().downcast_ref::<Deferred>().filter(|it| it.is_mark).map(|it| it.failure.clone())
    }

    /// Returns whether it has kept it, which it does if the error blames the data.
    pub fn keep(&self, error: SqlError) -> bool {
        let blames_data = blames_data(&error);
        if blames_data {
            self.0.get_or_init(|| error);
        }
        blames_data
    }
}

pub fn is_deferred(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.func.inner().downcast_ref::<Deferred>().is_some_and(|it| !it.is_mark))
}

impl PartialEq for Failure {
    fn eq(&self, other: &Failure) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Failure {}

impl Hash for Failure {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Deferred {
    failure: Failure,
    is_mark: bool,
    signature: Signature,
}

impl ScalarUDFImpl for Deferred {
    fn name(&self) -> &str {
        if self.is_mark { "deferring" } else { "deferred" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn should_evaluate_const(&self, _: &[&datafusion::common::ScalarValue]) -> bool {
        false
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_typed(&call)?;
        match self.failure.0.get().filter(|_| !self.is_mark && call.number_rows > 0) {
            Some(error) => Err(external(error.clone())),
            None => Ok(call.args.swap_remove(0)),
        }
    }
}
