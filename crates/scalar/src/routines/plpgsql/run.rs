//! Runs a parsed function. Every statement checks whether the call is still wanted, and all that
//! variables and rows take is counted against the node's memory.

use std::cell::Cell;

use freshet_context::Context;
use freshet_context::memory::Tally;
use freshet_syntax::error::syntax_error;
use freshet_syntax::setting::switch;
use freshet_syntax::{self as syntax, as_source_reads};
use freshet_types::routine::Routine;
use freshet_types::{Declared, ErrorCause, ErrorObjects, Limit, SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::array::Array;
use freshet_value::cast::output;
use freshet_value::format::type_oid;
use freshet_value::locale::Derivation;
use freshet_value::typing::{element_type, is_collatable};

use super::conditions;
use super::data::{Datum, Variables, as_row};
use super::declarations::{null_of_relation, null_of_type};
use super::needs::Need;
use super::tree::{
    Block, Declaration, DeclaredType, Function, Into, Iteration, LOGIN_VARIABLES, Place, Query, Raise, Source,
    Statement,
};
use crate::routines::descriptor::Descriptor;
use crate::routines::fragment::{Fragment, RETRY_DEPTH_MAX, Rows, charge};
use crate::routines::object_names::as_names;
use crate::routines::origin::Origin;
use crate::routines::output::Output;
use crate::routines::polling::cannot_wait;
use crate::routines::sql_body::parser_for;
use crate::routines::types::{is_void, void};

/// The longest text that `EXECUTE` takes. Its tree is a hundred times as large, and no budget counts that.
const DYNAMIC_BYTES_MAX: usize = 64 << 10;
/// An error is copied on its way to a handler or a client.
const MESSAGE_COPIES: usize = 4;
/// A loop that ends sooner than this turn is not taken to wait for a row.
const SAMPLED_TURN_MIN: u64 = 128;

/// Where a call goes on after a statement.
enum Flow<'a> {
    Next,
    /// `EXIT`, or else `CONTINUE`, with its label.
    Leave {
        is_exit: bool,
        label: Option<&'a str>,
    },
    /// With its value, if it names one.
    Return(Option<Datum>),
}

struct Call<'a, 'o> {
    routine: &'a Routine,
    context: &'a Context,
    variables: Variables<'a>,
    output: &'a mut Output<'o>,
    row_count: Cell<usize>,
    /// Whether any argument has a collation.
    has_collated_input: bool,
    /// How many of this call's blocks that are running have handlers.
    guarded_blocks: usize,
    /// The errors whose handlers are running, innermost last.
    handled: Vec<SqlError>,
    /// The variables with a message whose words may not be the source's. Only a `RAISE` may read them.
    reworded: Vec<usize>,
    /// While a `RAISE` makes its message, whether it has read one of those.
    raise_is_reworded: Cell<Option<bool>>,
}

/// Runs `function` for arguments of these types and values.
pub fn run(
    function: &Function,
    routine: &Routine,
    types: &[Descriptor],
    values: &[Value],
    output: &mut Output<'_>,
    context: &Context,
) -> SqlResult<()> {
    let (returned, mut variables) = (output.returned, Variables::new(&function.names, output.domains, context));
    let whole = if returned.is_row { Descriptor::plain(returned.ty) } else { returned.columns[0].of.clone() };
    // A lone OUT parameter is the whole result, even if that is a row.
    let is_lone = routine.outputs().count() == 1;
    let mut outputs = returned.columns.iter().map(|column| if is_lone { &whole } else { &column.of });
    let mut inputs = types.iter().zip(values);
    for (variable, parameter) in routine.parameters.iter().enumerate() {
        let column = parameter.is_output().then(|| outputs.next()).flatten();
        let (of, value) = match parameter.is_input() {
            true => inputs.next(),
            false => column.map(|of| (of, &Value::Null)),
        }
        .expect("the call was bound to these");
        variables.declare_as(variable, of.clone(), value.clone())?;
    }
    variables.declare_as(routine.parameters.len(), whole.clone(), Value::Null)?;
    if routine.is_event_trigger() {
        for (variable, (_, value)) in (routine.parameters.len() + 2..).zip(LOGIN_VARIABLES) {
            variables.declare_as(variable, Descriptor::plain(Type::Text), Value::Text(value.into()))?;
        }
    }
    let (handled, reworded, raise_is_reworded) = Default::default();
    let mut call = Call {
        routine,
        context,
        variables,
        output,
        row_count: 0.into(),
        has_collated_input: types.iter().any(|it| is_collatable(it.ty) && it.facts.limit != Limit::Char),
        guarded_blocks: 0,
        handled,
        reworded,
        raise_is_reworded,
    };
    call.set_found(false)?;
    match call.block(&function.body)? {
        // As in `plpgsql_exec_function`, the result is converted where no handler of this call is left.
        Flow::Return(None) => call.end(),
        Flow::Return(value) => call.give(value),
        _ if routine.returns_set || is_void(routine.returns) || routine.outputs().next().is_some() => call.end(),
        _ => Err(SqlError::new(
            SqlState::FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
            "control reached end of function without RETURN",
        )
        .certain()),
    }
}

