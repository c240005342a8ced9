//! The grammar of `WAIT FOR LSN 'lsn' [WITH (MODE 'mode', TIMEOUT 'time', NO_THROW)]`.

use std::fmt;
use std::time::Duration;

use freshet_types::{Lsn, SqlError, SqlResult, SqlState};
use sqlparser::tokenizer::Token;

use super::Command;
use super::words::Words;
use crate::error::syntax_error;
use crate::setting::{duration, switch};

/// The place that a wait is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// As in `1/E9DC2CE`. Behind PostgreSQL it is a place in the source's WAL.
    Bare(Lsn),
    /// As in `1/E9DC2CE@5F3A90C1D2E4B607`: a place in Freshet's own log, and the random id of the
    /// [term](freshet_types::Term) that it lies in.
    InHistory { lsn: Lsn, term: u64 },
}

impl Target {
    /// Reads either form, as `Display` writes it.
    pub fn parse(text: &str) -> SqlResult<Target> {
        let in_history = text.split_once('@').filter(|(_, term)| term.len() == 16).and_then(|(lsn, term)| {
            Some(Target::InHistory { lsn: lsn.parse().ok()?, term: u64::from_str_radix(term, 16).ok()? })
        });
        in_history.map_or_else(|| parse_lsn(text).map(Target::Bare), Ok)
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Target::Bare(lsn) => write!(f, "{lsn}"),
            Target::InHistory { lsn, term } => write!(f, "{lsn}@{term:016X}"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wait {
    pub target: Target,
    /// Zero is none.
    pub timeout: Duration,
    /// Whether any end but success is an error, and not a status.
    pub throws: bool,
}

pub fn parse_lsn(text: &str) -> SqlResult<Lsn> {
    let message = || format!("invalid input syntax for type pg_lsn: \"{text}\"");
    text.parse().map_err(|_| SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message()))
}

pub fn parse(words: &mut Words) -> SqlResult<Command> {
    words.expect("for lsn")?;
    if !matches!(
        words.peek(),
        Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_) | Token::DollarQuotedString(_)
    ) {
        return Err(words.unexpected());
    }
    let mut wait = Wait { target: Target::parse(&words.value()?)?, timeout: Duration::ZERO, throws: true };
    let mut options = Vec::new();
    if words.take("with") {
        words.expect_token(Token::LParen)?;
        options = words.list(option)?;
        words.expect_token(Token::RParen)?;
    }
    for (index, (name, value)) in options.iter().enumerate() {
        match (name.as_str(), value) {
            _ if options[..index].iter().any(|(earlier, _)| earlier == name) => {
                return Err(syntax_error("conflicting or redundant options"));
            }
            ("no_throw", value) => wait.throws = !value.as_deref().map_or(Ok(true), switch)?,
            ("timeout", Some(time)) => wait.timeout = duration(time)?,
            ("mode", Some(mode)) => check_mode(mode)?,
            ("timeout" | "mode", None) => return Err(syntax_error(format!("{name} requires a parameter"))),
            _ => return Err(syntax_error(format!("option \"{name}\" not recognized"))),
        }
    }
    Ok(Command::Wait(wait))
}

fn option(words: &mut Words) -> SqlResult<(String, Option<String>)> {
    let name = words.name()?;
    let has_value = !matches!(words.peek(), Token::Comma | Token::RParen);
    Ok((name, has_value.then(|| words.value()).transpose()?))
}

fn check_mode(mode: &str) -> SqlResult<()> {
    match mode.to_ascii_lowercase().as_str() {
        "standby_replay" => Ok(()),
        "standby_write" | "standby_flush" | "primary_flush" => {
            Err(SqlError::unsupported(format_args!("WAIT in mode {mode}")).with_hint("Use standby_replay."))
        }
        _ => {
            let message = format!("unrecognized value for WAIT option \"mode\": \"{mode}\"");
            Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message))
        }
    }
}
