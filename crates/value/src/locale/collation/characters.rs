//! What a collation says of single characters: their upper and lower case, and the classes of regular expressions.

use std::sync::Arc;

use freshet_types::settings::{CollationDefinition, CollationProvider};
use icu_properties::CodePointMapData;
use icu_properties::props::GeneralCategory;

use super::libraries::{is_c, open_icu};
use super::native::{IcuLocale, LibcLocale};
use super::{Unmatched, probe};

pub enum Characters {
    /// Only ASCII has case or classes.
    Ascii,
    /// PostgreSQL's own `C.UTF-8`: each character's case is one character.
    SimpleUnicode,
    /// Its `PG_UNICODE_FAST`, in which `ß` becomes `SS`.
    FullUnicode,
    Libc(LibcLocale),
    Icu(Arc<IcuLocale>),
}

/// The classes that depend on the collation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CharacterClass {
    Alnum,
    Alpha,
    Digit,
    Graph,
    Lower,
    Print,
    Punct,
    Space,
    Upper,
}

impl CharacterClass {
    pub const ALL: [CharacterClass; 9] = {
        use CharacterClass::*;
        [Alnum, Alpha, Digit, Graph, Lower, Print, Punct, Space, Upper]
    };

    pub fn name(self) -> &'static str {
        ["alnum", "alpha", "digit", "graph", "lower", "print", "punct", "space", "upper"][self as usize]
    }
}

impl Characters {
    /// The nearest that this machine has. The probe says how far it can be trusted.
    pub(super) fn nearest(source: &CollationDefinition) -> Result<Characters, Unmatched> {
        Ok(match source.provider {
            CollationProvider::Icu => Characters::Icu(open_icu(source)?),
            _ if is_c(&source.ctype) => Characters::Ascii,
            CollationProvider::Builtin if source.ctype == "PG_UNICODE_FAST" => Characters::FullUnicode,
            CollationProvider::Builtin => Characters::SimpleUnicode,
            CollationProvider::Libc => LibcLocale::open(&source.ctype)
                .or_else(|| LibcLocale::open("C.UTF-8"))
                .map_or(Characters::SimpleUnicode, Characters::Libc),
        })
    }

    pub fn change_case(&self, text: &str, to_upper: bool) -> String {
        match (self, to_upper) {
            (Characters::Ascii, true) => text.to_ascii_uppercase(),
            (Characters::Ascii, false) => text.to_ascii_lowercase(),
            (Characters::SimpleUnicode, true) => text.chars().map(simple_upper).collect(),
            (Characters::SimpleUnicode, false) => text.chars().filter_map(|it| it.to_lowercase().next()).collect(),
            (Characters::FullUnicode, true) => text.to_uppercase(),
            (Characters::FullUnicode, false) => text.to_lowercase(),
            (Characters::Libc(locale), _) => {
                let mut changed = String::with_capacity(text.len());
                // Of ASCII, locales differ only in what they pair with `i` and `I`.
                changed.extend(text.chars().map(|it| match it {
                    'i' | 'I' | '\u{80}'.. => locale.change_case(it, to_upper),
                    _ if to_upper => it.to_ascii_uppercase(),
                    _ => it.to_ascii_lowercase(),
                }));
                changed
            }
            (Characters::Icu(locale), _) => locale.change_case(text, to_upper),
        }
    }

    /// `None` for ASCII, whose classes a regular expression has already.
    pub fn class(&self, class: CharacterClass) -> Option<Box<dyn Fn(char) -> bool + '_>> {
        Some(match self {
            Characters::Ascii => return None,
            Characters::SimpleUnicode => unicode_class(class, true)?,
            Characters::FullUnicode => unicode_class(class, false)?,
            Characters::Libc(locale) => Box::new(locale.class(class.name())),
            Characters::Icu(locale) => Box::new(locale.class(class.name())?),
        })
    }

    pub fn case_digests(&self) -> impl Iterator<Item = u32> {
        let blocks = probe::CASE_BLOCKS.iter().map(|block| block.clone().collect::<String>());
        blocks.map(|text| probe::digest(&(self.change_case(&text, true) + &self.change_case(&text, false))))
    }

    pub fn count_letters(&self) -> Option<u32> {
        let is_letter = self.class(CharacterClass::Alpha)?;
        Some(probe::LETTERS_AMONG.filter(|&it| is_letter(it)).count() as u32)
    }
}

/// Of the characters whose full upper case is longer, only Greek vowels with an iota beneath have a simple one.
fn simple_upper(character: char) -> char {
    let (mut upper, code) = (character.to_uppercase(), u32::from(character));
    match (upper.next(), upper.next(), code) {
        (Some(only), None, _) => only,
        (.., 0x1f80..=0x1faf) => char::from_u32(code | 8).unwrap_or(character),
        (.., 0x1fb3 | 0x1fc3 | 0x1ff3) => char::from_u32(code + 9).unwrap_or(character),
        _ => character,
    }
}

/// As Unicode's technical standard 18 defines it, in its standard variant or in the one for POSIX. `None` for a class
/// that we cannot tell from the standard library, whose edition of Unicode is the one that the probe has checked.
fn unicode_class(class: CharacterClass, is_posix: bool) -> Option<Box<dyn Fn(char) -> bool>> {
    let is_decimal = |it| CodePointMapData::<GeneralCategory>::new().get(it) == GeneralCategory::DecimalNumber;
    let is_digit = move |it: char| it.is_ascii_digit() || (!is_posix && it.is_numeric() && is_decimal(it));
    Some(match class {
        CharacterClass::Alnum => Box::new(move |it| it.is_alphabetic() || is_digit(it)),
        CharacterClass::Alpha => Box::new(char::is_alphabetic),
        CharacterClass::Digit => Box::new(is_digit),
        CharacterClass::Lower => Box::new(char::is_lowercase),
        CharacterClass::Space => Box::new(char::is_whitespace),
        CharacterClass::Upper => Box::new(char::is_uppercase),
        CharacterClass::Graph | CharacterClass::Print | CharacterClass::Punct => return None,
    })
}
