//! The extension `pg_trgm`. The trigrams of `cat` are `"  c"`, `" ca"`, `"cat"` and `"at "`.

use std::collections::BTreeSet;

use freshet_types::SqlResult;

use super::letters::lower_case;
use crate::locale::Locale;

/// The share of all their trigrams that two texts have in common.
pub fn similarity(left: &str, right: &str, locale: &Locale) -> SqlResult<f32> {
    let (left, right) = (trigrams(left, locale)?, trigrams(right, locale)?);
    let common = left.intersection(&right).count();
    Ok(if common == 0 { 0.0 } else { common as f32 / (left.len() + right.len() - common) as f32 })
}

fn trigrams(text: &str, locale: &Locale) -> SqlResult<BTreeSet<[char; 3]>> {
    let mut all = BTreeSet::new();
    for word in lower_case(text, locale)?.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty()) {
        let mut window = [' '; 3];
        for character in word.chars().chain([' ']) {
            window = [window[1], window[2], character];
            all.insert(window);
        }
    }
    Ok(all)
}
