//! Runs a parsed function. Every statement checks whether the call is still wanted, and all that
//! variables and rows take is counted against the node's memory.

use freshet_types::routine::Routine;
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::array::Array;
use freshet_value::cast::output;
use freshet_value::format::type_oid;
use freshet_value::typing::element_type;

use super::conditions;
use super::data::{Datum, Variables};
use super::tree::{
    Block, Declaration, DeclaredType, Function, Into, Iteration, Place, Query, Raise, Source, Statement,
};
use crate::error::syntax_error;
use crate::routines::fragment::{Fragment, Rows};
use crate::routines::origin::Origin;
use crate::routines::output::Output;
use crate::routines::sql_body::parse_read;
use crate::routines::types::{VOID, void};
use crate::setting::switch;
use crate::statement::Context;
use crate::syntax::{self, as_source_reads};

/// The longest text that `EXECUTE` takes. Its tree is a hundred times as large, and no budget counts that.
const DYNAMIC_BYTES_MAX: usize = 64 << 10;

/// Where a call goes on after a statement.
enum Flow<'a> {
    Next,
    /// `EXIT`, or else `CONTINUE`, with its label.
    Leave {
        is_exit: bool,
        label: Option<&'a str>,
    },
    Return,
}

struct Call<'a, 'o> {
    routine: &'a Routine,
    context: &'a Context,
    variables: Variables<'a>,
    output: &'a mut Output<'o>,
    row_count: usize,
    /// The errors whose handlers are running, innermost last.
    handled: Vec<SqlError>,
    /// The last error that the body itself has raised. Whatever its code, it may be caught.
    raised: Option<SqlError>,
}

/// Runs `function` for arguments of these types and values.
pub fn run(
    function: &Function,
    routine: &Routine,
    types: &[Type],
    values: &[Value],
    output: &mut Output<'_>,
    context: &Context,
) -> SqlResult<()> {
    let mut variables = Variables::new(&function.names, context);
    let (mut inputs, mut outputs) = (types.iter().copied().zip(values.iter().cloned()), output.returned.columns.iter());
    for (variable, parameter) in routine.parameters.iter().enumerate() {
        let column = parameter.is_output().then(|| outputs.next()).flatten().map(|it| (it.ty, Value::Null));
        let (ty, value) =
            if parameter.is_input() { inputs.next() } else { column }.expect("the call was bound to these");
        variables.declare_as(variable, ty, value)?;
    }
    variables.declare_as(routine.parameters.len(), output.returned.ty, Value::Null)?;
    let mut call = Call { routine, context, variables, output, row_count: 0, handled: Vec::new(), raised: None };
    call.set_found(false)?;
    match call.block(&function.body)? {
        Flow::Return => Ok(()),
        _ if routine.returns_set || routine.returns == VOID || routine.outputs().next().is_some() => call.end(),
        _ => Err(SqlError::new(
            SqlState::FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
            "control reached end of function without RETURN",
        )),
    }
}

fn null_not_allowed(message: &str) -> SqlError {
    SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message)
}

