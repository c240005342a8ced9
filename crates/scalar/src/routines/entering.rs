//! The context in which a function's body runs: its owner's rights, and its `SET` clauses.

use std::sync::Arc;

use freshet_context::Context;
use freshet_context::access::{narrower_path, revoked_built_ins};
use freshet_context::namespace::SearchPath;
use freshet_syntax::setting::{SettingValues, bears_on_answers, duration, duration_text, size_text, switch};
use freshet_types::routine::Routine;
use freshet_types::{SqlError, SqlResult};

/// A session's settings, with one that a function has set.
struct Overlaid {
    outer: Option<Arc<dyn SettingValues>>,
    name: String,
    /// As `SHOW` prints it, if that is known.
    value: Option<String>,
}

impl SettingValues for Overlaid {
    fn all(&self) -> Vec<(String, String)> {
        let others =
            self.outer.iter().flat_map(|it| it.all()).filter(|(name, _)| !name.eq_ignore_ascii_case(&self.name));
        others.chain(self.value.clone().map(|value| (self.name.clone(), value))).collect()
    }

    fn get(&self, name: &str) -> Option<&str> {
        if name.eq_ignore_ascii_case(&self.name) { self.value.as_deref() } else { self.outer.as_ref()?.get(name) }
    }

    fn is_withheld(&self, name: &str) -> bool {
        self.value.is_none() && name.eq_ignore_ascii_case(&self.name)
            || self.outer.as_ref().is_some_and(|outer| outer.is_withheld(name))
    }

    fn note_set(&self, name: &str) -> SqlResult<()> {
        self.outer.as_ref().map_or(Ok(()), |outer| outer.note_set(name))
    }

    fn checked(&self, name: &str, value: Option<&str>) -> SqlResult<String> {
        self.outer.as_ref().ok_or_else(|| SqlError::unsupported("changing a setting here"))?.checked(name, value)
    }
}

/// Applies `SECURITY DEFINER` and the `SET` clauses of `routine`.
pub fn enter(routine: &Routine, context: &mut Context) -> SqlResult<()> {
    if routine.is_security_definer {
        become_owner(routine, context)?;
    }
    for setting in &routine.settings {
        let (name, value) = setting.split_once('=').unwrap_or((setting, ""));
        set(name, value, context).map_err(|error| error.with_detail(format!("Function {} sets it.", routine.name)))?;
    }
    if routine.is_security_definer || !routine.settings.is_empty() {
        context.frame.is_altered = true;
        if let Some(view) = context.frame.view()
            && let Some(path) = narrower_path(context, view)?
        {
            context.session.search_path = path.into();
        }
    }
    Ok(())
}

/// A login's own list of tables still holds, and one that is no role of the source's gains no rights.
fn become_owner(routine: &Routine, context: &mut Context) -> SqlResult<()> {
    let view = context.frame.view().ok_or_else(|| SqlError::unsupported("SECURITY DEFINER here"))?;
    context.session.user = context.session.user.as_definer(routine.owner, view)?;
    context.locale.revoked = revoked_built_ins(context, view)?;
    // `$user` now means the owner, who may use other schemas too.
    let sets_path = routine.settings.iter().any(|setting| setting.starts_with("search_path="));
    if !sets_path
        && context.session.search_path.check_known().is_ok()
        && let Some(path) = context.setting("search_path").map(str::to_owned)
    {
        set("search_path", &path, context)?;
    }
    Ok(())
}

fn set(name: &str, value: &str, context: &mut Context) -> SqlResult<()> {
    let refusal = || SqlError::unsupported(format_args!("{name} = '{value}' in a function"));
    let shown = match &*name.to_ascii_lowercase() {
        "search_path" => {
            context.session.search_path =
                SearchPath::parse(value, context.session.user.current_name()).ok_or_else(refusal)?.into();
            Some(value.to_owned())
        }
        "timezone" => {
            context.locale.zone = context.locale.zone.for_session(value)?;
            Some(context.locale.zone.name().to_owned())
        }
        _ if bears_on_answers(name) => {
            let is_unchanged = context.setting(name).is_some_and(|current| current.eq_ignore_ascii_case(value));
            return if is_unchanged { Ok(()) } else { Err(refusal()) };
        }
        name => shown(name, value),
    };
    if let Some(outer) = context.session.settings.as_ref().filter(|_| name.contains('.')) {
        // A brief call may be only a planner's trial, of which the session must keep no trace.
        if context.frame.calls.is_some() && outer.get(name).is_none() {
            context.frame.check_may_be_long()?;
        }
        outer.note_set(name)?;
    }
    context.session.settings =
        Some(Arc::new(Overlaid { outer: context.session.settings.take(), name: name.into(), value: shown }));
    Ok(())
}

/// What `SHOW` prints for a value that a `SET` clause has kept as it was written. `None` if that is not known.
fn shown(name: &str, value: &str) -> Option<String> {
    match name {
        _ if name.contains('.') || name == "application_name" || matches!(value, "on" | "off") => {
            Some(value.to_owned())
        }
        "row_security" => switch(value).ok().map(|is_on| if is_on { "on" } else { "off" }.to_owned()),
        _ if name.ends_with("_timeout") => duration(value).ok().map(duration_text),
        _ => size_text(name, value),
    }
}
