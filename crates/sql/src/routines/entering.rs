//! The context in which a function's body runs: its owner's rights, and its `SET` clauses.

use std::sync::Arc;

use freshet_types::roles::SourceRoles;
use freshet_types::routine::Routine;
use freshet_types::settings::DatabaseSettings;
use freshet_types::{SqlError, SqlResult, SqlState};

use crate::namespace::SearchPath;
use crate::rights::BoundRole;
use crate::setting::SettingValues;
use crate::statement::Context;

/// Beside the followed ones, the settings that can change an answer.
const BEARING_ON_ANSWERS: [&str; 5] =
    ["role", "session_authorization", "quote_all_identifiers", "lc_time", "default_text_search_config"];

/// A session's settings, with one that a function has set.
struct Overlaid {
    outer: Option<Arc<dyn SettingValues>>,
    name: String,
    value: String,
}

impl SettingValues for Overlaid {
    fn all(&self) -> Vec<(String, String)> {
        let others =
            self.outer.iter().flat_map(|it| it.all()).filter(|(name, _)| !name.eq_ignore_ascii_case(&self.name));
        others.chain([(self.name.clone(), self.value.clone())]).collect()
    }

    fn checked(&self, _: &str, _: Option<&str>) -> SqlResult<String> {
        Err(SqlError::unsupported("changing a setting in a function"))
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
        if let Some(role) = &context.user.role {
            context.search_path = role.usable_part(&context.search_path);
        }
    }
    Ok(())
}

/// A login's own list of tables still holds, and one that is no role of the source's gains no rights.
fn become_owner(routine: &Routine, context: &mut Context) -> SqlResult<()> {
    let view = context.frame.view().ok_or_else(|| SqlError::unsupported("SECURITY DEFINER here"))?;
    let roles = SourceRoles::read(view)?.unwrap_or_default();
    let (name, owner) = roles.by_name.iter().find(|(_, role)| role.oid == routine.owner).ok_or_else(|| {
        SqlError::new(SqlState::OBJECT_IN_USE, format!("the owner of {} is being read from the source", routine.name))
    })?;
    context.user.name = name.as_str().into();
    if let Some(role) = &mut context.user.role {
        *role = Arc::new(BoundRole {
            oid: owner.oid,
            is_superuser: owner.is_superuser.into(),
            rights: role.rights.clone(),
        });
    }
    // `$user` now means the owner, who may use other schemas too.
    let sets_path = routine.settings.iter().any(|setting| setting.starts_with("search_path="));
    if !sets_path
        && context.search_path.check_known().is_ok()
        && let Some(path) = current("search_path", context)?
    {
        set("search_path", &path, context)?;
    }
    Ok(())
}

fn current(name: &str, context: &Context) -> SqlResult<Option<String>> {
    Ok(context.all_settings()?.into_iter().find(|(known, _)| known.eq_ignore_ascii_case(name)).map(|(_, value)| value))
}

fn set(name: &str, value: &str, context: &mut Context) -> SqlResult<()> {
    let refusal = || SqlError::unsupported(format_args!("{name} = '{value}' in a function"));
    let mut bearing = DatabaseSettings::FOLLOWED.iter().chain(&BEARING_ON_ANSWERS);
    match &*name.to_ascii_lowercase() {
        "search_path" => context.search_path = SearchPath::parse(value, &context.user.name).ok_or_else(refusal)?.into(),
        "timezone" => context.locale.zone = context.locale.zone.for_session(value)?,
        _ if bearing.any(|it| it.eq_ignore_ascii_case(name)) => {
            let is_unchanged = current(name, context)?.is_some_and(|current| current.eq_ignore_ascii_case(value));
            return if is_unchanged { Ok(()) } else { Err(refusal()) };
        }
        _ => {}
    }
    context.settings =
        Some(Arc::new(Overlaid { outer: context.settings.take(), name: name.into(), value: value.into() }));
    Ok(())
}
