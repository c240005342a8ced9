//! The samples of text on which a collation here must agree with the source's. The source works on them in SQL, a replica
//! with its own libraries, and the two compare digests.
//!
//! Changing a sample changes the meaning of every digest that is stored, so it is a change of format.

use std::ops::RangeInclusive;

use md5::{Digest, Md5};

/// Every character that has case is in one of these. Each edition of Unicode adds a few, so two libraries may agree on
/// some blocks and not on others.
pub const CASE_BLOCKS: &[RangeInclusive<char>] = &[
    ' '..='\u{17f}',
    '\u{180}'..='\u{2ff}',
    '\u{340}'..='\u{3ff}',
    '\u{400}'..='\u{58f}',
    '\u{10a0}'..='\u{10ff}',
    '\u{13a0}'..='\u{13ff}',
    '\u{1c80}'..='\u{1dbf}',
    '\u{1e00}'..='\u{1fff}',
    '\u{2100}'..='\u{218f}',
    '\u{24b0}'..='\u{24ef}',
    '\u{2c00}'..='\u{2d2f}',
    '\u{a640}'..='\u{a7ff}',
    '\u{ab30}'..='\u{abbf}',
    '\u{fb00}'..='\u{fb1f}',
    '\u{ff20}'..='\u{ff5f}',
    '\u{10400}'..='\u{105bf}',
    '\u{10c80}'..='\u{10d8f}',
    '\u{118a0}'..='\u{118df}',
    '\u{16e40}'..='\u{16edf}',
    '\u{1df00}'..='\u{1dfff}',
    '\u{1e900}'..='\u{1e94f}',
];

/// Where letters are counted.
pub const LETTERS_AMONG: RangeInclusive<char> = '\u{80}'..='\u{3ffff}';

/// Between the sorted words.
pub const SEPARATOR: &str = "\n";

/// Words that languages, libraries and their versions are known to order differently, separated by `|`.
const WORDS: &str = "|a|A|b|B|c|C|z|Z|aa|Aa|AA|ab|aB|Ab|a b|a-b|a_b|a.b|a'b|a/b| a|-a|_a|a |a-|ac|a c|ad|ae|af|az|\
    ä|Ä|å|Å|á|à|â|ã|ą|ă|æ|Æ|a\u{301}|äb|äz|ç|č|ć|ch|Ch|cs|cz|d|dd|dz|dž|ð|đ|e|é|è|ê|ë|ě|ę|É|ə|f|g|ğ|gy|h|i|I|ı|İ|í|î|ij|j|k|\
    l|ł|ll|lj|lz|m|n|ñ|ń|ng|nz|o|ö|ø|ó|ô|ő|õ|œ|oe|oz|p|r|ř|s|š|ş|ș|ß|ss|sz|st|t|th|þ|u|ü|ú|ű|ue|uz|v|w|va|wa|vb|x|y|ý|ž|ż|\
    cote|coté|côte|côté|co-op|coop|Co-op|de luca|De Luca|deluca|0|1|2|9|10|01|1.5|1,5|1-1|11|1 1|a1|a2|a10|1a|1 a|1 A|-1A|\
    ½|²|!|\"|#|$|%|&|(|*|+|,|-|.|/|:|;|<|=|?|@|[|\\|^|_|`|{|~|€|£|§|’|–|\u{a0}|\u{200b}|α|Α|ά|σ|ς|ω|а|А|е|ё|и|й|і|ї|г|ґ|я|\
    א|ב|ا|أ|ب|پ|ی|क|ख|ก|เก|ა|ա|あ|ア|ｱ|か|が|ー|一|丁|中|日|本|阿|가|각|한|ａ|ﬁ|\u{e000}|\u{fffd}|😀|🙂|🧀|𐐀|𠀀|\u{10fffd}";

pub fn words() -> Vec<&'static str> {
    WORDS.split('|').collect()
}

/// Every string of up to four characters from a few that behave differently from each other.
pub(super) fn short_strings() -> Vec<String> {
    let longer = |strings: Vec<String>, _| {
        strings
            .iter()
            .flat_map(|start| ["", "a", "1", "-", "é", "я", "日", "한"].map(|next| format!("{start}{next}")))
            .collect()
    };
    (0..4).fold(vec![String::new()], longer)
}

/// The first four bytes of the text's MD5.
pub(super) fn digest(text: &str) -> u32 {
    u32::from_be_bytes(*Md5::digest(text).first_chunk().expect("a digest has 16 bytes"))
}
