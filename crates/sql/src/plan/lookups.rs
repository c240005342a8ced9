//! A long list of keys, which is shared out among helpers: a cold key costs far more than a scanned row.

use std::sync::Arc;

use freshet_types::Table;
use freshet_types::database::{KeyedRow, View};

use super::ahead::{Outcome, Work};
use super::filter::Filter;
use crate::scalar::{Expr, OwnedScope};

pub struct Lookups {
    view: Arc<dyn View>,
    table: Arc<Table>,
    keys: Vec<Vec<u8>>,
    condition: Option<Expr>,
    scope: OwnedScope,
}

impl Lookups {
    pub fn new(view: Arc<dyn View>, table: Arc<Table>, keys: Vec<Vec<u8>>, filter: Filter<'_>) -> Lookups {
        Lookups { view, table, keys, condition: filter.condition.cloned(), scope: filter.scope.into() }
    }
}

impl Work for Lookups {
    const INPUTS_FOR_A_HELPER: usize = 48;

    fn inputs(&self) -> usize {
        self.keys.len()
    }

    fn worker(&self) -> impl FnMut(usize) -> Outcome {
        let filter =
            Filter { columns: &self.table.columns, condition: self.condition.as_ref(), scope: self.scope.get() };
        let mut find = self.view.finder(self.table.id);
        move |input| match find(&self.keys[input])? {
            Some(row) if filter.passes(&row)? => Ok(Some(KeyedRow { key: self.keys[input].clone(), row })),
            _ => Ok(None),
        }
    }
}
