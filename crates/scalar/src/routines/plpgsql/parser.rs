//! From the text of a body to its [tree](super::tree). The source has checked the syntax already.

use std::slice::from_ref;

use freshet_syntax::quote::quote_text;
use freshet_syntax::{as_source_reads, parse_type};
use freshet_types::routine::Routine;
use freshet_types::{SqlError, SqlResult, SqlState};
use freshet_value::locale::Conventions;

use super::conditions;
use super::scopes::Scopes;
use super::tokens::Tokens;
use super::tree::{
    Block, Declaration, DeclaredType, Function, Handler, Into, Iteration, LOGIN_VARIABLES, NamedRelation, Place, Query,
    Raise, Source, Statement,
};
use crate::routines::sql_body::parser_for;
use crate::routines::types::may_be_row;
use crate::routines::variables::Precedence;
use crate::type_of;

/// How deep statements may lie within each other. Parsing and running them recurse.
const DEPTH_MAX: usize = 100;
/// The variable that holds the subject of a `CASE`.
const CASE_SUBJECT: &str = "subject of case";
const CONFLICT_SETTING: &str = "plpgsql.variable_conflict=";

struct Parser<'a> {
    tokens: Tokens<'a>,
    scopes: Scopes,
    depth: usize,
}

/// Parses the body of `routine`.
pub fn parse(routine: &Routine, conventions: Conventions) -> SqlResult<Function> {
    let text = as_source_reads(&routine.body, conventions)?;
    let mut tokens = Tokens::new(&text);
    let mut conflict = routine.settings.iter().find_map(|it| it.strip_prefix(CONFLICT_SETTING)).unwrap_or_default();
    while tokens.take("#") {
        let (option, value) = (tokens.name()?, tokens.skip());
        conflict = if option == "variable_conflict" { value } else { conflict };
    }
    let precedence = match &*conflict.to_ascii_lowercase() {
        "use_column" => Precedence::Column,
        "use_variable" => Precedence::Variable,
        _ => Precedence::Error,
    };
    let mut scopes = Scopes::new(precedence, parser_for(routine));
    scopes.open(Some(routine.name.clone()));
    for (parameter, number) in routine.parameters.iter().zip(1..) {
        let variable = scopes.declare(&parameter.name);
        scopes.alias(&format!("${number}"), variable);
        scopes.scalars.extend((!may_be_row(routine, parameter.type_oid)).then_some(variable));
    }
    scopes.declare("$0");
    scopes.declare("found");
    if routine.is_event_trigger() {
        LOGIN_VARIABLES.iter().for_each(|(name, _)| _ = scopes.declare(name));
    }
    let mut parser = Parser { tokens, scopes, depth: 0 };
    let body = parser.label().and_then(|label| parser.block(label))?;
    Ok(Function { body, names: parser.scopes.names })
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

impl Parser<'_> {
    fn label(&mut self) -> SqlResult<Option<String>> {
        let label = self.tokens.take("<<").then(|| self.tokens.name()).transpose()?;
        label.iter().try_for_each(|_| self.tokens.expect(">>")).map(|()| label)
    }

    fn expression(&mut self, ends: &[&str]) -> Query {
        self.scopes.expression(self.tokens.until(ends))
    }

    fn expression_after(&mut self, words: &str, ends: &[&str]) -> Option<Query> {
        self.tokens.take(words).then(|| self.expression(ends))
    }

    /// Things that have commas between them.
    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> SqlResult<T>) -> SqlResult<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.tokens.take(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    fn place(&mut self) -> SqlResult<Place> {
        let start = self.tokens;
        self.scopes.find(&self.tokens.path()?).ok_or_else(|| start.unexpected())
    }

    fn assignment_sign(&mut self) -> bool {
        self.tokens.take(":=") || self.tokens.take("=")
    }

    fn block(&mut self, label: Option<String>) -> SqlResult<Block> {
        self.scopes.open(label.clone());
        let (mut declarations, mut handlers) = (Vec::new(), Vec::new());
        while !self.tokens.take("begin") {
            if !self.tokens.take("declare") {
                declarations.extend(self.declaration()?);
                self.tokens.expect(";")?;
            }
        }
        let body = self.statements(&["end", "exception"])?;
        if self.tokens.take("exception") {
            let variables = ["sqlstate", "sqlerrm"].map(|name| self.scopes.declare(name));
            while self.tokens.take("when") {
                let mut conditions = Vec::new();
                while conditions.is_empty() || self.tokens.take("or") {
                    conditions.push(if self.tokens.take("others") { None } else { Some(self.condition()?.1) });
                }
                self.tokens.expect("then")?;
                handlers.push(Handler { conditions, variables, body: self.statements(&["end", "when"])? });
            }
        }
        self.tokens.expect("end")?;
        self.tokens.until(&[]);
        self.scopes.close();
        Ok(Block { label, declarations, body, handlers })
    }

    /// A condition as it was written, and its code.
    fn condition(&mut self) -> SqlResult<(String, SqlState)> {
        let name =
            if self.tokens.take("sqlstate") { self.tokens.skip().replace('\'', "") } else { self.tokens.name()? };
        conditions::named(&name).map(|state| (name, state))
    }

    /// `None` for one that only gives a name.
    fn declaration(&mut self) -> SqlResult<Option<Declaration>> {
        let name = self.tokens.name()?;
        if self.tokens.take("alias for") {
            let variable = self.place()?.variable;
            self.scopes.alias(&name, variable);
            return Ok(None);
        }
        if self.tokens.is_at(&["cursor", "scroll", "no scroll"]) {
            return Err(SqlError::unsupported("a cursor in a function"));
        }
        self.tokens.take("constant");
        let ty = self.declared_type()?;
        let not_null = self.tokens.take("not null");
        let default = (self.assignment_sign() || self.tokens.take("default")).then(|| self.expression(&[]));
        let is_scalar = match &ty {
            DeclaredType::Named { relation, .. } => parse_type(&relation.text).is_some_and(|it| type_of(&it).is_ok()),
            DeclaredType::Like(other) => self.scopes.scalars.contains(other),
            DeclaredType::OfRelation { .. } | DeclaredType::Record => false,
        };
        let variable = self.scopes.declare(&name);
        self.scopes.scalars.extend(is_scalar.then_some(variable));
        Ok(Some(Declaration { variable, ty, not_null, default }))
    }

    fn declared_type(&mut self) -> SqlResult<DeclaredType> {
        if self.tokens.take("record") {
            return Ok(DeclaredType::Record);
        }
        let text = self.tokens.until(&["%", "collate", "not null", ":=", "=", "default"]);
        let mut path = Tokens::new(text).path()?;
        let (is_column, mut column) = (self.tokens.take("% type"), None);
        if is_column {
            if let Some(Place { variable, field: None }) = self.scopes.find(&path) {
                return Ok(DeclaredType::Like(variable));
            }
            column = path.pop();
        }
        let name = Vec::from_iter(path.iter().map(|it| quoted(it))).join(".");
        let no_rows = Box::new(self.scopes.query(&format!("SELECT * FROM {name} LIMIT 0")));
        let relation = NamedRelation { text: text.trim().to_owned(), path, no_rows };
        Ok(match is_column || self.tokens.take("% rowtype") {
            true => DeclaredType::OfRelation { relation, column },
            false => {
                DeclaredType::Named { relation, null: Box::new(self.scopes.query(&format!("SELECT NULL::{text}"))) }
            }
        })
    }

    fn statements(&mut self, ends: &[&str]) -> SqlResult<Vec<Statement>> {
        self.depth += 1;
        if self.depth > DEPTH_MAX {
            return Err(SqlError::unsupported(format_args!("nesting statements {DEPTH_MAX} deep")));
        }
        let mut statements = Vec::new();
        while !self.tokens.is_at(ends) {
            statements.push(self.statement()?);
            self.tokens.expect(";")?;
        }
        self.depth -= 1;
        Ok(statements)
    }

    fn statement(&mut self) -> SqlResult<Statement> {
        let label = self.label()?;
        if let Some(assignment) = self.assignment() {
            return Ok(assignment);
        }
        let start = self.tokens;
        Ok(match &*self.tokens.skip().to_ascii_lowercase() {
            "declare" | "begin" => {
                self.tokens = start;
                Statement::Block(self.block(label)?)
            }
            "if" => self.conditional()?,
            "case" => self.case()?,
            word @ ("loop" | "while" | "for" | "foreach") => self.repetition(word, label)?,
            word @ ("exit" | "continue") => {
                let label = (!self.tokens.is_at(&[";", "when"])).then(|| self.tokens.name()).transpose()?;
                Statement::Leave { is_exit: word == "exit", label, when: self.expression_after("when", &[]) }
            }
            "return" if self.tokens.take("query") => Statement::ReturnQuery(self.source(&[])?),
            "return" => {
                let statement = if self.tokens.take("next") { Statement::ReturnNext } else { Statement::Return };
                statement((!self.tokens.is_at(&[";"])).then(|| self.returned()))
            }
            "raise" if self.tokens.is_at(&[";"]) => Statement::RaiseAgain,
            "raise" => Statement::Raise(self.raise()?),
            "assert" => {
                Statement::Assert { condition: self.expression(&[","]), message: self.expression_after(",", &[]) }
            }
            "perform" => {
                let item = if self.tokens.is_at(&["where"]) { "1" } else { "" };
                let query = self.scopes.query(&format!("SELECT {item} {}", self.tokens.until(&[])));
                Statement::Run { source: Source::Static(query), into: None }
            }
            "execute" => self.execute()?,
            "get" => self.diagnostics()?,
            "null" => Statement::Null,
            // Like `EXECUTE`, it names no variable and leaves `FOUND` as it is.
            "set" => {
                let text = self.scopes.expression(&quote_text(&format!("SET {}", self.tokens.until(&[]))));
                Statement::Run { source: Source::Dynamic { text, using: Vec::new() }, into: None }
            }
            word @ ("open" | "fetch" | "move" | "close" | "commit" | "rollback") => {
                self.tokens.until(&[]);
                Statement::Refused(SqlError::unsupported(format_args!("{} in a function", word.to_uppercase())))
            }
            first => {
                self.tokens = start;
                self.sql(first)?
            }
        })
    }

    /// What follows `RETURN` or `RETURN NEXT`. As in `make_return_stmt`, a lone word that names a variable means that,
    /// even if it is a keyword of SQL such as `current_user`.
    fn returned(&mut self) -> Query {
        let mut ahead = self.tokens;
        match ahead.name() {
            Ok(name)
                if ahead.is_at(&[";"]) && !name.starts_with('$') && self.scopes.find(from_ref(&name)).is_some() =>
            {
                self.tokens = ahead;
                self.scopes.expression(&quoted(&name))
            }
            _ => self.expression(&[]),
        }
    }

    fn assignment(&mut self) -> Option<Statement> {
        let start = self.tokens;
        let Some(target) = self.place().ok().filter(|_| self.tokens.is_at(&[":=", "=", "["])) else {
            self.tokens = start;
            return None;
        };
        let subscript = self.expression_after("[", &["]"]);
        if subscript.is_some() && !self.tokens.take("]") || !self.assignment_sign() {
            self.tokens.until(&[]);
            return Some(Statement::Refused(SqlError::unsupported("assigning to a part of an element")));
        }
        Some(Statement::Assign { target, subscript, value: self.expression(&[]) })
    }

    /// A statement of SQL, whose first word is `first`.
    fn sql(&mut self, first: &str) -> SqlResult<Statement> {
        // Any other writes, and has no variable behind its first INTO.
        let may_read = matches!(first, "select" | "with" | "values" | "table" | "(");
        let before = self.tokens.until(if may_read { &["into", "insert into", "merge into"] } else { &[] });
        let into = self.targets()?;
        let mut query = self.scopes.query(&format!("{before} {}", self.tokens.until(&[])));
        if let (Some(into), Ok(fragment)) = (&into, &mut query.fragment) {
            fragment.stop_after(1 + usize::from(into.is_strict));
        }
        if into.is_none() && query.fragment.is_ok() {
            query.fragment = Err(SqlError::new(SqlState::SYNTAX_ERROR, "query has no destination for result data"));
        }
        Ok(Statement::Run { source: Source::Static(query), into })
    }

    fn targets(&mut self) -> SqlResult<Option<Into>> {
        if !self.tokens.take("into") {
            return Ok(None);
        }
        Ok(Some(Into { is_strict: self.tokens.take("strict"), targets: self.list(Parser::place)? }))
    }

    fn using(&mut self) -> SqlResult<Vec<Query>> {
        if self.tokens.take("using") {
            self.list(|it| Ok(it.expression(&[",", "into", "loop"])))
        } else {
            Ok(Vec::new())
        }
    }

    fn execute(&mut self) -> SqlResult<Statement> {
        let (text, early) = (self.expression(&["into", "using"]), self.targets()?);
        let source = Source::Dynamic { text, using: self.using()? };
        Ok(Statement::Run { source, into: early.or(self.targets()?) })
    }

    fn source(&mut self, ends: &[&str]) -> SqlResult<Source> {
        Ok(match self.expression_after("execute", &["using", "loop"]) {
            Some(text) => Source::Dynamic { text, using: self.using()? },
            None => Source::Static(self.scopes.query(self.tokens.until(ends))),
        })
    }

    fn conditional(&mut self) -> SqlResult<Statement> {
        let mut branches = Vec::new();
        while branches.is_empty() || self.tokens.take("elsif") || self.tokens.take("elseif") {
            let condition = self.expression(&["then"]);
            self.tokens.expect("then")?;
            branches.push((condition, self.statements(&["elsif", "elseif", "else", "end"])?));
        }
        let otherwise = if self.tokens.take("else") { self.statements(&["end"])? } else { Vec::new() };
        self.tokens.expect("end if")?;
        Ok(Statement::Choose { subject: None, branches, otherwise: Some(otherwise) })
    }

    fn case(&mut self) -> SqlResult<Statement> {
        self.scopes.open(None);
        let subject = (!self.tokens.is_at(&["when"])).then(|| self.expression(&["when"]));
        let (subject, mut branches) = (subject.map(|it| (self.scopes.declare(CASE_SUBJECT), it)), Vec::new());
        while self.tokens.take("when") {
            let condition = match (self.tokens.until(&["then"]), &subject) {
                (labels, Some(_)) => self.scopes.expression(&format!("\"{CASE_SUBJECT}\" IN ({labels})")),
                (condition, None) => self.scopes.expression(condition),
            };
            self.tokens.expect("then")?;
            branches.push((condition, self.statements(&["when", "else", "end"])?));
        }
        let otherwise = self.tokens.take("else").then(|| self.statements(&["end"])).transpose()?;
        self.tokens.expect("end case")?;
        self.scopes.close();
        Ok(Statement::Choose { subject, branches, otherwise })
    }

    fn repetition(&mut self, keyword: &str, label: Option<String>) -> SqlResult<Statement> {
        self.scopes.open(label.clone());
        let over = match keyword {
            "loop" => Iteration::Forever,
            "while" => Iteration::While(self.expression(&["loop"])),
            "foreach" => {
                let target = self.place()?;
                self.tokens.expect("in array")?;
                Iteration::Elements { target, array: self.expression(&["loop"]) }
            }
            _ => self.for_loop()?,
        };
        if keyword != "loop" {
            self.tokens.expect("loop")?;
        }
        let body = self.statements(&["end"])?;
        self.tokens.expect("end loop")?;
        self.tokens.until(&[]);
        self.scopes.close();
        Ok(Statement::Loop { label, over, body })
    }

    fn for_loop(&mut self) -> SqlResult<Iteration> {
        let mut ahead = self.tokens;
        ahead.until(&["..", "loop"]);
        if !ahead.take("..") {
            let targets = self.list(Parser::place)?;
            self.tokens.expect("in")?;
            return Ok(Iteration::Rows { targets, source: self.source(&["loop"])? });
        }
        let name = self.tokens.name()?;
        self.tokens.expect("in")?;
        let (is_reverse, mut bounds) = (self.tokens.take("reverse"), vec![self.expression(&[".."])]);
        bounds.extend(self.expression_after("..", &["by", "loop"]));
        bounds.extend(self.expression_after("by", &["loop"]));
        let variable = self.scopes.declare(&name);
        self.scopes.scalars.push(variable);
        Ok(Iteration::Integers { variable, is_reverse, bounds })
    }

    fn raise(&mut self) -> SqlResult<Raise> {
        let is_notice = ["debug", "log", "info", "notice", "warning"].iter().any(|level| self.tokens.take(level));
        self.tokens.take("exception");
        let mut raise = Raise { is_error: !is_notice, condition: None, message: Vec::new(), options: Vec::new() };
        if self.tokens.peek().ends_with(['\'', '$']) {
            raise.message = self.list(|it| Ok(it.expression(&[",", "using"])))?;
        } else if !self.tokens.is_at(&["using"]) {
            raise.condition = Some(self.condition()?);
        }
        if self.tokens.take("using") {
            raise.options = self.list(|it| {
                let name = it.tokens.name()?;
                it.assignment_sign();
                Ok((name, it.expression(&[","])))
            })?;
        }
        Ok(raise)
    }

    fn diagnostics(&mut self) -> SqlResult<Statement> {
        self.tokens.until(&["diagnostics"]);
        self.tokens.expect("diagnostics")?;
        let items = self.list(|it| {
            let target = it.place()?;
            it.assignment_sign();
            Ok((target, it.tokens.name()?))
        });
        items.map(Statement::Diagnostics)
    }
}
