//! The grammar of commands on the session and its transaction.

use freshet_types::name::quoted;
use freshet_types::{SqlError, SqlResult};
use sqlparser::tokenizer::Token;

use super::Command;
use super::words::Words;

#[derive(Debug, PartialEq, Eq)]
pub enum Control {
    Begin {
        modes: Modes,
        tag: &'static str,
    },
    SetModes(Modes),
    SetSnapshot(String),
    /// `chain` starts another transaction with the same modes.
    Commit {
        chain: bool,
    },
    Rollback {
        chain: bool,
    },
    Savepoint(String),
    Release(String),
    RollbackTo(String),
}

/// The modes that a command names. It leaves the others as they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Modes {
    pub isolation: Option<&'static str>,
    pub read_only: Option<bool>,
}

/// `None`, with nothing taken, if the statement is of another kind.
pub fn parse(words: &mut Words) -> SqlResult<Option<Command>> {
    let Token::Word(first) = words.peek() else { return Ok(None) };
    let rest: fn(&mut Words) -> SqlResult<Command> = match first.value.to_ascii_lowercase().as_str() {
        _ if first.quote_style.is_some() => return Ok(None),
        "begin" => |words| skip_noise(words).and_then(|()| begin(words, "BEGIN")),
        "start" => |words| words.expect("transaction").and_then(|()| begin(words, "START TRANSACTION")),
        "commit" | "end" => commit,
        "rollback" | "abort" => rollback,
        "savepoint" => |words| Ok(Command::Transaction(Control::Savepoint(words.name()?))),
        "release" => |words| Ok(Command::Transaction(Control::Release(name_after(words, "savepoint")?))),
        "set" => set,
        "reset" => |words| all_or(words, setting_name).map(Command::Reset),
        "show" => |words| all_or(words, setting_name).map(Command::Show),
        "deallocate" => deallocate,
        "discard" => discard,
        "unlisten" => unlisten,
        "wait" => super::wait::parse,
        "vacuum" => |words| Ok(maintenance(words, "VACUUM")),
        "analyze" | "analyse" => |words| Ok(maintenance(words, "ANALYZE")),
        "checkpoint" => |_| Ok(Command::Maintenance("CHECKPOINT")),
        _ => return Ok(None),
    };
    words.name()?;
    rest(words).map(Some)
}

fn skip_noise(words: &mut Words) -> SqlResult<()> {
    if words.take("prepared") {
        return Err(SqlError::unsupported("two-phase commit"));
    }
    words.take_any(&["work", "transaction"]);
    Ok(())
}

fn begin(words: &mut Words, tag: &'static str) -> SqlResult<Command> {
    Ok(Command::Transaction(Control::Begin { modes: modes(words)?, tag }))
}

fn commit(words: &mut Words) -> SqlResult<Command> {
    skip_noise(words)?;
    Ok(Command::Transaction(Control::Commit { chain: chain(words) }))
}

fn rollback(words: &mut Words) -> SqlResult<Command> {
    skip_noise(words)?;
    Ok(Command::Transaction(match words.take("to") {
        true => Control::RollbackTo(name_after(words, "savepoint")?),
        false => Control::Rollback { chain: chain(words) },
    }))
}

fn chain(words: &mut Words) -> bool {
    !words.take("and no chain") && words.take("and chain")
}

/// A name behind an optional keyword, which is itself the name if it comes last.
fn name_after(words: &mut Words, keyword: &str) -> SqlResult<String> {
    if words.take(keyword) && words.at_end() { Ok(keyword.to_owned()) } else { words.name() }
}

fn modes(words: &mut Words) -> SqlResult<Modes> {
    const LEVELS: [&str; 4] = ["read committed", "repeatable read", "read uncommitted", "serializable"];
    let mut modes = Modes::default();
    while !words.at_end() {
        if words.take("isolation level") {
            let level = LEVELS.into_iter().find(|level| words.take(level));
            modes.isolation = Some(level.ok_or_else(|| words.unexpected())?);
        } else if words.take("read only") {
            modes.read_only = Some(true);
        } else if words.take("read write") {
            modes.read_only = Some(false);
        } else if !words.take_any(&["deferrable", "not deferrable"]) {
            return Err(words.unexpected());
        }
        words.take_token(Token::Comma);
    }
    Ok(modes)
}

