//! The trigrams of a text, as tokens. One set serves LIKE, ILIKE and regular expressions under any
//! collation, and the similarities of `pg_trgm`.
//!
//! They are that extension's trigrams, with two changes that make them depend on no library:
//!
//! - Case is [folded](fold) more coarsely than any locale does it.
//! - A character that only some libraries take for a letter counts both ways. So `a²b` has the
//!   trigrams of one word, and also those of `a` and of `b`.
//!
//! Invariant: a text has all the tokens of any piece of it, in any case, and a token for each
//! trigram that the source finds in it.

use freshet_types::index::Wanted;
use freshet_value::known::letters::{has_wide_letters, is_agreed_letter};
use freshet_value::known::trigrams::{Trigram, compact};
use freshet_value::locale::Locale;

/// Of a long piece, only so many trigrams are asked for.
const PIECE_TRIGRAMS_MAX: usize = 24;
/// Turkish and Lithuanian add or remove these accents as they change the case of an `i` or a `j`.
const FLEETING: [char; 4] = ['\u{300}', '\u{301}', '\u{303}', '\u{307}'];

/// Makes the trigrams of one part of an index.
#[derive(Clone, Copy)]
pub struct Grams {
    part: u8,
    has_wide_letters: bool,
}

/// A folded character, and what the source may take it for.
#[derive(Clone, Copy)]
struct Letter {
    folded: char,
    may_be_in_word: bool,
    may_part_words: bool,
}

/// What lies beside a whole text, and beside a piece of one.
const GAP: Letter = Letter { folded: ' ', may_be_in_word: false, may_part_words: true };
const UNKNOWN: Letter = Letter { may_part_words: false, ..GAP };

/// The one character that stands for all the cases of this one, in any locale.
#[inline]
pub fn fold(character: char) -> char {
    if character.is_ascii() {
        return character.to_ascii_lowercase();
    }
    let upper = Some(character.to_uppercase()).filter(|it| it.len() == 1).and_then(|mut it| it.next());
    match upper.unwrap_or(character).to_lowercase().next().unwrap_or(character) {
        // In Lithuanian, the lower case of their capitals is an `i` and two fleeting accents.
        'ì' | 'í' | 'ĩ' => 'i',
        lower => lower,
    }
}

impl Grams {
    /// For the part with this number, of an index that has this locale.
    pub fn new(part: u8, locale: &Locale) -> Grams {
        Grams { part, has_wide_letters: has_wide_letters(locale) }
    }

    pub(super) fn of_text(self, text: &str, take: &mut dyn FnMut(&[u8])) {
        let mut take = |[a, b, c]: Trigram| take(&[self.part, a, b, c]);
        each_window(GAP, text.chars().map(|it| self.letter(it)), &mut take);
        if !text.is_ascii() && text.contains(FLEETING) {
            each_window(GAP, text.chars().filter(|it| !FLEETING.contains(it)).map(|it| self.letter(it)), &mut take);
        }
    }

    /// Wants a text that has this piece, in any case. A space stands for an end of the text too.
    /// `None` if the piece is too short to have a trigram.
    pub fn having(self, piece: &str) -> Option<Wanted> {
        let mut trigrams = Vec::new();
        let letters = piece.chars().filter(|it| !FLEETING.contains(it)).map(|it| self.letter(fold(it)));
        each_window(UNKNOWN, letters, &mut |trigram| trigrams.push(trigram));
        trigrams.sort_unstable();
        trigrams.dedup();
        let stride = trigrams.len().div_ceil(PIECE_TRIGRAMS_MAX).max(1);
        Wanted::all(trigrams.into_iter().step_by(stride).map(|trigram| Some(self.wanted(trigram))))
    }

    /// Wants a text in which the source finds this trigram.
    pub fn having_trigram(self, characters: [char; 3]) -> Wanted {
        self.wanted(compact(characters.map(fold)))
    }

    fn wanted(self, [a, b, c]: Trigram) -> Wanted {
        Wanted::entry(vec![self.part, a, b, c])
    }

    #[inline]
    fn letter(self, character: char) -> Letter {
        let folded = fold(character);
        let is_sure = |it: char| it.is_ascii_alphanumeric() || self.has_wide_letters && is_agreed_letter(it);
        let may_be_in_word = !character.is_ascii() || character.is_ascii_alphanumeric();
        Letter { folded, may_be_in_word, may_part_words: !(is_sure(character) && is_sure(folded)) }
    }
}

/// Gives each trigram that some reading of `letters` has, if `edge` lies on both sides of them.
#[inline]
fn each_window(edge: Letter, letters: impl Iterator<Item = Letter>, take: &mut impl FnMut(Trigram)) {
    let (mut before, mut middle) = (UNKNOWN, edge);
    for after in letters.chain([edge]) {
        if middle.may_be_in_word {
            let readings = |it: Letter| [it.may_be_in_word.then_some(it.folded), it.may_part_words.then_some(' ')];
            if before.may_part_words {
                take(compact([' ', ' ', middle.folded]));
            }
            for first in readings(before).into_iter().flatten() {
                readings(after).into_iter().flatten().for_each(|last| take(compact([first, middle.folded, last])));
            }
        }
        (before, middle) = (middle, after);
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::index::Entries;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn every_case_of_a_character_folds_alike() {
        for character in '\0'..=char::MAX {
            let cases = [String::from_iter(character.to_lowercase()), String::from_iter(character.to_uppercase())];
            for other in cases.iter().filter_map(|it| it.parse::<char>().ok()).chain([fold(character)]) {
                assert_eq!(fold(other), fold(character), "{character:?}");
            }
        }
    }

    proptest! {
        #[test]
        fn a_text_has_the_tokens_of_each_piece_of_its_lower_case(
            text in "[aIiİıÌΣςK\u{212a}ß²é\u{307} ,-]{0,12}",
            skipped in 0..6_usize,
            taken in 1..9_usize,
            has_wide_letters: bool,
        ) {
            let (grams, mut entries) = (Grams { part: 0, has_wide_letters }, Entries::default());
            grams.of_text(&text, &mut |token| {
                entries.bytes().extend(token);
                entries.end_entry();
            });
            let turkish = text.replace("I\u{307}", "i").replace('I', "ı");
            let lithuanian = text.replace('Ì', "i\u{307}\u{300}");
            for form in [text.to_lowercase(), turkish.to_lowercase(), lithuanian.to_lowercase(), text.clone()] {
                let piece = String::from_iter(format!(" {form} ").chars().skip(skipped).take(taken));
                prop_assert!(grams.having(&piece).is_none_or(|wanted| wanted.is_met_by(&entries)), "{piece:?}");
            }
        }
    }
}
