//! The functions, operators and types of the extensions `hstore`, `ltree` and `pg_trgm`.
//!
//! They are found as any of the source's [functions](crate::routines) are, so its schemas, overloads and
//! grants hold. A function in C then stands for ours that has its extension's name and its symbol.

use freshet_context::namespace::Reference;
use freshet_types::routine::Routine;
use freshet_types::{SqlError, SqlResult, Type};
use freshet_value::known::Known;
use freshet_value::typing::is_string;
use sqlparser::ast;

use super::{Binder, Typed};
use crate::PolymorphicCall;
use crate::routines::{Argument, Types, candidates, choose};

/// A function of each type's extension, which has that type among its parameters.
const WITNESSES: [(&str, &str); 3] = [("hstore", "akeys"), ("ltree", "nlevel"), ("lquery", "ltq_regex")];

/// The name of our function that does what one of an extension's does, if we have one.
pub(super) fn stand_in(routine: &Routine) -> Option<String> {
    let name = format!("{} {}", routine.extension.as_ref().filter(|_| routine.language == "c")?, routine.body);
    PolymorphicCall::exists(&name).then_some(name)
}

/// The extension whose operator `symbol` may be for these operands, and the functions behind that.
fn functions_behind(symbol: &str, types: [Option<Type>; 2]) -> Option<(&'static str, &'static [&'static str])> {
    let are_strings = types.into_iter().flatten().all(is_string);
    Some(match (types.into_iter().flatten().find_map(Known::of), symbol) {
        (Some(Known::Hstore), "->") => ("hstore", &["fetchval", "slice_array"]),
        (Some(Known::Hstore), "?") => ("hstore", &["exist"]),
        (Some(Known::Hstore), "?|") => ("hstore", &["exists_any"]),
        (Some(Known::Hstore), "?&") => ("hstore", &["exists_all"]),
        (Some(Known::Hstore), "@>") => ("hstore", &["hs_contains"]),
        (Some(Known::Hstore), "<@") => ("hstore", &["hs_contained"]),
        (Some(Known::Hstore), "||") => ("hstore", &["hs_concat"]),
        (Some(Known::Hstore), "-") => ("hstore", &["delete"]),
        (Some(Known::Ltree), "@>") => ("ltree", &["ltree_isparent"]),
        (Some(Known::Ltree), "<@") => ("ltree", &["ltree_risparent"]),
        (Some(Known::Ltree), "||") => ("ltree", &["ltree_addltree", "ltree_addtext", "ltree_textadd"]),
        (Some(Known::Ltree | Known::Lquery), "~") => ("ltree", &["ltq_regex", "ltq_rregex"]),
        (None, "%") if are_strings => ("pg_trgm", &["similarity_op"]),
        (None, "<%") if are_strings => ("pg_trgm", &["word_similarity_op"]),
        (None, "%>") if are_strings => ("pg_trgm", &["word_similarity_commutator_op"]),
        (None, "<<->") if are_strings => ("pg_trgm", &["word_similarity_dist_op"]),
        (None, "<->>") if are_strings => ("pg_trgm", &["word_similarity_dist_commutator_op"]),
        (None, "<<%") if are_strings => ("pg_trgm", &["strict_word_similarity_op"]),
        (None, "%>>") if are_strings => ("pg_trgm", &["strict_word_similarity_commutator_op"]),
        (None, "<<<->") if are_strings => ("pg_trgm", &["strict_word_similarity_dist_op"]),
        (None, "<->>>") if are_strings => ("pg_trgm", &["strict_word_similarity_dist_commutator_op"]),
        (None, "<->") if are_strings => ("pg_trgm", &["similarity_dist"]),
        _ => return None,
    })
}

impl Binder<'_> {
    /// `None` unless the operator, which may have been written with its `schema`, is an extension's.
    pub(super) fn extension_operator(
        &mut self,
        schema: Option<&str>,
        symbol: &str,
        operands: [&Typed; 2],
    ) -> SqlResult<Option<Typed>> {
        let types = operands.map(|operand| operand.ty);
        let Some((extension, functions)) = functions_behind(symbol, types) else { return Ok(None) };
        let Some(caller) = self.caller else {
            let is_installed = self.locale.overrides.routines_named(functions[0]).next().is_some();
            return if is_installed {
                Err(SqlError::unsupported(format_args!("operator {symbol} here")))
            } else {
                Ok(None)
            };
        };
        // As in PostgreSQL, an operand of an open type is first taken to have the other's.
        for types in [[types[0].or(types[1]), types[1].or(types[0])], types] {
            let arguments = types.map(|ty| Argument { name: None, is_spread: false, ty, declared: Default::default() });
            for &function in functions {
                let name = Reference { schema: schema.map(Into::into), table: function.into() };
                let all = candidates(&name, caller)?;
                let own = Vec::from_iter(all.iter().filter(|it| it.extension.as_deref() == Some(extension)).cloned());
                if let Ok(choice) = choose(function, &own, &arguments) {
                    self.note_use(name, &all, &choice, caller)?;
                    return self.stand_in_call(choice, operands.map(Clone::clone).into()).map(Some);
                }
            }
        }
        Ok(None)
    }

    /// An extension's type of this name, whether or not any column has it.
    pub(super) fn extension_type(&self, name: &Reference<'_>) -> SqlResult<Option<Type>> {
        let witness = WITNESSES.iter().find(|(ty, _)| *ty == name.table);
        let Some((caller, &(_, function))) = self.caller.zip(witness) else { return Ok(None) };
        let all = candidates(&Reference { schema: name.schema.clone(), table: function.into() }, caller)?;
        Ok(all.iter().filter(|routine| stand_in(routine).is_some()).find_map(|routine| {
            let (&oid, _) = routine.types.iter().find(|(_, it)| it.name.name == name.table)?;
            Types { routine, view: None, given: &[], polymorphism: Default::default() }.of(oid).ok()
        }))
    }
}

/// Whether the first argument of a call is a literal that names a dictionary `unaccent`.
pub(super) fn names_unaccent(call: &ast::Function) -> bool {
    let ast::FunctionArguments::List(list) = &call.args else { return false };
    let Some(ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(first))) = list.args.first() else { return false };
    let bare = if let ast::Expr::Cast { expr, .. } = first { &**expr } else { first };
    let ast::Expr::Value(literal) = bare else { return false };
    literal.value.clone().into_string().is_some_and(|name| name.rsplit('.').next() == Some("unaccent"))
}
