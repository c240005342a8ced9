//! The settings of a report that calls `set_config`.
//!
//! On the source a call takes effect at once, and here when its statement ends. A policy, a view or
//! a function may read the setting meanwhile, in an order that is not the source's:
//!
//! ```sql
//! SELECT set_config('app.tenant', $1, true), (SELECT count(*) FROM invoices)
//! ```
//!
//! Constant calls at the start of such a list are known beforehand, and the whole report sees their
//! values. Invariant: any other call fails if the report has read another value of its setting, and
//! any later read fails too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_types::{SqlError, SqlResult, Type, Value};
use parking_lot::Mutex;
use sqlparser::ast;

use crate::scalar::{Binder, Expr, Scope};
use crate::setting::SettingValues;
use crate::statement::Context;
use crate::syntax::set_config::Placement;

/// A report that has read so many settings is taken to have read all.
const NAMES_MAX: usize = 256;

struct Watched {
    session: Arc<dyn SettingValues>,
    /// The values that are in force from the start. All names here are in lower case.
    leading: BTreeMap<String, String>,
    is_one_row: bool,
    read: Mutex<BTreeSet<String>>,
    changed: Mutex<BTreeMap<String, String>>,
}

/// The settings with which `statement` is to run as a report.
pub fn settings_of_report(
    statement: &ast::Statement,
    parameters: &[(Type, Value)],
    context: &Context,
) -> Option<Arc<dyn SettingValues>> {
    let session = context.session.settings.clone()?;
    let Some(Placement { is_one_row, leading }) = Placement::of(statement) else { return Some(session) };
    let known = |call: [&ast::Expr; 2]| {
        let [name, value] = call.map(|argument| constant(argument, parameters, context));
        // Only a setting of the application's own has no other effect than to be read.
        let name = name?.filter(|name| name.contains('.'))?.to_ascii_lowercase();
        session.checked(&name, value?.as_deref()).ok().map(|shown| (name, shown))
    };
    let leading = leading.into_iter().map_while(known).collect();
    Some(Arc::new(Watched { session, leading, is_one_row, read: Mutex::default(), changed: Mutex::default() }))
}

/// The text of a literal or a parameter, which may have been cast. The inner `None` is NULL.
fn constant(argument: &ast::Expr, parameters: &[(Type, Value)], context: &Context) -> Option<Option<String>> {
    let (types, values): (Vec<_>, Vec<_>) = parameters.iter().map(|(ty, value)| (Some(*ty), value.clone())).unzip();
    let bound = Binder::new(&types, &[], &context.locale).argument(argument, Type::Text, "set_config").ok()?;
    let mut inmost = &bound;
    while let Expr::Cast { value, .. } = inmost {
        inmost = value;
    }
    if !matches!(inmost, Expr::Constant(_)) && !matches!(inmost, Expr::Parameter(at) if *at < values.len()) {
        return None;
    }
    match bound.value(&Scope { row: &[], parameters: &values, sets: &[], context }).ok()? {
        Value::Text(text) => Some(Some(text)),
        _ => Some(None),
    }
}

impl Watched {
    fn value(&self, name: &str) -> Option<&str> {
        self.leading.get(name).map(String::as_str).or_else(|| self.session.get(name))
    }
}

impl SettingValues for Watched {
    fn all(&self) -> Vec<(String, String)> {
        let mut all = self.session.all();
        all.retain(|(name, _)| !self.leading.contains_key(name));
        all.extend(self.leading.clone());
        all
    }

    fn get(&self, name: &str) -> Option<&str> {
        let (name, mut read) = (name.to_ascii_lowercase(), self.read.lock());
        let value = self.value(&name);
        if read.len() < NAMES_MAX {
            read.insert(name);
        }
        value
    }

    fn is_withheld(&self, name: &str) -> bool {
        self.session.is_withheld(name)
    }

    fn note_set(&self, name: &str) -> SqlResult<()> {
        self.session.note_set(name)
    }

    fn checked(&self, name: &str, value: Option<&str>) -> SqlResult<String> {
        let (shown, read) = (self.session.checked(name, value)?, self.read.lock());
        if (read.contains(name) || read.len() == NAMES_MAX) && self.value(name) != Some(&shown) {
            return Err(SqlError::unsupported(format_args!("changing {name} in a statement that depends on it"))
                .with_hint("set_config takes effect when its statement ends. Call it in a SELECT of its own."));
        }
        let earlier = self.changed.lock().insert(name.to_owned(), shown.clone());
        // The last row decides on the source, and a report computes its rows in any order.
        if !self.is_one_row && earlier.is_some_and(|earlier| earlier != shown) {
            return Err(SqlError::unsupported(format_args!("giving {name} another value for each row"))
                .with_hint("Choose one row, with WHERE or LIMIT."));
        }
        Ok(shown)
    }
}
