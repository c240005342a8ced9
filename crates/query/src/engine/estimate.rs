//! About how much a query will read, judged from its optimised plan, where each scan knows its keys.

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{LogicalPlan, TableScan};
use freshet_types::SqlResult;

use crate::error::Explained;
use crate::scan::StoredTable;
use crate::scan::hierarchy::Hierarchy;
use crate::scan::ranges::key_ranges;

const BRIEF_BYTES_MAX: u64 = 1 << 20;

#[derive(Clone, Copy, Default)]
pub struct Estimate {
    pub largest_scan_bytes: u64,
    /// Zero if all its rows are ordinary.
    pub row_bytes_max: usize,
    /// The same for the columns that it takes of them.
    pub taken_bytes_max: usize,
    /// It joins or generates rows, so it may take long however little it reads.
    multiplies: bool,
}

impl Estimate {
    pub fn of(plan: &LogicalPlan) -> SqlResult<Estimate> {
        let mut estimate = Estimate::default();
        let visited = plan.apply_with_subqueries(|node| {
            match node {
                LogicalPlan::TableScan(scan) => {
                    let source = source_as_provider(&scan.source)?;
                    match (source.downcast_ref::<StoredTable>(), source.downcast_ref::<Hierarchy>()) {
                        (Some(stored), _) => estimate.add_scan(std::slice::from_ref(stored), scan),
                        (_, Some(hierarchy)) => estimate.add_scan(&hierarchy.tables(&scan.filters), scan),
                        _ => estimate.multiplies = true,
                    }
                }
                LogicalPlan::Join(join) => estimate.multiplies |= join.on.is_empty(),
                LogicalPlan::Unnest(_) | LogicalPlan::RecursiveQuery(_) => estimate.multiplies = true,
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        });
        visited.explained().map(|_| estimate)
    }

    fn add_scan(&mut self, tables: &[StoredTable], scan: &TableScan) {
        let declared = scan.projection.as_ref().map_or(usize::MAX, |columns| tables[0].declared_bytes_max(columns));
        let mut bytes = 0;
        for stored in tables {
            let ranges = key_ranges(&stored.table, &scan.filters);
            bytes += stored.estimate_bytes(&ranges);
            let row_bytes_max = stored.row_bytes_max(&ranges);
            self.row_bytes_max = self.row_bytes_max.max(row_bytes_max);
            self.taken_bytes_max = self.taken_bytes_max.max(row_bytes_max.min(declared));
        }
        self.largest_scan_bytes = self.largest_scan_bytes.max(bytes);
    }

    pub fn is_brief(self) -> bool {
        self.largest_scan_bytes <= BRIEF_BYTES_MAX && !self.multiplies
    }
}
