//! Splits a connection string into keywords and values, by the two grammars of libpq's
//! `fe-connect.c`: `postgres://ann@db:5433/sales?sslmode=require` and `host=db user='ann'`.
//!
//! A password that was not escaped spills into its neighbours, so no error here quotes the text.

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;

const SCHEMES: [&str; 2] = ["postgresql://", "postgres://"];

/// A keyword and its value. A password need not be UTF-8.
pub(super) type Pair = (String, Vec<u8>);

/// Whether `text` is meant as a URL or as keywords, and not as a plain `host:port`.
pub fn is_connection_string(text: &str) -> bool {
    text.contains("://") || text.contains('=')
}

/// The pairs in `text`, in order. A later one overrules an earlier one with the same keyword.
pub(super) fn split(text: &str) -> Result<Vec<Pair>> {
    if let Some(rest) = SCHEMES.iter().find_map(|scheme| text.strip_prefix(scheme)) {
        return split_url(rest);
    }
    let first_keyword = text.split_once('=').map(|(keyword, _)| keyword);
    ensure!(
        first_keyword.is_some_and(|keyword| !keyword.contains("://")),
        "it neither starts with postgres:// or postgresql://, nor has the form `host=NAME dbname=NAME`"
    );
    split_keywords(text)
}

fn split_keywords(text: &str) -> Result<Vec<Pair>> {
    let (mut pairs, mut rest) = (Vec::new(), text.trim_ascii_start());
    while !rest.is_empty() {
        let end = rest.find(|it: char| it == '=' || it.is_ascii_whitespace()).unwrap_or(rest.len());
        let (keyword, after) = rest.split_at(end);
        let after = after.trim_ascii_start().strip_prefix('=');
        let after = after.context("a word has no `=` after it; put a value with spaces in single quotes")?;
        let after = after.trim_ascii_start();
        let is_quoted = after.starts_with('\'');
        let (mut characters, mut value) = (after[usize::from(is_quoted)..].chars(), String::new());
        loop {
            match characters.next() {
                Some('\\') => value.extend(characters.next()),
                Some('\'') if is_quoted => break,
                Some(space) if !is_quoted && space.is_ascii_whitespace() => break,
                Some(character) => value.push(character),
                None if is_quoted => bail!("a single quote is not closed"),
                None => break,
            }
        }
        pairs.push((keyword.to_owned(), value.into_bytes()));
        rest = characters.as_str().trim_ascii_start();
    }
    Ok(pairs)
}

/// `url` is what follows the scheme.
fn split_url(url: &str) -> Result<Vec<Pair>> {
    let (login, rest) = url.split_once('@').filter(|(login, _)| !login.contains('/')).unwrap_or(("", url));
    let (user, password) = login.split_once(':').unwrap_or((login, ""));
    let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
    // libpq would take the tail of such a password for a host or a database, and print it.
    ensure!(!rest.contains('@'), "an @ is out of place; in a user, password or dbname, write @ as %40 and / as %2F");
    let (addresses, database) = rest.split_once('/').unwrap_or((rest, ""));
    let addresses = addresses.split(',').map(split_address).collect::<Result<Vec<_>>>()?;
    let (hosts, ports): (Vec<_>, Vec<_>) = addresses.into_iter().unzip();
    let (hosts, ports) = (hosts.join(","), ports.join(","));

    let mut pairs = Vec::new();
    let parts = [("user", user), ("password", password), ("host", &hosts), ("port", &ports), ("dbname", database)];
    for (keyword, value) in parts.into_iter().filter(|(_, value)| !value.is_empty()) {
        pairs.push((keyword.to_owned(), decode(value)?));
    }
    for parameter in query.split('&').filter(|parameter| !parameter.is_empty()) {
        let (keyword, value) = parameter.split_once('=').context("a parameter of the URL has no `=`")?;
        pairs.push(match (String::from_utf8_lossy(&decode(keyword)?).into_owned(), decode(value)?) {
            // JDBC's spelling.
            (keyword, value) if keyword == "ssl" && value == b"true" => ("sslmode".into(), "require".into()),
            // A second `=` may mean that a guard was swallowed, as in `options=x?sslmode=require`.
            // libpq refuses every one, but people do write `options=-cname=value`.
            (keyword, _) if value.contains('=') && (keyword != "options" || value.contains('?')) => {
                bail!("a parameter of the URL has a second `=`; join parameters with &, and write = in a value as %3D")
            }
            pair => pair,
        });
    }
    Ok(pairs)
}

/// The host and the port in `host`, `host:port` or `[::1]:port`. Either may be empty.
fn split_address(address: &str) -> Result<(&str, &str)> {
    let Some(bracketed) = address.strip_prefix('[') else {
        return Ok(address.split_once(':').unwrap_or((address, "")));
    };
    match bracketed.split_once(']') {
        Some((host, rest)) if !host.is_empty() && (rest.is_empty() || rest.starts_with(':')) => {
            Ok((host, rest.strip_prefix(':').unwrap_or(rest)))
        }
        _ => bail!("write an IPv6 host as in [::1]:5432"),
    }
}

fn decode(text: &str) -> Result<Vec<u8>> {
    let is_escape = |after: &str| after.get(..2).is_some_and(|digits| digits.bytes().all(|it| it.is_ascii_hexdigit()));
    ensure!(text.split('%').skip(1).all(is_escape), "a % in the URL starts no escape; write it as %25");
    Ok(percent_decode_str(text.trim_matches(' ')).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shown(text: &str) -> String {
        let show = |(keyword, value): Pair| format!("{keyword}<{}>", String::from_utf8_lossy(&value));
        split(text).unwrap().into_iter().map(show).collect()
    }

    #[test]
    fn both_grammars_are_libpqs() {
        assert_eq!(shown("postgres://"), "");
        assert_eq!(shown("postgres://a:b:c?d@h/x%20y?port=1&"), "user<a>password<b:c?d>host<h>dbname<x y>port<1>");
        assert_eq!(shown("postgresql://[::1]:7,h,%2Ftmp:9"), "host<::1,h,/tmp>port<7,,9>");
        assert_eq!(shown("postgres://h?ssl=true"), "host<h>sslmode<require>");
        assert_eq!(shown(r" host = h password='a \' ?b'user=c\ d dbname="), "host<h>password<a ' ?b>user<c d>dbname<>");
    }

    #[test]
    fn a_malformed_string_is_refused_and_not_quoted() {
        for text in [
            "postgres://ann:a@secret@db/x",
            "postgres://ann:1/secret@db/x",
            "postgres://ann:%secret@db/x",
            "postgres://db/x?password=a&secret",
            "postgres://db/x?application_name=secret?sslmode=require",
            "postgres://[secret/x",
            "mysql://ann:secret@db/x?a=b",
            "password=a secret",
            "password='secret",
            "",
        ] {
            assert!(!format!("{:#}", split(text).expect_err(text)).contains("secret"), "{text}");
        }
    }
}
