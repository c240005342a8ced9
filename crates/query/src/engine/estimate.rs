//! About how much a query will read, judged from its optimised plan, where each scan knows its keys.

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::LogicalPlan;
use freshet_types::SqlResult;

use crate::error::Explained;
use crate::scan::StoredTable;
use crate::scan::ranges::key_ranges;

const BRIEF_BYTES_MAX: u64 = 1 << 20;

#[derive(Clone, Copy, Default)]
pub struct Estimate {
    pub largest_scan_bytes: u64,
    /// Zero if all its rows are ordinary.
    pub row_bytes_max: usize,
    /// It joins or generates rows, so it may take long however little it reads.
    multiplies: bool,
}

impl Estimate {
    pub fn of(plan: &LogicalPlan) -> SqlResult<Estimate> {
        let mut estimate = Estimate::default();
        let visited = plan.apply_with_subqueries(|node| {
            match node {
                LogicalPlan::TableScan(scan) => match source_as_provider(&scan.source)?.downcast_ref::<StoredTable>() {
                    Some(stored) => {
                        let ranges = key_ranges(&stored.table, &scan.filters);
                        estimate.largest_scan_bytes = estimate.largest_scan_bytes.max(stored.estimate_bytes(&ranges));
                        estimate.row_bytes_max = estimate.row_bytes_max.max(stored.row_bytes_max(&ranges));
                    }
                    None => estimate.multiplies = true,
                },
                LogicalPlan::Join(join) => estimate.multiplies |= join.on.is_empty(),
                LogicalPlan::Unnest(_) | LogicalPlan::RecursiveQuery(_) => estimate.multiplies = true,
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        });
        visited.explained().map(|_| estimate)
    }

    pub fn is_brief(self) -> bool {
        self.largest_scan_bytes <= BRIEF_BYTES_MAX && !self.multiplies
    }
}
