//! Calls of [generic functions](freshet_value::generic), which are told the types of their operands.

use freshet_types::{SqlResult, Type};
use freshet_value::cast::Coercion;
use freshet_value::generic::Generic;
use freshet_value::locale::Collation;

use super::{Binder, Typed};
use crate::scalar::{Expr, GenericCall};

impl Binder<'_> {
    /// Each operand is given the type beside it. `collation` is what [`Binder::collation_for`] gave.
    pub fn generic(
        &mut self,
        function: Generic,
        operands: impl IntoIterator<Item = (Typed, Type)>,
        returns: Type,
        collation: Option<&Collation>,
    ) -> SqlResult<Typed> {
        let converted =
            operands.into_iter().map(|(operand, ty)| Ok((self.coerce(operand, ty, Coercion::Implicit)?, ty)));
        let (arguments, types) = converted.collect::<SqlResult<_>>()?;
        let call = GenericCall { function, types, returns, collation: collation.map(Collation::number) };
        Ok(Typed::new(Expr::Generic(Box::new(call), arguments), returns))
    }
}
