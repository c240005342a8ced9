//! Finds the SQL in a script for psql, by the rules of its `psqlscanslash.l`.

use anyhow::ensure;
use freshet_syntax::{Shape, lexemes};

/// These send the query so far, as a semicolon does. The last two end it without running it.
const ENDING: [&str; 9] = ["g", "gx", "gset", "gexec", "gdesc", "watch", "crosstabview", "parse", "r"];
/// These take all of their line, backslashes too.
const WHOLE_LINE: [&str; 7] = ["copy", "", "h", "help", "sf", "sv", "ef"];
const INCLUDING: [&str; 4] = ["i", "ir", "include", "include_relative"];

/// The script without its byte-order mark, psql's own commands, and the rows of `COPY … FROM STDIN`.
/// Fails if it has another file run, whose queries would go unchecked.
pub fn as_psql_sends(script: &str) -> anyhow::Result<String> {
    let (mut rest, mut sent) = (script.strip_prefix('\u{feff}').unwrap_or(script), String::new());
    let mut statement_start = 0;
    while let Some(lexeme) = lexemes(rest).next() {
        rest = &rest[lexeme.len()..];
        if lexeme != "\\" {
            sent += lexeme;
        } else if let Some(after_separator) = rest.strip_prefix('\\') {
            rest = after_separator;
        } else if !rest.starts_with([';', ':']) {
            let name = rest.split(|it: char| !it.is_ascii_alphabetic() && it != '_').next().unwrap_or_default();
            let line = rest.lines().next().unwrap_or_default();
            ensure!(
                !INCLUDING.contains(&name),
                "\\{line} runs another file; check that one by itself, and leave this line out"
            );
            let command = if WHOLE_LINE.contains(&name) { line } else { before_next_command(line) };
            rest = &rest[command.len()..];
            match name {
                "copy" => sent.extend([command, ";"]),
                name if ENDING.contains(&name) => sent += ";",
                _ => sent += " ",
            }
        }
        if sent.ends_with(';') {
            if reads_rows(&sent[statement_start..]) {
                rest = rest.split_once("\n\\.").map_or("", |(_, after_rows)| after_rows);
            }
            statement_start = sent.len();
        }
    }
    Ok(sent)
}

/// A command's arguments end at a backslash that is not in quotes.
fn before_next_command(line: &str) -> &str {
    let (mut quote, mut is_escaped) = (None, false);
    let end = line.find(|character| {
        match (quote, character) {
            _ if std::mem::take(&mut is_escaped) => {}
            (None, '\\') => return true,
            (Some('\''), '\\') => is_escaped = true,
            (None, '\'' | '"' | '`') => quote = Some(character),
            (Some(open), _) if open == character => quote = None,
            _ => {}
        }
        false
    });
    &line[..end.unwrap_or(line.len())]
}

fn reads_rows(statement: &str) -> bool {
    let shape = Shape::of(statement.trim_end_matches(';')).text.to_ascii_lowercase();
    let words = Vec::from_iter(shape.split(|it: char| !it.is_ascii_alphabetic()).filter(|word| !word.is_empty()));
    words.first() == Some(&"copy") && words.windows(2).any(|pair| pair == ["from", "stdin"])
}

/// The query of `COPY (query) TO …`.
pub fn copied_query(statement: &str) -> Option<&str> {
    let (word, rest) = statement.split_at_checked("copy".len())?;
    let inside = rest.trim_start().strip_prefix('(').filter(|_| word.eq_ignore_ascii_case("copy"))?;
    let (mut depth, mut length) = (0_usize, 0);
    for lexeme in lexemes(inside) {
        match lexeme {
            ")" if depth == 0 => return Some(&inside[..length]),
            ")" => depth -= 1,
            "(" => depth += 1,
            _ => {}
        }
        length += lexeme.len();
    }
    None
}
