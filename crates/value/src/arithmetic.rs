//! The five arithmetic operators. A result that does not fit its type is an error.

use freshet_types::row::Field;
use freshet_types::{Numeric, SqlError, SqlResult, Type, Value};

use crate::error::{division_by_zero, out_of_range};
use crate::format::type_name;
use crate::numeric;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
}

impl Arithmetic {
    /// Both operands, and the result, have the type `ty`.
    pub fn apply(self, left: &Value, right: &Value, ty: Type) -> SqlResult<Value> {
        match (left, right) {
            (Value::Null, _) | (_, Value::Null) => Ok(Value::Null),
            (Value::Int(left), Value::Int(right)) => self.on_integers(*left, *right, ty).map(Value::Int),
            (Value::Float(left), Value::Float(right)) => self.on_floats(*left, *right, ty).map(Value::Float),
            _ => self.on_numerics(left.into(), right.into()),
        }
    }

    #[inline]
    pub fn on_integers(self, left: i64, right: i64, ty: Type) -> SqlResult<i64> {
        let result = match self {
            Arithmetic::Add => left.checked_add(right),
            Arithmetic::Subtract => left.checked_sub(right),
            Arithmetic::Multiply => left.checked_mul(right),
            Arithmetic::Divide | Arithmetic::Modulo if right == 0 => return Err(division_by_zero()),
            Arithmetic::Divide => left.checked_div(right),
            Arithmetic::Modulo => Some(left.wrapping_rem(right)),
        };
        fit_integer(result, ty)
    }

    fn on_floats(self, left: f64, right: f64, ty: Type) -> SqlResult<f64> {
        let exact = match self {
            Arithmetic::Add => left + right,
            Arithmetic::Subtract => left - right,
            Arithmetic::Multiply => left * right,
            Arithmetic::Divide if right == 0.0 && !left.is_nan() => return Err(division_by_zero()),
            Arithmetic::Divide => left / right,
            Arithmetic::Modulo => left % right,
        };
        let result = if ty == Type::Float4 { f64::from(exact as f32) } else { exact };
        let may_be_zero = match self {
            Arithmetic::Multiply => left == 0.0 || right == 0.0,
            Arithmetic::Divide => left == 0.0 || right.is_infinite(),
            Arithmetic::Add | Arithmetic::Subtract | Arithmetic::Modulo => true,
        };
        check_float(result, left.is_infinite() || right.is_infinite(), may_be_zero)
    }

    #[inline(always)]
    pub fn on_numerics(self, left: Field<'_>, right: Field<'_>) -> SqlResult<Value> {
        match self {
            _ if numeric::special(left).is_some() || numeric::special(right).is_some() => {
                self.on_special_numerics(left, right)
            }
            Arithmetic::Add => numeric::add(left, right),
            Arithmetic::Subtract => numeric::subtract(left, right),
            Arithmetic::Multiply => numeric::multiply(left, right),
            Arithmetic::Divide => numeric::divide(left, right),
            Arithmetic::Modulo => numeric::modulo(left, right),
        }
    }

    /// Beside NaN or an infinity, only a number's sign matters, and the rules are those of floats.
    fn on_special_numerics(self, left: Field<'_>, right: Field<'_>) -> SqlResult<Value> {
        let [a, b] = [left, right].map(|number| numeric::special(number).unwrap_or(numeric::signum(number) as f64));
        match (Numeric::from_special(self.on_floats(a, b, Type::Float8)?), self) {
            (_, Arithmetic::Modulo) if b == 0.0 && !a.is_nan() => Err(division_by_zero()),
            (Some(special), _) => Ok(Value::Numeric(special)),
            (None, Arithmetic::Modulo) => Ok(left.to_value()?),
            (None, _) => Ok(numeric::from_integer(0)),
        }
    }
}

/// `None` stands for a result that overflowed 64 bits.
#[inline]
pub fn fit_integer(value: Option<i64>, ty: Type) -> SqlResult<i64> {
    let fits = |value: &i64| match ty {
        Type::Int2 => i16::try_from(*value).is_ok(),
        Type::Int4 => i32::try_from(*value).is_ok(),
        _ => true,
    };
    value.filter(fits).ok_or_else(|| integer_overflow(ty))
}

#[cold]
fn integer_overflow(ty: Type) -> SqlError {
    out_of_range(format!("{} out of range", type_name(ty)))
}

pub fn check_float(result: f64, may_be_infinite: bool, may_be_zero: bool) -> SqlResult<f64> {
    if result.is_infinite() && !may_be_infinite {
        Err(out_of_range("value out of range: overflow"))
    } else if result == 0.0 && !may_be_zero {
        Err(out_of_range("value out of range: underflow"))
    } else {
        Ok(result)
    }
}
