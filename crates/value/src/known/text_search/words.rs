//! From a text to its lexemes, as PostgreSQL's default parser and its dictionaries make them.
//!
//! That parser knows some twenty kinds of token, among them URLs, paths and tags. We take words,
//! hyphenated words and plain numbers, and refuse a text that may have any other.

use freshet_types::{SqlError, SqlResult};
use rust_stemmers::{Algorithm, Stemmer};

use crate::known::letters::lower_case;
use crate::locale::Locale;

/// These may join letters and digits into one token. Any other character always parts them.
const JOINERS: &str = ".-_/:@+~\\<&";
/// PostgreSQL does not stem a longer word.
const WORD_BYTES_MAX: usize = 1000;
const ENGLISH_STOP_WORDS: &str = "a about above after again against all am an and any are as at be because been before being \
    below between both but by can did do does doing don down during each few for from further had has have having he her here \
    hers herself him himself his how i if in into is it its itself just me more most my myself no nor not now of off on once \
    only or other our ours ourselves out over own s same she should so some such t than that the their theirs them themselves \
    then there these they this those through to too under until up very was we were what when where which while who whom why \
    will with you your yours yourself yourselves";

/// A configuration of text search.
#[derive(Clone, Copy)]
pub struct Configuration<'a> {
    is_english: bool,
    locale: &'a Locale,
}

impl<'a> Configuration<'a> {
    /// The built-in one of this name.
    pub fn named(name: &str, locale: &'a Locale) -> SqlResult<Configuration<'a>> {
        match &*name.strip_prefix("pg_catalog.").unwrap_or(name).to_ascii_lowercase() {
            known if locale.overrides.have_altered_text_search(known) => Err(SqlError::unsupported(format_args!(
                "the text search configuration \"{name}\", which the source has altered,"
            ))),
            known @ ("simple" | "english") => Ok(Configuration { is_english: known == "english", locale }),
            _ => Err(SqlError::unsupported(format_args!("the text search configuration \"{name}\""))),
        }
    }

    /// Each lexeme of `text`, with its position. A stop word takes a position too.
    pub fn lexemes(self, text: &str) -> SqlResult<Vec<(String, u32)>> {
        let (text, mut tokens) = (lower_case(text, self.locale)?, Vec::new());
        for chunk in text.split_ascii_whitespace().filter(|chunk| !["<", "&"].contains(chunk)) {
            let mut pieces = chunk.split(|it: char| !it.is_alphanumeric() && !JOINERS.contains(it));
            pieces.try_for_each(|piece| add_tokens(piece, &mut tokens)).ok_or_else(|| {
                SqlError::unsupported(format_args!("finding the words of \"{chunk:.40}\""))
                    .with_hint("A replica parses only words and plain numbers. Search a stored tsvector instead.")
            })?;
        }
        let lexemes = tokens
            .into_iter()
            .zip(1..)
            .filter_map(|(token, at)| self.lexeme(token).map(|it| it.map(|it| (it, at))).transpose());
        lexemes.collect()
    }

    /// `None` for a stop word.
    fn lexeme(self, token: &str) -> SqlResult<Option<String>> {
        if !self.is_english || token.contains(|it: char| it.is_ascii_digit()) {
            return Ok(Some(token.to_owned()));
        }
        if ENGLISH_STOP_WORDS.split_ascii_whitespace().any(|word| word == token) {
            return Ok(None);
        }
        let stem = Stemmer::create(Algorithm::English).stem(token);
        let version = self.locale.conventions.major_version;
        // From 18, `added` keeps both its d's.
        if version >= 18
            && stem.len() == 2
            && matches!(token.as_bytes(), [b'a' | b'e' | b'o', first, second, b'e' | b'i', ..] if first == second && b"bdfgmnprt".contains(first))
        {
            return Ok(Some(token[..3].to_owned()));
        }
        if version >= 19 && may_have_newer_stem(token) {
            return Err(SqlError::unsupported(format_args!("the stem of \"{token}\" in PostgreSQL 19 and later")));
        }
        Ok(Some(stem.into_owned()))
    }
}

/// Whether Snowball 3 may stem a word otherwise than the library that we have.
fn may_have_newer_stem(word: &str) -> bool {
    ["past", "univers", "later", "emerg", "organ", "inter", "evening"].iter().any(|start| word.starts_with(start))
        || word.contains("ogist")
        || word.get(1..).is_some_and(|rest| rest.starts_with("ying"))
}

/// Adds the tokens of a run of letters, digits and joiners. `None` if we cannot be sure of them.
fn add_tokens<'t>(piece: &'t str, tokens: &mut Vec<&'t str>) -> Option<()> {
    let is_all = |text: &str, test: fn(char) -> bool| !text.is_empty() && text.chars().all(test);
    let is_number = |text: &str| is_all(text, |it| it.is_ascii_digit());
    // Two dots alone are a path.
    let core = piece.trim_end_matches(['.', ':']);
    let after_digits = core.trim_start_matches(|it: char| it.is_ascii_digit());
    match core {
        _ if piece.starts_with("..") && piece != "..." || core.len() > WORD_BYTES_MAX => return None,
        _ if core.chars().all(|it| it == '-') => {}
        // `1e5x` would be a number and a word.
        _ if after_digits.len() < core.len() && after_digits.starts_with('e') => return None,
        _ if is_all(core, char::is_alphanumeric) => tokens.push(core),
        _ if core.split_once('.').is_some_and(|(whole, part)| is_number(whole) && is_number(part)) => tokens.push(core),
        _ if core.split('-').all(|part| is_all(part, char::is_alphabetic)) => {
            tokens.extend([core].into_iter().chain(core.split('-')))
        }
        _ if core.split('_').all(|part| is_all(part, char::is_alphabetic)) => tokens.extend(core.split('_')),
        _ => return None,
    }
    Some(())
}
