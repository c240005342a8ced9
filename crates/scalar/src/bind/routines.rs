//! Calls of the source's own [functions](crate::routines).

use std::sync::Arc;

use freshet_context::namespace::{PG_CATALOG, Reference};
use freshet_syntax::SPREAD_ARGUMENT;
use freshet_syntax::error::syntax_error;
use freshet_syntax::quote::is_syntax;
use freshet_syntax::types::type_name;
use freshet_types::database::View;
use freshet_types::overrides::CalledType;
use freshet_types::routine::{MovingForm, Parameter, Routine};
use freshet_types::{Declared, Limit, SqlError, SqlResult, SqlState, TableName, Type, Value};
use freshet_value::cast::{Coercion, changes_nothing};
use freshet_value::composite::{RECORD, fields_of};
use freshet_value::format::{source_name, type_oid};
use freshet_value::generic::Generic;
use freshet_value::locale::Derivation;
use freshet_value::typing::{array_type, element_type, is_collatable, is_string, unbounded};
use sqlparser::ast::DuplicateTreatment::Distinct;
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName};

use super::domains::check_polymorphic_literals;
use super::extensions::stand_in;
use super::oids::name_bytes_max;
use super::{Binder, Denial, Typed, system_type};
use crate::routines::{
    Argument, Caller, Choice, Descriptor, Member, Origin, Returned, RoutineCall, RoutineUse, Shape, Types, candidates,
    choose, choose_beside_built_in, hides_table, ignores_a_parameter, is_polymorphic, is_polymorphic_array,
    is_printed_alike, may_reach_further, members_of, names_built_in, parse_expression, record_type, row_tables,
    uses_only_fields,
};
use crate::{Expr, Volatility, identifier, type_of};

/// Takes a call of a function that returns a set, and gives its rows as an array.
const ROWS_OF: &str = "rows of";

/// A default may call functions that have defaults, so their number can double at each level.
const DEFAULTS_MAX: usize = 4096;

/// One of the source's functions in FROM.
pub struct TableFunction {
    /// An array of the rows, which [`Binder::field_of_row`] takes apart.
    pub rows: Typed,
    /// A column that has no name goes by that of the function, or by its alias.
    pub columns: Vec<Member>,
    /// Whether the function returns rows, and not single values.
    pub is_row: bool,
    /// The type of those rows, unless that is `record`.
    pub row_type: Option<TableName<'static>>,
}

/// A call whose function has been chosen.
struct Chosen {
    choice: Choice,
    arguments: Vec<Typed>,
}

impl<'a> Binder<'a> {
    /// Whether a call by this name can mean only functions of the source's own.
    pub fn calls_source(&self, name: &ObjectName) -> bool {
        let Some(last) = name.0.last().and_then(|part| part.as_ident()) else { return false };
        let Some(entry) = self.locale.overrides.routines_named(&identifier(last)).next() else { return false };
        if self.is_syntax(name) {
            return false;
        }
        let Some((caller, name)) = self.caller.and_then(|it| Some((it, reference(name, it).ok()?))) else {
            return !entry.has_built_in_namesake;
        };
        let may_be_built_in = entry.has_built_in_namesake && name.schema.as_deref().is_none_or(|it| it == PG_CATALOG);
        !may_be_built_in && !caller.entries(&name).is_empty()
    }

    /// Whether PostgreSQL's grammar reads a call by this name itself, so that no search path has a say.
    fn is_syntax(&self, name: &ObjectName) -> bool {
        matches!(&name.0[..], [ast::ObjectNamePart::Identifier(word)]
            if word.quote_style.is_none() && is_syntax(&identifier(word), self.locale))
    }

