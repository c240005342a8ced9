//! A correlated subquery has a [copy](super::domain) of the rows around it, with all the subqueries before it, so a chain of them
//! doubles at each step. A query that grows too large is bound again, and then such rows are *kept*: their plan is set aside, to be
//! computed once, and only a scan of it is copied.
//!
//! Invariant: nothing looks through such a scan. So rows are not kept if they use an outer query's column, the last step of a recursion or
//! `random()`, and those that have an order of their own are numbered first. Nor does any condition reach them, but for their own
//! query's [WHERE](super::lateral_guards).

use std::iter::once;

use datafusion::logical_expr::{Expr, LogicalPlan, MaterializedCteId};
use freshet_types::SqlResult;

use super::Binder;
use super::domain::is_correlated;
use super::relation::build;
use super::shared::{KEPT, NUMBERED, count_nodes, is_volatile, kept_scan, reads_work_table, scan, share};

/// Rows from so few tables are copied all the same.
const COPIED_TABLES_MAX: usize = 4;

/// Each may read those before it.
pub type Kept = Vec<(MaterializedCteId, LogicalPlan)>;

impl Binder<'_> {
    /// Makes the rows around a subquery safe to copy.
    pub fn share_outer(&mut self, rows: LogicalPlan) -> SqlResult<LogicalPlan> {
        let is_large = || count_nodes(&rows, |node| node.inputs().is_empty()) > COPIED_TABLES_MAX;
        if !self.keeps_rows || !is_large() || is_correlated(&rows) || reads_work_table(&rows) || is_volatile(&rows) {
            return share(rows);
        }
        let columns = Vec::from_iter(rows.schema().columns().into_iter().map(Expr::Column));
        let (rows, order) = self.with_places(rows)?;
        let (id, name) = (MaterializedCteId::next(), if order.is_empty() { KEPT } else { NUMBERED });
        let rows =
            build(rows, |plan| plan.project(columns.iter().cloned().chain(order.into_iter().map(|by| by.expr))))?;
        let scan = scan(id, name, &rows);
        self.kept.push((id, rows));
        build(scan, |plan| plan.project(columns))
    }

    /// Those that a whole query reads, which an unused WITH query's are not.
    pub fn take_kept(&mut self, query: &LogicalPlan) -> Kept {
        let mut read = Kept::new();
        while let Some((id, rows)) = self.kept.pop() {
            let is_its_scan = |node: &LogicalPlan| kept_scan(node).is_some_and(|scan| scan.id == id);
            if read.iter().rev().map(|(_, later)| later).chain(once(query)).any(|it| count_nodes(it, is_its_scan) > 0) {
                read.push((id, rows));
            }
        }
        read.reverse();
        read
    }
}
