//! Cuts a text into statements before it is tokenized. Tokens and trees take a hundred times the
//! memory of their text, so they are made for one statement at a time, and only for one of bounded size.

use freshet_types::{SqlError, SqlResult, SqlState};

const TOKENS_MAX: usize = 1 << 20;
/// The tree of a subquery takes as much memory as so many other tokens do.
const TOKENS_PER_SUBQUERY: usize = 32;
/// A syntax error anywhere means that nothing runs. A longer text than this is therefore parsed
/// twice, so as not to hold all of its trees at once.
pub const PARSED_ONCE_BYTES_MAX: usize = 16 << 10;

/// The statements that are not empty, without their semicolons.
pub fn statements(text: &str) -> impl Iterator<Item = SqlResult<&str>> {
    counted(text).map(|it| if it.tokens <= TOKENS_MAX { Ok(it.statement) } else { Err(too_long()) })
}

/// About the most tokens that the text's statements will hold together.
pub fn tokens_at_once(text: &str) -> usize {
    let weight = |it: Counted<'_>| it.tokens + it.queries.saturating_sub(1) * TOKENS_PER_SUBQUERY;
    let tokens = counted(text).filter(|it| it.tokens <= TOKENS_MAX).map(weight);
    if text.len() <= PARSED_ONCE_BYTES_MAX { tokens.sum() } else { tokens.max().unwrap_or(0) }
}

struct Counted<'a> {
    statement: &'a str,
    tokens: usize,
    queries: usize,
}

fn counted(mut text: &str) -> impl Iterator<Item = Counted<'_>> {
    std::iter::from_fn(move || {
        let (mut start, mut at, mut tokens, mut queries) = (None, 0, 0, 0);
        while at < text.len() {
            let (length, kind) = lexeme(&text.as_bytes()[at..]);
            match (kind, start) {
                (Lexeme::Semicolon, Some(_)) => break,
                (Lexeme::Other, None) => start = Some(at),
                _ => {}
            }
            let word = &text.as_bytes()[at..at + length];
            let begins_query = word.eq_ignore_ascii_case(b"select") || word.eq_ignore_ascii_case(b"values");
            queries += usize::from(begins_query);
            tokens += usize::from(start.is_some());
            at += length;
        }
        let statement = &text[start?..at];
        text = &text[at..];
        Some(Counted { statement, tokens, queries })
    })
}

/// `text` without the comments before and after it, in which applications put the id of each request.
pub fn without_outer_comments(text: &str) -> &str {
    if !text.starts_with("/*") && !text.ends_with("*/") {
        return text;
    }
    let (mut start, mut end, mut at) = (None, 0, 0);
    while at < text.len() {
        let (length, kind) = lexeme(&text.as_bytes()[at..]);
        if !matches!(kind, Lexeme::Blank) {
            (start, end) = (start.or(Some(at)), at + length);
        }
        at += length;
    }
    &text[start.unwrap_or(0)..end]
}

fn too_long() -> SqlError {
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("a statement may have at most {TOKENS_MAX} tokens"))
        .with_hint("Send several statements, or use COPY.")
}

pub enum Lexeme {
    Blank,
    Semicolon,
    Other,
}

/// The length and kind of what `text` starts with. An unclosed quote or comment runs to the end,
/// for the tokenizer to refuse.
pub fn lexeme(text: &[u8]) -> (usize, Lexeme) {
    let run =
        |from: usize, belongs: fn(u8) -> bool| from + text[from..].iter().take_while(|&&byte| belongs(byte)).count();
    let length = match text {
        [b';', ..] => return (1, Lexeme::Semicolon),
        [byte, ..] if byte.is_ascii_whitespace() => return (1, Lexeme::Blank),
        [b'-', b'-', ..] => return (run(2, |byte| !matches!(byte, b'\n' | b'\r')), Lexeme::Blank),
        [b'/', b'*', ..] => return comment(text).map_or((text.len(), Lexeme::Other), |length| (length, Lexeme::Blank)),
        [b'\'' | b'"', ..] => quoted(text, false),
        [b'e' | b'E', b'\'', ..] => 1 + quoted(&text[1..], true),
        [b'$', ..] => match run(1, is_word_part) {
            tag if text.get(tag) == Some(&b'$') => dollar_quoted(text, &text[..=tag]),
            placeholder => placeholder,
        },
        [b'0'..=b'9', ..] => run(1, |byte| byte.is_ascii_digit()),
        [byte, ..] if is_word_part(*byte) => run(1, |byte| is_word_part(byte) || byte == b'$'),
        _ => 1,
    };
    (length, Lexeme::Other)
}

pub fn is_word_part(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

fn quoted(text: &[u8], backslash_escapes: bool) -> usize {
    let (quote, mut at) = (text[0], 1);
    while let Some(&byte) = text.get(at) {
        let escape = if byte == quote { text.get(at + 1) == Some(&quote) } else { backslash_escapes && byte == b'\\' };
        if byte == quote && !escape {
            return at + 1;
        }
        at += 1 + usize::from(escape);
    }
    text.len()
}

fn dollar_quoted(text: &[u8], tag: &[u8]) -> usize {
    let closing = text[tag.len()..].windows(tag.len()).position(|window| window[0] == b'$' && window == tag);
    closing.map_or(text.len(), |body| body + 2 * tag.len())
}

fn comment(text: &[u8]) -> Option<usize> {
    let (mut depth, mut at) = (1, 2);
    while depth > 0 {
        (depth, at) = match text.get(at..at + 2)? {
            b"/*" => (depth + 1, at + 2),
            b"*/" => (depth - 1, at + 2),
            _ => (depth, at + 1),
        };
    }
    Some(at)
}
