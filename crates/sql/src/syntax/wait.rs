//! The grammar of `WAIT FOR LSN 'lsn' [WITH (MODE 'mode', TIMEOUT 'time', NO_THROW)]`.

use std::time::Duration;

use freshet_types::{SqlError, SqlResult, SqlState};
use sqlparser::tokenizer::Token;

use super::Command;
use super::words::Words;
use crate::error::syntax_error;
use crate::setting::{duration, switch};
use crate::wait::{Target, Wait};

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
