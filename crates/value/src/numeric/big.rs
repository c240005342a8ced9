//! Finite decimals of any size, for the operations that overflow 128 bits.

use freshet_types::row::Field;
use num_bigint::{BigInt, Sign};

use super::Rounding;

/// The number `digits / 10^scale`.
#[derive(Clone)]
pub struct Big {
    pub digits: BigInt,
    pub scale: i64,
}

impl Big {
    /// `None` unless it is a numeric.
    pub fn of(number: Field<'_>) -> Option<Big> {
        let digits = match number {
            Field::Numeric(number) => number.digits.into(),
            Field::BigNumeric(text) => str::from_utf8(text).ok()?.replace('.', "").parse().ok()?,
            _ => return None,
        };
        Some(Big { digits, scale: super::scale(number) })
    }

    pub fn is_negative(&self) -> bool {
        self.digits.sign() == Sign::Minus
    }

    /// The digits, without sign or point.
    pub fn magnitude(&self) -> String {
        self.digits.magnitude().to_string()
    }

    pub fn negated(self) -> Big {
        Big { digits: -self.digits, ..self }
    }

    pub fn plus(self, other: Big) -> Big {
        let scale = self.scale.max(other.scale);
        Big { digits: self.digits_at(scale) + other.digits_at(scale), scale }
    }

    pub fn times(self, other: Big) -> Big {
        Big { digits: self.digits * other.digits, scale: self.scale + other.scale }
    }

    /// The divisor is not zero.
    pub fn over(self, divisor: Big, scale: i64) -> Big {
        let common = self.scale.max(divisor.scale);
        Big { digits: quotient(self.digits_at(common + scale), divisor.digits_at(common), Rounding::Nearest), scale }
    }

    /// The divisor is not zero.
    pub fn remainder(self, divisor: Big) -> Big {
        let scale = self.scale.max(divisor.scale);
        Big { digits: self.digits_at(scale) % divisor.digits_at(scale), scale }
    }

    pub fn rounded(self, scale: i64, rounding: Rounding) -> Big {
        let digits = match self.scale - scale {
            dropped @ 1.. => quotient(self.digits, power_of_ten(dropped), rounding),
            _ => self.digits_at(scale),
        };
        Big { digits, scale }
    }

    /// At a scale no smaller than its own.
    fn digits_at(self, scale: i64) -> BigInt {
        self.digits * power_of_ten(scale - self.scale)
    }
}

pub fn power_of_ten(exponent: i64) -> BigInt {
    BigInt::from(10).pow(exponent as u32)
}

fn quotient(dividend: BigInt, divisor: BigInt, rounding: Rounding) -> BigInt {
    let (whole, rest) = (&dividend / &divisor, &dividend % &divisor);
    let (is_negative, is_half_or_more) =
        (dividend.sign() != divisor.sign(), rest.magnitude() * 2_u8 >= *divisor.magnitude());
    match rest.sign() != Sign::NoSign && rounding.goes_outward(is_negative, is_half_or_more) {
        true => whole + if is_negative { -1 } else { 1 },
        false => whole,
    }
}
