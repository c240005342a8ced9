//! Where a setting comes from: its flag, else its `FRESHET_*` variable, else the `--config` file, else
//! its default.
//!
//! A line of the file is turned into the flag of the same name, so every setting is declared, checked
//! and documented once, on its flag.
//!
//! A mistake may be in a line or a word that holds a password, so no complaint repeats one.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use clap::builder::BoolishValueParser;
use clap::error::{ContextKind, ContextValue};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command, Parser};
use toml::Value;

pub const VARIABLE_PREFIX: &str = "FRESHET_";
/// A program that starts again in its own place says here where it has left the text of a `--config` that was a pipe.
pub const CONFIG_COPY: &str = "_FRESHET_CONFIG_COPY";

/// Also returns the text of the `--config`, if that cannot be read again. Exits, as clap does, on `--help` or a bad flag.
pub fn parse<P: Parser>(mut words: Vec<OsString>) -> anyhow::Result<(P, Option<String>)> {
    let (command, mut piped) = (with_variables(P::command()), None);
    check_variables(&command)?;
    if let Ok(given) = command.clone().ignore_errors(true).try_get_matches_from(&words) {
        let mut built = command.clone();
        built.build();
        let (verb, given) = innermost(&built, &given);
        if let Some(path) = given.get_one::<PathBuf>("config") {
            let text = fs::read_to_string(std::env::var_os(CONFIG_COPY).unwrap_or(path.into()))
                .with_context(|| format!("cannot read {}; check the path after --config", path.display()))?;
            words.extend(flags_from_file(path, &text, verb, given)?);
            piped = Some(text).filter(|_| !path.is_file());
        }
    }
    let given = command.try_get_matches_from(words).unwrap_or_else(|error| hide_passwords(error).exit());
    Ok((P::from_arg_matches(&given)?, piped))
}

fn hide_passwords(mut error: clap::Error) -> clap::Error {
    let word = |error: &clap::Error, kind| error.get(kind).map(ContextValue::to_string).unwrap_or_default();
    let is_source = word(&error, ContextKind::InvalidArg).starts_with("--source ");
    for kind in [ContextKind::InvalidValue, ContextKind::InvalidArg, ContextKind::InvalidSubcommand] {
        let word = word(&error, kind);
        let may_hold_one = ["://", "@", "="].iter().any(|mark| word.contains(mark)) && !word.starts_with("--");
        if may_hold_one || (is_source && kind == ContextKind::InvalidValue && !word.is_empty()) {
            error.insert(kind, ContextValue::String("(not shown)".into()));
            error.remove(ContextKind::Suggested);
        }
    }
    error
}

fn with_variables(command: Command) -> Command {
    command.mut_subcommands(with_variables).mut_args(|arg| {
        let Some(long) = arg.get_long() else { return arg };
        let variable = format!("{VARIABLE_PREFIX}{}", long.to_uppercase().replace('-', "_"));
        let arg = arg.env(variable).hide_env(true);
        if is_switch(&arg) { arg.value_parser(BoolishValueParser::new()) } else { arg }
    })
}

/// One environment may serve several verbs, so a variable need only belong to one of them.
fn check_variables(command: &Command) -> anyhow::Result<()> {
    fn knows(command: &Command, variable: &OsStr) -> bool {
        command.get_arguments().any(|arg| arg.get_env() == Some(variable))
            || command.get_subcommands().any(|command| knows(command, variable))
    }
    for (name, _) in std::env::vars_os() {
        ensure!(
            !name.to_string_lossy().starts_with(VARIABLE_PREFIX) || knows(command, &name),
            "the variable {} is no setting; unset it, or name it after a flag, as FRESHET_PEER_LISTEN is after --peer-listen",
            name.display()
        );
    }
    Ok(())
}

fn is_switch(arg: &Arg) -> bool {
    matches!(arg.get_action(), ArgAction::SetTrue)
}

fn innermost<'a>(command: &'a Command, given: &'a ArgMatches) -> (&'a Command, &'a ArgMatches) {
    match given.subcommand().and_then(|(name, given)| Some((command.find_subcommand(name)?, given))) {
        Some((command, given)) => innermost(command, given),
        None => (command, given),
    }
}

/// The file's settings as flags, less those that a flag or a variable has given.
fn flags_from_file(path: &Path, text: &str, verb: &Command, given: &ArgMatches) -> anyhow::Result<Vec<OsString>> {
    let file = path.display();
    let table: toml::Table = text.parse().map_err(|error: toml::de::Error| {
        let line = 1 + text.bytes().take(error.span().map_or(0, |span| span.start)).filter(|&it| it == b'\n').count();
        anyhow!("{file} is not valid TOML: {}; correct line {line}", error.message().trim_end())
    })?;

    let mut flags = Vec::new();
    for (name, value) in &table {
        let long = name.replace('_', "-");
        ensure!(long != "config", "{file} sets `config`, but one file cannot include another; merge the two");
        let Some(arg) = verb.get_arguments().find(|arg| arg.get_long() == Some(&long)) else {
            let verb = verb.get_bin_name().unwrap_or(verb.get_name());
            bail!(
                "{file} sets `{name}`, which `{verb}` does not have; remove it, or see `{verb} --help` for the names"
            );
        };
        if given.value_source(arg.get_id().as_str()).is_some_and(|source| source != ValueSource::DefaultValue) {
            continue;
        }
        match value {
            Value::Boolean(on) if is_switch(arg) => flags.extend(on.then(|| format!("--{long}").into())),
            value => {
                let wrong = || anyhow!("{file}: set `{name}` to a string, a number or a list of them");
                // A flag whose values may have commas of their own is repeated instead.
                let is_repeated = matches!(arg.get_action(), ArgAction::Append) && arg.get_value_delimiter().is_none();
                for value in value.as_array().filter(|_| is_repeated).map_or(std::slice::from_ref(value), |all| all) {
                    flags.push(format!("--{long}={}", as_word(value).ok_or_else(wrong)?).into());
                }
            }
        }
    }
    Ok(flags)
}

fn as_word(value: &Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text.clone()),
        Value::Integer(_) | Value::Float(_) | Value::Boolean(_) => Some(value.to_string()),
        Value::Array(items) => Some(items.iter().map(as_word).collect::<Option<Vec<_>>>()?.join(",")),
        Value::Datetime(_) | Value::Table(_) => None,
    }
}
