//! What a prepared statement's literal enum labels meant when it was prepared.
//!
//! PostgreSQL keeps the label that a name first meant, until something makes it plan again. So a name that no label has any more
//! keeps its meaning here. Once it has passed to another label there is no one right answer, and the statement is refused.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use freshet_types::{SqlError, SqlResult, Type, Value};
use freshet_value::format::type_oid;
use parking_lot::Mutex;

/// By the oid of the literal's type, and its text.
#[derive(Default)]
pub struct LiteralLabels {
    meanings: Mutex<HashMap<(u32, String), Value>>,
    has_recalled: AtomicBool,
}

impl LiteralLabels {
    pub fn is_empty(&self) -> bool {
        self.meanings.lock().is_empty()
    }

    /// The same meanings, for a new plan of the statement.
    pub fn copied(&self) -> LiteralLabels {
        LiteralLabels { meanings: self.meanings.lock().clone().into(), has_recalled: false.into() }
    }

    /// The label that a name first meant, if the enum still has it.
    pub fn recall(&self, ty: Type, text: &str) -> Option<Value> {
        let Type::Enum(it) = ty else { return None };
        let meaning = self.meanings.lock().get(&(type_oid(ty), text.to_owned())).cloned()?;
        self.has_recalled.store(true, Relaxed);
        it.labels.iter().any(|&(oid, _)| meaning == Value::Int(oid.into())).then_some(meaning)
    }

    /// Whether a plan rests on a former name, and so is of no use to a statement that is parsed afresh.
    pub fn has_recalled(&self) -> bool {
        self.has_recalled.load(Relaxed)
    }

    /// Keeps a literal's first meaning, and refuses any other.
    pub fn check(&self, ty: Type, text: &str, meaning: &Value) -> SqlResult<()> {
        self.check_key((type_oid(ty), text.to_owned()), meaning)
    }

    pub fn check_all(&self, later: &LiteralLabels) -> SqlResult<()> {
        let meanings = later.meanings.lock().clone();
        meanings.into_iter().try_for_each(|(key, meaning)| self.check_key(key, &meaning))
    }

    fn check_key(&self, key: (u32, String), meaning: &Value) -> SqlResult<()> {
        if self.meanings.lock().entry(key.clone()).or_insert_with(|| meaning.clone()) == meaning {
            return Ok(());
        }
        Err(SqlError::unsupported(format_args!(
            "running a statement that was prepared when '{}' meant another label",
            key.1
        ))
        .with_hint("Prepare the statement again, or pass the label as a parameter."))
    }
}
