//! Sums, means and variances of floats. Every step rounds, so these take the same steps as PostgreSQL: one value at a time, and
//! the update of Youngs and Cramer for the spread. Given the values in the same order, they have its digits and its overflows.

use freshet_types::SqlResult;
use freshet_value::arithmetic::check_float;

/// An aggregate of floats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Statistic {
    Sum,
    /// Rounded to a real at every step.
    SumOfReals,
    Mean,
    Variance {
        of_sample: bool,
    },
    Deviation {
        of_sample: bool,
    },
}

/// What a statistic keeps of its values so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Moments {
    pub count: f64,
    pub sum: f64,
    /// The sum of the squared distances from the mean.
    pub spread: f64,
}

impl Statistic {
    fn is_sum(self) -> bool {
        matches!(self, Statistic::Sum | Statistic::SumOfReals)
    }

    #[inline(always)]
    fn plus(self, left: f64, right: f64) -> SqlResult<f64> {
        let sum = if self == Statistic::SumOfReals { (left as f32 + right as f32).into() } else { left + right };
        unless_overflowed(sum, left, right)
    }

    /// The moments with one value more.
    #[inline(always)]
    pub fn add(self, old: Moments, value: f64) -> SqlResult<Moments> {
        if old.count == 0.0 {
            // A mean starts from 0 and a sum from its first value, which shows if that is -0.
            let sum = if self.is_sum() { value } else { 0.0 + value };
            return Ok(Moments { count: 1.0, sum, spread: if value.is_finite() { 0.0 } else { f64::NAN } });
        }
        let (count, sum) = (old.count + 1.0, self.plus(old.sum, value)?);
        if self.is_sum() {
            return Ok(Moments { count, sum, ..old });
        }
        let distance = value * count - sum;
        let spread = unless_overflowed(old.spread + distance * distance / (count * old.count), old.sum, value)?;
        Ok(Moments { count, sum, spread: if sum.is_infinite() || spread.is_infinite() { f64::NAN } else { spread } })
    }

    /// The moments of two sets of values together.
    pub fn merge(self, left: Moments, right: Moments) -> SqlResult<Moments> {
        if left.count == 0.0 || right.count == 0.0 {
            return Ok(if left.count == 0.0 { right } else { left });
        }
        let (count, sum) = (left.count + right.count, self.plus(left.sum, right.sum)?);
        if self.is_sum() {
            return Ok(Moments { count, sum, ..left });
        }
        let distance = left.sum / left.count - right.sum / right.count;
        let spread = left.spread + right.spread + left.count * right.count * distance * distance / count;
        Ok(Moments { count, sum, spread: unless_overflowed(spread, left.spread, right.spread)? })
    }

    /// The result, unless it is NULL.
    pub fn of(self, Moments { count, sum, spread }: Moments) -> Option<f64> {
        let variance = |of_sample| Some(count - f64::from(of_sample)).filter(|n| *n > 0.0).map(|n| spread / n);
        match self {
            Statistic::Sum | Statistic::SumOfReals => (count > 0.0).then_some(sum),
            Statistic::Mean => (count > 0.0).then(|| sum / count),
            Statistic::Variance { of_sample } => variance(of_sample),
            Statistic::Deviation { of_sample } => variance(of_sample).map(f64::sqrt),
        }
    }
}

#[inline(always)]
fn unless_overflowed(result: f64, left: f64, right: f64) -> SqlResult<f64> {
    if !result.is_infinite() {
        return Ok(result);
    }
    check_float(result, left.is_infinite() || right.is_infinite(), true)
}
