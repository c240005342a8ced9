//! Calls of [generic](freshet_value::generic) and polymorphic functions, which are told the types of their operands.

use freshet_types::{Declared, SqlResult, Type};
use freshet_value::cast::Coercion;
use freshet_value::generic::Generic;
use freshet_value::locale::{Collation, Derivation};
use freshet_value::sort_key::check_comparable;
use freshet_value::typing::{element_type, is_collatable};

use super::domains::{fitted_literal, is_open_with_values, may_be_fitted};
use super::{Binder, Purpose, Typed, refuse_nondeterministic};
use crate::functions::CollationUse;
use crate::{Expr, GenericCall, PolymorphicCall};

/// The functions whose arguments are all arrays of one type, or its elements.
const PUT_IN_ARRAYS: [&str; 6] = ["||", "array_append", "array_prepend", "array_cat", "array_replace", "array_remove"];

impl Binder<'_> {
    pub(super) fn polymorphic(&mut self, mut call: PolymorphicCall, arguments: Vec<Typed>) -> SqlResult<Typed> {
        let derived = Derivation::of_all(arguments.iter().map(|argument| &argument.collation))?;
        let compared_by = |purpose| {
            let element = element_type(call.types[0]).unwrap_or(call.types[0]);
            check_comparable(element)?;
            self.collation_for(purpose, element, [&Typed { collation: derived.clone(), ..arguments[0].clone() }])
        };
        let collation = match call.function.collation_use {
            CollationUse::Nothing => None,
            CollationUse::Equality => compared_by(Purpose::Equality)?,
            CollationUse::Order => compared_by(Purpose::Order)?,
            CollationUse::Characters => {
                let collation = self.locale.collation(&derived)?;
                refuse_nondeterministic(collation, "searching text")?;
                Some(collation).filter(|it| !it.knows_only_ascii())
            }
        };
        call.collation = collation.map(Collation::number);
        let has_array = call.types.iter().chain([&call.returns]).any(|ty| element_type(*ty).is_some());
        let declared = Declared::through_array(arguments.iter().filter(|_| has_array).map(|it| it.declared));
        let is_fitted = |(value, ty): (&Typed, &Type)| is_open_with_values(value) && may_be_fitted(*ty);
        // One that goes into the result may break a constraint too, whatever its type.
        let has_elements = arguments.iter().any(|it| {
            it.declared == Declared::Unknown || it.declared != Declared::Base && it.ty.and_then(element_type).is_none()
        });
        let is_put_in =
            has_elements && PUT_IN_ARRAYS.contains(&call.function.name) && arguments.iter().any(is_open_with_values);
        if declared != Declared::Base && (is_put_in || arguments.iter().zip(&call.types).any(is_fitted)) {
            return Err(fitted_literal());
        }
        let is_array = |ty: &Type| element_type(*ty).is_some();
        if is_array(&call.returns) && call.types.iter().any(is_array) {
            self.derive_common_collation(&arguments)?;
        }
        let pairs = arguments.into_iter().zip(&call.types);
        let arguments =
            pairs.map(|(value, &ty)| self.coerce(value, ty, Coercion::Implicit)).collect::<SqlResult<_>>()?;
        let (returns, expr) = (call.returns, Expr::Polymorphic(Box::new(call), arguments));
        Ok(Typed {
            collation: if is_collatable(returns) { derived } else { Derivation::Default },
            declared,
            ..Typed::new(expr, returns)
        })
    }

    /// Each operand is given the type beside it. `collation` is what [`Binder::collation_for`] gave.
    pub fn generic(
        &mut self,
        function: Generic,
        operands: impl IntoIterator<Item = (Typed, Type)>,
        returns: Type,
        collation: Option<&Collation>,
    ) -> SqlResult<Typed> {
        let operands = Vec::from_iter(operands);
        let has_element = matches!(function, Generic::Subscript | Generic::MakeArray);
        let declared = Declared::through_array(operands.iter().filter(|_| has_element).map(|it| it.0.declared));
        let converted =
            operands.into_iter().map(|(operand, ty)| Ok((self.coerce(operand, ty, Coercion::Implicit)?, ty)));
        let (arguments, types) = converted.collect::<SqlResult<_>>()?;
        let call = GenericCall { function, types, returns, collation: collation.map(Collation::number) };
        Ok(Typed { declared, ..Typed::new(Expr::Generic(Box::new(call), arguments), returns) })
    }
}
