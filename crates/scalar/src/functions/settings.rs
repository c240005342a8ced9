//! Functions that read and change a session's settings.

use freshet_context::Context;
use freshet_syntax::lacking_settings::no_such_setting;
use freshet_syntax::setting::SettingChange;
use freshet_types::Type::{Bool, Text};
use freshet_types::{SqlError, SqlResult, SqlState, Value};

use super::{Arguments, Body, Function, Volatility, text};

const CHANGES_MAX: usize = 1024;
const CHANGED_BYTES_MAX: usize = 4 << 20;

pub(super) static FUNCTIONS: &[Function] = &[
    function("current_setting", &[Text], Volatility::Stable, current),
    function("current_setting", &[Text, Bool], Volatility::Stable, current),
    function("set_config", &[Text, Text, Bool], Volatility::Volatile, change),
];

const fn function(
    name: &'static str,
    arguments: &'static [freshet_types::Type],
    volatility: Volatility,
    body: Body,
) -> Function {
    Function { name, arguments, returns: Text, volatility, body: Some(body) }
}

/// The session's value of a setting. Fails if it has none here, and may have one on the source.
pub(super) fn value_of<'a>(name: &str, context: &'a Context) -> SqlResult<Option<&'a str>> {
    unless_withheld(name, context.setting(name), context)
}

/// The same for a setting of an extension. A reset leaves that empty here, and at the server's value on the source.
pub(super) fn extensions_value_of<'a>(name: &str, context: &'a Context) -> SqlResult<Option<&'a str>> {
    unless_withheld(name, context.setting(name).filter(|value| !value.is_empty()), context)
}

fn unless_withheld<'a>(name: &str, value: Option<&'a str>, context: &Context) -> SqlResult<Option<&'a str>> {
    if value.is_some() || !context.session.settings.as_ref().is_some_and(|settings| settings.is_withheld(name)) {
        return Ok(value);
    }
    if !name.contains('.') {
        return Err(SqlError::unsupported(format_args!("reading {name} in a function that gives it this value")));
    }
    Err(SqlError::unsupported(format_args!("reading {name} from the source's configuration"))
        .with_detail(
            "The server's files set it, or the decoder may not read them and no function, view or policy names it.",
        )
        .with_hint("Give it a value with SET, or with ALTER DATABASE on the source."))
}

fn current(a: Arguments<'_>) -> SqlResult<Value> {
    let name = a.text(0)?;
    // A change on another thread either sees that the value has been read, or is seen here.
    let value = value_of(name, a.context)?;
    let outdates = |it: &SettingChange| it.value.is_none() || it.value.as_deref() != value;
    if a.context.session.setting_changes.lock().iter().any(|it| it.name.eq_ignore_ascii_case(name) && outdates(it)) {
        return Err(SqlError::unsupported("reading a setting in the statement that changes it"));
    }
    match value {
        Some(value) => text(value),
        None if a.values.get(1) != Some(&Value::Bool(true)) => Err(no_such_setting(name)),
        // The source has many settings that we lack. A name with a dot is none of those.
        None if name.contains('.') || !a.context.has_source() => Ok(Value::Null),
        None => Err(SqlError::unsupported(format_args!("the setting {name}"))),
    }
}

fn change(a: Arguments<'_>) -> SqlResult<Value> {
    if a.values[0].is_null() {
        return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "SET requires parameter name").certain());
    }
    let (name, value) = (a.text(0)?.to_ascii_lowercase(), (!a.values[1].is_null()).then(|| a.text(1)).transpose()?);
    let is_definer = a.context.session.user.assumed_role.as_ref().is_some_and(|role| role.is_definer);
    if is_definer && matches!(&*name, "role" | "session_authorization") {
        let message = format!("cannot set parameter \"{name}\" within security-definer function");
        return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).certain());
    }
    let mut changes = a.context.session.setting_changes.lock();
    let bytes: usize = changes.iter().filter_map(|change| change.value.as_ref()).map(String::len).sum();
    let settings =
        a.context.session.settings.as_ref().filter(|_| changes.len() < CHANGES_MAX && bytes < CHANGED_BYTES_MAX);
    let settings = settings.ok_or_else(|| SqlError::unsupported("set_config here"))?;
    let shown = settings.checked(&name, value)?;
    if name.contains('.') {
        settings.note_set(&name)?;
    }
    changes.push(SettingChange { name, value: value.map(str::to_owned), is_local: a.values[2] == Value::Bool(true) });
    text(shown)
}
