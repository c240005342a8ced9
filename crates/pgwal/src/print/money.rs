//! `money` is a count of the smallest unit, printed as the source's `lc_monetary` says.
//!
//! The decoder's machine may lack that locale, or have another edition of it. So the format is
//! learned from two amounts that the source has printed. `cash_out` puts fixed text before and
//! after the digits, which depends only on the sign:
//!
//! ```text
//! 123.456.789,00 €   →   before "", groups of 3 parted by ".", 2 places after ",", after " €"
//! ```

use super::text::{Printed, Text, exactly};

/// The digits of the whole amount that is sampled. They show a group of any size that `cash_out` allows.
const SAMPLED: &str = "123456789";

/// How the source prints amounts of money.
#[derive(Clone)]
pub struct Currency {
    /// The text before and after the digits of an amount that is not negative, and of one that is.
    affixes: [[String; 2]; 2],
    group_digits: usize,
    group_separator: String,
    point: String,
    places: usize,
}

impl Currency {
    /// Learns the format from the source's text for `123456789::money` and for its negative.
    pub fn learn(positive: &str, negative: &str) -> Option<Currency> {
        let is_digit = |character: char| character.is_ascii_digit();
        let number = &positive[positive.find(is_digit)?..=positive.rfind(is_digit)?];
        let affixes = |sample: &str| sample.split_once(number).map(|(before, after)| [before.into(), after.into()]);
        let (whole, fraction) = number.split_at(number.rfind('9')? + 1);
        let (point, above_last_group) = (fraction.trim_end_matches('0'), whole.trim_end_matches(is_digit));
        let currency = Currency {
            affixes: [affixes(positive)?, affixes(negative)?],
            group_digits: whole.len() - above_last_group.len(),
            group_separator: above_last_group.rsplit(is_digit).next()?.into(),
            point: point.into(),
            places: fraction.len() - point.len(),
        };
        let digits = format!("{SAMPLED}{}", "0".repeat(currency.places));
        (currency.text(false, &digits) == positive && currency.text(true, &digits) == negative).then_some(currency)
    }

    pub(super) fn print(&self, bytes: &[u8], out: &mut Text) -> Printed {
        let amount = i64::from_le_bytes(exactly(bytes)?);
        out.put(self.text(amount < 0, &format!("{:01$}", amount.unsigned_abs(), self.places + 1)))
    }

    /// `digits` has at least one before the point.
    fn text(&self, is_negative: bool, digits: &str) -> String {
        let [before, after] = &self.affixes[usize::from(is_negative)];
        let (whole, fraction) = digits.split_at(digits.len() - self.places);
        let mut text = before.clone();
        for (index, digit) in whole.char_indices() {
            if index > 0 && (whole.len() - index) % self.group_digits == 0 {
                text += &self.group_separator;
            }
            text.push(digit);
        }
        text + &self.point + fraction + after
    }
}
