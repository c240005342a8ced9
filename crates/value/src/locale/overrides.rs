//! Refuses whatever one of the source's [`Overrides`] could bear on. A replica cannot run the source's
//! operators and casts, or weigh its functions against built-in ones, and must not run a built-in one in their place. So a call is refused if an overload could take its
//! arguments, whether or not the source would prefer it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError};

use freshet_types::database::View;
use freshet_types::name_list::NameList;
use freshet_types::overrides::{
    CalledType, Cast, ClosedFunction, Overload, Overrides, OverridesWith, StoredOverrides, looks_like_sequence,
};
use freshet_types::routine::RoutineEntry;
use freshet_types::settings::CollationDefinition;
use freshet_types::{SqlError, SqlResult, Type};

use super::assumptions::{Assumptions, Question};
use crate::cast::{Coercion, can_cast, changes_nothing};
use crate::format::{type_name, type_of_oid, type_oid};
use crate::typing::{is_string, unbounded};

/// `"any"`, `anyelement`, `anynonarray`, `anycompatible` and `anycompatiblenonarray`.
const ANY: [u32; 5] = [2276, 2283, 2776, 5077, 5079];
const ANY_ARRAY: [u32; 2] = [2277, 5078];
const ANY_ENUM: u32 = 3500;
const RECORD: u32 = 2249;
/// Between these two lie the objects of `initdb`, and then those that `postgres --single` has made.
const FIRST_USER_OID: u32 = 12000;
const FIRST_NORMAL_OID: u32 = 16384;

/// Those of one snapshot. The default is for a database that has no source.
#[derive(Debug, Default)]
pub struct SourceOverrides {
    /// The row that says whether a view has these.
    digest_row: Option<Vec<u8>>,
    stored: Arc<StoredOverrides>,
    /// What has been looked up in them, while a plan is made.
    asked: Option<Arc<Mutex<BTreeSet<Question>>>>,
}

impl PartialEq for SourceOverrides {
    fn eq(&self, other: &SourceOverrides) -> bool {
        self.stored.digest == other.stored.digest
    }
}

impl SourceOverrides {
    pub fn read(view: &dyn View) -> SqlResult<SourceOverrides> {
        Ok(SourceOverrides {
            digest_row: Overrides::read_digest(view)?,
            stored: StoredOverrides::read(view)?,
            asked: None,
        })
    }

    /// The same overrides, which note what is looked up in them.
    pub fn recording(&self) -> Arc<SourceOverrides> {
        let asked = Some(self.asked.clone().unwrap_or_default());
        Arc::new(SourceOverrides { digest_row: self.digest_row.clone(), stored: self.stored.clone(), asked })
    }

    /// What a plan that has been made with these rests on. Unless they are [recording](Self::recording), that is all of them.
    pub fn assumptions(&self) -> Assumptions {
        let asked = self.asked.as_ref().map(|asked| asked.lock().unwrap_or_else(PoisonError::into_inner).clone());
        Assumptions::new(asked.unwrap_or_else(|| [Question::Everything].into()), &self.stored)
    }

    /// Whether a plan with these `assumptions` would be made the same with these overrides.
    pub fn bear_out(&self, assumptions: &Assumptions) -> bool {
        self.adopt(assumptions);
        assumptions.hold_in(&self.stored)
    }

    /// Has the plan that is being made rest on all that some part of it does, which was made before.
    pub fn adopt(&self, assumptions: &Assumptions) {
        if let Some(asked) = &self.asked {
            asked.lock().unwrap_or_else(PoisonError::into_inner).extend(assumptions.questions().cloned());
        }
    }

    /// The lists, to answer a `question`.
    fn to_answer(&self, question: impl FnOnce() -> Question) -> &OverridesWith<NameList> {
        if let Some(asked) = &self.asked {
            asked.lock().unwrap_or_else(PoisonError::into_inner).insert(question());
        }
        &self.stored.listed
    }

    /// The lists, for one of those that [every plan rests on](StoredOverrides::general_digest).
    fn general(&self) -> &OverridesWith<NameList> {
        &self.stored.listed
    }

    pub fn are_those_of(&self, view: &dyn View) -> SqlResult<bool> {
        Ok(Overrides::read_digest(view)? == self.digest_row)
    }