fn null_not_allowed(message: &str) -> SqlError {
    SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message).certain()
}

impl Call<'_, '_> {
    fn block<'t>(&mut self, block: &'t Block) -> SqlResult<Flow<'t>> {
        block.declarations.iter().try_for_each(|declaration| self.declare(declaration))?;
        let guarded = usize::from(!block.handlers.is_empty());
        self.guarded_blocks += guarded;
        let changes = self.routine.is_event_trigger().then(|| self.context.session.setting_changes.lock().len());
        let flow = match guarded {
            0 => self.statements(&block.body),
            _ => self.context.frame.guard.during(|| self.statements(&block.body)),
        };
        self.guarded_blocks -= guarded;
        // An error undoes what its block has set.
        if let (Some(count), Err(_)) = (changes, &flow) {
            self.context.session.setting_changes.lock().truncate(count);
        }
        let flow = flow.or_else(|error| self.handle(block, error))?;
        let is_own = matches!(flow, Flow::Leave { label: Some(label), .. } if Some(label) == block.label.as_deref());
        Ok(if is_own { Flow::Next } else { flow })
    }

    fn handle<'t>(&mut self, block: &'t Block, error: SqlError) -> SqlResult<Flow<'t>> {
        let mut handlers = block.handlers.iter();
        let Some(handler) = handlers.find(|it| it.conditions.iter().any(|&it| conditions::matches(it, error.state)))
        else {
            return Err(error);
        };
        if !conditions::may_be_caught(&error, self.context) {
            return Err(conditions::uncaught(error, self.context));
        }
        for (variable, text) in handler.variables.into_iter().zip([error.state.code(), &error.message]) {
            self.variables.declare(variable, Some(Datum::plain(Type::Text, Value::Text(text.to_owned()))))?;
        }
        self.reworded.extend((!conditions::has_sources_words(&error)).then_some(handler.variables[1]));
        self.handled.push(error);
        let flow = self.statements(&handler.body);
        self.handled.pop();
        self.reworded.retain(|&variable| variable != handler.variables[1]);
        flow
    }

    fn declare(&mut self, Declaration { variable, ty, not_null, default }: &Declaration) -> SqlResult<()> {
        match ty {
            DeclaredType::Record => self.variables.declare(*variable, None)?,
            DeclaredType::Like(other) => self.variables.declare_like(*variable, *other)?,
            DeclaredType::Named { relation, null } => {
                let null = null_of_type(relation, null, self.has_collated_input, self.context)?;
                self.variables.declare(*variable, Some(null))?
            }
            DeclaredType::OfRelation { relation, column } => {
                self.variables.declare(*variable, Some(null_of_relation(relation, column.as_deref(), self.context)?))?
            }
        }
        if *not_null {
            self.variables.forbid_null(*variable);
        }
        let first = match (default, self.variables.scalar_type(*variable)) {
            (Some(default), _) => self.evaluate(default)?,
            // As in `exec_stmt_block`, a domain has a say in whether a variable may begin as NULL.
            (None, Some(of)) if matches!(of.facts.declared, Declared::Domain(_)) => Datum::plain(of.ty, Value::Null),
            (None, _) => return Ok(()),
        };
        self.variables.assign(&Place { variable: *variable, field: None }, first)
    }

    fn statements<'t>(&mut self, statements: &'t [Statement]) -> SqlResult<Flow<'t>> {
        // An empty loop must end too.
        self.context.frame.spend(1).and_then(|()| self.context.interrupt.check())?;
        for statement in statements {
            match self.statement(statement)? {
                Flow::Next => self.context.interrupt.check()?,
                flow => return Ok(flow),
            }
        }
        Ok(Flow::Next)
    }

    fn statement<'t>(&mut self, statement: &'t Statement) -> SqlResult<Flow<'t>> {
        match statement {
            Statement::Block(block) => return self.block(block),
            Statement::Loop { label, over, body } => return self.repeat(label.as_deref(), over, body),
            Statement::Choose { subject, branches, otherwise } => {
                if let Some((variable, subject)) = subject {
                    self.variables.declare(*variable, Some(self.evaluate(subject)?))?;
                }
                for (condition, body) in branches {
                    if self.holds(condition)? {
                        return self.statements(body);
                    }
                }
                let not_found = || SqlError::new(SqlState::CASE_NOT_FOUND, "case not found").certain();
                return self.statements(otherwise.as_ref().ok_or_else(not_found)?);
            }
            Statement::Leave { is_exit, label, when } => {
                if when.as_ref().map_or(Ok(true), |when| self.holds(when))? {
                    return Ok(Flow::Leave { is_exit: *is_exit, label: label.as_deref() });
                }
            }
            Statement::Return(value) => {
                return value.as_ref().map(|it| self.evaluate(it)).transpose().map(Flow::Return);
            }
            Statement::ReturnNext(value) => self.give(value.as_ref().map(|it| self.evaluate(it)).transpose()?)?,
            Statement::ReturnQuery(source) => self.give_rows(source)?,
            Statement::Assign { target, subscript: None, value } if self.append(target, value)? => {}
            Statement::Assign { target, subscript: None, value } => {
                self.variables.assign(target, self.evaluate(value)?)?
            }
            Statement::Assign { target, subscript: Some(subscript), value } => {
                if self.variables.expanded(target).is_none()
                    && element_type(self.variables.read(target)?.0.ty).is_none()
                {
                    return Err(SqlError::unsupported("assigning to a part of anything but an array"));
                }
                let subscript = self.integer(subscript, "array subscript in assignment must not be null")?;
                self.variables.assign_element(target, subscript as i32, self.evaluate(value)?)?;
            }
            Statement::Run { source, into } => self.run_into(source, into.as_ref())?,
            Statement::Raise(raise) => self.raise(raise)?,
            Statement::RaiseAgain => return Err(self.handled_error()?.clone()),
            Statement::Assert { .. }
                if self.context.setting("plpgsql.check_asserts").is_some_and(|it| switch(it) == Ok(false)) => {}
            Statement::Assert { condition, .. } if self.holds(condition)? => {}
            Statement::Assert { message, .. } => {
                let message = message.as_ref().map(|message| self.text(message)).transpose()?.flatten();
                let error =
                    SqlError::new(SqlState::ASSERT_FAILURE, message.unwrap_or_else(|| "assertion failed".into()));
                return Err(SqlError { cause: ErrorCause::Raised, ..error });
            }
            Statement::Diagnostics(items) => {
                for (target, item) in items {
                    self.variables.assign(target, self.diagnostic(item)?)?;
                    if item == "message_text" && !conditions::has_sources_words(self.handled_error()?) {
                        self.note_reworded(target.variable)?;
                    }
                }
            }
            Statement::Null => {}
            Statement::Refused(error) => return Err(error.clone()),
        }
        Ok(Flow::Next)
    }

    /// Runs `a := a || …` on the last element of `a` alone. Returns false if it must be run as any other assignment.
    fn append(&mut self, target: &Place, value: &Query) -> SqlResult<bool> {
        let (Some((parameter, name)), Ok(fragment)) = (value.appended_to, &value.fragment) else { return Ok(false) };
        if value.parameters[parameter] != *target
            || self.is_overloaded(name)
            || self.variables.type_of_changeable(target).is_none()
        {
            return Ok(false);
        }
        let (types, values) = self.parameters(value, Some(parameter))?;
        let mut answer = match fragment.run(&types, &values, 2, self.context) {
            // An array of two dimensions may fit only the whole.
            Err(error) if error.state == SqlState::ARRAY_SUBSCRIPT_ERROR => return Ok(false),
            answer => answer?,
        };
        let [row] = &mut answer.rows[..] else { return Ok(false) };
        self.variables.assign_part(target, Datum::Scalar(answer.columns[0].of.clone(), row.remove(0)))
    }

    /// Whether the source has a function of its own by the name of a built-in one. A rival operator is refused anyway.
    fn is_overloaded(&self, name: &str) -> bool {
        self.context.locale.overrides.routines_named(name).next().is_some()
    }

    fn repeat<'t>(&mut self, own: Option<&str>, over: &Iteration, body: &'t [Statement]) -> SqlResult<Flow<'t>> {
        let (mut turns, mut sample) = (0_u64, None);
        // `prepare` readies one more turn, or says that there is none.
        let mut repeat = |call: &mut Self, prepare: &mut dyn FnMut(&mut Self) -> SqlResult<bool>| {
            while prepare(call)? {
                turns += 1;
                if let (Iteration::Forever | Iteration::While(_), Some(calls)) = (over, &call.context.frame.calls) {
                    calls.polling.note_turn();
                    if turns >= SAMPLED_TURN_MIN && calls.polling.has_read() {
                        call.check_progress(turns, &mut sample)?;
                    }
                }
                match call.statements(body)? {
                    flow @ Flow::Leave { label: Some(label), .. } if Some(label) != own => return Ok(flow),
                    flow @ Flow::Return(_) => return Ok(flow),
                    Flow::Leave { is_exit: true, .. } => break,
                    Flow::Leave { .. } | Flow::Next => {}
                }
            }
            SqlResult::Ok(Flow::Next)
        };
        let flow = match over {
            Iteration::Forever => return repeat(self, &mut |_| Ok(true)),
            Iteration::While(condition) => return repeat(self, &mut |call| call.holds(condition)),
            Iteration::Integers { variable, is_reverse, bounds } => {
                let mut all = self.integers(bounds, *is_reverse)?.map(Value::Int);
                repeat(self, &mut |call| {
                    then_more(
                        all.next().map(|it| call.variables.declare(*variable, Some(Datum::plain(Type::Int4, it)))),
                    )
                })?
            }
            Iteration::Rows { targets, source } => {
                let mut answer = self.rows_ahead(source)?;
                if answer.rows.is_empty() {
                    self.variables.assign_row(targets, &answer.columns, None)?;
                }
                let (mut rows, columns) = (answer.rows.drain(..), &answer.columns);
                repeat(self, &mut |call| {
                    then_more(rows.next().map(|row| call.variables.assign_row(targets, columns, Some(row))))
                })?
            }
            Iteration::Elements { target, array } => {
                let (mut of, array) = self.variables.as_value(self.evaluate(array)?)?;
                let array = Some(array).filter(|it| !it.is_null());
                let array = array.ok_or_else(|| null_not_allowed("FOREACH expression must not be null"))?;
                of.facts.declared = Declared::through_array([of.facts.declared]);
                of.ty = element_type(of.ty).ok_or_else(|| SqlError::unsupported("FOREACH over this type"))?;
                let mut all = Array::decode(&array)?.elements.into_iter().map(|element| element.to_value());
                repeat(self, &mut |call| {
                    then_more(all.next().map(|it| call.variables.assign(target, Datum::Scalar(of.clone(), it?))))
                })?
            }
        };
        self.set_found(turns > 0).map(|()| flow)
    }

    /// Fails if a loop can end only by what happens outside it, while the source would show it later commits. Its
    /// variables are sampled at ever rarer turns, and compared at the next.
    fn check_progress(&self, turn: u64, sample: &mut Option<Vec<Datum>>) -> SqlResult<()> {
        if let Some(before) = sample.take()
            && before == self.variables.data()?
        {
            return Err(cannot_wait());
        }
        let sees_later_commits = self.routine.volatility == 'v' && self.context.session.isolation != "repeatable read";
        *sample = (turn.is_power_of_two() && sees_later_commits).then(|| self.variables.data()).transpose()?;
        Ok(())
    }

    fn integers(&self, bounds: &[Query], is_reverse: bool) -> SqlResult<impl Iterator<Item = i64> + use<>> {
        let first = self.integer(&bounds[0], "lower bound of FOR loop cannot be null")?;
        let last = self.integer(&bounds[1], "upper bound of FOR loop cannot be null")?;
        let step = bounds.get(2).map_or(Ok(1), |step| self.integer(step, "BY value of FOR loop cannot be null"))?;
        if step <= 0 {
            return Err(SqlError::new(
                SqlState::INVALID_PARAMETER_VALUE,
                "BY value of FOR loop must be greater than zero",
            )
            .certain());
        }
        let sign = if is_reverse { -1 } else { 1 };
        Ok((sign * first..=sign * last).step_by(step as usize).map(move |number| sign * number))
    }

    fn run_into(&mut self, source: &Source, into: Option<&Into>) -> SqlResult<()> {
        let is_static = matches!(source, Source::Static(_));
        let rows_max = into.filter(|_| is_static).map_or(usize::MAX, |into| 1 + usize::from(into.is_strict));
        let takes_only_one = rows_max == 1 && conditions::is_extra_error("too_many_rows", self.context);
        let mut answer = match source {
            Source::Static(query @ Query { fragment: Ok(fragment), .. }) if takes_only_one => {
                self.rows_by(fragment.with_second_row(), query, 2)?
            }
            _ => self.rows_of(source, rows_max)?,
        };
        self.row_count.set(answer.rows.len());
        if is_static {
            self.set_found(self.row_count.get() > 0)?;
        }
        let Some(Into { targets, is_strict }) = into else { return Ok(()) };
        match self.row_count.get() {
            0 if *is_strict => Err(SqlError::new(SqlState::NO_DATA_FOUND, "query returned no rows").certain()),
            2.. if *is_strict || takes_only_one => {
                Err(SqlError::new(SqlState::TOO_MANY_ROWS, "query returned more than one row").certain())
            }
            _ => self.variables.assign_row(targets, &answer.columns, answer.rows.drain(..).next()),
        }
    }

    fn set_found(&mut self, is_found: bool) -> SqlResult<()> {
        self.variables.declare(self.routine.parameters.len() + 1, Some(Datum::plain(Type::Bool, Value::Bool(is_found))))
    }

    /// `RETURN` with no value.
    fn end(&mut self) -> SqlResult<()> {
        match self.routine {
            Routine { returns_set: true, .. } => Ok(()),
            Routine { returns, .. } if is_void(*returns) => {
                self.output.push(vec![Value::Text(String::new())], [&Descriptor::plain(void())])
            }
            _ => self.give(None),
        }
    }

    /// Adds a value to the result, or else the present values of the `OUT` parameters.
    fn give(&mut self, value: Option<Datum>) -> SqlResult<()> {
        let outputs = self.routine.parameters.iter().enumerate().filter(|(_, it)| it.is_output());
        let outputs = Vec::from_iter(outputs.map(|(variable, _)| Place { variable, field: None }));
        let whole = match (value, &outputs[..]) {
            (Some(value), _) => Some(value),
            (None, [lone]) => Some(self.variables.datum(lone.variable)?),
            (None, _) => None,
        };
        let returned = self.output.returned;
        let fields = match whole {
            None => outputs.iter().map(|place| self.variables.read(place)).collect::<SqlResult<_>>()?,
            Some(datum) if !returned.is_row => vec![self.variables.as_value(datum)?],
            Some(datum) if datum.is_null() && !self.routine.returns_set => return Ok(()),
            Some(datum) if datum.is_null() => returned.columns.iter().map(|it| (it.of.clone(), Value::Null)).collect(),
            Some(datum) => {
                let fields = as_row(datum)?.into_fields();
                self.check_structure(fields.iter().map(|(of, _)| of), "returned record type")?;
                fields
            }
        };
        let (types, values): (Vec<_>, _) = fields.into_iter().unzip();
        self.output.push(values, &types)
    }

    /// Fails unless a row has the very types of the result's columns. PostgreSQL's `convert_tuples_by_position` casts none.
    fn check_structure<'t>(&self, given: impl Iterator<Item = &'t Descriptor>, subject: &str) -> SqlResult<()> {
        let wanted = self.output.returned.columns.iter().map(|column| type_oid(column.of.ty));
        if given.map(|it| type_oid(it.ty)).eq(wanted) {
            return Ok(());
        }
        Err(SqlError::new(SqlState::DATATYPE_MISMATCH, format!("{subject} does not match function result type")))
    }

    /// All the rows of a query, of which the source acts on each before it computes the next.
    fn rows_ahead(&self, source: &Source) -> SqlResult<Rows> {
        self.rows_of(source, usize::MAX).map_err(|error| match conditions::may_be_caught(&error, self.context) {
            true => error.in_doubt(),
            false => error,
        })
    }

    /// Whether a query is known to have `error` before it gives any row.
    fn fails_at_once(&self, source: &Source, error: &SqlError) -> bool {
        let Source::Static(query @ Query { fragment: Ok(fragment), .. }) = source else { return false };
        // Deeper calls do not ask, or one error would double the work at every level.
        let first = (self.context.frame.depth <= RETRY_DEPTH_MAX).then(|| fragment.first_row()).flatten();
        first.is_some_and(|first| self.rows_by(&first, query, 1).is_err_and(|again| again == *error))
    }

    fn give_rows(&mut self, source: &Source) -> SqlResult<()> {
        // On the source, a handler of this call would keep the rows that came before the error.
        let may_lose_rows = |error: &SqlError| {
            self.guarded_blocks > 0
                && conditions::may_be_caught(error, self.context)
                && !self.fails_at_once(source, error)
        };
        let mut answer =
            self.rows_of(source, usize::MAX).map_err(|it| if may_lose_rows(&it) { it.in_doubt() } else { it })?;
        self.check_structure(answer.types(), "structure of query")?;
        self.row_count.set(answer.rows.len());
        std::mem::take(&mut answer.rows).into_iter().try_for_each(|row| self.output.push(row, answer.types()))?;
        self.set_found(self.row_count.get() > 0)
    }

    /// A message that is no error is worked out, since that may fail, and is then dropped.
    fn raise(&self, raise: &Raise) -> SqlResult<()> {
        self.raise_is_reworded.set(Some(false));
        let (error, is_reworded) = (self.error_of(raise), self.raise_is_reworded.take() == Some(true));
        let cause = if is_reworded { ErrorCause::Certain } else { ErrorCause::Raised };
        let error = SqlError { cause, ..error? };
        if raise.is_error { Err(error) } else { Ok(()) }
    }

    fn error_of(&self, raise: &Raise) -> SqlResult<SqlError> {
        let (mut condition, mut message) = (raise.condition.clone(), self.formatted(raise)?);
        let (mut detail, mut hint, mut objects) = (None, None, ErrorObjects::new());
        for (option, value) in &raise.options {
            let text = self.text(value)?.ok_or_else(|| null_not_allowed("RAISE statement option cannot be null"))?;
            match option.as_str() {
                "errcode" => condition = Some(conditions::named(&text).map(|state| (text, state))?),
                "message" => message = Some(text),
                "detail" => detail = Some(text.into()),
                "hint" => hint = Some(text.into()),
                "schema" => drop(objects.insert(b's', text)),
                "table" => drop(objects.insert(b't', text)),
                "column" => drop(objects.insert(b'c', text)),
                "datatype" => drop(objects.insert(b'd', text)),
                "constraint" => drop(objects.insert(b'n', text)),
                _ => {}
            }
        }
        let (name, state) = condition.unwrap_or_else(|| ("P0001".to_owned(), SqlState::RAISE_EXCEPTION));
        let objects = (!objects.is_empty()).then(|| objects.into());
        Ok(SqlError { detail, hint, objects, ..SqlError::new(state, message.unwrap_or(name)) })
    }

    /// A format in which each `%` has been replaced by the next of the values that follow it.
    fn formatted(&self, raise: &Raise) -> SqlResult<Option<String>> {
        let Some((format, values)) = raise.message.split_first() else { return Ok(None) };
        let (format, mut values, mut message) = (self.text(format)?.unwrap_or_default(), values.iter(), String::new());
        let (mut characters, mut tally) = (format.chars().peekable(), Tally::default());
        while let Some(character) = characters.next() {
            if character != '%' || characters.next_if_eq(&'%').is_some() {
                message.push(character);
            } else if let Some(value) = values.next() {
                let text = self.text(value)?.unwrap_or_else(|| "<NULL>".to_owned());
                if raise.is_error {
                    charge(&mut tally, MESSAGE_COPIES * text.len(), self.context)?;
                    message.push_str(&text);
                }
            }
        }
        Ok(Some(message))
    }

    fn handled_error(&self) -> SqlResult<&SqlError> {
        let message = "this statement cannot be used outside an exception handler";
        self.handled.last().ok_or_else(|| SqlError::new(SqlState::STACKED_DIAGNOSTICS_WITHOUT_HANDLER, message))
    }

    fn diagnostic(&self, item: &str) -> SqlResult<Datum> {
        if item == "row_count" {
            return Ok(Datum::plain(Type::Int8, Value::Int(self.row_count.get() as i64)));
        }
        let error = self.handled_error()?;
        // Only functions' own errors are sure to have PostgreSQL's details and hints.
        let is_own = error.cause == ErrorCause::Raised;
        let text = match item {
            "returned_sqlstate" => error.state.code(),
            "message_text" => &error.message,
            "pg_exception_detail" if is_own => error.detail.as_deref().unwrap_or_default(),
            "pg_exception_hint" if is_own => error.hint.as_deref().unwrap_or_default(),
            _ => return Err(SqlError::unsupported(format_args!("GET DIAGNOSTICS of {item}"))),
        };
        Ok(Datum::plain(Type::Text, Value::Text(text.to_owned())))
    }

    fn rows(&self, query: &Query, rows_max: usize) -> SqlResult<Rows> {
        let fragment = query.fragment.as_ref().map_err(|error| self.lacking(error))?;
        self.rows_by(fragment, query, rows_max)
    }

    /// Runs `fragment` with the parameters of `query`.
    fn rows_by(&self, fragment: &Fragment, query: &Query, rows_max: usize) -> SqlResult<Rows> {
        let (types, values) = self.parameters(query, None)?;
        fragment.run(&types, &values, rows_max, self.context)
    }

    /// The types and values of a query's parameters. The one that is `appended_to` has only its last element.
    fn parameters(&self, query: &Query, appended_to: Option<usize>) -> SqlResult<(Vec<Descriptor>, Vec<Value>)> {
        self.check_words(query)?;
        let (mut types, mut values) = (Vec::with_capacity(query.needs.len()), Vec::with_capacity(query.needs.len()));
        for (place, need) in query.parameters.iter().zip(&query.needs) {
            let array = || self.variables.expanded(place);
            let (of, value) = match need {
                _ if appended_to == Some(values.len())
                    && let Some((of, elements)) = array() =>
                {
                    (of.clone(), elements.only(elements.upper())?)
                }
                Need::Json => self.variables.read_for_json(place)?,
                Need::Nothing if let Some((of, _)) = array() => (of.clone(), Value::Null),
                Need::Element(subscript)
                    if let Some(subscript) = subscript.value(&types, &values)
                        && let Some((of, elements)) = array() =>
                {
                    (of.clone(), elements.only(subscript)?)
                }
                Need::Bounds(name)
                    if let Some((of, elements)) = array()
                        && !self.is_overloaded(name) =>
                {
                    (of.clone(), elements.blank())
                }
                _ => self.variables.read(place)?,
            };
            types.push(of);
            values.push(value);
        }
        Ok((types, values))
    }

    /// Notes that a variable has been given a message in a replica's own words.
    fn note_reworded(&mut self, variable: usize) -> SqlResult<()> {
        if self.routine.parameters.get(variable).is_some_and(|parameter| parameter.is_output()) {
            return Err(SqlError::unsupported("returning a message that the source may word differently"));
        }
        if !self.reworded.contains(&variable) {
            self.reworded.push(variable);
        }
        Ok(())
    }

    /// Fails if the answer could come to depend on the words of an error that are only a replica's.
    fn check_words(&self, query: &Query) -> SqlResult<()> {
        if !query.parameters.iter().any(|place| self.reworded.contains(&place.variable)) {
            return Ok(());
        }
        if self.raise_is_reworded.get().is_none() {
            return Err(SqlError::unsupported("SQLERRM of an error that the source may word differently")
                .with_hint("Go by SQLSTATE."));
        }
        self.raise_is_reworded.set(Some(true));
        Ok(())
    }

    /// The source has parsed the statement, so a syntax error in it is something that we lack.
    fn lacking(&self, error: &SqlError) -> SqlError {
        if error.state != SqlState::SYNTAX_ERROR || !error.message.starts_with("syntax error") {
            return error.clone();
        }
        SqlError::unsupported(format_args!("a statement of function {}", self.routine.name))
            .with_detail(&*error.message)
    }

    fn rows_of(&self, source: &Source, rows_max: usize) -> SqlResult<Rows> {
        let (text, using) = match source {
            Source::Static(query) => return self.rows(query, rows_max),
            Source::Dynamic { text, using } => (self.text(text)?, using),
        };
        let text = text.ok_or_else(|| null_not_allowed("query string argument of EXECUTE is null"))?;
        let text = as_source_reads(&text, self.context.locale.conventions)?;
        let (&[text], ..=DYNAMIC_BYTES_MAX) =
            (&syntax::statements(&text).collect::<SqlResult<Vec<_>>>()?[..], text.len())
        else {
            return Err(SqlError::unsupported(format_args!(
                "EXECUTE of other than one statement of at most {DYNAMIC_BYTES_MAX} bytes"
            )));
        };
        let parameters = using.iter().map(|value| {
            let (mut of, value) = self.variables.as_value(self.evaluate(value)?)?;
            // Such a parameter has only its type's collation.
            if of.facts.declared == Declared::Base {
                of = Descriptor::of_value(of.ty, &Derivation::Default, Declared::Base);
            }
            Ok((of, value))
        });
        let (types, values): (Vec<_>, Vec<_>) = parameters.collect::<SqlResult<_>>()?;
        Fragment::new(parser_for(self.routine)(text)?, Origin::Written).run(&types, &values, rows_max, self.context)
    }

    fn evaluate(&self, query: &Query) -> SqlResult<Datum> {
        if let Some(variable) = query.only_variable {
            return self.check_words(query).and_then(|()| self.variables.datum(variable));
        }
        let mut answer = self.rows(query, 2)?;
        // As in `exec_eval_expr`, any other expression is run as a query.
        if !query.is_simple {
            self.row_count.set(answer.rows.len());
        }
        let row = answer.rows.pop();
        match &answer.columns[..] {
            _ if !answer.rows.is_empty() => {
                Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, "query returned more than one row").certain())
            }
            _ if query.is_row => Ok(Datum::Row { ty: None, columns: answer.columns.clone(), values: row }),
            [only] => Ok(Datum::Scalar(only.of.clone(), row.and_then(|mut row| row.pop()).unwrap_or(Value::Null))),
            columns => Err(syntax_error(format!("query returned {} columns", columns.len()))),
        }
    }

    fn holds(&self, condition: &Query) -> SqlResult<bool> {
        Ok(self.variables.converted(self.evaluate(condition)?, &Descriptor::plain(Type::Bool))? == Value::Bool(true))
    }

    fn integer(&self, query: &Query, if_null: &str) -> SqlResult<i64> {
        let value = self.variables.converted(self.evaluate(query)?, &Descriptor::plain(Type::Int4))?;
        if let Value::Int(number) = value { Ok(number) } else { Err(null_not_allowed(if_null)) }
    }

    /// What an expression's value prints as, unless it is NULL.
    fn text(&self, query: &Query) -> SqlResult<Option<String>> {
        let (of, value) = self.variables.as_value(self.evaluate(query)?)?;
        let (ty, value) = as_names(value, of.ty, self.context)?;
        (!value.is_null()).then(|| output(&value, ty, &self.context.locale)).transpose()
    }
}

/// Whether a loop has another turn, given the outcome of readying one if there was one.
fn then_more(readied: Option<SqlResult<()>>) -> SqlResult<bool> {
    readied.transpose().map(|it| it.is_some())
}
