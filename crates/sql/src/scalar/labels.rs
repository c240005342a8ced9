//! What a prepared statement's literal enum labels meant when it was prepared.
//!
//! PostgreSQL keeps the label that a name first meant, until something makes it plan again. So once the name has passed
//! to another label there is no one right answer, and the statement is refused.

use std::collections::HashMap;

use freshet_types::{SqlError, SqlResult, Type, Value};
use freshet_value::format::type_oid;
use parking_lot::Mutex;

/// By the oid of the literal's type, and its text.
#[derive(Default)]
pub struct LiteralLabels(Mutex<HashMap<(u32, String), Value>>);

impl LiteralLabels {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// Keeps a literal's first meaning, and refuses any other.
    pub fn check(&self, ty: Type, text: &str, meaning: &Value) -> SqlResult<()> {
        self.check_key((type_oid(ty), text.to_owned()), meaning)
    }

    pub fn check_all(&self, later: &LiteralLabels) -> SqlResult<()> {
        let meanings = later.0.lock().clone();
        meanings.into_iter().try_for_each(|(key, meaning)| self.check_key(key, &meaning))
    }

    fn check_key(&self, key: (u32, String), meaning: &Value) -> SqlResult<()> {
        if self.0.lock().entry(key.clone()).or_insert_with(|| meaning.clone()) == meaning {
            return Ok(());
        }
        Err(SqlError::unsupported(format_args!(
            "running a statement that was prepared when '{}' meant another label",
            key.1
        ))
        .with_hint("Prepare the statement again, or pass the label as a parameter."))
    }
}