    /// If so, a name that means nothing here may have meant a table on the source.
    pub fn may_lack_tables(&self) -> bool {
        self.to_answer(|| Question::LacksTables).may_lack_tables
    }

    /// The built-in functions that have been revoked from `PUBLIC`, each with the roles that may still call it.
    pub fn closed_functions(&self) -> &BTreeSet<ClosedFunction> {
        &self.general().other_names.closed_functions
    }

    pub fn have_overloads(&self) -> bool {
        !self.general().overloads.is_empty()
    }

    /// If so, a search along the path must not pass over it, to a table of the same name in a later schema.
    pub fn have_relation(&self, schema: &str, name: &str) -> bool {
        self.to_answer(|| Question::Relation(schema.into(), name.into())).relations.contains(schema, name)
    }

    /// Whether `public` and another schema both have a relation of this name.
    pub fn is_shared_name(&self, name: &str) -> bool {
        self.to_answer(|| Question::SharedName(name.into())).shared_names.contains(name)
    }

    /// Whether some schema may have a sequence of this name.
    pub fn may_have_sequence(&self, name: &str) -> bool {
        looks_like_sequence(name)
            || self.to_answer(|| Question::Sequence(name.into())).other_names.sequences.contains(name)
    }

    /// Whether the built-in configuration of text search with this name has been altered. Behind a schema,
    /// whether that has a configuration of its own with a built-in one's name.
    pub fn have_altered_text_search(&self, name: &str) -> bool {
        self.general().other_names.altered_text_search.contains(name)
    }

    /// Whether any built-in configuration of text search has been altered.
    pub fn have_any_altered_text_search(&self) -> bool {
        !self.general().other_names.altered_text_search.is_empty()
    }

    /// The digests of the view's definition: one, or several while it is changing.
    pub fn view_digests(&self, schema: &str, name: &str) -> impl Iterator<Item = i64> {
        self.to_answer(|| Question::View(schema.into(), name.into())).view_digests(schema, name)
    }

