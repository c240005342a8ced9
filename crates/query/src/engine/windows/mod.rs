//! The common window functions, a batch at a time and in bounded memory.
//!
//! DataFusion keeps a state for each partition and makes a scalar of each result, and holds all its input if any call needs a
//! partition's end. Here sorted rows pass through up to three stages, each of which adds columns:
//!
//! ```text
//! totals, by partition   sum(x) OVER (PARTITION BY k)             rows wait for their partition's end, on disk if need be
//! totals, by peers       sum(x) OVER (PARTITION BY k ORDER BY t)  they wait for their last peer
//! by_row                 ranks, lag and lead, frames of ROWS      they wait for a few more rows at most
//! ```
//!
//! `ntile`, `percent_rank` and `cume_dist` are computed in the last from counts that the others add. A window that has any other
//! call, such as one with a `RANGE` offset or with long results, stays DataFusion's.

mod boundaries;
mod by_row;
mod frames;
mod totals;

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::window::StandardWindowFunctionExpr;
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode, WindowExpr};
use futures::StreamExt;
use futures::stream::BoxStream;

use self::boundaries::Keys;
use self::by_row::RowCall;
use self::frames::Aggregate;
use super::gathering::may_be_long;
use super::tap::Tap;
use super::window_calls::{window_calls, window_function};
use super::window_memory::SHORT_BYTES_MAX;
use crate::columns::under_schema;
use crate::functions::key_order::KeyOrder;

/// How far a call may look behind or ahead of its row. So many rows are copied with each batch.
const REACH_MAX: u64 = 4096;

/// Computes here each window whose calls all allow it.
pub fn stream_windows(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let streamed = plan.transform_up(|node| {
        let Some(stages) = Stages::of(&node) else { return Ok(Transformed::no(node)) };
        let input = node.children()[0].clone();
        Ok(Transformed::yes(Tap::computing(&*node, input, "Windows", move |rows, task| stages.run(rows, task))))
    });
    Ok(streamed?.data)
}

struct Stages {
    keys: Keys,
    by_partition: Vec<Aggregate>,
    by_peers: Vec<Aggregate>,
    by_row: Vec<RowCall>,
    /// For each of the window's calls, its stage, and its number there.
    results: Vec<(Stage, usize)>,
    schema: SchemaRef,
}

#[derive(Clone, Copy)]
enum Stage {
    Partition,
    Peers,
    Row,
}

impl Stages {
    fn of(node: &Arc<dyn ExecutionPlan>) -> Option<Stages> {
        let calls = window_calls(node)?;
        let keys = |call: &Arc<dyn WindowExpr>| Keys {
            partition: call.partition_by().to_vec(),
            order: call.order_by().iter().map(|by| for_equality(&by.expr)).collect(),
        };
        let is_sorted = |window: &BoundedWindowAggExec| window.input_order_mode == InputOrderMode::Sorted;
        if !node.downcast_ref().is_none_or(is_sorted) || calls.iter().any(|call| keys(call) != keys(&calls[0])) {
            return None;
        }
        // The counts come first in their stages, where the last stage looks for them.
        let count_for = |names: &[&str]| {
            let is_needed = calls.iter().filter_map(window_function).any(|it| names.contains(&it.fun().name()));
            Vec::from_iter(is_needed.then_some(Aggregate::CountOfRows))
        };
        let mut stages = Stages {
            keys: keys(&calls[0]),
            by_partition: count_for(&["ntile", "percent_rank", "cume_dist"]),
            by_peers: count_for(&["cume_dist"]),
            by_row: Vec::new(),
            results: Vec::new(),
            schema: node.schema(),
        };
        calls.iter().try_for_each(|call| stages.add(call)).map(|()| stages)
    }

