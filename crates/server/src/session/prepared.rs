//! A statement that a client has had parsed, and may bind any number of times.

use std::sync::Arc;

use freshet_sql::memory::Claim;
use freshet_sql::plan::Plan;
use freshet_sql::statement::{OutputColumn, Signature};
use freshet_sql::syntax::Command;

pub struct Prepared {
    pub body: Body,
    pub _claim: Claim,
}

pub enum Body {
    Empty(Signature),
    Planned(Arc<Plan>),
    Other(Command, Signature),
}

impl Prepared {
    pub fn signature(&self) -> &Signature {
        match &self.body {
            Body::Planned(plan) => plan.signature(),
            Body::Empty(signature) | Body::Other(_, signature) => signature,
        }
    }

    pub fn columns(&self) -> &[OutputColumn] {
        self.signature().columns.as_deref().unwrap_or_default()
    }

    pub fn ends_failure(&self) -> bool {
        matches!(&self.body, Body::Other(command, _) if command.ends_failure())
    }
}
