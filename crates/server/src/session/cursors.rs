//! Cursors and prepared statements as SQL has them. They are the portals and statements of the extended protocol, under
//! the same names.

use std::sync::Arc;

use freshet_sql::activity::OpenCursor;
use freshet_sql::callees::await_definitions;
use freshet_sql::error::syntax_error;
use freshet_sql::plan::{Tag, result_type_changed};
use freshet_sql::scalar::constant;
use freshet_sql::statement::{RowSink, Signature};
use freshet_sql::syntax::{Command, Expr, Named, Wording};
use freshet_types::{Lsn, SqlError, SqlResult, Type, Value};

use super::Session;
use super::name::Name;
use super::portal::{Delivery, Held, Portal, State, already_run, no_portal};
use super::prepared::Body;
use super::rows::{Call, Formats, Outcome};
use crate::client::{Client, attend};

impl Session<'_> {
    pub(super) async fn prepare_named(&mut self, Named { name, statement, wording }: &Named) -> SqlResult<()> {
        let body = self.prepare_for_any_role(Some(Command::Data(statement.clone())), wording).await?;
        self.keep_statement(Name::new(name.as_bytes()), body, wording.clone(), None)
    }

    pub(super) async fn execute_named(&mut self, name: &str, arguments: &[Expr], call: Call<'_>) -> SqlResult<Outcome> {
        let mut portal = self.bind_named(name, arguments).await?;
        Ok(self.run_for(&mut portal, None, Delivery::To(call)).await?.expect("with no limit, it runs to its end"))
    }

    async fn bind_named(&mut self, name: &str, arguments: &[Expr]) -> SqlResult<Portal> {
        let name = Name::new(name.as_bytes());
        self.follow_labels(&name).await?;
        let statement = self.statement(&name)?.clone();
        let types = &statement.signature().parameters;
        if arguments.len() != types.len() {
            return Err(syntax_error(format!("wrong number of parameters for prepared statement {name}")));
        }
        let parameters = arguments.iter().zip(types).map(|(argument, ty)| constant(argument, *ty, &self.context));
        let parameters = parameters.collect::<SqlResult<_>>()?;
        Ok(self.new_portal(statement, parameters, Formats::All(Default::default()), Default::default()))
    }

    /// Lets a command's portal stop at a row limit. An EXECUTE's becomes that of its statement. A FETCH moves its cursor by
    /// the whole count at once, as in PostgreSQL, so its rows wait in memory.
    pub(super) async fn open_command(&mut self, portal: &mut Portal, limit: u64) -> SqlResult<()> {
        let (statement, memory) = (portal.statement.clone(), self.context.runtime.memory.clone());
        let Body::Other(command, signature @ Signature { columns: Some(_), .. }) = &statement.body else {
            return Ok(());
        };
        let mut held = Held::new(&memory);
        let tag = match &**command {
            Command::Execute { name, arguments } => {
                let named = self.bind_named(name, arguments).await?;
                check_runnable(&named, Some(signature))?;
                if let Some(formats) = statement.formats_in_place_of(&portal.formats) {
                    portal.formats = formats;
                }
                (portal.statement, portal.parameters) = (named.statement, named.parameters);
                return Ok(());
            }
            Command::Fetch { cursor, count, .. } if count.is_none_or(|count| count >= limit) => {
                let Outcome::Data(tag) = self.fetch(cursor, *count, Delivery::Into(&mut held, signature)).await? else {
                    unreachable!("a FETCH counts its rows")
                };
                tag
            }
            Command::Show(name) => {
                held.rows(&self.shown_rows(name.as_deref())?, Lsn::ZERO).await.map(|()| Tag::plain("SHOW"))?
            }
            _ => return Ok(()),
        };
        portal.state = State::Open(Box::new(held.into_cursor(tag, Lsn::ZERO, self.context.runtime.database.doubts())));
        Ok(())
    }

    /// The cursor takes its snapshot now.
    pub(super) async fn declare(&mut self, query: &Named, is_held: bool, call: Call<'_>) -> SqlResult<()> {
        if !is_held && !matches!(call, Call::Simple { alone: false }) {
            self.require_block("DECLARE CURSOR")?;
        }
        let (types, parameters): (&[Type], &[Value]) = match call {
            Call::Extended { signature, parameters, .. } => (&signature.parameters, parameters),
            Call::Simple { .. } => (&[], &[]),
        };
        let name = Name::new(query.name.as_bytes());
        self.check_new_portal(&name)?;
        let wording = Wording { declared: types.iter().copied().map(Some).collect(), ..query.wording.clone() };
        let Client { requests, replies } = &mut *self.client;
        let mut wait = Box::pin(await_definitions(&query.wording.text, &self.context));
        attend(requests, replies, &self.context.interrupt, wait.as_mut()).await?;
        drop(wait);
        let body = self.plan_statement(query.statement.clone(), &wording, true).await?;
        if body.signature().parameters.len() > parameters.len() {
            return Err(freshet_sql::error::no_parameter(format_args!("${}", parameters.len() + 1)));
        }
        let (statement, claim) = (
            Arc::new(self.prepared(body, wording, None, true)?),
            self.context.runtime.memory.for_portal(parameters, self.portals.len())?,
        );
        let mut portal = self.new_portal(statement, parameters.to_vec(), Formats::All(Default::default()), claim);
        let (statement, created) =
            (self.context.session.activity.doing.lock().query.clone(), self.context.statement_time);
        let listed = OpenCursor { name: query.name.clone(), statement, is_held, created };
        (portal.is_held, portal.listed) = (is_held, Some(self.context.session.activity.list_cursor(listed)));
        self.run_for(&mut portal, Some(0), Delivery::Nowhere).await?;
        self.portals.insert(name, portal);
        Ok(())
    }

    pub(super) async fn fetch(
        &mut self,
        cursor: &str,
        count: Option<u64>,
        delivery: Delivery<'_>,
    ) -> SqlResult<Outcome> {
        let (name, command) =
            (Name::new(cursor.as_bytes()), if let Delivery::Nowhere = delivery { "MOVE" } else { "FETCH" });
        let mut portal = self.portals.remove(&name).ok_or_else(|| no_portal(&name))?;
        let outcome = self.run_for(&mut portal, count, delivery).await;
        // A cursor that has failed gives no more rows, but its driver will still close it.
        if outcome.is_err() {
            portal.spend();
        }
        self.portals.insert(name, portal);
        let rows = match outcome? {
            Some(Outcome::Data(tag)) => tag.rows(),
            _ => count.unwrap_or(0),
        };
        Ok(Outcome::Data(Tag::counted(command, rows)))
    }

    pub(super) fn close_cursor(&mut self, cursor: Option<&str>) -> SqlResult<&'static str> {
        let Some(name) = cursor.map(|cursor| Name::new(cursor.as_bytes())) else {
            self.portals.clear();
            return Ok("CLOSE CURSOR ALL");
        };
        self.portals.remove(&name).map(|_| "CLOSE CURSOR").ok_or_else(|| no_portal(&name))
    }

    async fn run_for(
        &mut self,
        portal: &mut Portal,
        limit: Option<u64>,
        delivery: Delivery<'_>,
    ) -> SqlResult<Option<Outcome>> {
        let described = match delivery {
            Delivery::To(Call::Extended { signature, .. }) | Delivery::Into(_, signature) => Some(signature),
            _ => None,
        };
        check_runnable(portal, described)?;
        self.run_portal(portal, limit, delivery).await
    }
}

/// `described` is what the client has been told of the command that would run it.
fn check_runnable(portal: &Portal, described: Option<&Signature>) -> SqlResult<()> {
    if matches!(portal.state, State::Done(None)) {
        return Err(already_run());
    }
    if !matches!(portal.statement.body, Body::Planned(_)) {
        return Err(SqlError::unsupported("EXECUTE or FETCH of this command"));
    }
    if described.is_some_and(|signature| signature.columns != portal.statement.signature().columns) {
        return Err(result_type_changed());
    }
    Ok(())
}