    /// The source's own functions of this name, in every schema.
    pub fn routines_named<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a RoutineEntry> + Clone + use<'a> {
        self.to_answer(|| Question::Routines(name.into())).routines.get(name).into_iter().flatten()
    }

    /// Whether `other` lists the same functions.
    pub fn have_routines_of(&self, other: &SourceOverrides) -> bool {
        self.to_answer(|| Question::Everything).routines == other.to_answer(|| Question::Everything).routines
    }

    /// Whether the source has made a cast that it applies unasked.
    pub fn have_implicit_casts(&self) -> bool {
        self.general().casts.iter().any(|cast| cast.is_implicit)
    }

    /// Whether any schema has a view of this name.
    pub fn have_view_named(&self, name: &str) -> bool {
        self.to_answer(|| Question::ViewNamed(name.into())).has_view_named(name)
    }

    /// The schemas that have a view of this name.
    pub fn schemas_with_view<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a str> {
        let views = &self.to_answer(|| Question::Everything).views;
        views.iter().filter(move |(_, listed, _)| listed == name).map(|(schema, ..)| &**schema)
    }

    pub fn have_type(&self, schema: &str, name: &str) -> bool {
        self.to_answer(|| Question::TypesNamed(name.into())).types.contains(&(schema.to_owned(), name.to_owned()))
    }

    /// Whether `CREATE CAST` has made any cast.
    pub fn have_casts(&self) -> bool {
        !self.general().casts.is_empty()
    }

    pub fn have_types(&self) -> bool {
        self.to_answer(|| Question::HasTypes).type_namesakes().next().is_some()
    }

    pub fn have_type_anywhere(&self, name: &str) -> bool {
        self.to_answer(|| Question::TypesNamed(name.into())).type_namesakes().any(|listed| listed == name)
    }

    /// The types of the source's own that have this name, in any schema.
    pub fn called_types(&self, name: &str) -> impl Iterator<Item = CalledType<'_>> {
        let types = &self.to_answer(|| Question::TypesNamed(name.into())).types;
        let all = types.iter().map_while(|(place, name)| Some((CalledType::of_place(place)?, name)));
        all.filter(move |(_, listed)| *listed == name).map(|(called, _)| called)
    }

    /// The source's own, by their full names.
    pub fn collations(&self) -> impl Iterator<Item = &str> {
        self.general().collations.iter().map(|(name, _)| name.as_str())
    }

    /// Fails unless its name means this very collation.
    pub fn check_collation(&self, CollationDefinition { name, oid, .. }: &CollationDefinition) -> SqlResult<()> {
        let mut listed = self.general().collations.iter().filter(|(listed, _)| listed == name).map(|(_, oid)| oid);
        if listed.clone().eq([oid]) || *oid < FIRST_NORMAL_OID && listed.next().is_none() {
            return Ok(());
        }
        Err(SqlError::unsupported(format_args!("the collation \"{name}\", which the source has just changed,"))
            .with_hint("Try again in a few seconds, in a new transaction."))
    }

    /// `None` is an argument whose type is open, or a whole row.
    pub fn check_call(&self, name: &str, given: &[Option<Type>]) -> SqlResult<()> {
        if !self.general().overloads.iter().any(|overload| overload.name == name && self.could_take(overload, given)) {
            return Ok(());
        }
        Err(SqlError::unsupported(format_args!("{name}, which the source overloads for such arguments,")).with_hint(
            "A replica cannot tell which one the source would choose. Put pg_catalog, or the function's own schema, before its name.",
        ))
    }

    pub fn check_cast(&self, from: Type, to: Type, coercion: Coercion) -> SqlResult<()> {
        if self.general().casts.is_empty() || unbounded(from) == unbounded(to) {
            return Ok(());
        }
        let names = || (type_name(unbounded(from)), type_name(unbounded(to)));
        if self.casts_from(from).any(|cast| is_type(cast.to, to) && !cast.is_plain) {
            let (from, to) = names();
            return Err(SqlError::unsupported(format_args!("the source's own cast from {from} to {to}"))
                .with_hint("A replica cannot run it. concat(value) gives the text that is printed."));
        }
        // One more implicit cast brings more built-in functions and operators within reach. Those of strings never win
        // over one that takes the value's own kind, and a value that needs no conversion has its best match already.
        let is_rival = |cast: &Cast| cast.is_implicit && type_of_oid(cast.to).is_some_and(|it| !is_string(it));
        if coercion == Coercion::Implicit && !changes_nothing(from, to) && self.casts_from(from).any(is_rival) {
            let (from, to) = names();
            return Err(SqlError::unsupported(format_args!(
                "choosing between {to} and the source's own cast from {from}"
            ))
            .with_hint(format!("Cast the value to {to}.")));
        }
        match (from, to) {
            (Type::Array(from), Type::Array(to)) => self.check_cast(*from, *to, coercion),
            _ => Ok(()),
        }
    }

    fn casts_from(&self, ty: Type) -> impl Iterator<Item = &Cast> {
        self.general().casts.iter().filter(move |cast| is_type(cast.from, ty))
    }

    fn could_take(&self, Overload { arguments, required, is_variadic, .. }: &Overload, given: &[Option<Type>]) -> bool {
        let wanted = |index: usize| arguments.get(index).or(arguments.last().filter(|_| *is_variadic));
        given.len() >= usize::from(*required)
            && given.iter().enumerate().all(|(index, &ty)| wanted(index).is_some_and(|&oid| self.fits(ty, oid)))
    }

    fn fits(&self, given: Option<Type>, wanted: u32) -> bool {
        match given {
            _ if ANY.contains(&wanted) => true,
            _ if ANY_ARRAY.contains(&wanted) => matches!(given, None | Some(Type::Array(_))),
            _ if wanted == ANY_ENUM => matches!(given, None | Some(Type::Enum(_))),
            None => wanted >= FIRST_USER_OID || wanted == RECORD || type_of_oid(wanted).is_some(),
            Some(ty) => {
                type_oid(ty) == wanted
                    || type_of_oid(wanted).is_some_and(|to| can_cast(ty, to, Coercion::Implicit))
                    || self.casts_from(ty).any(|cast| cast.is_implicit && cast.to == wanted)
            }
        }
    }
}

fn is_type(oid: u32, ty: Type) -> bool {
    oid == type_oid(ty) || ANY_ARRAY.contains(&oid) && matches!(ty, Type::Array(_))
}
