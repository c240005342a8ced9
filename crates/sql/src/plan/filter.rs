//! A WHERE clause, with all that it needs to be asked of an encoded row.

use freshet_types::{Column, SqlResult};

use super::rows::fields;
use crate::scalar::{Expr, Scope};

#[derive(Clone, Copy)]
pub struct Filter<'a> {
    pub columns: &'a [Column],
    pub condition: Option<&'a Expr>,
    pub scope: Scope<'a>,
}

impl Filter<'_> {
    pub fn passes(&self, row: &[u8]) -> SqlResult<bool> {
        let Some(condition) = self.condition else { return Ok(true) };
        // A condition may be costly, and a batch has thousands of rows.
        self.scope.context.interrupt.check()?;
        condition.holds(&Scope { row: &fields(self.columns, row)?, ..self.scope })
    }
}
