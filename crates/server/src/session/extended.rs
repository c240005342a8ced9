//! The extended protocol: Parse makes a statement, Bind makes a portal of it, and Execute runs that.
//!
//! A query's portal has the snapshot and the search path of its Bind. Usually its Execute comes next, and takes them. If
//! anything else does that could change them, or tell the client that the portal is bound, they are first taken for it.

use std::pin::pin;
use std::sync::Arc;

use freshet_sql::activity::{self, OpenCursor};
use freshet_sql::error::syntax_error;
use freshet_sql::memory::Claim;
use freshet_sql::plan::{Plan, PreparedTemplate, Templated};
use freshet_sql::plan::{Plans, SessionKey};
use freshet_sql::statement::{OutputColumn, Signature};
use freshet_sql::statistics::{Digest, kept_text};
use freshet_sql::syntax::{self, Command, Wording};
use freshet_sql::system::TypeLookup;
use freshet_types::database::Isolation;
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::cast::bounded;
use freshet_value::format::oid::parameter_type;
use freshet_value::format::type_oid;
use freshet_value::known::built_in;
use freshet_value::known::position::PG_LSN;
use pgwire::messages::PgWireFrontendMessage as Frontend;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{Close, CloseComplete, Describe, Execute, Parse, ParseComplete, PortalSuspended};
use pgwire::messages::response::EmptyQueryResponse;

use super::Session;
use super::commands::{show_columns, wait_columns};
use super::name::Name;
use super::portal::{Delivery, Portal, State, no_portal};
use super::prepared::{Body, Prepared};
use super::recording::Progress;
use super::rows::{Call, Formats, Outcome, put_description};
use super::settings::isolation_of;
use super::transaction::Block;
use crate::client::{Bind, Client, Request, attend, protocol_violation};

const STATEMENTS_MAX: usize = 1 << 16;
const PORTALS_MAX: usize = 1 << 12;
const BIND_COMPLETE: u8 = b'2';

