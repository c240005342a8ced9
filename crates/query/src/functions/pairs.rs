//! Correlation and regression, over the rows in which both `y` and `x` are known. As with [floats](super::floats), the steps
//! are those of Youngs and Cramer.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use freshet_types::SqlError;

use crate::error::external;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Pairs {
    Count,
    Correlation,
    SampleCovariance,
    Covariance,
    Slope,
    Intercept,
    Determination,
    MeanOfX,
    MeanOfY,
    SpreadOfX,
    SpreadOfY,
    JointSpread,
}

const NAMES: [(&str, Pairs); 12] = [
    ("regr_count", Pairs::Count),
    ("corr", Pairs::Correlation),
    ("covar_samp", Pairs::SampleCovariance),
    ("covar_pop", Pairs::Covariance),
    ("regr_slope", Pairs::Slope),
    ("regr_intercept", Pairs::Intercept),
    ("regr_r2", Pairs::Determination),
    ("regr_avgx", Pairs::MeanOfX),
    ("regr_avgy", Pairs::MeanOfY),
    ("regr_sxx", Pairs::SpreadOfX),
    ("regr_syy", Pairs::SpreadOfY),
    ("regr_sxy", Pairs::JointSpread),
];

/// The count, the sums of x and of y, and the sums of the products of distances from the means: x by x, y by y, and x by y.
type Moments = [f64; 6];

impl Pairs {
    pub fn named(name: &str) -> Option<Pairs> {
        NAMES.iter().find(|known| known.0 == name).map(|known| known.1)
    }

    /// Before version 19, PostgreSQL found in a constant whatever spread its roundings left, and let them take a
    /// correlation past 1.
    pub fn function(self, major_version: u32) -> Arc<AggregateUDF> {
        Arc::new(
            Function {
                statistic: self,
                knows_constants: major_version >= 19,
                signature: Signature::any(2, Volatility::Immutable),
            }
            .into(),
        )
    }

    fn of(self, [n, x, y, xx, yy, xy]: Moments) -> Option<f64> {
        let value = match self {
            Pairs::Count => n,
            Pairs::Correlation if xx != 0.0 && yy != 0.0 => xy / (xx * yy).sqrt(),
            Pairs::SampleCovariance if n > 1.0 => xy / (n - 1.0),
            Pairs::Covariance => xy / n,
            Pairs::Slope if xx != 0.0 => xy / xx,
            Pairs::Intercept if xx != 0.0 => (y - x * xy / xx) / n,
            Pairs::Determination if xx != 0.0 && yy == 0.0 => 1.0,
            Pairs::Determination if xx != 0.0 => (xy * xy) / (xx * yy),
            Pairs::MeanOfX => x / n,
            Pairs::MeanOfY => y / n,
            Pairs::SpreadOfX => xx,
            Pairs::SpreadOfY => yy,
            Pairs::JointSpread => xy,
            _ => return None,
        };
        (n > 0.0).then_some(value)
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Function {
    statistic: Pairs,
    knows_constants: bool,
    signature: Signature,
}

impl AggregateUDFImpl for Function {
    fn name(&self) -> &str {
        NAMES.iter().find(|known| known.1 == self.statistic).expect("each has a name").0
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok((0..8).map(|part| Arc::new(Field::new(format!("{}[{part}]", call.name), DataType::Float64, true))).collect())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Total {
            statistic: self.statistic,
            knows_constants: self.knows_constants,
            moments: Moments::default(),
            constants: [0.0; 2],
        }))
    }
}

#[derive(Debug)]
struct Total {
    statistic: Pairs,
    knows_constants: bool,
    moments: Moments,
    /// The one value of x and of y so far, or NaN.
    constants: [f64; 2],
}

impl Total {
    /// Call it before the values are counted.
    fn meet(&mut self, values: [f64; 2]) {
        for (constant, value) in self.constants.iter_mut().zip(values) {
            *constant = if self.moments[0] == 0.0 || *constant == value { value } else { f64::NAN };
        }
    }
}

impl Accumulator for Total {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let [ys, xs] = [0, 1].map(|index| values[index].as_primitive::<Float64Type>().iter());
        for (new_y, new_x) in ys.zip(xs).filter_map(|(y, x)| y.zip(x)) {
            self.meet([new_x, new_y]);
            let [before, x, y, xx, yy, xy] = self.moments;
            let (n, x, y) = (before + 1.0, x + new_x, y + new_y);
            let (dx, dy, scale) = (new_x * n - x, new_y * n - y, if before > 0.0 { 1.0 / (n * before) } else { 0.0 });
            // While a column has had only one value, version 19 adds nothing to its spreads.
            let [dx, dy] = [(dx, self.constants[0]), (dy, self.constants[1])]
                .map(|(distance, constant)| if self.knows_constants && !constant.is_nan() { 0.0 } else { distance });
            self.moments = [n, x, y, xx + dx * dx * scale, yy + dy * dy * scale, xy + dx * dy * scale];
        }
        Ok(())
    }

    fn merge_batch(&mut self, state: &[ArrayRef]) -> Result<()> {
        for row in 0..state[0].len() {
            let other: Moments = std::array::from_fn(|part| state[part].as_primitive::<Float64Type>().value(row));
            if other[0] > 0.0 {
                self.meet([6, 7].map(|part| state[part].as_primitive::<Float64Type>().value(row)));
            }
            let ([n1, x1, y1, ..], [n2, x2, y2, ..]) = (self.moments, other);
            let (dx, dy) = if n1 * n2 > 0.0 { (x1 / n1 - x2 / n2, y1 / n1 - y2 / n2) } else { (0.0, 0.0) };
            let between = [0.0, 0.0, 0.0, dx * dx, dy * dy, dx * dy].map(|it| n1 * n2 * it / (n1 + n2).max(1.0));
            self.moments = std::array::from_fn(|part| self.moments[part] + other[part] + between[part]);
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut moments = self.moments;
        for (spread, constant) in [3, 4].into_iter().zip(self.constants) {
            if self.knows_constants && !constant.is_nan() {
                (moments[spread], moments[5]) = (0.0, 0.0);
            }
        }
        // The versions of PostgreSQL disagree where a product of these overflows or vanishes.
        if !moments.iter().all(|part| *part == 0.0 || (1e-100..1e100).contains(&part.abs())) {
            return Err(external(SqlError::unsupported(
                "correlation or regression of NaN, or of numbers so large or so small",
            )));
        }
        let constant = match self.statistic {
            Pairs::MeanOfX => Some(self.constants[0]),
            Pairs::MeanOfY => Some(self.constants[1]),
            _ => None,
        };
        let constant = constant.filter(|it| self.knows_constants && !it.is_nan());
        let is_clamped = self.knows_constants && matches!(self.statistic, Pairs::Correlation | Pairs::Determination);
        let computed = self.statistic.of(moments).map(|it| if is_clamped { it.clamp(-1.0, 1.0) } else { it });
        Ok(computed.map(|computed| constant.unwrap_or(computed)).into())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(self.moments.into_iter().chain(self.constants).map(ScalarValue::from).collect())
    }

    fn size(&self) -> usize {
        size_of::<Total>()
    }
}
