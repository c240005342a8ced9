//! Takes a sort key apart, for operators that can order its values without making the key of each.

use std::sync::Arc;

use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};

use super::comparable::is_comparable;
use super::operation::collator_of_key;
use crate::collator::Collator;

/// How the values behind a sort key are ordered.
#[derive(Debug)]
pub enum KeyOrder {
    Stored,
    /// By their [comparable](super::comparable) form.
    Comparable,
    Collated(Collator),
}

impl KeyOrder {
    /// The order that `key` stands for, and the value whose key it is.
    pub fn of(key: &Arc<dyn PhysicalExpr>) -> (KeyOrder, Arc<dyn PhysicalExpr>) {
        let (order, value) = match key.downcast_ref::<ScalarFunctionExpr>() {
            Some(call) if is_comparable(call.fun()) => (KeyOrder::Comparable, &call.args()[0]),
            Some(call) if let Some(collator) = collator_of_key(call) => (KeyOrder::Collated(collator), &call.args()[0]),
            _ => (KeyOrder::Stored, key),
        };
        (order, value.clone())
    }
}
