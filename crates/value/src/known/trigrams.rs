//! The extension `pg_trgm`. The trigrams of `cat` are `"  c"`, `" ca"`, `"cat"` and `"at "`.

use std::collections::HashMap;

use freshet_types::SqlResult;

use super::letters::Letters;
use crate::locale::Locale;

/// Three characters in three bytes: themselves if they are ASCII, and else a checksum.
pub type Trigram = [u8; 3];

/// The table of the usual, reflected CRC-32.
const CRC_TABLE: [u32; 256] = {
    let (mut table, mut index) = ([0; 256], 0);
    while index < 256 {
        let (mut crc, mut bit) = (index as u32, 0);
        while bit < 8 {
            (crc, bit) = ((crc >> 1) ^ ((crc & 1) * 0xedb8_8320), bit + 1);
        }
        table[index] = crc;
        index += 1;
    }
    table
};

/// See the extension's `compact_trigram`. Its checksum shifts the wrong way for its table, so no crate
/// has it. Trigrams that it confuses count as one, there and here.
#[inline]
pub fn compact(characters: [char; 3]) -> Trigram {
    if characters.iter().all(char::is_ascii) {
        return characters.map(|it| it as u8);
    }
    let mut crc = u32::MAX;
    for character in characters {
        for byte in character.encode_utf8(&mut [0; 4]).bytes() {
            crc = CRC_TABLE[usize::from((crc >> 24) as u8 ^ byte)] ^ (crc << 8);
        }
    }
    let [first, second, third, _] = (!crc).to_le_bytes();
    [first, second, third]
}

/// The share of all their trigrams that two texts have in common.
pub fn similarity(left: &str, right: &str, locale: &Locale) -> SqlResult<f32> {
    let (left, right) = (distinct(left, locale)?, distinct(right, locale)?);
    let common = left.iter().filter(|it| right.binary_search(it).is_ok()).count();
    Ok(share(common, left.len(), right.len()))
}

fn share(common: usize, left: usize, right: usize) -> f32 {
    if common == 0 { 0.0 } else { common as f32 / (left + right - common) as f32 }
}

/// A run of a text's trigrams, with how many distinct ones it has, and how many of those are sought.
#[derive(Clone, Copy, Default)]
struct Extent {
    start: usize,
    distinct: usize,
    common: usize,
}

/// The greatest similarity of `sought` to a run of the trigrams of `text`. If `is_strict`, the run has whole words.
///
/// As in `iterate_word_similarity`, the run's start only moves on, so the result may be less than the true greatest.
pub fn word_similarity(
    sought: &str,
    text: &str,
    is_strict: bool,
    locale: &Locale,
    check: &dyn Fn() -> SqlResult<()>,
) -> SqlResult<f32> {
    let (sought, mut all) = (distinct(sought, locale)?, Vec::new());
    each_trigram(text, locale, |characters| all.push(characters))?;
    let is_sought = |at: usize| sought.binary_search(&compact(all[at])).is_ok();
    let score = |extent: Extent| share(extent.common, sought.len(), extent.distinct);
    // Where each trigram was last met, and whether that is so of each place.
    let (mut last_met, mut is_last) = (HashMap::new(), vec![false; all.len()]);
    let (mut extent, mut best) = (Extent::default(), 0_f32);
    extent.start = if is_strict { 0 } else { (0..all.len()).find(|&at| is_sought(at)).unwrap_or(all.len()) };
    for end in extent.start..all.len() {
        match last_met.insert(compact(all[end]), end).filter(|&before| before >= extent.start) {
            Some(before) => is_last[before] = false,
            None => {
                (extent.distinct, extent.common) = (extent.distinct + 1, extent.common + usize::from(is_sought(end)))
            }
        }
        is_last[end] = true;
        if if is_strict { all[end][2] != ' ' } else { !is_sought(end) } {
            continue;
        }
        check()?;
        let mut shorter = extent;
        for start in extent.start..=end {
            if (!is_strict || all[start][1] == ' ') && score(shorter) > score(extent) {
                extent = Extent { start, ..shorter };
            }
            if is_last[start] {
                (shorter.distinct, shorter.common) =
                    (shorter.distinct - 1, shorter.common - usize::from(is_sought(start)));
            }
        }
        best = best.max(score(extent));
    }
    Ok(best)
}

fn distinct(text: &str, locale: &Locale) -> SqlResult<Vec<Trigram>> {
    let mut all = Vec::new();
    each_trigram(text, locale, |characters| all.push(compact(characters)))?;
    all.sort_unstable();
    all.dedup();
    Ok(all)
}

/// Shows `visit` the trigrams of one word after another, in lower case.
pub fn each_trigram(text: &str, locale: &Locale, mut visit: impl FnMut([char; 3])) -> SqlResult<()> {
    let (letters, mut start) = (Letters::of(text, locale)?, 0);
    for (at, gap) in text.char_indices().chain([(text.len(), ' ')]) {
        if letters.is_in_word(gap)? {
            continue;
        }
        let word = letters.lower(&text[std::mem::replace(&mut start, at + gap.len_utf8())..at])?;
        if word.is_empty() {
            continue;
        }
        let mut window = [' '; 3];
        for character in word.chars().chain([' ']) {
            window = [window[1], window[2], character];
            visit(window);
        }
    }
    Ok(())
}