    fn caller(&self, name: &ObjectName) -> SqlResult<Caller<'a>> {
        self.caller.ok_or_else(|| SqlError::unsupported(format_args!("the source's function {name} here")))
    }

    /// Binds a call in an expression. `None` unless its function is the source's own.
    pub(super) fn routine(&mut self, call: &ast::Function) -> SqlResult<Option<Typed>> {
        let FunctionArguments::List(list) = &call.args else { return Ok(None) };
        if let [FunctionArg::Unnamed(FunctionArgExpr::Expr(ast::Expr::Function(inner)))] = &list.args[..]
            && let FunctionArguments::List(arguments) = &inner.args
            && call.name == ObjectName::from(Ident::new(ROWS_OF))
        {
            return self.table_function(&inner.name, &arguments.args, &[]).map(|function| Some(function.rows));
        }
        if !self.calls_source(&call.name) {
            return Ok(None);
        }
        let (set_calls, chosen) = (self.set_calls, self.choose_routine(&call.name, &list.args)?);
        // If the source inlines the call, it drops an argument that the body ignores, and with it the rows of its set.
        if self.set_calls > set_calls && ignores_a_parameter(&chosen.choice.routine, self.locale.conventions) {
            return Err(SqlError::unsupported(format_args!(
                "passing a set to {}, which ignores a parameter,",
                call.name
            )));
        }
        self.chosen_call(call, chosen).map(Some)
    }

    /// Binds a call by the name of a built-in function that the source overloads. `None` if it means the
    /// built-in one. If we cannot tell which it means, the call gets `refusal`.
    pub(super) fn overloaded_call(
        &mut self,
        call: &ast::Function,
        arguments: &[Typed],
        refusal: SqlError,
    ) -> SqlResult<Option<Typed>> {
        if self.is_syntax(&call.name) {
            return Ok(None);
        }
        // The source prints a function of its own behind its schema, unless that is `pg_catalog`.
        if let Some(caller) = self.caller.filter(|caller| caller.is_printed)
            && caller.entries(&reference(&call.name, caller)?).is_empty()
        {
            return Ok(None);
        }
        // Text may be a `name` on the source, if it has the collation of those.
        let may_be_name = |it: &Typed| it.ty == Some(Type::Text) && it.collation != Derivation::Default;
        let Some(caller) = self.caller.filter(|_| !arguments.iter().any(may_be_name)) else { return Err(refusal) };
        let name = reference(&call.name, caller)?;
        let (all, described) =
            (candidates(&name, caller)?, Vec::from_iter(arguments.iter().map(|it| described(None, false, it))));
        let own = self.among_bound(&all);
        // The source's functions of this name are all out of the search path, or not bound to this text.
        if own.is_empty() && self.locale.overrides.routines_named(&name.table).next().is_some() {
            return Ok(None);
        }
        let knows_all_casts = !self.locale.overrides.have_implicit_casts();
        let Some(choice) = choose_beside_built_in(&own, &described, knows_all_casts).ok_or(refusal)? else {
            return Ok(None);
        };
        self.check_is_no_cast(&call.name, &choice, &described, caller)?;
        self.note_use(name, &all, &choice, caller)?;
        self.chosen_call(call, Chosen { choice, arguments: arguments.to_vec() }).map(Some)
    }

    fn chosen_call(&mut self, call: &ast::Function, chosen: Chosen) -> SqlResult<Typed> {
        let routine = chosen.choice.routine.clone();
        if routine.aggregate.is_some() {
            return self.own_aggregate(call, chosen);
        }
        let is_plain = matches!(&call.args, FunctionArguments::List(it) if it.duplicate_treatment.is_none() && it.clauses.is_empty());
        if !is_plain || call.over.is_some() || call.filter.is_some() || !call.within_group.is_empty() {
            return Err(SqlError::unsupported(format_args!("this call of {}", call.name)));
        }
        if let ([_, text], Some(name @ "unaccent unaccent_dict")) =
            (&chosen.arguments[..], stand_in(&routine).as_deref())
        {
            if !super::extensions::names_unaccent(call) {
                return Err(SqlError::unsupported("unaccent with any dictionary but its own"));
            }
            let text = Typed::new(self.coerce(text.clone(), Type::Text, Coercion::Implicit)?, Type::Text);
            return self.call_as(name, vec![text], Type::Text);
        }
        if routine.language == "c" {
            return self.stand_in_call(chosen.choice, chosen.arguments);
        }
        let (bound, arguments) = self.routine_call(chosen, Shape::Value, &[])?;
        let Returned { columns, is_row, .. } = &bound.returned;
        let (declared, collation) = match &columns[0].of {
            _ if *is_row => (declared_row(&routine), Derivation::Default),
            result if result.facts.collation.is_some() => (result.facts.declared, result.collation()),
            result => (result.facts.declared, bound.collation.clone()),
        };
        let value = match routine.returns_set {
            true => self.set_in_expression(call, &bound.returned)?,
            false => match self.inline(&bound, &arguments, call) {
                Some(expr) => Typed::new(expr, bound.returned.ty),
                None => node(bound, arguments),
            },
        };
        self.operand_collations = collation;
        Ok(Typed { declared, ..value })
    }

    /// Calls our own function in the place of one of an extension's.
    pub(super) fn stand_in_call(&mut self, choice: Choice, arguments: Vec<Typed>) -> SqlResult<Typed> {
        let name = stand_in(&choice.routine)
            .ok_or_else(|| SqlError::unsupported(format_args!("function {}", choice.routine.name)))?;
        let (bound, arguments) = self.routine_call(Chosen { choice, arguments }, Shape::Value, &[])?;
        self.call_as(&name, arguments, bound.returned.ty)
    }

    /// Binds a function in FROM, whose alias may have `definitions` of its columns.
    pub fn table_function(
        &mut self,
        name: &ObjectName,
        arguments: &[FunctionArg],
        definitions: &[ast::TableAliasColumnDef],
    ) -> SqlResult<TableFunction> {
        let chosen = self.choose_routine(name, arguments)?;
        if chosen.choice.routine.language == "c" {
            return Err(SqlError::unsupported(format_args!("{name} in FROM")));
        }
        if chosen.choice.routine.aggregate.is_some() {
            return Err(SqlError::new(
                SqlState::GROUPING_ERROR,
                "aggregate functions are not allowed in functions in FROM",
            ));
        }
        let (call, arguments) = self.routine_call(chosen, Shape::Rows, definitions)?;
        let Returned { mut columns, is_row, ty } = call.returned.clone();
        let row_type = source_name(ty).filter(|it| is_row && it.oid != RECORD);
        let row_type = row_type.map(|it| TableName::new(it.schema.to_string(), it.name.to_string()));
        // A row's fields have collations of their own.
        if !is_row && columns[0].of.facts.collation.is_none() && is_collatable(columns[0].of.ty) {
            // A conflict is an error only where the collation is needed, and so is a name that none has.
            columns[0].of.facts.collation = Some(call.collation.name().unwrap_or("of two that conflict").into());
        }
        Ok(TableFunction { rows: node(call, arguments), columns, is_row, row_type })
    }

    fn choose_routine(&mut self, written: &ObjectName, given: &[FunctionArg]) -> SqlResult<Chosen> {
        let caller = self.caller(written)?;
        let name = reference(written, caller)?;
        let all = candidates(&name, caller)?;
        let meant = self.among_bound(&all);
        let (mut arguments, mut descriptions) = (Vec::new(), Vec::<Argument>::new());
        for argument in given {
            let (parameter, value) = split_argument(argument)?;
            let (is_spread, parameter) =
                (parameter == Some(SPREAD_ARGUMENT.into()), parameter.filter(|it| it != SPREAD_ARGUMENT));
            if parameter.is_none() && descriptions.iter().any(|it| it.name.is_some()) {
                return Err(syntax_error("positional argument cannot follow named argument"));
            }
            let value = self.routine_argument(value, &meant, caller)?;
            descriptions.push(described(parameter, is_spread, &value));
            arguments.push(value);
        }
        if caller.is_printed && is_printed_alike(&meant, &descriptions) {
            return Err(SqlError::unsupported(format_args!("a definition that uses several forms of {name}"))
                .with_hint("The source prints their calls alike. Give the polymorphic one a name of its own."));
        }
        let choice = choose(&name.to_string(), &meant, &descriptions).map_err(|error| {
            // The source may know a cast that we do not.
            let has_opaque = descriptions.iter().any(|it| matches!(it.ty, Some(Type::Opaque(_))));
            let may_be_cast = has_opaque || self.locale.overrides.have_implicit_casts();
            if may_be_cast { SqlError::unsupported(format_args!("this call of {name}")) } else { error }
        })?;
        self.check_is_no_cast(written, &choice, &descriptions, caller)?;
        self.note_use(name, &all, &choice, caller)?;
        Ok(Chosen { choice, arguments })
    }

    /// Refuses a call that may be a cast. PostgreSQL's `func_get_detail` tries a type of the function's name before any
    /// function that is no exact match.
    fn check_is_no_cast(
        &self,
        written: &ObjectName,
        choice: &Choice,
        arguments: &[Argument],
        caller: Caller<'_>,
    ) -> SqlResult<()> {
        if caller.is_printed || !matches!(arguments, [Argument { name: None, .. }]) || choice.is_exact(arguments) {
            return Ok(());
        }
        let as_type = ast::DataType::Custom(written.clone(), Vec::new());
        let is_built_in = system_type(&as_type).is_some()
            || !type_of(&as_type).is_err_and(|error| error.state == SqlState::UNDEFINED_OBJECT);
        // A kept plan does not go by the path's types, so a bare name may mean one in any schema.
        let (name, given) = (reference(written, caller)?, arguments[0].ty);
        let may_be_parsed =
            given.is_none_or(|ty| is_string(ty) || matches!(ty, Type::Citext(_) | Type::Enum(_) | Type::Opaque(_)));
        let may_be_cast = |to: CalledType| {
            name.schema.as_deref().is_none_or(|schema| schema == to.schema)
                && (may_be_parsed || !to.is_only_parsed || self.locale.overrides.have_casts())
        };
        if !is_built_in && !self.locale.overrides.called_types(&choice.routine.name).any(may_be_cast) {
            return Ok(());
        }
        Err(SqlError::unsupported(format_args!("this call of {written}, which is also the name of a type,"))
            .with_hint("Cast the argument to the very type that the function takes."))
    }

    /// Those of `candidates` that the text may have been bound to.
    fn among_bound(&self, candidates: &[Arc<Routine>]) -> Vec<Arc<Routine>> {
        let is_bound = |it: &&Arc<Routine>| self.bound_calls.oids.as_ref().is_none_or(|oids| oids.contains(&it.oid));
        candidates.iter().filter(is_bound).cloned().collect()
    }

    /// Checks that the chosen function can be run, by this session too, and notes it for a plan that is kept.
    pub(super) fn note_use(
        &mut self,
        name: Reference<'_>,
        all: &[Arc<Routine>],
        choice: &Choice,
        caller: Caller<'_>,
    ) -> SqlResult<()> {
        let (candidates, chosen) = (all.iter().map(|routine| routine.digest).collect(), choice.routine.clone());
        let (is_printed, executor) = (caller.is_printed, self.bound_calls.executor);
        let row_tables = row_tables(&chosen, caller.view)?;
        let used = RoutineUse { name: name.into_owned(), is_printed, executor, candidates, chosen, row_tables };
        match used.check_rights(caller.context, caller.view) {
            Err(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE && matches!(self.denial, Denial::Waived) => {}
            checked => checked?,
        }
        let Routine { name, language, aggregate, .. } = &*used.chosen;
        if !matches!(language.as_str(), "sql" | "plpgsql") && aggregate.is_none() && stand_in(&used.chosen).is_none() {
            return Err(SqlError::unsupported(format_args!("function {name}, whose language is {language},"))
                .with_hint("A replica runs the source's functions in SQL and in PL/pgSQL."));
        }
        self.routine_uses.push(used);
        Ok(())
    }

    /// An argument, which may be a table's whole row if one of `candidates` takes that.
    fn routine_argument(
        &mut self,
        value: &FunctionArgExpr,
        candidates: &[Arc<Routine>],
        caller: Caller<'_>,
    ) -> SqlResult<Typed> {
        let (table, error) = match value {
            FunctionArgExpr::Expr(expr) => match (self.bind(expr), expr) {
                (Err(error), ast::Expr::Identifier(table)) if error.state == SqlState::FEATURE_NOT_SUPPORTED => {
                    (table, error)
                }
                (bound, _) => return bound.and_then(|value| self.vector_as_array(value)),
            },
            FunctionArgExpr::QualifiedWildcard(ObjectName(path))
                if let [ast::ObjectNamePart::Identifier(table)] = &path[..] =>
            {
                (table, SqlError::unsupported(format_args!("the argument {value}")))
            }
            _ => return Err(SqlError::unsupported(format_args!("the argument {value}"))),
        };
        if hides_table(table, matches!(value, FunctionArgExpr::QualifiedWildcard(_)), &self.parameters) {
            return Err(error);
        }
        let mut rows = Vec::<Typed>::new();
        for routine in candidates {
            let types = Types { routine, view: Some(caller.view), given: &[], polymorphism: Default::default() };
            for ty in routine.inputs().filter_map(|parameter| types.of(parameter.type_oid).ok()) {
                if rows.iter().all(|row| row.ty != Some(ty)) {
                    rows.extend(self.whole_row(table, ty, caller.view));
                }
            }
        }
        rows.pop().filter(|_| rows.is_empty()).ok_or(error)
    }

    /// Settles the types of a call, and gives it a value for each of its function's inputs.
    fn routine_call(
        &mut self,
        Chosen { choice, arguments }: Chosen,
        shape: Shape,
        definitions: &[ast::TableAliasColumnDef],
    ) -> SqlResult<(RoutineCall, Vec<Typed>)> {
        let routine = &*choice.routine;
        let open = Vec::from_iter(arguments.iter().map(|argument| argument.ty));
        let given = Vec::from_iter(open.iter().flatten().copied());
        let view = self.caller.map(|caller| caller.view);
        let mut types = Types { routine, view, given: &given, polymorphism: Default::default() };
        let named: Arc<[Type]> = types.named().into();
        let mut defaults = Vec::new();
        for (place, parameter) in routine.inputs().enumerate().filter(|(place, _)| !choice.places.contains(place)) {
            self.defaults += 1;
            if self.defaults > DEFAULTS_MAX {
                let message = format!("an expression uses more than {DEFAULTS_MAX} defaults of parameters");
                return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
            }
            let default = parse_expression(parameter.default.as_deref().unwrap_or_default())?;
            let value = self.apart(&Origin::printed(routine), &named, |binder| binder.bind(&default))?;
            defaults.push((place, parameter.type_oid, value));
        }
        let polymorphism = choice.polymorphism(&open, defaults.iter().map(|(_, oid, value)| (*oid, value.ty)));
        types.polymorphism = polymorphism
            .ok_or_else(|| SqlError::new(SqlState::DATATYPE_MISMATCH, "polymorphic arguments are not all alike"))?;

        let mut inputs = Vec::new();
        let written =
            choice.places.iter().zip(&choice.wanted).zip(arguments).map(|((&place, &oid), it)| (place, oid, it));
        let all = Vec::from_iter(written.chain(defaults));
        check_polymorphic_literals(all.iter().map(|(_, oid, value)| (*oid, value)))?;
        for (place, oid, value) in all {
            inputs.push((place, self.as_parameter(value, oid, &types)?));
        }
        inputs.sort_by_key(|(place, _)| *place);
        let mut inputs = Vec::from_iter(inputs.into_iter().map(|(_, value)| value));
        let collation = Derivation::of_all(inputs.iter().map(|input| &input.collation))?;
        if choice.gathers {
            let elements = inputs.split_off(routine.inputs().count() - 1);
            let ty = unbounded(types.of(choice.wanted[inputs.len()])?);
            inputs.push(self.generic(
                Generic::MakeArray,
                elements.into_iter().map(|it| (it, ty)),
                array_type(ty)?,
                None,
            )?);
        }
        let parameter = |(input, parameter): (&Typed, &Parameter)| {
            let mut of = Descriptor::plain(input.ty.expect("it has been converted"));
            of.facts.declared = input.declared;
            of.facts.limit = types.describe(parameter.type_oid).map(|it| it.facts.limit).unwrap_or_default();
            // In any other body, the collation of the arguments takes the place of a domain's.
            let domain = routine.types.get(&parameter.type_oid).filter(|_| routine.has_standard_body());
            of.facts.collation = domain.and_then(|it| it.collation.as_deref()).map(Into::into);
            of
        };
        let input_types = Vec::from_iter(inputs.iter().zip(routine.inputs()).map(parameter));
        check_rows_keep_their_zone(routine, &input_types)?;
        if let Some(view) = view {
            self.check_partial_rows(routine, &input_types, view)?;
        }
        let returned = self.returned(&types, &inputs, definitions)?;
        let mut call = RoutineCall::new(choice.routine.clone(), input_types, returned, shape, collation, named)?;
        call.is_volatile = self.may_differ(routine);
        self.draws += usize::from(call.is_volatile);
        Ok((call, inputs))
    }

    /// Fails if the function could tell that a row which it is given lacks an excluded column.
    fn check_partial_rows(&self, routine: &Routine, inputs: &[Descriptor], view: &dyn View) -> SqlResult<()> {
        for (place, input) in inputs.iter().enumerate() {
            let Some(name) = source_name(input.ty).filter(|_| fields_of(input.ty).is_some()) else { continue };
            let name = TableName::new(&*name.schema, &*name.name);
            if view.table(&name.spelled())?.is_some_and(|table| !table.excluded_columns.is_empty())
                && !uses_only_fields(routine, place, self.locale.conventions)
            {
                let what = format!("function {}, which uses a whole row that has an excluded column,", routine.name);
                return Err(SqlError::unsupported(what).with_hint("It may use the other columns by their names."));
            }
        }
        Ok(())
    }

    /// Whether two calls with the same arguments may give different results within a statement.
    fn may_differ(&self, routine: &Routine) -> bool {
        // Most functions are `VOLATILE` only because nobody has said otherwise, and here each sees one snapshot.
        routine.volatility == 'v' && may_reach_further(routine, self.locale)
            || names_built_in(routine, Volatility::Volatile)
    }

    /// [`Binder::may_differ`], for the step of an aggregate that has this name.
    fn step_may_differ(&self, step: &str) -> SqlResult<bool> {
        let ast::Expr::Function(call) = parse_expression(&format!("{step}($1)"))? else { return Ok(false) };
        let caller = self.caller(&call.name)?;
        let all = candidates(&reference(&call.name, caller)?, caller)?;
        Ok(self.among_bound(&all).iter().any(|routine| self.may_differ(routine)))
    }

    /// Converts an argument to the type with this oid.
    fn as_parameter(&mut self, value: Typed, oid: u32, types: &Types<'_>) -> SqlResult<Typed> {
        let of = types.describe(oid)?;
        let (ty, declared) = (of.ty, if is_polymorphic(oid) { value.declared } else { of.facts.declared });
        // As in `assign_collations_walker`, a conversion to a domain gives its collation, if it has one.
        let takes_collation = of.facts.collation.is_some() && value.declared != declared;
        let is_explicit = matches!(value.collation, Derivation::Explicit(_));
        let collation = if takes_collation && !is_explicit { of.collation() } else { value.collation.clone() };
        // A parameter that takes a domain has that domain's bounds in all its uses. It is fitted when it is bound.
        if let Typed { expr: Expr::Parameter(index), ty: None, .. } = value
            && ty != unbounded(ty)
        {
            self.parameters[index].get_or_insert(ty);
        }
        let expr = match value.ty {
            // It is the same type, of which we now know the fields.
            Some(own @ Type::Opaque(_)) if own != ty && type_oid(own) == type_oid(ty) => {
                Expr::Output(value.expr.into(), own)
            }
            _ if let limit @ (Limit::Name | Limit::Char) = &of.facts.limit => {
                let value = Typed::new(self.coerce(value, ty, Coercion::Implicit)?, ty);
                self.cut_to(limit, value)?.expr
            }
            _ => self.coerce(value, ty, Coercion::Implicit)?,
        };
        Ok(Typed { declared, collation, ..Typed::new(expr, ty) })
    }

    fn returned(
        &mut self,
        types: &Types<'_>,
        inputs: &[Typed],
        definitions: &[ast::TableAliasColumnDef],
    ) -> SqlResult<Returned> {
        let routine = types.routine;
        let describe = |oid| {
            let mut of = types.describe(oid)?;
            if is_polymorphic(oid) {
                of.facts.declared = declared_polymorphic(routine, oid, inputs);
            }
            SqlResult::Ok(of)
        };
        let outputs = routine.outputs().map(|it| Ok(Member { name: it.name.clone(), of: describe(it.type_oid)? }));
        let mut outputs = outputs.collect::<SqlResult<Vec<_>>>()?;
        let is_open = outputs.is_empty() && routine.returns == RECORD;
        if is_open != definitions.iter().any(|it| it.data_type.is_some()) {
            return Err(SqlError::unsupported(match is_open {
                true => "a function that returns record, without a column definition list,",
                false => "a column definition list for a function that names its own columns",
            }));
        }
        for definition in definitions.iter().filter(|_| is_open) {
            let data_type =
                definition.data_type.as_ref().ok_or_else(|| syntax_error("a column definition has no type"))?;
            self.check_type_name(data_type)?;
            let mut of = Descriptor::plain(self.type_of(data_type)?);
            of.facts.limit = match (type_name(data_type).as_deref(), name_bytes_max(data_type)) {
                (Some("name" | "sql_identifier"), _) | (_, Some(63)) => Limit::Name,
                (Some("char"), _) | (_, Some(_)) => Limit::Char,
                _ => Limit::None,
            };
            outputs.push(Member { name: identifier(&definition.name).into_owned(), of });
        }
        let mut whole = if routine.returns == RECORD {
            let unnamed = outputs.iter_mut().zip(1..).filter(|(output, _)| output.name.is_empty());
            unnamed.for_each(|(output, number)| output.name = format!("column{number}"));
            Descriptor::plain(record_type(&outputs)?)
        } else {
            describe(routine.returns)?
        };
        let ty = whole.ty;
        if let Some(columns) = members_of(ty) {
            return Ok(Returned { ty, columns, is_row: true });
        }
        let sorts_by_byte = whole.facts.limit == Limit::Char;
        // A result has its domain's collation only if no argument has any to pass on.
        whole
            .facts
            .collation
            .take_if(|_| !sorts_by_byte && inputs.iter().any(|input| input.ty.is_some_and(is_collatable)));
        let name = outputs.pop().map(|output| output.name).unwrap_or_default();
        Ok(Returned { ty, columns: vec![Member { name, of: whole }], is_row: false })
    }

    /// A function that returns a set is bound as `unnest` of its rows, wherever that may stand.
    fn set_in_expression(&mut self, call: &ast::Function, returned: &Returned) -> SqlResult<Typed> {
        let rows = called(&[ROWS_OF], call, Some(call.clone()));
        let row = self.bind(&ast::Expr::Function(called(&[PG_CATALOG, "unnest"], call, Some(rows))))?;
        let fields =
            returned.columns.iter().enumerate().map(|(at, column)| self.field_of_row(row.clone(), at, &column.of));
        let mut fields = fields.collect::<SqlResult<Vec<_>>>()?;
        if !returned.is_row {
            return Ok(fields.remove(0));
        }
        // Beside a longer set in the same list, there is no encoded row either.
        let is_missing = self.field_of_row(row, fields.len(), &Descriptor::plain(Type::Bool))?.expr;
        let is_missing = Expr::Coalesce(vec![is_missing, Expr::Constant(Value::Bool(true))]);
        let (branches, otherwise) =
            (vec![(is_missing, Expr::Constant(Value::Null))], self.composite(fields, returned.ty)?.expr.into());
        Ok(Typed::new(Expr::Case { branches, otherwise }, returned.ty))
    }

    /// One of the source's aggregates is a function of the array of a group's values.
    fn own_aggregate(&mut self, call: &ast::Function, Chosen { choice, arguments }: Chosen) -> SqlResult<Typed> {
        let (routine, refusal) =
            (&*choice.routine, || SqlError::unsupported(format_args!("this call of {}", call.name)));
        let ([Typed { ty: Some(given), collation, .. }], false) = (&arguments[..], choice.gathers) else {
            return Err(refusal());
        };
        let polymorphism = choice.polymorphism(&[Some(*given)], []).ok_or_else(refusal)?;
        let types = Types { routine, view: None, given: &[*given], polymorphism };
        let steps = routine.aggregate.as_ref().ok_or_else(refusal)?;
        if let Some((form, over)) = steps.moving_form.zip(call.over.as_ref())
            && (form == MovingForm::InAnyFrame || self.frame_moves(over))
        {
            return Err(SqlError::unsupported(format_args!("the moving form of aggregate {}", call.name)));
        }
        // The source converts the arguments first, which may make two of them equal, or tell them apart.
        let is_distinct = matches!(&call.args, FunctionArguments::List(it) if it.duplicate_treatment == Some(Distinct));
        if is_distinct && !changes_nothing(*given, types.of(choice.wanted[0])?) {
            return Err(refusal().with_hint("Cast the argument of DISTINCT to the type that the aggregate takes."));
        }
        let state = types.of(steps.state_type)?;
        let array = array_type(*given).and(types.of(choice.wanted[0])).and_then(array_type)?;
        let group = self.bind(&ast::Expr::Function(called(&[PG_CATALOG, "array_agg"], call, None)))?;
        let inputs = vec![
            Typed::new(self.coerce(group, array, Coercion::Implicit)?, array),
            Typed::constant(Value::Null, state),
        ];
        let (returned, named) = (self.returned(&types, &arguments, &[])?, types.named().into());
        let mut bound = RoutineCall::new(
            choice.routine.clone(),
            [array, state].map(Descriptor::plain).into(),
            returned,
            Shape::Value,
            collation.clone(),
            named,
        )?;
        // PostgreSQL marks every aggregate as immutable, whatever its steps are.
        for step in steps.finish.iter().chain([&steps.transition]) {
            bound.is_volatile |= self.apart(&Origin::of_steps(routine), &[], |binder| binder.step_may_differ(step))?;
        }
        self.draws += usize::from(bound.is_volatile);
        Ok(node(bound, inputs))
    }

    /// Whether rows may leave the frame of a window. One that builds on another never takes its frame.
    fn frame_moves(&self, over: &ast::WindowType) -> bool {
        let spec = match over {
            ast::WindowType::WindowSpec(spec) => spec,
            ast::WindowType::NamedWindow(name) => {
                match self.named_windows.iter().find(|it| identifier(&it.0) == identifier(name)) {
                    Some(ast::NamedWindowDefinition(_, ast::NamedWindowExpr::WindowSpec(spec))) => spec,
                    // Binding the window tells what is wrong with it.
                    _ => return false,
                }
            }
        };
        spec.window_frame.as_ref().is_some_and(|frame| frame.start_bound != ast::WindowFrameBound::Preceding(None))
    }
}