impl Call<'_, '_> {
    fn block<'t>(&mut self, block: &'t Block) -> SqlResult<Flow<'t>> {
        block.declarations.iter().try_for_each(|declaration| self.declare(declaration))?;
        let flow = self.statements(&block.body).or_else(|error| self.handle(block, error))?;
        let is_own = matches!(flow, Flow::Leave { label: Some(label), .. } if Some(label) == block.label.as_deref());
        Ok(if is_own { Flow::Next } else { flow })
    }

    fn handle<'t>(&mut self, block: &'t Block, error: SqlError) -> SqlResult<Flow<'t>> {
        let mut handlers = block.handlers.iter();
        let Some(handler) = handlers.find(|it| it.conditions.iter().any(|&it| conditions::matches(it, error.state)))
        else {
            return Err(error);
        };
        if self.raised.as_ref() != Some(&error) && !conditions::may_be_caught(&error, self.context) {
            return Err(conditions::uncaught(error));
        }
        for (variable, text) in handler.variables.into_iter().zip([error.state.code(), &error.message]) {
            self.variables.declare_as(variable, Type::Text, Value::Text(text.to_owned()))?;
        }
        self.handled.push(error);
        let flow = self.statements(&handler.body);
        self.handled.pop();
        flow
    }

    fn declare(&mut self, Declaration { variable, ty, not_null, default }: &Declaration) -> SqlResult<()> {
        let columns = |query: &Query| query.fragment.as_ref().map_err(Clone::clone)?.columns(self.context);
        match ty {
            DeclaredType::Record => self.variables.declare(*variable, None, None)?,
            DeclaredType::Like(other) => self.variables.declare_like(*variable, *other)?,
            DeclaredType::Of { name, value, row } => match (value.as_deref().map(columns), row) {
                (Some(Ok(only)), _) => {
                    check_is_whole(name, only[0].ty)?;
                    self.variables.declare_as(*variable, only[0].ty, Value::Null)?;
                }
                (value, Some(row)) => {
                    let columns = columns(row).map_err(|error| value.and_then(Result::err).unwrap_or(error))?;
                    self.variables.declare(*variable, Some(Datum::Row { columns, values: None }), None)?;
                }
                (value, None) => return value.transpose().map(drop),
            },
        }
        if *not_null {
            self.variables.forbid_null(*variable);
        }
        let Some(default) = default else { return Ok(()) };
        self.variables.assign(&Place { variable: *variable, field: None }, self.evaluate(default)?)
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
                    self.variables.declare(*variable, Some(self.evaluate(subject)?), None)?;
                }
                for (condition, body) in branches {
                    if self.holds(condition)? {
                        return self.statements(body);
                    }
                }
                let not_found = || SqlError::new(SqlState::CASE_NOT_FOUND, "case not found");
                return self.statements(otherwise.as_ref().ok_or_else(not_found)?);
            }
            Statement::Leave { is_exit, label, when } => {
                if when.as_ref().map_or(Ok(true), |when| self.holds(when))? {
                    return Ok(Flow::Leave { is_exit: *is_exit, label: label.as_deref() });
                }
            }
            Statement::Return(None) => return self.end().map(|()| Flow::Return),
            Statement::Return(value) => return self.give(value.as_ref()).map(|()| Flow::Return),
            Statement::ReturnNext(value) => self.give(value.as_ref())?,
            Statement::ReturnQuery(source) => self.give_rows(source)?,
            Statement::Assign { target, subscript: None, value } => {
                self.variables.assign(target, self.evaluate(value)?)?
            }
            Statement::Assign { target, subscript: Some(subscript), value } => {
                if element_type(self.variables.read(target)?.0).is_none() {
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
                return Err(SqlError::new(
                    SqlState::ASSERT_FAILURE,
                    message.unwrap_or_else(|| "assertion failed".into()),
                ));
            }
            Statement::Diagnostics(items) => {
                items.iter().try_for_each(|(target, item)| self.variables.assign(target, self.diagnostic(item)?))?;
            }
            Statement::Null => {}
            Statement::Refused(error) => return Err(error.clone()),
        }
        Ok(Flow::Next)
    }

    fn repeat<'t>(&mut self, own: Option<&str>, over: &Iteration, body: &'t [Statement]) -> SqlResult<Flow<'t>> {
        let mut turns = 0_u64;
        // `prepare` readies one more turn, or says that there is none.
        let mut repeat = |call: &mut Self, prepare: &mut dyn FnMut(&mut Self) -> SqlResult<bool>| {
            while prepare(call)? {
                turns += 1;
                match call.statements(body)? {
                    flow @ Flow::Leave { label: Some(label), .. } if Some(label) != own => return Ok(flow),
                    Flow::Return => return Ok(Flow::Return),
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
                    then_more(all.next().map(|it| call.variables.declare_as(*variable, Type::Int4, it)))
                })?
            }
            Iteration::Rows { targets, source } => {
                let mut answer = self.rows_of(source, usize::MAX).map_err(|error| {
                    match conditions::may_be_caught(&error, self.context) {
                        true => error.with_hint(conditions::READ_AHEAD),
                        false => error,
                    }
                })?;
                if answer.rows.is_empty() {
                    self.variables.assign_row(targets, &answer.columns, None)?;
                }
                let (mut rows, columns) = (answer.rows.drain(..), &answer.columns);
                repeat(self, &mut |call| {
                    then_more(rows.next().map(|row| call.variables.assign_row(targets, columns, Some(row))))
                })?
            }
            Iteration::Elements { target, array } => {
                let (ty, array) = self.variables.as_value(self.evaluate(array)?, None)?;
                let array = Some(array).filter(|it| !it.is_null());
                let array = array.ok_or_else(|| null_not_allowed("FOREACH expression must not be null"))?;
                let ty = element_type(ty).ok_or_else(|| SqlError::unsupported("FOREACH over this type"))?;
                let mut all = Array::decode(&array)?.elements.into_iter().map(|element| element.to_value());
                repeat(self, &mut |call| {
                    then_more(all.next().map(|it| call.variables.assign(target, Datum::Scalar(ty, it?))))
                })?
            }
        };
        self.set_found(turns > 0).map(|()| flow)
    }

    fn integers(&self, bounds: &[Query], is_reverse: bool) -> SqlResult<impl Iterator<Item = i64> + use<>> {
        let first = self.integer(&bounds[0], "lower bound of FOR loop cannot be null")?;
        let last = self.integer(&bounds[1], "upper bound of FOR loop cannot be null")?;
        let step = bounds.get(2).map_or(Ok(1), |step| self.integer(step, "BY value of FOR loop cannot be null"))?;
        if step <= 0 {
            return Err(SqlError::new(
                SqlState::INVALID_PARAMETER_VALUE,
                "BY value of FOR loop must be greater than zero",
            ));
        }
        let sign = if is_reverse { -1 } else { 1 };
        Ok((sign * first..=sign * last).step_by(step as usize).map(move |number| sign * number))
    }

    fn run_into(&mut self, source: &Source, into: Option<&Into>) -> SqlResult<()> {
        let is_static = matches!(source, Source::Static(_));
        let rows_max = into.filter(|_| is_static).map_or(usize::MAX, |into| 1 + usize::from(into.is_strict));
        let mut answer = self.rows_of(source, rows_max)?;
        self.row_count = answer.rows.len();
        if is_static {
            self.set_found(self.row_count > 0)?;
        }
        let Some(Into { targets, is_strict }) = into else { return Ok(()) };
        match self.row_count {
            0 if *is_strict => Err(SqlError::new(SqlState::NO_DATA_FOUND, "query returned no rows")),
            2.. if *is_strict => Err(SqlError::new(SqlState::TOO_MANY_ROWS, "query returned more than one row")),
            _ => self.variables.assign_row(targets, &answer.columns, answer.rows.drain(..).next()),
        }
    }

    fn set_found(&mut self, is_found: bool) -> SqlResult<()> {
        self.variables.declare_as(self.routine.parameters.len() + 1, Type::Bool, Value::Bool(is_found))
    }

    /// `RETURN` with no value.
    fn end(&mut self) -> SqlResult<()> {
        match self.routine {
            Routine { returns_set: true, .. } => Ok(()),
            Routine { returns: VOID, .. } => self.output.push(vec![Value::Text(String::new())], [void()].into_iter()),
            _ => self.give(None),
        }
    }

    /// Adds a value to the result, or else the present values of the `OUT` parameters.
    fn give(&mut self, value: Option<&Query>) -> SqlResult<()> {
        let fields = match value.map(|value| self.evaluate(value)).transpose()? {
            None => {
                let outputs = self.routine.parameters.iter().enumerate().filter(|(_, it)| it.is_output());
                outputs
                    .map(|(variable, _)| self.variables.read(&Place { variable, field: None }))
                    .collect::<SqlResult<_>>()?
            }
            Some(datum) if datum.is_null() && !self.routine.returns_set => return Ok(()),
            Some(datum) if datum.is_null() => {
                self.output.returned.columns.iter().map(|it| (it.ty, Value::Null)).collect()
            }
            Some(datum) if self.output.returned.is_row => self.variables.as_row(datum, None)?.into_fields(),
            Some(datum) => vec![self.variables.as_value(datum, None)?],
        };
        let (types, values): (Vec<_>, _) = fields.into_iter().unzip();
        self.output.push(values, types.into_iter())
    }

    fn give_rows(&mut self, source: &Source) -> SqlResult<()> {
        let mut answer = self.rows_of(source, usize::MAX)?;
        if !answer.types().map(type_oid).eq(self.output.returned.columns.iter().map(|column| type_oid(column.ty))) {
            return Err(SqlError::new(
                SqlState::DATATYPE_MISMATCH,
                "structure of query does not match function result type",
            ));
        }
        self.row_count = answer.rows.len();
        std::mem::take(&mut answer.rows).into_iter().try_for_each(|row| self.output.push(row, answer.types()))?;
        self.set_found(self.row_count > 0)
    }

    /// A message that is no error is worked out, since that may fail, and is then dropped.
    fn raise(&mut self, raise: &Raise) -> SqlResult<()> {
        let (mut condition, mut message) = (raise.condition.clone(), self.formatted(&raise.message)?);
        let (mut detail, mut hint) = (None, None);
        for (option, value) in &raise.options {
            let text = self.text(value)?.ok_or_else(|| null_not_allowed("RAISE statement option cannot be null"))?;
            match option.as_str() {
                "errcode" => condition = Some(conditions::named(&text).map(|state| (text, state))?),
                "message" => message = Some(text),
                "detail" => detail = Some(text.into()),
                "hint" => hint = Some(text.into()),
                _ => {}
            }
        }
        let (name, state) = condition.unwrap_or_else(|| ("P0001".to_owned(), SqlState::RAISE_EXCEPTION));
        let error = SqlError { state, message: message.unwrap_or(name), detail, hint };
        if raise.is_error { Err(self.raised.insert(error).clone()) } else { Ok(()) }
    }

    /// A format in which each `%` has been replaced by the next of the values that follow it.
    fn formatted(&self, parts: &[Query]) -> SqlResult<Option<String>> {
        let Some((format, values)) = parts.split_first() else { return Ok(None) };
        let (format, mut values, mut message) = (self.text(format)?.unwrap_or_default(), values.iter(), String::new());
        let mut characters = format.chars().peekable();
        while let Some(character) = characters.next() {
            if character != '%' || characters.next_if_eq(&'%').is_some() {
                message.push(character);
            } else if let Some(value) = values.next() {
                message.push_str(self.text(value)?.as_deref().unwrap_or("<NULL>"));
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
            return Ok(Datum::Scalar(Type::Int8, Value::Int(self.row_count as i64)));
        }
        let error = self.handled_error()?;
        // Only the body's own errors are sure to have PostgreSQL's details and hints.
        let is_own = self.raised.as_ref() == Some(error) || error.state == SqlState::RAISE_EXCEPTION;
        let text = match item {
            "returned_sqlstate" => error.state.code(),
            "message_text" => &error.message,
            "pg_exception_detail" if is_own => error.detail.as_deref().unwrap_or_default(),
            "pg_exception_hint" if is_own => error.hint.as_deref().unwrap_or_default(),
            _ => return Err(SqlError::unsupported(format_args!("GET DIAGNOSTICS of {item}"))),
        };
        Ok(Datum::Scalar(Type::Text, Value::Text(text.to_owned())))
    }

    fn rows(&self, query: &Query, rows_max: usize) -> SqlResult<Rows> {
        let fragment = query.fragment.as_ref().map_err(|error| self.lacking(error))?;
        let parameters = query.parameters.iter().map(|place| self.variables.read(place));
        let (types, values): (Vec<_>, Vec<_>) = parameters.collect::<SqlResult<_>>()?;
        fragment.run(&types, &values, rows_max, self.context)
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
        let parameters = using.iter().map(|value| self.variables.as_value(self.evaluate(value)?, None));
        let (types, values): (Vec<_>, Vec<_>) = parameters.collect::<SqlResult<_>>()?;
        Fragment::new(parse_read(text)?, Origin::Written).run(&types, &values, rows_max, self.context)
    }

    fn evaluate(&self, query: &Query) -> SqlResult<Datum> {
        if let Some(variable) = query.only_variable {
            return Ok(self.variables.datum(variable).clone());
        }
        let mut answer = self.rows(query, 2)?;
        let row = answer.rows.pop();
        match &answer.columns[..] {
            _ if !answer.rows.is_empty() => {
                Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, "query returned more than one row"))
            }
            _ if query.is_row => Ok(Datum::Row { columns: answer.columns.clone(), values: row }),
            [only] => Ok(Datum::Scalar(only.ty, row.and_then(|mut row| row.pop()).unwrap_or(Value::Null))),
            columns => Err(syntax_error(format!("query returned {} columns", columns.len()))),
        }
    }

    fn holds(&self, condition: &Query) -> SqlResult<bool> {
        Ok(self.variables.converted(self.evaluate(condition)?, Type::Bool)? == Value::Bool(true))
    }

    fn integer(&self, query: &Query, if_null: &str) -> SqlResult<i64> {
        let value = self.variables.converted(self.evaluate(query)?, Type::Int4)?;
        if let Value::Int(number) = value { Ok(number) } else { Err(null_not_allowed(if_null)) }
    }

    /// What an expression's value prints as, unless it is NULL.
    fn text(&self, query: &Query) -> SqlResult<Option<String>> {
        let (ty, value) = self.variables.as_value(self.evaluate(query)?, None)?;
        (!value.is_null()).then(|| output(&value, ty, &self.context.locale)).transpose()
    }
}

/// Whether a loop has another turn, given the outcome of readying one if there was one.
fn then_more(readied: Option<SqlResult<()>>) -> SqlResult<bool> {
    readied.transpose().map(|it| it.is_some())
}

/// Refuses a declared type such as `timestamp(0)` or `name`, whose limit our type does not hold.
fn check_is_whole(written: &str, ty: Type) -> SqlResult<()> {
    let is_rounded = match element_type(ty).unwrap_or(ty) {
        Type::Timestamp | Type::TimestampTz | Type::Time => written.contains('('),
        Type::Text => {
            ["name", "\"char\""].iter().any(|cut| written.trim_start_matches("pg_catalog.").eq_ignore_ascii_case(cut))
        }
        _ => element_type(ty).is_some() && written.contains('('),
    };
    if is_rounded { Err(SqlError::unsupported(format_args!("a variable of type {written}"))) } else { Ok(()) }
}
