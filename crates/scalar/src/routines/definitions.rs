//! Finds the functions that a name may mean, and checks that the session may run one.

use std::sync::Arc;

use freshet_context::Context;
use freshet_context::access::check_execute;
use freshet_context::namespace::{PG_CATALOG, Reference};
use freshet_syntax::lexemes;
use freshet_types::database::View;
use freshet_types::mirror::{Mirror, ROUTINES};
use freshet_types::name::PUBLIC;
use freshet_types::routine::{Routine, RoutineEntry};
use freshet_types::{Malformed, SqlError, SqlResult, SqlState, Table, TableName};
use freshet_value::locale::Locale;

use super::sql_body::ignores_a_parameter;
use crate::{Function, Volatility};

/// Where a call stands.
#[derive(Clone, Copy)]
pub struct Caller<'a> {
    pub context: &'a Context,
    pub view: &'a dyn View,
    /// The source printed the text, as it does a view's. A bare name then means a built-in function,
    /// and nobody needs rights to a schema.
    pub is_printed: bool,
}

/// What a plan assumes of one call.
#[derive(Clone)]
pub struct RoutineUse {
    pub name: Reference<'static>,
    pub is_printed: bool,
    /// The role that needs `EXECUTE`, if that is not the current one.
    pub(crate) executor: Option<u32>,
    /// The digests of all the functions that the name could mean.
    pub candidates: Vec<i64>,
    pub chosen: Arc<Routine>,
    /// The tables whose rows it takes or gives. Its digest leaves their columns out.
    pub(crate) row_tables: Vec<Arc<Table>>,
}

impl<'a> Caller<'a> {
    /// The functions that `name` may mean, in the order of the search path.
    pub fn entries(&self, name: &Reference<'_>) -> Vec<&'a RoutineEntry> {
        let all = self.context.locale.overrides.routines_named(&name.table);
        let is_searched = |schema: &str| !self.is_printed || name.schema.is_some() || schema == PG_CATALOG;
        let mut entries = Vec::new();
        for place in name.candidates(&self.context.session.search_path).filter(|it| is_searched(&it.schema)) {
            entries.extend(all.clone().filter(|entry| entry.schema == place.schema));
        }
        entries
    }

    /// Fails if a hidden search path could lead to a function that is not in `public`.
    pub(crate) fn check_unambiguous(&self, name: &Reference<'_>) -> SqlResult<()> {
        let mut all = self.context.locale.overrides.routines_named(&name.table);
        let is_elsewhere = !self.is_printed && all.any(|entry| entry.schema != PUBLIC);
        if is_elsewhere { name.check_independent_of_path(self.context) } else { Ok(()) }
    }
}

/// The definitions of the functions that `name` may mean, in the order of the search path.
pub fn candidates(name: &Reference<'_>, caller: Caller<'_>) -> SqlResult<Vec<Arc<Routine>>> {
    caller.check_unambiguous(name)?;
    let wait = |what| {
        SqlError::new(SqlState::OBJECT_IN_USE, format!("function {name} is being {what}"))
            .with_hint("Try again shortly.")
    };
    let find = |&RoutineEntry { digest, .. }| {
        if digest == RoutineEntry::CHANGING {
            return Err(wait("altered on the source"));
        }
        let read = || read(digest, caller.view);
        let found = caller.view.memo().map_or_else(read, |memo| memo.source_routines.get_or_read(digest, read))?;
        found.ok_or_else(|| wait("read from the source"))
    };
    caller.entries(name).into_iter().map(find).collect()
}

fn read(digest: i64, view: &dyn View) -> SqlResult<Option<Arc<Routine>>> {
    let (mirror, wanted, mut found) = (Mirror::shared(view)?, digest.to_string(), None);
    let Some(routines) = mirror.relations.get(ROUTINES) else { return Ok(None) };
    routines.look_up(&[Some(&wanted)], view, |row| {
        if let &[_, Some(definition)] = row {
            found = Some(
                serde_json::from_str(definition).map_err(|_| Malformed("a function's definition does not parse"))?,
            );
        }
        Ok(())
    })?;
    Ok(found)
}

/// The definitions of the tables whose rows `routine` takes or gives.
pub fn row_tables(routine: &Routine, view: &dyn View) -> SqlResult<Vec<Arc<Table>>> {
    let rows = routine.types.values().filter(|it| it.kind == 't');
    rows.filter_map(|it| view.table(&TableName::new(&*it.name.schema, &*it.name.name).spelled()).transpose()).collect()
}

impl RoutineUse {
    /// Whether the name still means the same function, and this session may run it.
    pub fn holds(&self, context: &Context, view: &dyn View) -> bool {
        let caller = Caller { context, view, is_printed: self.is_printed };
        let is_unchanged = |then: &Arc<Table>| matches!(view.table(&then.name), Ok(Some(now)) if Arc::ptr_eq(then, &now) || *then == now);
        caller.entries(&self.name).iter().map(|entry| &entry.digest).eq(&self.candidates)
            && self.row_tables.iter().all(is_unchanged)
            && caller.check_unambiguous(&self.name).is_ok()
            && self.check_rights(context, view).is_ok()
    }

    /// Fails unless the session's role has `EXECUTE` on the function, and `USAGE` on its schema.
    pub(crate) fn check_rights(&self, context: &Context, view: &dyn View) -> SqlResult<()> {
        let Some(executor) = self.executor.filter(|_| context.session.user.current_role().is_some()) else {
            return check_execute(&self.chosen, !self.is_printed, context, view);
        };
        let mut context = context.clone();
        context.session.user = context.session.user.as_definer(executor, view)?;
        check_execute(&self.chosen, false, &context, view)
    }

    /// Whether a definition makes a call that the session could not write itself. Its result may be a secret.
    pub fn is_closed(&self, context: &Context, view: &dyn View) -> bool {
        let written = || RoutineUse { is_printed: false, executor: None, ..self.clone() };
        self.is_printed && written().check_rights(context, view).is_err()
    }

    /// Whether PostgreSQL makes the call even in a subquery's column that nothing reads, as
    /// `remove_unused_subquery_outputs` has it. Views rely on that for functions that guard them.
    pub fn must_run(&self) -> bool {
        self.chosen.volatility == 'v'
    }

    /// Whether the call loses an argument, and with it any column in that, once it is inlined.
    pub fn may_drop_argument(&self, locale: &Locale) -> bool {
        ignores_a_parameter(&self.chosen, locale.conventions)
    }

    /// Whether the call may fail for one session and not for another, and so guard its query. It is
    /// then made wherever PostgreSQL computes a value that it does not need, as for rows that OFFSET skips.
    pub fn may_guard(&self) -> bool {
        self.chosen.volatility != 'i'
    }
}

/// Whether the text of `routine` names a built-in function that has at least this volatility.
pub fn names_built_in(routine: &Routine, volatility: Volatility) -> bool {
    names_in(routine).any(|name| Function::volatility_of(&name) >= Some(volatility))
}

/// Whether the text of `routine` names a function or a view of the source's, or builds a statement.
pub fn may_reach_further(routine: &Routine, Locale { overrides, .. }: &Locale) -> bool {
    names_in(routine).any(|name| {
        name == "execute" || overrides.routines_named(&name).next().is_some() || overrides.have_view_named(&name)
    })
}

fn names_in(routine: &Routine) -> impl Iterator<Item = String> {
    let words = lexemes(&routine.body).filter(|word| word.contains(char::is_alphabetic));
    words.map(|word| if word.starts_with('"') { word.trim_matches('"').to_owned() } else { word.to_ascii_lowercase() })
}