fn reference<'n>(name: &'n ObjectName, caller: Caller<'_>) -> SqlResult<Reference<'n>> {
    Reference::within(name, caller.context.database_name())
}

fn described(name: Option<String>, is_spread: bool, value: &Typed) -> Argument {
    Argument { name, is_spread, ty: value.ty, declared: value.declared }
}

fn node(call: RoutineCall, arguments: Vec<Typed>) -> Typed {
    let ty = call.returns();
    Typed::new(Expr::Routine(Arc::new(call), arguments.into_iter().map(|it| it.expr).collect()), ty)
}

/// An argument's name, if it has one, and its value.
fn split_argument(argument: &FunctionArg) -> SqlResult<(Option<String>, &FunctionArgExpr)> {
    match argument {
        FunctionArg::Unnamed(value) => Ok((None, value)),
        FunctionArg::ExprNamed {
            name: ast::Expr::Identifier(name),
            arg,
            operator: ast::FunctionArgOperator::RightArrow,
        } => Ok((Some(identifier(name).into_owned()), arg)),
        other => Err(SqlError::unsupported(format_args!("the argument {other}"))),
    }
}

/// `like` under another name, and with `argument` for its only one if that is given.
fn called(name: &[&str], like: &ast::Function, argument: Option<ast::Function>) -> ast::Function {
    let mut call = ast::Function { name: Vec::from_iter(name.iter().map(|it| Ident::new(*it))).into(), ..like.clone() };
    if let (Some(argument), FunctionArguments::List(list)) = (argument, &mut call.args) {
        list.args = vec![FunctionArg::Unnamed(ast::Expr::Function(argument).into())];
    }
    call
}

