//! What text search and trigrams take for letters, and their lower case.

use freshet_types::settings::{CollationDefinition, CollationProvider};
use freshet_types::{SqlError, SqlResult};

use crate::locale::{Derivation, Encoding, Locale};

/// Whether the source knows letters beyond ASCII, whichever library it asks.
pub fn has_wide_letters(locale: &Locale) -> bool {
    // Before PostgreSQL 19 another provider leaves that to the C library, in a locale that we are not told.
    let is_wide = |it: &CollationDefinition| {
        (it.provider == CollationProvider::Libc || locale.conventions.major_version >= 19)
            && !["C", "POSIX", ""].contains(&it.ctype.as_str())
    };
    locale.conventions.encoding == Encoding::Utf8
        && locale.collations.get(&Derivation::Default).is_ok_and(|it| is_wide(it.definition()))
}

/// Whether every library that [knows letters beyond ASCII](has_wide_letters) takes this for one.
pub fn is_agreed_letter(character: char) -> bool {
    matches!(
        character,
        'À'..='Ö' | 'Ø'..='ö' | 'ø'..='ž' | 'Α'..='Ρ' | 'Σ'..='ώ' | 'Ѐ'..='џ' | 'א'..='ת' | 'ء'..='غ' | 'ف'..='ي'
            | 'ぁ'..='ゖ' | 'ァ'..='ヺ' | '一'..='龥' | '가'..='힣'
    )
}

/// `text` in lower case, in which [`char::is_alphabetic`] tells the source's letters from the rest.
///
/// The source asks its C library. So beyond ASCII we take only characters on which all libraries agree,
/// and only if the database's own collation is the C library's too.
pub fn lower_case(text: &str, locale: &Locale) -> SqlResult<String> {
    let definition = locale.collation(&Derivation::Default)?.definition();
    let is_wide = definition.provider == CollationProvider::Libc
        && !["C", "POSIX", ""].contains(&definition.ctype.as_str())
        && locale.conventions.encoding == Encoding::Utf8;
    let has_dotless_i = ["tr", "az"].iter().any(|language| definition.ctype.starts_with(language));
    let is_agreed = |it: char| match it {
        'I' => !has_dotless_i,
        '\0'..='\x7f' => true,
        'İ' => false,
        'À'..='ž' | 'Α'..='Ρ' | 'Σ'..='ώ' | 'Ѐ'..='џ' | 'ぁ'..='ゖ' | 'ァ'..='ヺ' | '一'..='龥' | '가'..='힣' => {
            is_wide
        }
        _ => is_wide && "¡£©«®°»¿–—‘’‚“”„•…€™".contains(it),
    };
    match text.chars().find(|&it| !is_agreed(it)) {
        Some(other) => {
            Err(SqlError::unsupported(format_args!("finding the words of a text that has the character {other}")))
        }
        None => Ok(text.chars().flat_map(char::to_lowercase).collect()),
    }
}
