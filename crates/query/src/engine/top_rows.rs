//! Keeps the rows that cannot be in the answer from an `ORDER BY … LIMIT`, by its [leaders](crate::scan::leaders). They are
//! left out just beneath the sort, and by every scan that can compute the first key.

use std::sync::Arc;

use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::compute::{filter, filter_record_batch};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use futures::future::ready;
use futures::{StreamExt, TryStreamExt};

use super::tap::Tap;
use crate::functions::operation::may_be_tried;
use crate::scan::leaders::Leaders;
use crate::scan::origins::{index_of, origins, runs_once, with_children};
use crate::scan::table::{Contest, TableScan};

type Plan = Arc<dyn ExecutionPlan>;

/// Under a larger limit, a bound leaves out too few rows.
const LIMIT_MAX: usize = 16_384;

/// Gives each sort that has a small limit its leaders.
pub fn bound_top_rows(plan: Plan) -> Result<Plan> {
    if runs_once(&plan)? { visit(plan, None) } else { Ok(plan) }
}

/// `merged_rows` is the limit of the merge that takes the partitions of `node`, if one does.
fn visit(node: Plan, merged_rows: Option<usize>) -> Result<Plan> {
    let for_children = match node.is::<SortPreservingMergeExec>() {
        true => node.fetch(),
        false => merged_rows.filter(|_| node.is::<ProjectionExec>()),
    };
    let node = node.map_children(|child| visit(child, for_children).map(Transformed::yes))?.data;
    let Some((sort, rows @ 1..=LIMIT_MAX)) = node.downcast_ref::<SortExec>().zip(node.fetch()) else { return Ok(node) };
    // Beneath a window, each partition's own first rows are wanted.
    let is_one_contest = node.output_partitioning().partition_count() == 1 || merged_rows.is_some_and(|it| it <= rows);
    // A sort whose rows come in the order of its first key stops at the first that cannot win, and so must see that.
    let (sorted_by, _) = sort.input().equivalence_properties().extract_common_sort_prefix(sort.expr().clone())?;
    if !is_one_contest || !sorted_by.is_empty() || !may_be_tried(&sort.expr().first().expr) {
        return Ok(node);
    }
    if let Some((list, beneath)) = beneath_select_list(sort) {
        let first = visit(Arc::new(beneath), Some(rows))?;
        return Ok(Tap::in_place_of(sort, Arc::new(ProjectionExec::try_new(list.expr().to_vec(), first)?)));
    }
    let (leaders, value) = Leaders::new(sort.expr().first(), rows);
    let contest = Contest { leaders, value, takes_all_rows: true, takes_any_order: true };
    with_children(&node, vec![only_contenders(sort.input(), contest)?])
}

/// If `sort` takes groups through a select list that merely passes its keys on: that list, and the same sort beneath it.
/// Most groups may tie on the first key, as on a count of 1, and their means need not be worked out.
fn beneath_select_list(sort: &SortExec) -> Option<(&ProjectionExec, SortExec)> {
    let list = sort.input().downcast_ref::<ProjectionExec>().filter(|list| list.input().is::<AggregateExec>())?;
    let key = |key: &PhysicalSortExpr| {
        let is_passed_on =
            collect_columns(&key.expr).iter().all(|it| index_of(&list.expr()[it.index()].expr).is_some());
        Some(PhysicalSortExpr::new(origins(sort.input(), &key.expr).pop().filter(|_| is_passed_on)?.1, key.options))
    };
    let keys = LexOrdering::new(sort.expr().iter().map(key).collect::<Option<Vec<_>>>()?)?;
    let beneath = SortExec::new(keys, list.input().clone()).with_preserve_partitioning(sort.preserve_partitioning());
    list.expr().iter().all(|column| may_be_tried(&column.expr)).then(|| (list, beneath.with_fetch(sort.fetch())))
}

/// `node`, without the rows that cannot win. They are left out beneath any select list that merely passes the key on.
fn only_contenders(node: &Plan, contest: Contest) -> Result<Plan> {
    if node.is::<ProjectionExec>()
        && let Some((_, value)) = origins(node, &contest.value).pop().filter(|(_, value)| index_of(value).is_some())
    {
        return with_children(node, vec![only_contenders(node.children()[0], Contest { value, ..contest })?]);
    }
    Ok(Tap::computing(&**node, tell_scans(node, &contest)?, "Contenders", move |batches, _| {
        let contest = contest.clone();
        let batches = batches.map(move |batch| contenders(batch?, &contest.leaders, &contest.value));
        batches.try_filter(|batch| ready(batch.num_rows() > 0)).boxed()
    }))
}

fn contenders(mut batch: RecordBatch, leaders: &Leaders, value: &Arc<dyn PhysicalExpr>) -> Result<RecordBatch> {
    let mut values = value.evaluate(&batch)?.into_array(batch.num_rows())?;
    if let Some(kept) = leaders.contenders_among(&values).map(BooleanArray::from) {
        (batch, values) = (filter_record_batch(&batch, &kept)?, filter(&values, &kept)?);
    }
    leaders.offer(values);
    Ok(batch)
}

fn tell_scans(node: &Plan, contest: &Contest) -> Result<Plan> {
    if let Some(scan) = node.downcast_ref::<TableScan>() {
        return Ok(Arc::new(scan.entering(contest)));
    }
    if node.is::<AggregateExec>() {
        return Ok(node.clone());
    }
    let only_computes = node.is::<ProjectionExec>();
    let mut children = Vec::from_iter(node.children().into_iter().cloned());
    for (child, value) in origins(node, &contest.value) {
        let takes_all_rows = contest.takes_all_rows && only_computes;
        let takes_any_order = contest.takes_any_order && (only_computes || node.is::<FilterExec>());
        let contest = Contest { leaders: contest.leaders.clone(), value, takes_all_rows, takes_any_order };
        children[child] = tell_scans(&children[child], &contest)?;
    }
    let told = with_children(node, children)?;
    // Rows that a filter is still gathering do nothing for the bound.
    told.downcast_ref::<FilterExec>().map_or(Ok(told.clone()), |filter| Ok(Arc::new(filter.with_batch_size(1)?)))
}