/// What the source takes the row that a function returns for.
fn declared_row(routine: &Routine) -> Declared {
    let is_domain = routine.types.get(&routine.returns).is_some_and(|it| it.kind == 'd');
    if is_domain { Declared::Domain(routine.returns) } else { Declared::Base }
}

/// What the source takes the polymorphic type with this oid for, given a call's inputs.
fn declared_polymorphic(routine: &Routine, oid: u32, inputs: &[Typed]) -> Declared {
    let polymorphic = || routine.inputs().zip(inputs).filter(|(parameter, _)| is_polymorphic(parameter.type_oid));
    let all = polymorphic().map(|(it, input)| match input.declared {
        Declared::Domain(_) if is_polymorphic_array(it.type_oid) => Declared::Base,
        declared => declared,
    });
    if polymorphic().all(|(it, _)| it.type_oid == oid) { Declared::common(all) } else { Declared::through_array(all) }
}

/// A row is held as it prints for the caller, and a body in SQL would take that text as it is.
fn check_rows_keep_their_zone(routine: &Routine, inputs: &[Descriptor]) -> SqlResult<()> {
    let sets_zone = routine.settings.iter().any(|it| it.to_ascii_lowercase().starts_with("timezone="));
    let mut fields = inputs.iter().filter_map(|input| fields_of(input.ty)).flatten();
    if sets_zone
        && routine.language == "sql"
        && fields.any(|&(_, ty)| element_type(ty).unwrap_or(ty) == Type::TimestampTz)
    {
        return Err(SqlError::unsupported("passing a row with a timestamptz to a function that sets its time zone"));
    }
    Ok(())
}