    fn add(&mut self, call: &Arc<dyn WindowExpr>) -> Option<()> {
        let frame = call.get_window_frame();
        let reach = |bound: &WindowFrameBound, is_end: bool| match (bound, is_end) {
            _ if frame.units != WindowFrameUnits::Rows => None,
            (WindowFrameBound::CurrentRow, _) => Some(0),
            (WindowFrameBound::Preceding(rows), false) | (WindowFrameBound::Following(rows), true) => match rows {
                ScalarValue::UInt64(Some(rows @ ..=REACH_MAX)) => Some(*rows as usize),
                _ => None,
            },
            _ => None,
        };
        let is_from_start = frame.start_bound.is_unbounded();
        let by_row = match Aggregate::of(call) {
            Some(aggregate) if is_from_start && frame.end_bound.is_unbounded() => {
                self.results.push((Stage::Partition, self.by_partition.len()));
                self.by_partition.push(aggregate);
                return Some(());
            }
            Some(aggregate) if let Some(ahead) = reach(&frame.end_bound, true) => {
                let behind = if is_from_start { None } else { Some(reach(&frame.start_bound, false)?) };
                RowCall::Frame { aggregate, behind, ahead }
            }
            Some(aggregate) if is_from_start && frame.end_bound == WindowFrameBound::CurrentRow => {
                self.results.push((Stage::Peers, self.by_peers.len()));
                self.by_peers.push(aggregate);
                return Some(());
            }
            _ => function_by_row(call)?,
        };
        self.results.push((Stage::Row, self.by_row.len()));
        self.by_row.push(by_row);
        Some(())
    }

    fn run(
        &self,
        rows: BoxStream<'static, Result<RecordBatch>>,
        task: &TaskContext,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let inputs = self.schema.fields().len() - self.results.len();
        let first_column = |stage| match stage {
            Stage::Partition => inputs,
            Stage::Peers => inputs + self.by_partition.len(),
            Stage::Row => inputs + self.by_partition.len() + self.by_peers.len(),
        };
        let rows = totals::add(rows, Keys { order: Vec::new(), ..self.keys.clone() }, &self.by_partition, task);
        let rows = totals::add(rows, self.keys.clone(), &self.by_peers, task);
        let counts = by_row::Counts { partition: first_column(Stage::Partition), peers: first_column(Stage::Peers) };
        let rows = by_row::add(rows, self.keys.clone(), &self.by_row, counts);
        let results = self.results.iter().map(|&(stage, number)| first_column(stage) + number);
        let (columns, schema) = (Vec::from_iter((0..inputs).chain(results)), self.schema.clone());
        rows.map(move |batch| Ok(under_schema(batch?.project(&columns)?, &schema)?)).boxed()
    }
}

/// An expression whose values are equal where those of the sort key are. Under most collations, the text itself is one.
fn for_equality(key: &Arc<dyn PhysicalExpr>) -> Arc<dyn PhysicalExpr> {
    match KeyOrder::of(key) {
        (KeyOrder::Collated(collator), text) if !collator.collation().is_nondeterministic() => text,
        _ => key.clone(),
    }
}

fn function_by_row(call: &Arc<dyn WindowExpr>) -> Option<RowCall> {
    let (function, frame) = (window_function(call)?, call.get_window_frame());
    let constant = |arg: &Arc<dyn PhysicalExpr>| Some(arg.downcast_ref::<Literal>()?.value().clone());
    let count = |arg| if let ScalarValue::Int64(count) = constant(arg)? { Some(count?.unsigned_abs()) } else { None };
    Some(match (function.fun().name(), function.args()) {
        ("row_number", []) => RowCall::Number,
        ("rank", []) => RowCall::Rank,
        ("dense_rank", []) => RowCall::DenseRank,
        ("percent_rank", []) => RowCall::PercentRank,
        ("cume_dist", []) => RowCall::CumulativeShare,
        ("ntile", [tiles]) => RowCall::Tile(count(tiles)?),
        ("lag" | "lead", [value, rows, default @ ..]) => {
            let ty = call.field().ok()?.data_type().clone();
            let default = default.first().map_or(Some(ScalarValue::Null), constant)?.cast_to(&ty).ok()?;
            RowCall::Other {
                value: value.clone(),
                rows: count(rows).filter(|rows| *rows <= REACH_MAX)? as usize,
                // The offset may be negative, and DataFusion may have reversed the window.
                is_behind: function.create_evaluator().ok()?.is_causal(),
                default: Some(default).filter(|default| default.size() <= SHORT_BYTES_MAX)?,
            }
        }
        ("first_value", [value])
            if frame.start_bound.is_unbounded()
                && !matches!(frame.end_bound, WindowFrameBound::Preceding(_))
                && !may_be_long(&*call.field().ok()?) =>
        {
            RowCall::First(value.clone())
        }
        _ => return None,
    })
}
