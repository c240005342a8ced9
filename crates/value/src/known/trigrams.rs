//! The extension `pg_trgm`. The trigrams of `cat` are `"  c"`, `" ca"`, `"cat"` and `"at "`.

use freshet_types::SqlResult;

use super::letters::lower_case;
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
    Ok(if common == 0 { 0.0 } else { common as f32 / (left.len() + right.len() - common) as f32 })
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
    for word in lower_case(text, locale)?.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty()) {
        let mut window = [' '; 3];
        for character in word.chars().chain([' ']) {
            window = [window[1], window[2], character];
            visit(window);
        }
    }
    Ok(())
}
