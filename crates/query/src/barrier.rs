//! A barrier keeps a reader's expressions from the rows that a policy hides, since an error could tell of one.
//!
//! It is a limit that no table reaches. No rule of DataFusion's or of ours moves a computation past a limit, so a new rule
//! is safe without knowing of barriers. Only [plain comparisons](is_leakproof) are moved beneath one, to narrow the scan.

use datafusion::common::Result;
use datafusion::logical_expr::{BinaryExpr, Expr, FetchType, LogicalPlan, LogicalPlanBuilder, Operator, SkipType};

/// Tells a barrier from other limits. A query's own limit of so many rows is never reached either.
const BARRIER_ROWS: usize = (1 << 56) - 1;

/// Puts a barrier above `rows`.
pub fn behind_barrier(rows: LogicalPlanBuilder) -> Result<LogicalPlanBuilder> {
    rows.limit(0, Some(BARRIER_ROWS))
}

/// The plan beneath the barrier, if `plan` is one.
pub fn beneath_barrier(plan: &LogicalPlan) -> Option<&LogicalPlan> {
    let LogicalPlan::Limit(limit) = plan else { return None };
    let is_barrier = matches!(limit.get_skip_type(), Ok(SkipType::Literal(0)))
        && matches!(limit.get_fetch_type(), Ok(FetchType::Literal(Some(BARRIER_ROWS))));
    is_barrier.then_some(&limit.input)
}

/// Whether `condition` does nothing with any column but compare it.
pub fn is_leakproof(condition: &Expr) -> bool {
    use Operator::*;
    match condition {
        Expr::Column(_) | Expr::Literal(..) => true,
        Expr::BinaryExpr(BinaryExpr { left, op: And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq, right }) => {
            is_leakproof(left) && is_leakproof(right)
        }
        Expr::Not(operand) | Expr::IsNull(operand) | Expr::IsNotNull(operand) => is_leakproof(operand),
        Expr::InList(test) => is_leakproof(&test.expr) && test.list.iter().all(is_leakproof),
        _ => false,
    }
}
