//! A statement that a client has had parsed, and may bind any number of times.
//!
//! Most opaque types have no binary form here, and a driver chooses formats by the types that a statement is said to
//! have. So where it may yet ask for binary, such a column is described as `text`, whose two forms are the same bytes.
//! JDBC never does: it has a fixed list of binary types, each of which has that form here.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use freshet_sql::memory::Claim;
use freshet_sql::plan::Plan;
use freshet_sql::statement::{OutputColumn, Signature};
use freshet_sql::statistics::Digest;
use freshet_sql::syntax::{Command, Wording};
use freshet_types::{Timestamp, Type, Value};
use freshet_value::format::{Format, has_binary_form, type_modifier, type_oid};
use freshet_value::locale::TimeZone;
use freshet_value::typing::element_type;

use super::rows::Formats;

pub struct Prepared {
    pub body: Body,
    /// As much of it as is recorded.
    pub text: Box<str>,
    pub digest: Digest,
    /// What the client is told, if the body stands in for its [lookup of a type](freshet_sql::system::TypeLookup),
    /// or is a template's plan.
    pub told_signature: Option<Signature>,
    /// The parameters of a template's plan, which the client wrote as literals.
    pub literals: Vec<Value>,
    /// The session's when it was parsed.
    pub zone: TimeZone,
    pub is_day_first: Option<bool>,
    /// The start of the transaction that parsed it.
    pub transaction_time: Timestamp,
    /// Kept if the signature has an enum, since a change of its labels calls for a new plan.
    pub wording: Option<Wording>,
    pub has_called_opaque_text: AtomicBool,
    pub claim: Arc<Claim>,
}

pub enum Body {
    Empty(Signature),
    Planned(Arc<Plan>),
    Other(Arc<Command>, Signature),
}

impl Body {
    pub fn signature(&self) -> &Signature {
        match self {
            Body::Planned(plan) => plan.signature(),
            Body::Empty(signature) | Body::Other(_, signature) => signature,
        }
    }

    pub fn has_enum(&self) -> bool {
        types_of(self.signature()).any(is_of_enum)
    }

    /// For preparing it again. A parameter keeps its type whatever becomes of the columns, but an enum is found afresh.
    pub fn with_types_kept(&self, wording: Wording) -> Wording {
        let declared = self.signature().parameters.iter().map(|&ty| (!is_of_enum(ty)).then_some(ty)).collect();
        Wording { declared, ..wording }
    }
}

impl Prepared {
    pub fn signature(&self) -> &Signature {
        self.told_signature.as_ref().unwrap_or_else(|| self.body.signature())
    }

    pub fn columns(&self) -> &[OutputColumn] {
        self.signature().columns.as_deref().unwrap_or_default()
    }

    pub fn ends_failure(&self) -> bool {
        matches!(&self.body, Body::Other(command, _) if command.ends_failure())
    }

    /// The columns as the client is to be told them. `formats` is `None` while it has not chosen any.
    pub fn describe(&self, formats: Option<&Formats>) -> Cow<'_, [OutputColumn]> {
        let mut columns = Cow::Borrowed(self.columns());
        for (index, column) in self.columns().iter().enumerate() {
            if !has_binary_form(column.ty) && formats.is_none_or(|formats| formats.of(index) == Format::Binary) {
                columns.to_mut()[index].ty = Type::Text;
                self.has_called_opaque_text.store(true, Relaxed);
            }
        }
        columns
    }

    /// The formats in which to write rows, if they are not those that the client has asked for.
    pub fn formats_in_place_of(&self, asked: &Formats) -> Option<Formats> {
        let format = |(index, column): (usize, &OutputColumn)| {
            if has_binary_form(column.ty) { asked.of(index) } else { Format::Text }
        };
        let formats = || Formats::Each(self.columns().iter().enumerate().map(format).collect());
        self.has_called_opaque_text.load(Relaxed).then(formats)
    }

    /// The same statement, whose plan gets `literals` for its parameters, if there are any. The client sees none.
    pub fn with_literals(self, literals: Vec<Value>) -> Prepared {
        let told = || Signature { parameters: Vec::new(), columns: self.body.signature().columns.clone() };
        Prepared { told_signature: (!literals.is_empty()).then(told), literals, ..self }
    }

    /// `None` if the body is no news, or if the client could tell its signature from the one that it knows.
    pub fn with_body(&self, body: Body) -> Option<Prepared> {
        let as_described = |signature| types_of(signature).map(|ty| (type_oid(ty), type_modifier(ty)));
        let (old, new) = (self.body.signature(), body.signature());
        let new_names = new.columns.iter().flatten().map(|column| &column.name);
        let looks_the_same =
            as_described(old).eq(as_described(new)) && self.columns().iter().map(|column| &column.name).eq(new_names);
        (old != new && looks_the_same).then(|| self.with_any_body(body))
    }

    /// The same statement with another body, whatever its signature.
    pub fn with_any_body(&self, body: Body) -> Prepared {
        let later = Prepared {
            body,
            text: self.text.clone(),
            digest: self.digest,
            told_signature: None,
            zone: self.zone.clone(),
            is_day_first: self.is_day_first,
            transaction_time: self.transaction_time,
            wording: self.wording.clone(),
            has_called_opaque_text: self.has_called_opaque_text.load(Relaxed).into(),
            claim: self.claim.clone(),
            literals: Vec::new(),
        };
        later.with_literals(self.literals.clone())
    }
}

fn is_of_enum(ty: Type) -> bool {
    matches!(element_type(ty).unwrap_or(ty), Type::Enum(_))
}

fn types_of(Signature { parameters, columns }: &Signature) -> impl Iterator<Item = Type> {
    parameters.iter().copied().chain(columns.iter().flatten().map(|column| column.ty))
}
