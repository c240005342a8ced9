//! The extended protocol: Parse makes a statement, Bind makes a portal of it, and Execute runs that.

use std::sync::Arc;

use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete, PortalSuspended,
};
use pgwire::messages::response::EmptyQueryResponse;

use super::Session;
use super::commands::{Call, show_columns, wait_columns};
use super::portal::Portal;
use super::rows::{Formats, description};
use super::transaction::Block;
use crate::client::{Client, attend, protocol_violation};
use crate::format::{type_of_oid, type_oid};
use crate::memory::Claim;
use crate::plan::Plan;
use crate::statement::{OutputColumn, Signature};
use crate::syntax::{self, Command};

const STATEMENTS_MAX: usize = 1 << 16;
const PORTALS_MAX: usize = 1 << 12;

pub struct Prepared {
    pub signature: Signature,
    pub body: Body,
    _claim: Claim,
}

pub enum Body {
    Empty,
    /// A statement that `only_reads` neither writes nor locks.
    Planned {
        plan: Arc<Plan>,
        only_reads: bool,
    },
    Other(Command),
}

impl Prepared {
    pub fn columns(&self) -> &[OutputColumn] {
        self.signature.columns.as_deref().unwrap_or_default()
    }

    fn ends_failure(&self) -> bool {
        matches!(&self.body, Body::Other(command) if command.ends_failure())
    }
}

