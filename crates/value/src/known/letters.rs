//! What text search and trigrams take for letters, and their lower case.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use freshet_types::settings::{CollationDefinition, CollationProvider};
use freshet_types::{SqlError, SqlResult};
use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup};

use crate::locale::{CharacterClass, Collation, Derivation, Encoding, Locale};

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

/// The classes and the case of the characters of one text, as the source has them.
#[derive(Clone, Copy)]
pub struct Letters<'a> {
    collation: &'a Collation,
    knowledge: Knowledge<'a>,
    major_version: u32,
}

/// What is known here of the source's characters beyond ASCII.
#[derive(Clone, Copy)]
enum Knowledge<'a> {
    Nothing,
    /// The locale is `C`: each is a letter to the parser and to nothing else, and none has case.
    CLocale,
    /// This machine has the source's C library, whose letters these are.
    Library(&'a [RangeInclusive<char>]),
    /// The source has some library that knows them, so only what all agree on is sure.
    Agreed,
    /// It may have the locale `C` or another. Either way the parser takes an agreed letter for one.
    Either,
}

impl<'a> Letters<'a> {
    /// Fails unless the class of each character of `text` is sure to be the source's.
    pub fn of(text: &str, locale: &'a Locale) -> SqlResult<Letters<'a>> {
        let collation = locale.collation(&Derivation::Default)?;
        let is_libc = collation.definition().provider == CollationProvider::Libc;
        let major_version = locale.conventions.major_version;
        let knowledge = match has_wide_letters(locale) {
            _ if text.is_ascii() || locale.conventions.encoding != Encoding::Utf8 => Knowledge::Nothing,
            true if is_libc && collation.check_classes(text).is_ok() => {
                Knowledge::Library(collation.class(CharacterClass::Alpha)?)
            }
            true => Knowledge::Agreed,
            false if is_libc || major_version >= 19 || !locale.collations.is_from_source() => Knowledge::CLocale,
            false => Knowledge::Either,
        };
        let letters = Letters { collation, knowledge, major_version };
        text.chars().find(|&it| !it.is_ascii() && !letters.is_sure_of(it)).map_or(Ok(letters), |it| Err(refusal(it)))
    }

    fn is_sure_of(self, character: char) -> bool {
        let category = category_of(character);
        let is_in = |groups: &[GeneralCategoryGroup]| groups.iter().any(|group| group.contains(category));
        let is_sign = || is_in(&[GeneralCategoryGroup::Punctuation, GeneralCategoryGroup::Symbol]);
        let is_libc = self.collation.definition().provider == CollationProvider::Libc;
        match self.knowledge {
            Knowledge::Nothing => false,
            Knowledge::CLocale => true,
            // Whether the rest have a width depends on PostgreSQL's own edition of Unicode.
            Knowledge::Library(_) => {
                self.is_letter(character)
                    || is_old_mark(character)
                    || is_old_format(character)
                    || category == GeneralCategory::PrivateUse
                    || !is_in(&[GeneralCategoryGroup::Mark, GeneralCategoryGroup::Other])
            }
            Knowledge::Agreed if is_agreed_letter(character) => is_libc || character != 'İ',
            Knowledge::Agreed => {
                is_sign() && !character.is_alphabetic()
                    || matches!(character, '\u{300}'..='\u{344}' | '\u{fe0f}')
                    || is_old_format(character)
                    || is_libc && category == GeneralCategory::SpaceSeparator
            }
            Knowledge::Either => is_agreed_letter(character) && !character.is_uppercase(),
        }
    }

    /// Whether the parser of text search takes the character for a letter. Digits beyond ASCII are letters.
    #[inline]
    pub fn is_letter(self, character: char) -> bool {
        match self.knowledge {
            _ if character.is_ascii() => character.is_ascii_alphabetic(),
            Knowledge::Library(all) => {
                all.get(all.partition_point(|it| *it.end() < character)).is_some_and(|it| it.contains(&character))
            }
            Knowledge::CLocale => true,
            _ => is_agreed_letter(character),
        }
    }

    /// PostgreSQL's `t_isalnum`, by which trigrams and queries find the ends of words.
    #[inline]
    pub fn is_in_word(self, character: char) -> SqlResult<bool> {
        match self.knowledge {
            _ if character.is_ascii() => Ok(character.is_ascii_alphanumeric()),
            Knowledge::CLocale => Ok(false),
            Knowledge::Either => Err(refusal(character)),
            _ => Ok(self.is_letter(character)),
        }
    }

    /// Whether the character has no width, so that it goes on with a word even if it is no letter.
    #[inline]
    pub fn is_mark(self, character: char) -> bool {
        !character.is_ascii() && (is_old_mark(character) || self.major_version >= 16 && is_old_format(character))
    }

    /// The C library's `iswspace`, to which a space that does not break is none.
    pub fn is_space(self, character: char) -> bool {
        character.is_whitespace()
            && !matches!(character, '\u{a0}' | '\u{2007}' | '\u{202f}')
            && (character.is_ascii() || !matches!(self.knowledge, Knowledge::CLocale))
    }

    /// The lower case of a word of the text.
    pub fn lower<'w>(self, word: &'w str) -> SqlResult<Cow<'w, str>> {
        let CollationDefinition { provider, ctype, .. } = self.collation.definition();
        let has_dotless_i = || word.contains('I') && ["tr", "az"].iter().any(|language| ctype.starts_with(language));
        let is_plain = match self.knowledge {
            Knowledge::CLocale | Knowledge::Either => true,
            _ => word.is_ascii(),
        };
        // Before PostgreSQL 18 only the C library is asked, whatever the provider.
        let asks_collation = *provider == CollationProvider::Libc || self.major_version >= 18;
        match has_dotless_i() {
            true if !asks_collation => Err(refusal('I')),
            false if is_plain && word.bytes().any(|it| it.is_ascii_uppercase()) => Ok(word.to_ascii_lowercase().into()),
            false if is_plain => Ok(word.into()),
            _ => self.collation.lower(word).map(Cow::Owned),
        }
    }
}

fn category_of(character: char) -> GeneralCategory {
    CodePointMapData::<GeneralCategory>::new().get(character)
}

/// Whether the character is a mark with no width that every PostgreSQL knows.
fn is_old_mark(character: char) -> bool {
    let is_old = matches!(
        u32::from(character),
        0x300..=0x5c7 | 0x610..=0x7f3 | 0x900..=0xae3 | 0xb82..=0xbcd | 0xe31..=0xe4e | 0x20d0..=0x20f0 | 0x3099..=0x309a | 0xfe00..=0xfe0f
    );
    is_old && matches!(category_of(character), GeneralCategory::NonspacingMark | GeneralCategory::EnclosingMark)
}

/// The soft hyphen, the joiners and their kin, which have no width from PostgreSQL 16 on.
fn is_old_format(character: char) -> bool {
    matches!(u32::from(character), 0xad | 0x200b..=0x200f | 0x202a..=0x202e | 0x2060..=0x2064 | 0xfeff)
}

fn refusal(character: char) -> SqlError {
    SqlError::unsupported(format_args!("finding the words of a text that has the character {character}"))
}
