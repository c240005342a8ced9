//! From a text to its lexemes, as a built-in configuration makes them.

use std::borrow::Cow;

use freshet_types::{SqlError, SqlResult};

use super::languages::Dictionary;
use super::parser::{Kind, Parser, Spelling, Token};
use super::vector::LEXEME_BYTES_MAX;
use crate::known::letters::Letters;
use crate::locale::Locale;

/// A configuration of text search.
#[derive(Clone, Copy)]
pub struct Configuration<'a> {
    /// `None` in the configuration `simple`.
    dictionary: Option<Dictionary>,
    pub(super) locale: &'a Locale,
}

/// A token's lexeme, with its position.
pub type Lexeme<'t> = (Cow<'t, str>, u32);

impl<'a> Configuration<'a> {
    /// The built-in one of this name.
    pub fn named(name: &str, locale: &'a Locale) -> SqlResult<Configuration<'a>> {
        let own = &*name.strip_prefix("pg_catalog.").unwrap_or(name).to_ascii_lowercase();
        match Dictionary::of(own, locale.conventions.major_version) {
            _ if locale.overrides.have_altered_text_search(own) => Err(SqlError::unsupported(format_args!(
                "the text search configuration \"{name}\", which the source has altered,"
            ))),
            None if own != "simple" => {
                Err(SqlError::unsupported(format_args!("the text search configuration \"{name}\"")))
            }
            dictionary => Ok(Configuration { dictionary, locale }),
        }
    }

    /// Each lexeme of `text`, with its position. A stop word takes a position too.
    pub fn lexemes(self, text: &str) -> SqlResult<Vec<Lexeme<'_>>> {
        let mut all = Vec::new();
        self.each_token(text, |_, lexeme| all.extend(lexeme)).map(|()| all)
    }

    /// Shows `visit` each token of `text`, with its lexeme if it has one.
    pub(super) fn each_token<'t>(
        self,
        text: &'t str,
        mut visit: impl FnMut(Token<'t>, Option<Lexeme<'t>>),
    ) -> SqlResult<()> {
        let (letters, mut position) = (Letters::of(text, self.locale)?, 0);
        let mut parser = Parser::new(text, letters);
        while let Some(token) = parser.next_token()? {
            // PostgreSQL passes over a longer token. Its releases differ on one of just this length.
            if token.text.len() > LEXEME_BYTES_MAX + 1 {
                continue;
            }
            let dictionary = match token.kind {
                _ if token.text.len() > LEXEME_BYTES_MAX => return Err(too_long()),
                Kind::Blank | Kind::Tag | Kind::Markup => {
                    visit(token, None);
                    continue;
                }
                Kind::Word(Spelling::Ascii) | Kind::Compound(Spelling::Ascii) => {
                    self.dictionary.map(Dictionary::for_ascii)
                }
                Kind::Word(Spelling::Letters) | Kind::Compound(Spelling::Letters) => self.dictionary,
                _ => None,
            };
            let lower =
                Some(letters.lower(token.text)?).filter(|it| it.len() <= LEXEME_BYTES_MAX).ok_or_else(too_long)?;
            let lexeme = match dictionary {
                Some(dictionary) => dictionary.stem(lower, token.text.len())?,
                None => Some(lower),
            };
            position += 1;
            visit(token, lexeme.map(|lexeme| (lexeme, position)));
        }
        Ok(())
    }
}

fn too_long() -> SqlError {
    SqlError::unsupported(format_args!("a word of just over {LEXEME_BYTES_MAX} bytes"))
}