impl Session<'_> {
    pub(super) async fn parse(&mut self, Parse { name, query: sent, type_oids, .. }: &Parse) -> SqlResult<()> {
        let name = name.as_ref().map_or_else(Name::default, |name| Name::new(name.as_bytes()));
        if !name.is_given() {
            self.statements.remove(&name);
        }
        let _parsing = self.room_to_parse(sent).await?;
        let declared = type_oids.iter().copied().map(declared_type).collect::<SqlResult<_>>()?;
        let query = syntax::as_source_reads(sent, self.settings.now().conventions())?.into_owned();
        let lookup = TypeLookup::recognize(&query);
        let wording = match lookup {
            Some(lookup) => Wording { text: lookup.equivalent.to_owned(), declared: Default::default() },
            None => Wording { text: query, declared },
        };
        if !name.is_given() && lookup.is_none() && Box::pin(self.parse_by_template(&wording)).await? {
            return Ok(());
        }
        let command = match Plans::of(&self.context).get(&wording, SessionKey::of(&self.context)) {
            Some(plan) => Some(Command::Data(plan.statement())),
            None => only_command(&wording.text)?,
        };
        self.start_statement();
        self.enter(command.as_ref().is_none_or(Command::ends_failure))?;
        let body = self.prepare_for_any_role(command, &wording).await?;
        self.hold_replies();
        self.keep_statement(name, body, wording, lookup)?;
        self.log_if_slow(sent, || self.context.began.elapsed());
        self.client.replies.send(ParseComplete::new());
        Ok(())
    }

    /// Prepares the unnamed statement on the plan of its template, if it is a query with literals and no
    /// parameters. Drivers that are told not to prepare send those. Returns whether it has done so.
    async fn parse_by_template(&mut self, Wording { text, declared }: &Wording) -> SqlResult<bool> {
        let mut statements = syntax::statements(if declared.is_empty() && !text.contains("$1") { text } else { "" });
        let (Some(Ok(only)), None) = (statements.next(), statements.next()) else { return Ok(false) };
        let Some(templated) =
            syntax::Template::is_query(only).then(|| Templated::recognize(only, &self.context)).flatten()
        else {
            return Ok(false);
        };
        self.start_statement();
        self.enter(false)?;
        let prepared = {
            let Client { requests, replies } = &mut *self.client;
            let work = pin!(templated.prepare(Block::query(&mut self.block), &self.context));
            attend(requests, replies, &self.context.interrupt, work).await?
        };
        let Some(PreparedTemplate { wording, plan, literals, view }) = prepared else { return Ok(false) };
        self.parsed_in = view;
        self.hold_replies();
        let prepared = self.prepared(Body::Planned(plan), wording, None, false)?.with_literals(literals);
        self.statements.insert(Name::default(), Arc::new(Prepared { text: kept_text(text).into(), ..prepared }));
        self.log_if_slow(text, || self.context.began.elapsed());
        self.client.replies.send(ParseComplete::new());
        Ok(true)
    }

    pub(super) fn keep_statement(
        &mut self,
        name: Name,
        body: Body,
        wording: Wording,
        lookup: Option<&TypeLookup>,
    ) -> SqlResult<()> {
        if self.statements.contains_key(&name) {
            let message = format!("prepared statement {name} already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message));
        }
        check_room(self.statements.len(), STATEMENTS_MAX, "prepared statements")?;
        let prepared = self.prepared(body, wording, lookup, name.is_given())?;
        self.statements.insert(name, Arc::new(prepared));
        Ok(())
    }

    pub(super) fn prepared(
        &self,
        body: Body,
        wording: Wording,
        lookup: Option<&TypeLookup>,
        is_named: bool,
    ) -> SqlResult<Prepared> {
        let claim = self.client.requests.memory.for_prepared(
            &wording.text,
            body.signature().columns.as_ref().map_or(0, Vec::len),
            is_named,
            self.statements.len() + self.portals.len(),
        )?;
        Ok(Prepared {
            is_day_first: self.context.locale.conventions.is_day_first,
            text: kept_text(&wording.text).into(),
            digest: Digest::of(&wording.text),
            told_signature: lookup.map(|lookup| lookup.signature(body.signature())),
            literals: Vec::new(),
            zone: self.context.locale.zone.clone(),
            transaction_time: self.context.session.transaction_time,
            wording: body.has_enum().then(|| body.with_types_kept(wording)),
            has_called_opaque_text: false.into(),
            claim: claim.into(),
            body,
        })
    }

    /// Prepares a statement that may be run after a `SET ROLE`. As in PostgreSQL, its grants are checked only when it runs.
    pub(super) async fn prepare_for_any_role(
        &mut self,
        command: Option<Command>,
        wording: &Wording,
    ) -> SqlResult<Body> {
        let again =
            if let Some(Command::Data(statement)) = &command { Some(Command::Data(statement.clone())) } else { None };
        match self.prepare(command, wording).await {
            Err(denial) if denial.state == SqlState::INSUFFICIENT_PRIVILEGE && again.is_some() => {
                self.context.session.user.only_describes = true;
                let described = Box::pin(self.prepare(again, wording)).await;
                self.context.session.user.only_describes = false;
                // Any other error might tell of what the role may not see.
                described.map_err(|error| if error.state == SqlState::CONNECTION_FAILURE { error } else { denial })
            }
            prepared => prepared,
        }
    }

    /// A query that `takes_snapshot` will run in the view that it is planned in, and so must wait for its partitions now.
    pub(super) async fn plan_statement(
        &mut self,
        statement: Arc<syntax::Statement>,
        wording: &Wording,
        takes_snapshot: bool,
    ) -> SqlResult<Body> {
        self.context.needs_all_partitions = takes_snapshot;
        let prepared = {
            let Client { requests, replies } = &mut *self.client;
            let work = pin!(Plan::prepare(wording, statement, Block::query(&mut self.block), &self.context));
            attend(requests, replies, &self.context.interrupt, work).await
        };
        self.context.needs_all_partitions = false;
        let (plan, view) = prepared?;
        self.parsed_in = view;
        Ok(Body::Planned(plan))
    }

    pub(super) async fn prepare(&mut self, command: Option<Command>, wording: &Wording) -> SqlResult<Body> {
        if let Some(Command::Data(statement)) = command {
            let takes_snapshot =
                !self.has_queried() && matches!(isolation_of(self.isolation()), Ok(Isolation::RepeatableRead));
            return self.plan_statement(statement, wording, takes_snapshot).await;
        }
        let parameters = match &command {
            Some(Command::Declare { query, .. }) => {
                let wording = Wording { declared: wording.declared.clone(), ..query.wording.clone() };
                let query = Box::pin(self.prepare(Some(Command::Data(query.statement.clone())), &wording)).await?;
                query.signature().parameters.clone()
            }
            _ => wording.declared.iter().map(|ty| ty.unwrap_or(Type::Text)).collect(),
        };
        let columns = match &command {
            Some(Command::Show(setting)) => Some(show_columns(setting.as_deref())?),
            Some(Command::Wait(_)) => Some(wait_columns()),
            Some(command) => self.columns_run_by(command).cloned().flatten(),
            None => None,
        };
        let signature = Signature { parameters, columns };
        Ok(match command {
            Some(command) => Body::Other(Arc::new(command), signature),
            None => Body::Empty(signature),
        })
    }

    /// For an EXECUTE or a FETCH, the columns of the statement or cursor that has its name now, if one has.
    fn columns_run_by(&self, command: &Command) -> Option<&Option<Vec<OutputColumn>>> {
        let statement = match command {
            Command::Execute { name, .. } => self.statements.get(&Name::new(name.as_bytes()))?,
            Command::Fetch { cursor, sends_rows: true, .. } => {
                &self.portals.get(&Name::new(cursor.as_bytes()))?.statement
            }
            _ => return None,
        };
        Some(&statement.signature().columns)
    }

    /// The statement as a portal has it. The columns of an EXECUTE or a FETCH are fixed only by the Bind.
    fn statement_to_bind(&self, name: &Name) -> SqlResult<Arc<Prepared>> {
        let statement = self.statement(name)?;
        if let Body::Other(command, signature) = &statement.body
            && let Some(columns) = self.columns_run_by(command).filter(|&columns| *columns != signature.columns)
        {
            let signature = Signature { parameters: signature.parameters.clone(), columns: columns.clone() };
            return Ok(Arc::new(statement.with_any_body(Body::Other(command.clone(), signature))));
        }
        Ok(statement.clone())
    }

    pub(super) fn binds_enum(&self, bind: &Bind) -> bool {
        self.settings.now().source().is_some()
            && self.statements.get(&Name::new(bind.statement)).is_some_and(|statement| statement.wording.is_some())
    }

    /// An enum's labels are a part of its type here, and no part of what a client is told. So a statement follows them.
    pub(super) async fn bind_to_present_labels(&mut self, bind: Bind<'_>) -> SqlResult<()> {
        self.follow_labels(&Name::new(bind.statement)).await?;
        self.bind(bind)
    }

    pub(super) async fn follow_labels(&mut self, name: &Name) -> SqlResult<()> {
        let statement = self.statement(name)?.clone();
        let Some(wording) = &statement.wording else { return Ok(()) };
        let command = match &statement.body {
            Body::Planned(plan) => Some(Command::Data(plan.statement())),
            Body::Other(command, _) if matches!(**command, Command::Declare { .. }) => only_command(&wording.text)?,
            _ => return Ok(()),
        };
        self.start_statement();
        self.enter(false)?;
        if let Body::Planned(plan) = &statement.body {
            self.context.labels = plan.labels();
        }
        let later = self.prepare(command, wording).await;
        self.context.labels = None;
        let later = later?;
        if let (Body::Planned(plan), Body::Planned(later)) = (&statement.body, &later) {
            plan.check_labels(later)?;
        }
        if let Some(statement) = statement.with_body(later) {
            self.statements.insert(name.clone(), Arc::new(statement));
        }
        Ok(())
    }

    pub(super) fn check_new_portal(&self, name: &Name) -> SqlResult<()> {
        if name.is_given() && self.portals.contains_key(name) {
            return Err(SqlError::new(SqlState::DUPLICATE_CURSOR, format!("cursor {name} already exists")));
        }
        check_room(self.portals.len(), PORTALS_MAX, "portals")
    }

    pub(super) fn bind(&mut self, bind: Bind) -> SqlResult<()> {
        let statement = self.statement_to_bind(&Name::new(bind.statement))?;
        let Signature { parameters: types, columns } = statement.signature();
        let parameter_formats = Formats::new(bind.parameter_formats, bind.parameters.count, "parameter")?;
        if bind.parameters.count != types.len() {
            return Err(protocol_violation(format!(
                "bind message supplies {} parameters, but prepared statement {} requires {}",
                bind.parameters.count,
                Name::new(bind.statement),
                types.len()
            )));
        }
        self.start_statement();
        self.enter(statement.ends_failure())?;
        let name = Name::new(bind.portal);
        self.check_new_portal(&name)?;
        let mut parameters = Vec::with_capacity(types.len());
        for (index, (bytes, &ty)) in bind.parameters.zip(types).enumerate() {
            parameters.push(bytes.map_or(Ok(Value::Null), |bytes| {
                let value = parameter_formats.of(index).parse(bytes, ty, &self.context.locale)?;
                bounded(value, ty, &self.context.locale)
            })?);
        }
        parameters.extend_from_slice(&statement.literals);
        let codes = if columns.is_some() { bind.result_formats } else { &[] };
        let formats = Formats::new(codes, statement.columns().len(), "result")?;
        let claim = if name.is_given() {
            self.context.runtime.memory.for_portal(&parameters, self.portals.len())?
        } else {
            Claim::default()
        };
        self.unopened =
            matches!(&statement.body, Body::Planned(plan) if plan.is_query_of_tables()).then(|| name.clone());
        let mut portal = self.new_portal(statement, parameters, formats, claim);
        portal.listed = name.is_given().then(|| {
            self.context.session.activity.list_cursor(OpenCursor {
                name: activity::shown(&String::from_utf8_lossy(bind.portal)).to_owned(),
                statement: activity::shown(&portal.statement.text).to_owned(),
                is_held: false,
                created: self.context.statement_time,
            })
        });
        self.portals.insert(name, portal);
        self.client.replies.send_short(BIND_COMPLETE, &[]);
        Ok(())
    }

    /// Blames the statement that the Bind with this `body` names.
    pub(super) fn blame_bound(&mut self, body: &[u8]) {
        if let Some(statement) =
            Bind::read(body).ok().and_then(|it| self.statements.get(&Name::new(it.statement)).cloned())
        {
            self.blame(&statement.text);
        }
    }

    /// Blames the statement of the portal that has this name.
    pub(super) fn blame_portal(&mut self, name: &Name) {
        if let Some(statement) = self.portals.get(name).map(|portal| portal.statement.clone()) {
            self.blame(&statement.text);
        }
    }

    pub(super) fn portal_to_open_before(&mut self, request: &Request) -> Option<Name> {
        let name = self.unopened.as_ref()?;
        let is_needed = match request {
            Request::Message(Frontend::Describe(_) | Frontend::Close(_)) => return None,
            Request::Message(Frontend::Execute(execute)) => *name != Name::from(execute.name.clone()),
            Request::Message(Frontend::Sync(_)) => self.in_explicit_block(),
            _ => true,
        };
        self.unopened.take().filter(|_| is_needed)
    }

    pub(super) async fn open_portal(&mut self, name: &Name) -> SqlResult<()> {
        self.start_statement();
        let takes_snapshot = !self.has_queried() && isolation_of(self.isolation())? == Isolation::RepeatableRead;
        let Some(portal @ Portal { state: State::Bound, .. }) = self.portals.get_mut(name) else { return Ok(()) };
        let Body::Planned(plan) = &portal.statement.body else { return Ok(()) };
        let Client { requests, replies } = &mut *self.client;
        if takes_snapshot && self.context.runtime.database.is_replica() {
            // The Execute will be too late to take another. No reply leaves meanwhile, as it would say that this one is taken.
            let wait = plan.await_tables(Block::query(&mut self.block), &self.context);
            tokio::select! {
                biased;
                outcome = wait => outcome?,
                error = self.context.interrupt.raised() => return Err(error),
            }
        }
        let work = pin!(plan.outset(Block::query(&mut self.block), &self.context));
        portal.outset = Some(attend(requests, replies, &self.context.interrupt, work).await?);
        Ok(())
    }

    pub(super) async fn execute(&mut self, execute: Execute) -> SqlResult<()> {
        let name = Name::from(execute.name);
        let mut portal = self.portals.remove(&name).ok_or_else(|| no_portal(&name))?;
        self.context.session.activity.begin(&portal.statement.text, self.context.statement_time);
        self.start_statement();
        let ends_failure = portal.statement.ends_failure();
        let is_empty = matches!(portal.statement.body, Body::Empty(_));
        if let Err(error) = self.enter(is_empty || ends_failure && matches!(portal.state, State::Bound)) {
            self.blame(&portal.statement.text);
            self.portals.insert(name, portal);
            return Err(error);
        }
        if matches!(portal.statement.body, Body::Other(..)) {
            self.portals.insert(name.clone(), portal.stand_in());
        }
        let limit = u64::try_from(execute.max_rows).ok().filter(|&limit| limit > 0);
        let outcome = self.execute_portal(&mut portal, limit).await;
        if outcome.is_err() {
            self.blame(&portal.statement.text);
            portal.spend();
        }
        // A commit or a rollback ends its own portal as it does any other.
        if !ends_failure || self.portals.contains_key(&name) {
            self.portals.insert(name, portal);
        }
        outcome
    }

    async fn execute_portal(&mut self, portal: &mut Portal, limit: Option<u64>) -> SqlResult<()> {
        let is_resumed = !matches!(portal.state, State::Bound);
        if let (Some(limit), Body::Other(..), State::Bound) = (limit, &portal.statement.body, &portal.state) {
            Box::pin(self.open_command(portal, limit)).await?;
        }
        let outcome = match (&portal.statement.body, &portal.state) {
            (Body::Planned(_), _) => self.run_portal(portal, limit, Delivery::AsBound).await?,
            (Body::Other(..), State::Done(Some(tag))) => Some(Outcome::Data(*tag)),
            (Body::Other(..), State::Open(_)) => Box::pin(self.give_held_rows(portal, limit)).await?,
            (Body::Other(command, signature), _) => {
                portal.state.start_once()?;
                let substitute = portal.statement.formats_in_place_of(&portal.formats);
                let formats = substitute.as_ref().unwrap_or(&portal.formats);
                let call = Call::Extended { formats, signature, parameters: &portal.parameters };
                let outcome = self.run_command(command, call).await?;
                portal.state = State::Done(signature.columns.is_some().then(|| outcome.without_rows()));
                Some(outcome)
            }
            (Body::Empty(_), _) => None,
        };
        if !matches!(portal.statement.body, Body::Empty(_)) {
            self.note_executed();
            let rows = outcome.as_ref().map_or(limit.unwrap_or(0), Outcome::rows);
            self.record(&portal.statement.text, portal.statement.digest, Progress { rows, is_resumed });
        }
        self.apply_set_config()?;
        self.hold_replies();
        match (outcome, &portal.statement.body) {
            (Some(outcome), _) => self.client.replies.complete(outcome),
            (None, Body::Empty(_)) => self.client.replies.send(EmptyQueryResponse::new()),
            (None, _) => self.client.replies.send(PortalSuspended::new()),
        }
        Ok(())
    }

    pub(super) fn describe(&mut self, describe: Describe) -> SqlResult<()> {
        let name = Name::from(describe.name);
        let is_jdbc = || self.settings.now().get("application_name") == "PostgreSQL JDBC Driver";
        let (statement, formats) = match describe.target_type {
            b'S' => (self.statement(&name)?, is_jdbc().then(Formats::text)),
            b'P' => self
                .portals
                .get(&name)
                .map(|portal| (&portal.statement, Some(&portal.formats)))
                .ok_or_else(|| no_portal(&name))?,
            other => return Err(protocol_violation(format!("invalid DESCRIBE message subtype {other}"))),
        };
        let Signature { parameters, columns } = statement.signature();
        if columns.is_some() {
            self.refuse_if_failed()?;
        }
        if describe.target_type == b'S' {
            self.client.replies.send(ParameterDescription::new(parameters.iter().copied().map(type_oid).collect()));
        }
        match columns {
            Some(_) => {
                let (columns, formats) = (statement.describe(formats), formats.unwrap_or(Formats::text()));
                self.client.replies.append(|out| put_description(out, &columns, formats));
            }
            None => self.client.replies.send(NoData::new()),
        }
        Ok(())
    }

    pub(super) fn close(&mut self, close: Close) -> SqlResult<()> {
        let name = Name::from(close.name);
        match close.target_type {
            b'S' => drop(self.statements.remove(&name)),
            b'P' => drop(self.portals.remove(&name)),
            other => return Err(protocol_violation(format!("invalid CLOSE message subtype {other}"))),
        }
        self.client.replies.send(CloseComplete::new());
        Ok(())
    }

    pub(super) fn statement(&self, name: &Name) -> SqlResult<&Arc<Prepared>> {
        self.statements.get(name).ok_or_else(|| {
            let message = format!("prepared statement {name} does not exist");
            SqlError::new(SqlState::INVALID_SQL_STATEMENT_NAME, message)
        })
    }
}

/// `None` leaves the type to be inferred.
fn declared_type(oid: u32) -> SqlResult<Option<Type>> {
    const UNKNOWN: u32 = 705;
    // A client may send back the type that it has been told of.
    match (oid == PG_LSN).then(|| built_in(oid)).or_else(|| parameter_type(oid)) {
        None if oid != 0 && oid != UNKNOWN => {
            Err(SqlError::unsupported(format_args!("a parameter of the type with OID {oid}")))
        }
        ty => Ok(ty),
    }
}

/// `None` if the text is empty.
fn only_command(text: &str) -> SqlResult<Option<Command>> {
    let mut commands = syntax::commands(text);
    let command = commands.next().transpose()?;
    if commands.next().is_some() {
        let message = "cannot insert multiple commands into a prepared statement";
        return Err(syntax_error(message));
    }
    Ok(command)
}

fn check_room(count: usize, count_max: usize, what: &str) -> SqlResult<()> {
    if count < count_max {
        return Ok(());
    }
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("a session may have at most {count_max} {what}"))
        .with_hint("Close those that are no longer needed."))
}
