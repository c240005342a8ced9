//! Arrays: building one, its elements, its size, and searching it.

use freshet_types::{Declared, SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::cast::{Coercion, can_cast};
use freshet_value::compare::Comparison;
use freshet_value::generic::Generic;
use freshet_value::locale::Derivation;
use freshet_value::sort_key::needs_key;
use freshet_value::typing::{array_type, common_type, element_type};
use sqlparser::ast::{self, AccessExpr, Subscript};

use super::{Binder, Purpose, SetSource, Typed, comparison_type};
use crate::{Expr, identifier};

impl Binder<'_> {
    /// Those of `ARRAY[a, b]`, which have yet to be given one type.
    pub(super) fn elements(&mut self, elements: &[ast::Expr], cast_to: Option<Type>) -> SqlResult<Vec<Typed>> {
        let bind = |element: &ast::Expr| match element {
            ast::Expr::Array(inner) => self.array(&inner.elem, cast_to),
            _ if let Some(ty) = cast_to => match self.bind(element)? {
                inner @ Typed { ty: Some(Type::Array(_)), declared, .. } if !inner.is_vector() => Ok(Typed {
                    declared,
                    ..Typed::new(self.coerce(inner, array_type(ty)?, Coercion::Explicit)?, array_type(ty)?)
                }),
                element => Ok(element),
            },
            _ => self.bind(element),
        };
        let elements: Vec<_> = elements.iter().map(bind).collect::<SqlResult<_>>()?;
        // Neither is a row of a larger array to PostgreSQL, but an element.
        let is_whole = |it: &Typed| it.is_vector() || matches!(it.declared, Declared::Domain(_));
        let mut arrays = elements.iter().filter(|it| matches!(it.ty, Some(Type::Array(_)))).peekable();
        if arrays.peek().is_some() && arrays.all(is_whole) {
            return Err(SqlError::unsupported("an array of vectors, or of a domain over an array")
                .with_hint("Cast the elements."));
        }
        Ok(elements)
    }

    /// `ARRAY[a, b]`. Under a cast to an array type, each element is cast.
    pub(super) fn array(&mut self, elements: &[ast::Expr], cast_to: Option<Type>) -> SqlResult<Typed> {
        let elements = self.elements(elements, cast_to)?;
        self.derive_common_collation(elements.iter().filter(|_| cast_to.is_none()))?;
        if elements.iter().any(|element| matches!(element.ty, Some(Type::Array(_)))) {
            return self.call("array of arrays", elements);
        }
        let ty = match cast_to {
            Some(ty) => ty,
            _ if elements.is_empty() => {
                return Err(SqlError::new(SqlState::INDETERMINATE_DATATYPE, "cannot determine type of empty array"));
            }
            _ => common_type(elements.iter().filter_map(|element| element.ty), "ARRAY")?,
        };
        let returns = array_type(ty)?;
        let ty = element_type(returns).expect("it is an array");
        let converted = |element: Typed| {
            let declared = if cast_to.is_some() { Declared::Base } else { element.declared };
            Ok((Typed { declared, ..Typed::new(self.coerce(element, ty, Coercion::Explicit)?, ty) }, ty))
        };
        let elements = elements.into_iter().map(converted).collect::<SqlResult<Vec<_>>>()?;
        self.generic(Generic::MakeArray, elements, returns, None)
    }

    /// A cast such as `::varchar(40)[]`. `plain` is that type without the length, which the result has.
    pub(super) fn array_with_bounds(
        &mut self,
        value: &ast::Expr,
        element: Type,
        plain: &ast::DataType,
    ) -> SqlResult<Typed> {
        let array = match value {
            ast::Expr::Array(ast::Array { elem, named: true }) => {
                self.array(elem, Some(freshet_value::typing::unbounded(element)))?
            }
            _ => self.bind(value).and_then(|value| self.explicit_cast(value, plain))?,
        };
        let modifier = Typed::constant(Value::Int(freshet_value::format::type_modifier(element).into()), Type::Int4);
        self.call("fit elements", vec![array, modifier])
    }

    /// `array[i]`, and `table.array[i][j]`.
    pub(super) fn subscript(&mut self, root: &ast::Expr, chain: &[AccessExpr]) -> SqlResult<Typed> {
        let refuse = || SqlError::unsupported("a field, or a subscript of anything but an array or jsonb");
        let name_of = |part: &AccessExpr| match part {
            AccessExpr::Dot(ast::Expr::Identifier(name)) => Some(name.clone()),
            _ => None,
        };
        let names: Vec<_> = chain.iter().map_while(name_of).collect();
        let array = match root {
            _ if names.is_empty() => self.bind(root)?,
            ast::Expr::Identifier(first) => {
                self.bind(&ast::Expr::CompoundIdentifier([&[first.clone()][..], &names].concat()))?
            }
            _ => names.iter().try_fold(self.bind(root)?, |row, name| self.field_named(row, &identifier(name)))?,
        };
        if names.len() == chain.len() {
            return Ok(array);
        }
        let subscripts = chain[names.len()..].iter().map(|part| match part {
            AccessExpr::Subscript(subscript) => Ok(subscript),
            _ => Err(refuse()),
        });
        let subscripts = subscripts.collect::<SqlResult<Vec<_>>>()?;
        if array.ty == Some(Type::Jsonb) {
            return self.path_in_jsonb(array, &subscripts);
        }
        // A `name` is an array of its bytes, and pg_dump asks for the first.
        if let (Some(Type::Text), [Subscript::Index { index }]) = (array.ty, &subscripts[..])
            && array.collation == Derivation::implicit("C")
            && index.to_string() == "0"
        {
            return self.call("left", vec![array, Typed::constant(freshet_types::Value::Int(1), Type::Int4)]);
        }
        if subscripts.iter().any(|subscript| matches!(subscript, Subscript::Slice { .. })) {
            return self.slice(array, &subscripts);
        }
        let (ty, element) = array.ty.zip(array.ty.and_then(element_type)).ok_or_else(refuse)?;
        let (mut operands, whole) = (vec![(array.clone(), ty)], array);
        for subscript in subscripts {
            let Subscript::Index { index } = subscript else { return Err(refuse()) };
            operands.push((Typed::new(self.argument(index, Type::Int4, "a subscript")?, Type::Int4), Type::Int4));
        }
        self.derive_common_collation([&whole])?;
        self.generic(Generic::Subscript, operands, element, None)
    }

    /// Beside a slice, a lone subscript is the end of one that starts at 1.
    fn slice(&mut self, array: Typed, subscripts: &[&Subscript]) -> SqlResult<Typed> {
        let mut operands = vec![array];
        for subscript in subscripts {
            let bounds = match subscript {
                Subscript::Index { index } => [(None, 1), (Some(index), 0)],
                Subscript::Slice { lower_bound, upper_bound, stride: None } => {
                    [(lower_bound.as_ref(), i32::MIN), (upper_bound.as_ref(), i32::MAX)]
                }
                _ => return Err(SqlError::unsupported("a slice with a stride")),
            };
            for (bound, default) in bounds {
                let given = bound.map(|bound| self.argument(bound, Type::Int4, "a subscript")).transpose()?;
                operands.push(Typed::new(given.unwrap_or(Expr::Constant(Value::Int(default.into()))), Type::Int4));
            }
        }
        self.derive_common_collation(&operands[..1])?;
        self.call("slice of", operands)
    }

    fn path_in_jsonb(&mut self, document: Typed, subscripts: &[&Subscript]) -> SqlResult<Typed> {
        let mut operands = vec![document];
        for subscript in subscripts {
            let Subscript::Index { index } = subscript else { return Err(SqlError::unsupported("a slice of jsonb")) };
            let index = self.bind(index)?;
            if !index
                .ty
                .is_none_or(|ty| [Type::Int4, Type::Text].iter().any(|&to| can_cast(ty, to, Coercion::Implicit)))
            {
                let message = format!("subscript type {} is not supported", index.type_name());
                return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
            }
            operands.push(Typed::new(self.coerce(index, Type::Text, Coercion::Assignment)?, Type::Text));
        }
        self.call("jsonb_extract_path", operands)
    }

    /// `value = ANY (array)`, with any comparison, or with `ALL`.
    pub(super) fn quantified(
        &mut self,
        value: Typed,
        comparison: Comparison,
        is_all: bool,
        array: Typed,
    ) -> SqlResult<Typed> {
        let is_given = matches!(array.expr, Expr::Constant(_) | Expr::Parameter(_));
        let array = match array.ty.is_none() && value.declared == Declared::Name {
            true => Typed { collation: Derivation::implicit("C"), ..self.call("cut to names", vec![array])? },
            false => array,
        };
        let element = match array.ty {
            None => None,
            Some(ty) => Some(element_type(ty).ok_or_else(|| SqlError::unsupported("ANY or ALL of this type"))?),
        };
        let ty = comparison_type([&value, &Typed { ty: element, ..Typed::open(Expr::Column(0)) }])?;
        self.check_comparison(comparison.into(), value.ty, element)?;
        let collation = self.collation_for(comparison.into(), ty, [&value, &array])?;
        // As a set, it can be searched for by key.
        let is_plain = collation.is_none() && !needs_key(ty) && !matches!(ty, Type::Char(_));
        if is_given && is_plain && comparison == Comparison::Equal && !is_all {
            let elements = SetSource::Elements(self.coerce(array, array_type(ty)?, Coercion::Implicit)?, ty);
            let value = Box::new(self.coerce(value, ty, Coercion::Implicit)?);
            return Ok(Typed::new(Expr::In { value, set: self.add_set(elements) }, Type::Bool));
        }
        let operands = [(value, ty), (array, array_type(ty)?)];
        self.generic(Generic::Quantified { comparison, is_all }, operands, Type::Bool, collation)
    }

    /// `@>`, `<@` and `&&`, of which one operand is known to be an array.
    pub(super) fn array_operator(&mut self, symbol: &str, left: Typed, right: Typed) -> SqlResult<Typed> {
        let ty = comparison_type([&left, &right])?;
        let collation = self.collation_for(Purpose::Equality, ty, [&left, &right])?;
        let (function, operands) = match symbol {
            "@>" => (Generic::Contains, [left, right]),
            "<@" => (Generic::Contains, [right, left]),
            _ => (Generic::Overlaps, [left, right]),
        };
        self.generic(function, operands.map(|operand| (operand, ty)), Type::Bool, collation)
    }

    /// A function whose first argument is an array of the type `ty`.
    pub fn array_function(&mut self, name: &str, ty: Type, arguments: Vec<Typed>) -> SqlResult<Typed> {
        let (function, second, returns) = match (name, arguments.len()) {
            ("cardinality", 1) => (Generic::Cardinality, None, Type::Int4),
            ("array_ndims", 1) => (Generic::ArrayDimensions, None, Type::Int4),
            ("array_length", 2) => (Generic::ArrayLength, Some(Type::Int4), Type::Int4),
            ("array_lower", 2) => (Generic::ArrayLower, Some(Type::Int4), Type::Int4),
            ("array_upper", 2) => (Generic::ArrayUpper, Some(Type::Int4), Type::Int4),
            ("array_to_string", 2) => (Generic::ArrayToString, Some(Type::Text), Type::Text),
            _ => return self.call(name, arguments),
        };
        self.generic(function, arguments.into_iter().zip([ty].into_iter().chain(second)), returns, None)
    }
}
