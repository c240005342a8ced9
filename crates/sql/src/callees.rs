//! Waits for the functions that a cursor's functions call.
//!
//! A body is bound when it runs, and a statement starts again if it then lacks a definition. A cursor
//! cannot, since it has the snapshot of its DECLARE. So that waits beforehand, for every function that
//! its text names, and for those that theirs name. Any error is left to the FETCH that meets it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_types::SqlResult;
use freshet_value::locale::SourceOverrides;

use crate::namespace::Reference;
use crate::rights::latest_view;
use crate::routines::{Caller, candidates};
use crate::statement::Context;
use crate::syntax::lexemes;
use crate::table_wait::TableWait;

const PAUSE: Duration = Duration::from_millis(20);
const PAUSES_MAX: u32 = 500;

/// Returns once the node has the definitions that `text` may lead to, or after ten seconds.
pub async fn await_definitions(text: &str, context: &Context) -> SqlResult<()> {
    for _ in 0..PAUSES_MAX {
        if !context.has_source() || !read_definitions(text, context).is_err_and(|error| TableWait::may_help(&error)) {
            break;
        }
        tokio::time::sleep(PAUSE).await;
    }
    Ok(())
}

fn read_definitions(text: &str, context: &Context) -> SqlResult<()> {
    let (view, mut context) = (latest_view(&*context.runtime.database)?, context.clone());
    if !context.locale.overrides.are_those_of(&*view)? {
        context.locale.overrides = Arc::new(SourceOverrides::read(&*view)?);
    }
    let caller = Caller { context: &context, view: &*view, is_printed: true };
    let (mut texts, mut seen) = (vec![text.to_owned()], BTreeSet::new());
    while let Some(text) = texts.pop() {
        for word in lexemes(&text) {
            let name =
                if word.starts_with('"') { word.trim_matches('"').to_owned() } else { word.to_ascii_lowercase() };
            for entry in context.locale.overrides.routines_named(&name) {
                if seen.insert((&entry.schema, name.clone())) {
                    let function =
                        Reference { schema: Some(entry.schema.as_str().into()), table: name.as_str().into() };
                    texts.extend(candidates(&function, caller)?.iter().map(|routine| routine.body.clone()));
                }
            }
        }
    }
    Ok(())
}