impl Session<'_> {
    pub(super) async fn parse(&mut self, Parse { name, query, type_oids, .. }: Parse) -> SqlResult<()> {
        if name.is_none() {
            self.statements.remove(&None);
        }
        let _parsing = self.room_to_parse(&query).await?;
        let mut commands = syntax::commands(&query);
        let command = commands.next().transpose()?;
        if commands.next().is_some() {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
        self.start_statement();
        self.enter(command.as_ref().is_none_or(Command::ends_failure))?;
        let declared = type_oids.into_iter().map(declared_type).collect::<SqlResult<Vec<_>>>()?;
        let (signature, body) = self.prepare(command, &declared).await?;
        self.hold_replies();
        if self.statements.contains_key(&name) {
            let message = format!("prepared statement \"{}\" already exists", shown(&name));
            return Err(SqlError::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message));
        }
        check_room(self.statements.len(), STATEMENTS_MAX, "prepared statements")?;
        let _claim = self.client.requests.memory.for_prepared(&query, name.is_some())?;
        self.statements.insert(name, Arc::new(Prepared { signature, body, _claim }));
        self.client.replies.send(ParseComplete::new());
        Ok(())
    }

    async fn prepare(&mut self, command: Option<Command>, declared: &[Option<Type>]) -> SqlResult<(Signature, Body)> {
        if let Some(Command::Data(statement)) = command {
            let only_reads = syntax::only_reads(&statement);
            let Client { requests, replies } = &mut *self.client;
            let work = Plan::prepare(statement, declared, Block::query(&mut self.block), &self.context);
            let plan = Arc::new(attend(requests, replies, &self.context.interrupt, work).await?);
            return Ok((plan.signature().clone(), Body::Planned { plan, only_reads }));
        }
        let parameters = declared.iter().map(|ty| ty.unwrap_or(Type::Text)).collect();
        let columns = match &command {
            Some(Command::Show(setting)) => Some(show_columns(setting.as_deref())?),
            Some(Command::Wait(_)) => Some(wait_columns()),
            _ => None,
        };
        Ok((Signature { parameters, columns }, command.map_or(Body::Empty, Body::Other)))
    }

    pub(super) fn bind(&mut self, bind: Bind) -> SqlResult<()> {
        let statement = self.statement(&bind.statement_name)?.clone();
        let types = &statement.signature.parameters;
        let parameter_formats = Formats::new(bind.parameter_format_codes, bind.parameters.len(), "parameter")?;
        if bind.parameters.len() != types.len() {
            return Err(protocol_violation(format!(
                "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
                bind.parameters.len(),
                shown(&bind.statement_name),
                types.len()
            )));
        }
        self.start_statement();
        self.enter(statement.ends_failure())?;
        let name = bind.portal_name;
        if name.is_some() && self.portals.contains_key(&name) {
            return Err(SqlError::new(
                SqlState::DUPLICATE_CURSOR,
                format!("cursor \"{}\" already exists", shown(&name)),
            ));
        }
        check_room(self.portals.len(), PORTALS_MAX, "portals")?;
        let mut parameters = Vec::with_capacity(types.len());
        for (index, (bytes, &ty)) in bind.parameters.iter().zip(types).enumerate() {
            parameters
                .push(bytes.as_ref().map_or(Ok(Value::Null), |bytes| parameter_formats.of(index).parse(bytes, ty))?);
        }
        let mut codes = bind.result_column_format_codes;
        codes.retain(|_| statement.signature.columns.is_some());
        let formats = Formats::new(codes, statement.columns().len(), "result")?;
        self.portals.insert(name, Portal::new(statement, parameters, formats, self.epoch));
        self.client.replies.send(BindComplete::new());
        Ok(())
    }

    pub(super) async fn execute(&mut self, execute: Execute) -> SqlResult<()> {
        let name = execute.name;
        let mut portal = self.portals.remove(&name).ok_or_else(|| no_portal(&name))?;
        self.start_statement();
        self.enter(portal.statement.ends_failure())?;
        let outcome = match &portal.statement.body {
            Body::Planned { .. } => {
                let limit = u64::try_from(execute.max_rows).ok().filter(|&limit| limit > 0);
                self.run_portal(&mut portal, limit).await?
            }
            Body::Other(command) => {
                portal.state.start_once()?;
                Some(self.run_command(command, Call::Extended { formats: &portal.formats }).await?)
            }
            Body::Empty => None,
        };
        match (outcome, &portal.statement.body) {
            (Some(outcome), _) => self.client.replies.complete(outcome),
            (None, Body::Empty) => self.client.replies.send(EmptyQueryResponse::new()),
            (None, _) => self.client.replies.send(PortalSuspended::new()),
        }
        if !portal.statement.ends_failure() {
            self.portals.insert(name, portal);
        }
        Ok(())
    }

    pub(super) fn describe(&mut self, describe: Describe) -> SqlResult<()> {
        let name = describe.name;
        let (statement, formats) = match describe.target_type {
            b'S' => (self.statement(&name)?, Formats::text()),
            b'P' => self
                .portals
                .get(&name)
                .map(|portal| (&portal.statement, &portal.formats))
                .ok_or_else(|| no_portal(&name))?,
            other => return Err(protocol_violation(format!("invalid DESCRIBE message subtype {other}"))),
        };
        let Signature { parameters, columns } = &statement.signature;
        if columns.is_some() {
            self.refuse_if_failed()?;
        }
        if describe.target_type == b'S' {
            self.client.replies.send(ParameterDescription::new(parameters.iter().copied().map(type_oid).collect()));
        }
        match columns {
            Some(columns) => self.client.replies.send(description(columns, formats)),
            None => self.client.replies.send(NoData::new()),
        }
        Ok(())
    }

    pub(super) fn close(&mut self, close: Close) -> SqlResult<()> {
        let name = close.name;
        match close.target_type {
            b'S' => drop(self.statements.remove(&name)),
            b'P' => drop(self.portals.remove(&name)),
            other => return Err(protocol_violation(format!("invalid CLOSE message subtype {other}"))),
        }
        self.client.replies.send(CloseComplete::new());
        Ok(())
    }

    pub(super) fn statement(&self, name: &Option<String>) -> SqlResult<&Arc<Prepared>> {
        self.statements.get(name).ok_or_else(|| {
            let message = format!("prepared statement \"{}\" does not exist", shown(name));
            SqlError::new(SqlState::INVALID_SQL_STATEMENT_NAME, message)
        })
    }
}

/// `None` leaves the type to be inferred.
fn declared_type(oid: u32) -> SqlResult<Option<Type>> {
    const UNKNOWN: u32 = 705;
    match type_of_oid(oid) {
        None if oid != 0 && oid != UNKNOWN => {
            Err(SqlError::unsupported(format_args!("a parameter of the type with OID {oid}")))
        }
        ty => Ok(ty),
    }
}

fn shown(name: &Option<String>) -> &str {
    name.as_deref().unwrap_or_default()
}

fn no_portal(name: &Option<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_CURSOR_NAME, format!("portal \"{}\" does not exist", shown(name)))
}

fn check_room(count: usize, count_max: usize, what: &str) -> SqlResult<()> {
    if count < count_max {
        return Ok(());
    }
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("a session may have at most {count_max} {what}"))
        .with_hint("Close those that are no longer needed."))
}
