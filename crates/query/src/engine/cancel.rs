//! Stopping a query. Its tasks are aborted, but a task stops only where it yields, and a join can work
//! for hours on batches that it already has. So joins yield between the batches that they make, and a
//! join's condition, which may let nothing through, looks at a flag each time that it is asked.

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{
    ColumnarValue, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::coop::CooperativeExec;
use freshet_types::{SqlError, SqlState};

use crate::error::external;

#[derive(Clone, Debug, Default)]
pub struct Cancellation(Arc<AtomicBool>);

impl Cancellation {
    pub fn raise(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// For a plan that has been optimised, since this hides the conditions from the optimiser.
    pub fn watch_joins(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let watch =
            ScalarUDF::from(Watch { cancellation: self.clone(), signature: Signature::any(1, Volatility::Volatile) });
        let watched = plan.transform_up_with_subqueries(|mut node| {
            if let LogicalPlan::Join(join) = &mut node {
                join.filter = join.filter.take().map(|condition| watch.call(vec![condition]));
            }
            Ok(Transformed::yes(node))
        });
        Ok(watched?.data)
    }
}

pub fn yield_after_joins(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let yielding = plan.transform_up(|node| match node.name().ends_with("JoinExec") {
        true => Ok(Transformed::yes(Arc::new(CooperativeExec::new(node)) as _)),
        false => Ok(Transformed::no(node)),
    });
    Ok(yielding?.data)
}

/// Passes its argument through.
#[derive(Debug)]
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
        if self.cancellation.0.load(Ordering::Relaxed) {
            return Err(external(SqlError::new(SqlState::QUERY_CANCELED, "the query was stopped")));
        }
        Ok(call.args.swap_remove(0))
    }
}

impl PartialEq for Watch {
    fn eq(&self, other: &Watch) -> bool {
        Arc::ptr_eq(&self.cancellation.0, &other.cancellation.0)
    }
}

impl Eq for Watch {}

impl Hash for Watch {
    fn hash<H: Hasher>(&self, state: &mut H) {
        Arc::as_ptr(&self.cancellation.0).hash(state);
    }
}
