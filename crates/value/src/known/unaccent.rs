//! The extension `unaccent`, with the rules that it comes with.
//!
//! Those rules are drawn from Unicode, and have grown with each PostgreSQL. We take the characters
//! that 14 to 19 treat alike, in the blocks that texts commonly have, and refuse the others.

use freshet_types::{SqlError, SqlResult};
use unicode_normalization::char::decompose_canonical;

/// The characters that do not become the letter beneath their accents, each before what it does become.
const SPELLED: &str = "¡! ©(C) «<< \u{ad}- ®(R) ±+/- »>> ¿? ÆAE ÐD ×* ØO ÞTH ßss æae ðd ÷/ øo þth ĐD đd ĦH ħh ıi ĲIJ ĳij ĸq \
    ĿL ŀl ŁL łl ŉ'n ŊN ŋn ŒOE œoe ŦT ŧt ſs ẞSS ЁЕ ёе ‐- ‑- ‒- –- —- ―- ‖|| ‘' ’' ‚, ‛' “\" ”\" „,, ‟\" ․. ‥.. …... ′' ″\" \
    ‹< ›> ‼!! ⁄/ ₹Rs ₺TL №No −- 、, 。. 〈< 〉> 《<< 》>>";

/// The text without its accents.
pub fn unaccent(text: &str) -> SqlResult<String> {
    let mut plain = String::with_capacity(text.len());
    for character in text.chars() {
        let spelled = || SPELLED.split(' ').find_map(|entry| entry.strip_prefix(character));
        match u32::from(character) {
            ..0x80 => plain.push(character),
            _ if let Some(spelled) = spelled() => plain.push_str(spelled),
            0xaa | 0xb5 | 0xba | 0xbc..=0xbe => return Err(refusal(character)),
            0xc0..=0x17f
            | 0x1a0..=0x1a1
            | 0x1af..=0x1b0
            | 0x1cd..=0x1dc
            | 0x200..=0x21b
            | 0x386
            | 0x388..=0x3ce
            | 0x1e00..=0x1e99
            | 0x1ea0..=0x1ef9 => {
                let mut base = None;
                decompose_canonical(character, |part| _ = base.get_or_insert(part));
                plain.extend(base);
            }
            0x300..=0x362 => {}
            code @ 0xff01..=0xff5e => plain.extend(char::from_u32(code - 0xfee0)),
            0x80..=0xbf
            | 0x400..=0x1cff
            | 0x2000..=0x2044
            | 0x20a8..=0x20bf
            | 0x2122
            | 0x2190..=0x2211
            | 0x2500..=0x2984
            | 0x2b00..=0x2bff
            | 0x3000
            | 0x300c..=0x3011
            | 0x3020..=0x3370
            | 0x3400..=0xa72f
            | 0xac00..=0xfaff
            | 0xfe00..=0xfe0f
            | 0xfeff
            | 0xfffd
            | 0x1f1e6.. => plain.push(character),
            _ => return Err(refusal(character)),
        }
    }
    Ok(plain)
}

fn refusal(character: char) -> SqlError {
    SqlError::unsupported(format_args!("unaccent of the character {character}"))
}
