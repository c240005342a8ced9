//! Stopping a query. Its tasks are aborted, but a task stops only where it yields, and a join can work
//! for hours on batches that it already has. So joins yield between the batches that they make, and a
//! join's condition, which may let nothing through, looks at a flag each time that it is asked. So does an aggregate
//! over a window, which is worked out for a whole partition at once.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{
    ColumnarValue, Expr, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
    WindowFunctionDefinition,
};
use datafusion::physical_plan::ExecutionPlan;
use futures::StreamExt;
use tokio::task::coop::consume_budget;

use super::cancellation::Cancellation;
use super::copied_values::charged;
use super::tap::Tap;
use super::watched_window::watched;
use crate::error::external;

impl Cancellation {
    /// For a plan that has been optimised, since this hides conditions and functions from the optimiser.
    pub fn watch(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let watch =
            ScalarUDF::from(Watch { cancellation: self.clone(), signature: Signature::any(1, Volatility::Volatile) });
        let watched = plan.transform_up_with_subqueries(|mut node| {
            match &mut node {
                LogicalPlan::Join(join) => {
                    join.filter = join.filter.take().map(|condition| watch.call(vec![condition]))
                }
                LogicalPlan::Window(window) => window.window_expr.iter_mut().for_each(|call| self.watch_call(call)),
                _ => {}
            }
            Ok(Transformed::yes(node))
        });
        Ok(watched?.data)
    }

    fn watch_call(&self, call: &mut Expr) {
        match call {
            Expr::Alias(named) => self.watch_call(&mut named.expr),
            Expr::WindowFunction(call) if let WindowFunctionDefinition::AggregateUDF(function) = &call.fun => {
                call.fun = watched(function.clone(), self.clone()).into();
            }
            Expr::WindowFunction(call) if let WindowFunctionDefinition::WindowUDF(function) = &call.fun => {
                call.fun = charged(function.clone()).into();
            }
            _ => {}
        }
    }
}

/// DataFusion's own operator for this takes its share of a task's turn before it asks its input. So under enough of them, nothing is
/// ever asked.
pub fn yield_after_joins(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let yielding = plan.transform_up(|node| match node.name().ends_with("JoinExec") {
        true => Ok(Transformed::yes(Tap::on(node, "Yield", |batches, _| {
            batches
                .then(async |batch| {
                    consume_budget().await;
                    batch
                })
                .boxed()
        }))),
        false => Ok(Transformed::no(node)),
    });
    Ok(yielding?.data)
}

/// Passes its argument through.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Watch {
    cancellation: Cancellation,
    signature: Signature,
}

impl ScalarUDFImpl for Watch {
    fn name(&self) -> &str {
        "unless_stopped"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.cancellation.check().map_err(external)?;
        Ok(call.args.swap_remove(0))
    }
}
