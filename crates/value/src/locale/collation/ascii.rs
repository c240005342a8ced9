//! The primary weights of ASCII under a locale of the C library, in a table.
//!
//! Texts are compared by those weights first: by their letters, whatever their accents and case. That nearly always decides, and a
//! table does it in a few nanoseconds, where `strcoll` takes a hundred and `strxfrm` thousands.
//!
//! A table is right only if each character weighs the same wherever it stands, which is not so for Czech's `ch` or Danish's `aa`.
//! So it is tried on every pair of characters, and a locale that fails has none.

use std::cmp::Ordering;

use super::glibc::first_level;
use super::native::LibcLocale;

/// The table.
pub struct AsciiWeights {
    /// For each character, its part of a sort key's first level.
    weights: Vec<Vec<u8>>,
    /// For each byte, a number that is ordered as those are. It is 0 for a character that weighs nothing.
    ranks: [u8; 256],
}

impl AsciiWeights {
    /// `None` if no table gives the locale's weights.
    pub fn new(locale: &LibcLocale) -> Option<AsciiWeights> {
        let weigh = |text: &[u8]| first_level(&locale.transform(str::from_utf8(text).expect("it is ASCII"))).to_vec();
        let weights = Vec::from_iter((0..128).map(|character| weigh(&[character])));
        let adds_up = |pair: [u8; 2]| {
            let [first, second] = pair.map(|character| &weights[usize::from(character)][..]);
            // Ranks stand for weights only if no weight is the start of another.
            let is_whole = second.is_empty() || first == second || !first.starts_with(second);
            is_whole && weigh(&pair) == [first, second].concat()
        };
        let mut ranks = [0; 256];
        for (rank, own) in ranks.iter_mut().zip(&weights) {
            *rank = weights.iter().filter(|other| *other < own).count() as u8;
        }
        (1..128).all(|first| (1..128).all(|second| adds_up([first, second]))).then_some(AsciiWeights { weights, ranks })
    }

    /// The order of two texts, if both are ASCII and their primary weights differ.
    #[inline]
    pub fn compare(&self, left: &str, right: &str) -> Option<Ordering> {
        let [left_ranks, right_ranks] =
            [left, right].map(|text| text.bytes().map(|byte| self.ranks[usize::from(byte)]).filter(|&rank| rank > 0));
        (left.is_ascii() && right.is_ascii()).then(|| left_ranks.cmp(right_ranks)).filter(|order| order.is_ne())
    }

    /// Appends the primary weights of `text`, which must be ASCII.
    pub fn append(&self, text: &str, out: &mut Vec<u8>) {
        for byte in text.bytes() {
            match &self.weights[usize::from(byte)][..] {
                [weight] => out.push(*weight),
                weights => out.extend_from_slice(weights),
            }
        }
    }
}
