//! A table that is read under [policies](freshet_context::policies) stands for a subquery, which is a security barrier.

use std::mem::{replace, take};
use std::sync::Arc;

use freshet_types::{SqlResult, Table, ViewQuery};

use super::{Level, QueryBinder};
use crate::generated::expression;
use crate::plan::tree::{Admits, Query, Source};
use crate::scalar::Expr;

impl QueryBinder<'_> {
    /// The rows of `source`, which has the columns of `table`, for which `policy` holds. The policy
    /// sees none of the names around it, and needs no grant on the table's columns.
    pub(super) fn guarded(
        &mut self,
        source: Source,
        table: &Table,
        is_refused: &[bool],
        policy: &Arc<ViewQuery>,
    ) -> SqlResult<Source> {
        let condition = expression(&policy.sql)?;
        let outer_levels = replace(&mut self.levels, vec![Level::default()]);
        let outer = (take(&mut self.common_tables), self.within.replace(policy.clone()));
        self.add_table(source, table, is_refused, None)?;
        let filter = self.deeper(0, |binder| binder.conditions(Some(&condition)))?;
        (self.common_tables, self.within) = outer;
        let tables = replace(&mut self.levels, outer_levels).remove(0).tables;
        let outputs = tables[0].slots.clone().map(Expr::Column).collect();
        let arm = Query { tables, filter, outputs, ..Query::default() };
        Ok(Source::Queries { arms: vec![arm], admits: Admits::Leakproof })
    }
}
