//! Sort keys that order text as the GNU C library's `strcoll` does, which is what PostgreSQL calls.
//!
//! The library's own keys, from `strxfrm`, do not quite: in `en_US`, `1 A` comes before `-1A` by `strcoll`, and after it by
//! `strxfrm`. A key is levels of weights: letters, then accents, then case, then the rest. At the level of accents some
//! characters are read backwards, in most locales all but the letters. In each run of those, `strcoll` passes over some that
//! come just before the run's last:
//!
//! - one, if the text goes on after the run;
//! - one more for each character just before the run that is read forwards and weighs nothing at that level, as Chinese ones do.
//!   One that ends an earlier run does not count.
//!
//! So we take that level from the key of a copy of the text in which those characters are blanked out. None of this is
//! taken on trust: [`SortKeys::new`] tries keys with and without the correction against `strcoll`.

use std::ops::Range;
use std::sync::OnceLock;

use smallvec::SmallVec;

use super::native::LibcLocale;
use super::probe;

const LEVEL_END: u8 = 1;
const ACCENT_LEVEL: usize = 1;
/// It weighs nothing, and joins with no other character.
const BLANK: char = '\u{1}';
const PAGE_CHARACTERS: usize = 128;

/// How a character is read at the level of accents.
#[derive(Clone, Copy, PartialEq)]
enum Reading {
    Backwards,
    /// The locale does not define it, as `en_US` does not Korean, and takes each of its bytes for a character.
    BackwardsByBytes,
    Forwards,
    ForwardsWithoutWeight,
}

type Page = OnceLock<Box<[Reading; PAGE_CHARACTERS]>>;

pub struct SortKeys {
    /// Of every character, found out a page at a time. `None` if the library's keys need no correction.
    readings: Option<Vec<Page>>,
}

impl SortKeys {
    /// `None` if no keys of ours agree with the library's comparisons.
    pub fn new(locale: &LibcLocale) -> Option<SortKeys> {
        let mut words = probe::short_strings();
        words.sort_by(|left, right| locale.compare(left, right).then_with(|| left.cmp(right)));
        let pages = vec![Page::new(); char::MAX as usize / PAGE_CHARACTERS + 1];
        let candidates = [SortKeys { readings: None }, SortKeys { readings: Some(pages) }];
        candidates.into_iter().find(|keys| words.iter().is_sorted_by_key(|word| (keys.of(locale, word), word)))
    }

    /// It has no zero byte.
    pub fn of(&self, locale: &LibcLocale, text: &str) -> Vec<u8> {
        let mut key = locale.transform(text);
        if let Some(blanked) = self.readings.as_ref().and_then(|readings| blanked(locale, readings, text)) {
            let other = locale.transform(&blanked);
            key.splice(level(&key, ACCENT_LEVEL), other[level(&other, ACCENT_LEVEL)].iter().copied());
        }
        key
    }
}

/// `None` if `strcoll` passes over nothing.
fn blanked(locale: &LibcLocale, readings: &[Page], text: &str) -> Option<String> {
    let (mut blanked, mut copied) = (String::new(), 0);
    // `run` has the place where each of its characters starts.
    let mut pass_over = |run: &[usize], count: usize| {
        if let [passed @ .., last] = &run[run.len().saturating_sub(count + 1)..]
            && let Some(&first) = passed.first()
        {
            blanked.push_str(&text[copied..first]);
            blanked.extend(passed.iter().map(|_| BLANK));
            copied = *last;
        }
    };
    let (mut run, mut weightless, mut previous) = (SmallVec::<[usize; 16]>::new(), 0, 0);
    for (start, character) in text.char_indices() {
        let reading = look_up(locale, readings, character);
        let may_join = reading == Reading::Backwards && start > 0 && !character.is_ascii();
        if may_join && sort_as_one(locale, &text[previous..start], character) {
            continue;
        }
        previous = start;
        match reading {
            Reading::Backwards => run.push(start),
            Reading::BackwardsByBytes => run.extend((0..character.len_utf8()).map(|_| start)),
            Reading::ForwardsWithoutWeight if run.is_empty() => weightless += 1,
            _ => {
                pass_over(&run, weightless + 1);
                run.clear();
                weightless = 0;
            }
        }
    }
    pass_over(&run, weightless);
    (copied > 0).then(|| blanked + &text[copied..])
}

fn look_up(locale: &LibcLocale, readings: &[Page], character: char) -> Reading {
    let (page, index) = (character as usize / PAGE_CHARACTERS, character as usize % PAGE_CHARACTERS);
    let read = |index| reading(locale, char::from_u32((page * PAGE_CHARACTERS + index) as u32).unwrap_or(BLANK));
    readings[page].get_or_init(|| Box::new(std::array::from_fn(read)))[index]
}

/// Accents are read backwards wherever anything is. A character that is too joins two of them into one run, in which
/// the second comes first.
fn reading(locale: &LibcLocale, character: char) -> Reading {
    let weights = |text: &str| {
        let key = locale.transform(text);
        key[level(&key, ACCENT_LEVEL)].to_vec()
    };
    if weights(&format!("\u{301}{character}{BLANK}\u{300}")).starts_with(&weights("\u{300}")) {
        let as_bytes = BLANK.to_string().repeat(character.len_utf8());
        let is_undefined = locale.transform(&character.to_string()) == locale.transform(&as_bytes);
        if is_undefined { Reading::BackwardsByBytes } else { Reading::Backwards }
    } else if weights(&character.to_string()).is_empty() {
        Reading::ForwardsWithoutWeight
    } else {
        Reading::Forwards
    }
}

fn sort_as_one(locale: &LibcLocale, first: &str, second: char) -> bool {
    let (joined, apart) =
        (locale.transform(&format!("{first}{second}")), locale.transform(&format!("{first}{BLANK}{second}")));
    (0..3).any(|number| joined[level(&joined, number)] != apart[level(&apart, number)])
}

/// The primary weights in a key: those of the letters.
pub fn first_level(key: &[u8]) -> &[u8] {
    &key[level(key, 0)]
}

/// Where a level's weights are in a key, counting from 0.
fn level(key: &[u8], number: usize) -> Range<usize> {
    let mut lengths = key.split(|&byte| byte == LEVEL_END).map(<[u8]>::len);
    let start = lengths.by_ref().take(number).map(|length| length + 1).sum::<usize>().min(key.len());
    start..start + lengths.next().unwrap_or(0)
}