fn set(words: &mut Words) -> SqlResult<Command> {
    if words.take("session characteristics as transaction") {
        return modes(words).map(Command::SetDefaultModes);
    }
    if words.take("transaction snapshot") {
        return Ok(Command::Transaction(Control::SetSnapshot(words.value()?)));
    }
    if words.take("constraints") {
        return Err(SqlError::unsupported("SET CONSTRAINTS"));
    }
    if words.take("session authorization") {
        return set_user(words, "session_authorization", false);
    }
    let local = !words.take("session") && words.take("local");
    if words.take("session authorization") {
        return set_user(words, "session_authorization", local);
    }
    if words.take("transaction") {
        return Ok(Command::Transaction(Control::SetModes(modes(words)?)));
    }
    let spelled_out = [("time zone", "timezone"), ("names", "client_encoding"), ("schema", "search_path")];
    let name = match spelled_out.iter().find(|(phrase, _)| words.take(phrase)) {
        Some((_, name)) => (*name).to_owned(),
        None => {
            let name = setting_name(words)?;
            if !words.take_token(Token::Eq) && !words.take("to") {
                return if name == "role" { set_user(words, &name, local) } else { Err(words.unexpected()) };
            }
            name
        }
    };
    if name == "timezone" && words.take("interval") {
        return Ok(Command::Set { name, value: Some(hours_of_interval(words)?), local });
    }
    let to_default = words.take("default") || (name == "timezone" && words.take("local"));
    let item = |words: &mut Words| {
        let is_number = matches!(words.peek(), Token::Number(..) | Token::Minus | Token::Plus);
        let value = words.value()?;
        Ok(match value.parse::<i32>() {
            // PostgreSQL's grammar reads an integer, and prints it again: `007` is `7`.
            Ok(integer) if is_number => integer.to_string(),
            _ if name == "search_path" => quoted(&value).into_owned(),
            _ => value,
        })
    };
    let value = if to_default { None } else { Some(words.list(item)?.join(", ")) };
    Ok(Command::Set { name, value, local })
}

/// The rest of `SET ROLE` or `SET SESSION AUTHORIZATION`.
fn set_user(words: &mut Words, setting: &str, local: bool) -> SqlResult<Command> {
    let value = if words.take("default") { None } else { Some(words.value()?) };
    Ok(Command::Set { name: setting.to_owned(), value, local })
}

/// `'-08:00' HOUR TO MINUTE`, as a number of hours.
fn hours_of_interval(words: &mut Words) -> SqlResult<String> {
    let text = words.value()?;
    words.take("hour to minute");
    let (sign, size) = text.strip_prefix('-').map_or(("", text.trim_start_matches('+')), |size| ("-", size));
    match size.split_once(':').map(|(hours, minutes)| (hours.parse::<u8>(), minutes.parse::<u8>())) {
        Some((Ok(hours), Ok(minutes @ (0 | 15 | 30 | 45)))) => {
            Ok(format!("{sign}{}", f64::from(hours) + f64::from(minutes) / 60.0))
        }
        _ => Err(SqlError::unsupported(format_args!("the interval '{text}' as a time zone"))
            .with_hint("Write it as '-08:00'.")),
    }
}

fn setting_name(words: &mut Words) -> SqlResult<String> {
    let spelled_out = [
        ("time zone", "timezone"),
        ("transaction isolation level", "transaction_isolation"),
        ("session authorization", "session_authorization"),
    ];
    if let Some((_, name)) = spelled_out.iter().find(|(phrase, _)| words.take(phrase)) {
        return Ok((*name).to_owned());
    }
    let mut name = words.name()?;
    while words.take_token(Token::Period) {
        name.push('.');
        name.push_str(&words.name()?);
    }
    Ok(name.to_ascii_lowercase())
}

fn all_or(words: &mut Words, name: fn(&mut Words) -> SqlResult<String>) -> SqlResult<Option<String>> {
    if words.take("all") { Ok(None) } else { name(words).map(Some) }
}

fn deallocate(words: &mut Words) -> SqlResult<Command> {
    words.take("prepare");
    all_or(words, Words::name).map(Command::Deallocate)
}

fn discard(words: &mut Words) -> SqlResult<Command> {
    match words.name()?.as_str() {
        "all" => Ok(Command::DiscardAll),
        _ => Err(SqlError::unsupported("any DISCARD but DISCARD ALL")),
    }
}

/// No session listens, so there is nothing to undo. Pools send this to reset a connection, and a standby accepts it.
fn unlisten(words: &mut Words) -> SqlResult<Command> {
    if !words.take_token(Token::Mul) {
        words.name()?;
    }
    Ok(Command::Maintenance("UNLISTEN"))
}

fn maintenance(words: &mut Words, tag: &'static str) -> Command {
    words.skip_rest();
    Command::Maintenance(tag)
}
