//! About how much a query will read, judged from its optimised plan, where each scan knows its keys.

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::LogicalPlan;
use freshet_types::SqlResult;

use super::error::Explained;
use super::ranges::key_ranges;
use super::table::StoredTable;

const BRIEF_BYTES_MAX: u64 = 1 << 20;

#[derive(Clone, Copy, Default)]
pub struct Reading {
    pub largest_scan_bytes: u64,
    /// Zero if all its rows are ordinary.
    pub row_bytes_max: usize,
    /// It joins or generates rows, so it may take long however little it reads.
    multiplies: bool,
}

impl Reading {
    pub fn of(plan: &LogicalPlan) -> SqlResult<Reading> {
        let mut reading = Reading::default();
        let visited = plan.apply_with_subqueries(|node| {
            match node {
                LogicalPlan::TableScan(scan) => match source_as_provider(&scan.source)?.downcast_ref::<StoredTable>() {
                    Some(stored) => {
                        let ranges = key_ranges(&stored.table, &scan.filters);
                        reading.largest_scan_bytes = reading.largest_scan_bytes.max(stored.estimate_bytes(&ranges));
                        reading.row_bytes_max = reading.row_bytes_max.max(stored.row_bytes_max(&ranges));
                    }
                    None => reading.multiplies = true,
                },
                LogicalPlan::Join(join) => reading.multiplies |= join.on.is_empty(),
                LogicalPlan::Unnest(_) | LogicalPlan::RecursiveQuery(_) => reading.multiplies = true,
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        });
        visited.explained().map(|_| reading)
    }

    pub fn is_brief(self) -> bool {
        self.largest_scan_bytes <= BRIEF_BYTES_MAX && !self.multiplies
    }
}
